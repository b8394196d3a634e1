//! Access to one index's documents and filter indexes under the publish lock.
//!
//! The documents that a search considers are divided into *partitions*, each with one filter index:
//! - Partition 0 has those with a value in the search's *row field*: the field of its KNN clause, or
//!   else the index's first vector field. Its rows are that field's `NodeId`s.
//! - Without a KNN clause, partition `1 + s` has the other documents of stripe `s`, by slot index.

use super::plan::SearchPlan;
use super::range::RangeMatches;
use super::{Interruption, Store};
use crate::catalog::IndexEntry;
use crate::document::Document;
use crate::keyspace::{DocumentId, ShardLayout, SlotAddress};
use crate::store::State;
use crate::table::Table;
use parking_lot::RwLockReadGuard;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::ops::ControlFlow;
use vecgraft_filter::{CompiledFilter, DocumentSource, FilterIndex};
use vecgraft_memory::prefetch_cache_line;
use vecgraft_model::{NodeId, TableId};

pub(super) const NODE_PARTITION_INDEX: usize = 0;

/// One set of rows for each partition.
pub(super) type RowSets = Vec<RoaringBitmap>;

#[derive(Clone, Copy)]
pub(super) struct RowAddress {
    pub partition_index: usize,
    pub row: u32,
}

/// How the documents of one search map to rows.
#[derive(Clone, Copy)]
pub(super) struct RowLayout {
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

#[derive(Clone, Copy)]
pub(super) struct IndexView<'a> {
    pub state: &'a State,
    pub plan: &'a SearchPlan,
    pub index: &'a IndexEntry,
}

pub(super) struct PartitionView<'a> {
    pub partition_index: usize,
    pub filter_index: &'a FilterIndex,
    view: IndexView<'a>,
    layout: RowLayout,
    /// Set in the partition of the nodes.
    table: Option<&'a Table>,
    filter: &'a CompiledFilter,
    ranges: &'a [RangeMatches],
}

impl<'a> IndexView<'a> {
    pub fn get_row_layout(&self) -> RowLayout {
        RowLayout::new(self.plan, self.index, self.state.keyspace.layout)
    }

    /// Returns `None` if the partition has no filter index, and so no documents.
    #[inline]
    pub fn open_partition(
        &self,
        partition_index: usize,
        ranges: &'a [RangeMatches],
    ) -> Option<PartitionView<'a>> {
        let (keyspace, layout) = (&self.state.keyspace, self.get_row_layout());
        let (filter_index, table) = match partition_index.checked_sub(1) {
            Some(stripe_index) => (
                keyspace.stripes[stripe_index].find_slot_filter(self.index.id)?,
                None,
            ),
            None => {
                let table = self.state.find_table(layout.table_id?)?;
                (keyspace.node_filters.find_filter(table.id)?, Some(&**table))
            }
        };
        Some(PartitionView {
            partition_index,
            filter_index,
            view: *self,
            layout,
            table,
            filter: &self.plan.filter,
            ranges,
        })
    }

    /// Opens the only partition of a search with a KNN clause.
    #[inline]
    pub fn open_nodes(&self, ranges: &'a [RangeMatches]) -> PartitionView<'a> {
        (self.open_partition(NODE_PARTITION_INDEX, ranges))
            .expect("a vector field must have a filter index")
    }
}

impl<'a> PartitionView<'a> {
    /// Returns the document that now has `row`. A slot may hold one that is not a member any more.
    #[inline]
    pub fn find_document_id(&self, row: u32) -> Option<DocumentId> {
        match self.table {
            Some(table) => table.get_label(NodeId(row)),
            None => Some(self.layout.get_slot_id(self.partition_index, row)),
        }
    }

    #[inline]
    pub fn find_document(&self, row: u32) -> Option<(DocumentId, Document<'a>)> {
        let document_id = self.find_document_id(row)?;
        Some((
            document_id,
            self.view.state.keyspace.get_document(document_id)?,
        ))
    }

    /// Returns false for a row that is not a member.
    #[inline]
    pub fn matches_row(&self, row: u32) -> bool {
        self.filter_index.matches_row(self.filter, row, self)
    }

    /// Issues the prefetches for `matches_row` together, so that their page walks overlap.
    #[inline]
    pub fn prefetch_checks(&self, rows: impl Iterator<Item = u32>) {
        let mut addresses = SmallVec::<[_; 128]>::new();
        for row in rows {
            (self.filter_index)
                .visit_check_addresses(self.filter, row, |address| addresses.push(address));
        }
        addresses.into_iter().for_each(prefetch_cache_line);
    }

    /// In the partition of the nodes, the result is equal on every node.
    pub fn estimate_match_count(&self) -> f64 {
        self.filter_index.estimate_match_count(self.filter, self)
    }

    pub fn select_matches(&self, segment_index: usize) -> Cow<'_, RoaringBitmap> {
        self.filter_index
            .select_matches(self.filter, segment_index, self)
    }

    /// Appends the matches in one segment of the partition of the nodes, in ascending order.
    pub fn append_nodes(&self, segment_index: usize, node_ids: &mut Vec<NodeId>) {
        (self.filter_index).append_matches(self.filter, segment_index, self, NodeId, node_ids);
    }
}

impl DocumentSource for PartitionView<'_> {
    fn get_value(&self, row: u32, field_index: usize) -> Option<&[u8]> {
        let identifier = &self.view.index.definition.fields[field_index].identifier;
        self.find_document(row)?.1.find_inline_value(identifier)
    }

    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap> {
        self.ranges.get(range_index)?.rows.get(self.partition_index)
    }
}

/// A scan of all documents that match a plan's filter, one segment of one partition at a time.
#[derive(Default)]
pub(super) struct MatchScan {
    partition_index: usize,
    segment_index: usize,
}

impl MatchScan {
    /// Calls `visit` with the partition and index of each further segment, and lets a waiting `apply`
    /// run between segments. Returns `Break` if `visit` does; the scan can then be continued.
    pub fn visit_segments(
        &mut self,
        store: &Store,
        plan: &SearchPlan,
        ranges: &[RangeMatches],
        mut visit: impl FnMut(&PartitionView, usize) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Interruption> {
        let mut state = store.state.read();
        loop {
            let view = plan.open_view(&state)?;
            let partition = loop {
                if self.partition_index >= view.get_row_layout().partition_count {
                    return Ok(ControlFlow::Continue(()));
                }
                match view.open_partition(self.partition_index, ranges) {
                    Some(partition)
                        if self.segment_index < partition.filter_index.get_segment_count() =>
                    {
                        break partition;
                    }
                    _ => (self.partition_index, self.segment_index) = (self.partition_index + 1, 0),
                }
            };
            self.segment_index += 1;
            if visit(&partition, self.segment_index - 1).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            RwLockReadGuard::bump(&mut state);
        }
    }
}
