//! Checks a traversal against the sampled entry points, which stand for the nodes that it has not seen.
//!
//! Links and codes follow the distances between stored vectors. A query can weight the elements
//! differently, for example by being zero in the dominant ones. A traversal then converges as usual,
//! but on arbitrary nodes. `journal/bug-unevenly-scaled-vectors.md` has the measurements behind the
//! constants.

use super::beam::Candidate;
use super::hubs::find_median;
use super::probe::{CodeProbe, CodeScratch, ExactProbe, Probe};
use super::{Neighbor, SearchQuery};
use crate::graph::{NORM_SAMPLE_COUNT, View};
use crate::rows::mix_bits;
use vecgraft_distance::{CodeQuery, DistancePredictions, Measure};

/// With fewer control nodes the codes exclude about 98% of all nodes, and no further vector is read.
const MIN_CONTROL_COUNT: usize = 5;
/// The codes are blind to a query if the errors of the control nodes have more than this share of
/// the variance of all sampled distances.
const MAX_SAMPLE_VARIANCE_SHARE: f64 = 0.25;
/// They cannot order the control nodes if those are at least this many, and their errors have more
/// than this share of the variance of their own distances.
const MIN_ORDERED_COUNT: usize = 16;
const MAX_CONTROL_VARIANCE_SHARE: f64 = 0.7;
/// A vector is long at this multiple of the typical norm, or of a result's. Long vectors are far apart
/// at this multiple of the distance between the others.
const LONG_NORM_RATIO: f32 = 3.0;
/// A query ignores what separates long vectors if their products differ by less than the first multiple
/// of the others' difference, and by less than the second per unit of their distance.
const MAX_IGNORED_PRODUCT_RATIO: f32 = 2.5;
const MAX_IGNORED_SLOPE_RATIO: f32 = 1.0 / 6.0;
/// The vectors of each kind that are read for that comparison.
const MIN_COMPARED_COUNT: usize = 16;
const MAX_COMPARED_COUNT: usize = 48;
/// Long points lie near the query if one in this many is nearer than the sampled point at this rank.
/// By chance one in 28 is.
const LONG_POINTS_PER_NEAR_POINT: usize = 11;
const NEAR_POINT_RANK: usize = 8;
/// The results whose norms are read.
const NORM_RESULT_COUNT: usize = 10;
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

/// Returns whether vectors that are far longer than the others compete with the sorted `results`,
/// although the query ignores the elements that separate them, and so decide their links.
pub(super) fn detect_ignored_long_points(
    probe: &mut ExactProbe<'_>,
    code: &CodeScratch,
    results: &[Neighbor],
    view: &View,
    distances: &mut Vec<f32>,
) -> bool {
    let (sample, long_points) = (view.get_sampled_points(), view.get_long_points());
    let (Some(&shortest_point), Some(last_result)) = (long_points.first(), results.last()) else {
        return false;
    };
    // Long points exist only beside a full sample.
    let mut nodes = sample[..NORM_SAMPLE_COUNT].to_vec();
    nodes.extend((results.iter().take(NORM_RESULT_COUNT)).map(|result| result.node.0));
    let mut norms = estimate_norms(probe, view, &nodes);
    let (sample_norms, result_norms) = norms.split_at_mut(NORM_SAMPLE_COUNT);
    let short_norm = (result_norms.iter().copied()).fold(find_median(sample_norms), f32::min);
    let is_long = |norm: f32| norm > LONG_NORM_RATIO * short_norm;
    let mut partition_by_norm = |nodes: &[u32]| -> (Vec<u32>, Vec<u32>) {
        let mut norms = estimate_norms(probe, view, nodes).into_iter();
        (nodes.iter()).partition(|_| norms.next().is_some_and(is_long))
    };
    // Without codes, the traversal has ranked a group exactly if it consists of entry points.
    let long_nodes = match view.codes {
        Some(_) => partition_by_norm(long_points).0,
        None if partition_by_norm(&[shortest_point]).0.is_empty() => return false,
        None => long_points.to_vec(),
    };
    if long_nodes.len() < MIN_COMPARED_COUNT {
        return false;
    }
    let (long_sample, other_nodes) = partition_by_norm(sample);
    let is_reached = view.codes.is_none() || result_norms.iter().copied().any(is_long);
    if !is_reached && let Some(codes) = &view.codes {
        let mut control = ControlSample::default();
        control.predict_distances(&mut code.create_probe(probe.rows, codes), &long_nodes);
        control.list_control_nodes(last_result.distance);
        if control.indexes.is_empty() {
            return false;
        }
    }
    if !is_separation_ignored(probe, &long_nodes, &other_nodes) {
        return false;
    }
    probe.measure_nodes(&[sample, &long_nodes].concat(), distances);
    let (sample_distances, long_distances) = distances.split_at_mut(sample.len());
    let near_bound = *(sample_distances.select_nth_unstable_by(NEAR_POINT_RANK, f32::total_cmp)).1;
    let count_nearer =
        |bound| (long_distances.iter().filter(|&&distance| distance < bound)).count();
    // A large group holds results without being nearer than the others. Codes are blind to it.
    let min_near_count = match view.codes.is_none() && long_sample.len() >= MIN_CONTROL_COUNT {
        true => 1,
        false => long_nodes.len().div_ceil(LONG_POINTS_PER_NEAR_POINT),
    };
    count_nearer(near_bound) >= min_near_count
        && (is_reached || count_nearer(last_result.distance) > 0)
}

/// Codes measure a norm from the center of the data, and save reading the vector.
fn estimate_norms(probe: &mut ExactProbe<'_>, view: &View, nodes: &[u32]) -> Vec<f32> {
    let Some(codes) = &view.codes else {
        return probe.compute_norms(nodes);
    };
    let measure_code = |code: &_| CodeQuery::compute_center_distance(code, Measure::L2).sqrt();
    Vec::from_iter((nodes.iter()).map(|&node| probe.rows.read_code(codes, node, measure_code)))
}

/// Returns whether `long_nodes` are far apart compared with `other_nodes`, while their products are not.
fn is_separation_ignored(
    probe: &mut ExactProbe<'_>,
    long_nodes: &[u32],
    other_nodes: &[u32],
) -> bool {
    if other_nodes.len() < MIN_COMPARED_COUNT {
        return false;
    }
    let [long, other] = [long_nodes, other_nodes].map(|nodes| {
        let stride = nodes.len().div_ceil(MAX_COMPARED_COUNT);
        let mut nodes = Vec::from_iter(nodes.iter().copied().step_by(stride));
        // Long points are sorted by norm, but the pairs must be arbitrary.
        nodes.sort_by_key(|&node| mix_bits(node.into()));
        let (mut separations, mut differences) = probe.compare_adjacent_nodes(&nodes);
        // The products of a few clusters can be equal by chance. The lower quartile is then the
        // separation within a cluster.
        separations.sort_unstable_by(f32::total_cmp);
        separations.truncate(separations.len() / 2);
        (find_median(&mut separations), find_median(&mut differences))
    });
    let (separation_ratio, product_ratio) = (long.0 / other.0, long.1 / other.1);
    separation_ratio > LONG_NORM_RATIO
        && product_ratio < MAX_IGNORED_PRODUCT_RATIO.min(MAX_IGNORED_SLOPE_RATIO * separation_ratio)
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
