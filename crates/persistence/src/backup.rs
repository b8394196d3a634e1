//! A backup is a data directory with a checkpoint of its own and the log that makes it exact.
//!
//! It has no consensus state, so a node that starts on it begins a new cluster.
//!
//! Invariant: the directory gets its name only after all of its content is durable.

use crate::data_directory::{CHECKPOINT_DIRECTORY, STAGING_PREFIX};
use crate::manifest_file::CheckpointManifest;
use crate::pacing::Pacer;
use crate::write::{VectorWrite, write_snapshot};
use crate::{LOG_DIRECTORY, PersistenceError, WriteOptions};
use parking_lot::Mutex;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use vecgraft_disk::{TemporaryDirectory, get_free_bytes, sync_directory};
use vecgraft_log::{Log, LogEntry, LogOptions};
use vecgraft_model::{LogIndex, Position};
use vecgraft_store::{ExportSnapshot, Manifest, Store};
use vecgraft_vectors::SaveControl;

/// Bounds the memory of a backup's copy of the log, and the I/O ahead of a commit's fsync.
pub(crate) const LOG_COPY_BYTES: usize = 1 << 20;

const MAX_NAME_BYTES: usize = 100;

/// One backup at a time is all that a serving disk should bear.
static BACKUP_LOCK: Mutex<()> = Mutex::new(());

pub fn check_backup_name(name: &str) -> Result<(), PersistenceError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.starts_with('.')
        && name.bytes().all(is_allowed);
    match is_valid {
        true => Ok(()),
        false => Err(PersistenceError::InvalidBackupName {
            name: name.to_owned(),
            max_bytes: MAX_NAME_BYTES,
        }),
    }
}

/// Writes a backup of `store`, which keeps applying `log`, to the new `directory`. Returns the
/// position that it holds, which includes every write applied before the call. `options` must cancel it
/// once `store` is dropped. `add_files` gets the directory and its log before the directory has its name.
pub fn write_backup(
    store: &Store,
    log: &Log,
    directory: &Path,
    options: &WriteOptions,
    add_files: impl FnOnce(&Path, &Log) -> io::Result<()>,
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
    let result = write_files(store, log, &staging_directory, options);
    // The lease does not show a reset of the log that has preceded it.
    if (options.is_cancelled)() {
        return Err(PersistenceError::StoreReplaced);
    }
    let (position, copy) = result?;
    add_files(&staging_directory, &copy)?;
    drop(copy);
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

fn write_files(
    store: &Store,
    log: &Log,
    directory: &Path,
    options: &WriteOptions,
) -> Result<(Position, Arc<Log>), PersistenceError> {
    let checkpoint_directory = directory.join(CHECKPOINT_DIRECTORY);
    fs_err::create_dir_all(&checkpoint_directory)?;
    let lease =
        (log.acquire_lease(store.get_cursor().log_index)).ok_or(PersistenceError::LogPurged)?;
    let mut pacer = Pacer::new(log, options);
    let manifest = write_snapshot(store, &checkpoint_directory, VectorWrite::Copy, &mut pacer)?;
    CheckpointManifest::publish(&checkpoint_directory)?;

    let end_cursor = find_backup_end(store, manifest.redo_until)?.get_cursor();
    let indexes = manifest.snapshot.get_cursor().log_index.max(1)..=end_cursor.log_index;
    let batches = iterate_log(log, indexes).map(|entries| {
        let entries = entries?;
        pacer.pace_write(entries.iter().map(LogEntry::get_byte_count).sum())?;
        Ok(entries)
    });
    let copy = write_log(&directory.join(LOG_DIRECTORY), batches)?;
    match lease.is_broken() {
        true => Err(PersistenceError::LogPurged),
        false => Ok((end_cursor.position, copy)),
    }
}

/// Describes the state through which the log makes a copy exact that reflects up to `redo_until`.
pub(crate) fn find_backup_end(
    store: &Store,
    redo_until: LogIndex,
) -> Result<Manifest, PersistenceError> {
    // Beginning a snapshot waits for the record that is being applied.
    Some(store.begin_snapshot())
        .filter(|snapshot| snapshot.get_cursor().log_index >= redo_until)
        .ok_or(PersistenceError::StoreReplaced)
}

type EntryBatch = Result<Vec<LogEntry>, PersistenceError>;

pub(crate) fn iterate_log(
    log: &Log,
    indexes: RangeInclusive<LogIndex>,
) -> impl Iterator<Item = EntryBatch> {
    let (mut next_index, last_index) = indexes.into_inner();
    std::iter::from_fn(move || {
        (next_index <= last_index).then(|| {
            let entries = log.read(next_index, last_index, LOG_COPY_BYTES)?;
            next_index = entries.last().ok_or(PersistenceError::LogPurged)?.index + 1;
            Ok(entries)
        })
    })
}

/// Creates a durable log in which all of `batches` are committed.
pub(crate) fn write_log(
    directory: &Path,
    batches: impl Iterator<Item = EntryBatch>,
) -> Result<Arc<Log>, PersistenceError> {
    let options = LogOptions {
        cache_bytes: 0,
        max_unsynced_bytes: LOG_COPY_BYTES,
        ..LogOptions::default()
    };
    let copy = Log::open(directory, options)?;
    for (batch_index, entries) in batches.enumerate() {
        let entries = entries?;
        if batch_index == 0 {
            copy.reset(entries[0].index)?;
        }
        copy.append(entries)?;
    }
    copy.set_commit_index(copy.get_bounds().last_index);
    copy.sync_entries()?;
    Ok(copy)
}
