//! Maps the tags or words of one field in one segment to the documents that have them.
//!
//! Invariant: no entry has an empty posting list, so memory follows the live terms.

use crate::column::Column;
use crate::postings::Postings;
use crate::segment::SEGMENT_ROW_COUNT;
use crate::term_batch::TermBatch;
use crate::term_table::TermTable;
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU8;
use std::sync::{Arc, LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NO_TERM: u8 = 0;
const SEVERAL_TERMS: u8 = u8::MAX;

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

fn compute_fingerprint(hash: u64) -> u8 {
    ((hash >> 32) as u8).clamp(NO_TERM + 1, SEVERAL_TERMS - 1)
}

/// A normalized term of a query, hashed once for all segments.
#[derive(Debug)]
pub(crate) struct Term {
    pub bytes: Box<[u8]>,
    hash: u64,
}

impl Term {
    pub fn new(bytes: &[u8]) -> Self {
        Self {
            bytes: bytes.into(),
            hash: hash_term(bytes),
        }
    }

    /// Returns false if a row with `fingerprint` lacks this term.
    #[inline]
    pub fn may_match(&self, fingerprint: u8) -> bool {
        [compute_fingerprint(self.hash), SEVERAL_TERMS].contains(&fingerprint)
    }
}

/// Inserts or removes one posting.
pub(crate) struct PostingEdit {
    term: TermBytes,
    hash: u64,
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
    /// For each offset, the fingerprint of the document's only term, `NO_TERM` or `SEVERAL_TERMS`.
    /// It rejects most documents with one memory read, where a posting list takes about eight.
    fingerprints: Column<AtomicU8>,
    entries: TermTable,
    /// The heap bytes of all terms and posting lists.
    entry_bytes: usize,
}

impl TermIndex {
    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        let number = self.entries.find_number(&term.bytes, term.hash)?;
        Some(&self.entries.get_entry(number).postings)
    }

    #[inline]
    pub fn has_term(&self, term: &Term, row: u32) -> bool {
        term.may_match(self.fingerprints.get_value(row % SEGMENT_ROW_COUNT))
            && (self.find_postings(term)).is_some_and(|postings| postings.contains_row(row))
    }

    pub fn share_fingerprints(&self) -> Option<Arc<[AtomicU8]>> {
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
            match self.fingerprints.get_value(offset) {
                NO_TERM => (self.fingerprints).set_value(offset, compute_fingerprint(hash)),
                SEVERAL_TERMS => {}
                _ => self.fingerprints.set_value(offset, SEVERAL_TERMS),
            }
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
        self.entries.get_memory_bytes() + self.fingerprints.get_memory_bytes() + self.entry_bytes
    }
}
