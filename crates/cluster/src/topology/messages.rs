//! Messages of `Service::Topology`. The dialer sends a [`Request`]. Unless it is redirected, the
//! connection is then a link: [`Update`]s go down it and [`Feedback`] goes up, independently.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use vecgraft_model::{Lineage, LogIndex, NodeAddress, NodeStatus, Position};
use vecgraft_store::QuerySample;

/// Either end closes a link that was silent for this long.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Request {
    /// Any other node replies with a [`Redirect`].
    LinkToPrimary,
    LinkToAnyNode,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Update(Box<Update>),
    Redirect(Box<Redirect>),
}

/// Names the nodes that may be the primary: `status.primary_address` and `voters`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Redirect {
    pub status: NodeStatus,
    pub voters: Vec<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Update {
    /// `None` if the sender knows of no primary.
    pub beacon: Option<Beacon>,
    /// The primary's. Present with the first beacon on a link, and after each change.
    pub lineage: Option<Lineage>,
    /// A time before the primary issued `beacon`, on the receiver's [`Feedback::clock_us`].
    pub beacon_time_us: i64,
    /// Only from the primary. A quorum confirmed it after the link was opened, and after `lineage`
    /// was last sent.
    pub confirmed_index: Option<LogIndex>,
    pub changes: DirectoryChanges,
}

/// The primary's state at one moment. Relays pass it on unchanged.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Beacon {
    /// Random. It tells a new beacon from a repetition.
    pub id: u64,
    pub address: NodeAddress,
    pub position: Position,
    pub commit_index: LogIndex,
    /// If false, the lineage and `position` may cover only a part of the primary's log.
    pub is_serving: bool,
    pub voters: Vec<NodeAddress>,
}

/// Relative to the previous update on the link. The first update lists every member.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DirectoryChanges {
    pub members: Vec<Member>,
    pub removed_addresses: Vec<NodeAddress>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Member {
    pub report: Report,
    /// Only for a read replica.
    pub assignment: Option<Assignment>,
    /// The node has stopped answering since `report`.
    pub is_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub parent: NodeAddress,
    /// Grows with each assignment of one primary.
    pub number: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub status: NodeStatus,
    pub id: ReportId,
    /// The node at the other end of this one's link.
    pub linked_address: NodeAddress,
    pub has_log: bool,
    /// The log's lag is within `MAX_LAG`, so the node can pass the stream on.
    pub is_log_current: bool,
    pub parent_failure: Option<ParentFailure>,
}

/// Orders the reports of one process, which can overtake one another when a node moves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ReportId {
    /// Random.
    pub process_id: u32,
    pub sequence_number: u64,
}

impl ReportId {
    pub fn is_after(self, other: Self) -> bool {
        self.process_id == other.process_id && self.sequence_number > other.sequence_number
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ParentFailure {
    pub assignment: Assignment,
    /// False if the parent was never reached, which says more about the network than about the parent.
    pub was_linked: bool,
}

/// What a node and its subtree have to tell the primary. An empty one is a heartbeat.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Feedback {
    /// The time since the sender sent its [`Request`].
    pub clock_us: i64,
    pub own_report: Option<Report>,
    /// Of the sender's descendants.
    pub reports: Vec<Report>,
    pub closed_links: Vec<ClosedLink>,
    /// Queries that the nodes received, for search-effort calibration.
    pub query_samples: Vec<QuerySample>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ClosedLink {
    pub child: NodeAddress,
    /// The child's last report on the link.
    pub report_id: ReportId,
}
