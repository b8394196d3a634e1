//! Messages of `Service::Topology`: polls and their replies, alternating.

use serde::{Deserialize, Serialize};
use vecgraft_model::{Lineage, LogIndex, NodeAddress, NodeStatus, Position};
use vecgraft_store::QuerySample;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Poll {
    /// Absent until the node has accepted the primary's history.
    pub report: Option<Report>,
    pub needs_nodes: bool,
    /// Queries that the node received, for search-effort calibration.
    pub query_samples: Vec<QuerySample>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    pub status: NodeStatus,
    /// The node's log is current, so it can pass the stream on.
    pub can_relay: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PollReply {
    Primary(Box<PrimaryReply>),
    /// The node is not a primary with a loaded store.
    Redirect(Box<Redirect>),
}

/// Names the nodes that may be the primary: `status.primary_address` and `voters`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Redirect {
    pub status: NodeStatus,
    pub voters: Vec<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PrimaryReply {
    pub address: NodeAddress,
    /// Present in the first reply on a connection, and after each change.
    pub lineage: Option<Lineage>,
    pub position: Position,
    pub commit_index: LogIndex,
    /// If false, `lineage` and `position` may cover only a part of the primary's log.
    pub is_serving: bool,
    /// Confirmed by a quorum after the lineage was last sent.
    pub confirmed_index: Option<LogIndex>,
    pub upstream: NodeAddress,
    pub voters: Vec<NodeAddress>,
    pub nodes: Option<Vec<NodeStatus>>,
}
