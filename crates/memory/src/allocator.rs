//! Counts the bytes of each thread for `read_meter`, and returns the pages of a large block to the kernel as
//! soon as it is freed, if memory is short.
//!
//! The inner allocator keeps them for about a second, in which large requests and replies can free several
//! times the clients' budget. A large block that moves returns its pages as they are copied, because no
//! budget covers a second copy of each growing buffer.
#![allow(unsafe_code)]

use crate::measure_free_memory;
use crate::read_meter::{count_allocated_bytes, count_freed_bytes};
use rustix::mm::{Advice, madvise};
use std::alloc::{GlobalAlloc, Layout};

const MIN_BLOCK_BYTES: usize = 2 << 20;
/// With more free memory, a block keeps its pages for the next one.
const MAX_FREE_BYTES: u64 = 2 << 30;

pub struct ReleasingAllocator<Inner>(pub Inner);

#[inline]
fn must_release(layout: Layout) -> bool {
    layout.size() >= MIN_BLOCK_BYTES && measure_free_memory() < MAX_FREE_BYTES
}

/// Returns the whole pages among the `byte_count` bytes at `start` to the kernel.
///
/// # Safety
///
/// Those bytes must lie in a block of the caller, and their content must no longer be needed.
unsafe fn release_pages(start: *mut u8, byte_count: usize) {
    let page_bytes = rustix::param::page_size();
    let offset = start.align_offset(page_bytes).min(byte_count);
    let length = (byte_count - offset) / page_bytes * page_bytes;
    // SAFETY: these pages lie within those bytes. After an error they are only returned later.
    let _ = unsafe { madvise(start.add(offset).cast(), length, Advice::LinuxDontNeed) };
}

// SAFETY: every block comes from `Inner` and returns to it with the same layout.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for ReleasingAllocator<Inner> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocated_bytes(layout.size());
        // SAFETY: the caller's guarantees are those that `Inner` needs.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocated_bytes(layout.size());
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_freed_bytes(layout.size());
        if must_release(layout) {
            // SAFETY: the caller gives up the block.
            unsafe { release_pages(block, layout.size()) };
        }
        // SAFETY: as in `alloc`.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_freed_bytes(layout.size());
        count_allocated_bytes(new_size);
        // The allocator keeps a block in place unless it loses half of its size.
        if (layout.size() / 2..=layout.size()).contains(&new_size) || !must_release(layout) {
            // SAFETY: as in `alloc`.
            return unsafe { self.0.realloc(block, layout, new_size) };
        }
        // SAFETY: the caller guarantees that `new_size` gives a valid layout. The new block is
        // distinct from the old one, and both hold the copied bytes. Only those, and the bytes that
        // the new block omits, are released.
        unsafe {
            let new_block = self
                .0
                .alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                let copied_bytes = layout.size().min(new_size);
                for offset in (0..copied_bytes).step_by(MIN_BLOCK_BYTES) {
                    let (part, length) = (
                        block.add(offset),
                        MIN_BLOCK_BYTES.min(copied_bytes - offset),
                    );
                    new_block.add(offset).copy_from_nonoverlapping(part, length);
                    release_pages(part, length);
                }
                release_pages(block.add(copied_bytes), layout.size() - copied_bytes);
                self.0.dealloc(block, layout);
            }
            new_block
        }
    }
}
