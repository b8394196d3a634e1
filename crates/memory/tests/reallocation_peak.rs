//! The peak of the process is global, so this test has a binary of its own.

use std::alloc::System;
use vecgraft_memory::{ReleasingAllocator, set_process_memory_limit};

#[global_allocator]
static ALLOCATOR: ReleasingAllocator<System> = ReleasingAllocator(System);

fn read_peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kib_text = line.unwrap().trim_end_matches("kB").trim();
    kib_text.parse::<usize>().unwrap() << 10
}

#[test]
fn move_a_large_block_without_a_second_copy() {
    const LENGTH: u32 = 16_000_003;
    set_process_memory_limit(1 << 30).unwrap();
    let mut values = Vec::from_iter(0..LENGTH);
    let old_bytes = read_peak_bytes();
    values.push(LENGTH);
    assert!(values.iter().copied().eq(0..=LENGTH));
    values.truncate(LENGTH as usize / 3 * 2);
    values.shrink_to_fit();
    assert!(values.iter().copied().eq(0..LENGTH / 3 * 2));
    let added_bytes = read_peak_bytes() - old_bytes;
    assert!(added_bytes < 16 << 20, "added_bytes is {added_bytes}");
}
