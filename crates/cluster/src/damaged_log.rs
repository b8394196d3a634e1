//! Moves a log with wrong bytes aside. A failed read can be transient, so an unreadable file is moved
//! only if its reads keep failing and its content has a copy.
//!
//! Invariant: nothing that was moved aside is deleted or overwritten.

use crate::topology::find_complete_primary;
use crate::{NodeConfig, NodeError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_consensus::{
    ConsensusConfig, StartError, check_state_version, find_log_copy, is_lone_primary,
};
use vecgraft_disk::{list_file_names, sync_directory};
use vecgraft_log::{
    Log, LogError, LogOptions, STATUS_FILE_NAME, is_segment_file_name, read_synced_index,
};
use vecgraft_model::NodeAddress;
use vecgraft_persistence::{Checkpoints, LOG_DIRECTORY};
use vecgraft_threads::roles;

/// A file whose reads fail for this long counts as damaged.
const READ_TIMEOUT: Duration = Duration::from_secs(20);
const READ_INTERVAL: Duration = Duration::from_secs(1);
/// The searches outlast an election.
const COPY_SEARCH_COUNT: usize = 4;

/// Returns `path`, or else the first of `path.2`, `path.3` and so on that does not exist.
fn find_unused_path(path: &Path) -> io::Result<PathBuf> {
    let (mut candidate, mut number) = (path.to_owned(), 1);
    while candidate.try_exists()? {
        number += 1;
        candidate = path.with_added_extension(number.to_string());
    }
    Ok(candidate)
}

/// Reads the consensus state and the log at a start.
pub(crate) struct FileReader<'a> {
    pub config: &'a NodeConfig,
    pub consensus_config: &'a ConsensusConfig,
    pub checkpoints: Option<&'a Checkpoints>,
    pub directory: &'a Path,
    pub log_options: LogOptions,
}

impl FileReader<'_> {
    /// Returns once the state can be read, or has been moved aside.
    pub fn check_state(&self) -> Result<(), NodeError> {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            let (path, source) = match check_state_version(self.directory) {
                Err(StartError::UnreadableState { path, source }) => (path, source),
                result => return Ok(result?),
            };
            let is_permanent = Instant::now() >= deadline;
            // The node then takes its role from the log.
            let is_log_readable =
                || Log::open(self.get_log_directory(), self.log_options.clone()).is_ok();
            if is_permanent && is_log_readable() {
                return Ok(move_aside(&path, &source)?);
            }
            let error = StartError::UnreadableState { path, source };
            delay_next_read(error.into(), is_permanent)?;
        }
    }

    /// A damaged log is set aside on a node that can fetch its data from others.
    pub fn open_log(&self) -> Result<Arc<Log>, NodeError> {
        let (directory, deadline) = (self.get_log_directory(), Instant::now() + READ_TIMEOUT);
        let open_log = || Log::open(&directory, self.log_options.clone());
        let may_fetch = || matches!(is_lone_primary(self.consensus_config, None), Ok(false));
        let error = loop {
            let (path, error) = match open_log() {
                Err(error @ LogError::Damaged { .. }) if may_fetch() => break error,
                Err(ref error @ LogError::Unreadable { ref path, .. }) => {
                    (path.clone(), error.clone())
                }
                result => return Ok(result?),
            };
            let is_permanent = Instant::now() >= deadline;
            // The segments hold all entries.
            if is_permanent && path.ends_with(STATUS_FILE_NAME) {
                move_aside(&path, &error)?;
                return Ok(open_log()?);
            }
            if is_permanent && may_fetch() && self.wait_for_copy()? {
                break error;
            }
            delay_next_read(error.into(), is_permanent)?;
        };
        move_aside(&directory, &error)?;
        Ok(open_log()?)
    }

    fn get_log_directory(&self) -> PathBuf {
        self.directory.join(LOG_DIRECTORY)
    }

    /// Returns whether another node has the entries of the log.
    fn wait_for_copy(&self) -> io::Result<bool> {
        for _ in 0..COPY_SEARCH_COUNT {
            if self.has_complete_primary()? || self.has_log_copy()? {
                return Ok(true);
            }
            std::thread::sleep(READ_INTERVAL);
        }
        Ok(false)
    }

    fn has_complete_primary(&self) -> io::Result<bool> {
        let history = self.checkpoints.and_then(Checkpoints::get_history);
        let search = find_complete_primary(
            self.config,
            self.consensus_config,
            history.unwrap_or_default(),
        );
        check_replacement(search)
    }

    fn has_log_copy(&self) -> io::Result<bool> {
        check_replacement(async {
            let synced_index = read_synced_index(&self.get_log_directory())?;
            find_log_copy(
                self.consensus_config,
                self.config.transport.clone(),
                synced_index,
            )
            .await
        })
    }
}

/// Returns whether `search` finds a node.
fn check_replacement(search: impl Future<Output = Option<NodeAddress>>) -> io::Result<bool> {
    let address = roles::REPLICATION
        .create_blocking_runtime(1)?
        .block_on(search);
    let report =
        |address: &_| tracing::warn!(address, "another node has the writes of an unreadable file");
    Ok(address.inspect(report).is_some())
}

/// Returns `error` if it `is_permanent`.
fn delay_next_read(error: NodeError, is_permanent: bool) -> Result<(), NodeError> {
    if is_permanent {
        return Err(error);
    }
    tracing::warn!(%error, "the read will be repeated");
    std::thread::sleep(READ_INTERVAL);
    Ok(())
}

/// Appends `.damaged` to the name of `path`, the log directory or a file.
fn move_aside(path: &Path, error: &dyn std::error::Error) -> io::Result<()> {
    let damaged_path = find_unused_path(&path.with_added_extension("damaged"))?;
    tracing::error!(%error, ?damaged_path, "moving the damaged log or state aside");
    match fs_err::rename(path, &damaged_path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => empty_log_mount(path),
        result => result,
    }
}

/// Moves the log in the mount point `directory` to its subdirectory `damaged`. The order is that of
/// the entries, with the status last, so that a crash leaves no shorter log that seems intact.
fn empty_log_mount(directory: &Path) -> io::Result<()> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| is_segment_file_name(name) || name == STATUS_FILE_NAME);
    names.sort();
    let damaged_directory = find_unused_path(&directory.join("damaged"))?;
    fs_err::create_dir_all(&damaged_directory)?;
    names.iter().try_for_each(|name| {
        fs_err::rename(directory.join(name), damaged_directory.join(name))?;
        sync_directory(directory)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_each_log_that_is_moved_aside() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let log_path = directory.path().join("log");
        let names = ["log.damaged", "log.damaged.2", "log.damaged.3"];
        for name in names {
            fs_err::create_dir(&log_path)?;
            fs_err::write(log_path.join(STATUS_FILE_NAME), name)?;
            move_aside(&log_path, &io::Error::other("wrong checksum"))?;
        }
        for name in names {
            let status_path = directory.path().join(name).join(STATUS_FILE_NAME);
            assert_eq!(fs_err::read_to_string(status_path)?, name);
        }
        Ok(())
    }
}
