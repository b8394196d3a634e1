//! The terms of many documents, grouped by term.
//!
//! Inserting a batch touches each term's posting list once. Inserting its documents in turn costs
//! up to four dependent cache misses for each word.

use crate::term_index::{TermBytes, hash_term};
use hashbrown::HashTable;

/// A batch is inserted once it has this many postings, which bounds its memory at about 50 MB.
const MAX_POSTING_COUNT: usize = 1 << 22;

#[derive(Default)]
pub(crate) struct TermBatch {
    /// Each distinct term with its number, counted in the order of first occurrence.
    term_numbers: HashTable<(TermBytes, u32)>,
    /// (term number, row)
    postings: Vec<(u32, u32)>,
}

impl TermBatch {
    #[inline]
    pub fn push_posting(&mut self, term: &[u8], row: u32) {
        let next_number = self.term_numbers.len() as u32;
        let entry = (self.term_numbers).entry(
            hash_term(term),
            |(stored, _)| **stored == *term,
            |(stored, _)| hash_term(stored),
        );
        let entry = entry.or_insert_with(|| (TermBytes::from_slice(term), next_number));
        self.postings.push((entry.get().1, row));
    }

    pub fn is_full(&self) -> bool {
        self.postings.len() >= MAX_POSTING_COUNT
    }

    pub fn get_term_count(&self) -> usize {
        self.term_numbers.len()
    }

    /// Calls `visit` with each term and its rows, ascending and distinct.
    pub fn visit_terms(self, mut visit: impl FnMut(&[u8], &[u32])) {
        let mut offsets = vec![0_u32; self.term_numbers.len() + 1];
        (self.postings.iter()).for_each(|&(number, _)| offsets[number as usize] += 1);
        (1..offsets.len()).for_each(|number| offsets[number] += offsets[number - 1]);
        let mut rows = vec![0; self.postings.len()];
        for &(number, row) in self.postings.iter().rev() {
            offsets[number as usize] -= 1;
            rows[offsets[number as usize] as usize] = row;
        }
        let mut distinct_rows = Vec::new();
        for (term, number) in self.term_numbers {
            let [start, end] = [number, number + 1].map(|number| offsets[number as usize] as usize);
            distinct_rows.clear();
            distinct_rows.extend_from_slice(&rows[start..end]);
            distinct_rows.sort_unstable();
            distinct_rows.dedup();
            visit(&term, &distinct_rows);
        }
    }
}
