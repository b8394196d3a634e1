//! Makes `FAILOVER FORCE` atomic. It takes effect with the first record of its history.
//!
//! That record is planned on all earlier ones. If some are uncommitted, the force therefore takes
//! effect with a change of the state just before the host applies them, and any process completes it.
//!
//! Invariants: until the first record, no other node, snapshot or checkpoint gets an entry of the new
//! history. An undo removes no record, and takes back the commit of none.

use crate::ancestry::HistoryId;
use crate::cached_log::CachedLog;
use crate::context::Context;
use crate::durable_state::DurableState;
use crate::storage::StateFile;
use std::io;
use std::sync::atomic::Ordering;
use vecgraft_model::{LogIndex, Position};

const READ_BYTES: usize = 4 << 20;

/// Fails if an entry after the commit index cannot be read.
pub async fn has_uncommitted_record(log: &CachedLog) -> io::Result<bool> {
    let bounds = log.get_bounds();
    let (mut next_index, mut has_record) = (bounds.commit_index + 1, false);
    while next_index <= bounds.last_index {
        let entries = (log.read_entries(next_index, bounds.last_index, READ_BYTES)).await?;
        has_record |= entries.iter().any(|entry| !entry.record.is_empty());
        next_index += entries.len() as u64;
    }
    Ok(has_record)
}

/// If the force has suspended commits, makes it irrevocable and commits through `index`.
pub async fn resume_commits(context: &Context, index: LogIndex) -> io::Result<()> {
    if context.log.is_commit_suspended.load(Ordering::SeqCst) {
        let update = context.update_durable_state(|state| {
            (state.pending_force.iter_mut()).for_each(|force| force.commit_index = index);
        });
        update.await?;
        (context.log.is_commit_suspended).store(false, Ordering::SeqCst);
        context.log.set_commit_index(index);
    }
    Ok(())
}

/// Returns the last entry before the history `history_id`, unless that history may have a record.
async fn find_undo_index(log: &CachedLog, history_id: HistoryId) -> io::Result<Option<LogIndex>> {
    let bounds = log.get_bounds();
    for index in (bounds.first_index..=bounds.last_index).rev() {
        if log.read_header(index).await?.history.id != history_id {
            return Ok(Some(index));
        }
        if !log.read_entries(index, index, 0).await?[0]
            .record
            .is_empty()
        {
            break;
        }
    }
    Ok(None)
}

/// Restores the log and the state from before a force that an earlier process did not complete. If the
/// force is irrevocable, returns instead the position that its first record takes.
pub async fn undo_pending_force(
    log: &CachedLog,
    state_file: &dyn StateFile,
) -> io::Result<Option<Position>> {
    let bytes = state_file.read_state().await?.unwrap_or_default();
    let Some(mut state) = DurableState::decode(&bytes)? else {
        return Ok(None);
    };
    let Some(force) = state.pending_force.take() else {
        return Ok(None);
    };
    let index = match find_undo_index(log, force.history_id).await {
        Ok(Some(index)) => index,
        Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
        // A damaged entry may have been the record.
        Ok(None) | Err(_) => return Ok(None),
    };
    let has_entries = index < log.get_bounds().last_index;
    if has_entries && force.previous_state.is_some() && force.commit_index > index {
        tracing::warn!("completing a FAILOVER FORCE that the previous process made irrevocable");
        let ancestry = log.read_header(index + 1).await?.ancestry;
        return Ok(ancestry.skipped_positions.last().map(|range| range.end));
    }
    if has_entries {
        tracing::warn!("undoing a FAILOVER FORCE that the previous process did not complete");
        log.lower_commit_index(force.commit_index.min(index));
        log.truncate_after(index).await?;
    }
    match force.previous_state {
        Some(previous_state) => {
            state = DurableState {
                cluster_version: state.cluster_version,
                ..*previous_state
            }
        }
        None => {
            (state.known_commit).take_if(|commit| commit.history.id == force.history_id);
            let voters = state.list_voters(Some(&log.read_header(index).await?));
            state.is_voter &= voters.contains(&state.address);
        }
    }
    state_file.write_state(state.encode()).await?;
    // The force may have begun on an incomplete one.
    Box::pin(undo_pending_force(log, state_file)).await
}
