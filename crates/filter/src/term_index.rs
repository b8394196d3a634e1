//! Maps the tags or words of one field in one segment to the documents that have them.
//!
//! Invariant: no entry has an empty posting list, so memory follows the live terms.

use crate::column::Column;
use crate::fingerprint::{NO_TERM, add_term, compute_fingerprint, compute_signature};
use crate::postings::Postings;
use crate::segment::SEGMENT_ROW_COUNT;
use crate::sort_bounds::ValueBounds;
use crate::term_batch::TermBatch;
use crate::term_table::TermTable;
use crate::word_order::WordOrders;
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU16;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Random per process, so that clients cannot choose colliding terms.
static HASH_SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

/// The cache misses of this many edits overlap.
const PREFETCH_GROUP_SIZE: usize = 16;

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

/// Inserts or removes one posting.
pub(crate) struct PostingEdit {
    term: TermBytes,
    pub hash: u64,
    row: u32,
    is_insert: bool,
}

impl PostingEdit {
    #[inline]
    pub fn new(term: &[u8], row: u32, is_insert: bool) -> Self {
        Self {
            term: TermBytes::from_slice(term),
            hash: hash_term(term),
            row,
            is_insert,
        }
    }
}

#[derive(Default)]
pub(crate) struct TermIndex {
    /// A fingerprint rejects most documents with one memory read, where a posting list takes about eight.
    fingerprints: Column<AtomicU16>,
    entries: TermTable,
    /// The heap bytes of all terms and posting lists.
    entry_bytes: usize,
    pub bounds: ValueBounds,
    /// Empty for a TAG field.
    pub word_orders: WordOrders,
}

impl TermIndex {
    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        let number = self.entries.find_number(&term.bytes, term.hash)?;
        Some(&self.entries.get_entry(number).postings)
    }

    /// Calls `visit` with the postings of those of `terms` that a row has.
    #[inline]
    pub fn visit_postings(&self, terms: &[Term], mut visit: impl FnMut(&Postings)) {
        for terms in terms.chunks(PREFETCH_GROUP_SIZE) {
            (self.entries).prefetch_postings(terms.iter().map(|term| term.hash));
            (terms.iter().filter_map(|term| self.find_postings(term))).for_each(&mut visit);
        }
    }

    #[inline]
    pub fn get_fingerprint(&self, offset: u32) -> u16 {
        self.fingerprints.get_value(offset)
    }

    pub fn share_fingerprints(&self) -> Option<Arc<[AtomicU16]>> {
        self.fingerprints.share_values()
    }

    /// The removals of all of a row's terms must precede its insertions.
    pub fn edit_postings(&mut self, edits: &[PostingEdit]) {
        for edits in edits.chunks(PREFETCH_GROUP_SIZE) {
            for edit in edits {
                (self.fingerprints).prefetch_value(edit.row % SEGMENT_ROW_COUNT);
            }
            (self.entries).prefetch_postings(edits.iter().map(|edit| edit.hash));
            for edit in edits {
                match edit.is_insert {
                    true => self.insert_postings(&edit.term, edit.hash, &[edit.row]),
                    false => self.remove_posting(&edit.term, edit.hash, edit.row),
                }
            }
        }
    }

    pub fn insert_batch(&mut self, mut batch: TermBatch) {
        self.entries.reserve_terms(batch.count_terms());
        batch.visit_terms(|term, rows| self.insert_postings(term, hash_term(term), rows));
    }

    /// Adds a term of the current row of `batch`, and inserts the batch if it is full.
    #[inline]
    pub fn push_term(&mut self, batch: &mut TermBatch, term: &[u8]) {
        batch.push_term(term);
        if batch.is_full() {
            self.insert_batch(batch.take_terms());
        }
    }

    /// `rows` must be ascending, distinct and not empty.
    fn insert_postings(&mut self, term: &[u8], hash: u64, rows: &[u32]) {
        for offset in rows.iter().map(|row| row % SEGMENT_ROW_COUNT) {
            let fingerprint = add_term(self.get_fingerprint(offset), compute_fingerprint(hash));
            self.fingerprints.set_value(offset, fingerprint);
        }
        let number = self.entries.find_number(term, hash).unwrap_or_else(|| {
            self.entry_bytes += count_heap_bytes(term);
            self.entries.insert_term(term, hash)
        });
        let postings = &mut self.entries.get_entry_mut(number).postings;
        self.entry_bytes -= postings.get_memory_bytes();
        postings.insert_rows(rows);
        self.entry_bytes += postings.get_memory_bytes();
    }

    /// Does nothing if the posting is absent. The caller removes all of a document's terms together.
    fn remove_posting(&mut self, term: &[u8], hash: u64, row: u32) {
        let Some(number) = self.entries.find_number(term, hash) else {
            return;
        };
        let postings = &mut self.entries.get_entry_mut(number).postings;
        self.entry_bytes -= postings.get_memory_bytes();
        if postings.remove_row(row) {
            self.fingerprints
                .set_value(row % SEGMENT_ROW_COUNT, NO_TERM);
        }
        if postings.get_document_count() > 0 {
            self.entry_bytes += postings.get_memory_bytes();
        } else {
            self.entry_bytes -= count_heap_bytes(term);
            self.entries.remove_term(number, hash);
        }
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.get_memory_bytes()
            + self.fingerprints.get_memory_bytes()
            + self.bounds.get_memory_bytes()
            + self.word_orders.get_memory_bytes()
            + self.entry_bytes
    }
}
