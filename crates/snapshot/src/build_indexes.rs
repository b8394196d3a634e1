//! Builds the key tables and filter indexes of completely loaded stripes, on any number of threads.
//!
//! Each stripe is one task. Once all are done, each segment of a node filter, or of a group's slot
//! filters, is one task. A thread that needs the result of a task runs it, or waits for the thread that is running it.

use crate::memory::wait_for_memory;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Once, OnceLock};
use vecgraft_filter::{Segment, VectorOnlyDocument};
use vecgraft_model::TableId;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{
    Keyspace, NodeFilters, RowLists, SegmentId, ShardLayout, SlotFilters, SlotSegmentId, Stripe,
};

/// What the build of a segment allocates between two checks.
const STEP_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum SegmentTask {
    Node(SegmentId),
    Slot(SlotSegmentId),
}

pub(crate) struct IndexBuilder {
    layout: ShardLayout,
    pub catalog: Arc<Catalog>,
    pub stripes: Vec<RwLock<Stripe>>,
    /// The nodes of each stripe's appended documents, located by slot index.
    pub appended_rows: Vec<Mutex<RowLists<u32>>>,
    /// Takes each of `appended_rows` once its stripe is indexed.
    node_rows: Vec<OnceLock<RowLists<u32>>>,
    next_stripe_index: AtomicUsize,
    /// Each segment with the state of its task.
    segments: OnceLock<Vec<(SegmentTask, Once)>>,
    next_segment_index: AtomicUsize,
    built_segments: Mutex<Vec<(TableId, Segment)>>,
    empty_filters: NodeFilters,
    node_filters: OnceLock<NodeFilters>,
    slot_filters: Mutex<Vec<SlotFilters>>,
    /// Set once a task was left out or stopped for lack of memory.
    is_incomplete: AtomicBool,
}

impl IndexBuilder {
    pub fn new(layout: ShardLayout, catalog: Arc<Catalog>) -> Self {
        let keyspace = Keyspace::new(layout, &catalog);
        Self {
            layout,
            is_incomplete: AtomicBool::new(false),
            catalog,
            slot_filters: Mutex::new(keyspace.slot_filters),
            appended_rows: keyspace.stripes.iter().map(|_| Mutex::default()).collect(),
            node_rows: keyspace.stripes.iter().map(|_| OnceLock::new()).collect(),
            stripes: keyspace.stripes.into_iter().map(RwLock::new).collect(),
            next_stripe_index: AtomicUsize::new(0),
            segments: OnceLock::new(),
            next_segment_index: AtomicUsize::new(0),
            built_segments: Mutex::default(),
            empty_filters: keyspace.node_filters,
            node_filters: OnceLock::new(),
        }
    }

    /// Runs tasks until all are done, and returns the node filters. No document may be appended afterwards.
    pub fn build_indexes(&self) -> &NodeFilters {
        for stripe_index in list_task_order(&self.next_stripe_index, self.stripes.len()) {
            self.index_stripe(stripe_index);
        }
        let node_rows =
            Vec::from_iter((0..self.stripes.len()).map(|index| self.index_stripe(index)));
        let segments = self.segments.get_or_init(|| {
            let node_ids = node_rows.iter().flat_map(|rows| rows.list_segments());
            let slot_ids = (self.stripes.iter().zip(0..)).flat_map(|(stripe, stripe_index)| {
                SlotSegmentId::list_segments(self.layout, stripe_index, &stripe.read())
            });
            let tasks = (node_ids.map(SegmentTask::Node)).chain(slot_ids.map(SegmentTask::Slot));
            Vec::from_iter(
                BTreeSet::from_iter(tasks)
                    .into_iter()
                    .map(|task| (task, Once::new())),
            )
        });
        for index in list_task_order(&self.next_segment_index, segments.len()) {
            let (task, state) = &segments[index];
            state.call_once(|| match *task {
                _ if !self.has_memory() => {}
                SegmentTask::Node(segment_id) => self.build_segment(segment_id, &node_rows),
                SegmentTask::Slot(segment_id) => self.build_slot_segments(segment_id),
            });
        }
        self.node_filters.get_or_init(|| {
            let mut filters = NodeFilters::from_catalog(&self.catalog);
            for (table_id, segment) in std::mem::take(&mut *self.built_segments.lock()) {
                (filters.find_filter_mut(table_id))
                    .expect("a segment must have been built by its filter index")
                    .insert_segment(segment);
            }
            filters
        })
    }

    /// Waits for the memory of a step. Once that has failed, no thread continues.
    fn has_memory(&self) -> bool {
        if !self.is_incomplete.load(Ordering::Relaxed) && wait_for_memory(STEP_BYTES).is_none() {
            self.is_incomplete.store(true, Ordering::Relaxed);
        }
        !self.is_incomplete.load(Ordering::Relaxed)
    }

    /// Waits if another thread is indexing the stripe.
    fn index_stripe(&self, stripe_index: usize) -> &RowLists<u32> {
        self.node_rows[stripe_index].get_or_init(|| {
            self.stripes[stripe_index].write().index_keys(&self.catalog);
            std::mem::take(&mut self.appended_rows[stripe_index].lock())
        })
    }

    fn build_slot_segments(&self, segment_id: SlotSegmentId) {
        let stripe_indexes = self.layout.list_group_stripes(segment_id.group_index);
        let stripes = Vec::from_iter(stripe_indexes.map(|own| self.stripes[own as usize].read()));
        let segments =
            segment_id.build_segments(self.layout, &self.catalog, &stripes, &|| self.has_memory());
        let filters = &mut self.slot_filters.lock()[segment_id.group_index as usize];
        for (index_number, segment) in segments {
            (filters.open_filter(&self.catalog.indexes[index_number])).insert_segment(segment);
        }
    }

    fn build_segment(&self, segment_id: SegmentId, node_rows: &[&RowLists<u32>]) {
        let (table_id, segment_index) = segment_id;
        let Some(filter) = self.empty_filters.find_filter(table_id) else {
            return;
        };
        let stripes = Vec::from_iter(self.stripes.iter().map(RwLock::read));
        let has_filter_fields = (self.catalog.indexes.iter())
            .any(|index| index.table_ids.len() > 1 && index.table_ids.contains(&Some(table_id)));
        let has_expiries = (stripes.iter()).any(|stripe| {
            stripe
                .get_expiries()
                .list_entries(0..=u64::MAX)
                .next()
                .is_some()
        });
        let segment = if has_filter_fields || has_expiries {
            let documents = collect_documents(segment_id, node_rows, &stripes, |document| document);
            filter.build_segment_while(segment_index, documents, &|| self.has_memory())
        } else {
            // Reading the documents would cost a cache miss for each.
            let documents =
                collect_documents(segment_id, node_rows, &stripes, |_| VectorOnlyDocument);
            filter.build_segment_while(segment_index, documents, &|| self.has_memory())
        };
        self.built_segments.lock().push((table_id, segment));
    }

    pub fn finish_keyspace(self) -> Option<Keyspace> {
        self.build_indexes();
        let mut stripes = Vec::from_iter(self.stripes.into_iter().map(RwLock::into_inner));
        (stripes.iter_mut()).for_each(|stripe| stripe.deferred_slots = Vec::new());
        (!self.is_incomplete.into_inner()).then(|| Keyspace {
            layout: self.layout,
            stripes,
            slot_filters: self.slot_filters.into_inner(),
            node_filters: (self.node_filters.into_inner()).expect("build_indexes sets them"),
        })
    }
}

/// Yields the tasks that no other thread has taken from `next_index`, and then all tasks.
fn list_task_order(next_index: &AtomicUsize, task_count: usize) -> impl Iterator<Item = usize> {
    std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed))
        .take_while(move |&index| index < task_count)
        .chain(0..task_count)
}

/// Returns the rows of a segment whose documents are still stored, each with its converted document.
fn collect_documents<'a, Output>(
    segment_id: SegmentId,
    node_rows: &[&RowLists<u32>],
    stripes: &'a [RwLockReadGuard<'_, Stripe>],
    convert_document: impl Fn(Document<'a>) -> Output,
) -> Vec<(u32, Output)> {
    let row_lists = node_rows.iter().map(|rows| rows.get_rows(segment_id));
    let mut documents = Vec::with_capacity(row_lists.clone().map(<[_]>::len).sum());
    for (rows, stripe) in row_lists.zip(stripes) {
        for &(row, slot_index) in rows {
            if let Some(document) = stripe.get_documents().get_document(slot_index) {
                documents.push((row, convert_document(document)));
            }
        }
    }
    documents
}
