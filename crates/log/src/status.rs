//! The status file: lower bounds of the synced index and the commit index.
//!
//! ```text
//! magic "VGLOGSTA" | version u32 | generation u64 | synced_index u64 | commit_index u64 | CRC-32C u32
//! ```
//!
//! It is overwritten in place after each fsync of a segment. Recovery uses it to tell a torn tail
//! from damage to durable entries, so a log without another copy fsyncs it on the commit path.
//!
//! Invariant: the file never names an index above the last durable entry of its generation.

use crate::state::State;
use crate::{LogError, append_checksum};
use bytes::{Buf, BufMut};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use parking_lot::{Mutex, MutexGuard};
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use vecgraft_model::LogIndex;

pub const STATUS_FILE_NAME: &str = "status";
const MAGIC: &[u8; 8] = b"VGLOGSTA";
const FORMAT_VERSION: u32 = 1;
/// From the magic to the CRC-32C above.
const STATUS_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) struct Status {
    pub generation: u64,
    pub synced_index: LogIndex,
    pub commit_index: LogIndex,
}

impl Status {
    fn encode(self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u32_le(FORMAT_VERSION);
        bytes.put_u64_le(self.generation);
        bytes.put_u64_le(self.synced_index);
        bytes.put_u64_le(self.commit_index);
        append_checksum(&mut bytes);
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields = bytes.get(MAGIC.len() + size_of::<u32>()..STATUS_BYTES)?;
        let status = Self {
            generation: fields.get_u64_le(),
            synced_index: fields.get_u64_le(),
            commit_index: fields.get_u64_le(),
        };
        (status.encode() == bytes).then_some(status)
    }
}

/// Returns a lower bound of the synced index of the log in `directory`, without reading a segment.
pub fn read_synced_index(directory: &Path) -> Option<LogIndex> {
    let bytes = fs_err::read(directory.join(STATUS_FILE_NAME)).ok()?;
    Status::decode(&bytes).map(|status| status.synced_index)
}

pub(crate) struct StatusFile {
    pub file: File,
    written_status: Mutex<Status>,
    /// The file was invalid beside entries. It stays so, also for later processes, until the log
    /// changes: a rewritten one would pass for a record of the commit index.
    pub is_lost: AtomicBool,
}

impl StatusFile {
    /// An absent or invalid file gives the trivial bounds, which are 0.
    pub fn open(directory: &Path) -> Result<Self, LogError> {
        let path = directory.join(STATUS_FILE_NAME);
        let mut file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .open(&path)?;
        let mut bytes = Vec::new();
        (file.read_to_end(&mut bytes)).map_err(|error| LogError::from_failed_read(&path, error))?;
        let status = Status::decode(&bytes);
        if status.is_none() && !bytes.is_empty() {
            tracing::warn!(?path, "ignoring an invalid log status file");
        }
        Ok(Self {
            file,
            written_status: Mutex::new(status.unwrap_or_default()),
            is_lost: AtomicBool::new(false),
        })
    }

    pub fn get_status(&self) -> Status {
        *self.written_status.lock()
    }

    /// Writes the current bounds to the page cache. The caller must not hold `state`'s lock.
    pub fn write_status(&self, state: &Mutex<State>) -> io::Result<()> {
        if self.is_lost.load(Relaxed) {
            return Ok(());
        }
        let mut written_status = self.written_status.lock();
        let status = state.lock().get_status();
        self.file.write_all_at(&status.encode(), 0)?;
        *written_status = status;
        Ok(())
    }

    pub fn sync_status(&self, state: &Mutex<State>) -> io::Result<()> {
        self.write_status(state)?;
        self.file.sync_data()
    }

    /// Durably names `synced_index`, which `state` does not have yet. The caller holds the guard
    /// until it has, so that no other thread writes the previous index.
    pub fn sync_next_status(
        &self,
        state: &Mutex<State>,
        synced_index: LogIndex,
    ) -> io::Result<MutexGuard<'_, Status>> {
        let mut written_status = self.written_status.lock();
        let status = Status {
            synced_index,
            ..state.lock().get_status()
        };
        self.file.write_all_at(&status.encode(), 0)?;
        *written_status = status;
        self.file.sync_data()?;
        Ok(written_status)
    }
}
