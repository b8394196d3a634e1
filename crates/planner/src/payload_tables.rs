//! Finds slots for new payload, and retires the payload tables that have become sparse.
//!
//! The catalog lists one *open* table for each slot size in use. A retired table is emptied like that
//! of a dropped index (`dropped_tables`), and its successor is dense.
//!
//! The search for free slots is not replicated: a record names the slots that it takes.

use crate::table_plan::TablePlan;
use crate::{BatchPlan, MemoryUse};
use hashbrown::HashMap;
use std::borrow::Cow;
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_state::catalog::{Catalog, TableEntry};
use vecgraft_state::document::VectorReference;
use vecgraft_state::payload::choose_slot_bytes;
use vecgraft_state::pending::PendingRecords;
use vecgraft_state::store::State;
use vecgraft_state::table::Table;
use vecgraft_vectors::StorageConfig;

/// A table grows while fewer than one slot in this many is free, so that the search for one reads
/// about this many labels at most.
const SLOTS_PER_FREE_SLOT: u32 = 256;
/// A batch reads this many labels of a table beyond that, which takes about 0.1 ms.
const BASE_LABEL_COUNT: u32 = 1 << 16;
/// A table is not retired for fewer unused bytes: one huge page.
const MIN_UNUSED_BYTES: u64 = 2 << 20;
/// A table is retired at one free slot that takes space for this many used ones.
const USED_SLOTS_PER_FREE_SLOT: u32 = 2;
/// The same at the memory limit, where a write of another size cannot use the free slots.
const LIMITED_SLOTS_PER_FREE_SLOT: u32 = 16;
/// A cleared slot still has a label and a fingerprint, so a table is also retired at this many free
/// slots of any kind for each used one.
const FREE_SLOTS_PER_USED_SLOT: u32 = 4;

/// For each open table, the slot at which the next search for a free one starts.
pub(crate) type SlotCursors = HashMap<TableId, u32>;

/// Assigns the payload slots of one record.
pub(crate) struct SlotAllocator<'s, 't> {
    pub state: &'s State,
    pub storage: &'s StorageConfig,
    pub pending: &'t PendingRecords,
    pub cursors: &'s mut SlotCursors,
    pub plans: &'s mut Vec<TablePlan<'t>>,
    pub catalog: &'s Catalog,
    /// The tables that the record must add to the catalog.
    pub new_entries: Vec<TableEntry>,
    pub searches: Vec<SlotSearch>,
}

pub(crate) struct SlotSearch {
    slot_bytes: usize,
    plan_index: usize,
    /// The slots from here on exist only in pending records or in this one.
    applied_count: u32,
    slot_count: u32,
    /// Bounds the reused slots, and is 0 once the table must grow.
    free_count: u32,
    /// The labels that this record has read, each once at most.
    read_count: u32,
}

impl SlotAllocator<'_, '_> {
    /// Pads `bytes`, and stores them in a free slot.
    pub fn insert_slot(&mut self, mut bytes: Vec<u8>) -> VectorReference {
        let slot_bytes = choose_slot_bytes(bytes.len());
        bytes.resize(slot_bytes, 0);
        let index = (self
            .searches
            .iter()
            .position(|own| own.slot_bytes == slot_bytes))
        .unwrap_or_else(|| self.begin_search(slot_bytes));
        let search = &mut self.searches[index];
        let plan = &mut self.plans[search.plan_index];
        let table_id = plan.table.id;
        let max_read_count = (plan.inserts.len() as u32)
            .saturating_mul(SLOTS_PER_FREE_SLOT)
            .saturating_add(BASE_LABEL_COUNT);
        let cursor = self.cursors.entry(table_id).or_default();
        let node_slot = loop {
            if search.free_count == 0
                || search.read_count >= max_read_count.min(search.applied_count)
            {
                search.slot_count += 1;
                break SlotIndex(search.slot_count - 1);
            }
            let node_slot = SlotIndex(if *cursor < search.applied_count {
                *cursor
            } else {
                0
            });
            (*cursor, search.read_count) = (node_slot.0 + 1, search.read_count + 1);
            if plan.table.get_label(node_slot).is_none()
                && self.pending.find_vector(&plan.table, node_slot).is_none()
            {
                search.free_count -= 1;
                break node_slot;
            }
        };
        plan.inserts.push((node_slot, Cow::Owned(bytes)));
        VectorReference {
            table_id,
            node_slot,
        }
    }

    /// Returns the index of the new search.
    fn begin_search(&mut self, slot_bytes: usize) -> usize {
        let is_open = |plan: &TablePlan| {
            plan.table.vectors.get_vector_bytes() == slot_bytes
                && self.catalog.payload_table_ids.contains(&plan.table.id)
        };
        let plan_index = self.plans.iter().position(is_open).unwrap_or_else(|| {
            let id = TableId(self.catalog.next_table_id + self.new_entries.len() as u32);
            let entry = describe_table(id, slot_bytes);
            let table = Arc::new(Table::new(&entry, self.storage));
            self.new_entries.push(entry);
            self.plans.push(TablePlan::new(table, false, self.pending));
            self.cursors
                .retain(|id, _| self.catalog.payload_table_ids.contains(id));
            self.plans.len() - 1
        });
        let table = &self.plans[plan_index].table;
        let slot_count = self.pending.get_slot_count(table);
        let applied_count = table.get_slot_count().min(slot_count);
        let free_count =
            applied_count.saturating_sub(self.state.keyspace.count_references(table.id));
        self.searches.push(SlotSearch {
            slot_bytes,
            plan_index,
            applied_count,
            slot_count,
            free_count: free_count * u32::from(free_count >= slot_count / SLOTS_PER_FREE_SLOT),
            read_count: 0,
        });
        self.searches.len() - 1
    }
}

/// Only the size in the options matters, because the table has no graph.
fn describe_table(id: TableId, slot_bytes: usize) -> TableEntry {
    TableEntry {
        id,
        options: VectorOptions {
            algorithm: VectorAlgorithm::Flat,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension: (slot_bytes / size_of::<f32>()) as u32,
            },
            metric: Metric::L2,
            target_recall: DEFAULT_TARGET_RECALL,
            m: None,
            ef_construction: None,
            ef_runtime: None,
            compression: None,
        },
        is_indexed: false,
        calibration: None,
    }
}

/// Returns whether the open `table` should be retired.
pub(crate) fn is_sparse(
    state: &State,
    table: &Table,
    get_memory: impl FnOnce() -> MemoryUse,
) -> bool {
    let wastes_space = |slot_count: u32| {
        u64::from(slot_count) * table.vectors.get_vector_bytes() as u64 >= MIN_UNUSED_BYTES
    };
    if !wastes_space(table.get_slot_count()) {
        return false;
    }
    let used_count = state.keyspace.count_references(table.id);
    let free_count = table.get_slot_count().saturating_sub(used_count);
    if !wastes_space(free_count) || free_count < used_count / LIMITED_SLOTS_PER_FREE_SLOT {
        return false;
    }
    let memory = get_memory();
    let uncleared_count = free_count.saturating_sub(table.vectors.get_released_slot_count());
    let exceeds_share =
        |divisor| wastes_space(uncleared_count) && uncleared_count >= used_count / divisor;
    used_count == 0
        || (memory.can_write_vectors
            && match memory.is_exhausted()
                && !memory.is_growth_paused()
                && table.vectors.is_resident()
            {
                true => exceeds_share(LIMITED_SLOTS_PER_FREE_SLOT),
                false => {
                    // A backfill takes fields out of the slots, so they would move for nothing.
                    (!state.catalog.has_backfills() || memory.is_growth_paused())
                        && (exceeds_share(USED_SLOTS_PER_FREE_SLOT)
                            || free_count / FREE_SLOTS_PER_USED_SLOT >= used_count)
                }
            })
}

impl BatchPlan<'_> {
    pub(crate) fn retire_payload_tables(&mut self) {
        let state = self.overlay.state;
        let mut table_ids = self.overlay.catalog.payload_table_ids.clone();
        table_ids.retain(|&id| {
            (state.find_table(id)).is_none_or(|table| !is_sparse(state, table, || self.memory))
        });
        if table_ids != self.overlay.catalog.payload_table_ids {
            self.edit_catalog().payload_table_ids = table_ids;
        }
    }
}
