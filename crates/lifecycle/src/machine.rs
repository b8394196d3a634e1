//! The states and their transitions.
//!
//! Invariant (P2, P4): `State::Serving` is entered only with a verified store that is caught up,
//! and is at or above every position that this process has served.

use crate::{CatchUpTarget, ClusterView, Event, Progress};
use std::mem::take;
use std::sync::Arc;
use vecgraft_model::{Cursor, HistoryRelation, Lineage, LogIndex, Position, SyncMode};

/// The first rejection can be due to a new shared graph, which the second sync receives.
const MAX_REJECTED_REMOTE_GRAPH_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum State {
    Restoring,
    ReplayingLog,
    Empty,
    /// The store is a torn copy. A checkpoint's vectors can be newer than `redo_until`, but never
    /// newer than the cluster's commit index, so the redo also lasts until the store is caught up.
    /// Without a primary, `FAILOVER FORCE` ends it at the log's commit index.
    Redoing {
        redo_until: LogIndex,
    },
    Verifying,
    FetchingGraph,
    Rebuilding,
    RemovingCheckpoint,
    CatchingUp,
    Serving,
    /// The applier may still read the log.
    Dropping {
        needs_resync: bool,
    },
}

/// Only `handle_event` changes the fields: the owner of the machine hands out copies.
#[derive(Clone)]
pub struct Lifecycle<Store> {
    pub state: State,
    pub store: Option<Store>,
    pub progress: Progress,
    /// Increases whenever the store is dropped.
    pub generation: u64,
    pub sync_mode: SyncMode,
    pub rebuild_count: u64,
    /// Why the last store was dropped, or why the graph is being replaced.
    pub damage: Option<String>,
    /// The last store came from other nodes and failed its verification.
    pub is_snapshot_rejected: bool,
    /// The checkpoint and the log rebuild the store.
    pub is_recoverable: bool,
    /// The history in the data directory while there is no store. It keeps the node from replacing
    /// those files with a history that lacks their writes.
    pub stored_history: Option<(Arc<Lineage>, Cursor)>,
    /// Set once `FAILOVER FORCE` has waited for this store.
    pub promotion_index: Option<LogIndex>,
    pub(crate) has_data_directory: bool,
    /// A restart from the checkpoint would end in a rebuild.
    pub(crate) checkpoint_lacks_links: bool,
    pub(crate) accepted_nonce: Option<u64>,
    pub(crate) has_caught_up_by_stream: bool,
    own_confirmed_index: Option<LogIndex>,
    pub(crate) may_replay_log: bool,
    /// The store that is being dropped is loaded again from the data directory.
    pub needs_reload: bool,
    /// The follower may have discarded the files since the last store was loaded.
    is_snapshot_promised: bool,
    /// The checkpoint is kept until a store that does not depend on it has been verified.
    has_unusable_checkpoint: bool,
    /// Consecutive remote stores whose graph failed its verification.
    rejected_remote_graph_count: u32,
    /// Once a store has served, a read in progress can show any position that it reaches.
    has_served: bool,
    pub(crate) served_position: Position,
}

impl<Store> Lifecycle<Store> {
    /// `may_replay_log`: the node has no other node to fetch from, and its log was never purged.
    pub fn new(has_data_directory: bool, may_replay_log: bool) -> Self {
        Self {
            state: State::Restoring,
            store: None,
            progress: Progress::default(),
            generation: 0,
            sync_mode: SyncMode::None,
            rebuild_count: 0,
            damage: None,
            is_snapshot_rejected: false,
            is_recoverable: false,
            stored_history: None,
            promotion_index: None,
            has_data_directory,
            checkpoint_lacks_links: false,
            accepted_nonce: None,
            has_caught_up_by_stream: false,
            own_confirmed_index: None,
            may_replay_log,
            needs_reload: false,
            is_snapshot_promised: false,
            has_unusable_checkpoint: false,
            rejected_remote_graph_count: 0,
            has_served: false,
            served_position: Position::default(),
        }
    }

    pub fn handle_event(&mut self, event: Event<Store>, cluster: &ClusterView) {
        match (event, self.state) {
            (Event::Tick, _) => {}
            (Event::Applied(progress), _) => {
                if self.has_served {
                    self.served_position = progress.cursor.position;
                }
                if self.store.is_some() {
                    self.progress = progress;
                }
            }
            (Event::StreamAccepted(nonce), _) => {
                self.accepted_nonce = nonce;
                self.has_caught_up_by_stream &= nonce.is_some();
            }
            (Event::LeadershipConfirmed(index), _) => self.own_confirmed_index = index,
            (Event::CheckpointWritten { version, has_links }, _) => {
                if version == self.get_version() {
                    (self.is_recoverable, self.checkpoint_lacks_links) = (true, !has_links);
                }
            }
            (Event::DonorsScrubbed, _) => self.is_snapshot_rejected = false,
            (Event::SnapshotPromised, _) => {
                (self.may_replay_log, self.needs_reload) = (false, false);
                self.is_snapshot_promised = true;
                // A reload may have begun since the follower examined the store.
                if self.store.is_some() || self.state == State::Restoring {
                    self.drop_store(None);
                }
            }
            (Event::SnapshotUnavailable, state) => {
                if state == State::Empty && self.has_data_directory && !self.is_snapshot_promised {
                    self.state = State::Restoring;
                }
            }
            (Event::StoredHistoryChanged(history), _) => self.stored_history = history,
            (Event::PromotionRequested(index), _) => {
                self.promotion_index = self.store.is_some().then_some(index);
            }
            (Event::Dropped, _) => {
                self.has_served = false;
                self.state = if take(&mut self.needs_reload) {
                    State::Restoring
                } else if take(&mut self.may_replay_log) {
                    State::ReplayingLog
                } else {
                    State::Empty
                };
            }
            // The remaining events are outcomes of an action on the store that is being dropped.
            (_, State::Dropping { .. }) => {}
            (Event::Loaded(store, progress, origin, redo_until), state) => {
                assert!(self.store.is_none(), "a store was loaded in {state:?}");
                (self.store, self.progress, self.damage) = (Some(store), progress, None);
                (self.stored_history, self.is_snapshot_promised) = (None, false);
                (self.sync_mode, self.is_recoverable) = (origin, origin != SyncMode::Graph);
                self.has_unusable_checkpoint = state == State::ReplayingLog;
                self.state = match origin {
                    SyncMode::None => State::CatchingUp,
                    _ => State::Redoing { redo_until },
                };
            }
            (Event::Succeeded, state) => {
                self.checkpoint_lacks_links |=
                    matches!(state, State::FetchingGraph | State::Rebuilding);
                (self.damage, self.rejected_remote_graph_count) = (None, 0);
                self.state = match take(&mut self.has_unusable_checkpoint) {
                    true => State::RemovingCheckpoint,
                    false => State::CatchingUp,
                };
            }
            // Both a rebuild and an adoption compute codes from the vectors.
            (Event::GraphDamaged(reason), state) if self.progress.is_remote => {
                let count = self.rejected_remote_graph_count + u32::from(state == State::Verifying);
                self.drop_store(Some(reason));
                self.rejected_remote_graph_count = count;
            }
            (Event::GraphDamaged(reason), state) => {
                (self.damage, self.state) = (Some(reason), State::FetchingGraph);
                if state == State::FetchingGraph {
                    (self.state, self.sync_mode) = (State::Rebuilding, SyncMode::Rebuild);
                    self.rebuild_count += 1;
                }
            }
            // A store that fails before its verification would fail again, so this cannot loop.
            (Event::OnlyStoreDamaged(reason), _)
                if self.may_accept_writes() && self.has_data_directory =>
            {
                self.reload_store(reason, true);
            }
            (Event::OnlyStoreUnreadable(reason), _) if self.is_reloadable() => {
                self.reload_store(reason, true);
            }
            (Event::ReadFailed(reason), _) if self.is_reloadable() => {
                self.reload_store(reason, false);
            }
            (
                Event::DataDamaged(reason)
                | Event::OnlyStoreDamaged(reason)
                | Event::OnlyStoreUnreadable(reason)
                | Event::ReadFailed(reason),
                _,
            ) => {
                self.is_snapshot_rejected = self.sync_mode == SyncMode::Graph && self.is_redoing();
                self.may_replay_log &= !self.is_verified();
                self.drop_store(Some(reason));
            }
            (Event::MemoryExceeded(reason), _) => {
                self.may_replay_log = false;
                self.drop_store(Some(reason));
            }
            (Event::DamageDescribed(detail), _) => self.damage = Some(detail),
        }
        self.advance_store(cluster);
    }

    /// True if the next sync of a remote node must store the vectors, so that it can replace the graph.
    pub fn needs_local_vectors(&self) -> bool {
        self.rejected_remote_graph_count >= MAX_REJECTED_REMOTE_GRAPH_COUNT
    }

    fn is_reloadable(&self) -> bool {
        self.is_recoverable && self.has_data_directory
    }

    fn reload_store(&mut self, reason: String, may_replay_log: bool) {
        (self.needs_reload, self.may_replay_log) = (true, may_replay_log);
        self.drop_store(Some(reason));
    }

    fn drop_store(&mut self, damage: Option<String>) {
        let needs_resync = damage.is_some() && !self.may_replay_log && !self.needs_reload;
        self.state = State::Dropping { needs_resync };
        if self.is_reloadable() {
            self.stored_history = Some((self.progress.lineage.clone(), self.progress.cursor));
        }
        (self.promotion_index, self.rejected_remote_graph_count) = (None, 0);
        (self.store, self.progress, self.damage) = (None, Progress::default(), damage);
        (self.is_recoverable, self.checkpoint_lacks_links) = (false, false);
        self.generation += 1;
    }

    fn get_target(&self, cluster: &ClusterView) -> CatchUpTarget {
        let (lineage, position) = (&self.progress.lineage, self.progress.cursor.position);
        let (confirmed_index, recent_index) = match (self.own_confirmed_index, &cluster.primary) {
            (Some(index), _) => (Some(index), Some(index)),
            (None, Some(primary))
                if primary.relate_history(lineage, position) == HistoryRelation::Prefix
                    && !self.has_abandoned_log(primary) =>
            {
                (primary.confirmed_index, cluster.recent_index)
            }
            // A leader without a store answers no poll, and hands over only to a verified voter.
            (None, None) if self.is_redoing() => (cluster.joined_index, cluster.joined_index),
            _ => (None, None),
        };
        CatchUpTarget {
            confirmed_index,
            recent_index,
        }
    }

    /// Makes the transitions that wait for the store to be caught up.
    fn advance_store(&mut self, cluster: &ClusterView) {
        if cluster.is_fenced && self.is_verified() {
            self.state = State::CatchingUp;
            return;
        }
        let cursor = self.progress.cursor;
        if let (State::Redoing { redo_until }, Some(index)) = (self.state, self.promotion_index)
            && cursor.log_index >= redo_until.max(index)
        {
            self.state = State::Verifying;
        }
        if self.store.is_none() || !self.get_target(cluster).is_caught_up(cursor.log_index) {
            return;
        }
        let primary_nonce = (cluster.primary.as_ref()).and_then(|p| p.lineage.get_latest_nonce());
        self.has_caught_up_by_stream |=
            primary_nonce.is_some() && primary_nonce == self.accepted_nonce;
        match self.state {
            State::Redoing { redo_until } if cursor.log_index >= redo_until => {
                self.state = State::Verifying;
            }
            State::CatchingUp if cluster.has_role && cursor.position >= self.served_position => {
                (self.has_served, self.served_position) = (true, cursor.position);
                self.state = State::Serving;
            }
            _ => {}
        }
    }
}
