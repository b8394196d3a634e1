//! Leaves the unused high bits of links off the wire. They are 32-bit words, of which a
//! table of 20 million slots needs 25.
//!
//! ```text
//! packed = (bit_count: u8, 128 words of that many bits)*  the remaining bytes, unchanged
//! ```
//!
//! Invariant: a packed chunk is shorter than the size that the manifest gives for it, which is how
//! a receiver recognizes it.

use bitpacking::{BitPacker, BitPacker4x};
use vecgraft_store::ChunkId;

const WORD_BITS: u8 = u32::BITS as u8;
const BLOCK_WORD_COUNT: usize = BitPacker4x::BLOCK_LEN;
const BLOCK_BYTES: usize = BLOCK_WORD_COUNT * size_of::<u32>();

pub fn is_packable(chunk_id: ChunkId) -> bool {
    matches!(chunk_id, ChunkId::Links { .. })
}

/// Replaces `chunk` by its packed form, in place. A chunk in which a word needs all 32 bits is left
/// unchanged, so no packed block reaches into the next unpacked one.
pub fn pack_chunk(chunk: &mut Vec<u8>) {
    let blocks = chunk.as_chunks::<BLOCK_BYTES>().0;
    let bit_counts: Vec<u8> = blocks.iter().map(count_used_bits).collect();
    if bit_counts.contains(&WORD_BITS) {
        return;
    }
    let packer = BitPacker4x::new();
    let mut packed_bytes = 0;
    for (index, &bit_count) in bit_counts.iter().enumerate() {
        let words: [u32; BLOCK_WORD_COUNT] =
            bytemuck::pod_read_unaligned(&chunk[index * BLOCK_BYTES..][..BLOCK_BYTES]);
        chunk[packed_bytes] = bit_count;
        packed_bytes += 1 + packer.compress(&words, &mut chunk[packed_bytes + 1..], bit_count);
    }
    debug_assert!(
        bit_counts.is_empty() || packed_bytes < bit_counts.len() * BLOCK_BYTES,
        "packed_bytes {packed_bytes} must be below the size of the blocks"
    );
    chunk.drain(packed_bytes..bit_counts.len() * BLOCK_BYTES);
}

fn count_used_bits(block: &[u8; BLOCK_BYTES]) -> u8 {
    let words = block.as_chunks().0.iter().copied().map(u32::from_le_bytes);
    (u32::BITS - words.fold(0, |bits, word| bits | word).leading_zeros()) as u8
}

/// Unpacks into `buffer`, which never shrinks. Returns `None` unless `packed` is the packed form of
/// a chunk of `byte_count` bytes.
pub fn unpack_chunk<'buffer>(
    mut packed: &[u8],
    byte_count: usize,
    buffer: &'buffer mut Vec<u32>,
) -> Option<&'buffer [u8]> {
    let packer = BitPacker4x::new();
    buffer.resize(buffer.len().max(byte_count.div_ceil(size_of::<u32>())), 0);
    let block_count = byte_count / BLOCK_BYTES;
    for words in buffer.chunks_mut(BLOCK_WORD_COUNT).take(block_count) {
        let bit_count = *packed
            .split_off_first()
            .filter(|&&count| count <= WORD_BITS)?;
        let block = packed.split_off(..BitPacker4x::compressed_block_size(bit_count))?;
        packer.decompress(block, words, bit_count);
    }
    let chunk: &mut [u8] = &mut bytemuck::cast_slice_mut(buffer)[..byte_count];
    let remaining_bytes = &mut chunk[block_count * BLOCK_BYTES..];
    (remaining_bytes.len() == packed.len()).then(|| remaining_bytes.copy_from_slice(packed))?;
    Some(chunk)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 1,000 words below 2^`bit_count`, and three more bytes.
    fn create_chunk(bit_count: u32) -> Vec<u8> {
        let words = (0..1000_u64).map(|index| (index * 2_654_435_761 % (1 << bit_count)) as u32);
        words.flat_map(u32::to_le_bytes).chain([1, 2, 3]).collect()
    }

    #[test]
    fn restore_a_packed_chunk_and_reject_a_truncated_one() {
        let mut buffer = Vec::new();
        for bit_count in (0..32).rev() {
            let expected = create_chunk(bit_count);
            let mut packed = expected.clone();
            pack_chunk(&mut packed);
            assert!(packed.len() < expected.len(), "bit_count {bit_count}");
            let truncated = &packed[..packed.len() - 1];
            assert_eq!(unpack_chunk(truncated, expected.len(), &mut buffer), None);
            let actual = unpack_chunk(&packed, expected.len(), &mut buffer);
            assert_eq!(actual, Some(&expected[..]));
        }
    }

    #[test]
    fn leave_a_chunk_of_full_words_unchanged() {
        let mut chunk = create_chunk(32);
        pack_chunk(&mut chunk);
        assert_eq!(chunk, create_chunk(32));
    }
}
