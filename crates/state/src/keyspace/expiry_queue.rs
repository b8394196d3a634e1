//! The documents of one stripe that have an expiry time, and the counts of those that have expired.
//!
//! Invariant: `expired_count` counts the entries within the catalog's `expired_times`. Each entry
//! names its group, so changing those times reads no document.

use crate::catalog::{Catalog, IndexSet};
use crate::expired_times::ExpiredTimes;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Estimated size of an entry, including B-tree overhead.
const ENTRY_BYTES: usize = 34;

/// A membership may name indexes that were dropped since, which no count asks for.
struct Group {
    membership: IndexSet,
    /// At 0, the group is free for another membership.
    entry_count: u32,
    expired_count: u32,
}

#[derive(Default)]
pub struct ExpiryQueue {
    /// Maps (expiry_unix_ms, slot index) to an index into `groups`.
    entries: BTreeMap<(u64, u32), u32>,
    groups: Vec<Group>,
}

impl ExpiryQueue {
    pub(crate) fn insert_entry(
        &mut self,
        catalog: &Catalog,
        expiry_unix_ms: u64,
        slot_index: u32,
        membership: &IndexSet,
    ) {
        let group_index = (self.groups.iter())
            .position(|group| group.membership == *membership)
            .unwrap_or_else(|| self.create_group(membership));
        let group = &mut self.groups[group_index];
        group.entry_count += 1;
        group.expired_count += u32::from(catalog.is_expired(Some(expiry_unix_ms)));
        (self.entries).insert((expiry_unix_ms, slot_index), group_index as u32);
    }

    fn create_group(&mut self, membership: &IndexSet) -> usize {
        if let Some(group_index) = self.groups.iter().position(|group| group.entry_count == 0) {
            self.groups[group_index].membership = membership.clone();
            return group_index;
        }
        self.groups.push(Group {
            membership: membership.clone(),
            entry_count: 0,
            expired_count: 0,
        });
        self.groups.len() - 1
    }

    pub fn remove_entry(&mut self, catalog: &Catalog, expiry_unix_ms: u64, slot_index: u32) {
        if let Some(group_index) = self.entries.remove(&(expiry_unix_ms, slot_index)) {
            let group = &mut self.groups[group_index as usize];
            group.entry_count -= 1;
            group.expired_count -= u32::from(catalog.is_expired(Some(expiry_unix_ms)));
        }
    }

    /// Lists (expiry_unix_ms, slot index) for the entries within `times`, earliest first.
    pub fn list_entries(
        &self,
        times: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, u32)> {
        self.select_range(times).map(|(&entry, _)| entry)
    }

    fn select_range(
        &self,
        times: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (&(u64, u32), &u32)> {
        let keys = (!times.is_empty()).then(|| (*times.start(), 0)..=(*times.end(), u32::MAX));
        keys.into_iter().flat_map(|keys| self.entries.range(keys))
    }

    /// Returns the expired count of each group if `new_times` replace `old_times`.
    pub(crate) fn compute_expired_counts(
        &self,
        old_times: &ExpiredTimes,
        new_times: &ExpiredTimes,
    ) -> Vec<u32> {
        let mut counts = Vec::from_iter(self.groups.iter().map(|group| group.expired_count));
        for (times, increment) in old_times.list_changes(new_times) {
            for (_, &group_index) in self.select_range(times) {
                let count = &mut counts[group_index as usize];
                *count = count.wrapping_add_signed(increment);
            }
        }
        counts
    }

    pub(crate) fn move_expired_time(&mut self, old_times: &ExpiredTimes, new_times: &ExpiredTimes) {
        let counts = self.compute_expired_counts(old_times, new_times);
        for (group, expired_count) in self.groups.iter_mut().zip(counts) {
            group.expired_count = expired_count;
        }
    }

    /// Lists the membership and the expired count of each group.
    pub(crate) fn list_groups(&self) -> impl Iterator<Item = (&IndexSet, u32)> {
        (self.groups.iter()).map(|group| (&group.membership, group.expired_count))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + size_of_val(&self.groups[..])
    }
}
