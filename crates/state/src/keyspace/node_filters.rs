//! The filter index of each vector field. Its rows are the field's `SlotIndex`s, which the primary
//! assigns, so it is equal on every node whatever the shard count.
//!
//! Invariant: between runs, its members are the nodes that stored documents refer to. A torn copy can have several
//! documents for one node; [`NodeFilters::repair_contested_rows`] makes those rows exact.

use super::FilterId;
use crate::catalog::Catalog;
use crate::document::{Document, VectorReference};
use hashbrown::HashMap;
use std::sync::Arc;
use vecgraft_filter::{
    DefaultHoldPolicy, FilterIndex, RowUpdate, get_segment_index, update_filters,
};
use vecgraft_model::{SlotIndex, TableId};

/// One segment of the filter index of one table.
pub type SegmentId = (TableId, usize);

/// The rows of some documents by segment, each with a value that locates its document.
#[derive(Default)]
pub struct RowLists<Locator>(HashMap<SegmentId, Vec<(u32, Locator)>>);

impl<Locator: Clone> RowLists<Locator> {
    #[inline]
    pub fn push_document(&mut self, document: Document, locator: Locator) {
        for VectorReference {
            table_id,
            node_slot,
        } in document.get_field_references()
        {
            let rows = self.0.entry((table_id, get_segment_index(node_slot.0)));
            rows.or_default().push((node_slot.0, locator.clone()));
        }
    }

    pub fn list_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.0.keys().copied()
    }

    pub fn get_rows(&self, segment_id: SegmentId) -> &[(u32, Locator)] {
        self.0.get(&segment_id).map_or(&[], Vec::as_slice)
    }
}

/// One for each vector field of the catalog's indexes, sorted by table id.
#[derive(Default)]
pub struct NodeFilters(Vec<(TableId, Arc<FilterIndex>)>);

impl NodeFilters {
    pub fn from_catalog(catalog: &Catalog) -> Self {
        let mut filters = Self::default();
        filters.set_catalog(catalog);
        filters
    }

    /// Adopts `catalog`, and returns the filter indexes of the fields that it no longer has.
    pub(crate) fn set_catalog(&mut self, catalog: &Catalog) -> Vec<Arc<FilterIndex>> {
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
    pub fn find_filter_mut(&mut self, table_id: TableId) -> Option<&mut Arc<FilterIndex>> {
        let filter_number = self.search_filter(table_id).ok()?;
        Some(&mut self.0[filter_number].1)
    }

    /// Like `find_filter`, for use without the publish lock.
    pub fn share_filter(&self, table_id: TableId) -> Option<Arc<FilterIndex>> {
        Some(self.0[self.search_filter(table_id).ok()?].1.clone())
    }

    /// Returns the nodes of a table whose documents have expired under `catalog`.
    pub(crate) fn count_expired_nodes(&self, table_id: TableId, catalog: &Catalog) -> u64 {
        (self
            .find_filter(table_id)
            .filter(|_| catalog.has_expired_documents()))
        .map_or(0, |filter| {
            filter.count_expired_rows(catalog.expired_times.list_ranges())
        })
    }

    /// Call it when each node has at most one document, which `find_document` returns. Returns
    /// the repaired rows.
    pub(crate) fn repair_contested_rows<'a>(
        &self,
        find_document: impl Fn(VectorReference) -> Option<Document<'a>>,
    ) -> Vec<(FilterId, u32)> {
        let mut repaired_rows = Vec::new();
        for &(table_id, ref filter) in &self.0 {
            let list_updates = |row| {
                let node_slot = SlotIndex(row);
                let document = find_document(VectorReference {
                    table_id,
                    node_slot,
                });
                [(document, None), (None, document)].map(|(old_document, new_document)| RowUpdate {
                    row,
                    old_document,
                    new_document,
                })
            };
            let rows = filter.take_contested_rows();
            let updates = Vec::from_iter(rows.iter().flat_map(list_updates));
            update_filters([(&**filter, &updates[..])], true, &DefaultHoldPolicy);
            repaired_rows.extend(rows.iter().map(|row| (FilterId::Node(table_id), row)));
        }
        repaired_rows
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.0.iter().map(|(_, filter)| filter.get_memory_bytes())).sum()
    }
}
