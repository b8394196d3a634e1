//! Errors of the log.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use vecgraft_model::LogIndex;

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    #[error("log I/O failed: {0}")]
    Io(Arc<io::Error>),
    /// Bytes that were durable have changed or are missing. The entries must come from another node.
    #[error("log file {path:?} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    /// The system failed a read of an open file, whose bytes may be intact.
    #[error("log file {path:?} is unreadable: {cause}")]
    Unreadable {
        path: PathBuf,
        cause: Arc<io::Error>,
    },
    #[error("log file {path:?} has format version {version}: expected {expected_version}")]
    UnsupportedVersion {
        path: PathBuf,
        version: u32,
        expected_version: u32,
    },
    #[error("log index {index} was purged: expected at least first_index {first_index}")]
    Purged {
        index: LogIndex,
        first_index: LogIndex,
    },
    #[error("log index {index} does not exist: expected at most last_index {last_index}")]
    BeyondEnd {
        index: LogIndex,
        last_index: LogIndex,
    },
    #[error("cannot append log index {index}: expected {expected_index}")]
    NotContiguous {
        index: LogIndex,
        expected_index: LogIndex,
    },
    #[error("log entry {index} has {byte_count} bytes: expected less than 4 GiB")]
    EntryTooLarge { index: LogIndex, byte_count: usize },
    #[error(
        "cannot truncate after log index {index}: expected at least commit_index {commit_index}"
    )]
    BelowCommit {
        index: LogIndex,
        commit_index: LogIndex,
    },
    #[error("the log is closed")]
    Closed,
}

impl LogError {
    pub(crate) fn from_failed_read(path: &Path, cause: io::Error) -> Self {
        let (path, cause) = (path.to_owned(), Arc::new(cause));
        Self::Unreadable { path, cause }
    }
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

impl From<LogError> for io::Error {
    fn from(error: LogError) -> Self {
        Self::other(error)
    }
}
