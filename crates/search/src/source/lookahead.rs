//! Asks a holder ahead of a traversal on exact distances, which would otherwise take one round trip
//! for each node that it expands.
//!
//! Invariant: this is only a cache. A wrong guess costs a distance, and never changes an answer.

use hashbrown::HashMap;
use std::collections::BinaryHeap;
use vecgraft_graph::Graph;
use vecgraft_model::SlotIndex;
use vecgraft_state::pin::ReadError;

/// A request is filled up to this many nodes, which take a holder as long as a few round trips.
const MAX_REQUEST_NODE_COUNT: usize = 256;
/// It grows by at most this factor. A traversal on codes asks for few nodes, which links do not predict.
const MAX_GROWTH_FACTOR: usize = 4;
/// Bounds the memory of one search at about 4 MB.
const MAX_CACHED_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Lookahead {
    distances: HashMap<SlotIndex, f32>,
    /// Measured nodes whose neighbors were not requested yet, nearest first.
    frontier: BinaryHeap<(i32, SlotIndex)>,
}

impl Lookahead {
    /// Calls `visit(index, distance)` for each `nodes[index]` in order. It calls `measure` at most
    /// once, which returns the distances of its argument.
    pub fn measure_nodes(
        &mut self,
        graph: Option<&Graph>,
        nodes: &[SlotIndex],
        measure: impl FnOnce(&[SlotIndex]) -> Result<Vec<f32>, ReadError>,
        mut visit: impl FnMut(usize, f32),
    ) -> Result<(), ReadError> {
        if self.distances.len() > MAX_CACHED_COUNT {
            *self = Self::default();
        }
        let mut request = Vec::new();
        nodes
            .iter()
            .for_each(|&node| self.add_if_unknown(node, &mut request));
        if request.is_empty() {
            (nodes.iter().enumerate()).for_each(|(index, node)| visit(index, self.distances[node]));
            return Ok(());
        }
        // More nodes than one has links are a block of a scan, or the seeds of a traversal.
        if let Some(graph) = graph.filter(|graph| nodes.len() <= graph.get_max_link_count()) {
            let node_count = (request.len() * MAX_GROWTH_FACTOR).min(MAX_REQUEST_NODE_COUNT);
            while request.len() < node_count
                && let Some((_, node)) = self.frontier.pop()
            {
                (graph.list_linked_nodes(node))
                    .for_each(|node| self.add_if_unknown(node, &mut request));
            }
        }
        for (&node, distance) in request.iter().zip(measure(&request)?) {
            self.distances.insert(node, distance);
            self.frontier.push((compute_priority(distance), node));
        }
        (nodes.iter().enumerate()).for_each(|(index, node)| visit(index, self.distances[node]));
        Ok(())
    }

    fn add_if_unknown(&mut self, node: SlotIndex, request: &mut Vec<SlotIndex>) {
        self.distances.entry(node).or_insert_with(|| {
            request.push(node);
            f32::INFINITY
        });
    }
}

/// Decreases as `distance` increases.
fn compute_priority(distance: f32) -> i32 {
    let magnitude = distance.abs().to_bits() as i32;
    if distance < 0.0 {
        magnitude
    } else {
        -magnitude
    }
}
