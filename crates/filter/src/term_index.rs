//! Maps the tags or words of one field in one segment to the documents that have them.
//!
//! Invariant: no entry has an empty posting list, so memory follows the live terms.

mod table;

pub(crate) use table::ScanCursor;

use crate::column::Column;
use crate::postings::Postings;
use crate::segment::SEGMENT_ROW_COUNT;
use crate::stemming::{prefetch_registration, register_term};
use crate::term_batch::TermBatch;
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use table::TermTable;
use vecgraft_memory::{prefetch_bytes, prefetch_cache_line};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NO_TERM: u16 = 0;
pub(crate) const SEVERAL_TERMS: u16 = u16::MAX;

/// Random per process, so that clients cannot choose colliding terms.
static HASH_SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

pub(crate) type TermBytes = SmallVec<[u8; 16]>;

#[inline]
pub(crate) fn hash_term(term: &[u8]) -> u64 {
    xxh3_64_with_seed(term, *HASH_SEED)
}

fn compute_fingerprint(hash: u64) -> u16 {
    ((hash >> 32) as u16).clamp(NO_TERM + 1, SEVERAL_TERMS - 1)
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

    #[inline]
    pub fn get_fingerprint(&self) -> u16 {
        compute_fingerprint(self.hash)
    }
}

struct TermEntry {
    term: TermBytes,
    postings: Postings,
}

#[derive(Default)]
pub(crate) struct TermIndex {
    /// For each offset, the fingerprint of the document's only term, `NO_TERM` or `SEVERAL_TERMS`.
    /// It rejects most documents with one memory read, where a posting list takes about eight.
    fingerprints: Column<u16>,
    entries: TermTable,
    /// The bytes of all terms and posting lists.
    entry_bytes: usize,
    posting_count: u64,
}

impl TermIndex {
    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        self.entries
            .find_entry(term.hash, |entry| *entry.term == *term.bytes)
            .map(|entry| &entry.postings)
    }

    #[inline]
    pub fn has_term(&self, term: &Term, row: u32) -> bool {
        [term.get_fingerprint(), SEVERAL_TERMS].contains(&self.get_fingerprint(row))
            && (self.find_postings(term)).is_some_and(|postings| postings.contains_row(row))
    }

    #[inline]
    pub fn get_fingerprint(&self, row: u32) -> u16 {
        self.fingerprints.get_value(row % SEGMENT_ROW_COUNT)
    }

    /// Returns the sum of the lengths of all posting lists.
    pub fn get_posting_count(&self) -> u64 {
        self.posting_count
    }

    /// Starts the cache miss of number `depth` on the way to the postings of `term`.
    #[inline]
    pub fn prefetch_term(&self, term: &Term, first_row: u32, depth: usize) {
        if depth < 2 {
            self.prefetch_posting(term.hash, first_row, depth);
        }
    }

    /// Advances `cursor` by one bucket and returns its term, or returns `None` at the end.
    #[inline]
    pub fn scan_bucket(&self, cursor: &mut ScanCursor) -> Option<Option<(&[u8], &Postings)>> {
        let entry = self.entries.scan_bucket(cursor)?;
        Some(entry.map(|entry| (&entry.term[..], &entry.postings)))
    }

    #[inline]
    pub fn get_fingerprint_address(&self, offset: u32) -> *const u8 {
        self.fingerprints.get_address(offset)
    }

    pub fn insert_batch(&mut self, mut batch: TermBatch) {
        self.entries.reserve_terms(batch.count_terms());
        // In the order of terms, each posting would mispredict a branch on its row's fingerprint.
        for row in batch.list_rows_with_several_postings() {
            (self.fingerprints).set_value(row % SEGMENT_ROW_COUNT, SEVERAL_TERMS);
        }
        batch.visit_terms(|term, rows| self.insert_postings(term, hash_term(term), rows));
    }

    /// `rows` must be ascending, distinct and not empty.
    pub fn insert_postings(&mut self, term: &[u8], hash: u64, rows: &[u32]) {
        let mut is_new = false;
        prefetch_registration(hash);
        for offset in rows.iter().map(|row| row % SEGMENT_ROW_COUNT) {
            match self.fingerprints.get_value(offset) {
                NO_TERM => (self.fingerprints).set_value(offset, compute_fingerprint(hash)),
                SEVERAL_TERMS => {}
                _ => self.fingerprints.set_value(offset, SEVERAL_TERMS),
            }
        }
        let entry = self.entries.open_entry(term, hash).or_insert_with(|| {
            self.entry_bytes += term.len();
            is_new = true;
            TermEntry {
                term: TermBytes::from_slice(term),
                postings: Postings::default(),
            }
        });
        let postings = &mut entry.into_mut().postings;
        self.entry_bytes -= postings.get_memory_bytes();
        self.posting_count -= postings.get_document_count();
        postings.insert_rows(rows);
        self.posting_count += postings.get_document_count();
        self.entry_bytes += postings.get_memory_bytes();
        if is_new {
            register_term(term, hash);
        }
    }

    /// Skips the postings that are absent. The caller removes all of a document's terms together.
    pub fn remove_postings(&mut self, term: &[u8], hash: u64, rows: &[u32]) {
        let Some(mut entry) = self.entries.find_occupied(term, hash) else {
            return;
        };
        let postings = &mut entry.get_mut().postings;
        self.entry_bytes -= postings.get_memory_bytes();
        for &row in rows.iter().filter(|&&row| postings.remove_row(row)) {
            self.posting_count -= 1;
            self.fingerprints
                .set_value(row % SEGMENT_ROW_COUNT, NO_TERM);
        }
        if postings.get_document_count() > 0 {
            self.entry_bytes += postings.get_memory_bytes();
        } else {
            self.entry_bytes -= term.len();
            entry.remove();
        }
    }

    /// Starts the cache miss of number `depth` on the way to `row` in the postings of a term.
    #[inline]
    pub fn prefetch_posting(&self, hash: u64, row: u32, depth: usize) {
        // Seven bits of the hash nearly always identify the entry, without reading it.
        match self.entries.find_entry(hash, |_| true) {
            Some(entry) if depth == 0 => {
                prefetch_bytes(std::ptr::from_ref(entry).cast(), size_of::<TermEntry>());
                prefetch_cache_line(self.get_fingerprint_address(row % SEGMENT_ROW_COUNT));
            }
            Some(entry) => entry.postings.prefetch_row(row, depth - 1),
            None => {}
        }
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.get_memory_bytes() + self.fingerprints.get_memory_bytes() + self.entry_bytes
    }
}
