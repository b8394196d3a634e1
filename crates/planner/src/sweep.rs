//! The background pass that makes stored documents conform to the catalog: it backfills new
//! indexes, deletes the documents of `FT.DROPINDEX … DD`, and empties tables of dropped indexes.
//!
//! Whether a document needs work follows from the document and the catalog alone, so the cursor is
//! not replicated: a new primary starts again and skips what is done.

use crate::conform::{Writer, conform_document};
use crate::{BatchPlan, MemoryUse};
use vecgraft_model::TableId;
use vecgraft_state::catalog::{Catalog, CatalogVersion, TableEntry};
use vecgraft_state::document::{Document, FieldValue};
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::store::State;

/// A step is this many times shorter when clients wait for its batch.
const BUSY_STEP_DIVISOR: usize = 4;

#[derive(Clone)]
pub struct Sweep {
    /// The catalog version when the pass began.
    version: CatalogVersion,
    /// Tables of dropped indexes that are mostly unused. Their vectors move back into documents.
    evacuated_table_ids: Vec<TableId>,
    next_address: SlotAddress,
}

impl Sweep {
    pub fn get_percent(&self, state: &State) -> u8 {
        (100 * self.next_address.stripe_index as usize / state.keyspace.stripes.len()) as u8
    }

    fn needs_change(&self, document: Document, catalog: &Catalog) -> bool {
        let version = document.get_catalog_version();
        let is_dropped = |table_id| {
            catalog
                .find_table(table_id)
                .is_none_or(|table| !table.is_indexed)
        };
        let has_obsolete_reference = |(_, value)| match value {
            FieldValue::Inline(_) => false,
            FieldValue::Vector(references) => { references }.any(|reference| {
                self.evacuated_table_ids.contains(&reference.table_id)
                    || (is_dropped(reference.table_id) && references.count() > 1)
            }),
        };
        catalog.is_deleted(document)
            || (catalog.list_matching_indexes(document.get_key()))
                .any(|index| index.id.0 > version && !index.definition.skips_initial_scan)
            || (catalog.tables.iter().any(|table| !table.is_indexed)
                && document.get_fields().any(has_obsolete_reference))
    }
}

pub fn has_pending_work(state: &State, measure_memory: impl FnOnce() -> MemoryUse) -> bool {
    let catalog = &state.catalog;
    catalog.tables.iter().any(|table| is_unused(state, table))
        || (needs_pass(state, catalog) && !is_paused(catalog, measure_memory()))
}

fn needs_pass(state: &State, catalog: &Catalog) -> bool {
    catalog.swept_version < catalog.version
        || catalog.tables.iter().any(|table| is_sparse(state, table))
}

/// A backfill adds memory, so it waits at the limit. Deletions free memory and go on.
fn is_paused(catalog: &Catalog, memory: MemoryUse) -> bool {
    memory.is_exhausted() && catalog.deletions.is_empty()
}

fn is_unused(state: &State, table: &TableEntry) -> bool {
    !table.is_indexed && state.keyspace.count_references(table.id) == 0
}

fn is_sparse(state: &State, entry: &TableEntry) -> bool {
    let table = state.find_table(entry.id).filter(|_| !entry.is_indexed);
    table.is_some_and(|table| {
        (1..table.get_slot_count() / 2).contains(&state.keyspace.count_references(table.id))
    })
}

impl<'a> BatchPlan<'a> {
    /// Advances `sweep` by one bounded step. It is `None` between passes.
    pub(crate) fn run_sweep_step(&mut self, sweep: &mut Option<Sweep>, has_clients: bool) {
        let state = self.overlay.state;
        if self
            .overlay
            .catalog
            .tables
            .iter()
            .any(|table| is_unused(state, table))
        {
            self.edit_catalog()
                .tables
                .retain(|table| !is_unused(state, table));
        }
        let catalog = &self.overlay.catalog;
        if self.overlay.is_flushed || !needs_pass(state, catalog) {
            *sweep = None;
        }
        if !needs_pass(state, catalog) || is_paused(catalog, self.memory) {
            return;
        }
        let pass = sweep.get_or_insert_with(|| Sweep {
            version: catalog.version,
            evacuated_table_ids: (catalog
                .tables
                .iter()
                .filter(|table| is_sparse(state, table)))
            .map(|table| table.id)
            .collect(),
            next_address: SlotAddress::default(),
        });
        if self.overlay.is_flushed || self.sweep_slots(pass, has_clients) {
            if self.overlay.catalog.swept_version < pass.version {
                let catalog = self.edit_catalog();
                catalog.swept_version = pass.version;
                catalog
                    .deletions
                    .retain(|deletion| deletion.dropped_version > pass.version);
            }
            *sweep = None;
        }
    }

    /// Returns true at the end of the keyspace.
    fn sweep_slots(&mut self, pass: &mut Sweep, has_clients: bool) -> bool {
        let limits = self.limits;
        let weight = if has_clients { BUSY_STEP_DIVISOR } else { 1 };
        let max_insert_count = limits.inserts_per_thread * rayon::current_num_threads();
        let (mut scanned_count, mut changed_count, mut rewritten_count, mut rewritten_bytes) =
            (0, 0, 0, 0);
        while let Some(stripe) = self
            .overlay
            .state
            .keyspace
            .stripes
            .get(pass.next_address.stripe_index as usize)
        {
            let documents = stripe.get_documents();
            for slot_index in pass.next_address.slot_index..documents.get_slot_count() {
                if scanned_count >= limits.scanned_slot_count
                    || changed_count >= limits.swept_document_count
                    || rewritten_count >= max_insert_count
                    || rewritten_bytes >= limits.rewritten_bytes
                {
                    pass.next_address.slot_index = slot_index;
                    return false;
                }
                scanned_count += weight;
                if let Some(document) = documents.get_document(slot_index)
                    && pass.needs_change(document, &self.overlay.catalog)
                {
                    let (byte_count, inserts_vector) =
                        self.rewrite_document(document.get_key(), pass);
                    changed_count += weight;
                    rewritten_count += weight * usize::from(inserts_vector);
                    rewritten_bytes += weight * byte_count;
                }
            }
            pass.next_address = SlotAddress {
                stripe_index: pass.next_address.stripe_index + 1,
                slot_index: 0,
            };
        }
        true
    }

    /// Returns the bytes that the document adds to the record, and whether a graph may gain a node.
    fn rewrite_document(&mut self, key: &'a [u8], pass: &Sweep) -> (usize, bool) {
        let entry_index = self.overlay.load_entry(key);
        let (catalog, tables) = (&self.overlay.catalog, &self.overlay.state.tables);
        let entry = &mut self.overlay.entries[entry_index];
        entry.is_written = true;
        let Some(document) = &mut entry.current else {
            return (self.update_estimate(entry_index), false);
        };
        let old_version = document.catalog_version;
        conform_document(document, catalog, tables, Writer::Sweep);
        for field in &mut document.fields {
            let is_evacuated = |table_id| pass.evacuated_table_ids.contains(&table_id);
            if field
                .references
                .iter()
                .any(|reference| is_evacuated(reference.table_id))
            {
                field.load_value(tables);
                field
                    .references
                    .retain(|reference| !is_evacuated(reference.table_id));
            }
        }
        let inserts_vector = (catalog.list_matching_indexes(key))
            .any(|index| index.id.0 > old_version && index.table_ids.iter().any(Option::is_some));
        (self.update_estimate(entry_index), inserts_vector)
    }
}
