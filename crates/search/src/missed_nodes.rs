//! Repairs the answer to a frequent query with the neighbors that calibration has seen it miss.

use crate::exact::NearestCollector;
use crate::nearest::NearestQuery;
use crate::{Interruption, Search};
use vecgraft_graph::Neighbor;
use vecgraft_model::SlotIndex;

impl Search<'_> {
    /// The nodes are only candidates: each must exist and match, and is ranked by its exact distance.
    pub(crate) fn add_missed_nodes<'a>(
        &mut self,
        query: NearestQuery,
        nodes: impl Iterator<Item = &'a SlotIndex>,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let (clause, pinned) = (query.clause, self.find_pinned_graph(query.clause));
        let is_live = |&node: &SlotIndex| match pinned {
            Some(graph) => graph.is_live(node),
            None => clause.table.get_label(node).is_some(),
        };
        let mut nodes = Vec::from_iter(nodes.copied().filter(is_live));
        nodes.retain(|&node| neighbors.iter().all(|neighbor| neighbor.node != node));
        if nodes.is_empty() {
            return Ok(());
        }
        nodes.sort_unstable();
        nodes.dedup();
        self.retain_matches(clause, &mut nodes)?;
        let context = &mut *self.context;
        context.node_slots.clone_from(&nodes);
        context.set_exact_query(clause);
        let mut collector = NearestCollector::new(neighbors, query.result_count);
        context.measure_nodes(self.store, self.undo, clause, |neighbor| {
            collector.add_neighbor(neighbor)
        })?;
        collector.discard_far_neighbors();
        Ok(())
    }
}
