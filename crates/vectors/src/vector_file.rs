//! The vector file format, shared by checkpoints and disk mode.
//!
//! ```text
//! 0     magic "VGVECTOR" | version u32 | table_id u32 | vector_bytes u64 | zero padding
//! 4096  slot 0 | slot 1 | ...
//! ```
//!
//! The file holds no checksums, because its slots are overwritten in place. The vectors digest
//! verifies them after the redo.

use crate::VectorError;
use std::ops::Range;
use std::path::Path;
use vecgraft_disk::{BLOCK_BYTES, BlockFile};
use vecgraft_model::TableId;

const MAGIC: &[u8; 8] = b"VGVECTOR";
const FORMAT_VERSION: u32 = 1;
/// A whole block, so that the slots start aligned for direct I/O.
pub(crate) const HEADER_BYTES: u64 = BLOCK_BYTES as u64;

/// The fields that a vector file's header must match.
#[derive(Clone, Copy)]
pub(crate) struct FileLayout {
    pub table_id: TableId,
    pub vector_bytes: usize,
}

impl FileLayout {
    pub fn get_slot_offset(self, slot_index: u32) -> u64 {
        HEADER_BYTES + u64::from(slot_index) * self.vector_bytes as u64
    }

    /// Returns the smallest range of whole sectors that holds a slot.
    pub fn get_slot_sectors(self, slot_index: u32, sector_bytes: usize) -> Range<u64> {
        let (offset, sector_bytes) = (self.get_slot_offset(slot_index), sector_bytes as u64);
        let end = offset + self.vector_bytes as u64;
        offset - offset % sector_bytes..end.next_multiple_of(sector_bytes)
    }

    pub fn create_file(self, path: &Path) -> Result<BlockFile, VectorError> {
        let file = BlockFile::create(path)?;
        self.write_header(&file)?;
        Ok(file)
    }

    pub fn write_header(self, file: &BlockFile) -> Result<(), VectorError> {
        Ok(file.write_cached(&self.encode_header_block(), 0)?)
    }

    pub fn encode_header_block(self) -> Vec<u8> {
        let mut header = self.encode_header();
        header.resize(BLOCK_BYTES, 0);
        header
    }

    /// Opens a file that must hold at least `slot_count` slots.
    pub fn open_file(self, path: &Path, slot_count: u32) -> Result<BlockFile, VectorError> {
        let file = BlockFile::open(path)?;
        // A redo repairs only what it sees to be wrong, so it must see what the disk holds.
        let _ = file.sync_data();
        file.evict_cached_pages()?;
        let expected_header = self.encode_header();
        let mut header = vec![0; expected_header.len()];
        file.read_cached(&mut header, 0)?;
        let (byte_count, expected_bytes) =
            (file.get_byte_count()?, self.get_slot_offset(slot_count));
        let reason = if header != expected_header {
            format!(
                "header does not match format version {FORMAT_VERSION}, table_id {} and vector_bytes {}",
                self.table_id.0, self.vector_bytes
            )
        } else if byte_count < expected_bytes {
            format!("length is {byte_count} bytes, expected at least {expected_bytes}")
        } else {
            return Ok(file);
        };
        Err(VectorError::DamagedFile {
            path: path.to_owned(),
            reason,
        })
    }

    fn encode_header(self) -> Vec<u8> {
        [
            &MAGIC[..],
            &FORMAT_VERSION.to_le_bytes(),
            &self.table_id.0.to_le_bytes(),
            &(self.vector_bytes as u64).to_le_bytes(),
        ]
        .concat()
    }
}
