//! A graph as it will be after its pending deltas. They may be applied while it is read.

use super::pending::PendingDeltas;
use super::row_updates::split_into_tasks;
use crate::code_digests::{CodeDigests, hash_code, hash_code_bytes, hash_new_code};
use crate::codes::CodeTable;
use crate::config::MAX_ROW_WIDTH;
use crate::delta::Delta;
use crate::graph::View;
use crate::header::Header;
use crate::rows::{Edit, FREE, RING_COLUMN, STATE_COLUMN, hash_cell};
use crate::{Graph, GraphError, SlotCounts, SlotState};
use rayon::prelude::*;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_distance::{CodeLine, load_link_line, run_vectorized};
use vecgraft_model::SlotIndex;

/// One slot in this many may stay free, which bounds the mean scan for a free slot.
const MAX_MEAN_FREE_GAP: u32 = 256;
/// One plan scans at most this many slots for free ones, about 1 ms, and then takes new slots.
const MAX_SCANNED_SLOT_COUNT: u32 = 1 << 20;
/// Edits that one task checks: about 400 µs of work.
const TASK_EDIT_COUNT: usize = 8192;

#[derive(Clone)]
pub struct PlannedGraph<'a> {
    pub(super) graph: &'a Graph,
    pub(super) pending: &'a PendingDeltas,
    pub(crate) view: Arc<View>,
}

impl Graph {
    pub fn after<'a>(&'a self, pending: &'a PendingDeltas) -> PlannedGraph<'a> {
        let last_delta = pending.get_deltas().back();
        PlannedGraph {
            graph: self,
            pending,
            view: last_delta.map_or_else(|| self.view.load_full(), |delta| delta.view.clone()),
        }
    }

    /// Returns the graph as far as it is applied.
    pub fn read_applied(&self) -> PlannedGraph<'_> {
        self.after(PendingDeltas::get_empty())
    }
}

impl<'a> PlannedGraph<'a> {
    pub fn get_counts(&self) -> SlotCounts {
        self.view.header.counts
    }

    pub fn get_digest(&self) -> u64 {
        (self.get_rows_digest()).wrapping_add(self.view.compute_digest())
    }

    pub fn get_state(&self, node: SlotIndex) -> SlotState {
        SlotState::from_byte(self.get_state_byte(node.0))
    }

    /// Lists the slots to use for inserts: free ones, then new ones. It omits those that a pending
    /// delta frees, because a traversal can still reach them.
    pub fn list_free_slots(&self) -> impl Iterator<Item = SlotIndex> + use<'a> {
        let (rows, pending) = (&self.graph.rows, self.pending);
        let Header {
            counts,
            allocation_cursor,
            ..
        } = self.view.header;
        let states = pending.get_deltas().iter().flat_map(|delta| &delta.states);
        let omitted_count = counts.slot_count / MAX_MEAN_FREE_GAP
            + states.filter(|&&(_, state)| state == FREE).count() as u32;
        (allocation_cursor..counts.slot_count)
            .chain(0..allocation_cursor)
            .take(MAX_SCANNED_SLOT_COUNT as usize)
            .filter(move |&node| rows.get_state(node) == FREE && pending.find_state(node).is_none())
            .take(counts.get_free_count().saturating_sub(omitted_count) as usize)
            .chain(counts.slot_count..u32::MAX - 1)
            .map(SlotIndex)
    }

    /// Returns where the scan for free slots continues after a batch that has taken `nodes` from it.
    pub(super) fn advance_allocation_cursor(&self, nodes: &[u32]) -> u32 {
        let Header {
            counts,
            allocation_cursor,
            ..
        } = self.view.header;
        if counts.slot_count > MAX_SCANNED_SLOT_COUNT
            && counts.get_free_count() as usize
                > nodes.len() + (counts.slot_count / MAX_MEAN_FREE_GAP) as usize
            && nodes.last().is_some_and(|&node| node >= counts.slot_count)
        {
            let scan_end = u64::from(allocation_cursor) + u64::from(MAX_SCANNED_SLOT_COUNT);
            return (scan_end % u64::from(counts.slot_count)) as u32;
        }
        (nodes.iter().rfind(|&&node| node < counts.slot_count))
            .map_or(allocation_cursor, |node| node + 1)
    }

    /// Fails if [`Graph::apply`] would after `set_code` for each of `inserts`, and otherwise returns
    /// the digest after `delta`.
    pub fn check_delta(
        &self,
        delta: &[u8],
        inserts: &[(SlotIndex, &[u8])],
    ) -> Result<u64, GraphError> {
        let delta = Delta::decode_bytes(delta, self.graph.config.row_width)?;
        self.check_code_change(&delta, inserts)?;
        let mut view = View::clone(&self.view);
        delta.update_view(&mut view, &self.graph.config)?;
        let digest_change = split_into_tasks(&delta.edits, TASK_EDIT_COUNT, |edit| edit.node)
            .map(|edits| {
                run_vectorized(
                    #[inline(always)]
                    || self.sum_digest_changes(edits),
                )
            })
            .reduce(|| 0, u64::wrapping_add);
        let cell_change = (self.graph.cells).compute_digest_change(&delta.cell_changes.assignments);
        let cell_digest = self.view.cells.table_digest.wrapping_add(cell_change);
        let actual = (self.get_rows_digest())
            .wrapping_add(cell_digest.wrapping_sub(view.cells.table_digest))
            .wrapping_add(digest_change)
            .wrapping_add(view.compute_digest());
        match delta.digest {
            expected if expected == actual => Ok(actual),
            expected => Err(GraphError::Diverged { expected, actual }),
        }
    }

    fn check_code_change(
        &self,
        delta: &Delta,
        inserts: &[(SlotIndex, &[u8])],
    ) -> Result<(), GraphError> {
        let Some(change) = &delta.code_change else {
            return Ok(());
        };
        if let Some((codes, slots)) = self.view.find_recoded_slots(&delta.preamble.header) {
            codes.check_byte_count(&slots, change.recoded_bytes)?;
        }
        let Some(expected) = change.digests else {
            return Ok(());
        };
        let released_nodes: Vec<u32> = (delta.edits.iter())
            .filter(|edit| edit.column == STATE_COLUMN && edit.value == u32::from(FREE))
            .map(|edit| edit.node)
            .collect();
        let actual = self.preview_code_digests(
            &delta.preamble,
            change.recoded_bytes,
            &released_nodes,
            inserts,
            |codes, index| hash_new_code(codes, inserts[index].0, inserts[index].1),
        );
        actual.compare_digests(expected)
    }

    pub(super) fn get_rows_digest(&self) -> u64 {
        let last_delta = self.pending.get_deltas().back();
        last_delta.map_or_else(|| self.graph.rows.get_digest(), |delta| delta.rows_digest)
    }

    pub(crate) fn get_code_digests(&self) -> CodeDigests {
        let digests = (self.pending.get_deltas().back()).and_then(|delta| delta.code_digests);
        digests.unwrap_or_else(|| self.graph.get_code_digests())
    }

    #[inline(always)]
    pub(crate) fn get_state_byte(&self, node: u32) -> u8 {
        (self.pending.find_state(node)).unwrap_or_else(|| self.graph.rows.get_state(node))
    }

    /// Like [`Rows::find_nonlive_targets`](crate::rows::Rows::find_nonlive_targets), but the mask also has the
    /// targets whose state a pending delta sets.
    #[inline(always)]
    pub(super) fn find_nonlive_targets(&self, words: &[u32]) -> u64 {
        let mask = self.graph.rows.find_nonlive_targets(words);
        if self.pending.is_empty() {
            return mask;
        }
        (words.iter().enumerate()).fold(mask, |mask, (column, &word)| {
            mask | u64::from(self.pending.find_state(word.wrapping_sub(1)).is_some()) << column
        })
    }

    /// Returns the link words of `node`, followed by zeros.
    #[inline(always)]
    pub(super) fn load_words(&self, node: u32) -> [u32; MAX_ROW_WIDTH] {
        let (rows, mut words) = (&self.graph.rows, [0; MAX_ROW_WIDTH]);
        if (node as usize) < rows.get_capacity() {
            for (copy, line) in words
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(rows.get_words(node).as_chunks().0)
            {
                *copy = load_link_line(line);
            }
        }
        self.pending
            .visit_edits(node, |edit| match words.get_mut(usize::from(edit.column)) {
                Some(word) => *word = edit.value,
                None if edit.frees_slot() => words.fill(0),
                None => {}
            });
        words
    }

    #[inline(always)]
    fn load_word(&self, node: u32, column: u8) -> u32 {
        let (rows, mut value) = (&self.graph.rows, 0);
        if (node as usize) < rows.get_capacity() {
            value = rows.get_words(node)[usize::from(column)].load(Relaxed);
        }
        self.pending.visit_edits(node, |edit| {
            if edit.column == column || edit.frees_slot() {
                value = edit.value;
            }
        });
        value
    }

    /// Lists the targets of the links of `node` other than its ring link.
    pub(super) fn list_neighbors(&self, node: u32) -> impl Iterator<Item = u32> + use<> {
        (self.load_words(node).into_iter().skip(1)).filter_map(|word| word.checked_sub(1))
    }

    pub(super) fn get_ring_link(&self, node: u32) -> Option<u32> {
        self.load_word(node, RING_COLUMN).checked_sub(1)
    }

    pub(super) fn get_pinned_link(&self, node: u32) -> Option<u32> {
        let column = self.graph.config.row_width.checked_sub(1)?;
        self.load_word(node, column as u8).checked_sub(1)
    }

    #[inline(always)]
    pub(super) fn prefetch_links(&self, node: u32) {
        if (node as usize) < self.graph.rows.get_capacity() {
            self.graph.rows.prefetch_links(node);
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_state(&self, node: u32) {
        let counts = self.get_counts();
        if counts.live_count < counts.slot_count && (node as usize) < self.graph.rows.get_capacity()
        {
            self.graph.rows.prefetch_state(node);
        }
    }

    /// Returns what `edits`, which are those of one row, add to the digest.
    #[inline(always)]
    pub(super) fn compute_digest_change(&self, edits: &[Edit]) -> u64 {
        let Some(&last) = edits.last() else {
            return 0;
        };
        let (node, words, mut change) = (last.node, self.load_words(last.node), 0_u64);
        let mut replace_cell = |column, old_value, value| {
            change = (change.wrapping_add(hash_cell(node, column, value)))
                .wrapping_sub(hash_cell(node, column, old_value));
        };
        if last.column == STATE_COLUMN {
            replace_cell(STATE_COLUMN, self.get_state_byte(node).into(), last.value);
        }
        // Freeing a slot clears its row, whatever the earlier edits wrote.
        if last.frees_slot() {
            ((0..).zip(words)).for_each(|(column, word)| replace_cell(column, word, 0));
        } else {
            for edit in edits.iter().filter(|edit| edit.column != STATE_COLUMN) {
                replace_cell(edit.column, words[usize::from(edit.column)], edit.value);
            }
        }
        change
    }

    /// Returns what `edits`, which are those of whole rows, add to the digest.
    #[inline(always)]
    fn sum_digest_changes(&self, edits: &[Edit]) -> u64 {
        const PREFETCH_DISTANCE: usize = 16;
        let rows = edits.chunk_by(|left, right| left.node == right.node);
        let (mut later_rows, mut change) = (rows.clone().skip(PREFETCH_DISTANCE), 0_u64);
        for edits in rows {
            later_rows
                .next()
                .inspect(|edits| self.prefetch_links(edits[0].node));
            change = change.wrapping_add(self.compute_digest_change(edits));
        }
        change
    }

    /// Returns the current code of `node`, which is not free.
    #[inline(always)]
    pub(super) fn get_code<'s>(&'s self, codes: &'s CodeTable, node: u32) -> &'s [CodeLine] {
        (self.pending.find_code(node)).unwrap_or_else(|| codes.get_code(node))
    }

    /// Returns the share of `node`, which is not free, in the digest of either table.
    pub(crate) fn hash_stored_code(&self, codes: &CodeTable, node: u32) -> u64 {
        if self.view.is_current_table(codes) {
            return hash_code(node, self.get_code(codes, node));
        }
        if let Some((delta, index)) = self.pending.find_insert(node) {
            return delta.replacement_hashes[index as usize];
        }
        let mut deltas = self.pending.get_deltas().iter();
        let Some(delta) = deltas.find(|delta| delta.recoded_slots.contains(&node)) else {
            return hash_code(node, codes.get_code(node));
        };
        let offset = (node - delta.recoded_slots.start) as usize * codes.get_slot_bytes();
        hash_code_bytes(
            node,
            &delta.recoded_bytes[offset..][..codes.get_code_bytes()],
        )
    }
}

impl View {
    pub(super) fn is_current_table(&self, codes: &CodeTable) -> bool {
        (self.codes.as_deref()).is_some_and(|current| std::ptr::eq(current, codes))
    }
}
