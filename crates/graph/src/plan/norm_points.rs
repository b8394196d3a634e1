//! Chooses the *norm points* of an inner-product field: the entry points that follow the uniform
//! sample. They are the longest vectors, and a sample of each range of norms that the uniform one
//! covers poorly. So each norm band has entry points, however few vectors it holds.

use super::audit::Finding;
use super::batch::GraphBatch;
use crate::graph::View;
use crate::norm_bands::{BAND_SAMPLE_COUNT, compute_norm, compute_sample_rank, read_norms};
use crate::{Graph, VectorSource};
use hashbrown::HashSet;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use vecgraft_model::{Metric, VectorFormat};

const LONG_POINT_COUNT: usize = 256;
/// Norms within this factor of the median need no norm point. So normalized vectors, also rounded
/// ones, have none, and their searches do not pay for bands.
const MIN_NORM_RATIO: f32 = 1.05;
/// Only the longest strata are sampled. Adjacent ones cover a factor of 65,536.
const MAX_STRATUM_COUNT: usize = 32;

/// Returns the exponent of the squared norm, shifted so that a norm of 1 is inside its stratum.
fn compute_stratum(norm: f32) -> u32 {
    (norm * norm * std::f32::consts::SQRT_2).to_bits() >> (f32::MANTISSA_DIGITS - 1)
}

/// Tells whether a vector can become a norm point.
pub struct NormPointTest {
    format: VectorFormat,
    median_norm: f32,
    /// A longer vector is among the longest.
    min_long_norm: f32,
    /// The sample ranks of the norm points of each stratum, in ascending order.
    strata: BTreeMap<u32, Vec<u64>>,
    min_stratum: u32,
}

impl NormPointTest {
    /// Returns `None` if the graph has no norm points.
    pub fn new(graph: &Graph, view: &View, vectors: &dyn VectorSource) -> Option<Self> {
        if graph.config.metric != Metric::InnerProduct {
            return None;
        }
        let format = graph.config.format;
        let bands = graph.load_norm_bands(view, None, vectors);
        let (sampled_norms, point_norms) = bands.norms.split_at(view.get_sampled_points().len());
        let mut strata = BTreeMap::<u32, Vec<u64>>::new();
        for (&norm, &node) in point_norms.iter().zip(view.get_norm_points()) {
            strata
                .entry(compute_stratum(norm))
                .or_default()
                .push(compute_sample_rank(node));
        }
        (strata.values_mut()).for_each(|stratum| stratum.sort_unstable());
        let median_norm = find_largest(sampled_norms, sampled_norms.len() / 2)?;
        let shortest_long_norm = find_largest(point_norms, LONG_POINT_COUNT - 1);
        Some(Self {
            format,
            median_norm,
            min_long_norm: (MIN_NORM_RATIO * median_norm).max(shortest_long_norm.unwrap_or(0.0)),
            min_stratum: strata
                .keys()
                .nth_back(MAX_STRATUM_COUNT - 1)
                .copied()
                .unwrap_or(1)
                .max(1),
            strata,
        })
    }

    pub fn is_candidate(&self, node: u32, vector: &[u8]) -> bool {
        let norm = compute_norm(self.format, vector);
        let stratum = self.strata.get(&compute_stratum(norm));
        let max_rank = stratum.and_then(|stratum| stratum.get(BAND_SAMPLE_COUNT - 1));
        norm > self.min_long_norm
            || self.needs_sample(norm)
                && max_rank.is_none_or(|&rank| compute_sample_rank(node) < rank)
    }

    /// A zero vector, which is in stratum 0, never does.
    fn needs_sample(&self, norm: f32) -> bool {
        let stratum = compute_stratum(norm);
        (norm / self.median_norm).max(self.median_norm / norm) > MIN_NORM_RATIO
            && stratum >= self.min_stratum
    }
}

/// Returns the norm points to follow the new `sampled_points`.
pub fn choose_norm_points(
    batch: &GraphBatch<'_>,
    findings: &[Finding],
    sampled_points: &[u32],
) -> Vec<u32> {
    let (view, format) = (batch.view, batch.graph.config.format);
    let Some(test) = NormPointTest::new(batch.graph, view, batch.vectors) else {
        return Vec::new();
    };
    let mut stored_nodes = Vec::from_iter(findings.iter().filter_map(|finding| match finding {
        Finding::NormPoint(node) => Some(*node),
        _ => None,
    }));
    // Links are chosen so that the neighbors of a vector have similar norms.
    for node in (view.get_norm_points().iter()).filter(|&node| batch.deleted_nodes.contains(node)) {
        stored_nodes.extend(batch.base.list_neighbors(*node).chain([*node]));
    }
    let mut candidates: Vec<(f32, u32)> = (batch.inserts.iter())
        .filter(|(node, vector)| test.is_candidate(node.0, vector))
        .map(|(node, vector)| (compute_norm(format, vector), node.0))
        .collect();
    if candidates.len() + stored_nodes.len() == 0 && sampled_points == view.get_sampled_points() {
        return view.get_norm_points().to_vec();
    }
    stored_nodes.retain(|&node| batch.is_linkable(node));
    candidates.extend(
        read_norms(format, &stored_nodes, batch.vectors)
            .into_iter()
            .zip(stored_nodes),
    );
    let bands = batch.graph.load_norm_bands(view, None, batch.vectors);
    let old_points = bands
        .norms
        .iter()
        .copied()
        .zip(view.entry_points.iter().copied());
    candidates.extend(old_points.filter(|&(_, node)| batch.is_linkable(node)));
    let mut known_nodes: HashSet<u32> = sampled_points.iter().copied().collect();
    candidates.retain(|&(_, node)| known_nodes.insert(node));

    candidates.sort_by_key(|&(norm, node)| (Reverse(norm.to_bits()), compute_sample_rank(node)));
    let long_points = (candidates.iter().take(LONG_POINT_COUNT))
        .filter(|(norm, _)| *norm > MIN_NORM_RATIO * test.median_norm);
    let mut points = Vec::from_iter(long_points.map(|point| point.1));
    candidates.retain(|&(norm, _)| test.needs_sample(norm));
    candidates
        .sort_by_key(|&(norm, node)| (Reverse(compute_stratum(norm)), compute_sample_rank(node)));
    let strata =
        candidates.chunk_by(|left, right| compute_stratum(left.0) == compute_stratum(right.0));
    for stratum in strata.take(MAX_STRATUM_COUNT) {
        points.extend(stratum.iter().take(BAND_SAMPLE_COUNT).map(|point| point.1));
    }
    points.sort_unstable();
    points.dedup();
    points
}

/// Returns the value that has `rank` values before it in descending order.
fn find_largest(values: &[f32], rank: usize) -> Option<f32> {
    let mut values = values.to_vec();
    (rank < values.len()).then(|| {
        *values
            .select_nth_unstable_by(rank, |left, right| right.total_cmp(left))
            .1
    })
}
