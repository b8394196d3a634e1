//! Chooses the entry points: a uniform sample of the live nodes, which follows drift, and under an
//! inner product also the norm points.
//!
//! A long vector is a result for queries far from its own direction, so no choice of links between
//! near nodes leads all of those queries to it. The same holds for a vector at the center of the data,
//! so the sample includes one if there is any.

use super::audit::Finding;
use super::batch::{Endpoint, GraphBatch};
use super::norm_points::choose_norm_points;
use crate::graph::{SAMPLED_POINT_COUNT, View};
use crate::rows::mix_bits;
use vecgraft_distance::{CodeLine, CodeQuery, Measure};
use vecgraft_model::SlotIndex;

/// Random slots that are tried for each entry point that deletes have removed from the sample.
const ATTEMPTS_PER_MISSING_POINT: usize = 16;
/// A vector is central if its squared distance from the center is below this fraction of each sampled
/// point's. None is if some of those are below this fraction of their median, as in few dimensions.
const CENTRAL_FRACTION: f32 = 0.5;

/// Returns the new entry points, or `None` if they do not change.
pub fn plan_entry_points(batch: &GraphBatch<'_>, findings: &[Finding]) -> Option<Vec<u32>> {
    let mut points = Vec::new();
    let kept_count = batch.view.header.counts.live_count as usize - batch.deleted_nodes.len();
    if !batch.is_reset {
        let old_points = batch.view.get_sampled_points().iter();
        points.extend(old_points.filter_map(|&node| find_replacement(batch, node)));
        refill_sample(batch, kept_count.min(SAMPLED_POINT_COUNT), &mut points);
    }
    let salt = batch.base.get_rows_digest();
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
    if points.len() == SAMPLED_POINT_COUNT {
        points.extend(choose_norm_points(batch, findings, &points));
    }
    (*points != *batch.view.entry_points).then_some(points)
}

/// Returns `node` if it stays live, or else the next such node on the ring. The walk ends without a
/// result at another entry point, so all walks together pass each node at most once.
fn find_replacement(batch: &GraphBatch<'_>, mut node: u32) -> Option<u32> {
    while !batch.is_linkable(node) {
        node = batch.base.get_ring_link(node)?;
        if batch.view.get_sampled_points().contains(&node) {
            return None;
        }
    }
    Some(node)
}

/// Adds random live nodes to `points`, up to `max_count` in all.
fn refill_sample(batch: &GraphBatch<'_>, max_count: usize, points: &mut Vec<u32>) {
    let (slot_count, salt) = (
        batch.view.header.counts.slot_count,
        batch.base.get_rows_digest(),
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
pub fn list_central_nodes(view: &View, nodes: &[SlotIndex]) -> Vec<u32> {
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
fn choose_central_point(
    batch: &GraphBatch<'_>,
    findings: &[Finding],
    points: &[u32],
) -> Option<u32> {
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
    .flat_map(|node| batch.base.list_neighbors(node));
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
