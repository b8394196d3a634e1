//! Applies deltas: the only code that changes a graph after loading.
//!
//! Invariant: a delta is decoded and checked in full before anything is written.

use crate::code_digests::{CodeDigests, hash_code};
use crate::codes::CodeTable;
use crate::delta::{CodeChange, Delta, MIN_PARALLEL_EDIT_COUNT, Preamble};
use crate::graph::View;
use crate::header::decode_versioned;
use crate::rows::{Edit, FREE, STATE_COLUMN};
use crate::{Graph, GraphError, HistoryBytes, VectorSource};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Arc;

/// The narrower a partition's range of slots, the more of its edits share a TLB entry.
const MAX_PARTITION_COUNT: usize = 512;
const MIN_PARTITION_EDIT_COUNT: usize = 1 << 10;
/// A large delta is distributed in slices of this many edits.
const SLICE_EDIT_COUNT: usize = 1 << 12;

/// The slots to which one delta gives replacement codes.
struct RecodeStep<'a> {
    codes: Arc<CodeTable>,
    slots: Range<u32>,
    /// `None` in version 1.
    bytes: Option<&'a [u8]>,
}

impl<'a> RecodeStep<'a> {
    /// `view` precedes `delta`.
    fn find(delta: &Delta<'a>, view: &View) -> Result<Option<Self>, GraphError> {
        let Some((codes, slots)) = view.find_recoded_slots(&delta.preamble.header) else {
            return Ok(None);
        };
        let bytes = delta
            .code_change
            .as_ref()
            .map(|change| change.recoded_bytes);
        bytes.map_or(Ok(()), |bytes| codes.check_byte_count(&slots, bytes))?;
        let codes = codes.clone();
        Ok(Some(Self {
            codes,
            slots,
            bytes,
        }))
    }
}

impl Graph {
    /// Applies a delta and compares the digests with the planned ones. Only a delta of version 1
    /// reads `vectors`.
    pub fn apply(&self, delta: &[u8], vectors: &dyn VectorSource) -> Result<(), GraphError> {
        self.apply_deltas(&[delta], vectors, None)
    }

    /// Like `apply` for consecutive deltas, but pinned searches keep their versions, at the expense of
    /// `history_bytes`. Call `publish_version` afterwards, whatever the result. Several deltas must
    /// pass `can_merge_delta`, and insert only into distinct slots that are free before the first.
    pub fn apply_unpublished(
        &self,
        deltas: &[&[u8]],
        vectors: &dyn VectorSource,
        history_bytes: &HistoryBytes,
    ) -> Result<(), GraphError> {
        self.apply_deltas(deltas, vectors, Some(history_bytes))
    }

    /// Returns whether `delta` keeps the quantizers and the recode cursor that the graph has.
    pub fn can_merge_delta(&self, delta: &[u8]) -> bool {
        decode_versioned::<Preamble, CodeChange>(delta).is_ok_and(|(preamble, _, _)| {
            preamble.quantizer_change.is_none()
                && (self.view.load().find_recoded_slots(&preamble.header)).is_none()
        })
    }

    fn decode_deltas<'a>(&self, deltas: &[&'a [u8]]) -> Result<Vec<Delta<'a>>, GraphError> {
        let decode_delta = |delta: &&'a [u8]| Delta::decode_bytes(delta, self.config.row_width);
        let byte_count: usize = deltas.iter().map(|delta| delta.len()).sum();
        match byte_count < MIN_PARALLEL_EDIT_COUNT * size_of::<Edit>() {
            true => deltas.iter().map(decode_delta).collect(),
            false => deltas.par_iter().map(decode_delta).collect(),
        }
    }

    fn apply_deltas(
        &self,
        deltas: &[&[u8]],
        vectors: &dyn VectorSource,
        history_bytes: Option<&HistoryBytes>,
    ) -> Result<(), GraphError> {
        let delta = Delta::merge_deltas(self.decode_deltas(deltas)?)?;
        let (expected, old_view) = (delta.digest, self.view.load_full());
        self.discard_outdated_jobs(expected);
        let code_digests = (delta.get_code_digests())
            .map(|expected| (expected, self.count_state_edits(&delta, &old_view)));
        self.apply_decoded(std::slice::from_ref(&delta), vectors, history_bytes)?;
        let actual = self.get_digest();
        if actual != expected {
            return Err(GraphError::Diverged { expected, actual });
        }
        let Some((expected, digests)) = code_digests else {
            return Ok(());
        };
        let recoded_digest = (old_view.find_recoded_slots(&delta.preamble.header))
            .map_or(0, |(codes, slots)| self.hash_used_slots(codes, slots));
        let quantizer_change = delta.preamble.quantizer_change.as_ref();
        (digests.finish_delta(recoded_digest, quantizer_change)).compare_digests(expected)
    }

    /// Returns the code digests of `view` after the slots that `delta` adds and frees.
    fn count_state_edits(&self, delta: &Delta, view: &View) -> CodeDigests {
        let mut digests = self.get_code_digests();
        for &Edit {
            node,
            column,
            value,
        } in &delta.edits
        {
            let is_added = value != u32::from(FREE);
            if column == STATE_COLUMN && is_added == (self.rows.get_state(node) == FREE) {
                digests.count_slot(view, node, is_added, |codes| {
                    codes.reserve_slots(node + 1);
                    hash_code(node, codes.get_code(node))
                });
            }
        }
        digests
    }

    /// Applies consecutive deltas in parallel to a copy that may be torn, without comparing digests.
    /// Afterwards call `set_codes` for the inserts of the same records, in their order.
    pub fn redo(&self, deltas: &[&[u8]], vectors: &dyn VectorSource) -> Result<(), GraphError> {
        self.apply_decoded(&self.decode_deltas(deltas)?, vectors, None)
    }

    /// With `history_bytes` there must be one delta.
    fn apply_decoded(
        &self,
        deltas: &[Delta],
        vectors: &dyn VectorSource,
        history_bytes: Option<&HistoryBytes>,
    ) -> Result<(), GraphError> {
        let mut view = View::clone(&self.view.load());
        let mut recode_steps = Vec::new();
        for delta in deltas {
            recode_steps.extend(RecodeStep::find(delta, &view)?);
            delta.preamble.update_view(&mut view, &self.config)?;
        }
        self.reserve_slots(&view);
        let view = Arc::new(view);
        match history_bytes {
            Some(bytes) => self.append_step(&deltas[0].edits, view.clone(), bytes),
            None => self.end_history(),
        }
        self.apply_row_edits(deltas, view.header.counts.slot_count);
        recode_steps
            .retain(|step| (view.list_code_tables()).any(|codes| Arc::ptr_eq(codes, &step.codes)));
        // The steps of one table cover distinct slots.
        recode_steps
            .into_par_iter()
            .for_each(|step| match step.bytes {
                Some(bytes) => step.codes.import_codes(step.slots, bytes),
                None => step.codes.encode_slots(step.slots, &self.rows, vectors),
            });
        if let Some(delta) = deltas.last() {
            self.store_code_digests(delta.get_code_digests());
        }
        match history_bytes {
            Some(_) => self.view.store(view),
            None => self.store_view(view),
        }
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
