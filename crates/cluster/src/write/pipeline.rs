//! The thread that turns queued writes into committed records while this node leads.
//!
//! Invariants (P1): a batch is planned only on a state that holds every committed record, followed
//! by this leadership's records in flight. After one of those fails, all are resolved before the next
//! plan. An error other than `TIMEOUT` is sent only for a write that can never take effect, so no
//! batch is planned ahead of one that can fail without a record.

use super::admission::{Admission, REFUSAL_SUFFIX, Resources};
use super::backlog::Batch;
use super::replier::{Commit, ProposedBatch};
use super::window::Window;
use crate::context::Context;
use crate::local_state::{Event, Lifecycle};
use crate::status::describe_missing_quorum;
use bytes::Bytes;
use futures_util::FutureExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedSender;
use vecgraft_consensus::{Origin, ProposeError, Role};
use vecgraft_model::{CommandError, LogIndex};
use vecgraft_store::{Maintenance, Planner, Store, get_unix_ms};
use vecgraft_threads::BusyCore;

/// How often an idle pipeline looks for a role change or background work such as expiry.
const IDLE_INTERVAL: Duration = Duration::from_millis(10);
/// A batch without writes does more background work, and would delay a client's next write. It
/// starts only this long after the last reply.
const BACKGROUND_DELAY: Duration = Duration::from_millis(2);
/// How often an idle pipeline updates the limit that the node's status names.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// What `FLUSHALL` may take in all of the disk space that is kept for a restart. A checkpoint then fits.
/// Other deletes can need background work to free any space.
const DELETE_ALLOWANCE_BYTES: u64 = 1 << 20;

type ProposalSender = UnboundedSender<(Commit, ProposedBatch)>;

pub(crate) fn run_pipeline(context: &Arc<Context>, proposals: &ProposalSender) {
    while !context.shutdown.is_cancelled() {
        let was_leader = context.is_leader();
        if let Some(mut pipeline) = Pipeline::begin(context, proposals) {
            tracing::info!(position = %pipeline.store.get_cursor().position, "accepting writes");
            context.writes.set_accepting(true);
            context.handle_event(Event::Tick);
            while pipeline.is_current() && !pipeline.window.has_failed {
                pipeline.process_batch();
            }
            context.writes.set_accepting(false);
            pipeline.window.collect_batches(Duration::MAX);
            tracing::info!("no longer accepting writes");
            if !pipeline.is_leading() {
                refuse_queued_writes(context);
            }
        } else {
            let batch = context.writes.take_batch(IDLE_INTERVAL, usize::MAX);
            match !was_leader && context.is_leader() && !batch.transactions.is_empty() {
                // These writes were queued for the new leadership, like those behind them.
                true => context.writes.defer_batch(batch),
                false => batch.fail_writes(context.describe_write_refusal()),
            }
        }
        context.handle_event(Event::LeadershipConfirmed(None));
    }
}

/// This node may lead again already, and these writes must not follow another primary's.
fn refuse_queued_writes(context: &Context) {
    loop {
        let batch = context.writes.take_batch(Duration::ZERO, usize::MAX);
        if batch.transactions.is_empty() {
            return;
        }
        batch.fail_writes(context.describe_write_refusal());
    }
}

/// The state of one leadership of this node.
struct Pipeline<'a> {
    context: &'a Arc<Context>,
    proposals: &'a ProposalSender,
    leadership_id: u64,
    store: Arc<Store>,
    /// The generation of `store` in the node's lifecycle.
    generation: u64,
    planner: Planner,
    window: Window,
    /// `None` while the window may hold the writes of clients.
    last_reply_time: Option<Instant>,
    report_time: Instant,
    /// The records that were planned since the disk has had only the space for a restart. `None` with more.
    last_space_record_bytes: Option<u64>,
}

impl<'a> Pipeline<'a> {
    /// Waits until every committed record is applied, then records the leadership in the lineage.
    fn begin(context: &'a Arc<Context>, proposals: &'a ProposalSender) -> Option<Self> {
        let role = context.get_role();
        let Role::Leader {
            leadership_id,
            is_forced,
            new_cluster_id,
            first_index,
        } = role
        else {
            return None;
        };
        // Otherwise the first write would date the leadership, and count as late.
        context.find_leadership_start()?;
        context
            .leadership_observer
            .get()
            .inspect(|observer| observer());
        let mut status = context.get_consensus().watch_status();
        let local = &context.local;
        let catch_up = async {
            let confirmed_index = context.get_consensus().confirm_commit_index().await.ok()?;
            let log_index = confirmed_index.max(first_index);
            context.handle_event(Event::LeadershipConfirmed(Some(log_index)));
            local.wait_for_cursor(|c| c.log_index >= log_index).await;
            Some(local.wait_for_lifecycle(Lifecycle::may_accept_writes).await)
        };
        let lifecycle = context.runtime.block_on(async {
            tokio::select! {
                            lifecycle = catch_up => lifecycle,
            // An error means that consensus has stopped, which ends the leadership too.
                            _ = status.wait_for(|status| status.role != role) => None,
                        }
        })?;
        let mut pipeline = Self {
            context,
            proposals,
            leadership_id,
            store: lifecycle.store?,
            generation: lifecycle.generation,
            planner: Planner::with_background_training(),
            window: Window::new(),
            last_reply_time: None,
            report_time: Instant::now(),
            last_space_record_bytes: None,
        };
        pipeline.planner.version_retention = pipeline.context.config.version_retention;
        let create_nonce = (context.get_consensus()).create_leadership_nonce(rand::random());
        let nonce = context.runtime.block_on(create_nonce);
        let new_cluster = new_cluster_id.map(|cluster_id| Maintenance::BeginCluster { cluster_id });
        let leadership = Maintenance::BeginLeadership { nonce, is_forced };
        let skip =
            is_forced.then(|| Maintenance::SkipTo(context.get_consensus().get_forced_position()));
        let batch = Batch {
            maintenance: new_cluster
                .into_iter()
                .chain(context.select_initial_version(&pipeline.store))
                .chain([leadership])
                .chain(skip)
                .collect(),
            ..Batch::default()
        };
        // No limit can refuse this record, and a step of background work could fill the disk.
        pipeline.planner.omits_background_work = !context.log.has_space();
        pipeline.propose_batch(batch);
        pipeline.planner.omits_background_work = false;
        pipeline.window.collect_batches(Duration::MAX);
        (!pipeline.window.has_failed).then_some(pipeline)
    }

    fn update_cluster_time(&mut self) {
        self.planner.cluster_unix_ms = Some(self.context.get_consensus().get_cluster_unix_ms());
    }

    fn is_leading(&self) -> bool {
        matches!(self.context.get_role(), Role::Leader { leadership_id, .. } if leadership_id == self.leadership_id)
    }

    fn is_current(&self) -> bool {
        let lifecycle = self.context.local.get_lifecycle();
        self.is_leading() && lifecycle.is_complete() && lifecycle.generation == self.generation
    }

    fn process_batch(&mut self) {
        let context = self.context;
        self.window.wait_for_capacity();
        self.update_cluster_time();
        let (mut has_pending_work, mut timeout) = (false, BACKGROUND_DELAY);
        if self.window.is_empty() {
            let idle_duration = self
                .last_reply_time
                .get_or_insert_with(Instant::now)
                .elapsed();
            has_pending_work = !matches!(self.decide_admission(), Admission::Nothing(_))
                && self.measure_delete_allowance().is_none()
                && self.planner.poll_pending_work(&self.store, get_unix_ms());
            timeout = match has_pending_work {
                true => BACKGROUND_DELAY.saturating_sub(idle_duration),
                false => IDLE_INTERVAL,
            };
        }
        let mut batch = context
            .writes
            .take_batch(timeout, self.window.is_empty().into());
        self.window.collect_batches(Duration::ZERO);
        if self.window.has_failed {
            return context.writes.defer_batch(batch);
        }
        if let Some(time) = context.get_consensus().get_quorum_contact_time() {
            (context.topology).note_own_commit(time, context.local.get_cursor().log_index);
        }
        let begins_graph_epoch = self.window.is_empty() && !self.store.holds_shared_graph();
        if begins_graph_epoch {
            batch.maintenance.insert(0, Maintenance::BeginGraphEpoch);
        }
        let admission = self.decide_admission();
        self.planner
            .set_growth_paused(admission != Admission::Everything);
        let mut limits = *context.local.peer_limits.lock();
        limits.spare_disk_bytes = (limits.spare_disk_bytes).min(context.log.measure_record_space());
        let allowance_bytes = self.measure_delete_allowance();
        limits.log_bytes = allowance_bytes.unwrap_or(u64::MAX);
        self.last_space_record_bytes =
            allowance_bytes.and(self.last_space_record_bytes.or(Some(0)));
        self.planner.set_node_limits(limits);
        if has_pending_work
            || !batch.transactions.is_empty()
            || self.report_time.elapsed() > REPORT_INTERVAL
        {
            self.report_limit(&admission);
            self.publish_min_vector_bytes();
        }
        if !matches!(admission, Admission::Nothing(_))
            && let Err(error) = context.get_consensus().check_write_quorum()
        {
            batch
                .split_off(0)
                .fail_writes(describe_error(context, error));
        }
        match admission {
            Admission::Everything => {}
            Admission::NoGrowth(error) if allowance_bytes.is_some() => {
                batch.fail_writes_except_flushes(error)
            }
            Admission::NoGrowth(error) => batch.fail_writes_that_add_data(error),
            Admission::Nothing(error) => {
                let lacks_quorum = matches!(error, CommandError::NoReplicas(_));
                batch.fail_writes(error);
                // Only a shared graph is donated, and the missing voter may be waiting for it.
                if begins_graph_epoch && lacks_quorum {
                    self.propose_batch(Batch {
                        maintenance: vec![Maintenance::BeginGraphEpoch],
                        ..Batch::default()
                    });
                }
                return;
            }
        }
        let has_maintenance = allowance_bytes.is_none() && !batch.maintenance.is_empty();
        if !batch.transactions.is_empty() || has_maintenance || has_pending_work {
            self.propose_batch(batch);
        }
    }

    fn publish_min_vector_bytes(&self) {
        let catalog = self.store.state.read().catalog.clone();
        let byte_counts =
            (catalog.tables.iter()).map(|table| table.options.format.get_byte_count());
        (self.context.writes.min_vector_bytes)
            .store(byte_counts.fold(usize::MAX, usize::min), Relaxed);
    }

    /// Publishes why data cannot be added, for the node's status.
    fn report_limit(&mut self, admission: &Admission) {
        self.report_time = Instant::now();
        let shortage = match admission {
            Admission::NoGrowth(CommandError::OutOfMemory(reason))
            | Admission::Nothing(CommandError::OutOfMemory(reason)) => {
                Some(reason.trim_end_matches(REFUSAL_SUFFIX).to_owned())
            }
            _ => None,
        };
        let refusal = self.planner.describe_exhaustion(&self.store).or(shortage);
        self.context.local.diagnostics.lock().write_limit = refusal
            .map(|reason| format!("writes that add data are refused: {reason}"))
            .or_else(|| self.planner.describe_blocked_backfill(&self.store));
    }

    /// Returns what flushes may still add to the log, if the disk has only the space for a restart.
    fn measure_delete_allowance(&self) -> Option<u64> {
        let free_bytes = self.context.log.measure_last_free_bytes()?;
        Some(match free_bytes < 2 * DELETE_ALLOWANCE_BYTES {
            true => 0,
            false => {
                DELETE_ALLOWANCE_BYTES.saturating_sub(self.last_space_record_bytes.unwrap_or(0))
            }
        })
    }

    fn decide_admission(&self) -> Admission {
        let (context, mut failure) = (self.context, self.store.get_write_failure());
        if failure.is_some() && context.log.has_space() {
            // Space may have returned since the flush failed.
            self.store.retry_flushes();
            failure = self.store.get_write_failure();
        }
        // A lone primary that must be durable refuses clients, but its background work can commit.
        let quorum_error = (context.get_consensus().check_write_quorum().err())
            .filter(|error| *error != ProposeError::NoQuorum || !context.is_only_voter());
        let resources = Resources {
            is_disk_full: self.measure_delete_allowance() == Some(0)
                || failure.as_ref().is_some_and(|f| f.is_buffer_full),
            is_disk_low: !context.log.has_space(),
            quorum_error: quorum_error.map(|error| describe_error(context, error)),
            shortage: (failure.map(|failure| failure.error.to_string()))
                .or_else(|| context.local.memory_shortage.lock().clone())
                .or_else(|| context.local.follower_memory_excess.lock().clone())
                .or_else(|| context.local.follower_disk_shortage.lock().clone()),
        };
        resources.decide_admission(&context.directory)
    }

    /// Plans and proposes a prefix of `batch`, and defers the rest.
    fn propose_batch(&mut self, mut batch: Batch) {
        let (context, is_planned_ahead) = (self.context, !self.window.is_empty());
        let batch_guard =
            (context.runtime).block_on(context.writes.batch_lock.clone().read_owned());
        let start_time = Instant::now();
        self.update_cluster_time();
        let (planner, store, transactions) = (&mut self.planner, &self.store, &batch.transactions);
        let busy_core = (!transactions.is_empty()).then(BusyCore::count_for_writes);
        planner.hints = std::mem::take(&mut batch.hints);
        let planned = match is_planned_ahead {
            false => Some(planner.plan(store, transactions, &batch.maintenance, get_unix_ms())),
            true if batch.maintenance.is_empty() => {
                planner.plan_ahead(store, transactions, get_unix_ms())
            }
            true => None,
        };
        drop(busy_core);
        let hints = std::mem::take(&mut planner.hints);
        let Some(planned) = planned else {
            context.writes.defer_batch(Batch { hints, ..batch });
            self.window.wait_for_batch(Duration::MAX);
            return;
        };
        if planned.results.len() < batch.transactions.len() {
            context.writes.defer_batch(Batch {
                hints,
                ..batch.split_off(planned.results.len())
            });
        }
        let origin = match batch.transactions.is_empty() {
            true => Origin::Maintenance,
            false => Origin::Client,
        };
        if let Some(byte_count) = &mut self.last_space_record_bytes {
            *byte_count += planned.record.as_ref().map_or(0, Bytes::len) as u64;
        }
        self.last_reply_time.take_if(|_| origin == Origin::Client);
        let needs_confirmation = planned.record.is_none() && origin == Origin::Client;
        let proposed = ProposedBatch {
            batch,
            results: planned.results,
            reply_charge: planned.reply_charge.map(Arc::new),
            peak_reservation: planned.peak_reservation,
            is_planned_ahead,
            plan_duration: start_time.elapsed(),
            proposal_time: Instant::now(),
            completions: self.window.add_batch(start_time),
            _batch_guard: batch_guard,
        };
        let result = self
            .proposals
            .send((self.start_commit(planned.record, origin), proposed));
        assert!(result.is_ok(), "the replier must outlive the pipeline");
        // No record depends on this batch, so a later one could take effect although it is refused.
        if needs_confirmation {
            self.window.collect_batches(Duration::MAX);
        }
    }

    fn start_commit(&self, record: Option<Bytes>, origin: Origin) -> Commit {
        let (context, leadership_id, generation) =
            (self.context.clone(), self.leadership_id, self.generation);
        let mut commit = async move {
            let consensus = context.get_consensus();
            let result = match record {
                Some(record) => match consensus.propose(leadership_id, record, origin).await {
                    Ok(log_index) => wait_for_apply(&context, generation, log_index).await,
                    Err(error) => Err(error),
                },
                None if origin == Origin::Maintenance => Ok(()),
                // On a deposed primary, "nothing to change" could be stale.
                None => consensus.confirm_unchanged(leadership_id).await,
            };
            result.map_err(|error| describe_error(&context, error))
        }
        .boxed();
        // The first poll fixes the record's order in the log.
        match self
            .context
            .runtime
            .block_on(async { (&mut commit).now_or_never() })
        {
            Some(result) => std::future::ready(result).boxed(),
            None => commit,
        }
    }
}

/// Fails unless the record at `log_index` takes effect in the store of `generation`.
async fn wait_for_apply(
    context: &Context,
    generation: u64,
    log_index: LogIndex,
) -> Result<(), ProposeError> {
    let local = &context.local;
    let is_applied = tokio::select! {
        biased;
        _ = local.wait_for_lifecycle(|lifecycle| lifecycle.generation != generation) => false,
        _ = local.wait_for_cursor(|cursor| cursor.log_index >= log_index) => true,
    };
    match is_applied && context.writes.get_last_skipped_index() < log_index {
        true => Ok(()),
        false => Err(ProposeError::Unknown),
    }
}

fn describe_error(context: &Context, error: ProposeError) -> CommandError {
    match error {
        ProposeError::NotLeader => context.describe_write_refusal(),
        ProposeError::NoQuorum => describe_missing_quorum(),
        ProposeError::Unknown => {
            CommandError::Timeout(format!("{error}; it may or may not take effect"))
        }
    }
}
