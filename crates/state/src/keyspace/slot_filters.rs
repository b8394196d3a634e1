//! The filter indexes of one stripe group's documents that lack the first vector field of an index,
//! which are all documents of an index without vector fields.
//!
//! Their rows are [`SlotRow`]s, which differ between nodes, so neither their order nor an estimate
//! over them may reach an answer. Memory is proportional to the members, not to the slots.

use super::{ShardLayout, SlotAddress, SlotRow, Stripe};
use crate::catalog::{Catalog, IndexEntry, IndexId, IndexSet};
use crate::document::Document;
use roaring::RoaringBitmap;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, Segment, get_segment_index};
use vecgraft_model::TableId;

impl IndexEntry {
    /// Returns the table of the first vector field.
    #[inline]
    pub fn find_first_table(&self) -> Option<TableId> {
        self.table_ids.iter().find_map(|table_id| *table_id)
    }

    /// Returns whether a document with `membership` belongs to this index's slot filters.
    #[inline]
    pub(crate) fn has_slot_row(&self, document: Document, membership: &IndexSet) -> bool {
        membership.contains_index(self.id)
            && (self.find_first_table()).is_none_or(|id| document.find_node_slot(id).is_none())
    }
}

/// Invariant: between runs, no filter index is empty.
#[derive(Default)]
pub struct SlotFilters(BTreeMap<IndexId, Arc<FilterIndex>>);

impl SlotFilters {
    pub fn open_filter(&mut self, index: &IndexEntry) -> &mut Arc<FilterIndex> {
        (self.0.entry(index.id)).or_insert_with(|| FilterIndex::new(index.definition.clone(), None))
    }

    #[inline]
    pub fn find_filter(&self, index_id: IndexId) -> Option<&Arc<FilterIndex>> {
        self.0.get(&index_id)
    }

    pub(crate) fn find_filter_mut(&mut self, index_id: IndexId) -> Option<&mut Arc<FilterIndex>> {
        self.0.get_mut(&index_id)
    }

    pub(crate) fn remove_filter(&mut self, index_id: IndexId) -> Option<Arc<FilterIndex>> {
        self.0.remove(&index_id)
    }

    pub(crate) fn remove_empty_filter(&mut self, index_id: IndexId) {
        if (self.0.get(&index_id)).is_some_and(|filter| filter.get_document_count() == 0) {
            self.0.remove(&index_id);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0
            .values()
            .map(|filter| filter.get_memory_bytes())
            .sum()
    }
}

/// One segment of the slot filters of a group, during a bulk load.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct SlotSegmentId {
    pub group_index: u32,
    segment_index: usize,
}

impl SlotSegmentId {
    fn locate_slot(layout: ShardLayout, stripe_index: u32, slot_index: u32) -> (Self, u32) {
        let SlotRow { group_index, row } = layout.get_slot_row(SlotAddress {
            stripe_index,
            slot_index,
        });
        let segment_index = get_segment_index(row);
        (
            Self {
                group_index,
                segment_index,
            },
            row,
        )
    }

    /// Lists the segments up to that of the last of the stripe's deferred slots.
    pub fn list_segments(
        layout: ShardLayout,
        stripe_index: u32,
        stripe: &Stripe,
    ) -> impl Iterator<Item = Self> + use<> {
        let last = (stripe.deferred_slots.last())
            .map(|&slot_index| Self::locate_slot(layout, stripe_index, slot_index).0);
        last.into_iter().flat_map(|last| {
            (0..=last.segment_index).map(move |segment_index| Self {
                segment_index,
                ..last
            })
        })
    }

    /// Indexes the deferred slots of the group's `stripes` in this segment. Returns the segment of each
    /// index that has one of them, with its number in `catalog`. Discard them if `may_continue` has failed.
    pub fn build_segments(
        self,
        layout: ShardLayout,
        catalog: &Catalog,
        stripes: &[impl Deref<Target = Stripe>],
        may_continue: &dyn Fn() -> bool,
    ) -> Vec<(usize, Segment)> {
        // The members of each index, as indexes into `documents`.
        let mut members = vec![RoaringBitmap::new(); catalog.indexes.len()];
        let mut documents = Vec::new();
        for (stripe_index, stripe) in layout.list_group_stripes(self.group_index).zip(stripes) {
            let locate_slot = |slot_index| Self::locate_slot(layout, stripe_index, slot_index);
            let slots = &stripe.deferred_slots;
            let slots = &slots[slots.partition_point(|&slot| locate_slot(slot).0 < self)..];
            for &slot_index in slots
                .iter()
                .take_while(|&&slot| locate_slot(slot).0 == self)
            {
                let Some(document) = stripe.get_documents().get_document(slot_index) else {
                    continue;
                };
                let membership = catalog.compute_membership(document);
                for (index, members) in catalog.indexes.iter().zip(&mut members) {
                    if index.has_slot_row(document, &membership) {
                        members.insert(documents.len() as u32);
                    }
                }
                documents.push((locate_slot(slot_index).1, document));
            }
        }
        let build_segment = |(index_number, members): (usize, RoaringBitmap)| {
            let filter = FilterIndex::new(catalog.indexes[index_number].definition.clone(), None);
            let rows = members
                .iter()
                .map(|index| documents[index as usize])
                .collect();
            (
                index_number,
                filter.build_segment_while(self.segment_index, rows, may_continue),
            )
        };
        let members = members.into_iter().enumerate();
        (members
            .filter(|(_, own)| !own.is_empty())
            .map(build_segment))
        .collect()
    }
}
