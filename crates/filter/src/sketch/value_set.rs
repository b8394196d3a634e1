//! Tests pages against a set of sketches. It reads as little as decides: a page's summary, then its high
//! bytes, then its low bytes. Each of those passes requests the cache lines of the next.

use super::column::{SketchColumn, summarize_enclosed, summarize_sketches};
use super::layout::PAGE_ENTRY_COUNT;
use crate::fingerprint::SEVERAL_TERMS;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use vecgraft_distance::{KernelTask, Kernels, run_task};
use vecgraft_memory::prefetch_to_second_level;

/// Pages that are evaluated together, one term after the other.
pub(super) const GROUP_PAGE_COUNT: usize = 512;
/// A pass has one word for this many pages, with a bit for each that it must read.
const BLOCK_PAGE_COUNT: usize = u64::BITS as usize;
/// The pages of a cell are mostly consecutive, and this many summaries fill half a cache line.
const SUMMARY_PREFETCH_STEP: usize = 4;
/// If the summaries of a group decide fewer than one page in this many, those of the next few are not read.
const MIN_DECIDED_DIVISOR: u32 = 8;
const SKIPPED_GROUP_COUNT: u32 = 7;
/// With more ranges than the first count, it is faster to look candidates up in a bit set. With more than the
/// second, all sketches are candidates.
const MAX_RANGE_COUNTS: [usize; 2] = [3, 48];
/// With more signatures, every row with several terms is selected.
const MAX_SIGNATURE_COUNT: usize = 16;
const SET_WORD_COUNT: usize = (1 << u16::BITS) / u64::BITS as usize;

type PageBytes = [u8; PAGE_ENTRY_COUNT];

/// The sketches of one column that lie in one of `ranges` or have all bits of one of `signatures`.
pub(super) struct ValueSet {
    pub column: Arc<SketchColumn>,
    /// None is empty.
    pub ranges: Vec<RangeInclusive<u16>>,
    pub signatures: Vec<u16>,
    lookups: Lookups,
    /// The further groups whose summaries are not read.
    skipped_group_count: u32,
}

/// What `ValueSet::prepare_lookups` derives.
#[derive(Default)]
struct Lookups {
    /// The bits of a summary that stand for some members, and those that stand for members only.
    summary: u64,
    enclosed_summary: u64,
    /// Ranges of high bytes, as the first and the span: those of members only, and those of some members.
    enclosed_bytes: Vec<(u8, u8)>,
    undecided_bytes: Vec<(u8, u8)>,
    bits: Option<Box<[u64; SET_WORD_COUNT]>>,
}

impl ValueSet {
    pub fn new(
        column: Arc<SketchColumn>,
        ranges: Vec<RangeInclusive<u16>>,
        signatures: Vec<u16>,
    ) -> Self {
        Self {
            column,
            ranges,
            signatures,
            lookups: Lookups::default(),
            skipped_group_count: 0,
        }
    }

    pub fn prepare_lookups(&mut self) {
        if self.signatures.len() > MAX_SIGNATURE_COUNT {
            self.signatures.clear();
            self.ranges.push(SEVERAL_TERMS..=u16::MAX);
        }
        let lookups = &mut self.lookups;
        if !self.signatures.is_empty() {
            lookups.summary = summarize_sketches(&(SEVERAL_TERMS..=u16::MAX));
        }
        for range in &self.ranges {
            lookups.summary |= summarize_sketches(range);
            lookups.enclosed_summary |= summarize_enclosed(range);
        }
        if self.ranges.len() > MAX_RANGE_COUNTS[1] {
            lookups.undecided_bytes.push((0, u8::MAX));
        } else {
            (self.ranges.iter()).for_each(|range| lookups.add_high_bytes(range));
        }
        if self.ranges.len() > MAX_RANGE_COUNTS[0] {
            let bits = lookups.bits.insert(Box::new([0; SET_WORD_COUNT]));
            for range in &self.ranges {
                let (first, last) = (usize::from(*range.start()), usize::from(*range.end()));
                for (word, start) in bits[first / 64..=last / 64]
                    .iter_mut()
                    .zip((first / 64 * 64..).step_by(64))
                {
                    *word |= u64::MAX << first.saturating_sub(start)
                        & u64::MAX >> (start + 63).saturating_sub(last);
                }
            }
        }
    }

    /// Takes at most `GROUP_PAGE_COUNT` pages. One beyond the column's capacity has only changed rows, so its
    /// result is arbitrary.
    pub fn select_entries(&mut self, pages: &[u32], masks: &mut [u64]) {
        match self.column.summaries.get_capacity() {
            0 => masks.fill(0),
            _ => run_task(SelectionTask(self, pages, masks)),
        }
    }

    /// Clears the masks that their summaries reject. Returns the pages that remain undecided.
    #[inline(always)]
    fn test_summaries(&self, kernels: impl Kernels, pages: &[u32], masks: &mut [u64]) -> u64 {
        let get_summary = self.column.summaries.create_array_getter::<1>();
        let (mut summaries, mut flags) = ([0; BLOCK_PAGE_COUNT], [0; BLOCK_PAGE_COUNT]);
        for (summary, &page) in summaries.iter_mut().zip(pages) {
            *summary = get_summary(page)[0].load(Relaxed);
        }
        for ((mask, flag), summary) in masks.iter_mut().zip(&mut flags).zip(&summaries) {
            *mask &= u64::from(summary & self.lookups.summary != 0).wrapping_neg();
            *flag = u8::from((*mask != 0) & (summary & !self.lookups.enclosed_summary != 0));
        }
        kernels.find_bytes_within(&flags, 1, 0)
    }

    /// Returns the entries that may be members, and those of them that need not be.
    #[inline(always)]
    fn test_high_bytes(&self, kernels: impl Kernels, high_bytes: &PageBytes) -> (u64, u64) {
        let (mut enclosed, mut undecided) = (0, 0);
        for &(first, span) in &self.lookups.enclosed_bytes {
            enclosed |= kernels.find_bytes_within(high_bytes, first, span);
        }
        for &(first, span) in &self.lookups.undecided_bytes {
            undecided |= kernels.find_bytes_within(high_bytes, first, span);
        }
        for signature in self.list_signatures(kernels, high_bytes) {
            undecided |= find_supersets(kernels, high_bytes, signature.to_be_bytes()[0]);
        }
        (enclosed | undecided, undecided)
    }

    /// Returns no signature if no entry of the page has several terms.
    #[inline(always)]
    fn list_signatures(&self, kernels: impl Kernels, high_bytes: &PageBytes) -> &[u16] {
        let [first, _] = SEVERAL_TERMS.to_be_bytes();
        match self.signatures.is_empty()
            || kernels.find_bytes_within(high_bytes, first, !first) == 0
        {
            true => &[],
            false => &self.signatures,
        }
    }

    /// The result is unspecified for the entries that are no `candidates`.
    #[inline(always)]
    fn find_members(
        &self,
        kernels: impl Kernels,
        [high_bytes, low_bytes]: &[PageBytes; 2],
        mut candidates: u64,
    ) -> u64 {
        let mut members = 0;
        if let Some(bits) = &self.lookups.bits {
            while let Some(index) = take_lowest_bit(&mut candidates) {
                let sketch = u16::from_be_bytes([high_bytes[index], low_bytes[index]]);
                members |= (bits[usize::from(sketch) / 64] >> (sketch % 64) & 1) << index;
            }
        } else {
            for range in &self.ranges {
                let ([first, first_low], [last, last_low]) = split_bounds(range);
                members |= kernels.find_bytes_within(high_bytes, first, last - first)
                    & (!kernels.find_bytes_within(high_bytes, first, 0)
                        | kernels.find_bytes_within(low_bytes, first_low, !first_low))
                    & (!kernels.find_bytes_within(high_bytes, last, 0)
                        | kernels.find_bytes_within(low_bytes, 0, last_low));
            }
        }
        for signature in self.list_signatures(kernels, high_bytes) {
            let [high, low] = signature.to_be_bytes();
            members |=
                find_supersets(kernels, high_bytes, high) & find_supersets(kernels, low_bytes, low);
        }
        members
    }
}

impl Lookups {
    fn add_high_bytes(&mut self, range: &RangeInclusive<u16>) {
        let ([first, first_low], [last, last_low]) = split_bounds(range);
        if first < last || (first_low, last_low) == (0, u8::MAX) {
            self.enclosed_bytes.push((first, last - first));
        }
        self.undecided_bytes
            .extend((first_low > 0).then_some((first, 0)));
        self.undecided_bytes
            .extend((last_low < u8::MAX).then_some((last, 0)));
        self.undecided_bytes.dedup();
    }
}

struct SelectionTask<'a>(&'a mut ValueSet, &'a [u32], &'a mut [u64]);

impl KernelTask for SelectionTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let Self(set, pages, masks) = self;
        let column = &*set.column;
        let get_bytes = [
            column.planes[0].create_array_getter::<PAGE_ENTRY_COUNT>(),
            column.planes[1].create_array_getter::<PAGE_ENTRY_COUNT>(),
        ];
        let get_line = |plane: usize, page| &get_bytes[plane](page).as_chunks().0[0];
        let prefetch_lines = |plane: usize, pages: &[u32], mut bits: u64| {
            while let Some(index) = take_lowest_bit(&mut bits) {
                prefetch_to_second_level(get_bytes[plane](pages[index]).as_ptr().cast());
            }
        };
        let (blocks, reads_summaries) =
            (pages.chunks(BLOCK_PAGE_COUNT), set.skipped_group_count == 0);
        if reads_summaries {
            let get_summary = column.summaries.create_array_getter::<1>();
            for &page in pages.iter().step_by(SUMMARY_PREFETCH_STEP) {
                prefetch_to_second_level(get_summary(page).as_ptr().cast());
            }
        }

        let (mut block_bits, mut tested_count, mut decided_count) =
            ([0; GROUP_PAGE_COUNT / BLOCK_PAGE_COUNT], 0, 0);
        for ((pages, masks), bits) in
            (blocks.clone().zip(masks.chunks_mut(BLOCK_PAGE_COUNT))).zip(&mut block_bits)
        {
            let mut flags = [0; BLOCK_PAGE_COUNT];
            for (flag, &mask) in flags.iter_mut().zip(&*masks) {
                *flag = u8::from(mask != 0);
            }
            let tested_bits = kernels.find_bytes_within(&flags, 1, 0);
            *bits = match reads_summaries {
                true => set.test_summaries(kernels, pages, masks),
                false => tested_bits,
            };
            tested_count += tested_bits.count_ones();
            decided_count += (tested_bits ^ *bits).count_ones();
            prefetch_lines(0, pages, *bits);
        }

        for ((pages, masks), bits) in
            (blocks.clone().zip(masks.chunks_mut(BLOCK_PAGE_COUNT))).zip(&mut block_bits)
        {
            let mut undecided_bits = 0;
            while let Some(index) = take_lowest_bit(bits) {
                let high_bytes = kernels.load_shared_line(get_line(0, pages[index]));
                let (candidates, undecided) = set.test_high_bytes(kernels, &high_bytes);
                masks[index] &= candidates;
                undecided_bits |= u64::from(masks[index] & undecided != 0) << index;
            }
            *bits = undecided_bits;
            prefetch_lines(1, pages, undecided_bits);
        }

        for ((pages, masks), bits) in
            (blocks.zip(masks.chunks_mut(BLOCK_PAGE_COUNT))).zip(&mut block_bits)
        {
            while let Some(index) = take_lowest_bit(bits) {
                let bytes = [
                    kernels.load_shared_line(get_line(0, pages[index])),
                    kernels.load_shared_line(get_line(1, pages[index])),
                ];
                masks[index] &= set.find_members(kernels, &bytes, masks[index]);
            }
        }

        set.skipped_group_count = match set.skipped_group_count {
            0 if decided_count * MIN_DECIDED_DIVISOR < tested_count => SKIPPED_GROUP_COUNT,
            count => count.saturating_sub(1),
        };
    }
}

#[inline(always)]
fn take_lowest_bit(bits: &mut u64) -> Option<usize> {
    let index = (*bits != 0).then_some(bits.trailing_zeros() as usize)?;
    *bits &= *bits - 1;
    Some(index)
}

/// Finds the `bytes` that have all of `bits`.
#[inline(always)]
fn find_supersets(kernels: impl Kernels, bytes: &PageBytes, bits: u8) -> u64 {
    let mut common_bits = *bytes;
    for byte in &mut common_bits {
        *byte &= bits;
    }
    kernels.find_bytes_within(&common_bits, bits, 0)
}

/// Returns the high and the low byte of each bound.
#[inline(always)]
fn split_bounds(range: &RangeInclusive<u16>) -> ([u8; 2], [u8; 2]) {
    (range.start().to_be_bytes(), range.end().to_be_bytes())
}
