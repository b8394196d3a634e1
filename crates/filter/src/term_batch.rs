//! The terms of many documents, grouped by term.
//!
//! Inserting a batch touches each term's posting list once. Inserting its documents in turn costs
//! up to four dependent cache misses for each word.

use crate::term::{TermBytes, count_heap_bytes, hash_term};
use hashbrown::{DefaultHashBuilder, HashTable};
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering};
use vecgraft_memory::{Buffer, get_process_memory_limit, prefetch_cache_line};

/// A batch is inserted once it has this many postings.
const MAX_POSTING_COUNT: usize = 1 << 22;
/// The peak bytes of a posting, and of a distinct term.
const POSTING_BYTES: usize = 12;
const TERM_BYTES: usize = 112;
/// All batches together may take the memory of the process divided by this.
const PROCESS_MEMORY_DIVISOR: u64 = 32;
/// A batch updates `TOTAL_BYTES` each time that it has this many more postings, and at each long term.
const CHARGE_POSTING_COUNT: usize = 1024;
/// A term of up to this length is compared as one integer.
const MAX_SHORT_TERM_BYTES: usize = 12;
/// A short term's key has its bytes and length in the bits above these, which hold its number.
const NUMBER_BITS: u32 = 28;
const NUMBER_MASK: u128 = (1 << NUMBER_BITS) - 1;
const NO_KEY: u128 = 0;
/// Short terms are prefetched one at a time, and looked up in groups of this many.
const LOOKUP_GROUP_SIZE: usize = 128;

/// The sum of all charges.
static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One batch's part of `TOTAL_BYTES`.
#[derive(Default)]
struct TermBatchCharge(usize);

impl TermBatchCharge {
    /// Returns whether all batches together are within their limit.
    fn raise_to(&mut self, byte_count: usize) -> bool {
        let added_bytes = byte_count.saturating_sub(self.0);
        self.0 += added_bytes;
        let total_bytes = TOTAL_BYTES.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        total_bytes as u64 <= get_process_memory_limit() / PROCESS_MEMORY_DIVISOR
    }
}

impl Drop for TermBatchCharge {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

/// Terms are numbered from 0. The large arrays are `Buffer`s for their huge pages: on the heap, page faults
/// and page walks took a fifth of a load.
#[derive(Default)]
pub(crate) struct TermBatch {
    /// Randomly seeded.
    hasher: DefaultHashBuilder,
    /// Keys with their numbers, by linear probing, because `HashTable` cannot prefetch. Its length is
    /// 0 or a power of two, and it is at most half full.
    short_terms: Buffer<u128>,
    /// The key of each term number, or `NO_KEY` for a long term.
    keys: Vec<u128>,
    long_terms: HashTable<(TermBytes, u32)>,
    /// The term number of each posting. It is set once the posting has left `pending_keys`.
    postings: Buffer<u32>,
    /// (key, hash, index into `postings`)
    pending_keys: Vec<(u128, usize, usize)>,
    /// Each row with the index of its first posting.
    rows: Buffer<[u32; 2]>,
    /// The heap bytes of `long_terms`.
    heap_bytes: usize,
    charge: TermBatchCharge,
}

/// Returns the offsets of three 4-byte words that cover `length` bytes, for `length` from 4 to 12.
#[inline]
fn get_word_offsets(length: usize) -> [usize; 3] {
    [0, (length - 4) / 2, length - 4]
}

/// Overlapping words need neither a copy nor a branch for each length.
#[inline]
fn encode_short_term(term: &[u8]) -> u128 {
    let words = match term.len() {
        length @ 1..4 => [0, length / 2, length - 1].map(|offset| term[offset].into()),
        length => {
            let read_word = |offset: usize| {
                let word = term[offset..].first_chunk();
                u32::from_le_bytes(*word.expect("the word must be in the term"))
            };
            // `array::map` is not inlined here.
            let [first, middle, last] = get_word_offsets(length);
            [read_word(first), read_word(middle), read_word(last)]
        }
    };
    let bytes = (words.into_iter()).fold(0, |key, word| key << u32::BITS | u128::from(word));
    bytes << u32::BITS | (term.len() as u128) << NUMBER_BITS
}

fn decode_short_term(key: u128, buffer: &mut [u8; MAX_SHORT_TERM_BYTES]) -> &[u8] {
    let length = (key as u32 >> NUMBER_BITS) as usize;
    for (index, word) in [3, 2, 1]
        .map(|index| (key >> (index * u32::BITS)) as u32)
        .into_iter()
        .enumerate()
    {
        match length {
            1..4 => buffer[[0, length / 2, length - 1][index]] = word as u8,
            _ => {
                buffer[get_word_offsets(length)[index]..][..4].copy_from_slice(&word.to_le_bytes())
            }
        }
    }
    &buffer[..length]
}

/// Returns the entry of `key`, or the empty one where it belongs.
#[inline]
fn find_entry(table: &mut [u128], key: u128, hash: usize) -> &mut u128 {
    let index_mask = table.len() - 1;
    let mut index = hash & index_mask;
    while table[index] & !NUMBER_MASK != key && table[index] != NO_KEY {
        index = (index + 1) & index_mask;
    }
    &mut table[index]
}

impl TermBatch {
    /// The following terms belong to `row`.
    #[inline]
    pub fn begin_row(&mut self, row: u32) {
        (self.rows).push_element([row, self.postings.len() as u32]);
    }

    #[inline]
    pub fn push_term(&mut self, term: &[u8]) {
        if !(1..=MAX_SHORT_TERM_BYTES).contains(&term.len()) {
            return self.push_long_term(term);
        }
        let key = encode_short_term(term);
        let hash = self.hasher.hash_one(key) as usize;
        let table_index = hash & self.short_terms.len().wrapping_sub(1);
        prefetch_cache_line(self.short_terms.as_ptr().wrapping_add(table_index).cast());
        self.pending_keys.push((key, hash, self.postings.len()));
        self.postings.push_element(0);
        if self.pending_keys.len() == LOOKUP_GROUP_SIZE {
            self.look_up_pending_keys();
        }
    }

    fn push_long_term(&mut self, term: &[u8]) {
        let entry = (self.long_terms).entry(
            hash_term(term),
            |(stored, _)| **stored == *term,
            |(stored, _)| hash_term(stored),
        );
        let entry = entry.or_insert_with(|| {
            self.keys.push(NO_KEY);
            self.heap_bytes += count_heap_bytes(term);
            (TermBytes::from_slice(term), self.keys.len() as u32 - 1)
        });
        self.postings.push_element(entry.get().1);
    }

    #[inline(never)]
    fn look_up_pending_keys(&mut self) {
        let min_length = 2 * (self.keys.len() + self.pending_keys.len());
        if self.short_terms.len() < min_length {
            self.short_terms = Buffer::from_zeros(min_length.next_power_of_two());
            // A read of a fresh page would take a page fault of its own.
            self.short_terms.fill(NO_KEY);
            for (&key, number) in self.keys.iter().zip(0..).filter(|(key, _)| **key != NO_KEY) {
                *find_entry(
                    &mut self.short_terms,
                    key,
                    self.hasher.hash_one(key) as usize,
                ) = key | number;
            }
        }
        let (short_terms, postings) = (&mut *self.short_terms, &mut *self.postings);
        for (key, hash, index) in self.pending_keys.drain(..) {
            let entry = find_entry(short_terms, key, hash);
            if *entry == NO_KEY {
                // A value of 2^28 distinct terms would exceed the size of a document.
                *entry = key | self.keys.len() as u128;
                self.keys.push(key);
            }
            postings[index] = (*entry & NUMBER_MASK) as u32;
        }
    }

    /// Call it after each `term`.
    #[inline]
    pub fn is_full(&mut self, term: &[u8]) -> bool {
        let posting_count = self.postings.len();
        let byte_count = POSTING_BYTES * posting_count + TERM_BYTES * self.keys.len();
        (posting_count.is_multiple_of(CHARGE_POSTING_COUNT) || term.len() > TERM_BYTES)
            && !(self.charge.raise_to(byte_count + self.heap_bytes)
                && posting_count < MAX_POSTING_COUNT)
    }

    /// Returns the content of this batch, which then continues its current row.
    #[cold]
    pub fn take_terms(&mut self) -> Self {
        let batch = std::mem::take(self);
        batch.rows.last().inspect(|&&[row, _]| self.begin_row(row));
        batch
    }

    pub fn count_terms(&mut self) -> usize {
        self.look_up_pending_keys();
        self.keys.len()
    }

    /// Calls `visit` with each term and the sorted rows of its occurrences.
    pub fn visit_terms(mut self, mut visit: impl FnMut(&[u8], &mut [u32])) {
        let mut offsets = vec![0_u32; self.count_terms() + 1];
        (self.postings.iter()).for_each(|&number| offsets[number as usize] += 1);
        (1..offsets.len()).for_each(|number| offsets[number] += offsets[number - 1]);
        let mut buffer = Buffer::from_zeros(self.postings.len());
        let (rows, mut postings) = (&mut *buffer, &*self.postings);
        for &[row, first_index] in self.rows.iter().rev() {
            let numbers;
            (postings, numbers) = postings.split_at(first_index as usize);
            for &number in numbers {
                offsets[number as usize] -= 1;
                rows[offsets[number as usize] as usize] = row;
            }
        }
        // The posting lists can reuse this memory.
        drop((self.postings, self.short_terms));
        let is_ascending = self.rows.is_sorted_by_key(|[row, _]| row);
        let mut visit_term = |term: &[u8], number: usize| {
            let rows = &mut rows[offsets[number] as usize..offsets[number + 1] as usize];
            if !is_ascending {
                rows.sort_unstable();
            }
            visit(term, rows);
        };
        let mut buffer = [0; MAX_SHORT_TERM_BYTES];
        for (number, key) in self
            .keys
            .into_iter()
            .enumerate()
            .filter(|(_, key)| *key != NO_KEY)
        {
            visit_term(decode_short_term(key, &mut buffer), number);
        }
        for (term, number) in self.long_terms {
            visit_term(&term, number as usize);
        }
    }
}

/// Moves the repeated elements of `rows` behind the distinct ones, and returns the number of those.
/// `rows` must be sorted and not empty. It does not branch, because frequent words repeat at random.
#[inline]
pub(crate) fn move_repeats(rows: &mut [u32]) -> usize {
    let (mut distinct_count, mut last_row) = (1, rows[0]);
    for index in 1..rows.len() {
        let row = rows[index];
        rows.swap(distinct_count, index);
        distinct_count += usize::from(row != last_row);
        last_row = row;
    }
    distinct_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeMap, BTreeSet};

    #[test]
    fn group_terms_of_every_length_that_differ_in_one_byte() {
        let (mut batch, mut expected) = (TermBatch::default(), BTreeMap::<_, BTreeSet<_>>::new());
        for row in [7, 3, 7, 9] {
            batch.begin_row(row);
            for length in 1..=2 * MAX_SHORT_TERM_BYTES {
                for (offset, byte) in
                    (0..length).flat_map(|offset| [0, 0xff, row as u8].map(|byte| (offset, byte)))
                {
                    let mut term = vec![0; length];
                    term[offset] = byte;
                    batch.push_term(&term);
                    expected.entry(term).or_default().insert(row);
                }
            }
        }
        batch.visit_terms(|term, rows| {
            let distinct_count = move_repeats(rows);
            assert!((rows[..distinct_count].iter()).eq(&expected.remove(term).unwrap()));
        });
        assert!(expected.is_empty());
    }
}
