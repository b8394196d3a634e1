//! Chooses the entry points: a uniform sample of the live nodes, which follows drift, and under an
//! inner product also the longest vectors, shortest first.
//!
//! A long vector is a result for queries far from its own direction, so no choice of links between
//! near nodes leads all of those queries to it. The same holds for a vector at the center of the data,
//! so the sample includes one if there is any.

use super::audit::Finding;
use super::batch::{Batch, Endpoint};
use crate::graph::{NORM_SAMPLE_COUNT, SAMPLED_POINT_COUNT, View};
use crate::rows::mix_bits;
use crate::{Graph, VectorSource};
use vecgraft_distance::{CodeLine, CodeQuery, Measure, decode_vector};
use vecgraft_model::{Metric, NodeId, VectorFormat};

const LONG_POINT_COUNT: usize = 256;
/// A long vector's squared norm is at least this multiple of the typical one. So normalized vectors,
/// also rounded ones, have no long points, and their searches do not pay for them.
const MIN_SQUARED_NORM_RATIO: f32 = 1.1;
/// Random slots that are tried for each entry point that deletes have removed from the sample.
const ATTEMPTS_PER_MISSING_POINT: usize = 16;
/// A vector is central if its squared distance from the center is below this fraction of each sampled
/// point's. None is if some of those are below this fraction of their median, as in few dimensions.
const CENTRAL_FRACTION: f32 = 0.5;

/// Returns the new entry points, or `None` if they do not change.
pub fn plan_entry_points(batch: &Batch<'_>, findings: &[Finding]) -> Option<Vec<u32>> {
    let mut points = Vec::new();
    let kept_count = batch.view.header.counts.live_count as usize - batch.deleted_nodes.len();
    if !batch.is_reset {
        let old_points = batch.view.get_sampled_points().iter();
        points.extend(old_points.filter_map(|&node| find_replacement(batch, node)));
        refill_sample(batch, kept_count.min(SAMPLED_POINT_COUNT), &mut points);
    }
    let salt = batch.graph.rows.get_digest();
    for (live_count, (node, _)) in (kept_count as u64 + 1..).zip(&batch.inserts) {
        if points.len() < SAMPLED_POINT_COUNT {
            points.push(node.0);
        } else if let Some(point) =
            points.get_mut((mix_bits(salt ^ u64::from(node.0)) % live_count) as usize)
        {
            *point = node.0;
        }
    }
    if points.len() == SAMPLED_POINT_COUNT
        && let Some(node) = choose_central_point(batch, findings, &points)
    {
        points[SAMPLED_POINT_COUNT - 1] = node;
    }
    if batch.graph.config.metric == Metric::InnerProduct {
        points.extend(choose_long_points(batch, findings, &points));
    }
    (*points != *batch.view.entry_points).then_some(points)
}

/// Returns `node` if it stays live, or else the next such node on the ring. The walk ends without a
/// result at another entry point, so all walks together pass each node at most once.
fn find_replacement(batch: &Batch<'_>, mut node: u32) -> Option<u32> {
    while !batch.stays_live(node) {
        node = batch.graph.rows.get_ring_link(node)?;
        if batch.view.get_sampled_points().contains(&node) {
            return None;
        }
    }
    Some(node)
}

/// Adds random live nodes to `points`, up to `max_count` in all.
fn refill_sample(batch: &Batch<'_>, max_count: usize, points: &mut Vec<u32>) {
    let (slot_count, salt) = (
        batch.view.header.counts.slot_count,
        batch.graph.rows.get_digest(),
    );
    for attempt in 0..max_count.saturating_sub(points.len()) * ATTEMPTS_PER_MISSING_POINT {
        let node = (mix_bits(salt ^ attempt as u64) % u64::from(slot_count)) as u32;
        if points.len() < max_count && batch.is_linkable(node) && !points.contains(&node) {
            points.push(node);
        }
    }
}

fn get_center_distance(code: &[CodeLine]) -> f32 {
    CodeQuery::compute_center_distance(code, Measure::L2)
}

/// Returns the center distance below which a vector is central, given those of the sampled points.
fn compute_central_bound(distances: impl Iterator<Item = f32>) -> Option<f32> {
    let mut distances = Vec::from_iter(distances);
    let least_distance = distances.iter().copied().reduce(f32::min)?;
    let median_index = distances.len() / 2;
    let median = *distances
        .select_nth_unstable_by(median_index, f32::total_cmp)
        .1;
    (least_distance > CENTRAL_FRACTION * median).then_some(CENTRAL_FRACTION * least_distance)
}

/// Lists those of `nodes` that are central, unless a sampled point of `view` is.
pub fn list_central_nodes(view: &View, nodes: &[NodeId]) -> Vec<u32> {
    let Some(codes) = &view.codes else {
        return Vec::new();
    };
    let get_distance = |node: &u32| get_center_distance(codes.get_code(*node));
    let bound = compute_central_bound(view.get_sampled_points().iter().map(get_distance));
    // The code table may lack a slot that a concurrent delta adds.
    let nodes =
        (nodes.iter().map(|node| node.0)).filter(|&node| node < view.header.counts.slot_count);
    nodes
        .filter(|node| bound.is_some_and(|bound| get_distance(node) < bound))
        .collect()
}

/// Returns a central node if `points` lack one: an insert, a finding, a former point or its neighbor.
fn choose_central_point(batch: &Batch<'_>, findings: &[Finding], points: &[u32]) -> Option<u32> {
    let codes = batch.view.codes.as_ref()?;
    let inserts = (0..batch.inserts.len() as u32).map(|index| batch.get_insert(index));
    let get_distance = |endpoint| get_center_distance(batch.get_code(codes, endpoint));
    let find_endpoint = |node: u32| match batch.inserted_nodes.contains(&node) {
        true => inserts.clone().find(|insert| insert.node == node),
        false => Some(Endpoint::from_stored(node)),
    };
    let bound = compute_central_bound(
        points
            .iter()
            .filter_map(|&node| find_endpoint(node))
            .map(get_distance),
    )?;
    let old_points = batch.view.get_sampled_points().iter().copied();
    let neighbors = (old_points
        .clone()
        .filter(|node| batch.deleted_nodes.contains(node)))
    .flat_map(|node| batch.graph.rows.list_neighbors(node));
    let found_nodes = findings.iter().filter_map(|finding| match *finding {
        Finding::CentralVector(node) => Some(node),
        _ => None,
    });
    let stored_nodes = old_points.chain(neighbors).chain(found_nodes);
    (stored_nodes
        .filter(|&node| batch.is_linkable(node))
        .map(Endpoint::from_stored))
    .chain(inserts.clone())
    .find(|&endpoint| get_distance(endpoint) < bound)
    .map(|endpoint| endpoint.node)
}

/// Returns the longest of the known vectors that are not among `sampled_points`.
fn choose_long_points(batch: &Batch<'_>, findings: &[Finding], sampled_points: &[u32]) -> Vec<u32> {
    let (view, format) = (batch.view, batch.graph.config.format);
    let test = LongVectorTest::new(batch.graph, view, batch.vectors);
    let mut candidates: Vec<(f32, u32)> = (batch.inserts.iter())
        .filter(|(_, vector)| test.is_long(vector))
        .map(|(node, vector)| (compute_squared_norm(format, vector), node.0))
        .collect();
    let mut stored_nodes: Vec<u32> = (findings.iter())
        .filter_map(|finding| match finding {
            Finding::LongVector(node) => Some(*node),
            _ => None,
        })
        .collect();
    // Links are chosen so that the neighbors of a long vector are long too.
    for node in (view.get_long_points().iter()).filter(|&node| batch.deleted_nodes.contains(node)) {
        stored_nodes.extend(batch.graph.rows.list_neighbors(*node));
    }
    if sampled_points != view.get_sampled_points() {
        stored_nodes.extend(view.get_sampled_points());
    }
    let is_candidate = |node: &u32| batch.is_linkable(*node) && !sampled_points.contains(node);
    stored_nodes.retain(is_candidate);
    if candidates.len() + stored_nodes.len() == 0 {
        return (view.get_long_points().iter().copied())
            .filter(is_candidate)
            .collect();
    }
    stored_nodes.extend(view.get_long_points().iter().copied().filter(is_candidate));
    stored_nodes.sort_unstable();
    stored_nodes.dedup();
    let stored_nodes: Vec<NodeId> = stored_nodes.into_iter().map(NodeId).collect();
    candidates.retain(|(_, node)| !sampled_points.contains(node));
    (batch.vectors).visit_vectors(&stored_nodes, &mut Vec::new(), &mut |index, vector| {
        candidates.push((compute_squared_norm(format, vector), stored_nodes[index].0));
    });
    let min_norm = MIN_SQUARED_NORM_RATIO * find_typical_norm(format, view, batch.vectors);
    candidates.retain(|candidate| candidate.0 > min_norm);
    candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
    let first_index = candidates.len().saturating_sub(LONG_POINT_COUNT);
    (candidates[first_index..].iter())
        .map(|point| point.1)
        .collect()
}

/// Tells whether a vector is long enough to become an entry point.
pub struct LongVectorTest {
    format: VectorFormat,
    /// `None` if the metric ignores the norm or does not favor a large one.
    min_squared_norm: Option<f32>,
}

impl LongVectorTest {
    pub fn new(graph: &Graph, view: &View, vectors: &dyn VectorSource) -> Self {
        let (format, points) = (graph.config.format, view.get_long_points());
        let find_min_norm = || match points.len() < LONG_POINT_COUNT {
            true => MIN_SQUARED_NORM_RATIO * find_typical_norm(format, view, vectors),
            false => compute_squared_norm(
                format,
                vectors.read_vector(NodeId(points[0]), &mut Vec::new()),
            ),
        };
        Self {
            format,
            min_squared_norm: (graph.config.metric == Metric::InnerProduct).then(find_min_norm),
        }
    }

    pub fn is_long(&self, vector: &[u8]) -> bool {
        (self.min_squared_norm).is_some_and(|norm| compute_squared_norm(self.format, vector) > norm)
    }
}

/// Returns the median squared norm of a few sampled points, or 0 without any.
fn find_typical_norm(format: VectorFormat, view: &View, vectors: &dyn VectorSource) -> f32 {
    let points = view.get_sampled_points().iter().take(NORM_SAMPLE_COUNT);
    let nodes: Vec<NodeId> = points.copied().map(NodeId).collect();
    let mut norms = Vec::new();
    vectors.visit_vectors(&nodes, &mut Vec::new(), &mut |_, vector| {
        norms.push(compute_squared_norm(format, vector));
    });
    norms.sort_by(f32::total_cmp);
    norms.get(norms.len() / 2).copied().unwrap_or(0.0)
}

fn compute_squared_norm(format: VectorFormat, vector: &[u8]) -> f32 {
    let mut values = Vec::new();
    decode_vector(format, vector, &mut values);
    values.iter().map(|value| value * value).sum()
}
