//! The field indexes of one aligned range of rows.
//!
//! Segments share nothing. That bounds the time of every single operation (a hash table resize, the
//! evaluation of a predicate), so a caller can release its lock between segments, and lets threads
//! build and update them in parallel.
//!
//! In a torn copy several documents can claim one row. Such a row is *contested*: it has only terms
//! of its current claimants, but may lack some. Every other row is exact.

use crate::edits::{EditList, EditTarget};
use crate::numeric_index::{NumericIndex, decode_key};
use crate::term_index::TermIndex;
use crate::tokenizer::{split_tags, visit_words};
use crate::value_cache::ValueCache;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, RangeInclusive};
use vecgraft_model::{FieldDefinition, FieldKind};

/// Rows that share `row / SEGMENT_ROW_COUNT` are in one segment.
pub const SEGMENT_ROW_COUNT: u32 = 1 << 18;
/// Stands for the expiry time, which is indexed like a NUMERIC field. It is no real index, because a
/// filter can be evaluated on a segment that has gained fields since it was compiled.
pub(crate) const EXPIRY_FIELD_INDEX: usize = usize::MAX;

#[inline]
pub fn get_segment_index(row: u32) -> usize {
    (row / SEGMENT_ROW_COUNT) as usize
}

pub(crate) fn get_segment_rows(segment_index: usize) -> RangeInclusive<u32> {
    let first_row = segment_index as u32 * SEGMENT_ROW_COUNT;
    first_row..=first_row + (SEGMENT_ROW_COUNT - 1)
}

/// One version of a document.
pub trait DocumentFields {
    /// Returns the value of the hash field `identifier`, which has the type TAG, NUMERIC or TEXT.
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]>;

    /// Returns whether the document has the hash field `identifier`, which has the type VECTOR.
    fn has_vector(&self, identifier: &[u8]) -> bool;

    /// Only `INKEYS` reads it.
    fn get_key(&self) -> &[u8] {
        &[]
    }

    fn get_expiry_unix_ms(&self) -> Option<u64> {
        None
    }

    /// Starts loading the document into the CPU cache.
    fn prefetch_fields(&self) {}
}

/// Stands for a document without an expiry time, in an index whose only field is a required vector.
pub struct VectorOnlyDocument;

impl DocumentFields for VectorOnlyDocument {
    fn get_value(&self, _identifier: &[u8]) -> Option<&[u8]> {
        None
    }

    fn has_vector(&self, _identifier: &[u8]) -> bool {
        true
    }
}

/// Replaces the document of a row. `None` means that the row is not a member.
#[derive(Clone, Copy)]
pub struct RowUpdate<Document> {
    pub row: u32,
    pub old_document: Option<Document>,
    pub new_document: Option<Document>,
}

pub(crate) enum FieldIndex {
    /// A TAG or TEXT field, and the rows that have the field.
    Terms(TermIndex, RoaringBitmap),
    Numeric(NumericIndex),
    /// The rows that have a VECTOR field.
    Vector(RoaringBitmap),
    /// A VECTOR field that every member has.
    RequiredVector,
}

impl FieldIndex {
    fn new(definition: &FieldDefinition) -> Self {
        match definition.kind {
            FieldKind::Tag { .. } | FieldKind::Text => {
                Self::Terms(TermIndex::default(), RoaringBitmap::new())
            }
            FieldKind::Numeric => Self::Numeric(NumericIndex::new()),
            FieldKind::Vector(_) => Self::Vector(RoaringBitmap::new()),
        }
    }
}

pub struct Segment {
    pub(crate) first_row: u32,
    pub(crate) members: RoaringBitmap,
    pub(crate) contested_rows: RoaringBitmap,
    /// Parallel to the schema's fields, and then a NUMERIC index of the expiry times.
    pub(crate) fields: Vec<FieldIndex>,
    /// By field index. Readers fill them while they hold the lock that excludes edits.
    value_caches: RwLock<BTreeMap<usize, ValueCache>>,
}

impl Segment {
    pub(crate) fn new(
        segment_index: usize,
        definitions: &[FieldDefinition],
        required_field_index: Option<usize>,
    ) -> Self {
        let create_index =
            |(field_index, definition)| match Some(field_index) == required_field_index {
                true => FieldIndex::RequiredVector,
                false => FieldIndex::new(definition),
            };
        Self {
            first_row: segment_index as u32 * SEGMENT_ROW_COUNT,
            members: RoaringBitmap::new(),
            contested_rows: RoaringBitmap::new(),
            fields: (definitions.iter().enumerate().map(create_index))
                .chain([FieldIndex::Numeric(NumericIndex::new())])
                .collect(),
            value_caches: RwLock::default(),
        }
    }

    pub fn read_value_cache(&self, field_index: usize) -> impl Deref<Target = ValueCache> {
        if !self.value_caches.read().contains_key(&field_index) {
            self.write_value_cache(field_index);
        }
        RwLockReadGuard::map(self.value_caches.read(), |caches| &caches[&field_index])
    }

    pub fn write_value_cache(&self, field_index: usize) -> impl DerefMut<Target = ValueCache> {
        RwLockWriteGuard::map(self.value_caches.write(), |caches| {
            let cache = caches.entry(field_index).or_default();
            cache.reserve_rows(&self.members);
            cache
        })
    }

    /// Appends the value of a NUMERIC field for each of `rows`, or NaN if it has none.
    pub fn append_numbers(&self, field_index: usize, rows: &[u32], numbers: &mut Vec<f64>) {
        let index = self.get_numbers(field_index);
        let get_number = |row: &u32| {
            index
                .get_key(row % SEGMENT_ROW_COUNT)
                .map_or(f64::NAN, decode_key)
        };
        numbers.extend(rows.iter().map(get_number));
    }

    pub(crate) fn add_fields(&mut self, definitions: &[FieldDefinition]) {
        let end = self.fields.len() - 1;
        (self.fields).splice(end..end, definitions.iter().map(FieldIndex::new));
    }

    /// Applies `updates`, which are sorted by row. The removals from a row must precede its insertions.
    pub(crate) fn update_rows<Document: DocumentFields>(
        &mut self,
        definitions: &[FieldDefinition],
        updates: &[RowUpdate<Document>],
    ) {
        for target in EditTarget::list_targets(definitions).filter(|_| !updates.is_empty()) {
            if let Some(mut list) =
                EditList::prepare_edits(definitions, Some(self), target, updates)
            {
                self.exchange_field(&mut list);
                list.apply_edits(usize::MAX, None, false);
                self.exchange_field(&mut list);
            }
        }
    }

    /// Moves the target of `list` to it, or back.
    pub(crate) fn exchange_field(&mut self, list: &mut EditList) {
        let lent_field = &mut list.lent_field;
        let EditTarget::Field(field_index) = list.target else {
            match std::mem::replace(lent_field, FieldIndex::RequiredVector) {
                FieldIndex::Vector(members) => self.members = members,
                _ => *lent_field = FieldIndex::Vector(std::mem::take(&mut self.members)),
            }
            let changed_rows = list.take_changed_members();
            for cache in self.value_caches.get_mut().values_mut() {
                changed_rows.clone().for_each(|row| cache.clear_row(row));
            }
            drop(changed_rows);
            return self.contested_rows |= std::mem::take(&mut list.contested_rows);
        };
        let field_index = field_index.min(self.fields.len() - 1);
        std::mem::swap(&mut self.fields[field_index], lent_field);
    }

    /// `field_index` may be `EXPIRY_FIELD_INDEX`.
    #[inline]
    pub(crate) fn get_field(&self, field_index: usize) -> &FieldIndex {
        &self.fields[field_index.min(self.fields.len() - 1)]
    }

    #[inline]
    pub(crate) fn get_terms(&self, field_index: usize) -> &TermIndex {
        match &self.fields[field_index] {
            FieldIndex::Terms(terms, _) => terms,
            _ => unreachable!("field_index {field_index} must name a TAG or TEXT field"),
        }
    }

    #[inline]
    pub(crate) fn get_numbers(&self, field_index: usize) -> &NumericIndex {
        match self.get_field(field_index) {
            FieldIndex::Numeric(numbers) => numbers,
            _ => unreachable!("field_index {field_index} must name a NUMERIC field"),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let bitmap_bytes = |bitmap: &RoaringBitmap| bitmap.serialized_size();
        let field_bytes = self.fields.iter().map(|field| match field {
            FieldIndex::Terms(terms, present) => terms.get_memory_bytes() + bitmap_bytes(present),
            FieldIndex::Numeric(numbers) => numbers.get_memory_bytes(),
            FieldIndex::Vector(present) => bitmap_bytes(present),
            FieldIndex::RequiredVector => 0,
        });
        let cache_bytes: usize = (self
            .value_caches
            .read()
            .values()
            .map(ValueCache::get_memory_bytes))
        .sum();
        size_of_val(&self.fields[..])
            + bitmap_bytes(&self.members)
            + cache_bytes
            + field_bytes.sum::<usize>()
    }
}

/// Returns the expiry time as the value of a NUMERIC field. It is exact for the next 285,000 years.
#[inline]
pub(crate) fn get_expiry(document: &impl DocumentFields) -> Option<f64> {
    document.get_expiry_unix_ms().map(|unix_ms| unix_ms as f64)
}

/// Sorts the offsets in one segment and removes repeats, in linear time.
pub(crate) fn sort_offsets(offsets: &mut Vec<u32>) {
    /// Up to this length a comparison sort costs less than a pass over a segment's bit set.
    const MAX_COMPARISON_SORT_LENGTH: usize = 256;
    if offsets.len() <= MAX_COMPARISON_SORT_LENGTH {
        offsets.sort_unstable();
        return offsets.dedup();
    }
    let mut words = vec![0_u64; SEGMENT_ROW_COUNT as usize / 64];
    for offset in offsets.drain(..) {
        words[offset as usize / 64] |= 1 << (offset % 64);
    }
    for (mut word, first_offset) in words.into_iter().zip((0..).step_by(64)) {
        while word != 0 {
            offsets.push(first_offset + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

/// Calls `visit` with each tag or word that `field` indexes for `value`.
#[inline]
pub fn visit_terms(field: &FieldDefinition, value: &[u8], mut visit: impl FnMut(&[u8])) {
    let indexes_empty = field.options.indexes_empty;
    match field.kind {
        _ if field.options.is_unindexed => {}
        FieldKind::Tag {
            separator,
            is_case_sensitive,
        } => (split_tags(value, separator, is_case_sensitive))
            .filter(|tag| indexes_empty || !tag.is_empty())
            .for_each(|tag| visit(&tag)),
        _ if indexes_empty && value.is_empty() => visit(value),
        _ => visit_words(value, visit),
    }
}
