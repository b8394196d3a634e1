//! Builds the key tables and filter indexes of completely loaded stripes, on any number of threads.
//!
//! Each stripe is one task. Once all are done, each segment of a node filter is one task.

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use vecgraft_filter::{Segment, VectorOnlyDocument};
use vecgraft_model::TableId;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{Keyspace, NodeFilters, RowLists, SegmentId, ShardLayout, Stripe};

pub(crate) struct IndexBuilder {
    pub catalog: Arc<Catalog>,
    pub stripes: Vec<RwLock<Stripe>>,
    /// The nodes of each stripe's appended documents, located by slot index.
    pub appended_rows: Vec<Mutex<RowLists<u32>>>,
    /// Takes each of `appended_rows` once its stripe is indexed.
    node_rows: Vec<OnceLock<RowLists<u32>>>,
    next_stripe_index: AtomicUsize,
    /// The segments that no thread has begun to build.
    pending_segments: OnceLock<Mutex<BTreeSet<SegmentId>>>,
    built_segments: Mutex<Vec<(TableId, Segment)>>,
    /// Empty until `finish_keyspace`.
    node_filters: NodeFilters,
}

impl IndexBuilder {
    pub fn new(layout: ShardLayout, catalog: Arc<Catalog>) -> Self {
        let keyspace = Keyspace::new(layout, &catalog);
        Self {
            catalog,
            appended_rows: keyspace.stripes.iter().map(|_| Mutex::default()).collect(),
            node_rows: keyspace.stripes.iter().map(|_| OnceLock::new()).collect(),
            stripes: keyspace.stripes.into_iter().map(RwLock::new).collect(),
            next_stripe_index: AtomicUsize::new(0),
            pending_segments: OnceLock::new(),
            built_segments: Mutex::default(),
            node_filters: keyspace.node_filters,
        }
    }

    /// Runs tasks until every task has been begun. No document may be appended afterwards.
    pub fn run_tasks(&self) {
        let take_index = || Some(self.next_stripe_index.fetch_add(1, Ordering::Relaxed));
        for stripe_index in
            std::iter::from_fn(take_index).take_while(|&index| index < self.stripes.len())
        {
            self.index_stripe(stripe_index);
        }
        let node_rows =
            Vec::from_iter((0..self.stripes.len()).map(|index| self.index_stripe(index)));
        let pending_segments = self.pending_segments.get_or_init(|| {
            Mutex::new(
                node_rows
                    .iter()
                    .flat_map(|rows| rows.list_segments())
                    .collect(),
            )
        });
        let take_segment = || pending_segments.lock().pop_first();
        while let Some(segment_id) = take_segment() {
            self.build_segment(segment_id, &node_rows);
        }
    }

    /// Waits if another thread is indexing the stripe.
    fn index_stripe(&self, stripe_index: usize) -> &RowLists<u32> {
        self.node_rows[stripe_index].get_or_init(|| {
            let stripe = &self.stripes[stripe_index];
            stripe.write().index_keys(&self.catalog);
            // A relay can read the stripe during the long steps.
            let slot_filters = stripe.read().build_slot_filters(&self.catalog);
            stripe.write().set_slot_filters(slot_filters);
            std::mem::take(&mut self.appended_rows[stripe_index].lock())
        })
    }

    fn build_segment(&self, segment_id: SegmentId, node_rows: &[&RowLists<u32>]) {
        let (table_id, segment_index) = segment_id;
        let Some(filter) = self.node_filters.find_filter(table_id) else {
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
            filter.build_segment(segment_index, documents)
        } else {
            // Reading the documents would cost a cache miss for each.
            let documents =
                collect_documents(segment_id, node_rows, &stripes, |_| VectorOnlyDocument);
            filter.build_segment(segment_index, documents)
        };
        self.built_segments.lock().push((table_id, segment));
    }

    /// Every call of `run_tasks` must have returned.
    pub fn finish_keyspace(mut self, layout: ShardLayout) -> Keyspace {
        for (table_id, segment) in self.built_segments.into_inner() {
            let filter = self.node_filters.find_filter_mut(table_id);
            filter
                .expect("a segment must have been built by its filter index")
                .insert_segment(segment);
        }
        let stripes = self.stripes.into_iter().map(RwLock::into_inner);
        Keyspace {
            layout,
            stripes: stripes.collect(),
            node_filters: self.node_filters,
        }
    }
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
