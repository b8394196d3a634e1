//! Decides which segments can go, and removes them on a background thread.
//!
//! Invariants: a segment leaves the log's bounds before its file is touched. Files are removed
//! oldest first, each durably, so a crash never leaves a gap. The active segment is never purged.

use crate::segment::{SegmentId, generate_spare_path};
use crate::state::{Shared, State};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_disk::sync_directory;
use vecgraft_model::LogIndex;

/// Limits the fsyncs of the status file, which compete with those of commits.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Pause between removals. Each one is a file system journal commit that an fsync may queue behind.
const REMOVAL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Retention {
    /// Entries before this index are no longer needed by this node.
    pub purge_index: LogIndex,
    /// End of the latest segment in which a read found damage. Nothing before it is retained for others.
    pub damaged_end_index: LogIndex,
    pub spare_paths: Vec<PathBuf>,
    pub purged_ids: VecDeque<SegmentId>,
    /// First pinned index of each lease that is not broken.
    leases: HashMap<u64, LogIndex>,
    next_lease_id: u64,
}

impl Retention {
    pub fn forget_log(&mut self, segment_ids: impl Iterator<Item = SegmentId>) {
        self.purged_ids.extend(segment_ids);
        self.leases.clear();
        self.purge_index = 0;
        self.damaged_end_index = 0;
    }
}

/// Keeps entries from being purged until it is dropped or broken. It is broken by a reset, by
/// pinning more than `max_lease_bytes`, or by pinning anything while the disk is almost full.
pub struct Lease {
    shared: Arc<Shared>,
    id: u64,
}

impl Lease {
    pub(crate) fn acquire(shared: &Arc<Shared>, first_index: LogIndex) -> Option<Self> {
        let mut state = shared.state.lock();
        if first_index.max(1) < state.bounds.first_index {
            return None;
        }
        let id = state.retention.next_lease_id;
        state.retention.next_lease_id += 1;
        state.retention.leases.insert(id, first_index);
        Some(Self {
            shared: shared.clone(),
            id,
        })
    }

    /// Releases the entries before `first_index`.
    pub fn advance(&self, first_index: LogIndex) {
        if let Some(index) = self.shared.state.lock().retention.leases.get_mut(&self.id) {
            *index = first_index.max(*index);
        }
    }

    pub fn is_broken(&self) -> bool {
        !self
            .shared
            .state
            .lock()
            .retention
            .leases
            .contains_key(&self.id)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.shared.state.lock().retention.leases.remove(&self.id);
    }
}

impl Shared {
    /// Marks the segment at `path` as damaged, and purges it if this node no longer needs it.
    pub fn abandon_segment(&self, path: &Path) {
        let mut state = self.state.lock();
        let mut segments = state.segments.iter();
        if let Some(offset) = segments.position(|s| s.id.get_path(&self.directory) == path) {
            let end_index = state.get_segment_end(offset);
            state.retention.damaged_end_index = end_index.max(state.retention.damaged_end_index);
            self.purge_segments(&mut state, false);
        }
    }

    /// Moves the segments that nothing needs out of the bounds and queues their files for removal.
    pub fn purge_segments(&self, state: &mut State, is_space_low: bool) {
        let (min_retained_bytes, max_lease_bytes) = match is_space_low {
            true => (0, 0),
            false => (
                self.options.min_retained_bytes,
                self.options.max_lease_bytes,
            ),
        };
        let needed_offset = state.find_segment(state.retention.purge_index).unwrap_or(0);
        let mut total_bytes = state.estimate_bytes_from(0);
        let mut unneeded_bytes: u64 = (state.segments.range(..needed_offset))
            .map(|segment| segment.byte_count)
            .sum();
        for _ in 0..needed_offset {
            let (segment, end_index) = (state.segments[0], state.get_segment_end(0));
            let is_useful = end_index > state.retention.damaged_end_index;
            let leases = &mut state.retention.leases;
            let is_pinned = leases.values().any(|index| *index < end_index);
            if is_useful
                && (total_bytes - segment.byte_count < min_retained_bytes
                    || (is_pinned && unneeded_bytes <= max_lease_bytes))
            {
                break;
            }
            if is_pinned {
                tracing::warn!(
                    unneeded_bytes,
                    max_lease_bytes,
                    "breaking a lease that pins a damaged segment or too much of the log"
                );
                leases.retain(|_, index| *index >= end_index);
            }
            total_bytes -= segment.byte_count;
            unneeded_bytes -= segment.byte_count;
            state.segments.pop_front();
            state.retention.purged_ids.push_back(segment.id);
            state.bounds.first_index = end_index;
            self.publish_bounds(state);
            self.purge_requested.notify_one();
        }
    }

    /// The body of the maintenance thread: it fsyncs the status file and removes purged segments.
    pub fn run_maintenance(&self) {
        let mut status_sync_time = Instant::now();
        let mut synced_status = self.status_file.get_status();
        loop {
            let is_space_low = self.is_space_low();
            let status = self.state.lock().get_status();
            if status != synced_status
                && status_sync_time.elapsed() >= MAINTENANCE_INTERVAL
                && self.check_failure().is_ok()
            {
                (synced_status, status_sync_time) = (status, Instant::now());
                if let Err(error) = self.status_file.sync_status(&self.state) {
                    self.record_failure(error);
                }
            }
            let has_removed_file = self.remove_next_file(is_space_low).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot remove a log segment; retrying");
                false
            });
            let mut state = self.state.lock();
            if state.is_closing {
                return;
            }
            self.purge_segments(&mut state, is_space_low);
            let timeout = if has_removed_file {
                REMOVAL_INTERVAL
            } else {
                MAINTENANCE_INTERVAL
            };
            self.purge_requested.wait_for(&mut state, timeout);
        }
    }

    /// Removes or recycles one file. Returns false if there is none.
    fn remove_next_file(&self, is_space_low: bool) -> io::Result<bool> {
        let mut state = self.state.lock();
        let retention = &mut state.retention;
        let Some(id) = retention.purged_ids.front().copied() else {
            let spare_path = retention.spare_paths.pop_if(|_| is_space_low);
            drop(state);
            return Ok(spare_path.map(fs_err::remove_file).transpose()?.is_some());
        };
        let spare_bytes = (retention.spare_paths.len() as u64 + 1) * self.options.segment_bytes;
        drop(state);

        self.options.step_hook.begin_step("log_purge_segment")?;
        let (path, spare_path) = (
            id.get_path(&self.directory),
            generate_spare_path(&self.directory),
        );
        // Reusing a file that has another name would overwrite that copy.
        let is_recycled = !is_space_low
            && spare_bytes <= self.options.max_spare_bytes
            && fs_err::metadata(&path).is_ok_and(|metadata| metadata.nlink() == 1);
        let outcome = match is_recycled {
            true => fs_err::rename(path, &spare_path),
            false => fs_err::remove_file(path),
        };
        let is_spare = match outcome {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            outcome => outcome.map(|()| is_recycled)?,
        };
        sync_directory(&self.directory)?;
        let retention = &mut self.state.lock().retention;
        retention.purged_ids.pop_front();
        retention.spare_paths.extend(is_spare.then_some(spare_path));
        Ok(true)
    }
}
