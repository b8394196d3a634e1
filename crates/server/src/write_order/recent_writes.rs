//! Records which writer has last submitted a write to each recently written key, and when.
//!
//! Invariant: a purged write stays visible to `has_purged_write`, so no conflict is missed.

use super::WriteScope;
use std::collections::HashMap;
use std::time::Instant;

/// Written keys in one generation. A purge keeps the last generation, so the table has about 4 MiB.
const GENERATION_KEY_COUNT: usize = 28_000;
/// Limit of the table while it serves ended inputs: 33 MiB, which a purge reads under the lock.
const MAX_KEY_COUNT: usize = 900_000;
/// Keeps the table below an eighth of a small `--max-client-memory`.
const BUDGET_BYTES_PER_KEY: usize = 640;

/// The last write of a kind, and the last one by any other writer.
#[derive(Clone, Copy, Default)]
struct LastWrites {
    writer_id: u64,
    time: Timestamp,
    other_time: Timestamp,
}

/// Nanoseconds since `RecentWrites::start_time`, plus one. The default precedes every time.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
struct Timestamp(u64);

impl LastWrites {
    fn get_time_of_others(&self, writer_id: u64) -> Timestamp {
        match writer_id == self.writer_id {
            true => self.other_time,
            false => self.time,
        }
    }

    fn merge_writes(&mut self, other: Self) {
        let writer_id = std::cmp::max_by_key(*self, other, |writes| writes.time).writer_id;
        *self = Self {
            writer_id,
            time: self.time.max(other.time),
            other_time: (self.get_time_of_others(writer_id))
                .max(other.get_time_of_others(writer_id)),
        };
    }
}

pub struct RecentWrites {
    start_time: Instant,
    by_key_hash: HashMap<u64, LastWrites>,
    of_all_keys: LastWrites,
    of_any_key: LastWrites,
    of_purged_keys: LastWrites,
    generation_start: Timestamp,
    generation_key_count: usize,
    /// The size of `by_key_hash` from which the end of a generation purges it.
    purge_key_count: usize,
    max_key_count: usize,
    /// By writer, the time since which the next purge keeps the writes of all others.
    retention_times: HashMap<u64, Timestamp>,
}

impl RecentWrites {
    pub fn new(start_time: Instant, max_client_memory_bytes: usize) -> Self {
        Self {
            start_time,
            by_key_hash: HashMap::new(),
            of_all_keys: LastWrites::default(),
            of_any_key: LastWrites::default(),
            of_purged_keys: LastWrites::default(),
            generation_start: Timestamp::default(),
            generation_key_count: 0,
            purge_key_count: GENERATION_KEY_COUNT,
            max_key_count: MAX_KEY_COUNT.min(max_client_memory_bytes / BUDGET_BYTES_PER_KEY),
            retention_times: HashMap::new(),
        }
    }

    /// `now` must be read under the lock that also covers the submission.
    pub fn record_write(&mut self, scope: &WriteScope, writer_id: u64, now: Instant) {
        let write = LastWrites {
            writer_id,
            time: self.convert_time(now),
            other_time: Timestamp::default(),
        };
        self.of_any_key.merge_writes(write);
        let WriteScope::KeyHashes(hashes) = scope else {
            return self.of_all_keys.merge_writes(write);
        };
        for &hash in hashes {
            (self.by_key_hash.entry(hash).or_default()).merge_writes(write);
        }
        self.generation_key_count += hashes.len();
        if self.generation_key_count >= GENERATION_KEY_COUNT {
            if self.by_key_hash.len() > self.purge_key_count {
                self.purge_keys();
            }
            (self.generation_start, self.generation_key_count) = (write.time, 0);
        }
    }

    /// Any key may have been written elsewhere until `end_time`. Such writes count as purged.
    pub fn record_unknown_writes(&mut self, end_time: Instant) {
        self.of_purged_keys.merge_writes(LastWrites {
            writer_id: 0,
            time: self.convert_time(end_time),
            other_time: self.convert_time(end_time),
        });
    }

    /// Returns whether another writer is known to have written in `scope` since `start_time`.
    pub fn has_conflict(&self, scope: &WriteScope, writer_id: u64, start_time: Instant) -> bool {
        let start_time = self.convert_time(start_time);
        let is_conflict = |writes: &LastWrites| writes.get_time_of_others(writer_id) >= start_time;
        is_conflict(&self.of_any_key)
            && match scope {
                WriteScope::AllKeys => true,
                WriteScope::KeyHashes(hashes) => (hashes.iter())
                    .filter_map(|hash| self.by_key_hash.get(hash))
                    .chain([&self.of_all_keys])
                    .any(is_conflict),
            }
    }

    /// Returns whether another writer has written, since `start_time`, a key that is no longer known.
    pub fn has_purged_write(&self, writer_id: u64, start_time: Instant) -> bool {
        self.of_purged_keys.get_time_of_others(writer_id) >= self.convert_time(start_time)
    }

    /// Returns whether `has_purged_write` is true, or may become so at the next purge.
    pub fn may_purge_write(&self, writer_id: u64, start_time: Instant) -> bool {
        let timestamp = self.convert_time(start_time);
        self.has_purged_write(writer_id, start_time)
            || timestamp < self.generation_start
                && self.of_any_key.get_time_of_others(writer_id) >= timestamp
    }

    /// Makes the next purge keep what other writers have written since `start_time`, if that fits.
    pub fn retain_writes(&mut self, writer_id: u64, start_time: Instant) {
        // The size limit bounds `retention_times` while there are too few keys for a purge.
        if self.may_purge_write(writer_id, start_time)
            && self.retention_times.len() < GENERATION_KEY_COUNT
        {
            (self.retention_times).insert(writer_id, self.convert_time(start_time));
        }
    }

    fn purge_keys(&mut self) {
        let mut retentions = Vec::from_iter(std::mem::take(&mut self.retention_times));
        retentions.sort_unstable_by_key(|&(_, time)| time);
        // The two earliest times, of different writers, keep every write that the others would.
        let is_full = self.by_key_hash.len() + GENERATION_KEY_COUNT > self.max_key_count;
        retentions.truncate(if is_full { 0 } else { 2 });
        self.by_key_hash.retain(|_, writes| {
            let is_retained = writes.time >= self.generation_start
                || (retentions.iter()).any(|&(id, time)| writes.get_time_of_others(id) >= time);
            if !is_retained {
                self.of_purged_keys.merge_writes(*writes);
            }
            is_retained
        });
        let retained_count = self.by_key_hash.len();
        self.purge_key_count = (retained_count + retained_count / 2)
            .min(self.max_key_count.saturating_sub(GENERATION_KEY_COUNT))
            .max(GENERATION_KEY_COUNT);
        (self.by_key_hash).shrink_to(2 * (retained_count + GENERATION_KEY_COUNT));
    }

    fn convert_time(&self, time: Instant) -> Timestamp {
        Timestamp((time - self.start_time).as_nanos() as u64 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;
    use std::time::Duration;

    const GENERATION: u64 = GENERATION_KEY_COUNT as u64;

    fn create_scope(hash: u64) -> WriteScope {
        WriteScope::KeyHashes(vec![hash])
    }

    /// Writes each key of `hashes` that many microseconds after the start, by writers 1 and 2 in turn.
    fn record_writes(writes: &mut RecentWrites, hashes: Range<u64>, retains_writes: bool) {
        let start_time = writes.start_time;
        for hash in hashes {
            let (writer_id, now) = (1 + hash % 2, start_time + Duration::from_micros(hash));
            if retains_writes {
                writes.retain_writes(writer_id, start_time);
            }
            writes.record_write(&create_scope(hash), writer_id, now);
        }
    }

    #[test]
    fn find_the_write_of_another_writer_behind_an_own_one() {
        let time = Instant::now();
        let (mut writes, later_time) = (RecentWrites::new(time, 0), time + Duration::from_secs(1));
        assert!(!writes.has_conflict(&WriteScope::AllKeys, 8, time));
        writes.record_write(&create_scope(1), 7, time);
        writes.record_write(&create_scope(1), 8, later_time);
        assert!(writes.has_conflict(&create_scope(1), 8, time));
        assert!(writes.has_conflict(&WriteScope::AllKeys, 8, time));
        assert!(!writes.has_conflict(&create_scope(2), 8, time));
        assert!(!writes.has_conflict(&create_scope(1), 8, later_time));
        writes.record_write(&WriteScope::AllKeys, 7, later_time);
        assert!(writes.has_conflict(&create_scope(2), 8, later_time));
    }

    #[test]
    fn report_a_purged_write_only_to_other_writers() {
        let time = Instant::now();
        let mut writes = RecentWrites::new(time, usize::MAX);
        for hash in 0..4 * GENERATION {
            writes.record_write(&create_scope(hash), 1, time + Duration::from_micros(hash));
        }
        assert!(writes.by_key_hash.len() <= 2 * GENERATION_KEY_COUNT);
        assert!(!writes.has_conflict(&create_scope(0), 2, time));
        assert!(writes.has_purged_write(2, time));
        assert!(!writes.has_purged_write(1, time));
        assert!(!writes.has_purged_write(2, time + Duration::from_micros(3 * GENERATION)));
    }

    #[test]
    fn retain_writes_up_to_the_limit_of_the_table() {
        let time = Instant::now();
        let mut writes = RecentWrites::new(time, 10 * GENERATION_KEY_COUNT * BUDGET_BYTES_PER_KEY);
        record_writes(&mut writes, 0..9 * GENERATION, true);
        assert!(writes.has_conflict(&create_scope(0), 2, time));
        assert!(!writes.has_purged_write(1, time) && !writes.has_purged_write(2, time));
        record_writes(&mut writes, 9 * GENERATION..10 * GENERATION, true);
        assert!(writes.has_purged_write(1, time) && writes.has_purged_write(2, time));
        record_writes(&mut writes, 10 * GENERATION..12 * GENERATION, false);
        assert!(writes.by_key_hash.capacity() < 5 * GENERATION_KEY_COUNT);
    }
}
