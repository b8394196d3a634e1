//! The filter index of each vector field. Its rows are the field's `NodeId`s, which the primary
//! assigns, so it is equal on every node whatever the shard count.
//!
//! Invariant: its members are the nodes that stored documents refer to. A torn copy can have several
//! documents for one node; [`NodeFilters::repair_contested_rows`] makes those rows exact.

use super::stripe::Stripe;
use crate::catalog::Catalog;
use crate::document::{Document, VectorReference};
use hashbrown::HashMap;
use rayon::prelude::*;
use roaring::RoaringBitmap;
use std::ops::Range;
use vecgraft_filter::{FilterIndex, RowUpdate, TermUpdate, get_segment_index};
use vecgraft_model::{NodeId, TableId};

/// One segment of the filter index of one table.
pub type SegmentId = (TableId, usize);

/// The rows of some documents by segment, each with a value that locates its document.
#[derive(Default)]
pub struct RowLists<Locator>(HashMap<SegmentId, Vec<(u32, Locator)>>);

impl<Locator: Clone> RowLists<Locator> {
    #[inline]
    pub fn push_document(&mut self, document: Document, locator: Locator) {
        for VectorReference { table_id, node_id } in document.get_vector_references() {
            let rows = self.0.entry((table_id, get_segment_index(node_id.0)));
            rows.or_default().push((node_id.0, locator.clone()));
        }
    }

    pub fn list_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.0.keys().copied()
    }

    pub fn get_rows(&self, segment_id: SegmentId) -> &[(u32, Locator)] {
        self.0.get(&segment_id).map_or(&[], Vec::as_slice)
    }
}

/// The net effect on the node filters of any number of writes to one stripe.
#[derive(Default)]
pub struct StripeChanges {
    written_slots: RoaringBitmap,
    /// The documents that `written_slots` held before their first write.
    old_bytes: Vec<u8>,
    removals: RowLists<Range<usize>>,
    /// Located by slot index.
    insertions: RowLists<u32>,
}

impl StripeChanges {
    /// Call it before each write.
    #[inline]
    pub(crate) fn record_write(&mut self, slot_index: u32, old_document: Option<Document>) {
        if self.written_slots.insert(slot_index)
            && let Some(document) = old_document
        {
            let start = self.old_bytes.len();
            self.old_bytes.extend_from_slice(document.get_bytes());
            (self.removals).push_document(document, start..self.old_bytes.len());
        }
    }

    /// Call it after the last write. It calls `visit` with each written slot that is occupied.
    pub fn finish_writes(&mut self, stripe: &Stripe, mut visit: impl FnMut(u32, Document)) {
        for slot_index in &self.written_slots {
            if let Some(document) = stripe.get_documents().get_document(slot_index) {
                self.insertions.push_document(document, slot_index);
                visit(slot_index, document);
            }
        }
    }

    fn list_updates<'a>(
        &'a self,
        stripe: &'a Stripe,
        segment_id: SegmentId,
    ) -> impl Iterator<Item = RowUpdate<Document<'a>>> {
        let removals = (self.removals.get_rows(segment_id).iter()).map(|(row, range)| RowUpdate {
            row: *row,
            old_document: Some(Document::from_valid_bytes(&self.old_bytes[range.clone()])),
            new_document: None,
        });
        let insertions = self.insertions.get_rows(segment_id).iter();
        removals.chain(insertions.map(|&(row, slot_index)| RowUpdate {
            row,
            old_document: None,
            new_document: stripe.get_documents().get_document(slot_index),
        }))
    }
}

/// One for each vector field of the catalog's indexes, sorted by table id.
#[derive(Default)]
pub struct NodeFilters(Vec<(TableId, FilterIndex)>);

impl NodeFilters {
    /// Adopts `catalog`, and returns the filter indexes of the fields that it no longer has.
    pub(crate) fn set_catalog(&mut self, catalog: &Catalog) -> Vec<FilterIndex> {
        let is_dropped = |(table_id, _): &mut (TableId, _)| {
            (catalog.find_table(*table_id)).is_none_or(|table| !table.is_indexed)
        };
        let dropped_filters = self.0.extract_if(.., is_dropped);
        let dropped_filters = dropped_filters.map(|(_, filter)| filter).collect();
        for index in &catalog.indexes {
            for (field_index, &table_id) in index.table_ids.iter().enumerate() {
                if let Some(table_id) = table_id
                    && let Err(filter_number) = self.search_filter(table_id)
                {
                    let filter = FilterIndex::new(index.definition.clone(), Some(field_index));
                    self.0.insert(filter_number, (table_id, filter));
                }
            }
        }
        dropped_filters
    }

    #[inline]
    fn search_filter(&self, table_id: TableId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&table_id, |(id, _)| *id)
    }

    /// Returns `None` if the table's index was dropped.
    #[inline]
    pub fn find_filter(&self, table_id: TableId) -> Option<&FilterIndex> {
        Some(&self.0[self.search_filter(table_id).ok()?].1)
    }

    #[inline]
    pub fn find_filter_mut(&mut self, table_id: TableId) -> Option<&mut FilterIndex> {
        let filter_number = self.search_filter(table_id).ok()?;
        Some(&mut self.0[filter_number].1)
    }

    /// Replaces one version of a document by another. A new vector moves it to another row.
    #[inline]
    pub(crate) fn update_document(
        &mut self,
        old: Option<Document>,
        new: Option<Document>,
        term_update: TermUpdate,
    ) {
        let has_reference = |document: &Document, reference: VectorReference| {
            document.find_node_id(reference.table_id) == Some(reference.node_id)
        };
        let mut update_row = |reference: VectorReference, old_document, new_document| {
            if let Some(filter) = self.find_filter_mut(reference.table_id) {
                let update = RowUpdate {
                    row: reference.node_id.0,
                    old_document,
                    new_document,
                };
                filter.update_row_with(update, term_update);
            }
        };
        for reference in old.into_iter().flat_map(Document::get_vector_references) {
            if !new.is_some_and(|new| has_reference(&new, reference)) {
                update_row(reference, old, None);
            }
        }
        for reference in new.into_iter().flat_map(Document::get_vector_references) {
            update_row(
                reference,
                old.filter(|old| has_reference(old, reference)),
                new,
            );
        }
    }

    /// Applies the changes of all stripes, in parallel. `changes` is parallel to `stripes`.
    pub fn apply_changes(&mut self, stripes: &[Stripe], changes: &[StripeChanges]) {
        let mut segment_counts = HashMap::<TableId, usize>::new();
        for change in changes {
            let segment_ids = change.removals.list_segments();
            for (table_id, segment_index) in segment_ids.chain(change.insertions.list_segments()) {
                let segment_count = segment_counts.entry(table_id).or_default();
                *segment_count = (segment_index + 1).max(*segment_count);
            }
        }
        self.0.par_iter_mut().for_each(|(table_id, filter)| {
            let segment_count = segment_counts.get(table_id).copied().unwrap_or(0);
            filter.update_segments(segment_count, |segment_index| {
                let updates = (changes.iter().zip(stripes)).flat_map(|(change, stripe)| {
                    change.list_updates(stripe, (*table_id, segment_index))
                });
                merge_updates(updates.collect())
            });
        });
    }

    /// Call it when each node has at most one document, which `find_document` returns.
    pub(crate) fn repair_contested_rows<'a>(
        &mut self,
        find_document: impl Fn(VectorReference) -> Option<Document<'a>> + Sync,
    ) {
        for &mut (table_id, ref mut filter) in &mut self.0 {
            let list_updates = |row| {
                let node_id = NodeId(row);
                let document = find_document(VectorReference { table_id, node_id });
                [(document, None), (None, document)].map(|(old_document, new_document)| RowUpdate {
                    row,
                    old_document,
                    new_document,
                })
            };
            let rows = filter.take_contested_rows();
            filter.update_segments(rows.len(), |segment_index| {
                rows[segment_index].iter().flat_map(list_updates).collect()
            });
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.0.iter().map(|(_, filter)| filter.get_memory_bytes())).sum()
    }
}

/// Orders removals and insertions by row, and joins the two of one row, so that a field whose value
/// stays is not indexed again.
fn merge_updates(mut updates: Vec<RowUpdate<Document>>) -> Vec<RowUpdate<Document>> {
    updates.sort_unstable_by_key(|update| (update.row, update.new_document.is_some()));
    updates.dedup_by(|later, earlier| {
        let is_pair = later.row == earlier.row
            && earlier.new_document.is_none()
            && later.new_document.is_some();
        if is_pair {
            earlier.new_document = later.new_document;
        }
        is_pair
    });
    updates
}
