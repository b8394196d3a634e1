//! Charges what the steps of one pipeline hold.

use vecgraft_model::{CommandError, Value};
use vecgraft_state::reply_budget::{check_read_memory, reserve_read_bytes};

/// The limit on the groups, sorted rows and result of one pipeline, as on a reply.
const MAX_PIPELINE_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct PipelineMemory {
    byte_count: usize,
    /// The values created for the current row. A step that keeps the row charges it again.
    row_byte_count: usize,
}

impl PipelineMemory {
    #[inline]
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), CommandError> {
        self.byte_count += byte_count;
        check_limit(self.byte_count)?;
        reserve_read_bytes(byte_count)
    }

    /// Charges the new `value` until `end_row`, and returns it.
    #[inline]
    pub fn add_row_value(&mut self, value: Value) -> Result<Value, CommandError> {
        self.row_byte_count += value.count_bytes();
        check_limit(self.byte_count + self.row_byte_count)?;
        check_read_memory().map(|()| value)
    }

    #[inline]
    pub fn end_row(&mut self) {
        self.row_byte_count = 0;
    }

    pub fn remove_bytes(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
    }
}

#[inline]
fn check_limit(byte_count: usize) -> Result<(), CommandError> {
    if byte_count > MAX_PIPELINE_BYTES {
        return Err(CommandError::LimitExceeded(format!(
            "the groups and rows of the aggregation exceed the limit of {MAX_PIPELINE_BYTES} bytes: narrow the query"
        )));
    }
    Ok(())
}
