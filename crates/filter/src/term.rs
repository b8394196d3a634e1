//! A tag or a word, with its hash.

use crate::fingerprint::{compute_fingerprint, compute_signature};
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Random per process, so that clients cannot choose colliding terms.
static HASH_SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

const INLINE_TERM_BYTES: usize = 16;

pub(crate) type TermBytes = SmallVec<[u8; INLINE_TERM_BYTES]>;

/// Returns the memory of `term` outside its `TermBytes`, with the allocator's rounding.
pub(crate) fn count_heap_bytes(term: &[u8]) -> usize {
    usize::from(term.len() > INLINE_TERM_BYTES) * term.len().next_multiple_of(INLINE_TERM_BYTES)
}

#[inline]
pub(crate) fn hash_term(term: &[u8]) -> u64 {
    xxh3_64_with_seed(term, *HASH_SEED)
}

/// A normalized term of a query, hashed once for all segments.
#[derive(Clone, Debug)]
pub(crate) struct Term {
    pub bytes: TermBytes,
    pub hash: u64,
    /// The bits that the fingerprint of a row with this term and others has.
    pub signature: u16,
}

impl Term {
    pub fn new(bytes: &[u8]) -> Self {
        let hash = hash_term(bytes);
        Self {
            bytes: TermBytes::from_slice(bytes),
            hash,
            signature: compute_signature(compute_fingerprint(hash)),
        }
    }

    #[inline]
    pub fn get_fingerprint(&self) -> u16 {
        compute_fingerprint(self.hash)
    }
}
