//! Applies committed records to a store that may be serving.
//!
//! The order of the steps keeps every concurrent read exact:
//! 1. Check the record and its document digest. A malformed one changes nothing.
//! 2. Write vectors and codes to slots that no visible document refers to, and check their digest.
//! 3. Change the catalog, documents, labels, filter indexes and shared graphs, and then the cursor
//!    (`publication`).
//!
//! Steps 2 and 3 first copy to the undo log what a running read may still need.

use crate::local_graph::{GraphMode, PendingLinks};
use crate::publication::Publication;
use crate::record_check::{check_documents, check_structure, compare_digest};
use crate::record_merge::{count_mergeable_entries, merge_entries};
use crate::replay::*;
use crate::store::Store;
use crate::table::Table;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use vecgraft_graph::GraphError;
use vecgraft_model::LogIndex;
use vecgraft_vectors::VectorError;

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
        let applied_count = self.apply_entries(&[(log_index, record)], |_| {}, || {})?;
        Ok(match applied_count {
            0 => ApplyOutcome::Skipped,
            _ => ApplyOutcome::Applied,
        })
    }

    /// Applies consecutive log entries, and returns the number of records that took effect. Reads may
    /// see no position between several of them. `report_skipped` first receives each entry that has a
    /// record and is skipped, and `report_progress` is called whenever the cursor has advanced.
    pub fn apply_entries<Bytes: AsRef<[u8]> + Sync>(
        &self,
        entries: &[(LogIndex, Bytes)],
        mut report_skipped: impl FnMut(LogIndex),
        mut report_progress: impl FnMut(),
    ) -> Result<usize, ApplyError> {
        let cursor = self.get_cursor();
        let entries = &entries[entries.partition_point(|(index, _)| *index <= cursor.log_index)..];
        let run = decode_entries(entries, cursor.record_hash)?;
        let mut applied_indexes = run.iter().map(|entry| entry.cursor.log_index).peekable();
        for (log_index, bytes) in entries {
            if applied_indexes.next_if_eq(log_index).is_none() && !bytes.as_ref().is_empty() {
                report_skipped(*log_index);
            }
        }
        let mut remaining_entries = &run[..];
        while !remaining_entries.is_empty() {
            self.apply_group(&mut remaining_entries)?;
            report_progress();
        }
        if let Some(&(log_index, _)) = entries.last()
            && (run.last()).is_none_or(|entry| entry.cursor.log_index < log_index)
        {
            let gate = self.apply_gate.write();
            self.started_index.store(log_index, Ordering::SeqCst);
            self.state.write().cursor.log_index = log_index;
            drop(gate);
            report_progress();
        }
        Ok(run.len())
    }

    /// Removes and applies the first of `entries`, or several: a store with the shared graph merges
    /// them, and one that plans its own links links their nodes together.
    fn apply_group(&self, entries: &mut &[Entry]) -> Result<(), ApplyError> {
        let _gate = self.apply_gate.write();
        let mut pending_links = PendingLinks::default();
        loop {
            let run;
            (run, *entries) =
                entries.split_at(count_mergeable_entries(entries, &self.state.read()));
            match run {
                [entry] => self.apply_entry(entry, run, &mut pending_links)?,
                _ => self.apply_entry(&merge_entries(run), run, &mut pending_links)?,
            }
            // The graph mode of a new epoch depends on the digest of the complete graphs.
            let is_last =
                (entries.first()).is_none_or(|next| next.record.epoch_links_digest.is_some());
            if is_last || pending_links.is_empty() || pending_links.is_full() {
                return self.link_pending_nodes(&mut pending_links);
            }
        }
    }

    /// `entry` has the effects of `run`, from which it takes the graph deltas.
    fn apply_entry(
        &self,
        entry: &Entry,
        run: &[Entry],
        pending_links: &mut PendingLinks,
    ) -> Result<(), ApplyError> {
        let (log_index, record, state) = (entry.cursor.log_index, &entry.record, self.state.read());
        let tables = check_structure(log_index, record, &state, &self.options.vector_storage)?;
        let locations = check_documents(log_index, record, &state)?;
        let graph_mode = state.get_graph_mode_for(record);
        let epoch_error = (record.epoch_links_digest)
            .filter(|_| graph_mode == GraphMode::Stale && state.has_usable_graph())
            .map(|expected| GraphError::Diverged {
                expected,
                actual: state.sum_link_digests(),
            });
        let get_table = |index: usize| get_checked_table(&tables, &record.table_changes[index]);
        let overwritten_slots = (state.undo_log)
            .list_overwritten_slots(&record.table_changes, |index| {
                get_table(index).vectors.get_vector_bytes()
            });
        drop(state);

        overwritten_slots.save_vectors(get_table)?;
        self.started_index.store(log_index, Ordering::SeqCst);
        std::sync::atomic::fence(Ordering::SeqCst);
        prepare_slots(record, &tables)?;
        for change in &record.table_changes {
            let table = get_checked_table(&tables, change);
            // These labels are clear already. Writing them takes their page faults outside the lock.
            (change.inserts.iter()).for_each(|(node_id, _)| table.set_label(*node_id, None));
            let graph = table.graph.load_full();
            write_inserts(run, table.id, |inserts| {
                table.write_vectors(graph.as_deref(), inserts)
            })?;
        }
        let vector_digests = tables.iter().map(|table| table.get_vector_digest());
        compare_digest(
            log_index,
            "vector",
            record.digests.vectors,
            vector_digests.fold(0, u64::wrapping_add),
        )?;
        let mut graph_result = epoch_error.map_or(Ok(()), Err);
        let mut publication = Publication::begin(self, record, &tables, graph_mode);
        publication.write_changes(&record.changes, &locations, || {
            if graph_mode == GraphMode::Shared {
                graph_result = apply_graph_deltas(run, &tables);
            }
        });
        publication.finish(entry);
        match graph_mode {
            GraphMode::Local => pending_links.add_record(record),
            _ => self.finish_graphs(graph_result)?,
        }
        Ok(())
    }
}

/// Unlike `edit_graph`, this compares each graph with the digest in each delta. The codes of all
/// inserts of `run` are set already, but a change of quantizer outdates those of later records.
fn apply_graph_deltas(run: &[Entry], tables: &[Arc<Table>]) -> Result<(), GraphError> {
    let mut recoded_table_ids = Vec::new();
    for change in run.iter().flat_map(|entry| &entry.record.table_changes) {
        let table = get_checked_table(tables, change);
        let Some(graph) = &*table.graph.load() else {
            continue;
        };
        if recoded_table_ids.contains(&table.id) {
            (change.inserts.iter()).for_each(|&(node_id, vector)| graph.set_code(node_id, vector));
        }
        if !change.graph_delta.is_empty() {
            let is_recoding = || graph.list_code_sections()[1].is_some();
            let was_recoding = is_recoding();
            graph.apply(change.graph_delta, table)?;
            if was_recoding || is_recoding() {
                recoded_table_ids.push(table.id);
            }
        }
    }
    Ok(())
}
