//! Lets a reader attach data that it has derived from one field's values to a segment.

use crate::index::FilterIndex;
use parking_lot::MutexGuard;
use std::any::Any;
use std::sync::Weak;

pub trait RowCache: Any + Send + Sync {
    /// Is called for the rows whose value changes, by the update that changes it.
    fn invalidate_rows(&self, rows: &[u32]);
}

/// The segment does not keep a cache alive.
pub type RowCacheReference = Option<Weak<dyn RowCache>>;

impl FilterIndex {
    /// Returns `None` if the index has no such segment. Updates wait for the guard.
    pub fn lock_row_cache(
        &self,
        segment_index: usize,
        field_index: usize,
    ) -> Option<MutexGuard<'_, RowCacheReference>> {
        Some(self.segments.get(segment_index)?.row_caches[field_index].lock())
    }
}
