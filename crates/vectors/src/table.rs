//! One table of vectors: writes, reads and bulk copies, for either storage mode.
//!
//! Invariants: a slot has one writer at a time. A read that overlaps a write of the same slot
//! returns unspecified bytes, which the caller must discard. A write stores the checksum first, so
//! such a reader finds the new checksum after an `Acquire` fence.

use crate::absent_slots::AbsentSlots;
use crate::checksums::Checksums;
use crate::deferred_writes::DeferredVectors;
use crate::disk_rows::DiskRows;
use crate::memory_rows::MemoryRows;
use crate::released_groups::ReleasedGroups;
use crate::remote::NO_SLOT_LIMIT;
use crate::vector_file::FileLayout;
use crate::{Fingerprint, StorageConfig, VectorError, WriteFailure};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicU32, fence};
use vecgraft_disk::AlignedBuffer;
use vecgraft_distance::ExactQuery;
use vecgraft_memory::load_shared_bytes;
use vecgraft_model::{SlotIndex, TableId};

#[expect(
    clippy::large_enum_variant,
    reason = "a box would add a pointer load to every read"
)]
pub(crate) enum Rows {
    Memory(MemoryRows),
    Disk(DiskRows),
}

pub struct VectorTable {
    pub(crate) layout: FileLayout,
    pub(crate) rows: Rows,
    /// Identifies this table's file in checkpoints. Random unless the table was restored.
    pub(crate) file_id: OnceLock<u64>,
    /// Slots that the last saved or adopted file holds.
    pub(crate) saved_slot_count: AtomicU32,
    pub(crate) checksums: Checksums,
    pub(crate) released: ReleasedGroups,
    pub(crate) absent: AbsentSlots,
    pub(crate) deferred: DeferredVectors,
    pub(crate) is_remote: bool,
    /// No slot from this one on has ever been stored.
    pub(crate) stored_slot_limit: AtomicU32,
    slot_count: AtomicU32,
}

impl VectorTable {
    /// Creates an empty table of vectors that are `vector_bytes` long. It performs no I/O.
    pub fn new(config: &StorageConfig, table_id: TableId, vector_bytes: usize) -> Self {
        assert!(vector_bytes > 0, "vector_bytes must be positive");
        let layout = FileLayout {
            table_id,
            vector_bytes,
        };
        let rows = match config {
            StorageConfig::Disk {
                directory,
                write_barrier,
                ..
            } if config.stores_on_disk(vector_bytes) => {
                Rows::Disk(DiskRows::new(layout, directory, write_barrier.clone()))
            }
            _ => Rows::Memory(MemoryRows::new(vector_bytes)),
        };
        Self {
            layout,
            rows,
            file_id: OnceLock::new(),
            saved_slot_count: AtomicU32::new(0),
            checksums: Checksums::new(table_id, vector_bytes),
            released: ReleasedGroups::new(vector_bytes),
            absent: AbsentSlots::new(),
            deferred: DeferredVectors::default(),
            is_remote: config.is_remote(),
            stored_slot_limit: AtomicU32::new(NO_SLOT_LIMIT),
            slot_count: AtomicU32::new(0),
        }
    }

    #[inline]
    pub fn get_vector_bytes(&self) -> usize {
        self.layout.vector_bytes
    }

    /// Returns whether the vectors are in memory, where a read never blocks.
    #[inline]
    pub fn is_resident(&self) -> bool {
        matches!(self.rows, Rows::Memory(_))
    }

    /// Returns the number of slots that were reserved, written or imported.
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count.load(Acquire)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let slot_count = u64::from(self.get_slot_count());
        let fingerprint_bytes = slot_count * Fingerprint::BYTE_COUNT as u64;
        if !self.is_resident() {
            // An imported slot also has a flag.
            return fingerprint_bytes + slot_count;
        }
        let resident_count = slot_count.saturating_sub(self.get_released_slot_count().into());
        let resident_count = resident_count.min(self.stored_slot_limit.load(Acquire).into());
        fingerprint_bytes + resident_count * self.layout.vector_bytes as u64
    }

    /// Makes slots `0..slot_count` readable. A slot holds zeros until it is written.
    pub fn reserve_slots(&self, slot_count: u32) {
        if slot_count <= self.get_slot_count() {
            return;
        }
        self.checksums.reserve_slots(slot_count as usize);
        if !self.is_storing() {
            self.absent.mark_absent(self.get_slot_count()..slot_count);
        } else if let Rows::Memory(rows) = &self.rows {
            rows.reserve_rows(slot_count as usize);
        }
        self.slot_count.fetch_max(slot_count, AcqRel);
    }

    /// Returns this table's share of the vectors digest; the store adds the shares with wrapping.
    /// It covers every slot, free ones too, so freeing a slot does not change it.
    pub fn get_digest(&self) -> u64 {
        self.checksums.get_digest()
    }

    /// Like [`Self::get_digest`] over the SHA-256 of each vector, whose value a client cannot choose.
    pub fn get_hash_digest(&self) -> u64 {
        self.checksums.get_hash_digest()
    }

    /// Returns what writing `vector` to `slot` would add to the digest, with wrapping. It reads no
    /// stored vector, and `slot` need not exist yet.
    pub fn compute_digest_delta(&self, slot: SlotIndex, vector: &[u8]) -> u64 {
        self.checksums
            .compute_digest_delta(slot, self.checksums.compute_checksum(vector))
    }

    /// Like [`Self::compute_digest_delta`] for a slot that will hold `old_vector`.
    pub fn compute_replacement_delta(
        &self,
        slot: SlotIndex,
        old_vector: &[u8],
        vector: &[u8],
    ) -> u64 {
        let [old_checksum, checksum] =
            [old_vector, vector].map(|own| self.checksums.compute_checksum(own));
        (self.checksums).compute_replacement_delta(slot, old_checksum, checksum)
    }

    /// Like [`Self::compute_digest_delta`] for a vector of zeros.
    pub fn compute_clearing_delta(&self, slot: SlotIndex) -> u64 {
        self.checksums.compute_digest_delta(slot, 0)
    }

    /// Overwrites `slot`, growing the table if needed. Different slots may be written concurrently.
    /// An absent slot can stay so until [`Self::install_deferred_vectors`]. Panics if `vector` has the wrong length.
    pub fn write_vector(&self, slot: SlotIndex, vector: &[u8]) -> Result<(), VectorError> {
        self.reserve_slots(slot.0 + 1);
        if !self.is_storing() {
            self.mark_used(slot);
            self.write_fingerprints(slot.0..slot.0 + 1, self.compute_fingerprint(vector));
            return Ok(());
        }
        if self.try_defer_write(slot, vector) {
            return Ok(());
        }
        if let Rows::Disk(rows) = &self.rows {
            rows.buffer.wait_for_capacity();
        }
        self.absent.overwrite_slots(slot.0..slot.0 + 1, |_| {
            self.mark_used(slot);
            match &self.rows {
                Rows::Memory(rows) => {
                    let fingerprint = self.compute_fingerprint(vector);
                    let _guard = self.checksums.begin_write(slot.0..slot.0 + 1);
                    self.checksums.set_fingerprints(slot, [fingerprint]);
                    fence(Release);
                    rows.write_row(slot.to_index(), vector);
                    Ok(())
                }
                Rows::Disk(rows) => rows.write_vector(&self.checksums, slot, vector),
            }
        })
    }

    /// Calls `visit(index, vector)` for each `slots[index]` in order, with memory prefetches or
    /// disk reads overlapped. `vector` is aligned for its element type. If a slot is absent, it fails
    /// before the first call. A disk read suspends a `SuspendableJob`.
    #[inline]
    pub fn visit_vectors(
        &self,
        slots: &[SlotIndex],
        buffer: &mut AlignedBuffer,
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), VectorError> {
        self.check_presence(slots)?;
        let vector = buffer.get_bytes_mut(self.layout.vector_bytes);
        match &self.rows {
            Rows::Memory(rows) => rows.visit_rows(slots, |index, row| {
                load_shared_bytes(row, vector);
                visit(index, vector);
            }),
            Rows::Disk(rows) => rows.visit_vectors(&self.checksums, slots, vector, &mut visit)?,
        }
        Ok(())
    }

    /// Calls `visit(index, distance)` for each `slots[index]` in order. Memory mode copies nothing.
    #[inline]
    pub fn measure_vectors(
        &self,
        query: &ExactQuery,
        slots: &[SlotIndex],
        buffer: &mut AlignedBuffer,
        mut visit: impl FnMut(usize, f32),
    ) -> Result<(), VectorError> {
        let Rows::Memory(rows) = &self.rows else {
            return self.visit_vectors(slots, buffer, |index, vector| {
                visit(index, query.compute_distance(vector));
            });
        };
        self.check_presence(slots)?;
        rows.measure_rows(query, slots, visit);
        Ok(())
    }

    /// Starts loading a vector in memory mode. It does nothing in disk mode.
    #[inline]
    pub fn prefetch_vector(&self, slot: SlotIndex) {
        if let (Rows::Memory(rows), true) = (&self.rows, self.is_storing()) {
            rows.prefetch_row(slot.to_index());
        }
    }

    /// Starts reading the ascending `slots` into the page cache. It does nothing in memory mode.
    pub fn prefetch_from_disk(&self, slots: impl Iterator<Item = SlotIndex>) {
        if let Rows::Disk(rows) = &self.rows
            && let Some(file) = rows.buffer.file.get_file()
        {
            let offsets = slots.map(|slot| self.layout.get_slot_offset(slot.0));
            file.prefetch_ranges(offsets, self.layout.vector_bytes);
        }
    }

    /// Copies one vector to `buffer`.
    pub fn read_vector<'a>(
        &self,
        slot: SlotIndex,
        buffer: &'a mut AlignedBuffer,
    ) -> Result<&'a [u8], VectorError> {
        let vector = buffer.get_bytes_mut(self.layout.vector_bytes);
        self.copy_vector(slot, vector)?;
        Ok(vector)
    }

    /// Like [`Self::read_vector`], for a caller that checks [`Self::get_damage`] afterwards. A failed
    /// read returns zeros.
    #[inline]
    pub fn read_vector_or_zeros<'a>(&self, slot: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.resize(self.layout.vector_bytes, 0);
        if self.copy_vector(slot, buffer).is_err() {
            buffer.fill(0);
        }
        buffer
    }

    #[inline]
    pub fn copy_vector(&self, slot: SlotIndex, vector: &mut [u8]) -> Result<(), VectorError> {
        self.check_presence(&[slot])?;
        match &self.rows {
            Rows::Memory(rows) => load_shared_bytes(rows.get_row(slot.to_index()), vector),
            Rows::Disk(rows) => {
                rows.visit_vectors(&self.checksums, &[slot], vector, &mut |_, _| {})?
            }
        }
        Ok(())
    }

    /// Copies consecutive slots to `buffer`. A slot that is written meanwhile is torn. `slots` must
    /// be non-empty and must not cross a multiple of 65,536.
    pub fn export_chunk<'a>(
        &self,
        slots: Range<u32>,
        buffer: &'a mut AlignedBuffer,
    ) -> Result<&'a [u8], VectorError> {
        self.report_absence(self.find_absent_slot(slots.clone()))?;
        self.reserve_slots(slots.end);
        let vector_bytes = self.layout.vector_bytes;
        let bytes = buffer.get_bytes_mut(slots.len() * vector_bytes);
        match &self.rows {
            Rows::Memory(rows) => rows.copy_bytes(slots.start as usize * vector_bytes, bytes),
            Rows::Disk(rows) => rows.read_slots(&self.checksums, slots, bytes)?,
        }
        Ok(bytes)
    }

    /// Like [`Self::export_chunk`], but appends to `output`. Only disk mode uses `buffer`.
    pub fn append_chunk(
        &self,
        slots: Range<u32>,
        buffer: &mut AlignedBuffer,
        output: &mut Vec<u8>,
    ) -> Result<(), VectorError> {
        if let Rows::Memory(rows) = &self.rows {
            self.report_absence(self.find_absent_slot(slots.clone()))?;
            self.reserve_slots(slots.end);
            let vector_bytes = self.layout.vector_bytes;
            let offset = slots.start as usize * vector_bytes;
            rows.append_bytes(offset, slots.len() * vector_bytes, output);
        } else {
            output.extend_from_slice(self.export_chunk(slots, buffer)?);
        }
        Ok(())
    }

    /// Repeats a failed flush, so that [`Self::get_write_failure`] is current.
    pub fn retry_flush(&self) {
        if let Rows::Disk(rows) = &self.rows {
            rows.buffer.retry_flush();
        }
    }

    /// Returns why the last flush to the file failed, as it does on a full disk.
    pub fn get_write_failure(&self) -> Option<WriteFailure> {
        match &self.rows {
            Rows::Memory(_) => None,
            Rows::Disk(rows) => rows.buffer.get_write_failure(),
        }
    }

    /// Returns the first failed disk read. The table's content must then be fetched again.
    pub fn get_damage(&self) -> Option<VectorError> {
        match &self.rows {
            Rows::Memory(_) => None,
            Rows::Disk(rows) => rows.get_damage(),
        }
    }
}
