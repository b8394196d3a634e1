//! Messages of `Service::Topology`: polls and their replies, alternating.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_consensus::PeerState;
use vecgraft_model::{Lineage, LogIndex, NodeAddress, NodeStatus, Position};
use vecgraft_store::QuerySample;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Poll {
    /// Absent until the node has accepted the primary's history.
    pub report: Option<Report>,
    pub needs_nodes: bool,
    /// The sender's address, in the first poll on a connection.
    pub address: Option<NodeAddress>,
    /// Queries that the node received, for search-effort calibration.
    pub query_samples: Vec<QuerySample>,
    pub claim: Option<Claim>,
}

/// A read replica holds committed writes that the history in the last reply lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim {
    pub address: NodeAddress,
    /// The latest nonce of that history.
    pub nonce: Option<u64>,
    /// The voters that committed the last of these writes.
    pub voters: Vec<NodeAddress>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Report {
    pub status: NodeStatus,
    /// Absent while neither Raft nor the stream fills the node's log.
    pub log: Option<LogReport>,
    /// A node from which it failed to stream since its last report.
    pub failed_upstream: Option<NodeAddress>,
    /// The shortest time that a poll on this connection took.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LogReport {
    pub first_index: LogIndex,
    /// The first entry that an upstream node must have.
    pub resume_index: LogIndex,
    /// The lag of the last committed entry, without the part that `round_trip` explains.
    pub lag: Duration,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PollReply {
    Primary(Box<PrimaryReply>),
    /// The node is not a primary with a loaded store.
    Redirect(Box<Redirect>),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    /// The node to stream from.
    pub upstream: NodeAddress,
    /// Absent for a voter, which takes no slot.
    pub slot: Option<TreeSlot>,
    /// The most by which the distance of the relays delays the stream.
    pub relay_delay: Duration,
}

/// What a read replica presents to its upstream node.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct TreeSlot {
    pub address: NodeAddress,
    /// The other read replicas that are assigned to that node, or have yet to leave it.
    pub sibling_addresses: Vec<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeList {
    pub leadership_nonce: Option<u64>,
    pub cluster_unix_ms: u64,
    /// Otherwise it has the voters and a few serving read replicas.
    pub is_complete: bool,
    pub nodes: Vec<NodeStatus>,
}

/// Names the nodes that may be the primary: `status.primary_address` and `voters`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Redirect {
    pub status: NodeStatus,
    pub voters: Vec<NodeAddress>,
    pub cluster_id: Option<u64>,
    /// The node was the only voter until a read replica's `Claim`.
    pub has_old_disk: bool,
    /// For a node without a lineage to compare `cluster_id` with.
    pub bound_cluster_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PrimaryReply {
    pub address: NodeAddress,
    /// Present in the first reply on a connection, and after each change.
    pub lineage: Option<Lineage>,
    pub position: Position,
    pub commit_index: LogIndex,
    pub cluster_unix_ms: u64,
    /// A quorum confirmed that `lineage` and `position` cover every entry that was committed
    /// before the poll. Otherwise the sender of the poll can be ahead of them on the same history.
    pub is_history_complete: bool,
    /// Confirmed by a quorum after the lineage was last sent.
    pub confirmed_index: Option<LogIndex>,
    /// Absent unless the poll has a `LogReport`.
    pub assignment: Option<Assignment>,
    pub voters: Vec<NodeAddress>,
    /// The length that a complete list of nodes has.
    pub node_count: usize,
    pub nodes: Option<Arc<NodeList>>,
    /// Present with `lineage`, unless the log has failed.
    pub peer_state: Option<PeerState>,
}
