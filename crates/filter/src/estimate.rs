//! Estimates match counts without reading posting lists.
//!
//! The count of a single term or range is exact, and operands are assumed to be independent.

use crate::document_match::{has_term, matches_predicate};
use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::IndexReader;
use crate::segment::*;
use crate::term_index::Term;
use roaring::RoaringBitmap;
use vecgraft_model::IndexDefinition;

/// An estimate reads at most this many segments, at about 1 µs for each term and segment.
const MAX_ESTIMATE_SEGMENT_COUNT: usize = 16;

/// The rows of a filter index that have changed since an earlier state.
pub trait ChangedRows {
    /// Includes every row whose update began before the call. It must not wait for a lock.
    fn list_changed_rows(&mut self) -> &RoaringBitmap;

    /// Returns the document that a listed row had in the earlier state, if it was a member.
    fn find_old_document(&self, row: u32) -> Option<impl DocumentFields>;
}

#[derive(Default)]
struct NoChanges(RoaringBitmap);

impl ChangedRows for NoChanges {
    fn list_changed_rows(&mut self) -> &RoaringBitmap {
        &self.0
    }

    fn find_old_document(&self, _row: u32) -> Option<impl DocumentFields> {
        None::<VectorOnlyDocument>
    }
}

/// A set of rows whose size in a segment is known.
#[derive(Clone, Copy)]
enum RowSet<'a> {
    Members,
    Term(usize, &'a Term),
    /// The matches of a `Numeric`, `Missing` or `VectorRange` predicate.
    Matches(&'a Predicate),
}

impl RowSet<'_> {
    /// Returns the size in the state before `changes`. Whatever part of its update a changed row has
    /// received, its share is subtracted under the lock, and that of its old document is added.
    fn count_rows(
        self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        changes: &mut impl ChangedRows,
    ) -> f64 {
        reader.check_cancellation();
        let Some(index) = reader.get_index() else {
            return 0.0;
        };
        let segment_rows = get_segment_rows(segment_index);
        let field_index = match self {
            Self::Members => index.get_member_field_index(),
            Self::Matches(&Predicate::Missing { field_index })
                if index.required_field_index == Some(field_index) =>
            {
                return 0.0;
            }
            Self::Term(field_index, _)
            | Self::Matches(
                &(Predicate::Numeric { field_index, .. } | Predicate::Missing { field_index }),
            ) => field_index,
            Self::Matches(Predicate::VectorRange { range_index }) => {
                return (reader.get_range_matches(*range_index))
                    .map_or(0.0, |rows| rows.range_cardinality(segment_rows) as f64);
            }
            Self::Matches(predicate) => unreachable!("{predicate:?} has no count of its own"),
        };
        let Some(segment) = index.segments.get(segment_index) else {
            return 0.0;
        };
        // This call does most of the work of the next, without the lock.
        changes.list_changed_rows();
        let field = segment.fields[field_index].read();
        let changed_rows = Vec::from_iter(changes.list_changed_rows().range(segment_rows));
        let stored_rows = changed_rows
            .iter()
            .filter(|&&row| self.is_stored(&field, row));
        let unchanged_count = self.count_stored_rows(&field) - stored_rows.count();
        drop(field);
        let old_documents = (changed_rows.into_iter())
            .filter_map(|row| changes.find_old_document(row))
            .filter(|document| self.would_store(&index.definition, document));
        let count = (unchanged_count + old_documents.count()) as f64;
        match self {
            Self::Matches(Predicate::Missing { .. }) => {
                Self::Members.count_rows(reader, segment_index, changes) - count
            }
            _ => count,
        }
    }

    /// For `Missing`, a field stores the rows that do not match.
    fn count_stored_rows(self, field: &FieldIndex) -> usize {
        match (self, field) {
            (Self::Term(_, term), _) => (field.get_terms().find_postings(term))
                .map_or(0, |postings| postings.get_document_count() as usize),
            (Self::Matches(Predicate::Numeric { keys, .. }), _) => {
                field.get_numbers().count_range(keys)
            }
            (_, FieldIndex::Numeric(numbers)) => numbers.count_range(&ALL_KEYS),
            (_, FieldIndex::Terms(_, rows) | FieldIndex::Rows(rows)) => rows.len() as usize,
            (_, FieldIndex::RequiredVector) => unreachable!("a required field stores no rows"),
        }
    }

    fn is_stored(self, field: &FieldIndex, row: u32) -> bool {
        match self {
            // The fingerprint of a row can be cleared before the last of its postings.
            Self::Term(_, term) => (field.get_terms().find_postings(term))
                .is_some_and(|postings| postings.contains_row(row)),
            Self::Matches(Predicate::Numeric { keys, .. }) => {
                (field.get_numbers()).is_in_range(row % SEGMENT_ROW_COUNT, keys)
            }
            _ => field.has_value(row),
        }
    }

    fn would_store(self, definition: &IndexDefinition, document: &impl DocumentFields) -> bool {
        match self {
            Self::Members => true,
            Self::Term(field_index, term) => has_term(definition, document, field_index, term),
            Self::Matches(predicate) => {
                matches_predicate(predicate, definition, document, &|_| false)
                    != matches!(predicate, Predicate::Missing { .. })
            }
        }
    }
}

/// Estimates the matches among `member_count` rows.
fn combine_counts<'a>(
    predicate: &'a Predicate,
    member_count: f64,
    count_rows: &mut impl FnMut(RowSet<'a>) -> f64,
) -> f64 {
    let mut get_fraction =
        |operand| combine_counts(operand, member_count, count_rows) / member_count.max(1.0);
    let count = match predicate {
        Predicate::And(operands) => {
            member_count * operands.iter().map(get_fraction).product::<f64>()
        }
        Predicate::Or(operands) => {
            let miss_fractions = operands.iter().map(|operand| 1.0 - get_fraction(operand));
            member_count * (1.0 - miss_fractions.product::<f64>())
        }
        Predicate::Not(operand) => member_count - combine_counts(operand, member_count, count_rows),
        Predicate::Term { field_index, term } => count_rows(RowSet::Term(*field_index, term)),
        Predicate::Phrase { field_index, words } => (words.iter())
            .map(|word| count_rows(RowSet::Term(*field_index, word)))
            .fold(member_count, f64::min),
        _ => count_rows(RowSet::Matches(predicate)),
    };
    count.clamp(0.0, member_count)
}

impl CompiledFilter {
    /// Estimates the number of members that match, from evenly spaced segments, the last among them.
    pub fn estimate_match_count(&self, reader: &mut impl IndexReader) -> f64 {
        let index_size = (reader.get_index()).map_or((0, 0), |index| {
            (index.get_segment_count(), index.get_document_count())
        });
        self.estimate_earlier_count(reader, index_size, &mut NoChanges::default())
    }

    /// Like `estimate_match_count` for the state before `changes`, which had the given counts.
    pub fn estimate_earlier_count(
        &self,
        reader: &mut impl IndexReader,
        (segment_count, document_count): (usize, u64),
        changes: &mut impl ChangedRows,
    ) -> f64 {
        let stride = segment_count.div_ceil(MAX_ESTIMATE_SEGMENT_COUNT).max(1);
        let (mut match_count, mut sampled_count) = (0.0, 0.0);
        for segment_index in (0..segment_count).rev().step_by(stride) {
            let mut count_rows = |set: RowSet| set.count_rows(reader, segment_index, changes);
            let member_count = count_rows(RowSet::Members);
            match_count += combine_counts(&self.root, member_count, &mut count_rows);
            sampled_count += member_count;
        }
        match_count * (document_count as f64 / sampled_count.max(1.0))
    }
}

/// Estimates for one segment.
#[derive(Clone, Copy)]
pub(crate) struct Estimator {
    segment_index: usize,
    member_count: f64,
}

impl Estimator {
    pub fn new(reader: &mut impl IndexReader, segment_index: usize) -> Self {
        Self {
            segment_index,
            member_count: RowSet::Members.count_rows(
                reader,
                segment_index,
                &mut NoChanges::default(),
            ),
        }
    }

    pub fn estimate_count(self, reader: &mut impl IndexReader, predicate: &Predicate) -> f64 {
        combine_counts(predicate, self.member_count, &mut |set| {
            set.count_rows(reader, self.segment_index, &mut NoChanges::default())
        })
    }
}
