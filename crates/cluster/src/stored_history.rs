//! Finds the history in the data directory, including entries that no store has applied.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::Arc;
use vecgraft_consensus::LogEnd;
use vecgraft_model::{Cursor, Lineage, LogIndex};
use vecgraft_store::{Record, compute_record_hash};

const READ_BYTES: usize = 4 << 20;

/// Returns the history of the committed entries. Blocks.
pub(crate) fn read_stored_history(
    context: &Context,
    lifecycle: &Lifecycle,
) -> Option<(Arc<Lineage>, Cursor)> {
    follow_log(context, lifecycle, context.log.get_bounds().commit_index)
}

/// Follows the log through `last_index`, as far as it can be read: from the store, the dropped store,
/// the checkpoint or the first entry. Returns `None` if none of them exists. Blocks.
fn follow_log(
    context: &Context,
    lifecycle: &Lifecycle,
    last_index: LogIndex,
) -> Option<(Arc<Lineage>, Cursor)> {
    let progress = &lifecycle.progress;
    let (mut lineage, mut cursor) = match (&lifecycle.store, &lifecycle.stored_history) {
        (Some(_), _) => (progress.lineage.clone(), progress.cursor),
        (None, Some(history)) => history.clone(),
        (None, None) => {
            let history = context.checkpoints.lock().as_ref()?.get_history();
            let (lineage, cursor) = history.unwrap_or_default();
            (Arc::new(lineage), cursor)
        }
    };
    while let Ok(entries) = (context.log).read(cursor.log_index + 1, last_index, READ_BYTES)
        && !entries.is_empty()
    {
        for entry in entries {
            cursor.log_index = entry.index;
            // As in a redo, a record that was planned on another one has no effect.
            if let Ok(record) = Record::decode_record(&entry.record)
                && record.parent_hash == cursor.record_hash
            {
                cursor = record.get_cursor(entry.index, compute_record_hash(&entry.record));
                if let Some(new_lineage) = record.find_lineage() {
                    lineage = Arc::new(new_lineage.clone());
                }
            }
        }
    }
    (cursor.log_index > 0).then_some((lineage, cursor))
}

/// Blocks.
pub(crate) fn read_log_end(context: &Context) -> LogEnd {
    let last_index = context.log.get_bounds().last_index;
    let history = follow_log(context, &context.local.get_lifecycle(), last_index);
    let (lineage, cursor) = history.unwrap_or_default();
    LogEnd {
        lineage: Arc::unwrap_or_clone(lineage),
        position: cursor.position,
    }
}

/// Returns whether the history up to `other` lacks a client write of this node. A record after their
/// fork that can no longer be read counts as one. Blocks.
pub(crate) fn has_client_write_outside(
    context: &Context,
    other: &LogEnd,
    includes_uncommitted: bool,
) -> bool {
    let bounds = context.log.get_bounds();
    let last_index = match includes_uncommitted {
        true => bounds.last_index,
        false => bounds.commit_index,
    };
    let Some((lineage, end)) = follow_log(context, &context.local.get_lifecycle(), last_index)
    else {
        return false;
    };
    let fork_position = lineage.find_fork_position(end.position, &other.lineage, other.position);
    let Some(fork_position) = fork_position.filter(|position| *position < end.position) else {
        return false;
    };
    let mut record_hash = end.record_hash;
    for index in (1..=end.log_index).rev() {
        let entries = context.log.read(index, index, 0).unwrap_or_default();
        let Some(entry) = entries.first() else {
            return true;
        };
        if compute_record_hash(&entry.record) != record_hash {
            continue;
        }
        match Record::decode_record(&entry.record) {
            Ok(record) if record.position <= fork_position => return false,
            Ok(record) if record.position.0 == fork_position.0 + 1 => {
                return record.has_client_write;
            }
            Ok(record) if !record.has_client_write => record_hash = record.parent_hash,
            _ => return true,
        }
    }
    false
}
