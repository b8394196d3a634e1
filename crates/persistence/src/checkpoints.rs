//! The one checkpoint of a data directory.
//!
//! Invariants: no file is removed while a manifest that may be durable names it. The log is purged
//! only up to the cursor of a durable manifest.

use crate::data_directory::{CHECKPOINT_DIRECTORY, lock_data_directory};
use crate::manifest_file::{CheckpointManifest, MANIFEST_NAME};
use crate::pacing::Pacer;
use crate::restore::restore_checkpoint;
use crate::schedule::CheckpointCost;
use crate::write::{VectorWrite, write_snapshot};
use crate::{CheckpointInfo, PersistenceError, WriteOptions};
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use vecgraft_disk::{remove_file_gradually, sync_directory};
use vecgraft_log::{Log, SMALL_SEGMENT_BYTES};
use vecgraft_model::SyncProgress;
use vecgraft_store::{LoadedStore, LoaderOptions, Store, StoreOptions};

pub struct Checkpoints {
    directory: PathBuf,
    latest_info: Mutex<Option<CheckpointInfo>>,
    /// The bytes of the latest checkpoint that are holes in its vector files, as far as known.
    released_bytes: AtomicU64,
    /// Files that must stay, or `None` if all must because no manifest could be read. The lock is
    /// held while the directory is read or changed.
    needed_names: Mutex<Option<Vec<String>>>,
    _lock_file: fs_err::File,
}

impl Checkpoints {
    /// Locks `data_directory` and removes what an unfinished checkpoint left behind. Damage is not
    /// an error here; [`Self::restore`] reports it.
    pub fn open(data_directory: &Path) -> Result<Self, PersistenceError> {
        let lock_file = lock_data_directory(data_directory)?;
        let directory = data_directory.join(CHECKPOINT_DIRECTORY);
        // The previous process may have ended between a rename and the directory's fsync.
        sync_directory(&directory)?;
        let (latest_info, needed_names) = match CheckpointManifest::read(&directory) {
            Ok(Some(manifest)) => (Some(manifest.get_info()), Some(manifest.list_file_names())),
            Ok(None) | Err(PersistenceError::Damaged { .. }) => (None, None),
            Err(error) => return Err(error),
        };
        remove_unneeded_files(&directory, &needed_names, |path| fs_err::remove_file(path));
        Ok(Self {
            directory,
            latest_info: Mutex::new(latest_info),
            released_bytes: AtomicU64::new(0),
            needed_names: Mutex::new(needed_names),
            _lock_file: lock_file,
        })
    }

    pub fn get_latest(&self) -> Option<CheckpointInfo> {
        *self.latest_info.lock()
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
                &manifest,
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
        log.set_reserved_bytes(cost.get_added_bytes().saturating_sub(freed_bytes));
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
            remove_file_gradually(path)
        });
        self.reserve_space(store, log);
        outcome
    }

    fn replace_checkpoint(
        &self,
        store: &Store,
        needed_names: &mut Option<Vec<String>>,
        pacer: &mut Pacer,
    ) -> Result<CheckpointInfo, PersistenceError> {
        let manifest = write_snapshot(store, &self.directory, VectorWrite::InPlace, pacer)?;
        if let Some(names) = needed_names {
            names.extend(manifest.list_file_names());
        }
        pacer.begin_step("checkpoint_publish_manifest")?;
        CheckpointManifest::publish(&self.directory)?;
        *needed_names = Some(manifest.list_file_names());
        Ok(manifest.get_info())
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
        *needed_names = Some(Vec::new());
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
        next_index < log.get_bounds().first_index
            || cost.is_justified(log_bytes, is_space_low)
            || (is_space_low && cost.has_shrunk(stored_bytes))
            // No write would make the log long enough to justify a checkpoint.
            || (log_bytes >= SMALL_SEGMENT_BYTES && !log.has_space())
    }

    /// Makes [`Log::has_space`] leave enough space for the next checkpoint of `store`.
    pub fn reserve_space(&self, store: &Store, log: &Log) {
        log.set_reserved_bytes(CheckpointCost::estimate(store).get_added_bytes());
        log.set_reusable_bytes(store.get_reusable_file_bytes());
    }
}

/// A file that cannot be removed costs only space, and is tried again after the next checkpoint.
fn remove_unneeded_files(
    directory: &Path,
    needed_names: &Option<Vec<String>>,
    remove_file: impl Fn(&Path) -> io::Result<()>,
) {
    let Some(needed_names) = needed_names else {
        return;
    };
    let outcome = fs_err::read_dir(directory).and_then(|mut entries| {
        entries.try_for_each(|entry| {
            let entry = entry?;
            match needed_names.iter().any(|name| entry.file_name() == **name) {
                true => Ok(()),
                false => remove_file(&entry.path()),
            }
        })
    });
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot remove an unneeded checkpoint file");
    }
}
