//! Exact distances: scans of full-precision vectors, outside the publish lock.

use crate::plan::VectorClause;
use crate::source::measure_vectors;
use crate::{Interruption, Search, SearchContext};
use std::ops::Range;
use vecgraft_graph::{Neighbor, SearchMethod};
use vecgraft_state::Store;
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::pin::UndoReader;

/// Slots whose labels are read before their vectors are.
pub(crate) const SCAN_BATCH_SLOT_COUNT: u32 = 4096;
/// Neighbors at the same distance as the last requested one are kept up to this number, so that the
/// resolve step can break the tie by key.
const MAX_TIE_COUNT: usize = 1024;

/// Keeps the nearest of the neighbors that it is given.
pub(crate) struct NearestCollector<'a> {
    neighbors: &'a mut Vec<Neighbor>,
    result_count: usize,
    /// Farther neighbors are not among the results.
    max_distance: f32,
}

impl<'a> NearestCollector<'a> {
    /// `result_count` must be positive. The collector starts with the content of `neighbors`.
    pub fn new(neighbors: &'a mut Vec<Neighbor>, result_count: usize) -> Self {
        Self {
            neighbors,
            result_count,
            max_distance: f32::INFINITY,
        }
    }

    #[inline]
    pub fn add_neighbor(&mut self, neighbor: Neighbor) {
        if neighbor.distance <= self.max_distance {
            self.neighbors.push(neighbor);
            let is_first_overflow =
                self.max_distance == f32::INFINITY && self.neighbors.len() / 2 == self.result_count;
            if is_first_overflow
                || self.neighbors.len() / 2 > self.result_count.saturating_add(MAX_TIE_COUNT)
            {
                self.discard_far_neighbors();
            }
        }
    }

    /// Leaves the results in `neighbors`, in no particular order.
    pub fn discard_far_neighbors(&mut self) {
        if self.neighbors.len() <= self.result_count {
            return;
        }
        let compare = |left: &Neighbor, right: &Neighbor| {
            left.distance
                .total_cmp(&right.distance)
                .then(left.node.cmp(&right.node))
        };
        self.max_distance = self
            .neighbors
            .select_nth_unstable_by(self.result_count - 1, compare)
            .1
            .distance;
        self.neighbors
            .retain(|neighbor| neighbor.distance <= self.max_distance);
        let max_length = self.result_count + MAX_TIE_COUNT;
        if self.neighbors.len() > max_length {
            self.neighbors.select_nth_unstable_by(max_length, compare);
            self.neighbors.truncate(max_length);
        }
    }
}

impl SearchContext {
    pub(crate) fn record_vector_scan(&mut self) {
        (self.graph_scratch.work).record_method(SearchMethod::VectorScan);
    }

    pub(crate) fn set_exact_query(&mut self, clause: &VectorClause) {
        let options = &clause.table.options;
        self.exact_query
            .set_vector(options.metric, options.format, &clause.vector);
    }

    /// Calls `visit` with the distance from `exact_query` to each of `node_slots`, in order.
    pub(crate) fn measure_nodes(
        &mut self,
        store: &Store,
        undo: &mut UndoReader,
        clause: &VectorClause,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<(), Interruption> {
        check_cancellation()?;
        self.graph_scratch.work.vector_count += self.node_slots.len();
        let (query, buffer) = (&self.exact_query, &mut self.vector_buffer);
        let (node_slots, distances) = (&self.node_slots, &mut self.distances);
        distances.resize(node_slots.len(), 0.0);
        measure_vectors(store, undo, clause, query, node_slots, buffer, distances)?;
        for (&node, &distance) in node_slots.iter().zip(&*distances) {
            visit(Neighbor { node, distance });
        }
        Ok(())
    }
}

impl Search<'_> {
    /// Replaces `context.node_slots` by the slots among `slots` that a document refers to.
    pub(crate) fn list_live_nodes(&mut self, clause: &VectorClause, slots: Range<u32>) {
        let (pinned, node_slots) = (self.find_pinned_graph(clause), &mut self.context.node_slots);
        match pinned {
            Some(graph) => graph.list_live_nodes(slots, node_slots),
            None => clause.table.list_labeled_nodes(slots, node_slots),
        }
    }

    /// Calls `visit` with the distance to every node that a document refers to.
    pub(crate) fn measure_all_nodes(
        &mut self,
        clause: &VectorClause,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<(), Interruption> {
        self.context.set_exact_query(clause);
        self.context.record_vector_scan();
        for slots in clause.table.split_slots(SCAN_BATCH_SLOT_COUNT) {
            self.list_live_nodes(clause, slots);
            (self.context).measure_nodes(self.store, self.undo, clause, &mut visit)?;
        }
        Ok(())
    }
}
