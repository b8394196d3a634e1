//! Discards the store, the checkpoint and the log in favor of a snapshot.
//!
//! Invariant: files are deleted only if the primary's history has all their writes. Files with
//! writes that `FAILOVER FORCE` abandoned, or of an unknown history, are kept aside first, and any
//! others stay in use.

use crate::NodeError;
use crate::context::Context;
use crate::local_state::{Event, Lifecycle};
use crate::stored_history::read_stored_history;
use crate::stream::reset_stream;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use vecgraft_consensus::mark_backup;
use vecgraft_disk::get_free_bytes;
use vecgraft_lifecycle::{FollowerAction, PrimaryView, State};
use vecgraft_model::LogIndex;
use vecgraft_persistence::{Checkpoints, count_replaceable_bytes};
use vecgraft_store::Manifest;

/// A donor that follows the primary is never ahead of it for longer.
const PRIMARY_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The log tries a repair once a second.
const LOG_REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Drops the store and the checkpoint, and empties the log so that it can continue `snapshot`.
/// Returns the lifecycle's new generation.
pub(crate) async fn discard_local_data(
    context: &Context,
    snapshot: &Manifest,
) -> Result<u64, NodeError> {
    let local = &context.local;
    // In the other states the applier has yet to report the history of the files.
    let is_history_known = |l: &Lifecycle| l.store.is_some() || l.state == State::Empty;
    drop(local.wait_for_lifecycle(is_history_known).await);
    let primary = confirm_snapshot(context, snapshot).await?;
    let own = context.get_consensus().read_peer_state().await;
    let has_other_history =
        (own.and_then(|own| own.history)).is_some_and(|history| history.id != primary.history_id);
    let abandoned_name = block_in_place(|| {
        let abandoned_name =
            check_replacement(context, &local.get_lifecycle(), &primary, has_other_history);
        check_space(context, snapshot, matches!(abandoned_name, Ok(Some(_))))?;
        abandoned_name
    })?;
    reset_stream(context);
    context.handle_event(Event::SnapshotPromised);
    let is_empty = local.wait_for_lifecycle(|lifecycle| lifecycle.state == State::Empty);
    let generation = is_empty.await.generation;
    block_in_place(|| {
        if let Some(checkpoints) = &*context.checkpoints.lock() {
            if let Some(name) = abandoned_name {
                let cluster_name = context.config.transport.get_cluster_name().map(Into::into);
                let directory =
                    checkpoints.keep_abandoned_history(&context.log, &name, |path| {
                        mark_backup(path, None, cluster_name)
                    })?;
                tracing::warn!(
                    ?directory,
                    "kept the data that the primary's history may lack"
                );
            }
            // The checkpoint goes first: after a crash it must never meet a log that does not
            // follow it.
            checkpoints.discard()?;
        }
        context.handle_event(Event::StoredHistoryChanged(None));
        Ok::<_, NodeError>(())
    })?;
    // A log that has filled the disk works again once its segments are gone.
    let repair_log = async {
        while context.log.get_failure().is_some() {
            (context.log).purge_before(context.log.get_bounds().commit_index);
            sleep(POLL_INTERVAL).await;
        }
    };
    drop(timeout(LOG_REPAIR_TIMEOUT, repair_log).await);
    block_in_place(|| context.log.reset(snapshot.get_cursor().log_index.max(1)))?;
    Ok(generation)
}

/// Returns the primary once it has shown that `snapshot` is part of its history. The donor of a
/// snapshot that stays ahead of it has writes that the primary has lost.
async fn confirm_snapshot(
    context: &Context,
    snapshot: &Manifest,
) -> Result<Arc<PrimaryView>, NodeError> {
    let (lineage, position) = (snapshot.get_lineage(), snapshot.get_cursor().position);
    let mut primary = context.topology.wait_for_primary().await;
    let wait_for_position = async {
        while primary.position < position {
            context.topology.upstream.request_poll();
            sleep(POLL_INTERVAL).await;
            primary = context.topology.wait_for_primary().await;
        }
    };
    let has_position = timeout(PRIMARY_PROGRESS_TIMEOUT, wait_for_position).await;
    match has_position.is_ok() && primary.accepts_snapshot(lineage, position) {
        true => Ok(primary),
        false => Err(NodeError::ForeignSnapshot {
            primary: primary.address.clone(),
        }),
    }
}

/// Fails if the log has failed, unless the disk is full and has space for `snapshot` in place of the
/// node's files. With `keeps_files`, these free no space.
fn check_space(context: &Context, snapshot: &Manifest, keeps_files: bool) -> Result<(), NodeError> {
    let (log, directory) = (&context.log, &context.directory);
    let Some(failure) = log.get_failure() else {
        return Ok(());
    };
    if !log.is_space_exhausted() {
        return Err(failure.into());
    }
    if keeps_files {
        return Err(NodeError::NoSpaceBesideAbandonedData);
    }
    let available_bytes = get_free_bytes(directory) + count_replaceable_bytes(directory)?;
    let required_bytes = log.get_min_free_bytes()
        + match context.config.data_directory.is_some() {
            true => snapshot.estimate_stored_bytes(),
            false => 0,
        };
    match required_bytes <= available_bytes {
        true => Ok(()),
        false => Err(NodeError::SnapshotTooLarge {
            required_bytes,
            available_bytes,
        }),
    }
}

/// Fails if the local data must stay. Returns a name for its files if they must be kept aside.
/// `has_other_history` says that the log is not of the history of `primary`.
fn check_replacement(
    context: &Context,
    lifecycle: &Lifecycle,
    primary: &PrimaryView,
    has_other_history: bool,
) -> Result<Option<String>, NodeError> {
    let commit_index = context.log.get_bounds().commit_index;
    let history =
        (lifecycle.get_local_history()).and_then(|_| read_stored_history(context, lifecycle));
    let history = (history.as_ref()).map(|(lineage, cursor)| (&**lineage, cursor.position));
    let FollowerAction::FetchSnapshot { fork_position } = primary.plan_replacement(history) else {
        let primary = primary.address.clone();
        return Err(NodeError::IrreplaceableData { primary });
    };
    if context.config.data_directory.is_none() {
        return Ok(None);
    }
    let has_unknown_history =
        || (context.checkpoints.lock().as_ref()).is_some_and(Checkpoints::has_unknown_history);
    // Without a checkpoint, a restart leaves only the log, whose lineage is unknown.
    let has_abandoned_log =
        || has_other_history && has_record_after(context, context.log.get_bounds().first_index - 1);
    if history.is_none() && (has_unknown_history() || has_abandoned_log()) {
        return Ok(Some(format!("0-{:016x}", rand::random::<u64>())));
    }
    let Some((lineage, position)) = history else {
        return Ok(None);
    };
    // A write can be acknowledged before this node learns of its commit.
    let is_abandoned = fork_position.is_some()
        || (primary.is_forced_after(lineage) && has_record_after(context, commit_index));
    let nonce = lineage.get_latest_nonce().unwrap_or_default();
    Ok(is_abandoned.then(|| format!("{position}-{nonce:016x}")))
}

/// Returns false only if all entries after `index` can be read and have no record.
pub(crate) fn has_record_after(context: &Context, index: LogIndex) -> bool {
    (index + 1..=context.log.get_bounds().last_index).any(|index| {
        let entries = context.log.read(index, index, 0);
        entries.map_or(true, |entries| {
            entries.iter().any(|entry| !entry.record.is_empty())
        })
    })
}

/// Returns whether the stream may replace the uncommitted entries after `index`, or `None` until the
/// primary is known and the store has the lineage of the committed log.
pub(crate) fn may_truncate_after(context: &Context, index: LogIndex) -> Option<bool> {
    if !has_record_after(context, index) {
        return Some(true);
    }
    let primary = context.topology.get_primary()?;
    let progress = context.local.get_lifecycle().progress;
    let is_applied = progress.cursor.log_index >= context.log.get_bounds().commit_index;
    is_applied.then(|| !primary.is_forced_after(&progress.lineage))
}
