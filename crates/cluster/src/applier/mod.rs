//! The thread that performs the actions of the lifecycle, and reports their outcomes to it.
//!
//! Invariant: no other thread changes the store's documents, vector checksums or cursor.

mod damaged_graphs;
mod limits;
mod redo;
mod restore;

use crate::context::Context;
use crate::local_state::Event;
use crate::stored_history::read_stored_history;
use limits::MemoryWatch;
use std::future::pending;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_disk::is_read_failure;
use vecgraft_lifecycle::{Action, Progress, State};
use vecgraft_log::{LogBounds, LogEntry, LogError};
use vecgraft_model::{LogIndex, SyncMode};
use vecgraft_store::{ApplyError, LoadedStore, Record, Store};
use vecgraft_threads::BusyCore;
use vecgraft_threads::roles::REDO_READER;

const APPLY_BATCH_BYTES: usize = 4 << 20;
/// Searches on a replica pause for an apply of this size. A shorter one ends before their pause would.
const MIN_BACKLOG_BYTES: usize = 512 << 10;
/// How often an idle applier looks for damage and disk failures that other threads have found.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);

/// The error is the event that ends an action early.
type Outcome<Value = Event> = Result<Value, Event>;

pub(crate) struct Applier {
    context: Arc<Context>,
    /// The state in which the current action began.
    state: State,
    /// Outlives the lifecycle's reference, so that no lock is held while the memory is freed.
    store: Option<Arc<Store>>,
    /// A backup or a long read can keep it in memory.
    dropped_store: Weak<Store>,
    /// The entries after the cursor, if the last action has read them ahead.
    next_entries: Vec<LogEntry>,
    memory_watch: MemoryWatch,
    disk_check_time: Instant,
    reload_time: Option<Instant>,
    /// When the first read failed since a store was last verified.
    read_failure_time: Option<Instant>,
    /// The files may be intact, although the node has asked for a snapshot.
    has_given_up_read: bool,
    /// Since a store was last verified.
    abandoned_rebuild_count: u32,
    /// The bounds of the log before consensus started, or when a verified store was last dropped.
    stored_bounds: LogBounds,
}

/// `bounds` are those of the log before consensus started. The follower delivers `snapshots`.
pub(crate) fn run_applier(
    context: Arc<Context>,
    bounds: LogBounds,
    snapshots: Receiver<LoadedStore>,
) {
    let mut applier = Applier {
        context: context.clone(),
        state: State::Restoring,
        store: None,
        dropped_store: Weak::new(),
        next_entries: Vec::new(),
        memory_watch: MemoryWatch::default(),
        disk_check_time: Instant::now(),
        reload_time: None,
        read_failure_time: None,
        has_given_up_read: false,
        abandoned_rebuild_count: 0,
        stored_bounds: bounds,
    };
    loop {
        let (Ok(mut event) | Err(mut event)) = applier.run_action(&snapshots);
        // A failed read of a vector can also show as a wrong digest.
        let has_read_failed = matches!(event, Event::ReadFailed(_))
            || (matches!(event, Event::DataDamaged(_))
                && (applier.store.as_ref().and_then(|store| store.get_damage()))
                    .is_some_and(|error| error.is_read_failure()));
        if let Event::DataDamaged(reason) | Event::ReadFailed(reason) = event {
            if reason != restore::INTERRUPTED_SYNC_REASON {
                tracing::error!(%reason, "the local data is unusable");
            }
            event = match context.is_only_voter() {
                true if has_read_failed => Event::OnlyStoreUnreadable(reason),
                true => Event::OnlyStoreDamaged(reason),
                false if has_read_failed && applier.should_repeat_read() => {
                    Event::ReadFailed(reason)
                }
                false => Event::DataDamaged(reason),
            };
        }
        context.handle_event(event);
        // This follows the event, so that the progress of a damaged store cannot start serving.
        if let Some(store) = &applier.store {
            applier.report_progress(store);
        }
    }
}

impl Applier {
    fn run_action(&mut self, snapshots: &Receiver<LoadedStore>) -> Outcome {
        let lifecycle = self.context.local.get_lifecycle();
        let damage = lifecycle.damage.as_deref().unwrap_or_default();
        self.state = lifecycle.state;
        let next_entries = std::mem::take(&mut self.next_entries);
        match lifecycle.get_action() {
            Action::RestoreCheckpoint => self.restore_checkpoint(),
            Action::ReplayLog => self.replay_log(damage),
            Action::ReceiveSnapshot => Ok(self.receive_snapshot(snapshots)),
            Action::Redo(store) => self.redo_log(store),
            Action::Verify(store) => Ok(redo::verify_store(store)),
            Action::AwaitVectors(store) => self.await_vectors(store, damage),
            Action::FetchGraph(store) => self.fetch_graph(store, damage),
            Action::RebuildGraph(store) => self.rebuild_graph(store, damage),
            Action::RemoveCheckpoint => Ok(self.remove_checkpoint()),
            Action::Apply(store) => {
                (self.read_failure_time, self.abandoned_rebuild_count) = (None, 0);
                self.apply_entries(store, next_entries)
            }
            Action::DropStore { needs_resync } => {
                if needs_resync {
                    self.context.get_consensus().request_resync();
                }
                self.context.local.diagnostics.lock().disk_problem = None;
                self.dropped_store =
                    (self.store.take().as_ref()).map_or_else(Weak::new, Arc::downgrade);
                if lifecycle.needs_reload {
                    self.keep_log();
                    self.delay_repeated_reload();
                }
                if needs_resync {
                    self.revoke_assumed_commits();
                    let lifecycle = self.context.local.get_lifecycle();
                    let history = read_stored_history(&self.context, &lifecycle);
                    (self.context).handle_event(Event::StoredHistoryChanged(history));
                }
                Ok(Event::Dropped)
            }
        }
    }

    fn install_store(&mut self, loaded: LoadedStore, origin: SyncMode) -> Event {
        let store = Arc::new(loaded.store);
        (self.store, self.memory_watch) = (Some(store.clone()), MemoryWatch::default());
        let progress = get_progress(&store);
        Event::Loaded(store, progress, origin, loaded.redo_until)
    }

    fn report_progress(&self, store: &Store) {
        (self.context).record_cluster_version(store.get_cluster_version());
        self.context
            .handle_event(Event::Applied(get_progress(store)));
    }

    /// `entries` follow the cursor of `store`, and may be empty.
    fn apply_entries(&mut self, store: &Store, mut entries: Vec<LogEntry>) -> Outcome {
        if !self.maintain_local_graphs(store).map_err(classify_error)? {
            self.wait_for_entries(store, pending::<()>());
        }
        self.check_store(store)?;
        if entries.is_empty() {
            entries = self.read_log(store.get_cursor().log_index, APPLY_BATCH_BYTES)?;
        }
        self.check_growth(store, &entries)?;
        let is_behind = count_record_bytes(&entries) >= MIN_BACKLOG_BYTES;
        let _core = (is_behind || self.context.writes.is_accepting() && !entries.is_empty())
            .then(BusyCore::count_for_writes);
        let mut records = entries.iter().map(|entry| (entry.index, &entry.record[..]));
        let next_entries = self.read_ahead(&entries, APPLY_BATCH_BYTES, || {
            while records.len() > 0 {
                let report_skipped = |index| self.context.writes.note_skipped_record(index);
                (store.apply_group(&mut records, report_skipped)).map_err(classify_error)?;
                self.report_progress(store);
            }
            Ok(())
        })?;
        self.check_disk();
        self.check_memory(store, &entries)?;
        self.next_entries = next_entries;
        Ok(Event::Tick)
    }

    /// Calls `apply`. If `entries` fill half a batch of `max_bytes`, another thread reads the next batch
    /// meanwhile. Otherwise, and at the limit on threads, the result is empty.
    fn read_ahead(
        &self,
        entries: &[LogEntry],
        max_bytes: usize,
        apply: impl FnOnce() -> Outcome<()>,
    ) -> Outcome<Vec<LogEntry>> {
        let last_entry = (entries.last()).filter(|_| count_record_bytes(entries) >= max_bytes / 2);
        std::thread::scope(|scope| {
            let reader = last_entry.and_then(|entry| {
                (REDO_READER.spawn_scoped(scope, || self.read_log(entry.index, max_bytes))).ok()
            });
            apply()?;
            reader.map_or(Ok(Vec::new()), |reader| {
                reader.join().expect("a panic ends the process")
            })
        })
    }

    /// Returns once an entry can be applied, the state changes or `interruption` resolves.
    fn wait_for_entries(&self, store: &Store, interruption: impl Future) {
        let (context, applied_index) = (&self.context, store.get_cursor().log_index);
        if self.state == State::Serving {
            // Only a commit wakes this wait, which is on the path of each write.
            context.log.wait_for_commit(applied_index, IDLE_INTERVAL);
            return;
        }
        let mut bounds = context.log.watch_bounds();
        context.runtime.block_on(async {
            tokio::select! {
                _ = bounds.wait_for(|bounds| bounds.commit_index > applied_index) => {}
                _ = context.local.wait_for_lifecycle(|current| current.state != self.state) => {}
                _ = tokio::time::timeout(IDLE_INTERVAL, interruption) => {}
            }
        });
    }

    /// Returns committed entries that follow the cursor of `store`.
    fn read_entries(&self, store: &Store, max_bytes: usize) -> Outcome<Vec<LogEntry>> {
        self.check_store(store)?;
        let entries = self.read_log(store.get_cursor().log_index, max_bytes)?;
        self.check_growth(store, &entries)?;
        Ok(entries)
    }

    /// The entries end before a record of a later release, which stops the node.
    fn read_log(&self, applied_index: LogIndex, max_bytes: usize) -> Outcome<Vec<LogEntry>> {
        let log = &self.context.log;
        let commit_index = log.get_bounds().commit_index;
        if commit_index <= applied_index {
            return Ok(Vec::new());
        }
        let mut entries = log
            .read(applied_index + 1, commit_index, max_bytes)
            .map_err(|error| {
                let reason = format!("cannot read the log: {error}");
                match error {
                    LogError::Io(error) if is_read_failure(&error) => Event::ReadFailed(reason),
                    LogError::Unreadable { .. } => Event::ReadFailed(reason),
                    _ => Event::DataDamaged(reason),
                }
            })?;
        let unsupported = (entries.iter()).find_map(|entry| {
            Some((
                entry.index,
                Record::check_format_version(&entry.record).err()?,
            ))
        });
        if let Some((log_index, reason)) = unsupported {
            let message = format!("cannot apply log entry {log_index}: {reason}");
            let _ = self.context.local.fatal_error.set(message);
            entries.retain(|entry| entry.index < log_index);
            std::thread::sleep(IDLE_INTERVAL);
        }
        Ok(entries)
    }
}

fn count_record_bytes(entries: &[LogEntry]) -> usize {
    entries.iter().map(|entry| entry.record.len()).sum()
}

fn get_progress(store: &Store) -> Progress {
    Progress {
        cursor: store.get_cursor(),
        lineage: Arc::new(store.get_lineage()),
        holds_shared_graph: store.holds_shared_graph(),
        local_vector_percent: store.get_local_vector_percent(),
        is_remote: store.options.vector_storage.is_remote(),
    }
}

fn classify_error(error: ApplyError) -> Event {
    match error {
        ApplyError::GraphDiverged { .. } => Event::GraphDamaged(error.to_string()),
        _ => report_data_damage(error),
    }
}

fn report_data_damage(error: impl ToString) -> Event {
    Event::DataDamaged(error.to_string())
}
