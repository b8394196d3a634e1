//! Computes the digests from the stored rows and codes, so that a bit that has flipped in memory shows.
//!
//! A scrub reads the slots in steps, between which deltas are applied. Invariant: its sums are those of
//! the present content of the slots that it has read, because `apply` hashes those that it changes again.

use crate::Graph;
use crate::cells::table::hash_assignment;
use crate::code_digests::{CodeDigests, hash_code};
use crate::delta::Delta;
use crate::graph::View;
use crate::rows::{Edit, FREE, STATE_COLUMN, hash_cell};
use rayon::prelude::*;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

/// Slots that one task hashes.
const TASK_SLOT_COUNT: usize = 1024;

/// The digests of the rows, the cells, the current codes and their replacement.
type Digests = [u64; 4];

fn combine_digests(left: Digests, right: Digests, combine: fn(u64, u64) -> u64) -> Digests {
    std::array::from_fn(|index| combine(left[index], right[index]))
}

/// The default means that no scrub runs, or that it begins again.
#[derive(Default)]
pub(crate) struct ScrubProgress {
    end_slot: u32,
    /// Those of the slots below `end_slot`.
    digests: Digests,
}

impl Graph {
    fn lock_scrub_progress(&self) -> MutexGuard<'_, ScrubProgress> {
        self.scrub_progress.lock().expect("no holder can panic")
    }

    fn hash_slots(&self, view: &View, nodes: impl IndexedParallelIterator<Item = u32>) -> Digests {
        let hash_slot = |node| {
            let (state, mut codes) = (self.rows.get_state(node), CodeDigests::default());
            let row_hash = ((0..).zip(self.rows.get_words(node)))
                .map(|(column, word)| hash_cell(node, column, word.load(Relaxed)))
                .fold(
                    hash_cell(node, STATE_COLUMN, state.into()),
                    u64::wrapping_add,
                );
            if state != FREE {
                codes.count_slot(view, node, true, |own| hash_code(node, own.get_code(node)));
            }
            let cell_hash = hash_assignment(node, self.cells.get_cell(node));
            [row_hash, cell_hash, codes.current, codes.replacement]
        };
        (nodes.with_min_len(TASK_SLOT_COUNT).map(hash_slot))
            .reduce(Digests::default, |left, right| {
                combine_digests(left, right, u64::wrapping_add)
            })
    }

    /// Sets the digests from all slots, so that damage shows as a divergence. The caller excludes `apply`.
    pub fn recompute_digest(&self) {
        let view = self.view.load_full();
        let nodes = (0..view.header.counts.slot_count).into_par_iter();
        let [row_digest, cell_digest, current, replacement] = self.hash_slots(&view, nodes);
        (self.rows).add_to_digest(row_digest.wrapping_sub(self.rows.get_digest()));
        self.cells.set_digest(cell_digest);
        self.store_code_digests(Some(CodeDigests {
            current,
            replacement,
        }));
    }

    /// Reads up to `slot_count` further slots. After the last one it returns whether all match the digests.
    /// The caller excludes `apply` and other scrubs during each call.
    pub fn scrub_slots(&self, slot_count: u32) -> Option<bool> {
        let view = self.view.load_full();
        let mut progress = std::mem::take(&mut *self.lock_scrub_progress());
        let total_count = view.header.counts.slot_count;
        let slots =
            progress.end_slot..total_count.min(progress.end_slot.saturating_add(slot_count));
        progress.end_slot = slots.end;
        let digests = self.hash_slots(&view, slots.into_par_iter());
        progress.digests = combine_digests(progress.digests, digests, u64::wrapping_add);
        if progress.end_slot < total_count {
            *self.lock_scrub_progress() = progress;
            return None;
        }
        let [row_digest, cell_digest, current, replacement] = progress.digests;
        let has_equal_codes = (self.load_code_digests())
            .is_none_or(|own| (own.current, own.replacement) == (current, replacement));
        Some(
            has_equal_codes
                && (row_digest, cell_digest) == (self.rows.get_digest(), self.cells.get_digest()),
        )
    }

    /// Lists the slots that a scrub has read, and that `delta` with the edits of `lists` changes in `view`.
    pub(crate) fn list_scrubbed_slots(
        &self,
        view: &View,
        delta: &Delta,
        lists: &[Vec<Edit>],
    ) -> Vec<u32> {
        let mut progress = self.lock_scrub_progress();
        if delta.preamble.quantizer_change.is_some() {
            *progress = ScrubProgress::default();
        }
        if progress.end_slot == 0 {
            return Vec::new();
        }
        let recoded_slots = view.find_recoded_slots(&delta.preamble.header);
        let nodes = (lists.iter().flatten().map(|edit| edit.node))
            .chain(delta.cell_changes.assignments.iter().map(|own| own.0))
            .chain(recoded_slots.into_iter().flat_map(|(_, slots)| slots));
        let mut nodes = Vec::from_iter(nodes.filter(|&node| node < progress.end_slot));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Call it with a subtraction before `nodes` change, and with an addition afterwards.
    pub(crate) fn update_scrub_digests(
        &self,
        view: &View,
        nodes: &[u32],
        combine: fn(u64, u64) -> u64,
    ) {
        if !nodes.is_empty() {
            let digests = self.hash_slots(view, nodes.par_iter().copied());
            let mut progress = self.lock_scrub_progress();
            progress.digests = combine_digests(progress.digests, digests, combine);
        }
    }
}
