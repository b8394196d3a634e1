//! File primitives that the log, the vector tables and checkpoints share. This crate knows no format.

mod aligned_buffer;
mod block_file;
mod descriptor_budget;
mod device_queue;
mod direct_reads;
mod directory;
mod kernel_queue;
mod page_cache;
mod read_priority;
mod read_stall;
mod scattered_reader;
mod step_hook;
mod temporary_directory;

pub use aligned_buffer::AlignedBuffer;
pub use block_file::{BLOCK_BYTES, BlockFile};
pub use descriptor_budget::BudgetedFile;
pub use directory::{
    get_free_bytes, is_id_name, is_on_tmpfs, is_read_failure, list_file_names,
    remove_file_gradually, restrict_new_files_to_owner, set_tmpfs_limit, sync_directory,
};
pub use kernel_queue::MAX_RANGE_COUNT;
pub use page_cache::CachedPages;
pub use read_priority::ReadPriority;
pub use read_stall::ReadStallDetector;
pub use scattered_reader::{ScatteredBytes, ScatteredReader};
pub use step_hook::StepHook;
pub use temporary_directory::TemporaryDirectory;
