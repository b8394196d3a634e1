//! Evaluates a predicate on given rows, one term at a time for up to 64 rows.

use crate::document_match::contains_phrase;
use crate::field_reader::FieldReader;
use crate::index::FilterIndex;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::IndexReader;
use crate::term_index::Term;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use vecgraft_memory::prefetch_cache_line;

/// Bit `n` stands for the row at index `n` of a group.
type RowMask = u64;
const GROUP_ROW_COUNT: usize = RowMask::BITS as usize;
/// The column entries of this many groups are prefetched together, so that their page walks overlap.
const PREFETCH_GROUP_COUNT: usize = 2;
/// A phrase check copies values until it has this many bytes, and splits them without the lock.
const MAX_COPIED_BYTES: usize = 256 << 10;

impl CompiledFilter {
    /// Keeps, in order, those of `items` whose row is a member that matches.
    pub fn retain_matches<Item: Copy>(
        &self,
        reader: &mut impl IndexReader,
        items: &mut Vec<Item>,
        get_row: impl Fn(Item) -> u32,
    ) {
        retain_groups(items, &get_row, |rows, later_items| {
            if let Some(later_items) = later_items {
                self.prefetch_columns(reader, later_items.iter().map(|&item| get_row(item)));
            }
            let matches = check_rows(reader, &self.root, rows, select_all(rows));
            match reader.get_index().map(FilterIndex::get_member_field_index) {
                _ if self.implies_membership => matches,
                Some(field_index) => {
                    check_each(reader, field_index, rows, matches, |members, row| {
                        members.has_value(row)
                    })
                }
                None => 0,
            }
        });
    }

    fn prefetch_columns(
        &self,
        reader: &mut impl IndexReader,
        rows: impl Iterator<Item = u32> + Clone,
    ) {
        for &field_index in &self.column_fields {
            reader.check_cancellation();
            let Some(index) = reader.get_index() else {
                return;
            };
            let field = index.read_field(field_index);
            let find_address = |row| field.find_address(row);
            let addresses: SmallVec<[_; PREFETCH_GROUP_COUNT * GROUP_ROW_COUNT]> =
                rows.clone().filter_map(find_address).collect();
            addresses.into_iter().for_each(prefetch_cache_line);
        }
    }
}

/// Keeps the items that `check_group` selects from each group's rows. Its second argument has the
/// items to prefetch, if any.
fn retain_groups<Item: Copy>(
    items: &mut Vec<Item>,
    get_row: impl Fn(Item) -> u32,
    mut check_group: impl FnMut(&[u32], Option<&[Item]>) -> RowMask,
) {
    let (item_count, mut kept_count) = (items.len(), 0);
    let burst_length = PREFETCH_GROUP_COUNT * GROUP_ROW_COUNT;
    for start in (0..item_count).step_by(GROUP_ROW_COUNT) {
        let group = &items[start..item_count.min(start + GROUP_ROW_COUNT)];
        let rows: SmallVec<[_; GROUP_ROW_COUNT]> =
            group.iter().map(|&item| get_row(item)).collect();
        let burst = (start % burst_length == 0)
            .then(|| &items[start..item_count.min(start + burst_length)]);
        for index in list_indexes(check_group(&rows, burst)) {
            items[kept_count] = items[start + index];
            kept_count += 1;
        }
    }
    items.truncate(kept_count);
}

/// Keeps those of the members `rows` that match `predicate`.
pub(crate) fn retain_rows(
    reader: &mut impl IndexReader,
    predicate: &Predicate,
    rows: &mut Vec<u32>,
) {
    retain_groups(
        rows,
        |row| row,
        |rows, _| check_rows(reader, predicate, rows, select_all(rows)),
    );
}

/// Keeps those of `rows` whose TEXT field has `words` consecutively.
pub(crate) fn retain_phrases(
    reader: &mut impl IndexReader,
    field_index: usize,
    words: &[Term],
    rows: &mut Vec<u32>,
) {
    retain_groups(
        rows,
        |row| row,
        |rows, _| check_phrase(reader, field_index, words, rows, select_all(rows)),
    );
}

/// `rows` must not be empty.
fn select_all(rows: &[u32]) -> RowMask {
    RowMask::MAX >> (GROUP_ROW_COUNT - rows.len())
}

fn list_indexes(mut mask: RowMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

/// Returns those of `candidates` that match. The result for a row that is not a member is unspecified.
fn check_rows(
    reader: &mut impl IndexReader,
    predicate: &Predicate,
    rows: &[u32],
    candidates: RowMask,
) -> RowMask {
    if candidates == 0 {
        return 0;
    }
    match predicate {
        Predicate::And(operands) => (operands.iter()).fold(candidates, |matches, operand| {
            check_rows(reader, operand, rows, matches)
        }),
        Predicate::Or(operands) => (operands.iter()).fold(0, |matches, operand| {
            matches | check_rows(reader, operand, rows, candidates & !matches)
        }),
        Predicate::Not(operand) => candidates & !check_rows(reader, operand, rows, candidates),
        Predicate::Term { field_index, term } => {
            check_term(reader, *field_index, term, rows, candidates)
        }
        Predicate::Phrase { field_index, words } => {
            let check_word = |matches, word| check_term(reader, *field_index, word, rows, matches);
            let candidates = words.iter().fold(candidates, check_word);
            check_phrase(reader, *field_index, words, rows, candidates)
        }
        Predicate::Numeric { field_index, keys } => {
            check_each(reader, *field_index, rows, candidates, |field, row| {
                field.get_key(row).is_some_and(|key| keys.contains(&key))
            })
        }
        Predicate::Missing { field_index } => {
            check_each(reader, *field_index, rows, candidates, |field, row| {
                !field.has_value(row)
            })
        }
        Predicate::VectorRange { range_index } => {
            reader.check_cancellation();
            (reader.get_range_matches(*range_index)).map_or(0, |matches| {
                filter_mask(candidates, |index| matches.contains(rows[index]))
            })
        }
    }
}

#[inline]
fn filter_mask(candidates: RowMask, mut is_kept: impl FnMut(usize) -> bool) -> RowMask {
    list_indexes(candidates).fold(0, |mask, index| {
        mask | RowMask::from(is_kept(index)) << index
    })
}

#[inline]
fn check_each(
    reader: &mut impl IndexReader,
    field_index: usize,
    rows: &[u32],
    candidates: RowMask,
    is_match: impl Fn(&mut FieldReader, u32) -> bool,
) -> RowMask {
    reader.check_cancellation();
    reader.get_index().map_or(0, |index| {
        let mut field = index.read_field(field_index);
        filter_mask(candidates, |index| is_match(&mut field, rows[index]))
    })
}

fn check_term(
    reader: &mut impl IndexReader,
    field_index: usize,
    term: &Term,
    rows: &[u32],
    candidates: RowMask,
) -> RowMask {
    check_each(reader, field_index, rows, candidates, |field, row| {
        field.has_term(term, row)
    })
}

/// Splitting a value into words takes about 50 times as long as copying it.
fn check_phrase(
    reader: &mut impl IndexReader,
    field_index: usize,
    words: &[Term],
    rows: &[u32],
    candidates: RowMask,
) -> RowMask {
    let (mut matches, mut unchecked) = (0, candidates);
    let (mut bytes, mut values) = (Vec::new(), SmallVec::<[_; GROUP_ROW_COUNT]>::new());
    while unchecked != 0
        && let Some(filter_index) = reader.get_index()
    {
        let identifier = &filter_index.definition.fields[field_index].identifier;
        let unchecked_rows = list_indexes(unchecked).map(|index| rows[index]);
        reader.visit_values(unchecked_rows, identifier, |value| {
            values.push(bytes.len()..bytes.len() + value.len());
            bytes.extend_from_slice(value);
            match bytes.len() < MAX_COPIED_BYTES {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        for (range, index) in values.drain(..).zip(list_indexes(unchecked)) {
            matches |= RowMask::from(contains_phrase(&bytes[range], words)) << index;
            unchecked &= !(1 << index);
        }
        bytes.clear();
        reader.check_cancellation();
    }
    matches
}
