//! Bounds the size of a record.
//!
//! An estimate ends a batch, and stops an oversized transaction before its vectors are copied and
//! linked. The limit is then checked again on the encoded record.

use crate::BatchPlan;
use vecgraft_model::{CommandError, FieldKind, VectorAlgorithm};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::overlay::Entry;

/// No record is larger. It is a quarter of the limit on a message between nodes, and holds the
/// largest request under two indexes. `apply` does not check it, so older logs still replay.
pub const MAX_RECORD_BYTES: usize = 256 << 20;
/// A batch takes no further transaction once its record, or its replies, have this size.
pub const MAX_BATCH_BYTES: usize = 16 << 20;
/// Length prefixes and flags of a document.
const DOCUMENT_OVERHEAD_BYTES: usize = 8;
/// A node id in its document and in the table's change, and the edit of its state in the graph.
const NODE_BYTES: usize = 12;
/// The link edits of one graph insert: 5 bytes for each of about 24 links, and 8 for each reverse one.
const LINK_EDIT_BYTES: usize = 312;

pub fn check_record_bytes(record_bytes: usize) -> Result<(), CommandError> {
    if record_bytes <= MAX_RECORD_BYTES {
        return Ok(());
    }
    Err(CommandError::LimitExceeded(format!(
        "the write changes {record_bytes} or more bytes of documents, vectors and links: \
         expected at most {MAX_RECORD_BYTES}; it was not applied"
    )))
}

impl BatchPlan<'_> {
    /// Puts an entry into the record. Call it after each change of the entry's document.
    pub(crate) fn mark_written(&mut self, entry_index: usize) {
        self.overlay.entries[entry_index].is_written = true;
        self.has_change = true;
        self.update_estimate(entry_index);
    }

    /// Accounts for indexes that were created after the batch wrote their documents.
    pub(crate) fn update_all_estimates(&mut self) {
        for entry_index in 0..self.overlay.entries.len() {
            if self.overlay.entries[entry_index].is_written {
                self.update_estimate(entry_index);
            }
        }
    }

    /// Returns the bytes that the entry adds to the record.
    pub(crate) fn update_estimate(&mut self, entry_index: usize) -> usize {
        let entry = &mut self.overlay.entries[entry_index];
        self.record_bytes -= entry.record_bytes;
        entry.record_bytes = estimate_entry_bytes(entry, &self.overlay.catalog);
        self.record_bytes += entry.record_bytes;
        entry.record_bytes
    }
}

/// A record has the whole document, and one copy of a new vector for each table that receives it.
fn estimate_entry_bytes(entry: &Entry, catalog: &Catalog) -> usize {
    let stored_node_count =
        (entry.stored).map_or(0, |stored| stored.get_vector_references().count());
    let mut byte_count = DOCUMENT_OVERHEAD_BYTES + entry.key.len() + NODE_BYTES * stored_node_count;
    let Some(document) = &entry.current else {
        return byte_count;
    };
    let mut copied_field_indexes = smallvec::SmallVec::<[usize; 4]>::new();
    let definitions = (catalog.list_matching_indexes(entry.key))
        .flat_map(|index| index.definition.fields.iter().zip(&index.table_ids));
    for (definition, table_id) in definitions {
        if let FieldKind::Vector(options) = &definition.kind
            && let Some((field_index, field)) = (document.fields.iter().enumerate())
                .find(|(_, field)| field.name == definition.identifier)
            && !(field.references.iter()).any(|reference| Some(reference.table_id) == *table_id)
        {
            let has_links = options.algorithm == VectorAlgorithm::Graph;
            byte_count += options.format.get_byte_count()
                + NODE_BYTES
                + LINK_EDIT_BYTES * usize::from(has_links);
            if !copied_field_indexes.contains(&field_index) {
                copied_field_indexes.push(field_index);
            }
        }
    }
    for (field_index, field) in document.fields.iter().enumerate() {
        let is_inline = field.references.is_empty() && !copied_field_indexes.contains(&field_index);
        let inline_value = field.value.as_deref().filter(|_| is_inline);
        byte_count += field.name.len() + inline_value.map_or(0, <[u8]>::len);
    }
    byte_count
}
