//! Applies deltas: the only code that changes a graph after loading.
//!
//! Invariant: a delta is decoded and checked in full before anything is written.

use crate::codes::CodeTable;
use crate::delta::Delta;
use crate::graph::View;
use crate::rows::{Edit, FREE, STATE_COLUMN};
use crate::{Graph, GraphError, VectorSource};
use rayon::prelude::*;
use std::sync::Arc;

/// Below this number of edits, waking other threads costs more than it saves.
const MIN_PARALLEL_EDIT_COUNT: usize = 1 << 14;
/// The narrower a partition's range of slots, the more of its edits share a TLB entry.
const MAX_PARTITION_COUNT: usize = 512;
const MIN_PARTITION_EDIT_COUNT: usize = 1 << 10;
/// A large delta is distributed in slices of this many edits.
const SLICE_EDIT_COUNT: usize = 1 << 12;

impl Graph {
    /// Applies a delta and compares the digest with the planned one.
    pub fn apply(&self, delta: &[u8], vectors: &dyn VectorSource) -> Result<(), GraphError> {
        let delta = Delta::decode_bytes(delta, self.config.row_width)?;
        let expected = delta.digest;
        self.discard_outdated_audits(expected);
        self.apply_decoded(&[delta], vectors)?;
        match self.get_digest() {
            actual if actual == expected => Ok(()),
            actual => Err(GraphError::Diverged { expected, actual }),
        }
    }

    /// Fails if [`Self::apply`] would, and otherwise returns the digest after `delta`.
    pub fn check_delta(&self, delta: &[u8]) -> Result<u64, GraphError> {
        let delta = Delta::decode_bytes(delta, self.config.row_width)?;
        let mut view = View::clone(&self.view.load());
        delta.preamble.update_view(&mut view, &self.config)?;
        let is_same_row = |left: &Edit, right: &Edit| left.node == right.node;
        let compute_change = |edits| self.compute_row_digest_change(edits);
        let digest_change = if delta.edits.len() < MIN_PARALLEL_EDIT_COUNT {
            let changes = delta.edits.chunk_by(is_same_row).map(compute_change);
            changes.fold(0, u64::wrapping_add)
        } else {
            let changes = delta.edits.par_chunk_by(is_same_row).map(compute_change);
            changes.reduce(|| 0, u64::wrapping_add)
        };
        let actual = (self.rows.get_digest())
            .wrapping_add(digest_change)
            .wrapping_add(view.compute_digest());
        match delta.digest {
            expected if expected == actual => Ok(actual),
            expected => Err(GraphError::Diverged { expected, actual }),
        }
    }

    fn compute_row_digest_change(&self, edits: &[Edit]) -> u64 {
        let effective_edits = match edits {
            // Freeing a slot clears its row, whatever the earlier edits wrote.
            [.., last] if last.column == STATE_COLUMN && last.value == u32::from(FREE) => {
                std::slice::from_ref(last)
            }
            _ => edits,
        };
        (effective_edits.iter())
            .map(|&edit| self.rows.compute_digest_change(edit))
            .fold(0, u64::wrapping_add)
    }

    /// Applies consecutive deltas in parallel to a copy that may be torn, without comparing digests.
    /// Write the vectors of the same records and call `set_code` first.
    pub fn redo(&self, deltas: &[&[u8]], vectors: &dyn VectorSource) -> Result<(), GraphError> {
        let decoded = deltas
            .par_iter()
            .map(|delta| Delta::decode_bytes(delta, self.config.row_width));
        self.apply_decoded(&decoded.collect::<Result<Vec<_>, _>>()?, vectors)
    }

    fn apply_decoded(
        &self,
        deltas: &[Delta],
        vectors: &dyn VectorSource,
    ) -> Result<(), GraphError> {
        let old_view = self.view.load_full();
        let mut view = View::clone(&old_view);
        for delta in deltas {
            delta.preamble.update_view(&mut view, &self.config)?;
        }
        let slot_count = view.header.counts.slot_count;
        self.reserve_slots(&view);
        self.apply_row_edits(deltas, slot_count);

        let count_encoded_slots = |codes: &Arc<CodeTable>| {
            let is_same = |old: &Option<_>| old.as_ref().is_some_and(|old| Arc::ptr_eq(old, codes));
            if is_same(&old_view.codes) {
                slot_count
            } else if is_same(&old_view.next_codes) {
                old_view.header.training.recode_cursor
            } else {
                0
            }
        };
        for (codes, end) in [
            (&view.codes, slot_count),
            (&view.next_codes, view.header.training.recode_cursor),
        ] {
            if let Some(codes) = codes {
                codes.encode_slots(count_encoded_slots(codes)..end, &self.rows, vectors);
            }
        }
        self.view.store(Arc::new(view));
        Ok(())
    }

    pub(crate) fn reserve_slots(&self, view: &View) {
        let slot_count = view.header.counts.slot_count;
        self.rows.reserve_slots(slot_count);
        view.list_code_tables()
            .for_each(|codes| codes.reserve_slots(slot_count));
    }

    /// Each task owns a range of slots and applies that range's edits in delta order.
    fn apply_row_edits(&self, deltas: &[Delta], slot_count: u32) {
        let edit_count: usize = deltas.iter().map(|delta| delta.edits.len()).sum();
        if edit_count < MIN_PARALLEL_EDIT_COUNT {
            return (self.rows).apply_edits(deltas.iter().flat_map(|delta| &delta.edits));
        }
        let max_count = (edit_count / MIN_PARTITION_EDIT_COUNT).min(MAX_PARTITION_COUNT);
        let range_bits = (slot_count as usize)
            .div_ceil(max_count)
            .next_power_of_two()
            .ilog2();
        let partition_count = (slot_count as usize).div_ceil(1 << range_bits);
        let partition_edits = |slices: &[&[Edit]]| {
            let mean_length =
                slices.iter().map(|edits| edits.len()).sum::<usize>() / partition_count;
            let mut partitions = Vec::new();
            partitions.resize_with(partition_count, || Vec::with_capacity(mean_length));
            for &edit in slices.iter().copied().flatten() {
                partitions[edit.node as usize >> range_bits].push(edit);
            }
            partitions
        };
        let slices: Vec<_> = (deltas.iter())
            .flat_map(|delta| delta.edits.chunks(SLICE_EDIT_COUNT))
            .collect();
        let group_length = slices.len().div_ceil(rayon::current_num_threads());
        let groups: Vec<_> = slices
            .par_chunks(group_length)
            .map(partition_edits)
            .collect();
        // New nodes get half of all edits and are often the last slots, so those start first.
        (0..partition_count)
            .into_par_iter()
            .rev()
            .with_max_len(1)
            .for_each(|index| {
                (self.rows).apply_edits(groups.iter().flat_map(|group| &group[index]));
            });
    }
}
