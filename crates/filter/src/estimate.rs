//! Estimates match counts without reading posting lists.
//!
//! The count of a single term or range is exact, and operands are assumed to be independent.

use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::{IndexReader, open_segment};
use crate::segment::{FieldIndex, Segment, get_segment_rows};
use crate::term_index::Term;

/// An estimate reads at most this many segments, at about 1 µs for each term and segment.
const MAX_ESTIMATE_SEGMENT_COUNT: usize = 16;

impl CompiledFilter {
    /// Estimates the number of members that match, from evenly spaced segments, the last among them.
    pub fn estimate_match_count(&self, reader: &mut impl IndexReader) -> f64 {
        let Some(index) = reader.get_index() else {
            return 0.0;
        };
        let (segment_count, document_count) =
            (index.get_segment_count(), index.get_document_count());
        let stride = segment_count.div_ceil(MAX_ESTIMATE_SEGMENT_COUNT).max(1);
        let (mut match_count, mut sampled_count) = (0.0, 0.0);
        for segment_index in (0..segment_count).rev().step_by(stride) {
            let estimator = Estimator::new(reader, segment_index);
            match_count += estimator.estimate_count(reader, &self.root);
            sampled_count += estimator.member_count;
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
        let member_count =
            open_segment(reader, segment_index).map_or(0, |segment| segment.members.len());
        Self {
            segment_index,
            member_count: member_count as f64,
        }
    }

    pub fn estimate_count(self, reader: &mut impl IndexReader, predicate: &Predicate) -> f64 {
        let member_count = self.member_count;
        let mut get_fraction =
            |operand| self.estimate_count(reader, operand) / member_count.max(1.0);
        let count = match predicate {
            Predicate::And(operands) => {
                member_count * operands.iter().map(get_fraction).product::<f64>()
            }
            Predicate::Or(operands) => {
                let miss_fractions = operands.iter().map(|operand| 1.0 - get_fraction(operand));
                member_count * (1.0 - miss_fractions.product::<f64>())
            }
            Predicate::Not(operand) => member_count - self.estimate_count(reader, operand),
            Predicate::Term { field_index, term } => self.count_term(reader, *field_index, term),
            Predicate::Phrase { field_index, words } => (words.iter())
                .map(|word| self.count_term(reader, *field_index, word))
                .fold(member_count, f64::min),
            Predicate::Numeric { field_index, keys } => self.count_rows(reader, |segment| {
                segment.get_numbers(*field_index).count_range(keys) as u64
            }),
            Predicate::Missing { field_index } => {
                member_count
                    - self.count_rows(reader, |segment| match &segment.fields[*field_index] {
                        FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => {
                            present.len()
                        }
                        FieldIndex::Numeric(numbers) => numbers.count_range(&ALL_KEYS) as u64,
                        FieldIndex::RequiredVector => segment.members.len(),
                    })
            }
            Predicate::VectorRange { range_index } => {
                let rows = get_segment_rows(self.segment_index);
                reader.yield_lock();
                (reader.get_range_matches(*range_index))
                    .map_or(0, |matches| matches.range_cardinality(rows)) as f64
            }
        };
        count.clamp(0.0, member_count)
    }

    fn count_term(self, reader: &mut impl IndexReader, field_index: usize, term: &Term) -> f64 {
        self.count_rows(reader, |segment| {
            let postings = segment.get_terms(field_index).find_postings(term);
            postings.map_or(0, |postings| postings.get_document_count())
        })
    }

    fn count_rows(self, reader: &mut impl IndexReader, count: impl FnOnce(&Segment) -> u64) -> f64 {
        open_segment(reader, self.segment_index).map_or(0, count) as f64
    }
}
