//! A backup is a data directory with a checkpoint of its own and the log that makes it exact.
//!
//! It has no consensus state, so a node that starts on it begins a new cluster.
//!
//! Invariant: the directory gets its name only after all of its content is durable.

use crate::data_directory::{CHECKPOINT_DIRECTORY, remove_directory_if_present};
use crate::manifest_file::CheckpointManifest;
use crate::pacing::Pacer;
use crate::write::{VectorWrite, write_snapshot};
use crate::{LOG_DIRECTORY, PersistenceError, WriteOptions};
use parking_lot::Mutex;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use vecgraft_disk::{TemporaryDirectory, get_free_bytes, sync_directory};
use vecgraft_log::{Log, LogEntry, LogOptions};
use vecgraft_model::{LogIndex, Position};
use vecgraft_store::{ExportSnapshot, Store};
use vecgraft_vectors::SaveControl;

/// Bounds the memory of a backup's copy of the log, and the I/O ahead of a commit's fsync.
const LOG_COPY_BYTES: usize = 1 << 20;

/// Starts the name of an unfinished backup. No backup's name starts with a dot.
const STAGING_PREFIX: &str = ".partial";

/// One backup at a time is all that a serving disk should bear.
static BACKUP_LOCK: Mutex<()> = Mutex::new(());

/// Writes a backup of `store`, which keeps applying `log`, to the new `directory`. Returns the
/// position that it holds, which includes every write applied before the call.
pub fn write_backup(
    store: &Store,
    log: &Log,
    directory: &Path,
) -> Result<Position, PersistenceError> {
    let _backup_guard = BACKUP_LOCK.lock();
    if fs_err::exists(directory)? {
        return Err(PersistenceError::BackupExists {
            directory: directory.to_owned(),
        });
    }
    let parent = directory.parent().expect("a backup has a name");
    fs_err::create_dir_all(parent)?;
    // Other nodes may write their backups to `parent` at the same time.
    let temporary_directory = TemporaryDirectory::create(parent, STAGING_PREFIX)?;
    check_space(store, log, parent)?;
    let staging_directory = temporary_directory.get_path().join("backup");
    let position = write_files(store, log, &staging_directory)?;
    // Writes may have taken the space meanwhile, so that the backup now holds the node's reserve.
    if shares_file_system(log, parent)? && log.measure_record_space() == 0 {
        return Err(PersistenceError::ReserveUsed);
    }
    // This fails if another node has finished a backup of the same name.
    fs_err::rename(&staging_directory, directory)?;
    sync_directory(parent)?;
    sync_directory(&parent.join(".."))?;
    Ok(position)
}

/// Removes the backups in `directory` whose writer has ended without finishing them.
pub(crate) fn remove_unfinished_backups(directory: &Path) -> io::Result<()> {
    TemporaryDirectory::remove_abandoned(directory, STAGING_PREFIX);
    // Earlier releases staged every backup under this name, without a lock.
    remove_directory_if_present(&directory.join(STAGING_PREFIX))
}

fn shares_file_system(log: &Log, directory: &Path) -> io::Result<bool> {
    Ok(fs_err::metadata(directory)?.dev() == fs_err::metadata(log.get_directory())?.dev())
}

/// A backup in `parent` must not take the space that the log and the next checkpoint need.
fn check_space(store: &Store, log: &Log, parent: &Path) -> Result<(), PersistenceError> {
    let required_bytes = store.begin_snapshot().get_total_bytes();
    let free_bytes = match shares_file_system(log, parent)? {
        true => log.get_usage().unreserved_bytes,
        false => get_free_bytes(parent),
    };
    if required_bytes >= free_bytes {
        return Err(PersistenceError::InsufficientSpace {
            required_bytes,
            free_bytes,
        });
    }
    Ok(())
}

fn write_files(store: &Store, log: &Log, directory: &Path) -> Result<Position, PersistenceError> {
    let checkpoint_directory = directory.join(CHECKPOINT_DIRECTORY);
    fs_err::create_dir_all(&checkpoint_directory)?;
    let lease =
        (log.acquire_lease(store.get_cursor().log_index)).ok_or(PersistenceError::StoreReplaced)?;
    let options = WriteOptions::default();
    let mut pacer = Pacer::new(log, &options);
    let manifest = write_snapshot(store, &checkpoint_directory, VectorWrite::Copy, &mut pacer)?;
    CheckpointManifest::publish(&checkpoint_directory)?;

    // Beginning a snapshot waits for the record that is being applied.
    let end_cursor = store.begin_snapshot().get_cursor();
    let indexes = manifest.snapshot.get_cursor().log_index.max(1)..=end_cursor.log_index;
    copy_log(log, indexes, &directory.join(LOG_DIRECTORY), &mut pacer)?;
    if end_cursor.log_index < manifest.redo_until || lease.is_broken() {
        return Err(PersistenceError::StoreReplaced);
    }
    Ok(end_cursor.position)
}

fn copy_log(
    log: &Log,
    indexes: RangeInclusive<LogIndex>,
    directory: &Path,
    pacer: &mut Pacer,
) -> Result<(), PersistenceError> {
    let (mut next_index, last_index) = indexes.into_inner();
    let options = LogOptions {
        cache_bytes: 0,
        max_unsynced_bytes: LOG_COPY_BYTES,
        ..LogOptions::default()
    };
    let copy = Log::open(directory, options)?;
    copy.reset(next_index)?;
    while next_index <= last_index {
        let entries = log.read(next_index, last_index, LOG_COPY_BYTES)?;
        next_index = entries.last().ok_or(PersistenceError::StoreReplaced)?.index + 1;
        let byte_count = entries.iter().map(LogEntry::get_byte_count).sum();
        copy.append(entries)?;
        pacer.pace_write(byte_count)?;
    }
    copy.set_commit_index(last_index);
    copy.sync_entries()?;
    Ok(())
}
