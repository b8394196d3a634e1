//! Distances from fine codes. Where a row cannot give one, it is computed from the slot's vector,
//! with the same result.

use crate::plan::VectorClause;
use crate::{Interruption, Search};
use vecgraft_distance::FineDistance;
use vecgraft_graph::{FineDistances, Neighbor, is_order_reliable, is_range_reliable};
use vecgraft_model::{Metric, SlotIndex};
use vecgraft_state::Store;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::table::Table;
use vecgraft_vectors::AlignedBuffer;

/// A node beyond a radius by at most this many standard deviations may be a match.
const MAX_MATCH_DEVIATIONS: f32 = 4.0;
/// It is a near-duplicate of the query if its deviation exceeds this fraction of the way from its least possible
/// distance. A large share of such matches lies within the error of the radius.
const MAX_RELATIVE_DEVIATION: f32 = 0.02;

/// Like `measure_vectors`. With `are_changed`, the slots are those of changed documents, whose rows a
/// node that plans its own links may not have written yet.
pub(super) fn measure_fine_codes(
    store: &Store,
    undo: &mut UndoReader,
    (table, fine_distances): (&Table, &FineDistances),
    node_slots: &[SlotIndex],
    are_changed: bool,
    mut visit: impl FnMut(usize, FineDistance),
) -> Result<(), ReadError> {
    let mut row_distances = fine_distances.measure_nodes(node_slots);
    if !fine_distances.is_pinned() {
        let (overwritten_indexes, _) = undo.list_overwritten_slots(table.id, node_slots)?;
        match are_changed {
            true => row_distances.fill(None),
            false => (overwritten_indexes.iter()).for_each(|&index| row_distances[index] = None),
        }
    }
    let (mut missing_indexes, mut missing_ids) = (Vec::new(), Vec::new());
    for (index, distance) in row_distances.into_iter().enumerate() {
        match distance {
            Some(distance) => visit(index, distance),
            None => {
                missing_indexes.push(index);
                missing_ids.push(node_slots[index]);
            }
        }
    }
    if missing_ids.is_empty() {
        return Ok(());
    }
    let buffer = &mut AlignedBuffer::default();
    undo.visit_vectors(store, table, &missing_ids, buffer, |index, vector| {
        let distance = fine_distances.measure_vector(missing_ids[index], vector);
        visit(missing_indexes[index], distance);
    })
}

impl Search<'_> {
    /// Interrupts the search if the fine codes of `clause` cannot tell which `hit_count` of `neighbors`
    /// are the nearest.
    pub(crate) fn check_fine_order(
        &mut self,
        clause: &VectorClause,
        neighbors: &[Neighbor],
        hit_count: usize,
    ) -> Result<(), Interruption> {
        let mut pairs = Vec::from_iter(
            self.measure_fine_distances(clause, neighbors)?
                .into_iter()
                .zip(neighbors),
        );
        pairs.sort_unstable_by(|(left, left_hit), (right, right_hit)| {
            (left.distance.total_cmp(&right.distance))
                .then(left.deviation.total_cmp(&right.deviation))
                .then(left_hit.node.cmp(&right_hit.node))
        });
        let are_variants = || {
            let nodes = [hit_count - 1, hit_count].map(|index| pairs[index].1.node);
            let pinned = self.find_pinned_graph(clause);
            self.load_graph(clause).is_some_and(|(graph, _)| {
                graph.are_variants(
                    &clause.vector,
                    nodes,
                    pinned,
                    &mut self.context.graph_scratch,
                )
            })
        };
        let candidates = Vec::from_iter(pairs.iter().map(|&(fine, _)| fine));
        let target_recall = clause.table.options.target_recall;
        match is_order_reliable(&candidates, hit_count, target_recall, are_variants) {
            true => Ok(()),
            false => Err(Interruption::NeedsVectors(self.plan.clauses.len() - 1)),
        }
    }

    /// Interrupts the search if the fine codes of the next range, whose clause is `clause`, cannot tell
    /// its `match_count` matches from those of `others` whose fine distances are beyond `max_distance`.
    pub(crate) fn check_fine_range(
        &mut self,
        clause: &VectorClause,
        others: &[Neighbor],
        max_distance: f32,
        match_count: usize,
    ) -> Result<(), Interruption> {
        let is_possible_match = |(fine, _): &(FineDistance, _)| {
            Some(clause.compute_score(fine.distance)) > clause.radius
                && fine.distance - MAX_MATCH_DEVIATIONS * fine.deviation <= max_distance
        };
        let distances = self.measure_fine_distances(clause, others)?.into_iter();
        let pairs = distances.zip(others.iter().map(|neighbor| neighbor.node));
        let (distances, nodes): (Vec<_>, Vec<_>) = pairs.filter(is_possible_match).unzip();
        let least_distances = self.compute_least_distances(clause, &nodes)?;
        let has_duplicate = (distances.iter().zip(least_distances))
            .any(|(fine, least)| fine.deviation > MAX_RELATIVE_DEVIATION * (fine.distance - least));
        match !has_duplicate && is_range_reliable(&distances, max_distance, match_count) {
            true => Ok(()),
            false => Err(Interruption::NeedsVectors(self.ranges.len())),
        }
    }

    /// Returns the distance that each of `nodes` would have in the direction of the query.
    fn compute_least_distances(
        &mut self,
        clause: &VectorClause,
        nodes: &[SlotIndex],
    ) -> Result<Vec<f32>, ReadError> {
        let mut distances = vec![0.0; nodes.len()];
        if let Some(fine_distances) = &clause.fine_distances
            && clause.table.options.metric == Metric::InnerProduct
            && !nodes.is_empty()
        {
            self.context.set_exact_query(clause);
            let query_norm = self.context.exact_query.compute_norm();
            let visit = |index: usize, square: FineDistance| {
                distances[index] = -query_norm * square.distance.sqrt();
            };
            let source = (&*clause.table, &fine_distances.create_origin_distances());
            measure_fine_codes(self.store, self.undo, source, nodes, false, visit)?;
        }
        Ok(distances)
    }

    /// Returns none unless `clause` uses fine codes.
    fn measure_fine_distances(
        &mut self,
        clause: &VectorClause,
        neighbors: &[Neighbor],
    ) -> Result<Vec<FineDistance>, ReadError> {
        let Some(fine_distances) = &clause.fine_distances else {
            return Ok(Vec::new());
        };
        let nodes = Vec::from_iter(neighbors.iter().map(|neighbor| neighbor.node));
        let mut distances = vec![FineDistance::default(); nodes.len()];
        let visit = |index: usize, fine| distances[index] = fine;
        let source = (&*clause.table, fine_distances);
        measure_fine_codes(self.store, self.undo, source, &nodes, false, visit)?;
        Ok(distances)
    }
}
