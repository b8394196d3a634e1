//! The deltas that were planned and may not be applied yet, so that the next plan can follow them.
//!
//! Invariant: every edit overwrites. So a cell that is read while any prefix of these deltas is being
//! applied, and is then overwritten with all their edits, has its value after the last of them.

use super::new_points::{MAX_POINT_COUNT, NewPoints};
use crate::code_digests::CodeDigests;
use crate::graph::View;
use crate::rows::Edit;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use vecgraft_distance::CodeLine;

/// The filter of a delta admits about one in this many of the rows that it does not edit.
const FILTER_BITS_PER_EDIT: usize = 16;
/// A hint that is older than this many deltas with inserts can lack links to the earlier ones.
const MAX_RECENT_DELTA_COUNT: usize = 64;

/// What a planned delta changes. It is the input of [`PendingDeltas::push_delta`].
pub struct DeltaEffects {
    pub(super) view: Arc<View>,
    pub(super) rows_digest: u64,
    pub(super) code_digests: Option<CodeDigests>,
    pub(super) edits: EditIndex,
    pub(super) states: Vec<(u32, u8)>,
    pub(super) points: Arc<NewPoints>,
    /// The hash of each of `points` in the replacement table. Empty if there is none.
    pub(super) replacement_hashes: Vec<u64>,
    pub(super) recoded_slots: Range<u32>,
    pub(super) recoded_bytes: Vec<u8>,
    pub(super) begins_sweep: bool,
    /// Whether it must be applied before the next plan: it holds a training's outcome, switches the
    /// code tables or frees all slots.
    pub(super) is_barrier: bool,
}

/// The edits of one delta, by row.
pub(super) struct EditIndex {
    /// Not empty, and sorted by node. A row is in one part.
    parts: Vec<Vec<Edit>>,
    /// Has the bit of each edited node, modulo its length, which is a power of two.
    filter: Vec<u64>,
}

impl EditIndex {
    pub fn new(mut parts: Vec<Vec<Edit>>) -> Self {
        parts.retain(|part| !part.is_empty());
        let edit_count: usize = parts.iter().map(Vec::len).sum();
        let word_count = (edit_count * FILTER_BITS_PER_EDIT / 64).next_power_of_two();
        let mut filter = vec![0; word_count];
        for edit in parts.iter().flatten() {
            filter[(edit.node as usize / 64) & (word_count - 1)] |= 1 << (edit.node % 64);
        }
        Self { parts, filter }
    }

    #[inline(always)]
    fn may_edit_row(&self, node: u32) -> bool {
        self.filter[(node as usize / 64) & (self.filter.len() - 1)] >> (node % 64) & 1 == 1
    }

    fn find_edits(&self, node: u32) -> &[Edit] {
        let part_count = self.parts.partition_point(|part| part[0].node <= node);
        let part = self.parts[..part_count].last().map_or(&[][..], |part| part);
        let edits = &part[part.partition_point(|edit| edit.node < node)..];
        &edits[..edits.iter().take_while(|edit| edit.node == node).count()]
    }
}

/// One for each graph that a leadership plans. Drop it if one of its deltas will not be applied.
#[derive(Default)]
pub struct PendingDeltas {
    deltas: VecDeque<DeltaEffects>,
    /// The number of popped deltas, which is the sequence number of the oldest.
    first_sequence: usize,
    /// By node: the sequence number of the last delta that sets its state, and that state.
    states: HashMap<u32, (usize, u8)>,
    /// By node: the sequence number of the last delta that inserts it, and its index in those points.
    inserts: HashMap<u32, (usize, u32)>,
    /// The inserts of the latest deltas, applied or not. A hint's search may have missed them.
    recent_points: VecDeque<Arc<NewPoints>>,
    recent_point_count: usize,
}

impl PendingDeltas {
    pub fn get_empty() -> &'static Self {
        static EMPTY: LazyLock<PendingDeltas> = LazyLock::new(PendingDeltas::default);
        &EMPTY
    }

    /// `effects` must come from a plan that followed the deltas pushed so far.
    pub fn push_delta(&mut self, effects: DeltaEffects) {
        let (sequence, points) = (self.first_sequence + self.deltas.len(), &effects.points);
        let states = effects.states.iter();
        (self.states).extend(states.map(|&(node, state)| (node, (sequence, state))));
        let inserts = points.nodes.iter().zip(0..);
        (self.inserts).extend(inserts.map(|(&node, index)| (node, (sequence, index))));
        if !points.nodes.is_empty() {
            self.recent_point_count += points.nodes.len();
            self.recent_points.push_back(points.clone());
        }
        while let Some(oldest) = self.recent_points.front()
            && (self.recent_points.len() > MAX_RECENT_DELTA_COUNT
                || self.recent_point_count - oldest.nodes.len() >= MAX_POINT_COUNT)
        {
            self.recent_point_count -= oldest.nodes.len();
            self.recent_points.pop_front();
        }
        self.deltas.push_back(effects);
    }

    /// Forgets the oldest delta, which must have been applied.
    pub fn pop_applied(&mut self) {
        fn remove_entry<Value>(map: &mut HashMap<u32, (usize, Value)>, node: u32, sequence: usize) {
            if let Entry::Occupied(entry) = map.entry(node)
                && entry.get().0 == sequence
            {
                entry.remove();
            }
        }
        let effects = self.deltas.pop_front().expect("a delta must be pending");
        for &(node, _) in &effects.states {
            remove_entry(&mut self.states, node, self.first_sequence);
        }
        for &node in &effects.points.nodes {
            remove_entry(&mut self.inserts, node, self.first_sequence);
        }
        self.first_sequence += 1;
        if self.deltas.is_empty() {
            self.states.shrink_to(MAX_POINT_COUNT);
            self.inserts.shrink_to(MAX_POINT_COUNT);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.deltas.is_empty()
    }

    /// Returns false if the next plan must wait until all deltas were applied and popped.
    pub fn allows_planning(&self) -> bool {
        self.deltas.back().is_none_or(|delta| !delta.is_barrier)
    }

    pub(super) fn get_deltas(&self) -> &VecDeque<DeltaEffects> {
        &self.deltas
    }

    /// The newest come first.
    pub(super) fn list_recent_points(&self) -> impl Iterator<Item = &NewPoints> {
        self.recent_points.iter().rev().map(|points| &**points)
    }

    pub(super) fn list_inserted_nodes(&self) -> impl Iterator<Item = u32> {
        self.inserts.keys().copied()
    }

    #[inline(always)]
    pub(super) fn find_state(&self, node: u32) -> Option<u8> {
        self.states.get(&node).map(|&(_, state)| state)
    }

    /// Returns the last delta that inserts `node`, and the index of `node` in its points.
    #[inline(always)]
    pub(super) fn find_insert(&self, node: u32) -> Option<(&DeltaEffects, u32)> {
        let &(sequence, index) = self.inserts.get(&node)?;
        Some((&self.deltas[sequence - self.first_sequence], index))
    }

    #[inline(always)]
    pub(super) fn find_code(&self, node: u32) -> Option<&[CodeLine]> {
        (self.find_insert(node)).map(|(delta, index)| delta.points.get_code(index))
    }

    /// Calls `visit` for each edit of `node`, oldest first.
    #[inline(always)]
    pub(super) fn visit_edits(&self, node: u32, mut visit: impl FnMut(Edit)) {
        for delta in &self.deltas {
            if delta.edits.may_edit_row(node) {
                (delta.edits.find_edits(node).iter()).for_each(|&edit| visit(edit));
            }
        }
    }
}
