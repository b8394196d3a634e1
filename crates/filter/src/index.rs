//! The filter index of one set of rows: a list of segments.

use crate::numeric_index::LEAST_KEY;
use crate::predicate::encode_expired_keys;
use crate::segment::{
    DocumentFields, FieldIndex, RowUpdate, SEGMENT_ROW_COUNT, Segment, TermUpdate,
    get_segment_index, get_segment_rows,
};
use rayon::prelude::*;
use roaring::RoaringBitmap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vecgraft_model::IndexDefinition;

/// Holds one bit per row if the schema has only the required vector field.
pub struct FilterIndex {
    pub(crate) definition: Arc<IndexDefinition>,
    required_field_index: Option<usize>,
    pub(crate) segments: Vec<Segment>,
    document_count: u64,
}

impl FilterIndex {
    /// `required_field_index` names a VECTOR field that every member has.
    pub fn new(definition: Arc<IndexDefinition>, required_field_index: Option<usize>) -> Self {
        Self {
            definition,
            required_field_index,
            segments: Vec::new(),
            document_count: 0,
        }
    }

    /// Indexes `documents`, several times faster than one update at a time. Their rows lie in one
    /// segment, in any order. Pass the result to [`Self::insert_segment`].
    pub fn build_segment<Document: DocumentFields>(
        &self,
        segment_index: usize,
        documents: Vec<(u32, Document)>,
    ) -> Segment {
        let mut segment = self.create_segment(segment_index);
        segment.insert_documents(&self.definition.fields, documents);
        segment
    }

    /// The index must have no member among the rows of `segment`.
    pub fn insert_segment(&mut self, segment: Segment) {
        let segment_index = get_segment_index(segment.first_row);
        self.reserve_segments(segment_index + 1);
        self.document_count += segment.members.len();
        self.segments[segment_index] = segment;
    }

    /// `update.old_document` must have been inserted at that row.
    #[inline]
    pub fn update_row<Document: DocumentFields>(&mut self, update: RowUpdate<Document>) {
        self.update_row_with(update, TermUpdate::Immediate);
    }

    #[inline]
    pub fn update_row_with<Document: DocumentFields>(
        &mut self,
        update: RowUpdate<Document>,
        term_update: TermUpdate,
    ) {
        let segment_index = get_segment_index(update.row);
        self.reserve_segments(segment_index + 1);
        let segment = &mut self.segments[segment_index];
        self.document_count -= segment.members.len();
        segment.update_rows(&self.definition.fields, &[update], term_update);
        self.document_count += segment.members.len();
    }

    /// Performs a part of a deferred update. For each field that it changed, remove all terms of the
    /// old value and then insert those of the new one. Until then, results about `row` are wrong.
    #[inline]
    pub fn edit_posting(&mut self, row: u32, field_index: usize, term: &[u8], is_insert: bool) {
        let segment = &mut self.segments[get_segment_index(row)];
        if let FieldIndex::Terms(terms, _) = &mut segment.fields[field_index] {
            match is_insert {
                true => terms.insert_postings(term, &[row]),
                false => terms.remove_posting(term, row),
            }
        }
    }

    /// Applies `list_updates(segment_index)` to each of the first `segment_count` segments, on the
    /// current rayon pool. The removals from a row must precede its insertions.
    pub fn update_segments<Document: DocumentFields>(
        &mut self,
        segment_count: usize,
        list_updates: impl Fn(usize) -> Vec<RowUpdate<Document>> + Sync,
    ) {
        self.reserve_segments(segment_count);
        let definitions = &self.definition.fields;
        (self.segments[..segment_count].par_iter_mut().enumerate())
            .with_max_len(1)
            .for_each(|(index, segment)| {
                segment.update_rows(definitions, &list_updates(index), TermUpdate::Batched)
            });
        self.document_count = (self.segments.iter().map(|segment| segment.members.len())).sum();
    }

    /// Returns and clears, for each segment, the rows at which a document was inserted beside another
    /// one. Once such a row has a single document, removing and inserting that makes the row exact.
    pub fn take_contested_rows(&mut self) -> Vec<RoaringBitmap> {
        let take_rows = |segment: &mut Segment| std::mem::take(&mut segment.contested_rows);
        self.segments.iter_mut().map(take_rows).collect()
    }

    #[inline]
    fn reserve_segments(&mut self, segment_count: usize) {
        while self.segments.len() < segment_count {
            self.segments.push(self.create_segment(self.segments.len()));
        }
    }

    fn create_segment(&self, segment_index: usize) -> Segment {
        let definitions = &self.definition.fields;
        Segment::new(segment_index, definitions, self.required_field_index)
    }

    pub fn contains_row(&self, row: u32) -> bool {
        self.find_segment(row)
            .is_some_and(|segment| segment.members.contains(row))
    }

    pub fn get_document_count(&self) -> u64 {
        self.document_count
    }

    /// Returns the number of members whose stored expiry time is in one of the disjoint `ranges`.
    pub fn count_expired_rows(&self, ranges: impl Iterator<Item = RangeInclusive<u64>>) -> u64 {
        let field_index = self.definition.fields.len();
        let count_rows = |keys| {
            (self.segments.iter())
                .map(|segment| segment.get_numbers(field_index).count_range(&keys) as u64)
                .sum::<u64>()
        };
        encode_expired_keys(ranges).map(count_rows).sum()
    }

    /// Returns one more than the index of the last segment that has a member.
    pub fn get_segment_count(&self) -> usize {
        (self.segments.iter())
            .rposition(|segment| !segment.members.is_empty())
            .map_or(0, |segment_index| segment_index + 1)
    }

    /// Returns an estimate, in time proportional to the segment count.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.segments[..])
            + (self.segments.iter().map(Segment::get_memory_bytes)).sum::<usize>()
    }

    /// Returns an integer that is ordered like the value of a row's NUMERIC field.
    pub fn get_numeric_key(&self, row: u32, field_index: usize) -> Option<u64> {
        (self.find_segment(row)?.get_numbers(field_index)).get_key(row % SEGMENT_ROW_COUNT)
    }

    /// Returns keys of a NUMERIC field up to which, from the least or the greatest, at least `count`
    /// of `rows` lie. `count` must be positive.
    pub fn find_leading_keys(
        &self,
        field_index: usize,
        is_descending: bool,
        rows: &RoaringBitmap,
        count: usize,
    ) -> Option<RangeInclusive<u64>> {
        // Three segments bound the time, and hold both ends of a field that grows with each insert,
        // even if the last one has fewer than `count` of `rows`.
        let (first_index, last_index) = (
            get_segment_index(rows.min()?),
            get_segment_index(rows.max()?),
        );
        let later_indexes = last_index.saturating_sub(1).max(first_index + 1)..=last_index;
        let last_keys = (later_indexes.chain([first_index])).filter_map(|segment_index| {
            let segment = self.segments.get(segment_index)?;
            let segment_rows = get_segment_rows(segment_index);
            (rows.range_cardinality(segment_rows) >= count as u64).then_some(())?;
            let is_counted = |offset| rows.contains(segment.first_row + offset);
            (segment.get_numbers(field_index)).find_key_at_rank(count, is_descending, is_counted)
        });
        Some(match is_descending {
            true => last_keys.max()?..=u64::MAX,
            false => LEAST_KEY..=last_keys.min()?,
        })
    }

    /// Returns the rows in one segment whose NUMERIC field has one of `keys`.
    pub fn select_keys(
        &self,
        field_index: usize,
        keys: &RangeInclusive<u64>,
        segment_index: usize,
    ) -> RoaringBitmap {
        let segment = &self.segments[segment_index];
        (segment.get_numbers(field_index)).select_range(keys, segment.first_row)
    }

    #[inline]
    fn find_segment(&self, row: u32) -> Option<&Segment> {
        self.segments.get(get_segment_index(row))
    }
}
