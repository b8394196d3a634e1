//! Access to one index's documents and filter indexes under the publish lock.
//!
//! The documents that a search considers are divided into *partitions*, each with one filter index:
//! - Partition 0 has those with a value in the search's *row field*: the field of its KNN clause, or
//!   else the index's first vector field. Its rows are that field's `NodeId`s.
//! - Without a KNN clause, partition `1 + s` has the other documents of stripe `s`, by slot index.

use crate::plan::SearchPlan;
use crate::range::RangeMatches;
use crate::{Interruption, Store};
use parking_lot::RwLockReadGuard;
use roaring::RoaringBitmap;
use std::ops::ControlFlow;
use vecgraft_filter::{FilterIndex, IndexReader};
use vecgraft_model::{NodeId, TableId};
use vecgraft_state::cancellation::{
    check_cancellation, describe_cancellation, is_cancelled, is_scheduling_due,
};
use vecgraft_state::catalog::{IndexEntry, IndexId};
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{DocumentId, ShardLayout, SlotAddress};
use vecgraft_state::store::State;

pub(crate) const NODE_PARTITION_INDEX: usize = 0;

/// One set of rows for each partition.
pub(crate) type RowSets = Vec<RoaringBitmap>;

#[derive(Clone, Copy)]
pub(crate) struct RowAddress {
    pub partition_index: usize,
    pub row: u32,
}

/// How the documents of one search map to rows.
#[derive(Clone, Copy)]
pub(crate) struct RowLayout {
    pub shards: ShardLayout,
    /// The table of the row field.
    pub table_id: Option<TableId>,
    pub partition_count: usize,
}

impl RowLayout {
    pub fn new(plan: &SearchPlan, index: &IndexEntry, shards: ShardLayout) -> Self {
        let (table_id, partition_count) = match plan.clauses.get(plan.filter.get_ranges().len()) {
            Some(knn_clause) => (Some(knn_clause.table.id), 1),
            None => (index.find_first_table(), 1 + shards.get_stripe_count()),
        };
        Self {
            shards,
            table_id,
            partition_count,
        }
    }

    pub fn create_sets(self) -> RowSets {
        vec![RoaringBitmap::new(); self.partition_count]
    }

    /// Returns the row that a version of a document has if it is a member of the index, or `None`
    /// if the search does not consider it.
    pub fn locate_row(self, document_id: DocumentId, document: Document) -> Option<RowAddress> {
        let (partition_index, row) = match self.table_id.and_then(|id| document.find_node_id(id)) {
            Some(node_id) => (NODE_PARTITION_INDEX, node_id.0),
            None => {
                let address = self.shards.get_slot_address(document_id);
                (1 + address.stripe_index as usize, address.slot_index)
            }
        };
        (partition_index < self.partition_count).then_some(RowAddress {
            partition_index,
            row,
        })
    }

    /// `partition_index` must be that of a stripe.
    #[inline]
    pub fn get_slot_id(self, partition_index: usize, slot_index: u32) -> DocumentId {
        self.shards.get_document_id(SlotAddress {
            stripe_index: partition_index as u32 - 1,
            slot_index,
        })
    }
}

/// Holds the publish lock. An evaluation yields it to a waiting `apply` after each term.
pub(crate) struct PartitionReader<'a> {
    pub state: RwLockReadGuard<'a, State>,
    pub partition_index: usize,
    layout: RowLayout,
    index_id: IndexId,
    ranges: &'a [RangeMatches],
    /// The index then reads as empty, which ends an evaluation soon.
    is_cancelled: bool,
}

impl<'a> PartitionReader<'a> {
    /// Starts at the partition of the nodes.
    #[inline]
    pub fn open_reader(
        store: &'a Store,
        plan: &SearchPlan,
        ranges: &'a [RangeMatches],
    ) -> Result<Self, Interruption> {
        check_cancellation()?;
        let state = store.state.read();
        let index = plan.find_index(&state)?;
        Ok(Self {
            partition_index: NODE_PARTITION_INDEX,
            layout: RowLayout::new(plan, index, state.keyspace.layout),
            index_id: index.id,
            state,
            ranges,
            is_cancelled: false,
        })
    }

    /// Lets `apply` and cheaper reads run. Fails if the read was cancelled.
    #[inline]
    pub fn finish_step(&mut self) -> Result<(), Interruption> {
        self.yield_lock();
        match self.is_cancelled {
            true => Err(describe_cancellation().into()),
            false => Ok(()),
        }
    }

    pub fn get_segment_count(&self) -> usize {
        self.get_index().map_or(0, FilterIndex::get_segment_count)
    }

    /// Returns the document that now has `row`. A slot may hold one that is not a member any more.
    #[inline]
    pub fn find_document_id(&self, row: u32) -> Option<DocumentId> {
        match self.partition_index {
            NODE_PARTITION_INDEX => {
                (self.state.find_table(self.layout.table_id?)?).get_label(NodeId(row))
            }
            partition_index => Some(self.layout.get_slot_id(partition_index, row)),
        }
    }
}

impl IndexReader for PartitionReader<'_> {
    #[inline]
    fn get_index(&self) -> Option<&FilterIndex> {
        let keyspace = &self.state.keyspace;
        match self.partition_index.checked_sub(1) {
            _ if self.is_cancelled => None,
            Some(stripe_index) => keyspace.stripes[stripe_index].find_slot_filter(self.index_id),
            None => keyspace.node_filters.find_filter(self.layout.table_id?),
        }
    }

    fn get_value(&self, row: u32, identifier: &[u8]) -> Option<&[u8]> {
        let document = self
            .state
            .keyspace
            .get_document(self.find_document_id(row)?)?;
        document.find_inline_value(identifier)
    }

    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap> {
        self.ranges.get(range_index)?.rows.get(self.partition_index)
    }

    #[inline]
    fn yield_lock(&mut self) {
        if is_scheduling_due() {
            return self.run_unlocked(|| {});
        }
        RwLockReadGuard::bump(&mut self.state);
        self.is_cancelled = is_cancelled();
    }

    fn run_unlocked(&mut self, task: impl FnOnce()) {
        self.is_cancelled = RwLockReadGuard::unlocked(&mut self.state, || {
            task();
            check_cancellation().is_err()
        });
    }
}

/// A scan of all documents that match a plan's filter, one segment of one partition at a time.
#[derive(Default)]
pub(crate) struct MatchScan {
    partition_index: usize,
    segment_index: usize,
}

impl MatchScan {
    /// Calls `visit` with the reader and index of each further segment. Returns `Break` if `visit`
    /// does; the scan can then be continued.
    pub fn visit_segments(
        &mut self,
        store: &Store,
        plan: &SearchPlan,
        ranges: &[RangeMatches],
        mut visit: impl FnMut(&mut PartitionReader, usize) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Interruption> {
        let mut reader = PartitionReader::open_reader(store, plan, ranges)?;
        while self.partition_index < reader.layout.partition_count {
            reader.partition_index = self.partition_index;
            if self.segment_index >= reader.get_segment_count() {
                (self.partition_index, self.segment_index) = (self.partition_index + 1, 0);
                continue;
            }
            self.segment_index += 1;
            if visit(&mut reader, self.segment_index - 1).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            reader.finish_step()?;
        }
        // An index that was dropped meanwhile reads as empty.
        plan.find_index(&reader.state)?;
        Ok(ControlFlow::Continue(()))
    }
}
