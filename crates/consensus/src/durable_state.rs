//! What a node remembers about its cluster and its role beside the log.
//!
//! Invariant: the state is written before the first log entry, and a backup gets one that says
//! what it is. So a log without a state has lost it.
//!
//! ```text
//! file = format_version: u8 | DurableState (postcard) | [leader_commit (postcard)] | crc32c(all before): u32le
//! ```

use crate::addresses::Addresses;
use crate::ancestry::{HistoryId, HistorySet};
use crate::cluster_clock::ClusterClock;
use crate::entry::Header;
use crate::known_commit::KnownCommit;
use crate::membership::list_addresses;
use crate::released_state::ReleasedState;
use serde::{Deserialize, Serialize};
use std::io;
use vecgraft_log::{append_checksum, strip_checksum};
use vecgraft_model::{ClusterVersion, LogIndex, NodeAddress};

/// The format version at cluster version 4. From 5 on, the two are equal.
const STATE_VERSION: u8 = 3;

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct DurableState {
    /// Empty in a backup that no node has started on.
    pub address: NodeAddress,
    /// The flags of the latest start.
    pub configured_voters: Addresses,
    pub is_voter: bool,
    /// The voters of the latest leader that changed `is_voter` or `abandoned_ids`. Without
    /// this node if it has ever been a read replica.
    pub announced_voters: Addresses,
    /// The node refuses formations up to this term.
    pub promised_term: u64,
    /// The node ignores these histories, which a force has superseded.
    pub abandoned_ids: HistorySet,
    /// Term and index of the last entry of a log that came from a backup or another node.
    pub restored_until: Option<(u64, LogIndex)>,
    pub pending_force: Option<PendingForce>,
    /// The former voters that an earlier release has stored here, and not in the entry headers.
    pub released_voters: Addresses,
    /// The other nodes that this one has heard of, read replicas included, oldest first.
    pub known_nodes: Vec<NodeAddress>,
    /// Names the node's cluster, and covers the latest change of its voters that the node knows of.
    pub known_commit: Option<KnownCommit>,
    /// A leader or a coordinator of this cluster has accounted for every entry that the node may
    /// have lost or discarded, and the node has acknowledged none since.
    pub witnessed_cluster_id: Option<u64>,
    /// The entries through `restored_until` came from a backup.
    pub is_backup: bool,
    /// The cluster that was formed from a backup, until a record has restarted its lineage.
    pub pending_cluster_id: Option<u64>,
    /// The log belongs to a group that voters formed by mistake, so it counts for nothing.
    pub is_fenced: bool,
    /// Only the stream appends to the log, so its entries are committed beyond the stored commit
    /// index too. Never true on a voter.
    pub is_log_committed: bool,
    /// The first `--voters`, and all voters that the node has known of since.
    pub seen_voters: Addresses,
    pub clock: ClusterClock,
    /// `--cluster-name` of the latest start.
    pub cluster_name: Option<String>,
    /// The name of the cluster that wrote the backup on which this directory began.
    pub backup_cluster_name: Option<String>,
    /// Set from a start at another address until a primary admits the node or it is forced. Never
    /// set on a voter.
    pub moved_from: Option<FormerRole>,
    /// The latest that the host has applied. It selects the format of this state and of new entry
    /// headers, and is stored as the former's version.
    #[serde(skip)]
    pub cluster_version: ClusterVersion,
    /// A commit of the last leader that the node has followed or been, from cluster version 5 on. It is
    /// read only in place of an unreadable log: unlike `known_commit`, it can be that of a group on old
    /// disks that the node then leaves.
    #[serde(skip)]
    pub leader_commit: Option<KnownCommit>,
}

/// The fields of `DurableState` that apply again if a moved directory returns to `address`.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct FormerRole {
    pub address: NodeAddress,
    pub configured_voters: Addresses,
    pub is_voter: bool,
}

/// What undoes a `FAILOVER FORCE` whose history has no record yet.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PendingForce {
    pub history_id: HistoryId,
    /// Before the force, or an entry of the new history once the force is irrevocable.
    pub commit_index: LogIndex,
    /// `None` if an earlier release began the force.
    pub previous_state: Option<Box<DurableState>>,
}

impl DurableState {
    pub fn encode(&self) -> Vec<u8> {
        let body = match &self.leader_commit {
            Some(commit) => postcard::to_stdvec(&(self, commit)),
            None => postcard::to_stdvec(self),
        };
        let body = body.expect("encoding into a Vec cannot fail");
        let mut bytes = match self.cluster_version {
            ClusterVersion::TEST => [
                vec![ClusterVersion::TEST.0],
                ClusterVersion::toggle_test_encoding(&body),
            ]
            .concat(),
            ClusterVersion::OLDEST => [vec![STATE_VERSION], body].concat(),
            version => [vec![version.0], body].concat(),
        };
        append_checksum(&mut bytes);
        bytes
    }

    /// Returns `None` if `bytes` do not match their checksum.
    pub fn decode(bytes: &[u8]) -> io::Result<Option<Self>> {
        let Some(&[format_version, ref body @ ..]) = strip_checksum(bytes) else {
            return Ok(None);
        };
        let cluster_version = ClusterVersion::from_format_version(format_version)
            .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
        let decode_body = |body: &[u8]| {
            let (state, rest) = postcard::take_from_bytes(body)?;
            let leader_commit = (!rest.is_empty()).then(|| postcard::from_bytes(rest));
            postcard::Result::Ok(Self {
                leader_commit: leader_commit.transpose()?,
                ..state
            })
        };
        let state = match (format_version, cluster_version) {
            (..STATE_VERSION, _) => Ok(ReleasedState::decode(body)?.into()),
            (_, ClusterVersion::TEST) => decode_body(&ClusterVersion::toggle_test_encoding(body)),
            _ => decode_body(body),
        };
        Ok(Some(Self {
            cluster_version,
            ..state.map_err(io::Error::other)?
        }))
    }

    /// False if `stored` lacks only observations, without which the node can run safely.
    pub fn has_essential_change(&self, stored: Self) -> bool {
        *self
            != Self {
                is_log_committed: stored.is_log_committed || self.is_log_committed,
                seen_voters: self.seen_voters.clone(),
                clock: self.clock,
                ..stored
            }
    }

    /// True if the membership in `header` is not this node's.
    pub fn is_restored(&self, header: &Header) -> bool {
        Some(locate_entry(header)) <= self.restored_until
    }

    /// Returns the addresses that must take part in a formation by this node.
    pub fn list_voters(&self, last_header: Option<&Header>) -> Addresses {
        let header = last_header.filter(|header| !self.is_restored(header));
        match (header, &self.known_commit) {
            (Some(header), _) => list_addresses(header.membership.membership()),
            (None, Some(commit)) => commit.voters.clone(),
            (None, None) if self.announced_voters.is_empty() => self.configured_voters.clone(),
            (None, None) => self.announced_voters.clone(),
        }
    }

    /// True if the node is or was a read replica, so that its flags have not started its cluster.
    pub fn has_been_read_replica(&self) -> bool {
        let voters = &self.announced_voters;
        !self.is_voter || (!voters.is_empty() && !voters.contains(&self.address))
    }

    /// True if the node is a voter and knows of no other.
    pub fn is_lone_primary(&self, last_header: Option<&Header>) -> bool {
        let voters = self.list_voters(last_header);
        self.is_voter && voters.iter().all(|address| *address == self.address)
    }

    /// Keeps `commit` if it changes the cluster, the history or the voters. Other commits are not
    /// worth an fsync.
    pub fn record_commit(&mut self, commit: Option<&KnownCommit>) {
        let changes_known_commit = |commit: &&KnownCommit| {
            self.known_commit.as_ref().is_none_or(|known| {
                (known.history != commit.history || known.voters != commit.voters)
                    && !self.is_outdated(commit)
            })
        };
        let Some(commit) = commit.filter(changes_known_commit) else {
            return;
        };
        self.seen_voters.extend(commit.voters.iter().cloned());
        self.known_commit = Some(commit.clone());
    }

    /// True if `commit` is to replace `leader_commit`.
    pub fn needs_leader_commit(&self, commit: &KnownCommit) -> bool {
        self.cluster_version >= ClusterVersion::V5
            && self.leader_commit.as_ref().map(KnownCommit::get_session_id)
                != Some(commit.get_session_id())
    }

    /// Returns `leader_commit`, unless it lags behind `known_commit`.
    pub fn into_last_commit(self) -> Option<KnownCommit> {
        let known = self.known_commit?;
        let is_current =
            |commit: &KnownCommit| commit.history == known.history && !commit.precedes(&known);
        self.leader_commit.filter(is_current).or(Some(known))
    }

    /// True if `known_commit` comes after `commit`, in the same history or in a descendant.
    pub fn is_outdated(&self, commit: &KnownCommit) -> bool {
        self.known_commit.as_ref().is_some_and(|known| {
            commit.precedes(known)
                && (commit.history == known.history
                    || self.abandoned_ids.contains_id(commit.history.id))
        })
    }
}

impl From<ReleasedState> for DurableState {
    fn from(state: ReleasedState) -> Self {
        let known_id = (state.known_commit.as_ref().map(|commit| commit.history.id))
            .filter(|id| Some(*id) != state.pending_forced_at_unix_ms);
        let latest_id = state.min_forced_at_unix_ms.max(known_id.unwrap_or(0));
        Self {
            address: state.address,
            configured_voters: state.configured_voters,
            is_voter: state.is_voter,
            announced_voters: state.announced_voters,
            promised_term: state.promised_term,
            abandoned_ids: HistorySet::list_released_ancestors(latest_id),
            restored_until: state.restored_until,
            pending_force: state
                .pending_forced_at_unix_ms
                .map(|history_id| PendingForce {
                    history_id,
                    commit_index: LogIndex::MAX,
                    previous_state: None,
                }),
            released_voters: &state.superseded_voters | &state.seen_voters,
            known_commit: state.known_commit,
            witnessed_cluster_id: state.witnessed_cluster_id,
            is_backup: state.is_backup,
            pending_cluster_id: state.pending_cluster_id,
            is_fenced: state.is_fenced,
            is_log_committed: state.is_log_committed,
            seen_voters: state.seen_voters,
            clock: state.clock,
            ..Self::default()
        }
    }
}

/// Returns the term and the index of the entry with `header`.
pub fn locate_entry(header: &Header) -> (u64, LogIndex) {
    (header.log_id.leader_id.term, header.log_id.index)
}
