//! Remembers which connection has last submitted a write to each recently written key.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Instant;
use vecgraft_model::{DataCommand, WriteCommand};

/// The last one to two times this many keys are remembered. A generation then has about 2 MiB.
const GENERATION_KEY_COUNT: usize = 28_000;
/// All indexes and aliases count as one key.
const CATALOG_HASH: u64 = 0;

/// What a transaction writes.
pub enum WriteScope {
    KeyHashes(Vec<u64>),
    AllKeys,
}

impl WriteScope {
    pub fn from_transaction(transaction: &[DataCommand]) -> Self {
        use WriteCommand::*;
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let mut hashes = Vec::new();
        for command in transaction {
            let DataCommand::Write(write) = command else {
                continue;
            };
            let keys = match write {
                FlushAll
                | DropIndex {
                    deletes_documents: true,
                    ..
                } => return Self::AllKeys,
                CreateIndex(_) | DropIndex { .. } | SetAlias { .. } | DeleteAlias { .. } => {
                    hashes.push(CATALOG_HASH);
                    continue;
                }
                _ => write.list_keys(),
            };
            if hashes.len() + keys.len() > GENERATION_KEY_COUNT {
                return Self::AllKeys;
            }
            hashes.extend(keys.iter().map(|key| HASHER.hash_one(key)));
        }
        Self::KeyHashes(hashes)
    }
}

/// The last write of a kind, and the last one by any other connection.
#[derive(Clone, Copy, Default)]
struct LastWrites {
    client_id: u64,
    time: Option<Instant>,
    other_time: Option<Instant>,
}

impl LastWrites {
    fn get_time_of_others(&self, client_id: u64) -> Option<Instant> {
        match client_id == self.client_id {
            true => self.other_time,
            false => self.time,
        }
    }

    fn record_write(&mut self, client_id: u64, time: Instant) {
        self.other_time = self.get_time_of_others(client_id);
        (self.client_id, self.time) = (client_id, Some(time));
    }
}

#[derive(Default)]
pub struct RecentWrites {
    /// The newer one is first.
    generations: [HashMap<u64, LastWrites>; 2],
    of_all_keys: LastWrites,
    of_any_key: LastWrites,
}

impl RecentWrites {
    pub fn record_write(&mut self, scope: &WriteScope, client_id: u64, time: Instant) {
        self.of_any_key.record_write(client_id, time);
        let WriteScope::KeyHashes(hashes) = scope else {
            return self.of_all_keys.record_write(client_id, time);
        };
        for &hash in hashes {
            if self.generations[0].len() == GENERATION_KEY_COUNT {
                self.generations.reverse();
                self.generations[0].clear();
            }
            (self.generations[0].entry(hash).or_default()).record_write(client_id, time);
        }
    }

    /// Returns whether a connection other than `client_id` has written in `scope` since `start_time`.
    pub fn has_conflict(&self, scope: &WriteScope, client_id: u64, start_time: Instant) -> bool {
        let is_conflict =
            |writes: &LastWrites| writes.get_time_of_others(client_id) >= Some(start_time);
        let WriteScope::KeyHashes(hashes) = scope else {
            return is_conflict(&self.of_any_key);
        };
        is_conflict(&self.of_all_keys)
            || (self.generations.iter()).any(|keys| {
                hashes
                    .iter()
                    .filter_map(|hash| keys.get(hash))
                    .any(is_conflict)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn find_the_write_of_another_connection_behind_a_generation_of_own_ones() {
        let (mut writes, time) = (RecentWrites::default(), Instant::now());
        let create_scope = |hash| WriteScope::KeyHashes(vec![hash]);
        writes.record_write(&create_scope(1), 7, time);
        for hash in 1..=GENERATION_KEY_COUNT as u64 + 1 {
            writes.record_write(&create_scope(hash), 8, time);
        }
        assert!(writes.has_conflict(&create_scope(1), 8, time));
        assert!(writes.has_conflict(&WriteScope::AllKeys, 8, time));
        assert!(!writes.has_conflict(&create_scope(2), 8, time));
        assert!(!writes.has_conflict(&create_scope(1), 8, time + Duration::from_millis(1)));
        writes.record_write(&WriteScope::AllKeys, 7, time);
        assert!(writes.has_conflict(&create_scope(2), 8, time));
    }
}
