//! Messages of `Service::Forwarding`. The dialer sends a `Greeting`, and then batches of requests
//! without waiting. The acceptor sends batches of replies in any order, the first one empty.

use crate::{Profile, WriteOrigin};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::{LogIndex, Position};
use vecgraft_state::holders::VectorRequest;

/// An acceptor with unfinished requests sends a batch at least this often, if only an empty one.
/// That tells a long request from a node that is paused or cut off.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

/// Increases on each link.
pub(crate) type RequestId = u64;
pub(crate) type RequestBatch = Vec<(RequestId, Request)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Selects the acceptor's event loop, modulo their number.
    pub link_number: u32,
    /// The dialing process has no other link to the acceptor.
    pub is_first: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    Vectors(Arc<VectorRequest>),
    Commands(Arc<Commands>),
    /// Has an empty answer, which renews the dialer's view of the link.
    Ping,
    /// Has the id of an earlier request, which is refused unless it has been answered.
    Cancel,
}

/// Consecutive requests of one client. The receiver executes them like a client's pipeline.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Commands {
    /// In RESP. Empty in a barrier, which has one reply.
    pub requests: Bytes,
    pub uses_resp3: bool,
    /// Only a search waits in the receiver's queue.
    pub has_search: bool,
    /// The receiver has applied this position before it executes any of them.
    pub min_position: Position,
    /// Time since the sender received the first request, which counts toward its deadline.
    pub age: Duration,
    /// The receiver refuses if a search would wait longer in its queue.
    pub max_queue_delay: Option<Duration>,
    /// Set in a batch for the primary.
    pub origin: Option<WriteOrigin>,
}

#[derive(Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The items of a `VectorRequest`, or the replies to a non-empty prefix of `Commands`.
    pub bytes: Bytes,
    /// No reply to `Commands` is at a later position.
    pub position: Position,
}

/// How busy one event loop is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoopLoad {
    /// The expected wait of a search that arrives now.
    pub queue_delay: Duration,
    /// The mean time for which one client's searches occupy the loop before another's run.
    pub turn_time: Duration,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LoopReport {
    pub profile: Profile,
    pub load: LoopLoad,
    pub loop_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReplyBatch {
    pub report: LoopReport,
    pub replies: Vec<(RequestId, Reply)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    pub result: Result<Answer, Refusal>,
    /// The part of the round trip that depends on the request, or that `LoopLoad` accounts for.
    pub execution_time: Duration,
}

/// Why a request has no answer. Unless it is `Interrupted`, it has had no effect.
#[derive(Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is not serving")]
    NotServing,
    #[error("its queue is too long")]
    Busy,
    #[error("the request was cancelled")]
    Cancelled,
    #[error("the execution was interrupted")]
    Interrupted,
    #[error("it is at log index {log_index}: expected at least {expected}")]
    Behind {
        log_index: LogIndex,
        expected: LogIndex,
    },
    #[error("it has not reached position {0}")]
    PositionNotReached(Position),
    /// A new attempt succeeds once the asking node has caught up.
    #[error("at log index {log_index} it no longer has a vector that this node has not replaced")]
    Overwritten { log_index: LogIndex },
    #[error("{0}")]
    Failed(String),
}
