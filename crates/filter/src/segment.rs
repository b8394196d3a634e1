//! The field indexes of one aligned range of rows.
//!
//! Segments share nothing, and each field of a segment has its own lock. That bounds the time of every
//! hold (a hash table resize, the evaluation of a term), lets threads build and update fields in
//! parallel, and makes it rare that a search and an update meet. No thread holds two of these locks.
//!
//! In a torn copy several documents can claim one row. Such a row is *contested*: it has only terms
//! of its current claimants, but may lack some. Every other row is exact.

use crate::lazy_index::LazyIndex;
use crate::numeric_index::NumericIndex;
use crate::postings::count_bitmap_bytes;
use crate::row_cache::RowCacheReference;
use crate::segment_rows::SEGMENT_ROW_COUNT;
use crate::sort_bounds::BlockBounds;
use crate::term_index::TermIndex;
use crate::tokenizer::{split_tags, visit_words};
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use roaring::RoaringBitmap;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::{Arc, OnceLock};
use vecgraft_model::FieldDefinition;
use vecgraft_model::FieldKind;

/// A loop over documents prefetches this many ahead, which covers the latency of memory.
pub(crate) const PREFETCH_DISTANCE: usize = 8;
/// The memory of one field of an empty segment.
pub(crate) const FIELD_BYTES: usize = size_of::<(
    RwLock<FieldIndex>,
    // The `Arc` and its counts.
    [usize; 3],
    OnceLock<SharedColumn>,
    Mutex<RowCacheReference>,
)>();

/// One version of a document.
pub trait DocumentFields {
    fn get_key(&self) -> &[u8];

    /// Returns the value of the hash field `identifier`, which has the type TAG, NUMERIC or TEXT.
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]>;

    /// Sets each of `values` to the `get_value` of one of `fields`. That of a VECTOR field is unspecified.
    fn read_values<'a>(&'a self, fields: &[FieldDefinition], values: &mut [Option<&'a [u8]>]) {
        for (field, value) in fields.iter().zip(values) {
            if !matches!(field.kind, FieldKind::Vector(_)) {
                *value = self.get_value(&field.identifier);
            }
        }
    }

    /// Returns whether the document has the hash field `identifier`, which has the type VECTOR.
    fn has_vector(&self, identifier: &[u8]) -> bool;

    fn get_expiry_unix_ms(&self) -> Option<u64> {
        None
    }

    fn get_schema_version(&self) -> vecgraft_model::SchemaVersion {
        0
    }

    /// Starts loading the document into the CPU cache.
    fn prefetch_fields(&self) {}
}

/// Stands for a document without an expiry time, in an index whose only field is a required vector.
#[derive(Clone)]
pub struct VectorOnlyDocument;

impl DocumentFields for VectorOnlyDocument {
    fn get_key(&self) -> &[u8] {
        &[]
    }

    fn get_value(&self, _identifier: &[u8]) -> Option<&[u8]> {
        None
    }

    fn has_vector(&self, _identifier: &[u8]) -> bool {
        true
    }
}

pub(crate) enum FieldIndex {
    /// A TAG or TEXT field, and the rows that have the field.
    Terms(LazyIndex<TermIndex>, RoaringBitmap),
    /// A NUMERIC field, and the rows that have the field.
    Numeric(LazyIndex<NumericIndex>, RoaringBitmap),
    Keys(Box<BlockBounds>),
    /// The rows that have a VECTOR field, or the members.
    Rows(RoaringBitmap),
    /// A VECTOR field that every member has.
    RequiredVector,
}

/// The column of a field, once it covers the whole segment.
#[derive(Clone)]
pub(crate) enum SharedColumn {
    Keys(Arc<[AtomicU64]>),
    Fingerprints(Arc<[AtomicU16]>),
}

impl FieldIndex {
    #[inline]
    pub fn get_terms(&self) -> &TermIndex {
        match self {
            Self::Terms(terms, _) => terms,
            _ => unreachable!("the field must have the type TAG or TEXT"),
        }
    }

    #[inline]
    pub fn get_numbers(&self) -> &NumericIndex {
        match self {
            Self::Numeric(numbers, _) => numbers,
            _ => unreachable!("the field must have the type NUMERIC"),
        }
    }

    /// Returns the rows that have the field, or `None` if every member has it.
    #[inline]
    pub fn get_present_rows(&self) -> Option<&RoaringBitmap> {
        match self {
            Self::Terms(_, rows) | Self::Numeric(_, rows) | Self::Rows(rows) => Some(rows),
            Self::Keys(_) | Self::RequiredVector => None,
        }
    }

    /// Returns whether that changes the rows that have the field.
    pub fn set_presence(&mut self, row: u32, is_present: bool) -> bool {
        let (Self::Terms(_, rows) | Self::Numeric(_, rows) | Self::Rows(rows)) = self else {
            unreachable!("the field must have a bitmap");
        };
        match is_present {
            true => rows.insert(row),
            false => rows.remove(row),
        }
    }

    /// Returns false for a TAG, TEXT or NUMERIC field that no row has had.
    pub fn is_allocated(&self) -> bool {
        !matches!(
            self,
            Self::Terms(LazyIndex(None), _) | Self::Numeric(LazyIndex(None), _)
        )
    }

    fn share_column(&mut self) -> Option<SharedColumn> {
        match self {
            Self::Terms(terms, _) => terms
                .0
                .as_mut()?
                .share_fingerprints()
                .map(SharedColumn::Fingerprints),
            Self::Numeric(numbers, _) => numbers.0.as_mut()?.share_keys().map(SharedColumn::Keys),
            Self::Keys(_) | Self::Rows(_) | Self::RequiredVector => None,
        }
    }

    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Terms(terms, rows) => terms.get_memory_bytes() + count_bitmap_bytes(rows),
            Self::Numeric(numbers, rows) => numbers.get_memory_bytes() + count_bitmap_bytes(rows),
            Self::Keys(bounds) => size_of::<BlockBounds>() + bounds.get_memory_bytes(),
            Self::Rows(rows) => count_bitmap_bytes(rows),
            Self::RequiredVector => 0,
        }
    }
}

pub struct Segment {
    pub(crate) first_row: u32,
    /// Parallel to the schema's fields, then a NUMERIC index of the expiry times, the keys and the members.
    pub(crate) fields: Box<[Arc<RwLock<FieldIndex>>]>,
    /// Parallel to `fields`.
    pub(crate) columns: Box<[OnceLock<SharedColumn>]>,
    /// Parallel to `fields`.
    pub(crate) row_caches: Box<[Mutex<RowCacheReference>]>,
    /// The rows for which the bulk load had several documents, and indexed one.
    pub(crate) contested_rows: Vec<u32>,
}

impl Segment {
    pub(crate) fn new(segment_index: usize, mut fields: Vec<FieldIndex>) -> Self {
        let share_column = |field: &mut FieldIndex| {
            (field.share_column()).map_or_else(OnceLock::new, OnceLock::from)
        };
        Self {
            first_row: segment_index as u32 * SEGMENT_ROW_COUNT,
            columns: fields.iter_mut().map(share_column).collect(),
            row_caches: fields.iter().map(|_| Mutex::default()).collect(),
            fields: fields.into_iter().map(RwLock::new).map(Arc::new).collect(),
            contested_rows: Vec::new(),
        }
    }

    /// Runs `edit` under the field's lock, and returns the bytes that it has added.
    pub(crate) fn edit_field(
        &self,
        field_index: usize,
        edit: impl FnOnce(&mut FieldIndex),
    ) -> isize {
        let mut field = self.fields[field_index].write();
        let old_bytes = field.get_memory_bytes();
        edit(&mut field);
        if self.columns[field_index].get().is_none()
            && let Some(column) = field.share_column()
        {
            self.columns[field_index].get_or_init(|| column);
        }
        field.get_memory_bytes() as isize - old_bytes as isize
    }

    #[inline]
    pub(crate) fn read_terms(&self, field_index: usize) -> MappedRwLockReadGuard<'_, TermIndex> {
        RwLockReadGuard::map(self.fields[field_index].read(), FieldIndex::get_terms)
    }

    #[inline]
    pub(crate) fn read_numbers(
        &self,
        field_index: usize,
    ) -> MappedRwLockReadGuard<'_, NumericIndex> {
        RwLockReadGuard::map(self.fields[field_index].read(), FieldIndex::get_numbers)
    }

    pub(crate) fn read_members(&self) -> MappedRwLockReadGuard<'_, RoaringBitmap> {
        RwLockReadGuard::map(
            self.fields[self.fields.len() - 1].read(),
            |field| match field {
                FieldIndex::Rows(members) => members,
                _ => unreachable!("the last field index must hold the members"),
            },
        )
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.count_field_bytes(0..self.fields.len())
    }

    pub(crate) fn count_field_bytes(&self, field_indexes: std::ops::Range<usize>) -> usize {
        (self.fields[field_indexes].iter())
            .map(|field| FIELD_BYTES + field.read().get_memory_bytes())
            .sum()
    }
}

#[inline]
pub(crate) fn get_expiry(document: &impl DocumentFields) -> Option<f64> {
    document.get_expiry_unix_ms().map(convert_expiry)
}

/// Returns a stored expiry time as the value of a NUMERIC field. It is exact for the next 285,000
/// years, and so is a time that was given after the clock stepped back, which is negative.
#[inline]
pub(crate) fn convert_expiry(stored_time: u64) -> f64 {
    stored_time as i64 as f64
}

#[inline]
pub fn visit_terms(kind: &FieldKind, value: &[u8], mut visit: impl FnMut(&[u8])) {
    match *kind {
        FieldKind::Tag {
            separator,
            is_case_sensitive,
        } => {
            split_tags(value, separator, is_case_sensitive).for_each(|tag| visit(&tag));
        }
        _ => visit_words(value, visit),
    }
}
