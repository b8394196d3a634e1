//! The background passes that make stored documents conform to the catalog.
//!
//! Tasks that begin together share a pass over all slots, until some of them prove to have much more
//! work than the others. Passes take turns, so a small task never waits for the end of a large one.
//!
//! Whether a document needs work follows from the document and the catalog alone, so the cursors are
//! not replicated: a new primary starts again and skips what is done.

use crate::conform::{Writer, conform_document};
use crate::sweep_tasks::{Task, list_pending_tasks, visit_tasks};
use crate::{BatchPlan, MemoryUse};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use vecgraft_state::catalog::{Catalog, TableEntry};
use vecgraft_state::keyspace::SlotAddress;
use vecgraft_state::store::State;

/// A step is this many times shorter when clients wait for its batch.
const BUSY_STEP_DIVISOR: usize = 4;

/// A task is separated from one that rewrites more than this many times as many documents.
const MAX_WORK_RATIO: usize = 4;

#[derive(Clone)]
struct Pass {
    tasks: BTreeSet<Task>,
    next_address: SlotAddress,
}

/// The running passes, in the order of their next steps.
#[derive(Clone, Default)]
pub struct Sweep(VecDeque<Pass>);

impl Sweep {
    /// Returns the progress of the pass that has the least.
    pub fn get_percent(&self, state: &State) -> u8 {
        let stripe_indexes = self.0.iter().map(|pass| pass.next_address.stripe_index);
        (100 * stripe_indexes.min().unwrap_or(0) as usize / state.keyspace.stripes.len()) as u8
    }

    /// Removes the tasks that are not in `pending_tasks`, and starts a pass for the new ones.
    fn update_passes(&mut self, mut pending_tasks: BTreeSet<Task>) {
        self.0.retain_mut(|pass| {
            pass.tasks.retain(|task| pending_tasks.remove(task));
            !pass.tasks.is_empty()
        });
        let is_unstarted = |pass: &&mut Pass| pass.next_address == SlotAddress::default();
        match self.0.iter_mut().find(is_unstarted) {
            Some(pass) => pass.tasks.append(&mut pending_tasks),
            None if pending_tasks.is_empty() => {}
            None => self.0.push_back(Pass {
                tasks: pending_tasks,
                next_address: SlotAddress::default(),
            }),
        }
    }

    /// Queues `pass` after a step that rewrote `work_counts` documents for its tasks.
    fn continue_pass(&mut self, mut pass: Pass, work_counts: &BTreeMap<Task, usize>) {
        let max_count = work_counts.values().copied().max().unwrap_or(0);
        let is_small =
            |task: &Task| work_counts.get(task).unwrap_or(&0) * MAX_WORK_RATIO < max_count;
        let small_pass = Pass {
            tasks: pass.tasks.extract_if(.., is_small).collect(),
            ..pass
        };
        (self.0).extend(
            [small_pass, pass]
                .into_iter()
                .filter(|pass| !pass.tasks.is_empty()),
        );
    }
}

pub fn has_pending_work(state: &State, measure_memory: impl FnOnce() -> MemoryUse) -> bool {
    let catalog = &state.catalog;
    catalog.tables.iter().any(|table| is_unused(state, table))
        || (!list_pending_tasks(state, catalog).is_empty() && !is_paused(catalog, measure_memory()))
}

/// A backfill adds memory, so it waits at the limit. Deletions free memory and go on.
fn is_paused(catalog: &Catalog, memory: MemoryUse) -> bool {
    memory.is_exhausted() && catalog.deletions.is_empty()
}

fn is_unused(state: &State, table: &TableEntry) -> bool {
    !table.is_indexed && state.keyspace.count_references(table.id) == 0
}

impl<'a> BatchPlan<'a> {
    /// Advances `sweep` by one bounded step.
    pub(crate) fn run_sweep_step(&mut self, sweep: &mut Sweep, has_clients: bool) {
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
        let pending_tasks = list_pending_tasks(state, catalog);
        if self.overlay.is_flushed {
            sweep.0.clear();
            return self.finish_tasks(pending_tasks);
        }
        sweep.update_passes(pending_tasks);
        if !is_paused(catalog, self.memory)
            && let Some(mut pass) = sweep.0.pop_front()
        {
            let mut work_counts = BTreeMap::new();
            match self.sweep_slots(&mut pass, &mut work_counts, has_clients) {
                true => self.finish_tasks(pass.tasks),
                false => sweep.continue_pass(pass, &work_counts),
            }
        }
    }

    fn finish_tasks(&mut self, tasks: BTreeSet<Task>) {
        for task in tasks {
            if let Task::Backfill(version) | Task::Cleanup(version) = task {
                self.edit_catalog().mark_swept(version);
            }
        }
    }

    /// Returns true at the end of the keyspace.
    fn sweep_slots(
        &mut self,
        pass: &mut Pass,
        work_counts: &mut BTreeMap<Task, usize>,
        has_clients: bool,
    ) -> bool {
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
                let Some(document) = documents.get_document(slot_index) else {
                    continue;
                };
                let mut needs_change = false;
                visit_tasks(&pass.tasks, document, &self.overlay.catalog, |task| {
                    *work_counts.entry(task).or_default() += 1;
                    needs_change = true;
                });
                if needs_change {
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
    fn rewrite_document(&mut self, key: &'a [u8], pass: &Pass) -> (usize, bool) {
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
            let is_evacuated = |table_id| pass.tasks.contains(&Task::Evacuation(table_id));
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
        document.recount_sizes();
        let inserts_vector = (catalog.list_matching_indexes(key))
            .any(|index| index.id.0 > old_version && index.table_ids.iter().any(Option::is_some));
        (self.update_estimate(entry_index), inserts_vector)
    }
}
