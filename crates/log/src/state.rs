//! The state that callers and the two background threads share.
//!
//! Lock order: `Shared::writer`, then the status file's lock, then `Shared::state`. No I/O runs
//! under `Shared::state`.
//!
//! Invariants: entries `first_index..=synced_index` are durable in `segments`, and entries after
//! `synced_index` are in `cache`. `segments` is never empty.

use crate::cache::{EntryCache, OffsetCache};
use crate::retention::Retention;
use crate::segment::SegmentId;
use crate::segment_writer::SegmentWriter;
use crate::space::SpaceReservation;
use crate::status::{Status, StatusFile};
use crate::{FsyncMode, LogError, LogOptions};
use parking_lot::{Condvar, Mutex};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use tokio::sync::watch;
use vecgraft_model::LogIndex;

/// An empty log has `first_index == last_index + 1`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LogBounds {
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    /// Last entry that is durable on this node.
    pub synced_index: LogIndex,
    /// Last entry known to be committed. At most `last_index`; it can exceed `synced_index`.
    pub commit_index: LogIndex,
}

#[derive(Clone, Copy, Debug)]
pub struct LogUsage {
    /// Size of the entries on disk.
    pub stored_bytes: u64,
    /// Size of all entries appended since the log was opened.
    pub appended_bytes: u64,
    /// What others can write to the file system before `has_space` turns false.
    pub unreserved_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentInfo {
    pub id: SegmentId,
    pub byte_count: u64,
}

pub(crate) struct State {
    pub bounds: LogBounds,
    pub segments: VecDeque<SegmentInfo>,
    pub cache: EntryCache,
    pub offsets: OffsetCache,
    pub retention: Retention,
    /// Incremented by each truncation and reset, so that a disk read can detect one.
    pub rewrite_count: u64,
    pub unsynced_bytes: usize,
    pub appended_bytes: u64,
    pub fsync_mode: FsyncMode,
    /// Entries up to this index are written without delay in lazy mode too.
    pub requested_sync_index: LogIndex,
    pub is_closing: bool,
}

impl State {
    pub fn get_status(&self) -> Status {
        Status {
            generation: self.segments[0].id.generation,
            synced_index: self.bounds.synced_index,
            commit_index: self.bounds.commit_index.min(self.bounds.synced_index),
        }
    }

    /// Returns the offset in `segments` of the segment that holds `index`.
    pub fn find_segment(&self, index: LogIndex) -> Result<usize, LogError> {
        let segment_count = self
            .segments
            .partition_point(|segment| segment.id.first_index <= index);
        segment_count.checked_sub(1).ok_or(LogError::Purged {
            index,
            first_index: self.bounds.first_index,
        })
    }

    /// Returns the index after the last durable entry of a segment.
    pub fn get_segment_end(&self, segment_offset: usize) -> LogIndex {
        let next_segment = self.segments.get(segment_offset + 1);
        next_segment.map_or(self.bounds.synced_index + 1, |segment| {
            segment.id.first_index
        })
    }

    /// Estimates the durable bytes from `index` on, as if a segment's entries were equally large.
    pub fn estimate_bytes_from(&self, index: LogIndex) -> u64 {
        let first_offset = self.find_segment(index).unwrap_or(0);
        let (segment, end_index) = (
            self.segments[first_offset],
            self.get_segment_end(first_offset),
        );
        let entry_count = end_index - segment.id.first_index;
        let included_count = end_index.saturating_sub(index).min(entry_count);
        let later_segments = self.segments.range(first_offset + 1..);
        segment.byte_count * included_count / entry_count.max(1)
            + later_segments
                .map(|segment| segment.byte_count)
                .sum::<u64>()
    }
}

pub(crate) struct Shared {
    pub directory: PathBuf,
    pub options: LogOptions,
    pub writer: Mutex<SegmentWriter>,
    pub status_file: StatusFile,
    pub state: Mutex<State>,
    /// No other lock is taken while this one is held.
    pub failure: Mutex<Option<LogError>>,
    pub reservation: Mutex<SpaceReservation>,
    /// The last result of `is_space_low`.
    pub has_small_segments: AtomicBool,
    pub bounds_sender: watch::Sender<LogBounds>,
    pub write_requested: Condvar,
    pub purge_requested: Condvar,
    pub sync_advanced: Condvar,
    pub commit_advanced: Condvar,
}

impl Shared {
    /// Shows `state.bounds` to watchers and wakes the threads that wait for the change.
    pub fn publish_bounds(&self, state: &State) {
        let bounds = state.bounds;
        debug_assert!(!state.segments.is_empty(), "segments must not be empty");
        debug_assert!(
            bounds.synced_index.max(bounds.commit_index) <= bounds.last_index
                && bounds.first_index <= bounds.last_index + 1,
            "an index of {bounds:?} is beyond last_index"
        );
        let old_bounds = self.bounds_sender.send_replace(state.bounds);
        if old_bounds.commit_index != state.bounds.commit_index {
            self.commit_advanced.notify_all();
        }
        if old_bounds.synced_index != state.bounds.synced_index
            || old_bounds.last_index > state.bounds.last_index
        {
            self.sync_advanced.notify_all();
        }
    }

    pub fn check_failure(&self) -> Result<(), LogError> {
        self.failure.lock().clone().map_or(Ok(()), Err)
    }

    /// Refuses all changes until a repair has succeeded, and returns `error`.
    pub fn record_failure(&self, error: impl Into<LogError>) -> LogError {
        let error = error.into();
        let state = self.state.lock();
        let previous_failure = self.failure.lock().replace(error.clone());
        if previous_failure.is_none() && !matches!(error, LogError::Closed) {
            tracing::error!(%error, "the log has failed and accepts no entries until it is repaired");
        }
        self.publish_bounds(&state);
        self.write_requested.notify_one();
        self.sync_advanced.notify_all();
        error
    }
}
