//! The thread that turns queued writes into committed records while this node leads.
//!
//! Invariants (P1): a batch is planned only on a state that holds every committed record. A write is
//! acknowledged only after its record is committed and has taken effect here. An error other than
//! `TIMEOUT` is sent only for a write that can never take effect.

use super::admission::{Admission, REFUSAL_SUFFIX, Resources};
use super::backlog::Batch;
use super::queue::BatchCharge;
use crate::context::Context;
use crate::local_state::{Event, Lifecycle};
use crate::status::describe_missing_quorum;
use bytes::Bytes;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_consensus::{Origin, ProposeError, Role};
use vecgraft_model::{CommandError, TransactionResult};
use vecgraft_store::{Maintenance, PlannedBatch, Planner, Store, TableRepairs, get_unix_ms};

/// How often an idle pipeline looks for a role change or background work such as expiry.
const IDLE_INTERVAL: Duration = Duration::from_millis(10);
/// A batch without writes does more background work, and would delay a client's next write. It
/// starts only this long after the last reply.
const BACKGROUND_DELAY: Duration = Duration::from_millis(2);
/// How often an idle pipeline updates the limit that the node's status names.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A batch that takes longer is logged, with the time of each stage.
const SLOW_BATCH_THRESHOLD: Duration = Duration::from_millis(250);

pub(crate) fn run_pipeline(context: Arc<Context>) {
    while !context.shutdown.is_cancelled() {
        let was_leader = context.is_leader();
        if let Some(mut pipeline) = Pipeline::begin(&context) {
            tracing::info!(position = %pipeline.store.get_cursor().position, "accepting writes");
            context.writes.set_accepting(true);
            context.handle_event(Event::Tick);
            while pipeline.is_current() && pipeline.process_batch() {}
            context.writes.set_accepting(false);
            tracing::info!("no longer accepting writes");
            if !pipeline.is_leading() {
                refuse_queued_writes(&context);
            }
        } else {
            let batch = context.writes.take_batch(IDLE_INTERVAL);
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
        let batch = context.writes.take_batch(Duration::ZERO);
        if batch.transactions.is_empty() {
            return;
        }
        batch.fail_writes(context.describe_write_refusal());
    }
}

/// The state of one leadership of this node.
struct Pipeline<'a> {
    context: &'a Context,
    leadership_id: u64,
    store: Arc<Store>,
    /// The generation of `store` in the node's lifecycle.
    generation: u64,
    planner: Planner,
    last_reply_time: Instant,
    report_time: Instant,
}

impl<'a> Pipeline<'a> {
    /// Waits until every committed record is applied, then records the leadership in the lineage.
    fn begin(context: &'a Context) -> Option<Self> {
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
            leadership_id,
            store: lifecycle.store?,
            generation: lifecycle.generation,
            planner: Planner::with_background_training(),
            last_reply_time: Instant::now(),
            report_time: Instant::now(),
        };
        pipeline.planner.version_retention = pipeline.context.config.version_retention;
        pipeline.update_cluster_time();
        let nonce = rand::random();
        let new_cluster = new_cluster_id.map(|cluster_id| Maintenance::BeginCluster { cluster_id });
        let leadership = Maintenance::BeginLeadership { nonce, is_forced };
        let skip =
            is_forced.then(|| Maintenance::SkipTo(context.get_consensus().get_forced_position()));
        let batch = Batch {
            maintenance: new_cluster
                .into_iter()
                .chain([leadership])
                .chain(skip)
                .collect(),
            ..Batch::default()
        };
        pipeline.commit_batch(batch).then_some(pipeline)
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

    /// Returns false if the pipeline must begin again before it plans.
    fn process_batch(&mut self) -> bool {
        let context = self.context;
        self.update_cluster_time();
        let has_pending_work = !matches!(self.decide_admission(), Admission::Nothing(_))
            && self.planner.poll_pending_work(&self.store, get_unix_ms());
        let timeout = match has_pending_work {
            true => BACKGROUND_DELAY.saturating_sub(self.last_reply_time.elapsed()),
            false => IDLE_INTERVAL,
        };
        let mut batch = context.writes.take_batch(timeout);
        if let Some(time) = context.get_consensus().get_quorum_contact_time() {
            (context.topology).note_own_commit(time, context.local.get_cursor().log_index);
        }
        let begins_graph_epoch = !self.store.holds_shared_graph();
        if begins_graph_epoch {
            batch.maintenance.insert(0, Maintenance::BeginGraphEpoch);
        }
        let admission = self.decide_admission();
        self.planner
            .set_growth_paused(admission != Admission::Everything);
        let mut limits = *context.local.peer_limits.lock();
        limits.spare_disk_bytes = (limits.spare_disk_bytes).min(context.log.measure_record_space());
        self.planner.set_node_limits(limits);
        if has_pending_work
            || !batch.transactions.is_empty()
            || self.report_time.elapsed() > REPORT_INTERVAL
        {
            self.report_limit(&admission);
        }
        if !matches!(admission, Admission::Nothing(_))
            && let Err(error) = context.get_consensus().check_write_quorum()
        {
            batch.split_off(0).fail_writes(self.describe_error(error));
        }
        match admission {
            Admission::Everything => {}
            Admission::NoGrowth(error) => batch.fail_writes_that_add_data(error),
            Admission::Nothing(error) => {
                let lacks_quorum = matches!(error, CommandError::NoReplicas(_));
                batch.fail_writes(error);
                // Only a shared graph is donated, and the missing voter may be waiting for it.
                return !(begins_graph_epoch && lacks_quorum)
                    || self.commit_batch(Batch {
                        maintenance: vec![Maintenance::BeginGraphEpoch],
                        ..Batch::default()
                    });
            }
        }
        if batch.transactions.is_empty() && batch.maintenance.is_empty() && !has_pending_work {
            return true;
        }
        self.commit_batch(batch)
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
            is_disk_full: context.log.is_space_exhausted()
                || failure.as_ref().is_some_and(|f| f.is_buffer_full),
            is_disk_low: !context.log.has_space(),
            quorum_error: quorum_error.map(|error| self.describe_error(error)),
            shortage: (failure.map(|failure| failure.error.to_string()))
                .or_else(|| context.local.memory_shortage.lock().clone())
                .or_else(|| context.local.follower_memory_excess.lock().clone())
                .or_else(|| context.local.follower_disk_shortage.lock().clone()),
        };
        resources.decide_admission(&context.directory)
    }

    /// Plans, commits and answers a prefix of `batch`, and defers the rest. Returns false if the
    /// commit failed.
    fn commit_batch(&mut self, mut batch: Batch) -> bool {
        let _batch_guard = self.context.writes.batch_lock.blocking_lock();
        let start_time = Instant::now();
        self.planner.hints = std::mem::take(&mut batch.hints);
        let PlannedBatch {
            record,
            results,
            repair_steps,
            reply_charge,
        } = self.planner.plan(
            &self.store,
            &batch.transactions,
            &batch.maintenance,
            get_unix_ms(),
        );
        let (plan_duration, write_count) = (start_time.elapsed(), results.len());
        if batch.is_full {
            self.context.writes.resume_lookahead();
        }
        if results.len() < batch.transactions.len() {
            let mut deferred_batch = batch.split_off(results.len());
            deferred_batch.hints = std::mem::take(&mut self.planner.hints);
            self.context.writes.defer_batch(deferred_batch);
        }
        let mut repairs = TableRepairs::default();
        let is_committed = rayon::in_place_scope(|scope| {
            if !repair_steps.is_empty() {
                scope.spawn(|_| repairs = repair_steps.prepare_repairs());
            }
            self.commit_and_reply(batch, record, results, reply_charge.map(Arc::new))
        });
        self.planner.repairs = repairs;
        if start_time.elapsed() > SLOW_BATCH_THRESHOLD {
            tracing::warn!(
                write_count,
                plan_ms = plan_duration.as_millis(),
                commit_and_apply_ms = (start_time.elapsed() - plan_duration).as_millis(),
                "a batch was slow"
            );
        }
        is_committed
    }

    fn commit_and_reply(
        &mut self,
        batch: Batch,
        record: Option<Bytes>,
        results: Vec<TransactionResult>,
        charge: BatchCharge,
    ) -> bool {
        let outcome = self.context.runtime.block_on(async {
            match record {
                Some(record) => self.commit_record(record, &batch).await,
                None if batch.transactions.is_empty() => Ok(()),
                // On a deposed primary, "nothing to change" could be stale.
                None => {
                    let confirmation = self
                        .context
                        .get_consensus()
                        .confirm_unchanged(self.leadership_id);
                    confirmation
                        .await
                        .map_err(|error| self.describe_error(error))
                }
            }
        });
        if let Err(error) = outcome {
            batch.fail_writes(error);
            return false;
        }
        if !batch.transactions.is_empty() {
            self.last_reply_time = Instant::now();
        }
        for (sender, result) in batch.reply_senders.into_iter().zip(results) {
            // The client may have disconnected.
            let _ = sender.send((Ok(result), charge.clone()));
        }
        true
    }

    async fn commit_record(&self, record: Bytes, batch: &Batch) -> Result<(), CommandError> {
        let context = self.context;
        let origin = match batch.transactions.is_empty() {
            true => Origin::Maintenance,
            false => Origin::Client,
        };
        let proposal = (context.get_consensus()).propose(self.leadership_id, record, origin);
        let log_index = proposal.await.map_err(|error| self.describe_error(error))?;
        let local = &context.local;
        let is_applied = tokio::select! {
            biased;
            _ = local.wait_for_lifecycle(|l| l.generation != self.generation) => false,
            _ = local.wait_for_cursor(|cursor| cursor.log_index >= log_index) => true,
        };
        if is_applied && context.writes.get_last_skipped_index() < log_index {
            return Ok(());
        }
        Err(self.describe_error(ProposeError::Unknown))
    }

    fn describe_error(&self, error: ProposeError) -> CommandError {
        match error {
            ProposeError::NotLeader => self.context.describe_write_refusal(),
            ProposeError::NoQuorum => describe_missing_quorum(),
            ProposeError::Unknown => {
                CommandError::Timeout(format!("{error}; it may or may not take effect"))
            }
        }
    }
}
