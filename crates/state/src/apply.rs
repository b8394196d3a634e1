//! Applies one committed record to a store that may be serving.
//!
//! The order of the steps keeps every concurrent read exact:
//! 1. Check the record and its document digest. A malformed one changes nothing.
//! 2. Write vectors and codes to slots that no visible document refers to, and check their digest.
//! 3. Change the shared graphs. Searches still read their preceding versions.
//! 4. Under the publish lock, change the catalog, documents, labels, cursor and graph versions. The
//!    documents of a large record take many holds (`slices`).
//! 5. Change the graphs that this node plans itself. Until then searches find the new documents in
//!    the undo log.
//!
//! Steps 2 to 4 first copy what a running read may still need.

use crate::keyspace::{DocumentId, KeyLocation};
use crate::local_graph::GraphMode;
use crate::local_graph::PendingLinks;
use crate::record::{DocumentChange, Record};
use crate::record_check::{check_documents, check_structure, compare_digest, expand_patches};
use crate::replay::*;
use crate::slices::{SlicePolicy, TimedSlices, write_in_slices};
use crate::store::{State, Store};
use crate::table::Table;
use crate::undo_log::StepBuilder;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use vecgraft_filter::TermUpdate;
use vecgraft_graph::{GraphError, GraphVersion, HistoryBytes};
use vecgraft_model::{LogIndex, TableId};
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
        self.apply_with(log_index, record, &mut TimedSlices::default())
    }

    pub fn apply_with(
        &self,
        log_index: LogIndex,
        record: &[u8],
        policy: &mut dyn SlicePolicy,
    ) -> Result<ApplyOutcome, ApplyError> {
        let _gate = self.apply_gate.write();
        let mut pending_links = PendingLinks::default();
        let outcome = self.apply_entry(log_index, record, &mut pending_links, policy)?;
        self.link_pending_nodes(&mut pending_links)?;
        Ok(outcome)
    }

    /// Applies the next of `entries`. A store that plans its own links applies several, and links
    /// their nodes together. `report_skipped` receives each entry that has a record and is skipped.
    pub fn apply_group<'a>(
        &self,
        entries: &mut impl Iterator<Item = (LogIndex, &'a [u8])>,
        mut report_skipped: impl FnMut(LogIndex),
    ) -> Result<(), ApplyError> {
        let _gate = self.apply_gate.write();
        let mut pending_links = PendingLinks::default();
        for (log_index, record) in entries {
            let policy = &mut TimedSlices::default();
            let outcome = self.apply_entry(log_index, record, &mut pending_links, policy)?;
            if outcome == ApplyOutcome::Skipped && !record.is_empty() {
                report_skipped(log_index);
            }
            if pending_links.is_empty() || pending_links.is_full() {
                break;
            }
        }
        self.link_pending_nodes(&mut pending_links)
    }

    /// The caller holds the apply gate exclusively until it has called `link_pending_nodes`.
    pub(crate) fn apply_entry(
        &self,
        log_index: LogIndex,
        bytes: &[u8],
        pending_links: &mut PendingLinks,
        policy: &mut dyn SlicePolicy,
    ) -> Result<ApplyOutcome, ApplyError> {
        let state = self.state.read();
        if log_index <= state.cursor.log_index {
            return Ok(ApplyOutcome::Skipped);
        }
        let entries = [(log_index, bytes)];
        let mut patched_bytes = Vec::new();
        let mut run = decode_entries(&entries, state.cursor.record_hash)?;
        if let [Entry { record, .. }] = &mut run[..] {
            expand_patches(log_index, record, &state.keyspace, &mut patched_bytes)?;
        }
        let [entry @ Entry { record, .. }] = &run[..] else {
            drop(state);
            self.started_index.store(log_index, Ordering::SeqCst);
            self.state.write().cursor.log_index = log_index;
            return Ok(ApplyOutcome::Skipped);
        };
        if record.epoch_links_digest.is_some() && !pending_links.is_empty() {
            // The record's graph mode depends on the digest of the complete graphs.
            drop(state);
            self.link_pending_nodes(pending_links)?;
            return self.apply_entry(log_index, bytes, pending_links, policy);
        }
        let tables = check_structure(log_index, record, &state, &self.options.vector_storage)?;
        let (locations, replaced_bytes) = check_documents(log_index, record, &state)?;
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
        let history_bytes = state.undo_log.history_bytes.clone();
        drop(state);

        overwritten_slots.save_vectors(get_table)?;
        self.started_index.store(log_index, Ordering::SeqCst);
        std::sync::atomic::fence(Ordering::SeqCst);
        prepare_slots(record, &tables)?;
        for change in &record.table_changes {
            let table = get_checked_table(&tables, change);
            // These labels are clear already. Writing them takes their page faults outside the lock.
            (change.inserts.iter()).for_each(|(node_id, _)| table.set_label(*node_id, None));
            (change.releases.iter()).for_each(|node_id| table.prefetch_label(*node_id));
            let graph = table.graph.load_full();
            write_inserts(&run, table.id, |inserts| {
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
        let graph_result = match graph_mode {
            GraphMode::Shared => apply_graph_deltas(record, &tables, &history_bytes),
            _ => epoch_error.map_or(Ok(()), Err),
        };
        self.publishing_index.store(log_index, Ordering::Relaxed);
        let superseded = {
            let mut state = self.state.write();
            let change_count = record.changes.len();
            // Reads go on at the earlier position, with its catalog, and need every old document.
            let sliced_ids = (policy.is_large_record(change_count, replaced_bytes + bytes.len())
                && (record.catalog.as_ref()).is_none_or(|new| {
                    new.version == state.catalog.version
                        && new.next_table_id == state.catalog.next_table_id
                })
                && !record.clears_keyspace
                && state.undo_log.has_capacity(change_count, replaced_bytes))
            .then(|| write_in_slices(self, &mut state, (record, &locations), policy));
            state.begin_record(entry, &tables);
            let old_versions = publish_graph_versions(record, &tables);
            state.publish_changes(record, &locations, &old_versions, sliced_ids);
            state.graph_mode = match graph_result {
                Ok(()) => graph_mode,
                Err(_) => GraphMode::Stale,
            };
            (old_versions, state.published.take())
        };
        drop(superseded);
        self.limit_graph_history();
        match graph_mode {
            GraphMode::Local => pending_links.add_record(record),
            _ => self.finish_graphs(graph_result)?,
        }
        Ok(ApplyOutcome::Applied)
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
    /// With `sliced_ids`, the documents are written already.
    fn publish_changes(
        &mut self,
        record: &Record,
        locations: &[KeyLocation],
        old_versions: &[(TableId, Arc<GraphVersion>)],
        sliced_ids: Option<Vec<DocumentId>>,
    ) {
        release_labels(record, &self.tables);
        let mut undo_step = self.undo_log.begin_step(record.changes.len());
        for (table_id, version) in old_versions {
            undo_step.add_freed_slots(*table_id, version.list_freed_slots());
        }
        match sliced_ids {
            Some(unlinked_ids) => undo_step.earlier_unlinked_ids = unlinked_ids,
            None => {
                for (&change, &location) in record.changes.iter().zip(locations) {
                    self.write_change(&mut undo_step, change, location, TermUpdate::Immediate);
                }
            }
        }
        self.undo_log.finish_step(undo_step, &record.table_changes);
    }

    /// Returns `None` for the deletion of an absent key.
    #[inline]
    pub(crate) fn write_change(
        &mut self,
        undo_step: &mut StepBuilder,
        change: DocumentChange,
        location: KeyLocation,
        term_update: TermUpdate,
    ) -> Option<DocumentId> {
        let (key, document) = (change.get_key(), change.get_document());
        undo_step.begin_change(|| self.keyspace.locate_document(location, key));
        let document_id =
            (self.keyspace).write_document(&self.catalog, location, key, document, term_update)?;
        if let Some(document) = document {
            set_labels(&self.tables, document, document_id);
        }
        undo_step.finish_change(document_id);
        Some(document_id)
    }
}

/// Unlike `edit_graph`, this compares each graph with the digest in its delta.
fn apply_graph_deltas(
    record: &Record,
    tables: &[Arc<Table>],
    history_bytes: &HistoryBytes,
) -> Result<(), GraphError> {
    for change in (record.table_changes.iter()).filter(|change| !change.graph_delta.is_empty()) {
        let table = get_checked_table(tables, change);
        if let Some(graph) = &*table.graph.load() {
            graph.apply_unpublished(change.graph_delta, table, history_bytes)?;
        }
    }
    Ok(())
}

/// Returns the versions that are no longer current.
fn publish_graph_versions(
    record: &Record,
    tables: &[Arc<Table>],
) -> Vec<(TableId, Arc<GraphVersion>)> {
    let publish_version = |change| {
        let table = get_checked_table(tables, change);
        Some((table.id, table.graph.load().as_ref()?.publish_version()?))
    };
    (record.table_changes.iter().filter_map(publish_version)).collect()
}
