//! Starts the disk reads of the payload that a batch will load, which it would otherwise make one by one.

use crate::BatchPlan;
use vecgraft_model::{DataCommand, SlotIndex, Transaction, WriteCommand};
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::KeyHash;
use vecgraft_state::table::Table;

/// The transactions, or the slots of a sweep, whose reads are started together.
pub(crate) const PAYLOAD_PREFETCH_COUNT: usize = 128;

impl<'a> BatchPlan<'a> {
    fn has_payload_on_disk(&self) -> bool {
        self.storage.is_disk() && self.overlay.catalog.has_unindexed_tables()
    }

    pub(crate) fn prefetch_written_payloads(&self, transactions: &[Transaction]) {
        let find_document = |command: &DataCommand| {
            let write = command.get_unversioned_write()?;
            let key = write.list_keys().first()?;
            let keyspace = &self.overlay.state.keyspace;
            let document = keyspace.find_document(KeyHash::compute_hash(key), key)?;
            let needs_payload = match (command.get_set_fields(), write) {
                (Some((_, fields)), _) => fields
                    .iter()
                    .any(|own| document.may_have_in_payload(&own.0)),
                (_, WriteCommand::HashIncrement { field, .. }) => {
                    document.may_have_in_payload(field)
                }
                _ => matches!(write, WriteCommand::HashDelete { .. }),
            };
            needs_payload.then_some(document)
        };
        if self.has_payload_on_disk() {
            self.prefetch_payloads(transactions.iter().flatten().filter_map(find_document));
        }
    }

    /// Covers the documents of the next slots of `table` that `needs_payload` selects. It does nothing
    /// unless `slot` begins a group.
    pub(crate) fn prefetch_swept_payloads(
        &self,
        table: &Table,
        slot: u32,
        needs_payload: impl Fn(&Document) -> bool,
    ) {
        if (slot as usize).is_multiple_of(PAYLOAD_PREFETCH_COUNT) && self.has_payload_on_disk() {
            let slots = (slot..table.get_slot_count()).take(PAYLOAD_PREFETCH_COUNT);
            let document_ids = slots.filter_map(|slot| table.get_label(SlotIndex(slot)));
            let mut document_ids = Vec::from_iter(document_ids);
            document_ids.dedup();
            let keyspace = &self.overlay.state.keyspace;
            let documents = document_ids
                .into_iter()
                .filter_map(|id| keyspace.get_document(id));
            self.prefetch_payloads(documents.filter(needs_payload));
        }
    }

    fn prefetch_payloads(&self, documents: impl Iterator<Item = Document<'a>>) {
        let mut slots = Vec::from_iter(documents.flat_map(Document::get_payload_references));
        slots.sort_unstable();
        slots.dedup();
        for slots in slots.chunk_by(|left, right| left.table_id == right.table_id) {
            if let Some(table) = self.overlay.state.find_table(slots[0].table_id) {
                (table.vectors).prefetch_from_disk(slots.iter().map(|slot| slot.node_slot));
            }
        }
    }
}
