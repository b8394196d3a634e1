//! Estimates match counts without reading posting lists.
//!
//! The count of a single term or range is exact, and operands are assumed to be independent.

use crate::document_match::{has_term, matches_predicate};
use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::IndexReader;
use crate::segment::{DocumentFields, FieldIndex, get_segment_index, get_segment_rows};
use crate::term_index::Term;
use std::convert::Infallible;
use vecgraft_model::IndexDefinition;

/// An estimate reads at most this many segments, at about 1 µs for each term and segment.
const MAX_ESTIMATE_SEGMENT_COUNT: usize = 16;
/// The counts that it reads in one hold of the lock.
const MAX_COUNTS_PER_LOCK: usize = 256;

/// A set of rows whose size in a segment is known.
#[derive(Clone, Copy)]
enum RowSet<'a> {
    Members,
    Term(usize, &'a Term),
    /// The matches of a `Numeric`, `Missing` or `VectorRange` predicate.
    Matches(&'a Predicate),
}

impl RowSet<'_> {
    fn count_rows(self, reader: &impl IndexReader, segment_index: usize) -> u64 {
        let segment = (reader.get_index()).and_then(|index| index.segments.get(segment_index));
        match (self, segment) {
            (Self::Matches(Predicate::VectorRange { range_index }), _) => {
                let rows = get_segment_rows(segment_index);
                (reader.get_range_matches(*range_index))
                    .map_or(0, |matches| matches.range_cardinality(rows))
            }
            (_, None) => 0,
            (Self::Members, Some(segment)) => segment.members.len(),
            (Self::Term(field_index, term), Some(segment)) => {
                let postings = segment.get_terms(field_index).find_postings(term);
                postings.map_or(0, |postings| postings.get_document_count())
            }
            (Self::Matches(Predicate::Numeric { field_index, keys }), Some(segment)) => {
                segment.get_numbers(*field_index).count_range(keys) as u64
            }
            (Self::Matches(Predicate::Missing { field_index }), Some(segment)) => {
                let member_count = segment.members.len();
                member_count.saturating_sub(match &segment.fields[*field_index] {
                    FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => present.len(),
                    FieldIndex::Numeric(numbers) => numbers.count_range(&ALL_KEYS) as u64,
                    FieldIndex::RequiredVector => member_count,
                })
            }
            (Self::Matches(predicate), _) => unreachable!("{predicate:?} has no count of its own"),
        }
    }
}

/// Estimates the matches among `member_count` rows. The calls of `count_rows` depend only on `predicate`.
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

/// The counts that an estimate has read in one hold of the lock.
pub struct CountCorrection<'a> {
    sets: &'a [RowSet<'a>],
    segment_indexes: &'a [usize],
    /// For each of `sets` in turn, one for each of `segment_indexes`.
    counts: &'a mut [i64],
}

impl CountCorrection<'_> {
    fn find_column(&self, row: u32) -> Option<usize> {
        (self.segment_indexes.iter()).position(|&index| index == get_segment_index(row))
    }

    /// Subtracts the postings that `row` has. Call it in the hold of the lock that read the counts.
    pub fn subtract_postings(&mut self, reader: &impl IndexReader, row: u32) {
        let segment =
            (reader.get_index()).and_then(|index| index.segments.get(get_segment_index(row)));
        let Some((segment, column)) = segment.zip(self.find_column(row)) else {
            return;
        };
        for (set, counts) in
            (self.sets.iter()).zip(self.counts.chunks_mut(self.segment_indexes.len()))
        {
            if let RowSet::Term(field_index, term) = *set
                && let Some(postings) = segment.get_terms(field_index).find_postings(term)
            {
                counts[column] -= i64::from(postings.contains_row(row));
            }
        }
    }

    /// Adds `change` to each count of the filter index that includes `document` at `row`, but to
    /// those of terms only with `includes_terms`.
    pub fn add_document(
        &mut self,
        definition: &IndexDefinition,
        row: u32,
        document: &impl DocumentFields,
        change: i64,
        includes_terms: bool,
    ) {
        let Some(column) = self.find_column(row) else {
            return;
        };
        for (set, counts) in
            (self.sets.iter()).zip(self.counts.chunks_mut(self.segment_indexes.len()))
        {
            let is_counted = match *set {
                RowSet::Members => true,
                RowSet::Term(field_index, term) => {
                    includes_terms && has_term(definition, document, field_index, term)
                }
                RowSet::Matches(predicate) => {
                    matches_predicate(predicate, definition, document, &|_| false)
                }
            };
            counts[column] += change * i64::from(is_counted);
        }
    }
}

impl CompiledFilter {
    /// Estimates the number of members that match, from evenly spaced segments, the last among them.
    pub fn estimate_match_count(&self, reader: &mut impl IndexReader) -> f64 {
        let index_size = (reader.get_index()).map_or((0, 0), |index| {
            (index.get_segment_count(), index.get_document_count())
        });
        let Ok(count) =
            self.estimate_corrected_count(reader, index_size, |_, _| Ok::<_, Infallible>(()));
        count
    }

    /// Like `estimate_match_count` for an earlier state of the index, which had the given counts.
    /// `correct_counts` is called in the same hold of the lock in which its counts were read.
    pub fn estimate_corrected_count<Reader: IndexReader, Error>(
        &self,
        reader: &mut Reader,
        (segment_count, document_count): (usize, u64),
        mut correct_counts: impl FnMut(&mut Reader, &mut CountCorrection) -> Result<(), Error>,
    ) -> Result<f64, Error> {
        let stride = segment_count.div_ceil(MAX_ESTIMATE_SEGMENT_COUNT).max(1);
        let segment_indexes = &Vec::from_iter((0..segment_count).rev().step_by(stride))[..];
        let (mut sets, mut counts) = (vec![RowSet::Members], Vec::new());
        let mut list_set = |set| {
            sets.push(set);
            0.0
        };
        reader.run_unlocked(|| _ = combine_counts(&self.root, 0.0, &mut list_set));
        for sets in sets.chunks(MAX_COUNTS_PER_LOCK / segment_indexes.len().max(1)) {
            reader.yield_lock();
            let start = counts.len();
            for set in sets {
                let count_rows = |&index: &usize| set.count_rows(reader, index) as i64;
                counts.extend(segment_indexes.iter().map(count_rows));
            }
            let counts = &mut counts[start..];
            correct_counts(
                reader,
                &mut CountCorrection {
                    sets,
                    segment_indexes,
                    counts,
                },
            )?;
        }
        let (mut match_count, mut sampled_count) = (0.0, 0.0);
        let mut sum_counts = || {
            for column in 0..segment_indexes.len() {
                let mut counts = counts[column..].iter().step_by(segment_indexes.len());
                let mut take_count = |_| counts.next().map_or(0.0, |&count| count.max(0) as f64);
                let member_count = take_count(RowSet::Members);
                match_count += combine_counts(&self.root, member_count, &mut take_count);
                sampled_count += member_count;
            }
        };
        match counts.len() > MAX_COUNTS_PER_LOCK {
            true => reader.run_unlocked(sum_counts),
            false => sum_counts(),
        }
        Ok(match_count * (document_count as f64 / sampled_count.max(1.0)))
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
        reader.yield_lock();
        Self {
            segment_index,
            member_count: RowSet::Members.count_rows(reader, segment_index) as f64,
        }
    }

    pub fn estimate_count(self, reader: &mut impl IndexReader, predicate: &Predicate) -> f64 {
        combine_counts(predicate, self.member_count, &mut |set| {
            reader.yield_lock();
            set.count_rows(reader, self.segment_index) as f64
        })
    }
}
