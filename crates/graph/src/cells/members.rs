//! The live nodes of each cell, in pages. Each node has one *entry*, an index into all pages.
//!
//! Entries differ between the nodes of a cluster, so no answer may depend on them. A caller can keep
//! values by entry, and so test a whole page at once.
//!
//! Invariant: a node keeps its entry, and the entry's page stays in its cell's list, until a delta edits
//! the node's state or cell, or relocates it (`compaction`). So a search without a lock finds every node
//! that no later step lists as moved.

mod compaction;

use super::{CellId, OUTLIER_CELL, UNASSIGNED_CELL, compute_max_cell_size};
use crate::Graph;
use rayon::prelude::*;
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Mutex, MutexGuard, RwLock};
use vecgraft_memory::{AtomicTable, prefetch_bytes, prefetch_cache_line, prefetch_to_second_level};

/// One for each bit of a `u64`.
pub const PAGE_ENTRY_COUNT: usize = u64::BITS as usize;
/// A cell above its maximum size is due after this fraction of the target size in changes.
const OVERSIZE_CHANGE_DIVISOR: u32 = 8;
const MIN_TASK_SLOT_COUNT: u32 = 1 << 18;
const LOCK_EXPECTATION: &str = "no holder of the lock can panic";

/// A *sample* has one node in this many.
pub(crate) const SAMPLE_DIVISORS: [u32; 2] = [64, 512];

/// Returns whether `node` is in the sample with `sample_index`.
#[inline(always)]
pub(crate) fn is_sampled(node: u32, sample_index: usize) -> bool {
    node.wrapping_mul(0x9e37_79b1) <= u32::MAX / SAMPLE_DIVISORS[sample_index]
}

/// Fills two cache lines, which hold a cell of the maximum size up to 50M nodes.
type PageList = SmallVec<[u32; 28]>;

pub struct CellMembers {
    /// By page: for each entry, its node plus 1, or 0.
    words: AtomicTable<AtomicU32>,
    /// By sample and page: the entries whose nodes are in the sample.
    sample_masks: [AtomicTable<AtomicU64>; SAMPLE_DIVISORS.len()],
    /// By node: its entry plus 1, or 0.
    entries: AtomicTable<AtomicU32>,
    /// By cell. It is locked exclusively only to add or remove one page.
    page_lists: RwLock<Vec<PageList>>,
    /// Searches do not read it.
    allocation: Mutex<Allocation>,
}

#[derive(Default)]
struct Allocation {
    pages: Vec<PageState>,
    free_pages: Vec<u32>,
    cells: Vec<CellState>,
    /// The cells whose centroids are outdated.
    due_cells: BTreeSet<CellId>,
    /// Includes the cells that have too many pages.
    sparse_cells: BTreeSet<CellId>,
    /// The nodes that have got an entry since the last `take_assigned_nodes`, once that has been called.
    assigned_nodes: Option<Vec<u32>>,
}

#[derive(Clone, Copy, Default)]
struct PageState {
    /// The used entries. A page without any is free.
    mask: u64,
    cell: CellId,
    /// Its index in the cell's list.
    list_index: u32,
}

#[derive(Clone, Default)]
struct CellState {
    member_count: u32,
    page_count: u32,
    /// The inserts and deletes since its centroid was set.
    change_count: u32,
    /// Includes each of its pages that has a free entry.
    open_pages: Vec<u32>,
}

impl CellMembers {
    /// Lists the live nodes of `graph` in parallel. No delta may be applied meanwhile.
    pub(crate) fn from_graph(graph: &Graph) -> Self {
        let (rows, slot_count) = (&graph.rows, graph.get_counts().slot_count);
        let task_length = (slot_count.div_ceil(rayon::current_num_threads() as u32))
            .max(MIN_TASK_SLOT_COUNT) as usize;
        let starts = Vec::from_iter((0..slot_count).step_by(task_length));
        let list_nodes = |start: u32| {
            let live_nodes =
                ((start..slot_count).take(task_length)).filter(|&node| rows.is_live(node));
            live_nodes.map(|node| (node, usize::from(graph.cells.get_cell(node))))
        };
        let count_members = |&start: &u32| {
            let mut counts = vec![0_u32; 1 << CellId::BITS];
            list_nodes(start).for_each(|(_, cell)| counts[cell] += 1);
            counts
        };
        // Each count is replaced by the first entry of that task in that cell.
        let mut next_entries: Vec<_> = starts.par_iter().map(count_members).collect();
        let find_last_cell = |counts: &Vec<u32>| counts.iter().rposition(|&count| count > 0);
        let last_cell = next_entries.iter().filter_map(find_last_cell).max();
        let members = Self {
            words: AtomicTable::new(PAGE_ENTRY_COUNT),
            sample_masks: SAMPLE_DIVISORS.map(|_| AtomicTable::new(1)),
            entries: AtomicTable::new(1),
            page_lists: RwLock::default(),
            allocation: Mutex::default(),
        };
        members.entries.reserve_rows(slot_count as usize);
        let mut allocation = members.lock_allocation();
        for cell in 0..=last_cell.unwrap_or(0) {
            let first_entry = (allocation.pages.len() * PAGE_ENTRY_COUNT) as u32;
            let mut member_count = 0;
            for counts in &mut next_entries {
                member_count += std::mem::replace(&mut counts[cell], first_entry + member_count);
            }
            allocation.get_cell_mut(cell as CellId).member_count = member_count;
            for remaining_count in (1..=member_count).rev().step_by(PAGE_ENTRY_COUNT) {
                allocation.cells[cell].open_pages.clear();
                let page = members.add_page(&mut allocation, cell as CellId);
                allocation.pages[page].mask = u64::MAX >> u64::BITS.saturating_sub(remaining_count);
            }
        }
        allocation.update_due_cell(UNASSIGNED_CELL, 0);
        drop(allocation);
        (starts.par_iter().zip(next_entries)).for_each(|(&start, mut next_entries)| {
            for (node, cell) in list_nodes(start) {
                members.store_entry(node, next_entries[cell] as usize);
                next_entries[cell] += 1;
            }
        });
        members
    }

    fn lock_allocation(&self) -> MutexGuard<'_, Allocation> {
        self.allocation.lock().expect(LOCK_EXPECTATION)
    }

    /// Returns the bound below which all pages lie.
    pub fn get_page_count(&self) -> usize {
        self.lock_allocation().pages.len()
    }

    /// Returns `None` unless `node` is live.
    #[inline]
    pub fn find_entry(&self, node: u32) -> Option<usize> {
        let is_in_range = (node as usize) < self.entries.get_capacity();
        let word = is_in_range.then(|| self.entries.get_cell(node as usize).load(Relaxed))?;
        (word as usize).checked_sub(1)
    }

    /// Returns the node of `entry`, which must lie in a page.
    #[inline]
    pub fn find_node(&self, entry: usize) -> Option<u32> {
        self.get_word(entry).load(Relaxed).checked_sub(1)
    }

    /// Returns the nodes that have got an entry since the last call. The first call returns none.
    pub fn take_assigned_nodes(&self) -> Vec<u32> {
        (self.lock_allocation().assigned_nodes.replace(Vec::new())).unwrap_or_default()
    }

    #[inline(always)]
    fn get_word(&self, entry: usize) -> &AtomicU32 {
        &self.words.get_row(entry / PAGE_ENTRY_COUNT)[entry % PAGE_ENTRY_COUNT]
    }

    fn store_entry(&self, node: u32, entry: usize) {
        self.get_word(entry).store(node + 1, Relaxed);
        let word = u32::try_from(entry + 1).expect("an entry must fit 32 bits");
        self.entries.get_cell(node as usize).store(word, Relaxed);
        self.toggle_sample_bits(node, entry);
    }

    fn toggle_sample_bits(&self, node: u32, entry: usize) {
        for (sample_index, masks) in self.sample_masks.iter().enumerate() {
            if is_sampled(node, sample_index) {
                (masks.get_cell(entry / PAGE_ENTRY_COUNT))
                    .fetch_xor(1 << (entry % PAGE_ENTRY_COUNT), Relaxed);
            }
        }
    }

    /// Returns a function from a listed page to its entries that are in the sample with `sample_index`.
    #[inline(always)]
    pub(crate) fn create_sample_getter<'a>(
        &'a self,
        sample_index: usize,
    ) -> impl Fn(u32) -> &'a AtomicU64 {
        let get_row = self.sample_masks[sample_index].create_row_getter();
        #[inline(always)]
        move |page| &get_row(page as usize)[0]
    }

    /// Replaces `pages` by those of `cells`, and calls `visit` with each cell and its number of pages.
    pub(crate) fn list_pages(
        &self,
        cells: &[CellId],
        pages: &mut Vec<u32>,
        mut visit: impl FnMut(CellId, usize),
    ) {
        let page_lists = self.page_lists.read().expect(LOCK_EXPECTATION);
        let lists =
            (cells.iter()).filter_map(|&cell| Some((cell, page_lists.get(usize::from(cell))?)));
        for (_, list) in lists.clone() {
            prefetch_bytes(std::ptr::from_ref(list).cast(), size_of::<PageList>());
        }
        (lists.clone().filter(|(_, list)| list.spilled()))
            .for_each(|(_, list)| prefetch_cache_line(list.as_ptr().cast()));
        pages.clear();
        for (cell, list) in lists {
            pages.extend_from_slice(list);
            visit(cell, list.len());
        }
    }

    /// Appends the nodes below `node_limit` at the entries of `pages` that `masks` select.
    #[inline(always)]
    pub(crate) fn append_nodes(
        &self,
        pages: &[u32],
        masks: &[u64],
        node_limit: u32,
        nodes: &mut Vec<u32>,
    ) {
        /// Entries that are requested together, one block before they are read.
        const BLOCK_ENTRY_COUNT: usize = 96;
        let (get_words, start) = (self.words.create_row_getter(), nodes.len());
        let selected_count = masks
            .iter()
            .map(|mask| mask.count_ones() as usize)
            .sum::<usize>();
        // Most pages have few selected entries, so the first are listed without a branch.
        const UNROLLED_COUNT: usize = 3;
        nodes.resize(start + selected_count + UNROLLED_COUNT, 0);
        let (entries, mut entry_count) = (&mut nodes[start..], 0);
        for (&page, mut mask) in pages.iter().zip(masks.iter().copied()) {
            let mut index = entry_count;
            entry_count += mask.count_ones() as usize;
            loop {
                for entry in &mut entries[index..][..UNROLLED_COUNT] {
                    *entry = (page * PAGE_ENTRY_COUNT as u32).wrapping_add(mask.trailing_zeros());
                    mask &= mask.wrapping_sub(1);
                }
                index += UNROLLED_COUNT;
                if mask == 0 {
                    break;
                }
            }
        }
        let get_word = |entry: u32| {
            &get_words(entry as usize / PAGE_ENTRY_COUNT)[entry as usize % PAGE_ENTRY_COUNT]
        };
        let (mut requested_count, mut node_count) = (0, 0);
        for block_start in (0..entry_count).step_by(BLOCK_ENTRY_COUNT) {
            let end = entry_count.min(block_start + 2 * BLOCK_ENTRY_COUNT);
            for &entry in &entries[std::mem::replace(&mut requested_count, end)..end] {
                prefetch_to_second_level(get_word(entry).as_ptr().cast());
            }
            for index in block_start..entry_count.min(block_start + BLOCK_ENTRY_COUNT) {
                let node = get_word(entries[index]).load(Relaxed).wrapping_sub(1);
                entries[node_count] = node;
                node_count += usize::from(node < node_limit);
            }
        }
        nodes.truncate(start + node_count);
    }

    /// Returns the members below `node_limit` in the last `max_page_count` pages of `cell`.
    pub(crate) fn list_members(
        &self,
        cell: CellId,
        max_page_count: usize,
        node_limit: u32,
    ) -> Vec<u32> {
        let page_lists = self.page_lists.read().expect(LOCK_EXPECTATION);
        let list = page_lists.get(usize::from(cell)).into_iter().flatten();
        let pages = Vec::from_iter(list.rev().take(max_page_count).copied());
        drop(page_lists);
        let mut nodes = Vec::new();
        self.append_nodes(&pages, &vec![u64::MAX; pages.len()], node_limit, &mut nodes);
        nodes
    }

    pub(crate) fn has_due_cells(&self) -> bool {
        !self.lock_allocation().due_cells.is_empty()
    }

    /// Lists due cells until they have `member_count` members. The unassigned nodes come last, so that
    /// cells are split as fast as those nodes fill them.
    pub(crate) fn list_due_cells(&self, mut member_count: u32) -> Vec<CellId> {
        let allocation = self.lock_allocation();
        let is_within_count = |&cell: &CellId| {
            let size = allocation.cells[usize::from(cell)].member_count;
            let remaining_count = member_count.saturating_sub(size.max(1));
            std::mem::replace(&mut member_count, remaining_count) > 0
        };
        Vec::from_iter((allocation.due_cells.iter().rev().copied()).take_while(is_within_count))
    }

    /// Follows deltas that have edited the states or cells of `nodes` in `graph`, and have set the
    /// centroids of `refreshed_cells`.
    pub(crate) fn update_nodes(
        &self,
        graph: &Graph,
        nodes: &[u32],
        refreshed_cells: impl Iterator<Item = CellId>,
        target_size: u32,
    ) {
        let allocation = &mut *self.lock_allocation();
        for nodes in nodes.chunks(PAGE_ENTRY_COUNT) {
            for &node in nodes {
                self.entries.reserve_rows(node as usize + 1);
                self.entries.prefetch_row(node as usize);
            }
            for &node in nodes {
                let cell = graph.rows.is_live(node).then(|| graph.cells.get_cell(node));
                self.move_node(allocation, node, cell, target_size);
            }
        }
        for cell in refreshed_cells {
            allocation.get_cell_mut(cell).change_count = 0;
            allocation.due_cells.remove(&cell);
        }
        allocation.due_cells.remove(&UNASSIGNED_CELL);
        allocation.update_due_cell(UNASSIGNED_CELL, target_size);
    }

    fn move_node(
        &self,
        allocation: &mut Allocation,
        node: u32,
        new_cell: Option<CellId>,
        target_size: u32,
    ) {
        let old_entry = self.find_entry(node);
        let old_cell = old_entry.map(|entry| allocation.pages[entry / PAGE_ENTRY_COUNT].cell);
        if old_cell == new_cell {
            return;
        }
        old_entry.inspect(|&entry| self.remove_entry(allocation, node, entry));
        old_cell.inspect(|&cell| allocation.update_sparse_cell(cell));
        new_cell.inspect(|&cell| self.add_entry(allocation, node, cell));
        // Other moves are results of clustering. If they caused more of it, it might never end.
        if let (Some(cell), None)
        | (None | Some(UNASSIGNED_CELL), Some(cell))
        | (_, Some(cell @ OUTLIER_CELL)) = (old_cell, new_cell)
        {
            let state = allocation.get_cell_mut(cell);
            state.change_count = state.change_count.saturating_add(1);
            allocation.update_due_cell(cell, target_size);
        }
    }

    fn remove_entry(&self, allocation: &mut Allocation, node: u32, entry: usize) {
        self.get_word(entry).store(0, Relaxed);
        self.entries.get_cell(node as usize).store(0, Relaxed);
        self.toggle_sample_bits(node, entry);
        let page = entry / PAGE_ENTRY_COUNT;
        let PageState {
            mask,
            cell,
            list_index,
        } = allocation.pages[page];
        let state = allocation.get_cell_mut(cell);
        state.member_count -= 1;
        if mask == u64::MAX {
            state.open_pages.push(page as u32);
        } else if state.member_count == 0 {
            state.open_pages = Vec::new();
        }
        allocation.pages[page].mask &= !(1 << (entry % PAGE_ENTRY_COUNT));
        if allocation.pages[page].mask == 0 {
            allocation.cells[usize::from(cell)].page_count -= 1;
            let list = &mut self.page_lists.write().expect(LOCK_EXPECTATION)[usize::from(cell)];
            allocation.pages[list[list.len() - 1] as usize].list_index = list_index;
            allocation
                .free_pages
                .push(list.swap_remove(list_index as usize));
        }
    }

    fn add_entry(&self, allocation: &mut Allocation, node: u32, cell: CellId) {
        allocation.get_cell_mut(cell).member_count += 1;
        let open_pages = &mut allocation.cells[usize::from(cell)].open_pages;
        let is_closed = |page: &mut u32| {
            let state = allocation.pages[*page as usize];
            state.cell != cell || [0, u64::MAX].contains(&state.mask)
        };
        while open_pages.pop_if(is_closed).is_some() {}
        let page = match open_pages.last() {
            Some(&page) => page as usize,
            None => self.add_page(allocation, cell),
        };
        let index = allocation.pages[page].mask.trailing_ones();
        allocation.pages[page].mask |= 1 << index;
        self.store_entry(node, page * PAGE_ENTRY_COUNT + index as usize);
        (allocation.assigned_nodes.iter_mut()).for_each(|nodes| nodes.push(node));
    }

    fn add_page(&self, allocation: &mut Allocation, cell: CellId) -> usize {
        let page = allocation.free_pages.pop().unwrap_or_else(|| {
            allocation.pages.push(PageState::default());
            self.words.reserve_rows(allocation.pages.len());
            (self.sample_masks.iter()).for_each(|masks| masks.reserve_rows(allocation.pages.len()));
            allocation.pages.len() as u32 - 1
        });
        let state = allocation.get_cell_mut(cell);
        state.open_pages.push(page);
        state.page_count += 1;
        let mut page_lists = self.page_lists.write().expect(LOCK_EXPECTATION);
        page_lists.resize(allocation.cells.len(), PageList::new());
        let list = &mut page_lists[usize::from(cell)];
        allocation.pages[page as usize] = PageState {
            mask: 0,
            cell,
            list_index: list.len() as u32,
        };
        list.push(page);
        page as usize
    }

    /// Includes the cell of each slot.
    pub(crate) fn get_memory_bytes(&self, slot_count: u32) -> usize {
        const PAGE_BYTES: usize = size_of::<([u32; PAGE_ENTRY_COUNT], PageState, [u32; 2])>()
            + SAMPLE_DIVISORS.len() * size_of::<u64>();
        let allocation = self.lock_allocation();
        slot_count as usize * (size_of::<u32>() + size_of::<CellId>())
            + allocation.pages.len() * PAGE_BYTES
            + allocation.cells.len() * size_of::<(CellState, PageList)>()
    }
}

impl Allocation {
    fn get_cell_mut(&mut self, cell: CellId) -> &mut CellState {
        if self.cells.len() <= usize::from(cell) {
            self.cells
                .resize(usize::from(cell) + 1, CellState::default());
        }
        &mut self.cells[usize::from(cell)]
    }

    /// Adds `cell` to `due_cells` if its changes call for it.
    fn update_due_cell(&mut self, cell: CellId, target_size: u32) {
        let CellState {
            member_count,
            change_count,
            ..
        } = *self.get_cell_mut(cell);
        let is_due = match cell {
            UNASSIGNED_CELL => member_count > 0,
            _ if member_count > compute_max_cell_size(target_size) => {
                change_count > target_size / OVERSIZE_CHANGE_DIVISOR
            }
            OUTLIER_CELL => false,
            _ => change_count > member_count / 2,
        };
        if is_due {
            self.due_cells.insert(cell);
        }
    }
}
