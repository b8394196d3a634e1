//! Writes documents and their filter rows ahead of the published position, while reads go on.
//!
//! A slice is a bounded number of documents. It takes one hold of the publish lock, in which it
//! becomes a step of the undo log; its filter rows follow without that lock. Until the run is
//! published, a read pins the position before it, and treats those steps like records that arrive
//! while it runs.
//!
//! Invariant: a row of a filter index changes only after its documents are in the undo log.

use crate::catalog::IndexSet;
use crate::keyspace::{DocumentId, FilterId, NetChange};
use crate::publish_lock::StateAccess;
use crate::store::State;
use crate::table::Table;
use crate::undo_log::{OldDocuments, Version};
use std::sync::Arc;
use vecgraft_filter::HoldPolicy;
use vecgraft_model::TableId;

/// The bytes of the old and the new documents of a slice, unless it has only one.
const MAX_SLICE_BYTES: usize = 8 << 20;
/// A slice whose stripes are written in parallel has the documents of this many holds.
const PARALLEL_SLICE_FACTOR: usize = 4;

/// Bounds the rows of filter indexes in a slice, whose lists take about 130 bytes for each.
const MAX_SLICE_ROW_COUNT: usize = 1 << 18;
/// No catalog has so many filter indexes that this many documents exceed that.
const MIN_BOUNDED_SLICE_LENGTH: usize = 64;

/// The sizes from which a record would hold the publish lock for tens of milliseconds.
const MIN_CHANGE_COUNT: usize = 4096;
const MIN_RECORD_BYTES: usize = 1 << 20;

/// Returns whether reads must go on while `change_count` changes of `byte_count` bytes are written.
pub fn is_large_record(change_count: usize, byte_count: usize) -> bool {
    change_count >= MIN_CHANGE_COUNT || byte_count >= MIN_RECORD_BYTES
}

/// What a read needs of the position before a partly written run, and the undo log lacks.
pub(crate) struct PublishedPosition {
    pub version: Arc<Version>,
    pub key_count: u64,
    pub expired_memberships: Vec<IndexSet>,
    /// The node filters that the run has changed, with their earlier counts.
    filter_counts: Vec<(TableId, FilterCounts)>,
}

#[derive(Clone, Copy, Default)]
struct FilterCounts {
    segment_count: usize,
    expired_count: u64,
}

impl State {
    /// Returns the most documents of a slice, each of which may be in every filter index.
    pub(crate) fn get_max_slice_length(&self) -> usize {
        let indexes = self.catalog.indexes.iter();
        let filter_counts = indexes.map(|index| index.table_ids.iter().flatten().count().max(1));
        MAX_SLICE_ROW_COUNT / filter_counts.sum::<usize>().max(1)
    }

    /// Returns whether counts include changes that `cursor` does not.
    pub fn has_partial_record(&self) -> bool {
        self.published.is_some()
    }

    /// Returns the version of the undo log at `cursor`.
    pub fn get_published_version(&self) -> &Arc<Version> {
        (self.published.as_ref()).map_or(self.undo_log.get_newest_version(), |own| &own.version)
    }

    fn find_earlier_counts(&self, table_id: TableId) -> Option<FilterCounts> {
        let mut counts = self.published.as_ref()?.filter_counts.iter();
        counts.find_map(|&(id, counts)| (id == table_id).then_some(counts))
    }

    /// Returns the segment count of a table's filter index at `cursor`.
    pub(crate) fn count_segments(&self, table_id: TableId) -> usize {
        match self.find_earlier_counts(table_id) {
            Some(counts) => counts.segment_count,
            None => (self.keyspace.node_filters.find_filter(table_id))
                .map_or(0, |filter| filter.get_segment_count()),
        }
    }

    /// Returns the nodes of a table whose documents have expired but are stored at `cursor`.
    pub(crate) fn count_expired_nodes(&self, table_id: TableId) -> u64 {
        match self.find_earlier_counts(table_id) {
            Some(counts) => counts.expired_count,
            None => (self.keyspace.node_filters).count_expired_nodes(table_id, &self.catalog),
        }
    }

    fn describe_position(&self) -> PublishedPosition {
        let expired_groups = (self.catalog.has_expired_documents()).then(|| {
            self.keyspace
                .list_expired_groups()
                .filter(|(_, count)| *count > 0)
        });
        PublishedPosition {
            version: self.undo_log.get_newest_version().clone(),
            key_count: self.count_keys(),
            expired_memberships: (expired_groups.into_iter().flatten())
                .map(|(membership, _)| membership.clone())
                .collect(),
            filter_counts: Vec::new(),
        }
    }

    /// Call it before each change of the table's filter index.
    fn keep_filter_counts(&mut self, table_id: TableId) {
        if self.published.is_some() && self.find_earlier_counts(table_id).is_none() {
            let counts = FilterCounts {
                segment_count: self.count_segments(table_id),
                expired_count: self.count_expired_nodes(table_id),
            };
            (self.published.iter_mut()).for_each(|own| own.filter_counts.push((table_id, counts)));
        }
    }
}

pub(crate) struct SliceWriter<'a> {
    pub access: StateAccess<'a, State>,
    /// The tables after the run.
    tables: &'a [Arc<Table>],
    /// If false, the caller has ended the list of the undo log.
    pub appends_steps: bool,
    is_parallel: bool,
    policy: &'a dyn HoldPolicy,
    pub changed_ids: Vec<DocumentId>,
    /// The rows of node filters that have got a document.
    pub inserted_rows: Vec<(FilterId, u32)>,
    /// For [`Keyspace::remove_empty_filters`](crate::keyspace::Keyspace::remove_empty_filters).
    pub emptied_filters: Vec<FilterId>,
}

impl<'a> SliceWriter<'a> {
    /// With shared `access`, the caller must publish the run, which may create or drop no index.
    pub fn new(
        access: StateAccess<'a, State>,
        tables: &'a [Arc<Table>],
        is_parallel: bool,
        policy: &'a dyn HoldPolicy,
    ) -> Self {
        Self {
            access,
            tables,
            appends_steps: false,
            is_parallel,
            policy,
            changed_ids: Vec::new(),
            inserted_rows: Vec::new(),
            emptied_filters: Vec::new(),
        }
    }

    /// Returns the result of `other_task`, which runs beside the last update of the filter indexes.
    pub fn write_slices<Output: Send>(
        &mut self,
        mut changes: &[NetChange],
        other_task: impl FnOnce() -> Output + Send,
    ) -> Output {
        let factor = if self.is_parallel {
            PARALLEL_SLICE_FACTOR
        } else {
            1
        };
        let mut max_length = factor * self.policy.get_max_edit_count();
        if changes.len() > MIN_BOUNDED_SLICE_LENGTH {
            max_length = max_length.min(self.access.read_state(State::get_max_slice_length));
        }
        loop {
            let mut byte_count = 0;
            let fits_slice = |change: &&NetChange| {
                byte_count += change.byte_count;
                byte_count <= MAX_SLICE_BYTES
            };
            let length = (changes
                .iter()
                .take(max_length)
                .take_while(fits_slice)
                .count())
            .max(1);
            if length >= changes.len() {
                return self.write_slice(changes, other_task);
            }
            self.write_slice(&changes[..length], || {});
            changes = &changes[length..];
        }
    }

    /// No other task is in the pool while it holds the publish lock: a waiting thread would run it.
    pub fn write_slice<Output: Send>(
        &mut self,
        changes: &[NetChange],
        other_task: impl FnOnce() -> Output + Send,
    ) -> Output {
        if changes.is_empty() {
            return other_task();
        }
        let (tables, is_parallel, policy) = (self.tables, self.is_parallel, self.policy);
        let has_readers = matches!(self.access, StateAccess::Shared(_));
        let (mut old_documents, position) = self.access.read_state(|state| {
            (
                OldDocuments::copy_documents(&state.keyspace, changes, is_parallel),
                (has_readers && state.published.is_none()).then(|| state.describe_position()),
            )
        });
        old_documents.index_nodes(changes);
        let (old_documents, mut slot_rows) = (Arc::new(old_documents), Vec::new());
        let (node_rows, slot_rows) = (&old_documents.node_rows[..], &mut slot_rows);
        let insertions = node_rows.iter().filter(|change| change.is_insertion);
        (self.inserted_rows).extend(insertions.map(|change| (change.filter_id, change.row)));
        let changed_ids = &mut self.changed_ids;
        let step_documents = self.appends_steps.then(|| old_documents.clone());
        let updates = self.access.write_state(move |state| {
            state.published = state.published.take().or(position);
            let ids;
            (ids, *slot_rows) =
                (state.keyspace).write_documents(&state.catalog, tables, changes, is_parallel);
            changed_ids.extend_from_slice(&ids);
            if let Some(old_documents) = step_documents {
                (old_documents.list_tables()).for_each(|id| state.keep_filter_counts(id));
                state.undo_log.append_slice(ids, old_documents);
            }
            state
                .keyspace
                .reserve_rows(&state.catalog, [node_rows, &*{ slot_rows }])
        });
        policy.finish_hold();
        let update_filters =
            || updates.update_filters(changes, &old_documents, is_parallel, policy);
        let (output, emptied_filters) = match is_parallel {
            true => rayon::join(other_task, update_filters),
            false => (other_task(), update_filters()),
        };
        self.emptied_filters.extend(emptied_filters);
        output
    }
}
