//! What a node tells others about its log and its session.

use crate::entry::{History, LogId, SessionId};
use crate::known_commit::{KnownCommit, LogRank};
use crate::membership::Addresses;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use vecgraft_model::{LogIndex, NodeAddress};

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct PeerState {
    pub address: NodeAddress,
    pub is_voter: bool,
    pub has_directory: bool,
    pub session: Option<SessionState>,
    /// The host owns the log.
    pub is_following: bool,
    /// The host has no usable state, so the node must follow before it joins.
    pub needs_following: bool,
    /// Greatest term that the node has promised, voted in or stored.
    pub max_term: u64,
    pub min_forced_at_unix_ms: u64,
    /// Each voter that joins inherits these, so that any later leader goes on contacting them.
    pub superseded_voters: Addresses,
    /// As in `DurableState`.
    pub announced_voters: Addresses,
    /// The log came from a backup or another node.
    pub is_restored: bool,
    pub is_backup: bool,
    /// The latest commit that the node knows of, from its log or from another node.
    pub known_commit: Option<KnownCommit>,
    /// As in `DurableState`.
    pub witnessed_cluster_id: Option<u64>,
    /// The history of the last entry.
    pub history: Option<History>,
    /// Nonzero without a `last_log_id` if the host has reset the log.
    pub last_index: LogIndex,
    pub last_log_id: Option<LogId>,
    pub commit_log_id: Option<LogId>,
    /// All addresses in the membership of the last entry, or else the configured ones.
    pub voters: Addresses,
    /// One set, or two during a membership change.
    pub voter_sets: Vec<BTreeSet<SessionId>>,
    /// The addresses of `voter_sets`.
    pub address_sets: Vec<Addresses>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct SessionState {
    pub id: SessionId,
    pub generation: u32,
    /// The node is Raft's leader, with or without a quorum.
    pub is_elected: bool,
    /// The node leads and has recently heard from a quorum.
    pub is_leading: bool,
    /// A leader has purged the node's next entry, so the node cannot help it commit.
    pub needs_snapshot: bool,
}

impl PeerState {
    pub fn is_leading(&self) -> bool {
        self.session.is_some_and(|session| session.is_leading)
    }

    /// Returns the state of an empty read replica at this address.
    pub fn hide_log(self) -> Self {
        Self {
            address: self.address,
            has_directory: self.has_directory,
            ..Self::default()
        }
    }

    pub fn needs_snapshot(&self) -> bool {
        self.session.is_some_and(|session| session.needs_snapshot)
    }

    /// True if the node is the only voter according to its own log.
    pub fn is_alone(&self) -> bool {
        self.voters.iter().eq([&self.address])
    }

    pub fn get_forced_at_unix_ms(&self) -> u64 {
        self.history.map_or(0, |history| history.forced_at_unix_ms)
    }

    /// Orders logs. The greatest one among all voters holds every committed entry.
    pub fn get_log_rank(&self) -> LogRank {
        (self.get_forced_at_unix_ms(), self.last_log_id)
    }

    pub fn has_moved(&self) -> bool {
        self.is_restored && !self.is_backup
    }

    pub fn holds_entry_of(&self, cluster_id: u64) -> bool {
        !self.is_restored
            && self
                .history
                .is_some_and(|history| history.cluster_id == cluster_id)
    }

    /// True if this node would report each change of the voters of `cluster_id` that it has
    /// acknowledged, unless its disk is old. A node that has lost its log proves nothing.
    pub fn is_witness(&self, cluster_id: u64) -> bool {
        self.holds_entry_of(cluster_id) || self.witnessed_cluster_id == Some(cluster_id)
    }

    /// True if `address` is a voter according to the latest commit that this node knows of.
    pub fn knows_voter(&self, address: &str) -> bool {
        (self.known_commit.as_ref()).is_some_and(|commit| commit.voters.contains(address))
    }

    pub fn find_commit(&self, cluster_id: u64) -> Option<&KnownCommit> {
        (self.known_commit.as_ref()).filter(|commit| commit.history.cluster_id == cluster_id)
    }

    /// True if this node belongs to a cluster other than that of `history`.
    pub fn conflicts_with(&self, history: Option<History>) -> bool {
        let both = self.known_commit.as_ref().zip(history);
        both.is_some_and(|(commit, other)| commit.history.cluster_id != other.cluster_id)
    }

    /// True if this node knows of a forced failover that abandoned `history`.
    pub fn supersedes(&self, history: Option<History>) -> bool {
        let forced_at_unix_ms = history.map_or(0, |history| history.forced_at_unix_ms);
        let own_unix_ms = if self.is_restored {
            0
        } else {
            self.get_forced_at_unix_ms()
        };
        own_unix_ms.max(self.min_forced_at_unix_ms) > forced_at_unix_ms
    }

    /// True if this node knows of a commit in a forced history that has abandoned that of `peer`.
    pub fn knows_force_after(&self, peer: &PeerState) -> bool {
        (peer.known_commit.as_ref())
            .and_then(|commit| self.find_commit(commit.history.cluster_id))
            .is_some_and(|commit| commit.history.forced_at_unix_ms > peer.get_forced_at_unix_ms())
    }

    /// True if the session of `peer` is a voter according to this node's log.
    pub fn counts_as_voter(&self, peer: &PeerState) -> bool {
        let contains =
            |session: SessionState| self.voter_sets.iter().any(|set| set.contains(&session.id));
        peer.session.is_some_and(contains)
    }
}
