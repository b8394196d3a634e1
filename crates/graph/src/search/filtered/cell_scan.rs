//! Measures the matches of a filter cell by cell, nearest cells first.
//!
//! Invariant: `nearest`, `match_count` and the cells that have been read depend only on the query and
//! on the pinned version. How the matches are found does not matter, and may differ between nodes: any
//! superset of them is measured, and a node is verified before it counts.

use super::MatchSource;
use super::cell_order::CellOrder;
use crate::cells::members::{CellMembers, PAGE_ENTRY_COUNT};
use crate::cells::table::CellTable;
use crate::search::beam::Candidate;
use crate::search::probe::CodeProbe;
use crate::search::scan::measure_in_blocks;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use vecgraft_distance::{find_values_below, run_vectorized};
use vecgraft_model::SlotIndex;

/// Matches are counted among one node in this many.
const SAMPLE_DIVISOR: usize = 64;
/// A step reads as many cells as have about this many matches, within these bounds.
const STEP_MATCH_COUNT: usize = 2048;
const MIN_STEP_CELL_COUNT: usize = 4;
const MAX_STEP_CELL_COUNT: usize = 256;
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
    pub slot_count: u32,
    /// The length of `CellScan::nearest`.
    pub width: usize,
    /// Listing all matches costs as much as measuring this many codes.
    pub listing_cost: usize,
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
    read_cell_count: usize,
    step_cell_count: usize,
    measured_count: usize,
    /// Once they have been listed, the matches of the unread cells with their ranks.
    buckets: Vec<Vec<(u32, u16)>>,
    changes: KnownChanges,
    /// Unverified: the measured nodes that may be among `nearest`, and those in the sample.
    candidates: Vec<Candidate>,
    sampled_nodes: Vec<SlotIndex>,
    pages: Vec<u32>,
    masks: Vec<u64>,
    nodes: Vec<u32>,
    verified_nodes: Vec<SlotIndex>,
    distances: Vec<f32>,
}

impl CellScan {
    /// Call it after `order.rank_cells`.
    pub(super) fn start_scan(&mut self) {
        self.nearest.clear();
        self.changes = KnownChanges::default();
        self.buckets.clear();
        (self.match_count, self.read_cell_count, self.measured_count) = (0, 0, 0);
        self.step_cell_count = MIN_STEP_CELL_COUNT;
    }

    pub(super) fn release_buckets(&mut self) {
        self.buckets.clear();
    }

    pub fn get_match_count(&self) -> usize {
        self.match_count
    }

    pub(super) fn is_complete(&self) -> bool {
        self.read_cell_count == self.order.cells.len()
    }

    /// Reads further cells until all that have been read have about `match_count` matches.
    pub(super) fn read_cells(&mut self, task: &mut CellTask, match_count: usize) {
        while self.match_count < match_count && !self.is_complete() {
            let start = self.read_cell_count;
            let ranks = start..self.order.cells.len().min(start + self.step_cell_count);
            let wasted_count = self.measured_count.saturating_sub(2 * self.match_count);
            if self.buckets.is_empty() && wasted_count > task.listing_cost / WASTE_DIVISOR {
                self.list_matches(task);
            }
            match self.buckets.is_empty() {
                true => self.measure_pages(task, &ranks),
                false => self.measure_buckets(task, &ranks),
            }
            self.sampled_nodes.sort_unstable();
            self.sampled_nodes.dedup();
            task.retain_matches(&self.order, &ranks, &mut self.sampled_nodes);
            let new_count = self.sampled_nodes.drain(..).count() * SAMPLE_DIVISOR;
            (self.read_cell_count, self.match_count) = (ranks.end, self.match_count + new_count);
            self.step_cell_count = (ranks.len() * STEP_MATCH_COUNT
                / new_count.max(STEP_MATCH_COUNT / 2))
            .clamp(MIN_STEP_CELL_COUNT, MAX_STEP_CELL_COUNT);
        }
        self.verify_candidates(task, self.read_cell_count);
    }

    fn measure_pages(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let mut all_pages = std::mem::take(&mut self.pages);
        (task.members).list_pages(&self.order.cells[ranks.clone()], &mut all_pages);
        for pages in all_pages.chunks(MAX_GROUP_PAGE_COUNT) {
            self.masks.clear();
            self.masks.resize(pages.len(), u64::MAX);
            (task.source).select_entries(task.members, pages, &mut self.masks);
            run_vectorized(
                #[inline(always)]
                || {
                    (task.members).append_nodes(
                        pages,
                        &self.masks,
                        task.slot_count,
                        &mut self.nodes,
                    )
                },
            );
            self.measure_nodes(task, ranks);
        }
        self.pages = all_pages;
        self.append_changed_nodes(task, ranks);
        self.measure_nodes(task, ranks);
    }

    /// The pages of `ranks` may have lacked the nodes that have changed since the pinned version. Each of
    /// those is examined once, so a step's cost does not grow with the age of that version.
    fn append_changed_nodes(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let (rows, changes) = (task.probe.rows, &mut self.changes);
        (task.source).append_changed_matches(changes.match_count, &mut self.nodes);
        changes.match_count += self.nodes.len();
        let mut add_node = |node, cell| {
            if node < task.slot_count {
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
        let rows = task.probe.rows;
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
                if node.0 < task.slot_count {
                    self.buckets[rank / BUCKET_CELL_COUNT].push((node.0, rank as u16));
                }
            }
        });
    }

    fn measure_buckets(&mut self, task: &mut CellTask, ranks: &Range<usize>) {
        let buckets = std::mem::take(&mut self.buckets);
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
        measure_in_blocks(
            task.probe,
            &self.nodes,
            &mut self.distances,
            #[inline(always)]
            |nodes, distances| {
                let mut bits = find_values_below(distances, bound);
                while bits != 0 {
                    let index = bits.trailing_zeros() as usize;
                    self.candidates
                        .push(Candidate::new(nodes[index], distances[index]));
                    bits &= bits - 1;
                }
                for &node in nodes {
                    if node.wrapping_mul(0x9e37_79b1) <= u32::MAX / SAMPLE_DIVISOR as u32 {
                        self.sampled_nodes.push(SlotIndex(node));
                    }
                }
            },
        );
        self.measured_count += self.nodes.drain(..).count();
        if self.candidates.len() > CANDIDATES_PER_WIDTH * task.width {
            self.verify_candidates(task, ranks.end);
        }
    }

    /// Empties `candidates` into `nearest`. It verifies the nearest first, which spares it most others.
    fn verify_candidates(&mut self, task: &mut CellTask, cell_count: usize) {
        let (mut length, ranks) = (task.width, &(0..cell_count));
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
            let mut nodes = nodes.iter().peekable();
            let is_verified =
                |one: &Candidate| nodes.next_if(|node| node.0 == one.get_node()).is_some();
            merge_candidates(
                &mut self.nearest,
                self.candidates.drain(..length).filter(is_verified),
                task.width,
            );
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
    /// Keeps the live matches whose cells have one of `ranks`.
    fn retain_matches(
        &mut self,
        order: &CellOrder,
        ranks: &Range<usize>,
        nodes: &mut Vec<SlotIndex>,
    ) {
        let rows = self.probe.rows;
        nodes.iter().for_each(|node| rows.prefetch_state(node.0));
        let mut cells = rows
            .read_cells(self.cells, nodes.iter().map(|node| node.0))
            .into_iter();
        nodes.retain(|node| {
            (cells.next()).is_some_and(|cell| ranks.contains(&order.get_rank(cell)))
                && rows.is_live(node.0)
        });
        if !nodes.is_empty() {
            self.source.retain_nodes(nodes);
        }
    }
}
