//! Best-first traversal that routes through every node but keeps only those that a filter accepts.
//!
//! If the K-th accepted node is the R-th nearest of all, the search is as hard as an unfiltered one
//! for R results. The traversal observes R and expands rejected nodes as far as that search would,
//! so it needs no selectivity. Beyond that bound it expands accepted nodes only. It asks the filter
//! about the nodes that it takes from the frontier, in batches.

use super::NodeFilter;
use super::frontier::{Frontier, NodeCache};
use crate::config::MAX_ROW_WIDTH;
use crate::rows::Rows;
use crate::search::beam::Candidate;
use crate::search::probe::Probe;
use crate::search::scan::measure_in_blocks;
use crate::search::{MAX_SLACK_WIDENING, SearchQuery};
use hashbrown::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_model::NodeId;

/// A step takes this fraction of the nodes taken so far, within these bounds. Their memory reads
/// overlap.
const STEP_DIVISOR: usize = 8;
const MIN_STEP_LENGTH: usize = 2;
const MAX_STEP_LENGTH: usize = 256;
/// Nodes taken before the acceptance rate is used to predict the cost.
const MIN_PREDICTION_COUNT: usize = 64;
/// With this factor on the slack, an independent filter has the recall of an unfiltered search.
const SLACK_FACTOR: f32 = 1.1;
/// A larger set of taken nodes is freed after its search.
const MAX_RETAINED_NODE_COUNT: usize = 1 << 13;

#[derive(Default)]
pub struct FilteredTraversal {
    /// The accepted live nodes, nearest first.
    pub candidates: Vec<Candidate>,
    pub(super) frontier: Frontier,
    measured: NodeCache,
    /// The nodes that were taken from the frontier. `measured` may admit a node twice.
    taken: HashSet<u32>,
    /// The nodes that had to be taken to accept `result_count` of them.
    pub(super) result_rank: Option<usize>,
    /// The origin from which the slack is measured.
    pub(super) least_distance: f32,
    step_candidates: Vec<Candidate>,
    step_nodes: Vec<NodeId>,
    expanded_nodes: Vec<u32>,
    nodes: Vec<u32>,
    distances: Vec<f32>,
}

/// The inputs of one search.
pub(super) struct Task<'a, Filter> {
    pub rows: &'a Rows,
    pub query: SearchQuery<'a>,
    pub filter: &'a mut Filter,
    /// The traversal continues until this many of the nearest accepted nodes are expanded.
    pub accepted_width: usize,
    pub expands_rejected_nodes: bool,
    pub distance_count: usize,
}

/// When a traversal stops early, in distance computations.
#[derive(Clone, Copy)]
pub(super) enum Budget {
    /// Once the task has done more than this many.
    Total(usize),
    /// Once it is likely to need more than this many further ones.
    Remaining(usize),
}

impl FilteredTraversal {
    /// Collects up to `width` nodes. It stops early after `max_distance_count` distance computations.
    pub fn traverse_links(
        &mut self,
        probe: &mut impl Probe,
        rows: &Rows,
        seeds: &[u32],
        width: usize,
        filter: &mut dyn FnMut(u32) -> bool,
        max_distance_count: usize,
    ) {
        let mut task = Task {
            rows,
            query: SearchQuery {
                result_count: width,
                ..SearchQuery::default()
            },
            filter: &mut |node: NodeId| filter(node.0),
            accepted_width: width,
            expands_rejected_nodes: true,
            distance_count: 0,
        };
        self.start_from(probe, seeds);
        self.expand_nodes(probe, &mut task, Budget::Total(max_distance_count));
        self.candidates.truncate(width);
    }

    pub(super) fn start_from(&mut self, probe: &mut impl Probe, seeds: &[u32]) {
        self.candidates.clear();
        self.frontier.clear_candidates();
        self.measured.clear_nodes();
        self.taken.clear();
        self.taken.shrink_to(MAX_RETAINED_NODE_COUNT);
        self.result_rank = None;
        self.add_seeds(probe, seeds.iter().copied());
    }

    pub(super) fn add_seeds(&mut self, probe: &mut impl Probe, seeds: impl Iterator<Item = u32>) {
        self.nodes.clear();
        self.nodes.extend(seeds);
        self.measure_new_nodes(probe, f32::INFINITY);
    }

    /// Adds those of `nodes` to the frontier that are not beyond `max_distance`.
    fn measure_new_nodes(&mut self, probe: &mut impl Probe, max_distance: f32) {
        measure_in_blocks(
            probe,
            &self.nodes,
            &mut self.distances,
            #[inline(always)]
            |nodes, distances| {
                self.frontier
                    .push_candidates(nodes, distances, max_distance)
            },
        );
    }

    /// Returns the distance below which a rejected node is expanded, or `None` if all are.
    fn get_routing_bound(&self, task: &Task<impl NodeFilter>) -> Option<f32> {
        if !task.expands_rejected_nodes {
            return Some(f32::NEG_INFINITY);
        }
        let result_rank = self.result_rank?;
        let unfiltered_query = task.query.scale_to_count(result_rank);
        let width = (unfiltered_query.effort as usize).max(result_rank * 3 / 2);
        if self.taken.len() >= (task.query.get_beam_width() * MAX_SLACK_WIDENING).max(2 * width) {
            return Some(f32::NEG_INFINITY);
        }
        let result_distance = self.candidates[task.query.result_count - 1].get_distance();
        let slack = SLACK_FACTOR * unfiltered_query.slack;
        (self.taken.len() >= width)
            .then(|| result_distance + slack * (result_distance - self.least_distance).max(0.0))
    }

    fn exceeds_budget(&self, task: &Task<impl NodeFilter>, budget: Budget) -> bool {
        match budget {
            Budget::Total(max_count) => task.distance_count > max_count,
            Budget::Remaining(max_count) => {
                // A traversal ends near twice `result_count` acceptances. Counting three more than
                // were seen makes a premature stop unlikely.
                let progress = (self.candidates.len() + 3) as f64 / task.query.result_count as f64;
                let is_predictable =
                    task.expands_rejected_nodes && self.taken.len() >= MIN_PREDICTION_COUNT;
                let remaining_factor = if is_predictable {
                    2.0 / progress - 1.0
                } else {
                    0.0
                };
                task.distance_count as f64 * remaining_factor.max(0.25) > max_count as f64
            }
        }
    }

    /// Returns `false` if it has stopped because of `budget`. It can then be called again.
    pub(super) fn expand_nodes(
        &mut self,
        probe: &mut impl Probe,
        task: &mut Task<impl NodeFilter>,
        budget: Budget,
    ) -> bool {
        let is_below = |bound: Option<f32>, candidate: Candidate| {
            bound.is_none_or(|bound| candidate.get_distance() < bound)
        };
        while !self.exceeds_budget(task, budget) {
            let routing_bound = self.get_routing_bound(task);
            let last_accepted = self.candidates.get(task.accepted_width - 1);
            let bound = (routing_bound.zip(last_accepted))
                .map(|(bound, accepted)| bound.max(accepted.get_distance()));
            self.frontier.take_nearest(
                (self.taken.len() / STEP_DIVISOR).clamp(MIN_STEP_LENGTH, MAX_STEP_LENGTH),
                |candidate| is_below(bound, candidate),
                &mut self.step_candidates,
            );
            if self.step_candidates.is_empty() {
                return true;
            }
            (self.step_candidates).retain(|candidate| self.taken.insert(candidate.get_node()));
            self.filter_step(task, |candidate| is_below(routing_bound, candidate));
            self.list_new_neighbors(task.rows, probe.get_node_limit());
            task.distance_count += self.nodes.len();
            let max_distance = bound.filter(|_| !task.expands_rejected_nodes);
            self.measure_new_nodes(probe, max_distance.unwrap_or(f32::INFINITY));
        }
        false
    }

    /// Fills `nodes`. Whether a neighbor is new is unpredictable, so nothing branches on it.
    fn list_new_neighbors(&mut self, rows: &Rows, node_limit: u32) {
        self.nodes
            .resize(self.expanded_nodes.len() * MAX_ROW_WIDTH, 0);
        let (nodes, mut node_count) = (self.nodes.as_mut_slice(), 0);
        let mut insert_word = self.measured.create_inserter();
        for &node in &self.expanded_nodes {
            for word in rows.get_words(node) {
                let word = word.load(Relaxed);
                nodes[node_count] = word.wrapping_sub(1);
                node_count += usize::from(insert_word(word) & (word.wrapping_sub(1) < node_limit));
            }
        }
        self.nodes.truncate(node_count);
    }

    /// Moves the accepted `step_candidates` to `candidates`. Fills `expanded_nodes` with them and
    /// with those for which `is_routing` holds.
    fn filter_step(
        &mut self,
        task: &mut Task<impl NodeFilter>,
        is_routing: impl Fn(Candidate) -> bool,
    ) {
        self.step_nodes.clear();
        for &candidate in &self.step_candidates {
            if is_routing(candidate) {
                task.rows.prefetch_links(candidate.get_node());
            }
            self.step_nodes.push(NodeId(candidate.get_node()));
        }
        task.filter.retain_nodes(&mut self.step_nodes);
        for node in &self.step_nodes {
            task.rows.prefetch_state(node.0);
            task.rows.prefetch_links(node.0);
        }
        self.expanded_nodes.clear();
        let mut retained_nodes = self.step_nodes.iter().peekable();
        let first_rank = self.taken.len() - self.step_candidates.len() + 1;
        for (rank, &candidate) in (first_rank..).zip(&self.step_candidates) {
            let node = candidate.get_node();
            let is_accepted =
                retained_nodes.next_if_eq(&&NodeId(node)).is_some() && task.rows.is_live(node);
            if is_accepted {
                self.candidates.insert(
                    self.candidates.partition_point(|other| *other < candidate),
                    candidate,
                );
                if self.candidates.len() == task.query.result_count {
                    self.result_rank = Some(rank);
                }
            }
            if is_accepted || is_routing(candidate) {
                self.expanded_nodes.push(node);
            }
        }
    }
}
