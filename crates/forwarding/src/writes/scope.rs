//! The keys on which two transactions can conflict.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use vecgraft_model::{DataCommand, WriteCommand};

/// A transaction with more keys counts as a write of every key. It bounds the time under the lock.
const MAX_KEY_COUNT: usize = 28_000;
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
                CreateIndex(_)
                | AddFields { .. }
                | DropIndex { .. }
                | SetAlias { .. }
                | DeleteAlias { .. } => {
                    hashes.push(CATALOG_HASH);
                    continue;
                }
                _ => write.list_keys(),
            };
            if hashes.len() + keys.len() > MAX_KEY_COUNT {
                return Self::AllKeys;
            }
            hashes.extend(keys.iter().map(|key| HASHER.hash_one(key)));
        }
        Self::KeyHashes(hashes)
    }

    /// Returns `None` for all keys.
    pub(super) fn get_key_hashes(&self) -> Option<&[u64]> {
        match self {
            Self::KeyHashes(hashes) => Some(hashes),
            Self::AllKeys => None,
        }
    }
}
