//! The budget is global, so this test has a process of its own.

use std::sync::atomic::{AtomicU8, Ordering};
use vecgraft_memory::{
    AtomicTable, measure_free_memory, set_huge_page_budget, set_process_memory_limit,
};

const MIB: u64 = 1 << 20;

#[test]
fn keep_many_small_tables_near_their_size() {
    const TABLE_COUNT: u64 = 64;
    const ROW_BYTES: usize = 4096;
    // One row more than a huge page.
    const ROW_COUNT: usize = 513;
    set_process_memory_limit(u64::MAX).unwrap();
    set_huge_page_budget(8 * MIB);
    let old_free_bytes = measure_free_memory();
    let tables = Vec::from_iter((0..TABLE_COUNT).map(|_| AtomicTable::<AtomicU8>::new(ROW_BYTES)));
    for row in 0..ROW_COUNT {
        for table in &tables {
            table.reserve_rows(row + 1);
            table.get_cell(row).store(1, Ordering::Relaxed);
        }
    }
    let resident_bytes = old_free_bytes - measure_free_memory();
    assert!(
        resident_bytes < (2 * TABLE_COUNT + 24) * MIB,
        "{resident_bytes}"
    );
}
