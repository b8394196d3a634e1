//! How a search reads states, links and codes: at a pinned version, or as they are now.

use crate::cells::CellId;
use crate::cells::table::CellTable;
use crate::codes::CodeTable;
use crate::config::{LINE_WORD_COUNT, MAX_ROW_WIDTH};
use crate::graph::View;
use crate::rows::{LIVE, Rows};
use crate::{Graph, PinnedGraph};
use arc_swap::Guard;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_distance::{CodeLine, CodeQuery, load_link_line};

#[derive(Clone, Copy)]
pub struct RowReader<'a> {
    rows: &'a Rows,
    pinned: Option<&'a PinnedGraph>,
}

impl Graph {
    /// `pinned` must be a version of this graph.
    pub(crate) fn read_rows<'a>(&'a self, pinned: Option<&'a PinnedGraph>) -> RowReader<'a> {
        let rows = &self.rows;
        RowReader { rows, pinned }
    }

    pub(crate) fn read_view(&self, pinned: Option<&PinnedGraph>) -> Guard<Arc<View>> {
        match pinned {
            Some(pinned) => Guard::from_inner(pinned.get_version().view.clone()),
            None => self.view.load(),
        }
    }
}

impl RowReader<'_> {
    #[inline(always)]
    pub fn get_capacity(self) -> usize {
        self.rows.get_capacity()
    }

    #[inline(always)]
    pub fn get_width(self) -> usize {
        self.rows.get_width()
    }

    #[inline(always)]
    pub fn prefetch_links(self, node: u32) {
        self.rows.prefetch_links(node);
    }

    #[inline(always)]
    pub fn prefetch_state(self, node: u32) {
        self.rows.prefetch_state(node);
    }

    #[inline(always)]
    pub fn get_state(self, node: u32) -> u8 {
        match self.pinned {
            Some(pinned) => pinned.read_state(node),
            None => self.rows.get_state(node),
        }
    }

    #[inline(always)]
    pub fn is_live(self, node: u32) -> bool {
        self.get_state(node) == LIVE
    }

    /// Returns the cell of each of `nodes`. That of a node that is not live is unspecified.
    pub fn read_cells(
        self,
        table: &CellTable,
        nodes: impl Iterator<Item = u32> + Clone,
    ) -> Vec<CellId> {
        let mut cells = Vec::from_iter(nodes.clone().map(|node| table.get_cell(node)));
        self.pinned
            .inspect(|pinned| pinned.restore_cells(nodes, &mut cells));
        cells
    }

    /// Call it after reading the members of cells. See [`PinnedGraph::visit_moved_nodes`].
    pub fn visit_moved_nodes(self, known_count: usize, visit: impl FnMut(u32, CellId)) {
        self.pinned
            .inspect(|pinned| pinned.visit_moved_nodes(known_count, visit));
    }

    /// Returns the link words of `node`, which are the start of `buffer`.
    #[inline(always)]
    pub fn copy_words(self, node: u32, buffer: &mut [u32; MAX_ROW_WIDTH]) -> &[u32] {
        let words = &mut buffer[..self.get_width()];
        for (copy, word) in words.iter_mut().zip(self.rows.get_words(node)) {
            *copy = word.load(Relaxed);
        }
        if let Some(pinned) = self.pinned {
            pinned.restore_words(node, words);
        }
        words
    }

    /// Appends the link words of `node` to `lines`.
    #[inline(always)]
    pub fn append_lines(self, node: u32, lines: &mut Vec<[u32; LINE_WORD_COUNT]>) {
        let start = lines.len();
        for line in self.rows.get_words(node).as_chunks().0 {
            lines.push(load_link_line(line));
        }
        if let Some(pinned) = self.pinned {
            pinned.restore_words(node, lines[start..].as_flattened_mut());
        }
    }

    /// Call it after reading the current codes of `nodes`. If it returns their concatenated codes,
    /// those replace what was read.
    #[inline(always)]
    pub fn restore_codes(self, codes: &CodeTable, nodes: &[u32]) -> Option<Vec<CodeLine>> {
        self.pinned?.restore_codes(codes, nodes)
    }

    /// Returns the last result of `read`, which may first be called with a later code of the slot.
    #[inline(always)]
    pub fn read_code<Output>(
        self,
        codes: &CodeTable,
        node: u32,
        mut read: impl FnMut(&[CodeLine]) -> Output,
    ) -> Output {
        let output = read(codes.get_code(node));
        (self.restore_codes(codes, &[node])).map_or(output, |code| read(&code))
    }

    /// Replaces `distances` with the estimated distances from `query` to `nodes`.
    #[inline(always)]
    pub fn estimate_distances(
        self,
        codes: &CodeTable,
        query: &CodeQuery,
        nodes: &[u32],
        distances: &mut Vec<f32>,
    ) {
        codes.estimate_distances(query, nodes, distances);
        if let Some(lines) = self.restore_codes(codes, nodes) {
            estimate_from_lines(query, &lines, nodes.len(), distances);
        }
    }
}

#[inline(never)]
fn estimate_from_lines(query: &CodeQuery, lines: &[CodeLine], count: usize, output: &mut Vec<f32>) {
    let (line_count, indexes) = (lines.len() / count, Vec::from_iter(0..count as u32));
    let get_code = |index: u32| &lines[index as usize * line_count..][..line_count];
    query.estimate_distances(&indexes, get_code, output);
}
