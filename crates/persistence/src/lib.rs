//! Checkpoints and backups of a store, and the layout of a node's data directory.
//!
//! ```text
//! lock          held by the process that uses the directory
//! log/          the replicated log
//! checkpoint/   manifest, section files and vector files
//! checkpoint.history   a copy of the lineage and the cursor in the manifest
//! vectors/      working names of the vector files in disk mode
//! backups/      one data directory for each backup
//! abandoned/    one data directory for each history that `FAILOVER FORCE` abandoned
//! ```
//!
//! A checkpoint is a snapshot on disk: a torn copy that the log after its cursor makes exact. This
//! crate knows nothing of sockets or of what a chunk holds.

mod backup;
mod checkpoints;
mod chunk_readers;
mod data_directory;
mod error;
mod export;
mod history_file;
mod manifest_file;
mod pacing;
mod position_check;
mod restore;
mod schedule;
mod section_file;
mod write;

pub use backup::{check_backup_name, write_backup};
pub use checkpoints::Checkpoints;
pub use data_directory::{
    ABANDONED_DIRECTORY, BACKUP_DIRECTORY, LOG_DIRECTORY, RESTORE_MARKER_NAME, STATE_FILE_NAME,
    count_replaceable_bytes, create_disk_storage, lock_complete_directory,
};
pub use error::PersistenceError;
pub use export::{
    BackupEnd, BackupExport, LOG_ENTRIES_NAME, LogEnd, estimate_log_bytes, import_log,
    is_backup_file_name,
};
pub use manifest_file::CheckpointInfo;
pub use pacing::WriteOptions;
pub use position_check::PositionCheck;
