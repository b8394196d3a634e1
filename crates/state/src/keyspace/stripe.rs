//! One stripe of a shard: its documents and everything that is derived from them.
//!
//! Invariant: counts, the expiry queue and the digest are pure functions of the
//! stored documents and the catalog. They are updated from the value actually replaced, so they
//! stay exact on a torn copy. This requires that no stored document has a catalog version above
//! that of the catalog.

use super::counts::DocumentCounts;
use super::document_table::DocumentTable;
use super::expiry_queue::ExpiryQueue;
use crate::catalog::{Catalog, IndexId, IndexSet};
use crate::document::{Document, VectorReference};
use crate::expired_times::ExpiredTimes;
use smallvec::SmallVec;
use vecgraft_model::TableId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Sorted by table id.
type ReferenceCounts = SmallVec<[(TableId, u32); 4]>;

/// Threads load different stripes at once. The alignment, and storing the counters inline, keep
/// them from writing to one cache line.
#[derive(Default)]
#[repr(align(128))]
pub struct Stripe {
    documents: DocumentTable,
    /// The appended documents that belong in slot filters, until those are built. Ascending.
    pub deferred_slots: Vec<u32>,
    counts: DocumentCounts,
    reference_counts: ReferenceCounts,
    expiries: ExpiryQueue,
    digest: u64,
    /// The wrapping sum of [`compute_reference_digest`] over all vector references.
    reference_digest: u64,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Write {
    /// To a new slot, in a bulk load.
    Append,
    Insert,
    Replace,
}

impl Stripe {
    #[inline]
    pub fn get_documents(&self) -> &DocumentTable {
        &self.documents
    }

    pub fn get_counts(&self) -> &DocumentCounts {
        &self.counts
    }

    /// Returns the number of documents that have a vector in the table `table_id`.
    pub(crate) fn get_reference_count(&self, table_id: TableId) -> u32 {
        let index = (self.reference_counts).binary_search_by_key(&table_id, |(id, _)| *id);
        index.map_or(0, |index| self.reference_counts[index].1)
    }

    pub(crate) fn get_reference_digest(&self) -> u64 {
        self.reference_digest
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn get_expiries(&self) -> &ExpiryQueue {
        &self.expiries
    }

    /// Follows a change of the catalog's `expired_times`.
    pub(crate) fn move_expired_time(&mut self, old_times: &ExpiredTimes, new_times: &ExpiredTimes) {
        self.expiries.move_expired_time(old_times, new_times);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.documents.get_memory_bytes()
            + self.counts.get_memory_bytes()
            + self.expiries.get_memory_bytes()
    }

    /// Stores a document of a bulk load in a new slot, and returns its index. Call
    /// [`Self::index_keys`] after the last one and before any lookup or other change.
    #[inline]
    pub fn append_document(
        &mut self,
        catalog: &Catalog,
        stripe_hash: u32,
        document: Document,
    ) -> u32 {
        let slot_index = self.documents.append_document(stripe_hash, document);
        self.update_derived_state(
            catalog,
            slot_index,
            Write::Append,
            Some(document),
            |_, _, _| {},
        );
        slot_index
    }

    /// Makes the appended documents findable. Of those with equal keys, it keeps one.
    pub fn index_keys(&mut self, catalog: &Catalog) {
        for (stripe_hash, key) in self.documents.rebuild_key_table() {
            let slot_index = self.documents.find_document(stripe_hash, &key).unzip().0;
            self.write_document(catalog, (stripe_hash, slot_index), None, |_, _, _| {});
        }
    }

    /// Adopts `catalog`, which no longer lists `removed_ids` as indexes, or no longer as deletions.
    pub(crate) fn remove_indexes(&mut self, catalog: &Catalog, removed_ids: &[IndexId]) {
        self.counts.regroup_documents(catalog, removed_ids);
        self.reference_counts
            .retain(|(_, reference_count)| *reference_count > 0);
    }

    /// Loads what `write_document` will touch into the CPU cache. `slot_index` is that of the key,
    /// if it is stored.
    pub(crate) fn prefetch_write(&self, slot_index: Option<u32>, document: Option<Document>) {
        self.documents.prefetch_write(slot_index, document);
    }

    /// Replaces the document in `old_slot_index` by `document`, one of which must be given, and returns
    /// the slot index. For each slot filter that the old one leaves or the new one enters, it calls
    /// `observe_row(index_id, slot_index, is_insertion)`.
    #[inline]
    pub(crate) fn write_document(
        &mut self,
        catalog: &Catalog,
        (stripe_hash, old_slot_index): (u32, Option<u32>),
        document: Option<Document>,
        observe_row: impl FnMut(IndexId, u32, bool),
    ) -> u32 {
        let Some(slot_index) = old_slot_index else {
            let new_document = document.expect("an absent key must not be deleted");
            let slot_index = self.documents.insert_document(stripe_hash, new_document);
            self.update_derived_state(catalog, slot_index, Write::Insert, document, observe_row);
            return slot_index;
        };
        self.update_derived_state(catalog, slot_index, Write::Replace, document, observe_row);
        match document {
            Some(document) => self.documents.replace_document(slot_index, document),
            None => self.documents.remove_document(slot_index),
        }
        slot_index
    }

    /// Accounts for `document` in `slot_index`.
    #[inline(always)]
    fn update_derived_state(
        &mut self,
        catalog: &Catalog,
        slot_index: u32,
        write: Write,
        document: Option<Document>,
        mut observe_row: impl FnMut(IndexId, u32, bool),
    ) {
        let old_document = (write == Write::Replace)
            .then(|| self.documents.get_document(slot_index))
            .flatten();
        // Filled in place and read last: a wide load of what was just written stalls.
        let (mut old_membership, mut membership) = (IndexSet::default(), IndexSet::default());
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
                self.expiries
                    .remove_entry(catalog, expiry_unix_ms, slot_index);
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
                self.expiries
                    .insert_entry(catalog, expiry_unix_ms, slot_index, &membership);
            }
        }
        if old_document.is_some() != document.is_some() || old_membership != membership {
            old_document.inspect(|_| self.counts.add_documents(&old_membership, -1));
            document.inspect(|_| self.counts.add_documents(&membership, 1));
        }
        for index in &catalog.indexes {
            if old_document.is_some_and(|old| index.has_slot_row(old, &old_membership)) {
                observe_row(index.id, slot_index, false);
            }
            if document.is_some_and(|new| index.has_slot_row(new, &membership)) {
                if write == Write::Append {
                    return self.deferred_slots.push(slot_index);
                }
                observe_row(index.id, slot_index, true);
            }
        }
    }
}

/// Hashes the fact that the document in `slot_index` refers to a node.
#[inline]
pub(crate) fn compute_reference_digest(reference: VectorReference, slot_index: u32) -> u64 {
    let pair = u64::from(reference.node_slot.0) << 32 | u64::from(slot_index);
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
        match counts.binary_search_by_key(&reference.table_id, |(id, _)| *id) {
            Ok(index) => counts[index].1 = counts[index].1.wrapping_add_signed(increment),
            Err(index) => counts.insert(index, (reference.table_id, 1)),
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
        let find_address = |stripe: &Stripe, number: u32| {
            let entry = (stripe.documents).find_document(get_hash(number), &number.to_le_bytes());
            (get_hash(number), entry.unzip().0)
        };
        for number in (0..1000_u32).chain(0..200).chain(0..50) {
            let (key, mut bytes) = (number.to_le_bytes(), Vec::new());
            push_string(&mut bytes, &key);
            bytes.push(0);
            let document = Document::parse(&bytes).unwrap();
            appended.append_document(&catalog, get_hash(number), document);
            let address = find_address(&expected, number);
            expected.write_document(&catalog, address, Some(document), |_, _, _| {});
        }
        appended.index_keys(&catalog);
        assert_eq!(appended.get_digest(), expected.get_digest());
        assert_eq!(
            appended.get_counts().count_documents(&catalog, |_| true),
            1000
        );
        for number in 0..1000_u32 {
            let address = find_address(&appended, number);
            appended.write_document(&catalog, address, None, |_, _, _| {});
            assert_eq!(find_address(&appended, number).1, None, "key {number}");
        }
    }
}
