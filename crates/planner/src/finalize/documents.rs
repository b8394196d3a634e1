//! Encodes the written documents of a batch, or their patches, once their vectors have slots.

use crate::charge::Charge;
use std::num::Wrapping;
use std::ops::Range;
use vecgraft_state::document::{Document, DocumentBuilder, ReferenceList, VectorReference};
use vecgraft_state::overlay::Entry;
use vecgraft_state::record::{DocumentChange, DocumentPatch, Record};

/// The changes of some consecutive entries.
#[derive(Default)]
pub(super) struct EncodedChanges {
    bytes: Vec<u8>,
    changes: Vec<(ChangeKind, Range<usize>)>,
    pub digest_change: Wrapping<u64>,
    pub releases: Vec<VectorReference>,
}

enum ChangeKind {
    Store,
    Patch,
    Delete,
}

impl EncodedChanges {
    /// An entry with an element of `layouts` has that in place of its stored payload.
    pub fn encode_entries(
        entries: &[Entry],
        layouts: &[Option<Vec<u8>>],
        charges: &[Charge],
        tombstone_expiry: u64,
    ) -> Self {
        let mut encoded = Self::default();
        encoded.changes.reserve(entries.len());
        // Growing by doubling would hold two copies.
        (encoded.bytes).reserve(charges.iter().map(|charge| charge.record_bytes).sum());
        let mut patch_bytes = Vec::new();
        for (entry, layout) in entries
            .iter()
            .zip(layouts)
            .filter(|(entry, _)| entry.is_written)
        {
            encoded.push_change(entry, layout.as_deref(), tombstone_expiry, &mut patch_bytes);
        }
        encoded
    }

    fn push_change(
        &mut self,
        entry: &Entry,
        layout: Option<&[u8]>,
        tombstone_expiry: u64,
        patch_bytes: &mut Vec<u8>,
    ) {
        let (start, output) = (self.bytes.len(), &mut self.bytes);
        encode_document(entry, layout, tombstone_expiry, output);
        let document = (output.len() > start).then(|| Document::from_valid_bytes(&output[start..]));
        if document == entry.stored {
            return output.truncate(start);
        }
        let [old_digest, new_digest] =
            [entry.stored, document].map(|own| own.map_or(0, Document::compute_digest));
        self.digest_change += new_digest.wrapping_sub(old_digest);
        let old_references = (entry.stored.into_iter()).flat_map(Document::get_field_references);
        self.releases.extend(old_references.filter(|old| {
            document.and_then(|new| new.find_node_slot(old.table_id)) != Some(old.node_slot)
        }));
        let [old_slots, new_slots] = [entry.stored, document].map(|own| {
            own.map(Document::get_payload_references)
                .unwrap_or_default()
        });
        if old_slots != new_slots {
            let mut kept_slots = ReferenceList::from_iter(new_slots);
            kept_slots.sort_unstable();
            (self.releases).extend(old_slots.filter(|old| kept_slots.binary_search(old).is_err()));
        }
        let kind = match (entry.stored, document) {
            (_, None) => {
                output.extend_from_slice(entry.key);
                ChangeKind::Delete
            }
            (Some(old), Some(new))
                if DocumentPatch::encode_patch(
                    (old, old_digest),
                    (new, new_digest),
                    patch_bytes,
                ) =>
            {
                output.truncate(start);
                output.append(patch_bytes);
                ChangeKind::Patch
            }
            _ => ChangeKind::Store,
        };
        self.changes.push((kind, start..self.bytes.len()));
    }

    pub fn add_to_record<'a>(&'a self, record: &mut Record<'a>) {
        for (kind, range) in &self.changes {
            let bytes = &self.bytes[range.clone()];
            match kind {
                ChangeKind::Store => {
                    (record.changes).push(DocumentChange::Store(Document::from_valid_bytes(bytes)))
                }
                ChangeKind::Delete => record.changes.push(DocumentChange::Delete { key: bytes }),
                ChangeKind::Patch => (record.patches)
                    .push(DocumentPatch::parse(bytes).expect("the patch was just encoded")),
            }
        }
    }
}

/// Appends nothing if the key has neither a hash nor a version.
fn encode_document(
    entry: &Entry,
    layout: Option<&[u8]>,
    tombstone_expiry: u64,
    output: &mut Vec<u8>,
) {
    let Some(document) = &entry.current else {
        if entry.key_version > 0 {
            DocumentBuilder::begin_document(
                output,
                entry.key,
                (0, 0),
                Some(tombstone_expiry),
                &[],
                entry.key_version,
            );
        }
        return;
    };
    let mut builder = DocumentBuilder::begin_document(
        output,
        entry.key,
        (document.catalog_version, document.schema_version),
        document.expiry_unix_ms,
        &document.exclusions,
        entry.key_version,
    );
    if let Some(layout) = layout.or(document.payload.as_ref().map(|stored| stored.layout.bytes)) {
        builder.push_payload(layout);
    }
    for field in &document.fields {
        match &field.value {
            Some(value) if field.references.is_empty() => {
                builder.push_inline_field(field.name, value)
            }
            _ => builder.push_vector_field(field.name, &field.references),
        }
    }
}
