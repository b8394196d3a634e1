//! Compresses documents and payload on the wire, while the link is slower than the cores on both ends.
//! Links are bit-packed instead, and codes, fingerprints and vectors do not compress.
//! See `journal/wire-compression.md`.

use crate::buffer_pool::MAX_PART_BYTES;
use std::io;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, ParamSwitch, compress_bound};

/// The search for matches skips this many bytes at each step. Most of the gain comes from the Huffman
/// codes, and level 1 takes twice the time.
const LEVEL: i32 = -30;
/// Exceeds a packed part. It bounds what a receiver allocates.
const MAX_UNCOMPRESSED_BYTES: usize = 2 * MAX_PART_BYTES;

/// Replaces `bytes` by one Zstandard frame for each section, if that is shorter, and then returns their
/// former length. `section_ends` ascend to that length.
pub fn compress_sections(
    bytes: &mut Vec<u8>,
    section_ends: &[usize],
    buffer: &mut Vec<u8>,
) -> io::Result<Option<usize>> {
    if bytes.len() > MAX_UNCOMPRESSED_BYTES {
        return Ok(None);
    }
    let mut compressor = Compressor::new(LEVEL)?;
    compressor.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable))?;
    let mut start = 0;
    buffer.clear();
    for &end in section_ends {
        let section = &bytes[std::mem::replace(&mut start, end)..end];
        buffer.reserve(compress_bound(section.len()));
        let mut output = io::Cursor::new(&mut *buffer);
        output.set_position(output.get_ref().len() as u64);
        compressor.compress_to_buffer(section, &mut output)?;
    }
    Ok((buffer.len() < bytes.len()).then(|| {
        std::mem::swap(bytes, buffer);
        buffer.len()
    }))
}

/// Replaces `output` by the `byte_count` bytes that [`compress_sections`] turned into `frames`.
pub fn decompress_sections(
    frames: &[u8],
    byte_count: usize,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    output.clear();
    output.reserve(byte_count.min(MAX_UNCOMPRESSED_BYTES));
    match Decompressor::new()?.decompress_to_buffer(frames, output)? {
        actual if actual == byte_count => Ok(()),
        actual => Err(io::Error::other(format!(
            "a chunk decompresses to {actual} bytes: expected {byte_count}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    fn draw_bytes(values: std::ops::RangeInclusive<u8>) -> Vec<u8> {
        let mut random = SmallRng::seed_from_u64(1);
        Vec::from_iter((0..10_000).map(|_| random.random_range(values.clone())))
    }

    #[test]
    fn code_each_section_with_its_own_table_and_reject_a_wrong_length() {
        let expected = [draw_bytes(0..=3), draw_bytes(4..=7)].concat();
        let (mut bytes, mut buffer) = (expected.clone(), Vec::new());
        let byte_count = compress_sections(&mut bytes, &[10_000, 20_000], &mut buffer).unwrap();
        assert_eq!(byte_count, Some(20_000));
        // One table would need 3 bits for each byte.
        assert!(bytes.len() < 20_000 * 3 / 10, "{}", bytes.len());
        decompress_sections(&bytes, 20_000, &mut buffer).unwrap();
        assert_eq!(buffer, expected);
        for byte_count in [19_999, 20_001, usize::MAX] {
            assert!(decompress_sections(&bytes, byte_count, &mut Vec::new()).is_err());
        }
        assert!(decompress_sections(&bytes[..bytes.len() - 1], 20_000, &mut buffer).is_err());
    }

    #[test]
    fn leave_random_bytes_unchanged() {
        let mut bytes = draw_bytes(0..=255);
        let byte_count = compress_sections(&mut bytes, &[10_000], &mut Vec::new()).unwrap();
        assert_eq!((byte_count, bytes), (None, draw_bytes(0..=255)));
    }
}
