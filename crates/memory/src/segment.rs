//! One anonymous mapping of a table, in huge pages that are backed shortly before their first use.
//!
//! The first write to a huge page zeroes it, which takes up to 10 ms on a virtual machine. Every
//! queued write would wait for that, so another thread takes the faults of a growing table.
#![allow(unsafe_code)]

use crate::HUGE_PAGE_BYTES;
use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use std::alloc::{Layout, handle_alloc_error};
use std::ops::Range;
use std::sync::Arc;

/// A table is backed beyond its used bytes by this fraction of them, and by no more than
/// `MAX_PREFAULT_BYTES`.
const PREFAULT_DIVISOR: usize = 32;
const MAX_PREFAULT_BYTES: usize = 8 * HUGE_PAGE_BYTES;
/// Freeing this many bytes blocks `mmap` in this process for about a millisecond.
const UNMAP_STEP_BYTES: usize = 16 * HUGE_PAGE_BYTES;

pub struct Segment {
    mapping: Arc<MmapRaw>,
    /// The offsets in the table that this segment holds.
    offsets: Range<usize>,
    /// The offset in the table up to which pages are prefaulted.
    backed_offset: usize,
}

impl Segment {
    /// Aborts if the address space is exhausted.
    pub fn map_bytes(offsets: Range<usize>, allows_huge_pages: bool) -> Self {
        let mapped_bytes = offsets.len() + 2 * HUGE_PAGE_BYTES;
        let mapping = MmapOptions::new()
            .len(mapped_bytes)
            .no_reserve_swap()
            .map_anon()
            .unwrap_or_else(|_| {
                handle_alloc_error(Layout::array::<u8>(mapped_bytes).unwrap_or(Layout::new::<u8>()))
            });
        let segment = Self {
            mapping: Arc::new(mapping.into()),
            backed_offset: offsets.start,
            offsets,
        };
        segment.allow_huge_pages(allows_huge_pages);
        segment
    }

    pub fn allow_huge_pages(&self, is_allowed: bool) {
        let advice = match is_allowed {
            true => Advice::HugePage,
            false => Advice::NoHugePage,
        };
        // A kernel without transparent huge pages refuses the advice; the table works without it.
        let _ = self.mapping.advise(advice);
    }

    /// Returns the address that offset 0 of the table would have if the segment extended that far.
    pub fn get_origin(&self) -> *mut u8 {
        (self.mapping.as_mut_ptr())
            .wrapping_add(self.get_padding_bytes())
            .wrapping_sub(self.offsets.start)
    }

    /// Starts to back the pages after the table's first `used_bytes`. Returns the table size, within
    /// this segment, beyond which to call it again.
    pub fn prefault_pages(&mut self, used_bytes: usize) -> usize {
        let spare_bytes = (used_bytes / PREFAULT_DIVISOR).min(MAX_PREFAULT_BYTES);
        let start = self.backed_offset.max(used_bytes);
        let end = self.offsets.end.min(used_bytes + spare_bytes);
        if spare_bytes >= HUGE_PAGE_BYTES && start < end {
            self.backed_offset = end;
            let [start, end] =
                [start, end].map(|offset| offset - self.offsets.start + self.get_padding_bytes());
            populate_in_background(self.mapping.clone(), start..end);
        }
        (self.offsets.end).min(used_bytes + spare_bytes.max(HUGE_PAGE_BYTES) / 2)
    }

    pub fn unmap_gradually(self) {
        let mapped_bytes = self.mapping.len();
        for start in (self.get_padding_bytes()..mapped_bytes).step_by(UNMAP_STEP_BYTES) {
            let (advice, byte_count) = (
                UncheckedAdvice::DontNeed,
                UNMAP_STEP_BYTES.min(mapped_bytes - start),
            );
            // SAFETY: The range lies in the mapping, and `self` is owned, so nothing reads its bytes again.
            // After an error, the drop of the mapping frees them.
            let _ = unsafe {
                self.mapping
                    .unchecked_advise_range(advice, start, byte_count)
            };
        }
    }

    /// Returns the bytes of the mapping before its first huge page.
    fn get_padding_bytes(&self) -> usize {
        self.mapping.as_ptr().align_offset(HUGE_PAGE_BYTES)
    }
}

/// Changes no byte. If it fails, as it does before Linux 5.14, the first write takes the fault.
fn populate_in_background(mapping: Arc<MmapRaw>, offsets: Range<usize>) {
    let populate = move || {
        // Each call blocks `mmap` in this process, so it covers about one page.
        for start in offsets.clone().step_by(HUGE_PAGE_BYTES) {
            let byte_count = HUGE_PAGE_BYTES.min(offsets.end - start);
            let _ = mapping.advise_range(Advice::PopulateWrite, start, byte_count);
        }
    };
    let _ = vecgraft_threads::roles::PREFAULT.spawn(populate);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stay_ahead_of_a_large_table_and_within_the_segment() {
        let mut small_segment = Segment::map_bytes(0..16 << 20, true);
        small_segment.prefault_pages(8 << 20);
        assert_eq!(small_segment.backed_offset, 0);

        let offsets = 1 << 30..(1 << 30) + 3 * MAX_PREFAULT_BYTES;
        let (mut segment, mut used_bytes) =
            (Segment::map_bytes(offsets.clone(), true), offsets.start);
        while used_bytes < offsets.end {
            let next_used_bytes = segment.prefault_pages(used_bytes);
            let max_offset = offsets.end.min(used_bytes + MAX_PREFAULT_BYTES);
            assert!(next_used_bytes > used_bytes);
            assert!((next_used_bytes..=max_offset).contains(&segment.backed_offset));
            used_bytes = next_used_bytes;
        }
    }
}
