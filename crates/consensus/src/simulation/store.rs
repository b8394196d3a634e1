//! The model of a store: the entries that it has applied, and what is wrong with it.

use super::checker::decode_header;
use bytes::Bytes;
use std::sync::Arc;
use vecgraft_log::LogEntry;
use vecgraft_model::{Leadership, Lineage, LogIndex, Position};

const LEADERSHIP_PREFIX: &[u8] = b"leadership ";

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Damage {
    Data,
    Graph,
}

#[derive(Clone, Default)]
pub struct Store {
    /// Every entry from index 1.
    pub entries: Vec<LogEntry>,
    pub lineage: Arc<Lineage>,
    pub position: Position,
    /// The copy is torn until this entry is applied.
    pub exact_index: LogIndex,
    /// Damage that came with the copy. Only a verification finds it.
    pub hidden_damage: Option<Damage>,
    /// True until the second stage of its sync has ended.
    pub lacks_vectors: bool,
}

/// Returns the first record of a primary. It holds its nonce and, if forced, its position.
pub fn create_leadership_record(nonce: u64, forced_position: Option<Position>) -> Bytes {
    let numbers = [nonce, forced_position.unwrap_or_default().0].map(u64::to_le_bytes);
    [LEADERSHIP_PREFIX, numbers.as_flattened()].concat().into()
}

pub fn is_client_write(entry: &LogEntry) -> bool {
    !entry.record.is_empty() && !entry.record.starts_with(LEADERSHIP_PREFIX)
}

impl Store {
    pub fn get_applied_index(&self) -> LogIndex {
        self.entries.len() as u64
    }

    pub fn get_history(&self) -> u64 {
        (self.entries.last()).map_or(0, |entry| decode_header(entry).history.id)
    }

    pub fn is_exact(&self) -> bool {
        self.get_applied_index() >= self.exact_index && self.hidden_damage.is_none()
    }

    pub fn apply_entry(&mut self, entry: LogEntry) {
        if let Some(bytes) = entry.record.strip_prefix(LEADERSHIP_PREFIX) {
            let [nonce, forced_position] =
                [0, 1].map(|i| u64::from_le_bytes(bytes.as_chunks().0[i]));
            Arc::make_mut(&mut self.lineage).push_leadership(Leadership {
                nonce,
                parent_position: self.position,
                is_forced: forced_position > 0,
            });
            self.position.0 = self.position.0.max(forced_position);
        }
        self.position.0 += u64::from(!entry.record.is_empty());
        self.entries.push(entry);
    }
}
