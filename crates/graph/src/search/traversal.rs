//! Best-first traversal with a bounded beam.
//!
//! Nearly every read misses the cache and the TLB, so the loop is a pipeline of three stages. One
//! step requests the links of the next few nodes, requests the codes that the last step's links lead
//! to, and measures the codes that the last step requested. Choosing nodes that early costs about 3%
//! more reads.

use super::beam::{Beam, BeamLimits, Candidate};
use super::dead_frontier::DeadFrontier;
use super::probe::Probe;
use crate::rows::Rows;
use vecgraft_distance::{VisitedCache, run_vectorized};

/// The number of nearest entry points from which a traversal starts.
const SEED_COUNT: usize = 4;
/// In this many first expansions each one improves on the last, so choosing a node early is wasted.
pub(super) const DESCENT_LENGTH: usize = 6;
/// Link words that one step follows at least.
const STEP_LINK_COUNT: usize = 96;
/// A later step expands this fraction of the nodes expanded so far, up to a limit. A wide beam then
/// inserts more candidates in one pass.
const STEP_DIVISOR: usize = 32;
const MAX_STEP_NODE_COUNT: usize = 16;
const VISITED_CELLS_PER_CANDIDATE: usize = 32;
const MIN_VISITED_CELL_COUNT: usize = 1 << 13;

#[derive(Default)]
pub struct Traversal {
    pub beam: Beam,
    pub dead_frontier: DeadFrontier,
    /// The nodes whose links the last run followed.
    pub expanded_nodes: Vec<u32>,
    /// Nodes measured since the owner last reset it.
    pub distance_count: usize,
    /// A node that it forgets is measured again, and removed by the beam as a duplicate.
    visited: VisitedCache,
    /// The nodes that the last run has requested, and the distances of those that it has measured.
    nodes: Vec<u32>,
    node_distances: Vec<f32>,
    excluded: Option<u32>,
    distances: Vec<f32>,
    admitted: Vec<Candidate>,
    earlier_candidates: Vec<Candidate>,
}

impl Traversal {
    /// Makes the nearest of `entry_points` the start of the next run.
    pub fn seed_from_entry_points(&mut self, probe: &mut impl Probe, entry_points: &[u32]) {
        probe.measure_nodes(entry_points, &mut self.distances);
        self.beam.reset_limits(BeamLimits::from_width(SEED_COUNT));
        (self.beam).insert_nearest(entry_points, &self.distances, |_| true, &mut self.admitted);
    }

    /// Starts from the nodes in the beam and leaves the nearest nodes there, dead ones included
    /// unless `dead_frontier` takes them. `excluded` is never admitted.
    pub fn traverse_links(
        &mut self,
        probe: &mut impl Probe,
        rows: &Rows,
        limits: BeamLimits,
        excluded: Option<u32>,
    ) {
        self.nodes.clear();
        self.node_distances.clear();
        self.expanded_nodes.clear();
        self.dead_frontier.clear_nodes();
        let cell_count = limits.width.saturating_mul(VISITED_CELLS_PER_CANDIDATE);
        (self.visited).reset_cells(cell_count.max(MIN_VISITED_CELL_COUNT));
        for seed in self.beam.get_candidates() {
            self.visited.insert_node(seed.get_node());
            self.nodes.push(seed.get_node());
        }
        self.beam.reset_limits(limits);
        self.excluded = excluded;
        self.expand_nodes(probe, rows);
    }

    /// Continues the last run from those of `entry_points` that its beam admits. As seeds, they
    /// could displace the nodes that lead to the other results.
    pub fn resume_from_entry_points(
        &mut self,
        probe: &mut impl Probe,
        rows: &Rows,
        entry_points: &[u32],
        excluded: Option<u32>,
    ) {
        if !entry_points.is_empty() {
            let is_new = |&&node: &&u32| self.visited.insert_node(node);
            self.nodes.extend(entry_points.iter().filter(is_new));
            self.excluded = excluded;
            self.expand_nodes(probe, rows);
        }
    }

    /// Continues the last run, which must not have used `dead_frontier`, with wider `limits`. The
    /// beam is filled from the nodes that the run has measured.
    pub fn widen_beam(&mut self, probe: &mut impl Probe, rows: &Rows, limits: BeamLimits) {
        self.earlier_candidates.clear();
        (self.earlier_candidates).extend(self.beam.get_candidates());
        self.beam.raise_limits(limits);
        let (candidates, excluded) = (&self.earlier_candidates, self.excluded);
        let is_new = |candidate: Candidate| {
            Some(candidate.get_node()) != excluded && !candidate.is_among(candidates)
        };
        (self.beam).insert_nearest(
            &self.nodes,
            &self.node_distances,
            is_new,
            &mut self.admitted,
        );
        self.expand_nodes(probe, rows);
    }

    /// Measures the requested nodes, and follows links until all nodes in the beam are expanded.
    fn expand_nodes(&mut self, probe: &mut impl Probe, rows: &Rows) {
        run_vectorized(
            #[inline(always)]
            || {
                self.admit_nodes(probe, rows, self.nodes.len());
                let min_node_count = STEP_LINK_COUNT.div_ceil(rows.get_width());
                let mut followed_count = self.expanded_nodes.len();
                while self.run_step(probe, rows, &mut followed_count, min_node_count) {}
            },
        );
    }

    /// The links of the first `followed_count` expanded nodes are followed already. Returns `false`
    /// if no work is left.
    #[inline(always)]
    fn run_step(
        &mut self,
        probe: &mut impl Probe,
        rows: &Rows,
        followed_count: &mut usize,
        min_node_count: usize,
    ) -> bool {
        // The slack can widen the beam far beyond the width for which the cache was sized.
        (self.visited).grow_cells(self.beam.get_candidates().len() * VISITED_CELLS_PER_CANDIDATE);
        let arrived = self.node_distances.len()..self.nodes.len();
        let lines = (self.expanded_nodes[*followed_count..].iter())
            .flat_map(|&node| rows.get_words(node).as_chunks().0);
        (self.visited).append_new_targets(lines, probe.get_node_limit(), &mut self.nodes);
        *followed_count = self.expanded_nodes.len();
        let is_idle = arrived.start == self.nodes.len();
        let node_count = match *followed_count < DESCENT_LENGTH {
            true => usize::from(is_idle),
            false => (*followed_count / STEP_DIVISOR).clamp(min_node_count, MAX_STEP_NODE_COUNT),
        };
        while self.expanded_nodes.len() < *followed_count + node_count
            && let Some(node) = (self.beam.take_next_node())
                .or_else(|| self.dead_frontier.take_next_node(&self.beam))
        {
            self.expanded_nodes.push(node);
        }
        for &node in &self.expanded_nodes[*followed_count..] {
            rows.prefetch_links(node);
        }
        probe.prefetch_nodes(&self.nodes[arrived.end..]);
        self.admit_nodes(probe, rows, arrived.end);
        !is_idle || self.expanded_nodes.len() > *followed_count
    }

    /// Measures `nodes` up to `end`, and adds to the beam those that are near enough.
    #[inline(always)]
    fn admit_nodes(&mut self, probe: &mut impl Probe, rows: &Rows, end: usize) {
        let nodes = &self.nodes[self.node_distances.len()..end];
        probe.measure_nodes(nodes, &mut self.distances);
        self.node_distances.extend_from_slice(&self.distances);
        self.distance_count += nodes.len();
        let (admitted, excluded) = (&mut self.admitted, self.excluded);
        let is_eligible = |candidate: Candidate| Some(candidate.get_node()) != excluded;
        (self.beam).list_admitted(nodes, &self.distances, is_eligible, admitted);
        if self.dead_frontier.max_expansion_count > 0 {
            let live_count = self.dead_frontier.divert_dead_nodes(rows, admitted);
            admitted.truncate(live_count);
        }
        self.beam.insert_candidates(admitted);
    }
}
