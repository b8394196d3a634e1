//! Access to one index's documents and filter indexes.
//!
//! The documents that a search considers are divided into *partitions*, each with one filter index:
//! - Partition 0 has those with a value in the search's *row field*: the field of its KNN clause, or
//!   else the index's first vector field. Its rows are that field's `SlotIndex`s.
//! - Without a KNN clause, partition `1 + g` has the other documents of stripe group `g`, by `SlotRow`.

use crate::plan::{SearchPlan, VectorClause};
use crate::range::RangeMatches;
use crate::{Interruption, Store};
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, IndexReader, get_segment_index};
use vecgraft_model::{SlotIndex, TableId};
use vecgraft_state::cancellation::{check_cancellation, describe_cancellation};
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{DocumentId, ShardLayout, SlotAddress, SlotRow};
use vecgraft_state::store::State;

pub(crate) const NODE_PARTITION_INDEX: usize = 0;
/// The rows whose documents a search reads in one hold of the publish lock.
pub(crate) const DOCUMENT_GROUP_SIZE: usize = 64;

/// One set of rows for each partition.
pub(crate) type RowSets = Vec<RoaringBitmap>;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(crate) struct RowAddress {
    pub partition_index: usize,
    pub row: u32,
}

impl RowAddress {
    pub fn get_node(self) -> Option<SlotIndex> {
        (self.partition_index == NODE_PARTITION_INDEX).then_some(SlotIndex(self.row))
    }

    pub fn get_segment_id(self) -> SegmentId {
        SegmentId {
            partition_index: self.partition_index,
            segment_index: get_segment_index(self.row),
        }
    }
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct SegmentId {
    pub partition_index: usize,
    pub segment_index: usize,
}

impl SegmentId {
    pub fn locate_row(self, row: u32) -> RowAddress {
        RowAddress {
            partition_index: self.partition_index,
            row,
        }
    }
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
            None => (index.find_first_table(), 1 + shards.get_group_count()),
        };
        Self {
            shards,
            table_id,
            partition_count,
        }
    }

    pub fn create_sets(self) -> RowSets {
        Vec::from_iter((0..self.partition_count).map(|_| RoaringBitmap::new()))
    }

    /// Returns the row that a version of a document has if it is a member of the index, or `None`
    /// if the search does not consider it.
    pub fn locate_row(self, document_id: DocumentId, document: Document) -> Option<RowAddress> {
        let address = match self.table_id.and_then(|id| document.find_node_slot(id)) {
            Some(SlotIndex(row)) => RowAddress {
                partition_index: NODE_PARTITION_INDEX,
                row,
            },
            None => self.locate_slot(document_id),
        };
        (address.partition_index < self.partition_count).then_some(address)
    }

    /// Returns the row of a document without the row field.
    pub fn locate_slot(self, document_id: DocumentId) -> RowAddress {
        self.locate_address(self.shards.get_slot_address(document_id))
    }

    pub fn locate_address(self, address: SlotAddress) -> RowAddress {
        let SlotRow { group_index, row } = self.shards.get_slot_row(address);
        RowAddress {
            partition_index: 1 + group_index as usize,
            row,
        }
    }

    /// Returns the document that now has a row. A slot may hold one that is not a member.
    #[inline]
    pub fn find_document_id(self, state: &State, address: RowAddress) -> Option<DocumentId> {
        match address.partition_index {
            NODE_PARTITION_INDEX => state
                .find_table(self.table_id?)?
                .get_label(SlotIndex(address.row)),
            partition_index => Some(self.get_slot_id(partition_index, address.row)),
        }
    }

    /// Returns the document that now has each of a few rows. Their cache misses overlap.
    #[inline]
    pub fn find_documents(
        self,
        state: &State,
        addresses: impl Iterator<Item = RowAddress>,
    ) -> impl Iterator<Item = Option<(DocumentId, Document<'_>)>> {
        let ids: SmallVec<[_; DOCUMENT_GROUP_SIZE]> = addresses
            .map(|address| self.find_document_id(state, address))
            .collect();
        (state.keyspace).prefetch_documents(ids.iter().flatten().copied());
        (ids.into_iter()).map(|id| Some((id?, state.keyspace.get_document(id?)?)))
    }

    /// `partition_index` must be that of a stripe group.
    #[inline]
    pub fn get_slot_id(self, partition_index: usize, row: u32) -> DocumentId {
        let group_index = partition_index as u32 - 1;
        (self.shards).get_document_id(self.shards.get_row_address(SlotRow { group_index, row }))
    }
}

/// Holds no lock. Its filter index has every row of the pinned position, even after a drop.
pub(crate) struct PartitionReader<'a> {
    pub partition_index: usize,
    store: &'a Store,
    plan: &'a SearchPlan,
    layout: RowLayout,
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
        Self::open_layout(store, plan, plan.layout, ranges)
    }

    #[inline]
    fn open_layout(
        store: &'a Store,
        plan: &'a SearchPlan,
        layout: RowLayout,
        ranges: &'a [RangeMatches],
    ) -> Result<Self, Interruption> {
        check_cancellation()?;
        let is_planned = layout.table_id == plan.layout.table_id;
        let mut filter = (plan.node_filter.as_ref().filter(|_| is_planned)).map(Cow::Borrowed);
        if let (None, Some(table_id)) = (&filter, layout.table_id) {
            let state = store.state.read();
            plan.find_index(&state)?;
            filter = (state.keyspace.node_filters.share_filter(table_id)).map(Cow::Owned);
        }
        Ok(Self {
            partition_index: NODE_PARTITION_INDEX,
            store,
            plan,
            layout,
            filter,
            ranges,
            is_cancelled: false,
        })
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
}

impl IndexReader for PartitionReader<'_> {
    #[inline]
    fn get_index(&self) -> Option<&FilterIndex> {
        Some(self.filter.as_deref().filter(|_| !self.is_cancelled)?)
    }

    fn visit_values(
        &self,
        rows: &[u32],
        identifier: &[u8],
        visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) {
        let state = self.store.state.read();
        let partition_index = self.partition_index;
        let addresses = rows.iter().map(|&row| RowAddress {
            partition_index,
            row,
        });
        let _ = (self.layout.find_documents(&state, addresses))
            .map(|entry| entry.and_then(|(_, document)| document.find_inline_value(identifier)))
            .map(Option::unwrap_or_default)
            .try_for_each(visit);
    }

    fn get_range_matches(&self, range_index: usize) -> Option<&RoaringBitmap> {
        self.ranges.get(range_index)?.rows.get(self.partition_index)
    }

    fn get_key_rows(&self) -> Option<&RoaringBitmap> {
        self.plan.key_rows.get(self.partition_index)
    }

    #[inline]
    fn check_cancellation(&mut self) {
        self.is_cancelled = check_cancellation().is_err();
    }
}

/// One reader for each partition.
pub(crate) struct Partitions<'a>(Vec<PartitionReader<'a>>);

impl<'a> Partitions<'a> {
    pub fn open_readers(
        store: &'a Store,
        plan: &'a SearchPlan,
        ranges: &'a [RangeMatches],
    ) -> Result<Self, Interruption> {
        Self::open_stripes(PartitionReader::open_reader(store, plan, ranges)?)
    }

    /// Opens the partitions of `plan.text_layout`.
    pub fn open_text_readers(store: &'a Store, plan: &'a SearchPlan) -> Result<Self, Interruption> {
        Self::open_stripes(PartitionReader::open_layout(
            store,
            plan,
            plan.text_layout,
            &[],
        )?)
    }

    fn open_stripes(node_reader: PartitionReader<'a>) -> Result<Self, Interruption> {
        let PartitionReader {
            store,
            plan,
            layout,
            ranges,
            ..
        } = node_reader;
        let mut readers = Vec::with_capacity(layout.partition_count);
        readers.push(node_reader);
        if layout.partition_count > 1 {
            let filters = plan.share_slot_filters(store)?.iter();
            readers.extend(
                filters
                    .zip(1..)
                    .map(|(filter, partition_index)| PartitionReader {
                        partition_index,
                        store,
                        plan,
                        layout,
                        filter: filter.as_ref().map(Cow::Borrowed),
                        ranges,
                        is_cancelled: false,
                    }),
            );
        }
        Ok(Self(readers))
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = &FilterIndex> {
        self.0.iter().filter_map(IndexReader::get_index)
    }

    pub fn list_segments(&self) -> Vec<SegmentId> {
        let list_own = |reader: &PartitionReader| {
            let partition_index = reader.partition_index;
            (0..reader.get_segment_count()).map(move |segment_index| SegmentId {
                partition_index,
                segment_index,
            })
        };
        self.0.iter().flat_map(list_own).collect()
    }

    /// Begins a step on a partition.
    pub fn get_reader(
        &mut self,
        partition_index: usize,
    ) -> Result<&mut PartitionReader<'a>, Interruption> {
        let reader = &mut self.0[partition_index];
        reader.finish_step().map(|()| reader)
    }

    /// Fails if the read was cancelled, and a result may be incomplete.
    pub fn finish_reads(mut self) -> Result<(), Interruption> {
        self.0[0].finish_step()
    }
}
