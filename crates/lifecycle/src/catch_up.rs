//! What a node knows of the cluster, and the one definition of "caught up".

use crate::FollowerAction;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::{HistoryRelation, Lineage, LogIndex, NodeAddress, Position};

/// Long enough for a slow batch, and short enough that a node is ready as soon as it serves.
pub const MAX_LAG: Duration = Duration::from_millis(500);

/// The commit indexes that a node must apply to verify a copy, serve, rejoin or count for P1.
pub struct CatchUpTarget {
    /// A quorum confirmed it after this process started.
    pub confirmed_index: Option<LogIndex>,
    /// It covers every entry that was known to be committed `MAX_LAG` ago.
    pub recent_index: Option<LogIndex>,
}

impl CatchUpTarget {
    pub fn is_caught_up(&self, applied_index: LogIndex) -> bool {
        let is_applied = |index: Option<LogIndex>| index.is_some_and(|i| i <= applied_index);
        is_applied(self.confirmed_index) && is_applied(self.recent_index)
    }
}

/// The cluster at the time of an event.
#[derive(Default)]
pub struct ClusterView {
    /// `None` on the primary, and while it is unreachable.
    pub primary: Option<Arc<PrimaryView>>,
    /// [`CatchUpTarget::recent_index`] according to the primary's replies.
    pub recent_index: Option<LogIndex>,
    /// On a voter, the committed entry that admitted it to Raft after this process started.
    pub joined_index: Option<LogIndex>,
    /// False on a voter that does not vote yet, because operators restart the next voter once this
    /// one serves. Also false between `FAILOVER FORCE` and the record that starts its history.
    pub has_role: bool,
    /// The store belongs to a group that was formed by mistake, so it must stop serving.
    pub is_fenced: bool,
}

/// The primary's latest reply to this node.
#[derive(Clone)]
pub struct PrimaryView {
    pub address: NodeAddress,
    pub lineage: Arc<Lineage>,
    pub position: Position,
    /// A commit index of this history that a quorum confirmed after this process started.
    pub confirmed_index: Option<LogIndex>,
    /// This node has helped to form the primary's cluster on a backup, and holds one that is no later.
    pub continues_backup: bool,
    /// If this node's history diverges, removed voters have written it on disks from before their removal.
    pub replaces_old_disk: bool,
    /// Differs between any two histories of a cluster that `FAILOVER FORCE` has separated.
    pub history_id: u64,
}

impl PrimaryView {
    /// Relates a local state to this primary's history. A forced history supersedes the state only
    /// if it is confirmed and ahead, so that following it never lowers the position.
    pub fn relate_history(&self, lineage: &Lineage, position: Position) -> HistoryRelation {
        let relation = match lineage.compare_history(position, &self.lineage) {
            HistoryRelation::Diverged { fork_position } if self.replaces_old_disk => {
                HistoryRelation::Superseded { fork_position }
            }
            relation => relation,
        };
        match relation {
            HistoryRelation::Superseded { fork_position }
                if self.confirmed_index.is_none() || self.position <= position =>
            {
                HistoryRelation::Diverged { fork_position }
            }
            HistoryRelation::OtherCluster if self.continues_backup => HistoryRelation::Prefix,
            relation => relation,
        }
    }

    /// Decides whether a snapshot may replace local data whose committed entries end at `history`.
    pub fn plan_replacement(&self, history: Option<(&Lineage, Position)>) -> FollowerAction {
        let fork_position = match history.map(|(l, p)| (self.relate_history(l, p), p)) {
            None => None,
            // A primary that returns with an old disk reports its old lineage until it has redone
            // its log. Only its position shows that it has the writes of an apparent prefix.
            Some((HistoryRelation::Prefix, position)) if position <= self.position => None,
            Some((HistoryRelation::Superseded { fork_position }, _)) => Some(fork_position),
            Some(_) => return FollowerAction::WaitForOtherPrimary,
        };
        FollowerAction::FetchSnapshot { fork_position }
    }

    /// Returns whether this primary's log continues a snapshot of another node. Log indexes from
    /// before a forced failover may be those of the abandoned log.
    pub fn accepts_snapshot(&self, lineage: &Lineage, position: Position) -> bool {
        lineage.compare_history(position, &self.lineage) == HistoryRelation::Prefix
            && !self.is_forced_after(lineage)
    }

    /// Returns whether this primary's history was forced after the latest leadership of `lineage`.
    pub fn is_forced_after(&self, lineage: &Lineage) -> bool {
        let relation = lineage.compare_history(Position(u64::MAX), &self.lineage);
        matches!(relation, HistoryRelation::Superseded { .. })
    }
}
