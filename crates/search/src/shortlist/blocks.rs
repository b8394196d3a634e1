//! Reads blocks of rows in the order of their bounds, until no further block can have a hit.
//!
//! If the filter is independent of the order, that reads about one block's worth of documents for each
//! hit, whatever the size of the index.

use super::collector::ShortlistBuilder;
use crate::order::SortValue;
use crate::selection::SegmentRows;
use crate::view::{DOCUMENT_GROUP_SIZE, Partitions, SegmentId};
use crate::{Interruption, Search};
use roaring::RoaringBitmap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use vecgraft_filter::{
    BLOCK_ROW_COUNT, BoundOrder, IndexReader, KeyEncoder, SortPrefix, get_block_rows,
};

/// Once this many blocks are listed, they are read before the next segment is. That bounds the memory.
const MAX_LISTED_BLOCK_COUNT: usize = 8192;
/// Bounds cannot save much with up to this many rows for each hit.
const MIN_ROWS_PER_HIT: usize = 4;
/// Visiting a block costs as much as reading this many documents.
const BLOCK_COST: usize = 4;

/// The prefixes of a value and a key.
type Rank = (SortPrefix, SortPrefix);

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Block {
    /// No row of the block ranks lower.
    bound: Rank,
    segment_id: SegmentId,
    block_index: u32,
}

/// Returns the blocks that have one of `rows`. If most have one, it includes the others.
fn list_block_indexes(rows: &RoaringBitmap) -> Vec<u32> {
    let [first_index, last_index] =
        [rows.min(), rows.max()].map(|row| row.unwrap_or(0) / BLOCK_ROW_COUNT);
    if rows.len() > u64::from(last_index - first_index) {
        return (first_index..=last_index).collect();
    }
    let mut indexes = Vec::from_iter(rows.iter().map(|row| row / BLOCK_ROW_COUNT));
    indexes.dedup();
    indexes
}

impl ShortlistBuilder<'_> {
    /// Without a `value_order`, all of `rows` must have the same value.
    pub fn add_leading_rows(
        &mut self,
        partitions: &mut Partitions,
        rows: &SegmentRows,
        value_order: Option<BoundOrder>,
    ) -> Result<(), Interruption> {
        let Some(key_encoder) = KeyEncoder::new(&self.search.index.definition)
            .filter(|_| rows.count_rows() / MIN_ROWS_PER_HIT > self.hit_count)
        else {
            return self.add_all_rows(rows);
        };
        let mut segments = Vec::from_iter(&rows.0);
        // Values often grow with the time of the write, and so with the row.
        if value_order.is_some() && self.sort_plan.is_descending {
            segments.reverse();
        }
        let mut scan = BlockScan {
            collector: self,
            partitions,
            rows,
            value_order,
            key_encoder,
            blocks: Vec::new(),
            tightening_budget: 0,
        };
        for (&segment_id, rows) in segments {
            scan.list_blocks(segment_id, rows)?;
            if scan.blocks.len() >= MAX_LISTED_BLOCK_COUNT {
                scan.read_blocks()?;
            }
        }
        scan.read_blocks()
    }
}

struct BlockScan<'a, 'c, 'p> {
    collector: &'a mut ShortlistBuilder<'c>,
    partitions: &'a mut Partitions<'p>,
    rows: &'a SegmentRows,
    value_order: Option<BoundOrder>,
    key_encoder: KeyEncoder<'c>,
    blocks: Vec<Reverse<Block>>,
    /// In documents. Tightening loose bounds at most doubles the cost of a scan.
    tightening_budget: usize,
}

impl BlockScan<'_, '_, '_> {
    /// Returns the highest bound of a block that can have a further hit.
    fn get_max_bound(&self) -> Rank {
        let Some(last_key) = self.collector.get_last_key() else {
            return (SortPrefix::MAX, SortPrefix::MAX);
        };
        let key_prefix = (self.key_encoder.encode_key(&last_key.key)).unwrap_or(SortPrefix::MAX);
        let SortValue::Text(text) = &last_key.value else {
            return (SortPrefix::MAX, key_prefix);
        };
        let value_prefix = SortPrefix::from_value(Some(&text.bytes), text.is_descending);
        match SortPrefix::is_truncated(&text.bytes) {
            true => (value_prefix, SortPrefix::MAX),
            false => (value_prefix, key_prefix),
        }
    }

    fn list_blocks(
        &mut self,
        segment_id: SegmentId,
        rows: &RoaringBitmap,
    ) -> Result<(), Interruption> {
        let (max_bound, segment_index) = (self.get_max_bound(), segment_id.segment_index);
        let Some(index) = self
            .partitions
            .get_reader(segment_id.partition_index)?
            .get_index()
        else {
            return Ok(());
        };
        let (mut block_indexes, mut value_bounds) = (list_block_indexes(rows), Vec::new());
        if let Some(order) = self.value_order {
            let all_indexes = std::mem::take(&mut block_indexes).into_iter();
            index.visit_bounds(order, segment_index, all_indexes, |block_index, bound| {
                if bound <= max_bound.0 {
                    block_indexes.push(block_index);
                    value_bounds.push(bound);
                }
            });
        }
        let mut value_bounds = value_bounds.into_iter();
        let add_block = |block_index, key_bound| {
            let bound = (value_bounds.next().unwrap_or(SortPrefix::MAX), key_bound);
            if bound <= max_bound {
                self.blocks.push(Reverse(Block {
                    bound,
                    segment_id,
                    block_index,
                }));
            }
        };
        index.visit_bounds(
            BoundOrder::Key,
            segment_index,
            block_indexes.into_iter(),
            add_block,
        );
        Ok(())
    }

    fn read_blocks(&mut self) -> Result<(), Interruption> {
        let mut blocks = BinaryHeap::from(std::mem::take(&mut self.blocks));
        let (mut max_bound, mut group) = (self.get_max_bound(), Vec::new());
        while let Some(Reverse(block)) = blocks.pop()
            && block.bound <= max_bound
        {
            let rows = self.rows.0[&block.segment_id].range(get_block_rows(block.block_index));
            group.extend(rows.map(|row| block.segment_id.locate_row(row)));
            self.tightening_budget += BLOCK_COST;
            if group.len() >= DOCUMENT_GROUP_SIZE / 2 {
                self.collector.add_group(&group)?;
                self.tightening_budget += group.len();
                max_bound = self.get_max_bound();
                group.clear();
            }
            if self.tightening_budget >= BLOCK_ROW_COUNT as usize {
                self.tighten_bounds(block)?;
            }
        }
        self.collector.add_group(&group)
    }

    fn tighten_bounds(
        &mut self,
        Block {
            segment_id,
            block_index,
            ..
        }: Block,
    ) -> Result<(), Interruption> {
        let Some(index) = self
            .partitions
            .get_reader(segment_id.partition_index)?
            .get_index()
        else {
            return Ok(());
        };
        let orders = self.value_order.into_iter().chain([BoundOrder::Key]);
        let mut loose_orders = orders
            .filter(|&order| index.has_loose_bound(order, block_index))
            .peekable();
        if loose_orders.peek().is_some() {
            let loose_orders = Vec::from_iter(loose_orders);
            let Search { store, plan, .. } = self.collector.search;
            let state = store.state.read();
            plan.find_index(&state)?;
            let addresses = get_block_rows(block_index).map(|row| segment_id.locate_row(row));
            let documents = plan.layout.find_documents(&state, addresses).flatten();
            let documents = Vec::from_iter(documents.map(|(_, document)| document));
            for order in loose_orders {
                index.tighten_bound(order, block_index, &documents);
            }
            self.tightening_budget -= documents.len();
        }
        Ok(())
    }
}
