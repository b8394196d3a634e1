//! The final distances of one clause: from fine codes, or else from local vectors and from holders.

mod fine;
mod lookahead;

use crate::plan::VectorClause;
use fine::measure_fine_codes;
use lookahead::Lookahead;
use parking_lot::Mutex;
use smallvec::SmallVec;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::VectorSource;
use vecgraft_model::SlotIndex;
use vecgraft_state::Store;
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::holders::AbsentVectors;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_vectors::AlignedBuffer;

/// More than an ordinary search measures at once, so that it allocates nothing.
const INLINE_DISTANCE_COUNT: usize = 256;

/// Sets one of `distances` for each of `node_slots`. `query` is that of `clause`.
/// A distance is that at the pinned position, if the slot was live or dead there.
pub(crate) fn measure_vectors(
    store: &Store,
    undo: &mut UndoReader,
    clause: &VectorClause,
    query: &ExactQuery,
    node_slots: &[SlotIndex],
    buffer: &mut AlignedBuffer,
    distances: &mut [f32],
) -> Result<(), ReadError> {
    let table = &*clause.table;
    if let Some(fine_distances) = &clause.fine_distances {
        return measure_fine_codes(
            store,
            undo,
            (table, fine_distances),
            node_slots,
            false,
            |index, fine| distances[index] = clause.clamp_fine_distance(fine),
        );
    }
    measure_current_vectors(store, clause, query, node_slots, buffer, distances)?;
    let (indexes, overwritten_ids) = undo.list_overwritten_slots(table.id, node_slots)?;
    if !indexes.is_empty() {
        let absent =
            undo.visit_local_vectors(table, &overwritten_ids, buffer, |index, vector| {
                distances[indexes[index]] = query.compute_distance(vector);
            })?;
        absent.measure_vectors(store, table, &clause.vector, |index, distance| {
            distances[indexes[index]] = distance;
        })?;
    }
    Ok(())
}

/// Like `measure_vectors`, for the slots of documents that have changed since the position.
pub(crate) fn measure_changed_vectors(
    store: &Store,
    undo: &mut UndoReader,
    clause: &VectorClause,
    query: &ExactQuery,
    node_slots: &[SlotIndex],
    buffer: &mut AlignedBuffer,
    distances: &mut [f32],
) -> Result<(), ReadError> {
    let table = &*clause.table;
    if let Some(fine_distances) = &clause.fine_distances {
        return measure_fine_codes(
            store,
            undo,
            (table, fine_distances),
            node_slots,
            true,
            |index, fine| distances[index] = clause.clamp_fine_distance(fine),
        );
    }
    let absent = undo.visit_local_vectors(table, node_slots, buffer, |index, vector| {
        distances[index] = query.compute_distance(vector);
    })?;
    Ok(
        absent.measure_vectors(store, table, &clause.vector, |index, distance| {
            distances[index] = distance;
        })?,
    )
}

/// Like `measure_vectors`, but the distance of a slot that is overwritten meanwhile is arbitrary.
fn measure_current_vectors(
    store: &Store,
    clause: &VectorClause,
    query: &ExactQuery,
    node_slots: &[SlotIndex],
    buffer: &mut AlignedBuffer,
    distances: &mut [f32],
) -> Result<(), ReadError> {
    let table = &*clause.table;
    if !table.has_absent_vectors() {
        let visit = |index: usize, distance| distances[index] = distance;
        return Ok((table.vectors).measure_vectors(query, node_slots, buffer, visit)?);
    }
    let mut absent = AbsentVectors::default();
    let (local_indexes, local_ids): (Vec<usize>, Vec<SlotIndex>) = (node_slots.iter().enumerate())
        .filter(|&(index, &node_slot)| !absent.add_if_absent(table, index, node_slot))
        .unzip();
    (table.vectors).measure_vectors(query, &local_ids, buffer, |index, distance| {
        distances[local_indexes[index]] = distance;
    })?;
    absent.measure_vectors(store, table, &clause.vector, |index, distance| {
        distances[index] = distance;
    })?;
    Ok(())
}

/// What a graph search for `clause` reads. Its results are valid only if `check_reads` succeeds.
pub(crate) struct ClauseSource<'a> {
    store: &'a Store,
    clause: &'a VectorClause,
    reads: Mutex<Reads<'a>>,
}

struct Reads<'a> {
    undo: &'a mut UndoReader,
    error: Option<ReadError>,
    /// Set after the first call if it asks a holder. Most searches make no second one.
    lookahead: Option<Lookahead>,
}

impl<'a> ClauseSource<'a> {
    pub fn new(store: &'a Store, undo: &'a mut UndoReader, clause: &'a VectorClause) -> Self {
        let reads = Mutex::new(Reads {
            undo,
            error: None,
            lookahead: None,
        });
        Self {
            store,
            clause,
            reads,
        }
    }

    pub fn check_reads(self) -> Result<(), ReadError> {
        self.reads.into_inner().error.map_or(Ok(()), Err)
    }

    pub fn visit_undo_log<Output>(&self, visit: impl FnOnce(&mut UndoReader) -> Output) -> Output {
        visit(self.reads.lock().undo)
    }

    /// Replaces `buffer` with the vectors of `nodes`, and gets the absent ones in one request.
    fn copy_vectors(&self, nodes: &[SlotIndex], buffer: &mut Vec<u8>) {
        let table = &*self.clause.table;
        let vector_bytes = table.vectors.get_vector_bytes();
        buffer.resize(nodes.len() * vector_bytes, 0);
        let mut copy_vectors = |undo: &mut UndoReader| -> Result<(), ReadError> {
            let mut absent = AbsentVectors::default();
            for (index, vector) in buffer.chunks_mut(vector_bytes).enumerate() {
                if !absent.add_if_absent(table, index, nodes[index]) {
                    table.vectors.copy_vector(nodes[index], vector)?;
                }
            }
            let mut store_vector = |index: usize, vector: &[u8]| {
                buffer[index * vector_bytes..][..vector_bytes].copy_from_slice(vector);
            };
            absent.fetch_vectors(self.store, table, &mut store_vector)?;
            let (indexes, node_slots) = undo.list_overwritten_slots(table.id, nodes)?;
            if !indexes.is_empty() {
                let store_old_vector = |index, vector: &[u8]| store_vector(indexes[index], vector);
                let aligned = &mut AlignedBuffer::default();
                undo.visit_vectors(self.store, table, &node_slots, aligned, store_old_vector)?;
            }
            Ok(())
        };
        let reads = &mut *self.reads.lock();
        if reads.error.is_none() {
            reads.error = copy_vectors(reads.undo).err();
        }
    }

    fn measure_nodes(
        &self,
        Reads {
            undo, lookahead, ..
        }: &mut Reads,
        query: &ExactQuery,
        nodes: &[SlotIndex],
        mut visit: impl FnMut(usize, f32),
    ) -> Result<(), ReadError> {
        check_cancellation()?;
        let (store, clause, buffer) = (self.store, self.clause, &mut AlignedBuffer::default());
        let Some(lookahead) = lookahead else {
            let asks_holder = clause.table.has_absent_vectors() && clause.fine_distances.is_none();
            *lookahead = asks_holder.then(Lookahead::default);
            let mut distances =
                SmallVec::<[f32; INLINE_DISTANCE_COUNT]>::from_elem(0.0, nodes.len());
            measure_vectors(store, undo, clause, query, nodes, buffer, &mut distances)?;
            (distances.iter().enumerate()).for_each(|(index, &distance)| visit(index, distance));
            return Ok(());
        };
        let measure = |nodes: &[SlotIndex]| {
            let mut distances = vec![0.0; nodes.len()];
            measure_vectors(store, undo, clause, query, nodes, buffer, &mut distances)
                .map(|()| distances)
        };
        let graph = clause.table.graph.load_full();
        lookahead.measure_nodes(graph.as_deref(), nodes, measure, visit)
    }
}

impl VectorSource for ClauseSource<'_> {
    fn read_vector<'b>(&'b self, node: SlotIndex, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        self.copy_vectors(&[node], buffer);
        buffer
    }

    fn visit_vectors(
        &self,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, &[u8]),
    ) {
        self.copy_vectors(nodes, buffer);
        let vectors = buffer.chunks(self.clause.table.vectors.get_vector_bytes());
        (vectors.enumerate()).for_each(|(index, vector)| visit(index, vector));
    }

    fn has_failed(&self) -> bool {
        self.reads.lock().error.is_some()
    }

    fn measure_vectors(
        &self,
        query: &ExactQuery,
        nodes: &[SlotIndex],
        _buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, f32),
    ) {
        let (reads, mut visited_count) = (&mut *self.reads.lock(), 0);
        if reads.error.is_none() {
            let count_visit = |index, distance| {
                visit(index, distance);
                visited_count = index + 1;
            };
            reads.error = (self.measure_nodes(reads, query, nodes, count_visit)).err();
        }
        (visited_count..nodes.len()).for_each(|index| visit(index, f32::INFINITY));
    }
}
