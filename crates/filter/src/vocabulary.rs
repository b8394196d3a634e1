//! Finds the terms of one `TermTable` by their first bytes or by their stem.

use crate::stemmer::Stemmer;
use crate::term::hash_term;
use hashbrown::HashTable;

const HEAD_BYTES: usize = size_of::<u32>();
/// A full list of heads grows by its length divided by this.
const SPARE_DIVISOR: usize = 8;
/// A list or table shrinks once it has capacity for this many times its length.
const MAX_CAPACITY_FACTOR: usize = 4;
/// The memory of one inflection in a table that has just doubled.
const INFLECTION_BYTES: usize = 21;
/// Bounds what a term adds to the counted memory.
pub(crate) const VOCABULARY_TERM_BYTES: usize = HEAD_BYTES + INFLECTION_BYTES + 1;

/// The low halves of the hashes of a word and of its stem.
#[derive(Clone, Copy, PartialEq)]
struct Inflection {
    stem_hash: u32,
    word_hash: u32,
}

/// `HashTable` uses both ends of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

fn hash_inflection(inflection: &Inflection) -> u64 {
    widen_hash(inflection.stem_hash)
}

fn encode_head(term: &[u8]) -> u32 {
    (term.iter().take(HEAD_BYTES)).rfold(0, |head, &byte| head << u8::BITS | u32::from(byte))
}

#[derive(Default)]
pub(crate) struct Vocabulary {
    /// The first bytes of each term, by its number.
    heads: Vec<u32>,
    /// `None` if the field is not stemmed.
    stemmer: Option<Stemmer>,
    inflections: HashTable<Inflection>,
}

impl Vocabulary {
    pub fn new(stemmer: Option<Stemmer>) -> Self {
        Self {
            stemmer,
            ..Self::default()
        }
    }

    fn find_inflection(&self, term: &[u8], hash: u64) -> Option<Inflection> {
        Some(Inflection {
            stem_hash: hash_term(&self.stemmer?.find_distinct_stem(term)?) as u32,
            word_hash: hash as u32,
        })
    }

    /// Adds the term that has got the next number.
    pub fn push_term(&mut self, term: &[u8], hash: u64) {
        if self.heads.len() == self.heads.capacity() {
            (self.heads).reserve_exact(self.heads.len() / SPARE_DIVISOR + 1);
        }
        self.heads.push(encode_head(term));
        if let Some(inflection) = self.find_inflection(term, hash) {
            (self.inflections).insert_unique(
                hash_inflection(&inflection),
                inflection,
                hash_inflection,
            );
        }
    }

    /// The last term takes the `number` of the removed one.
    pub fn remove_term(&mut self, number: u32, term: &[u8], hash: u64) {
        self.heads.swap_remove(number as usize);
        if self.heads.capacity() > MAX_CAPACITY_FACTOR * self.heads.len() {
            self.heads.shrink_to_fit();
        }
        if let Some(inflection) = self.find_inflection(term, hash) {
            (self.inflections)
                .find_entry(hash_inflection(&inflection), |own| *own == inflection)
                .unwrap_or_else(|_| panic!("term number {number} must have its inflection"))
                .remove();
            if self.inflections.capacity() > MAX_CAPACITY_FACTOR * self.inflections.len() {
                self.inflections.shrink_to_fit(hash_inflection);
            }
        }
    }

    /// Lists the low half of the hash of each word that may be an inflection of a stem.
    pub fn list_inflection_hashes(&self, stem_hash: u64) -> impl Iterator<Item = u32> {
        (self.inflections.iter_hash(widen_hash(stem_hash as u32)))
            .filter(move |inflection| inflection.stem_hash == stem_hash as u32)
            .map(|inflection| inflection.word_hash)
    }

    pub fn get_term_count(&self) -> usize {
        self.heads.len()
    }

    /// Calls `visit` with each of `numbers` whose term may begin with `prefix`.
    pub fn visit_prefixed_numbers(
        &self,
        prefix: &[u8],
        numbers: std::ops::Range<usize>,
        mut visit: impl FnMut(u32),
    ) {
        /// Heads that one branch decides.
        const GROUP_SIZE: usize = 32;
        let mask = encode_head(&[u8::MAX; HEAD_BYTES][..prefix.len().min(HEAD_BYTES)]);
        let expected_head = encode_head(prefix);
        let is_match = |head: &u32| head & mask == expected_head;
        let first_numbers = (numbers.start as u32..).step_by(GROUP_SIZE);
        for (heads, first_number) in self.heads[numbers].chunks(GROUP_SIZE).zip(first_numbers) {
            if (heads.iter()).fold(false, |has_match, head| has_match | is_match(head)) {
                (heads.iter().zip(first_number..))
                    .filter(|(head, _)| is_match(head))
                    .for_each(|(_, number)| visit(number));
            }
        }
    }

    /// The largest size of the table is counted from the start, as in `TermTable`.
    pub fn get_memory_bytes(&self) -> usize {
        self.heads.capacity() * HEAD_BYTES
            + (self.inflections.allocation_size()).max(INFLECTION_BYTES * self.inflections.len())
    }
}
