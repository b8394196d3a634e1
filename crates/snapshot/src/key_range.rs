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

/// Orders all keys: by their [`KeyHash`], by a second hash of 64 bits, and by the first half of their
/// SHA-256. Clients can choose keys whose first two hashes collide, and only those need the third.
/// Without it, a rank is the least of all that have its hashes.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Encode, Decode)]
pub struct KeyRank(#[n(0)] u64, #[n(1)] u64, #[n(2)] Option<(u64, u64)>);

/// The first two hashes of a [`KeyRank`].
pub(crate) type KeyHashes = (u64, u64);

#[inline]
pub(crate) fn compute_key_hashes(document: Document) -> KeyHashes {
    let key = document.get_key();
    (KeyHash::compute_hash(key).0, xxh3_64_with_seed(key, 1))
}

impl KeyRank {
    /// `hashes` are those of the document's key. With `is_exact` the rank has the third hash too.
    #[inline]
    pub(crate) fn new(document: Document, hashes: KeyHashes, is_exact: bool) -> Self {
        let compute_third_hash = || {
            let digest = ring::digest::digest(&ring::digest::SHA256, document.get_key());
            let words = digest.as_ref().as_chunks().0;
            (u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1]))
        };
        Self(hashes.0, hashes.1, is_exact.then(compute_third_hash))
    }

    pub(crate) fn is_exact(self) -> bool {
        self.2.is_some()
    }

    pub(crate) fn get_hashes(self) -> KeyHashes {
        (self.0, self.1)
    }

    pub(crate) fn get_key_hash(self) -> KeyHash {
        KeyHash(self.0)
    }

    /// Returns the least rank of a key with `hash`.
    pub(crate) fn from_key_hash(hash: KeyHash) -> Self {
        Self(hash.0, 0, None)
    }

    /// Returns the least rank above that of every key which has this one.
    fn get_successor(self) -> Self {
        let increment = |(high, low): (u64, u64)| match low.checked_add(1) {
            Some(low) => Some((high, low)),
            None => Some((high.checked_add(1)?, 0)),
        };
        match self.2.and_then(increment) {
            Some(third_hash) => Self(self.0, self.1, Some(third_hash)),
            None => {
                let (first_hash, second_hash) = increment(self.get_hashes()).unwrap_or_default();
                Self(first_hash, second_hash, None)
            }
        }
    }
}

/// Sorts `documents` by rank, and returns whether that has needed the third hash.
pub(crate) fn sort_by_rank(documents: &mut [(KeyHashes, Document)]) -> bool {
    documents.sort_unstable_by_key(|(hashes, _)| *hashes);
    let mut has_collision = false;
    for equal in
        (documents.chunk_by_mut(|left, right| left.0 == right.0)).filter(|own| own.len() > 1)
    {
        equal.sort_by_cached_key(|&(hashes, document)| KeyRank::new(document, hashes, true));
        has_collision = true;
    }
    has_collision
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
        PartBounds {
            upper_bound,
            next_rank: Some(self.rank.get_successor()),
        }
    }
}

impl ChunkPart {
    pub const WHOLE: Self = Self {
        first_rank: KeyRank(0, 0, None),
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
