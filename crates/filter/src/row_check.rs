//! Evaluates a predicate on given rows, one term at a time for up to 64 rows.

use crate::compiler::CompiledFilter;
use crate::document_match::{contains_any_term, contains_phrase};
use crate::field_reader::{FieldReader, GROUP_ROW_COUNT};
use crate::field_types::ValueCheck;
use crate::fingerprint::{NO_TERM, SEVERAL_TERMS};
use crate::index::FilterIndex;
use crate::predicate::Predicate;
use crate::reader::{IndexReader, find_listed_rows};
use crate::segment_rows::SEGMENT_ROW_COUNT;
use crate::term::Term;
use crate::term_set::TermSet;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use vecgraft_model::FieldKind;

/// Bit `n` stands for the row at index `n` of a group.
type RowMask = u64;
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
        retain_groups(items, get_row, |rows| {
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

/// Keeps the items that `check_group` selects from each group's rows.
fn retain_groups<Item: Copy>(
    items: &mut Vec<Item>,
    get_row: impl Fn(Item) -> u32,
    mut check_group: impl FnMut(&[u32]) -> RowMask,
) {
    let (item_count, mut kept_count) = (items.len(), 0);
    let mut rows = [0; GROUP_ROW_COUNT];
    for start in (0..item_count).step_by(GROUP_ROW_COUNT) {
        let group = &items[start..item_count.min(start + GROUP_ROW_COUNT)];
        (rows.iter_mut().zip(group)).for_each(|(row, &item)| *row = get_row(item));
        for index in list_indexes(check_group(&rows[..group.len()])) {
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
    let check_group = |rows: &[u32]| {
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
            check_column(reader, *field_index, rows, candidates, |key| {
                keys.contains_key(key)
            })
        }
        Predicate::Missing { field_index } => {
            check_each(reader, *field_index, rows, candidates, |field, row| {
                !field.has_value(row)
            })
        }
        Predicate::Value {
            field_index,
            check: ValueCheck::InCircle(circle),
        } => check_column(reader, *field_index, rows, candidates, |key| {
            circle.contains_key(key)
        }),
        Predicate::Value {
            field_index,
            check: check @ ValueCheck::IsEmpty,
        } => {
            let candidates = check_column(reader, *field_index, rows, candidates, |fingerprint| {
                fingerprint == NO_TERM.into()
            });
            check_values(reader, *field_index, rows, candidates, |kind, value| {
                check.matches_value(kind, value)
            })
        }
        Predicate::Value {
            field_index,
            check: check @ ValueCheck::HasWords(_),
        } => check_values(reader, *field_index, rows, candidates, |kind, value| {
            check.matches_value(kind, value)
        }),
        Predicate::VectorRange { .. } | Predicate::Keys(_) => {
            reader.check_cancellation();
            find_listed_rows(reader, predicate).map_or(0, |matches| {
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

#[inline]
fn check_column(
    reader: &mut impl IndexReader,
    field_index: usize,
    rows: &[u32],
    candidates: RowMask,
    is_match: impl Fn(u64) -> bool,
) -> RowMask {
    reader.check_cancellation();
    reader.get_index().map_or(0, |index| {
        let mut values = [0; GROUP_ROW_COUNT];
        let rows = list_indexes(candidates).map(|index| rows[index]);
        (index.read_field(field_index)).read_column_values(rows, &mut values);
        (list_indexes(candidates).zip(&values)).fold(0, |mask, (index, &value)| {
            mask | RowMask::from(is_match(value)) << index
        })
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
        let read_rows = check_column(reader, field_index, rows, candidates, |fingerprint| {
            fingerprint >= SEVERAL_TERMS.into()
        });
        candidates &= !read_rows;
        matches = check_values(reader, field_index, rows, read_rows, |kind, value| {
            contains_any_term(kind, value, terms)
        });
    }
    candidates = check_column(reader, field_index, rows, candidates, |fingerprint| {
        terms.check_candidates(fingerprint as u16, |_| true)
    });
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
