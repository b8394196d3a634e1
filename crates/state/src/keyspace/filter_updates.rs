//! The rows of filter indexes that some document changes affect, and their update.

use super::{Keyspace, NetChange};
use crate::catalog::{Catalog, IndexEntry, IndexId};
use crate::document::{Document, VectorReference};
use crate::undo_log::OldDocuments;
use std::sync::Arc;
use vecgraft_filter::{FilterIndex, HoldPolicy, RowUpdate, update_filters};
use vecgraft_model::TableId;

/// A filter index: that of a vector field, or that of an index in a group of stripes.
#[derive(Clone, Copy, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum FilterId {
    Node(TableId),
    /// With the index of a group.
    Slot(u32, IndexId),
}

/// One version of a changed document leaves or enters a row.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct RowChange {
    pub filter_id: FilterId,
    pub row: u32,
    pub is_insertion: bool,
    pub change_index: u32,
}

/// Lists the nodes of the old and the new documents, in ascending order.
pub(crate) fn list_node_rows(
    changes: &[NetChange],
    old_documents: &OldDocuments,
) -> Vec<RowChange> {
    let mut rows = Vec::with_capacity(2 * changes.len());
    for (change_index, change) in changes.iter().enumerate() {
        let old_document = old_documents.get_document(change_index);
        for (document, is_insertion) in [(old_document, false), (change.get_document(), true)] {
            let Some(document) = document else { continue };
            (document.get_field_references()).for_each(
                |VectorReference {
                     table_id,
                     node_slot,
                 }| {
                    rows.push(RowChange {
                        filter_id: FilterId::Node(table_id),
                        row: node_slot.0,
                        is_insertion,
                        change_index: change_index as u32,
                    })
                },
            );
        }
    }
    rows.sort_unstable();
    rows
}

/// Filter indexes, each with its ascending row changes.
pub(crate) struct FilterUpdates<'a>(Vec<(Arc<FilterIndex>, &'a [RowChange])>);

impl Keyspace {
    #[inline]
    pub fn find_filter(&self, filter_id: FilterId) -> Option<&FilterIndex> {
        match filter_id {
            FilterId::Node(table_id) => self.node_filters.find_filter(table_id),
            FilterId::Slot(group_index, index_id) => {
                Some(self.slot_filters[group_index as usize].find_filter(index_id)?)
            }
        }
    }

    pub fn list_filters<'a>(
        &'a self,
        index: &'a IndexEntry,
    ) -> impl Iterator<Item = &'a FilterIndex> {
        let node_ids = index
            .table_ids
            .iter()
            .flatten()
            .map(|&id| FilterId::Node(id));
        let slot_ids = (0..self.slot_filters.len() as u32).map(|own| FilterId::Slot(own, index.id));
        node_ids
            .chain(slot_ids)
            .filter_map(|id| self.find_filter(id))
    }

    /// Creates the filter indexes and segments for the ascending `rows`, so that their update needs
    /// no access to the keyspace.
    pub(crate) fn reserve_rows<'a>(
        &mut self,
        catalog: &Catalog,
        rows: [&'a [RowChange]; 2],
    ) -> FilterUpdates<'a> {
        let reserve_rows = |rows: &'a [RowChange]| {
            let filter = match rows[0].filter_id {
                FilterId::Node(table_id) => self.node_filters.find_filter_mut(table_id)?,
                FilterId::Slot(group_index, index_id) => self.slot_filters[group_index as usize]
                    .open_filter(catalog.find_index(index_id)?),
            };
            filter.reserve_row(rows[rows.len() - 1].row);
            Some((filter.clone(), rows))
        };
        let lists = (rows.into_iter())
            .flat_map(|rows| rows.chunk_by(|left, right| left.filter_id == right.filter_id));
        FilterUpdates(lists.filter_map(reserve_rows).collect())
    }

    /// Frees those of the slot filters among `filter_ids` that have no member.
    pub(crate) fn remove_empty_filters(&mut self, filter_ids: &[FilterId]) {
        for &filter_id in filter_ids {
            if let FilterId::Slot(group_index, index_id) = filter_id {
                self.slot_filters[group_index as usize].remove_empty_filter(index_id);
            }
        }
    }
}

impl FilterUpdates<'_> {
    /// Takes only the locks of the fields that change. Returns the filter indexes that became empty.
    pub fn update_filters(
        self,
        changes: &[NetChange],
        old_documents: &OldDocuments,
        is_parallel: bool,
        policy: &dyn HoldPolicy,
    ) -> Vec<FilterId> {
        let list_updates = |(_, rows): &(_, &[RowChange])| {
            let mut updates = Vec::<RowUpdate<Document>>::with_capacity(rows.len());
            for change in *rows {
                let (row, change_index) = (change.row, change.change_index as usize);
                let (old_document, new_document) = match change.is_insertion {
                    false => (old_documents.get_document(change_index), None),
                    // Joined with the removal, so that a value that stays is not indexed again.
                    true => (
                        (updates.pop_if(|last| last.row == row && last.new_document.is_none()))
                            .and_then(|removal| removal.old_document),
                        changes[change_index].get_document(),
                    ),
                };
                updates.push(RowUpdate {
                    row,
                    old_document,
                    new_document,
                });
            }
            updates
        };
        let updates = Vec::from_iter(self.0.iter().map(list_updates));
        let filters = self.0.iter().map(|(filter, _)| &**filter);
        update_filters(
            filters.zip(updates.iter().map(Vec::as_slice)),
            is_parallel,
            policy,
        );
        let empty_filters = (self.0.iter()).filter(|(filter, _)| filter.get_document_count() == 0);
        empty_filters.map(|(_, rows)| rows[0].filter_id).collect()
    }
}
