//! The probe of an escalation: it measures codes, and reads the full vector of each node that can be
//! a result by the errors observed for this query.
//!
//! A code has only the norm of its residual. The cosine between that and the query's residual is near
//! 0 for a query from another model, and up to 1 within a minority that the basis misses. The probe
//! learns its mean and its maximum from the exact distances. So it reads a few percent of the vectors
//! in the first case, and all of the minority's in the second.

use super::frontier::list_set_bits;
use super::probe::{CodeProbe, ExactProbe, Probe};
use super::scan::measure_in_blocks;
use super::task::Results;
use vecgraft_distance::{DistancePredictions, find_values_below};
use vecgraft_model::cancellation::check_cancellation;

/// The quantization noise of an unread node may be this many standard deviations.
const NOISE_MARGIN: f32 = 3.0;
/// Nodes of a scan whose full vectors are read in one round. The count doubles from the first to the most,
/// because each round can be a round trip to a holder or a disk.
const FIRST_SCAN_STEP_NODE_COUNT: usize = 4096;
const MAX_SCAN_STEP_NODE_COUNT: usize = 32_768;

/// The scratch memory of a [`RefiningProbe`].
#[derive(Default)]
pub(super) struct RefiningBuffers {
    predictions: DistancePredictions,
    /// The nodes whose vectors are read, with their indexes in `predictions` and their distances.
    nodes: Vec<u32>,
    indexes: Vec<usize>,
    distances: Vec<f32>,
}

/// The observed cosines between the query's residual and those of nodes.
#[derive(Default)]
struct ResidualCosines {
    maximum: f32,
    weighted_sum: f32,
    weight_sum: f32,
}

impl ResidualCosines {
    fn add_distance(&mut self, predictions: &DistancePredictions, index: usize, distance: f32) {
        let range = predictions.residual_ranges[index];
        let cosine = (predictions.orthogonal_distances[index] - distance) / range;
        let noise = predictions.noise_deviations[index] / range;
        if cosine.is_finite() && noise.is_finite() {
            let weight = 1.0 / (1.0 + noise * noise);
            self.maximum = self.maximum.max(cosine - noise);
            self.weighted_sum += weight * cosine;
            self.weight_sum += weight;
        }
    }

    /// Returns the expected cosine of an unread node, and the largest that it may have.
    fn get_range(&self) -> (f32, f32) {
        if self.weight_sum == 0.0 {
            return (0.0, 1.0);
        }
        let max_cosine = self.maximum.min(1.0);
        (
            (self.weighted_sum / self.weight_sum).clamp(0.0, max_cosine),
            max_cosine,
        )
    }
}

pub(super) struct RefiningProbe<'a> {
    /// `None` if the field has no codes. Every vector is then read, and none counts for the budget.
    code_probe: Option<CodeProbe<'a>>,
    exact_probe: ExactProbe<'a>,
    /// The nearest of the nodes whose vectors have been read.
    results: Results<'a>,
    cosines: ResidualCosines,
    /// The most by which an estimate has exceeded the least distance that its node can have.
    max_overestimate: f32,
    remaining_vector_count: usize,
    buffers: &'a mut RefiningBuffers,
    /// Whether a node whose vector is not read counts as infinitely far.
    pub omits_unread_nodes: bool,
}

impl<'a> RefiningProbe<'a> {
    pub fn new(
        code_probe: Option<CodeProbe<'a>>,
        exact_probe: ExactProbe<'a>,
        results: Results<'a>,
        buffers: &'a mut RefiningBuffers,
    ) -> Self {
        Self {
            code_probe,
            exact_probe,
            remaining_vector_count: results.task.query.get_escalation_vector_budget(),
            results,
            max_overestimate: f32::MIN,
            cosines: ResidualCosines::default(),
            buffers,
            omits_unread_nodes: false,
        }
    }

    /// Learns from the exact `distances` of `nodes`.
    pub fn observe_distances(&mut self, nodes: &[u32], distances: &[f32]) {
        if let Some(probe) = &mut self.code_probe {
            let buffers = &mut *self.buffers;
            probe.measure_nodes(nodes, &mut buffers.distances);
            let estimates = buffers.distances.iter().copied();
            probe.predict_distances(nodes, estimates, &mut buffers.predictions);
            for (index, &distance) in distances.iter().enumerate() {
                (self.cosines).add_distance(&buffers.predictions, index, distance);
            }
        }
    }

    /// Measures `all_nodes` with a new budget. It predicts only those whose estimates are near enough by
    /// the errors of the nodes measured so far and of the entry points.
    pub fn scan_nodes(&mut self, mut all_nodes: impl Iterator<Item = u32>) {
        let task = self.results.task;
        self.remaining_vector_count = task.query.get_escalation_vector_budget();
        let (mut nodes, mut distances) = (Vec::new(), Vec::new());
        let mut near_nodes = task.view.entry_points.to_vec();
        let mut step_node_count = FIRST_SCAN_STEP_NODE_COUNT;
        loop {
            self.measure_nodes(&near_nodes, &mut distances);
            nodes.clear();
            nodes.extend(all_nodes.by_ref().take(step_node_count));
            step_node_count = (2 * step_node_count).min(MAX_SCAN_STEP_NODE_COUNT);
            if nodes.is_empty() || self.is_exhausted() || check_cancellation().is_err() {
                return;
            }
            let Some(probe) = &mut self.code_probe else {
                std::mem::swap(&mut nodes, &mut near_nodes);
                continue;
            };
            let max_estimate = (self.results.get_bound() + self.max_overestimate).next_up();
            near_nodes.clear();
            measure_in_blocks(
                probe,
                &nodes,
                &mut distances,
                #[inline(always)]
                |block, estimates| {
                    let indexes = list_set_bits(find_values_below(estimates, max_estimate));
                    near_nodes.extend(indexes.map(|index| block[index]));
                },
            );
        }
    }

    /// Returns whether it can read no further vector.
    pub fn is_exhausted(&self) -> bool {
        self.remaining_vector_count == 0
    }
}

impl Probe for RefiningProbe<'_> {
    /// An exhausted probe accepts no node, which ends a traversal.
    fn get_node_limit(&self) -> u32 {
        match &self.code_probe {
            _ if self.is_exhausted() => 0,
            Some(probe) => probe.get_node_limit(),
            None => self.exact_probe.get_node_limit(),
        }
    }

    fn prefetch_node(&self, node: u32) {
        self.prefetch_nodes(&[node]);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, nodes: &[u32]) {
        match &self.code_probe {
            Some(probe) => probe.prefetch_nodes(nodes),
            None => self.exact_probe.prefetch_nodes(nodes),
        }
    }

    #[inline(always)]
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        if let Some(probe) = &mut self.code_probe {
            let RefiningBuffers {
                predictions,
                nodes: read_nodes,
                indexes,
                distances: exact_distances,
            } = &mut *self.buffers;
            probe.measure_nodes(nodes, distances);
            probe.predict_distances(nodes, distances.iter().copied(), predictions);
            let (mean_cosine, max_cosine) = self.cosines.get_range();
            let bound = self.results.get_bound();
            // Long vectors with one dominant element share their noise, so the usual margin would
            // lose all of them together. They get the margin of a lower bound.
            let has_bands = !self.results.task.bands.is_empty();
            indexes.clear();
            for (index, distance) in distances.iter_mut().enumerate() {
                let orthogonal_distance = predictions.orthogonal_distances[index];
                let range = predictions.residual_ranges[index];
                let least_distance = match has_bands {
                    true => predictions.lower_bounds[index] + (1.0 - max_cosine) * range,
                    false => {
                        let noise = NOISE_MARGIN * predictions.noise_deviations[index];
                        orthogonal_distance - max_cosine * range - noise
                    }
                };
                self.max_overestimate = self.max_overestimate.max(*distance - least_distance);
                *distance = orthogonal_distance - mean_cosine * range;
                if least_distance <= bound || least_distance.is_nan() {
                    indexes.push(index);
                }
            }
            if self.omits_unread_nodes {
                distances.fill(f32::INFINITY);
            }
            indexes.truncate(self.remaining_vector_count);
            if indexes.is_empty() {
                return;
            }
            self.remaining_vector_count -= indexes.len();
            read_nodes.clear();
            read_nodes.extend(indexes.iter().map(|&index| nodes[index]));
            self.exact_probe.measure_nodes(read_nodes, exact_distances);
            for (&index, &distance) in indexes.iter().zip(&*exact_distances) {
                self.cosines.add_distance(predictions, index, distance);
                distances[index] = distance;
            }
            (self.results).add_nodes(
                read_nodes
                    .iter()
                    .copied()
                    .zip(exact_distances.iter().copied()),
            );
        } else {
            self.exact_probe.measure_nodes(nodes, distances);
            (self.results).add_nodes(nodes.iter().copied().zip(distances.iter().copied()));
        }
        if self.exact_probe.vectors.has_failed() {
            self.remaining_vector_count = 0;
        }
    }
}
