//! Finds the history in the data directory, including committed entries that no store has applied.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::Arc;
use vecgraft_model::{Cursor, Lineage};
use vecgraft_store::{Record, compute_record_hash};

const READ_BYTES: usize = 4 << 20;

/// Follows the committed log as far as it can be read: from the store, the dropped store, the
/// checkpoint or the first entry. Returns `None` if none of them exists. Blocks.
pub(crate) fn read_stored_history(
    context: &Context,
    lifecycle: &Lifecycle,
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
    let commit_index = context.log.get_bounds().commit_index;
    while let Ok(entries) = (context.log).read(cursor.log_index + 1, commit_index, READ_BYTES)
        && !entries.is_empty()
    {
        for entry in entries {
            cursor.log_index = entry.index;
            // As in a redo, a record that was planned on another one has no effect.
            if let Ok(record) = Record::decode_record(&entry.record)
                && record.parent_hash == cursor.record_hash
            {
                cursor = record.get_cursor(entry.index, compute_record_hash(&entry.record));
                if let Some(catalog) = record.catalog {
                    lineage = Arc::new(catalog.lineage.clone());
                }
            }
        }
    }
    (cursor.log_index > 0).then_some((lineage, cursor))
}
