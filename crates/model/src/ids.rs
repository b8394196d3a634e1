//! Identifiers that are equal on every node of a cluster.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Dense slot in a vector table and its graph. It carries no shard bits.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
#[repr(transparent)]
pub struct SlotIndex(pub u32);

impl SlotIndex {
    #[inline]
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// Identifies a vector table and the graph over it. Never reused.
#[derive(
    Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct TableId(#[n(0)] pub u32);

/// Client-visible position in the cluster's stream. Increasing, below 2^53, with gaps.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Eq,
    Hash,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct Position(#[n(0)] pub u64);

/// A forced history starts this far above every reached node, for the last writes of a lost primary.
pub const MIN_FORCED_POSITION_GAP: u64 = 1 << 20;

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Index of an entry in the replicated log. The first entry has index 1; 0 means "no entry".
pub type LogIndex = u64;

/// Order-independent sums over the whole state. They do not depend on the shard count.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Digests {
    pub documents: u64,
    pub vectors: u64,
    pub links: u64,
}

/// A point in the stream, with the state that every node has there.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// Last log entry that was applied or skipped.
    pub log_index: LogIndex,
    pub position: Position,
    /// Chained hash of all records that took effect.
    pub record_hash: u64,
    /// The stream's digests at this point.
    pub digests: Digests,
}
