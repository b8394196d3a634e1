//! Counts the repetitions of each word in up to `MAX_ROW_COUNT` rows, in 4 bytes for each such row.
//!
//! Most words are rare, and a term in each level would take many times the memory of their text.

use crate::frequencies::LEVEL_COUNT;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use std::ops::Range;

/// For one term. A search reads all of them for a level.
const MAX_ROW_COUNT: usize = 64;
/// The terms with adjacent numbers that share an allocation.
pub(crate) const GROUP_TERM_COUNT: u32 = 16;
const COUNT_BITS: u32 = u32::BITS - GROUP_TERM_COUNT.ilog2() - SEGMENT_ROW_COUNT.ilog2();
const TERM_SHIFT: u32 = u32::BITS - GROUP_TERM_COUNT.ilog2();
pub(crate) const MAX_COUNT: u32 = (1 << COUNT_BITS) - 1;
/// The allocator adds about the bytes of the entries divided by this.
const ROUNDING_DIVISOR: usize = 8;

/// From the highest bits: the term's index in its group, the row's offset, and a positive count.
#[derive(Clone, Copy)]
pub(crate) struct RepeatedRow(u32);

impl RepeatedRow {
    fn new(number: u32, offset: u32, count: u32) -> Self {
        Self((number % GROUP_TERM_COUNT) << TERM_SHIFT | offset << COUNT_BITS | count)
    }

    pub fn get_offset(self) -> u32 {
        (self.0 >> COUNT_BITS) % SEGMENT_ROW_COUNT
    }

    /// Returns the occurrences after the first, up to `MAX_COUNT`.
    pub fn get_count(self) -> u32 {
        self.0 & MAX_COUNT
    }
}

/// Lists the offsets of those of `rows` that have their word more than `level` times.
#[inline]
pub(crate) fn list_level_offsets(rows: &[RepeatedRow], level: usize) -> impl Iterator<Item = u32> {
    (rows
        .iter()
        .filter(move |row| row.get_count() as usize >= level))
    .map(|row| row.get_offset())
}

/// Returns the number of levels above 0 that have one of `rows`.
pub(crate) fn count_levels(rows: &[RepeatedRow]) -> usize {
    let max_count = rows.iter().map(|row| row.get_count()).max().unwrap_or(0);
    (max_count as usize).min(LEVEL_COUNT - 1)
}

#[derive(Default)]
pub(crate) struct RepeatCounts {
    /// By term number divided by `GROUP_TERM_COUNT`. Each ascends.
    groups: Vec<Box<[RepeatedRow]>>,
    row_count: usize,
    /// The sum of `count_levels` over all terms.
    pub level_count: usize,
}

impl RepeatCounts {
    pub fn get_group_count(&self) -> usize {
        self.groups.len()
    }

    #[inline]
    fn locate_term(&self, number: u32) -> (&[RepeatedRow], Range<usize>) {
        let Some(group) = self.groups.get((number / GROUP_TERM_COUNT) as usize) else {
            return (&[], 0..0);
        };
        let term_index = number % GROUP_TERM_COUNT;
        let start = group.partition_point(|row| row.0 >> TERM_SHIFT < term_index);
        let later_rows = &group[start..group.len().min(start + MAX_ROW_COUNT)];
        let length = later_rows.partition_point(|row| row.0 >> TERM_SHIFT == term_index);
        (group, start..start + length)
    }

    /// The rows ascend.
    #[inline]
    pub fn get_rows(&self, number: u32) -> &[RepeatedRow] {
        let (group, range) = self.locate_term(number);
        &group[range]
    }

    /// Replaces those of the term's rows that have the `indexes`.
    fn replace_rows(&mut self, number: u32, indexes: Range<usize>, new_rows: &[RepeatedRow]) {
        let group_index = (number / GROUP_TERM_COUNT) as usize;
        if group_index >= self.groups.len() {
            if group_index >= self.groups.capacity() {
                (self.groups).reserve_exact(group_index + group_index / 8 + 1 - self.groups.len());
            }
            self.groups.resize_with(group_index + 1, Box::default);
        }
        let range = self.locate_term(number).1;
        let group = &mut self.groups[group_index];
        let (start, end) = (range.start + indexes.start, range.start + indexes.end);
        self.level_count -= count_levels(&group[range.clone()]);
        match indexes.len() == new_rows.len() {
            true => group[start..end].copy_from_slice(new_rows),
            false => *group = [&group[..start], new_rows, &group[end..]].concat().into(),
        }
        let new_range = range.start..range.end + new_rows.len() - indexes.len();
        self.level_count += count_levels(&group[new_range]);
        self.row_count = self.row_count + new_rows.len() - indexes.len();
    }

    /// Adds `count` repetitions, and returns those beyond `MAX_COUNT`. Returns `None` for a new row if the
    /// term has enough rows or `may_add_row` fails.
    pub fn add_repetitions(
        &mut self,
        number: u32,
        offset: u32,
        count: u32,
        may_add_row: impl FnOnce() -> bool,
    ) -> Option<u32> {
        let rows = self.get_rows(number);
        let (indexes, sum) = match rows.binary_search_by_key(&offset, |row| row.get_offset()) {
            Ok(index) => (index..index + 1, rows[index].get_count() + count),
            Err(index) if rows.len() < MAX_ROW_COUNT && may_add_row() => (index..index, count),
            Err(_) => return None,
        };
        let row = RepeatedRow::new(number, offset, sum.min(MAX_COUNT));
        self.replace_rows(number, indexes, &[row]);
        Some(sum.saturating_sub(MAX_COUNT))
    }

    #[inline]
    pub fn remove_row(&mut self, number: u32, offset: u32) {
        let rows = self.get_rows(number);
        if let Ok(index) = rows.binary_search_by_key(&offset, |row| row.get_offset()) {
            self.replace_rows(number, index..index + 1, &[]);
        }
    }

    /// Gives the last term, of `last_number`, the `number` of a removed one, which has no rows.
    pub fn remove_term(&mut self, number: u32, last_number: u32) {
        let rows = Vec::from_iter(
            (self.get_rows(last_number).iter())
                .map(|row| RepeatedRow::new(number, row.get_offset(), row.get_count())),
        );
        if !rows.is_empty() {
            self.replace_rows(last_number, 0..rows.len(), &[]);
            self.replace_rows(number, 0..0, &rows);
        }
        (self.groups).truncate(last_number.div_ceil(GROUP_TERM_COUNT) as usize);
        if self.groups.capacity() > 2 * self.groups.len() {
            self.groups.shrink_to_fit();
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let row_bytes = self.row_count * size_of::<RepeatedRow>();
        self.groups.capacity() * size_of::<Box<[RepeatedRow]>>()
            + row_bytes
            + row_bytes / ROUNDING_DIVISOR
    }
}
