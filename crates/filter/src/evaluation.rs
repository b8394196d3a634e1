//! Evaluates a predicate on one segment: for one document, for all of them, or as an estimate.
//!
//! Invariant: `select_matches` returns exactly the members for which `matches_row` is true.

use crate::document_match::contains_phrase;
use crate::numeric_index::ALL_KEYS;
use crate::predicate::Predicate;
use crate::segment::{FieldIndex, SEGMENT_ROW_COUNT, Segment, sort_offsets};
use crate::term_index::{Postings, Term};
use roaring::{MultiOps, RoaringBitmap};
use smallvec::SmallVec;
use std::borrow::Cow;

/// Checking one document costs about as much as selecting this many from an index.
const CHECK_COST_RATIO: f64 = 8.0;

/// What an evaluation needs beyond the index, for the rows that it covers.
pub trait DocumentSource {
    /// Returns the value of a member's TEXT field, to verify the word order of a phrase.
    fn get_value(&self, row: u32, field_index: usize) -> Option<&[u8]>;

    /// Returns the rows that match a `VECTOR_RANGE` term, or `None` if there are none.
    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap>;
}

pub(crate) struct Evaluator<'a, Source> {
    pub segment: &'a Segment,
    pub source: &'a Source,
}

impl<'a, Source: DocumentSource> Evaluator<'a, Source> {
    /// The result for a row that is not a member is unspecified.
    pub fn matches_row(&self, predicate: &Predicate, row: u32) -> bool {
        let matches = |operand| self.matches_row(operand, row);
        let offset = row % SEGMENT_ROW_COUNT;
        match predicate {
            Predicate::And(operands) => operands.iter().all(matches),
            Predicate::Or(operands) => operands.iter().any(matches),
            Predicate::Not(operand) => !matches(operand),
            Predicate::Term { field_index, term } => self.has_term(*field_index, term, row),
            Predicate::Phrase { field_index, words } => {
                words
                    .iter()
                    .all(|word| self.has_term(*field_index, word, row))
                    && self.has_phrase(*field_index, words, row)
            }
            Predicate::Numeric { field_index, keys } => self
                .segment
                .get_numbers(*field_index)
                .is_in_range(offset, keys),
            Predicate::Missing { field_index } => match &self.segment.fields[*field_index] {
                FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => {
                    !present.contains(row)
                }
                FieldIndex::Numeric(numbers) => numbers.get_key(offset).is_none(),
                FieldIndex::RequiredVector => false,
            },
            Predicate::VectorRange { range_index } => self
                .source
                .get_range_matches(*range_index)
                .is_some_and(|matches| matches.contains(row)),
        }
    }

    pub fn select_matches(&self, predicate: &Predicate) -> Cow<'a, RoaringBitmap> {
        let members = &self.segment.members;
        match predicate {
            Predicate::And(operands) => self.select_conjunction(operands),
            Predicate::Or(operands) => {
                let bitmaps: Vec<_> = operands
                    .iter()
                    .map(|operand| self.select_matches(operand))
                    .collect();
                Cow::Owned(bitmaps.iter().map(AsRef::as_ref).union())
            }
            Predicate::Not(operand) => Cow::Owned(members - &*self.select_matches(operand)),
            Predicate::Term { field_index, term } => self.select_term(*field_index, term),
            Predicate::Phrase { field_index, words } => {
                let bitmaps: Vec<_> = words
                    .iter()
                    .map(|word| self.select_term(*field_index, word))
                    .collect();
                let mut matches = bitmaps.iter().map(AsRef::as_ref).intersection();
                matches.retain(|row| self.has_phrase(*field_index, words, row));
                Cow::Owned(matches)
            }
            Predicate::Numeric { field_index, keys } => Cow::Owned(
                self.segment
                    .get_numbers(*field_index)
                    .select_range(keys, self.segment.first_row),
            ),
            Predicate::Missing { field_index } => {
                Cow::Owned(match &self.segment.fields[*field_index] {
                    FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => {
                        members - present
                    }
                    FieldIndex::Numeric(numbers) => {
                        members - numbers.select_range(&ALL_KEYS, self.segment.first_row)
                    }
                    FieldIndex::RequiredVector => RoaringBitmap::new(),
                })
            }
            Predicate::VectorRange { range_index } => {
                let matches = self.source.get_range_matches(*range_index);
                Cow::Owned(matches.map_or_else(RoaringBitmap::new, |matches| matches & members))
            }
        }
    }

    /// Returns the offsets of the matches in the segment, in ascending order.
    pub fn list_offsets(&self, predicate: &Predicate) -> Vec<u32> {
        let mut offsets = Vec::new();
        self.append_offsets(predicate, &mut offsets);
        if matches!(predicate, Predicate::Numeric { .. } | Predicate::Or(_)) {
            sort_offsets(&mut offsets);
        }
        offsets
    }

    /// Appends the offsets of the matches in the segment. Those of a range or a union come in no
    /// particular order and may repeat, because their bitmap would cost more than the rest of a scan.
    fn append_offsets(&self, predicate: &Predicate, offsets: &mut Vec<u32>) {
        if offsets.len() > 2 * SEGMENT_ROW_COUNT as usize {
            sort_offsets(offsets);
        }
        let first_index = offsets.len();
        match predicate {
            Predicate::Numeric { field_index, keys } => {
                self.segment
                    .get_numbers(*field_index)
                    .append_offsets(keys, offsets);
            }
            Predicate::Or(operands) => {
                (operands.iter()).for_each(|operand| self.append_offsets(operand, offsets));
            }
            _ => {
                let matches = self.select_matches(predicate);
                offsets.resize(first_index + matches.len() as usize, 0);
                let new_offsets = matches.iter().next_many(&mut offsets[first_index..]);
                (new_offsets.iter_mut()).for_each(|offset| *offset %= SEGMENT_ROW_COUNT);
            }
        }
    }

    /// Returns the operands with their estimated counts, most selective first.
    fn rank_operands<'p>(&self, operands: &'p [Predicate]) -> SmallVec<[(f64, &'p Predicate); 8]> {
        let mut ranked: SmallVec<[_; 8]> = operands
            .iter()
            .map(|operand| (self.estimate_count(operand), operand))
            .collect();
        ranked.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        ranked
    }

    /// Starts from the most selective operand. Each further one is intersected as a bitmap, or
    /// checked per document if few documents are left.
    fn select_conjunction(&self, operands: &[Predicate]) -> Cow<'a, RoaringBitmap> {
        let ranked = self.rank_operands(operands);
        let Some(((_, first), rest)) = ranked.split_first() else {
            return Cow::Borrowed(&self.segment.members);
        };
        let mut matches = self.select_matches(first);
        for &(estimated_count, operand) in rest {
            let is_stored_bitmap = matches!(operand, Predicate::Term { .. });
            if !is_stored_bitmap && matches.len() as f64 * CHECK_COST_RATIO <= estimated_count {
                matches
                    .to_mut()
                    .retain(|row| self.matches_row(operand, row));
            } else if !matches.is_empty() {
                matches = Cow::Owned(&*matches & &*self.select_matches(operand));
            }
        }
        matches
    }

    /// Is exact for a single term or range, and assumes that operands are independent.
    pub fn estimate_count(&self, predicate: &Predicate) -> f64 {
        let member_count = self.segment.members.len() as f64;
        let get_fraction = |operand| self.estimate_count(operand) / member_count.max(1.0);
        let count_term = |field_index: &usize, term| {
            self.segment
                .get_terms(*field_index)
                .find_postings(term)
                .map_or(0, Postings::get_document_count) as f64
        };
        let count = match predicate {
            Predicate::And(operands) => {
                member_count * operands.iter().map(get_fraction).product::<f64>()
            }
            Predicate::Or(operands) => {
                let miss_fractions = operands.iter().map(|operand| 1.0 - get_fraction(operand));
                member_count * (1.0 - miss_fractions.product::<f64>())
            }
            Predicate::Not(operand) => member_count - self.estimate_count(operand),
            Predicate::Term { field_index, term } => count_term(field_index, term),
            Predicate::Phrase { field_index, words } => words
                .iter()
                .map(|word| count_term(field_index, word))
                .fold(member_count, f64::min),
            Predicate::Numeric { field_index, keys } => {
                self.segment.get_numbers(*field_index).count_range(keys) as f64
            }
            Predicate::Missing { field_index } => match &self.segment.fields[*field_index] {
                FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => {
                    member_count - present.len() as f64
                }
                FieldIndex::Numeric(numbers) => {
                    member_count - numbers.count_range(&ALL_KEYS) as f64
                }
                FieldIndex::RequiredVector => 0.0,
            },
            Predicate::VectorRange { range_index } => {
                let first = self.segment.first_row;
                let matches = self.source.get_range_matches(*range_index);
                matches.map_or(0, |matches| {
                    matches.range_cardinality(first..=first + (SEGMENT_ROW_COUNT - 1))
                }) as f64
            }
        };
        count.clamp(0.0, member_count)
    }

    fn select_term(&self, field_index: usize, term: &Term) -> Cow<'a, RoaringBitmap> {
        self.segment
            .get_terms(field_index)
            .find_postings(term)
            .map(Postings::to_bitmap)
            .unwrap_or_default()
    }

    #[inline]
    fn has_term(&self, field_index: usize, term: &Term, row: u32) -> bool {
        self.segment.get_terms(field_index).has_term(term, row)
    }

    fn has_phrase(&self, field_index: usize, phrase: &[Term], row: u32) -> bool {
        let value = self.source.get_value(row, field_index).unwrap_or_default();
        contains_phrase(value, phrase)
    }
}
