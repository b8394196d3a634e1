//! Answers one request from a store, while records are applied to it.
//!
//! Invariant: a torn, newer or older vector is never used. Either the slot had the requested fingerprint,
//! and was not written during the read. Or the item is computed from a private copy of the vector, whose
//! fingerprint is computed and compared with the requested one.

use crate::{RecentVersions, Refusal};
use bytes::Bytes;
use hashbrown::HashMap;
use vecgraft_distance::ExactQuery;
use vecgraft_model::SlotIndex;
use vecgraft_state::Store;
use vecgraft_state::holders::{VectorQuery, VectorRequest};
use vecgraft_state::table::Table;
use vecgraft_vectors::{AlignedBuffer, ReadStamp};

/// Returns what [`VectorHolders::send_request`](crate::VectorHolders::send_request) promises. It
/// blocks if the vectors are on disk.
pub fn answer_request(
    store: &Store,
    recent_versions: &RecentVersions,
    request: &VectorRequest,
) -> Result<Bytes, Refusal> {
    let log_index = store.get_cursor().log_index;
    let table = recent_versions.find_table(store, request.table_id);
    let expected = request.log_index;
    let refusal = match log_index < expected {
        true => Refusal::Behind {
            log_index,
            expected,
        },
        false => Refusal::Overwritten { log_index },
    };
    let Some(table) = table else {
        return Err(refusal);
    };
    let (vectors, versions) = (&table.vectors, &request.versions);
    let node_slots = Vec::from_iter(versions.iter().map(|version| version.node_slot));
    let slot_count = table.get_slot_count();
    if node_slots.iter().any(|node_slot| node_slot.0 >= slot_count) {
        return Err(refusal);
    }
    let mut writer = ItemWriter::new(&table, request)?;
    let buffer = &mut AlignedBuffer::default();
    let indexes = writer.measure_in_place(&node_slots);
    let node_slots = Vec::from_iter(indexes.iter().map(|&index| node_slots[index]));
    let mut missing_indexes = HashMap::<SlotIndex, Vec<usize>>::new();
    let result = vectors.visit_vectors(&node_slots, buffer, |rank, vector| {
        if !writer.write_if_matching(indexes[rank], vector, true) {
            (missing_indexes.entry(node_slots[rank]).or_default()).push(indexes[rank]);
        }
    });
    result.map_err(|error| Refusal::Failed(error.to_string()))?;
    if !missing_indexes.is_empty() {
        recent_versions.visit_vectors(&table, |node_slot, vector| {
            if let Some(indexes) = missing_indexes.get_mut(&node_slot) {
                indexes.retain(|&index| !writer.write_if_matching(index, vector, false));
            }
        });
    }
    match missing_indexes.values().all(Vec::is_empty) {
        true => Ok(writer.items.into()),
        false => Err(refusal),
    }
}

struct ItemWriter<'a> {
    table: &'a Table,
    request: &'a VectorRequest,
    query: Option<ExactQuery>,
    item_bytes: usize,
    items: Vec<u8>,
    /// For each version, if its slot held it before any read.
    stamps: Vec<Option<ReadStamp>>,
}

impl<'a> ItemWriter<'a> {
    fn new(table: &'a Table, request: &'a VectorRequest) -> Result<Self, Refusal> {
        let vector_bytes = table.vectors.get_vector_bytes();
        let (mut query, mut item_bytes) = (None::<ExactQuery>, vector_bytes);
        if let Some(VectorQuery {
            metric,
            format,
            vector,
        }) = &request.query
        {
            if vector.len() != vector_bytes || *format != table.options.format {
                return Err(Refusal::Failed(format!(
                    "the query has {} bytes of {format:?}: expected {:?}",
                    vector.len(),
                    table.options.format
                )));
            }
            (query.get_or_insert_default()).set_vector(*metric, *format, vector);
            item_bytes = size_of::<f32>();
        }
        Ok(Self {
            table,
            request,
            query,
            item_bytes,
            items: vec![0; request.versions.len() * item_bytes],
            stamps: (request.versions.iter())
                .map(|own| table.vectors.begin_read(own.node_slot, own.fingerprint))
                .collect(),
        })
    }

    /// Writes the distances of the slots that do not change meanwhile, without copying a vector. Returns
    /// the indexes of the other items.
    fn measure_in_place(&mut self, node_slots: &[SlotIndex]) -> Vec<usize> {
        let (vectors, items) = (&self.table.vectors, self.items.as_chunks_mut().0);
        let mut other_indexes = Vec::new();
        let write_item = |index: usize, distance: f32| match self.stamps[index] {
            Some(stamp) if vectors.is_unchanged(stamp) => items[index] = distance.to_le_bytes(),
            _ => other_indexes.push(index),
        };
        let (query, buffer) = (self.query.as_ref(), &mut AlignedBuffer::default());
        match (query.filter(|_| vectors.is_resident()))
            .map(|query| vectors.measure_vectors(query, node_slots, buffer, write_item))
        {
            Some(Ok(())) => other_indexes,
            _ => Vec::from_iter(0..node_slots.len()),
        }
    }

    /// Writes item `index` and returns true, if `vector` is the requested version. `is_from_slot`
    /// tells that it was read from the table, and not from the undo log.
    fn write_if_matching(&mut self, index: usize, vector: &[u8], is_from_slot: bool) -> bool {
        let (vectors, expected) = (
            &self.table.vectors,
            self.request.versions[index].fingerprint,
        );
        if vector.len() != vectors.get_vector_bytes()
            || !(is_from_slot && self.stamps[index].is_some_and(|own| vectors.is_unchanged(own)))
                && vectors.compute_fingerprint(vector) != expected
        {
            return false;
        }
        let item = &mut self.items[index * self.item_bytes..][..self.item_bytes];
        match &self.query {
            Some(query) => item.copy_from_slice(&query.compute_distance(vector).to_le_bytes()),
            None => item.copy_from_slice(vector),
        }
        true
    }
}
