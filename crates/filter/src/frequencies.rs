//! What scores need of a TEXT field beyond its postings: repeated words, and the lengths of the values.
//!
//! The second occurrence of a word in a value is a posting of level 1, the third of level 2, and so on.
//! So a word that occurs once costs nothing here, and a search reads the rows with high frequencies or
//! short values without the others. The first rows that repeat a word are in `RepeatCounts` instead,
//! and no row of a word is in both.

use crate::column::Column;
use crate::lazy_index::EmptyIndex;
use crate::posting_table::{Insertion, PostingTable, Removal};
use crate::postings::Postings;
use crate::repeat_counts::RepeatCounts;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use crate::term::Term;
use crate::term_batch::move_repeats;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, AtomicU16};

/// Includes level 0, the ordinary postings.
pub(crate) const LEVEL_COUNT: usize = 8;
/// The rows of each length up to this one are listed.
pub(crate) const MAX_LISTED_LENGTH: usize = 31;
/// A value with more words counts as this long.
pub(crate) const MAX_LENGTH: usize = u16::MAX as usize;

#[derive(Default)]
pub(crate) struct Repeats {
    pub counts: RepeatCounts,
    /// From level 1 on.
    pub levels: Vec<PostingTable>,
    /// The occurrences beyond the last level or the highest count, by the term's hash and the row.
    excess_counts: HashMap<(u64, u32), u32>,
}

impl Repeats {
    /// Adds one occurrence for each of the sorted `rows`, all of which have the term in level 0 under
    /// `number`. Only the first of them may have repeated it already.
    pub fn insert_rows(&mut self, term: &[u8], hash: u64, number: u32, rows: &mut [u32]) {
        let has_no_level = || {
            (self.levels.first()).is_none_or(|own| own.entries.find_number(term, hash).is_none())
        };
        let mut counted_length = 0;
        for run in rows.chunk_by(|left, right| left == right) {
            let (offset, count) = (run[0] % SEGMENT_ROW_COUNT, run.len() as u32);
            match (self.counts).add_repetitions(number, offset, count, has_no_level) {
                None => break,
                Some(0) => {}
                Some(count) => *self.excess_counts.entry((hash, run[0])).or_default() += count,
            }
            counted_length += run.len();
        }
        if counted_length < rows.len() {
            self.insert_level_rows(term, hash, &mut rows[counted_length..]);
        }
    }

    fn insert_level_rows(&mut self, term: &[u8], hash: u64, mut rows: &mut [u32]) {
        for index in 0..LEVEL_COUNT - 1 {
            if index == self.levels.len() {
                self.levels.reserve_exact(1);
                self.levels.push(PostingTable::default());
            }
            let distinct_count = move_repeats(rows);
            let (_, insertion) =
                self.levels[index].insert_rows(term, hash, &rows[..distinct_count]);
            rows = list_remaining_rows(rows, distinct_count, &insertion);
            if rows.is_empty() {
                return;
            }
        }
        for &row in &*rows {
            *self.excess_counts.entry((hash, row)).or_default() += 1;
        }
    }

    /// Removes one occurrence that is not in `counts`, if there is one.
    /// The caller removes all of a row's together.
    pub fn remove_row(&mut self, term: &[u8], hash: u64, row: u32) {
        let remove_row = |level: &mut PostingTable| {
            !matches!(level.remove_row(term, hash, row), Removal::Absent)
        };
        if !self.levels.iter_mut().any(remove_row)
            && let Entry::Occupied(mut entry) = self.excess_counts.entry((hash, row))
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
                self.excess_counts.shrink_to(4 * self.excess_counts.len());
            }
        }
    }

    /// `level` must be from 1 to `LEVEL_COUNT - 1`. Each level's rows are a subset of those below.
    pub fn find_level(&self, term: &Term, level: usize) -> Option<&Postings> {
        self.levels.get(level - 1)?.find_postings(term)
    }

    pub fn count_excess_occurrences(&self, term: &Term, row: u32) -> u32 {
        (self.excess_counts.get(&(term.hash, row))).map_or(0, |&count| count)
    }
}

impl EmptyIndex for Repeats {
    fn get_empty_index() -> &'static Self {
        static EMPTY_INDEX: LazyLock<Repeats> = LazyLock::new(Repeats::default);
        &EMPTY_INDEX
    }

    fn get_memory_bytes(&self) -> usize {
        let level_bytes = self.levels.iter().map(PostingTable::get_memory_bytes);
        self.counts.get_memory_bytes()
            + size_of_val(&self.levels[..])
            + level_bytes.sum::<usize>()
            + self.excess_counts.allocation_size()
    }
}

/// Returns the sorted occurrences that are left after the `insertion` of the first `distinct_count` of
/// `rows`, which `move_repeats` has arranged.
#[inline]
pub(crate) fn list_remaining_rows<'a>(
    rows: &'a mut [u32],
    distinct_count: usize,
    insertion: &Insertion,
) -> &'a mut [u32] {
    let start = distinct_count - usize::from(matches!(insertion, Insertion::Repeat));
    rows[distinct_count - 1] = rows[0];
    rows[start..].sort_unstable();
    &mut rows[start..]
}

/// The number of words of each value, without its stop words.
#[derive(Default)]
pub(crate) struct Lengths {
    /// Up to `u8::MAX`, which stands for the length in `long_lengths`.
    column: Column<AtomicU8>,
    long_lengths: Column<AtomicU16>,
    total_length: u64,
    /// Element `n` has the rows of length `n + 1`.
    rows_by_length: Vec<Postings>,
    /// The heap bytes of those lists.
    list_bytes: usize,
}

impl Lengths {
    #[inline]
    pub fn get_length(&self, row: u32) -> u16 {
        match self.column.get_value(row % SEGMENT_ROW_COUNT) {
            u8::MAX => self.long_lengths.get_value(row % SEGMENT_ROW_COUNT),
            length => length.into(),
        }
    }

    #[inline]
    pub fn prefetch_length(&self, row: u32) {
        self.column.prefetch_value(row % SEGMENT_ROW_COUNT);
    }

    pub fn get_total_length(&self) -> u64 {
        self.total_length
    }

    /// Returns the rows of each length from 1 on. Later lengths up to `MAX_LISTED_LENGTH` have none.
    pub fn get_rows_by_length(&self) -> &[Postings] {
        &self.rows_by_length
    }

    #[inline]
    pub fn set_length(&mut self, row: u32, length: usize) {
        let (old_length, length) = (usize::from(self.get_length(row)), length.min(MAX_LENGTH));
        let (offset, short_length) = (row % SEGMENT_ROW_COUNT, length.min(u8::MAX.into()) as u8);
        self.column.set_value(offset, short_length);
        (self.long_lengths).set_value(offset, length as u16 * u16::from(short_length == u8::MAX));
        self.total_length = self.total_length + length as u64 - old_length as u64;
        self.edit_list(old_length, |rows| _ = rows.remove_row(row));
        self.edit_list(length, |rows| rows.insert_rows(&[row]));
    }

    #[inline]
    fn edit_list(&mut self, length: usize, edit: impl FnOnce(&mut Postings)) {
        if !(1..=MAX_LISTED_LENGTH).contains(&length) {
            return;
        }
        if let Some(added_count @ 1..) = length.checked_sub(self.rows_by_length.len()) {
            self.rows_by_length.reserve_exact(added_count);
            self.rows_by_length.resize_with(length, Postings::default);
        }
        let rows = &mut self.rows_by_length[length - 1];
        self.list_bytes -= rows.get_memory_bytes();
        edit(rows);
        self.list_bytes += rows.get_memory_bytes();
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.column.get_memory_bytes()
            + self.long_lengths.get_memory_bytes()
            + size_of_val(&self.rows_by_length[..])
            + self.list_bytes
    }
}
