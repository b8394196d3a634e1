//! Vectors in a file.
//!
//! Invariant: bytes read from the file are returned only if they match the slot's checksum.

use crate::checksums::Checksums;
use crate::imported_slots::ImportedSlots;
use crate::lazy_file::LazyFile;
use crate::vector_file::FileLayout;
use crate::write_buffer::WriteBuffer;
use crate::{VectorError, WriteBarrier};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use vecgraft_disk::{AlignedBuffer, BlockFile, MAX_RANGE_COUNT, ScatteredReader};
use vecgraft_model::SlotIndex;
use vecgraft_threads::roles::VECTOR_FLUSHER;

pub(crate) struct DiskRows {
    layout: FileLayout,
    pub buffer: Arc<WriteBuffer>,
    /// The outcome of starting the thread that flushes `buffer`.
    flusher: OnceLock<Result<(), VectorError>>,
    reader: OnceLock<ScatteredReader>,
    pub imports: ImportedSlots,
    damage: OnceLock<VectorError>,
}

impl DiskRows {
    pub fn new(layout: FileLayout, directory: &Path, write_barrier: WriteBarrier) -> Self {
        let file = LazyFile::new(layout, directory);
        let buffer = Arc::new(WriteBuffer::new(layout, file, write_barrier.clone()));
        write_barrier.register_buffer(&buffer);
        Self {
            layout,
            buffer,
            flusher: OnceLock::new(),
            reader: OnceLock::new(),
            imports: ImportedSlots::new(),
            damage: OnceLock::new(),
        }
    }

    pub fn get_damage(&self) -> Option<VectorError> {
        self.damage.get().cloned()
    }

    pub fn adopt_file(&self, saved_path: &Path) -> Result<(), VectorError> {
        self.buffer.close_predecessors();
        self.buffer.file.adopt_file(saved_path)
    }

    /// Makes all writes so far durable and gives the file a second name, `saved_path`.
    pub fn save_file(&self, saved_path: &Path, slot_count: u32) -> Result<(), VectorError> {
        self.buffer.save_vectors(slot_count)?;
        if !fs_err::exists(saved_path)? {
            fs_err::hard_link(&self.buffer.file.path, saved_path)?;
        }
        Ok(())
    }

    /// Returns the bytes by which the file must grow to hold `slot_count` slots.
    pub fn count_unallocated_bytes(&self, slot_count: u32) -> u64 {
        let file = self.buffer.file.get_file();
        let byte_count = file.and_then(|file| file.get_byte_count().ok());
        (self.layout.get_slot_offset(slot_count)).saturating_sub(byte_count.unwrap_or(0))
    }

    /// Call [`WriteBuffer::wait_for_capacity`] first.
    pub fn write_vector(
        &self,
        checksums: &Checksums,
        slot: SlotIndex,
        vector: &[u8],
    ) -> Result<(), VectorError> {
        assert_eq!(
            vector.len(),
            self.layout.vector_bytes,
            "vector.len() must equal vector_bytes"
        );
        self.start_flusher()?;
        let fingerprint = checksums.compute_fingerprint(vector);
        if self.imports.contains_slot(slot) && fingerprint == checksums.peek_fingerprint(slot) {
            return Ok(());
        }
        self.imports.forget_slot(slot);
        let vector = Arc::from(vector);
        let mut locked_slot = self.buffer.vectors.lock_slot(slot);
        let _guard = checksums.begin_write(slot.0..slot.0 + 1);
        locked_slot.insert_vector(vector);
        checksums.set_fingerprints(slot, [fingerprint]);
        Ok(())
    }

    /// Reads `slots` concurrently. `vector` is scratch of one vector's length.
    pub fn visit_vectors(
        &self,
        checksums: &Checksums,
        slots: &[SlotIndex],
        vector: &mut [u8],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), VectorError> {
        for (group_index, group) in slots.chunks(MAX_RANGE_COUNT).enumerate() {
            let mut buffered_vectors = [const { None }; MAX_RANGE_COUNT];
            for (slot, buffered_vector) in group.iter().zip(&mut buffered_vectors) {
                *buffered_vector = self.buffer.vectors.lock_slot(*slot).get_vector().cloned();
            }
            let offsets = (group.iter().zip(&buffered_vectors))
                .filter(|(_, buffered_vector)| buffered_vector.is_none())
                .map(|(slot, _)| self.layout.get_slot_offset(slot.0));
            let file = self.buffer.file.get_file();
            let read_ranges = |file| {
                let reader = self.reader.get_or_init(|| ScatteredReader::new(file));
                (reader.read_ranges(file, &Vec::from_iter(offsets), vector.len()))
                    .map_err(|error| self.report_damage(error.into()))?
                    .ok_or(VectorError::WouldBlock)
            };
            let bytes = file.map(read_ranges).transpose()?;
            let mut read_vectors = bytes.iter().flat_map(|bytes| bytes.iterate_ranges());
            for (index, &slot) in group.iter().enumerate() {
                if let Some(buffered_vector) = &buffered_vectors[index] {
                    vector.copy_from_slice(buffered_vector);
                } else if let Some((file, (read_vector, is_cached))) = file.zip(read_vectors.next())
                {
                    // A stale page holds an earlier vector of the slot, whose checksum can be equal.
                    let is_current = match is_cached {
                        true => {
                            checksums.compute_fingerprint(read_vector)
                                == checksums.peek_fingerprint(slot)
                        }
                        false => {
                            checksums.compute_checksum(read_vector) == checksums.get_checksum(slot)
                        }
                    };
                    match is_current {
                        true => vector.copy_from_slice(read_vector),
                        false => self.reread_vector(file, checksums, slot, vector)?,
                    }
                } else {
                    vector.fill(0);
                }
                visit(group_index * MAX_RANGE_COUNT + index, vector);
            }
        }
        Ok(())
    }

    /// Fills `bytes` with the vectors of `slots`, without caching them.
    pub fn read_slots(
        &self,
        checksums: &Checksums,
        slots: Range<u32>,
        bytes: &mut [u8],
    ) -> Result<(), VectorError> {
        let buffered_vectors = (self.buffer.vectors).list_vectors(slots.clone(), Duration::ZERO);
        let file = self.buffer.file.get_file();
        match file {
            Some(file) => (file.read_uncached(bytes, self.layout.get_slot_offset(slots.start)))
                .map_err(|error| self.report_damage(error.into()))?,
            None => bytes.fill(0),
        }
        for (slot_index, vector) in buffered_vectors {
            let offset = (slot_index - slots.start) as usize * vector.len();
            bytes[offset..][..vector.len()].copy_from_slice(&vector);
        }
        let Some(file) = file else {
            return Ok(());
        };
        for (slot, vector) in slots
            .map(SlotIndex)
            .zip(bytes.chunks_mut(self.layout.vector_bytes))
        {
            if checksums.compute_checksum(vector) != checksums.get_checksum(slot) {
                self.reread_vector(file, checksums, slot, vector)?;
            }
        }
        Ok(())
    }

    /// A mismatch is damage, a race with a write, or a cached page that a direct write could not
    /// invalidate. Reading from the disk again, with the slot locked, excludes the last two.
    fn reread_vector(
        &self,
        file: &BlockFile,
        checksums: &Checksums,
        slot: SlotIndex,
        vector: &mut [u8],
    ) -> Result<(), VectorError> {
        let locked_slot = self.buffer.vectors.lock_slot(slot);
        if let Some(buffered_vector) = locked_slot.get_vector() {
            vector.copy_from_slice(buffered_vector);
        } else {
            self.read_slot_uncached(file, slot, vector)?;
        }
        let (checksum, expected_checksum) = (
            checksums.compute_checksum(vector),
            checksums.get_checksum(slot),
        );
        if checksum == expected_checksum {
            return Ok(());
        }
        Err(self.report_damage(VectorError::DamagedSlot {
            path: self.buffer.file.path.clone(),
            slot: slot.0,
            checksum,
            expected_checksum,
        }))
    }

    fn read_slot_uncached(
        &self,
        file: &BlockFile,
        slot: SlotIndex,
        vector: &mut [u8],
    ) -> Result<(), VectorError> {
        let sectors = self
            .layout
            .get_slot_sectors(slot.0, file.get_sector_bytes());
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_bytes_mut((sectors.end - sectors.start) as usize);
        file.read_uncached(bytes, sectors.start)
            .map_err(|error| self.report_damage(error.into()))?;
        let offset = (self.layout.get_slot_offset(slot.0) - sectors.start) as usize;
        vector.copy_from_slice(&bytes[offset..][..vector.len()]);
        Ok(())
    }

    fn report_damage(&self, error: VectorError) -> VectorError {
        if self.damage.set(error.clone()).is_ok() {
            tracing::error!(%error, "a vector cannot be read from disk");
        }
        error
    }

    fn start_flusher(&self) -> Result<(), VectorError> {
        let spawn_thread = || {
            let buffer = self.buffer.clone();
            VECTOR_FLUSHER.spawn(move || buffer.run_flusher())?;
            Ok(())
        };
        self.flusher.get_or_init(spawn_thread).clone()
    }
}

impl Drop for DiskRows {
    fn drop(&mut self) {
        self.buffer.file.remove_name();
        self.buffer.close();
    }
}
