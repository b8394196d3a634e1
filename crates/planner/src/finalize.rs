//! Derives a record from the final overlay of a batch. The first step, which needs the publish lock,
//! encodes the documents and assigns slots to new vectors and payload. The second plans the graphs.
//!
//! Only the last version of each key is recorded, so rewriting a hot key costs one graph insert.

mod documents;
mod payload;
mod slots;

use crate::clearing::SlotClearer;
use crate::payload_tables::{SlotAllocator, SlotCursors};
use crate::table_plan::{GraphInputs, TablePlan, plan_graphs};
use crate::{BatchPlan, PlanError};
use documents::EncodedChanges;
use payload::pack_payload;
use slots::{assign_slots, find_plan_index};
use std::borrow::Cow;
use std::time::Duration;
use vecgraft_model::{Position, Transaction};
use vecgraft_state::pending::PendingRecords;
use vecgraft_state::record::Record;
use vecgraft_state::replay::map_ranges;

/// A record without its graph deltas. It borrows nothing from the store.
pub(crate) struct RecordDraft<'t> {
    /// It has no changes yet, and the vector and link digests of the preceding record.
    header: Record<'static>,
    parent_position: Position,
    changes: Vec<EncodedChanges>,
    plans: Vec<TablePlan<'t>>,
    may_change_graphs: bool,
    graph_timeout: Option<Duration>,
}

impl BatchPlan<'_> {
    /// `transactions` and `pending` are those of the overlay. Without `clearer`, no slot is cleared.
    pub(crate) fn draft_record<'t>(
        mut self,
        transactions: &'t [Transaction],
        pending: &'t PendingRecords,
        sweep_percent: u8,
        clearer: Option<&mut SlotClearer>,
        slot_cursors: &mut SlotCursors,
    ) -> RecordDraft<'t> {
        let (state, catalog) = (self.overlay.state, &*self.overlay.catalog);
        let parent = pending.get_last_cursor().unwrap_or(state.cursor);
        let mut plans: Vec<_> = (state
            .list_tables(catalog, self.storage)
            .into_iter()
            .zip(&catalog.tables))
        .map(|(table, entry)| TablePlan::new(table, entry.is_indexed, pending))
        .collect();
        assign_slots(
            &mut self.overlay,
            &self.moved_vectors,
            transactions,
            &mut plans,
        );
        plans.iter().for_each(|plan| self.update_lists(plan));
        let layouts = self.pack_payloads(pending, slot_cursors, &mut plans);
        let (entries, charges, expiry) = (
            &self.overlay.entries,
            &self.entry_charges,
            self.get_tombstone_expiry(),
        );
        // Every written entry has a charge.
        let changes = map_ranges(charges.len(), |range| {
            let (entries, layouts) = (&entries[range.clone()], &layouts[range.clone()]);
            EncodedChanges::encode_entries(entries, layouts, &charges[range], expiry)
        });
        let mut digests = parent.digests;
        digests.documents *= u64::from(!self.overlay.is_flushed);
        for encoded in &changes {
            digests.documents = digests.documents.wrapping_add(encoded.digest_change.0);
            for reference in &encoded.releases {
                let index = find_plan_index(&plans, reference.table_id);
                plans[index].releases.push(reference.node_slot);
            }
        }
        let mut clearer = clearer.filter(|_| self.may_change_graphs());
        for plan in &mut plans {
            if let Some(clearer) = &mut clearer {
                plan.cleared_slots = clearer.plan_step(state, &plan.table, &plan.list_inserts());
            }
        }
        let mut header = Record {
            cluster_version: self.overlay.catalog.cluster_version,
            parent_hash: parent.record_hash,
            position: self.position,
            digests,
            sweep_percent,
            has_client_write: self.has_client_write,
            clears_keyspace: self.overlay.is_flushed,
            epoch_links_digest: self.begins_graph_epoch.then(|| state.sum_link_digests()),
            ..Record::default()
        };
        if let Cow::Owned(catalog) = &self.overlay.catalog {
            header.set_catalog(&state.catalog, catalog.clone());
        }
        RecordDraft {
            header,
            parent_position: parent.position,
            changes,
            plans,
            may_change_graphs: self.may_change_graphs(),
            graph_timeout: self.limits.graph_timeout,
        }
    }

    /// Returns the result of `pack_payload` for each entry, and adds the new tables to `plans`.
    fn pack_payloads<'t>(
        &mut self,
        pending: &'t PendingRecords,
        cursors: &mut SlotCursors,
        plans: &mut Vec<TablePlan<'t>>,
    ) -> Vec<Option<Vec<u8>>> {
        let catalog = &*self.overlay.catalog;
        let mut allocator = SlotAllocator {
            state: self.overlay.state,
            storage: self.storage,
            pending,
            cursors,
            plans,
            catalog,
            new_entries: Vec::new(),
            searches: Vec::new(),
        };
        let layouts = Vec::from_iter(self.overlay.entries.iter_mut().map(|entry| {
            let document = entry.current.as_mut().filter(|_| entry.is_written)?;
            pack_payload(document, catalog, |bytes| allocator.insert_slot(bytes))
        }));
        for entry in allocator.new_entries {
            let catalog = self.edit_catalog();
            catalog.next_table_id = entry.id.0 + 1;
            catalog.payload_table_ids.push(entry.id);
            catalog.tables.push(entry);
        }
        layouts
    }
}

impl RecordDraft<'_> {
    /// The record is `None` if the batch changes nothing. Fills `inputs.effects`.
    pub fn build_record(
        mut self,
        inputs: &mut GraphInputs<'_>,
    ) -> Result<Option<Vec<u8>>, PlanError> {
        let mut record = self.header;
        if self.may_change_graphs {
            record.digests.links = plan_graphs(&mut self.plans, inputs, self.graph_timeout)?;
        }
        let vector_digests = self.plans.iter().map(TablePlan::compute_vector_digest);
        record.digests.vectors = vector_digests.fold(0, u64::wrapping_add);
        record.table_changes = self
            .plans
            .iter()
            .filter_map(TablePlan::get_change)
            .collect();
        (self.changes.iter()).for_each(|encoded| encoded.add_to_record(&mut record));
        if record.position == self.parent_position {
            if !record.changes_catalog()
                && record.changes.is_empty()
                && record.patches.is_empty()
                && record.table_changes.is_empty()
            {
                return Ok(None);
            }
            // Background work alone takes a position, so that equal positions have equal digests.
            record.position.0 += 1;
        }
        Ok(Some(record.encode_record()))
    }
}
