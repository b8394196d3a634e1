//! Finds the history in the data directory of a node that has no store.

use super::{APPLY_BATCH_BYTES, Applier};
use crate::local_state::{Event, Lifecycle};
use std::sync::Arc;
use vecgraft_store::{Record, compute_record_hash};

impl Applier {
    /// Follows the committed log from the dropped store, the checkpoint or its first entry, as far
    /// as it can be read.
    pub(super) fn read_stored_history(&self, lifecycle: &Lifecycle) {
        let checkpoint_history = match &*self.context.checkpoints.lock() {
            Some(checkpoints) => checkpoints.get_history(),
            None => return,
        };
        let (mut lineage, mut cursor) = (lifecycle.stored_history.clone())
            .or(checkpoint_history.map(|(lineage, cursor)| (Arc::new(lineage), cursor)))
            .unwrap_or_default();
        while let Ok(entries) = self.read_log(cursor.log_index, APPLY_BATCH_BYTES)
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
        let history = (cursor.log_index > 0).then_some((lineage, cursor));
        (self.context).handle_event(Event::StoredHistoryChanged(history));
    }
}
