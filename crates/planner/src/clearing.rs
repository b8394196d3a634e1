//! Chooses free slots whose vectors a record overwrites with zeros. Every node then returns their
//! memory and disk space, which other tables and documents can use.
//!
//! A pass over a table starts when its free slots have grown by a third of the used ones, so steady
//! churn starts none. The last deletes of a scattered removal complete most groups, so a pass also
//! starts when the used slots have shrunk by that share since the last one, however few they are.
//! The cursor is not replicated: a new primary starts again and skips what is done.

use hashbrown::{HashMap, HashSet};
use std::ops::Range;
use vecgraft_graph::SlotState;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_state::store::State;
use vecgraft_state::table::Table;

/// A pass starts at one new free slot for this many used ones.
const USED_SLOTS_PER_FREE_SLOT: u32 = 3;
/// The same for the table of a dropped index, whose free slots no insert reuses.
const DROPPED_SLOTS_PER_FREE_SLOT: u32 = 16;
/// Slots are examined in windows of about one huge page. A window is cleared only if half of it
/// can be, because that costs the table its huge pages. Less than one window starts no pass.
const WINDOW_BYTES: usize = 2 << 20;
/// A step ends after this many bytes or examined slots. Either takes about a millisecond.
const MAX_STEP_BYTES: usize = 8 << 20;
const MAX_STEP_SLOT_COUNT: u32 = 1 << 17;

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The next slot of the pass, if one is running.
    next_slot: Option<u32>,
    /// Free slots that the last pass could not clear.
    remaining_count: u32,
    /// Used slots when the last pass began.
    used_count: u32,
}

#[derive(Default)]
pub(crate) struct SlotClearer {
    tables: HashMap<TableId, Progress>,
}

impl SlotClearer {
    pub fn has_pending_work(&self, state: &State) -> bool {
        (state.tables.iter()).any(|table| self.get_progress(state, table).next_slot.is_some())
    }

    /// Returns sorted ranges of whole groups, none of which holds one of `inserts`.
    pub fn plan_step(
        &mut self,
        state: &State,
        table: &Table,
        inserts: &[(SlotIndex, &[u8])],
    ) -> Vec<Range<u32>> {
        let mut progress = self.get_progress(state, table);
        let mut ranges = Vec::<Range<u32>>::new();
        if let Some(first_slot) = progress.next_slot {
            let group_length = table.vectors.get_group_slot_count();
            let inserted_groups: HashSet<_> = (inserts
                .iter()
                .map(|(node_slot, _)| node_slot.0 / group_length))
            .collect();
            let end_slot = table.get_slot_count() / group_length * group_length;
            let (mut slot, mut cleared_count) = (first_slot, 0);
            while slot < end_slot
                && slot - first_slot < MAX_STEP_SLOT_COUNT
                && cleared_count as usize * table.vectors.get_vector_bytes() < MAX_STEP_BYTES
            {
                let window = slot..end_slot.min(slot.saturating_add(get_window_length(table)));
                slot = window.end;
                for start in list_clearable_groups(table, window, &inserted_groups) {
                    cleared_count += group_length;
                    match ranges.last_mut() {
                        Some(range) if range.end == start => range.end += group_length,
                        _ => ranges.push(start..start + group_length),
                    }
                }
            }
            progress.next_slot = (slot < end_slot).then_some(slot);
            progress.remaining_count = progress.remaining_count.saturating_sub(cleared_count);
        }
        match progress.next_slot.is_some() || progress.remaining_count > 0 {
            true => _ = self.tables.insert(table.id, progress),
            false => _ = self.tables.remove(&table.id),
        }
        self.tables.retain(|id, _| state.find_table(*id).is_some());
        ranges
    }

    /// Returns the stored progress, with a new pass if one is due.
    fn get_progress(&self, state: &State, table: &Table) -> Progress {
        let progress = self.tables.get(&table.id).copied().unwrap_or_default();
        if progress.next_slot.is_some() {
            return progress;
        }
        let (used_count, min_count) = match &*table.graph.load() {
            Some(graph) => {
                let used_count = graph.get_counts().live_count + graph.get_counts().dead_count;
                (used_count, used_count / USED_SLOTS_PER_FREE_SLOT)
            }
            None => {
                let used_count = state.keyspace.count_references(table.id);
                let catalog = &state.catalog;
                // A backfill frees payload slots in order, and needs their memory for its vectors.
                match catalog.payload_table_ids.contains(&table.id) && !catalog.has_backfills() {
                    true => (used_count, used_count / USED_SLOTS_PER_FREE_SLOT),
                    false => (used_count, used_count / DROPPED_SLOTS_PER_FREE_SLOT),
                }
            }
        };
        let free_count = (table.get_slot_count().saturating_sub(used_count))
            .saturating_sub(table.vectors.get_released_slot_count());
        let new_count = free_count.saturating_sub(progress.remaining_count);
        let window_length = get_window_length(table);
        let has_shrunk = progress.used_count.saturating_sub(used_count) > min_count;
        if new_count >= window_length.max(min_count) || (has_shrunk && free_count >= window_length)
        {
            return Progress {
                next_slot: Some(0),
                remaining_count: free_count,
                used_count,
            };
        }
        Progress {
            remaining_count: free_count - new_count,
            ..progress
        }
    }
}

/// Returns a multiple of the table's group size.
fn get_window_length(table: &Table) -> u32 {
    let slot_count = WINDOW_BYTES.div_ceil(table.vectors.get_vector_bytes()) as u32;
    slot_count.next_multiple_of(table.vectors.get_group_slot_count())
}

/// Returns the first slot of each group to clear.
fn list_clearable_groups(
    table: &Table,
    window: Range<u32>,
    inserted_groups: &HashSet<u32>,
) -> Vec<u32> {
    let (graph, group_length) = (table.graph.load(), table.vectors.get_group_slot_count());
    let is_free = |node_slot| match &*graph {
        Some(graph) => graph.get_state(node_slot) == SlotState::Free,
        None => table.get_label(node_slot).is_none(),
    };
    let mut starts: Vec<_> = (window.clone().step_by(group_length as usize))
        .filter(|&start| (start..start + group_length).map(SlotIndex).all(is_free))
        .filter(|start| !inserted_groups.contains(&(start / group_length)))
        .collect();
    let is_half_free = 2 * starts.len() * group_length as usize >= window.len();
    starts.retain(|&start| is_half_free && !table.vectors.is_slot_released(SlotIndex(start)));
    starts
}
