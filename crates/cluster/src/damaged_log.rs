//! Moves a log with wrong bytes aside. A failed read is no such damage, because it can be transient.
//!
//! Invariant: nothing that was moved aside is deleted or overwritten.

use std::io;
use std::path::{Path, PathBuf};
use vecgraft_disk::{list_file_names, sync_directory};
use vecgraft_log::{STATUS_FILE_NAME, is_segment_file_name};

/// Returns `path`, or else the first of `path.2`, `path.3` and so on that does not exist.
fn find_unused_path(path: &Path) -> io::Result<PathBuf> {
    let (mut candidate, mut number) = (path.to_owned(), 1);
    while candidate.try_exists()? {
        number += 1;
        candidate = path.with_added_extension(number.to_string());
    }
    Ok(candidate)
}

/// Appends `.damaged` to the name of the log directory `path`.
pub(crate) fn move_aside(path: &Path, error: &dyn std::error::Error) -> io::Result<()> {
    let damaged_path = find_unused_path(&path.with_added_extension("damaged"))?;
    tracing::error!(%error, ?damaged_path, "moving the damaged log aside");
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
