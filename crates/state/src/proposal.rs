//! Runs the checks of `apply` on a record before the primary proposes it, because a committed record
//! that fails one would stop every node at every replay.
//!
//! The record follows the pending ones. Later plans see its effects as they are decoded here.

use crate::apply::ApplyError;
use crate::catalog::Catalog;
use crate::document::Document;
use crate::keyspace::{KeyHash, Keyspace, compute_table_hash};
use crate::local_graph::GraphMode;
use crate::pending::{
    DocumentLocation, PendingDocuments, PendingRecord, PendingRecords, PendingTable,
};
use crate::record::{Record, compute_record_hash};
use crate::record_check::{
    check_effects, check_header, check_slot_counts, compare_digest, hash_node_changes,
    hash_references,
};
use crate::replay::map_ranges;
use crate::store::{State, Store};
use crate::table::Table;
use bytes::Bytes;
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;
use vecgraft_graph::GraphError;
use vecgraft_model::LogIndex;

/// A smaller record is checked on one thread, where that costs less than a handoff.
const PARALLEL_MIN_RECORD_BYTES: usize = 256 << 10;
/// A proposal has no log index yet.
const LOG_INDEX: LogIndex = 0;

/// Fails if applying `bytes` to `store` after `pending` would, except for I/O errors. Changes nothing.
pub fn check_proposal(
    bytes: &Bytes,
    store: &Store,
    pending: &PendingRecords,
) -> Result<PendingRecord, ApplyError> {
    let mut record = Record::decode_record(bytes).map_err(report_malformed)?;
    let state = store.lock_for_planning();
    (record.resolve_catalog(&state.catalog)).map_err(report_malformed)?;
    let catalog = record.catalog.as_ref().unwrap_or(&state.catalog).clone();
    let tables = state.list_tables(&catalog, &store.options.vector_storage);
    check_structure(&record, &state, &tables, pending).map_err(report_malformed)?;
    let has_shared_graph = state.get_graph_mode_for(&record) == GraphMode::Shared;

    let (mut table_result, mut graph_result, mut record_hash) = (None, None, 0);
    let mut check_data = || {
        table_result = Some(check_vectors(&record, bytes, &tables, pending));
        record_hash = compute_record_hash(bytes);
    };
    let mut check_graphs = || {
        graph_result =
            has_shared_graph.then(|| check_graph_deltas(&record, &catalog, &tables, pending));
    };
    let documents = rayon::in_place_scope(|scope| {
        let mut checks: Vec<&mut (dyn FnMut() + Send)> = vec![&mut check_graphs, &mut check_data];
        if bytes.len() >= PARALLEL_MIN_RECORD_BYTES {
            checks.drain(..).for_each(|check| scope.spawn(|_| check()));
        }
        let documents = check_documents(&record, bytes, &state.keyspace, pending);
        drop(state);
        checks.into_iter().for_each(|check| check());
        documents
    })?;
    let pending_tables = table_result.expect("the scope runs every check")?;
    (graph_result.transpose()).map_err(|source| ApplyError::GraphDiverged {
        log_index: LOG_INDEX,
        source,
    })?;
    Ok(PendingRecord {
        bytes: bytes.clone(),
        parent_hash: record.parent_hash,
        cursor: record.get_cursor(LOG_INDEX, record_hash),
        is_barrier: record.catalog.is_some()
            || record.clears_keyspace
            || !has_shared_graph
            || (record.table_changes.iter()).any(|change| !change.cleared_slots.is_empty()),
        documents,
        tables: pending_tables,
    })
}

fn report_malformed(reason: String) -> ApplyError {
    ApplyError::Malformed {
        log_index: LOG_INDEX,
        reason,
    }
}

fn check_structure(
    record: &Record,
    state: &State,
    tables: &[Arc<Table>],
    pending: &PendingRecords,
) -> Result<(), String> {
    check_header(
        record,
        &pending.get_last_cursor().unwrap_or(state.cursor),
        &state.catalog,
    )?;
    let get_slot_count = |table: &Table| pending.get_slot_count(table);
    check_slot_counts(record, tables, get_slot_count)?;
    check_effects(
        record,
        record.catalog.as_ref().unwrap_or(&state.catalog),
        tables,
        get_slot_count,
    )?;
    for change in &record.table_changes {
        // The labels of a table are exact only once its pending records are applied.
        let table =
            (state.find_table(change.table_id)).filter(|table| !pending.changes_table(table.id));
        let may_be_used = |slot| table.is_none_or(|table| table.get_label(slot).is_some());
        if change.iterate_cleared_slots().any(may_be_used) {
            return Err(format!(
                "it clears a slot of table {} that may be used",
                change.table_id.0
            ));
        }
    }
    Ok(())
}

/// Returns the range of `part` in `bytes`.
fn locate_part(bytes: &[u8], part: &[u8]) -> Range<usize> {
    let offset = part.as_ptr().addr() - bytes.as_ptr().addr();
    offset..offset + part.len()
}

/// What some of a record's changes do.
#[derive(Default)]
struct ChangeEffects {
    digest_change: Wrapping<u64>,
    node_balance: Wrapping<u64>,
    /// Each with its expiry time.
    keys: Vec<(u64, DocumentLocation, Option<u64>)>,
    patched_bytes: Vec<u8>,
}

fn check_documents(
    record: &Record,
    bytes: &[u8],
    keyspace: &Keyspace,
    pending: &PendingRecords,
) -> Result<PendingDocuments, ApplyError> {
    let find_old_document = |hash, key: &[u8]| {
        (pending.find_document(keyspace, hash, key)).filter(|_| !record.clears_keyspace)
    };
    let results = map_ranges(record.count_changes(), |indexes| {
        preview_changes(record, bytes, indexes, find_old_document)
    });
    let mut documents = PendingDocuments::new(record.count_changes());
    let mut digest = Wrapping(match pending.get_last_cursor() {
        _ if record.clears_keyspace => 0,
        Some(cursor) => cursor.digests.documents,
        None => keyspace.sum_digests(),
    });
    let mut node_balance = Wrapping(0);
    for (task_index, effects) in results.into_iter().enumerate() {
        let effects = effects?;
        digest += effects.digest_change;
        node_balance += effects.node_balance;
        for (hash, mut location, expiry) in effects.keys {
            if let DocumentLocation::Patched(index, _) = &mut location {
                *index = task_index;
            }
            documents.insert_key(hash, location, expiry);
        }
        documents.patched_bytes.push(effects.patched_bytes);
    }
    compare_digest(LOG_INDEX, "document", record.digests.documents, digest.0)?;
    match node_balance == hash_node_changes(record) {
        true => Ok(documents),
        false => Err(report_malformed(
            "its inserted and released nodes do not match its documents".to_owned(),
        )),
    }
}

/// `indexes` count the record's changes and then its patches.
fn preview_changes<'a>(
    record: &Record,
    bytes: &[u8],
    indexes: Range<usize>,
    find_old_document: impl Fn(KeyHash, &[u8]) -> Option<Document<'a>>,
) -> Result<ChangeEffects, ApplyError> {
    let bounds = [indexes.start, indexes.end];
    let [start, end] = bounds.map(|index| index.min(record.changes.len()));
    let (changes, patches) = (
        &record.changes[start..end],
        &record.patches[indexes.start - start..indexes.end - end],
    );
    let mut effects = ChangeEffects::default();
    effects.keys.reserve(indexes.len());
    (effects.patched_bytes).reserve(patches.iter().map(|patch| patch.new_byte_count).sum());
    for change in changes {
        let (key, new_document) = (change.get_key(), change.get_document());
        let hash = KeyHash::compute_hash(key);
        if let Some(old) = find_old_document(hash, key) {
            effects.digest_change -= old.compute_digest();
            effects.node_balance -= hash_references(old);
        }
        let mut location = DocumentLocation::Deleted(locate_part(bytes, key));
        if let Some(new) = new_document {
            effects.digest_change += new.compute_digest();
            effects.node_balance += hash_references(new);
            location = DocumentLocation::Stored(locate_part(bytes, new.get_bytes()));
        }
        effects.keys.push((
            compute_table_hash(key),
            location,
            new_document.and_then(Document::get_expiry_unix_ms),
        ));
    }
    for patch in patches {
        let hash = KeyHash::compute_hash(patch.get_key());
        let old_document = find_old_document(hash, patch.get_key());
        let actual = old_document.map_or(0, Document::compute_digest);
        compare_digest(LOG_INDEX, "document", patch.old_digest, actual)?;
        let start = effects.patched_bytes.len();
        let (old, new) = old_document
            .and_then(|old| Some((old, patch.apply_to(old, &mut effects.patched_bytes)?)))
            .ok_or_else(|| report_malformed("a patch does not fit its document".to_owned()))?;
        effects.digest_change += patch.new_digest.wrapping_sub(patch.old_digest);
        effects.node_balance += hash_references(new) - hash_references(old);
        let location = DocumentLocation::Patched(0, start..start + patch.new_byte_count);
        effects.keys.push((
            compute_table_hash(patch.get_key()),
            location,
            new.get_expiry_unix_ms(),
        ));
    }
    Ok(effects)
}

/// Returns one table for each of `record.table_changes`.
fn check_vectors(
    record: &Record,
    bytes: &[u8],
    tables: &[Arc<Table>],
    pending: &PendingRecords,
) -> Result<Vec<PendingTable>, ApplyError> {
    let (mut pending_tables, mut digest) = (Vec::new(), Wrapping(0));
    for table in tables {
        let Some(change) = record.find_table_change(table.id) else {
            digest += pending.compute_vector_digest(table, &[], &[]);
            continue;
        };
        let vector_digest =
            pending.compute_vector_digest(table, &change.inserts, &change.cleared_slots);
        digest += vector_digest;
        pending_tables.push(PendingTable {
            id: table.id,
            slot_count: change.slot_count,
            vector_digest,
            has_graph_delta: !change.graph_delta.is_empty(),
            vector_offsets: (change.inserts.iter())
                .map(|&(node_slot, vector)| (node_slot, locate_part(bytes, vector).start))
                .collect(),
        });
    }
    compare_digest(LOG_INDEX, "vector", record.digests.vectors, digest.0)?;
    Ok(pending_tables)
}

fn check_graph_deltas(
    record: &Record,
    catalog: &Catalog,
    tables: &[Arc<Table>],
    pending: &PendingRecords,
) -> Result<(), GraphError> {
    let (expected, mut actual) = (record.digests.links, 0_u64);
    for (table, entry) in tables.iter().zip(&catalog.tables) {
        let Some(graph) = table.graph.load_full().filter(|_| entry.is_indexed) else {
            continue;
        };
        let graph = graph.after(pending.get_graph_deltas(table.id));
        actual = actual.wrapping_add(match record.find_table_change(table.id) {
            Some(change) if !change.graph_delta.is_empty() => {
                graph.check_delta(change.graph_delta, &change.inserts)?
            }
            _ => graph.get_digest(),
        });
    }
    match actual == expected {
        true => Ok(()),
        false => Err(GraphError::Diverged { expected, actual }),
    }
}

impl Store {
    /// Takes the publish lock for reading. An `apply` that waits for this guard blocks no search. The
    /// holder waits for rayon tasks, so a concurrent `apply` must run in another pool.
    pub fn lock_for_planning(&self) -> parking_lot::RwLockUpgradableReadGuard<'_, State> {
        self.state.upgradable_read()
    }
}
