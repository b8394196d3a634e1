//! Applies deltas: the only code that changes a graph after loading.
//!
//! Invariant: a delta is decoded and checked in full before anything is written.

use crate::code_digests::{CodeDigests, hash_code};
use crate::codes::{CodeTable, visit_used_vectors};
use crate::delta::{CodeChange, Delta, Preamble};
use crate::graph::View;
use crate::header::decode_versioned;
use crate::row_edits::{MIN_PARALLEL_EDIT_COUNT, map_node_ranges, merge_edits};
use crate::rows::{Edit, FREE, STATE_COLUMN};
use crate::{Graph, GraphError, HistoryBytes, VectorSource};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Arc;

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
        decode_versioned::<Preamble, CodeChange>(delta).is_ok_and(|(preamble, ..)| {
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
        let (delta, lists) = Delta::merge_deltas(self.decode_deltas(deltas)?)?;
        let (expected, old_view) = (delta.digest, self.view.load_full());
        self.discard_outdated_jobs(expected);
        let old_digests = delta.get_code_digests().map(|_| self.get_code_digests());
        let deltas = std::slice::from_ref(&delta);
        let (view, recode_steps) = self.prepare_view(deltas)?;
        let scrubbed_nodes = self.list_scrubbed_slots(&old_view, &delta, &lists);
        self.update_scrub_digests(&old_view, &scrubbed_nodes, u64::wrapping_sub);
        let read_range = |lists: &[_]| {
            let edits = merge_edits(lists);
            let old_rows = history_bytes.map(|_| self.read_old_rows(&edits));
            let digests = old_digests.map(|_| self.count_state_edits(&edits, &old_view));
            (edits, old_rows, digests.unwrap_or_default())
        };
        let lists = Vec::from_iter(lists.iter().map(Vec::as_slice));
        let (ranges, old_rows, digests): (Vec<_>, Vec<_>, Vec<_>) =
            map_node_ranges(&lists, read_range).into_iter().collect();
        let members = self.get_cell_members();
        let relocated_nodes = members.map_or_else(Vec::new, |own| own.take_relocated_nodes());
        match history_bytes.zip(old_rows.into_iter().collect()) {
            Some((bytes, old_rows)) => {
                self.append_step(&delta, old_rows, &relocated_nodes, view.clone(), bytes)
            }
            None => self.end_history(),
        }
        members.inspect(|members| members.relocate_nodes(&relocated_nodes));
        let ranges = ranges.into_par_iter().with_max_len(1);
        let nodes = Vec::from_par_iter(ranges.map(|edits| self.rows.apply_edits(edits.iter())));
        let nodes = &mut nodes.concat();
        self.finish_deltas(deltas, nodes, &view, recode_steps, vectors);
        self.update_scrub_digests(&view, &scrubbed_nodes, u64::wrapping_add);
        nodes.extend(relocated_nodes);
        let refreshed_cells = delta
            .cell_changes
            .centroids
            .iter()
            .map(|change| change.cell);
        self.update_short_codes(&view, nodes, refreshed_cells.collect());
        match history_bytes {
            Some(_) => self.view.store(view),
            None => self.store_view(view),
        }
        let actual = self.get_digest();
        if actual != expected {
            return Err(GraphError::Diverged { expected, actual });
        }
        self.load_cell_members();
        let Some((expected, old_digests)) = delta.get_code_digests().zip(old_digests) else {
            return Ok(());
        };
        let digests = (digests.into_iter()).fold(old_digests, CodeDigests::add_digests);
        let recoded_digest = (old_view.find_recoded_slots(&delta.preamble.header))
            .map_or(0, |(codes, slots)| self.hash_used_slots(codes, slots));
        let quantizer_change = delta.preamble.quantizer_change.as_ref();
        (digests.finish_delta(recoded_digest, quantizer_change)).compare_digests(expected)
    }

    /// Returns what the slots that `edits` add and free add to the code digests of `view`.
    fn count_state_edits(&self, edits: &[Edit], view: &View) -> CodeDigests {
        let mut digests = CodeDigests::default();
        let state_edits = Vec::from_iter(edits.iter().filter(|edit| edit.column == STATE_COLUMN));
        for edits in state_edits.chunk_by(|left, right| left.node == right.node) {
            let Edit { node, value, .. } = *edits[edits.len() - 1];
            let is_added = value != u32::from(FREE);
            if is_added == (self.rows.get_state(node) == FREE) {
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
        let deltas = self.decode_deltas(deltas)?;
        let (view, recode_steps) = self.prepare_view(&deltas)?;
        self.end_history();
        let lists = Vec::from_iter(deltas.iter().map(|delta| &delta.edits[..]));
        let nodes = map_node_ranges(&lists, |lists| {
            self.rows.apply_edits(lists.iter().copied().flatten())
        });
        self.finish_deltas(&deltas, &mut nodes.concat(), &view, recode_steps, vectors);
        self.store_view(view);
        self.discard_short_codes();
        Ok(())
    }

    /// Returns the view after `deltas`, and reserves its slots.
    fn prepare_view<'a>(
        &self,
        deltas: &[Delta<'a>],
    ) -> Result<(Arc<View>, Vec<RecodeStep<'a>>), GraphError> {
        let mut view = View::clone(&self.view.load());
        let mut recode_steps = Vec::new();
        for delta in deltas {
            recode_steps.extend(RecodeStep::find(delta, &view)?);
            delta.update_view(&mut view, &self.config)?;
        }
        self.reserve_slots(&view);
        Ok((Arc::new(view), recode_steps))
    }

    /// Applies the effects of `deltas` that follow their edits, which set the states of `nodes`.
    fn finish_deltas(
        &self,
        deltas: &[Delta],
        nodes: &mut Vec<u32>,
        view: &View,
        mut recode_steps: Vec<RecodeStep>,
        vectors: &dyn VectorSource,
    ) {
        self.apply_cell_changes(deltas, nodes, view);
        recode_steps
            .retain(|step| (view.list_code_tables()).any(|codes| Arc::ptr_eq(codes, &step.codes)));
        // The steps of one table cover distinct slots, but two tables share the fine codes.
        for steps in recode_steps.chunk_by(|left, right| Arc::ptr_eq(&left.codes, &right.codes)) {
            steps.par_iter().for_each(|step| match step.bytes {
                Some(bytes) => self.import_slots(&step.codes, step.slots.clone(), 0, bytes),
                None => {
                    visit_used_vectors(step.slots.clone(), &self.rows, vectors, |node, vector| {
                        step.codes.set_codes(node, vector)
                    })
                }
            });
        }
        if let Some(delta) = deltas.last() {
            self.store_code_digests(delta.get_code_digests());
        }
    }

    pub(crate) fn reserve_slots(&self, view: &View) {
        let slot_count = view.header.counts.slot_count;
        self.rows.reserve_slots(slot_count);
        for codes in view.list_code_tables() {
            codes.reserve_slots(slot_count);
            (codes.fine_table.iter()).for_each(|fine_table| fine_table.reserve_slots(slot_count));
        }
    }
}
