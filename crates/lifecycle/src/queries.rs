//! What each part of a node must or may do in the current state.

use crate::{Action, FollowerAction, HostState, Lifecycle, PrimaryView, State};
use vecgraft_model::{HistoryRelation, Lineage, LogIndex, Position, ServingState};

impl<Store> Lifecycle<Store> {
    pub fn get_action(&self) -> Action<&Store> {
        let get_store = || self.store.as_ref().expect("the state has a store");
        match self.state {
            State::Restoring => Action::RestoreCheckpoint,
            State::ReplayingLog => Action::ReplayLog,
            State::Empty => Action::ReceiveSnapshot,
            State::Redoing { .. } => Action::Redo(get_store()),
            State::Verifying => Action::Verify(get_store()),
            State::FetchingGraph | State::Rebuilding if !self.progress.has_all_vectors() => {
                Action::AwaitVectors(get_store())
            }
            State::FetchingGraph => Action::FetchGraph(get_store()),
            State::Rebuilding => Action::RebuildGraph(get_store()),
            State::RemovingCheckpoint => Action::RemoveCheckpoint,
            State::CatchingUp | State::Serving => Action::Apply(get_store()),
            State::Dropping { needs_resync } => Action::DropStore { needs_resync },
        }
    }

    /// `snapshot` is the history of the snapshot that is being fetched. `is_log_refused` says that
    /// not even the primary could continue the log, which is committed through `commit_index`.
    ///
    /// Invariant: data is replaced only if it is a prefix of the primary's history, or was
    /// superseded by `FAILOVER FORCE`.
    pub fn get_follower_action(
        &self,
        primary: &PrimaryView,
        snapshot: Option<(&Lineage, Position)>,
        commit_index: LogIndex,
        is_log_refused: bool,
    ) -> FollowerAction {
        let history = self.get_local_history().or(snapshot);
        let is_log_refused = is_log_refused || self.has_abandoned_log(primary);
        match history.map(|(lineage, position)| primary.relate_history(lineage, position)) {
            Some(HistoryRelation::Prefix) if !is_log_refused => FollowerAction::Stream,
            Some(HistoryRelation::Diverged { .. } | HistoryRelation::OtherCluster) => {
                FollowerAction::WaitForOtherPrimary
            }
            _ if self.store.is_some() && self.progress.cursor.log_index < commit_index => {
                FollowerAction::WaitForApplier
            }
            _ => primary.plan_replacement(history),
        }
    }

    /// Returns whether the store has applied log entries that the log of `primary` lacks. Entries
    /// without a record take no position, so the history can still be a prefix of the primary's.
    ///
    /// The primary's confirmed index covers the record that began its latest leadership. A store
    /// that has reached that index without that leadership has therefore applied another log.
    pub fn has_abandoned_log(&self, primary: &PrimaryView) -> bool {
        let applied_index = self.progress.cursor.log_index;
        self.store.is_some()
            && primary.confirmed_index.is_some_and(|i| i <= applied_index)
            && self.progress.lineage.get_latest_nonce() != primary.lineage.get_latest_nonce()
    }

    pub fn get_host_state(&self) -> HostState {
        let may_vote = self.may_accept_writes() && self.has_data_directory;
        HostState {
            applied_index: self.progress.cursor.log_index,
            has_store: self.store.is_some() && self.progress.has_all_vectors(),
            is_loading: match self.state {
                State::Dropping { .. } => self.needs_reload || self.may_replay_log,
                state => matches!(state, State::Restoring | State::ReplayingLog),
            },
            has_load_failed: self.state == State::Restoring && self.damage.is_some(),
            max_position: (self.get_local_history())
                .map_or(self.served_position, |(_, position)| {
                    position.max(self.served_position)
                }),
            has_lineage: self.progress.lineage.get_cluster_id().is_some(),
            redo_until: match self.state {
                State::Redoing { redo_until } => redo_until,
                _ => 0,
            },
            may_vote,
            may_stop_following: may_vote && self.has_caught_up_by_stream,
            holds_shared_graph: self.progress.holds_shared_graph,
        }
    }

    pub fn get_serving_state(&self) -> ServingState {
        match self.state {
            State::Serving => ServingState::Serving,
            State::Rebuilding => ServingState::Rebuilding,
            _ if self.store.is_none() => ServingState::Syncing,
            // The empty store of a new node is only a placeholder for a snapshot.
            State::CatchingUp if self.progress.cursor.log_index == 0 => ServingState::Syncing,
            _ => ServingState::CatchingUp,
        }
    }

    pub fn is_verified(&self) -> bool {
        matches!(self.state, State::CatchingUp | State::Serving)
    }

    pub fn is_complete(&self) -> bool {
        self.is_verified() && self.progress.has_all_vectors()
    }

    /// True if the store is complete, and a restart would rebuild it from the node's own files.
    pub fn may_accept_writes(&self) -> bool {
        self.is_complete() && self.is_recoverable
    }

    /// True if a voter that has joined its group can stand in for another voter.
    pub fn is_voting(&self) -> bool {
        self.state == State::Serving && self.may_accept_writes()
    }

    /// True while the second stage of a sync should run. The redo and the verification come first,
    /// because serving waits for them.
    pub fn needs_vectors(&self) -> bool {
        self.store.is_some()
            && !self.progress.has_all_vectors()
            && !self.progress.is_remote
            && !matches!(self.state, State::Redoing { .. } | State::Verifying)
    }

    /// True while a store is being made exact, other than by a rebuild.
    pub fn is_redoing(&self) -> bool {
        self.store.is_some() && !self.is_verified() && self.state != State::Rebuilding
    }

    /// Returns the store if it may be donated, checkpointed or planned on.
    pub fn get_complete_store(&self) -> Option<&Store> {
        self.store.as_ref().filter(|_| self.is_complete())
    }

    pub fn get_serving_store(&self) -> Option<&Store> {
        self.store.as_ref().filter(|_| self.state == State::Serving)
    }

    pub fn get_history(&self) -> Option<(&Lineage, Position)> {
        let history = (&*self.progress.lineage, self.progress.cursor.position);
        self.store.is_some().then_some(history)
    }

    /// Returns whether a leader whose leadership began at entry `first_index` may show its history
    /// to other nodes. An earlier entry can begin a forced history or a new cluster, and the lineage
    /// from before it would let a node take this log for the continuation of its own.
    pub fn may_report_history(&self, first_index: LogIndex) -> bool {
        self.store.is_some() && self.progress.cursor.log_index >= first_index
    }

    /// Returns the history of the store, or else that of the data directory.
    pub fn get_local_history(&self) -> Option<(&Lineage, Position)> {
        let stored = self.stored_history.as_ref();
        (self.get_history()).or(stored.map(|(lineage, cursor)| (&**lineage, cursor.position)))
    }

    /// Returns whether the committed entries belong to the history of the leadership `nonce`.
    pub fn is_on_history(&self, nonce: Option<u64>) -> bool {
        (nonce.is_some() && nonce == self.accepted_nonce)
            || (self.store.is_some() && nonce == self.progress.lineage.get_latest_nonce())
    }

    /// A change of the result cancels a checkpoint.
    pub fn get_version(&self) -> (u64, u64) {
        (self.generation, self.rebuild_count)
    }

    /// `is_due` says whether the size of the log requires a checkpoint. A read replica serves first.
    pub fn needs_checkpoint(&self, is_read_replica: bool, is_due: impl FnOnce() -> bool) -> bool {
        let can_add_links = self.checkpoint_lacks_links && self.progress.holds_shared_graph;
        self.is_complete()
            && (self.state == State::Serving || !is_read_replica || self.promotion_index.is_some())
            && (!self.is_recoverable || can_add_links || is_due())
    }
}
