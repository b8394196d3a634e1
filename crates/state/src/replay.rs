//! The effects of log entries, written once for [`apply`](Store::apply), for
//! [`redo`](Store::redo), and for graphs that are being adopted. Those differ only in the order of
//! the effects, in their locks, and in the digests that they compare.

use crate::apply::ApplyError;
use crate::catalog::Catalog;
use crate::document::Document;
use crate::keyspace::{DocumentId, Keyspace};
use crate::record::{Record, TableChange, compute_record_hash};
use crate::store::State;
use crate::table::{Table, find_table};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_graph::{Graph, GraphError};
use vecgraft_model::{Cursor, LogIndex, SlotIndex, TableId};
use vecgraft_threads::drop_in_background;
use vecgraft_vectors::{StorageConfig, VectorError};

/// Records or vectors of fewer bytes stay on the calling thread, where they cost less than a handoff.
const PARALLEL_MIN_BYTES: usize = 256 << 10;
/// This many adjacent slots are written by one thread, so that threads do not share cache lines.
const TASK_SLOT_COUNT: u32 = 64;

/// A log entry whose record takes effect.
pub struct Entry<'a> {
    /// The cursor after the record.
    pub cursor: Cursor,
    pub record: Record<'a>,
}

/// Returns the entries that continue the history whose last record has `record_hash`. The others
/// are empty, or were planned on a state that another record has replaced.
pub fn decode_entries<Bytes: AsRef<[u8]> + Sync>(
    entries: &[(LogIndex, Bytes)],
    mut record_hash: u64,
) -> Result<Vec<Entry<'_>>, ApplyError> {
    let byte_count: usize = entries.iter().map(|(_, bytes)| bytes.as_ref().len()).sum();
    let entries = (entries.iter())
        .map(|(log_index, bytes)| (*log_index, bytes.as_ref()))
        .filter(|(_, bytes)| !bytes.is_empty());
    let is_parallel = byte_count >= PARALLEL_MIN_BYTES;
    let entries = map_tasks(
        Vec::from_iter(entries),
        is_parallel,
        |(log_index, bytes)| {
            let record = Record::decode_record(bytes)
                .map_err(|reason| ApplyError::Malformed { log_index, reason })?;
            let cursor = record.get_cursor(log_index, compute_record_hash(bytes));
            Ok(Entry { cursor, record })
        },
    );
    let mut entries = (entries.into_iter()).collect::<Result<Vec<_>, ApplyError>>()?;
    entries.retain(|entry| {
        let is_next = entry.record.parent_hash == record_hash;
        record_hash = if is_next {
            entry.cursor.record_hash
        } else {
            record_hash
        };
        is_next
    });
    Ok(entries)
}

fn list_changes<'a>(
    run: &'a [Entry],
    table_id: TableId,
) -> impl Iterator<Item = &'a TableChange<'a>> {
    (run.iter()).filter_map(move |entry| entry.record.find_table_change(table_id))
}

pub(crate) fn list_deltas<'a>(run: &'a [Entry], table_id: TableId) -> Vec<&'a [u8]> {
    let deltas = list_changes(run, table_id).map(|change| change.graph_delta);
    deltas.filter(|delta| !delta.is_empty()).collect()
}

pub(crate) fn list_changed_tables<'a>(run: &[Entry], tables: &'a [Arc<Table>]) -> Vec<&'a Table> {
    let changes = run.iter().flat_map(|entry| &entry.record.table_changes);
    let mut tables = Vec::from_iter(changes.map(|change| get_checked_table(tables, change)));
    tables.sort_unstable_by_key(|table| table.id);
    tables.dedup_by_key(|table| table.id);
    tables
}

/// Returns the result of each task in order. With `is_parallel` it uses the current rayon pool.
pub(crate) fn map_tasks<Task, Output: Send>(
    tasks: impl IntoIterator<Item = Task> + IntoParallelIterator<Item = Task>,
    is_parallel: bool,
    run_task: impl Fn(Task) -> Output + Send + Sync,
) -> Vec<Output> {
    match is_parallel {
        true => tasks.into_par_iter().map(run_task).collect(),
        false => tasks.into_iter().map(run_task).collect(),
    }
}

/// Splits the indexes of `change_count` documents or vectors into ranges, and returns the result of each
/// in order. A single range stays on the calling thread, where it costs less than a handoff.
pub fn map_ranges<Output: Send>(
    change_count: usize,
    run_task: impl Fn(Range<usize>) -> Output + Send + Sync,
) -> Vec<Output> {
    const TASK_CHANGE_COUNT: usize = 128;
    let task_count = (change_count / TASK_CHANGE_COUNT).max(1);
    let get_start = |task_index| change_count * task_index / task_count;
    map_tasks(0..task_count, task_count > 1, |index| {
        run_task(get_start(index)..get_start(index + 1))
    })
}

/// Calls `write` with the vectors that `run` inserts into a table. Calls for different slots may be
/// concurrent; those for one slot are in the stream's order.
pub fn write_inserts(
    run: &[Entry],
    table_id: TableId,
    write: impl Fn(&[(SlotIndex, &[u8])]) -> Result<(), VectorError> + Sync + Send,
) -> Result<(), VectorError> {
    let changes = || list_changes(run, table_id);
    if changes()
        .map(TableChange::count_vector_bytes)
        .sum::<usize>()
        < PARALLEL_MIN_BYTES
    {
        return changes().try_for_each(|change| write(&change.inserts));
    }
    let mut inserts: Vec<_> = changes()
        .flat_map(|change| &change.inserts)
        .copied()
        .collect();
    let get_task = |insert: &(SlotIndex, &[u8])| insert.0.0 / TASK_SLOT_COUNT;
    inserts.par_sort_by_key(get_task);
    (inserts.par_chunk_by(|left, right| get_task(left) == get_task(right))).try_for_each(write)
}

/// Applies the link edits of `run` to `graph`. The codes of the run's inserts must be set
/// afterwards: the run may replace the quantizer, and may carry older codes for their slots.
pub fn edit_graph(run: &[Entry], table: &Table, graph: &Graph) -> Result<(), GraphError> {
    let deltas = list_deltas(run, table.id);
    match deltas.is_empty() {
        true => Ok(()),
        false => graph.redo(&deltas, table),
    }
}

/// Adds and clears the slots of `record`. It precedes the record's other effects on vectors.
pub(crate) fn prepare_slots(record: &Record, tables: &[Arc<Table>]) -> Result<(), VectorError> {
    record.table_changes.iter().try_for_each(|change| {
        let table = get_checked_table(tables, change);
        if !change.inserts.is_empty() {
            table.update_storage_policy();
        }
        table.reserve_slots(change.slot_count);
        table.clear_slots(&change.cleared_slots)
    })
}

pub(crate) fn release_labels(record: &Record, tables: &[Arc<Table>]) {
    for change in &record.table_changes {
        let table = get_checked_table(tables, change);
        (change.releases.iter()).for_each(|node_slot| table.set_label(*node_slot, None));
    }
}

/// Points the labels of the nodes that `document` refers to at `document_id`.
#[inline]
pub(crate) fn set_labels(tables: &[Arc<Table>], document: Document, document_id: DocumentId) {
    for reference in document.get_vector_references() {
        if let Some(table) = find_table(tables, reference.table_id) {
            table.set_label(reference.node_slot, Some(document_id));
        }
    }
}

pub(crate) fn get_checked_table<'a>(tables: &'a [Arc<Table>], change: &TableChange) -> &'a Table {
    find_table(tables, change.table_id).expect("check_slot_counts must have found the table")
}

impl State {
    /// Returns the tables of `catalog`: the existing ones, and empty ones for the rest.
    pub fn list_tables(&self, catalog: &Catalog, storage: &StorageConfig) -> Vec<Arc<Table>> {
        (catalog.tables.iter())
            .map(|entry| match self.find_table(entry.id) {
                Some(table) => table.clone(),
                None => Arc::new(Table::new(entry, storage)),
            })
            .collect()
    }

    /// Applies the effects that precede a record's document changes: the cursor, the flush and the
    /// catalog. `tables` is the result of `list_tables` for the record's catalog.
    pub(crate) fn begin_record(&mut self, entry: &Entry, tables: &[Arc<Table>]) {
        let record = &entry.record;
        (self.cursor, self.sweep_percent) = (entry.cursor, record.sweep_percent);
        if record.clears_keyspace {
            let keyspace = Keyspace::new(self.keyspace.layout, &Catalog::default());
            drop_in_background(std::mem::replace(&mut self.keyspace, keyspace));
        } else if record.catalog.is_none() {
            return;
        }
        let mut catalog = record.catalog.as_ref().unwrap_or(&self.catalog).clone();
        Arc::make_mut(&mut catalog).share_definitions(&self.catalog);
        let dropped_filters = self.keyspace.set_catalog(&self.catalog, &catalog);
        if self.may_be_torn && catalog.schema_version > self.catalog.schema_version {
            (self.keyspace).index_later_documents(&catalog, self.catalog.schema_version);
        }
        let dropped_graphs: Vec<_> = (catalog.tables.iter().zip(tables))
            .filter(|(entry, table)| !entry.is_indexed && table.graph.load().is_some())
            .map(|(_, table)| table.graph.swap(None))
            .collect();
        let mut dropped_tables = std::mem::replace(&mut self.tables, tables.to_vec());
        dropped_tables.retain(|table| catalog.find_table(table.id).is_none());
        if dropped_filters.len() + dropped_graphs.len() + dropped_tables.len() > 0 {
            drop_in_background((dropped_filters, dropped_graphs, dropped_tables));
        }
        self.catalog = catalog;
    }
}
