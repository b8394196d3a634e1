//! Maps the tags or words of one field in one segment to the documents that have them.
//!
//! Invariant: no entry has an empty posting list, so memory follows the live terms.

use crate::column::Column;
use crate::segment::SEGMENT_ROW_COUNT;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Approximate heap bytes of a bitmap with one container, without its values.
const BITMAP_OVERHEAD_BYTES: usize = 160;

const NO_TERM: u8 = 0;
const SEVERAL_TERMS: u8 = u8::MAX;

/// Random per process, so that clients cannot choose colliding terms.
static HASH_SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

fn hash_term(term: &[u8]) -> u64 {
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
}

/// Rows of the documents that have a term. Unique terms, such as ids, need no allocation.
pub(crate) enum Postings {
    Single(u32),
    Multiple(Box<RoaringBitmap>),
}

impl Postings {
    fn contains_document(&self, row: u32) -> bool {
        match self {
            Self::Single(only_row) => *only_row == row,
            Self::Multiple(bitmap) => bitmap.contains(row),
        }
    }

    pub fn get_document_count(&self) -> u64 {
        match self {
            Self::Single(_) => 1,
            Self::Multiple(bitmap) => bitmap.len(),
        }
    }

    pub fn to_bitmap(&self) -> Cow<'_, RoaringBitmap> {
        match self {
            Self::Single(only_row) => Cow::Owned(RoaringBitmap::from([*only_row])),
            Self::Multiple(bitmap) => Cow::Borrowed(bitmap),
        }
    }
}

struct TermEntry {
    term: SmallVec<[u8; 16]>,
    postings: Postings,
}

#[derive(Default)]
pub(crate) struct TermIndex {
    /// For each offset, the fingerprint of the document's only term, `NO_TERM` or `SEVERAL_TERMS`.
    /// It rejects most documents with one memory read, where a posting list takes about eight.
    fingerprints: Column<u8>,
    entries: HashTable<TermEntry>,
    bitmap_count: usize,
    posting_count: usize,
    term_byte_count: usize,
}

impl TermIndex {
    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        self.entries
            .find(term.hash, |entry| *entry.term == *term.bytes)
            .map(|entry| &entry.postings)
    }

    #[inline]
    pub fn has_term(&self, term: &Term, row: u32) -> bool {
        let fingerprint = self.fingerprints.get_value(row % SEGMENT_ROW_COUNT);
        [compute_fingerprint(term.hash), SEVERAL_TERMS].contains(&fingerprint)
            && (self.find_postings(term)).is_some_and(|postings| postings.contains_document(row))
    }

    #[inline]
    pub fn get_fingerprint_address(&self, offset: u32) -> *const u8 {
        self.fingerprints.get_address(offset)
    }

    pub fn insert_posting(&mut self, term: &[u8], row: u32) {
        let (hash, offset) = (hash_term(term), row % SEGMENT_ROW_COUNT);
        match self.fingerprints.get_value(offset) {
            NO_TERM => (self.fingerprints).set_value(offset, compute_fingerprint(hash)),
            SEVERAL_TERMS => {}
            _ => self.fingerprints.set_value(offset, SEVERAL_TERMS),
        }
        let entry = self.entries.entry(
            hash,
            |entry| *entry.term == *term,
            |entry| hash_term(&entry.term),
        );
        let is_new = match entry {
            Entry::Vacant(entry) => {
                self.term_byte_count += term.len();
                entry.insert(TermEntry {
                    term: SmallVec::from_slice(term),
                    postings: Postings::Single(row),
                });
                true
            }
            Entry::Occupied(entry) => match &mut entry.into_mut().postings {
                // A bulk load inserts in increasing order, where `try_push` avoids the search.
                Postings::Multiple(bitmap) => bitmap.try_push(row).is_ok() || bitmap.insert(row),
                Postings::Single(only_row) if *only_row == row => false,
                postings => {
                    let mut bitmap = postings.to_bitmap().into_owned();
                    bitmap.insert(row);
                    *postings = Postings::Multiple(Box::new(bitmap));
                    self.bitmap_count += 1;
                    true
                }
            },
        };
        self.posting_count += usize::from(is_new);
    }

    /// Does nothing if the posting is absent. The caller removes all of a document's terms together.
    pub fn remove_posting(&mut self, term: &[u8], row: u32) {
        let Ok(mut entry) = self
            .entries
            .find_entry(hash_term(term), |entry| *entry.term == *term)
        else {
            return;
        };
        let postings = &mut entry.get_mut().postings;
        if !postings.contains_document(row) {
            return;
        }
        self.posting_count -= 1;
        self.fingerprints
            .set_value(row % SEGMENT_ROW_COUNT, NO_TERM);
        match postings {
            Postings::Single(_) => {
                self.term_byte_count -= term.len();
                entry.remove();
            }
            Postings::Multiple(bitmap) => {
                bitmap.remove(row);
                if let (1, Some(only_row)) = (bitmap.len(), bitmap.min()) {
                    *postings = Postings::Single(only_row);
                    self.bitmap_count -= 1;
                }
            }
        }
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.allocation_size()
            + self.fingerprints.get_memory_bytes()
            + self.term_byte_count
            + self.bitmap_count * BITMAP_OVERHEAD_BYTES
            + self.posting_count * size_of::<u16>()
    }
}
