//! Reads one field of rows in any segments, while the index is being updated.

use crate::column::Element;
use crate::growth::has_terms;
use crate::index::FilterIndex;
use crate::numeric_index::{ABSENT_KEY, decode_numeric_key};
use crate::segment::{FieldIndex, Segment, SharedColumn};
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use crate::term_set::TermSet;
use crate::word_order::WordOrders;
use parking_lot::RwLockReadGuard;
use std::sync::Arc;
use std::sync::atomic::{Ordering::Acquire, fence};

/// The rows whose values are read together.
pub(crate) const GROUP_ROW_COUNT: usize = u64::BITS as usize;

/// It takes no lock where a shared column has the answer. Otherwise it holds the lock of the last
/// segment that it has read until it is dropped, so take no other lock meanwhile.
pub struct FieldReader<'a> {
    segments: &'a [Arc<Segment>],
    field_index: usize,
    has_terms: bool,
    /// With the index of its segment.
    locked_field: Option<(usize, RwLockReadGuard<'a, FieldIndex>)>,
}

impl FilterIndex {
    #[inline]
    pub fn read_field(&self, field_index: usize) -> FieldReader<'_> {
        FieldReader {
            segments: &self.segments,
            field_index,
            has_terms: (self.definition.fields.get(field_index)).is_some_and(has_terms),
            locked_field: None,
        }
    }
}

impl<'a> FieldReader<'a> {
    #[inline(always)]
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
    pub fn find_address(&self, row: u32) -> Option<*const u8> {
        let offset = (row % SEGMENT_ROW_COUNT) as usize;
        Some(match self.find_column(row)? {
            SharedColumn::Keys(keys) => keys[offset].as_ptr().cast(),
            SharedColumn::Fingerprints(fingerprints) => fingerprints[offset].as_ptr().cast(),
        })
    }

    /// Returns the key of a NUMERIC field or the fingerprint of a TAG or TEXT field, or 0 without one.
    #[inline]
    pub fn get_column_value(&mut self, row: u32) -> u64 {
        let offset = row % SEGMENT_ROW_COUNT;
        match self.find_column(row) {
            Some(SharedColumn::Keys(keys)) => keys[offset as usize].load(Acquire),
            Some(SharedColumn::Fingerprints(values)) => {
                values[offset as usize].load(Acquire).into()
            }
            None => match self.lock_field(row) {
                Some(FieldIndex::Numeric(numbers, _)) => {
                    numbers.get_key(offset).unwrap_or(ABSENT_KEY)
                }
                Some(FieldIndex::Terms(terms, _)) => terms.get_fingerprint(offset).into(),
                _ => 0,
            },
        }
    }

    /// Sets `values` to the `get_column_value` of up to 64 rows. Their cache misses and page walks overlap
    /// only in a loop that does nothing else.
    #[inline(always)]
    pub(crate) fn read_column_values(
        &mut self,
        rows: impl Iterator<Item = u32>,
        values: &mut [u64; GROUP_ROW_COUNT],
    ) {
        match self.has_terms {
            false => self.gather_values(rows, values, |column| match column {
                SharedColumn::Keys(keys) => keys,
                SharedColumn::Fingerprints(_) => &[],
            }),
            true => self.gather_values(rows, values, |column| match column {
                SharedColumn::Keys(_) => &[],
                SharedColumn::Fingerprints(fingerprints) => fingerprints,
            }),
        }
    }

    #[inline(always)]
    fn gather_values<Atomic: Element<Value: Into<u64>>>(
        &mut self,
        rows: impl Iterator<Item = u32>,
        values: &mut [u64; GROUP_ROW_COUNT],
        get_elements: impl Fn(&SharedColumn) -> &[Atomic],
    ) {
        let zero = Atomic::default();
        let (mut elements, mut row_count) = ([&zero; GROUP_ROW_COUNT], 0);
        for row in rows {
            let column = self.find_column(row).map_or(&[][..], &get_elements);
            (elements[row_count], values[row_count]) =
                match column.get((row % SEGMENT_ROW_COUNT) as usize) {
                    Some(element) => (element, 0),
                    None => (&zero, self.get_column_value(row)),
                };
            row_count += 1;
        }
        for (value, element) in values.iter_mut().zip(&elements[..row_count]) {
            *value |= element.get_value().into();
        }
        fence(Acquire);
    }

    /// Appends the NUMERIC value of each of `rows`, which lie in one segment, or NaN if it has none.
    pub fn append_numbers(&mut self, rows: &[u32], numbers: &mut Vec<f64>) {
        // `ABSENT_KEY` decodes to NaN.
        match rows.first().and_then(|&row| self.find_column(row)) {
            Some(SharedColumn::Keys(keys)) => {
                let get_key = |&row: &u32| keys[(row % SEGMENT_ROW_COUNT) as usize].get_value();
                numbers.extend(rows.iter().map(get_key).map(decode_numeric_key));
                fence(Acquire);
            }
            _ => numbers.extend(
                rows.iter()
                    .map(|&row| decode_numeric_key(self.get_column_value(row))),
            ),
        }
    }

    /// Calls `visit` for each of `rows` with an integer that is ordered like its NUMERIC value.
    #[inline]
    pub fn visit_keys(&mut self, rows: &[u32], mut visit: impl FnMut(Option<u64>)) {
        let mut keys = [ABSENT_KEY; GROUP_ROW_COUNT];
        for rows in rows.chunks(GROUP_ROW_COUNT) {
            self.read_column_values(rows.iter().copied(), &mut keys);
            (keys[..rows.len()].iter()).for_each(|&key| visit((key != ABSENT_KEY).then_some(key)));
        }
    }

    #[inline]
    pub(crate) fn has_any_term(&mut self, terms: &TermSet, row: u32) -> bool {
        let fingerprint = self.get_column_value(row) as u16;
        terms.check_candidates(fingerprint, |term| {
            (self.lock_field(row))
                .is_some_and(|field| field.get_terms().has_term(term, row, fingerprint))
        })
    }

    #[inline]
    pub(crate) fn find_word_orders(&mut self, row: u32) -> Option<&WordOrders> {
        Some(&self.lock_field(row)?.get_terms().word_orders)
    }

    /// The result for a row that is not a member is unspecified.
    #[inline]
    pub(crate) fn has_value(&mut self, row: u32) -> bool {
        (self.lock_field(row))
            .is_some_and(|field| (field.get_present_rows()).is_none_or(|rows| rows.contains(row)))
    }
}
