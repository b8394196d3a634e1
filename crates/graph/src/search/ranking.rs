//! Turns candidates with estimated distances into results, with one round of exact distances.
//!
//! The first step selects, from the codes alone, each candidate whose lower bound is below the upper
//! bound of the last result. The second takes their exact distances, and checks the bounds against
//! them. Margins are in standard deviations of a candidate's predicted distance;
//! `journal/code-error-bounds.md` has the measurements behind them.

use super::Neighbor;
use super::beam::Candidate;
use super::probe::{CodeProbe, ExactProbe, Probe};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use vecgraft_distance::DistancePredictions;
use vecgraft_model::SlotIndex;

/// The margin of the last result's upper bound. It is small because the errors of several
/// candidates average out in it.
const RESULT_MARGIN: f32 = 0.5;
/// The last candidates stand for the nodes that are not in the list. The list is too short if half
/// of them are within `TAIL_MARGIN` of the last result.
const TAIL_LENGTH: usize = 8;
const TAIL_MARGIN: f32 = 1.0;
/// Usually this many candidates for each result, or this many in all, are within `DENSITY_MARGIN` of
/// the last result.
const USUAL_COUNT_PER_RESULT: f32 = 2.5;
const MIN_USUAL_COUNT: f32 = 25.0;
const DENSITY_MARGIN: f32 = 2.0;
/// The fewest exact distances against which the predictions are checked.
const MIN_SELECTED_COUNT: usize = 8;
/// The predictions are refuted if, by their observed errors, the unmeasured nodes are expected to hold
/// more than this fraction of the results. The second applies if a budget has cut the selection.
const MAX_MISSED_FRACTIONS: [f32; 2] = [0.15, 0.04];

/// A search between its traversal and its exact distances. It is reusable without allocation.
#[derive(Default)]
pub struct Ranking {
    /// Live nodes, nearest first.
    pub(crate) neighbors: Vec<Neighbor>,
    /// Whether there are further nodes, which the last candidates stand for.
    has_unlisted_nodes: bool,
    /// Whether a budget has left nodes unselected that the margin would have selected.
    is_truncated: bool,
    result_count: usize,
    /// One for each candidate.
    predictions: DistancePredictions,
    /// The lowest upper bounds of live candidates, in the order of their distances.
    upper_bounds: BinaryHeap<Candidate>,
    /// The selected nodes, with their indexes among the candidates and their exact distances.
    pub(super) nodes: Vec<u32>,
    selected_indexes: Vec<usize>,
    pub(super) distances: Vec<f32>,
    excluded_indexes: Vec<usize>,
    /// The results hold only if they are nearer than this bound of the nodes that are no candidates.
    pub(super) unlisted_bound: Option<f32>,
}

impl Ranking {
    /// Returns the nodes whose exact distances `rank_selected` needs.
    pub fn get_selected_nodes(&self) -> impl ExactSizeIterator<Item = SlotIndex> {
        self.nodes.iter().copied().map(SlotIndex)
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
        self.result_count = result_count;
        // About this many states are read below.
        for candidate in candidates.iter().take(result_count.saturating_mul(3)) {
            probe.rows.prefetch_state(candidate.get_node());
        }
        self.nodes.clear();
        (self.nodes).extend(candidates.iter().map(|candidate| candidate.get_node()));
        let estimates = candidates.iter().map(|candidate| candidate.get_distance());
        probe.predict_distances(&self.nodes, estimates, &mut self.predictions);
        let result_bound = self.compute_result_bound(candidates, probe);
        (
            self.has_unlisted_nodes,
            self.is_truncated,
            self.unlisted_bound,
        ) = (false, false, None);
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
        2 * beyond_count > tail_length
    }

    /// Like `select_candidates`, with at most `max_count` selected nodes. `is_complete` states that no other
    /// node can be a result. Returns `false` if a longer list would help.
    pub(super) fn select_within_limits(
        &mut self,
        candidates: &[Candidate],
        is_complete: bool,
        result_count: usize,
        (margin, max_count): (f32, usize),
        probe: &CodeProbe<'_>,
    ) -> bool {
        let is_tail_excluded = self.select_candidates(candidates, result_count, margin, probe);
        self.has_unlisted_nodes = !is_complete;
        let is_over_budget = self.nodes.len() > max_count;
        if is_over_budget {
            let (indexes, predictions) = (&mut self.selected_indexes, &self.predictions);
            indexes.sort_unstable_by_key(|&index| {
                Candidate::new(index as u32, predictions.compute_bound(index, -TAIL_MARGIN))
            });
            self.excluded_indexes.extend(indexes.drain(max_count..));
            self.nodes.clear();
            (self.nodes).extend(indexes.iter().map(|&index| candidates[index].get_node()));
        }
        self.is_truncated = is_over_budget || !(is_tail_excluded || is_complete);
        is_tail_excluded || is_complete || is_over_budget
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
        self.collect_neighbors(self.result_count);
        let Some(last) = self.neighbors.get(self.result_count - 1) else {
            return !self.has_unlisted_nodes;
        };
        // If the estimates are noise, the results are spread evenly, also over the nodes after the cut.
        let later_distances = self.distances[self.distances.len() / 2..].iter();
        let later_count = later_distances
            .filter(|&&distance| self.is_truncated && distance < last.distance)
            .count();
        let max_missed_count = MAX_MISSED_FRACTIONS[usize::from(self.is_truncated)]
            * self.result_count.max(MIN_SELECTED_COUNT) as f32;
        (self.unlisted_bound).is_none_or(|bound| last.distance < bound)
            && self
                .estimate_missed_count(last.distance)
                .max(later_count as f32)
                <= max_missed_count
    }

    /// Returns the expected number of unmeasured nodes that are nearer than `bound`, if their errors are
    /// distributed like the observed ones.
    fn estimate_missed_count(&self, bound: f32) -> f32 {
        let DistancePredictions {
            means, deviations, ..
        } = &self.predictions;
        let standardize_error = |index: usize, distance: f32| {
            (distance - means[index]) / deviations[index].max(f32::MIN_POSITIVE)
        };
        let errors = (self.selected_indexes.iter().zip(&self.distances))
            .map(|(&index, &distance)| standardize_error(index, distance));
        let error_count = self.distances.len() as f32;
        let mean = errors.clone().sum::<f32>() / error_count;
        let square_sum: f32 = errors.map(|error| (error - mean) * (error - mean)).sum();
        let inverse_deviation = (error_count / square_sum).sqrt();
        // Equal codes do not prove equal vectors, but many equal distances for one code suggest them.
        let last_pairs = (self.selected_indexes.iter().zip(&self.distances).rev())
            .map(|(&index, &distance)| (means[index], distance));
        let tied_mean = (last_pairs.clone().next())
            .filter(|&last| last_pairs.take(TAIL_LENGTH).all(|pair| pair == last))
            .map(|(mean, _)| mean);
        let compute_probability = |index: usize| match Some(means[index]) == tied_mean {
            true => 0.0,
            false => approximate_normal_tail(
                (mean - standardize_error(index, bound)) * inverse_deviation,
            ),
        };
        let tail = means.len().saturating_sub(TAIL_LENGTH)..means.len();
        // The last candidates stand for as many unlisted nodes as there are candidates.
        let unlisted_count = match self.has_unlisted_nodes {
            true => tail.map(compute_probability).sum::<f32>() * (means.len() / TAIL_LENGTH) as f32,
            false => 0.0,
        };
        unlisted_count
            + self
                .excluded_indexes
                .iter()
                .copied()
                .map(compute_probability)
                .sum::<f32>()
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
        self.collect_neighbors(result_count);
    }

    /// Makes `neighbors` of the nearest `result_count` of `nodes`.
    fn collect_neighbors(&mut self, result_count: usize) {
        let create_neighbor = |(&node, &distance)| Neighbor {
            node: SlotIndex(node),
            distance,
        };
        let neighbors = &mut self.neighbors;
        neighbors.clear();
        let nodes = self.nodes.iter();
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

/// Returns the probability that a standard normal variable exceeds `value`, within 0.02 if `value` is
/// positive, and 1 for NaN.
pub(crate) fn approximate_normal_tail(value: f32) -> f32 {
    let base = (1.0 - value / 4.0).clamp(0.0, 2.0);
    (0.5 * (base * base) * (base * base)).min(1.0)
}

/// Returns the natural logarithm of `value` within 0.06, or 0 if `value` is below 1. Unlike `ln`, it
/// gives the same bits on every platform.
pub(super) fn approximate_logarithm(value: f32) -> f32 {
    let bits = value.max(1.0).to_bits() - 1.0_f32.to_bits();
    bits as f32 * (std::f32::consts::LN_2 / (1 << (f32::MANTISSA_DIGITS - 1)) as f32)
}
