//! Estimates the match count of an index from the counts in some of its segments.
//!
//! Operands are assumed to be independent. Invariant: an estimate depends only on the rows and their
//! documents, so all nodes choose the same method at one position.

use crate::compiler::CompiledFilter;
use crate::counts::{ChangedRows, NoChanges, count_members, count_rows};
use crate::predicate::Predicate;
use crate::reader::IndexReader;
use crate::sketch::list_sketched_fields;
use smallvec::SmallVec;
use std::cmp::Reverse;

/// A condition is counted in the first of these numbers of segments at which the counts agree.
const SAMPLE_LENGTHS: [usize; 5] = [4, 16, 64, 256, 1024];
/// A list of terms or ranges is counted in fewer segments, so that it takes about this many lookups.
const MAX_LOOKUP_COUNT: usize = 2048;
/// Fewer matches do not show whether they are spread evenly.
const MIN_EVEN_MATCH_COUNT: f64 = 16.0;

/// Estimates the matches among `member_count` rows. `count_leaf` gets the predicates without operands.
pub(crate) fn combine_counts<'a>(
    predicate: &'a Predicate,
    member_count: f64,
    count_leaf: &mut impl FnMut(&'a Predicate) -> f64,
) -> f64 {
    let get_fraction =
        |operand| combine_counts(operand, member_count, count_leaf) / member_count.max(1.0);
    let count = match predicate {
        Predicate::And(_) | Predicate::Or(_) | Predicate::Not(_) => {
            member_count
                * combine_fractions(predicate, predicate.get_operands().iter().map(get_fraction))
        }
        Predicate::Phrase { .. } | Predicate::Value { .. } => member_count,
        _ => count_leaf(predicate),
    };
    count.clamp(0.0, member_count)
}

/// Returns the fraction of the members that match an `And`, `Or` or `Not`, from those of its operands.
fn combine_fractions(predicate: &Predicate, fractions: impl Iterator<Item = f64>) -> f64 {
    match predicate {
        Predicate::And(_) => fractions.product(),
        Predicate::Or(_) => 1.0 - fractions.map(|fraction| 1.0 - fraction).product::<f64>(),
        _ => 1.0 - fractions.product::<f64>(),
    }
}

/// Lists each segment once, so that each leading part of the list is spread evenly and has both ends.
fn spread_segments(segment_count: usize) -> impl Iterator<Item = usize> {
    let last_index = segment_count.checked_sub(1);
    let (other_count, length) = (last_index.unwrap_or(0), segment_count.next_power_of_two());
    // Bit reversal halves the gaps between the points. A point yields the index that begins in it.
    let others = (0..length).filter_map(move |number| {
        let point = number.reverse_bits().rotate_left(length.ilog2());
        let [index, next_index] =
            [point, point + 1].map(|own| (own * other_count).div_ceil(length));
        (index < next_index).then_some(index)
    });
    last_index.into_iter().chain(others)
}

/// Returns the sums of (match count, member count) pairs.
fn sum_counts(counts: &[(f64, f64)]) -> (f64, f64) {
    (counts.iter()).fold((0.0, 0.0), |sums, own| (sums.0 + own.0, sums.1 + own.1))
}

/// Returns whether each segment has its share of the matches, within a half and the sampling noise.
fn is_spread_evenly(counts: &[(f64, f64)]) -> bool {
    let (match_count, member_count) = sum_counts(counts);
    match_count >= MIN_EVEN_MATCH_COUNT
        && counts.iter().all(|&(actual_count, own_member_count)| {
            let expected_count = match_count * own_member_count / member_count;
            (actual_count - expected_count).abs()
                <= expected_count / 2.0 + 3.0 * expected_count.sqrt()
        })
}

/// Numbers of members.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CountEstimates {
    pub match_count: f64,
    /// Those that a selection of all matches reads from postings and buckets.
    pub listed_count: f64,
    /// Those that the sketches cannot reject, if no row has several tags.
    pub sketch_match_count: f64,
}

impl CountEstimates {
    /// Like `combine_counts`.
    fn from_leaves(
        predicate: &Predicate,
        member_count: f64,
        sketched_fields: &[usize],
        count_leaf: &mut impl FnMut(&Predicate) -> f64,
    ) -> Self {
        /// A conjunction checks its rows instead of listing an operand with this many times as many.
        const MAX_LISTED_RATIO: f64 = 8.0;
        let estimate =
            |operand| Self::from_leaves(operand, member_count, sketched_fields, count_leaf);
        let operands = Vec::from_iter(predicate.get_operands().iter().map(estimate));
        let combine_operands = |get_count: fn(&Self) -> f64| {
            let fractions = operands
                .iter()
                .map(|own| get_count(own) / member_count.max(1.0));
            member_count * combine_fractions(predicate, fractions)
        };
        let listed_counts = operands.iter().map(|own| own.listed_count);
        let (match_count, listed_count) = match predicate {
            Predicate::And(_) => {
                let max_count =
                    MAX_LISTED_RATIO * listed_counts.clone().fold(member_count, f64::min);
                (
                    combine_operands(|own| own.match_count),
                    listed_counts.map(|count| count.min(max_count)).sum(),
                )
            }
            Predicate::Or(_) | Predicate::Not(_) => {
                (combine_operands(|own| own.match_count), listed_counts.sum())
            }
            Predicate::Phrase { .. } | Predicate::Value { .. } => (member_count, member_count),
            _ => [count_leaf(predicate).min(member_count); 2].into(),
        };
        let sketch_match_count = match (predicate, predicate.get_operands()) {
            (Predicate::And(_) | Predicate::Or(_), _) => {
                combine_operands(|own| own.sketch_match_count)
            }
            (Predicate::Not(_), &[Predicate::Numeric { field_index, .. }])
            | (
                &(Predicate::Numeric { field_index, .. }
                | Predicate::Terms { field_index, .. }
                | Predicate::Missing { field_index }),
                _,
            ) if sketched_fields.contains(&field_index) => match_count,
            _ => member_count,
        };
        Self {
            match_count,
            listed_count: listed_count.max(match_count),
            sketch_match_count,
        }
    }
}

impl CompiledFilter {
    /// Estimates the number of members that match.
    pub fn estimate_match_count(&self, reader: &mut impl IndexReader) -> f64 {
        self.estimate_counts(reader).match_count
    }

    pub fn estimate_counts(&self, reader: &mut impl IndexReader) -> CountEstimates {
        let index_size = (reader.get_index()).map_or((0, 0), |index| {
            (index.get_segment_count(), index.get_document_count())
        });
        self.estimate_earlier_counts(reader, index_size, &mut NoChanges::default())
    }

    /// Like `estimate_counts` for the state before `changes`, which had the given counts.
    pub fn estimate_earlier_counts(
        &self,
        reader: &mut impl IndexReader,
        (segment_count, document_count): (usize, u64),
        changes: &mut impl ChangedRows,
    ) -> CountEstimates {
        let fields = (reader.get_index().into_iter())
            .flat_map(|index| list_sketched_fields(&index.definition));
        let sketched_fields = SmallVec::<[usize; 16]>::from_iter(fields);
        let mut segment_indexes = spread_segments(segment_count);
        // The index and the member count of each sampled segment. None is empty.
        let mut sample = SmallVec::<[(usize, u64); 16]>::new();
        CountEstimates::from_leaves(
            &self.root,
            document_count as f64,
            &sketched_fields,
            &mut |leaf| {
                let max_length = (MAX_LOOKUP_COUNT / leaf.count_lookups().max(1)).max(1);
                let mut counts = SmallVec::<[(f64, f64); 16]>::new();
                for length in SAMPLE_LENGTHS {
                    let known_count = sample.len();
                    let segments = (segment_indexes.by_ref())
                        .map(|index| (index, count_members(reader, index, changes)))
                        .filter(|&(_, member_count)| member_count > 0);
                    sample.extend(segments.take(length.saturating_sub(known_count)));
                    sample[known_count..].sort_by_key(|&(_, member_count)| Reverse(member_count));
                    for &(index, member_count) in
                        &sample[counts.len()..sample.len().min(length).min(max_length)]
                    {
                        let match_count = count_rows(leaf, reader, index, changes);
                        counts.push((match_count as f64, member_count as f64));
                    }
                    if counts.len() < length || is_spread_evenly(&counts) {
                        break;
                    }
                }
                let (match_count, member_count) = sum_counts(&counts);
                match_count * (document_count as f64 / member_count.max(1.0))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_each_segment_once_and_spread_the_first() {
        for segment_count in 0..200 {
            let mut indexes = Vec::from_iter(spread_segments(segment_count));
            indexes.sort_unstable();
            assert!(indexes.into_iter().eq(0..segment_count));
        }
        assert!(spread_segments(81).take(5).eq([80, 0, 40, 20, 60]));
    }
}
