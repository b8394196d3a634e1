//! An entry and its encoding in a segment. Integers are little-endian.
//!
//! ```text
//! checksum u32 | header_bytes u32 | record_bytes u32 | index u64 | header | record
//! ```
//!
//! The checksum is the CRC-32C of the rest of the frame, XORed with the segment's salt, so that a
//! frame left over from a segment file's earlier use is invalid.

use bytes::{Buf, BufMut, Bytes};
use minicbor::{Decode, Encode};
use vecgraft_model::LogIndex;

/// The four fixed fields above.
pub(crate) const PREFIX_BYTES: usize = 20;
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Debug, Eq, PartialEq, Encode, Decode)]
pub struct LogEntry {
    #[n(0)]
    pub index: LogIndex,
    /// Opaque, owned by consensus.
    #[cbor(n(1), with = "vecgraft_model::cbor")]
    pub header: Bytes,
    /// Empty if the entry carries no record.
    #[cbor(n(2), with = "vecgraft_model::cbor")]
    pub record: Bytes,
}

impl LogEntry {
    /// Returns the entry's size in a segment, which is what `max_bytes` limits count.
    pub fn get_byte_count(&self) -> usize {
        PREFIX_BYTES + self.header.len() + self.record.len()
    }
}

/// Fills `frame`, which must be as long as [`LogEntry::get_byte_count`].
pub(crate) fn encode_frame(entry: &LogEntry, salt: u32, frame: &mut [u8]) {
    let (checksum, body) = frame.split_at_mut(CHECKSUM_BYTES);
    let mut output = &mut *body;
    output.put_u32_le(entry.header.len() as u32);
    output.put_u32_le(entry.record.len() as u32);
    output.put_u64_le(entry.index);
    output.put_slice(&entry.header);
    output.put_slice(&entry.record);
    checksum.copy_from_slice(&(crc_fast::crc32_iscsi(body) ^ salt).to_le_bytes());
}

/// The fixed-size start of a frame, not yet verified.
pub(crate) struct FramePrefix {
    checksum: u32,
    header_bytes: usize,
    record_bytes: usize,
    pub index: LogIndex,
}

impl FramePrefix {
    /// Panics if `bytes` is shorter than [`PREFIX_BYTES`].
    pub fn decode(mut bytes: &[u8]) -> Self {
        Self {
            checksum: bytes.get_u32_le(),
            header_bytes: bytes.get_u32_le() as usize,
            record_bytes: bytes.get_u32_le() as usize,
            index: bytes.get_u64_le(),
        }
    }

    pub fn get_frame_bytes(&self) -> usize {
        PREFIX_BYTES + self.header_bytes + self.record_bytes
    }

    /// Returns the entry in `frame` without copying it, or `None` if the checksum does not match.
    pub fn decode_entry(&self, mut frame: Bytes, salt: u32) -> Option<LogEntry> {
        if crc_fast::crc32_iscsi(&frame[CHECKSUM_BYTES..]) ^ salt != self.checksum {
            return None;
        }
        frame.advance(PREFIX_BYTES);
        Some(LogEntry {
            index: self.index,
            header: frame.split_to(self.header_bytes),
            record: frame,
        })
    }
}
