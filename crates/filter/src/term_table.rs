//! The terms of a term index, in memory that grows and shrinks with each term.
//!
//! A hash table of whole entries would double inside `apply`, and all tables of a load would do so
//! at about the same write. Here only the table of entry numbers is rebuilt, and its largest size
//! is counted from the start. So `TERM_BYTES` bounds what a term adds to the counted memory.
//!
//! That table uses linear probing, because `HashTable` cannot prefetch.

use crate::postings::Postings;
use crate::prefetch::{LookupStage, append_lines};
use crate::term::{TermBytes, hash_term};
use std::ops::RangeInclusive;
use vecgraft_memory::{prefetch_bytes, prefetch_cache_line};

const CHUNK_LENGTH: usize = 256;
/// A chunk grows by the number of terms divided by this.
const SPARE_DIVISOR: usize = 8;
/// A rebuilt table has this many bytes for each term, and `MIN_SPARE_COUNT` buckets more.
const NUMBER_BYTES: usize = 16;
const MIN_SPARE_COUNT: usize = 2;
/// A table is rebuilt when fewer than one in this many of its buckets are empty.
const MAX_BUCKETS_PER_GAP: usize = 5;
/// The memory of a short term that one document has.
pub(crate) const TERM_BYTES: usize = size_of::<TermEntry>() + NUMBER_BYTES;

pub(crate) struct TermEntry {
    pub term: TermBytes,
    pub postings: Postings,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// A part of the term's hash, which determines the first bucket to probe. It is 0 if empty.
    tag: u32,
    number: u32,
}

#[inline]
fn compute_tag(hash: u64) -> u32 {
    (hash as u32).max(1)
}

/// Invariant: entries are numbered without gaps, and each chunk but the last has `CHUNK_LENGTH`.
#[derive(Default)]
pub(crate) struct TermTable {
    buckets: Vec<Bucket>,
    pub term_count: usize,
    chunks: Vec<Vec<TermEntry>>,
}

impl TermTable {
    #[inline]
    pub fn get_entry(&self, number: u32) -> &TermEntry {
        &self.chunks[number as usize / CHUNK_LENGTH][number as usize % CHUNK_LENGTH]
    }

    #[inline]
    pub fn get_entry_mut(&mut self, number: u32) -> &mut TermEntry {
        &mut self.chunks[number as usize / CHUNK_LENGTH][number as usize % CHUNK_LENGTH]
    }

    #[inline]
    fn get_first_index(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    /// Lists the indexes and buckets from `first_index` to the next empty bucket.
    #[inline]
    fn probe_buckets(&self, first_index: usize) -> impl Iterator<Item = (usize, Bucket)> {
        let mut index = first_index;
        std::iter::from_fn(move || {
            let bucket = *self.buckets.get(index).filter(|bucket| bucket.tag != 0)?;
            let next_index = self.get_next_index(index);
            Some((std::mem::replace(&mut index, next_index), bucket))
        })
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        match index + 1 == self.buckets.len() {
            true => 0,
            false => index + 1,
        }
    }

    /// Lists the bucket indexes and numbers of the terms that may have `hash`.
    #[inline]
    fn list_candidates(&self, hash: u64) -> impl Iterator<Item = (usize, u32)> {
        let tag = compute_tag(hash);
        (self.probe_buckets(self.get_first_index(tag)))
            .filter(move |(_, bucket)| bucket.tag == tag)
            .map(|(index, bucket)| (index, bucket.number))
    }

    #[inline]
    pub fn find_number(&self, term: &[u8], hash: u64) -> Option<u32> {
        let mut numbers = self.list_candidates(hash).map(|(_, number)| number);
        numbers.find(|&number| *self.get_entry(number).term == *term)
    }

    /// Returns whether the low half of no other term's hash is among `hashes` than that of term `number`.
    #[inline]
    pub fn is_only_term(&self, number: u32, hashes: RangeInclusive<u32>) -> bool {
        (self.get_first_index(*hashes.start())..=self.get_first_index(*hashes.end()))
            .flat_map(|index| self.probe_buckets(index))
            .all(|(_, bucket)| bucket.number == number || !hashes.contains(&bucket.tag))
    }

    /// Lists the entries whose hash may have the given low half.
    pub fn list_entries(&self, hash: u32) -> impl Iterator<Item = &TermEntry> {
        (self.list_candidates(hash.into())).map(|(_, number)| self.get_entry(number))
    }

    /// Prefetches the postings of a few terms in three passes, each of which reads what the one
    /// before requested, so that the cache misses of a pass overlap.
    #[inline]
    pub fn prefetch_postings(&self, hashes: impl Iterator<Item = u64> + Clone) {
        for hash in hashes.clone() {
            let index = self.get_first_index(compute_tag(hash));
            prefetch_cache_line(self.buckets.as_ptr().wrapping_add(index).cast());
        }
        let entries =
            hashes.filter_map(|hash| Some(self.get_entry(self.list_candidates(hash).next()?.1)));
        for entry in entries.clone() {
            prefetch_bytes(std::ptr::from_ref(entry).cast(), size_of::<TermEntry>());
        }
        entries.for_each(|entry| entry.postings.prefetch_rows());
    }

    /// Appends what `stage` of a lookup of the term with `hash` reads.
    pub fn append_addresses(&self, hash: u64, stage: LookupStage, addresses: &mut Vec<*const u8>) {
        let find_entry = || Some(self.get_entry(self.list_candidates(hash).next()?.1));
        match stage {
            LookupStage::Index => append_lines(self, addresses),
            LookupStage::Directory => {
                let index = self.get_first_index(compute_tag(hash));
                addresses.push(self.buckets.as_ptr().wrapping_add(index).cast());
                addresses.push(self.chunks.as_ptr().cast());
            }
            LookupStage::Entry => _ = find_entry().inspect(|&entry| append_lines(entry, addresses)),
            LookupStage::Rows => match find_entry().map(|entry| &entry.postings) {
                Some(Postings::List(rows)) => append_lines(&rows[..], addresses),
                Some(Postings::Bitmap(rows)) => append_lines(&**rows, addresses),
                Some(Postings::Single(_)) | None => {}
            },
        }
    }

    /// Adds an absent term without postings, and returns its number.
    pub fn insert_term(&mut self, term: &[u8], hash: u64) -> u32 {
        let length = self.term_count;
        self.term_count += 1;
        self.reserve_terms(self.term_count);
        if length.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.reserve_exact(usize::from(length == 0));
            self.chunks.push(Vec::new());
        }
        let chunk = &mut self.chunks[length / CHUNK_LENGTH];
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact((length / SPARE_DIVISOR).clamp(1, CHUNK_LENGTH - chunk.len()));
        }
        chunk.push(TermEntry {
            term: TermBytes::from_slice(term),
            postings: Postings::default(),
        });
        let (tag, number) = (compute_tag(hash), length as u32);
        self.insert_bucket(Bucket { tag, number });
        number
    }

    #[inline]
    fn insert_bucket(&mut self, bucket: Bucket) {
        let mut index = self.get_first_index(bucket.tag);
        while self.buckets[index].tag != 0 {
            index = self.get_next_index(index);
        }
        self.buckets[index] = bucket;
    }

    fn find_bucket_index(&self, number: u32, hash: u64) -> usize {
        let bucket = self.list_candidates(hash).find(|&(_, own)| own == number);
        bucket.expect("number must be in the table").0
    }

    /// Moves later buckets into the gap, so that no probe ends early.
    fn remove_bucket(&mut self, mut gap_index: usize) {
        loop {
            // Orders the indexes cyclically from the one after the gap.
            let get_rank = |index: usize| index.wrapping_sub(gap_index + 1);
            let moved_bucket = (self.probe_buckets(self.get_next_index(gap_index)))
                .find(|&(index, own)| get_rank(self.get_first_index(own.tag)) > get_rank(index));
            let Some((index, bucket)) = moved_bucket else {
                self.buckets[gap_index] = Bucket::default();
                return;
            };
            (self.buckets[gap_index], gap_index) = (bucket, index);
        }
    }

    /// The last entry takes the number of the removed one.
    pub fn remove_term(&mut self, number: u32, hash: u64) {
        self.remove_bucket(self.find_bucket_index(number, hash));
        self.term_count -= 1;
        let last_number = self.term_count as u32;
        let last_entry = self.chunks.last_mut().and_then(Vec::pop);
        let last_entry = last_entry.expect("no chunk is empty");
        self.chunks.pop_if(|chunk| chunk.is_empty());
        if number != last_number {
            let index = self.find_bucket_index(last_number, hash_term(&last_entry.term));
            self.buckets[index].number = number;
            *self.get_entry_mut(number) = last_entry;
        }
        if size_of_val(&self.buckets[..]) > 2 * NUMBER_BYTES * (self.term_count + CHUNK_LENGTH) {
            self.rebuild_buckets(self.term_count);
            self.chunks.shrink_to_fit();
        }
    }

    /// Reserves capacity for `term_count` terms in all.
    pub fn reserve_terms(&mut self, term_count: usize) {
        if term_count + self.buckets.len() / MAX_BUCKETS_PER_GAP >= self.buckets.len() {
            self.rebuild_buckets(term_count);
        }
    }

    /// It reads no entry, and both tables in order.
    #[cold]
    fn rebuild_buckets(&mut self, term_count: usize) {
        let bucket_count = term_count * NUMBER_BYTES / size_of::<Bucket>() + MIN_SPARE_COUNT;
        let old_buckets =
            std::mem::replace(&mut self.buckets, vec![Bucket::default(); bucket_count]);
        for bucket in old_buckets.into_iter().filter(|bucket| bucket.tag != 0) {
            self.insert_bucket(bucket);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let spare_count = (self.chunks.last()).map_or(0, |chunk| chunk.capacity() - chunk.len());
        (self.term_count + spare_count) * size_of::<TermEntry>()
            + size_of_val(&self.buckets[..]).max(NUMBER_BYTES * self.term_count)
            + self.chunks.capacity() * size_of::<Vec<TermEntry>>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_term_count_in_memory_while_terms_come_and_go() {
        const TERM_COUNT: u32 = 100_000;
        const SLACK_BYTES: usize = 32 << 10;
        let mut table = TermTable::default();
        let find_number = |table: &TermTable, value: u32| {
            table.find_number(&value.to_le_bytes(), hash_term(&value.to_le_bytes()))
        };
        // It grows, keeps its size while each insert follows a removal, and shrinks.
        for value in 0..4 * TERM_COUNT {
            let old_bytes = table.get_memory_bytes();
            if value < 3 * TERM_COUNT {
                assert_eq!(find_number(&table, value), None);
                table.insert_term(&value.to_le_bytes(), hash_term(&value.to_le_bytes()));
            }
            if let Some(old_value) = value.checked_sub(TERM_COUNT) {
                let number = find_number(&table, old_value).unwrap();
                table.remove_term(number, hash_term(&old_value.to_le_bytes()));
            }
            let max_bytes = (TERM_BYTES + NUMBER_BYTES + 1) * table.term_count + SLACK_BYTES;
            assert!(table.get_memory_bytes() <= max_bytes.min(old_bytes + SLACK_BYTES));
        }
    }
}
