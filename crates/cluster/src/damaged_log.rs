//! Moves a log with wrong bytes aside. A failed read can be transient, so an unreadable log or state is
//! moved only once a primary is known to have all that it holds.
//!
//! Invariant: nothing that was moved aside is deleted or overwritten.

use crate::topology::find_complete_primary;
use crate::{NodeConfig, NodeError};
use std::io;
use std::path::{Path, PathBuf};
use vecgraft_disk::{list_file_names, sync_directory};
use vecgraft_log::{STATUS_FILE_NAME, is_segment_file_name};
use vecgraft_persistence::Checkpoints;
use vecgraft_threads::roles;

/// Returns `path`, or else the first of `path.2`, `path.3` and so on that does not exist.
fn find_unused_path(path: &Path) -> io::Result<PathBuf> {
    let (mut candidate, mut number) = (path.to_owned(), 1);
    while candidate.try_exists()? {
        number += 1;
        candidate = path.with_added_extension(number.to_string());
    }
    Ok(candidate)
}

/// Moves `path` aside after the failed read `error`. Returns `error` if the node may need the file.
pub(crate) fn move_unreadable_aside(
    path: &Path,
    error: NodeError,
    config: &NodeConfig,
    checkpoints: Option<&Checkpoints>,
) -> Result<(), NodeError> {
    let history = checkpoints.and_then(Checkpoints::get_history);
    let history = (history.as_ref()).map(|(lineage, cursor)| (lineage, cursor.position));
    let runtime = roles::REPLICATION.create_blocking_runtime(1)?;
    match runtime.block_on(find_complete_primary(config, history)) {
        Some(primary) => {
            tracing::warn!(primary, ?path, "the primary replaces an unreadable file");
            Ok(move_aside(path, &error)?)
        }
        None => Err(error),
    }
}

/// Appends `.damaged` to the name of `path`, the log directory or the state.
pub(crate) fn move_aside(path: &Path, error: &dyn std::error::Error) -> io::Result<()> {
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
