//! Selects the rows of a segment that can reach a score, and reads few other postings.
//!
//! This is MaxScore over the levels of `frequencies`. Some lists are *skipped*: a row that is in no
//! other list, and not among the short values, is bounded by the frequencies that the skipped lists can
//! give it. So once the best hits repeat a word or are short, a frequent word's postings are not read.

use super::Scorer;
use crate::frequencies::{LEVEL_COUNT, MAX_LISTED_LENGTH};
use crate::postings::Postings;
use crate::reader::{IndexReader, open_segment};
use crate::repeat_counts::list_level_offsets;
use crate::rows::RowUnion;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::cmp::Reverse;

/// Only this many of the longest lists are tried for skipping, because each try adds up all terms.
const MAX_SKIPPED_LIST_COUNT: usize = 64;
/// The words that are looked up in one hold of a lock.
const SOURCE_GROUP_SIZE: usize = 32;
/// Reading this many rows costs less than a try with another least length.
const NEGLIGIBLE_ROW_COUNT: usize = 8;

/// The postings of one level of a source.
#[derive(Clone, Copy)]
struct List {
    source_index: usize,
    level: usize,
    row_count: usize,
}

/// The sizes of the lists that a query has in one segment.
pub struct SegmentLists {
    segment_index: usize,
    /// The longest first, and the levels of a source in order.
    lists: SmallVec<[List; 8]>,
    /// The fields of `lists`.
    field_indexes: SmallVec<[usize; 4]>,
    /// The values of each length in those fields, from 1 on.
    length_counts: [usize; MAX_LISTED_LENGTH],
}

/// The lists whose union has every row that can reach a score.
pub struct CandidatePlan {
    /// The sum of their sizes.
    pub row_count: usize,
    /// With the lowest level of each source that is read.
    lists: SmallVec<[List; 8]>,
    /// The rows of values up to this length are read.
    max_short_length: usize,
}

impl Scorer {
    pub fn measure_lists(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
    ) -> SegmentLists {
        let mut result = SegmentLists {
            segment_index,
            lists: SmallVec::new(),
            field_indexes: SmallVec::new(),
            length_counts: [0; MAX_LISTED_LENGTH],
        };
        let fields =
            (self.query.sources).chunk_by(|left, right| left.field_index == right.field_index);
        let mut source_indexes = 0..;
        for sources in fields.flat_map(|sources| sources.chunks(SOURCE_GROUP_SIZE)) {
            let Some(segment) = open_segment(reader, segment_index) else {
                break;
            };
            let (field_index, old_count) = (sources[0].field_index, result.lists.len());
            let index = segment.read_terms(field_index);
            for (source, source_index) in sources.iter().zip(&mut source_indexes) {
                let Some((postings, repeated_rows)) = index.find_word(&source.word) else {
                    continue;
                };
                let mut row_count = postings.get_document_count() as usize;
                for level in 0..LEVEL_COUNT {
                    if level > 0 {
                        let postings = index.repeats.find_level(&source.word, level);
                        let level_count = postings.map_or(0, Postings::get_document_count) as usize
                            + list_level_offsets(repeated_rows, level).count();
                        // In the middle of an update, a level can be longer than the one below.
                        row_count = row_count.min(level_count);
                    }
                    if row_count == 0 {
                        break;
                    }
                    result.lists.push(List {
                        source_index,
                        level,
                        row_count,
                    });
                }
            }
            if result.lists.len() > old_count && !result.field_indexes.contains(&field_index) {
                result.field_indexes.push(field_index);
                let rows_by_length = index.lengths.get_rows_by_length();
                for (count, rows) in result.length_counts.iter_mut().zip(rows_by_length) {
                    *count += rows.get_document_count() as usize;
                }
            }
        }
        result.lists.sort_by_key(|list| Reverse(list.row_count));
        result
    }

    /// Returns `None` if a row without any of the words can reach `min_score`, or scores have no bound.
    pub fn plan_candidates(&self, lists: &SegmentLists, min_score: f64) -> Option<CandidatePlan> {
        let has_wildcard = (self.query.terms.iter()).any(|term| term.sources.is_empty());
        if has_wildcard || min_score <= 0.0 || !self.is_saturating() {
            return None;
        }
        // A stop word adds nothing to a length, and the values of length 0 are not listed.
        if self.has_stop_word {
            return Some(self.skip_lists(lists, min_score, 0));
        }
        let weights = lists.field_indexes.iter();
        let min_weight = weights.map(|&own| self.get_field_weight(own)).min();
        let (mut best_plan, mut short_count) = (None::<CandidatePlan>, 0);
        for (length_count, length) in lists.length_counts.into_iter().chain([1]).zip(1..) {
            if (best_plan.iter()).any(|plan| plan.row_count <= short_count + NEGLIGIBLE_ROW_COUNT) {
                break;
            }
            if length_count > 0 {
                let min_length = min_weight.unwrap_or(1) * length as u64;
                let mut plan = self.skip_lists(lists, min_score, min_length);
                plan.row_count += short_count;
                plan.max_short_length = if short_count > 0 { length - 1 } else { 0 };
                if (best_plan.iter()).all(|best| plan.row_count < best.row_count) {
                    best_plan = Some(plan);
                }
            }
            short_count += length_count;
        }
        best_plan
    }

    /// Skips the longest lists that leave a row of `min_length` below `min_score`.
    fn skip_lists(&self, lists: &SegmentLists, min_score: f64, min_length: u64) -> CandidatePlan {
        let norm = self.compute_norm(min_length);
        // The terms with a skipped list, in query order: (index, frequency, is_match, score).
        let mut bounds = SmallVec::<[(usize, f64, bool, f64); 8]>::new();
        let mut plan = CandidatePlan {
            row_count: 0,
            lists: SmallVec::new(),
            max_short_length: 0,
        };
        let mut skipped_lists = SmallVec::<[(usize, usize); 8]>::new();
        for (rank, &list) in lists.lists.iter().enumerate() {
            if list.level > 0 && !skipped_lists.contains(&(list.source_index, list.level - 1)) {
                continue;
            }
            if rank < MAX_SKIPPED_LIST_COUNT {
                let source = &self.query.sources[list.source_index];
                let position = bounds.partition_point(|bound| bound.0 < source.term_index);
                if (bounds.get(position)).is_none_or(|bound| bound.0 != source.term_index) {
                    bounds.insert(position, (source.term_index, 0.0, false, 0.0));
                }
                let old_bound @ (term_index, frequency, is_match, _) = bounds[position];
                let frequency = match list.level + 1 {
                    LEVEL_COUNT => f64::INFINITY,
                    _ => frequency + self.get_field_weight(source.field_index) as f64,
                };
                let is_match = is_match || source.is_searched;
                let score = self.score_term(term_index, frequency, norm);
                bounds[position] = (term_index, frequency, is_match, f64::from(is_match) * score);
                if bounds.iter().fold(0.0, |sum, bound| sum + bound.3) < min_score {
                    skipped_lists.push((list.source_index, list.level));
                    continue;
                }
                bounds[position] = old_bound;
            }
            plan.row_count += list.row_count;
            plan.lists.push(list);
        }
        plan
    }

    pub fn select_candidates(
        &self,
        reader: &mut impl IndexReader,
        lists: &SegmentLists,
        plan: &CandidatePlan,
    ) -> RoaringBitmap {
        let mut union = RowUnion::default();
        for list in &plan.lists {
            if let Some(segment) = open_segment(reader, lists.segment_index) {
                let source = &self.query.sources[list.source_index];
                let index = segment.read_terms(source.field_index);
                (index.find_level(&source.word, list.level))
                    .inspect(|postings| union.add_postings(postings));
                if list.level > 0
                    && let Some((_, repeated_rows)) = index.find_word(&source.word)
                {
                    list_level_offsets(repeated_rows, list.level)
                        .for_each(|offset| union.add_list(&[segment.first_row + offset]));
                }
            }
        }
        for &field_index in (lists.field_indexes.iter()).filter(|_| plan.max_short_length > 0) {
            if let Some(segment) = open_segment(reader, lists.segment_index) {
                let index = segment.read_terms(field_index);
                (index.lengths.get_rows_by_length().iter())
                    .take(plan.max_short_length)
                    .for_each(|rows| union.add_postings(rows));
            }
        }
        union.finish_rows().into_bitmap()
    }
}
