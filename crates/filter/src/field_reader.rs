//! Reads one field of rows in any segments, while the index is being updated.

use crate::index::FilterIndex;
use crate::numeric_index::ABSENT_KEY;
use crate::segment::{FieldIndex, SEGMENT_ROW_COUNT, Segment, SharedColumn, get_segment_index};
use crate::term_index::Term;
use parking_lot::RwLockReadGuard;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

/// It takes no lock where a shared column has the answer. Otherwise it holds the lock of the last
/// segment that it has read until it is dropped, so take no other lock meanwhile.
pub struct FieldReader<'a> {
    segments: &'a [Arc<Segment>],
    field_index: usize,
    /// With the index of its segment.
    locked_field: Option<(usize, RwLockReadGuard<'a, FieldIndex>)>,
}

impl FilterIndex {
    pub fn read_field(&self, field_index: usize) -> FieldReader<'_> {
        FieldReader {
            segments: &self.segments,
            field_index,
            locked_field: None,
        }
    }
}

impl<'a> FieldReader<'a> {
    #[inline]
    fn find_column(&self, row: u32) -> Option<&'a SharedColumn> {
        self.segments.get(get_segment_index(row))?.columns[self.field_index].get()
    }

    #[inline]
    fn lock_field(&mut self, row: u32) -> Option<&FieldIndex> {
        let segment_index = get_segment_index(row);
        self.locked_field.take_if(|(own, _)| *own != segment_index);
        let segment = self.segments.get(segment_index)?;
        let lock_field = || (segment_index, segment.fields[self.field_index].read());
        Some(&self.locked_field.get_or_insert_with(lock_field).1)
    }

    /// Returns an address to prefetch before a read of `row`.
    #[inline]
    pub(crate) fn find_address(&self, row: u32) -> Option<*const u8> {
        let offset = (row % SEGMENT_ROW_COUNT) as usize;
        Some(match self.find_column(row)? {
            SharedColumn::Keys(keys) => keys[offset].as_ptr().cast(),
            SharedColumn::Fingerprints(fingerprints) => fingerprints[offset].as_ptr().cast(),
        })
    }

    /// Returns an integer that is ordered like the value of a NUMERIC field.
    #[inline]
    pub fn get_key(&mut self, row: u32) -> Option<u64> {
        let offset = row % SEGMENT_ROW_COUNT;
        match self.find_column(row) {
            Some(SharedColumn::Keys(keys)) => {
                Some(keys[offset as usize].load(Acquire)).filter(|&key| key != ABSENT_KEY)
            }
            _ => self.lock_field(row)?.get_numbers().get_key(offset),
        }
    }

    #[inline]
    pub(crate) fn has_term(&mut self, term: &Term, row: u32) -> bool {
        if let Some(SharedColumn::Fingerprints(fingerprints)) = self.find_column(row)
            && !term.may_match(fingerprints[(row % SEGMENT_ROW_COUNT) as usize].load(Acquire))
        {
            return false;
        }
        (self.lock_field(row)).is_some_and(|field| field.get_terms().has_term(term, row))
    }

    #[inline]
    pub(crate) fn has_value(&mut self, row: u32) -> bool {
        (self.lock_field(row)).is_some_and(|field| field.has_value(row))
    }
}
