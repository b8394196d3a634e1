//! Access to one index's documents and filter indexes.
//!
//! The documents that a search considers are divided into *partitions*, each with one filter index:
//! - Partition 0 has those with a value in the search's *row field*: the field of its KNN clause, or
//!   else the index's first vector field. Its rows are that field's `NodeId`s.
//! - Without a KNN clause, partition `1 + s` has the other documents of stripe `s`, by slot index.

use crate::plan::{SearchPlan, VectorClause};
use crate::range::RangeMatches;
use crate::{Interruption, Store};
use roaring::RoaringBitmap;
use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, IndexReader};
use vecgraft_model::{NodeId, TableId};
use vecgraft_state::cancellation::{check_cancellation, describe_cancellation};
use vecgraft_state::catalog::IndexEntry;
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
    pub fn new(knn_clause: Option<&VectorClause>, index: &IndexEntry, shards: ShardLayout) -> Self {
        let (table_id, partition_count) = match knn_clause {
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

/// Holds no lock. Its filter index has every row of the pinned position, even after a drop.
pub(crate) struct PartitionReader<'a> {
    pub partition_index: usize,
    pub store: &'a Store,
    plan: &'a SearchPlan,
    filter: Option<Cow<'a, Arc<FilterIndex>>>,
    ranges: &'a [RangeMatches],
    /// The index then reads as empty, which ends an evaluation soon.
    is_cancelled: bool,
}

impl<'a> PartitionReader<'a> {
    /// Starts at the partition of the nodes.
    #[inline]
    pub fn open_reader(
        store: &'a Store,
        plan: &'a SearchPlan,
        ranges: &'a [RangeMatches],
    ) -> Result<Self, Interruption> {
        check_cancellation()?;
        let mut filter = plan.node_filter.as_ref().map(Cow::Borrowed);
        if let (None, Some(table_id)) = (&filter, plan.layout.table_id) {
            let state = store.state.read();
            plan.find_index(&state)?;
            filter = (state.keyspace.node_filters.share_filter(table_id)).map(Cow::Owned);
        }
        Ok(Self {
            partition_index: NODE_PARTITION_INDEX,
            store,
            plan,
            filter,
            ranges,
            is_cancelled: false,
        })
    }

    /// Moves to the next partition that has a filter index. Returns false if there is none.
    pub fn advance_partition(&mut self) -> Result<bool, Interruption> {
        let state = self.store.state.read();
        self.plan.find_index(&state)?;
        for partition_index in self.partition_index + 1..self.plan.layout.partition_count {
            let stripe = &state.keyspace.stripes[partition_index - 1];
            if let Some(filter) = stripe.share_slot_filter(self.plan.index_id) {
                (self.partition_index, self.filter) = (partition_index, Some(Cow::Owned(filter)));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lets cheaper reads run. Fails if the read was cancelled.
    #[inline]
    pub fn finish_step(&mut self) -> Result<(), Interruption> {
        self.check_cancellation();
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
    pub fn find_document_id(&self, state: &State, row: u32) -> Option<DocumentId> {
        let layout = self.plan.layout;
        match self.partition_index {
            NODE_PARTITION_INDEX => state.find_table(layout.table_id?)?.get_label(NodeId(row)),
            partition_index => Some(layout.get_slot_id(partition_index, row)),
        }
    }
}

impl IndexReader for PartitionReader<'_> {
    #[inline]
    fn get_index(&self) -> Option<&FilterIndex> {
        Some(self.filter.as_deref().filter(|_| !self.is_cancelled)?)
    }

    fn visit_values(
        &self,
        rows: impl Iterator<Item = u32>,
        identifier: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) {
        let state = self.store.state.read();
        let find_value = |row| {
            let document = (state.keyspace).get_document(self.find_document_id(&state, row)?)?;
            document.find_inline_value(identifier)
        };
        let _ = (rows.map(|row| find_value(row).unwrap_or_default())).try_for_each(visit);
    }

    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap> {
        self.ranges.get(range_index)?.rows.get(self.partition_index)
    }

    #[inline]
    fn check_cancellation(&mut self) {
        self.is_cancelled = check_cancellation().is_err();
    }
}

/// Calls `visit` with the reader of each partition that has a filter index.
pub(crate) fn visit_partitions(
    store: &Store,
    plan: &SearchPlan,
    ranges: &[RangeMatches],
    mut visit: impl FnMut(&mut PartitionReader) -> Result<(), Interruption>,
) -> Result<(), Interruption> {
    let mut reader = PartitionReader::open_reader(store, plan, ranges)?;
    visit(&mut reader)?;
    while reader.advance_partition()? {
        visit(&mut reader)?;
    }
    reader.finish_step()
}
