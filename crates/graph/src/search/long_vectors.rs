//! Searches among the long vectors of an inner-product field, with a beam of their own.
//!
//! The links to a long vector come from other long ones. Most of those are worse for the query than
//! the ordinary vectors near it, so in a common beam they would never be expanded.

use super::beam::BeamLimits;
use super::probe::{CodeProbe, Probe};
use super::traversal::Traversal;
use crate::graph::{NORM_SAMPLE_COUNT, View};

/// The beam has one node for this many of the search's.
const WIDTH_DIVISOR: usize = 2;

/// Measures a node that is not long as infinitely far.
struct LongProbe<'a, 'b> {
    inner: &'a mut CodeProbe<'b>,
    /// A node is long if the least distance that its norm allows is below this value.
    least_distance_bound: f32,
}

impl Probe for LongProbe<'_, '_> {
    #[inline(always)]
    fn get_node_limit(&self) -> u32 {
        self.inner.get_node_limit()
    }

    #[inline(always)]
    fn prefetch_node(&self, node: u32) {
        self.inner.prefetch_node(node);
    }

    #[inline(always)]
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        self.inner.measure_nodes(nodes, distances);
        for (distance, &node) in distances.iter_mut().zip(nodes) {
            if self.inner.compute_least_distance(node) > self.least_distance_bound {
                *distance = f32::INFINITY;
            }
        }
    }
}

#[derive(Default)]
pub struct LongVectorSearch {
    pub traversal: Traversal,
    nodes: Vec<u32>,
}

impl LongVectorSearch {
    /// Returns the long points, and the best long vectors for a search with a beam of `search_width`.
    pub fn find_nodes(
        &mut self,
        probe: &mut CodeProbe<'_>,
        view: &View,
        search_width: usize,
    ) -> &[u32] {
        let (rows, long_points) = (probe.rows, view.get_long_points());
        let Some(&shortest_point) = long_points.first() else {
            return &[];
        };
        // Long points exist only beside a full sample.
        let mut sample: [f32; NORM_SAMPLE_COUNT] =
            std::array::from_fn(|index| probe.compute_least_distance(view.entry_points[index]));
        sample.sort_by(f32::total_cmp);
        // Half way from a typical norm to that of the long points, which are only the longest.
        let least_distance_bound =
            sample[NORM_SAMPLE_COUNT / 2].midpoint(probe.compute_least_distance(shortest_point));
        let long_probe = &mut LongProbe {
            inner: probe,
            least_distance_bound,
        };
        let traversal = &mut self.traversal;
        let limits = BeamLimits::from_width(search_width / WIDTH_DIVISOR);
        // A run without seeds, so that every long point can enter the beam.
        traversal.beam.reset_limits(limits);
        traversal.traverse_links(long_probe, rows, limits, None);
        traversal.resume_from_entry_points(long_probe, rows, long_points, None);
        self.nodes.clear();
        (self.nodes).extend(
            traversal
                .beam
                .get_candidates()
                .iter()
                .map(|node| node.get_node()),
        );
        // Codes measure a norm from the center of the data, so they can take a long point for short.
        self.nodes.extend(long_points);
        &self.nodes
    }
}
