//! Makes a record visible at once, although it is written in many short holds of the publish lock.
//!
//! Until the last hold, a read pins the position before the record. To that read the record is like
//! any that arrives while it runs: the undo log has the documents that it has replaced so far.
//!
//! Invariant: a document is in the undo log before a filter index or a graph changes for it.

use crate::document::Document;
use crate::keyspace::*;
use crate::local_graph::GraphMode;
use crate::record::{DocumentChange, Record};
use crate::replay::{Entry, set_labels};
use crate::store::{State, Store};
use crate::table::{Table, find_table};
use crate::undo_log::OldDocuments;
use parking_lot::RwLockWriteGuard;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A read takes the lock about five times, and waits for half a hold if it meets one. With holds of
/// this length and the prefetching between them, it hardly notices a record.
const MIN_HOLD_DURATION: Duration = Duration::from_micros(25);
/// Leaves time for the edit that is running at the deadline, within 1 ms.
const MAX_HOLD_DURATION: Duration = Duration::from_micros(600);
/// A hold lasts this multiple of the wait for the last one, so that slow readers cannot reduce
/// `apply` to waiting.
const HOLD_PER_WAIT: u32 = 2;
/// What one hold can do in a microsecond, on cached data: filter edits, and bytes of documents.
const EDITS_PER_MICROSECOND: usize = 8;
const BYTES_PER_MICROSECOND: usize = 2048;
/// What the work on a document counts in addition to its bytes.
const DOCUMENT_OVERHEAD_BYTES: usize = 1024;
/// The graph edits of fewer changes, about 40 µs of work, end before another thread is awake.
const MIN_CONCURRENT_CHANGE_COUNT: usize = 16;
/// Filter edits are prepared after this many bytes, which bounds them and the copies of documents.
const MAX_PART_BYTES: usize = 16 << 20;

/// The documents that one hold has written.
struct Step<'a> {
    old_documents: Arc<OldDocuments>,
    new_documents: Vec<(SlotAddress, Option<Document<'a>>)>,
}

pub(crate) struct Publication<'a> {
    store: &'a Store,
    _gate: RwLockWriteGuard<'a, ()>,
    graph_mode: GraphMode,
    unlinked_ids: Vec<DocumentId>,
    hold_duration: Duration,
}

impl<'a> Publication<'a> {
    /// Applies the flush and the catalog of `record`. `tables` are those of that catalog.
    pub fn begin(
        store: &'a Store,
        record: &Record,
        tables: &[Arc<Table>],
        graph_mode: GraphMode,
    ) -> Self {
        let expired_counts = store.state.read().count_expired(record);
        let mut publication = Self {
            store,
            _gate: store.publication_gate.write(),
            graph_mode,
            unlinked_ids: Vec::new(),
            hold_duration: MIN_HOLD_DURATION,
        };
        let mut state = publication.lock_state();
        let version = state.undo_log.get_newest_version().clone();
        state.published = Some((state.catalog.clone(), version.clone()));
        state.begin_record(record, tables, expired_counts);
        drop(state);
        publication.unlinked_ids = version.list_unlinked_ids().to_vec();
        publication
    }

    /// Writes documents, labels and filter indexes. `edit_graphs` runs beside the last filter edits.
    pub fn write_changes(
        &mut self,
        mut changes: &[DocumentChange],
        mut locations: &[KeyLocation],
        edit_graphs: impl FnOnce() + Send,
    ) {
        loop {
            let (mut steps, mut part_bytes) = (Vec::new(), 0);
            while !changes.is_empty() && part_bytes < MAX_PART_BYTES {
                steps.push(self.write_step(&mut changes, &mut locations, &mut part_bytes));
            }
            let replacements = Vec::from_iter(steps.iter().flat_map(Step::list_replacements));
            let mut update_filters = || self.update_filters(&replacements);
            if !changes.is_empty() {
                update_filters();
            } else if replacements.len() < MIN_CONCURRENT_CHANGE_COUNT {
                update_filters();
                return edit_graphs();
            } else {
                return rayon::in_place_scope(|scope| {
                    scope.spawn(|_| edit_graphs());
                    update_filters();
                });
            }
        }
    }

    /// Lets reads pin the position of `entry`.
    pub fn finish(mut self, entry: &Entry) {
        let mut state = self.lock_state();
        (state.undo_log).finish_record(&entry.record.table_changes, self.unlinked_ids);
        state.advance_cursor(entry);
        state.graph_mode = self.graph_mode;
        let published = state.published.take();
        // The old documents are freed without the lock.
        drop((state, published));
    }

    fn lock_state(&mut self) -> RwLockWriteGuard<'a, State> {
        let start_time = Instant::now();
        let state = self.store.state.write_after_readers();
        self.hold_duration = (HOLD_PER_WAIT * start_time.elapsed())
            .max(self.hold_duration / 2)
            .clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION);
        state
    }

    /// Removes and writes as many of the first `changes` as one hold allows, and adds their cost to
    /// `part_bytes`. Copying the old documents, without the exclusive lock, also caches them.
    fn write_step<'r>(
        &mut self,
        changes: &mut &[DocumentChange<'r>],
        locations: &mut &[KeyLocation],
        part_bytes: &mut usize,
    ) -> Step<'r> {
        let max_bytes = self.hold_duration.as_micros() as usize * BYTES_PER_MICROSECOND;
        let (mut old_documents, mut writes) = (OldDocuments::default(), Vec::new());
        let (state, mut change_count, mut byte_count) = (self.store.state.read(), 0, 0);
        while change_count < changes.len() && byte_count < max_bytes {
            if change_count % PREFETCH_GROUP_SIZE == 0 {
                let group = locations[change_count..].iter().take(PREFETCH_GROUP_SIZE);
                state.keyspace.prefetch_lookups(group.copied());
            }
            let (change, location) = (changes[change_count], locations[change_count]);
            let stripe = &state.keyspace.stripes[location.stripe_index as usize];
            let (slot_index, old_document) = (stripe.get_documents())
                .find_document(location.stripe_hash, change.get_key())
                .unzip();
            let documents = [old_document, change.get_document()];
            if documents != [None, None] {
                stripe.prefetch_write(slot_index, change.get_document());
                state.prefetch_labels(old_document);
                old_documents.push_document(old_document);
                writes.push((change, location));
            }
            let lengths = documents.iter().flatten().map(|own| own.get_bytes().len());
            byte_count += DOCUMENT_OVERHEAD_BYTES + lengths.sum::<usize>();
            change_count += 1;
        }
        drop(state);
        (*changes, *locations) = (&changes[change_count..], &locations[change_count..]);
        *part_bytes += byte_count;

        let old_documents = Arc::new(old_documents);
        let mut state = self.lock_state();
        let new_documents = Vec::from_iter((writes.into_iter()).map(|(change, location)| {
            (
                state.write_document(change, location),
                change.get_document(),
            )
        }));
        let layout = state.keyspace.layout;
        let ids = (new_documents.iter()).map(|&(address, _)| layout.get_document_id(address));
        (state.undo_log).push_step(ids.clone().collect(), old_documents.clone());
        drop(state);
        if self.graph_mode == GraphMode::Local {
            self.unlinked_ids.extend(ids);
        }
        Step {
            old_documents,
            new_documents,
        }
    }

    fn update_filters(&mut self, replacements: &[Replacement]) {
        let state = self.store.state.read();
        let catalog = state.catalog.clone();
        let mut edits = state.keyspace.prepare_filter_edits(&catalog, replacements);
        drop(state);
        while !edits.is_finished() {
            let cached_row_count = (!edits.is_parallel()).then(|| {
                let row_count = self.hold_duration.as_micros() as usize * EDITS_PER_MICROSECOND;
                (self.store.state.read().keyspace)
                    .prefetch_filter_edits(&catalog, &edits, row_count);
                row_count
            });
            let mut state = self.lock_state();
            let limits = EditLimits {
                cached_row_count,
                deadline: Some(Instant::now() + MAX_HOLD_DURATION),
            };
            (state.keyspace).apply_filter_edits(&catalog, &mut edits, limits);
        }
    }
}

impl Step<'_> {
    fn list_replacements(&self) -> impl Iterator<Item = Replacement<'_>> {
        (self.new_documents.iter().enumerate()).map(|(index, &(address, new_document))| {
            Replacement {
                address,
                old_document: self.old_documents.get_document(index),
                new_document,
            }
        })
    }
}

impl State {
    fn prefetch_labels(&self, document: Option<Document>) {
        for reference in document
            .into_iter()
            .flat_map(Document::get_vector_references)
        {
            (self.find_table(reference.table_id))
                .inspect(|table| table.prefetch_label(reference.node_id));
        }
    }

    /// Writes one document and its labels. A key that `change` deletes must exist.
    #[inline]
    fn write_document(&mut self, change: DocumentChange, location: KeyLocation) -> SlotAddress {
        let (layout, stripe_index) = (self.keyspace.layout, location.stripe_index);
        let get_address = |slot_index| SlotAddress {
            stripe_index,
            slot_index,
        };
        let move_labels = |slot_index, old_document: Option<Document>| {
            let document_id = layout.get_document_id(get_address(slot_index));
            for reference in (old_document.into_iter()).flat_map(Document::get_vector_references) {
                let is_kept = |document: Document| {
                    document.find_node_id(reference.table_id) == Some(reference.node_id)
                };
                // A traversal reads labels without the lock, so a kept one is never cleared.
                if !change.get_document().is_some_and(is_kept)
                    && let Some(table) = find_table(&self.tables, reference.table_id)
                    && table.get_label(reference.node_id) == Some(document_id)
                {
                    table.set_label(reference.node_id, None);
                }
            }
            if let Some(document) = change.get_document() {
                set_labels(&self.tables, document, document_id);
            }
        };
        let slot_index = self.keyspace.stripes[stripe_index as usize].write_document(
            &self.catalog,
            location.stripe_hash,
            change.get_key(),
            change.get_document(),
            move_labels,
        );
        get_address(slot_index.expect("a deleted key must exist"))
    }
}
