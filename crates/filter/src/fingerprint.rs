//! The fingerprint of a row: 16 bits from which most terms can be seen to be absent.
//!
//! It is `NO_TERM`, a hash of the row's only term, or `SEVERAL_TERMS` with a Bloom filter of its terms.

use std::ops::RangeInclusive;

pub(crate) const NO_TERM: u16 = 0;
pub(crate) const SEVERAL_TERMS: u16 = 1 << 15;
const BLOOM_BIT_COUNT: u16 = 15;
/// A fingerprint has the bits above this many of the low half of a hash. Those also order a `TermTable`.
const HASH_SHIFT: u32 = u32::BITS - SEVERAL_TERMS.ilog2();

/// Returns the fingerprint of a row whose only term has `hash`.
#[inline]
pub(crate) fn compute_fingerprint(hash: u64) -> u16 {
    ((hash as u32 >> HASH_SHIFT) as u16).max(NO_TERM + 1)
}

/// Returns the low halves of the hashes that have the same fingerprint as `hash`.
#[inline]
pub(crate) fn find_colliding_hashes(hash: u64) -> RangeInclusive<u32> {
    let fingerprint = u32::from(compute_fingerprint(hash));
    let first_hash = u32::from(fingerprint > 1) * (fingerprint << HASH_SHIFT);
    first_hash..=fingerprint << HASH_SHIFT | u32::MAX >> (u32::BITS - HASH_SHIFT)
}

/// Returns the bits that are set for a row with the terms of `fingerprint` and others.
#[inline]
pub(crate) fn compute_signature(fingerprint: u16) -> u16 {
    let select_bit = |index| 1 << (fingerprint / BLOOM_BIT_COUNT.pow(index) % BLOOM_BIT_COUNT);
    match fingerprint {
        SEVERAL_TERMS.. => fingerprint,
        _ => SEVERAL_TERMS | select_bit(0) | select_bit(1) | select_bit(2),
    }
}

/// Returns the fingerprint of a row after the term with `term_fingerprint` is added to it.
#[inline]
pub(crate) fn add_term(fingerprint: u16, term_fingerprint: u16) -> u16 {
    match fingerprint {
        NO_TERM => term_fingerprint,
        _ => compute_signature(fingerprint) | compute_signature(term_fingerprint),
    }
}
