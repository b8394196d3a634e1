//! Bounded caches of recent entries and of recent frame offsets.

use crate::LogEntry;
use crate::segment::FrameLocation;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use vecgraft_model::LogIndex;

/// A contiguous run of entries that ends at the log's last entry.
#[derive(Default)]
pub(crate) struct EntryCache {
    entries: VecDeque<LogEntry>,
    memory_bytes: usize,
}

impl EntryCache {
    pub fn get_first_index(&self) -> Option<LogIndex> {
        self.entries.front().map(|entry| entry.index)
    }

    pub fn push_entry(&mut self, entry: LogEntry) {
        self.memory_bytes += count_memory_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Returns at least one entry of the non-empty range `indexes`, or `None` if its start is not
    /// cached. The range must end at or before the last entry.
    pub fn get_entries(
        &self,
        indexes: RangeInclusive<LogIndex>,
        max_bytes: usize,
    ) -> Option<Vec<LogEntry>> {
        let first_index = self.get_first_index()?;
        let start = indexes.start().checked_sub(first_index)? as usize;
        let mut byte_count = 0;
        let entries = self
            .entries
            .range(start..=(indexes.end() - first_index) as usize);
        let entries = entries.take_while(|entry| {
            let has_capacity = byte_count < max_bytes.max(1);
            byte_count += entry.get_byte_count();
            has_capacity
        });
        Some(entries.cloned().collect())
    }

    /// Removes the oldest entries down to `max_bytes`, but none after `synced_index`. They are
    /// returned so that the caller can free them without holding a lock.
    pub fn evict_entries(&mut self, synced_index: LogIndex, max_bytes: usize) -> Vec<LogEntry> {
        let mut evicted_entries = Vec::new();
        while self.memory_bytes > max_bytes
            && let Some(entry) = self
                .entries
                .pop_front_if(|entry| entry.index <= synced_index)
        {
            self.memory_bytes -= count_memory_bytes(&entry);
            evicted_entries.push(entry);
        }
        evicted_entries
    }

    pub fn truncate_after(&mut self, index: LogIndex) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.index > index) {
            self.memory_bytes -= count_memory_bytes(&entry);
        }
    }

    pub fn count_bytes_after(&self, index: LogIndex) -> usize {
        let entries = self
            .entries
            .iter()
            .rev()
            .take_while(|entry| entry.index > index);
        entries.map(LogEntry::get_byte_count).sum()
    }
}

fn count_memory_bytes(entry: &LogEntry) -> usize {
    entry.get_byte_count() + 2 * size_of::<LogEntry>()
}

/// Offsets at which reads and writes recently ended. A sequential reader finds its own offset
/// here; any other scans from the nearest one, or from the start of the segment.
#[derive(Default)]
pub(crate) struct OffsetCache {
    offsets: BTreeMap<LogIndex, u64>,
    insertion_order: VecDeque<LogIndex>,
}

impl OffsetCache {
    const CAPACITY: usize = 8192;

    pub fn insert_location(&mut self, location: FrameLocation) {
        if self
            .offsets
            .insert(location.index, location.offset)
            .is_none()
        {
            self.insertion_order.push_back(location.index);
        }
        if self.insertion_order.len() > Self::CAPACITY
            && let Some(oldest_index) = self.insertion_order.pop_front()
        {
            self.offsets.remove(&oldest_index);
        }
    }

    /// Returns the closest known frame at or before `index`. An offset stored for a segment's first
    /// index may be the end of the previous segment, so it is never returned.
    pub fn find_location(
        &self,
        segment_first_index: LogIndex,
        index: LogIndex,
    ) -> Option<FrameLocation> {
        let (&index, &offset) = self.offsets.range(..=index).next_back()?;
        (index > segment_first_index).then_some(FrameLocation { index, offset })
    }
}
