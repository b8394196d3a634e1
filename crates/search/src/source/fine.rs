//! Distances from fine codes. A slot that a record rewrites during the search has its distance
//! computed from its vector instead, with the same result.

use vecgraft_graph::FineDistances;
use vecgraft_model::NodeId;
use vecgraft_state::Store;
use vecgraft_state::holders::AbsentVectors;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::table::Table;
use vecgraft_vectors::AlignedBuffer;

/// Returns the distance to each of `node_ids`. That of a slot that is overwritten is arbitrary.
pub(super) fn measure_nodes(
    store: &Store,
    table: &Table,
    fine_distances: &FineDistances,
    node_ids: &[NodeId],
) -> Result<Vec<f32>, ReadError> {
    let distances = fine_distances.measure_nodes(node_ids);
    complete_distances(fine_distances, node_ids, distances, |node_ids, visit| {
        let mut absent = AbsentVectors::default();
        for (index, &node_id) in node_ids.iter().enumerate() {
            if !absent.add_if_absent(table, index, node_id) {
                let buffer = &mut AlignedBuffer::default();
                visit(index, table.vectors.read_vector(node_id, buffer)?);
            }
        }
        Ok(absent.fetch_vectors(store, table, visit)?)
    })
}

/// Returns the distance to the vector that each of `node_ids` had at the position of `undo`.
pub(crate) fn measure_pinned_nodes(
    store: &Store,
    undo: &mut UndoReader,
    table: &Table,
    fine_distances: &FineDistances,
    node_ids: &[NodeId],
) -> Result<Vec<f32>, ReadError> {
    let mut distances = fine_distances.measure_nodes(node_ids);
    undo.visit_saved_slots(table, node_ids, |index| distances[index] = None)?;
    complete_distances(fine_distances, node_ids, distances, |node_ids, visit| {
        undo.visit_vectors(store, table, node_ids, &mut AlignedBuffer::default(), visit)
    })
}

/// Fills the gaps in `distances` from the vectors that `visit_vectors` reads.
fn complete_distances(
    fine_distances: &FineDistances,
    node_ids: &[NodeId],
    mut distances: Vec<Option<f32>>,
    visit_vectors: impl FnOnce(&[NodeId], &mut dyn FnMut(usize, &[u8])) -> Result<(), ReadError>,
) -> Result<Vec<f32>, ReadError> {
    let (indexes, missing_ids): (Vec<usize>, Vec<NodeId>) = (node_ids.iter().enumerate())
        .filter(|&(index, _)| distances[index].is_none())
        .unzip();
    if !missing_ids.is_empty() {
        visit_vectors(&missing_ids, &mut |index, vector| {
            let distance = fine_distances.measure_vector(missing_ids[index], vector);
            distances[indexes[index]] = Some(distance);
        })?;
    }
    let get_distance = |distance: Option<f32>| distance.expect("every vector has been visited");
    Ok(distances.into_iter().map(get_distance).collect())
}
