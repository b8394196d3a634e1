//! The interface through which a graph reads full-precision vectors.

use vecgraft_distance::ExactQuery;
use vecgraft_model::SlotIndex;

/// Read access to the full-precision vectors of live and dead slots.
pub trait VectorSource: Sync {
    /// Returns the bytes of `node`, borrowed from the source or read into `buffer`. A source that
    /// fails to read records the failure itself and returns any bytes of the right length.
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8];

    /// Returns whether a read has failed, so that the caller will discard a search's results.
    fn has_failed(&self) -> bool {
        false
    }

    /// Announces a `read_vector` call.
    fn prefetch_vector(&self, _node: SlotIndex) {}

    /// Calls `visit(index, vector)` once for each `nodes[index]`, in order. A source on disk
    /// overrides this to overlap the reads.
    fn visit_vectors(
        &self,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, &[u8]),
    ) {
        const PREFETCH_DISTANCE: usize = 8;
        for &node in nodes.iter().take(PREFETCH_DISTANCE) {
            self.prefetch_vector(node);
        }
        for (index, &node) in nodes.iter().enumerate() {
            if let Some(&later_node) = nodes.get(index + PREFETCH_DISTANCE) {
                self.prefetch_vector(later_node);
            }
            visit(index, self.read_vector(node, buffer));
        }
    }

    /// Calls `visit(index, distance)` once for each `nodes[index]`, in order.
    fn measure_vectors(
        &self,
        query: &ExactQuery,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, f32),
    ) {
        self.visit_vectors(nodes, buffer, &mut |index, vector| {
            visit(index, query.compute_distance(vector));
        });
    }
}

/// Returns the vectors of `nodes`, concatenated.
pub fn collect_vectors(vectors: &dyn VectorSource, nodes: &[SlotIndex]) -> Vec<u8> {
    let mut bytes = Vec::new();
    vectors.visit_vectors(nodes, &mut Vec::new(), &mut |_, vector| {
        bytes.extend_from_slice(vector)
    });
    bytes
}
