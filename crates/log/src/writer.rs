//! Everything that changes the active segment: group fsync, truncation and reset.
//!
//! Invariants: a segment is fully durable before the next one is created, so only the last segment
//! can have a torn tail. Each step leaves a prefix of the log on disk.

use crate::segment::{FIRST_FRAME_OFFSET, FrameLocation, SegmentId};
use crate::segment_writer::SegmentWriter;
use crate::state::{Shared, State};
use crate::{FsyncMode, LogBounds, LogError, LogOptions};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use vecgraft_disk::sync_directory;
use vecgraft_model::LogIndex;

/// Bytes written by one fsync, unless a single entry is larger.
const MAX_BATCH_BYTES: usize = 8 << 20;

impl State {
    /// Returns whether the unsynced entries must be written without waiting for the lazy interval.
    pub fn is_write_urgent(&self, options: &LogOptions) -> bool {
        self.fsync_mode != FsyncMode::Lazy
            || self.is_closing
            || self.requested_sync_index > self.bounds.synced_index
            || self.unsynced_bytes >= MAX_BATCH_BYTES.min(options.max_unsynced_bytes)
    }

    fn forget_offsets(&mut self) {
        self.rewrite_count += 1;
        self.offsets = Default::default();
    }
}

impl Shared {
    /// The body of the writer thread.
    pub fn run_writer(&self) {
        loop {
            while self.wait_for_entries() {
                // A failure is recorded, which ends the inner loop.
                let _ = self.change_files(|writer| self.write_batch(writer));
            }
            if !self.repair_until_closed() {
                return;
            }
        }
    }

    /// Returns false once the log has failed, or is closing and has nothing left to write.
    fn wait_for_entries(&self) -> bool {
        let mut state = self.state.lock();
        let mut lazy_deadline = None;
        while self.check_failure().is_ok() {
            if state.unsynced_bytes == 0 {
                if state.is_closing {
                    break;
                }
                self.write_requested.wait(&mut state);
                continue;
            }
            if state.is_write_urgent(&self.options) {
                return true;
            }
            let deadline = *lazy_deadline
                .get_or_insert_with(|| Instant::now() + self.options.lazy_sync_interval);
            if self
                .write_requested
                .wait_until(&mut state, deadline)
                .timed_out()
            {
                return true;
            }
        }
        false
    }

    /// Runs `change` with exclusive access to the active segment. An error fails the log.
    fn change_files(
        &self,
        change: impl FnOnce(&mut SegmentWriter) -> Result<(), LogError>,
    ) -> Result<(), LogError> {
        let mut writer = self.writer.lock();
        self.check_failure()?;
        change(&mut writer).map_err(|error| self.record_failure(error))
    }

    pub fn write_batch(&self, writer: &mut SegmentWriter) -> Result<(), LogError> {
        let state = self.state.lock();
        let unsynced_indexes = state.bounds.synced_index + 1..=state.bounds.last_index;
        if unsynced_indexes.is_empty() {
            return Ok(());
        }
        let start = FrameLocation {
            index: *unsynced_indexes.start(),
            offset: writer.end_offset,
        };
        let segment_bytes = self.get_segment_bytes();
        let free_bytes = segment_bytes.saturating_sub(writer.get_info().byte_count);
        let entries = (state
            .cache
            .get_entries(unsynced_indexes, MAX_BATCH_BYTES.min(free_bytes as usize)))
        .expect("unsynced entries must be cached");
        let syncs_status = state.fsync_mode == FsyncMode::EagerWithStatus;
        drop(state);

        writer.write_entries(&entries, &self.options)?;
        self.status_file.is_lost.store(false, Relaxed);

        let next_index = start.index + entries.len() as u64;
        let status_guard = syncs_status
            .then(|| {
                self.status_file
                    .sync_next_status(&self.state, next_index - 1)
            })
            .transpose()?;
        let mut state = self.state.lock();
        state.bounds.synced_index = next_index - 1;
        state.unsynced_bytes -= (writer.end_offset - start.offset) as usize;
        *state
            .segments
            .back_mut()
            .expect("segments must not be empty") = writer.get_info();
        if start.is_sampled(writer.end_offset) {
            state.offsets.insert_location(start);
        }
        self.publish_bounds(&state);
        let _evicted_entries = state
            .cache
            .evict_entries(next_index - 1, self.options.cache_bytes);
        drop((state, status_guard));
        self.status_file.write_status(&self.state)?;

        if writer.get_info().byte_count >= segment_bytes {
            *writer = self.create_segment(SegmentId {
                first_index: next_index,
                ..writer.id
            })?;
            self.state.lock().segments.push_back(writer.get_info());
        }
        Ok(())
    }

    fn create_segment(&self, id: SegmentId) -> Result<SegmentWriter, LogError> {
        let spare_path = self.state.lock().retention.spare_paths.pop();
        SegmentWriter::create(&self.directory, id, spare_path, &self.options.step_hook)
    }

    pub fn truncate_after(&self, index: LogIndex) -> Result<(), LogError> {
        let mut writer = self.writer.lock();
        self.check_failure()?;
        let is_synced = index < self.state.lock().bounds.synced_index;
        let end_offset = is_synced.then(|| self.find_offset(index + 1)).transpose()?;

        let mut state = self.state.lock();
        let LogBounds {
            last_index,
            commit_index,
            ..
        } = state.bounds;
        if index >= last_index {
            return Ok(());
        }
        if index < commit_index {
            return Err(LogError::BelowCommit {
                index,
                commit_index,
            });
        }
        let segment_offset = state.find_segment(index + 1)?;
        state.cache.truncate_after(index);
        state.bounds.last_index = index;
        state.bounds.synced_index = state.bounds.synced_index.min(index);
        state.requested_sync_index = state.requested_sync_index.min(index);
        state.unsynced_bytes = state.cache.count_bytes_after(state.bounds.synced_index);
        state.forget_offsets();
        self.publish_bounds(&state);
        let Some(end_offset) = end_offset else {
            return Ok(());
        };
        let removed_segments = state.segments.split_off(segment_offset + 1);
        let removed_ids: Vec<_> = removed_segments.iter().map(|segment| segment.id).collect();
        state.segments[segment_offset].byte_count = end_offset - FIRST_FRAME_OFFSET;
        let id = state.segments[segment_offset].id;
        drop(state);
        *writer = (self.truncate_files(&removed_ids, id, end_offset))
            .map_err(|error| self.record_failure(error))?;
        Ok(())
    }

    /// Makes the log's files end at `end_offset` of segment `id`. `removed_ids` are the later ones.
    pub fn truncate_files(
        &self,
        removed_ids: &[SegmentId],
        id: SegmentId,
        end_offset: u64,
    ) -> Result<SegmentWriter, LogError> {
        let hook = &self.options.step_hook;
        hook.begin_step("log_lower_status")?;
        self.status_file.sync_status(&self.state)?;
        for removed_id in removed_ids.iter().rev() {
            hook.begin_step("log_remove_tail_segment")?;
            fs_err::remove_file(removed_id.get_path(&self.directory))?;
            sync_directory(&self.directory)?;
        }
        hook.begin_step("log_truncate_segment")?;
        SegmentWriter::open_truncated(&self.directory, id, end_offset)
    }

    /// The new generation's first segment replaces the whole log in one rename.
    pub fn reset(&self, next_index: LogIndex) -> Result<(), LogError> {
        self.change_files(|writer| {
            *writer = self.create_segment(SegmentId {
                generation: writer.id.generation + 1,
                first_index: next_index,
            })?;
            let mut state = self.state.lock();
            let old_segments = std::mem::replace(&mut state.segments, [writer.get_info()].into());
            state
                .retention
                .forget_log(old_segments.iter().map(|segment| segment.id));
            state.bounds = LogBounds {
                first_index: next_index,
                last_index: next_index - 1,
                synced_index: next_index - 1,
                commit_index: next_index - 1,
            };
            state.cache = Default::default();
            state.unsynced_bytes = 0;
            state.requested_sync_index = 0;
            state.forget_offsets();
            self.publish_bounds(&state);
            self.sync_advanced.notify_all();
            self.purge_requested.notify_one();
            Ok(())
        })
    }
}
