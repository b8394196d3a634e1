//! What a changed document adds to the record and to the store, known before the commit.
//!
//! Each change gets a high estimate in a time that does not depend on the size of its values. Terms
//! are counted only if that estimate would refuse a write.

use crate::BatchPlan;
use smallvec::SmallVec;
use std::ops::{Add, Range, Sub};
use vecgraft_filter::growth::has_terms;
use vecgraft_graph::count_fine_row_bytes;
use vecgraft_model::{FieldDefinition, FieldKind, VectorAlgorithm};
use vecgraft_state::catalog::IndexEntry;
use vecgraft_state::decoded_document::DecodedDocument;
use vecgraft_state::document::Document;
use vecgraft_state::overlay::Entry;
use vecgraft_state::payload::{MAX_SLOT_BYTES, MIN_SLOT_BYTES, choose_slot_bytes};
use vecgraft_state::row_growth::{RowTarget, SharedGrowth};

/// Length prefixes and flags of a document, and of a field.
const DOCUMENT_OVERHEAD_BYTES: usize = 8;
const FIELD_OVERHEAD_BYTES: usize = 2;
/// The longest key version with its flag, and the expiry time of a tombstone.
const KEY_VERSION_BYTES: usize = 18;
/// A slot index in its document and in the table's change, and the edit of its state in the graph.
const NODE_BYTES: usize = 12;
/// The link edits of one graph insert: 5 bytes for each of about 24 links, and 8 for each reverse one.
const LINK_EDIT_BYTES: usize = 312;
/// A key's slot and bucket, and its entry in the expiry queue.
const KEY_MEMORY_BYTES: usize = 64;
/// A slot's label, checksum and state.
const SLOT_MEMORY_BYTES: usize = 24;
/// The most links, the longest code, and its short code with the cell and the sketches of its slot.
const GRAPH_MEMORY_BYTES: usize = 256 + 384 + 216;

#[derive(Clone, Copy, Default)]
pub(crate) struct Charge {
    pub record_bytes: usize,
    /// The part of `record_bytes` that stores documents, as opposed to deleting them.
    pub stored_bytes: usize,
    /// The memory that stays after `apply`. What the change frees is not subtracted.
    pub growth_bytes: usize,
    /// The TAG and TEXT values that `apply` splits into terms under the publish lock.
    pub text_bytes: usize,
    /// The indexes that gain the document.
    pub joined_index_count: usize,
    pub inserted_node_count: usize,
    /// The tombstones that replace no stored document.
    pub added_tombstone_count: usize,
}

impl Charge {
    fn combine(self, other: Self, operation: fn(usize, usize) -> usize) -> Self {
        Self {
            record_bytes: operation(self.record_bytes, other.record_bytes),
            stored_bytes: operation(self.stored_bytes, other.stored_bytes),
            growth_bytes: operation(self.growth_bytes, other.growth_bytes),
            text_bytes: operation(self.text_bytes, other.text_bytes),
            joined_index_count: operation(self.joined_index_count, other.joined_index_count),
            inserted_node_count: operation(self.inserted_node_count, other.inserted_node_count),
            added_tombstone_count: operation(
                self.added_tombstone_count,
                other.added_tombstone_count,
            ),
        }
    }
}

impl Add for Charge {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, usize::saturating_add)
    }
}

impl Sub for Charge {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, usize::saturating_sub)
    }
}

impl BatchPlan<'_> {
    /// Puts an entry into the record. Call it after each change of the entry's document.
    pub(crate) fn mark_written(&mut self, entry_index: usize) {
        self.written_keys
            .push(self.overlay.entries[entry_index].hash);
        self.has_change = true;
        self.charge_entry(entry_index);
    }

    /// Like `mark_written`, for a change that no client can see.
    pub(crate) fn charge_entry(&mut self, entry_index: usize) {
        self.overlay.entries[entry_index].is_written = true;
        let charge = self.estimate_charge(&self.overlay.entries[entry_index], None);
        self.replace_charge(entry_index, charge);
    }

    pub(crate) fn replace_charge(&mut self, entry_index: usize, charge: Charge) {
        (self.entry_charges).resize(self.overlay.entries.len(), Charge::default());
        let old_charge = std::mem::replace(&mut self.entry_charges[entry_index], charge);
        self.charge = self.charge - old_charge + charge;
    }

    /// Accounts for indexes that were created after the batch wrote their documents.
    pub(crate) fn update_all_estimates(&mut self) {
        for entry_index in 0..self.overlay.entries.len() {
            if self.overlay.entries[entry_index].is_written {
                self.charge_entry(entry_index);
            }
        }
    }

    /// Replaces the growth of some entries by one that follows from their distinct terms. A result
    /// above `max_bytes` may be too low.
    pub(crate) fn refine_growth(&mut self, entry_indexes: Range<usize>, max_bytes: usize) {
        let mut shared = SharedGrowth::new(max_bytes);
        for entry_index in entry_indexes {
            let entry = &self.overlay.entries[entry_index];
            if entry.is_written {
                let old_term_bytes = shared.estimate_term_bytes();
                let mut charge = self.estimate_charge(entry, Some(&mut shared));
                charge.growth_bytes += shared.estimate_term_bytes().saturating_sub(old_term_bytes);
                self.replace_charge(entry_index, charge);
            }
        }
    }

    /// Counts the whole document, to which every node expands a patch, and one copy of a new vector for
    /// each table that receives it. With `shared`, the result leaves out the terms.
    fn estimate_charge(&self, entry: &Entry, mut shared: Option<&mut SharedGrowth>) -> Charge {
        let mut charge = Charge {
            record_bytes: NODE_BYTES * entry.stored_node_count,
            ..Charge::default()
        };
        let mut document_bytes = DOCUMENT_OVERHEAD_BYTES + entry.key.len();
        // A schema version takes no more than a key version.
        document_bytes += KEY_VERSION_BYTES * usize::from(self.overlay.catalog.schema_version > 0);
        document_bytes += KEY_VERSION_BYTES * usize::from(entry.key_version > 0);
        let old_bytes = entry.stored.map_or(0, |old| old.get_bytes().len());
        let indexes = self.overlay.catalog.list_matching_indexes(entry.key);
        let Some(document) = entry.current.as_deref() else {
            charge.record_bytes += document_bytes;
            charge.text_bytes = (entry.stored).map_or(0, |old| count_text_bytes(old, indexes));
            if entry.key_version > 0 {
                charge.added_tombstone_count = usize::from(entry.stored.is_none());
                charge.stored_bytes = document_bytes * charge.added_tombstone_count;
                charge.growth_bytes = (KEY_MEMORY_BYTES + document_bytes).saturating_sub(old_bytes);
            }
            return charge;
        };
        document_bytes +=
            document.get_sizes().inline_bytes + FIELD_OVERHEAD_BYTES * document.fields.len();
        let mut copied_field_indexes = SmallVec::<[usize; 4]>::new();
        for index in indexes.filter(|index| document.is_member(index.id)) {
            let is_new_member = !(entry.stored).is_some_and(|old| old.is_member(index.id));
            charge.joined_index_count += usize::from(is_new_member);
            // Each filter index that has the document, and whether its row there is new.
            let (state, mut rows) = (
                self.overlay.state,
                SmallVec::<[(RowTarget, bool); 2]>::new(),
            );
            let (first_table_id, mut has_first_node) = (index.find_first_table(), false);
            for (definition, table_id) in index.definition.fields.iter().zip(&index.table_ids) {
                let (FieldKind::Vector(options), &Some(table_id)) = (&definition.kind, table_id)
                else {
                    continue;
                };
                let Some(field_index) = document.find_field_index(&definition.identifier) else {
                    continue;
                };
                let field = &document.fields[field_index];
                let is_new = !(field.references.iter()).any(|other| other.table_id == table_id);
                rows.push((state.describe_node_row(index, table_id), is_new));
                has_first_node |= first_table_id == Some(table_id);
                if is_new {
                    charge.inserted_node_count += 1;
                    let vector_bytes = options.format.get_byte_count();
                    let has_links = usize::from(options.algorithm == VectorAlgorithm::Graph);
                    charge.record_bytes += vector_bytes + NODE_BYTES + LINK_EDIT_BYTES * has_links;
                    charge.growth_bytes += SLOT_MEMORY_BYTES
                        + GRAPH_MEMORY_BYTES * has_links
                        + count_fine_row_bytes(options)
                        + vector_bytes * usize::from(!self.storage.stores_on_disk(vector_bytes));
                    if !copied_field_indexes.contains(&field_index) {
                        copied_field_indexes.push(field_index);
                        document_bytes -= field.get_sizes().inline_bytes - field.name.len();
                    }
                }
            }
            if !has_first_node {
                let had_node =
                    (entry.stored.filter(|_| entry.stored_node_count > 0)).is_some_and(|old| {
                        first_table_id
                            .and_then(|id| old.find_node_slot(id))
                            .is_some()
                    });
                rows.push((
                    state.describe_slot_row(index, entry.key),
                    is_new_member || had_node,
                ));
            }
            for row in rows {
                if row.1 && self.memory.counts_rollback {
                    charge.growth_bytes +=
                        state.estimate_version_4_growth(row.0, shared.as_deref_mut());
                }
                let shared = shared.as_deref_mut();
                charge = charge + estimate_row(entry.stored, document, index, row, shared);
            }
        }
        // A loaded payload counts among the fields, because all of it may move to new slots.
        let mut old_bytes = old_bytes;
        if let Some(payload) = &document.payload {
            document_bytes += payload.layout.bytes.len();
            old_bytes += payload.loaded_bytes.map_or(0, <[u8]>::len);
        }
        if document_bytes >= MIN_SLOT_BYTES {
            let last_bytes = document_bytes % MAX_SLOT_BYTES;
            let slot_count = document_bytes.div_ceil(MAX_SLOT_BYTES);
            document_bytes +=
                choose_slot_bytes(last_bytes) - last_bytes + SLOT_MEMORY_BYTES * slot_count;
        }
        charge.record_bytes += document_bytes;
        charge.stored_bytes = charge.record_bytes;
        charge.growth_bytes += KEY_MEMORY_BYTES + document_bytes.saturating_sub(old_bytes);
        charge
    }
}

fn estimate_row(
    stored: Option<Document>,
    document: &DecodedDocument,
    index: &IndexEntry,
    (target, is_new_row): (RowTarget, bool),
    shared: Option<&mut SharedGrowth>,
) -> Charge {
    let stored_version = stored
        .filter(|_| document.schema_version > 0)
        .map_or(0, Document::get_schema_version);
    let is_added = |field: &FieldDefinition| field.options.schema_version > stored_version;
    // A value that no command has replaced still borrows from the stored document.
    let stored_range = stored.map_or(&[][..], Document::get_bytes).as_ptr_range();
    let (definitions, mut text_bytes) = (index.definition.fields.iter().enumerate(), 0);
    let values = definitions.filter_map(|(field_index, definition)| {
        let value = (document
            .find_field(&definition.identifier)?
            .value
            .as_deref())
        .filter(|value| {
            is_new_row || is_added(definition) || !stored_range.contains(&value.as_ptr())
        })?;
        text_bytes += value.len() * usize::from(has_terms(definition));
        Some((field_index, value))
    });
    Charge {
        growth_bytes: target.estimate_growth(is_new_row, values, shared),
        text_bytes,
        ..Charge::default()
    }
}

fn count_text_bytes<'a>(
    document: Document,
    indexes: impl Iterator<Item = &'a IndexEntry>,
) -> usize {
    (indexes.flat_map(|index| &index.definition.fields))
        .filter(|definition| has_terms(definition))
        .filter_map(|definition| document.find_inline_value(&definition.identifier))
        .map(<[u8]>::len)
        .sum()
}
