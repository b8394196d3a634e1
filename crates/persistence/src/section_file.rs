//! Files that hold the chunks of one section back to back. The manifest has their locations and
//! checksums. They are written once, and bypass the page cache in both directions.

use crate::PersistenceError;
use crate::pacing::Pacer;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use vecgraft_disk::{AlignedBuffer, BLOCK_BYTES, BlockFile};
use vecgraft_store::{ChunkId, Manifest};
use vecgraft_vectors::SaveControl;

/// Bytes in one write. A log fsync can be queued behind one such write.
const WRITE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Section {
    Documents,
    /// Only in checkpoints of versions 1 to 3.
    Labels,
    Links,
}

impl Section {
    pub const ALL: [Self; 3] = [Self::Documents, Self::Labels, Self::Links];

    pub fn iterate_sections(snapshot: &Manifest) -> impl Iterator<Item = Self> {
        (Self::ALL.into_iter()).filter(|section| *section != Self::Labels || snapshot.has_labels())
    }

    /// Returns `None` for vectors, which have files of their own.
    pub fn find(chunk_id: ChunkId) -> Option<Self> {
        match chunk_id {
            ChunkId::Documents { .. } | ChunkId::KeyRange { .. } => Some(Self::Documents),
            ChunkId::Labels { .. } => Some(Self::Labels),
            ChunkId::Links { .. } => Some(Self::Links),
            ChunkId::Vectors { .. } | ChunkId::Codes { .. } | ChunkId::Checksums { .. } => None,
        }
    }

    /// Returns the section's chunks, and an estimate of their bytes.
    pub fn list_chunks(self, snapshot: &Manifest) -> (Vec<ChunkId>, u64) {
        let mut chunk_ids = snapshot.list_chunks();
        chunk_ids.retain(|chunk_id| Self::find(*chunk_id) == Some(self));
        let sizes = chunk_ids
            .iter()
            .map(|id| snapshot.estimate_chunk_bytes(*id));
        let estimated_bytes = sizes.sum();
        (chunk_ids, estimated_bytes)
    }

    pub fn get_suffix(self) -> &'static str {
        match self {
            Self::Documents => ".documents",
            Self::Labels => ".labels",
            Self::Links => ".links",
        }
    }

    pub fn get_file_name(self, checkpoint_id: u64) -> String {
        format!("{checkpoint_id:016x}{}", self.get_suffix())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChunkLocation {
    pub offset: u64,
    pub byte_count: u64,
    pub checksum: u32,
}

impl ChunkLocation {
    pub fn describe(offset: u64, bytes: &[u8]) -> Self {
        Self {
            offset,
            byte_count: bytes.len() as u64,
            checksum: crc_fast::crc32_iscsi(bytes),
        }
    }

    pub fn read_chunk<'a>(
        self,
        file: &BlockFile,
        buffer: &'a mut AlignedBuffer,
    ) -> Result<&'a [u8], PersistenceError> {
        let (skipped_bytes, byte_count) =
            (self.offset as usize % BLOCK_BYTES, self.byte_count as usize);
        let blocks =
            buffer.get_bytes_mut((skipped_bytes + byte_count).next_multiple_of(BLOCK_BYTES));
        file.read_uncached(blocks, self.offset - skipped_bytes as u64)?;
        let bytes = &blocks[skipped_bytes..][..byte_count];
        let checksum = crc_fast::crc32_iscsi(bytes);
        if checksum != self.checksum {
            return Err(PersistenceError::Damaged {
                path: file.get_path().to_owned(),
                reason: format!(
                    "the {byte_count} bytes at offset {} have checksum {checksum:#010x}, expected {:#010x}",
                    self.offset, self.checksum
                ),
            });
        }
        Ok(bytes)
    }
}

pub(crate) struct SectionWriter {
    file: BlockFile,
    buffer: AlignedBuffer,
    buffered_bytes: usize,
    written_bytes: u64,
}

impl SectionWriter {
    /// Allocating `estimated_bytes` at once finds a full disk early, and keeps the writes from
    /// extending the file.
    pub fn create(path: &Path, estimated_bytes: u64) -> io::Result<Self> {
        let file = BlockFile::create(path)?;
        file.allocate_bytes(estimated_bytes)?;
        Ok(Self {
            file,
            buffer: AlignedBuffer::default(),
            buffered_bytes: 0,
            written_bytes: 0,
        })
    }

    pub fn append_chunk(
        &mut self,
        mut bytes: &[u8],
        pacer: &mut Pacer,
    ) -> io::Result<ChunkLocation> {
        let location =
            ChunkLocation::describe(self.written_bytes + self.buffered_bytes as u64, bytes);
        while !bytes.is_empty() {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(WRITE_BYTES - self.buffered_bytes));
            self.buffer.get_bytes_mut(WRITE_BYTES)[self.buffered_bytes..][..part.len()]
                .copy_from_slice(part);
            self.buffered_bytes += part.len();
            if self.buffered_bytes == WRITE_BYTES {
                self.write_buffer(pacer)?;
            }
        }
        Ok(location)
    }

    pub fn finish(mut self, pacer: &mut Pacer) -> io::Result<()> {
        self.write_buffer(pacer)?;
        // After deletes, the estimate can be much too high.
        self.file.set_byte_count(self.written_bytes)?;
        self.file.sync_data()
    }

    fn write_buffer(&mut self, pacer: &mut Pacer) -> io::Result<()> {
        let blocks = self
            .buffer
            .get_bytes_mut(self.buffered_bytes.next_multiple_of(BLOCK_BYTES));
        blocks[self.buffered_bytes..].fill(0);
        self.file.write_uncached(blocks, self.written_bytes)?;
        self.written_bytes += blocks.len() as u64;
        self.buffered_bytes = 0;
        pacer.pace_write(blocks.len())
    }
}
