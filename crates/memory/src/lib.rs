//! Tables of fixed-size rows that grow without copying and are read without locks.
//!
//! This crate knows nothing of what the rows hold. It also measures the memory of the process, and bounds that of reads.

mod allocator;
mod atomic_table;
mod buffer;
mod huge_pages;
mod process;
mod read_meter;
mod reallocation;
pub mod reply_budget;
mod reservation;
mod row_table;
mod segment;
mod shared_copy;

pub use allocator::ReleasingAllocator;
pub use atomic_table::{AtomicCell, AtomicTable};
pub use buffer::Buffer;
pub use huge_pages::{HUGE_PAGE_BYTES, HugePagePolicy, set_huge_page_budget};
pub use process::{
    get_process_memory_limit, get_spare_memory_bytes, get_tmpfs_bytes, measure_free_memory,
    set_process_memory_limit, set_tmpfs_bytes,
};
pub use reallocation::{MAX_REALLOCATED_BYTES, ReallocationCursor};
pub use reservation::{MemoryReservation, has_process_capacity};
pub use row_table::{
    CONTIGUOUS_ROW_COUNT, RowTable, prefetch_bytes, prefetch_cache_line, prefetch_to_second_level,
};
pub use shared_copy::{append_shared_bytes, copy_shared_bytes, load_shared_bytes};
