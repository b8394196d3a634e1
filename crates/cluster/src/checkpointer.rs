//! The thread that decides when to write a checkpoint, and so when the log is purged.

use crate::NodeError;
use crate::context::Context;
use crate::local_state::{Event, Lifecycle};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};
use vecgraft_consensus::Role;
use vecgraft_disk::list_file_names;
use vecgraft_lifecycle::State;
use vecgraft_persistence::{ABANDONED_DIRECTORY, WriteOptions};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Leaves time to close the log within the 10 s that the server allows for this step.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) fn run_checkpointer(context: Arc<Context>) {
    let mut has_failed = false;
    while !context.shutdown.is_cancelled() {
        sleep(CHECK_INTERVAL);
        let lifecycle = context.local.get_lifecycle();
        report_full_log(&context, &lifecycle);
        if lifecycle.state != State::Restoring {
            protect_checkpoint_space(&context, lifecycle.is_recoverable && !has_failed);
        }
        if lifecycle.is_recoverable || !lifecycle.is_verified() {
            context.local.diagnostics.lock().checkpoint_problem = None;
        }
        purge_unneeded_entries(&context);
        if !lifecycle.is_verified() || !is_checkpoint_due(&context, &lifecycle) {
            continue;
        }
        let is_recoverable = lifecycle.is_recoverable;
        drop(lifecycle);
        // A node cannot vote or lead until it is recoverable, so that checkpoint runs at full speed.
        // `VOTER ADD` or `FAILOVER FORCE` can reach a read replica during its first checkpoint.
        let is_awaited = || {
            context.get_role() != Role::ReadReplica
                || context.local.is_stopping.load(Relaxed)
                || context.local.get_lifecycle().promotion_index.is_some()
        };
        let is_paced = || is_recoverable || !is_awaited();
        let result = write_checkpoint(&context, &is_paced, false);
        has_failed = !matches!(result, Ok(()) | Err(NodeError::StateReplaced));
        protect_checkpoint_space(&context, result.is_ok());
        match result {
            Ok(()) | Err(NodeError::StateReplaced) => {}
            Err(error) => {
                tracing::error!(%error, "cannot write a checkpoint; the log is kept");
                context.local.diagnostics.lock().checkpoint_problem =
                    (!is_recoverable).then(|| describe_first_failure(&context, &error));
                wait_for_retry(&context);
            }
        }
    }
}

/// A node that catches up gets entries that no primary has fitted to its disk. If it `can_checkpoint`,
/// its log then waits for a checkpoint, without which it could never be purged.
pub(crate) fn protect_checkpoint_space(context: &Context, can_checkpoint: bool) {
    let (checkpoints, log) = (context.checkpoints.lock(), &context.log);
    let may_wait = can_checkpoint
        && !context.is_leader()
        && !context.is_only_voter()
        && !log.is_commit_index_lost();
    let latest = (checkpoints.as_ref().filter(|_| may_wait)).map(|own| own.get_latest());
    let index = latest.map(|latest| latest.map_or(0, |info| info.cursor.log_index));
    // Until the store is verified, only the files tell the size of its checkpoint.
    if let Some(index) = index.filter(|_| !context.local.get_lifecycle().is_verified()) {
        let section_bytes = latest.flatten().map_or(0, |info| info.section_bytes);
        log.set_reserved_bytes(section_bytes + log.estimate_bytes_from(index + 1));
    }
    log.set_checkpoint_index(index);
}

/// A shutdown that begins meanwhile gets one more attempt at once.
fn wait_for_retry(context: &Context) {
    let is_stopping = || context.local.is_stopping.load(Relaxed);
    let (was_stopping, start_time) = (is_stopping(), Instant::now());
    while start_time.elapsed() < RETRY_DELAY && is_stopping() == was_stopping {
        sleep(CHECK_INTERVAL);
    }
}

fn describe_first_failure(context: &Context, error: &NodeError) -> String {
    let mut text = format!("the first checkpoint failed, so a restart would sync again: {error}");
    let directory = context.directory.join(ABANDONED_DIRECTORY);
    if list_file_names(&directory).is_ok_and(|names| !names.is_empty()) {
        text += &format!(
            "; to free disk space, move or delete {}",
            directory.display()
        );
    }
    text
}

/// Lets a voter whose log has filled its disk recover like a read replica, once the others have gone
/// on without it.
fn report_full_log(context: &Context, lifecycle: &Lifecycle) {
    let (log, topology) = (&context.log, &context.topology);
    let last_index = log.get_bounds().last_index;
    if log.get_failure().is_some()
        && log.is_space_exhausted()
        && let Some(primary) = topology.get_primary()
        && !primary.is_forced_after(&lifecycle.progress.lineage)
        && topology.get_recent_index() > Some(last_index)
    {
        context.get_consensus().report_passed_log(last_index);
    }
}

/// Waits for the first checkpoint after a sync, without which the next start would sync again.
pub(crate) async fn finish_first_checkpoint(context: &Context) {
    context.local.is_stopping.store(true, Relaxed);
    let is_read_replica = context.get_role() == Role::ReadReplica;
    let is_finished = |lifecycle: &Lifecycle| {
        lifecycle.is_recoverable || !lifecycle.needs_checkpoint(is_read_replica, || false)
    };
    if context.config.data_directory.is_some() {
        let checkpoint = context.local.wait_for_lifecycle(is_finished);
        drop(tokio::time::timeout(SHUTDOWN_TIMEOUT, checkpoint).await);
    }
}

/// Purges nothing before a restored store is verified, because until then the log may be needed to
/// replace a damaged checkpoint. After a sync and until the first checkpoint, only the log can keep
/// writes that a force abandons, so it is purged only when the disk needs that.
fn purge_unneeded_entries(context: &Context) {
    // The lock keeps the log from being reset between reading the cursor and purging.
    let checkpoints = context.checkpoints.lock();
    let lifecycle = context.local.get_lifecycle();
    let is_synced = lifecycle.store.is_some() && !lifecycle.is_recoverable;
    let latest = (checkpoints.as_ref()).and_then(|checkpoints| checkpoints.get_latest());
    let may_purge_applied = checkpoints.is_none() || is_synced && context.log.is_space_low();
    let cursor =
        (latest.map(|info| info.cursor)).or(may_purge_applied.then_some(lifecycle.progress.cursor));
    if let Some(cursor) = cursor.filter(|_| is_synced || lifecycle.is_verified()) {
        context.log.purge_before(cursor.log_index);
    }
}

fn is_checkpoint_due(context: &Context, lifecycle: &Lifecycle) -> bool {
    let checkpoints = context.checkpoints.lock();
    let (Some(checkpoints), Some(store)) = (&*checkpoints, &lifecycle.store) else {
        return false;
    };
    checkpoints.reserve_space(store, &context.log);
    lifecycle.needs_checkpoint(context.get_role() == Role::ReadReplica, || {
        // Without its log, the checkpoint of a restored backup would belong to the original cluster.
        let stored_id =
            (checkpoints.get_history()).and_then(|(lineage, _)| lineage.get_cluster_id());
        stored_id.is_some_and(|id| Some(id) != lifecycle.progress.lineage.get_cluster_id())
            || context
                .log
                .has_damage_before(lifecycle.progress.cursor.log_index)
            || checkpoints.is_checkpoint_due(store, &context.log)
    })
}

/// Writes a checkpoint of the current store, after any that is in progress.
pub(crate) fn write_checkpoint(
    context: &Context,
    is_paced: &dyn Fn() -> bool,
    repairs_vectors: bool,
) -> Result<(), NodeError> {
    let checkpoints = context.checkpoints.lock();
    let lifecycle = context.local.get_lifecycle();
    let (Some(checkpoints), Some(store)) = (&*checkpoints, lifecycle.get_complete_store()) else {
        return Err(NodeError::StateReplaced);
    };
    let version = lifecycle.get_version();
    let is_cancelled = || {
        context.shutdown.is_cancelled()
            || context.get_consensus().is_force_pending()
            || context.local.get_lifecycle().get_version() != version
    };
    let options = WriteOptions {
        is_paced,
        is_cancelled: &is_cancelled,
        repairs_vectors,
        step_hook: Default::default(),
    };
    let has_links = store.holds_shared_graph();
    let start_time = Instant::now();
    let result = checkpoints.write(store, &context.log, &options);
    if result.is_err() && is_cancelled() {
        return Err(NodeError::StateReplaced);
    }
    record_attempt(context, result.is_ok().then(|| start_time.elapsed()));
    result?;
    context.handle_event(Event::CheckpointWritten { version, has_links });
    Ok(())
}

/// `duration` is `None` after a failure.
fn record_attempt(context: &Context, duration: Option<Duration>) {
    let totals = &mut context.local.diagnostics.lock().checkpoint_totals;
    totals.written_count += u64::from(duration.is_some());
    totals.failed_count += u64::from(duration.is_none());
    totals.duration += duration.unwrap_or_default();
}
