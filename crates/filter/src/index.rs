//! The filter index of one set of rows: a list of segments.

use crate::compiler::encode_expired_keys;
use crate::numeric_index::BUILT_BUCKET_LENGTH;
use crate::segment::{Segment, VectorOnlyDocument};
use crate::segment_rows::get_segment_index;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, AtomicU32, Ordering::Relaxed};
use vecgraft_model::IndexDefinition;

/// Holds one bit per row if the schema has only the required vector field. A clone shares the
/// segments that exist, and sees their updates.
#[derive(Clone)]
pub struct FilterIndex {
    pub(crate) definition: Arc<IndexDefinition>,
    pub(crate) required_field_index: Option<usize>,
    pub(crate) segments: Vec<Arc<Segment>>,
    pub(crate) totals: Arc<Totals>,
    /// For each field of `definition`, the segments in which it has got its first value.
    pub(crate) allocated_counts: Arc<[AtomicU32]>,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub document_count: AtomicIsize,
    pub memory_bytes: AtomicIsize,
    pub contested_rows: Mutex<RoaringBitmap>,
}

impl FilterIndex {
    /// `required_field_index` names a VECTOR field that every member has.
    pub fn new(definition: Arc<IndexDefinition>, required_field_index: Option<usize>) -> Arc<Self> {
        Arc::new(Self {
            allocated_counts: (definition.fields.iter().map(|_| AtomicU32::new(0))).collect(),
            definition,
            required_field_index,
            segments: Vec::new(),
            totals: Arc::default(),
        })
    }

    /// The index must never have had a member among the rows of `segment`.
    pub fn insert_segment(self: &mut Arc<Self>, mut segment: Segment) {
        self.reserve_row(segment.first_row);
        (0..segment.fields.len())
            .filter(|&field_index| segment.fields[field_index].read().is_allocated())
            .for_each(|field_index| self.count_allocated_field(field_index));
        let Self {
            segments, totals, ..
        } = Arc::make_mut(self);
        let old_segment = &mut segments[get_segment_index(segment.first_row)];
        let added_bytes =
            segment.get_memory_bytes() as isize - old_segment.get_memory_bytes() as isize;
        totals.memory_bytes.fetch_add(added_bytes, Relaxed);
        (totals.document_count).fetch_add(segment.read_members().len() as isize, Relaxed);
        (totals.contested_rows.lock()).extend(std::mem::take(&mut segment.contested_rows));
        *old_segment = Arc::new(segment);
    }

    pub(crate) fn count_allocated_field(&self, field_index: usize) {
        if let Some(count) = self.allocated_counts.get(field_index) {
            count.fetch_add(1, Relaxed);
        }
    }

    /// Adds the segments up to that of `row`. Other references to the index do not get them.
    #[inline]
    pub fn reserve_row(self: &mut Arc<Self>, row: u32) {
        while self.segments.len() <= get_segment_index(row) {
            let segment = self.build_segment::<VectorOnlyDocument>(self.segments.len(), Vec::new());
            (self.totals.memory_bytes).fetch_add(segment.get_memory_bytes() as isize, Relaxed);
            Arc::make_mut(self).segments.push(Arc::new(segment));
        }
    }

    /// Returns and clears the rows at which a document was inserted beside another one. Once such a
    /// row has a single document, removing and inserting that makes the row exact.
    pub fn take_contested_rows(&self) -> RoaringBitmap {
        std::mem::take(&mut self.totals.contested_rows.lock())
    }

    /// Returns the index of the members among the fields of a segment.
    #[inline]
    pub(crate) fn get_member_field_index(&self) -> usize {
        self.get_key_field_index() + 1
    }

    #[inline]
    pub(crate) fn get_key_field_index(&self) -> usize {
        self.definition.fields.len() + 1
    }

    pub fn contains_row(&self, row: u32) -> bool {
        (self.read_field(self.get_member_field_index())).has_value(row)
    }

    pub fn get_document_count(&self) -> u64 {
        self.totals.document_count.load(Relaxed) as u64
    }

    /// Returns the number of members whose stored expiry time is in one of the disjoint `ranges`.
    pub fn count_expired_rows(&self, ranges: impl Iterator<Item = RangeInclusive<u64>>) -> u64 {
        let field_index = self.definition.fields.len();
        let count_rows = |keys| {
            (self.segments.iter())
                .map(|segment| segment.read_numbers(field_index).count_range(&keys) as u64)
                .sum::<u64>()
        };
        encode_expired_keys(ranges).map(count_rows).sum()
    }

    /// Returns one more than the index of the last segment that has a member.
    pub fn get_segment_count(&self) -> usize {
        (self.segments.iter())
            .rposition(|segment| !segment.read_members().is_empty())
            .map_or(0, |segment_index| segment_index + 1)
    }

    /// Returns an estimate, in constant time.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<(Self, Totals)>()
            + size_of_val(&self.allocated_counts[..])
            + self.totals.memory_bytes.load(Relaxed) as usize
    }

    /// Returns those of the members `rows`, which lie in one segment, that have a field.
    pub fn select_present_rows(
        &self,
        field_index: usize,
        segment_index: usize,
        rows: &RoaringBitmap,
    ) -> RoaringBitmap {
        let field = self.segments[segment_index].fields[field_index].read();
        (field.get_present_rows()).map_or_else(|| rows.clone(), |present_rows| rows & present_rows)
    }

    /// Returns about the number of rows whose NUMERIC field has one of `keys`. It depends on the order of
    /// the updates, so it must not influence a result.
    pub fn estimate_key_count(&self, field_index: usize, keys: &RangeInclusive<u64>) -> usize {
        let keys = [keys.clone()].into_iter().collect();
        (self.segments.iter())
            .map(|segment| {
                segment
                    .read_numbers(field_index)
                    .estimate_entry_count(&keys)
            })
            .sum()
    }

    /// Appends keys of a NUMERIC field that divide the rows with `keys` into groups: for each segment,
    /// enough for `row_count` rows from the least or the greatest key on. Returns how many that are.
    /// The keys depend on the order of the updates, so they must not influence a result.
    pub fn append_dividing_keys(
        &self,
        field_index: usize,
        keys: &RangeInclusive<u64>,
        is_descending: bool,
        row_count: usize,
        dividing_keys: &mut Vec<u64>,
    ) -> usize {
        let key_count = row_count.div_ceil(BUILT_BUCKET_LENGTH);
        for segment in &self.segments {
            let numbers = segment.read_numbers(field_index);
            let bucket_keys = numbers.list_bucket_keys(keys);
            match is_descending {
                true => dividing_keys.extend(bucket_keys.rev().take(key_count)),
                false => dividing_keys.extend(bucket_keys.take(key_count)),
            }
        }
        key_count
    }
}
