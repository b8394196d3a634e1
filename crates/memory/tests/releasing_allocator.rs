//! The allocator and the limit are global, so this test has a process of its own.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use vecgraft_memory::{ReleasingAllocator, measure_free_memory, set_process_memory_limit};

const MIB: usize = 1 << 20;

struct LeakingAllocator;

// SAFETY: its blocks come from `System`, and are never reused.
unsafe impl GlobalAlloc for LeakingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

#[global_allocator]
static ALLOCATOR: ReleasingAllocator<LeakingAllocator> = ReleasingAllocator(LeakingAllocator);

#[test]
fn release_the_pages_of_freed_and_moved_blocks() {
    set_process_memory_limit(1 << 30).unwrap();
    let old_free_bytes = measure_free_memory();
    for value in 1..9 {
        let mut block = std::hint::black_box(vec![value; 16 * MIB + 1]);
        block.resize(40 * MIB, value);
        assert!(block.iter().step_by(1000).all(|&byte| byte == value));
    }
    assert!(measure_free_memory() + 64 * MIB as u64 > old_free_bytes);
}
