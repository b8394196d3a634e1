//! Applies committed records to a store that may be serving, one [run] at a time.
//!
//! The order of the steps keeps every concurrent read exact:
//! 1. Check the records, and the digest of their net changes. A malformed run changes nothing.
//! 2. In any order, while reads pin the preceding position:
//!    - Write vectors and codes to slots that no visible document refers to, check their digest,
//!      and change the shared graphs.
//!    - Write the documents, their labels and their filter rows (`slices`).
//! 3. Update the sketches. Under the publish lock, change the catalog, the cursor and the graph versions.
//! 4. Change the graphs that this node plans itself. Until then searches find the new documents in
//!    the undo log.
//!
//! Step 2 first copies what a running read may still need.

mod run;

use crate::document::VectorReference;
use crate::local_graph::{GraphMode, PendingLinks};
use crate::publish_lock::StateAccess;
use crate::record::Record;
use crate::record_check::compare_digest;
use crate::replay::*;
use crate::slices::SliceWriter;
use crate::store::{State, Store};
use crate::table::Table;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use vecgraft_filter::{DefaultHoldPolicy, HoldPolicy};
use vecgraft_graph::{GraphError, HistoryBytes};
use vecgraft_model::LogIndex;
use vecgraft_vectors::VectorError;

/// A run of fewer changes takes at most about 5 ms on one thread. Waking the others would take more CPU time
/// from the searches than it saves.
const MIN_PARALLEL_CHANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ApplyOutcome {
    Applied,
    /// The entry is empty, was applied before, or was planned on a state that another record has
    /// replaced. At most `log_index` advanced.
    Skipped,
}

#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    /// `apply` changed nothing. After `redo`, discard the store.
    #[error("record {log_index} is malformed: {reason}")]
    Malformed { log_index: LogIndex, reason: String },
    /// Documents or vectors would differ from the stream's. Nothing was published. Discard the store.
    #[error("{section} digest after record {log_index} is {actual:#x}: expected {expected:#x}")]
    DataDiverged {
        log_index: LogIndex,
        section: &'static str,
        expected: u64,
        actual: u64,
    },
    /// The record was applied, but a graph is wrong. Call `rebuild_graphs` before serving again.
    #[error("graph diverged at record {log_index}: {source}")]
    GraphDiverged {
        log_index: LogIndex,
        source: GraphError,
    },
    /// Discard the store.
    #[error(transparent)]
    Storage(#[from] VectorError),
}

impl Store {
    /// Applies the committed log entry `log_index`. An empty `record` only advances the cursor.
    pub fn apply(&self, log_index: LogIndex, record: &[u8]) -> Result<ApplyOutcome, ApplyError> {
        self.apply_with(&[(log_index, record)], &DefaultHoldPolicy)
    }

    /// Applies all `entries`. The outcome is `Applied` if it is so for any.
    pub fn apply_with(
        &self,
        entries: &[(LogIndex, &[u8])],
        policy: &dyn HoldPolicy,
    ) -> Result<ApplyOutcome, ApplyError> {
        let _gate = self.apply_gate.write();
        let mut pending_links = PendingLinks::default();
        let outcome = self.apply_entries(entries, &mut pending_links, policy, &mut |_| {})?;
        self.link_pending_nodes(&mut pending_links)?;
        Ok(outcome)
    }

    /// Applies `entries`. A store that plans its own links applies only as many as it links together.
    /// `report_skipped` receives each entry that has a record and is skipped.
    pub fn apply_group<'a>(
        &self,
        entries: &mut impl Iterator<Item = (LogIndex, &'a [u8])>,
        mut report_skipped: impl FnMut(LogIndex),
    ) -> Result<(), ApplyError> {
        let _gate = self.apply_gate.write();
        let links = &mut PendingLinks::default();
        while let Some(entry) = entries.next() {
            let mut group = vec![entry];
            if self.holds_shared_graph() {
                group.extend(entries.by_ref());
            }
            self.apply_entries(&group, links, &DefaultHoldPolicy, &mut report_skipped)?;
            if links.is_empty() {
                break;
            }
        }
        self.link_pending_nodes(links)
    }

    /// The caller holds the apply gate exclusively until it has called `link_pending_nodes`.
    pub(crate) fn apply_entries<Bytes: AsRef<[u8]> + Sync>(
        &self,
        entries: &[(LogIndex, Bytes)],
        pending_links: &mut PendingLinks,
        policy: &dyn HoldPolicy,
        report_skipped: &mut dyn FnMut(LogIndex),
    ) -> Result<ApplyOutcome, ApplyError> {
        let mut cursor = self.get_cursor();
        let old_count = entries.partition_point(|(log_index, _)| *log_index <= cursor.log_index);
        let mut decoded = decode_entries(&entries[old_count..], cursor.record_hash)?;
        let mut decoded_indexes = (decoded.iter().map(|entry| entry.cursor.log_index)).peekable();
        for (log_index, bytes) in entries {
            if decoded_indexes.next_if_eq(log_index).is_none() && !bytes.as_ref().is_empty() {
                report_skipped(*log_index);
            }
        }
        let mut remainder = &mut decoded[..];
        while let [first, ..] = remainder {
            let log_index = first.cursor.log_index;
            (first.record.resolve_catalog(&self.state.read().catalog))
                .map_err(|reason| ApplyError::Malformed { log_index, reason })?;
            let begins_leadership = (first.record.find_lineage())
                .is_some_and(|lineage| *lineage != self.state.read().catalog.lineage);
            let _gate = begins_leadership.then(|| self.leadership_gate.lock());
            if first.record.epoch_links_digest.is_some() {
                // The record's graph mode depends on the digest of the complete graphs.
                self.link_pending_nodes(pending_links)?;
            }
            let run_length = self.state.read().count_run_entries(remainder);
            let (run, later_entries) = remainder.split_at_mut(run_length);
            self.apply_run(run, pending_links, policy)?;
            (run[0].record.catalog, remainder) = (None, later_entries);
            cursor = run[run.len() - 1].cursor;
            if pending_links.is_full() {
                self.link_pending_nodes(pending_links)?;
            }
        }
        if let Some(&(log_index, _)) = entries.last().filter(|last| last.0 > cursor.log_index) {
            self.started_index.store(log_index, Ordering::SeqCst);
            self.state.write().cursor.log_index = log_index;
        }
        Ok(match decoded.is_empty() {
            true => ApplyOutcome::Skipped,
            false => ApplyOutcome::Applied,
        })
    }

    fn apply_run(
        &self,
        run: &[Entry],
        pending_links: &mut PendingLinks,
        policy: &dyn HoldPolicy,
    ) -> Result<(), ApplyError> {
        let last_entry @ Entry { cursor, record } = &run[run.len() - 1];
        let change_count: usize = run.iter().map(|entry| entry.record.count_changes()).sum();
        let is_parallel = change_count >= MIN_PARALLEL_CHANGE_COUNT;
        let state = self.state.read();
        let tables = &state.check_run(run, &self.options.vector_storage)?[..];
        let net = state.keyspace.find_net_changes(run, is_parallel);
        state.check_changes(run, &net)?;
        let graph_mode = state.get_graph_mode_for(record);
        let epoch_error = (record.epoch_links_digest)
            .filter(|_| graph_mode == GraphMode::Stale && state.has_usable_graph())
            .map(|expected| GraphError::Diverged {
                expected,
                actual: state.sum_link_digests(),
            });
        let overwritten_slots = state.undo_log.list_overwritten_slots(run, tables);
        // Reads go on at the earlier position, with its catalog, and need every old document.
        let is_undoable = !record.clears_keyspace
            && (state.undo_log).has_capacity(net.changes.len(), net.replaced_bytes);
        let admits_reads = is_undoable && state.keeps_indexes(record);
        let history_bytes =
            (graph_mode == GraphMode::Shared).then(|| state.undo_log.history_bytes.clone());
        let unlinked_ids = state.get_published_version().list_unlinked_ids().to_vec();
        drop(state);

        overwritten_slots.save_vectors()?;
        self.started_index.store(cursor.log_index, Ordering::SeqCst);
        std::sync::atomic::fence(Ordering::SeqCst);
        (run.iter()).try_for_each(|entry| prepare_slots(&entry.record, tables))?;
        for change in run.iter().flat_map(|entry| &entry.record.table_changes) {
            let table = get_checked_table(tables, change);
            // These labels are clear already. Writing them takes their page faults outside the lock.
            (change.inserts.iter()).for_each(|(node_slot, _)| table.set_label(*node_slot, None));
        }
        let write_tables = || self.write_tables(run, tables, history_bytes.as_ref());
        // Unless they overlap, the tables come first, which shortens the time in which reads examine
        // the changes. A search on a local graph needs the vector of every filter row.
        let is_overlapped = is_parallel && admits_reads && graph_mode == GraphMode::Shared;
        let early_result = (!is_overlapped).then(write_tables).transpose()?;
        let mut exclusive_state = (!admits_reads).then(|| self.state.write());
        let access = match &mut exclusive_state {
            Some(state) => {
                if !is_undoable {
                    state.undo_log.end_list();
                }
                state.begin_record(last_entry, tables);
                StateAccess::Exclusive(&mut **state)
            }
            None => StateAccess::Shared(&self.state),
        };
        let mut writer = SliceWriter::new(access, tables, is_parallel, policy);
        (writer.appends_steps, writer.changed_ids) = (is_undoable, unlinked_ids);
        let graph_result =
            writer.write_slices(&net.changes, || early_result.map_or_else(write_tables, Ok))?;
        let graph_result = epoch_error.map_or(graph_result, Err);
        let next_mode = graph_result
            .as_ref()
            .map_or(GraphMode::Stale, |()| graph_mode);
        let sketched_tables = writer.access.read_state(State::list_sketched_tables);
        sketched_tables.update_sketches(&writer.inserted_rows);
        publish_run(writer, run, tables, next_mode);
        drop(exclusive_state);
        self.limit_graph_history();
        match graph_mode {
            GraphMode::Local => pending_links.add_record(record),
            _ => self.finish_graphs(graph_result)?,
        }
        Ok(())
    }

    /// Writes the vectors and codes of `run`. With `history_bytes` it then applies the graph deltas,
    /// and returns the comparison of their digests.
    fn write_tables(
        &self,
        run: &[Entry],
        tables: &[Arc<Table>],
        history_bytes: Option<&HistoryBytes>,
    ) -> Result<Result<(), GraphError>, ApplyError> {
        let (cursor, changed_tables) =
            (run[run.len() - 1].cursor, list_changed_tables(run, tables));
        for table in &changed_tables {
            let graph = table.graph.load_full();
            write_inserts(run, table.id, |inserts| {
                table.write_vectors(graph.as_deref(), inserts)
            })?;
        }
        let digests = tables.iter().map(|table| table.get_vector_digest());
        let digest = digests.fold(0, u64::wrapping_add);
        compare_digest(cursor.log_index, "vector", cursor.digests.vectors, digest)?;
        (self.publishing_index).store(cursor.log_index, Ordering::Relaxed);
        Ok(changed_tables.into_iter().try_for_each(|table| {
            let deltas = list_deltas(run, table.id);
            match (table.graph.load_full(), history_bytes) {
                (Some(graph), Some(bytes)) if !deltas.is_empty() => {
                    graph.apply_unpublished(&deltas, table, bytes)
                }
                _ => Ok(()),
            }
        }))
    }

    /// Makes the running vector searches begin again if they hold too much.
    fn limit_graph_history(&self) {
        if self.state.read().undo_log.is_history_too_large() {
            let mut state = self.state.write();
            state.undo_log.history_bytes = HistoryBytes::default();
            let graphs = (state.tables.iter()).filter_map(|table| table.graph.load_full());
            graphs.for_each(|graph| graph.restart_history());
        }
    }
}

impl State {
    /// Returns whether the documents of `record` can be written under the current catalog.
    fn keeps_indexes(&self, record: &Record) -> bool {
        (record.catalog.as_ref()).is_none_or(|new| {
            new.version == self.catalog.version && new.schema_version == self.catalog.schema_version
        })
    }
}

/// Makes reads pin the position after `run`, whose documents `writer` has written.
fn publish_run(
    mut writer: SliceWriter,
    run: &[Entry],
    tables: &[Arc<Table>],
    graph_mode: GraphMode,
) {
    let mut released_slots = Vec::new();
    for Entry { record, .. } in run {
        release_labels(record, tables);
        for change in &record.table_changes {
            let table_id = change.table_id;
            let nodes = change.releases.iter();
            released_slots.extend(nodes.map(|&node_slot| VectorReference {
                table_id,
                node_slot,
            }));
        }
    }
    let graphs = (list_changed_tables(run, tables).into_iter())
        .filter_map(|table| Some((table.id, table.graph.load_full()?)));
    let graphs = Vec::from_iter(graphs);
    for &(table_id, ref graph) in &graphs {
        let version = graph.get_version();
        let nodes = version.list_freed_slots();
        released_slots.extend(nodes.map(|node_slot| VectorReference {
            table_id,
            node_slot,
        }));
    }
    if graph_mode == GraphMode::Shared {
        writer.changed_ids = Vec::new();
    }
    let has_begun = matches!(writer.access, StateAccess::Exclusive(_));
    // It is freed after the lock is released.
    let _superseded = writer.access.write_state(|state| {
        if !has_begun {
            state.begin_record(&run[run.len() - 1], tables);
        }
        state.keyspace.remove_empty_filters(&writer.emptied_filters);
        state
            .undo_log
            .finish_run(released_slots, writer.changed_ids);
        state.graph_mode = graph_mode;
        let versions = graphs.iter().map(|(_, graph)| graph.publish_version());
        (Vec::from_iter(versions), state.published.take())
    });
}
