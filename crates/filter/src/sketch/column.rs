//! The sketches of one field.

use super::layout::{EntryLayout, PAGE_ENTRY_COUNT};
use super::scale::Scale;
use crate::field_reader::FieldReader;
use crate::index::FilterIndex;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use vecgraft_memory::{AtomicTable, prefetch_cache_line};

pub(super) const PAGE_MEMORY_BYTES: usize = size_of::<([u16; PAGE_ENTRY_COUNT], u64)>();
/// A summary has one bit for each value of the bits of a sketch above this many.
const SUMMARY_SHIFT: u32 = u16::BITS - u64::BITS.ilog2();
const SAMPLE_LENGTH: u64 = 4096;

pub(super) struct SketchColumn {
    pub field_index: usize,
    /// `None` for a TAG field, whose sketches are its fingerprints.
    pub scale: Option<Scale>,
    /// For each page, the high bytes and the low bytes of its sketches. The former decide about most, so a
    /// test of a page seldom reads a second cache line.
    pub planes: [AtomicTable<AtomicU8>; 2],
    /// For each page, the summary of all sketches that it has had.
    pub summaries: AtomicTable<AtomicU64>,
}

pub(super) fn summarize_sketches(sketches: &RangeInclusive<u16>) -> u64 {
    let [first, last] = [sketches.start(), sketches.end()].map(|sketch| sketch >> SUMMARY_SHIFT);
    u64::MAX << first & !(u64::MAX << last << 1)
}

/// Returns the bits of a summary that stand only for sketches among `sketches`.
pub(super) fn summarize_enclosed(sketches: &RangeInclusive<u16>) -> u64 {
    let first = u32::from(*sketches.start()).div_ceil(1 << SUMMARY_SHIFT);
    let end = (u32::from(*sketches.end()) + 1) >> SUMMARY_SHIFT;
    u64::MAX.unbounded_shl(first) & !u64::MAX.unbounded_shl(end)
}

impl SketchColumn {
    /// Returns a column without sketches, whose scale fits the current values.
    pub fn new(index: &FilterIndex, layout: &impl EntryLayout, field_index: usize) -> Self {
        let entry_count = (layout.get_page_count() * PAGE_ENTRY_COUNT) as u64;
        let fit_scale = || {
            let mut field = index.read_field(field_index);
            let entries = (0..SAMPLE_LENGTH)
                .filter_map(|index| (index * 0x9e37_79b1).checked_rem(entry_count));
            let rows = entries.filter_map(|entry| layout.find_row(entry as usize));
            Scale::from_sample(rows.map(|row| field.get_column_value(row)).collect())
        };
        Self {
            field_index,
            scale: (index.definition.fields[field_index].kind.has_numbers()).then(fit_scale),
            planes: [(); 2].map(|()| AtomicTable::new(PAGE_ENTRY_COUNT)),
            summaries: AtomicTable::new(1),
        }
    }

    pub fn reserve_pages(&self, page_count: usize) {
        // Readers take the capacity from the summaries, so those grow last.
        (self.planes.iter()).for_each(|plane| plane.reserve_rows(page_count));
        self.summaries.reserve_rows(page_count);
    }

    pub fn fill_pages(&self, index: &FilterIndex, layout: &impl EntryLayout, pages: Range<usize>) {
        let mut rows = Vec::with_capacity(PAGE_ENTRY_COUNT);
        for page in pages {
            let entries = page * PAGE_ENTRY_COUNT..(page + 1) * PAGE_ENTRY_COUNT;
            rows.clear();
            rows.extend(entries.filter_map(|entry| Some((layout.find_row(entry)?, entry))));
            self.write_rows(&mut index.read_field(self.field_index), &rows, |_| {});
        }
    }

    /// Sets the sketch of each pair of a row and its entry, and reports the sketches that are new.
    /// No other thread may write to their pages.
    #[inline]
    pub fn write_rows(
        &self,
        field: &mut FieldReader,
        rows: &[(u32, usize)],
        mut report: impl FnMut(u16),
    ) {
        let (get_pages, get_summary) = (
            self.planes.each_ref().map(AtomicTable::create_row_getter),
            self.summaries.create_row_getter(),
        );
        let locate_entry = |entry: usize| {
            let (page, offset) = (entry / PAGE_ENTRY_COUNT, entry % PAGE_ENTRY_COUNT);
            (
                [&get_pages[0](page)[offset], &get_pages[1](page)[offset]],
                &get_summary(page)[0],
            )
        };
        for &(row, entry) in rows {
            let (bytes, summary) = locate_entry(entry);
            (field.find_address(row).into_iter()).for_each(prefetch_cache_line);
            (bytes.iter()).for_each(|byte| prefetch_cache_line(byte.as_ptr()));
            prefetch_cache_line(summary.as_ptr().cast());
        }
        for &(row, entry) in rows {
            let (value, (bytes, summary)) = (field.get_column_value(row), locate_entry(entry));
            let sketch =
                (self.scale.as_ref()).map_or(value as u16, |scale| scale.encode_key(value));
            if u16::from_be_bytes(bytes.map(|byte| byte.load(Relaxed))) != sketch {
                report(sketch);
            }
            (bytes.iter().zip(sketch.to_be_bytes()))
                .for_each(|(byte, new)| byte.store(new, Relaxed));
            summary.store(
                summary.load(Relaxed) | 1 << (sketch >> SUMMARY_SHIFT),
                Relaxed,
            );
        }
    }
}
