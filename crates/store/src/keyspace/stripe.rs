//! One stripe of a shard: its documents and everything that is derived from them.
//!
//! Invariant: filter indexes, counts, the expiry queue and the digest are pure functions of the
//! stored documents and the catalog. They are updated from the value actually replaced, so they
//! stay exact on a torn copy. This requires that no stored document has a catalog version above
//! that of the catalog.

use super::counts::DocumentCounts;
use super::document_table::DocumentTable;
use crate::catalog::{Catalog, IndexEntry, IndexId, Membership};
use crate::document::{Document, FieldValue, VectorReference};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use vecgraft_filter::{DocumentFields, FilterIndex};
use vecgraft_model::{NodeId, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Estimated size of an entry of `Stripe::expiries`, including B-tree overhead.
const EXPIRY_ENTRY_BYTES: usize = 28;

type ReferenceCounts = SmallVec<[(TableId, u32); 4]>;

/// Threads load different stripes at once. The alignment, and storing the counters inline, keep
/// them from writing to one cache line.
#[derive(Default)]
#[repr(align(128))]
pub struct Stripe {
    documents: DocumentTable,
    /// One for each of `Catalog::indexes`, in that order. Keyed by slot index.
    filters: SmallVec<[(IndexId, FilterIndex); 2]>,
    counts: DocumentCounts,
    reference_counts: ReferenceCounts,
    /// (expiry_unix_ms, slot index)
    expiries: BTreeSet<(u64, u32)>,
    digest: u64,
    /// The wrapping sum of [`compute_reference_digest`] over all vector references.
    reference_digest: u64,
}

/// A document as seen through the schema of an index.
#[derive(Clone, Copy)]
pub struct IndexedDocument<'a> {
    pub document: Document<'a>,
    pub index: &'a IndexEntry,
}

impl DocumentFields for IndexedDocument<'_> {
    #[inline]
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        match self.document.find_field(identifier)? {
            FieldValue::Inline(value) => Some(value),
            FieldValue::Vector(_) => None,
        }
    }

    #[inline]
    fn get_node_id(&self, field_index: usize) -> Option<NodeId> {
        self.document
            .find_node_id(self.index.table_ids[field_index]?)
    }
}

impl Stripe {
    #[inline]
    pub fn get_documents(&self) -> &DocumentTable {
        &self.documents
    }

    /// `index_number` is an index into `Catalog::indexes`.
    #[inline]
    pub fn get_filter_index(&self, index_number: usize) -> &FilterIndex {
        &self.filters[index_number].1
    }

    pub fn get_counts(&self) -> &DocumentCounts {
        &self.counts
    }

    /// Returns the number of documents that have a vector in the table `table_id`.
    pub fn get_reference_count(&self, table_id: TableId) -> u32 {
        let entry = self.reference_counts.iter().find(|(id, _)| *id == table_id);
        entry.map_or(0, |(_, reference_count)| *reference_count)
    }

    pub fn get_reference_digest(&self) -> u64 {
        self.reference_digest
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Returns the slots of the documents that expire at or before `now_unix_ms`, earliest first.
    pub fn list_expired_slots(&self, now_unix_ms: u64) -> impl Iterator<Item = u32> {
        (self.expiries.iter())
            .take_while(move |(expiry_unix_ms, _)| *expiry_unix_ms <= now_unix_ms)
            .map(|(_, slot_index)| *slot_index)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let filter_bytes = self
            .filters
            .iter()
            .map(|(_, filter)| filter.get_memory_bytes());
        self.documents.get_memory_bytes()
            + filter_bytes.sum::<usize>()
            + self.expiries.len() * EXPIRY_ENTRY_BYTES
    }

    /// Stores a document of a bulk load in a new slot, and returns its index. Call
    /// [`Self::index_keys`] after the last one and before any other change or lookup.
    #[inline]
    pub fn append_document(
        &mut self,
        catalog: &Catalog,
        stripe_hash: u32,
        document: Document,
    ) -> u32 {
        let slot_index = self.documents.append_document(stripe_hash, document);
        self.update_derived_state(catalog, slot_index, false, Some(document));
        slot_index
    }

    /// Makes the appended documents findable. Of those with equal keys, it keeps one.
    pub fn index_keys(&mut self, catalog: &Catalog) {
        for (stripe_hash, key) in self.documents.rebuild_key_table() {
            self.write_document(catalog, stripe_hash, &key, None);
        }
    }

    /// Leaves fields out of the filter indexes until [`Self::build_filter_segment`]. The stripe
    /// must be empty.
    pub fn defer_filters(&mut self) {
        (self.filters.iter_mut()).for_each(|(_, filter)| filter.defer_fields());
    }

    /// Indexes the fields of one segment. Returns false once `segment_index` is past the last.
    pub fn build_filter_segment(&mut self, catalog: &Catalog, segment_index: usize) -> bool {
        let mut has_segment = false;
        for (index, (_, filter)) in catalog.indexes.iter().zip(&mut self.filters) {
            has_segment |= filter.build_segment(segment_index, |slot_index| {
                let document = self.documents.get_document(slot_index);
                let document = document.expect("a member of an index is stored");
                IndexedDocument { document, index }
            });
        }
        has_segment
    }

    /// Adopts `catalog`, and returns the filter indexes of the indexes that it no longer has.
    pub fn set_catalog(&mut self, catalog: &Catalog) -> Vec<(IndexId, FilterIndex)> {
        let mut old_filters = std::mem::take(&mut self.filters);
        for index in &catalog.indexes {
            let old_index = old_filters.iter().position(|(id, _)| *id == index.id);
            self.filters.push(match old_index {
                Some(old_index) => old_filters.remove(old_index),
                None => (index.id, FilterIndex::new(index.definition.clone())),
            });
        }
        self.counts.regroup_documents(catalog);
        self.reference_counts
            .retain(|(_, reference_count)| *reference_count > 0);
        old_filters.into_vec()
    }

    /// Loads what `write_document` will touch into the CPU cache. `slot_index` is that of the key,
    /// if it is stored.
    pub fn prefetch_write(&self, slot_index: Option<u32>, document: Option<Document>) {
        let slot_index = self.documents.prefetch_write(slot_index, document);
        for (_, filter) in &self.filters {
            std::hint::black_box(filter.contains_document(slot_index));
        }
    }

    /// Stores `document` under `key`, or deletes the key if it is `None`. Returns the key's slot
    /// index, or `None` if there was nothing to delete.
    #[inline]
    pub fn write_document(
        &mut self,
        catalog: &Catalog,
        stripe_hash: u32,
        key: &[u8],
        document: Option<Document>,
    ) -> Option<u32> {
        let Some((slot_index, _)) = self.documents.find_document(stripe_hash, key) else {
            let slot_index = self.documents.insert_document(stripe_hash, document?);
            self.update_derived_state(catalog, slot_index, false, document);
            return Some(slot_index);
        };
        self.update_derived_state(catalog, slot_index, true, document);
        match document {
            Some(document) => self.documents.replace_document(slot_index, document),
            None => self.documents.remove_document(slot_index),
        }
        Some(slot_index)
    }

    /// Accounts for `document` in `slot_index`, in place of the stored one if `is_replacement`.
    #[inline(always)]
    fn update_derived_state(
        &mut self,
        catalog: &Catalog,
        slot_index: u32,
        is_replacement: bool,
        document: Option<Document>,
    ) {
        let old_document = is_replacement
            .then(|| self.documents.get_document(slot_index))
            .flatten();
        // Filled in place and read last: a wide load of what was just written stalls.
        let (mut old_membership, mut membership) = (Membership::default(), Membership::default());
        old_document.inspect(|&document| catalog.fill_membership(document, &mut old_membership));
        document.inspect(|&document| catalog.fill_membership(document, &mut membership));
        if let Some(old_document) = old_document {
            self.digest = self.digest.wrapping_sub(old_document.compute_digest());
            count_references(
                &mut self.reference_counts,
                &mut self.reference_digest,
                old_document,
                slot_index,
                -1,
            );
            if let Some(expiry_unix_ms) = old_document.get_expiry_unix_ms() {
                self.expiries.remove(&(expiry_unix_ms, slot_index));
            }
        }
        if let Some(document) = document {
            self.digest = self.digest.wrapping_add(document.compute_digest());
            count_references(
                &mut self.reference_counts,
                &mut self.reference_digest,
                document,
                slot_index,
                1,
            );
            if let Some(expiry_unix_ms) = document.get_expiry_unix_ms() {
                self.expiries.insert((expiry_unix_ms, slot_index));
            }
        }
        if old_document.is_some() != document.is_some() || old_membership != membership {
            old_document.inspect(|_| self.counts.add_documents(&old_membership, -1));
            document.inspect(|_| self.counts.add_documents(&membership, 1));
        }
        for (index, (_, filter)) in catalog.indexes.iter().zip(&mut self.filters) {
            let old = old_document.filter(|_| old_membership.contains_index(index.id));
            let old = old.map(|document| IndexedDocument { document, index });
            let new = document.filter(|_| membership.contains_index(index.id));
            let new = new.map(|document| IndexedDocument { document, index });
            if old.is_some() || new.is_some() {
                filter.update_document(slot_index, old.as_ref(), new.as_ref());
            }
        }
    }
}

/// Hashes the fact that the document in `slot_index` refers to a node.
#[inline]
pub fn compute_reference_digest(reference: VectorReference, slot_index: u32) -> u64 {
    let pair = u64::from(reference.node_id.0) << 32 | u64::from(slot_index);
    xxh3_64_with_seed(&pair.to_le_bytes(), reference.table_id.0.into())
}

#[inline]
fn count_references(
    counts: &mut ReferenceCounts,
    digest: &mut u64,
    document: Document,
    slot_index: u32,
    increment: i32,
) {
    document.get_vector_references().for_each(|reference| {
        let term = compute_reference_digest(reference, slot_index);
        *digest = digest.wrapping_add(term.wrapping_mul(increment as u64));
        match counts.iter_mut().find(|(id, _)| *id == reference.table_id) {
            Some((_, count)) => *count = count.wrapping_add_signed(increment),
            None => counts.push((reference.table_id, 1)),
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::varint::push_string;

    #[test]
    fn keep_one_of_the_appended_documents_with_equal_keys() {
        let catalog = Catalog::default();
        let (mut appended, mut expected) = (Stripe::default(), Stripe::default());
        // Ten keys share each hash, and the first 200 keys are appended twice or three times.
        let get_hash = |number: u32| (number / 10).wrapping_mul(0x9e37_79b9);
        for number in (0..1000_u32).chain(0..200).chain(0..50) {
            let (key, mut bytes) = (number.to_le_bytes(), Vec::new());
            push_string(&mut bytes, &key);
            bytes.push(0);
            let document = Document::parse(&bytes).unwrap();
            appended.append_document(&catalog, get_hash(number), document);
            expected.write_document(&catalog, get_hash(number), &key, Some(document));
        }
        appended.index_keys(&catalog);
        assert_eq!(appended.get_digest(), expected.get_digest());
        assert_eq!(appended.get_counts().count_keys(&catalog), 1000);
        for number in 0..1000_u32 {
            let mut delete_key =
                || appended.write_document(&catalog, get_hash(number), &number.to_le_bytes(), None);
            assert!(
                delete_key().is_some() && delete_key().is_none(),
                "key {number}"
            );
        }
    }
}
