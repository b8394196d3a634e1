//! Saves a table to a checkpoint's vector file, and adopts such a file on restore.
//!
//! Invariant: a table writes only to the file named by its own `file_id`. The id is random unless
//! the table was restored from that file, so a table from a sync never touches an older file.

use crate::concurrent_writes::run_writes;
use crate::memory_rows::{BLOCKS_PER_WORD, MemoryRows};
use crate::released_groups::is_zero;
use crate::table::Rows;
use crate::vector_file::HEADER_BYTES;
use crate::{VectorError, VectorTable};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_disk::{AlignedBuffer, BLOCK_BYTES, BlockFile};
use vecgraft_memory::CONTIGUOUS_ROW_COUNT;
use vecgraft_model::SlotIndex;

/// Blocks copied before each wait for the log.
const BATCH_BLOCK_COUNT: usize = 2048;
/// Blocks in one write. A log fsync can be queued behind one such write.
const MAX_WRITE_BLOCK_COUNT: usize = 128;
/// Writes of up to this many blocks run concurrently, as many as make up one of the maximum size.
const MAX_SHORT_BLOCK_COUNT: usize = 8;

/// Lets the caller order, pace and cancel a save. An error from either method ends it.
pub trait SaveControl {
    /// Blocks until every record applied so far is durable.
    fn wait_for_log(&mut self) -> io::Result<()>;
    /// Called after each write.
    fn pace_write(&mut self, byte_count: usize) -> io::Result<()>;
}

impl VectorTable {
    pub fn get_file_id(&self) -> u64 {
        *self.file_id.get_or_init(rand::random)
    }

    /// Returns the bytes that the next [`Self::save_file`] would overwrite in an existing file.
    pub fn get_dirty_bytes(&self) -> u64 {
        match &self.rows {
            Rows::Memory(rows) => rows.get_dirty_bytes(),
            Rows::Disk(_) => 0,
        }
    }

    /// Returns the disk space that the table takes by the end of the next [`Self::save_file`], and
    /// does not have yet.
    pub fn get_unsaved_bytes(&self) -> u64 {
        let slot_count = self.get_slot_count();
        if let Rows::Disk(rows) = &self.rows {
            return rows.count_unallocated_bytes(slot_count);
        }
        let new_count = slot_count.saturating_sub(self.saved_slot_count.load(Relaxed));
        let refilled_count = self.released.get_refilled_slot_count();
        (u64::from(new_count) + u64::from(refilled_count)) * self.layout.vector_bytes as u64
    }

    /// Makes every write to slots `0..slot_count` that preceded the call durable in the file at
    /// `path`, whose name must derive from [`Self::get_file_id`]. If the file exists, only blocks
    /// that changed since the last successful save are written. One save may run at a time.
    pub fn save_file(
        &self,
        path: &Path,
        slot_count: u32,
        control: &mut dyn SaveControl,
    ) -> Result<(), VectorError> {
        self.reserve_slots(slot_count);
        let rows = match &self.rows {
            Rows::Memory(rows) => rows,
            Rows::Disk(rows) => {
                let has_sync_failed = rows.buffer.pause_flushes().is_some();
                if let Some(file) = rows.buffer.file.get_file().filter(|_| has_sync_failed) {
                    self.check_file(file, slot_count, control)?;
                    *rows.buffer.pause_flushes() = None;
                }
                return rows.save_file(path, slot_count);
            }
        };
        let block_count = (slot_count as usize * self.layout.vector_bytes).div_ceil(BLOCK_BYTES);
        let file = if fs_err::exists(path)? {
            let file = BlockFile::open(path)?;
            // A failed save may have created the file, and lost its header with the writeback.
            self.layout.write_header(&file)?;
            file
        } else {
            list_word_masks(block_count)
                .for_each(|(word_index, mask)| rows.mark_dirty(word_index, mask));
            self.layout
                .create_file(path)
                .inspect_err(|_| drop(fs_err::remove_file(path)))?
        };
        file.allocate_bytes(HEADER_BYTES + (block_count * BLOCK_BYTES) as u64)?;
        let refilled_count = self.released.get_refilled_slot_count();
        let mut taken_words = Vec::new();
        write_dirty_blocks(rows, &file, block_count, &mut taken_words, control).inspect_err(
            |_| {
                for (word_index, bits) in taken_words.into_iter().enumerate() {
                    rows.mark_dirty(word_index, bits);
                }
            },
        )?;
        self.saved_slot_count.store(slot_count, Relaxed);
        self.released.mark_refills_saved(refilled_count);
        Ok(())
    }

    /// Reads the saved file at `path`, and calls `pace_read` after each read. In memory mode, the next
    /// [`Self::save_file`] then overwrites the vectors that are damaged there. In disk mode it fails on one.
    pub fn check_saved_file(
        &self,
        path: &Path,
        mut pace_read: impl FnMut(usize) -> io::Result<()>,
    ) -> Result<(), VectorError> {
        let Rows::Memory(rows) = &self.rows else {
            let slot_count = self.get_slot_count();
            return self.visit_steps(slot_count, |_, bytes| Ok(pace_read(bytes.len())?));
        };
        if !fs_err::exists(path)? {
            return Ok(());
        }
        let (file, mut buffer) = (BlockFile::open(path)?, AlignedBuffer::default());
        let vector_bytes = self.layout.vector_bytes;
        self.visit_steps(self.saved_slot_count.load(Relaxed), |offset, vectors| {
            let saved_vectors = buffer.get_bytes_mut(vectors.len());
            let is_readable = file.read_uncached(saved_vectors, offset).is_ok();
            let pairs = (vectors.chunks(vector_bytes)).zip(saved_vectors.chunks(vector_bytes));
            let first_index = (offset - HEADER_BYTES) as usize / vector_bytes;
            for (index, (vector, saved_vector)) in (first_index..).zip(pairs) {
                // The file may hold the intact copy of a vector that is damaged in memory.
                if (!is_readable || vector != saved_vector)
                    && self.checksums.compute_checksum(vector)
                        == self.checksums.get_checksum(SlotIndex(index as u32))
                {
                    rows.mark_rows_dirty(index..index + 1);
                }
            }
            Ok(pace_read(vectors.len())?)
        })
    }

    /// Finds out whether a failed fsync has lost writes to the `file` of a table in disk mode. A
    /// lost vector is damage, which a redo of the log since the last checkpoint repairs.
    fn check_file(
        &self,
        file: &BlockFile,
        slot_count: u32,
        control: &mut dyn SaveControl,
    ) -> Result<(), VectorError> {
        self.layout.write_header(file)?;
        file.sync_data()?;
        file.evict_cached_pages()?;
        self.visit_steps(slot_count, |_, bytes| Ok(control.pace_write(bytes.len())?))
    }

    /// Calls `visit` with the file offset and the vectors of consecutive runs of `0..slot_count`.
    fn visit_steps(
        &self,
        slot_count: u32,
        mut visit: impl FnMut(u64, &[u8]) -> Result<(), VectorError>,
    ) -> Result<(), VectorError> {
        let mut buffer = AlignedBuffer::default();
        for slots in self.list_steps(slot_count) {
            let offset = self.layout.get_slot_offset(slots.start);
            visit(offset, self.export_chunk(slots, &mut buffer)?)?;
        }
        Ok(())
    }

    /// Divides slots `0..slot_count` into arguments for [`Self::export_chunk`].
    pub fn list_steps(&self, slot_count: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        // Elements have at least 2 bytes, so every step starts at a block boundary.
        let step_slot_count = (MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES)
            .div_ceil(self.layout.vector_bytes)
            .next_power_of_two()
            .clamp(BLOCK_BYTES / size_of::<u16>(), CONTIGUOUS_ROW_COUNT);
        ((0..slot_count).step_by(step_slot_count))
            .map(move |slot| slot..slot.saturating_add(step_slot_count as u32).min(slot_count))
    }

    /// Writes slots `0..slot_count` to a new file that this table never changes afterwards.
    pub fn write_copy(
        &self,
        path: &Path,
        slot_count: u32,
        control: &mut dyn SaveControl,
    ) -> Result<(), VectorError> {
        let file = self.layout.create_file(path)?;
        file.allocate_bytes(self.layout.get_slot_offset(slot_count))?;
        self.visit_steps(slot_count, |mut offset, bytes| {
            for part in bytes.chunks(MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES) {
                file.write_uncached(part, offset)?;
                control.pace_write(part.len())?;
                offset += part.len() as u64;
            }
            Ok(())
        })?;
        Ok(file.sync_data()?)
    }

    /// Returns the bytes that precede the slots in such a file.
    pub fn encode_file_header(&self) -> Vec<u8> {
        self.layout.encode_header_block()
    }

    /// Makes a new, unused table the owner of a saved file with at least `slot_count` slots. The
    /// caller then imports them all with [`read_saved_bytes`](crate::ChunkImport::read_saved_bytes).
    pub fn adopt_file(
        &self,
        path: &Path,
        file_id: u64,
        slot_count: u32,
    ) -> Result<BlockFile, VectorError> {
        let file = self.layout.open_file(path, slot_count)?;
        self.file_id
            .set(file_id)
            .expect("a table must adopt a file before it is saved");
        if let Rows::Disk(rows) = &self.rows {
            rows.adopt_file(path)?;
        }
        self.saved_slot_count.store(slot_count, Relaxed);
        Ok(file)
    }
}

/// Lists the dirty words of blocks `0..block_count`, each with the mask of those blocks.
fn list_word_masks(block_count: usize) -> impl Iterator<Item = (usize, u64)> {
    (0..block_count.div_ceil(BLOCKS_PER_WORD)).map(move |word_index| {
        let bit_count = (block_count - word_index * BLOCKS_PER_WORD).min(BLOCKS_PER_WORD);
        (word_index, u64::MAX >> (BLOCKS_PER_WORD - bit_count))
    })
}

/// Copies blocks, waits for the log, and only then writes the copies, so that the file never holds
/// bytes of a record that is not durable. `taken_words` receives the dirty bits that were cleared.
fn write_dirty_blocks(
    rows: &MemoryRows,
    file: &BlockFile,
    block_count: usize,
    taken_words: &mut Vec<u64>,
    control: &mut dyn SaveControl,
) -> io::Result<()> {
    let mut buffer = AlignedBuffer::default();
    let mut word_masks = list_word_masks(block_count);
    loop {
        let mut block_indexes = Vec::new();
        while block_indexes.len() < BATCH_BLOCK_COUNT
            && let Some((word_index, mask)) = word_masks.next()
        {
            let bits = rows.take_dirty(word_index, mask);
            taken_words.push(bits);
            let dirty_bits = (0..BLOCKS_PER_WORD).filter(|bit| bits >> bit & 1 == 1);
            block_indexes.extend(dirty_bits.map(|bit| word_index * BLOCKS_PER_WORD + bit));
        }
        if block_indexes.is_empty() {
            return file.sync_data();
        }
        let copies = buffer.get_bytes_mut((BATCH_BLOCK_COUNT + BLOCKS_PER_WORD) * BLOCK_BYTES);
        for (&block_index, copy) in block_indexes.iter().zip(copies.chunks_mut(BLOCK_BYTES)) {
            // A block never crosses a contiguous group, whose size is a multiple of it.
            rows.copy_bytes(block_index * BLOCK_BYTES, copy);
        }
        control.wait_for_log()?;
        let blocks: Vec<_> = (block_indexes.iter().zip(copies.chunks(BLOCK_BYTES)))
            .map(|(block_index, copy)| (*block_index, is_zero(copy)))
            .collect();
        let (mut remaining_copies, mut short_writes) = (&*copies, Vec::new());
        for run in blocks.chunk_by(|left, right| (left.0 + 1, left.1) == *right) {
            let (first_index, is_hole) = run[0];
            let mut offset = HEADER_BYTES + (first_index * BLOCK_BYTES) as u64;
            let bytes;
            (bytes, remaining_copies) = remaining_copies.split_at(run.len() * BLOCK_BYTES);
            if is_hole && file.punch_hole(offset, bytes.len())? {
                control.pace_write(BLOCK_BYTES)?;
                continue;
            }
            if run.len() <= MAX_SHORT_BLOCK_COUNT {
                short_writes.push((bytes, offset));
                continue;
            }
            for part in bytes.chunks(MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES) {
                file.write_uncached(part, offset)?;
                control.pace_write(part.len())?;
                offset += part.len() as u64;
            }
        }
        let short_bytes = short_writes.iter().map(|(bytes, _)| bytes.len()).sum();
        if short_bytes > 0 {
            let max_thread_count = MAX_WRITE_BLOCK_COUNT / MAX_SHORT_BLOCK_COUNT;
            run_writes(short_writes, max_thread_count, |(bytes, offset), _| {
                file.write_uncached(bytes, offset)
            })?;
            control.pace_write(short_bytes)?;
        }
    }
}
