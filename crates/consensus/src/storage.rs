//! The seams between consensus and the disk, and their production implementations.
//!
//! Invariant: no method blocks the calling thread on the disk, unless the log's writer is more than
//! `max_unsynced_bytes` behind. The free space comes from `statvfs`, which does no I/O on a local disk.

use futures_util::future::BoxFuture;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::task::spawn_blocking;
use vecgraft_log::{Log, LogBounds, LogEntry, LogError};
use vecgraft_model::LogIndex;

pub const STATE_FILE_NAME: &str = "consensus.state";

pub trait EntryLog: Send + Sync + 'static {
    fn get_bounds(&self) -> LogBounds;
    fn get_failure(&self) -> Option<String>;
    /// Increases whenever an index can get another entry.
    fn get_rewrite_count(&self) -> u64;
    /// False if the primary would refuse writes that add data.
    fn has_space(&self) -> bool;
    /// Turns true shortly before `has_space` turns false.
    fn is_space_low(&self) -> bool;
    fn set_commit_index(&self, index: LogIndex);
    /// As `Log::lower_commit_index`.
    fn lower_commit_index(&self, index: LogIndex);
    /// The entries are readable, but not durable, when this resolves.
    fn append_entries(&self, entries: Vec<LogEntry>) -> BoxFuture<'_, io::Result<()>>;
    /// Returns at least entry `first_index`, or an error, whose kind is `InvalidData` for damage.
    fn read_entries(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> BoxFuture<'_, io::Result<Vec<LogEntry>>>;
    fn truncate_after(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>>;
    fn wait_for_sync(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>>;
}

pub trait StateFile: Send + Sync + 'static {
    fn read_state(&self) -> BoxFuture<'_, io::Result<Option<Vec<u8>>>>;
    /// Replaces the content atomically and durably.
    fn write_state(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>>;
}

pub struct DiskLog(pub Arc<Log>);

impl EntryLog for DiskLog {
    fn get_bounds(&self) -> LogBounds {
        self.0.get_bounds()
    }

    fn get_failure(&self) -> Option<String> {
        self.0.get_failure().map(|failure| failure.to_string())
    }

    fn get_rewrite_count(&self) -> u64 {
        self.0.get_rewrite_count()
    }

    fn has_space(&self) -> bool {
        self.0.has_space()
    }

    fn is_space_low(&self) -> bool {
        self.0.is_space_low()
    }

    fn set_commit_index(&self, index: LogIndex) {
        self.0.set_commit_index(index);
    }

    fn lower_commit_index(&self, index: LogIndex) {
        self.0.lower_commit_index(index);
    }

    fn append_entries(&self, entries: Vec<LogEntry>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(self.0.append(entries)?) })
    }

    fn read_entries(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> BoxFuture<'_, io::Result<Vec<LogEntry>>> {
        Box::pin(async move {
            if let Some(entries) = self
                .0
                .read_cached(first_index, last_index, max_bytes)
                .filter(|entries| !entries.is_empty())
            {
                return Ok(entries);
            }
            let log = self.0.clone();
            let result = spawn_blocking(move || log.read(first_index, last_index, max_bytes));
            match result.await? {
                Err(error @ LogError::Damaged { .. }) => {
                    Err(io::Error::new(io::ErrorKind::InvalidData, error))
                }
                Ok(entries) if entries.is_empty() => Err(io::Error::other(format!(
                    "the log has no entry {first_index}"
                ))),
                result => Ok(result?),
            }
        })
    }

    fn truncate_after(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>> {
        let log = self.0.clone();
        Box::pin(async move { Ok(spawn_blocking(move || log.truncate_after(index)).await??) })
    }

    fn wait_for_sync(&self, index: LogIndex) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            // The host may have left the log in lazy mode.
            self.0.request_sync();
            let mut bounds = self.0.watch_bounds();
            while bounds.borrow_and_update().synced_index < index {
                if let Some(failure) = self.get_failure() {
                    return Err(io::Error::other(failure));
                }
                bounds.changed().await.map_err(io::Error::other)?;
            }
            Ok(())
        })
    }
}

/// Holds the directory of the state file. Without one, nothing is stored.
pub struct DiskStateFile(pub Option<PathBuf>);

impl StateFile for DiskStateFile {
    fn read_state(&self) -> BoxFuture<'_, io::Result<Option<Vec<u8>>>> {
        let directory = self.0.clone();
        let read_file = move || directory.map_or(Ok(None), |path| read_state_file(&path));
        Box::pin(async { spawn_blocking(read_file).await? })
    }

    fn write_state(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        let directory = self.0.clone();
        let write_file = move || directory.map_or(Ok(()), |path| write_state_file(&path, &bytes));
        Box::pin(async { spawn_blocking(write_file).await? })
    }
}

pub fn read_state_file(directory: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs_err::read(directory.join(STATE_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Never writes to the file that is the state. The previous state's file becomes the spare for the
/// next write, which therefore needs no new block: a node must start on a full disk to purge its log.
pub fn write_state_file(directory: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = directory.join(STATE_FILE_NAME);
    let (spare_path, previous_path) = (path.with_extension("tmp"), path.with_extension("old"));
    let ignore_absence = |result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    fs_err::create_dir_all(directory)?;
    ignore_absence(fs_err::remove_file(&previous_path))?;
    let mut spare = (fs_err::OpenOptions::new().write(true).create(true)).open(&spare_path)?;
    spare.write_all(bytes)?;
    spare.set_len(bytes.len() as u64)?;
    spare.sync_all()?;
    // After a failure, the next write creates another spare.
    drop(fs_err::hard_link(&path, &previous_path));
    fs_err::rename(&spare_path, &path)?;
    // The previous file may be reused only once no crash can make it the state again.
    fs_err::File::open(directory)?.sync_all()?;
    ignore_absence(fs_err::rename(previous_path, spare_path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;

    #[test]
    fn alternate_between_two_files_and_never_overwrite_the_current_state() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(STATE_FILE_NAME);
        let contents = ["first", "a longer second", "third", "fourth"];
        write_state_file(directory.path(), contents[0].as_bytes()).unwrap();
        // An open file keeps its inode number from being reused.
        let mut files = Vec::new();
        for pair in contents.windows(2) {
            files.push(std::fs::File::open(&path).unwrap());
            write_state_file(directory.path(), pair[1].as_bytes()).unwrap();
            assert_eq!(io::read_to_string(files.last().unwrap()).unwrap(), pair[0]);
            assert_eq!(std::fs::read_to_string(&path).unwrap(), pair[1]);
        }
        let get_inode = |index: usize| files[index].metadata().unwrap().ino();
        assert_eq!(get_inode(0), get_inode(2));
    }
}
