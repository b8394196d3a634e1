//! Errors of vector files. A table in memory fails only on an absent slot, or while it is saved or
//! restored.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use vecgraft_disk::is_read_failure;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VectorError {
    /// Not damage: another node has the vector.
    #[error("the vector of slot {slot} has not arrived on this node")]
    Absent { slot: u32 },
    /// Not damage: a thread that may block can repeat the read.
    #[error("the vector file cannot be read without blocking the event loop")]
    WouldBlock,
    #[error("vector file I/O failed: {0}")]
    Io(Arc<io::Error>),
    #[error(
        "slot {slot} of vector file {path:?} is damaged: checksum is {checksum:#010x}, expected {expected_checksum:#010x}"
    )]
    DamagedSlot {
        path: PathBuf,
        slot: u32,
        checksum: u32,
        expected_checksum: u32,
    },
    #[error("vector file {path:?} is damaged: {reason}")]
    DamagedFile { path: PathBuf, reason: String },
}

impl VectorError {
    /// Returns whether the system has failed an operation on a file that may be intact.
    pub fn is_read_failure(&self) -> bool {
        matches!(self, Self::Io(error) if is_read_failure(error))
    }
}

impl From<io::Error> for VectorError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}
