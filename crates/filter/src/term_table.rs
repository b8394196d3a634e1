//! The terms of a term index, in memory that grows and shrinks with each term.
//!
//! A hash table of whole entries would double inside `apply`, and all tables of a load would do so
//! at about the same write. Here only the table of entry numbers doubles, and its largest size is
//! counted from the start. So `TERM_BYTES` bounds what a term adds to the counted memory.

use crate::postings::Postings;
use crate::term_index::{TermBytes, hash_term};
use hashbrown::HashTable;

const CHUNK_LENGTH: usize = 256;
/// A rebuilt table has room for its length divided by this, and `MIN_SPARE_COUNT` more.
const SPARE_DIVISOR: usize = 8;
const MIN_SPARE_COUNT: usize = 2;
/// A bucket has 5 bytes. A rebuilt table has up to 2 × 8/7 × 9/8 buckets for each term.
const NUMBER_BYTES: usize = 13;
/// The memory of a short term that one document has.
pub(crate) const TERM_BYTES: usize = size_of::<TermEntry>() + NUMBER_BYTES;

pub(crate) struct TermEntry {
    pub term: TermBytes,
    pub postings: Postings,
}

/// Invariant: entries are numbered without gaps, and each chunk but the last has `CHUNK_LENGTH`.
#[derive(Default)]
pub(crate) struct TermTable {
    numbers: HashTable<u32>,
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
    pub fn find_number(&self, term: &[u8], hash: u64) -> Option<u32> {
        let has_term = |&number: &u32| *self.get_entry(number).term == *term;
        self.numbers.find(hash, has_term).copied()
    }

    /// Adds an absent term without postings, and returns its number.
    pub fn insert_term(&mut self, term: &[u8], hash: u64) -> u32 {
        let length = self.numbers.len();
        if length == self.numbers.capacity() {
            self.rebuild_numbers(length);
        }
        if length.is_multiple_of(CHUNK_LENGTH) {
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
        insert_number(&mut self.numbers, hash, length as u32);
        length as u32
    }

    /// The last entry takes the number of the removed one.
    pub fn remove_term(&mut self, number: u32, hash: u64) {
        let entry = self.numbers.find_entry(hash, |&other| other == number);
        entry.expect("number must be in the table").remove();
        let last_number = self.numbers.len() as u32;
        let last_entry = self.chunks.last_mut().and_then(Vec::pop);
        let last_entry = last_entry.expect("no chunk is empty");
        self.chunks.pop_if(|chunk| chunk.is_empty());
        if number != last_number {
            let last_hash = hash_term(&last_entry.term);
            let moved_number = (self.numbers).find_mut(last_hash, |&other| other == last_number);
            *moved_number.expect("last_number must be in the table") = number;
            *self.get_entry_mut(number) = last_entry;
        }
        if self.numbers.allocation_size() > 2 * NUMBER_BYTES * (self.numbers.len() + CHUNK_LENGTH) {
            self.rebuild_numbers(self.numbers.len());
            self.chunks.shrink_to_fit();
        }
    }

    /// Makes room for `term_count` terms in all.
    pub fn reserve_terms(&mut self, term_count: usize) {
        if term_count > self.numbers.capacity() {
            self.rebuild_numbers(term_count);
        }
    }

    /// The old table is freed first.
    #[cold]
    fn rebuild_numbers(&mut self, term_count: usize) {
        self.numbers = HashTable::new();
        self.numbers =
            HashTable::with_capacity(term_count + term_count / SPARE_DIVISOR + MIN_SPARE_COUNT);
        for (entry, number) in self.chunks.iter().flatten().zip(0..) {
            insert_number(&mut self.numbers, hash_term(&entry.term), number);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let spare_count = (self.chunks.last()).map_or(0, |chunk| chunk.capacity() - chunk.len());
        (self.numbers.len() + spare_count) * size_of::<TermEntry>()
            + (self.numbers.allocation_size()).max(NUMBER_BYTES * self.numbers.len())
            + self.chunks.capacity() * size_of::<Vec<TermEntry>>()
    }
}

#[inline]
fn insert_number(numbers: &mut HashTable<u32>, hash: u64, number: u32) {
    numbers.insert_unique(hash, number, |_| {
        unreachable!("the table must have spare capacity")
    });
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
            let max_bytes = (TERM_BYTES + NUMBER_BYTES + 1) * table.numbers.len() + SLACK_BYTES;
            assert!(table.get_memory_bytes() <= max_bytes.min(old_bytes + SLACK_BYTES));
        }
    }
}
