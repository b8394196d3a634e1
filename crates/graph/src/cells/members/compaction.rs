//! Empties the sparsest pages of the cells that splits and deletes have left with too many.
//!
//! Invariant: a node is relocated only with a delta whose step lists it as moved, so a pinned search
//! finds it as it finds any other moved node.

use super::{Allocation, CellMembers, LOCK_EXPECTATION, PAGE_ENTRY_COUNT};
use crate::cells::{CellId, OUTLIER_CELL};

/// A cell may have pages for this fraction of its members more, so that churn rarely relocates a node.
const SLACK_DIVISOR: u32 = 8;
/// One delta relocates the nodes of further cells up to this count, at about 0.5 µs each.
const MAX_NODE_COUNT: usize = 4096;

impl Allocation {
    fn count_excess_pages(&self, cell: CellId) -> usize {
        let state = &self.cells[usize::from(cell)];
        let entry_count = state.member_count + state.member_count / SLACK_DIVISOR;
        (state.page_count).saturating_sub(entry_count.div_ceil(PAGE_ENTRY_COUNT as u32)) as usize
    }

    /// The first two cells can be of any size, and refreshes empty them.
    pub(super) fn update_sparse_cell(&mut self, cell: CellId) {
        if cell > OUTLIER_CELL && self.count_excess_pages(cell) > 0 {
            self.sparse_cells.insert(cell);
        }
    }
}

impl CellMembers {
    /// Returns the nodes for the next `relocate_nodes`.
    pub(crate) fn take_relocated_nodes(&self) -> Vec<u32> {
        let (mut allocation, mut nodes, mut pages) =
            (self.lock_allocation(), Vec::new(), Vec::new());
        while nodes.len() < MAX_NODE_COUNT
            && let Some(cell) = allocation.sparse_cells.pop_first()
        {
            pages.clear();
            pages.extend(&self.page_lists.read().expect(LOCK_EXPECTATION)[usize::from(cell)]);
            pages.sort_by_key(|&page: &u32| allocation.pages[page as usize].mask.count_ones());
            for &page in &pages[..allocation.count_excess_pages(cell)] {
                let entries = (page as usize * PAGE_ENTRY_COUNT..).take(PAGE_ENTRY_COUNT);
                nodes.extend(entries.filter_map(|entry| self.find_node(entry)));
            }
        }
        nodes
    }

    /// Gives `nodes` entries in the other pages of their cells.
    pub(crate) fn relocate_nodes(&self, nodes: &[u32]) {
        let allocation = &mut *self.lock_allocation();
        (nodes.iter()).for_each(|&node| self.entries.prefetch_row(node as usize));
        let remove_node = |&node: &u32| {
            let entry = self.find_entry(node)?;
            let cell = allocation.pages[entry / PAGE_ENTRY_COUNT].cell;
            self.remove_entry(allocation, node, entry);
            Some((node, cell))
        };
        for (node, cell) in Vec::from_iter(nodes.iter().filter_map(remove_node)) {
            self.add_entry(allocation, node, cell);
        }
    }
}
