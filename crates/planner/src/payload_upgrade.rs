//! Moves the unindexed fields of documents from formats 1 to 3 into payload tables.
//!
//! Any write of a document does so too. The pass only saves space and time, so it waits well before
//! a limit, and skips a document that is too large for the free memory.

use crate::dropped_tables::estimate_rewrite;
use crate::sweep::Step;
use crate::{BatchPlan, MemoryUse};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::document::{Document, FieldValue};
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::payload::MIN_SLOT_BYTES;

/// Slots have padding, so the pass leaves the memory limit divided by this to clients.
const MEMORY_RESERVE_DIVISOR: u64 = 8;
/// The last checkpoint still has the fields that move, so the pass leaves this much disk space, or the
/// size of a smaller store.
const DISK_RESERVE_BYTES: u64 = 1 << 30;

pub(crate) fn can_upgrade_payload(
    catalog: &Catalog,
    get_memory: impl FnOnce() -> MemoryUse,
) -> bool {
    catalog.has_resident_payload && {
        let memory = get_memory();
        memory.used_bytes < memory.limit_bytes - memory.limit_bytes / MEMORY_RESERVE_DIVISOR
            && memory.disk_bytes >= memory.used_bytes.min(DISK_RESERVE_BYTES)
            && !memory.is_at_any_limit()
    }
}

fn has_resident_payload(document: Document, catalog: &Catalog) -> bool {
    let count_bytes = |(name, value): (&[u8], FieldValue)| match value {
        FieldValue::Inline(value) if !catalog.is_field_indexed(document.get_key(), name) => {
            // The lengths of a small field take 2 bytes.
            2 + name.len() + value.len()
        }
        _ => 0,
    };
    document.get_bytes().len() >= MIN_SLOT_BYTES
        && document.get_fields().map(count_bytes).sum::<usize>() >= MIN_SLOT_BYTES
}

impl BatchPlan<'_> {
    pub(crate) fn upgrade_payload(&mut self, next_address: &mut SlotAddress, step: &mut Step) {
        if !can_upgrade_payload(&self.overlay.catalog, || self.memory) {
            return;
        }
        let is_finished = self.sweep_slots(next_address, step, |batch, step, stored| {
            if !has_resident_payload(stored, &batch.overlay.catalog) {
                return true;
            }
            let charge = estimate_rewrite(stored);
            if !batch.memory.has_record_capacity(charge) {
                return true;
            }
            let fits_step = batch.has_step_bytes(step)
                && batch.memory.has_record_capacity(batch.charge + charge);
            if fits_step {
                let entry_index = batch.overlay.load_entry(stored.get_key());
                batch.charge_entry(entry_index);
                step.count_changed_document();
            }
            fits_step
        });
        if is_finished {
            self.edit_catalog().has_resident_payload = false;
        }
    }
}
