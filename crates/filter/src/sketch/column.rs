//! The sketches of one field.

use super::layout::{EntryLayout, PAGE_ENTRY_COUNT};
use super::scale::Scale;
use crate::field_reader::FieldReader;
use crate::index::FilterIndex;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use vecgraft_memory::{AtomicTable, load_shared_bytes, prefetch_cache_line};

pub(super) type Page = [u16; PAGE_ENTRY_COUNT];
pub(super) const PAGE_MEMORY_BYTES: usize = size_of::<(Page, u64)>();
/// A summary has one bit for each value of the bits of a sketch above this many.
const SUMMARY_SHIFT: u32 = u16::BITS - u64::BITS.ilog2();
const SAMPLE_LENGTH: u64 = 4096;

pub(super) struct SketchColumn {
    pub field_index: usize,
    /// `None` for a TAG field, whose sketches are its fingerprints.
    pub scale: Option<Scale>,
    pages: AtomicTable<AtomicU8>,
    /// For each page, the summary of all sketches that it has had.
    summaries: AtomicTable<AtomicU64>,
}

pub(super) fn summarize_sketches(sketches: &RangeInclusive<u16>) -> u64 {
    let [first, last] = [sketches.start(), sketches.end()].map(|sketch| sketch >> SUMMARY_SHIFT);
    u64::MAX << first & !(u64::MAX << last << 1)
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
            pages: AtomicTable::new(size_of::<Page>()),
            summaries: AtomicTable::new(1),
        }
    }

    pub fn reserve_pages(&self, page_count: usize) {
        // Readers take the capacity from the summaries, so those grow last.
        self.pages.reserve_rows(page_count);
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
        let (get_page, get_summary) = (
            self.pages.create_row_getter(),
            self.summaries.create_row_getter(),
        );
        let locate_entry = |entry: usize| {
            let (page, offset) = (entry / PAGE_ENTRY_COUNT, entry % PAGE_ENTRY_COUNT);
            (
                &get_page(page).as_chunks::<2>().0[offset],
                &get_summary(page)[0],
            )
        };
        for &(row, entry) in rows {
            let (bytes, summary) = locate_entry(entry);
            (field.find_address(row).into_iter()).for_each(prefetch_cache_line);
            prefetch_cache_line(bytes.as_ptr().cast());
            prefetch_cache_line(summary.as_ptr().cast());
        }
        for &(row, entry) in rows {
            let (value, (bytes, summary)) = (field.get_column_value(row), locate_entry(entry));
            let sketch =
                (self.scale.as_ref()).map_or(value as u16, |scale| scale.encode_key(value));
            if u16::from_ne_bytes(bytes.each_ref().map(|byte| byte.load(Relaxed))) != sketch {
                report(sketch);
            }
            (bytes.iter().zip(sketch.to_ne_bytes()))
                .for_each(|(byte, new)| byte.store(new, Relaxed));
            summary.store(
                summary.load(Relaxed) | 1 << (sketch >> SUMMARY_SHIFT),
                Relaxed,
            );
        }
    }

    /// Returns a function from a page to its summary, which is 0 for a page without sketches.
    #[inline(always)]
    pub fn create_summary_getter(&self) -> impl Fn(u32) -> u64 {
        let (capacity, get_row) = (
            self.summaries.get_capacity(),
            self.summaries.create_row_getter(),
        );
        move |page| match (page as usize) < capacity {
            true => get_row(page as usize)[0].load(Relaxed),
            false => 0,
        }
    }

    #[inline(always)]
    pub fn prefetch_pages(&self, pages: &[u32]) {
        self.pages.prefetch_rows(pages);
    }

    /// The summary of `page` must not be 0.
    #[inline(always)]
    pub fn load_page(&self, page: u32, sketches: &mut Page) {
        load_shared_bytes(
            self.pages.get_row(page as usize),
            bytemuck::cast_slice_mut(sketches),
        );
    }
}
