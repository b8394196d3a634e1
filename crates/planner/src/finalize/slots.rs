//! Gives each new vector of a batch a slot, and each field of its documents the final references.

use crate::dropped_tables::MovedVectors;
use crate::table_plan::TablePlan;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::cell::LazyCell;
use std::ptr;
use vecgraft_model::{SlotIndex, TableId, Transaction};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::DecodedDocument;
use vecgraft_state::document::{ReferenceList, VectorReference};
use vecgraft_state::overlay::Overlay;

pub(super) fn find_plan_index(plans: &[TablePlan], table_id: TableId) -> usize {
    (plans.binary_search_by_key(&table_id, |plan| plan.table.id))
        .expect("a table must exist while a document or an index refers to it")
}

/// Fills the `inserts` of `plans`. They borrow the values of `transactions`, and copy any other.
pub(super) fn assign_slots<'t>(
    overlay: &mut Overlay,
    moved_vectors: &MovedVectors,
    transactions: &'t [Transaction],
    plans: &mut [TablePlan<'t>],
) {
    let mut inserts = vec![Vec::new(); plans.len()];
    let mut free_slots = Vec::from_iter(plans.iter().map(|_| None));
    let written_values = LazyCell::new(|| map_written_values(transactions, plans));
    let mut insert_vector = |table_id, vector: &[u8]| {
        let index = find_plan_index(plans, table_id);
        let free_slots = free_slots[index].get_or_insert_with(|| plans[index].list_free_slots());
        let node_slot = (free_slots.next()).expect("a table must have fewer than 2^32 slots");
        let value = written_values.get(&ptr::from_ref(vector)).copied();
        inserts[index].push((
            node_slot,
            value.map_or_else(|| vector.to_vec().into(), Cow::Borrowed),
        ));
        node_slot
    };
    for (entry_index, entry) in overlay.entries.iter_mut().enumerate() {
        if let Some(document) = entry.current.as_mut().filter(|_| entry.is_written) {
            let find_target = |field_index| moved_vectors.get(&(entry_index, field_index)).copied();
            set_references(document, &overlay.catalog, find_target, &mut insert_vector);
        }
    }
    drop((free_slots, written_values));
    (plans.iter_mut().zip(inserts)).for_each(|(plan, inserts)| plan.inserts = inserts);
}

/// A field refers to the table of every index that contains the document and has it as a vector.
/// If there is none, it stays where it is: inline, or in the table of a dropped index. `find_target`
/// returns the new table of an evacuated field, by the field's index.
fn set_references(
    document: &mut DecodedDocument,
    catalog: &Catalog,
    find_target: impl Fn(usize) -> Option<TableId>,
    mut insert_vector: impl FnMut(TableId, &[u8]) -> SlotIndex,
) {
    let indexes: SmallVec<[_; 4]> = (catalog.list_matching_indexes(document.key))
        .filter(|index| document.is_member(index.id))
        .collect();
    let list_indexed_fields =
        || (indexes.iter()).flat_map(|index| index.definition.fields.iter().zip(&index.table_ids));
    let vector_fields: SmallVec<[(&[u8], TableId); 2]> = list_indexed_fields()
        .filter_map(|(definition, table_id)| Some((&definition.identifier[..], (*table_id)?)))
        .collect();
    for (field_index, field) in document.fields.iter_mut().enumerate() {
        let mut insert_value = |table_id| {
            let value =
                (field.value.as_deref()).expect("conform_document must have loaded the value");
            VectorReference {
                table_id,
                node_slot: insert_vector(table_id, value),
            }
        };
        let mut references = ReferenceList::new();
        for &(_, table_id) in vector_fields.iter().filter(|(name, _)| *name == field.name) {
            let stored = (field.references.iter()).find(|reference| reference.table_id == table_id);
            references.push(stored.copied().unwrap_or_else(|| insert_value(table_id)));
        }
        if references.is_empty() {
            references.extend(field.references.first().copied());
        }
        // A backfill of this batch may have indexed the field, which a TAG or TEXT index reads inline.
        if let Some(table_id) = find_target(field_index)
            && list_indexed_fields().all(|(definition, _)| definition.identifier != field.name)
        {
            references.push(insert_value(table_id));
        }
        if references != field.references {
            field.references = references;
        }
    }
}

/// Returns the values that `transactions` write and that have the size of a vector, by their address.
fn map_written_values<'t>(
    transactions: &'t [Transaction],
    plans: &[TablePlan],
) -> HashMap<*const [u8], &'t [u8]> {
    let vector_lengths: HashSet<_> = (plans.iter())
        .map(|plan| plan.table.vectors.get_vector_bytes())
        .collect();
    let mut values = HashMap::with_capacity(transactions.len());
    for command in transactions.iter().flatten() {
        if let Some((_, fields)) = command.get_set_fields() {
            let vectors = (fields.iter().map(|(_, value)| &value[..]))
                .filter(|value| vector_lengths.contains(&value.len()));
            values.extend(vectors.map(|vector| (ptr::from_ref(vector), vector)));
        }
    }
    values
}
