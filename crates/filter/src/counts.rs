//! Counts the matches in one segment without listing them, for an earlier state of the index.

use crate::compiler::CompiledFilter;
use crate::document_match::matches_predicate;
use crate::predicate::Predicate;
use crate::reader::{IndexReader, find_listed_rows};
use crate::segment::*;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_rows};
use roaring::RoaringBitmap;
use vecgraft_model::IndexDefinition;

/// The rows of a filter index that have changed since an earlier state.
pub trait ChangedRows {
    /// Includes every row whose update began before the call. It must not wait for a lock.
    fn list_changed_rows(&mut self) -> &RoaringBitmap;

    /// Returns the document that a listed row had in the earlier state, if it was a member.
    fn find_old_document(&self, row: u32) -> Option<impl DocumentFields>;
}

/// Stands for the current state.
#[derive(Default)]
pub struct NoChanges(RoaringBitmap);

impl ChangedRows for NoChanges {
    fn list_changed_rows(&mut self) -> &RoaringBitmap {
        &self.0
    }

    fn find_old_document(&self, _row: u32) -> Option<impl DocumentFields> {
        None::<VectorOnlyDocument>
    }
}

impl CompiledFilter {
    /// Returns the exact match count of one segment in the state before `changes`, in about 1 µs.
    /// Returns `None` if that needs the matches themselves.
    pub fn count_matches(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        changes: &mut impl ChangedRows,
    ) -> Option<u64> {
        let (predicate, is_negated) = match &self.root {
            Predicate::Not(operand) => (&**operand, true),
            predicate => (predicate, false),
        };
        let is_exact = match predicate {
            Predicate::And(operands) => operands.is_empty(),
            Predicate::Terms { terms, .. } => terms.get_terms().len() == 1,
            Predicate::Numeric { .. } | Predicate::Missing { .. } => true,
            _ => false,
        };
        let count = is_exact.then(|| count_rows(predicate, reader, segment_index, changes))?;
        Some(match is_negated {
            true => count_members(reader, segment_index, changes).saturating_sub(count),
            false => count,
        })
    }
}

pub(crate) fn count_members(
    reader: &mut impl IndexReader,
    segment_index: usize,
    changes: &mut impl ChangedRows,
) -> u64 {
    count_rows(&Predicate::And(Vec::new()), reader, segment_index, changes)
}

/// Counts the matches of a predicate without operands in the state before `changes`. A row counts once
/// for each term of a list that it has, and every member counts for a `Phrase`.
///
/// Whatever part of its update a changed row has received, its share is subtracted under the lock, and
/// that of its old document is added.
pub(crate) fn count_rows(
    predicate: &Predicate,
    reader: &mut impl IndexReader,
    segment_index: usize,
    changes: &mut impl ChangedRows,
) -> u64 {
    reader.check_cancellation();
    let Some(index) = reader.get_index() else {
        return 0;
    };
    let segment_rows = get_segment_rows(segment_index);
    let field_index = match *predicate {
        Predicate::Missing { field_index } if index.required_field_index == Some(field_index) => {
            return 0;
        }
        Predicate::Terms { field_index, .. }
        | Predicate::Numeric { field_index, .. }
        | Predicate::Missing { field_index } => field_index,
        Predicate::VectorRange { .. } | Predicate::Keys(_) => {
            return find_listed_rows(reader, predicate)
                .map_or(0, |rows| rows.range_cardinality(segment_rows));
        }
        _ => index.get_member_field_index(),
    };
    let Some(segment) = index.segments.get(segment_index) else {
        return 0;
    };
    // This call does most of the work of the next, without the lock.
    changes.list_changed_rows();
    let field = segment.fields[field_index].read();
    let changed_rows = Vec::from_iter(changes.list_changed_rows().range(segment_rows));
    let unchanged_count = count_unchanged_entries(predicate, &field, &changed_rows);
    drop(field);
    let old_counts = (changed_rows.into_iter())
        .filter_map(|row| changes.find_old_document(row))
        .map(|document| count_document_entries(predicate, &index.definition, &document));
    let count = (unchanged_count + old_counts.sum::<usize>()) as u64;
    match predicate {
        Predicate::Missing { .. } => {
            count_members(reader, segment_index, changes).saturating_sub(count)
        }
        _ => count,
    }
}

/// For `Missing`, a field stores the rows that do not match.
fn count_unchanged_entries(
    predicate: &Predicate,
    field: &FieldIndex,
    changed_rows: &[u32],
) -> usize {
    let count_changed = |is_stored: &dyn Fn(u32) -> bool| {
        changed_rows.iter().filter(|&&row| is_stored(row)).count()
    };
    match predicate {
        Predicate::Terms { terms, .. } => {
            let mut count = 0;
            (field.get_terms()).visit_postings(terms.get_terms(), |postings| {
                count += postings.get_document_count() as usize
                    - postings.count_common_rows(changed_rows);
            });
            count
        }
        Predicate::Numeric { keys, .. } => {
            let numbers = field.get_numbers();
            let counts = (keys.get_ranges().iter()).map(|range| numbers.count_range(range));
            let is_stored = |row| {
                (numbers.get_key(row % SEGMENT_ROW_COUNT)).is_some_and(|key| keys.contains_key(key))
            };
            counts.sum::<usize>() - count_changed(&is_stored)
        }
        _ => (field.get_present_rows()).map_or(0, |rows| {
            rows.len() as usize - count_changed(&|row| rows.contains(row))
        }),
    }
}

fn count_document_entries(
    predicate: &Predicate,
    definition: &IndexDefinition,
    document: &impl DocumentFields,
) -> usize {
    let is_match = || matches_predicate(predicate, definition, document, &|_| false);
    match predicate {
        Predicate::Terms { field_index, terms } => {
            let (field, mut indexes) = (&definition.fields[*field_index], RoaringBitmap::new());
            let value = document.get_value(&field.identifier).unwrap_or_default();
            visit_terms(&field.kind, value, |term| {
                indexes.extend(terms.find_index(term).map(|index| index as u32));
            });
            indexes.len() as usize
        }
        Predicate::Numeric { .. } => is_match().into(),
        Predicate::Missing { .. } => (!is_match()).into(),
        _ => 1,
    }
}
