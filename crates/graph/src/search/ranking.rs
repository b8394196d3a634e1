//! Turns candidates with estimated distances into results, with one round of exact distances.
//!
//! The first step selects, from the codes alone, each candidate whose lower bound is below the upper
//! bound of the last result. The second takes their exact distances, and checks the bounds against
//! them. Margins are in standard deviations of a candidate's predicted distance;
//! `journal/code-error-bounds.md` has the measurements behind them.

use super::Neighbor;
use super::beam::Candidate;
use super::control::ControlSample;
use super::probe::{CodeProbe, ExactProbe, Probe};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use vecgraft_distance::DistancePredictions;
use vecgraft_model::NodeId;

/// The margin of the last result's upper bound. It is small because the errors of several
/// candidates average out in it.
const RESULT_MARGIN: f32 = 0.5;
/// The last candidates stand for the nodes that are not in the list. The list is too short if half
/// of them are within `TAIL_MARGIN` of the last result.
const TAIL_LENGTH: usize = 8;
const TAIL_MARGIN: f32 = 1.0;
/// A list with this many candidates beyond the results is also too short if the bounds exclude fewer
/// than one in `SPARE_CANDIDATES_PER_EXCLUSION`. The codes are then blind to the query, and so many
/// nodes lie just outside the list that some of them are results. A longer list holds them.
const BLIND_SPARE_COUNTS: std::ops::Range<usize> = 256..4096;
const SPARE_CANDIDATES_PER_EXCLUSION: usize = 3;
/// The estimates order the candidates if at least this many are excluded for each selected one.
const EXCLUSIONS_PER_SELECTION: usize = 3;
/// Usually this many candidates for each result, or this many in all, are within `DENSITY_MARGIN` of
/// the last result.
const USUAL_COUNT_PER_RESULT: f32 = 2.5;
const MIN_USUAL_COUNT: f32 = 25.0;
const DENSITY_MARGIN: f32 = 2.0;
/// The fewest exact distances against which the predictions are checked.
const MIN_SELECTED_COUNT: usize = 8;
/// An excluded candidate is doubtful if, by the observed errors, less than this fraction of the
/// margins separates it from the last result.
const MIN_CONFIRMED_MARGIN_FRACTION: f32 = 0.25;
/// One doubtful candidate for this many results is chance. More refute the predictions.
const RESULTS_PER_DOUBTFUL_CANDIDATE: usize = 5;

/// A search between its traversal and its exact distances. It is reusable without allocation.
#[derive(Default)]
pub struct Ranking {
    /// Live nodes, nearest first.
    pub(crate) neighbors: Vec<Neighbor>,
    /// Whether the last candidates of the latest selection are beyond its results.
    pub(crate) is_tail_excluded: bool,
    result_count: usize,
    margin: f32,
    /// One for each candidate.
    predictions: DistancePredictions,
    /// The lowest upper bounds of live candidates, in the order of their distances.
    upper_bounds: BinaryHeap<Candidate>,
    /// The selected nodes, with their indexes among the candidates and their exact distances.
    nodes: Vec<u32>,
    selected_indexes: Vec<usize>,
    distances: Vec<f32>,
    excluded_indexes: Vec<usize>,
    /// An upper bound for the distance of the last result, by the codes.
    result_bound: f32,
    /// The results hold only if they are nearer than this bound of the nodes that are no candidates.
    pub(super) unlisted_bound: Option<f32>,
    /// Its nodes follow the selected candidates in `nodes`.
    pub(super) control: ControlSample,
}

impl Ranking {
    /// Returns the nodes whose exact distances `rank_selected` needs.
    pub fn get_selected_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.nodes.iter().copied().map(NodeId)
    }

    /// Returns the results, nearest first, or `None` if `distances` refute the codes' predictions, so
    /// that a result may be among the other nodes. Panics unless there is one distance for each
    /// selected node.
    pub fn rank_selected(&mut self, distances: &[f32]) -> Option<&[Neighbor]> {
        assert_eq!(
            distances.len(),
            self.nodes.len(),
            "distances.len() must equal the selected count"
        );
        self.distances.clear();
        self.distances.extend(distances);
        self.rank_measured().then_some(&self.neighbors)
    }

    /// Like `rank_selected` with the distances of `probe`. It fills `neighbors` in either case.
    pub(crate) fn measure_selected(&mut self, probe: &mut ExactProbe<'_>) -> bool {
        probe.measure_nodes(&self.nodes, &mut self.distances);
        self.rank_measured() || probe.vectors.has_failed()
    }

    /// Selects the live `candidates` that can be among the nearest `result_count`, which is not 0.
    /// `candidates` are sorted by estimate.
    ///
    /// Returns `false` if the last candidates can be too, so that a result may be missing from the
    /// list.
    pub(crate) fn select_candidates(
        &mut self,
        candidates: &[Candidate],
        result_count: usize,
        margin: f32,
        probe: &CodeProbe<'_>,
    ) -> bool {
        (self.result_count, self.margin) = (result_count, margin);
        // About this many states are read below.
        for candidate in candidates.iter().take(result_count.saturating_mul(3)) {
            probe.rows.prefetch_state(candidate.get_node());
        }
        self.nodes.clear();
        (self.nodes).extend(candidates.iter().map(|candidate| candidate.get_node()));
        let estimates = candidates.iter().map(|candidate| candidate.get_distance());
        probe.predict_distances(&self.nodes, estimates, &mut self.predictions);
        let result_bound = self.compute_result_bound(candidates, probe);
        (self.result_bound, self.unlisted_bound) = (result_bound, None);
        let noise_margin = self.compute_noise_margin(result_bound);
        let predictions = &self.predictions;
        // A bound that is NaN excludes nothing.
        let is_beyond_result = |index: usize, margin: f32| {
            predictions.compute_bound(index, -margin)
                > result_bound + noise_margin * predictions.noise_deviations[index]
        };

        self.nodes.clear();
        self.selected_indexes.clear();
        self.excluded_indexes.clear();
        self.control.nodes.clear();
        // The residuals of a group with a mean of its own are parallel, as the estimates assume. So
        // a candidate must be beyond the last result by its estimate too.
        let mut estimate_bound = f32::INFINITY;
        for (index, candidate) in candidates.iter().enumerate() {
            let (estimate, noise) = (
                candidate.get_distance(),
                predictions.noise_deviations[index],
            );
            if is_beyond_result(index, margin)
                && estimate - margin * noise > estimate_bound
                && self.nodes.len() >= MIN_SELECTED_COUNT
            {
                self.excluded_indexes.push(index);
            } else if probe.rows.is_live(candidate.get_node()) {
                self.nodes.push(candidate.get_node());
                self.selected_indexes.push(index);
                if self.nodes.len() == result_count {
                    estimate_bound = estimate;
                }
            }
        }
        let tail = candidates.len().saturating_sub(TAIL_LENGTH)..candidates.len();
        let tail_length = tail.len();
        let beyond_count = (tail.filter(|&index| is_beyond_result(index, TAIL_MARGIN))).count();
        self.is_tail_excluded = 2 * beyond_count > tail_length;
        let spare_count = candidates.len().saturating_sub(result_count);
        let is_blind = BLIND_SPARE_COUNTS.contains(&spare_count)
            && self.excluded_indexes.len() < spare_count / SPARE_CANDIDATES_PER_EXCLUSION;
        self.is_tail_excluded && !is_blind
    }

    /// Takes the `candidates` of the last selection as those of a traversal, and adds the uniform
    /// `sample` to the selected nodes if it has control nodes.
    pub(crate) fn prepare_checks(
        &mut self,
        candidates: &[Candidate],
        sample: &[u32],
        probe: &mut CodeProbe<'_>,
    ) {
        let max_estimate = candidates
            .last()
            .map_or(f32::INFINITY, |last| last.get_distance());
        (self.control).select_nodes(probe, sample, max_estimate, self.result_bound);
        self.nodes.extend(&self.control.nodes);
        // Candidates with large errors can have made `result_bound` far too low.
        let tail_means = self.predictions.means.iter().rev().take(TAIL_LENGTH);
        self.unlisted_bound =
            (tail_means.copied().reduce(f32::max)).filter(|_| self.is_tail_excluded);
    }

    /// Returns whether the selected candidates are a small part of the list.
    pub(crate) fn are_estimates_selective(&self) -> bool {
        self.excluded_indexes.len() >= EXCLUSIONS_PER_SELECTION * self.nodes.len()
    }

    /// Returns an upper bound for the distance of the last result.
    fn compute_result_bound(&mut self, candidates: &[Candidate], probe: &CodeProbe<'_>) -> f32 {
        self.upper_bounds.clear();
        let mut result_bound = f32::INFINITY;
        for (index, candidate) in candidates.iter().enumerate() {
            let bound = self.predictions.compute_bound(index, RESULT_MARGIN);
            if bound < result_bound && probe.rows.is_live(candidate.get_node()) {
                self.upper_bounds.push(Candidate::new(0, bound));
                if self.upper_bounds.len() > self.result_count {
                    self.upper_bounds.pop();
                }
                if self.upper_bounds.len() == self.result_count
                    && let Some(last) = self.upper_bounds.peek()
                {
                    result_bound = last.get_distance();
                }
            }
        }
        result_bound
    }

    /// Returns a further margin, in noise deviations, for candidates that are denser than usual. The
    /// first of many near-duplicates are those with the most negative noise, which makes
    /// `result_bound` too low.
    fn compute_noise_margin(&self, result_bound: f32) -> f32 {
        let close_count = (0..self.predictions.means.len())
            .filter(|&index| self.predictions.compute_bound(index, -DENSITY_MARGIN) <= result_bound)
            .count();
        let usual_count = (USUAL_COUNT_PER_RESULT * self.result_count as f32).max(MIN_USUAL_COUNT);
        approximate_logarithm(close_count as f32 / usual_count)
    }

    /// Fills `neighbors`. Returns whether the errors of the predictions leave the excluded candidates
    /// and the other nodes beyond the last result.
    fn rank_measured(&mut self) -> bool {
        let selected_count = self.selected_indexes.len();
        let is_control_passed = (self.control).check_distances(&self.distances[selected_count..]);
        self.collect_neighbors(selected_count, self.result_count);
        let Some(last) = self.neighbors.get(self.result_count - 1) else {
            return true;
        };
        if !is_control_passed || !(self.unlisted_bound).is_none_or(|bound| last.distance < bound) {
            return false;
        }
        let DistancePredictions {
            means, deviations, ..
        } = &self.predictions;
        let (mut error_sum, mut error_square_sum) = (0.0, 0.0);
        for (&index, distance) in self.selected_indexes.iter().zip(&self.distances) {
            let error = (distance - means[index]) / deviations[index].max(f32::MIN_POSITIVE);
            error_sum += error;
            error_square_sum += error * error;
        }
        let error_count = selected_count as f32;
        let mean = error_sum / error_count;
        let deviation = (error_square_sum / error_count - mean * mean).abs().sqrt();
        let least_margin = MIN_CONFIRMED_MARGIN_FRACTION * (self.margin + RESULT_MARGIN);
        let least_error = mean - least_margin * deviation;
        let confirmed_count = (self.excluded_indexes.iter())
            .filter(|&&index| self.predictions.compute_bound(index, least_error) >= last.distance)
            .count();
        self.excluded_indexes.len() - confirmed_count
            <= self.result_count / RESULTS_PER_DOUBTFUL_CANDIDATE
    }

    /// Keeps the nearest `result_count` live nodes among `candidates`, which are sorted by exact
    /// distance. They are measured again because a candidate lacks the distance's lowest bit.
    pub(crate) fn take_candidates(
        &mut self,
        candidates: &[Candidate],
        result_count: usize,
        probe: &mut ExactProbe<'_>,
    ) {
        self.nodes.clear();
        let nodes = candidates.iter().map(|candidate| candidate.get_node());
        let live_nodes = nodes.filter(|&node| probe.rows.is_live(node));
        self.nodes.extend(live_nodes.take(result_count));
        probe.measure_nodes(&self.nodes, &mut self.distances);
        self.collect_neighbors(self.nodes.len(), result_count);
    }

    /// Makes `neighbors` of the nearest `result_count` of the first `node_count` of `nodes`.
    fn collect_neighbors(&mut self, node_count: usize, result_count: usize) {
        let create_neighbor = |(&node, &distance)| Neighbor {
            node: NodeId(node),
            distance,
        };
        let neighbors = &mut self.neighbors;
        neighbors.clear();
        let nodes = self.nodes[..node_count].iter();
        neighbors.extend(nodes.zip(&self.distances).map(create_neighbor));
        neighbors.sort_unstable_by(compare_neighbors);
        neighbors.truncate(result_count);
        // A node can be admitted twice if its slot is reused during a search.
        neighbors.sort_unstable_by_key(|neighbor| neighbor.node);
        neighbors.dedup_by_key(|neighbor| neighbor.node);
        neighbors.sort_unstable_by(compare_neighbors);
    }
}

pub(super) fn compare_neighbors(left: &Neighbor, right: &Neighbor) -> Ordering {
    (left.distance.total_cmp(&right.distance)).then(left.node.cmp(&right.node))
}

/// Returns the natural logarithm of `value` within 0.06, or 0 if `value` is below 1. Unlike `ln`, it
/// gives the same bits on every platform.
pub(super) fn approximate_logarithm(value: f32) -> f32 {
    let bits = value.max(1.0).to_bits() - 1.0_f32.to_bits();
    bits as f32 * (std::f32::consts::LN_2 / (1 << (f32::MANTISSA_DIGITS - 1)) as f32)
}
