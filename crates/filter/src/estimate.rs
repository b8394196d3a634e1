//! Estimates match counts without reading posting lists.
//!
//! The count of a single term or range is exact, and operands are assumed to be independent.

use crate::index::FilterIndex;
use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::{IndexReader, open_segment};
use crate::segment::{FieldIndex, Segment, get_segment_rows};
use crate::term_index::Term;
use smallvec::SmallVec;

/// An estimate reads at most this many segments, at about 1 µs for each term and segment.
const MAX_ESTIMATE_SEGMENT_COUNT: usize = 16;
/// It reads only three if at least this fraction of each matches, and the fractions differ by at most
/// this factor. A traversal is then the only plan, and needs only a rough bound.
const MIN_BROAD_FRACTION: f64 = 1.0 / 32.0;
const MAX_BROAD_SPREAD: f64 = 2.0;
/// The dependent cache misses on the way to the rows of a term or a range.
const LOOKUP_DEPTH: usize = 3;
/// Bounds the lookups of one prefetch, and so its hold of the lock.
const MAX_PREFETCHED_TERM_COUNT: usize = 16;

impl CompiledFilter {
    /// Estimates the number of members that match, from evenly spaced segments, the last among them.
    pub fn estimate_match_count(&self, reader: &mut impl IndexReader) -> f64 {
        let Some(index) = reader.get_index() else {
            return 0.0;
        };
        let (segment_count, document_count) =
            (index.get_segment_count(), index.get_document_count());
        let mut sample_segments = |indexes: &[usize]| {
            self.prefetch_segments(reader, indexes.iter().copied());
            let sample_segment = |&segment_index| {
                let estimator = Estimator::new(reader, segment_index);
                (
                    estimator.estimate_count(reader, &self.root),
                    estimator.member_count,
                )
            };
            SmallVec::<[_; MAX_ESTIMATE_SEGMENT_COUNT]>::from_iter(
                indexes.iter().map(sample_segment),
            )
        };
        let is_broad = |samples: &SmallVec<_>| {
            let fractions =
                (samples.iter()).map(|&(count, total): &(f64, f64)| count / total.max(1.0));
            let least = fractions.clone().fold(1.0, f64::min);
            least >= MIN_BROAD_FRACTION && fractions.fold(0.0, f64::max) <= MAX_BROAD_SPREAD * least
        };
        let samples = (segment_count > MAX_ESTIMATE_SEGMENT_COUNT / 2)
            .then(|| sample_segments(&[0, segment_count / 2, segment_count - 1]))
            .filter(is_broad)
            .unwrap_or_else(|| {
                let stride = segment_count.div_ceil(MAX_ESTIMATE_SEGMENT_COUNT).max(1);
                sample_segments(&Vec::from_iter((0..segment_count).rev().step_by(stride)))
            });
        let match_count: f64 = samples.iter().map(|sample| sample.0).sum();
        let sampled_count: f64 = samples.iter().map(|sample| sample.1).sum();
        match_count * (document_count as f64 / sampled_count.max(1.0))
    }

    /// Starts the lookups of the first terms and ranges in several segments, so that their cache
    /// misses overlap.
    pub fn prefetch_segments(
        &self,
        reader: &impl IndexReader,
        segment_indexes: impl Iterator<Item = usize> + Clone,
    ) {
        let segments = reader.get_index().map_or(&[][..], |index| &index.segments);
        let mut leaves = SmallVec::new();
        list_first_leaves(&self.root, &mut leaves);
        for (depth, leaf) in
            (0..LOOKUP_DEPTH).flat_map(|depth| leaves.iter().map(move |leaf| (depth, leaf)))
        {
            for segment in (segment_indexes.clone()).filter_map(|index| segments.get(index)) {
                match leaf {
                    Predicate::Term { field_index, term } => (segment.get_terms(*field_index))
                        .prefetch_term(term, segment.first_row, depth),
                    Predicate::Numeric { field_index, keys } => {
                        (segment.get_numbers(*field_index)).prefetch_range(keys, depth)
                    }
                    _ => {}
                }
            }
        }
    }
}

fn list_first_leaves<'a>(
    predicate: &'a Predicate,
    leaves: &mut SmallVec<[&'a Predicate; MAX_PREFETCHED_TERM_COUNT]>,
) {
    match predicate {
        _ if leaves.len() == MAX_PREFETCHED_TERM_COUNT => {}
        Predicate::And(operands) | Predicate::Or(operands) => {
            let operands = operands.iter().take(MAX_PREFETCHED_TERM_COUNT);
            operands.for_each(|operand| list_first_leaves(operand, leaves));
        }
        Predicate::Not(operand) => list_first_leaves(operand, leaves),
        leaf => leaves.push(leaf),
    }
}

impl FilterIndex {
    /// Returns about the fraction of the members that have several terms in a TAG or TEXT field, or
    /// more. A union checks each of its terms on those, and about one on the others.
    pub fn estimate_multivalued_fraction(&self, field_index: usize) -> f64 {
        let last_segment = self.segments[..self.get_segment_count()].last();
        last_segment.map_or(0.0, |segment| match segment.get_field(field_index) {
            FieldIndex::Terms(terms, present) => {
                let extra_count = terms.get_posting_count().saturating_sub(present.len());
                (extra_count as f64 / segment.members.len() as f64).min(1.0)
            }
            _ => 0.0,
        })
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
        let get_fraction = |operand| self.estimate_count(reader, operand) / member_count.max(1.0);
        let count = match predicate {
            Predicate::And(operands) => {
                member_count * operands.iter().map(get_fraction).product::<f64>()
            }
            // An operand without matches leaves the result unchanged to its last bit. A stem has more
            // of those on some nodes than on others.
            Predicate::Or(operands) => operands.iter().fold(0.0, |count, operand| {
                count + self.estimate_count(reader, operand) * (1.0 - count / member_count.max(1.0))
            }),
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
            Predicate::VectorRange { .. } | Predicate::RowSet { .. } => {
                let rows = get_segment_rows(self.segment_index);
                reader.yield_lock();
                (predicate.find_selected_rows(reader))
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
