//! The counters of a running backup, verification or restore.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, Default)]
pub struct Progress {
    /// An estimate while a backup runs.
    pub total_bytes: AtomicU64,
    pub processed_bytes: AtomicU64,
    /// The part of `processed_bytes` that was uploaded or downloaded.
    pub transferred_bytes: AtomicU64,
    /// The part of `transferred_bytes` that a backup has read from vector and payload tables.
    pub transferred_vector_bytes: AtomicU64,
}

impl Progress {
    pub(crate) fn add_block(&self, byte_count: u64, is_transferred: bool) {
        let processed_bytes = self.processed_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        self.total_bytes.fetch_max(processed_bytes, Relaxed);
        (self.transferred_bytes).fetch_add(byte_count * u64::from(is_transferred), Relaxed);
    }
}
