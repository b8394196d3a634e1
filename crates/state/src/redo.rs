//! Replays many records in parallel on a store that is not serving and may be a torn copy.
//!
//! Records are grouped into runs that share one catalog, and clear slots only at their start.
//! Within a run only the order of effects on the same key, slot or link matters, so documents are
//! partitioned by stripe and vectors by slot.
//! Labels need no order: all released ones are cleared, then the final documents set theirs.
//! A patch is skipped if the copy has a later version of its document.
//! The node filters get the net effect of the run, partitioned by segment.

use crate::apply::ApplyError;
use crate::document::Document;
use crate::keyspace::{KeyLocation, PREFETCH_GROUP_SIZE, SlotAddress, Stripe, StripeChanges};
use crate::local_graph::GraphMode;
use crate::local_graph::PendingLinks;
use crate::record::{DocumentChange, DocumentPatch, TableChange};
use crate::record_check::{check_effects, check_header, check_slot_counts};
use crate::replay::*;
use crate::slices::TimedSlices;
use crate::store::{State, Store};
use crate::table::Table;
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::atomic::Ordering;
use vecgraft_model::LogIndex;
use vecgraft_vectors::VectorError;

/// A run keeps a copy of each document that it replaces, of which a patch holds only a part. So it
/// ends once its patches yield as many bytes as all entries have, or this many if that is more.
const MIN_RUN_PATCHED_BYTES: usize = 4 << 20;

#[derive(Clone, Copy)]
enum KeyEffect<'a> {
    Change(DocumentChange<'a>),
    Patch(&'a DocumentPatch<'a>),
}

impl<'a> KeyEffect<'a> {
    fn get_key(self) -> &'a [u8] {
        match self {
            Self::Change(change) => change.get_key(),
            Self::Patch(patch) => patch.get_key(),
        }
    }

    /// Returns `None` if a later record has written the key. Verification finds any other cause.
    fn resolve_change(
        self,
        stripe: &Stripe,
        stripe_hash: u32,
        buffer: &'a mut Vec<u8>,
    ) -> Option<DocumentChange<'a>> {
        let patch = match self {
            Self::Change(change) => return Some(change),
            Self::Patch(patch) => patch,
        };
        let (_, stored) = (stripe.get_documents()).find_document(stripe_hash, patch.get_key())?;
        buffer.clear();
        Some(DocumentChange::Store(match stored.compute_digest() {
            digest if digest == patch.old_digest => patch.apply_to(stored, buffer)?,
            // Storing it again sets its labels, which an earlier record may have cleared.
            digest if digest == patch.new_digest => {
                buffer.extend_from_slice(stored.get_bytes());
                Document::from_valid_bytes(buffer)
            }
            _ => return None,
        }))
    }
}

impl Store {
    /// Has the effect of [`Store::apply`] on each entry in order, but compares no digests.
    pub fn redo(&self, entries: &[(LogIndex, Bytes)]) -> Result<(), ApplyError> {
        let _gate = self.apply_gate.write();
        let mut state = self.state.write();
        let entries =
            &entries[entries.partition_point(|(index, _)| *index <= state.cursor.log_index)..];
        let Some(&(last_index, _)) = entries.last() else {
            return Ok(());
        };
        state.undo_log.end_list();
        self.started_index.store(last_index, Ordering::SeqCst);
        let (mut run, mut resume_index) = (Vec::new(), None);
        let entry_bytes: usize = entries.iter().map(|(_, bytes)| bytes.len()).sum();
        let mut patched_bytes = 0;
        for entry in decode_entries(entries, state.cursor.record_hash)? {
            let (log_index, record) = (entry.cursor.log_index, &entry.record);
            let malformed = |reason| ApplyError::Malformed { log_index, reason };
            check_header(record, &state.cursor, &state.catalog).map_err(malformed)?;
            if record.catalog.is_some()
                || record.clears_keyspace
                || (record.table_changes.iter()).any(|change| state.must_begin_run(change))
                || record.epoch_links_digest.is_some()
                || patched_bytes > entry_bytes.max(MIN_RUN_PATCHED_BYTES)
            {
                state.redo_run(&std::mem::take(&mut run))?;
                patched_bytes = 0;
            }
            patched_bytes += record.count_patched_bytes();
            match state.get_graph_mode_for(record) {
                GraphMode::Local if !state.may_be_torn => {
                    resume_index = Some(log_index);
                    break;
                }
                GraphMode::Local => state.graph_mode = GraphMode::Stale,
                graph_mode => state.graph_mode = graph_mode,
            }
            let tables = match &record.catalog {
                Some(catalog) => state.list_tables(catalog, &self.options.vector_storage),
                None => state.tables.clone(),
            };
            check_slot_counts(record, &tables, Table::get_slot_count).map_err(malformed)?;
            state.begin_record(&entry, &tables);
            prepare_slots(record, &tables)?;
            run.push(entry);
        }
        state.redo_run(&run)?;
        let Some(resume_index) = resume_index else {
            state.cursor.log_index = last_index;
            return Ok(());
        };
        drop(state);
        let mut pending_links = PendingLinks::default();
        for (log_index, bytes) in entries.iter().filter(|(index, _)| *index >= resume_index) {
            self.apply_entry(
                *log_index,
                bytes,
                &mut pending_links,
                &mut TimedSlices::default(),
            )?;
            if pending_links.is_full() {
                self.link_pending_nodes(&mut pending_links)?;
            }
        }
        self.link_pending_nodes(&mut pending_links)
    }
}

impl State {
    /// Returns whether `prepare_slots` needs the effects of all earlier records for `change`.
    fn must_begin_run(&self, change: &TableChange) -> bool {
        !change.cleared_slots.is_empty()
            || (!change.inserts.is_empty()
                && (self.find_table(change.table_id))
                    .is_some_and(|table| table.is_awaiting_codes()))
    }

    fn redo_run(&mut self, run: &[Entry]) -> Result<(), ApplyError> {
        if run.is_empty() {
            return Ok(());
        }
        run.par_iter().try_for_each(|Entry { cursor, record }| {
            let log_index = cursor.log_index;
            check_effects(record, &self.catalog, &self.tables, Table::get_slot_count)
                .map(|()| release_labels(record, &self.tables))
                .map_err(|reason| ApplyError::Malformed { log_index, reason })
        })?;
        let (tables, graph_mode) = (self.tables.clone(), self.graph_mode);
        let (table_results, ()) = rayon::join(
            || {
                (tables.par_iter())
                    .map(|table| redo_table(table, run, graph_mode))
                    .collect::<Result<Vec<_>, _>>()
            },
            || self.redo_documents(run),
        );
        if table_results?.contains(&GraphMode::Stale) {
            self.graph_mode = GraphMode::Stale;
        }
        Ok(())
    }

    fn redo_documents<'a>(&mut self, run: &'a [Entry<'a>]) {
        let layout = self.keyspace.layout;
        let partition_by_stripe = |entries: &'a [Entry<'a>]| {
            let mut partitions = vec![Vec::new(); layout.get_stripe_count()];
            let list_effects = |Entry { record, .. }: &'a Entry<'a>| {
                (record.changes.iter().copied().map(KeyEffect::Change))
                    .chain(record.patches.iter().map(KeyEffect::Patch))
            };
            for effect in entries.iter().flat_map(list_effects) {
                let KeyLocation {
                    stripe_index,
                    stripe_hash,
                } = layout.locate_key(effect.get_key());
                partitions[stripe_index as usize].push((stripe_hash, effect));
            }
            partitions
        };
        let group_size = run.len().div_ceil(rayon::current_num_threads());
        let groups: Vec<_> = run
            .par_chunks(group_size)
            .map(partition_by_stripe)
            .collect();
        let redo_stripe = |(stripe_index, stripe): (usize, &mut Stripe)| {
            let (mut net_changes, mut buffer) = (StripeChanges::default(), Vec::new());
            let changes = groups.iter().map(|partitions| &partitions[stripe_index]);
            for group in changes.flat_map(|changes| changes.chunks(PREFETCH_GROUP_SIZE)) {
                prefetch_changes(stripe, group);
                for &(stripe_hash, effect) in group {
                    let Some(change) = effect.resolve_change(stripe, stripe_hash, &mut buffer)
                    else {
                        continue;
                    };
                    stripe.write_document(
                        &self.catalog,
                        stripe_hash,
                        change.get_key(),
                        change.get_document(),
                        |slot_index, old_document| {
                            net_changes.record_write(slot_index, old_document)
                        },
                    );
                }
            }
            net_changes.finish_writes(stripe, |slot_index, document| {
                let document_id = layout.get_document_id(SlotAddress {
                    stripe_index: stripe_index as u32,
                    slot_index,
                });
                set_labels(&self.tables, document, document_id);
            });
            net_changes
        };
        let keyspace = &mut self.keyspace;
        let stripes = keyspace.stripes.par_iter_mut().enumerate();
        let net_changes: Vec<_> = stripes.with_max_len(1).map(redo_stripe).collect();
        (keyspace.node_filters).apply_changes(&keyspace.stripes, &net_changes);
    }
}

fn prefetch_changes(stripe: &Stripe, changes: &[(u32, KeyEffect)]) {
    let documents = stripe.get_documents();
    let hashes = changes.iter().map(|(stripe_hash, _)| *stripe_hash);
    crate::keyspace::prefetch_lookups(hashes.map(|stripe_hash| (documents, stripe_hash)));
}

/// Writes the vectors and link edits of one table. Returns the graph mode afterwards.
fn redo_table(
    table: &Table,
    run: &[Entry],
    graph_mode: GraphMode,
) -> Result<GraphMode, VectorError> {
    let graph = table
        .graph
        .load_full()
        .filter(|_| graph_mode == GraphMode::Shared);
    // A version 1 delta reads stored vectors to recode them, so the vectors come first. Until then
    // a vector file can be newer than the slots' checksums, which a read would report as damage.
    write_inserts(run, table.id, |inserts| {
        (inserts.iter())
            .try_for_each(|&(node_id, vector)| table.vectors.write_vector(node_id, vector))
    })?;
    let Some(graph) = graph else {
        return Ok(graph_mode);
    };
    if let Err(error) = edit_graph(run, table, &graph) {
        tracing::warn!(table_id = table.id.0, %error, "link edits cannot be redone");
        return Ok(GraphMode::Stale);
    }
    write_inserts(run, table.id, |inserts| {
        (inserts.iter()).for_each(|&(node_id, vector)| graph.set_codes(node_id, vector));
        Ok(())
    })?;
    Ok(graph_mode)
}
