//! Best-first traversal with a bounded beam.
//!
//! Nearly every read misses the cache and the TLB, so the loop is a pipeline of three stages. One
//! step requests the links of the next few nodes, requests the codes that the last step's links lead
//! to, and measures the codes that the last step requested. Choosing nodes that early costs about 3%
//! more reads.

use super::beam::{Beam, BeamLimits, Candidate};
use super::dead_frontier::DeadFrontier;
use super::probe::Probe;
use crate::config::{LINE_WORD_COUNT, MAX_ROW_WIDTH};
use crate::search::RowReader;
use vecgraft_distance::{MAX_SELECTION_LENGTH, run_vectorized};

/// The number of nearest entry points from which a traversal starts.
const SEED_COUNT: usize = 4;
/// In this many first expansions each one improves on the last, so choosing a node early is wasted.
const DESCENT_LENGTH: usize = 6;
/// Link words that one step follows. In whole rows they must not exceed `MAX_SELECTION_LENGTH`.
const STEP_LINK_COUNT: usize = 96;
const VISITED_CELLS_PER_CANDIDATE: usize = 64;
/// With a cheap probe only admitted nodes are recorded, which are about this many times fewer.
const MEASURED_PER_ADMITTED: usize = 4;
const MIN_VISITED_CELL_COUNT: usize = 1 << 13;
const MAX_VISITED_CELL_COUNT: usize = 1 << 20;

/// A direct-mapped cache of visited nodes. It may forget a node, which is then measured again and
/// removed by the beam as a duplicate. The cell count is a power of two.
struct VisitedCache<'a>(&'a mut Vec<u32>);

impl VisitedCache<'_> {
    /// Records the node of the link word `word`, and returns whether it was absent.
    #[inline(always)]
    fn insert_word(&mut self, word: u32) -> bool {
        let index = (word.wrapping_mul(0x9e37_79b1) >> (u32::BITS - MAX_VISITED_CELL_COUNT.ilog2()))
            as usize
            & (self.0.len() - 1);
        std::mem::replace(&mut self.0[index], word) != word
    }

    /// Doubles the cells if they are fewer than `cell_count`. Either half is a copy of the old cells,
    /// so no node is forgotten.
    #[inline(always)]
    fn grow_cells(&mut self, cell_count: usize) {
        if self.0.len() < cell_count.min(MAX_VISITED_CELL_COUNT) {
            self.0.extend_from_within(..);
        }
    }
}

#[derive(Default)]
pub struct Traversal {
    pub beam: Beam,
    pub dead_frontier: DeadFrontier,
    /// The nodes whose links the last run followed.
    pub expanded_nodes: Vec<u32>,
    /// Nodes measured since the owner last reset it.
    pub distance_count: usize,
    /// Nodes expanded since the owner last took this count.
    pub expansion_count: usize,
    /// A run pauses after this many expansions. `resume_from_entry_points` continues it.
    pub max_expansion_count: Option<usize>,
    visited_cells: Vec<u32>,
    seeds: Vec<u32>,
    distances: Vec<f32>,
    admitted: Vec<Candidate>,
}

impl Traversal {
    /// Returns whether a limit has ended the last run without a result.
    pub fn is_incomplete(&self) -> bool {
        self.dead_frontier.is_exhausted || self.beam.is_saturated()
    }

    /// Makes the nearest of `entry_points` the start of the next run.
    pub fn seed_from_entry_points(&mut self, probe: &mut impl Probe, entry_points: &[u32]) {
        self.beam.reset_limits(BeamLimits::from_width(SEED_COUNT));
        let (first_points, later_points) =
            entry_points.split_at(entry_points.len().min(2 * SEED_COUNT));
        run_vectorized(
            #[inline(always)]
            || {
                for nodes in [first_points].into_iter().chain(later_points.chunks(64)) {
                    self.admit_nodes(probe, None, nodes, |_| true);
                }
            },
        );
        self.distance_count -= entry_points.len();
    }

    /// Starts from the nodes in the beam and leaves the nearest nodes there, dead ones included
    /// unless `dead_frontier` takes them. `excluded` is never admitted.
    pub fn traverse_links(
        &mut self,
        probe: &mut impl Probe,
        rows: RowReader<'_>,
        limits: BeamLimits,
        excluded: Option<u32>,
    ) {
        let (mut seeds, mut cells) = (
            std::mem::take(&mut self.seeds),
            std::mem::take(&mut self.visited_cells),
        );
        seeds.clear();
        seeds.extend(
            self.beam
                .get_candidates()
                .iter()
                .map(|candidate| candidate.get_node()),
        );
        self.beam.reset_limits(limits);
        self.expanded_nodes.clear();
        self.dead_frontier.clear_nodes();
        let cell_count = limits.width.saturating_mul(VISITED_CELLS_PER_CANDIDATE);
        cells.clear();
        cells.resize(
            cell_count
                .clamp(MIN_VISITED_CELL_COUNT, MAX_VISITED_CELL_COUNT)
                .next_power_of_two()
                / if probe.is_cheap() {
                    MEASURED_PER_ADMITTED
                } else {
                    1
                },
            0,
        );
        let excluded = excluded.unwrap_or(u32::MAX);
        run_vectorized(
            #[inline(always)]
            || {
                let mut visited = VisitedCache(&mut cells);
                for &seed in &seeds {
                    visited.insert_word(seed + 1);
                }
                self.admit_nodes(probe, Some(rows), &seeds, |node| node != excluded);
                self.expand_nodes(probe, rows, visited, excluded);
            },
        );
        (self.seeds, self.visited_cells) = (seeds, cells);
    }

    /// Continues the last run from those of `entry_points` that its beam admits. As seeds, they
    /// could displace the nodes that lead to the other results.
    pub fn resume_from_entry_points(
        &mut self,
        probe: &mut impl Probe,
        rows: RowReader<'_>,
        entry_points: &[u32],
        excluded: Option<u32>,
    ) {
        let mut cells = std::mem::take(&mut self.visited_cells);
        let excluded = excluded.unwrap_or(u32::MAX);
        run_vectorized(
            #[inline(always)]
            || {
                let mut visited = VisitedCache(&mut cells);
                self.admit_nodes(probe, None, entry_points, |node| {
                    visited.insert_word(node + 1) & (node != excluded)
                });
                self.expand_nodes(probe, rows, visited, excluded);
            },
        );
        self.visited_cells = cells;
    }

    #[inline(always)]
    fn expand_nodes(
        &mut self,
        probe: &mut impl Probe,
        rows: RowReader<'_>,
        mut visited: VisitedCache<'_>,
        excluded: u32,
    ) {
        let (node_limit, is_cheap) = (probe.get_node_limit(), probe.is_cheap());
        let max_node_count = STEP_LINK_COUNT.div_ceil(rows.get_width());
        let (mut requested, mut arrived) = (
            &mut [0; MAX_SELECTION_LENGTH],
            &mut [0; MAX_SELECTION_LENGTH],
        );
        let (mut arrived_count, mut followed_count) = (0, self.expanded_nodes.len());
        // The slack can widen the beam far beyond the width for which the cache was sized.
        let min_cells_per_candidate =
            VISITED_CELLS_PER_CANDIDATE / 2 / if is_cheap { MEASURED_PER_ADMITTED } else { 1 };
        let max_expansion_count = self.max_expansion_count.unwrap_or(usize::MAX);
        let row = &mut [0; MAX_ROW_WIDTH];
        loop {
            visited.grow_cells(self.beam.get_candidates().len() * min_cells_per_candidate);
            let mut requested_count = 0;
            for &node in &self.expanded_nodes[followed_count..] {
                for words in rows.copy_words(node, row).as_chunks::<LINE_WORD_COUNT>().0 {
                    for &word in words {
                        let neighbor = word.wrapping_sub(1);
                        requested[requested_count % MAX_SELECTION_LENGTH] = neighbor;
                        let is_new = is_cheap || visited.insert_word(word);
                        requested_count += usize::from(is_new & (neighbor < node_limit));
                    }
                }
            }
            followed_count = self.expanded_nodes.len();
            let is_idle = requested_count + arrived_count == 0;
            let node_count = if followed_count < DESCENT_LENGTH {
                usize::from(is_idle)
            } else {
                max_node_count
            };
            while self.expanded_nodes.len() < max_expansion_count.min(followed_count + node_count)
                && let Some(node) = (self.beam.take_next_node())
                    .or_else(|| self.dead_frontier.take_next_node(&self.beam))
            {
                self.expanded_nodes.push(node);
                self.expansion_count += 1;
            }
            if is_idle && self.expanded_nodes.len() == followed_count {
                return;
            }
            for &node in &self.expanded_nodes[followed_count..] {
                rows.prefetch_links(node);
            }
            probe.prefetch_nodes(&requested[..requested_count]);
            self.admit_nodes(probe, Some(rows), &arrived[..arrived_count], |node| {
                (!is_cheap || visited.insert_word(node + 1)) & (node != excluded)
            });
            (requested, arrived, arrived_count) = (arrived, requested, requested_count);
        }
    }

    /// Measures `nodes`, and adds to the beam those that are near enough and that `is_eligible`.
    /// `rows` is needed if some may be dead, which entry points never are.
    #[inline(always)]
    fn admit_nodes(
        &mut self,
        probe: &mut impl Probe,
        rows: Option<RowReader<'_>>,
        nodes: &[u32],
        mut is_eligible: impl FnMut(u32) -> bool,
    ) {
        self.admitted
            .resize(MAX_SELECTION_LENGTH, Candidate::new(0, 0.0));
        for nodes in nodes.chunks(MAX_SELECTION_LENGTH) {
            probe.measure_nodes(nodes, &mut self.distances);
            self.distance_count += nodes.len();
            let (mut bits, mut admitted_count) = (self.beam.find_admitted(&self.distances), 0);
            while bits != 0 {
                let index = bits.trailing_zeros() as usize;
                bits &= bits - 1;
                self.admitted[admitted_count] = Candidate::new(nodes[index], self.distances[index]);
                admitted_count += usize::from(is_eligible(nodes[index]));
            }
            if let Some(rows) = rows.filter(|_| self.dead_frontier.max_expansion_count > 0) {
                let admitted = &mut self.admitted[..admitted_count];
                admitted_count = self.dead_frontier.divert_dead_nodes(rows, admitted);
            }
            self.beam
                .insert_candidates(&self.admitted[..admitted_count]);
        }
    }
}
