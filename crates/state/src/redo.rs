//! Replays many records in parallel on a store that is not serving and may be a torn copy.
//!
//! Records are grouped into runs that share one catalog, and clear slots only at their start.
//! A run is written like one of `apply`, but several records in one slice, which may reuse a slot.
//! An absent vector stays absent; the second stage of the sync fetches the new one.
//! Labels need no order: all released ones are cleared, then the final documents set theirs.

use crate::apply::ApplyError;
use crate::keyspace::FilterId;
use crate::local_graph::GraphMode;
use crate::local_graph::PendingLinks;
use crate::publish_lock::StateAccess;
use crate::record_check::{check_effects, check_header, check_slot_counts};
use crate::replay::*;
use crate::slices::SliceWriter;
use crate::store::{State, Store};
use crate::table::Table;
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::atomic::Ordering;
use vecgraft_filter::DefaultHoldPolicy;
use vecgraft_model::LogIndex;
use vecgraft_vectors::VectorError;

/// A run keeps a copy of each document that it replaces, of which a patch holds only a part. So it
/// ends once its patches yield as many bytes as all entries have, or this many if that is more.
const MIN_RUN_PATCHED_BYTES: usize = 4 << 20;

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
        let (mut patched_bytes, mut change_count, mut max_change_count) = (0, 0, 0);
        for mut entry in decode_entries(entries, state.cursor.record_hash)? {
            let (log_index, record) = (entry.cursor.log_index, &mut entry.record);
            let malformed = |reason| ApplyError::Malformed { log_index, reason };
            record.resolve_catalog(&state.catalog).map_err(malformed)?;
            let record = &entry.record;
            check_header(record, &state.cursor, &state.catalog).map_err(malformed)?;
            let added_count = record.changes.len() + record.patches.len();
            if state.must_begin_run(record)
                || change_count + added_count > max_change_count
                || patched_bytes > entry_bytes.max(MIN_RUN_PATCHED_BYTES)
            {
                state.redo_run(&std::mem::take(&mut run))?;
                (patched_bytes, change_count) = (0, 0);
            }
            change_count += added_count;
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
            if run.is_empty() {
                max_change_count = state.get_max_slice_length();
            }
            run.push(entry);
        }
        state.redo_run(&run)?;
        let Some(resume_index) = resume_index else {
            state.cursor.log_index = last_index;
            return Ok(());
        };
        drop(state);
        let mut pending_links = PendingLinks::default();
        let entries = &entries[entries.partition_point(|(index, _)| *index < resume_index)..];
        self.apply_entries(entries, &mut pending_links, &DefaultHoldPolicy, &mut |_| {})?;
        self.link_pending_nodes(&mut pending_links)
    }
}

impl State {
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
        let (table_results, inserted_rows) = rayon::join(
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
        self.list_sketched_tables().update_sketches(&inserted_rows);
        Ok(())
    }

    /// Returns the rows of node filters that have got a document.
    fn redo_documents(&mut self, run: &[Entry]) -> Vec<(FilterId, u32)> {
        let changes = self.keyspace.find_net_changes(run, true).changes;
        let (tables, fits_slice) = (
            self.tables.clone(),
            changes.len() <= self.get_max_slice_length(),
        );
        let mut writer = SliceWriter::new(
            StateAccess::Exclusive(self),
            &tables,
            true,
            &DefaultHoldPolicy,
        );
        match fits_slice || run.len() > 1 {
            true => writer.write_slice(&changes, || {}),
            false => writer.write_slices(&changes, || {}),
        }
        let (emptied_filters, inserted_rows) = (writer.emptied_filters, writer.inserted_rows);
        self.keyspace.remove_empty_filters(&emptied_filters);
        inserted_rows
    }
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
        (inserts.iter()).try_for_each(|&(node_slot, vector)| {
            table.vectors.write_unless_absent(node_slot, vector)
        })
    })?;
    let Some(graph) = graph else {
        return Ok(graph_mode);
    };
    if let Err(error) = edit_graph(run, table, &graph) {
        tracing::warn!(table_id = table.id.0, %error, "link edits cannot be redone");
        return Ok(GraphMode::Stale);
    }
    write_inserts(run, table.id, |inserts| {
        (inserts.iter()).for_each(|&(node_slot, vector)| graph.set_codes(node_slot, vector));
        Ok(())
    })?;
    Ok(graph_mode)
}
