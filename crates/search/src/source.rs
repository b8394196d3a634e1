//! The exact distances of one clause, from local vectors and from holders.

use crate::plan::VectorClause;
use parking_lot::Mutex;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::VectorSource;
use vecgraft_model::NodeId;
use vecgraft_state::Store;
use vecgraft_state::holders::AbsentVectors;
use vecgraft_state::pin::ReadError;
use vecgraft_vectors::AlignedBuffer;

/// Calls `visit(index, distance)` for each `node_ids[index]` in order. `query` is that of `clause`.
/// The distance of a slot that is overwritten meanwhile is arbitrary.
pub(crate) fn measure_vectors(
    store: &Store,
    clause: &VectorClause,
    query: &ExactQuery,
    node_ids: &[NodeId],
    buffer: &mut AlignedBuffer,
    mut visit: impl FnMut(usize, f32),
) -> Result<(), ReadError> {
    let table = &*clause.table;
    if !table.has_absent_vectors() {
        return Ok((table.vectors).measure_vectors(query, node_ids, buffer, visit)?);
    }
    let mut absent = AbsentVectors::default();
    let (local_indexes, local_ids): (Vec<usize>, Vec<NodeId>) = (node_ids.iter().enumerate())
        .filter(|&(index, &node_id)| !absent.add_if_absent(table, index, node_id))
        .unzip();
    let mut distances = vec![0.0; node_ids.len()];
    (table.vectors).measure_vectors(query, &local_ids, buffer, |index, distance| {
        distances[local_indexes[index]] = distance;
    })?;
    absent.measure_vectors(store, table, &clause.vector, |index, distance| {
        distances[index] = distance;
    })?;
    (distances.into_iter().enumerate()).for_each(|(index, distance)| visit(index, distance));
    Ok(())
}

/// What a graph search for `clause` reads. Its results are valid only if `check_reads` succeeds.
pub(crate) struct ClauseSource<'a> {
    store: &'a Store,
    clause: &'a VectorClause,
    error: Mutex<Option<ReadError>>,
}

impl<'a> ClauseSource<'a> {
    pub fn new(store: &'a Store, clause: &'a VectorClause) -> Self {
        let error = Mutex::default();
        Self {
            store,
            clause,
            error,
        }
    }

    pub fn check_reads(self) -> Result<(), ReadError> {
        self.error.into_inner().map_or(Ok(()), Err)
    }
}

impl VectorSource for ClauseSource<'_> {
    fn read_vector<'b>(&'b self, _: NodeId, _: &'b mut Vec<u8>) -> &'b [u8] {
        unreachable!("a search only measures vectors")
    }

    fn measure_vectors(
        &self,
        query: &ExactQuery,
        nodes: &[NodeId],
        _buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, f32),
    ) {
        let (mut error, mut visited_count) = (self.error.lock(), 0);
        if error.is_none() {
            let buffer = &mut AlignedBuffer::default();
            let count_visit = |index, distance| {
                visit(index, distance);
                visited_count = index + 1;
            };
            *error =
                measure_vectors(self.store, self.clause, query, nodes, buffer, count_visit).err();
        }
        (visited_count..nodes.len()).for_each(|index| visit(index, f32::INFINITY));
    }
}
