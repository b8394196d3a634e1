//! Messages of `Service::Reads`. The dialer sends batches of requests without waiting, and gets
//! batches of replies in any order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_model::LogIndex;
use vecgraft_state::holders::VectorRequest;

/// Increases on each connection.
pub(crate) type RequestId = u64;
pub(crate) type RequestBatch = Vec<(RequestId, Request)>;
pub(crate) type ReplyBatch = Vec<(RequestId, Reply)>;
pub(crate) type Reply = Result<Bytes, Refusal>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Vectors(Arc<VectorRequest>),
}

#[derive(Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is not serving")]
    NotServing,
    #[error("it has {max_count} unfinished requests from this node")]
    Busy { max_count: usize },
    #[error("it is at log index {log_index}: expected at least {expected}")]
    Behind {
        log_index: LogIndex,
        expected: LogIndex,
    },
    /// A new attempt succeeds once the asking node has caught up.
    #[error("at log index {log_index} it no longer has a vector that this node has not replaced")]
    Overwritten { log_index: LogIndex },
    #[error("{0}")]
    Failed(String),
}
