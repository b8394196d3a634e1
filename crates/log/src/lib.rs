//! A node's copy of the replicated log: contiguous entries in checksummed segment files.
//!
//! One caller appends, truncates and resets. Any number of callers read and wait. This crate knows
//! nothing of what an entry's header or record means.

mod cache;
mod checksum;
mod error;
mod frame;
mod log;
mod options;
mod read_buffer;
mod reader;
mod recovery;
mod repair;
mod retention;
mod segment;
mod segment_writer;
mod space;
mod state;
mod status;
mod writer;

pub use checksum::{append_checksum, strip_checksum};
pub use error::LogError;
pub use frame::LogEntry;
pub use log::Log;
pub use options::{FsyncMode, LogOptions};
pub use retention::Lease;
pub use segment::is_segment_file_name;
pub use space::SMALL_SEGMENT_BYTES;
pub use state::{LogBounds, LogUsage};
pub use status::{STATUS_FILE_NAME, read_synced_index};
pub use vecgraft_disk::StepHook;
