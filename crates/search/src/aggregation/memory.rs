//! Charges what the steps of one pipeline hold.

use vecgraft_model::CommandError;
use vecgraft_state::reply_budget::ReplyCharge;

/// The limit on the groups, sorted rows and result of one pipeline, as on a reply.
const MAX_PIPELINE_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct PipelineMemory {
    byte_count: usize,
    charge: ReplyCharge,
}

impl PipelineMemory {
    #[inline]
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), CommandError> {
        self.byte_count += byte_count;
        if self.byte_count > MAX_PIPELINE_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "the groups and rows of the aggregation exceed the limit of {MAX_PIPELINE_BYTES} bytes: narrow the query"
            )));
        }
        self.charge.grow_to(self.byte_count)
    }

    pub fn remove_bytes(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
    }
}
