//! Full-precision vectors by [`SlotIndex`](vecgraft_model::SlotIndex), in memory or on disk.
//!
//! This crate knows nothing of element types, liveness or the log: a vector is a byte string of
//! fixed length, and a slot keeps its bytes until it is overwritten. A slot that was loaded with
//! its [`Fingerprint`] alone is *absent*: reading it fails until its vector is installed. A write
//! installs it too, unless it is [deferred](VectorTable::install_deferred_vectors).

mod absent_slots;
mod buffered_vectors;
mod checksums;
mod concurrent_writes;
mod config;
mod deferred_writes;
mod disk_rows;
mod error;
mod fingerprint;
mod import;
mod imported_slots;
mod install;
mod lazy_file;
mod memory_rows;
mod range_lock;
mod released_groups;
mod remote;
mod save;
mod sector_writer;
mod table;
mod vector_file;
mod write_buffer;

pub use checksums::ReadStamp;
pub use config::{MIN_DISK_VECTOR_BYTES, StorageConfig, WriteBarrier};
pub use error::VectorError;
pub use fingerprint::Fingerprint;
pub use import::ChunkImport;
pub use save::SaveControl;
pub use table::VectorTable;
pub use vecgraft_disk::{AlignedBuffer, ReadPriority};
pub use write_buffer::WriteFailure;
