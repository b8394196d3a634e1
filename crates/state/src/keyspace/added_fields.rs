//! Extends the filter indexes by the fields of `FT.ALTER`.

use super::{FilterId, Keyspace, SlotAddress, SlotRow};
use crate::catalog::Catalog;
use crate::document::Document;
use rayon::prelude::*;
use std::collections::BTreeMap;
use vecgraft_filter::{DefaultHoldPolicy, DocumentFields, RowUpdate, update_filters};
use vecgraft_model::SchemaVersion;

/// A document that reports another schema version than its own.
struct DocumentAtVersion<'a>(Document<'a>, SchemaVersion);

impl DocumentFields for DocumentAtVersion<'_> {
    fn get_key(&self) -> &[u8] {
        self.0.get_key()
    }

    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        self.0.get_value(identifier)
    }

    fn has_vector(&self, identifier: &[u8]) -> bool {
        self.0.has_vector(identifier)
    }

    fn get_schema_version(&self) -> SchemaVersion {
        self.1
    }
}

impl Keyspace {
    pub(super) fn add_fields(&mut self, catalog: &Catalog) {
        for index in &catalog.indexes {
            for &table_id in index.table_ids.iter().flatten() {
                (self.node_filters.find_filter_mut(table_id).into_iter())
                    .for_each(|filter| filter.add_fields(&index.definition));
            }
            for filters in &mut self.slot_filters {
                (filters.find_filter_mut(index.id).into_iter())
                    .for_each(|filter| filter.add_fields(&index.definition));
            }
        }
    }

    /// Call it on a torn copy whose `catalog` has just left `old_version`. Such a copy can hold documents
    /// that later records have written, and which the new fields must have from the start.
    pub(crate) fn index_later_documents(&self, catalog: &Catalog, old_version: SchemaVersion) {
        self.stripes
            .par_iter()
            .enumerate()
            .for_each(|(stripe_index, stripe)| {
                let (documents, mut updates) =
                    (stripe.get_documents(), BTreeMap::<_, Vec<_>>::new());
                for slot_index in 0..documents.get_slot_count() {
                    let Some(document) = documents
                        .get_document(slot_index)
                        .filter(|own| own.get_schema_version() > old_version)
                    else {
                        continue;
                    };
                    let membership = catalog.compute_membership(document);
                    let SlotRow { group_index, row } = self.layout.get_slot_row(SlotAddress {
                        stripe_index: stripe_index as u32,
                        slot_index,
                    });
                    let slot_rows = (catalog.indexes.iter())
                        .filter(|index| index.has_slot_row(document, &membership))
                        .map(|index| (FilterId::Slot(group_index, index.id), row));
                    let node_rows = (document.get_vector_references())
                        .map(|own| (FilterId::Node(own.table_id), own.node_slot.0));
                    for (filter_id, row) in slot_rows.chain(node_rows) {
                        updates.entry(filter_id).or_default().push(RowUpdate {
                            row,
                            old_document: Some(DocumentAtVersion(document, old_version)),
                            new_document: Some(DocumentAtVersion(
                                document,
                                document.get_schema_version(),
                            )),
                        });
                    }
                }
                (updates.values_mut()).for_each(|updates| updates.sort_by_key(|update| update.row));
                let lists = updates.iter().filter_map(|(&filter_id, updates)| {
                    Some((self.find_filter(filter_id)?, &updates[..]))
                });
                update_filters(lists, false, &DefaultHoldPolicy);
            });
    }
}
