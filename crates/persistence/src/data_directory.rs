//! The data directory's subdirectories and lock.
//!
//! Invariant: a file is removed or overwritten only if its name is one that a node generates, and
//! only in a directory that was unused or holds a node's files.

use crate::PersistenceError;
use crate::manifest_file::is_chunk_file_name;
use fs_err::{File, OpenOptions};
use std::collections::HashMap;
use std::fs::{Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use vecgraft_disk::TemporaryDirectory;
use vecgraft_disk::{is_id_name, list_file_names, sync_directory};
use vecgraft_log::{Log, is_segment_file_name};
use vecgraft_vectors::{MIN_DISK_VECTOR_BYTES, StorageConfig, WriteBarrier};

/// Starts the name of an unfinished backup. No backup's name starts with a dot.
pub(crate) const STAGING_PREFIX: &str = ".partial";
pub const LOG_DIRECTORY: &str = "log";
pub const BACKUP_DIRECTORY: &str = "backups";
pub const ABANDONED_DIRECTORY: &str = "abandoned";
/// Exists in a data directory until `vecgraft backup restore` has finished it.
pub const RESTORE_MARKER_NAME: &str = "restore.partial";
pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoint";
const VECTOR_DIRECTORY: &str = "vectors";
pub const STATE_FILE_NAME: &str = "consensus.state";

type NamePredicate = fn(&str) -> bool;

/// The subdirectories that a node writes to, each with the names that only a node generates.
const SUBDIRECTORIES: [(&str, NamePredicate); 3] = [
    (LOG_DIRECTORY, is_segment_file_name),
    (CHECKPOINT_DIRECTORY, is_chunk_file_name),
    (VECTOR_DIRECTORY, is_working_file_name),
];

/// Excludes other processes until it is dropped or the process ends.
pub(crate) struct DirectoryLock {
    /// Unlike the lock file, the directory cannot be removed and created again while it has data.
    _directory: File,
    _lock_file: File,
}

fn lock_file(file: File, directory: &Path) -> Result<File, PersistenceError> {
    match file.file().try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(PersistenceError::DirectoryInUse {
            directory: directory.to_owned(),
        }),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Locks `directory` until the result is dropped, and changes no file. Fails if it holds a part of a backup.
pub fn lock_complete_directory(directory: &Path) -> Result<File, PersistenceError> {
    let lock = lock_file(File::open(directory)?, directory)?;
    let directory = directory.to_owned();
    if fs_err::exists(directory.join(RESTORE_MARKER_NAME))? {
        return Err(PersistenceError::UnfinishedRestore { directory });
    }
    let has_file = |subdirectory, is_match: NamePredicate| {
        let names = list_file_names(&directory.join(subdirectory));
        names.map(|names| names.iter().any(|name| is_match(name)))
    };
    // Without a segment `INIT` would form an empty cluster, and only the status tells where the log ends.
    let has_log = has_file(LOG_DIRECTORY, is_segment_file_name)?
        && has_file(LOG_DIRECTORY, |name| name == vecgraft_log::STATUS_FILE_NAME)?;
    if has_file(CHECKPOINT_DIRECTORY, is_chunk_file_name)?
        && !has_log
        && !fs_err::exists(directory.join("lock"))?
    {
        return Err(PersistenceError::IncompleteCopy { directory });
    }
    Ok(lock)
}

/// Creates and locks `directory`. Files that only an earlier process could use are removed.
pub(crate) fn lock_data_directory(directory: &Path) -> Result<DirectoryLock, PersistenceError> {
    fs_err::create_dir_all(directory)?;
    let directory_file = lock_complete_directory(directory)?;
    check_ownership(directory)?;
    let lock_path = directory.join("lock");
    let lock = DirectoryLock {
        _directory: directory_file,
        _lock_file: lock_file(
            OpenOptions::new()
                .write(true)
                .create(true)
                .open(lock_path)?,
            directory,
        )?,
    };
    fs_err::create_dir_all(directory.join(CHECKPOINT_DIRECTORY))?;
    sync_stored_files(directory)?;
    sync_directory(directory)?;
    // A parent that may be entered but not read cannot be fsynced, and was not created here.
    let _ = sync_directory(&directory.join(".."));
    for (name, _) in SUBDIRECTORIES {
        // This fails for an absent subdirectory, and for one that another user owns and has shared.
        let _ = fs_err::set_permissions(directory.join(name), Permissions::from_mode(0o700));
    }
    let vector_directory = directory.join(VECTOR_DIRECTORY);
    for name in list_file_names(&vector_directory)? {
        if is_working_file_name(&name) {
            fs_err::remove_file(vector_directory.join(name))?;
        }
    }
    remove_unfinished_backups(&directory.join(BACKUP_DIRECTORY))?;
    Ok(lock)
}

/// Makes the files durable on which acknowledged writes will depend. An operator's copy of a backup
/// or a data directory may exist only in the page cache.
fn sync_stored_files(directory: &Path) -> io::Result<()> {
    let mut paths = vec![directory.join(STATE_FILE_NAME)];
    for subdirectory in [LOG_DIRECTORY, CHECKPOINT_DIRECTORY].map(|name| directory.join(name)) {
        let names = list_file_names(&subdirectory)?;
        paths.extend(names.iter().map(|name| subdirectory.join(name)));
        paths.push(subdirectory);
    }
    // Opening a foreign FIFO would block.
    paths.retain(|path| path.is_file() || path.is_dir());
    // The code that needs a file reports that it cannot be opened.
    let mut files = paths.iter().filter_map(|path| File::open(path).ok());
    files.try_for_each(|file| file.sync_all())
}

/// Fails if no node has used `directory`, but a subdirectory that a node writes to has content.
fn check_ownership(directory: &Path) -> Result<(), PersistenceError> {
    let mut foreign_path = None;
    for (subdirectory, is_own_name) in SUBDIRECTORIES {
        let subdirectory = directory.join(subdirectory);
        for name in list_file_names(&subdirectory)? {
            if is_own_name(&name) {
                return Ok(());
            }
            let path = subdirectory.join(&name);
            // An interrupted first start leaves an empty file, and a mount point has `lost+found`.
            if name != "lost+found" && fs_err::symlink_metadata(&path)?.len() > 0 {
                foreign_path = Some(path);
            }
        }
    }
    match foreign_path {
        Some(path) if !fs_err::exists(directory.join(STATE_FILE_NAME))? => {
            let directory = directory.to_owned();
            Err(PersistenceError::ForeignDirectory { directory, path })
        }
        _ => Ok(()),
    }
}

/// Returns the disk space of the log, the checkpoint and the vector files in `directory`.
pub fn count_replaceable_bytes(directory: &Path) -> io::Result<u64> {
    const STAT_BLOCK_BYTES: u64 = 512;
    // A vector file has two names in disk mode.
    let mut bytes_by_inode = HashMap::new();
    for (subdirectory, is_own_name) in SUBDIRECTORIES {
        let subdirectory = directory.join(subdirectory);
        let names = list_file_names(&subdirectory)?;
        let files = (names.iter().filter(|name| is_own_name(name)))
            .filter_map(|name| fs_err::metadata(subdirectory.join(name)).ok());
        bytes_by_inode.extend(files.map(|file| (file.ino(), file.blocks() * STAT_BLOCK_BYTES)));
    }
    Ok(bytes_by_inode.values().sum())
}

/// Returns whether `name` is `TABLE_ID-ID.vectors`.
fn is_working_file_name(name: &str) -> bool {
    name.split_once('-').is_some_and(|(table_id, rest)| {
        table_id.parse::<u32>().is_ok() && is_id_name(rest, ".vectors")
    })
}

/// Returns disk-mode storage under the data directory. A vector reaches its file only after `log`
/// has made its record, and the commit of that record, durable.
pub fn create_disk_storage(
    data_directory: &Path,
    log: &Arc<Log>,
) -> Result<StorageConfig, PersistenceError> {
    let directory = data_directory.join(VECTOR_DIRECTORY);
    fs_err::create_dir_all(&directory)?;
    let log = log.clone();
    let write_barrier = WriteBarrier::new(move || Ok(log.sync_commit_index()?));
    Ok(StorageConfig::Disk {
        directory,
        write_barrier,
        min_vector_bytes: MIN_DISK_VECTOR_BYTES,
    })
}

pub(crate) fn remove_directory_if_present(directory: &Path) -> io::Result<()> {
    match fs_err::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Removes the backups in `directory` whose writer has ended without finishing them.
pub(crate) fn remove_unfinished_backups(directory: &Path) -> io::Result<()> {
    TemporaryDirectory::remove_abandoned(directory, STAGING_PREFIX);
    // Earlier releases staged every backup under this name, without a lock.
    remove_directory_if_present(&directory.join(STAGING_PREFIX))
}
