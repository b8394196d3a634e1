//! The short code of each member of a cell around its centroid, by entry. Each node derives them.
//!
//! Invariant: if `is_current` holds after a page of a cell was read, the page had the short codes, at that
//! version, of the nodes that no later delta has edited. They only save reading codes, so no answer
//! depends on whether it holds.

use super::CellId;
use super::members::{CellMembers, PAGE_ENTRY_COUNT};
use crate::Graph;
use crate::codes::CodeTable;
use crate::graph::View;
use rayon::prelude::*;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, fence};
use vecgraft_distance::{CodeShape, ShortEncoder, ShortPage};
use vecgraft_memory::{AtomicTable, prefetch_to_second_level};

/// What one task encodes at least: about 50 µs.
const TASK_CELL_COUNT: usize = 4;
const TASK_NODE_COUNT: usize = 256;
/// Nodes whose codes and pages are requested together.
const BLOCK_NODE_COUNT: usize = 8;

pub struct ShortCodes {
    /// By page of the members.
    pages: AtomicTable<AtomicU8>,
    code_bytes: usize,
    /// By cell: the `refresh_count` of the view for which all its members were last encoded.
    refresh_counts: AtomicTable<AtomicU64>,
    /// Whether the pages follow the deltas.
    is_complete: AtomicBool,
}

impl ShortCodes {
    pub fn new(shape: CodeShape) -> Self {
        let code_bytes = shape.count_short_bytes();
        Self {
            pages: AtomicTable::new(PAGE_ENTRY_COUNT * code_bytes),
            code_bytes,
            refresh_counts: AtomicTable::new(1),
            is_complete: AtomicBool::new(false),
        }
    }

    pub fn get_code_bytes(&self) -> usize {
        self.code_bytes
    }

    pub fn get_memory_bytes(&self, page_count: usize, cell_count: usize) -> usize {
        page_count * PAGE_ENTRY_COUNT * self.code_bytes + cell_count * size_of::<u64>()
    }

    /// Returns the bound below which pages can be read, which is 0 until they have been encoded.
    pub fn get_page_limit(&self) -> usize {
        usize::from(self.is_complete.load(Acquire)) * self.pages.get_capacity()
    }

    #[inline(always)]
    pub fn get_page(&self, page: u32) -> ShortPage<'_> {
        ShortPage::new(self.pages.get_row(page as usize))
    }

    #[inline(always)]
    pub fn prefetch_page(&self, page: u32) {
        for line in self
            .pages
            .get_row(page as usize)
            .as_chunks::<PAGE_ENTRY_COUNT>()
            .0
        {
            prefetch_to_second_level(line.as_ptr().cast());
        }
    }

    /// `cell` must be below the cell count of a view with these codes.
    #[inline(always)]
    pub fn prefetch_cell(&self, cell: CellId) {
        self.refresh_counts.prefetch_row(cell.into());
    }

    /// Returns whether the pages of `cell` are still around its centroid in `view`, if it has one.
    #[inline(always)]
    pub fn is_current(&self, cell: CellId, view: &View) -> bool {
        fence(Acquire);
        self.refresh_counts.get_cell(cell.into()).load(Relaxed) <= view.cells.refresh_count
    }
}

struct ShortWriter<'a> {
    view: &'a View,
    codes: &'a CodeTable,
    members: &'a CellMembers,
    encoder: ShortEncoder,
    pages: Vec<u32>,
}

impl ShortWriter<'_> {
    /// Returns `false` if `cell` has no centroid.
    fn set_cell(&mut self, cell: CellId) -> bool {
        let centroid = self.view.cells.centroids.find_centroid(cell);
        (centroid.map(|(code, radius)| self.encoder.set_centroid(code, radius))).is_some()
    }

    fn encode_cell(&mut self, cell: CellId) {
        if !self.set_cell(cell) {
            return;
        }
        let (codes, members, short_codes) = (self.codes, self.members, &self.codes.short_codes);
        let refresh_count = short_codes.refresh_counts.get_cell(cell.into());
        refresh_count.store(self.view.cells.refresh_count, Relaxed);
        fence(Release);
        members.list_pages(&[cell], &mut self.pages, |_, _| {});
        let list_nodes = |page: u32| {
            let find_node =
                move |index| members.find_node(page as usize * PAGE_ENTRY_COUNT + index);
            (0..PAGE_ENTRY_COUNT).filter_map(move |index| Some((index, find_node(index)?)))
        };
        let prefetch_page = |&page: &u32| {
            short_codes.prefetch_page(page);
            list_nodes(page).for_each(|(_, node)| codes.prefetch_code(node));
        };
        self.pages.first().inspect(|page| prefetch_page(page));
        for (page_index, &page) in self.pages.iter().enumerate() {
            (self.pages.get(page_index + 1)).inspect(|page| prefetch_page(page));
            let short_page = short_codes.get_page(page);
            for (index, node) in list_nodes(page) {
                short_page.store_code(index, self.encoder.encode_code(codes.get_code(node)));
            }
        }
    }

    /// Takes nodes, each with its cell and its entry.
    fn encode_nodes(&mut self, nodes: &[(u32, CellId, usize)]) {
        let (codes, short_codes) = (self.codes, &self.codes.short_codes);
        for &(node, _, entry) in nodes {
            codes.prefetch_code(node);
            short_codes.prefetch_page((entry / PAGE_ENTRY_COUNT) as u32);
        }
        for &(node, cell, entry) in nodes {
            if self.set_cell(cell) {
                let short_code = self.encoder.encode_code(codes.get_code(node));
                (short_codes.get_page((entry / PAGE_ENTRY_COUNT) as u32))
                    .store_code(entry % PAGE_ENTRY_COUNT, short_code);
            }
        }
    }
}

impl Graph {
    /// Encodes the short codes on the current rayon pool, unless they follow the deltas already. Call it
    /// once a load or a redo has set all codes; it must not overlap a change of the graph. `apply` calls it.
    pub fn load_short_codes(&self) {
        self.load_cell_members();
        self.update_short_codes(&self.view.load_full(), &[], Vec::new());
    }

    /// Makes the next `update_short_codes` encode all members. No search may run meanwhile.
    pub(crate) fn discard_short_codes(&self) {
        (self.view.load().codes.iter())
            .for_each(|codes| codes.short_codes.is_complete.store(false, Relaxed));
    }

    /// Follows deltas that have edited the states or cells of `nodes`, and have set the centroids of
    /// `refreshed_cells`. Call it before `view`, which follows them, is stored.
    pub(crate) fn update_short_codes(
        &self,
        view: &View,
        nodes: &[u32],
        mut refreshed_cells: Vec<CellId>,
    ) {
        let Some((codes, members)) = view.codes.as_deref().zip(self.get_cell_members()) else {
            return;
        };
        let (short_codes, cell_count) = (&codes.short_codes, view.cells.centroids.get_cell_count());
        if !short_codes.is_complete.load(Relaxed) {
            refreshed_cells = Vec::from_iter((0..cell_count).map(|cell| cell as CellId));
        }
        refreshed_cells.sort_unstable();
        refreshed_cells.dedup();
        short_codes.pages.reserve_rows(members.get_page_count());
        short_codes.refresh_counts.reserve_rows(cell_count);
        let create_writer = || ShortWriter {
            view,
            codes,
            members,
            encoder: ShortEncoder::default(),
            pages: Vec::new(),
        };
        (refreshed_cells.par_iter().with_min_len(TASK_CELL_COUNT))
            .for_each_init(create_writer, |writer, &cell| writer.encode_cell(cell));
        let locate_node = |&node: &u32| {
            let (cell, entry) = (self.cells.get_cell(node), members.find_entry(node)?);
            (refreshed_cells.binary_search(&cell).is_err()).then_some((node, cell, entry))
        };
        let nodes = Vec::from_iter(nodes.iter().filter_map(locate_node));
        (nodes.par_chunks(BLOCK_NODE_COUNT))
            .with_min_len(TASK_NODE_COUNT / BLOCK_NODE_COUNT)
            .for_each_init(create_writer, ShortWriter::encode_nodes);
        short_codes.is_complete.store(true, Release);
    }
}
