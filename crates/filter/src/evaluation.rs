//! Evaluates a predicate on one segment: for one document, for all of them, or as an estimate.
//!
//! Invariant: `select_matches` returns exactly the members for which `matches_document` is true.

use crate::document_match::contains_phrase;
use crate::numeric_index::LEAST_KEY;
use crate::predicate::Predicate;
use crate::segment::{FieldIndex, SEGMENT_DOCUMENT_COUNT, Segment, get_column_node};
use crate::term_index::{Postings, Term};
use roaring::{MultiOps, RoaringBitmap};
use smallvec::SmallVec;
use std::borrow::Cow;
use vecgraft_model::NodeId;

/// Checking one document costs about as much as selecting this many from an index.
const CHECK_COST_RATIO: f64 = 8.0;

/// What an evaluation needs beyond the index, for the shard that the index covers.
pub trait DocumentSource {
    /// Returns the value of a member's TEXT field, to verify the word order of a phrase.
    fn get_value(&self, local_index: u32, field_index: usize) -> Option<&[u8]>;

    /// Returns the node of a member's vector field. Called only if the schema has no other type.
    fn get_node_id(&self, local_index: u32, field_index: usize) -> Option<NodeId>;

    /// Returns the local indexes that match a `VECTOR_RANGE` term, or `None` if there are none.
    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap>;
}

pub(crate) struct Evaluator<'a, Source> {
    pub segment: &'a Segment,
    pub source: &'a Source,
}

impl<'a, Source: DocumentSource> Evaluator<'a, Source> {
    /// `local_index` must be a member.
    pub fn matches_document(&self, predicate: &Predicate, local_index: u32) -> bool {
        let matches = |operand| self.matches_document(operand, local_index);
        let offset = local_index % SEGMENT_DOCUMENT_COUNT;
        match predicate {
            Predicate::And(operands) => operands.iter().all(matches),
            Predicate::Or(operands) => operands.iter().any(matches),
            Predicate::Not(operand) => !matches(operand),
            Predicate::Term { field_index, term } => self.has_term(*field_index, term, local_index),
            Predicate::Phrase { field_index, words } => {
                words
                    .iter()
                    .all(|word| self.has_term(*field_index, word, local_index))
                    && self.has_phrase(*field_index, words, local_index)
            }
            Predicate::Numeric { field_index, keys } => self
                .segment
                .get_numbers(*field_index)
                .is_in_range(offset, keys),
            Predicate::Missing { field_index } => match self.segment.fields.get(*field_index) {
                Some(FieldIndex::Terms(_, present)) => !present.contains(local_index),
                Some(FieldIndex::Numeric(numbers)) => numbers.get_key(offset).is_none(),
                Some(FieldIndex::Nodes(_)) | None => {
                    self.get_node_id(local_index, *field_index).is_none()
                }
            },
            Predicate::VectorRange { range_index } => self
                .source
                .get_range_matches(*range_index)
                .is_some_and(|matches| matches.contains(local_index)),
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
                matches.retain(|local_index| self.has_phrase(*field_index, words, local_index));
                Cow::Owned(matches)
            }
            Predicate::Numeric { field_index, keys } => Cow::Owned(
                self.segment
                    .get_numbers(*field_index)
                    .select_range(keys, self.segment.first_local_index),
            ),
            Predicate::Missing { field_index } => {
                Cow::Owned(match self.segment.fields.get(*field_index) {
                    Some(FieldIndex::Terms(_, present)) => members - present,
                    _ => {
                        let mut matches = members.clone();
                        matches.retain(|local_index| self.matches_document(predicate, local_index));
                        matches
                    }
                })
            }
            Predicate::VectorRange { range_index } => {
                let matches = self.source.get_range_matches(*range_index);
                Cow::Owned(matches.map_or_else(RoaringBitmap::new, |matches| matches & members))
            }
        }
    }

    /// Appends the offsets of the matches in the segment, in no particular order. A bitmap would
    /// cost a range or a union more than the rest of a scan.
    pub fn append_offsets(&self, predicate: &Predicate, offsets: &mut Vec<u32>) {
        let first_index = offsets.len();
        match predicate {
            Predicate::Numeric { field_index, keys } => {
                self.segment
                    .get_numbers(*field_index)
                    .append_offsets(keys, offsets);
            }
            Predicate::Or(operands) => {
                // On the stack, 64 nested calls would need over 2 MiB for this.
                let last_offset = self.segment.members.max().unwrap_or(0) % SEGMENT_DOCUMENT_COUNT;
                let mut bits = vec![0_u8; last_offset as usize / 8 + 1];
                let mut operand_offsets = Vec::new();
                for operand in operands {
                    self.append_offsets(operand, &mut operand_offsets);
                    offsets.extend(operand_offsets.drain(..).filter(|&offset| {
                        let (byte, mask) = (&mut bits[offset as usize / 8], 1 << (offset % 8));
                        std::mem::replace(byte, *byte | mask) & mask == 0
                    }));
                }
            }
            _ => {
                let matches = self.select_matches(predicate);
                offsets.resize(first_index + matches.len() as usize, 0);
                let new_offsets = matches.iter().next_many(&mut offsets[first_index..]);
                (new_offsets.iter_mut()).for_each(|offset| *offset %= SEGMENT_DOCUMENT_COUNT);
            }
        }
    }

    /// Appends the offsets of the members that match the rarest alternatives of each OR in
    /// `predicate`. They may repeat, and need not match `predicate`.
    pub fn append_rare_alternatives(
        &self,
        predicate: &Predicate,
        max_count: f64,
        offsets: &mut Vec<u32>,
    ) {
        let (Predicate::And(operands) | Predicate::Or(operands)) = predicate else {
            return;
        };
        for operand in operands {
            self.append_rare_alternatives(operand, max_count, offsets);
        }
        if matches!(predicate, Predicate::Or(_)) {
            let mut remaining_count = max_count;
            for (estimated_count, operand) in self.rank_operands(operands) {
                remaining_count -= estimated_count;
                if remaining_count >= 0.0 {
                    self.append_offsets(operand, offsets);
                }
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
                    .retain(|local_index| self.matches_document(operand, local_index));
            } else if !matches.is_empty() {
                matches = Cow::Owned(&*matches & &*self.select_matches(operand));
            }
        }
        matches
    }

    /// Assumes that operands are independent.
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
                self.segment.get_numbers(*field_index).estimate_count(keys)
            }
            Predicate::Missing { field_index } => match self.segment.fields.get(*field_index) {
                Some(FieldIndex::Terms(_, present)) => member_count - present.len() as f64,
                Some(FieldIndex::Numeric(numbers)) => {
                    member_count - numbers.estimate_count(&(LEAST_KEY..=u64::MAX))
                }
                // Documents rarely lack their vector.
                Some(FieldIndex::Nodes(_)) | None => 0.0,
            },
            Predicate::VectorRange { range_index } => {
                let first = self.segment.first_local_index;
                let matches = self.source.get_range_matches(*range_index);
                matches.map_or(0, |matches| {
                    matches.range_cardinality(first..=first + (SEGMENT_DOCUMENT_COUNT - 1))
                }) as f64
            }
        };
        count.clamp(0.0, member_count)
    }

    fn get_node_id(&self, local_index: u32, field_index: usize) -> Option<NodeId> {
        match self.segment.fields.get(field_index) {
            Some(FieldIndex::Nodes(nodes)) => get_column_node(nodes, local_index),
            _ => self.source.get_node_id(local_index, field_index),
        }
    }

    fn select_term(&self, field_index: usize, term: &Term) -> Cow<'a, RoaringBitmap> {
        self.segment
            .get_terms(field_index)
            .find_postings(term)
            .map(Postings::to_bitmap)
            .unwrap_or_default()
    }

    #[inline]
    fn has_term(&self, field_index: usize, term: &Term, local_index: u32) -> bool {
        self.segment
            .get_terms(field_index)
            .has_term(term, local_index)
    }

    fn has_phrase(&self, field_index: usize, phrase: &[Term], local_index: u32) -> bool {
        let value = self
            .source
            .get_value(local_index, field_index)
            .unwrap_or_default();
        contains_phrase(value, phrase)
    }
}
