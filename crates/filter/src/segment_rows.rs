//! Divides the rows of a filter index into segments.

use std::ops::RangeInclusive;

/// Rows that share `row / SEGMENT_ROW_COUNT` are in one segment.
pub const SEGMENT_ROW_COUNT: u32 = 1 << 18;

#[inline]
pub fn get_segment_index(row: u32) -> usize {
    (row / SEGMENT_ROW_COUNT) as usize
}

pub fn get_segment_rows(segment_index: usize) -> RangeInclusive<u32> {
    let first_row = segment_index as u32 * SEGMENT_ROW_COUNT;
    first_row..=first_row + (SEGMENT_ROW_COUNT - 1)
}
