//! Measures the heap of a test binary, independently of what the store counts.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_memory::ReleasingAllocator;

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
pub static MEASUREMENT_LOCK: Mutex<()> = Mutex::new(());

struct CountingAllocator;

// SAFETY: every block comes from `System` and returns to it with the same layout.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let byte_count = layout.size().next_multiple_of(8);
        PEAK_BYTES.fetch_max(
            HEAP_BYTES.fetch_add(byte_count, Relaxed) + byte_count,
            Relaxed,
        );
        // SAFETY: the caller's guarantees are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size().next_multiple_of(8), Relaxed);
        // SAFETY: as in `alloc`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: ReleasingAllocator<CountingAllocator> = ReleasingAllocator(CountingAllocator);

/// Returns the result of `run`, and the heap bytes that it has added at its end and at its peak.
pub fn measure_heap<Output>(run: impl FnOnce() -> Output) -> (Output, isize, usize) {
    let old_bytes = HEAP_BYTES.load(Relaxed);
    PEAK_BYTES.store(old_bytes, Relaxed);
    let output = run();
    let added_bytes = HEAP_BYTES.load(Relaxed) as isize - old_bytes as isize;
    (output, added_bytes, PEAK_BYTES.load(Relaxed) - old_bytes)
}
