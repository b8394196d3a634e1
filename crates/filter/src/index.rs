//! The filter index of one search index in one shard.

use crate::evaluation::{DocumentSource, Evaluator};
use crate::numeric_index::LEAST_KEY;
use crate::predicate::CompiledFilter;
use crate::segment::{FieldIndex, SEGMENT_DOCUMENT_COUNT, Segment, get_column_node};
use roaring::RoaringBitmap;
use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vecgraft_memory::prefetch_cache_line;
use vecgraft_model::{IndexDefinition, NodeId};

const PREFETCH_BATCH_LENGTH: usize = 48;

/// One version of a document.
pub trait DocumentFields {
    /// Returns the value of the hash field `identifier`, which has the type TAG, NUMERIC or TEXT.
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]>;

    /// Returns the node that holds the value of the schema's vector field `field_index`.
    fn get_node_id(&self, field_index: usize) -> Option<NodeId>;
}

/// Which of a segment's matches are listed.
#[derive(Clone, Copy)]
pub enum MatchSubset {
    All,
    /// One in this many.
    Stride(usize),
    /// Those of the rarest alternatives of each OR, as long as they are about `max_count` in all.
    Rare {
        max_count: usize,
    },
}

/// Holds one bit per document if the schema has only vector fields.
pub struct FilterIndex {
    definition: Arc<IndexDefinition>,
    segments: Vec<Segment>,
    document_count: u64,
    /// New segments hold members only.
    defers_fields: bool,
}

impl FilterIndex {
    pub fn new(definition: Arc<IndexDefinition>) -> Self {
        Self {
            definition,
            segments: Vec::new(),
            document_count: 0,
            defers_fields: false,
        }
    }

    /// Makes an empty index track members only, for a bulk load. Call [`Self::build_segment`] for
    /// every segment before any query.
    pub fn defer_fields(&mut self) {
        self.defers_fields = true;
    }

    /// Indexes the fields of a segment's members, several times faster than one document at a
    /// time. Returns false if there is no such segment; later segments are then not deferred.
    pub fn build_segment<Document: DocumentFields>(
        &mut self,
        segment_index: usize,
        get_document: impl Fn(u32) -> Document,
    ) -> bool {
        let Some(segment) = self.segments.get_mut(segment_index) else {
            self.defers_fields = false;
            return false;
        };
        segment.build_fields(&self.definition.fields, get_document);
        true
    }

    /// Replaces `old_document` by `new_document`, where `None` means "not a member". If
    /// `local_index` is not a member, `old_document` is ignored. Fastest in increasing order.
    pub fn update_document<Document: DocumentFields>(
        &mut self,
        local_index: u32,
        old_document: Option<&Document>,
        new_document: Option<&Document>,
    ) {
        let segment_index = (local_index / SEGMENT_DOCUMENT_COUNT) as usize;
        while new_document.is_some() && self.segments.len() <= segment_index {
            let first_local_index = self.segments.len() as u32 * SEGMENT_DOCUMENT_COUNT;
            let definitions = if self.defers_fields {
                &[][..]
            } else {
                &self.definition.fields
            };
            self.segments
                .push(Segment::new(first_local_index, definitions));
        }
        let Some(segment) = self.segments.get_mut(segment_index) else {
            return;
        };
        let was_member = match new_document {
            Some(_) => !segment.members.insert(local_index),
            None => segment.members.remove(local_index),
        };
        self.document_count =
            self.document_count + u64::from(new_document.is_some()) - u64::from(was_member);
        let old_document = old_document.filter(|_| was_member);
        segment.update_fields(
            &self.definition.fields,
            local_index,
            old_document,
            new_document,
        );
    }

    pub fn contains_document(&self, local_index: u32) -> bool {
        self.find_segment(local_index)
            .is_some_and(|segment| segment.members.contains(local_index))
    }

    pub fn get_document_count(&self) -> u64 {
        self.document_count
    }

    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Returns an estimate, in time proportional to the segment count.
    pub fn get_memory_bytes(&self) -> usize {
        self.segments.iter().map(Segment::get_memory_bytes).sum()
    }

    /// Returns whether a member matches `filter`. The result for a non-member is unspecified.
    #[inline]
    pub fn matches_document(
        &self,
        filter: &CompiledFilter,
        local_index: u32,
        source: &impl DocumentSource,
    ) -> bool {
        self.find_segment(local_index).is_some_and(|segment| {
            Evaluator { segment, source }.matches_document(&filter.root, local_index)
        })
    }

    /// Appends the addresses of the column entries that `matches_document` reads, for prefetching.
    #[inline]
    pub fn append_check_addresses(
        &self,
        filter: &CompiledFilter,
        local_index: u32,
        addresses: &mut Vec<*const u8>,
    ) {
        let Some(segment) = self.find_segment(local_index) else {
            return;
        };
        let offset = local_index % SEGMENT_DOCUMENT_COUNT;
        for &field_index in &filter.column_fields {
            match &segment.fields[field_index] {
                FieldIndex::Numeric(numbers) => addresses.push(numbers.get_key_address(offset)),
                FieldIndex::Terms(terms, _) => {
                    addresses.push(terms.get_fingerprint_address(offset))
                }
                FieldIndex::Nodes(_) => {}
            }
        }
    }

    /// Returns the local indexes of the members in one segment that match `filter`.
    pub fn select_matches<'a>(
        &'a self,
        filter: &CompiledFilter,
        segment_index: usize,
        source: &'a impl DocumentSource,
    ) -> Cow<'a, RoaringBitmap> {
        let segment = &self.segments[segment_index];
        Evaluator { segment, source }.select_matches(&filter.root)
    }

    /// Estimates the number of members that match `filter`, without reading posting lists.
    pub fn estimate_match_count(
        &self,
        filter: &CompiledFilter,
        source: &impl DocumentSource,
    ) -> f64 {
        (self.segments.iter())
            .map(|segment| Evaluator { segment, source }.estimate_count(&filter.root))
            .sum()
    }

    /// Appends the nodes that the matches in one segment have in a vector field, in no particular
    /// order.
    pub fn append_matching_nodes(
        &self,
        filter: &CompiledFilter,
        segment_index: usize,
        field_index: usize,
        subset: MatchSubset,
        source: &impl DocumentSource,
        node_ids: &mut Vec<NodeId>,
    ) {
        let (segment, mut offsets) = (&self.segments[segment_index], Vec::new());
        let evaluator = Evaluator { segment, source };
        match subset {
            MatchSubset::Rare { max_count } => {
                evaluator.append_rare_alternatives(&filter.root, max_count as f64, &mut offsets);
                offsets.retain(|offset| {
                    evaluator.matches_document(&filter.root, segment.first_local_index + offset)
                });
            }
            _ => evaluator.append_offsets(&filter.root, &mut offsets),
        }
        if let MatchSubset::Stride(stride @ 2..) = subset {
            offsets = offsets.into_iter().step_by(stride).collect();
        }
        let Some(FieldIndex::Nodes(column)) = segment.fields.get(field_index) else {
            let get_node_id =
                |offset| source.get_node_id(segment.first_local_index + offset, field_index);
            return node_ids.extend(offsets.into_iter().filter_map(get_node_id));
        };
        let mut later_batches = offsets.chunks(PREFETCH_BATCH_LENGTH);
        let mut prefetch_next_batch = || {
            for &offset in later_batches.next().unwrap_or_default() {
                prefetch_cache_line(column.as_ptr().wrapping_add(offset as usize).cast());
            }
        };
        prefetch_next_batch();
        for batch in offsets.chunks(PREFETCH_BATCH_LENGTH) {
            prefetch_next_batch();
            for &offset in batch {
                if let Some(node_id) = get_column_node(column, offset) {
                    node_ids.push(node_id);
                }
            }
        }
    }

    /// Returns an integer that is ordered like the value of a member's NUMERIC field.
    pub fn get_numeric_key(&self, local_index: u32, field_index: usize) -> Option<u64> {
        match self.find_segment(local_index)?.fields.get(field_index)? {
            FieldIndex::Numeric(numbers) => numbers.get_key(local_index % SEGMENT_DOCUMENT_COUNT),
            _ => None,
        }
    }

    /// Returns the keys of a NUMERIC field up to which, from the least or the greatest, at least
    /// `count` of `local_indexes` lie. `count` must be positive.
    pub fn find_leading_keys(
        &self,
        field_index: usize,
        is_descending: bool,
        local_indexes: &RoaringBitmap,
        count: usize,
    ) -> Option<RangeInclusive<u64>> {
        // Two segments bound the time, and hold both ends of a field that grows with each insert.
        let outer_segments = self.segments.iter().step_by(self.segments.len().max(2) - 1);
        let last_keys = outer_segments.filter_map(|segment| {
            let is_counted = |offset| local_indexes.contains(segment.first_local_index + offset);
            (segment.get_numbers(field_index)).find_key_at_rank(count, is_descending, is_counted)
        });
        Some(match is_descending {
            true => last_keys.max()?..=u64::MAX,
            false => LEAST_KEY..=last_keys.min()?,
        })
    }

    /// Returns the members in one segment whose NUMERIC field has one of `keys`.
    pub fn select_keys(
        &self,
        field_index: usize,
        keys: &RangeInclusive<u64>,
        segment_index: usize,
    ) -> RoaringBitmap {
        let segment = &self.segments[segment_index];
        (segment.get_numbers(field_index)).select_range(keys, segment.first_local_index)
    }

    #[inline]
    fn find_segment(&self, local_index: u32) -> Option<&Segment> {
        self.segments
            .get((local_index / SEGMENT_DOCUMENT_COUNT) as usize)
    }
}
