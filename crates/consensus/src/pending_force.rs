//! Makes `FAILOVER FORCE` atomic. It takes effect with the first record of its history.
//!
//! Invariants: until that record, no other node, snapshot or checkpoint gets an entry of the new
//! history, so a start can undo the force. The undo never removes a record.

use crate::ancestry::HistoryId;
use crate::cached_log::CachedLog;
use crate::durable_state::DurableState;
use crate::storage::StateFile;
use std::io;
use vecgraft_model::LogIndex;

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

/// Restores the log and the state from before a force that an earlier process did not complete.
pub async fn undo_pending_force(log: &CachedLog, state_file: &dyn StateFile) -> io::Result<()> {
    let bytes = state_file.read_state().await?.unwrap_or_default();
    let Some(mut state) = DurableState::decode(&bytes)? else {
        return Ok(());
    };
    let Some(force) = state.pending_force.take() else {
        return Ok(());
    };
    let index = match find_undo_index(log, force.history_id).await {
        Ok(Some(index)) => index,
        Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
        // A damaged entry may have been the record.
        Ok(None) | Err(_) => return Ok(()),
    };
    let has_entries = index < log.get_bounds().last_index;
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
    state_file.write_state(state.encode()).await
}
