//! Messages of `Service::Reads`. The dialer sends batches of requests without waiting, and gets
//! batches of replies in any order. An empty batch of replies is a heartbeat.

use crate::ReadHorizon;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_model::LogIndex;
use vecgraft_state::Store;
use vecgraft_state::holders::VectorRequest;

/// Increases on each connection.
pub(crate) type RequestId = u64;
pub(crate) type RequestBatch = Vec<(RequestId, Request)>;
pub(crate) type ReplyBatch = Vec<(RequestId, Reply)>;
pub(crate) type Reply = Result<Bytes, Refusal>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Vectors(Arc<VectorRequest>),
    /// Sent first and then periodically. It has no reply.
    Status(ReaderStatus),
}

/// Describes the store of the node that asks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReaderStatus {
    pub cluster_id: Option<u64>,
    /// No running or later read is at an earlier log index.
    pub oldest_index: LogIndex,
}

impl ReaderStatus {
    pub fn describe_store(store: &Store, horizon: &mut ReadHorizon) -> Self {
        Self {
            cluster_id: get_cluster_id(store),
            oldest_index: horizon.find_oldest_index(store),
        }
    }
}

pub(crate) fn get_cluster_id(store: &Store) -> Option<u64> {
    store.state.read().catalog.lineage.get_cluster_id()
}

#[derive(Debug, Eq, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is not serving")]
    NotServing,
    #[error("it belongs to another cluster")]
    OtherCluster,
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
