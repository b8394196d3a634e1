//! The fingerprint of a row: 16 bits from which most terms can be seen to be absent.
//!
//! It is `NO_TERM`, a hash of the row's only term, or `SEVERAL_TERMS` with a Bloom filter of its terms.

pub(crate) const NO_TERM: u16 = 0;
pub(crate) const SEVERAL_TERMS: u16 = 1 << 15;
const BLOOM_BIT_COUNT: u16 = 15;

/// Returns the fingerprint of a row whose only term has `hash`.
#[inline]
pub(crate) fn compute_fingerprint(hash: u64) -> u16 {
    ((hash >> 32) as u16 % SEVERAL_TERMS).max(NO_TERM + 1)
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
