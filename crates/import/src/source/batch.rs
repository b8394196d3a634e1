//! The interface of every reader.

use crate::row::Row;
use anyhow::Result;

pub const MAX_BATCH_ROW_COUNT: usize = 256;
/// A batch of large rows ends at about this size.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

pub struct Batch {
    /// The part of the work that can run on any thread.
    pub decode_rows: Box<dyn FnOnce() -> Result<Vec<Row>> + Send>,
    pub row_count: usize,
    /// Keys of a Redis that are not hashes.
    pub skipped_count: u64,
    /// Opening the input at this offset continues after the batch.
    pub end_offset: u64,
    /// The share of the input up to there.
    pub fraction: f64,
}

pub trait Source: Send {
    fn read_batch(&mut self) -> Result<Option<Batch>>;
}
