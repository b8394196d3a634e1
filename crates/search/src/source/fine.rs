//! Distances from fine codes. Where a row cannot give one, it is computed from the slot's vector,
//! with the same result.

use crate::plan::VectorClause;
use crate::{Interruption, Search};
use vecgraft_distance::FineDistance;
use vecgraft_graph::{FineDistances, Neighbor, is_order_reliable};
use vecgraft_model::SlotIndex;
use vecgraft_state::Store;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::table::Table;
use vecgraft_vectors::AlignedBuffer;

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
        let Some(fine_distances) = &clause.fine_distances else {
            return Ok(());
        };
        let nodes = Vec::from_iter(neighbors.iter().map(|neighbor| neighbor.node));
        let mut candidates = vec![FineDistance::default(); nodes.len()];
        let visit = |index: usize, fine| candidates[index] = fine;
        let source = (&*clause.table, fine_distances);
        measure_fine_codes(self.store, self.undo, source, &nodes, false, visit)?;
        candidates.sort_unstable_by(|left, right| {
            (left.distance.total_cmp(&right.distance))
                .then(left.deviation.total_cmp(&right.deviation))
        });
        match is_order_reliable(&candidates, hit_count, clause.table.options.target_recall) {
            true => Ok(()),
            false => Err(Interruption::NeedsVectors),
        }
    }
}
