//! Memory that a request, a reply or a batch of writes is about to take.
//!
//! The resident size shows an allocation only once its pages are written. Until then its reservation
//! keeps other threads from counting on the same free memory.

use crate::{get_spare_memory_bytes, measure_free_memory};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The spare memory divided by this is left for allocations that are too small to be reserved.
const MARGIN_DIVISOR: u64 = 4;

static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Returns whether `byte_count` more fit the process, beside all reservations.
pub fn has_process_capacity(byte_count: usize) -> bool {
    fits_free_memory(RESERVED_BYTES.load(SeqCst) + byte_count)
}

/// The caller reads the reservations first, so one that ends meanwhile is counted at least once.
fn fits_free_memory(byte_count: usize) -> bool {
    byte_count as u64 + get_spare_memory_bytes() / MARGIN_DIVISOR <= measure_free_memory()
}

/// A share of the free memory of the process, until it is dropped.
#[derive(Debug, Default)]
pub struct MemoryReservation {
    byte_count: usize,
}

impl MemoryReservation {
    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    /// Reserves `byte_count` in all if that fits beside the other reservations. The first
    /// `resident_bytes` of this reservation have been allocated, and need no free memory.
    #[must_use]
    pub fn try_grow_to(&mut self, byte_count: usize, resident_bytes: usize) -> bool {
        debug_assert!(resident_bytes <= self.byte_count);
        let added_bytes = byte_count.saturating_sub(self.byte_count);
        let add_bytes = |reserved_bytes| {
            Some(reserved_bytes + added_bytes).filter(|sum| fits_free_memory(sum - resident_bytes))
        };
        let is_reserved =
            added_bytes == 0 || (RESERVED_BYTES.fetch_update(SeqCst, SeqCst, add_bytes)).is_ok();
        self.byte_count += usize::from(is_reserved) * added_bytes;
        is_reserved
    }

    /// Does not check the free memory.
    #[inline]
    pub fn set_bytes(&mut self, byte_count: usize) {
        let old_bytes = std::mem::replace(&mut self.byte_count, byte_count);
        if byte_count != old_bytes {
            RESERVED_BYTES.fetch_add(byte_count.wrapping_sub(old_bytes), SeqCst);
        }
    }
}

impl Drop for MemoryReservation {
    #[inline]
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}
