//! The state of one vector field: its vectors, their labels and their graph, all by `SlotIndex`.
//!
//! Invariants: a label is set under the publish lock, and cleared once its document is in the undo log.
//! Between runs it is set exactly while a stored document refers to the node. A slot's vector is overwritten only by a
//! record that follows the one that cleared its label.

use crate::catalog::TableEntry;
use crate::effort::Calibration;
use crate::keyspace::DocumentId;
use crate::sketches::TableSketches;
use arc_swap::ArcSwapOption;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{Graph, VectorSource};
use vecgraft_memory::AtomicTable;
use vecgraft_model::{SlotIndex, TableId, VectorAlgorithm, VectorOptions};
use vecgraft_vectors::{
    AlignedBuffer, MIN_DISK_VECTOR_BYTES, StorageConfig, VectorError, VectorTable,
};

/// The last page of each of a table's mappings, and its fixed parts.
pub const MIN_TABLE_BYTES: u64 = 32 << 10;

pub struct Table {
    pub id: TableId,
    pub options: VectorOptions,
    pub vectors: VectorTable,
    /// [`DocumentId::to_label`], or zero.
    pub labels: AtomicTable<AtomicU64>,
    /// `None` once the index is dropped. Replaced by a rebuild or by adopting the shared graph.
    pub graph: ArcSwapOption<Graph>,
    pub sketches: TableSketches,
    /// Measured on a graph that this node has built itself.
    pub local_calibration: ArcSwapOption<Calibration>,
}

impl Table {
    pub fn new(entry: &TableEntry, storage: &StorageConfig) -> Self {
        let graph = entry
            .is_indexed
            .then(|| Arc::new(Graph::new(&entry.options)));
        Self {
            id: entry.id,
            options: entry.options.clone(),
            vectors: VectorTable::new(storage, entry.id, entry.options.format.get_byte_count()),
            labels: AtomicTable::new(1),
            graph: ArcSwapOption::new(graph),
            sketches: TableSketches::default(),
            local_calibration: ArcSwapOption::empty(),
        }
    }

    /// Returns the bound below which all slots lie. It is equal on every node.
    pub fn get_slot_count(&self) -> u32 {
        self.vectors.get_slot_count()
    }

    /// Divides the slots into ranges of up to `batch_length`.
    pub fn split_slots(&self, batch_length: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        let slot_count = self.get_slot_count();
        let starts = (0..slot_count).step_by(batch_length as usize);
        starts.map(move |start| start..slot_count.min(start.saturating_add(batch_length)))
    }

    /// Replaces `node_slots` by the slots in `slots` that a document refers to.
    pub fn list_labeled_nodes(&self, slots: Range<u32>, node_slots: &mut Vec<SlotIndex>) {
        node_slots.clear();
        node_slots.extend((slots.map(SlotIndex)).filter(|&node| self.get_label(node).is_some()));
    }

    /// Returns the live nodes of the graph, which can differ from the documents by one record.
    pub(crate) fn count_live_nodes(&self) -> u32 {
        (self.graph.load().as_ref()).map_or(0, |graph| graph.get_counts().live_count)
    }

    pub fn reserve_slots(&self, slot_count: u32) {
        self.labels.reserve_rows(slot_count as usize);
        self.vectors.reserve_slots(slot_count);
    }

    /// Returns the document that refers to a node. It is exact for a document that has not changed
    /// since a pinned position.
    #[inline]
    pub fn get_label(&self, node_slot: SlotIndex) -> Option<DocumentId> {
        if node_slot.to_index() >= self.labels.get_capacity() {
            return None;
        }
        DocumentId::from_label(
            self.labels
                .get_cell(node_slot.to_index())
                .load(Ordering::Relaxed),
        )
    }

    #[inline]
    pub fn prefetch_label(&self, node_slot: SlotIndex) {
        if node_slot.to_index() < self.labels.get_capacity() {
            self.labels.prefetch_row(node_slot.to_index());
        }
    }

    /// `node_slot` must be below the slot count.
    #[inline]
    pub(crate) fn set_label(&self, node_slot: SlotIndex, document_id: Option<DocumentId>) {
        let label = document_id.map_or(0, DocumentId::to_label);
        self.labels
            .get_cell(node_slot.to_index())
            .store(label, Ordering::Relaxed);
    }

    /// Makes a remote table drop the vectors that it receives from now on, unless its index has no
    /// codes. A search then reads too many vectors to ask a holder for them.
    pub(crate) fn update_storage_policy(&self) {
        if self.vectors.is_remote()
            && (self.graph.load().as_ref()).is_none_or(|graph| graph.get_code_bytes() > 0)
        {
            self.vectors.stop_storing();
        }
    }

    /// Returns whether this is a remote table that stores vectors until its graph gets codes.
    pub(crate) fn is_awaiting_codes(&self) -> bool {
        self.vectors.is_remote()
            && self.vectors.is_storing()
            && self.options.algorithm == VectorAlgorithm::Graph
            && self.vectors.get_vector_bytes() >= MIN_DISK_VECTOR_BYTES
    }

    /// Overwrites vectors and, if `graph` is given, their codes.
    pub fn write_vectors(
        &self,
        graph: Option<&Graph>,
        inserts: &[(SlotIndex, &[u8])],
    ) -> Result<(), VectorError> {
        for &(node_slot, vector) in inserts {
            self.vectors.write_vector(node_slot, vector)?;
            if let Some(graph) = graph {
                graph.set_code(node_slot, vector);
            }
        }
        Ok(())
    }

    pub(crate) fn get_vector_digest(&self) -> u64 {
        self.vectors.get_digest()
    }

    pub(crate) fn get_link_digest(&self) -> u64 {
        self.graph
            .load()
            .as_ref()
            .map_or(0, |graph| graph.get_digest())
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let label_bytes = u64::from(self.get_slot_count()) * size_of::<AtomicU64>() as u64;
        let graph_bytes = self.graph.load().as_ref().map_or(0, |graph| {
            let count_sketch_bytes = |members: &Arc<_>| self.sketches.get_memory_bytes(members);
            graph.get_memory_bytes() + graph.get_cell_members().map_or(0, count_sketch_bytes) as u64
        });
        let fixed_bytes = MIN_TABLE_BYTES * u64::from(self.get_slot_count() > 0);
        fixed_bytes + label_bytes + graph_bytes + self.vectors.get_memory_bytes()
    }

    /// Returns the slots that the inserts of its graph can reuse.
    pub fn count_free_slots(&self) -> u32 {
        (self.graph.load().as_ref()).map_or(0, |graph| graph.get_counts().get_free_count())
    }

    /// Returns the part of [`Self::get_memory_bytes`] that belongs to `free_count` free slots.
    pub(crate) fn get_reusable_bytes(&self, free_count: u32) -> u64 {
        let vectors = &self.vectors;
        let released_bytes = u64::from(vectors.is_resident()) * vectors.get_released_bytes();
        let slot_bytes =
            (self.get_memory_bytes() + released_bytes) / u64::from(self.get_slot_count().max(1));
        (u64::from(free_count) * slot_bytes).saturating_sub(released_bytes)
    }

    /// Zeroes the vectors of free slots, and returns their space.
    pub(crate) fn clear_slots(&self, ranges: &[Range<u32>]) -> Result<(), VectorError> {
        (ranges.iter()).try_for_each(|slots| self.vectors.release_slots(slots.clone()))
    }
}

/// A failed read is recorded by the vector table; see `VectorTable::get_damage`.
impl VectorSource for Table {
    #[inline]
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.vectors.read_vector_or_zeros(node, buffer)
    }

    #[inline]
    fn prefetch_vector(&self, node: SlotIndex) {
        self.vectors.prefetch_vector(node);
    }

    fn visit_vectors(
        &self,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, &[u8]),
    ) {
        let mut visited_count = 0;
        let _ =
            self.vectors
                .visit_vectors(nodes, &mut AlignedBuffer::default(), |index, vector| {
                    visit(index, vector);
                    visited_count = index + 1;
                });
        for (index, &node) in nodes.iter().enumerate().skip(visited_count) {
            visit(index, self.read_vector(node, buffer));
        }
    }

    fn measure_vectors(
        &self,
        query: &ExactQuery,
        nodes: &[SlotIndex],
        _buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, f32),
    ) {
        let (buffer, mut visited_count) = (&mut AlignedBuffer::default(), 0);
        let _ = (self.vectors).measure_vectors(query, nodes, buffer, |index, distance| {
            visit(index, distance);
            visited_count = index + 1;
        });
        (visited_count..nodes.len()).for_each(|index| visit(index, f32::INFINITY));
    }
}

#[inline]
pub fn find_table(tables: &[Arc<Table>], id: TableId) -> Option<&Arc<Table>> {
    Some(&tables[tables.binary_search_by_key(&id, |table| table.id).ok()?])
}
