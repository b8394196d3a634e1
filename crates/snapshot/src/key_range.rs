//! The chunks of documents. Each covers a part of the key hashes of one of the origin's stripes. A key's
//! hash is equal on all nodes, so a store with any shard count can supply the chunk.
//!
//! Invariant: a chunk lists its documents by strictly ascending [`KeyRank`], so its parts may come from
//! different nodes.

use crate::SnapshotError;
use crc_fast::{CrcAlgorithm, Digest};
use minicbor::{Decode, Encode};
use std::ops::ControlFlow;
use vecgraft_model::LogIndex;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::KeyHash;
use vecgraft_state::varint::{push_string, push_varint};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Orders all keys: by their [`KeyHash`], and then by a second hash of 64 bits.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Encode, Decode)]
pub struct KeyRank(#[n(0)] u64, #[n(1)] u64);

impl KeyRank {
    #[inline]
    pub(crate) fn from_document(document: Document) -> Self {
        let key = document.get_key();
        Self(KeyHash::compute_hash(key).0, xxh3_64_with_seed(key, 1))
    }

    pub(crate) fn get_key_hash(self) -> KeyHash {
        KeyHash(self.0)
    }

    /// Returns the least rank of a key with `hash`.
    pub(crate) fn from_key_hash(hash: KeyHash) -> Self {
        Self(hash.0, 0)
    }
}

/// Selects the documents of a key range from `first_rank` on that have at most `max_bytes` together.
/// Any other chunk is always read whole.
#[derive(Clone, Copy, Debug)]
pub struct ChunkPart {
    /// The default selects the start of the chunk.
    pub first_rank: KeyRank,
    pub max_bytes: usize,
    /// Selects instead `max_bytes` from this offset on in the entry of the first document alone.
    pub slice_offset: Option<usize>,
}

/// Describes the bytes that were read for a [`ChunkPart`].
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct PartBounds {
    /// The bytes hold no effect of a later log entry.
    #[n(0)]
    pub upper_bound: LogIndex,
    /// The `first_rank` of the next part, or `None` if this one ends the chunk.
    #[n(1)]
    pub next_rank: Option<KeyRank>,
}

/// The first document of a [`ChunkPart`], which alone exceeds `max_bytes`.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct LargeDocument {
    #[n(0)]
    pub rank: KeyRank,
    /// With its length prefix.
    #[n(1)]
    pub byte_count: usize,
    /// CRC-32C of those bytes.
    #[n(2)]
    pub checksum: u32,
}

impl LargeDocument {
    /// Returns the bounds of a part that ends with this document.
    pub fn get_bounds(self, upper_bound: LogIndex) -> PartBounds {
        let (second_hash, has_carry) = self.rank.1.overflowing_add(1);
        PartBounds {
            upper_bound,
            next_rank: Some(KeyRank(self.rank.0 + u64::from(has_carry), second_hash)),
        }
    }
}

impl ChunkPart {
    pub const WHOLE: Self = Self {
        first_rank: KeyRank(0, 0),
        max_bytes: usize::MAX,
        slice_offset: None,
    };

    /// Appends the next document to the part in `output`. Breaks with `rank` if the part is full.
    pub(crate) fn push_document(
        self,
        output: &mut Vec<u8>,
        rank: KeyRank,
        document: Document,
    ) -> Result<ControlFlow<KeyRank>, SnapshotError> {
        let bytes = document.get_bytes();
        if self.slice_offset.is_none() && output.len() + bytes.len() <= self.max_bytes {
            push_string(output, bytes);
            return Ok(ControlFlow::Continue(()));
        }
        if !output.is_empty() {
            return Ok(ControlFlow::Break(rank));
        }
        let mut prefix = Vec::new();
        push_varint(&mut prefix, bytes.len() as u64);
        let Some(mut offset) = self.slice_offset else {
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            digest.update(&prefix);
            digest.update(bytes);
            return Err(SnapshotError::LargeDocument(LargeDocument {
                rank,
                byte_count: prefix.len() + bytes.len(),
                checksum: digest.finalize() as u32,
            }));
        };
        for piece in [&prefix, bytes] {
            let remainder = piece.get(offset..).unwrap_or_default();
            output.extend_from_slice(
                &remainder[..remainder.len().min(self.max_bytes - output.len())],
            );
            offset = offset.saturating_sub(piece.len());
        }
        Ok(ControlFlow::Break(rank))
    }
}
