//! Recognizes a redo's write of bytes that the slot was imported with, which need not reach the disk.
//! That is half of the writes after a sync, and nearly all after a restart.
//!
//! The slot's CRC-32C alone would match wrongly once in 2^32 writes, and no digest would show it. So
//! each slot also has a CRC with another polynomial; together they have 63 bits.
//!
//! Invariant: a cell is 0 unless its slot is unchanged since its import.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_memory::AtomicTable;
use vecgraft_model::NodeId;

pub(crate) struct ImportedSlots {
    cells: AtomicTable<AtomicU32>,
}

impl ImportedSlots {
    pub fn new() -> Self {
        Self {
            cells: AtomicTable::new(1),
        }
    }

    /// Records the `vectors` that were imported to the slots from `first_slot` on.
    pub fn record_vectors<'a>(
        &self,
        first_slot: NodeId,
        vectors: impl ExactSizeIterator<Item = &'a [u8]>,
    ) {
        self.cells
            .reserve_rows(first_slot.to_index() + vectors.len());
        for (index, vector) in (first_slot.to_index()..).zip(vectors) {
            let cell = self.cells.get_cell(index);
            cell.store(compute_fingerprint(vector), Relaxed);
        }
    }

    /// Returns whether `slot` still holds `vector` from its import, given that their checksums match.
    pub fn holds_vector(&self, slot: NodeId, vector: &[u8]) -> bool {
        (self.find_cell(slot)).is_some_and(|cell| cell.load(Relaxed) == compute_fingerprint(vector))
    }

    pub fn forget_slot(&self, slot: NodeId) {
        self.find_cell(slot).inspect(|cell| cell.store(0, Relaxed));
    }

    fn find_cell(&self, slot: NodeId) -> Option<&AtomicU32> {
        (slot.to_index() < self.cells.get_capacity()).then(|| self.cells.get_cell(slot.to_index()))
    }
}

fn compute_fingerprint(vector: &[u8]) -> u32 {
    crc_fast::crc32_iso_hdlc(vector) | 1
}
