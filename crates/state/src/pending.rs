//! The effects of the records that the primary has planned, and that its store may not have yet.
//!
//! Invariant: a record stays here until the cursor has passed it. Whatever `apply` may be writing is
//! therefore found here first, and whatever is not found here is constant in the store.

use crate::document::Document;
use crate::expired_times::decode_expiry;
use crate::keyspace::{KeyHash, Keyspace, compute_table_hash};
use crate::replay::map_ranges;
use crate::table::Table;
use bytes::Bytes;
use hashbrown::{HashMap, HashTable};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{DeltaEffects, PendingDeltas, VectorSource};
use vecgraft_model::{Cursor, SlotIndex, TableId};

#[derive(Default)]
pub struct PendingRecords {
    /// Oldest first.
    records: VecDeque<PendingRecord>,
    graph_deltas: BTreeMap<TableId, PendingDeltas>,
}

pub(crate) static NO_PENDING_RECORDS: PendingRecords = PendingRecords {
    records: VecDeque::new(),
    graph_deltas: BTreeMap::new(),
};

/// The result of [`check_proposal`](crate::proposal::check_proposal).
pub struct PendingRecord {
    pub(crate) bytes: Bytes,
    pub(crate) parent_hash: u64,
    /// The cursor after the record, without its `log_index`.
    pub cursor: Cursor,
    /// Whether it has an effect that lookups here do not show, such as a new catalog.
    pub(crate) is_barrier: bool,
    pub(crate) documents: PendingDocuments,
    /// Sorted by table id.
    pub(crate) tables: Vec<PendingTable>,
}

#[derive(Default)]
pub(crate) struct PendingDocuments {
    /// Each with the `compute_table_hash` of its key.
    locations: HashTable<(u64, DocumentLocation)>,
    /// The results of the record's patches.
    pub patched_bytes: Vec<Vec<u8>>,
    /// The least stored expiry time of each generation.
    first_expiries: BTreeMap<usize, u64>,
}

pub(crate) enum DocumentLocation {
    /// The document, in the record.
    Stored(Range<usize>),
    /// The document, in an element of `patched_bytes`.
    Patched(usize, Range<usize>),
    /// The key, in the record.
    Deleted(Range<usize>),
}

/// A table after a record that changes it.
pub(crate) struct PendingTable {
    pub id: TableId,
    pub slot_count: u32,
    pub vector_digest: u64,
    pub has_graph_delta: bool,
    /// The offset of each inserted vector in the record.
    pub vector_offsets: HashMap<SlotIndex, usize>,
}

impl PendingDocuments {
    pub fn new(key_count: usize) -> Self {
        Self {
            locations: HashTable::with_capacity(key_count),
            patched_bytes: Vec::new(),
            first_expiries: BTreeMap::new(),
        }
    }

    pub fn insert_key(&mut self, hash: u64, location: DocumentLocation, expiry: Option<u64>) {
        (self.locations).insert_unique(hash, (hash, location), |entry| entry.0);
        if let Some(time) = expiry {
            let first_time = self
                .first_expiries
                .entry(decode_expiry(time).0)
                .or_insert(time);
            *first_time = time.min(*first_time);
        }
    }
}

impl PendingRecord {
    /// Returns `None` if the record does not change `key`, and `Some(None)` if it deletes it.
    fn find_change(&self, hash: u64, key: &[u8]) -> Option<Option<Document<'_>>> {
        let candidates = self.documents.locations.iter_hash(hash);
        (candidates.filter(|entry| entry.0 == hash)).find_map(|(_, location)| {
            let document = Document::from_valid_bytes(match location {
                DocumentLocation::Stored(range) => &self.bytes[range.clone()],
                DocumentLocation::Patched(index, range) => {
                    &self.documents.patched_bytes[*index][range.clone()]
                }
                DocumentLocation::Deleted(range) => {
                    return (self.bytes[range.clone()] == *key).then_some(None);
                }
            });
            (document.get_key() == key).then_some(Some(document))
        })
    }

    fn find_table(&self, id: TableId) -> Option<&PendingTable> {
        Some(
            &self.tables[self
                .tables
                .binary_search_by_key(&id, |table| table.id)
                .ok()?],
        )
    }
}

impl PendingRecords {
    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    /// `effects` are those of the record's graph deltas.
    pub fn push_record(
        &mut self,
        mut record: PendingRecord,
        effects: Vec<(TableId, DeltaEffects)>,
    ) {
        for (table_id, effects) in effects {
            let deltas = self.graph_deltas.entry(table_id).or_default();
            deltas.push_delta(effects);
            record.is_barrier |= !deltas.allows_planning();
        }
        self.records.push_back(record);
    }

    pub fn pop_record(&mut self) {
        let tables = self
            .records
            .pop_front()
            .into_iter()
            .flat_map(|record| record.tables);
        for table in tables.filter(|table| table.has_graph_delta) {
            (self.graph_deltas.entry(table.id)).and_modify(PendingDeltas::pop_applied);
        }
    }

    /// Forgets the recent inserts of the other tables. No record may be pending.
    pub fn retain_tables(&mut self, is_retained: impl Fn(TableId) -> bool) {
        self.graph_deltas.retain(|&id, _| is_retained(id));
    }

    /// Returns the number of records that a store at `cursor` has applied, or `None` if the others
    /// do not continue its history.
    pub fn count_applied_records(&self, cursor: &Cursor) -> Option<usize> {
        let applied_count =
            (self.records).partition_point(|record| record.cursor.position <= cursor.position);
        (self
            .records
            .get(applied_count)
            .is_none_or(|next| next.parent_hash == cursor.record_hash))
        .then_some(applied_count)
    }

    /// Returns whether a record must be applied before the next one is planned.
    pub fn has_barrier(&self) -> bool {
        self.records.iter().any(|record| record.is_barrier)
    }

    pub fn get_last_cursor(&self) -> Option<Cursor> {
        Some(self.records.back()?.cursor)
    }

    fn find_change(&self, key: &[u8]) -> Option<Option<Document<'_>>> {
        let hash = (!self.records.is_empty()).then(|| compute_table_hash(key))?;
        (self.records.iter().rev()).find_map(|record| record.find_change(hash, key))
    }

    pub fn changes_key(&self, key: &[u8]) -> bool {
        self.find_change(key).is_some()
    }

    /// Like [`Keyspace::find_document`], after these records.
    #[inline]
    pub fn find_document<'a>(
        &'a self,
        keyspace: &'a Keyspace,
        hash: KeyHash,
        key: &[u8],
    ) -> Option<Document<'a>> {
        (self.find_change(key)).unwrap_or_else(|| keyspace.find_document(hash, key))
    }

    /// Lists the least stored expiry time of each record and generation.
    pub fn list_first_expiries(&self) -> impl Iterator<Item = u64> {
        (self.records.iter()).flat_map(|record| record.documents.first_expiries.values().copied())
    }

    fn find_table(&self, id: TableId) -> Option<&PendingTable> {
        self.records
            .iter()
            .rev()
            .find_map(|record| record.find_table(id))
    }

    pub fn changes_table(&self, id: TableId) -> bool {
        self.find_table(id).is_some()
    }

    pub fn get_slot_count(&self, table: &Table) -> u32 {
        (self.find_table(table.id))
            .map_or_else(|| table.get_slot_count(), |pending| pending.slot_count)
    }

    pub fn get_graph_deltas(&self, id: TableId) -> &PendingDeltas {
        (self.graph_deltas.get(&id)).unwrap_or(PendingDeltas::get_empty())
    }

    /// Returns the vector digest of `table` after a further record with these effects.
    pub fn compute_vector_digest(
        &self,
        table: &Table,
        inserts: &[(SlotIndex, &[u8])],
        cleared_slots: &[Range<u32>],
    ) -> u64 {
        let vectors = &table.vectors;
        let digest = (self.find_table(table.id))
            .map_or_else(|| vectors.get_digest(), |pending| pending.vector_digest);
        let clearing_deltas = (cleared_slots.iter().cloned().flatten())
            .map(|slot| vectors.compute_clearing_delta(SlotIndex(slot)));
        let compute_delta =
            |&(slot, vector): &(SlotIndex, &[u8])| match self.find_vector(table, slot) {
                Some(old_vector) => vectors.compute_replacement_delta(slot, old_vector, vector),
                None => vectors.compute_digest_delta(slot, vector),
            };
        let insert_deltas = map_ranges(inserts.len(), |range| {
            (inserts[range].iter().map(compute_delta)).fold(0, u64::wrapping_add)
        });
        clearing_deltas
            .chain(insert_deltas)
            .fold(digest, u64::wrapping_add)
    }

    /// Returns the last vector that these records write to `slot`.
    #[inline]
    pub fn find_vector(&self, table: &Table, slot: SlotIndex) -> Option<&[u8]> {
        self.records.iter().rev().find_map(|record| {
            let offset = *record.find_table(table.id)?.vector_offsets.get(&slot)?;
            Some(&record.bytes[offset..][..table.vectors.get_vector_bytes()])
        })
    }
}

/// The vectors of `table` after `records`.
pub struct PendingVectors<'a> {
    pub table: &'a Table,
    pub records: &'a PendingRecords,
}

impl PendingVectors<'_> {
    /// Splits `nodes` into runs that the table has, each with the pending vector that follows it.
    fn split_nodes(
        &self,
        nodes: &[SlotIndex],
    ) -> impl Iterator<Item = (Range<usize>, Option<&[u8]>)> {
        let pending_vectors = (nodes.iter().enumerate()).filter_map(|(index, &node)| {
            Some((index, Some(self.records.find_vector(self.table, node)?)))
        });
        let mut start = 0;
        (pending_vectors.chain([(nodes.len(), None)]))
            .map(move |(end, vector)| (std::mem::replace(&mut start, end + 1)..end, vector))
    }
}

impl VectorSource for PendingVectors<'_> {
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        (self.records.find_vector(self.table, node))
            .unwrap_or_else(|| self.table.read_vector(node, buffer))
    }

    fn prefetch_vector(&self, node: SlotIndex) {
        self.table.prefetch_vector(node);
    }

    fn visit_vectors(
        &self,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, &[u8]),
    ) {
        for (run, pending_vector) in self.split_nodes(nodes) {
            (self.table).visit_vectors(&nodes[run.clone()], buffer, &mut |index, vector| {
                visit(run.start + index, vector)
            });
            pending_vector.inspect(|vector| visit(run.end, vector));
        }
    }

    fn measure_vectors(
        &self,
        query: &ExactQuery,
        nodes: &[SlotIndex],
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, f32),
    ) {
        for (run, pending_vector) in self.split_nodes(nodes) {
            (self.table).measure_vectors(
                query,
                &nodes[run.clone()],
                buffer,
                &mut |index, distance| visit(run.start + index, distance),
            );
            pending_vector.inspect(|vector| visit(run.end, query.compute_distance(vector)));
        }
    }
}
