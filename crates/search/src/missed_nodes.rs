//! Repairs the answer to a frequent query with the neighbors that calibration has listed, or seen it miss.

use crate::exact::NearestCollector;
use crate::nearest::NearestQuery;
use crate::plan::VectorClause;
use crate::{Interruption, Search};
use vecgraft_graph::Neighbor;
use vecgraft_model::SlotIndex;

impl Search<'_> {
    /// Returns the distinct ones of `nodes` that exist and match.
    pub(crate) fn select_matches<'a>(
        &mut self,
        clause: &VectorClause,
        nodes: impl Iterator<Item = &'a SlotIndex>,
    ) -> Result<Vec<SlotIndex>, Interruption> {
        let pinned = self.find_pinned_graph(clause);
        let is_live = |&node: &SlotIndex| match pinned {
            Some(graph) => graph.is_live(node),
            None => clause.table.get_label(node).is_some(),
        };
        let mut nodes = Vec::from_iter(nodes.copied().filter(is_live));
        if !nodes.is_empty() {
            nodes.sort_unstable();
            nodes.dedup();
            self.retain_matches(clause, &mut nodes)?;
        }
        Ok(nodes)
    }

    /// Replaces `neighbors` and returns `true` if the query has a list with enough matches. A list has all
    /// nodes within some radius, so no other node is nearer than they are.
    pub(crate) fn rank_listed_nodes(
        &mut self,
        query: NearestQuery,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<bool, Interruption> {
        let clause = query.clause;
        let nodes = clause.effort_model.find_listed_nodes(&clause.vector);
        let Some(nodes) = nodes.filter(|_| query.approximation.is_some()) else {
            return Ok(false);
        };
        let nodes = self.select_matches(clause, nodes.iter())?;
        if nodes.len() < query.result_count {
            return Ok(false);
        }
        neighbors.clear();
        self.context.record_vector_scan();
        self.add_missed_nodes(query, nodes, neighbors)
            .map(|()| true)
    }

    /// Ranks the matching `nodes` by their exact distances.
    pub(crate) fn add_missed_nodes(
        &mut self,
        query: NearestQuery,
        mut nodes: Vec<SlotIndex>,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<(), Interruption> {
        let clause = query.clause;
        nodes.retain(|&node| neighbors.iter().all(|neighbor| neighbor.node != node));
        if nodes.is_empty() {
            return Ok(());
        }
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
