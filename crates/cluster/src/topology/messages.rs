//! Messages of `Service::Topology`: polls and their replies, alternating.

use minicbor::{Decode, Encode};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_consensus::PeerState;
use vecgraft_model::{EarlyEnd, Lineage, LogIndex, NodeAddress, NodeStatus, Position};
use vecgraft_store::QuerySample;

#[derive(Default, Encode, Decode)]
pub(super) struct Poll {
    /// Absent until the node has accepted the primary's history.
    #[n(0)]
    pub report: Option<Report>,
    #[n(1)]
    pub needs_nodes: bool,
    /// The sender's address, in the first poll on a connection.
    #[n(2)]
    pub address: Option<NodeAddress>,
    /// Queries that the node received, for search-effort calibration.
    #[n(3)]
    pub query_samples: Vec<QuerySample>,
    #[n(4)]
    pub claim: Option<Claim>,
}

/// A node holds committed writes that the history in the last reply lacks.
#[derive(Encode, Decode)]
pub(super) struct Claim {
    #[n(0)]
    pub address: NodeAddress,
    /// The latest nonce of that history.
    #[n(1)]
    pub nonce: Option<u64>,
    /// The voters that committed the last of these writes.
    #[n(2)]
    pub voters: Vec<NodeAddress>,
    /// Release 0.4.0 sends none, and claims only as a read replica.
    #[n(3)]
    pub state: Option<PeerState>,
    /// The result of `Lineage::find_early_end` for that history. Release 0.4.0 sends none.
    #[n(5)]
    pub early_end: Option<EarlyEnd>,
}

#[derive(Clone, Encode, Decode)]
pub(super) struct Report {
    #[n(0)]
    pub status: NodeStatus,
    /// Absent while neither Raft nor the stream fills the node's log.
    #[n(1)]
    pub log: Option<LogReport>,
    /// A node from which it failed to stream since its last report.
    #[n(2)]
    pub failed_upstream: Option<NodeAddress>,
    /// The shortest time that a poll on this connection took.
    #[n(3)]
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Default, Encode, Decode)]
pub(super) struct LogReport {
    #[n(0)]
    pub first_index: LogIndex,
    /// The first entry that an upstream node must have.
    #[n(1)]
    pub resume_index: LogIndex,
    /// The lag of the last committed entry, without the part that `round_trip` explains.
    #[n(2)]
    pub lag: Duration,
}

#[derive(Encode, Decode)]
pub(super) enum PollReply {
    #[n(0)]
    Primary(#[n(0)] Box<PrimaryReply>),
    /// The node is not a primary with a loaded store.
    #[n(1)]
    Redirect(#[n(0)] Box<Redirect>),
}

#[derive(Clone, PartialEq, Encode, Decode)]
pub(crate) struct Assignment {
    /// The node to stream from.
    #[n(0)]
    pub upstream: NodeAddress,
    /// Absent for a voter, which takes no slot.
    #[n(1)]
    pub slot: Option<TreeSlot>,
    /// The most by which the distance of the relays delays the stream.
    #[n(2)]
    pub relay_delay: Duration,
}

/// What a read replica presents to its upstream node.
#[derive(Clone, PartialEq, Encode, Decode)]
pub(crate) struct TreeSlot {
    #[n(0)]
    pub address: NodeAddress,
    /// The other read replicas that are assigned to that node, or have yet to leave it.
    #[n(1)]
    pub sibling_addresses: Vec<NodeAddress>,
}

#[derive(Encode, Decode)]
pub(crate) struct NodeList {
    #[n(0)]
    pub leadership_nonce: Option<u64>,
    #[n(1)]
    pub cluster_unix_ms: u64,
    /// Otherwise it has the voters and a few serving read replicas.
    #[n(2)]
    pub is_complete: bool,
    #[n(3)]
    pub nodes: Vec<NodeStatus>,
}

/// Names the nodes that may be the primary: `status.primary_address` and `voters`.
#[derive(Debug, Encode, Decode)]
pub(super) struct Redirect {
    #[n(0)]
    pub status: NodeStatus,
    #[n(1)]
    pub voters: Vec<NodeAddress>,
    #[n(2)]
    pub cluster_id: Option<u64>,
    /// The node was the only voter until a read replica's `Claim`.
    #[n(3)]
    pub has_old_disk: bool,
    /// For a node without a lineage to compare `cluster_id` with.
    #[n(4)]
    pub bound_cluster_id: Option<u64>,
}

#[derive(Encode, Decode)]
pub(super) struct PrimaryReply {
    #[n(0)]
    pub address: NodeAddress,
    /// Present in the first reply on a connection, and after each change.
    #[n(1)]
    pub lineage: Option<Lineage>,
    #[n(2)]
    pub position: Position,
    #[n(3)]
    pub commit_index: LogIndex,
    #[n(4)]
    pub cluster_unix_ms: u64,
    /// A quorum confirmed that `lineage` and `position` cover every entry that was committed
    /// before the poll. Otherwise the sender of the poll can be ahead of them on the same history.
    #[n(5)]
    pub is_history_complete: bool,
    /// Confirmed by a quorum after the lineage was last sent.
    #[n(6)]
    pub confirmed_index: Option<LogIndex>,
    /// Absent unless the poll has a `LogReport`.
    #[n(7)]
    pub assignment: Option<Assignment>,
    #[n(8)]
    pub voters: Vec<NodeAddress>,
    /// The length that a complete list of nodes has.
    #[n(9)]
    pub node_count: usize,
    #[cbor(n(10), with = "vecgraft_model::cbor")]
    pub nodes: Option<Arc<NodeList>>,
    /// Present with `lineage`, unless the log has failed.
    #[n(11)]
    pub peer_state: Option<PeerState>,
    /// The first entry that a lagging node with a stream has yet to receive. Only for a voter.
    #[n(12)]
    pub backlog_index: Option<LogIndex>,
}
