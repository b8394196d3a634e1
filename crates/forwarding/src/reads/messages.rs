//! Messages of a link for reads. Each frame is a list, and an empty list of replies is a heartbeat.

use crate::{EncodedRequest, EncodedResult, RequestOutcome};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::{CommandError, Position};

/// A node that owes a reply sends a frame at least this often.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

/// A frame takes further replies up to this size. The sender has not reserved memory for them, so it reads
/// the next frame only after its connections have taken those of a large one.
pub(super) const MAX_FRAME_BYTES: usize = 1 << 20;

/// A reply of this size is copied on another thread, because that would block an event loop for milliseconds.
pub const MIN_LARGE_REPLY_BYTES: usize = 4 << 20;

pub(super) type BatchId = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForwardedRead {
    pub request: EncodedRequest,
    pub is_transaction: bool,
    pub min_position: Position,
    /// The client's own `MIN`, which must be a position of the answering node's history.
    pub client_min_position: Position,
    /// From the read's arrival to that of the newest input of its connection.
    pub pipeline_wait: Duration,
    /// What was left of its `TIMEOUT` when its batch began.
    pub timeout: Option<Duration>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBatch {
    pub reads: Arc<[ForwardedRead]>,
    /// The time that earlier attempts have taken. It counts toward each `TIMEOUT`.
    pub routing_wait: Duration,
    /// The longest wait for a `min_position`.
    pub position_timeout: Duration,
    /// What the sender has memory for.
    pub max_reply_bytes: usize,
    /// A node sees one batch of each connection, and so cannot detect that overload. The kind of message carries it.
    #[serde(skip)]
    pub is_sender_overloaded: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ReadMessage {
    Execute(BatchId, ReadBatch),
    /// The node answers with a frame, which ends the link's silence.
    Cancel(BatchId),
    /// `Execute` with `is_sender_overloaded`. It needs version 5.
    ExecuteInOverload(BatchId, ReadBatch),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BatchReply {
    /// Set if `FAILOVER FORCE` has abandoned the first read's `min_position`. Only that read has run.
    pub lost_position_error: Option<CommandError>,
    /// For the first reads of the batch.
    pub outcomes: Vec<RequestOutcome>,
    pub end: BatchEnd,
    /// A position that the node has reached.
    pub position: Position,
    /// The time for which the batch waited for a `min_position`.
    pub position_wait: Duration,
    /// How long a further search would wait on the node.
    pub queue_delay: Duration,
    /// A read has waited for an index or a holder, or the router for a node. Its client may have left.
    pub has_waited_for_data: bool,
}

/// Why a reply has no outcome for the next read of its batch.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum BatchEnd {
    /// No read is left, or the finished ones should not wait for the others.
    #[default]
    Finished,
    /// The node did not reach `min_position` within `position_timeout`.
    Behind,
    /// The reply has this size, which exceeds what is left of `max_reply_bytes`.
    ReplyTooLarge(usize),
    /// The node does not serve or is overloaded. Another node may answer.
    Refused(CommandError),
}

impl BatchReply {
    pub(super) fn count_bytes(&self) -> usize {
        (self
            .outcomes
            .iter()
            .flatten()
            .map(EncodedResult::count_bytes))
        .sum()
    }

    /// Returns whether the node has waited in vain for the vectors of another.
    pub(super) fn lacks_holder(&self) -> bool {
        self.has_waited_for_data && matches!(self.end, BatchEnd::Refused(CommandError::Loading(_)))
    }

    /// Returns whether the node has refused for another reason than its load or a holder.
    pub(super) fn has_stopped_serving(&self) -> bool {
        !self.has_waited_for_data && matches!(self.end, BatchEnd::Refused(CommandError::Loading(_)))
    }

    /// Returns the latency that the sender adds to its sample of this reply.
    pub(super) fn get_refusal_cost(&self) -> Duration {
        const REFUSAL_COST: Duration = Duration::from_millis(20);
        match self.end {
            BatchEnd::Refused(_) => REFUSAL_COST,
            _ => Duration::ZERO,
        }
    }
}
