//! Overwrites consecutive slots of a table that is being loaded.

use crate::disk_rows::DiskRows;
use crate::table::Rows;
use crate::{VectorError, VectorTable};
use std::ops::Range;
use vecgraft_disk::{AlignedBuffer, BlockFile};
use vecgraft_model::SlotIndex;

/// Vectors are stored, summed and visited in runs of this size, which stay in the CPU cache.
const RUN_BYTES: usize = 128 << 10;

/// Consecutive slots that are being overwritten. Fill the bytes, then call [`Self::finish`].
pub struct ChunkImport<'a> {
    table: &'a VectorTable,
    first_slot: SlotIndex,
    bytes: &'a mut [u8],
    is_in_file: bool,
}

impl ChunkImport<'_> {
    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        self.bytes
    }

    /// Fills the bytes from `file`, which [`VectorTable::adopt_file`] returned for this table.
    pub fn read_saved_bytes(&mut self, file: &BlockFile) -> Result<(), VectorError> {
        let offset = self.table.layout.get_slot_offset(self.first_slot.0);
        self.is_in_file = true;
        Ok(file.read_uncached(self.bytes, offset)?)
    }

    /// Stores the vectors and their checksums. It calls `visit(first_slot, vectors)` for runs of
    /// whole vectors that are still in the CPU cache, so that the caller can compute their codes.
    pub fn finish(self, visit: impl FnMut(SlotIndex, &[u8])) -> Result<(), VectorError> {
        (self.table).store_vectors(self.first_slot, self.bytes, self.is_in_file, visit)
    }
}

impl VectorTable {
    /// Starts overwriting `slots`, which must be non-empty and must not cross a multiple of 65,536.
    /// Disk mode is fastest if they start at a multiple of 4,096 bytes.
    pub fn begin_import<'a>(
        &'a self,
        slots: Range<u32>,
        buffer: &'a mut AlignedBuffer,
    ) -> ChunkImport<'a> {
        ChunkImport {
            table: self,
            first_slot: SlotIndex(slots.start),
            bytes: buffer.get_bytes_mut(slots.len() * self.layout.vector_bytes),
            is_in_file: false,
        }
    }

    /// Like an import that is filled with `vectors`. Only disk mode copies them to `buffer`.
    pub fn import_vectors(
        &self,
        first_slot: SlotIndex,
        vectors: &[u8],
        buffer: &mut AlignedBuffer,
        visit: impl FnMut(SlotIndex, &[u8]),
    ) -> Result<(), VectorError> {
        if self.is_resident() {
            return self.store_vectors(first_slot, vectors, false, visit);
        }
        let aligned_vectors = buffer.get_bytes_mut(vectors.len());
        aligned_vectors.copy_from_slice(vectors);
        self.store_vectors(first_slot, aligned_vectors, false, visit)
    }

    fn store_vectors(
        &self,
        mut slot: SlotIndex,
        bytes: &[u8],
        is_in_file: bool,
        mut visit: impl FnMut(SlotIndex, &[u8]),
    ) -> Result<(), VectorError> {
        let vector_bytes = self.layout.vector_bytes;
        let slots = slot.0..slot.0 + (bytes.len() / vector_bytes) as u32;
        self.reserve_slots(slots.end);
        let group_starts = slots.step_by(self.get_group_slot_count() as usize);
        group_starts.for_each(|slot| self.mark_used(SlotIndex(slot)));
        let zero_runs = self.list_zero_runs(slot, bytes);
        if let (Rows::Disk(rows), false) = (&self.rows, is_in_file) {
            self.write_to_file(rows, slot, bytes, &zero_runs)?;
        }
        for run in bytes.chunks(RUN_BYTES.next_multiple_of(vector_bytes)) {
            let vectors = run.chunks(vector_bytes);
            let fingerprints =
                Vec::from_iter(vectors.map(|vector| self.compute_fingerprint(vector)));
            let end_slot = slot.0 + fingerprints.len() as u32;
            match &self.rows {
                Rows::Memory(rows) => rows.write_rows(slot.to_index(), run),
                Rows::Disk(rows) => rows.imports.record_slots(slot.0..end_slot),
            }
            self.checksums.set_fingerprints(slot, fingerprints);
            (self.absent).overwrite_slots(slot.0..end_slot, |_| Ok::<_, VectorError>(()))?;
            visit(slot, run);
            slot.0 = end_slot;
        }
        (zero_runs.into_iter()).for_each(|run| self.mark_imported_zeros(run));
        Ok(())
    }

    /// Bypasses the write buffer and the page cache, and frees the blocks of `zero_runs`.
    pub(crate) fn write_to_file(
        &self,
        rows: &DiskRows,
        first_slot: SlotIndex,
        bytes: &[u8],
        zero_runs: &[Range<u32>],
    ) -> Result<(), VectorError> {
        let file = rows.buffer.file.allocate_slots(self.get_slot_count())?;
        file.write_uncached(bytes, self.layout.get_slot_offset(first_slot.0))?;
        for run in zero_runs {
            let offset = self.layout.get_slot_offset(run.start);
            file.punch_hole(offset, run.len() * self.layout.vector_bytes)?;
        }
        Ok(())
    }
}
