//! Distances from fine codes. Where a row cannot give one, it is computed from the slot's vector,
//! with the same result.

use vecgraft_graph::FineDistances;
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
    distances: &mut [f32],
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
            Some(distance) => distances[index] = distance,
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
        distances[missing_indexes[index]] =
            fine_distances.measure_vector(missing_ids[index], vector);
    })
}
