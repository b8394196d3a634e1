//! Best-first traversal that routes through every node but keeps only those that a filter accepts.
//!
//! If the K-th accepted node is the R-th nearest of all, the search is as hard as an unfiltered one
//! for R results. The traversal observes R and expands rejected nodes as far as that search would,
//! so it needs no selectivity. Beyond that bound it expands accepted nodes only. It asks the filter
//! about the nodes that it takes from the frontier, in batches.

use super::NodeFilter;
use super::frontier::{Frontier, NodeCache};
use crate::config::MAX_ROW_WIDTH;
use crate::search::RowReader;
use crate::search::beam::Candidate;
use crate::search::probe::Probe;
use crate::search::scan::measure_in_blocks;
use crate::search::{CONVERGENCE_FACTOR, MAX_SLACK_WIDENING, REQUIRED_SLACK_FRACTION, SearchQuery};
use hashbrown::HashSet;
use vecgraft_model::NodeId;

/// A step takes this fraction of the nodes taken so far, within these bounds. Their memory reads
/// overlap.
const STEP_DIVISOR: usize = 8;
const MIN_STEP_LENGTH: usize = 2;
const MAX_STEP_LENGTH: usize = 256;
/// Nodes taken before the acceptance rate is used to predict the cost.
const MIN_PREDICTION_COUNT: usize = 64;
/// A traversal takes about this many nodes for each one that is nearer than its last result.
const TAKEN_PER_RANK: f64 = 2.0;
/// The prediction counts this many more accepted nodes than were seen, so it rarely stops too early.
const ASSUMED_ACCEPTED_COUNT: usize = 3;
/// The predicted remaining cost is at least this fraction of the cost so far.
const MIN_REMAINING_FRACTION: f64 = 0.5;
/// A traversal that has crossed a gap gives weak evidence that no nearer node is left. A scan replaces
/// it unless that costs more than this many times as much.
const GAP_COST_FACTOR: f64 = 8.0;
/// With this factor on the slack, an independent filter has the recall of an unfiltered search.
const SLACK_FACTOR: f32 = 1.1;
/// A larger set of taken nodes is freed after its search.
const MAX_RETAINED_NODE_COUNT: usize = 1 << 13;

#[derive(Default)]
pub struct FilteredTraversal {
    /// The accepted live nodes, nearest first.
    pub candidates: Vec<Candidate>,
    /// Nodes expanded since the owner last took this count.
    pub expansion_count: usize,
    pub(super) frontier: Frontier,
    measured: NodeCache,
    /// The nodes that were taken from the frontier. `measured` may admit a node twice.
    taken: HashSet<u32>,
    /// The distances of the taken nodes that were expanded whether accepted or not.
    routed_distances: Vec<f32>,
    /// Those nodes.
    routed_nodes: Vec<u32>,
    /// The rank of the last result among all nodes, once `result_count` are accepted.
    pub(super) result_rank: Option<usize>,
    /// That rank without the nodes that are nearer by more than the slack.
    shell_rank: usize,
    /// The length of `routed_distances` when a node last became one of the results.
    last_result_expansion: usize,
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
    pub rows: RowReader<'a>,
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

/// Which rejected nodes a traversal expands.
#[derive(Clone, Copy)]
enum Routing {
    Unbounded,
    /// Those below this distance.
    Below(f32),
    /// None, although the required slack may hold more.
    Converged,
    Finished,
}

/// Returns the beam width of an unfiltered search for `result_rank` results.
fn compute_routing_width(query: SearchQuery<'_>, result_rank: usize) -> usize {
    (query.scale_to_count(result_rank).effort as usize).max(result_rank * 3 / 2)
}

impl FilteredTraversal {
    /// Collects up to `width` nodes. It stops early after `max_distance_count` distance computations.
    pub fn traverse_links(
        &mut self,
        probe: &mut impl Probe,
        rows: RowReader<'_>,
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
        self.routed_distances.clear();
        self.routed_distances.shrink_to(MAX_RETAINED_NODE_COUNT);
        self.routed_nodes.clear();
        self.routed_nodes.shrink_to(MAX_RETAINED_NODE_COUNT);
        (self.result_rank, self.last_result_expansion) = (None, 0);
        self.add_seeds(probe, seeds.iter().copied());
    }

    pub(super) fn add_seeds(&mut self, probe: &mut impl Probe, seeds: impl Iterator<Item = u32>) {
        self.nodes.clear();
        self.nodes.extend(seeds);
        self.measure_new_nodes(probe, f32::INFINITY);
    }

    /// Returns the nodes that were expanded whether accepted or not, nearest first.
    pub(super) fn list_routed_candidates(&self) -> Vec<Candidate> {
        let routed = self.routed_nodes.iter().zip(&self.routed_distances);
        let mut candidates =
            Vec::from_iter(routed.map(|(&node, &distance)| Candidate::new(node, distance)));
        candidates.sort_unstable();
        candidates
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

    /// Returns how far rejected nodes are expanded: as far as an unfiltered search for `result_rank`
    /// results would.
    fn get_routing(&self, task: &Task<impl NodeFilter>) -> Routing {
        if !task.expands_rejected_nodes {
            return Routing::Finished;
        }
        let Some(result_rank) = self.result_rank else {
            return Routing::Unbounded;
        };
        if self.routed_distances.len() < compute_routing_width(task.query, result_rank) {
            return Routing::Unbounded;
        }
        let mut slack_factor = SLACK_FACTOR;
        if self.has_overflowed(task.query) {
            if self.routed_distances.len() >= CONVERGENCE_FACTOR * self.last_result_expansion {
                return Routing::Converged;
            }
            slack_factor *= REQUIRED_SLACK_FRACTION;
        }
        let result_distance = self.candidates[task.query.result_count - 1].get_distance();
        // Nodes before a gap say nothing about those around the last result, so they do not count.
        let slack = slack_factor * task.query.scale_to_count(self.shell_rank).slack;
        Routing::Below(result_distance + slack * (result_distance - self.least_distance).max(0.0))
    }

    /// Returns whether the slack has widened the traversal by `MAX_SLACK_WIDENING`.
    fn has_overflowed(&self, query: SearchQuery<'_>) -> bool {
        self.result_rank.is_some_and(|result_rank| {
            self.routed_distances.len() / MAX_SLACK_WIDENING
                >= compute_routing_width(query, result_rank)
        })
    }

    /// Returns whether most nodes before the last result are nearer by more than the slack, as when
    /// the filter rejects a whole cluster. A node within the gap may have no link from this side.
    fn has_crossed_gap(&self, task: &Task<impl NodeFilter>) -> bool {
        let inner_count = self
            .result_rank
            .unwrap_or(0)
            .saturating_sub(self.shell_rank);
        inner_count > self.shell_rank.max(task.query.get_beam_width())
    }

    fn exceeds_budget(
        &self,
        task: &Task<impl NodeFilter>,
        routing: Routing,
        budget: Budget,
    ) -> bool {
        let max_count = match budget {
            Budget::Total(max_count) => return task.distance_count > max_count,
            Budget::Remaining(max_count) => max_count,
        };
        let remaining_factor = match (routing, self.step_candidates.last()) {
            (Routing::Below(_) | Routing::Converged, _) if self.has_crossed_gap(task) => {
                GAP_COST_FACTOR
            }
            (Routing::Converged | Routing::Finished, _) => 0.0,
            (_, Some(last_taken)) if self.taken.len() >= MIN_PREDICTION_COUNT => {
                // Farther nodes were accepted on the way to the query, and are no progress.
                let passed_count = self.candidates.partition_point(|other| other <= last_taken);
                let result_count = task.query.result_count as f64;
                TAKEN_PER_RANK * result_count / (passed_count + ASSUMED_ACCEPTED_COUNT) as f64 - 1.0
            }
            _ => 0.0,
        };
        task.distance_count as f64 * remaining_factor.max(MIN_REMAINING_FRACTION) > max_count as f64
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
        loop {
            let routing = self.get_routing(task);
            if self.exceeds_budget(task, routing, budget) {
                return false;
            }
            let routing_bound = match routing {
                Routing::Unbounded => None,
                Routing::Below(bound) => Some(bound),
                Routing::Converged | Routing::Finished => Some(f32::NEG_INFINITY),
            };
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
            self.expansion_count += self.expanded_nodes.len();
            let max_distance = bound.filter(|_| !task.expands_rejected_nodes);
            self.measure_new_nodes(probe, max_distance.unwrap_or(f32::INFINITY));
        }
    }

    /// Fills `nodes`. Whether a neighbor is new is unpredictable, so nothing branches on it.
    fn list_new_neighbors(&mut self, rows: RowReader<'_>, node_limit: u32) {
        self.nodes
            .resize(self.expanded_nodes.len() * MAX_ROW_WIDTH, 0);
        let (nodes, mut node_count) = (self.nodes.as_mut_slice(), 0);
        let mut insert_word = self.measured.create_inserter();
        let row = &mut [0; MAX_ROW_WIDTH];
        for &node in &self.expanded_nodes {
            for &word in rows.copy_words(node, row) {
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
                self.routed_distances.push(candidate.get_distance());
                self.routed_nodes.push(candidate.get_node());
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
        for &candidate in &self.step_candidates {
            let node = candidate.get_node();
            let is_accepted =
                retained_nodes.next_if_eq(&&NodeId(node)).is_some() && task.rows.is_live(node);
            if is_accepted {
                let rank = self.candidates.partition_point(|other| *other < candidate);
                self.candidates.insert(rank, candidate);
                if rank < task.query.result_count {
                    self.last_result_expansion = self.routed_distances.len();
                }
            }
            if is_accepted || is_routing(candidate) {
                self.expanded_nodes.push(node);
            }
        }
        if task.expands_rejected_nodes
            && let Some(last_result) = self.candidates.get(task.query.result_count - 1)
        {
            let result_distance = last_result.get_distance();
            let count_nearer = |bound: f32| {
                let distances = self.routed_distances.iter();
                distances.filter(|&&distance| distance < bound).count()
            };
            let inner_bound = self.least_distance
                + (result_distance - self.least_distance) / (1.0 + task.query.slack);
            let result_rank = (count_nearer(result_distance) + 1).max(task.query.result_count);
            self.result_rank = Some(result_rank);
            self.shell_rank = result_rank.saturating_sub(count_nearer(inner_bound));
        }
    }
}
