//! Rebuilds the log's state from its directory.
//!
//! Only the last segment is scanned, so the time does not depend on the backlog; earlier segments
//! are verified whenever they are read. The first invalid frame is a torn tail if it lies after the
//! status file's `synced_index`, and damage otherwise. Damage changes no segment.

use crate::cache::{EntryCache, OffsetCache};
use crate::retention::Retention;
use crate::segment::{FIRST_FRAME_OFFSET, FrameLocation, SegmentId, SegmentReader, is_spare_name};
use crate::segment_writer::{ALLOCATION_STEP_BYTES, SegmentWriter};
use crate::state::{SegmentInfo, State};
use crate::status::{Status, StatusFile};
use crate::{LogBounds, LogEntry, LogError, LogOptions};
use bytes::Bytes;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_disk::{list_file_names, sync_directory};
use vecgraft_model::LogIndex;

pub(crate) fn recover_log(
    directory: &Path,
    options: &LogOptions,
) -> Result<(State, SegmentWriter, StatusFile), LogError> {
    fs_err::create_dir_all(directory)?;
    sync_directory(&directory.join(".."))?;
    let status_file = StatusFile::open(directory)?;
    let mut retention = Retention::default();
    let mut ids = Vec::new();
    for name in list_file_names(directory)? {
        let path = directory.join(&name);
        ids.extend(SegmentId::parse_path(&path));
        if is_spare_name(&name) {
            retention.spare_paths.push(path);
        }
    }
    ids.sort();

    let mut status = status_file.get_status();
    let generation = ids.last().map_or(0, |id| id.generation);
    if status.generation > generation {
        return Err(LogError::Damaged {
            path: status_file.file.path().to_owned(),
            reason: format!("no segment of generation {} exists", status.generation),
        });
    }
    if status.generation < generation {
        status = Status::default();
    }
    retention.forget_log(ids.extract_if(.., |id| id.generation < generation));

    let (mut cache, mut offsets) = (EntryCache::default(), OffsetCache::default());
    let (writer, last_index) = match ids.pop() {
        Some(id) => {
            let end = find_end(directory, id, status, &mut offsets, |entry| {
                // Consensus reads the last entries while a restore saturates the disk.
                // A slice would keep the read buffer, and all spare ones, until the cache turns over.
                cache.push_entry(LogEntry {
                    index: entry.index,
                    header: Bytes::copy_from_slice(&entry.header),
                    record: Bytes::copy_from_slice(&entry.record),
                });
                cache.evict_entries(LogIndex::MAX, options.cache_bytes);
            })?;
            (
                SegmentWriter::open_truncated(directory, id, end.offset)?,
                end.index - 1,
            )
        }
        None => {
            let id = SegmentId {
                generation: 1,
                first_index: 1,
            };
            (
                SegmentWriter::create(directory, id, None, &options.step_hook)?,
                0,
            )
        }
    };
    // The previous process may have ended between a rename and the directory's fsync.
    sync_directory(directory)?;

    let mut segments = VecDeque::new();
    for id in ids {
        let file_bytes = fs_err::metadata(id.get_path(directory))?
            .len()
            .saturating_sub(FIRST_FRAME_OFFSET);
        // The file is allocated ahead of its entries. Counting that would shorten the retention.
        let step_bytes = ALLOCATION_STEP_BYTES.min(options.segment_bytes);
        let byte_count =
            (file_bytes.min(options.segment_bytes)).max(file_bytes.saturating_sub(step_bytes));
        segments.push_back(SegmentInfo { id, byte_count });
    }
    segments.push_back(writer.get_info());
    let first_index = segments[0].id.first_index;
    // Generations start at 1.
    let is_status_lost = status_file.get_status().generation == 0 && first_index <= last_index;
    status_file.is_lost.store(is_status_lost, Relaxed);
    let state = State {
        bounds: LogBounds {
            first_index,
            last_index,
            synced_index: last_index,
            commit_index: status.commit_index.max(first_index - 1),
        },
        segments,
        cache,
        offsets,
        retention,
        rewrite_count: 0,
        unsynced_bytes: 0,
        appended_bytes: 0,
        fsync_mode: options.fsync_mode,
        requested_sync_index: 0,
        is_closing: false,
    };
    Ok((state, writer, status_file))
}

/// Returns the location after the last valid frame of the last segment.
pub(crate) fn find_end(
    directory: &Path,
    id: SegmentId,
    status: Status,
    offsets: &mut OffsetCache,
    mut visit_entry: impl FnMut(LogEntry),
) -> Result<FrameLocation, LogError> {
    let mut reader = SegmentReader::open(directory, id, None)?;
    reader.expect_bytes(u64::MAX);
    while let Some(entry) = reader.read_next_entry()? {
        visit_entry(entry);
    }
    let end = reader.get_location();
    if end.index <= status.synced_index {
        return Err(reader.describe_damage());
    }
    reader
        .into_locations()
        .for_each(|location| offsets.insert_location(location));
    Ok(end)
}
