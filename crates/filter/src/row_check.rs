//! Evaluates a predicate on given rows, one term at a time for up to 64 rows.

use crate::document_match::{contains_any_term, contains_phrase};
use crate::field_reader::FieldReader;
use crate::fingerprint::SEVERAL_TERMS;
use crate::index::FilterIndex;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::IndexReader;
use crate::segment::SEGMENT_ROW_COUNT;
use crate::term_index::Term;
use crate::term_set::TermSet;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use vecgraft_memory::prefetch_cache_line;
use vecgraft_model::FieldKind;

/// Bit `n` stands for the row at index `n` of a group.
type RowMask = u64;
const GROUP_ROW_COUNT: usize = RowMask::BITS as usize;
/// The column entries of this many groups are prefetched together, so that their page walks overlap.
const PREFETCH_GROUP_COUNT: usize = 2;
/// A row with several terms is checked against a longer list by reading its document.
const MAX_LOOKUP_TERM_COUNT: usize = 32;
/// A check of documents copies values until it has this many bytes, and splits them without the lock.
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
                for &field_index in &self.column_fields {
                    prefetch_column(
                        reader,
                        field_index,
                        later_items.iter().map(|&item| get_row(item)),
                    );
                }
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
}

fn prefetch_column(reader: &impl IndexReader, field_index: usize, rows: impl Iterator<Item = u32>) {
    if let Some(field) = reader
        .get_index()
        .map(|index| index.read_field(field_index))
    {
        let addresses: SmallVec<[_; PREFETCH_GROUP_COUNT * GROUP_ROW_COUNT]> =
            rows.filter_map(|row| field.find_address(row)).collect();
        addresses.into_iter().for_each(prefetch_cache_line);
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

/// Keeps those of the members `rows` that match `predicate`, or with `is_negated` the others.
pub(crate) fn retain_rows(
    reader: &mut impl IndexReader,
    predicate: &Predicate,
    is_negated: bool,
    rows: &mut Vec<u32>,
) {
    let check_group = |rows: &[u32], later_rows: Option<&[u32]>| {
        if let Some(later_rows) = later_rows
            && let Predicate::Numeric { field_index, .. } | Predicate::Terms { field_index, .. } =
                predicate
        {
            prefetch_column(reader, *field_index, later_rows.iter().copied());
        }
        let matches = check_rows(reader, predicate, rows, select_all(rows));
        if is_negated {
            select_all(rows) & !matches
        } else {
            matches
        }
    };
    retain_groups(rows, |row| row, check_group);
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
        Predicate::Terms { field_index, terms } => {
            check_terms(reader, *field_index, terms, rows, candidates)
        }
        Predicate::Phrase { field_index, words } => {
            check_phrase(reader, *field_index, words, rows, candidates)
        }
        Predicate::Numeric { field_index, keys } => {
            check_each(reader, *field_index, rows, candidates, |field, row| {
                keys.contains_key(field.get_column_value(row))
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

fn check_terms(
    reader: &mut impl IndexReader,
    field_index: usize,
    terms: &TermSet,
    rows: &[u32],
    mut candidates: RowMask,
) -> RowMask {
    let mut matches = 0;
    if terms.get_terms().len() > MAX_LOOKUP_TERM_COUNT {
        let read_rows = check_each(reader, field_index, rows, candidates, |field, row| {
            field.get_column_value(row) >= SEVERAL_TERMS.into()
        });
        candidates &= !read_rows;
        matches = check_values(reader, field_index, rows, read_rows, |kind, value| {
            contains_any_term(kind, value, terms)
        });
    }
    matches
        | check_each(reader, field_index, rows, candidates, |field, row| {
            field.has_any_term(terms, row)
        })
}

fn check_phrase(
    reader: &mut impl IndexReader,
    field_index: usize,
    words: &[Term],
    rows: &[u32],
    candidates: RowMask,
) -> RowMask {
    let (mut matches, mut undecided) = (0, 0);
    reader.check_cancellation();
    if let Some(mut field) = reader.get_index().map(|own| own.read_field(field_index)) {
        for row in list_indexes(candidates).map(|index| rows[index]) {
            (field.find_word_orders(row))
                .inspect(|own| own.prefetch_hashes(row % SEGMENT_ROW_COUNT));
        }
        for index in list_indexes(candidates) {
            let is_match = (field.find_word_orders(rows[index]))
                .and_then(|own| own.check_phrase(rows[index] % SEGMENT_ROW_COUNT, words));
            matches |= RowMask::from(is_match == Some(true)) << index;
            undecided |= RowMask::from(is_match.is_none()) << index;
        }
    }
    matches
        | check_values(reader, field_index, rows, undecided, |_, value| {
            contains_phrase(value, words)
        })
}

/// Splitting a value into words takes many times as long as copying it.
fn check_values(
    reader: &mut impl IndexReader,
    field_index: usize,
    rows: &[u32],
    candidates: RowMask,
    is_match: impl Fn(&FieldKind, &[u8]) -> bool,
) -> RowMask {
    let (mut matches, mut unchecked) = (0, candidates);
    let (mut bytes, mut values) = (Vec::new(), SmallVec::<[_; GROUP_ROW_COUNT]>::new());
    while unchecked != 0
        && let Some(filter_index) = reader.get_index()
    {
        let field = &filter_index.definition.fields[field_index];
        let unchecked_rows: SmallVec<[_; GROUP_ROW_COUNT]> =
            list_indexes(unchecked).map(|index| rows[index]).collect();
        reader.visit_values(&unchecked_rows, &field.identifier, |value| {
            values.push(bytes.len()..bytes.len() + value.len());
            bytes.extend_from_slice(value);
            match bytes.len() < MAX_COPIED_BYTES {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        for (range, index) in values.drain(..).zip(list_indexes(unchecked)) {
            matches |= RowMask::from(is_match(&field.kind, &bytes[range])) << index;
            unchecked &= !(1 << index);
        }
        bytes.clear();
        reader.check_cancellation();
    }
    matches
}
