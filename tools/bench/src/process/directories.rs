//! Lists, measures and removes the directories of nodes, which may be running.

use crate::wait_until;
use anyhow::Result;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Makes Ctrl-C and SIGTERM remove `directory` before the exit, which ends the nodes. A caller
/// that has set a handler of its own keeps it.
pub fn remove_on_interrupt(directory: PathBuf) {
    let _ = ctrlc::set_handler(move || {
        // The running nodes can create a file during the removal.
        let _ = wait_until("the removal", Duration::from_secs(1), || {
            remove_directory(&directory)
        });
        std::process::exit(130);
    });
}

pub fn remove_directory(directory: &Path) -> Result<()> {
    match fs_err::remove_dir_all(directory) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Keeps `directory` itself, which may be a symbolic link to another file system.
pub fn clear_directory(directory: &Path) -> Result<()> {
    for entry in directory.read_dir().into_iter().flatten() {
        let path = entry?.path();
        if path.is_dir() {
            fs_err::remove_dir_all(path)?;
        } else {
            fs_err::remove_file(path)?;
        }
    }
    Ok(())
}

/// Returns the files of a directory tree, apart from those that vanish meanwhile.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, std::fs::Metadata)> {
    let mut files = Vec::new();
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => files.extend(list_files(&entry.path())),
            Ok(metadata) => files.push((entry.path(), metadata)),
            Err(_) => {}
        }
    }
    files
}

/// Returns the allocated size of the files in a directory tree.
pub fn measure_disk_bytes(directory: &Path) -> u64 {
    list_files(directory)
        .iter()
        .map(|(_, metadata)| metadata.blocks() * 512)
        .sum()
}
