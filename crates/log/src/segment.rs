//! Segment files: names, header and sequential decoding. Integers are little-endian.
//!
//! ```text
//! 0     magic "VGLOGSEG" | version u32 | salt u32 | generation u64 | first_index u64 | CRC-32C u32
//! 4096  frame | frame | ... | zeros, or frames from the file's earlier use
//! ```
//!
//! Invariants: a file gets a segment name only after its header is durable. Reads and writes bypass
//! the page cache, so a read never returns bytes that a failed write left in memory only.

use crate::append_checksum;
use crate::frame::{FramePrefix, PREFIX_BYTES};
use crate::read_buffer::{MAX_READ_BYTES, fill_read_buffer};
use crate::{LogEntry, LogError};
use bytes::{Buf, BufMut, Bytes};
use std::io;
use std::path::{Path, PathBuf};
use vecgraft_disk::{AlignedBuffer, BLOCK_BYTES, BlockFile, is_id_name};
use vecgraft_model::LogIndex;

const MAGIC: &[u8; 8] = b"VGLOGSEG";
const FORMAT_VERSION: u32 = 1;
/// From the magic to the CRC-32C above.
const HEADER_BYTES: usize = 36;
/// The header has its own block, which no append rewrites.
pub(crate) const FIRST_FRAME_OFFSET: u64 = BLOCK_BYTES as u64;
const SPARE_SUFFIX: &str = ".spare";
/// Distance between remembered offsets, and so the longest scan to an entry near them.
const OFFSET_SPACING_BYTES: u64 = 1 << 20;
/// A direct read gets no read-ahead, and a smaller one takes about as long.
const MIN_READ_BYTES: usize = 64 << 10;

pub(crate) fn generate_spare_path(directory: &Path) -> PathBuf {
    directory.join(format!("{:016x}{SPARE_SUFFIX}", rand::random::<u64>()))
}

pub(crate) fn is_spare_name(name: &str) -> bool {
    is_id_name(name, SPARE_SUFFIX)
}

/// Returns whether `name` is that of a segment, or of a purged segment that is kept for reuse.
pub fn is_segment_file_name(name: &str) -> bool {
    is_spare_name(name) || SegmentId::parse_path(Path::new(name)).is_some()
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct SegmentId {
    /// Incremented by each reset. Only the highest generation in a directory is part of the log.
    pub generation: u64,
    pub first_index: LogIndex,
}

impl SegmentId {
    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(format!(
            "{:06}-{:020}.segment",
            self.generation, self.first_index
        ))
    }

    pub fn parse_path(path: &Path) -> Option<Self> {
        let stem = path.file_name()?.to_str()?.strip_suffix(".segment")?;
        let (generation, first_index) = stem.split_once('-')?;
        let id = Self {
            generation: generation.parse().ok()?,
            first_index: first_index.parse().ok().filter(|index| *index > 0)?,
        };
        path.ends_with(id.get_path(Path::new(""))).then_some(id)
    }

    pub fn write_header(self, file: &BlockFile, salt: u32) -> io::Result<()> {
        let mut buffer = AlignedBuffer::default();
        let block = buffer.get_bytes_mut(BLOCK_BYTES);
        block[..HEADER_BYTES].copy_from_slice(&self.encode_header(FORMAT_VERSION, salt));
        file.write_uncached(block, 0)?;
        file.sync_data()
    }

    fn encode_header(self, version: u32, salt: u32) -> Vec<u8> {
        let mut header = MAGIC.to_vec();
        header.put_u32_le(version);
        header.put_u32_le(salt);
        header.put_u64_le(self.generation);
        header.put_u64_le(self.first_index);
        append_checksum(&mut header);
        header
    }

    /// Checks the header of this segment's file and returns its salt.
    pub fn read_salt(self, file: &BlockFile) -> Result<u32, LogError> {
        let header = read_bytes(file, 0, HEADER_BYTES)?;
        let mut fields = &header[MAGIC.len()..];
        let (version, salt) = (fields.get_u32_le(), fields.get_u32_le());
        let (path, expected_version) = (file.get_path().to_owned(), FORMAT_VERSION);
        if header != self.encode_header(version, salt) {
            let reason = "the header is invalid".to_owned();
            Err(LogError::Damaged { path, reason })
        } else if version != expected_version {
            Err(LogError::UnsupportedVersion {
                path,
                version,
                expected_version,
            })
        } else {
            Ok(salt)
        }
    }
}

/// Where a frame starts in its segment.
#[derive(Clone, Copy)]
pub(crate) struct FrameLocation {
    pub index: LogIndex,
    pub offset: u64,
}

impl FrameLocation {
    /// Returns whether this location is remembered, given where its frame or batch ends.
    pub fn is_sampled(self, end_offset: u64) -> bool {
        self.offset / OFFSET_SPACING_BYTES != end_offset / OFFSET_SPACING_BYTES
    }
}

/// Decodes a segment's frames in order.
pub(crate) struct SegmentReader {
    file: BlockFile,
    file_bytes: u64,
    salt: u32,
    location: FrameLocation,
    /// The file's bytes from `location.offset`.
    buffer: Bytes,
    expected_end_offset: u64,
    /// Frames decoded so far, one for each multiple of `OFFSET_SPACING_BYTES` that was passed.
    sampled_locations: Vec<FrameLocation>,
}

impl SegmentReader {
    /// Starts at `location`, or else at the first frame.
    pub fn open(
        directory: &Path,
        id: SegmentId,
        location: Option<FrameLocation>,
    ) -> Result<Self, LogError> {
        let file = BlockFile::open(&id.get_path(directory))?;
        Ok(Self {
            file_bytes: file.get_byte_count()?,
            salt: id.read_salt(&file)?,
            file,
            location: location.unwrap_or(FrameLocation {
                index: id.first_index,
                offset: FIRST_FRAME_OFFSET,
            }),
            buffer: Bytes::new(),
            expected_end_offset: 0,
            sampled_locations: Vec::new(),
        })
    }

    /// Returns the location of the next frame.
    pub fn get_location(&self) -> FrameLocation {
        self.location
    }

    /// Returns the locations that later reads should start from, which end with the next frame.
    pub fn into_locations(self) -> impl Iterator<Item = FrameLocation> {
        self.sampled_locations.into_iter().chain([self.location])
    }

    /// Announces that about `byte_count` more bytes will be decoded, so that they share one read.
    pub fn expect_bytes(&mut self, byte_count: u64) {
        self.expected_end_offset = self.location.offset.saturating_add(byte_count);
    }

    /// Returns the next entry, or `None` if no valid frame with the next index follows.
    pub fn read_next_entry(&mut self) -> Result<Option<LogEntry>, LogError> {
        if !self.fill_buffer(PREFIX_BYTES)? {
            return Ok(None);
        }
        let prefix = FramePrefix::decode(&self.buffer);
        let frame_bytes = prefix.get_frame_bytes();
        if prefix.index != self.location.index || !self.fill_buffer(frame_bytes)? {
            return Ok(None);
        }
        let entry = prefix.decode_entry(self.buffer.slice(..frame_bytes), self.salt);
        if entry.is_some() {
            if self
                .location
                .is_sampled(self.location.offset + frame_bytes as u64)
            {
                self.sampled_locations.push(self.location);
            }
            self.buffer.advance(frame_bytes);
            self.location.index += 1;
            self.location.offset += frame_bytes as u64;
        }
        Ok(entry)
    }

    /// Returns the next entry, which is known to have been durable.
    pub fn read_durable_entry(&mut self) -> Result<LogEntry, LogError> {
        self.read_next_entry()?
            .ok_or_else(|| self.describe_damage())
    }

    pub fn describe_damage(&self) -> LogError {
        let FrameLocation { index, offset } = self.location;
        LogError::Damaged {
            path: self.file.get_path().to_owned(),
            reason: format!(
                "entry {index} was durable, but offset {offset} holds no valid frame for it"
            ),
        }
    }

    /// Returns false if the file ends before `byte_count` bytes.
    fn fill_buffer(&mut self, byte_count: usize) -> Result<bool, LogError> {
        let offset = self.location.offset;
        let available_bytes = self.file_bytes.saturating_sub(offset) as usize;
        if (self.buffer.len() + 1..=available_bytes).contains(&byte_count) {
            let expected_bytes = self.expected_end_offset.saturating_sub(offset) as usize;
            let buffer_bytes = (expected_bytes.clamp(MIN_READ_BYTES, MAX_READ_BYTES))
                .max(byte_count + PREFIX_BYTES)
                .min(available_bytes);
            self.buffer = read_bytes(&self.file, offset, buffer_bytes)?;
        }
        Ok(self.buffer.len() >= byte_count)
    }
}

/// Reads the blocks that hold `byte_count` bytes from `offset`, and returns those bytes.
pub(crate) fn read_bytes(
    file: &BlockFile,
    offset: u64,
    byte_count: usize,
) -> Result<Bytes, LogError> {
    let skipped_bytes = offset as usize % BLOCK_BYTES;
    let block_bytes = (skipped_bytes + byte_count).next_multiple_of(BLOCK_BYTES);
    let block_offset = offset - skipped_bytes as u64;
    let blocks = fill_read_buffer(block_bytes, |bytes| {
        (file.read_uncached(bytes, block_offset))
            .map_err(|error| LogError::from_failed_read(file.get_path(), error))
    })?;
    Ok(blocks.slice(skipped_bytes..skipped_bytes + byte_count))
}
