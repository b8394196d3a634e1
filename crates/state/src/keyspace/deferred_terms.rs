//! The postings that a write with [`TermUpdate::Deferred`](vecgraft_filter::TermUpdate) has left out.

use super::{Keyspace, SlotAddress};
use crate::catalog::{Catalog, IndexId};
use crate::document::Document;
use hashbrown::HashMap;
use vecgraft_filter::growth::has_terms;
use vecgraft_model::{FieldKind, TableId};

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
enum FilterId {
    Node(TableId),
    /// With the index of a stripe.
    Slot(IndexId, u32),
}

/// One field of one row in one filter index.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(crate) struct FieldAddress {
    filter_id: FilterId,
    row: u32,
    field_index: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct IndexedValue<'a> {
    pub address: FieldAddress,
    pub kind: &'a FieldKind,
    pub value: &'a [u8],
}

/// Lists the values whose terms must be removed, with false, and then those to insert, with true.
pub(crate) fn list_term_edits<'a>(
    catalog: &'a Catalog,
    slot: SlotAddress,
    old_document: Option<Document<'a>>,
    new_document: Option<Document<'a>>,
) -> Vec<(IndexedValue<'a>, bool)> {
    let mut edits = Vec::new();
    for index in &catalog.indexes {
        let [old_values, new_values] = [old_document, new_document].map(|document| {
            let Some(document) = document
                .filter(|own| index.has_prefix_of(own.get_key()) && own.is_member(index.id))
            else {
                return Vec::new();
            };
            let find_row = |&id: &TableId| Some((FilterId::Node(id), document.find_node_id(id)?.0));
            let mut rows = Vec::from_iter(index.table_ids.iter().flatten().filter_map(find_row));
            if index.has_slot_row(document, &catalog.compute_membership(document)) {
                rows.push((FilterId::Slot(index.id, slot.stripe_index), slot.slot_index));
            }
            let mut values = Vec::new();
            for (field_index, field) in index.definition.fields.iter().enumerate() {
                if has_terms(field)
                    && let Some(value) = document.find_inline_value(&field.identifier)
                {
                    values.extend(rows.iter().map(|&(filter_id, row)| IndexedValue {
                        address: FieldAddress {
                            filter_id,
                            row,
                            field_index,
                        },
                        kind: &field.kind,
                        value,
                    }));
                }
            }
            values
        });
        let [old_set, new_set] = [&old_values, &new_values].map(|values| {
            HashMap::<_, _>::from_iter(values.iter().map(|own| (own.address, own.value)))
        });
        let removals =
            (old_values.iter()).filter(|old| new_set.get(&old.address) != Some(&old.value));
        let insertions =
            (new_values.iter()).filter(|new| old_set.get(&new.address) != Some(&new.value));
        edits.extend(
            removals
                .map(|&old| (old, false))
                .chain(insertions.map(|&new| (new, true))),
        );
    }
    edits
}

impl Keyspace {
    #[inline]
    pub(crate) fn edit_posting(&mut self, address: FieldAddress, term: &[u8], is_insert: bool) {
        let filter = match address.filter_id {
            FilterId::Node(table_id) => self.node_filters.find_filter_mut(table_id),
            FilterId::Slot(index_id, stripe_index) => {
                self.stripes[stripe_index as usize].find_slot_filter_mut(index_id)
            }
        };
        // A stripe's filter index is freed with its last member.
        if let Some(filter) = filter {
            filter.edit_posting(address.row, address.field_index, term, is_insert);
        }
    }
}
