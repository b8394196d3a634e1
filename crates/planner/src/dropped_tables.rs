//! Empties the tables of dropped indexes, and removes those that are empty.
//!
//! A vector that another table has too loses its reference. The vectors of a table that is mostly
//! unused are *evacuated*: they move back into their documents. Both go in the order of the slots, so
//! that `clearing` frees the memory as they proceed. Neither adds a document to an index.

use crate::charge::Charge;
use crate::sweep::Step;
use crate::{BatchPlan, MemoryUse};
use std::collections::BTreeMap;
use vecgraft_model::{NodeId, TableId};
use vecgraft_state::catalog::TableEntry;
use vecgraft_state::decoded_document::estimate_decoded_bytes;
use vecgraft_state::document::{Document, FieldValue};
use vecgraft_state::store::State;
use vecgraft_state::table::Table;

/// The next slot of each pass, by table and by whether the pass evacuates.
#[derive(Clone, Default)]
pub(crate) struct TableCursors(BTreeMap<(TableId, bool), u32>);

impl TableCursors {
    pub fn has_pending_work(&self, state: &State, measure_memory: impl Fn() -> MemoryUse) -> bool {
        let mut memory = None;
        let mut entries = state.catalog.tables.iter().zip(&state.tables);
        entries.any(|(entry, table)| {
            let mut get_memory = || *memory.get_or_insert_with(&measure_memory);
            is_unused(state, entry)
                || (!entry.is_indexed
                    && (self.find_pass(state, table, &mut get_memory)).is_some_and(
                        |(evacuates, slot)| {
                            find_rewritten_document(state, table, slot, evacuates).is_none_or(
                                |document| {
                                    get_memory().has_record_capacity(estimate_rewrite(document))
                                },
                            )
                        },
                    ))
        })
    }

    /// Returns whether the table's current pass evacuates, and its next slot.
    fn find_pass(
        &self,
        state: &State,
        table: &Table,
        get_memory: impl FnOnce() -> MemoryUse,
    ) -> Option<(bool, u32)> {
        // The data limit does not stop it, because it frees more than it adds.
        let evacuates = count_evacuated_bytes(state, table).is_some_and(|byte_count| {
            let memory = get_memory();
            !memory.is_growth_paused() && byte_count <= memory.max_evacuated_bytes
        });
        let slot = self.0.get(&(table.id, evacuates)).copied().unwrap_or(0);
        (slot < table.get_slot_count()).then_some((evacuates, slot))
    }
}

fn is_unused(state: &State, table: &TableEntry) -> bool {
    !table.is_indexed && state.keyspace.count_references(table.id) == 0
}

/// Returns the size of the vectors if they would take less memory in their documents. If they are on
/// disk, that holds only for the last few.
fn count_evacuated_bytes(state: &State, table: &Table) -> Option<u64> {
    let reference_count = state.keyspace.count_references(table.id);
    let inline_bytes = u64::from(reference_count) * table.vectors.get_vector_bytes() as u64;
    let is_sparse = (1..table.get_slot_count() / 2).contains(&reference_count);
    (is_sparse && inline_bytes <= table.get_memory_bytes()).then_some(inline_bytes)
}

fn find_rewritten_document<'a>(
    state: &'a State,
    table: &Table,
    slot: u32,
    evacuates: bool,
) -> Option<Document<'a>> {
    let document = state
        .keyspace
        .get_document(table.get_label(NodeId(slot))?)?;
    let is_copy = |(_, value)| match value {
        FieldValue::Inline(_) => false,
        FieldValue::Vector(references) => {
            references.count() > 1 && { references }.any(|other| other.table_id == table.id)
        }
    };
    (evacuates || document.get_fields().any(is_copy)).then_some(document)
}

fn estimate_rewrite(document: Document) -> Charge {
    Charge {
        record_bytes: document.get_bytes().len(),
        stored_bytes: document.get_bytes().len(),
        growth_bytes: estimate_decoded_bytes(document),
        ..Charge::default()
    }
}

impl<'a> BatchPlan<'a> {
    pub(crate) fn empty_dropped_tables(&mut self, cursors: &mut TableCursors, step: &mut Step) {
        let state = self.overlay.state;
        if (self.overlay.catalog.tables.iter()).any(|table| is_unused(state, table)) {
            (self.edit_catalog().tables).retain(|table| !is_unused(state, table));
        }
        let catalog = &self.overlay.catalog;
        (cursors.0).retain(|(table_id, _), _| catalog.find_table(*table_id).is_some());
        let dropped_entries = catalog.tables.iter().filter(|entry| !entry.is_indexed);
        for table in Vec::from_iter(dropped_entries.filter_map(|entry| state.find_table(entry.id)))
        {
            if let Some((evacuates, slot)) = cursors.find_pass(state, table, || self.memory) {
                let next_slot = self.empty_slots(table, slot, evacuates, step);
                cursors.0.insert((table.id, evacuates), next_slot);
            }
        }
    }

    /// Returns the slot at which the next step starts.
    fn empty_slots(
        &mut self,
        table: &Table,
        first_slot: u32,
        evacuates: bool,
        step: &mut Step,
    ) -> u32 {
        let state = self.overlay.state;
        for slot in first_slot..table.get_slot_count() {
            if !self.has_step_capacity(step) {
                return slot;
            }
            step.count_scanned_slot();
            let Some(stored) = find_rewritten_document(state, table, slot, evacuates) else {
                continue;
            };
            let mut charge = self.charge + estimate_rewrite(stored);
            charge.growth_bytes += self.overlay.decoded_bytes;
            if !self.has_step_bytes(step) || !self.memory.has_record_capacity(charge) {
                return slot;
            }
            let entry_index = self.overlay.load_entry(stored.get_key());
            if let Some(document) = &mut self.overlay.entries[entry_index].current {
                for field in document.fields.iter_mut().filter(|_| evacuates) {
                    if (field.references.iter()).any(|other| other.table_id == table.id) {
                        field.load_value(&state.tables);
                        field.references.retain(|other| other.table_id != table.id);
                    }
                }
                document.recount_sizes();
            }
            // Encoding keeps a reference to a dropped table only if the field has no other.
            self.charge_entry(entry_index);
            step.count_changed_document();
        }
        table.get_slot_count()
    }
}
