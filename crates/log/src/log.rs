//! The log's public operations.

use crate::recovery::recover_log;
use crate::state::{Shared, State};
use crate::status::StatusFile;
use crate::{FsyncMode, Lease, LogBounds, LogEntry, LogError, LogOptions, LogUsage};
use parking_lot::{Condvar, Mutex};
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::watch;
use vecgraft_disk::sync_directory;
use vecgraft_model::LogIndex;
use vecgraft_threads::{ThreadRole, roles};

/// Dropping the log closes it.
pub struct Log {
    shared: Arc<Shared>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

fn describe_reserved_space() -> LogError {
    let reason = "the rest of the disk is reserved for the next checkpoint";
    std::io::Error::new(std::io::ErrorKind::StorageFull, reason).into()
}

impl Log {
    /// Opens or creates the log in `directory`, and removes a torn tail.
    pub fn open(directory: impl AsRef<Path>, options: LogOptions) -> Result<Arc<Self>, LogError> {
        assert!(options.segment_bytes > 0, "segment_bytes must be positive");
        let (state, writer, status_file) = recover_log(directory.as_ref(), &options)?;
        let shared = Arc::new(Shared {
            directory: directory.as_ref().to_owned(),
            options,
            writer: Mutex::new(writer),
            status_file,
            bounds_sender: watch::Sender::new(state.bounds),
            state: Mutex::new(state),
            failure: Mutex::default(),
            reservation: Mutex::default(),
            has_small_segments: Default::default(),
            write_requested: Condvar::new(),
            purge_requested: Condvar::new(),
            sync_advanced: Condvar::new(),
            commit_advanced: Condvar::new(),
        });
        shared.status_file.sync_status(&shared.state)?;
        let log = Self {
            shared,
            threads: Mutex::default(),
        };
        log.spawn_thread(roles::LOG_WRITER, Shared::run_writer)?;
        log.spawn_thread(roles::LOG_MAINTENANCE, Shared::run_maintenance)?;
        Ok(Arc::new(log))
    }

    fn spawn_thread(&self, role: ThreadRole, run: fn(&Shared)) -> Result<(), LogError> {
        let shared = self.shared.clone();
        self.threads.lock().push(role.spawn(move || run(&shared))?);
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        &self.shared.directory
    }

    pub fn get_bounds(&self) -> LogBounds {
        *self.shared.bounds_sender.borrow()
    }

    /// The receiver is also woken, with unchanged bounds, when the log fails. While a borrow of it
    /// is held, call no method of the log except [`Self::get_failure`].
    pub fn watch_bounds(&self) -> watch::Receiver<LogBounds> {
        self.shared.bounds_sender.subscribe()
    }

    /// Returns the error because of which the log refuses changes. Reads still work. After an I/O
    /// error, the log resumes by itself once the disk works again.
    pub fn get_failure(&self) -> Option<LogError> {
        let is_waiting = self.shared.reservation.lock().is_waiting;
        (self.shared.check_failure().err()).or_else(|| is_waiting.then(describe_reserved_space))
    }

    /// Adds entries that continue the log. They are readable at once and fsynced in the background.
    /// It blocks only while the disk is more than `max_unsynced_bytes` behind.
    pub fn append(&self, entries: Vec<LogEntry>) -> Result<(), LogError> {
        let shared = &self.shared;
        let is_waiting = shared.reservation.lock().is_waiting;
        if is_waiting || shared.awaits_checkpoint() {
            shared.reservation.lock().is_waiting = true;
            return Err(describe_reserved_space());
        }
        let mut state = shared.state.lock();
        while shared.check_failure().is_ok()
            && state.unsynced_bytes > shared.options.max_unsynced_bytes
        {
            shared.sync_advanced.wait(&mut state);
        }
        shared.check_failure()?;
        for (entry, expected_index) in entries.iter().zip(state.bounds.last_index + 1..) {
            let (index, byte_count) = (entry.index, entry.get_byte_count());
            if index != expected_index {
                return Err(LogError::NotContiguous {
                    index,
                    expected_index,
                });
            }
            if byte_count > u32::MAX as usize {
                return Err(LogError::EntryTooLarge { index, byte_count });
            }
        }
        let was_idle = state.unsynced_bytes == 0;
        for entry in entries {
            state.bounds.last_index = entry.index;
            state.unsynced_bytes += entry.get_byte_count();
            state.appended_bytes += entry.get_byte_count() as u64;
            state.cache.push_entry(entry);
        }
        if was_idle || state.is_write_urgent(&shared.options) {
            shared.write_requested.notify_one();
        }
        shared.publish_bounds(&state);
        Ok(())
    }

    /// Takes back commits that no reader of this log has seen. The next truncation makes it durable.
    pub fn lower_commit_index(&self, index: LogIndex) {
        let mut state = self.shared.state.lock();
        let bounds = &mut state.bounds;
        bounds.commit_index = index.clamp(bounds.first_index - 1, bounds.commit_index);
        self.shared.publish_bounds(&state);
    }

    /// Raises the commit index to `index`, or to `last_index` if that is lower. A lower bound of it
    /// survives a restart.
    pub fn set_commit_index(&self, index: LogIndex) {
        let mut state = self.shared.state.lock();
        let index = index.min(state.bounds.last_index);
        if index > state.bounds.commit_index {
            state.bounds.commit_index = index;
            self.shared.publish_bounds(&state);
        }
    }

    /// Returns true if the status file was invalid at the start, and no entry has been written since.
    /// The commit index may then be far below what an earlier process applied.
    pub fn is_commit_index_lost(&self) -> bool {
        (self.shared.status_file.is_lost).load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Blocks until the commit index exceeds `after_index` or `timeout` passes, and returns it.
    pub fn wait_for_commit(&self, after_index: LogIndex, timeout: Duration) -> LogIndex {
        let mut state = self.shared.state.lock();
        let is_waiting = |state: &mut State| state.bounds.commit_index <= after_index;
        self.shared
            .commit_advanced
            .wait_while_for(&mut state, is_waiting, timeout);
        state.bounds.commit_index
    }

    /// Starts an fsync of all entries now, in lazy mode too, and does not wait for it.
    pub fn request_sync(&self) {
        let mut state = self.shared.state.lock();
        state.requested_sync_index = state.bounds.last_index;
        self.shared.write_requested.notify_one();
    }

    /// Blocks until entry `index` is durable. Fails if it does not exist or is truncated meanwhile.
    pub fn wait_for_sync(&self, index: LogIndex) -> Result<(), LogError> {
        let mut state = self.shared.state.lock();
        while state.bounds.synced_index < index {
            self.shared.check_failure()?;
            let last_index = state.bounds.last_index;
            if index > last_index {
                return Err(LogError::BeyondEnd { index, last_index });
            }
            state.requested_sync_index = state.requested_sync_index.max(index);
            self.shared.write_requested.notify_one();
            self.shared.sync_advanced.wait(&mut state);
        }
        Ok(())
    }

    /// Blocks until every entry appended before the call is durable or has been removed.
    pub fn sync_entries(&self) -> Result<(), LogError> {
        loop {
            match self.wait_for_sync(self.get_bounds().last_index) {
                Err(LogError::BeyondEnd { .. }) => {}
                outcome => return outcome,
            }
        }
    }

    /// Like [`Self::sync_entries`], and the commit index at the call also survives a restart.
    pub fn sync_commit_index(&self) -> Result<(), LogError> {
        self.sync_entries()?;
        let shared = &self.shared;
        (shared.status_file.sync_status(&shared.state))
            .map_err(|error| shared.record_failure(error))
    }

    pub fn set_fsync_mode(&self, fsync_mode: FsyncMode) {
        self.shared.state.lock().fsync_mode = fsync_mode;
        self.shared.write_requested.notify_one();
    }

    /// Returns the entries from `first_index` to `last_index` inclusive, as far as they exist. It
    /// stops after the entry that reaches `max_bytes`, so it returns at least one if there is one.
    pub fn read(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, LogError> {
        let result = self.shared.read(first_index, last_index, max_bytes);
        if let Err(LogError::Damaged { path, .. } | LogError::Unreadable { path, .. }) = &result {
            self.shared.abandon_segment(path);
        }
        result
    }

    /// Returns true if a checkpoint at `index` would let a damaged segment be purged.
    pub fn has_damage_before(&self, index: LogIndex) -> bool {
        let state = self.shared.state.lock();
        let end_index = state.retention.damaged_end_index;
        state.retention.purge_index < end_index && end_index <= index
    }

    /// Increases with each truncation and reset, after which an index can get another entry.
    pub fn get_rewrite_count(&self) -> u64 {
        self.shared.state.lock().rewrite_count
    }

    /// Like [`Self::read`], but never touches the disk. Returns `None` if it would have to.
    pub fn read_cached(
        &self,
        first_index: LogIndex,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> Option<Vec<LogEntry>> {
        self.shared
            .state
            .lock()
            .read_cached(first_index, last_index, max_bytes)
    }

    /// Durably removes the entries after `index`, which must be at least the commit index. It blocks
    /// on the disk. After a crash during the call, the log is a prefix of the old one.
    pub fn truncate_after(&self, index: LogIndex) -> Result<(), LogError> {
        self.shared.truncate_after(index)
    }

    /// Atomically and durably removes all entries, so that the next one is `next_index`. The commit
    /// index becomes `next_index - 1`, and all leases are broken. It blocks on the disk.
    pub fn reset(&self, next_index: LogIndex) -> Result<(), LogError> {
        assert!(next_index > 0, "next_index must be positive");
        self.shared.reset(next_index)
    }

    /// Makes the new `directory` a durable log with the entries from `first_index` on, by hard
    /// links if possible. Those entries must not be purged meanwhile, and this log must be reset
    /// afterwards.
    pub fn link_entries(&self, first_index: LogIndex, directory: &Path) -> Result<(), LogError> {
        self.sync_commit_index()?;
        let shared = &self.shared;
        let _writer = shared.writer.lock();
        let segments: Vec<_> = {
            let state = shared.state.lock();
            let first_offset = state.find_segment(first_index).unwrap_or(0);
            state.segments.range(first_offset..).copied().collect()
        };
        fs_err::create_dir(directory)?;
        for segment in segments {
            let (path, new_path) = (
                segment.id.get_path(&shared.directory),
                segment.id.get_path(directory),
            );
            match fs_err::hard_link(&path, &new_path) {
                // The log is on a mount of its own.
                Err(error) if error.kind() == std::io::ErrorKind::CrossesDevices => {
                    fs_err::copy(path, &new_path)?;
                    fs_err::File::open(new_path)?.sync_all()?;
                }
                result => result?,
            }
        }
        StatusFile::open(directory)?.sync_status(&shared.state)?;
        Ok(sync_directory(directory)?)
    }

    /// Keeps the entries from `first_index` on. Returns `None` if that entry was already purged.
    pub fn acquire_lease(&self, first_index: LogIndex) -> Option<Lease> {
        Lease::acquire(&self.shared, first_index)
    }

    /// Declares that this node no longer needs the entries before `index`, which must be committed.
    /// Whole segments are purged, now or later, as leases and `min_retained_bytes` allow. It does
    /// not wait for the disk.
    pub fn purge_before(&self, index: LogIndex) {
        let is_space_low = self.shared.is_space_low();
        let mut state = self.shared.state.lock();
        state.retention.purge_index = state
            .retention
            .purge_index
            .max(index.min(state.bounds.last_index + 1));
        self.shared.purge_segments(&mut state, is_space_low);
    }

    /// Keeps all remaining entries until the next [`Self::purge_before`].
    pub fn cancel_purge(&self) {
        self.shared.state.lock().retention.purge_index = 0;
    }

    /// Estimates the bytes of the entries from `index` on.
    pub fn estimate_bytes_from(&self, index: LogIndex) -> u64 {
        self.shared.state.lock().estimate_bytes_from(index)
    }

    /// Returns false if the file system has less than `min_free_bytes` plus the reserved bytes
    /// available. The primary then accepts only deletes. It costs one `statvfs` call.
    pub fn has_space(&self) -> bool {
        self.shared.measure_space().usable_bytes > 0
    }

    /// Returns the disk space that records may take while the next checkpoint and deletes still fit.
    pub fn measure_record_space(&self) -> u64 {
        self.shared.measure_space().record_bytes
    }

    /// Returns the free space if all of it is needed for the entries that a restart appends.
    pub fn measure_last_free_bytes(&self) -> Option<u64> {
        self.shared.measure_last_free_bytes()
    }

    /// With the last entry of the latest checkpoint, the log refuses entries as on a full disk rather than
    /// take the space of the next one. It still syncs the earlier ones, and resumes at a later call.
    pub fn set_checkpoint_index(&self, index: Option<LogIndex>) {
        self.shared.reservation.lock().checkpoint_index = index;
        if !self.shared.awaits_checkpoint() {
            self.shared.reservation.lock().is_waiting = false;
        }
    }

    /// Returns true if the file system has too little space left to repair a failed log.
    pub fn is_space_exhausted(&self) -> bool {
        self.shared.is_space_exhausted()
    }

    /// Returns true shortly before [`Self::has_space`] turns false. A checkpoint is then urgent.
    pub fn is_space_low(&self) -> bool {
        self.shared.is_space_low()
    }

    /// Returns the free space below which [`Self::has_space`] is false without any reservation.
    pub fn get_min_free_bytes(&self) -> u64 {
        self.shared.options.min_free_bytes
    }

    pub fn get_usage(&self) -> LogUsage {
        let unreserved_bytes = self.shared.measure_space().usable_bytes;
        let state = self.shared.state.lock();
        LogUsage {
            stored_bytes: state.estimate_bytes_from(0),
            appended_bytes: state.appended_bytes,
            unreserved_bytes,
        }
    }

    /// Keeps `byte_count` free for the next checkpoint, without which the log could never be purged.
    /// Each byte that is appended later raises the reservation by one, until the next call.
    pub fn set_reserved_bytes(&self, byte_count: u64) {
        self.replace_reservation(byte_count, None);
    }

    /// Lowers the reservation to `byte_count` for the checkpoint that is about to use it. Until the
    /// next [`Self::set_reserved_bytes`], writes get no more space than they have now, because the
    /// free space then includes what that checkpoint has yet to allocate or the next one needs.
    pub fn spend_reserved_bytes(&self, byte_count: u64) {
        self.replace_reservation(byte_count, Some(self.shared.measure_space().spare_bytes));
    }

    fn replace_reservation(&self, byte_count: u64, max_spare_bytes: Option<u64>) {
        let appended_bytes = self.shared.state.lock().appended_bytes;
        let mut reservation = self.shared.reservation.lock();
        (reservation.byte_count, reservation.appended_bytes) = (byte_count, appended_bytes);
        reservation.max_spare_bytes = max_spare_bytes;
    }

    /// Declares that other files hold `byte_count` of space that new data will overwrite. The log
    /// may then use up to half of `min_free_bytes` to bring that data in.
    pub fn set_reusable_bytes(&self, byte_count: u64) {
        self.shared.reservation.lock().reusable_bytes = byte_count;
    }

    /// Makes all entries and the commit index durable and stops the background threads. Later
    /// changes fail with [`LogError::Closed`].
    pub fn close(&self) {
        let shared = &self.shared;
        let mut threads = self.threads.lock();
        shared.state.lock().is_closing = true;
        shared.write_requested.notify_one();
        shared.purge_requested.notify_one();
        for thread in threads.drain(..) {
            thread.join().expect("a log thread must not panic");
        }
        let _writer = shared.writer.lock();
        let outcome = (shared.check_failure())
            .and_then(|()| Ok(shared.status_file.sync_status(&shared.state)?));
        shared.record_failure(outcome.err().unwrap_or(LogError::Closed));
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.close();
    }
}
