//! Measures the matches of a filter cell by cell, nearest cells first.
//!
//! Invariant: `nearest`, `match_count` and the cells that have been read depend only on the query and
//! on the pinned version. How the matches are found does not matter, and may differ between nodes: any
//! superset of them is measured, and a node is verified before it counts. The threshold of `cell_pruning`
//! changes only between two steps, each of which reads whole cells.

use super::MatchSource;
use super::cell_order::CellOrder;
use super::cell_pruning::CellPruning;
use crate::cells::members::{CellMembers, PAGE_ENTRY_COUNT, SAMPLE_DIVISORS, is_sampled};
use crate::cells::table::CellTable;
use crate::cells::{CellId, UNASSIGNED_CELL};
use crate::graph::View;
use crate::search::beam::Candidate;
use crate::search::frontier::list_set_bits;
use crate::search::probe::CodeProbe;
use crate::search::range::list_range_candidates;
use crate::search::scan::measure_in_blocks;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::repeat_n;
use std::mem::take;
use std::ops::Range;
use vecgraft_distance::{CodeQuery, find_values_below, run_vectorized};
use vecgraft_model::SlotIndex;
use vecgraft_model::cancellation::check_cancellation;

/// From this many matches on, they are counted in the sparser sample.
const MIN_SPARSE_MATCH_COUNT: f64 = 131_072.0;
/// A step reads as many cells as have about this many matches, or this fraction of those so far, within
/// these bounds.
const STEP_MATCH_COUNT: usize = 2048;
const STEP_DIVISOR: usize = 6;
const MIN_STEP_CELL_COUNT: usize = 4;
const MAX_STEP_CELL_COUNT: usize = 256;
/// A scan of all cells has its threshold once it has read this fraction, and reads the rest in one step.
const ORDERED_CELL_DIVISOR: usize = 8;
/// Measuring a code costs as much as testing this many short codes.
const SHORT_CODES_PER_CODE: usize = 4;
/// Bounds the nodes that are listed together.
const MAX_GROUP_PAGE_COUNT: usize = 2048;
/// Candidates are verified once they are this multiple of the width.
const CANDIDATES_PER_WIDTH: usize = 8;
/// Listed matches are kept in one bucket for this many consecutive ranks.
const BUCKET_CELL_COUNT: usize = 64;
/// The matches are listed once this fraction of the cost of that has been wasted on other nodes.
const WASTE_DIVISOR: usize = 2;

/// The inputs of one scan.
pub(super) struct CellTask<'a, 'b> {
    pub probe: &'a mut CodeProbe<'b>,
    pub cells: &'a CellTable,
    pub members: &'a CellMembers,
    pub source: &'a mut dyn MatchSource,
    pub view: &'a View,
    pub excluded: Option<SlotIndex>,
    pub goal: CellGoal,
    /// The length of `CellScan::nearest`.
    pub width: usize,
    /// Listing all matches costs as much as measuring this many codes.
    pub listing_cost: usize,
}

/// The matches that a scan must not miss.
#[derive(Clone, Copy)]
pub(super) enum CellGoal {
    /// This many nearest ones. `CellScan::nearest` has most of the others.
    Nearest(usize),
    /// Those within this radius. `CellScan::nearest` has no distances, and the probe is not lowered.
    Range(f32),
}

/// The changed matches and the moved nodes that a scan has learned of.
#[derive(Default)]
struct KnownChanges {
    match_count: usize,
    moved_count: usize,
    /// Each with the rank of its cell.
    unread_nodes: BinaryHeap<Reverse<(usize, u32)>>,
}

#[derive(Default)]
pub(crate) struct CellScan {
    pub(super) order: CellOrder,
    /// The nearest matches so far, sorted.
    pub(super) nearest: Vec<Candidate>,
    /// An estimate of the matches in the cells that have been read.
    pub(super) match_count: usize,
    pruning: CellPruning,
    /// `None` if the matches are not counted. `match_count` is then that of all cells.
    sample_index: Option<usize>,
    read_cell_count: usize,
    step_cell_count: usize,
    /// The selected nodes so far, and their cost in codes.
    selected_count: usize,
    selected_cost: usize,
    /// Once they have been listed, the matches of the unread cells with their ranks.
    buckets: Vec<Vec<(u32, u16)>>,
    changes: KnownChanges,
    /// Unverified: the measured nodes that may be among `nearest`, and those in the sample.
    candidates: Vec<Candidate>,
    sampled_nodes: Vec<SlotIndex>,
    pages: Vec<u32>,
    /// For each of `pages`, the cell that listed it.
    page_cells: Vec<CellId>,
    masks: Vec<u64>,
    verified_candidates: Vec<(CellId, Candidate)>,
    nodes: Vec<u32>,
    verified_nodes: Vec<SlotIndex>,
    distances: Vec<f32>,
}

impl CellScan {
    /// Call it after `order.rank_cells` for `query`, whose filter has about `match_count` matches.
    pub(super) fn start_scan(
        &mut self,
        query: &CodeQuery,
        goal: CellGoal,
        match_count: f64,
        counts_matches: bool,
    ) {
        let radius = match goal {
            CellGoal::Range(radius) => Some(radius),
            CellGoal::Nearest(_) => None,
        };
        self.pruning.start_scan(query, radius);
        self.sample_index =
            counts_matches.then_some(usize::from(match_count >= MIN_SPARSE_MATCH_COUNT));
        (self.selected_count, self.selected_cost) = (0, 0);
        self.nearest.clear();
        self.changes = KnownChanges::default();
        self.buckets.clear();
        self.match_count = usize::from(!counts_matches) * match_count as usize;
        self.read_cell_count = 0;
        self.step_cell_count = MIN_STEP_CELL_COUNT;
    }

    pub(super) fn release_buckets(&mut self) {
        self.buckets.clear();
    }

    pub fn get_match_count(&self) -> usize {
        self.match_count
    }

    /// Returns the distance beyond which short codes may have hidden a match.
    pub(super) fn get_threshold(&self) -> f32 {
        self.pruning.get_threshold()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.read_cell_count == self.order.cells.len()
    }

    /// Reads further cells until all that have been read have about `match_count` matches.
    pub(super) fn read_cells(&mut self, task: &mut CellTask, match_count: usize) {
        while self.match_count < match_count && !self.is_complete() && !task.source.has_failed() {
            self.read_step(task);
        }
    }

    pub(super) fn read_step(&mut self, task: &mut CellTask) {
        if let CellGoal::Nearest(count) = task.goal
            && self.nearest.len() == task.width
        {
            let is_proof = self.sample_index.is_none();
            (self.pruning).update_threshold(task.probe, (&self.nearest, count), is_proof);
        }
        let start = self.read_cell_count;
        let cell_count = self.order.cells.len();
        let reads_rest = self.sample_index.is_none()
            && start > cell_count / ORDERED_CELL_DIVISOR
            && self.get_threshold().is_finite();
        let ranks = match reads_rest {
            true => start..cell_count,
            false => {
                start..cell_count.min(start.max(self.order.unscored_count) + self.step_cell_count)
            }
        };
        let wasted_count = self.selected_count.saturating_sub(2 * self.match_count);
        let wasted_cost =
            wasted_count as f64 / self.selected_count as f64 * self.selected_cost as f64;
        if self.buckets.is_empty() && wasted_cost as usize > task.listing_cost / WASTE_DIVISOR {
            self.list_matches(task);
        }
        match self.buckets.is_empty() {
            true if reads_rest => self.measure_pages_by_address(task, &ranks),
            true => self.measure_pages(task, &ranks),
            false => self.measure_buckets(task, &ranks),
        }
        self.verify_candidates(task, &ranks);
        self.sampled_nodes.sort_unstable();
        self.sampled_nodes.dedup();
        task.retain_matches(&self.order, &ranks, &mut self.sampled_nodes);
        let divisor = self.sample_index.map_or(0, |index| SAMPLE_DIVISORS[index]);
        let new_count = self.sampled_nodes.drain(..).count() * divisor as usize;
        (self.read_cell_count, self.match_count) = (ranks.end, self.match_count + new_count);
        let step_count = STEP_MATCH_COUNT.max(self.match_count / STEP_DIVISOR);
        self.step_cell_count = (self.step_cell_count * step_count / new_count.max(step_count / 2))
            .clamp(MIN_STEP_CELL_COUNT, MAX_STEP_CELL_COUNT);
    }

    fn measure_pages(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let (mut all_pages, mut all_cells) = (take(&mut self.pages), take(&mut self.page_cells));
        all_cells.clear();
        let add_cell = |cell, page_count| all_cells.extend(repeat_n(cell, page_count));
        (task.members).list_pages(&self.order.cells[ranks.clone()], &mut all_pages, add_cell);
        let groups = all_pages.chunks_mut(MAX_GROUP_PAGE_COUNT);
        for (pages, cells) in groups.zip(all_cells.chunks_mut(MAX_GROUP_PAGE_COUNT)) {
            self.measure_group(task, ranks, pages, cells);
        }
        (self.pages, self.page_cells) = (all_pages, all_cells);
        self.append_changed_nodes(task, ranks);
        self.measure_nodes(task, ranks);
    }

    /// Like `measure_pages` for most cells, but in the order of the memory, which is up to twice as fast.
    fn measure_pages_by_address(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let (mut pages, mut cells) = (take(&mut self.pages), take(&mut self.page_cells));
        let all_cells = (0..self.order.cells.len()).map(|cell| cell as CellId);
        let own_cells =
            Vec::from_iter(all_cells.filter(|&cell| ranks.contains(&self.order.get_rank(cell))));
        // The first step has read the unassigned cell, so here it marks the pages of all other cells.
        let mut cells_by_page = Vec::new();
        for own_cells in own_cells.chunks(MAX_STEP_CELL_COUNT) {
            cells.clear();
            let add_cell = |cell, page_count| cells.extend(repeat_n(cell, page_count));
            (task.members).list_pages(own_cells, &mut pages, add_cell);
            let page_limit = pages.iter().max().map_or(0, |&page| page as usize + 1);
            cells_by_page.resize(page_limit.max(cells_by_page.len()), UNASSIGNED_CELL);
            (pages.iter().zip(&cells))
                .for_each(|(&page, &cell)| cells_by_page[page as usize] = cell);
        }
        self.pruning.create_all_tests(task.view, &self.order);
        pages.resize(MAX_GROUP_PAGE_COUNT, 0);
        cells.resize(MAX_GROUP_PAGE_COUNT, 0);
        let first_pages = (0..).step_by(MAX_GROUP_PAGE_COUNT);
        for (group, first_page) in cells_by_page.chunks(MAX_GROUP_PAGE_COUNT).zip(first_pages) {
            if check_cancellation().is_err() || task.source.has_failed() {
                break;
            }
            let mut count = 0;
            for (&cell, page) in group.iter().zip(first_page..) {
                (pages[count], cells[count]) = (page, cell);
                count += usize::from(cell != UNASSIGNED_CELL);
            }
            self.measure_group(task, ranks, &mut pages[..count], &mut cells[..count]);
        }
        (self.pages, self.page_cells) = (pages, cells);
        self.append_changed_nodes(task, ranks);
        self.measure_nodes(task, ranks);
    }

    /// `cells` has the cell that has listed each of `pages`.
    fn measure_group(
        &mut self,
        task: &mut CellTask,
        ranks: &Range<usize>,
        pages: &mut [u32],
        cells: &mut [CellId],
    ) {
        self.masks.clear();
        self.masks.resize(pages.len(), u64::MAX);
        (task.source).select_entries(task.members, pages, &mut self.masks);
        run_vectorized(
            #[inline(always)]
            || self.append_page_nodes(task, pages, cells),
        );
        self.measure_nodes(task, ranks);
    }

    /// Appends the nodes that `masks` select, if they are in the sample or may be within the threshold.
    #[inline(always)]
    fn append_page_nodes(&mut self, task: &CellTask, pages: &mut [u32], cells: &mut [CellId]) {
        let (masks, mut count) = (&mut self.masks[..pages.len()], 0);
        for index in 0..pages.len() {
            let mask = masks[index];
            (pages[count], cells[count], masks[count]) = (pages[index], cells[index], mask);
            count += usize::from(mask != 0);
        }
        let (pages, cells, masks) = (&pages[..count], &cells[..count], &mut masks[..count]);
        self.selected_count += masks
            .iter()
            .map(|mask| mask.count_ones() as usize)
            .sum::<usize>();
        let tested_count = (self.pruning).prune_pages(
            task,
            (&self.order, self.sample_index),
            (pages, cells),
            masks,
        );
        self.selected_cost += tested_count / SHORT_CODES_PER_CODE;
        (task.members).append_nodes(pages, masks, task.get_slot_count(), &mut self.nodes);
    }

    /// The pages of `ranks` may have lacked the nodes that have changed since the pinned version. Each of
    /// those is examined once, so a step's cost does not grow with the age of that version.
    fn append_changed_nodes(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let (rows, changes) = (task.probe.rows, &mut self.changes);
        let slot_count = task.get_slot_count();
        (task.source).append_changed_matches(changes.match_count, &mut self.nodes);
        changes.match_count += self.nodes.len();
        let mut add_node = |node, cell| {
            if node < slot_count {
                (changes.unread_nodes).push(Reverse((self.order.get_rank(cell), node)));
            }
        };
        let cells = rows.read_cells(task.cells, self.nodes.iter().copied());
        (self.nodes.drain(..).zip(cells)).for_each(|(node, cell)| add_node(node, cell));
        rows.visit_moved_nodes(changes.moved_count, |node, cell| {
            changes.moved_count += 1;
            add_node(node, cell);
        });
        while let Some(&Reverse((rank, node))) = changes.unread_nodes.peek()
            && rank < ranks.end
        {
            changes.unread_nodes.pop();
            self.nodes.extend((rank >= ranks.start).then_some(node));
        }
    }

    fn list_matches(&mut self, task: &mut CellTask) {
        let (rows, slot_count) = (task.probe.rows, task.get_slot_count());
        self.buckets.resize(
            self.order.cells.len().div_ceil(BUCKET_CELL_COUNT),
            Vec::new(),
        );
        task.source.visit_matches(&mut |nodes| {
            for (node, cell) in nodes
                .iter()
                .zip(rows.read_cells(task.cells, nodes.iter().map(|node| node.0)))
            {
                let rank = self.order.get_rank(cell);
                if node.0 < slot_count {
                    self.buckets[rank / BUCKET_CELL_COUNT].push((node.0, rank as u16));
                }
            }
        });
    }

    fn measure_buckets(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let buckets = take(&mut self.buckets);
        let indexes = ranks.start / BUCKET_CELL_COUNT..ranks.end.div_ceil(BUCKET_CELL_COUNT);
        for matches in buckets[indexes]
            .iter()
            .flat_map(|bucket| bucket.chunks(MAX_GROUP_PAGE_COUNT * PAGE_ENTRY_COUNT))
        {
            let matches = matches
                .iter()
                .filter(|(_, rank)| ranks.contains(&usize::from(*rank)));
            self.nodes.extend(matches.map(|&(node, _)| node));
            self.measure_nodes(task, ranks);
        }
        self.buckets = buckets;
    }

    /// Returns a distance below which every candidate lies that precedes or equals the last of `nearest`.
    fn compute_bound(&self, width: usize) -> f32 {
        (self.nearest.get(width - 1)).map_or(f32::INFINITY, |last| {
            last.get_distance().next_up().next_up()
        })
    }

    /// Empties `nodes` into `candidates` and `sampled_nodes`.
    fn measure_nodes(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let bound = self.compute_bound(task.width);
        let nodes = self.nodes.iter().copied();
        if let Some(sample_index) = self.sample_index {
            let sampled_nodes = nodes.clone().filter(|&node| is_sampled(node, sample_index));
            self.sampled_nodes.extend(sampled_nodes.map(SlotIndex));
        }
        match task.goal {
            CellGoal::Range(radius) => (self.candidates).extend(
                list_range_candidates(*task.probe, nodes, radius)
                    .map(|node| Candidate::new(node, 0.0)),
            ),
            CellGoal::Nearest(_) => measure_in_blocks(
                task.probe,
                &self.nodes,
                &mut self.distances,
                #[inline(always)]
                |nodes, distances| {
                    for index in list_set_bits(find_values_below(distances, bound)) {
                        (self.candidates).push(Candidate::new(nodes[index], distances[index]));
                    }
                },
            ),
        }
        self.selected_cost += self.nodes.drain(..).count();
        if self.candidates.len() > CANDIDATES_PER_WIDTH * task.width {
            self.verify_candidates(task, ranks);
        }
    }

    /// Empties `candidates` into `nearest`. It verifies the nearest first, which spares it most others.
    fn verify_candidates(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let mut length = task.width;
        while !self.candidates.is_empty() {
            length = length.min(self.candidates.len());
            self.candidates.select_nth_unstable(length - 1);
            let nodes = &mut self.verified_nodes;
            nodes.clear();
            nodes.extend(
                self.candidates[..length]
                    .iter()
                    .map(|one| SlotIndex(one.get_node())),
            );
            task.retain_matches(&self.order, ranks, nodes);
            let cells = (task.probe.rows).read_cells(task.cells, nodes.iter().map(|node| node.0));
            let mut matches = nodes.iter().zip(cells).peekable();
            let add_cell = |one: Candidate| {
                let (_, cell) = matches.next_if(|(node, _)| node.0 == one.get_node())?;
                Some((cell, one))
            };
            let verified = &mut self.verified_candidates;
            verified.extend(self.candidates.drain(..length).filter_map(add_cell));
            (self.pruning).retain_candidates((task.view, task.probe), &self.order, verified);
            let verified = verified.drain(..).map(|(_, candidate)| candidate);
            merge_candidates(&mut self.nearest, verified, task.width);
            if let Some(last) = self.nearest.get(task.width - 1) {
                self.candidates.retain(|candidate| candidate < last);
            }
            length *= 2;
        }
    }
}

/// Makes the sorted `nearest` the first `width` distinct ones among itself and `candidates`.
pub(super) fn merge_candidates(
    nearest: &mut Vec<Candidate>,
    candidates: impl Iterator<Item = Candidate>,
    width: usize,
) {
    let old_length = nearest.len();
    nearest.extend(candidates);
    nearest[old_length..].sort_unstable();
    // This sort merges two sorted runs in linear time.
    nearest.sort();
    nearest.dedup();
    nearest.truncate(width);
}

impl CellTask<'_, '_> {
    fn get_slot_count(&self) -> u32 {
        self.view.header.counts.slot_count
    }

    /// Keeps the live matches whose cells have one of `ranks`.
    fn retain_matches(
        &mut self,
        order: &CellOrder,
        ranks: &Range<usize>,
        nodes: &mut Vec<SlotIndex>,
    ) {
        let rows = self.probe.rows;
        for node in &*nodes {
            rows.prefetch_state(node.0);
            self.cells.prefetch_cell(node.0);
            self.source.prefetch_node(*node);
        }
        let mut cells = rows
            .read_cells(self.cells, nodes.iter().map(|node| node.0))
            .into_iter();
        nodes.retain(|node| {
            (cells.next()).is_some_and(|cell| ranks.contains(&order.get_rank(cell)))
                && rows.is_live(node.0)
                && Some(*node) != self.excluded
        });
        if !nodes.is_empty() {
            self.source.retain_nodes(nodes);
        }
    }
}
