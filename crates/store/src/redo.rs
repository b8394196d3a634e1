//! Replays many records in parallel on a store that is not serving and may be a torn copy.
//!
//! Records are grouped into runs that share one catalog, and clear slots only at their start. Within a run only the order of effects on
//! the same key, slot or link matters, so documents are partitioned by stripe and vectors by slot.
//! Labels need no order: all released ones are cleared, then the final documents set theirs.
//! The node filters get the net effect of the run, partitioned by segment.

use crate::apply::{ApplyError, get_checked_table, set_labels};
use crate::keyspace::{KeyLocation, PREFETCH_GROUP_SIZE, SlotAddress, Stripe, StripeChanges};
use crate::local_links::PendingLinks;
use crate::record::{DocumentChange, Record, compute_record_hash};
use crate::record_check::{check_effects, check_header, check_slot_counts};
use crate::store::{GraphMode, State, Store};
use crate::table::Table;
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::atomic::Ordering;
use vecgraft_model::LogIndex;
use vecgraft_vectors::VectorError;

const VECTOR_PARTITION_COUNT: usize = 64;
/// Adjacent slots stay in one partition, so that threads do not share cache lines.
const VECTOR_PARTITION_SLOT_COUNT: usize = 64;

struct Entry<'a> {
    log_index: LogIndex,
    record_hash: u64,
    record: Record<'a>,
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
        let decoded_entries = (entries.par_iter())
            .filter(|(_, bytes)| !bytes.is_empty())
            .map(|(log_index, bytes)| decode_entry(*log_index, bytes))
            .collect::<Result<Vec<_>, _>>()?;
        let mut run = Vec::new();
        let mut resume_index = None;
        for entry in decoded_entries {
            let (log_index, record) = (entry.log_index, &entry.record);
            if record.parent_hash != state.cursor.record_hash {
                continue;
            }
            let malformed = |reason| ApplyError::Malformed { log_index, reason };
            check_header(record, &state.cursor, &state.catalog).map_err(malformed)?;
            if record.catalog.is_some()
                || record.clears_keyspace
                || (record.table_changes.iter()).any(|change| !change.cleared_slots.is_empty())
                || record.epoch_links_digest.is_some()
            {
                state.redo_run(&std::mem::take(&mut run))?;
            }
            match state.get_graph_mode_for(record) {
                GraphMode::Local if !state.may_be_torn => {
                    resume_index = Some(log_index);
                    break;
                }
                GraphMode::Local => state.graph_mode = GraphMode::Stale,
                graph_mode => state.graph_mode = graph_mode,
            }
            if record.catalog.is_some() || record.clears_keyspace {
                let catalog = record.catalog.as_ref().unwrap_or(&state.catalog);
                let tables = state.list_tables(catalog, &self.options.vector_storage);
                state.begin_record(record, tables);
            }
            check_slot_counts(record, &state.tables).map_err(malformed)?;
            for change in &record.table_changes {
                let table = get_checked_table(&state.tables, change);
                table.reserve_slots(change.slot_count);
                table.clear_slots(&change.cleared_slots)?;
            }
            state.cursor = record.get_cursor(log_index, entry.record_hash);
            state.sweep_percent = record.sweep_percent;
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
            self.apply_entry(*log_index, bytes, &mut pending_links)?;
            if pending_links.is_full() {
                self.link_pending_nodes(&mut pending_links)?;
            }
        }
        self.link_pending_nodes(&mut pending_links)
    }
}

fn decode_entry(log_index: LogIndex, bytes: &[u8]) -> Result<Entry<'_>, ApplyError> {
    Ok(Entry {
        log_index,
        record_hash: compute_record_hash(bytes),
        record: Record::decode_record(bytes)
            .map_err(|reason| ApplyError::Malformed { log_index, reason })?,
    })
}

impl State {
    fn redo_run(&mut self, run: &[Entry]) -> Result<(), ApplyError> {
        if run.is_empty() {
            return Ok(());
        }
        run.par_iter().try_for_each(
            |&Entry {
                 log_index,
                 ref record,
                 ..
             }| {
                check_effects(record, &self.catalog, &self.tables)
                    .map_err(|reason| ApplyError::Malformed { log_index, reason })?;
                for change in &record.table_changes {
                    let table = get_checked_table(&self.tables, change);
                    (change.releases.iter()).for_each(|node_id| table.set_label(*node_id, None));
                }
                Ok::<_, ApplyError>(())
            },
        )?;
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

    fn redo_documents(&mut self, run: &[Entry]) {
        let layout = self.keyspace.layout;
        let partitions = Partitions::new(run, layout.get_stripe_count(), |record, partitions| {
            for &change in &record.changes {
                let KeyLocation {
                    stripe_index,
                    stripe_hash,
                } = layout.locate_key(change.get_key());
                partitions[stripe_index as usize].push((stripe_hash, change));
            }
        });
        let redo_stripe = |(stripe_index, stripe): (usize, &mut Stripe)| {
            let mut net_changes = StripeChanges::default();
            let changes = partitions.list_slices(stripe_index);
            for group in changes.flat_map(|changes| changes.chunks(PREFETCH_GROUP_SIZE)) {
                prefetch_changes(stripe, group);
                for &(stripe_hash, change) in group {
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

fn prefetch_changes(stripe: &Stripe, changes: &[(u32, DocumentChange)]) {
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
    let partitions = Partitions::new(run, VECTOR_PARTITION_COUNT, |record, partitions| {
        let changes = record
            .table_changes
            .iter()
            .filter(|change| change.table_id == table.id);
        for &insert in changes.flat_map(|change| &change.inserts) {
            let group_index = insert.0.to_index() / VECTOR_PARTITION_SLOT_COUNT;
            partitions[group_index % VECTOR_PARTITION_COUNT].push(insert);
        }
    });
    (0..VECTOR_PARTITION_COUNT)
        .into_par_iter()
        .try_for_each(|partition_index| {
            (partitions.list_slices(partition_index))
                .try_for_each(|inserts| table.write_vectors(graph.as_deref(), inserts))
        })?;
    let deltas: Vec<_> = (run.iter().flat_map(|entry| &entry.record.table_changes))
        .filter(|change| change.table_id == table.id && !change.graph_delta.is_empty())
        .map(|change| change.graph_delta)
        .collect();
    if let Some(graph) = graph.filter(|_| !deltas.is_empty())
        && let Err(error) = graph.redo(&deltas, table)
    {
        tracing::warn!(table_id = table.id.0, %error, "link edits cannot be redone");
        return Ok(GraphMode::Stale);
    }
    Ok(graph_mode)
}

/// The effects of a run, split in parallel into partitions that each keep the stream's order.
struct Partitions<Effect> {
    /// Indexed by group of consecutive records, then by partition.
    groups: Vec<Vec<Vec<Effect>>>,
}

impl<Effect: Send> Partitions<Effect> {
    fn new<'a>(
        run: &[Entry<'a>],
        partition_count: usize,
        distribute_effects: impl Fn(&Record<'a>, &mut [Vec<Effect>]) + Sync,
    ) -> Self {
        let distribute_group = |group: &[Entry<'a>]| {
            let mut partitions = Vec::new();
            partitions.resize_with(partition_count, Vec::new);
            (group.iter()).for_each(|entry| distribute_effects(&entry.record, &mut partitions));
            partitions
        };
        let group_size = run.len().div_ceil(rayon::current_num_threads());
        Self {
            groups: run.par_chunks(group_size).map(distribute_group).collect(),
        }
    }

    fn list_slices(&self, partition_index: usize) -> impl Iterator<Item = &[Effect]> {
        self.groups
            .iter()
            .map(move |partitions| &partitions[partition_index][..])
    }
}
