//! Appends frames to one segment file, in whole blocks.

use crate::frame::encode_frame;
use crate::segment::{FIRST_FRAME_OFFSET, SegmentId, generate_spare_path, read_bytes};
use crate::state::SegmentInfo;
use crate::{LogEntry, LogError, LogOptions};
use std::io;
use std::path::{Path, PathBuf};
use vecgraft_disk::{
    AlignedBuffer, BLOCK_BYTES, BlockFile, StepHook, get_free_bytes, sync_directory,
};

/// A file grows in steps, so that few fsyncs have to record a new size.
pub(crate) const ALLOCATION_STEP_BYTES: u64 = 4 << 20;

pub(crate) struct SegmentWriter {
    pub id: SegmentId,
    pub end_offset: u64,
    file: BlockFile,
    salt: u32,
    allocated_bytes: u64,
    /// The bytes of the last, partly filled block, which the next write repeats.
    tail: Vec<u8>,
    buffer: AlignedBuffer,
}

impl SegmentWriter {
    /// Creates an empty segment, in the file `spare_path` if one is given.
    pub fn create(
        directory: &Path,
        id: SegmentId,
        spare_path: Option<PathBuf>,
        hook: &StepHook,
    ) -> Result<Self, LogError> {
        hook.begin_step("log_write_header")?;
        let file = match spare_path {
            Some(path) => BlockFile::open(&path)?,
            None => BlockFile::create(&generate_spare_path(directory))?,
        };
        id.write_header(&file, rand::random())?;
        hook.begin_step("log_rename_segment")?;
        fs_err::rename(file.get_path(), id.get_path(directory))?;
        sync_directory(directory)?;
        Self::open(directory, id, FIRST_FRAME_OFFSET)
    }

    /// Reopens a segment and durably removes everything from `end_offset` on.
    pub fn open_truncated(
        directory: &Path,
        id: SegmentId,
        end_offset: u64,
    ) -> Result<Self, LogError> {
        let mut writer = Self::open(directory, id, end_offset)?;
        writer.file.set_byte_count(end_offset)?;
        writer.file.sync_data()?;
        writer.allocated_bytes = end_offset;
        Ok(writer)
    }

    fn open(directory: &Path, id: SegmentId, end_offset: u64) -> Result<Self, LogError> {
        let file = BlockFile::open(&id.get_path(directory))?;
        let tail_bytes = end_offset as usize % BLOCK_BYTES;
        Ok(Self {
            id,
            end_offset,
            salt: id.read_salt(&file)?,
            allocated_bytes: file.get_byte_count()?,
            tail: read_bytes(&file, end_offset - tail_bytes as u64, tail_bytes)?.to_vec(),
            buffer: AlignedBuffer::default(),
            file,
        })
    }

    pub fn get_info(&self) -> SegmentInfo {
        SegmentInfo {
            id: self.id,
            byte_count: self.end_offset - FIRST_FRAME_OFFSET,
        }
    }

    /// Appends `entries` and makes them durable. After an error the writer must not be used.
    pub fn write_entries(&mut self, entries: &[LogEntry], options: &LogOptions) -> io::Result<()> {
        let start_offset = self.end_offset - self.tail.len() as u64;
        let byte_count =
            self.tail.len() + entries.iter().map(LogEntry::get_byte_count).sum::<usize>();
        let blocks = self
            .buffer
            .get_bytes_mut(byte_count.next_multiple_of(BLOCK_BYTES));
        let (tail, mut remainder) = blocks.split_at_mut(self.tail.len());
        tail.copy_from_slice(&self.tail);
        for entry in entries {
            let frame;
            (frame, remainder) = remainder.split_at_mut(entry.get_byte_count());
            encode_frame(entry, self.salt, frame);
        }
        remainder.fill(0);
        self.tail.clear();
        self.tail
            .extend(&blocks[byte_count / BLOCK_BYTES * BLOCK_BYTES..byte_count]);
        self.end_offset = start_offset + byte_count as u64;

        if self.end_offset > self.allocated_bytes {
            // Allocating ahead keeps the file's length out of most fsyncs. If it is refused, the
            // write below extends the file or reports the full disk.
            let step_bytes = ALLOCATION_STEP_BYTES.min(options.segment_bytes);
            self.allocated_bytes = self.end_offset.next_multiple_of(step_bytes);
            // The last free blocks are left to a checkpoint, which can follow a `FLUSHALL`.
            if get_free_bytes(self.file.get_path()) >= 2 * step_bytes {
                let _ = self.file.allocate_bytes(self.allocated_bytes);
            }
        }
        options.step_hook.begin_step("log_write")?;
        self.file.write_uncached(blocks, start_offset)?;
        options.step_hook.begin_step("log_sync")?;
        self.file.sync_data()
    }
}
