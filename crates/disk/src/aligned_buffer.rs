//! Reusable scratch memory for direct I/O.

use crate::BLOCK_BYTES;
use memmap2::{Advice, MmapMut};

/// From this size on a buffer uses huge pages. A disk request takes one segment for each page, and
/// large direct writes from small pages can run at half the speed.
const MIN_MAPPED_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Bytes that start at a multiple of [`BLOCK_BYTES`].
pub struct AlignedBuffer(Storage);

enum Storage {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Default for AlignedBuffer {
    fn default() -> Self {
        Self(Storage::Heap(Vec::new()))
    }
}

impl AlignedBuffer {
    /// Returns `byte_count` bytes, whose content is unspecified if the buffer had to grow.
    pub fn get_bytes_mut(&mut self, byte_count: usize) -> &mut [u8] {
        if self.as_ref().len() < byte_count {
            self.0 = allocate_storage(byte_count);
        }
        let (bytes, alignment) = match &mut self.0 {
            Storage::Heap(bytes) => (&mut bytes[..], BLOCK_BYTES),
            Storage::Mapped(mapping) => (&mut mapping[..], HUGE_PAGE_BYTES),
        };
        let start = bytes.as_ptr().align_offset(alignment).min(bytes.len());
        &mut bytes[start..][..byte_count]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    /// Returns at least the bytes of the last [`AlignedBuffer::get_bytes_mut`] call.
    fn as_ref(&self) -> &[u8] {
        let (bytes, alignment) = match &self.0 {
            Storage::Heap(bytes) => (&bytes[..], BLOCK_BYTES),
            Storage::Mapped(mapping) => (&mapping[..], HUGE_PAGE_BYTES),
        };
        (bytes.get(bytes.as_ptr().align_offset(alignment)..)).unwrap_or_default()
    }
}

/// Rounds up to a power of two, so that a buffer that grows in small steps is rarely replaced.
fn allocate_storage(byte_count: usize) -> Storage {
    let capacity = byte_count.next_power_of_two();
    if byte_count >= MIN_MAPPED_BYTES
        && let Ok(mapping) = MmapMut::map_anon(capacity.max(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES)
    {
        // A kernel without transparent huge pages refuses the advice; the buffer works without it.
        let _ = mapping.advise(Advice::HugePage);
        return Storage::Mapped(mapping);
    }
    Storage::Heap(vec![0; capacity + BLOCK_BYTES])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_aligned_bytes_and_keep_them_until_the_buffer_grows() {
        let mut buffer = AlignedBuffer::default();
        assert!(buffer.get_bytes_mut(0).is_empty());
        for byte_count in [1, 5000, MIN_MAPPED_BYTES, 5 * MIN_MAPPED_BYTES + 1] {
            let bytes = buffer.get_bytes_mut(byte_count);
            assert_eq!(bytes.len(), byte_count);
            assert_eq!(bytes.as_ptr().addr() % BLOCK_BYTES, 0);
            bytes.fill(7);
            assert_eq!(buffer.get_bytes_mut(1), [7]);
            assert!(buffer.as_ref()[..byte_count].iter().all(|byte| *byte == 7));
        }
    }
}
