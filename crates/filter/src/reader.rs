//! How an evaluation reads a filter index that is being updated.
//!
//! An evaluation reads one term of one segment at a time, which takes well under 1 ms, and holds no
//! reference in between. So its result is exact for every row that did not change meanwhile, and
//! contains only rows that were members at some time.

use crate::index::FilterIndex;
use crate::segment::Segment;
use roaring::RoaringBitmap;

/// Holds a lock on a filter index and its documents.
pub trait IndexReader {
    /// Returns `None` if the index has no members or no longer exists.
    fn get_index(&self) -> Option<&FilterIndex>;

    /// Returns the value of the TEXT field `identifier` of a row, to verify a phrase.
    fn get_value(&self, row: u32, identifier: &[u8]) -> Option<&[u8]>;

    /// Returns the rows that match a `VECTOR_RANGE` term, or `None` if there are none.
    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap>;

    /// Lets a waiting writer run.
    fn yield_lock(&mut self);

    fn run_unlocked(&mut self, task: impl FnOnce());
}

/// Lets a waiting writer run, and returns a segment if it exists afterwards.
#[inline]
pub(crate) fn open_segment(
    reader: &mut impl IndexReader,
    segment_index: usize,
) -> Option<&Segment> {
    reader.yield_lock();
    reader.get_index()?.segments.get(segment_index)
}
