//! Errors of checkpoints and backups.

use std::io;
use std::path::PathBuf;
use vecgraft_disk::is_read_failure;
use vecgraft_log::LogError;
use vecgraft_store::SnapshotError;
use vecgraft_vectors::VectorError;

#[derive(Debug, thiserror::Error)]
pub enum PersistenceError {
    #[error("data directory {directory:?} is in use by another process")]
    DirectoryInUse { directory: PathBuf },
    #[error(
        "{directory:?} is not a data directory, and a node would write beside {path:?}; pass a \
         node's directory or an unused one as --data-dir"
    )]
    ForeignDirectory { directory: PathBuf, path: PathBuf },
    #[error("checkpoint file {path:?} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error(
        "checkpoint manifest {path:?} has format version {version}: expected {expected_version}"
    )]
    UnsupportedVersion {
        path: PathBuf,
        version: u32,
        expected_version: u32,
    },
    #[error(
        "data directory {directory:?} holds an unfinished restore: run `vecgraft backup restore` again"
    )]
    UnfinishedRestore { directory: PathBuf },
    #[error(
        "backup name {name:?} must have 1 to {max_bytes} letters, digits, '-', '_' or '.', and \
         must not start with '.'"
    )]
    InvalidBackupName { name: String, max_bytes: usize },
    #[error("backup directory {directory:?} already exists")]
    BackupExists { directory: PathBuf },
    #[error(
        "the backup needs {required_bytes} bytes of free disk space, but {free_bytes} are available"
    )]
    InsufficientSpace {
        required_bytes: u64,
        free_bytes: u64,
    },
    #[error("the backup would leave too little free disk space for the next checkpoint")]
    ReserveUsed,
    #[error("the store was replaced or stopped applying the log during the backup")]
    StoreReplaced,
    #[error(
        "the log entries that the backup needs were purged, because disk space is low or the backup is too slow for the writes"
    )]
    LogPurged,
    #[error(
        "its log leads from its checkpoint to position {position} instead of {expected_position}, so they are of two histories"
    )]
    WrongPosition {
        position: u64,
        expected_position: u64,
    },
    #[error(
        "data directory {directory:?} holds a checkpoint without a whole log, as after an interrupted copy of a backup: copy it again into an empty directory"
    )]
    IncompleteCopy { directory: PathBuf },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Vector(#[from] VectorError),
}

impl PersistenceError {
    /// Returns whether the system has failed an operation on files that may be intact.
    pub fn is_read_failure(&self) -> bool {
        match self {
            Self::Io(error) => is_read_failure(error),
            Self::Vector(error) | Self::Snapshot(SnapshotError::Storage(error)) => {
                error.is_read_failure()
            }
            _ => false,
        }
    }
}
