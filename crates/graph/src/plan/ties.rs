//! Gives equal vectors distinct positions, for choosing links only.
//!
//! Equal vectors count as points on a very short line, ordered by node. So they link to each other
//! like any points on a line: with few links, in both directions, and with ordinary repair.

use super::hubs::{Hub, HubProbe};
use crate::search::beam::Candidate;
use crate::search::probe::Probe;

/// The distance between equal vectors in adjacent slots.
const TIE_UNIT: f32 = 1e-37;

#[inline]
pub fn separate_tie(distance: f32, left_node: u32, right_node: u32) -> f32 {
    if distance == 0.0 {
        TIE_UNIT * left_node.abs_diff(right_node) as f32
    } else {
        distance
    }
}

/// Returns whether `separate_tie` can have produced `distance`.
pub fn is_tie(distance: f32) -> bool {
    distance <= TIE_UNIT * u32::MAX as f32
}

/// A probe whose query is the vector of `node`.
pub struct SeparatingProbe<Inner> {
    pub inner: Inner,
    pub node: u32,
}

impl<Inner: HubProbe> HubProbe for SeparatingProbe<Inner> {
    fn load_hub(&self, candidate: Candidate, hub: &mut Hub) {
        let distance = Some(candidate.get_distance()).filter(|&distance| !is_tie(distance));
        let candidate = Candidate::new(candidate.get_node(), distance.unwrap_or(0.0));
        self.inner.load_hub(candidate, hub);
    }

    fn measure_from_hub(&mut self, hub: &mut Hub, nodes: &[u32], distances: &mut Vec<f32>) {
        self.inner.measure_from_hub(hub, nodes, distances);
    }
}

impl<Inner: Probe> Probe for SeparatingProbe<Inner> {
    fn get_node_limit(&self) -> u32 {
        self.inner.get_node_limit()
    }

    fn prefetch_node(&self, node: u32) {
        self.inner.prefetch_node(node);
    }

    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        self.inner.measure_nodes(nodes, distances);
        for (distance, &node) in distances.iter_mut().zip(nodes) {
            *distance = separate_tie(*distance, self.node, node);
        }
    }
}
