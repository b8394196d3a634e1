//! Maps terms to rows.
//!
//! Invariant: no entry has an empty posting list, so memory follows the live terms.

use crate::postings::Postings;
use crate::term::{Term, TermBytes, count_heap_bytes};
use crate::term_table::TermTable;
use vecgraft_memory::{MAX_REALLOCATED_BYTES, ReallocationCursor};

pub(crate) enum Insertion {
    NewTerm,
    NewRows,
    /// The first row already had the term.
    Repeat,
}

pub(crate) enum Removal {
    Absent,
    /// The term has this number.
    Row(u32),
    /// The row was the last of the term, which had this number.
    Term(u32),
}

#[derive(Default)]
pub(crate) struct PostingTable {
    pub entries: TermTable,
    /// The heap bytes of all terms and posting lists.
    entry_bytes: usize,
    reallocation_cursor: ReallocationCursor,
}

impl PostingTable {
    pub fn find_postings(&self, term: &Term) -> Option<&Postings> {
        let number = self.entries.find_number(&term.bytes, term.hash)?;
        Some(&self.entries.get_entry(number).postings)
    }

    /// `rows` must be ascending, distinct and not empty. Only the first may have the term already.
    /// Also returns the term's number.
    #[inline]
    pub fn insert_rows(&mut self, term: &[u8], hash: u64, rows: &[u32]) -> (u32, Insertion) {
        let number = self.entries.find_number(term, hash).unwrap_or_else(|| {
            self.entry_bytes += count_heap_bytes(term);
            self.entries.insert_term(term, hash)
        });
        let postings = &mut self.entries.get_entry_mut(number).postings;
        let old_count = postings.get_document_count();
        self.entry_bytes -= postings.get_memory_bytes();
        postings.insert_rows(rows);
        self.entry_bytes += postings.get_memory_bytes();
        let insertion = match old_count {
            0 => Insertion::NewTerm,
            _ if postings.get_document_count() == old_count + rows.len() as u64 => {
                Insertion::NewRows
            }
            _ => Insertion::Repeat,
        };
        (number, insertion)
    }

    #[inline]
    pub fn remove_row(&mut self, term: &[u8], hash: u64, row: u32) -> Removal {
        let Some(number) = self.entries.find_number(term, hash) else {
            return Removal::Absent;
        };
        let postings = &mut self.entries.get_entry_mut(number).postings;
        let old_bytes = postings.get_memory_bytes();
        if !postings.remove_row(row) {
            return Removal::Absent;
        }
        self.entry_bytes -= old_bytes;
        if postings.get_document_count() > 0 {
            self.entry_bytes += postings.get_memory_bytes();
            return Removal::Row(number);
        }
        self.entry_bytes -= count_heap_bytes(term);
        self.entries.remove_term(number, hash);
        (self
            .reallocation_cursor
            .advance_cursor(self.entries.term_count))
        .for_each(|own| self.reallocate_entry(own as u32));
        Removal::Term(number)
    }

    fn reallocate_entry(&mut self, number: u32) {
        let entry = self.entries.get_entry_mut(number);
        if entry.term.spilled() && entry.term.len() <= MAX_REALLOCATED_BYTES {
            entry.term = TermBytes::from_slice(&entry.term);
        }
        if let Postings::List(rows) = &mut entry.postings {
            self.entry_bytes -= (rows.capacity() - rows.len()) * size_of::<u32>();
            *rows = rows.to_vec();
        }
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.get_memory_bytes() + self.entry_bytes
    }
}
