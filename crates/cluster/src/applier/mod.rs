//! The thread that takes a store through restore, redo, verification and rebuild, and then applies
//! each committed log entry to it.
//!
//! Invariant: no other thread changes the store's documents, vectors or cursor.

mod damaged_graphs;
mod limits;
mod redo;
mod restore;

use crate::context::Context;
use crate::local_state::{Lifecycle, Stage};
use limits::MemoryWatch;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;
use vecgraft_consensus::Role;
use vecgraft_log::{LogBounds, LogEntry};
use vecgraft_model::{HistoryRelation, LogIndex, Position, SyncMode};
use vecgraft_store::{ApplyError, LoadedStore, Store};

const APPLY_BATCH_BYTES: usize = 4 << 20;
/// How often a store that is not serving rechecks its conditions while no entry arrives.
const LOADING_POLL_INTERVAL: Duration = Duration::from_millis(2);
const SERVING_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node starts to serve once it has applied everything that was committed this recently.
const MAX_INITIAL_LAG: Duration = Duration::from_millis(500);

/// Why a store is dropped.
enum Stop {
    Discarded,
    Damaged(String),
    OverMemoryLimit(String),
}

pub(crate) struct Applier {
    context: Arc<Context>,
    /// The highest position that this process has served, with any store.
    served_position: Position,
    /// The checkpoint is kept until a store that does not depend on it has been verified.
    has_damaged_checkpoint: bool,
    memory_watch: MemoryWatch,
}

impl Applier {
    pub fn new(context: Arc<Context>) -> Self {
        let served_position = Position::default();
        Self {
            context,
            served_position,
            has_damaged_checkpoint: false,
            memory_watch: MemoryWatch::default(),
        }
    }

    /// Runs the store from the local disk, then each snapshot that the follower delivers.
    /// `bounds` are those of the log before consensus started.
    pub fn run(mut self, bounds: LogBounds, snapshots: Receiver<LoadedStore>) {
        let stop = match self.restore_store(bounds) {
            Ok((loaded, sync_mode)) => self.run_store(loaded, sync_mode),
            Err(stop) => stop,
        };
        let stop = self.replay_complete_log(bounds, stop);
        self.drop_store(stop);
        for loaded in snapshots {
            let stop = self.run_store(loaded, SyncMode::Graph);
            self.drop_store(stop);
        }
    }

    fn run_store(&mut self, loaded: LoadedStore, sync_mode: SyncMode) -> Stop {
        let store = Arc::new(loaded.store);
        self.memory_watch = MemoryWatch::default();
        let is_new = sync_mode == SyncMode::None;
        self.context.local.publish_store(&store);
        self.context.local.update_lifecycle(|lifecycle| {
            lifecycle.stage = if is_new {
                Stage::CatchingUp
            } else {
                Stage::Redoing
            };
            lifecycle.store = Some(store.clone());
            lifecycle.is_recoverable = sync_mode != SyncMode::Graph;
            lifecycle.sync_mode = sync_mode;
            lifecycle.restore_progress = None;
            lifecycle.damage = None;
        });
        if !is_new && let Err(stop) = self.make_store_exact(&store, loaded.redo_until, sync_mode) {
            return stop;
        }
        loop {
            if let Err(stop) = self.apply_next_entries(&store) {
                return stop;
            }
        }
    }

    fn apply_next_entries(&mut self, store: &Arc<Store>) -> Result<(), Stop> {
        let local = &self.context.local;
        let mut is_serving = local.get_serving_store().is_some();
        // Adoption of the shared graph changes the store from another thread.
        local.publish_graph_mode(store);
        let position = store.get_cursor().position;
        // Operators restart the next voter once this one serves, so by then it must vote again.
        let has_role = || {
            self.context.get_consensus_status().role != Role::Recovering
                && !self.context.is_forced_history_pending()
        };
        if !is_serving && position >= self.served_position && self.is_caught_up(store) && has_role()
        {
            self.served_position = position;
            self.set_stage(Stage::Serving);
            tracing::info!(%position, "serving reads");
            is_serving = true;
        }
        let is_maintaining = match self.maintain_local_graphs(store) {
            Ok(is_maintaining) => is_maintaining,
            Err(error) => return self.handle_apply_error(store, error),
        };
        let timeout = match (is_maintaining, is_serving) {
            (true, _) => Duration::ZERO,
            (false, true) => SERVING_POLL_INTERVAL,
            (false, false) => LOADING_POLL_INTERVAL,
        };
        let entries = self.read_entries(store, APPLY_BATCH_BYTES, timeout)?;
        let record_bytes = entries.iter().map(|entry| entry.record.len()).sum();
        let mut records = entries.iter().map(|entry| (entry.index, &entry.record[..]));
        while records.len() > 0 {
            let report_skipped = |log_index| self.context.writes.note_skipped_record(log_index);
            let result = store.apply_group(&mut records, report_skipped);
            if is_serving {
                self.served_position = store.get_cursor().position;
            }
            if let Err(error) = result {
                return self.handle_apply_error(store, error);
            }
            local.publish_store(store);
        }
        self.check_memory(store, record_bytes)
    }

    /// Returns whether `store` is on the primary's history and holds every entry that was committed
    /// before this process started, or more than `MAX_INITIAL_LAG` ago.
    fn is_caught_up(&self, store: &Store) -> bool {
        let topology = &self.context.topology;
        let cursor = store.get_cursor();
        if let Some(confirmed_index) = topology.get_own_confirmed_index() {
            return cursor.log_index >= confirmed_index;
        }
        topology.get_primary().is_some_and(|primary| {
            primary
                .confirmed_index
                .is_some_and(|index| cursor.log_index >= index)
                && topology.get_lag(cursor.log_index) <= MAX_INITIAL_LAG
                && store
                    .get_lineage()
                    .compare_history(cursor.position, &primary.lineage)
                    == HistoryRelation::Prefix
        })
    }

    /// Returns the committed entries that follow the cursor of `store`, or none after `timeout`.
    fn read_entries(
        &self,
        store: &Store,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Vec<LogEntry>, Stop> {
        let applied_index = store.get_cursor().log_index;
        let commit_index = self.context.log.wait_for_commit(applied_index, timeout);
        self.check_store(store)?;
        self.wait_for_disk(store)?;
        self.read_log(applied_index, commit_index, max_bytes)
    }

    /// Returns a prefix of the entries after `applied_index` and up to `commit_index`.
    fn read_log(
        &self,
        applied_index: LogIndex,
        commit_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, Stop> {
        if commit_index <= applied_index {
            return Ok(Vec::new());
        }
        (self
            .context
            .log
            .read(applied_index + 1, commit_index, max_bytes))
        .map_err(|error| Stop::Damaged(format!("cannot read the log: {error}")))
    }

    /// Fails if `store` must be dropped.
    fn check_store(&self, store: &Store) -> Result<(), Stop> {
        if self.context.local.get_lifecycle().is_discard_requested {
            return Err(Stop::Discarded);
        }
        if let Some(error) = store.get_damage() {
            return Err(Stop::Damaged(error.to_string()));
        }
        (store.check_memory_damage()).or_else(|error| self.handle_memory_damage(error.to_string()))
    }

    /// The only voter has no node to fetch from, so it keeps its data, which may be the only copy.
    fn handle_memory_damage(&self, reason: String) -> Result<(), Stop> {
        let context = &self.context;
        if context.get_consensus_status().voters != [context.config.address.as_str()] {
            return Err(Stop::Damaged(reason));
        }
        if context.local.get_lifecycle().damage.is_none() {
            let detail = format!("{reason}; restart the node to load its data directory");
            (context.local).update_lifecycle(|lifecycle| lifecycle.damage = Some(detail));
        }
        Ok(())
    }

    fn set_stage(&self, stage: Stage) {
        let local = &self.context.local;
        local.update_lifecycle(|lifecycle| lifecycle.stage = stage);
    }

    fn drop_store(&self, stop: Stop) {
        let is_damaged = matches!(stop, Stop::Damaged(_));
        let damage = match stop {
            Stop::Discarded => None,
            Stop::Damaged(reason) => {
                tracing::error!(%reason, "the local data is unusable and must come from another node");
                Some(reason)
            }
            Stop::OverMemoryLimit(reason) => {
                tracing::error!(%reason, "no longer serving; a sync follows once the data fit");
                Some(reason)
            }
        };
        let needs_resync = damage.is_some();
        self.context.local.update_lifecycle(|lifecycle| {
            *lifecycle = Lifecycle {
                stage: Stage::Empty,
                generation: lifecycle.generation + 1,
                is_snapshot_rejected: is_damaged
                    && lifecycle.sync_mode == SyncMode::Graph
                    && lifecycle.stage == Stage::Redoing,
                sync_mode: lifecycle.sync_mode,
                rebuild_count: lifecycle.rebuild_count,
                damage,
                ..Lifecycle::default()
            };
            self.context.local.cursor.send_replace(Default::default());
        });
        if needs_resync {
            self.context.get_consensus().request_resync();
        }
    }
}

fn describe_apply_error(error: ApplyError) -> Stop {
    Stop::Damaged(error.to_string())
}
