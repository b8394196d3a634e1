//! Chooses the heap blocks of a shrinking list that its owner allocates again.
//!
//! Scattered deletes leave a few blocks in each of the allocator's pages, which then all stay resident.
//! A pass over the list packs the remaining blocks into fewer pages.

use std::ops::Range;

/// A pass begins once the list has lost its length divided by this.
const SHRINK_DIVISOR: u32 = 4;
/// The elements that a pass covers for each removal.
const STEP_LENGTH: u32 = 8;
/// A larger block has pages of its own.
pub const MAX_REALLOCATED_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct ReallocationCursor {
    /// The greatest length since the last pass began.
    max_length: u32,
    /// The pass has yet to cover the elements below this index.
    end_index: u32,
}

impl ReallocationCursor {
    /// Call it after each removal. Returns the indexes of the elements to allocate again.
    #[inline]
    pub fn advance_cursor(&mut self, length: usize) -> Range<usize> {
        let length = length as u32;
        self.max_length = self.max_length.max(length);
        if length < self.max_length - self.max_length / SHRINK_DIVISOR {
            (self.max_length, self.end_index) = (length, length);
        }
        let end_index = self.end_index.min(length);
        self.end_index = end_index.saturating_sub(STEP_LENGTH);
        self.end_index as usize..end_index as usize
    }
}
