//! Decides whether the keys of a `WATCH` have changed.
//!
//! A `WATCH` is a read, on any node. Its position and the number of its keys that existed travel with the
//! transaction, so no node keeps state for it. A key has changed if a client has written it since, or if it
//! has vanished without a write: by expiry, `FLUSHALL` or `DD`. Whatever is not known counts as a change.

use crate::BatchPlan;
use std::collections::VecDeque;
use vecgraft_model::{CommandError, Cursor, Position, Reply, WatchedKeys};
use vecgraft_state::keyspace::KeyHash;

/// 4 MiB, and 17 s at 15,000 writes/s. A check reads the entries since its `WATCH`, at about 1 ns each.
const MAX_ENTRY_COUNT: usize = 1 << 18;

/// The keys that clients have written in the planned records. Only the primary has it.
#[derive(Default)]
pub(crate) struct WriteHistory {
    /// Each key with the position of its record, oldest first. A read never sees a part of a record.
    entries: VecDeque<(Position, KeyHash)>,
    /// `entries` has every write after this position.
    start_position: Position,
    /// The hash of the last record, once there is one.
    record_hash: Option<u64>,
}

impl WriteHistory {
    /// Forgets all writes unless the next record, which follows `parent`, continues them.
    pub fn begin_record(&mut self, parent: &Cursor) {
        if self.record_hash.replace(parent.record_hash) != Some(parent.record_hash) {
            self.entries.clear();
            self.start_position = parent.position;
        }
    }

    /// `skips_positions` is set if the positions before that of `cursor` may be those of another history.
    pub fn finish_record(&mut self, cursor: &Cursor, keys: &[KeyHash], skips_positions: bool) {
        for &key in keys {
            if self.entries.len() == MAX_ENTRY_COUNT
                && let Some((position, _)) = self.entries.pop_front()
            {
                self.start_position = self.start_position.max(position);
            }
            self.entries.push_back((cursor.position, key));
        }
        if skips_positions {
            self.start_position = cursor.position;
        }
        self.record_hash = Some(cursor.record_hash);
    }

    fn list_keys_after(&self, position: Position) -> Option<impl Iterator<Item = &KeyHash>> {
        let first_index = self.entries.partition_point(|entry| entry.0 <= position);
        (position >= self.start_position)
            .then(|| self.entries.range(first_index..).map(|(_, key)| key))
    }
}

impl BatchPlan<'_> {
    pub(crate) fn check_watched_keys(&self, watched: &WatchedKeys) -> Result<Reply, CommandError> {
        let mut hashes = Vec::from_iter(watched.keys.iter().map(|key| KeyHash::compute_hash(key)));
        hashes.sort_unstable();
        let is_unwritten =
            (self.write_history.list_keys_after(watched.position)).is_some_and(|keys| {
                keys.chain(&self.written_keys)
                    .all(|key| hashes.binary_search(key).is_err())
            });
        let existing_keys =
            (watched.keys.iter()).filter(|key| self.overlay.find_expiry(key).is_some());
        match is_unwritten
            && watched.position <= self.position
            && existing_keys.count() == watched.existing_count
        {
            true => Ok(Reply::OK),
            false => Err(CommandError::WatchedKeyChanged),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cursor(position: u64) -> Cursor {
        Cursor {
            position: Position(position),
            record_hash: position,
            ..Cursor::default()
        }
    }

    #[test]
    fn know_only_the_positions_whose_later_writes_are_all_kept() {
        let mut history = WriteHistory::default();
        let count_keys = |history: &WriteHistory, position| {
            history
                .list_keys_after(Position(position))
                .map(Iterator::count)
        };
        history.begin_record(&create_cursor(5));
        history.finish_record(&create_cursor(7), &[KeyHash(1), KeyHash(2)], false);
        assert_eq!(
            [4, 5, 7].map(|position| count_keys(&history, position)),
            [None, Some(2), Some(0)]
        );

        history.begin_record(&create_cursor(7));
        history.finish_record(
            &create_cursor(8),
            &vec![KeyHash(3); MAX_ENTRY_COUNT - 1],
            false,
        );
        assert_eq!(
            [5, 7].map(|position| count_keys(&history, position)),
            [None, Some(MAX_ENTRY_COUNT - 1)]
        );

        // Another record has replaced the planned one.
        history.begin_record(&create_cursor(9));
        assert_eq!(
            [8, 9].map(|position| count_keys(&history, position)),
            [None, Some(0)]
        );
        history.finish_record(&create_cursor(100), &[], true);
        assert_eq!(
            [99, 100].map(|position| count_keys(&history, position)),
            [None, Some(0)]
        );
    }
}
