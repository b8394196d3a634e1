//! A query whose nearest neighbors are known, as far as scans and searches have found them.

use super::effort::{Effort, MEASURED_NEIGHBOR_COUNT};
use crate::table::Table;
use bytes::Bytes;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{Graph, Neighbor, SearchScratch, VectorSource};
use vecgraft_model::NodeId;

/// More neighbors than are measured, so that some can be deleted.
const KNOWN_NEIGHBOR_COUNT: usize = 2 * MEASURED_NEIGHBOR_COUNT;

pub(super) struct Probe {
    pub vector: Bytes,
    query: ExactQuery,
    /// The node that a stored vector was taken from. Searches must not see it: its links lead
    /// straight to the answer, which is true of no real query.
    pub source_node: Option<NodeId>,
    /// Nearest first.
    known_neighbors: Vec<Neighbor>,
    /// Slots scanned since the probe was created or the graph last changed.
    pub scanned_slot_count: u32,
    /// The widest beam that has searched for the probe since then.
    pub reference_width: u32,
}

impl Probe {
    /// `vector` must be valid for `table`.
    pub fn new(table: &Table, vector: Bytes, source_node: Option<NodeId>) -> Self {
        let mut query = ExactQuery::default();
        query.set_vector(table.options.metric, table.options.format, &vector);
        Self {
            vector,
            query,
            source_node,
            known_neighbors: Vec::new(),
            scanned_slot_count: 0,
            reference_width: 0,
        }
    }

    /// Returns whether the source node, if any, still holds the probe's vector.
    pub fn is_current(&self, table: &Table, buffer: &mut Vec<u8>) -> bool {
        self.source_node.is_none_or(|node| {
            table.get_label(node).is_some() && table.read_vector(node, buffer) == self.vector
        })
    }

    #[inline]
    pub fn offer_vector(&mut self, node: NodeId, vector: &[u8]) {
        self.offer_neighbor(Neighbor {
            node,
            distance: self.query.compute_distance(vector),
        });
    }

    #[inline]
    fn offer_neighbor(&mut self, neighbor: Neighbor) {
        let known = &mut self.known_neighbors;
        if known
            .get(KNOWN_NEIGHBOR_COUNT - 1)
            .is_some_and(|last| last.distance <= neighbor.distance)
            || self.source_node == Some(neighbor.node)
            || known.iter().any(|other| other.node == neighbor.node)
        {
            return;
        }
        known.truncate(KNOWN_NEIGHBOR_COUNT - 1);
        known.insert(
            known.partition_point(|other| other.distance <= neighbor.distance),
            neighbor,
        );
    }

    /// Drops deleted neighbors and measures the rest again, because a slot may have been reused.
    fn refresh_neighbors(&mut self, table: &Table, buffer: &mut Vec<u8>) {
        self.known_neighbors
            .retain(|neighbor| table.get_label(neighbor.node).is_some());
        for neighbor in &mut self.known_neighbors {
            neighbor.distance = self
                .query
                .compute_distance(table.read_vector(neighbor.node, buffer));
        }
        self.known_neighbors
            .sort_by(|left, right| left.distance.total_cmp(&right.distance));
    }

    /// Marks what is known as possibly incomplete, after the graph has changed.
    pub fn invalidate_coverage(&mut self, table: &Table, buffer: &mut Vec<u8>) {
        (self.scanned_slot_count, self.reference_width) = (0, 0);
        self.refresh_neighbors(table, buffer);
    }

    /// Searches the graph, learns from the results, and returns their recall. A result that ties
    /// with the last true neighbor counts as found.
    pub fn measure_recall(
        &mut self,
        table: &Table,
        graph: &Graph,
        effort: Effort,
        scratch: &mut SearchScratch,
    ) -> f64 {
        let mut query = effort.create_query(&self.vector, 1.0);
        query.excluded = self.source_node;
        self.reference_width = self.reference_width.max(query.effort);
        let found = graph.search(query, table, scratch);
        // A slot that was reused during a long measurement would be a neighbor that no beam finds.
        self.refresh_neighbors(table, &mut Vec::new());
        found
            .iter()
            .for_each(|&neighbor| self.offer_neighbor(neighbor));
        let true_neighbors =
            &self.known_neighbors[..self.known_neighbors.len().min(MEASURED_NEIGHBOR_COUNT)];
        let Some(last_neighbor) = true_neighbors.last() else {
            return 0.0;
        };
        let found_count = found
            .iter()
            .filter(|neighbor| neighbor.distance <= last_neighbor.distance)
            .count();
        found_count as f64 / MEASURED_NEIGHBOR_COUNT as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::fixture::*;

    #[test]
    fn forget_a_neighbor_whose_slot_now_holds_a_distant_vector() {
        let mut primary = Primary::new(2);
        primary.write_all([create_index("i", "p:")]);
        primary.write_all((0..100).map(set_point));
        let table = primary.store.state.read().tables[0].clone();
        let graph = table.graph.load_full().unwrap();
        let query = encode_vector(&[0.0, 1.0]);
        let mut probe = Probe::new(&table, query.clone(), None);
        let distant_node = (0..100)
            .map(NodeId)
            .find(|&node| table.read_vector(node, &mut Vec::new()) == encode_vector(&[99.0, 1.0]));
        // As if the slot had held the query's own vector when the probe last saw it.
        probe.offer_vector(distant_node.unwrap(), &query);
        let effort = Effort::from_fixed_width(100);
        let recall = probe.measure_recall(&table, &graph, effort, &mut SearchScratch::default());
        assert_eq!(recall, 1.0);
    }
}
