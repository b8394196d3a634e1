//! The filter indexes of one stripe's documents that lack the first vector field of an index, which
//! are all documents of an index without vector fields.
//!
//! Their rows are slot indexes, which differ between nodes, so neither their order nor an estimate
//! over them may reach an answer. Memory is proportional to the members, not to the slots.

use super::document_table::DocumentTable;
use crate::catalog::{Catalog, IndexEntry, IndexId, IndexSet};
use crate::document::Document;
use std::collections::BTreeMap;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, get_segment_index};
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
    /// Indexes those of `slot_indexes` that are occupied.
    pub(crate) fn build_filters(
        catalog: &Catalog,
        documents: &DocumentTable,
        slot_indexes: &[u32],
    ) -> Self {
        let mut segments = BTreeMap::<(usize, usize), Vec<_>>::new();
        for &slot_index in slot_indexes {
            let Some(document) = documents.get_document(slot_index) else {
                continue;
            };
            let membership = catalog.compute_membership(document);
            for (index_number, index) in catalog.indexes.iter().enumerate() {
                if index.has_slot_row(document, &membership) {
                    let rows = segments.entry((index_number, get_segment_index(slot_index)));
                    rows.or_default().push((slot_index, document));
                }
            }
        }
        let mut filters = Self::default();
        for ((index_number, segment_index), rows) in segments {
            let filter = filters.open_filter(&catalog.indexes[index_number]);
            filter.insert_segment(filter.build_segment(segment_index, rows));
        }
        filters
    }

    pub(crate) fn open_filter(&mut self, index: &IndexEntry) -> &mut Arc<FilterIndex> {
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
