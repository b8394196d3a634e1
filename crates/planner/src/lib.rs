//! Turns transactions and background work into one record, without changing the store.
//!
//! A batch runs in this order: maintenance, expiry, transactions, one step of background work. All
//! of them edit an [`Overlay`], from which `finalize` derives document, vector and graph changes.
//!
//! An overlay has no undo. If a transaction reaches a resource limit, the overlay is discarded and
//! the transactions before it are planned again; it is refused once it fails as the first of a batch.

mod backfill_pace;
mod catalog_commands;
mod charge;
mod clearing;
mod conform;
mod dropped_tables;
mod expiry;
mod finalize;
mod graph_jobs;
mod key_commands;
mod listed_queries;
mod lookahead;
mod memory;
mod payload_prefetch;
mod payload_tables;
mod payload_upgrade;
mod record_size;
mod rollback_limit;
mod speculation;
mod sweep;
mod table_plan;
mod training;
mod transaction;
mod versions;
mod watch;

pub use lookahead::{NeighborFinder, NeighborHints};
pub use memory::NodeLimits;
pub use vecgraft_memory::{
    MemoryReservation, get_spare_memory_bytes, get_tmpfs_bytes, has_process_capacity,
    measure_free_memory, set_huge_page_budget, set_process_memory_limit, set_tmpfs_bytes,
};
pub use versions::VersionRetention;

use backfill_pace::BackfillPace;
use bytes::Bytes;
use charge::Charge;
use listed_queries::ListedQueries;
use memory::{MemoryEstimator, MemoryUse};
use parking_lot::Mutex;
use record_size::{MAX_RECORD_BYTES, check_record_bytes};
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};
use sweep::Sweep;
use table_plan::GraphInputs;
use vecgraft_model::*;
use vecgraft_state::Store;
use vecgraft_state::effort::{Calibration, ListChange};
use vecgraft_state::keyspace::KeyHash;
use vecgraft_state::overlay::Overlay;
use vecgraft_state::payload::PayloadBuffers;
use vecgraft_state::pending::PendingRecords;
use vecgraft_state::proposal::check_proposal;
use vecgraft_state::reply_budget::ReplyCharge;
use vecgraft_state::store::State;
use vecgraft_vectors::StorageConfig;
use watch::WriteHistory;

/// After a batch could not be planned, background work waits this long instead of failing in a loop.
const FAILURE_BACKOFF: Duration = Duration::from_secs(1);

/// While nothing is applied, the tables are examined for work only this often.
const IDLE_SCAN_INTERVAL: Duration = Duration::from_millis(250);

/// Bounds the background jobs that a plan runs itself, because the next write waits for them.
const GRAPH_TIMEOUT: Duration = Duration::from_millis(10);

/// A change that the node itself requests.
#[derive(Clone, Debug, PartialEq)]
pub enum Maintenance {
    /// The first record of a primary.
    BeginLeadership {
        nonce: u64,
        is_forced: bool,
    },
    /// Follows a forced `BeginLeadership`, and raises the position of its record to this one.
    SkipTo(Position),
    /// Precedes the first `BeginLeadership` on a backup, and separates it from the original cluster.
    BeginCluster {
        cluster_id: u64,
    },
    /// Makes this node's graph the shared one. Planning a transaction on a local graph implies it.
    BeginGraphEpoch,
    Calibration(Arc<Calibration>),
    ChangeList(ListChange),
    /// Its record is the first in the formats of this version.
    RaiseClusterVersion(vecgraft_model::ClusterVersion),
}

pub struct PlannedBatch {
    /// `None` if nothing changes.
    pub record: Option<Bytes>,
    /// One for each transaction of a prefix, which is empty only if there is no transaction. They
    /// hold only if the record is applied, not skipped. The rest must start the next batch.
    pub results: Vec<TransactionResult>,
    /// Set if a transaction reads. Keep it until the replies are encoded.
    pub reply_charge: Option<ReplyCharge>,
    /// Keep it until the record has been applied.
    pub peak_reservation: MemoryReservation,
}

/// One per leadership.
#[derive(Default)]
pub struct Planner {
    pending: PendingRecords,
    /// The sweep before and after the last batch, each with the record hash at which it is valid.
    sweeps: [(u64, Sweep); 2],
    /// Used by the next plan, which clears them unless it defers a transaction.
    pub hints: NeighborHints,
    /// Whether other threads run the graphs' background jobs while there are writes.
    pub defers_graph_jobs: bool,
    /// While set, a batch holds only its maintenance, and must have no transactions.
    pub omits_background_work: bool,
    next_table_index: usize,
    write_history: WriteHistory,
    listed_queries: ListedQueries,
    trainer: training::Trainer,
    clearer: clearing::SlotClearer,
    slot_cursors: payload_tables::SlotCursors,
    memory: MemoryEstimator,
    /// `None` if the steps must not depend on time.
    backfill_pace: Option<BackfillPace>,
    last_failure_time: Option<Instant>,
    /// The record hash and the time at which `poll_pending_work` last found none.
    idle_scan: Option<(u64, Instant)>,
    pub limits: StepLimits,
    pub version_retention: VersionRetention,
    /// The time by which tombstones expire, if it is not that of the keys.
    pub cluster_unix_ms: Option<u64>,
}

/// Bounds on the background work in one batch. By default each takes 2 to 30 ms.
#[derive(Clone, Copy)]
pub struct StepLimits {
    pub expired_key_count: usize,
    pub scanned_slot_count: usize,
    pub swept_document_count: usize,
    pub inserts_per_thread: usize,
    pub rewritten_bytes: usize,
    /// For the repairs and audits of all graphs together. `None` if records must not depend on time.
    pub graph_timeout: Option<Duration>,
}

impl Default for StepLimits {
    fn default() -> Self {
        Self {
            expired_key_count: 2048,
            scanned_slot_count: 1 << 17,
            swept_document_count: 8192,
            inserts_per_thread: 96,
            rewritten_bytes: 8 << 20,
            graph_timeout: None,
        }
    }
}

/// Why an attempt to plan a batch yielded no record.
enum PlanError {
    /// The transactions reached a resource limit, which the first `fitting_count` may not reach.
    Limit {
        fitting_count: usize,
        error: CommandError,
    },
    /// The batch can be planned only after a pending record is applied.
    PendingRecords,
    /// The store is damaged or the planner is wrong.
    Internal(String),
}

/// The state of one attempt to plan a batch.
struct BatchPlan<'a> {
    store: &'a Store,
    storage: &'a StorageConfig,
    overlay: Overlay<'a>,
    /// Whether `apply` may be changing the tables.
    is_ahead: bool,
    now_unix_ms: u64,
    cluster_unix_ms: u64,
    /// Last position taken so far.
    position: Position,
    /// Set by a step that changes something, and cleared when a position is taken for it.
    has_change: bool,
    /// Set once a transaction has changed something.
    has_client_write: bool,
    begins_graph_epoch: bool,
    omits_background_work: bool,
    /// One for each of the overlay's first entries, and their sum.
    entry_charges: Vec<Charge>,
    charge: Charge,
    moved_vectors: dropped_tables::MovedVectors,
    /// The replies of the transactions so far.
    reply_bytes: usize,
    reply_charge: Option<ReplyCharge>,
    peak_reservation: Mutex<MemoryReservation>,
    memory: MemoryUse,
    limits: StepLimits,
    max_step_insert_count: usize,
    version_retention: VersionRetention,
    /// The versions that the current transaction stores at its end, by entry index.
    pending_versions: Vec<(usize, KeyVersion)>,
    write_history: &'a WriteHistory,
    listed_queries: &'a ListedQueries,
    /// The keys that the transactions so far have changed.
    written_keys: Vec<KeyHash>,
}

impl Planner {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a planner whose batches do not wait for the training of a quantizer. While one runs,
    /// it does not count as pending work. It also shortens the steps of a slow backfill or repair.
    pub fn with_background_training() -> Self {
        let mut planner = Self::new();
        (planner.trainer.is_enabled, planner.defers_graph_jobs) = (true, true);
        planner.backfill_pace = Some(BackfillPace::default());
        planner.limits.graph_timeout = Some(GRAPH_TIMEOUT);
        planner
    }

    /// Plans `maintenance`, a prefix of `transactions` and a bounded step of background work. Each
    /// earlier record must be applied or abandoned; otherwise call [`Self::plan_ahead`].
    pub fn plan(
        &mut self,
        store: &Store,
        transactions: &[Transaction],
        maintenance: &[Maintenance],
        now_unix_ms: u64,
    ) -> PlannedBatch {
        let _gate = store.apply_gate.read();
        self.pop_records(self.pending.count_records());
        let position = store.get_cursor().position;
        let (mut results, mut end) = (Vec::new(), transactions.len());
        let mut planned = loop {
            let candidates = &transactions[results.len()..end];
            let reason = match self.try_plan(store, candidates, Some(maintenance), now_unix_ms) {
                Ok(planned) => break planned,
                Err(PlanError::Limit { error, .. }) if candidates.is_empty() => error.to_string(),
                Err(PlanError::Limit {
                    fitting_count: 0,
                    error,
                }) => {
                    results.push(refuse_transaction(position, &candidates[0], &error));
                    end = transactions.len();
                    continue;
                }
                Err(PlanError::Limit { fitting_count, .. }) => {
                    end = results.len() + fitting_count;
                    continue;
                }
                Err(PlanError::Internal(reason)) => reason,
                Err(PlanError::PendingRecords) => unreachable!("no record is pending"),
            };
            self.last_failure_time = Some(Instant::now());
            break refuse_batch(position, candidates, reason);
        };
        planned.results.splice(..0, results);
        self.finish_plan(planned, transactions)
    }

    fn finish_plan(&mut self, planned: PlannedBatch, transactions: &[Transaction]) -> PlannedBatch {
        if planned.results.len() == transactions.len() {
            self.hints = NeighborHints::default();
        }
        planned
    }

    /// Without `maintenance`, the batch is planned ahead. Otherwise the caller holds the apply gate.
    fn try_plan(
        &mut self,
        store: &Store,
        transactions: &[Transaction],
        maintenance: Option<&[Maintenance]>,
        now_unix_ms: u64,
    ) -> Result<PlannedBatch, PlanError> {
        let (guard, is_ahead) = (store.lock_for_planning(), maintenance.is_none());
        let (state, start_time) = (&*guard, Instant::now());
        if is_ahead {
            self.check_pending_records(store, state)?;
        } else {
            (self.pending).retain_tables(|id| state.find_table(id).is_some());
            self.listed_queries
                .add_queries(state, maintenance.unwrap_or_default());
        }
        (self.trainer).update_jobs(&state.tables, || self.memory.measure_store(store, state));
        let parent = self.get_planned_cursor(state);
        self.write_history.begin_record(&parent);
        let (max_count, thread_count) =
            (self.limits.inserts_per_thread, rayon::current_num_threads());
        let inserts_per_thread = (self.backfill_pace.as_ref())
            .map_or(max_count, |pace| pace.get_inserts_per_thread(max_count));
        let old_sweep = self.find_sweep(state).cloned().unwrap_or_default();
        let mut sweep = old_sweep.clone();
        let payload_buffers = PayloadBuffers::default();
        let mut overlay = Overlay::new(state, transactions.len());
        (overlay.pending, overlay.payload_buffers) = (&self.pending, &payload_buffers);
        let mut batch = BatchPlan {
            store,
            storage: &store.options.vector_storage,
            overlay,
            is_ahead,
            now_unix_ms,
            cluster_unix_ms: self.cluster_unix_ms.unwrap_or(now_unix_ms),
            position: parent.position,
            has_change: false,
            has_client_write: false,
            begins_graph_epoch: false,
            omits_background_work: self.omits_background_work,
            entry_charges: Vec::new(),
            charge: Charge::default(),
            moved_vectors: Default::default(),
            reply_bytes: 0,
            reply_charge: None,
            peak_reservation: Mutex::default(),
            memory: self.memory.estimate_memory(store, state),
            limits: self.limits,
            max_step_insert_count: inserts_per_thread * thread_count,
            version_retention: self.version_retention,
            pending_versions: Vec::new(),
            write_history: &self.write_history,
            listed_queries: &self.listed_queries,
            written_keys: Vec::new(),
        };
        (maintenance.into_iter().flatten()).for_each(|request| batch.execute_maintenance(request));
        if !state.holds_shared_graph() && !transactions.is_empty() {
            batch.begin_graph_epoch();
        }
        let mut results = Vec::new();
        if batch.may_change_graphs() {
            let expiry_budget = batch.expire_keys(transactions)?;
            results = batch.execute_transactions(transactions)?;
            conform::conform_entries(&mut batch.overlay);
            if batch.changes_indexes() {
                batch.update_all_estimates();
                check_batch_bytes(batch.charge.record_bytes, results.len())?;
                batch.check_new_indexes(&transactions[..results.len()])?;
            }
            // A step may rewrite a document of the maximum size, which must fit too.
            if batch.charge.record_bytes < MAX_RECORD_BYTES / 4 && !batch.exceeds_peak_share(75) {
                let has_clients = !transactions.is_empty();
                batch.delete_expired_keys(expiry_budget, has_clients);
                if batch.charge.record_bytes < MAX_RECORD_BYTES / 4 {
                    let mut step = batch.begin_step(has_clients);
                    batch.run_sweep_step(&mut sweep, &mut step);
                }
            }
            if batch.overlay.is_flushed {
                sweep = Sweep::default();
            }
        } else if !transactions.is_empty() {
            return Err(PlanError::Internal("the graph must be rebuilt".to_owned()));
        }
        let (sweep_percent, charge) = (sweep.get_percent(state), batch.charge);
        let reply_charge = batch.reply_charge.take();
        let peak_reservation = take(batch.peak_reservation.get_mut());
        let written_keys = take(&mut batch.written_keys);
        let clearer = (!is_ahead).then_some(&mut self.clearer);
        let draft = batch.draft_record(
            transactions,
            &self.pending,
            sweep_percent,
            clearer,
            &mut self.slot_cursors,
        );
        let payload_damage = payload_buffers.get_damage().cloned();
        drop(payload_buffers);
        let old_tables = state.tables.clone();
        drop(guard);
        let mut inputs = GraphInputs {
            hints: &self.hints,
            trainer: &self.trainer,
            job_pool: (self.defers_graph_jobs && !transactions.is_empty())
                .then(graph_jobs::find_job_pool)
                .flatten(),
            effects: Vec::new(),
            next_table_index: &mut self.next_table_index,
        };
        let record = draft.build_record(&mut inputs);
        // A failed disk read yields zeros, which must reach neither a record nor a reply.
        if let Some(damage) = old_tables
            .iter()
            .find_map(|table| table.vectors.get_damage())
        {
            return Err(PlanError::Internal(damage.to_string()));
        }
        if let Some(reason) = payload_damage {
            store.memory_damage.get_or_init(|| reason.clone());
            return Err(PlanError::Internal(reason));
        }
        let (record, effects) = (record?.map(Bytes::from), inputs.effects);
        let record_bytes = record.as_deref().unwrap_or_default();
        check_batch_bytes(record_bytes.len(), results.len())?;
        (self.memory.check_log_space(record_bytes.len())).map_err(|error| PlanError::Limit {
            fitting_count: results.len() / 2,
            error,
        })?;
        let mut record_hash = parent.record_hash;
        if let Some(record) = &record {
            let pending_record = check_proposal(record, store, &self.pending)
                .map_err(|error| PlanError::Internal(error.to_string()))?;
            record_hash = pending_record.cursor.record_hash;
            let skips_positions = (maintenance.into_iter().flatten()).any(|request| {
                matches!(
                    request,
                    Maintenance::BeginLeadership { .. } | Maintenance::SkipTo(_)
                )
            });
            (self.write_history).finish_record(
                &pending_record.cursor,
                &written_keys,
                skips_positions,
            );
            self.memory
                .push_record(pending_record.cursor.position, record.len(), charge);
            self.pending.push_record(pending_record, effects);
        }
        if let Some(pace) = &mut self.backfill_pace {
            if !sweep.has_backfills() {
                *pace = BackfillPace::default();
            } else if charge.inserted_node_count > 0 {
                let inserts_per_thread = charge.inserted_node_count as f64 / thread_count as f64;
                pace.record_step(inserts_per_thread, start_time.elapsed(), max_count);
            }
        }
        self.sweeps = [(parent.record_hash, old_sweep), (record_hash, sweep)];
        Ok(PlannedBatch {
            peak_reservation,
            record,
            results,
            reply_charge,
        })
    }

    pub fn describe_blocked_backfill(&self, store: &Store) -> Option<String> {
        let peak_bytes = self
            .find_sweep(&store.state.read())?
            .find_oversized_peak()?;
        Some(format!(
            "a backfill waits at a document that needs {peak_bytes} or more bytes"
        ))
    }

    fn get_planned_cursor(&self, state: &State) -> Cursor {
        self.pending.get_last_cursor().unwrap_or(state.cursor)
    }

    fn find_sweep(&self, state: &State) -> Option<&Sweep> {
        let record_hash = self.get_planned_cursor(state).record_hash;
        Some(
            &(self.sweeps.iter())
                .rfind(|(hash, _)| *hash == record_hash)?
                .1,
        )
    }

    /// Like [`Self::has_pending_work`], for a loop. It can be late for work that a limit has paused.
    pub fn poll_pending_work(&mut self, store: &Store, now_unix_ms: u64) -> bool {
        let cursor @ Cursor { record_hash, .. } = store.get_cursor();
        self.pop_applied_records(&cursor);
        let is_recent = |(hash, time): (u64, Instant)| {
            hash == record_hash && time.elapsed() < IDLE_SCAN_INTERVAL
        };
        if self.idle_scan.is_some_and(is_recent)
            && self.trainer.is_idle()
            && !expiry::has_expired_keys(
                &store.state.read(),
                now_unix_ms,
                self.cluster_unix_ms.unwrap_or(now_unix_ms),
            )
        {
            return false;
        }
        let has_pending_work = self.has_pending_work(store, now_unix_ms);
        self.idle_scan = (!has_pending_work).then(|| (record_hash, Instant::now()));
        has_pending_work
    }

    /// Returns whether an empty batch would make progress on repair, backfill, a drop or expiry.
    /// Such a batch may still yield no record.
    pub fn has_pending_work(&self, store: &Store, now_unix_ms: u64) -> bool {
        let state = store.state.read();
        let measure_memory = || self.memory.measure_store(store, &state);
        let needs_repair = || {
            (state.tables.iter()).any(|table| {
                table.graph.load().as_ref().is_some_and(|graph| {
                    graph
                        .read_applied()
                        .has_pending_work(self.trainer.get_training(table.id))
                })
            })
        };
        state.holds_shared_graph()
            && state.get_damage().is_none()
            && (self.last_failure_time).is_none_or(|time| time.elapsed() >= FAILURE_BACKOFF)
            && (expiry::has_expired_keys(
                &state,
                now_unix_ms,
                self.cluster_unix_ms.unwrap_or(now_unix_ms),
            ) || needs_repair()
                || self.clearer.has_pending_work(&state)
                || self.trainer.has_pending_work(&state.tables, measure_memory)
                || (self.find_sweep(&state).unwrap_or(&Sweep::default()))
                    .has_pending_work(&state, measure_memory))
    }
}

/// Any of the transactions can be the cause of an oversized record, so the next attempt takes half.
fn check_batch_bytes(record_bytes: usize, transaction_count: usize) -> Result<(), PlanError> {
    check_record_bytes(record_bytes).map_err(|error| PlanError::Limit {
        fitting_count: transaction_count / 2,
        error,
    })
}

fn refuse_batch(position: Position, transactions: &[Transaction], reason: String) -> PlannedBatch {
    tracing::error!(reason, "a batch cannot be planned");
    let error = CommandError::Loading(format!("the write was not applied: {reason}"));
    let refuse = |transaction| refuse_transaction(position, transaction, &error);
    PlannedBatch {
        peak_reservation: MemoryReservation::default(),
        record: None,
        results: transactions.iter().map(refuse).collect(),
        reply_charge: None,
    }
}

fn refuse_transaction(
    position: Position,
    transaction: &Transaction,
    error: &CommandError,
) -> TransactionResult {
    TransactionResult {
        position,
        replies: vec![Reply::Error(error.clone()); transaction.len()],
    }
}

impl BatchPlan<'_> {
    /// Returns whether this batch may have link edits, and they will be valid on the nodes that apply them.
    fn may_change_graphs(&self) -> bool {
        !self.omits_background_work
            && (self.overlay.state.holds_shared_graph() || self.begins_graph_epoch)
    }

    /// Takes the next position if something changed since the last one.
    fn take_position(&mut self) {
        self.position.0 += u64::from(take(&mut self.has_change));
    }

    fn execute_maintenance(&mut self, request: &Maintenance) {
        match request {
            &Maintenance::BeginLeadership { nonce, is_forced } => {
                // No write is accepted until this record is applied.
                self.limits.graph_timeout = self.limits.graph_timeout.and(Some(Duration::ZERO));
                let parent_position = self.position;
                self.edit_catalog().lineage.push_leadership(Leadership {
                    nonce,
                    parent_position,
                    is_forced,
                });
            }
            &Maintenance::SkipTo(position) => self.position = self.position.max(position),
            &Maintenance::BeginCluster { cluster_id } => {
                if self.overlay.catalog.lineage.get_cluster_id() != Some(cluster_id) {
                    let lineage = Lineage::for_new_cluster(cluster_id, self.position);
                    self.edit_catalog().lineage = lineage;
                }
                return;
            }
            Maintenance::BeginGraphEpoch => self.begin_graph_epoch(),
            &Maintenance::RaiseClusterVersion(version) => {
                if version > self.overlay.catalog.cluster_version {
                    self.edit_catalog().cluster_version = version;
                }
                // The first version shares the position of the first leadership, which follows it.
                if self.position == Position::default() {
                    return;
                }
            }
            Maintenance::Calibration(calibration) => self.set_calibration(calibration),
            Maintenance::ChangeList(change) => self.change_list(change),
        }
        self.take_position();
    }

    fn begin_graph_epoch(&mut self) {
        if !self.begins_graph_epoch && self.overlay.state.has_usable_graph() {
            self.begins_graph_epoch = true;
            self.edit_catalog().graph_epoch += 1;
            self.take_position();
        }
    }
}
