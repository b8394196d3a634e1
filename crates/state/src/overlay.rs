//! The changes of a batch that is being planned, on top of the applied state and the pending records.
//!
//! Commands see the earlier writes of their batch through it. With no changes it is a plain view of
//! the state, so reads have one implementation.

use crate::catalog::{Catalog, IndexSet};
use crate::decoded_document::{DECODED_FIELD_BYTES, DecodedDocument, estimate_decoded_bytes};
use crate::document::Document;
use crate::keyspace::{KeyHash, Stripe, compute_table_hash};
use crate::payload::{DecodedPayload, PayloadBuffers, PayloadSource, UNUSED_BUFFERS};
use crate::pending::{NO_PENDING_RECORDS, PendingRecords};
use crate::store::State;
use hashbrown::HashTable;
use std::borrow::Cow;
use std::sync::OnceLock;
use vecgraft_model::KeyVersion;

pub struct Overlay<'a> {
    pub state: &'a State,
    /// Only lookups by key see them, so counts and scans require that there are none.
    pub pending: &'a PendingRecords,
    /// Set it before a document is decoded.
    pub payload_buffers: &'a PayloadBuffers,
    pub catalog: Cow<'a, Catalog>,
    /// True after `FLUSHALL`: no stored document exists any more.
    pub is_flushed: bool,
    pub entries: Vec<Entry<'a>>,
    /// An estimate of the memory of the entries' decoded documents.
    pub decoded_bytes: usize,
    entry_indexes: HashTable<u32>,
    /// Set on first use, if the batch has changed `expired_times`.
    expired_groups: OnceLock<Vec<(&'a IndexSet, u32)>>,
}

/// A key that the batch has touched.
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
    /// The document before this batch.
    pub stored: Option<Document<'a>>,
    /// The vector references of `stored`.
    pub stored_node_count: usize,
    /// `None` if the key does not exist.
    pub current: Option<Box<DecodedDocument<'a>>>,
    /// If it is not 0 and `current` is `None`, the record stores a tombstone.
    pub key_version: KeyVersion,
    /// True if the record must store `current` and `key_version`.
    pub is_written: bool,
}

impl<'a> Overlay<'a> {
    pub fn new(state: &'a State, entry_capacity: usize) -> Self {
        Self {
            state,
            pending: &NO_PENDING_RECORDS,
            payload_buffers: &UNUSED_BUFFERS,
            catalog: Cow::Borrowed(&state.catalog),
            is_flushed: false,
            entries: Vec::with_capacity(entry_capacity),
            decoded_bytes: 0,
            entry_indexes: HashTable::with_capacity(entry_capacity),
            expired_groups: OnceLock::new(),
        }
    }

    /// Returns the document that a client sees under `key`.
    pub fn find_document(&self, key: &[u8]) -> Option<Cow<'_, DecodedDocument<'a>>> {
        let hash = KeyHash::compute_hash(key);
        match self.find_entry_index(key) {
            Some(index) => self
                .get_visible_document(&self.entries[index])
                .map(Cow::Borrowed),
            None => (self.find_stored_document(hash, key))
                .filter(|document| !self.catalog.is_deleted(*document))
                .map(|document| Cow::Owned(self.decode_document(document))),
        }
    }

    /// Its fields get the values that their tables may not have yet.
    fn decode_document(&self, stored: Document<'a>) -> DecodedDocument<'a> {
        let mut document = DecodedDocument::decode_document(stored);
        for field in document
            .fields
            .iter_mut()
            .filter(|field| field.value.is_none())
        {
            let reference = field.references[0];
            field.value = (self.state.find_table(reference.table_id))
                .and_then(|table| self.pending.find_vector(table, reference.node_slot))
                .map(Cow::Borrowed);
        }
        document.payload = stored.get_payload().map(|layout| DecodedPayload {
            layout,
            source: PayloadSource {
                tables: &self.state.tables,
                pending: self.pending,
                buffers: self.payload_buffers,
            },
            loaded_bytes: None,
        });
        document
    }

    /// Returns the memory that reading or loading `key` would take for its list of fields.
    pub fn estimate_load_bytes(&self, key: &[u8]) -> usize {
        let hash = KeyHash::compute_hash(key);
        let may_load = |index: usize| {
            (self.entries[index].current.as_ref())
                .is_some_and(|own| own.get_unloaded_payload().is_some())
        };
        (self.find_stored_document(hash, key))
            .filter(|stored| {
                !self.catalog.is_deleted(*stored) && self.find_entry_index(key).is_none_or(may_load)
            })
            .map_or(0, estimate_decoded_bytes)
    }

    /// Returns `None` if a client does not see `key`, and otherwise its `expiry_unix_ms`.
    pub fn find_expiry(&self, key: &[u8]) -> Option<Option<u64>> {
        let hash = KeyHash::compute_hash(key);
        match self.find_entry_index(key) {
            Some(index) => Some(
                self.get_visible_document(&self.entries[index])?
                    .expiry_unix_ms,
            ),
            None => (self.find_stored_document(hash, key))
                .filter(|document| !self.catalog.is_deleted(*document))
                .map(Document::get_expiry_unix_ms),
        }
    }

    pub fn find_key_version(&self, key: &[u8]) -> KeyVersion {
        let hash = KeyHash::compute_hash(key);
        match self.find_entry_index(key) {
            Some(index) => self.entries[index].key_version,
            None => self.get_stored_version(self.find_stored_document(hash, key)),
        }
    }

    /// A hidden hash keeps its version, and an expired tombstone does not.
    fn get_stored_version(&self, stored: Option<Document>) -> KeyVersion {
        let is_expired = |stored: Document| self.catalog.is_expired(stored.get_expiry_unix_ms());
        stored
            .filter(|&stored| !(stored.is_tombstone() && is_expired(stored)))
            .map_or(0, Document::get_key_version)
    }

    /// Returns the index of the entry for `key`, whose `current` is what a client sees.
    pub fn load_entry(&mut self, key: &'a [u8]) -> usize {
        let (index, is_new) = self.open_entry(key);
        if is_new {
            let current: Option<Box<DecodedDocument>> = (self.entries[index].stored)
                .filter(|stored| !self.catalog.is_deleted(*stored))
                .map(|stored| self.decode_document(stored).into());
            self.decoded_bytes += current.as_ref().map_or(0, |document| {
                size_of::<DecodedDocument>() + DECODED_FIELD_BYTES * document.fields.len()
            });
            self.entries[index].current = current;
        }
        if self.get_visible_document(&self.entries[index]).is_none() {
            self.entries[index].current = None;
        }
        index
    }

    /// Makes `key` absent. Returns the index of its entry, and whether a client saw the key.
    pub fn clear_entry(&mut self, key: &'a [u8]) -> (usize, bool) {
        let (index, is_new) = self.open_entry(key);
        let entry = &self.entries[index];
        let existed = match is_new {
            true => (entry.stored).is_some_and(|stored| !self.catalog.is_deleted(stored)),
            false => self.get_visible_document(entry).is_some(),
        };
        self.entries[index].current = None;
        (index, existed)
    }

    pub fn reserve_entries(&mut self, added_count: usize) {
        self.entries.reserve(added_count);
        let get_hash = |index: &u32| compute_table_hash(self.entries[*index as usize].key);
        self.entry_indexes.reserve(added_count, get_hash);
    }

    /// Returns the index of the entry for `key`, and whether it is new and so lacks its `current`.
    fn open_entry(&mut self, key: &'a [u8]) -> (usize, bool) {
        let hash = KeyHash::compute_hash(key);
        if let Some(index) = self.find_entry_index(key) {
            return (index, false);
        }
        let (stored, index) = (self.find_stored_document(hash, key), self.entries.len());
        self.entries.push(Entry {
            key,
            hash,
            stored,
            stored_node_count: stored.map_or(0, |stored| stored.get_vector_references().count()),
            current: None,
            key_version: self.get_stored_version(stored),
            is_written: false,
        });
        let get_hash = |index: &u32| compute_table_hash(self.entries[*index as usize].key);
        (self.entry_indexes).insert_unique(compute_table_hash(key), index as u32, get_hash);
        (index, true)
    }

    pub fn flush_documents(&mut self) {
        self.is_flushed = true;
        self.decoded_bytes = 0;
        self.entries.clear();
        self.entry_indexes.clear();
    }

    /// Visits visible keys from `cursor` on, as `Keyspace::scan_documents` does.
    pub fn scan_keys(
        &self,
        cursor: KeyHash,
        count: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> KeyHash {
        let end = match self.is_flushed {
            true => KeyHash::END,
            false => self
                .state
                .keyspace
                .scan_documents(cursor, count, |document| {
                    if self.is_untouched_and_visible(document) {
                        visit(document.get_key());
                    }
                }),
        };
        self.visit_entry_keys(cursor..end, visit);
        end
    }

    /// Visits all visible keys in storage order, which is several times faster than hash order.
    pub fn visit_keys(&self, mut visit: impl FnMut(&[u8])) {
        for stripe in self
            .state
            .keyspace
            .stripes
            .iter()
            .filter(|_| !self.is_flushed)
        {
            let documents = stripe.get_documents();
            (0..documents.get_slot_count())
                .filter_map(|slot_index| documents.get_document(slot_index))
                .filter(|document| self.is_untouched_and_visible(*document))
                .for_each(|document| visit(document.get_key()));
        }
        self.visit_entry_keys(KeyHash(0)..KeyHash::END, visit);
    }

    /// Returns true if nothing is stored or written, including tombstones and hidden documents.
    pub fn is_empty(&self) -> bool {
        let is_stripe_empty = |stripe: &Stripe| stripe.get_documents().get_document_count() == 0;
        (self.is_flushed || self.state.keyspace.stripes.iter().all(is_stripe_empty))
            && self.entries.iter().all(|entry| !entry.is_written)
    }

    /// Returns the number of keys that exist for clients.
    pub fn count_visible_keys(&self) -> u64 {
        self.adjust_count(self.state.keyspace.count_keys(&self.catalog), |_| true)
    }

    /// Returns the number of documents that exist for clients and satisfy `predicate`.
    pub(crate) fn count_documents(&self, predicate: impl Fn(&IndexSet) -> bool) -> u64 {
        let stored_count = self
            .state
            .keyspace
            .count_documents(&self.catalog, &predicate);
        self.adjust_count(stored_count, predicate)
    }

    /// Applies the batch's changes to the `stored_count` of the documents that satisfy `predicate`.
    fn adjust_count(&self, stored_count: u64, predicate: impl Fn(&IndexSet) -> bool) -> u64 {
        let catalog = &*self.catalog;
        let is_counted =
            |membership: IndexSet| !membership.is_deleted(catalog) && predicate(&membership);
        let mut count = match self.is_flushed {
            true => 0,
            false => stored_count - self.count_expired_documents(&predicate),
        };
        for entry in &self.entries {
            let current =
                (entry.current.as_ref()).filter(|new| !catalog.is_expired(new.expiry_unix_ms));
            let stored = (entry.stored).filter(|old| !catalog.is_expired(old.get_expiry_unix_ms()));
            count +=
                u64::from(current.is_some_and(|new| is_counted(new.compute_membership(catalog))));
            count -=
                u64::from(stored.is_some_and(|old| is_counted(catalog.compute_membership(old))));
        }
        count
    }

    /// Counts the stored documents that satisfy `predicate` and that only their expiry hides.
    fn count_expired_documents(&self, predicate: impl Fn(&IndexSet) -> bool) -> u64 {
        let (keyspace, catalog) = (&self.state.keyspace, &*self.catalog);
        let count_group = |(membership, count): (&IndexSet, u32)| {
            u64::from(count) * u64::from(!membership.is_deleted(catalog) && predicate(membership))
        };
        let old_times = &self.state.catalog.expired_times;
        match &catalog.expired_times {
            times if times.is_empty() => 0,
            times if times == old_times => keyspace.list_expired_groups().map(count_group).sum(),
            times => {
                let list_groups = |stripe: &'a Stripe| {
                    let queue = stripe.get_expiries();
                    let counts = queue.compute_expired_counts(old_times, times);
                    queue
                        .list_groups()
                        .map(|(membership, _)| membership)
                        .zip(counts)
                };
                let stripes = self.state.keyspace.stripes.iter();
                let groups =
                    (self.expired_groups).get_or_init(|| stripes.flat_map(list_groups).collect());
                groups.iter().copied().map(count_group).sum()
            }
        }
    }

    /// Returns `entry.current` unless it has expired or `FT.DROPINDEX … DD` has deleted it.
    fn get_visible_document<'e>(&self, entry: &'e Entry<'a>) -> Option<&'e DecodedDocument<'a>> {
        let catalog = &self.catalog;
        entry.current.as_deref().filter(|document| {
            !catalog.is_expired(document.expiry_unix_ms)
                && (catalog.deletions.is_empty()
                    || !document.compute_membership(catalog).is_deleted(catalog))
        })
    }

    fn visit_entry_keys(&self, hashes: std::ops::Range<KeyHash>, mut visit: impl FnMut(&[u8])) {
        (self.entries.iter())
            .filter(|entry| {
                hashes.contains(&entry.hash) && self.get_visible_document(entry).is_some()
            })
            .for_each(|entry| visit(entry.key));
    }

    fn is_untouched_and_visible(&self, document: Document) -> bool {
        let key = document.get_key();
        (self.entries.is_empty() || self.find_entry_index(key).is_none())
            && !self.catalog.is_deleted(document)
    }

    fn find_entry_index(&self, key: &[u8]) -> Option<usize> {
        let has_key = |index: &u32| self.entries[*index as usize].key == key;
        Some(*self.entry_indexes.find(compute_table_hash(key), has_key)? as usize)
    }

    fn find_stored_document(&self, hash: KeyHash, key: &[u8]) -> Option<Document<'a>> {
        (self.pending)
            .find_document(&self.state.keyspace, hash, key)
            .filter(|_| !self.is_flushed)
    }
}
