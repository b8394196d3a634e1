//! The one checkpoint of a data directory.
//!
//! Invariants: no file is removed while a manifest that may be durable names it. The log is purged
//! only up to the cursor of a durable checkpoint that a verified store wrote or was loaded from.

use crate::data_directory::{
    ABANDONED_DIRECTORY, CHECKPOINT_DIRECTORY, DirectoryLock, LOG_DIRECTORY, lock_data_directory,
};
use crate::history_file::{History, HistoryFile};
use crate::manifest_file::{CheckpointManifest, MANIFEST_NAME, list_checkpoint_files};
use crate::pacing::Pacer;
use crate::restore::restore_checkpoint;
use crate::schedule::{CheckpointCost, estimate_redo_bytes};
use crate::write::{VectorWrite, write_snapshot};
use crate::{CheckpointInfo, PersistenceError, WriteOptions};
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use vecgraft_disk::{TemporaryDirectory, remove_file_gradually, sync_directory};
use vecgraft_log::{Log, SMALL_SEGMENT_BYTES};
use vecgraft_model::{Cursor, Lineage, SyncProgress};
use vecgraft_store::{LoadedStore, LoaderOptions, Store, StoreOptions};

pub struct Checkpoints {
    directory: PathBuf,
    latest_info: Mutex<Option<CheckpointInfo>>,
    latest_history: Mutex<Option<History>>,
    history_file: HistoryFile,
    /// The bytes of the latest checkpoint that are holes in its vector files, as far as known.
    released_bytes: AtomicU64,
    /// Files that must stay. The lock is held while the directory is read or changed.
    needed_names: Mutex<Vec<String>>,
    _directory_lock: DirectoryLock,
}

impl Checkpoints {
    /// Locks `data_directory` and removes what an unfinished checkpoint left behind. Damage is not
    /// an error here; [`Self::restore`] reports it.
    pub fn open(data_directory: &Path) -> Result<Self, PersistenceError> {
        let directory_lock = lock_data_directory(data_directory)?;
        let directory = data_directory.join(CHECKPOINT_DIRECTORY);
        // The previous process may have ended between a rename and the directory's fsync.
        sync_directory(&directory)?;
        let manifest = match CheckpointManifest::read(&directory) {
            // The restore reads the manifest again, and reports the error.
            Err(PersistenceError::Damaged { .. } | PersistenceError::Io(_)) => None,
            result => result?,
        };
        let needed_names = match &manifest {
            Some(manifest) => manifest.list_file_names(),
            // The files may be the only copy of the data, so they stay until a checkpoint succeeds.
            None => list_checkpoint_files(&directory)?,
        };
        remove_unneeded_files(&directory, &needed_names, |path| fs_err::remove_file(path));
        let history_file = HistoryFile::new(data_directory);
        let copied_history = (history_file.read_history()).filter(|_| !needed_names.is_empty());
        let history = manifest.as_ref().map(CheckpointManifest::get_history);
        // Backups and the checkpoints of earlier releases have no copy.
        if let Some(history) = history.as_ref().filter(|_| history != copied_history)
            && let Err(error) = history_file.write_history(history)
        {
            tracing::warn!(%error, "cannot copy the checkpoint's history");
        }
        Ok(Self {
            directory,
            latest_info: Mutex::new(manifest.map(|manifest| manifest.get_info())),
            latest_history: Mutex::new(history.or(copied_history)),
            history_file,
            released_bytes: AtomicU64::new(0),
            needed_names: Mutex::new(needed_names),
            _directory_lock: directory_lock,
        })
    }

    pub fn get_latest(&self) -> Option<CheckpointInfo> {
        *self.latest_info.lock()
    }

    /// Returns the lineage and the cursor of the checkpoint, even if its manifest is damaged.
    pub fn get_history(&self) -> Option<(Lineage, Cursor)> {
        self.latest_history.lock().clone()
    }

    /// Returns true if there is a checkpoint, but neither of the files that hold its history is intact.
    pub fn has_unknown_history(&self) -> bool {
        self.latest_history.lock().is_none() && self.directory.join(MANIFEST_NAME).exists()
    }

    /// Loads the checkpoint, if there is one, into any shard count and either storage mode. The
    /// caller redoes the log through the cluster's commit index and then verifies the store. After
    /// an error, the data must come from another node or from a backup.
    pub fn restore(
        &self,
        store_options: StoreOptions,
        loader_options: LoaderOptions,
        report_progress: &(dyn Fn(SyncProgress) + Sync),
    ) -> Result<Option<LoadedStore>, PersistenceError> {
        let _directory_guard = self.needed_names.lock();
        let restore = |manifest| {
            restore_checkpoint(
                &self.directory,
                manifest,
                store_options,
                loader_options,
                report_progress,
            )
        };
        CheckpointManifest::read(&self.directory)?
            .map(restore)
            .transpose()
    }

    /// Replaces the checkpoint with one of `store` and purges `log` up to it. The store must be
    /// verified and fed from `log`, which must not be reset meanwhile. After an error or a crash,
    /// the previous checkpoint is still usable.
    pub fn write(
        &self,
        store: &Store,
        log: &Log,
        options: &WriteOptions,
    ) -> Result<CheckpointInfo, PersistenceError> {
        let mut needed_names = self.needed_names.lock();
        let start_time = Instant::now();
        let mut pacer = Pacer::new(log, options);
        // This checkpoint allocates its sections now. The next one can reuse the old ones' space.
        let freed_bytes = self.get_latest().map_or(0, |info| info.section_bytes);
        let cost = CheckpointCost::estimate(store);
        log.set_reserved_bytes(cost.get_added_bytes());
        log.spend_reserved_bytes(cost.get_added_bytes().saturating_sub(freed_bytes));
        let outcome = self.replace_checkpoint(store, &mut needed_names, &mut pacer);
        if let Ok(info) = &outcome {
            *self.latest_info.lock() = Some(*info);
            self.released_bytes.store(cost.released_bytes, Relaxed);
            log.purge_before(info.cursor.log_index);
            let (written_bytes, elapsed_ms) =
                (pacer.get_written_bytes(), start_time.elapsed().as_millis());
            tracing::info!(position = %info.cursor.position, written_bytes, elapsed_ms, "checkpoint written");
        }
        remove_unneeded_files(&self.directory, &needed_names, |path| {
            options.step_hook.begin_step("checkpoint_remove_file")?;
            // During a slow removal, the log could take the space that the next checkpoint needs.
            match log.is_space_low() {
                true => fs_err::remove_file(path),
                false => remove_file_gradually(path),
            }
        });
        self.reserve_space(store, log);
        outcome
    }

    fn replace_checkpoint(
        &self,
        store: &Store,
        needed_names: &mut Vec<String>,
        pacer: &mut Pacer,
    ) -> Result<CheckpointInfo, PersistenceError> {
        let manifest = write_snapshot(store, &self.directory, VectorWrite::InPlace, pacer)?;
        let history = manifest.get_history();
        self.history_file.write_history(&history)?;
        needed_names.extend(manifest.list_file_names());
        pacer.begin_step("checkpoint_publish_manifest")?;
        CheckpointManifest::publish(&self.directory)?;
        *needed_names = manifest.list_file_names();
        *self.latest_history.lock() = Some(history);
        Ok(manifest.get_info())
    }

    /// Keeps the checkpoint and `log` as the data directory `abandoned/NAME`, unless that exists,
    /// and returns its path. The files are shared, so both must be discarded afterwards.
    /// `add_files` completes the directory before it gets its name.
    pub fn keep_abandoned_history(
        &self,
        log: &Log,
        name: &str,
        add_files: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<PathBuf, PersistenceError> {
        let needed_names = self.needed_names.lock();
        let parent = self.directory.with_file_name(ABANDONED_DIRECTORY);
        let directory = parent.join(name);
        if !fs_err::exists(&directory)? {
            fs_err::create_dir_all(&parent)?;
            let temporary_directory = TemporaryDirectory::create(&parent, ".partial")?;
            let staging_directory = temporary_directory.get_path().join(name);
            let checkpoint_directory = staging_directory.join(CHECKPOINT_DIRECTORY);
            fs_err::create_dir_all(&checkpoint_directory)?;
            for name in needed_names
                .iter()
                .map(String::as_str)
                .chain([MANIFEST_NAME])
            {
                match fs_err::hard_link(self.directory.join(name), checkpoint_directory.join(name))
                {
                    // There is no checkpoint, or a damaged one.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
            let first_index = self.get_latest().map_or(0, |info| info.cursor.log_index);
            log.link_entries(first_index, &staging_directory.join(LOG_DIRECTORY))?;
            add_files(&staging_directory)?;
            sync_directory(&checkpoint_directory)?;
            sync_directory(&staging_directory)?;
            fs_err::rename(&staging_directory, &directory)?;
        }
        sync_directory(&parent)?;
        sync_directory(&parent.join(".."))?;
        Ok(directory)
    }

    /// Durably removes the checkpoint. Call it before the log is reset.
    pub fn discard(&self) -> Result<(), PersistenceError> {
        let mut needed_names = self.needed_names.lock();
        *self.latest_info.lock() = None;
        let manifest_path = self.directory.join(MANIFEST_NAME);
        if fs_err::exists(&manifest_path)? {
            fs_err::remove_file(manifest_path)?;
        }
        sync_directory(&self.directory)?;
        *self.latest_history.lock() = None;
        self.history_file.remove_history()?;
        needed_names.clear();
        remove_unneeded_files(&self.directory, &needed_names, |path| {
            fs_err::remove_file(path)
        });
        Ok(())
    }

    /// Returns whether the log or the deletes since the last checkpoint justify another, or whether
    /// the files on disk cannot rebuild `store`, as after a sync.
    pub fn is_checkpoint_due(&self, store: &Store, log: &Log) -> bool {
        let (latest, cost) = (self.get_latest(), CheckpointCost::estimate(store));
        let next_index = latest.map_or(0, |info| info.cursor.log_index) + 1;
        let is_space_low = log.is_space_low();
        // A checkpoint cannot purge the entries that `store` has yet to apply.
        let unapplied_bytes = log.estimate_bytes_from(store.get_cursor().log_index + 1);
        let log_bytes = (log.estimate_bytes_from(next_index)).saturating_sub(unapplied_bytes);
        let released_bytes = self.released_bytes.load(Relaxed);
        let stored_bytes = latest.map_or(0, |info| info.byte_count.saturating_sub(released_bytes));
        let first_position = latest.map_or(0, |info| info.cursor.position.0);
        let write_count = store.get_cursor().position.0.saturating_sub(first_position);
        next_index < log.get_bounds().first_index
|| cost.is_justified(estimate_redo_bytes(log_bytes, write_count), is_space_low)
            || (is_space_low && cost.has_shrunk(stored_bytes))
            // No write would make the log long enough to justify a checkpoint.
            || (log_bytes.max(cost.count_freed_bytes(stored_bytes)) >= SMALL_SEGMENT_BYTES && !log.has_space())
    }

    /// Makes [`Log::has_space`] leave enough space for the next checkpoint of `store`.
    pub fn reserve_space(&self, store: &Store, log: &Log) {
        let unapplied_bytes = log.estimate_bytes_from(store.get_cursor().log_index + 1);
        log.set_reserved_bytes(CheckpointCost::estimate(store).get_added_bytes() + unapplied_bytes);
        log.set_reusable_bytes(store.get_reusable_file_bytes());
    }
}

/// A file that cannot be removed costs only space, and is tried again after the next checkpoint.
fn remove_unneeded_files(
    directory: &Path,
    needed_names: &[String],
    remove_file: impl Fn(&Path) -> io::Result<()>,
) {
    let outcome = list_checkpoint_files(directory).and_then(|names| {
        let mut unneeded_names = names.iter().filter(|name| !needed_names.contains(name));
        unneeded_names.try_for_each(|name| remove_file(&directory.join(name)))
    });
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot remove an unneeded checkpoint file");
    }
}
