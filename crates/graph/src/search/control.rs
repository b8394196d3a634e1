//! Checks a traversal against the sampled entry points, which stand for the nodes that it has not seen.
//!
//! Links and codes follow the distances between stored vectors. A query can weight the elements
//! differently, for example by being zero in the dominant ones. A traversal then converges as usual,
//! but on arbitrary nodes. `journal/bug-unevenly-scaled-vectors.md` has the measurements behind the
//! constants.

use super::SearchQuery;
use super::beam::Candidate;
use super::probe::{CodeProbe, ExactProbe, Probe};
use crate::graph::View;
use vecgraft_distance::DistancePredictions;

/// With fewer control nodes the codes exclude about 98% of all nodes, and no further vector is read.
const MIN_CONTROL_COUNT: usize = 5;
/// The codes are blind to a query if the errors of the control nodes have more than this share of
/// the variance of all sampled distances.
const MAX_SAMPLE_VARIANCE_SHARE: f64 = 0.25;
/// They cannot order the control nodes if those are at least this many, and their errors have more
/// than this share of the variance of their own distances.
const MIN_ORDERED_COUNT: usize = 16;
const MAX_CONTROL_VARIANCE_SHARE: f64 = 0.7;
/// Arbitrary nodes are about equally far from the query, so the slack widens a beam of them. One
/// below this multiple of its least width is not checked.
const MIN_CHECKED_WIDENING: usize = 4;
/// Coverage is checked up to this fraction of the way from the last result to the last candidate.
/// Beyond it, many equal vectors can have filled the beam.
const COVERED_FRACTION: f32 = 0.9;
/// A traversal is incomplete if the sample has more points within that distance than the first
/// value, plus the second times the number that the candidates explain.
const CHANCE_POINT_COUNT: f32 = 4.0;
const MAX_POINT_COUNT_RATIO: f32 = 2.0;

/// The *control nodes* of a traversal on codes: the sampled points whose lower bounds reach the
/// results. An ordinary query has hardly any.
#[derive(Default)]
pub(super) struct ControlSample {
    /// All sampled points, or none if too few control nodes lie beyond the candidates.
    pub nodes: Vec<u32>,
    /// The indexes of the control nodes among the sampled points.
    indexes: Vec<usize>,
    /// Estimated or exact, for each sampled point.
    distances: Vec<f32>,
    predictions: DistancePredictions,
}

impl ControlSample {
    /// `max_estimate` is that of the last candidate.
    pub fn select_nodes(
        &mut self,
        probe: &mut CodeProbe<'_>,
        sample: &[u32],
        max_estimate: f32,
        result_bound: f32,
    ) {
        self.predict_distances(probe, sample);
        self.list_control_nodes(result_bound);
        let unseen_indexes =
            (self.indexes.iter()).filter(|&&index| self.distances[index] > max_estimate);
        self.nodes.clear();
        if unseen_indexes.count() >= MIN_CONTROL_COUNT {
            self.nodes.extend(sample);
        }
    }

    pub fn predict_distances(&mut self, probe: &mut CodeProbe<'_>, sample: &[u32]) {
        probe.measure_nodes(sample, &mut self.distances);
        probe.predict_distances(
            sample,
            self.distances.iter().copied(),
            &mut self.predictions,
        );
    }

    fn list_control_nodes(&mut self, result_bound: f32) {
        let lower_bounds = &self.predictions.lower_bounds;
        self.indexes.clear();
        (self.indexes)
            .extend((0..lower_bounds.len()).filter(|&index| lower_bounds[index] < result_bound));
    }

    /// Returns whether the exact `distances` of `nodes` confirm the order of the estimates.
    pub fn check_distances(&self, distances: &[f32]) -> bool {
        if self.nodes.is_empty() {
            return true;
        }
        let control_variance = compute_variance(self.indexes.iter().map(|&index| distances[index]));
        let is_unordered = self.indexes.len() >= MIN_ORDERED_COUNT
            && self.compute_error_variance(distances)
                > MAX_CONTROL_VARIANCE_SHARE * control_variance;
        !is_unordered && !self.is_blind(distances)
    }

    /// Returns whether the codes are blind to the query. It then depends on what hardly affects the
    /// distances between stored vectors, so a traversal by exact distances would not help either.
    ///
    /// `sample` must be that of the last predictions. Blind codes can give any `result_bound`, so the
    /// nearest sampled point replaces it.
    pub fn detect_blindness(&mut self, probe: &mut ExactProbe<'_>, sample: &[u32]) -> bool {
        probe.measure_nodes(sample, &mut self.distances);
        self.list_control_nodes(self.distances.iter().copied().fold(f32::INFINITY, f32::min));
        self.indexes.len() >= MIN_CONTROL_COUNT && self.is_blind(&self.distances)
    }

    fn is_blind(&self, distances: &[f32]) -> bool {
        self.compute_error_variance(distances)
            > MAX_SAMPLE_VARIANCE_SHARE * compute_variance(distances.iter().copied())
    }

    fn compute_error_variance(&self, distances: &[f32]) -> f64 {
        let compute_error = |&index: &usize| distances[index] - self.predictions.means[index];
        compute_variance(self.indexes.iter().map(compute_error))
    }
}

fn compute_variance(values: impl ExactSizeIterator<Item = f32> + Clone) -> f64 {
    let (count, values) = (values.len() as f64, values.map(f64::from));
    let mean = values.clone().sum::<f64>() / count;
    (values.map(|value| (value - mean) * (value - mean))).sum::<f64>() / count
}

/// Returns whether the sorted `candidates` of a traversal are most of the nodes that are as near,
/// judging by the share of the sampled points that is. Otherwise a scan must replace the traversal.
///
/// That test is too weak if the traversal has measured a large part of the nodes, so it fails if
/// `is_scan_cheaper`.
pub(super) fn check_coverage(
    probe: &mut impl Probe,
    (candidates, is_scan_cheaper): (&[Candidate], bool),
    query: SearchQuery<'_>,
    view: &View,
    distances: &mut Vec<f32>,
) -> bool {
    if candidates.len() / MIN_CHECKED_WIDENING < query.get_beam_width() {
        return true;
    }
    if is_scan_cheaper {
        return false;
    }
    let (sample, live_count) = (view.get_sampled_points(), view.header.counts.live_count);
    let Some((result, last)) = candidates
        .get(query.result_count - 1)
        .zip(candidates.last())
    else {
        return true;
    };
    let result_distance = result.get_distance();
    let bound = result_distance + COVERED_FRACTION * (last.get_distance() - result_distance);
    probe.measure_nodes(sample, distances);
    // A candidate's distance lacks a bit, which must not make its ties seem nearer.
    let is_within = |candidate: &Candidate| candidate.get_distance() < bound;
    let point_count = (distances.iter())
        .filter(|&&distance| is_within(&Candidate::new(0, distance)))
        .count();
    let expected_count =
        candidates.partition_point(is_within) as f32 * sample.len() as f32 / live_count as f32;
    point_count as f32 <= CHANCE_POINT_COUNT + MAX_POINT_COUNT_RATIO * expected_count
}
