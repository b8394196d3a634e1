//! Discards the store, the checkpoint and the log in favor of a snapshot.
//!
//! Invariant: files are deleted only if the primary's history has all their writes. Files with
//! writes that `FAILOVER FORCE` abandoned are kept aside first, and any others stay in use.

use crate::NodeError;
use crate::context::Context;
use crate::local_state::{Event, Lifecycle};
use crate::stream::reset_stream;
use tokio::task::block_in_place;
use vecgraft_lifecycle::{FollowerAction, PrimaryView, State};
use vecgraft_model::LogIndex;

/// Drops the store and the checkpoint, and empties the log so that it can receive the entry
/// `snapshot_index` of the history of `primary`. Returns the lifecycle's new generation.
pub(crate) async fn discard_local_data(
    context: &Context,
    primary: &PrimaryView,
    snapshot_index: LogIndex,
) -> Result<u64, NodeError> {
    let local = &context.local;
    // In the other states the applier has yet to report the history of the files.
    let is_history_known = |l: &Lifecycle| l.store.is_some() || l.state == State::Empty;
    let abandoned_name = {
        let lifecycle = local.wait_for_lifecycle(is_history_known).await;
        block_in_place(|| check_replacement(context, &lifecycle, primary))?
    };
    reset_stream(context);
    context.handle_event(Event::SnapshotPromised);
    let is_empty = local.wait_for_lifecycle(|lifecycle| lifecycle.state == State::Empty);
    let generation = is_empty.await.generation;
    block_in_place(|| {
        if let Some(checkpoints) = &*context.checkpoints.lock() {
            if let Some(name) = abandoned_name {
                let directory = checkpoints.keep_abandoned_history(&context.log, &name)?;
                tracing::warn!(?directory, "kept the data that FAILOVER FORCE abandoned");
            }
            // The checkpoint goes first: after a crash it must never meet a log that does not
            // follow it.
            checkpoints.discard()?;
        }
        context.log.reset(snapshot_index.max(1))?;
        context.handle_event(Event::StoredHistoryChanged(None));
        Ok(generation)
    })
}

/// Fails if the local data must stay. Returns a name for its files if they must be kept aside.
fn check_replacement(
    context: &Context,
    lifecycle: &Lifecycle,
    primary: &PrimaryView,
) -> Result<Option<String>, NodeError> {
    let commit_index = context.log.get_bounds().commit_index;
    let FollowerAction::FetchSnapshot { fork_position } =
        lifecycle.get_follower_action(primary, None, commit_index, true)
    else {
        let primary = primary.address.clone();
        return Err(NodeError::IrreplaceableData { primary });
    };
    let is_stored = lifecycle.is_recoverable || lifecycle.stored_history.is_some();
    let Some((lineage, position)) = lifecycle.get_local_history().filter(|_| is_stored) else {
        return Ok(None);
    };
    let is_abandoned = fork_position.is_some()
        || (primary.is_forced_after(lineage) && has_record_after(context, commit_index));
    let nonce = lineage.get_latest_nonce().unwrap_or_default();
    Ok(is_abandoned.then(|| format!("{position}-{nonce:016x}")))
}

/// A write can be acknowledged before this node learns of its commit. So where `FAILOVER FORCE` has
/// replaced the entries after `index`, a record among them may be an acknowledged write.
fn has_record_after(context: &Context, index: LogIndex) -> bool {
    let entries = context.log.read(index + 1, LogIndex::MAX, usize::MAX);
    entries.map_or(true, |entries| {
        entries.iter().any(|entry| !entry.record.is_empty())
    })
}

/// Returns whether the stream may replace the uncommitted entries after `index`, or `None` while
/// the primary is unknown.
pub(crate) fn may_truncate_after(context: &Context, index: LogIndex) -> Option<bool> {
    let primary = context.topology.get_primary()?;
    let lineage = context.local.get_lifecycle().progress.lineage;
    Some(!primary.is_forced_after(&lineage) || !has_record_after(context, index))
}
