//! How an evaluation reads a filter index that is being updated.
//!
//! An evaluation locks one field of one segment at a time, for well under 1 ms. So its result is
//! exact for every row that did not change meanwhile, and has no row that no update has named.

use crate::index::FilterIndex;
use crate::predicate::Predicate;
use crate::segment::Segment;
use roaring::RoaringBitmap;
use std::ops::ControlFlow;

/// Gives access to a filter index and its documents.
pub trait IndexReader {
    /// Returns `None` if the index has no members, or the read was cancelled.
    fn get_index(&self) -> Option<&FilterIndex>;

    /// Calls `visit` with the value of the hash field `identifier` of each of up to 64 `rows`. An absent
    /// value is empty.
    fn visit_values(
        &self,
        rows: &[u32],
        identifier: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    );

    /// Returns the rows that match a `VECTOR_RANGE` term, or `None` if there are none.
    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap>;

    /// Returns the rows of the keys of `INKEYS`, and possibly rows that are no members.
    fn get_key_rows(&self) -> Option<&RoaringBitmap> {
        None
    }

    /// Lets cheaper reads run. It is called between two steps, without any lock.
    fn check_cancellation(&mut self);
}

/// Returns the rows that the reader lists for a `VectorRange` or `Keys` predicate.
#[inline]
pub(crate) fn find_listed_rows<'a>(
    reader: &'a impl IndexReader,
    predicate: &Predicate,
) -> Option<&'a RoaringBitmap> {
    match predicate {
        Predicate::VectorRange { range_index } => reader.get_range_matches(*range_index),
        _ => reader.get_key_rows(),
    }
}

/// Begins a step on a segment, if that exists.
#[inline]
pub(crate) fn open_segment(
    reader: &mut impl IndexReader,
    segment_index: usize,
) -> Option<&Segment> {
    reader.check_cancellation();
    Some(reader.get_index()?.segments.get(segment_index)?)
}
