//! Empties the tables of dropped indexes and retired payload tables, and removes those that are empty.
//!
//! A vector that another table has too loses its reference. The vectors of a table that is mostly
//! unused are *evacuated*: they move to a new, dense table without an index. Both go in the order of
//! the slots, so that `clearing` frees the memory as they proceed. Neither adds a document to an index.
//!
//! Vectors that are together smaller than an empty table become ordinary values. Payload always moves,
//! to the open table of its size.

use crate::charge::Charge;
use crate::payload_tables::is_sparse;
use crate::sweep::Step;
use crate::{BatchPlan, MemoryUse};
use std::collections::BTreeMap;
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_state::catalog::{Catalog, TableEntry};
use vecgraft_state::decoded_document::estimate_decoded_bytes;
use vecgraft_state::document::{Document, FieldValue};
use vecgraft_state::store::State;
use vecgraft_state::table::{MIN_TABLE_BYTES, Table};

/// The table that receives an evacuated vector, by the indexes of its overlay entry and its field.
pub(crate) type MovedVectors = BTreeMap<(usize, usize), TableId>;

#[derive(Clone, Copy, Default)]
struct TableCursor {
    next_slot: u32,
    /// The table that has received the evacuated vectors so far.
    target_id: Option<TableId>,
}

/// The cursor of each pass, by table and by whether the pass evacuates.
#[derive(Clone, Default)]
pub(crate) struct TableCursors(BTreeMap<(TableId, bool), TableCursor>);

impl TableCursors {
    pub fn has_pending_work(&self, state: &State, measure_memory: impl Fn() -> MemoryUse) -> bool {
        let mut memory = None;
        let mut entries = state.catalog.tables.iter().zip(&state.tables);
        entries.any(|(entry, table)| {
            let mut get_memory = || *memory.get_or_insert_with(&measure_memory);
            if state.catalog.payload_table_ids.contains(&entry.id) {
                return is_sparse(state, table, get_memory);
            }
            is_unused(state, entry)
                || (!entry.is_indexed
                    && (self.find_pass(state, table, &mut get_memory)).is_some_and(
                        |(evacuates, TableCursor { next_slot, .. })| {
                            find_rewritten_document(state, table, next_slot, evacuates).is_none_or(
                                |document| {
                                    get_memory().has_record_capacity(estimate_rewrite(document))
                                },
                            )
                        },
                    ))
        })
    }

    /// Returns whether the table's current pass evacuates, and its cursor.
    fn find_pass(
        &self,
        state: &State,
        table: &Table,
        get_memory: impl FnOnce() -> MemoryUse,
    ) -> Option<(bool, TableCursor)> {
        // No limit of memory or disk stops it, because it frees more than it adds.
        let evacuates = should_evacuate(state, table) && get_memory().can_write_vectors;
        let cursor = self
            .0
            .get(&(table.id, evacuates))
            .copied()
            .unwrap_or_default();
        (cursor.next_slot < table.get_slot_count()).then_some((evacuates, cursor))
    }
}

fn is_unused(state: &State, table: &TableEntry) -> bool {
    is_closed(&state.catalog, table) && state.keyspace.count_references(table.id) == 0
}

/// Returns whether the table takes neither indexed vectors nor payload.
fn is_closed(catalog: &Catalog, table: &TableEntry) -> bool {
    !table.is_indexed && !catalog.payload_table_ids.contains(&table.id)
}

fn count_referenced_bytes(state: &State, table: &Table) -> u64 {
    u64::from(state.keyspace.count_references(table.id)) * table.vectors.get_vector_bytes() as u64
}

/// Returns whether the table is sparse, and takes more memory than the bytes to move. If its vectors
/// are on disk, that holds only for the last few.
fn should_evacuate(state: &State, table: &Table) -> bool {
    (1..table.get_slot_count() / 2).contains(&state.keyspace.count_references(table.id))
        && count_referenced_bytes(state, table) <= table.get_memory_bytes()
}

fn find_rewritten_document<'a>(
    state: &'a State,
    table: &Table,
    slot: u32,
    evacuates: bool,
) -> Option<Document<'a>> {
    let document = state
        .keyspace
        .get_document(table.get_label(SlotIndex(slot))?)?;
    (evacuates || is_rewritten(document, table)).then_some(document)
}

/// Returns whether `document` leaves `table` although that is not evacuated.
fn is_rewritten(document: Document, table: &Table) -> bool {
    let is_copy = |(_, value)| match value {
        FieldValue::Inline(_) => false,
        FieldValue::Vector(references) => {
            references.count() > 1 && { references }.any(|other| other.table_id == table.id)
        }
    };
    (document.get_payload_references()).any(|own| own.table_id == table.id)
        || document.get_fields().any(is_copy)
}

pub(crate) fn estimate_rewrite(document: Document) -> Charge {
    Charge {
        record_bytes: document.count_whole_bytes(),
        stored_bytes: document.count_whole_bytes(),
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
        self.retire_payload_tables();
        let catalog = &self.overlay.catalog;
        (cursors.0).retain(|(table_id, _), _| catalog.find_table(*table_id).is_some());
        let dropped_entries = catalog
            .tables
            .iter()
            .filter(|entry| is_closed(catalog, entry));
        for table in Vec::from_iter(dropped_entries.filter_map(|entry| state.find_table(entry.id)))
        {
            if let Some((evacuates, mut cursor)) = cursors.find_pass(state, table, || self.memory) {
                cursor.next_slot = self.empty_slots(table, &mut cursor, evacuates, step);
                cursors.0.insert((table.id, evacuates), cursor);
            }
        }
    }

    /// Returns the slot at which the next step starts.
    fn empty_slots(
        &mut self,
        table: &Table,
        cursor: &mut TableCursor,
        evacuates: bool,
        step: &mut Step,
    ) -> u32 {
        let state = self.overlay.state;
        for slot in cursor.next_slot..table.get_slot_count() {
            if !self.has_step_capacity(step) {
                return slot;
            }
            step.count_scanned_slot();
            self.prefetch_swept_payloads(table, slot, |document| {
                evacuates || is_rewritten(*document, table)
            });
            let Some(stored) = find_rewritten_document(state, table, slot, evacuates) else {
                continue;
            };
            let mut charge = self.charge + estimate_rewrite(stored);
            charge.growth_bytes +=
                self.overlay.decoded_bytes + self.overlay.payload_buffers.get_memory_bytes();
            if !self.has_step_bytes(step) || !self.memory.has_record_capacity(charge) {
                return slot;
            }
            let entry_index = self.load_for_edit(stored.get_key(), 0);
            let mut moved_field_index = None;
            if let Some(document) = &mut self.overlay.entries[entry_index].current {
                for (index, field) in document.fields.iter_mut().enumerate().filter(|_| evacuates) {
                    if (field.references.iter()).any(|other| other.table_id == table.id) {
                        field.load_value(&state.tables);
                        field.references.retain(|other| other.table_id != table.id);
                        moved_field_index = field.references.is_empty().then_some(index);
                    }
                }
                document.recount_sizes();
            }
            if let Some(field_index) = moved_field_index
                && let Some(target_id) = self.open_target_table(table, cursor)
            {
                (self.moved_vectors).insert((entry_index, field_index), target_id);
            }
            // Encoding keeps a reference to a dropped table only if the field has no other.
            self.charge_entry(entry_index);
            step.count_changed_document();
        }
        table.get_slot_count()
    }

    /// Returns the table for the vectors of `source`, which it creates if necessary, or `None` if they
    /// move into their documents.
    fn open_target_table(&mut self, source: &Table, cursor: &mut TableCursor) -> Option<TableId> {
        let catalog = &self.overlay.catalog;
        cursor.target_id = (cursor.target_id).filter(|id| catalog.find_table(*id).is_some());
        if cursor.target_id.is_none()
            && count_referenced_bytes(self.overlay.state, source) > MIN_TABLE_BYTES
        {
            let catalog = self.edit_catalog();
            let id = TableId(catalog.next_table_id);
            catalog.next_table_id += 1;
            catalog.tables.push(TableEntry {
                id,
                options: source.options.clone(),
                is_indexed: false,
                calibration: None,
            });
            cursor.target_id = Some(id);
        }
        cursor.target_id
    }
}
