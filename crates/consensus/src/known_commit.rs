//! Evidence that a cluster exists, which outlasts a node's log.

use crate::addresses::Addresses;
use crate::entry::{Header, History, LogId, SessionId, create_log_id, get_generation};
use crate::membership::{finish_change, list_addresses};
use crate::peer_state::PeerState;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use vecgraft_model::LogIndex;

/// Orders the logs of one cluster: by the history, then by the last entry. The order of two sibling
/// histories means nothing.
pub type LogRank = (u64, Option<LogId>);

/// An entry that is known to be committed. Its fields are plain, because the state file holds it.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct KnownCommit {
    #[n(0)]
    pub history: History,
    #[n(1)]
    leader: (u64, SessionId),
    #[n(2)]
    index: LogIndex,
    /// The voters once the membership change at this entry, if any, has ended.
    #[n(3)]
    pub voters: Addresses,
}

impl KnownCommit {
    pub fn from_header(header: &Header) -> Self {
        let leader_id = header.log_id.leader_id;
        Self {
            history: header.history,
            leader: (leader_id.term, leader_id.node_id),
            index: header.log_id.index,
            voters: list_addresses(&finish_change(header.membership.membership())),
        }
    }

    pub fn get_rank(&self) -> LogRank {
        let log_id = create_log_id(self.leader.0, self.leader.1, self.index);
        (self.history.id, Some(log_id))
    }

    /// Returns the session of the entry's leader.
    pub fn get_session_id(&self) -> SessionId {
        self.leader.1
    }

    /// True if the log of `peer` ends in the group that has committed this entry, so that no formation
    /// lies between. A group on old disks can have the same generation, but has other sessions and
    /// leaderships. That log is known to share the entries through `shared_index` with this node's.
    pub fn is_continued_by(&self, peer: &PeerState, shared_index: LogIndex) -> bool {
        let (term, session_id) = self.leader;
        let generation = (peer.last_log_id).map(|log_id| get_generation(log_id.leader_id.term));
        let has_leader = peer.voter_sets.iter().any(|set| set.contains(&session_id));
        peer.history == Some(self.history)
            && generation == Some(get_generation(term))
            && (has_leader || self.index <= shared_index)
    }

    /// True if `other` is a later entry of the same cluster.
    pub fn precedes(&self, other: &Self) -> bool {
        self.history.cluster_id == other.history.cluster_id && self.get_rank() < other.get_rank()
    }
}
