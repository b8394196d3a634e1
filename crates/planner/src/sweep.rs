//! The background passes that make stored documents conform to the catalog.
//!
//! One pass deletes the documents of `FT.DROPINDEX … DD`, one empties the tables of dropped indexes
//! (`dropped_tables`), and others backfill new indexes and fields. Only those add documents to an index, and
//! only they wait at a limit. They take turns, so a small index does not wait for a large one.
//!
//! Whether a document needs work follows from the document and the catalog alone, so the cursors are
//! not replicated: a new primary starts again and skips what is done.

use crate::charge::Charge;
use crate::conform::{Writer, conform_document};
use crate::dropped_tables::TableCursors;
use crate::memory::exceeds_text_limit;
use crate::payload_upgrade::can_upgrade_payload;
use crate::{BatchPlan, MemoryUse};
use std::collections::{BTreeSet, VecDeque};
use vecgraft_model::SlotIndex;
use vecgraft_state::catalog::{Catalog, CatalogVersion, IndexId};
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::store::State;

/// A step is this many times shorter when clients wait for its batch.
const BUSY_STEP_DIVISOR: usize = 4;
/// Each backfill scans all slots, so later indexes wait, and then share one.
const MAX_STARTED_BACKFILL_COUNT: usize = 8;

#[derive(Clone, Default)]
pub struct Sweep {
    deletion: Option<Pass>,
    tables: TableCursors,
    /// The next document of `payload_upgrade`.
    upgrade_address: SlotAddress,
    /// In the order of their next steps.
    backfills: VecDeque<Backfill>,
    /// Whether a backfill precedes the other passes in the next step.
    is_backfill_first: bool,
}

#[derive(Clone, Default)]
struct Backfill {
    index_ids: Vec<IndexId>,
    /// That of the catalog at the first step. A field that was added later needs another pass.
    schema_version: vecgraft_model::SchemaVersion,
    /// The documents of dropped tables come first, in the order of their slots. A vector that moves to
    /// a new table then frees whole blocks of the old one, so an index can be recreated in place.
    next_table_slot: (u32, u32),
    table_percent: u8,
    next_address: SlotAddress,
    oversized_document: Option<OversizedDocument>,
}

/// The pass that deletes documents.
#[derive(Clone, Copy)]
struct Pass {
    /// The catalog version when the pass began.
    version: CatalogVersion,
    next_address: SlotAddress,
}

/// The next document of the backfill, which waits because its charge did not fit.
#[derive(Clone, Copy)]
struct OversizedDocument {
    /// The catalog's version, and the document's version and length, when it was charged.
    identity: (CatalogVersion, CatalogVersion, usize),
    charge: Charge,
    peak_bytes: u64,
}

/// The background work of one batch so far.
pub(crate) struct Step {
    /// Each unit of work counts this many times.
    weight: usize,
    /// The batch's charge before the step.
    first_charge: Charge,
    scanned_count: usize,
    changed_count: usize,
    inserted_count: usize,
}

impl Step {
    pub fn count_scanned_slot(&mut self) {
        self.scanned_count += self.weight;
    }

    pub fn count_changed_document(&mut self) {
        self.changed_count += self.weight;
    }
}

impl Sweep {
    /// Returns the progress of the pass that has the least.
    pub fn get_percent(&self, state: &State) -> u8 {
        let get_percent = |address: SlotAddress| {
            (100 * address.stripe_index as usize / state.keyspace.stripes.len()) as u8
        };
        let backfill_percents = (self.backfills.iter())
            .map(|backfill| get_percent(backfill.next_address).max(backfill.table_percent));
        let deletion_percent = self.deletion.map(|pass| get_percent(pass.next_address));
        backfill_percents.chain(deletion_percent).min().unwrap_or(0)
    }

    pub(crate) fn has_pending_work(
        &self,
        state: &State,
        measure_memory: impl Fn() -> MemoryUse,
    ) -> bool {
        let catalog = &*state.catalog;
        !catalog.deletions.is_empty()
            || can_upgrade_payload(catalog, &measure_memory)
            || self.tables.has_pending_work(state, &measure_memory)
            || (catalog
                .indexes
                .iter()
                .any(|index| catalog.needs_sweep(index))
                && {
                    let mut sweep = self.clone();
                    sweep.update_backfills(catalog);
                    (sweep.find_next_backfill(state, catalog, measure_memory())).is_some()
                })
    }

    /// Returns whether its next step needs the exact reference counts of a dropped table.
    pub(crate) fn needs_applied_state(
        &self,
        state: &State,
        measure_memory: impl Fn() -> MemoryUse,
    ) -> bool {
        self.tables.has_pending_work(state, measure_memory)
    }

    pub(crate) fn has_backfills(&self) -> bool {
        !self.backfills.is_empty()
    }

    pub(crate) fn find_oversized_peak(&self) -> Option<u64> {
        (self.backfills.iter()).find_map(|backfill| Some(backfill.oversized_document?.peak_bytes))
    }

    /// Forgets the indexes that need no backfill any more, and adds the new ones.
    fn update_backfills(&mut self, catalog: &Catalog) {
        let indexes = catalog
            .indexes
            .iter()
            .filter(|index| catalog.needs_sweep(index));
        let mut new_ids = BTreeSet::from_iter(indexes.map(|index| index.id));
        self.backfills.retain_mut(|backfill| {
            backfill.index_ids.retain(|id| new_ids.remove(id));
            !backfill.index_ids.is_empty()
        });
        if !new_ids.is_empty() {
            if self.backfills.iter().all(Backfill::is_started) {
                self.backfills.push_front(Backfill::default());
            }
            let unstarted = self
                .backfills
                .iter_mut()
                .find(|backfill| !backfill.is_started());
            unstarted.expect("one was added").index_ids.extend(new_ids);
        }
    }

    /// Returns the index of the first backfill that can take a step.
    fn find_next_backfill(
        &self,
        state: &State,
        catalog: &Catalog,
        memory: MemoryUse,
    ) -> Option<usize> {
        let can_run = |backfill: &Backfill| !backfill.is_blocked(state, catalog, memory);
        let started = self
            .backfills
            .iter()
            .filter(|backfill| backfill.is_started() && can_run(backfill));
        let may_start = started.count() < MAX_STARTED_BACKFILL_COUNT;
        (self.backfills.iter())
            .position(|backfill| (may_start || backfill.is_started()) && can_run(backfill))
            .filter(|_| !memory.is_exhausted())
    }
}

impl Backfill {
    fn is_started(&self) -> bool {
        self.next_table_slot != (0, 0)
            || self.next_address != SlotAddress::default()
            || self.oversized_document.is_some()
    }

    fn is_blocked(&self, state: &State, catalog: &Catalog, memory: MemoryUse) -> bool {
        self.oversized_document.is_some_and(|oversized| {
            let stripe = &state.keyspace.stripes[self.next_address.stripe_index as usize];
            let document = (stripe.get_documents()).get_document(self.next_address.slot_index);
            document
                .is_some_and(|document| identify_document(document, catalog) == oversized.identity)
                && !(memory.has_growth_capacity(oversized.charge.growth_bytes)
                    && memory.has_disk_capacity(oversized.charge)
                    && oversized.peak_bytes <= memory.get_peak_limit())
        })
    }
}

/// Returns whether `document` may have a value for a pending field of `index`, and has not joined it.
fn lacks_added_field(index: &vecgraft_state::catalog::IndexEntry, document: Document) -> bool {
    index.list_pending_fields().any(|field| {
        field.options.schema_version > document.get_schema_version()
            && document.is_member(index.id)
            && (document.may_have_in_payload(&field.identifier)
                || document.find_field(&field.identifier).is_some())
    })
}

fn identify_document(
    document: Document,
    catalog: &Catalog,
) -> (CatalogVersion, CatalogVersion, usize) {
    let byte_count = document.get_bytes().len();
    (catalog.version, document.get_catalog_version(), byte_count)
}

/// Returns whether the payload of `document` may have a field of an index that it is to join.
fn needs_payload_to_conform(document: Document, catalog: &Catalog) -> bool {
    (document.get_catalog_version() < catalog.version
        || document.get_schema_version() < catalog.schema_version)
        && (catalog.list_matching_indexes(document.get_key()))
            .flat_map(|index| &index.definition.fields)
            .any(|field| document.may_have_in_payload(&field.identifier))
}

impl<'a> BatchPlan<'a> {
    pub(crate) fn begin_step(&self, has_clients: bool) -> Step {
        Step {
            weight: if has_clients { BUSY_STEP_DIVISOR } else { 1 },
            first_charge: self.charge,
            scanned_count: 0,
            changed_count: 0,
            inserted_count: 0,
        }
    }

    /// A step takes one document whatever its size, and more only within these bounds.
    pub(crate) fn has_step_bytes(&self, step: &Step) -> bool {
        let charge = self.charge - step.first_charge;
        charge.record_bytes == 0
            || (step.weight * charge.record_bytes < self.limits.rewritten_bytes
                && !exceeds_text_limit(charge)
                && !self.exceeds_peak_share(75))
    }

    pub(crate) fn has_step_capacity(&self, step: &Step) -> bool {
        step.scanned_count < self.limits.scanned_slot_count
            && step.changed_count < self.limits.swept_document_count
            && step.inserted_count < self.max_step_insert_count
    }

    /// Advances `sweep` by one bounded step. The backfills and the passes that free memory come first
    /// in turn, because either can fill every step.
    pub(crate) fn run_sweep_step(&mut self, sweep: &mut Sweep, step: &mut Step) {
        if self.overlay.is_flushed {
            // The passes end at once, for all catalog versions.
            *sweep = Sweep::default();
        }
        let is_backfill_first = sweep.is_backfill_first;
        if is_backfill_first {
            self.backfill_indexes(sweep, step);
        }
        self.delete_dropped_documents(&mut sweep.deletion, step);
        if !self.is_ahead {
            self.empty_dropped_tables(&mut sweep.tables, step);
        }
        if !is_backfill_first {
            self.backfill_indexes(sweep, step);
        }
        self.upgrade_payload(&mut sweep.upgrade_address, step);
        sweep.is_backfill_first = !is_backfill_first;
    }

    fn delete_dropped_documents(&mut self, cursor: &mut Option<Pass>, step: &mut Step) {
        if self.overlay.catalog.deletions.is_empty() {
            *cursor = None;
            return;
        }
        let pass = cursor.get_or_insert_with(|| Pass {
            version: self.overlay.catalog.version,
            next_address: SlotAddress::default(),
        });
        let is_finished =
            self.sweep_slots(&mut pass.next_address, step, |batch, step, document| {
                if !batch.overlay.catalog.is_deleted(document) {
                    return true;
                }
                let has_bytes = batch.has_step_bytes(step);
                if has_bytes {
                    batch.remove_hidden_document(document);
                    step.count_changed_document();
                }
                has_bytes
            });
        if is_finished {
            let deletions = &mut self.edit_catalog().deletions;
            deletions.retain(|deletion| deletion.dropped_version > pass.version);
            *cursor = None;
        }
    }

    /// Deletes a stored document that clients no longer see, unless the batch has replaced it.
    pub(crate) fn remove_hidden_document(&mut self, document: Document<'a>) {
        let entry_index = self.overlay.load_entry(document.get_key());
        self.charge_entry(entry_index);
    }

    fn backfill_indexes(&mut self, sweep: &mut Sweep, step: &mut Step) {
        sweep.update_backfills(&self.overlay.catalog);
        if (sweep.backfills.iter()).any(|backfill| backfill.oversized_document.is_some()) {
            self.measure_used_bytes();
        }
        let (state, catalog) = (self.overlay.state, &*self.overlay.catalog);
        let next_index = sweep.find_next_backfill(state, catalog, self.memory);
        let Some(mut backfill) = next_index.and_then(|index| sweep.backfills.remove(index)) else {
            return;
        };
        if !backfill.is_started() {
            backfill.schema_version = catalog.schema_version;
        }
        // Each index, and whether this step has met a document for it.
        let mut indexes = Vec::from_iter(
            (catalog.indexes.iter())
                .filter(|index| backfill.index_ids.contains(&index.id))
                .map(|index| (index.clone(), false)),
        );
        let mut oversized_document = None;
        let mut visit =
            |batch: &mut Self, step: &mut Step, stored: Document<'a>, may_skip: bool| {
                let (key, version) = (stored.get_key(), stored.get_catalog_version());
                let mut needs_change = false;
                for (index, has_work) in &mut indexes {
                    let is_new = index.id.0 > version && !index.definition.skips_initial_scan;
                    if index.has_prefix_of(key) && (is_new || lacks_added_field(index, stored)) {
                        (needs_change, *has_work) = (true, true);
                    }
                }
                if !needs_change || batch.backfill_document(stored, step, &mut oversized_document) {
                    return true;
                }
                // The pass over the keyspace meets an oversized document again, and waits there. Charging
                // it was slow, so the step ends.
                step.scanned_count = batch.limits.scanned_slot_count;
                may_skip && oversized_document.take().is_some()
            };
        let is_finished =
            self.sweep_dropped_tables(&mut backfill, step, |batch, step, stored| {
                visit(batch, step, stored, true)
            }) && self.sweep_slots(&mut backfill.next_address, step, |batch, step, stored| {
                visit(batch, step, stored, false)
            });
        backfill.oversized_document = oversized_document;
        if is_finished {
            return self
                .edit_catalog()
                .finish_backfills(&backfill.index_ids, backfill.schema_version);
        }
        let list_ids = |has_work| {
            let selected = indexes.iter().filter(|entry| entry.1 == has_work);
            Vec::from_iter(selected.map(|(index, _)| index.id))
        };
        let (busy_ids, idle_ids) = (list_ids(true), list_ids(false));
        if !busy_ids.is_empty()
            && !idle_ids.is_empty()
            && sweep.backfills.len() < MAX_STARTED_BACKFILL_COUNT / 2
        {
            backfill.index_ids = busy_ids;
            sweep.backfills.push_back(Backfill {
                index_ids: idle_ids,
                oversized_document: None,
                ..backfill
            });
        }
        sweep.backfills.push_back(backfill);
    }

    /// Like [`Self::sweep_slots`], for the documents that have a slot in a table without an index.
    fn sweep_dropped_tables(
        &mut self,
        backfill: &mut Backfill,
        step: &mut Step,
        mut visit: impl FnMut(&mut Self, &mut Step, Document<'a>) -> bool,
    ) -> bool {
        let (state, (first_id, first_slot)) = (self.overlay.state, backfill.next_table_slot);
        for table in state.tables.iter().filter(|table| table.id.0 >= first_id) {
            if (self.overlay.catalog.find_table(table.id)).is_none_or(|entry| entry.is_indexed) {
                continue;
            }
            let mut previous_label = None;
            for slot in first_slot * u32::from(table.id.0 == first_id)..table.get_slot_count() {
                self.prefetch_swept_payloads(table, slot, |&document| {
                    needs_payload_to_conform(document, &self.overlay.catalog)
                });
                // A long payload has many adjacent slots, and each visit copies all fields of its document.
                let label = table.get_label(SlotIndex(slot));
                let is_repeated = std::mem::replace(&mut previous_label, label) == label;
                let label = label.filter(|_| !is_repeated);
                if !self.has_step_capacity(step)
                    || (label.and_then(|id| state.keyspace.get_document(id)))
                        .is_some_and(|stored| !visit(self, step, stored))
                {
                    let percent = 100 * u64::from(slot) / u64::from(table.get_slot_count());
                    (backfill.next_table_slot, backfill.table_percent) =
                        ((table.id.0, slot), percent as u8);
                    return false;
                }
                step.count_scanned_slot();
            }
        }
        backfill.next_table_slot = (u32::MAX, 0);
        true
    }

    /// Calls `visit` with one stored document after another, until it returns false for one, at which
    /// the next step starts. It skips tombstones. Returns true at the end of the keyspace.
    pub(crate) fn sweep_slots(
        &mut self,
        next_address: &mut SlotAddress,
        step: &mut Step,
        mut visit: impl FnMut(&mut Self, &mut Step, Document<'a>) -> bool,
    ) -> bool {
        let stripes = &self.overlay.state.keyspace.stripes;
        while !self.overlay.is_flushed
            && let Some(stripe) = stripes.get(next_address.stripe_index as usize)
        {
            let documents = stripe.get_documents();
            for slot_index in next_address.slot_index..documents.get_slot_count() {
                if !self.has_step_capacity(step)
                    || (documents.get_document(slot_index)).is_some_and(|document| {
                        !document.is_tombstone() && !visit(self, step, document)
                    })
                {
                    next_address.slot_index = slot_index;
                    return false;
                }
                step.count_scanned_slot();
            }
            *next_address = SlotAddress {
                stripe_index: next_address.stripe_index + 1,
                slot_index: 0,
            };
        }
        true
    }

    /// Returns false, and changes nothing, if the document must wait for a later step.
    fn backfill_document(
        &mut self,
        stored: Document<'a>,
        step: &mut Step,
        oversized_document: &mut Option<OversizedDocument>,
    ) -> bool {
        let (key, version) = (stored.get_key(), stored.get_catalog_version());
        let inserts_vector = (self.overlay.catalog.list_matching_indexes(key))
            .any(|index| index.id.0 > version && index.find_first_table().is_some());
        if !self.has_step_bytes(step) || self.exceeds_batch_growth() {
            return false;
        }
        let load_bytes = self.overlay.estimate_load_bytes(key) as u64;
        if load_bytes > self.memory.get_peak_limit() || !self.reserve_peak(load_bytes) {
            *oversized_document = Some(OversizedDocument {
                identity: identify_document(stored, &self.overlay.catalog),
                charge: Charge::default(),
                peak_bytes: load_bytes,
            });
            return false;
        }
        let (old_charge, old_peak_bytes) = (self.charge, self.compute_peak_bytes(self.charge));
        let entry_index = self.overlay.load_entry(key);
        let (catalog, tables) = (&self.overlay.catalog, &self.overlay.state.tables);
        let entry = &mut self.overlay.entries[entry_index];
        let was_written = entry.is_written;
        let old_document = entry.current.clone();
        let Some(document) = &mut entry.current else {
            self.charge_entry(entry_index);
            step.count_changed_document();
            return true;
        };
        conform_document(document, catalog, tables, Writer::Sweep);
        self.charge_entry(entry_index);
        if self
            .check_memory(true, entry_index..entry_index + 1)
            .is_ok()
        {
            step.count_changed_document();
            step.inserted_count += step.weight * usize::from(inserts_vector);
            return true;
        }
        *oversized_document = Some(OversizedDocument {
            identity: identify_document(stored, &self.overlay.catalog),
            charge: self.charge - old_charge,
            peak_bytes: (self.compute_peak_bytes(self.charge)).saturating_sub(old_peak_bytes),
        });
        let entry = &mut self.overlay.entries[entry_index];
        (entry.current, entry.is_written) = (old_document, was_written);
        match was_written {
            true => self.charge_entry(entry_index),
            false => self.replace_charge(entry_index, Charge::default()),
        }
        false
    }
}
