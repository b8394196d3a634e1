//! Memory for disk reads. Zeroing fresh pages costs more than reading into them, so a reader of a
//! long backlog gets the buffers back that it has dropped.
//!
//! Invariant: the buffers in use own the spare ones, so no memory is kept after the last is dropped.

use crate::LogError;
use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use std::io;
use std::sync::{Arc, Weak};
use vecgraft_disk::AlignedBuffer;

/// Only a larger entry takes a larger read.
pub(crate) const MAX_READ_BYTES: usize = 16 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Fits a read of `MAX_READ_BYTES` at any offset.
const POOLED_MAPPING_BYTES: usize = MAX_READ_BYTES + HUGE_PAGE_BYTES;
/// The reads of one batch of a redo.
const MAX_SPARE_COUNT: usize = 4;

type Pool = Mutex<Vec<MmapMut>>;

static CURRENT_POOL: Mutex<Weak<Pool>> = Mutex::new(Weak::new());

struct PooledMapping {
    /// `None` only while it is dropped.
    mapping: Option<MmapMut>,
    pool: Arc<Pool>,
}

impl AsRef<[u8]> for PooledMapping {
    fn as_ref(&self) -> &[u8] {
        self.mapping.as_deref().unwrap_or_default()
    }
}

impl Drop for PooledMapping {
    fn drop(&mut self) {
        let mut spares = self.pool.lock();
        let has_capacity = spares.len() < MAX_SPARE_COUNT;
        spares.extend(
            (self.mapping).take_if(|mapping| has_capacity && mapping.len() == POOLED_MAPPING_BYTES),
        );
    }
}

/// Returns `byte_count` block-aligned bytes, all of which `fill` must overwrite.
pub(crate) fn fill_read_buffer(
    byte_count: usize,
    fill: impl FnOnce(&mut [u8]) -> Result<(), LogError>,
) -> Result<Bytes, LogError> {
    if byte_count < HUGE_PAGE_BYTES {
        let mut buffer = AlignedBuffer::default();
        fill(buffer.get_bytes_mut(byte_count))?;
        return Ok(Bytes::from_owner(buffer));
    }
    let pool = get_pool();
    let spare = pool.lock().pop_if(|spare| spare.len() >= byte_count);
    let mut mapping = spare.map_or_else(|| map_huge_pages(byte_count), Ok)?;
    fill(&mut mapping[..byte_count])?;
    let mapping = Some(mapping);
    Ok(Bytes::from_owner(PooledMapping { mapping, pool }).slice(..byte_count))
}

fn get_pool() -> Arc<Pool> {
    let mut current_pool = CURRENT_POOL.lock();
    let pool = current_pool.upgrade().unwrap_or_default();
    *current_pool = Arc::downgrade(&pool);
    pool
}

fn map_huge_pages(byte_count: usize) -> io::Result<MmapMut> {
    let mapped_bytes = byte_count.next_multiple_of(HUGE_PAGE_BYTES);
    let mapping = MmapMut::map_anon(mapped_bytes.max(POOLED_MAPPING_BYTES))?;
    // A kernel without transparent huge pages refuses the advice; the read works without it.
    let _ = mapping.advise(Advice::HugePage);
    Ok(mapping)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_bytes_of_a_buffer_while_others_are_reused() {
        let fill_with = |value: u8, byte_count| {
            let fill = |bytes: &mut [u8]| {
                bytes.fill(value);
                Ok(())
            };
            fill_read_buffer(byte_count, fill).unwrap()
        };
        let kept_bytes = fill_with(0, HUGE_PAGE_BYTES).slice(5..);
        for (value, page_count) in (1..).zip([2, 1, 10, 3]) {
            let byte_count = page_count * HUGE_PAGE_BYTES;
            assert!(fill_with(value, byte_count) == vec![value; byte_count]);
        }
        assert!(kept_bytes == vec![0; HUGE_PAGE_BYTES - 5]);
    }
}
