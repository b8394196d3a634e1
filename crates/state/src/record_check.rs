//! Checks that a decoded record fits the state on which it lands, so that applying it cannot index
//! out of bounds or allocate more than in proportion to its size.
//!
//! The primary runs every check of `apply` before it proposes a record, because a committed record
//! that fails one would stop every node at every replay.

use crate::apply::ApplyError;
use crate::catalog::Catalog;
use crate::document::{Document, VectorReference};
use crate::keyspace::{KeyLocation, Keyspace, PREFETCH_GROUP_SIZE};
use crate::local_graph::GraphMode;
use crate::record::{DocumentChange, Record};
use crate::replay::get_checked_table;
use crate::store::State;
use crate::table::{Table, find_table};
use smallvec::SmallVec;
use std::num::Wrapping;
use std::sync::Arc;
use vecgraft_graph::GraphError;
use vecgraft_model::{Cursor, LogIndex, NodeId, TableId};
use vecgraft_vectors::StorageConfig;
use xxhash_rust::xxh3::xxh3_64;

const MAX_POSITION: u64 = (1 << 53) - 1;

/// A smaller record is checked on one thread, where that costs less than a handoff.
const PARALLEL_MIN_RECORD_BYTES: usize = 256 << 10;

/// Checks the structure of `record`, and returns the tables of the catalog after it.
pub(crate) fn check_structure(
    log_index: LogIndex,
    record: &Record,
    state: &State,
    storage: &StorageConfig,
) -> Result<Vec<Arc<Table>>, ApplyError> {
    let malformed = |reason| ApplyError::Malformed { log_index, reason };
    check_header(record, &state.cursor, &state.catalog).map_err(malformed)?;
    let catalog = record.catalog.as_ref().unwrap_or(&state.catalog);
    let tables = state.list_tables(catalog, storage);
    check_slot_counts(record, &tables, Table::get_slot_count).map_err(malformed)?;
    check_effects(record, catalog, &tables, Table::get_slot_count).map_err(malformed)?;
    Ok(tables)
}

/// Replaces each patch of `record` by a change that stores its result, which it writes to `buffer`.
pub(crate) fn expand_patches<'a>(
    log_index: LogIndex,
    record: &mut Record<'a>,
    keyspace: &Keyspace,
    buffer: &'a mut Vec<u8>,
) -> Result<(), ApplyError> {
    let malformed = || ApplyError::Malformed {
        log_index,
        reason: "a patch does not yield the document that it describes".to_owned(),
    };
    let patches = std::mem::take(&mut record.patches);
    buffer.clear();
    for group in patches.chunks(PREFETCH_GROUP_SIZE) {
        let locations = SmallVec::<[_; PREFETCH_GROUP_SIZE]>::from_iter(
            (group.iter()).map(|patch| keyspace.layout.locate_key(patch.get_key())),
        );
        keyspace.prefetch_lookups(locations.iter().copied());
        for (patch, location) in group.iter().zip(locations) {
            let old_document = (keyspace.locate_document(location, patch.get_key()))
                .filter(|_| !record.clears_keyspace);
            let actual = old_document.map_or(0, Document::compute_digest);
            compare_digest(log_index, "document", patch.old_digest, actual)?;
            (old_document.and_then(|old| patch.apply_to(old, buffer))).ok_or_else(malformed)?;
        }
    }
    let mut remainder = &buffer[..];
    record.changes.extend(patches.iter().map(|patch| {
        let bytes;
        (bytes, remainder) = remainder.split_at(patch.new_byte_count);
        DocumentChange::Store(Document::from_valid_bytes(bytes))
    }));
    Ok(())
}

/// Checks `record` against the documents that it replaces, and returns the location of each key and
/// the size of those documents.
pub fn check_documents(
    log_index: LogIndex,
    record: &Record,
    state: &State,
) -> Result<(Vec<KeyLocation>, usize), ApplyError> {
    let locations: Vec<_> = (record.changes.iter())
        .map(|change| state.keyspace.layout.locate_key(change.get_key()))
        .collect();
    let preview = preview_changes(record, &locations, &state.keyspace);
    let expected = record.digests.documents;
    compare_digest(log_index, "document", expected, preview.document_digest)?;
    if !preview.has_matching_nodes {
        let reason = "its inserted and released nodes do not match its documents".to_owned();
        return Err(ApplyError::Malformed { log_index, reason });
    }
    for change in &record.table_changes {
        let table = state.find_table(change.table_id);
        let is_used = |slot: &NodeId| table.is_none_or(|table| table.get_label(*slot).is_some());
        if let Some(NodeId(slot)) = change.iterate_cleared_slots().find(is_used) {
            let reason = format!("it clears slot {slot}, to which a document refers");
            return Err(ApplyError::Malformed { log_index, reason });
        }
    }
    Ok((locations, preview.replaced_bytes))
}

/// Fails if applying `bytes` to `state` would, except for I/O errors. Changes nothing.
pub fn check_proposal(
    bytes: &[u8],
    state: &State,
    storage: &StorageConfig,
) -> Result<(), ApplyError> {
    let log_index = state.cursor.log_index + 1;
    let mut patched_bytes = Vec::new();
    let mut record = Record::decode_record(bytes)
        .map_err(|reason| ApplyError::Malformed { log_index, reason })?;
    let tables = check_structure(log_index, &record, state, storage)?;
    expand_patches(log_index, &mut record, &state.keyspace, &mut patched_bytes)?;
    let check_data = || {
        check_documents(log_index, &record, state)?;
        let vector_digest = preview_vector_digest(&record, &tables);
        compare_digest(log_index, "vector", record.digests.vectors, vector_digest)
    };
    let check_graphs = || {
        if state.get_graph_mode_for(&record) != GraphMode::Shared {
            return Ok(());
        }
        let catalog = record.catalog.as_ref().unwrap_or(&state.catalog);
        check_graph_deltas(&record, catalog, &tables)
            .map_err(|source| ApplyError::GraphDiverged { log_index, source })
    };
    let (data_result, graph_result) = match bytes.len() < PARALLEL_MIN_RECORD_BYTES {
        true => (check_data(), check_graphs()),
        false => rayon::join(check_data, check_graphs),
    };
    data_result.and(graph_result)
}

pub fn compare_digest(
    log_index: LogIndex,
    section: &'static str,
    expected: u64,
    actual: u64,
) -> Result<(), ApplyError> {
    match actual == expected {
        true => Ok(()),
        false => Err(ApplyError::DataDiverged {
            log_index,
            section,
            expected,
            actual,
        }),
    }
}

fn preview_vector_digest(record: &Record, tables: &[Arc<Table>]) -> u64 {
    let changes = record.table_changes.iter().flat_map(|change| {
        let vectors = &get_checked_table(tables, change).vectors;
        let clearing_deltas =
            (change.iterate_cleared_slots()).map(|slot| vectors.compute_clearing_delta(slot));
        (change.inserts.iter())
            .map(|&(node_id, vector)| vectors.compute_digest_delta(node_id, vector))
            .chain(clearing_deltas)
    });
    let old_digests = tables.iter().map(|table| table.get_vector_digest());
    old_digests.chain(changes).fold(0, u64::wrapping_add)
}

fn check_graph_deltas(
    record: &Record,
    catalog: &Catalog,
    tables: &[Arc<Table>],
) -> Result<(), GraphError> {
    let (expected, mut actual) = (record.digests.links, 0_u64);
    for (table, entry) in tables.iter().zip(&catalog.tables) {
        let Some(graph) = table.graph.load_full().filter(|_| entry.is_indexed) else {
            continue;
        };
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

/// Checks the position and the change of catalog.
pub(crate) fn check_header(record: &Record, cursor: &Cursor, old: &Catalog) -> Result<(), String> {
    if !(cursor.position.0 + 1..=MAX_POSITION).contains(&record.position.0) {
        return Err(format!(
            "position {} must be above {} and below 2^53",
            record.position, cursor.position
        ));
    }
    let Some(new) = &record.catalog else {
        return Ok(());
    };
    let keeps_indexes =
        (new.indexes.iter()).all(|index| index.id.0 > old.version || old.indexes.contains(index));
    let keeps_tables = new
        .tables
        .iter()
        .all(|table| match old.find_table(table.id) {
            Some(old_table) => {
                old_table.options == table.options && old_table.is_indexed >= table.is_indexed
            }
            None => table.id.0 >= old.next_table_id,
        });
    if new.version < old.version || !keeps_indexes || !keeps_tables {
        return Err(format!(
            "catalog version {} redefines an index or table of version {}",
            new.version, old.version
        ));
    }
    Ok(())
}

/// Checks that each table exists and grows by no more than its inserts. `get_slot_count` returns a
/// table's slot count before the record.
pub(crate) fn check_slot_counts(
    record: &Record,
    tables: &[Arc<Table>],
    get_slot_count: impl Fn(&Table) -> u32,
) -> Result<(), String> {
    if !record
        .table_changes
        .is_sorted_by(|left, right| left.table_id < right.table_id)
    {
        return Err("table changes are not sorted by table_id".to_owned());
    }
    for change in &record.table_changes {
        let table_id = change.table_id.0;
        let table = find_table(tables, change.table_id)
            .ok_or_else(|| format!("table {table_id} does not exist"))?;
        let max_slot_count = get_slot_count(table) as usize + change.inserts.len();
        if change.slot_count as usize > max_slot_count {
            return Err(format!(
                "slot_count {} of table {table_id} exceeds {max_slot_count}",
                change.slot_count
            ));
        }
        let group_length = table.vectors.get_group_slot_count();
        if let Some(slots) = change.cleared_slots.iter().find(|slots| {
            slots.is_empty()
                || slots.end > change.slot_count
                || !(slots.start | slots.end).is_multiple_of(group_length)
        }) {
            return Err(format!(
                "cleared slots {slots:?} of table {table_id} are not whole groups of {group_length} below slot_count {}",
                change.slot_count
            ));
        }
        let expected_bytes = table.options.format.get_byte_count() * change.inserts.len();
        if change.count_vector_bytes() != expected_bytes {
            return Err(format!(
                "table {table_id} receives {} vector bytes: expected {expected_bytes}",
                change.count_vector_bytes()
            ));
        }
    }
    Ok(())
}

/// Checks every node id and document version.
pub(crate) fn check_effects(
    record: &Record,
    catalog: &Catalog,
    tables: &[Arc<Table>],
    get_slot_count: impl Fn(&Table) -> u32,
) -> Result<(), String> {
    let check_node = |table_id: TableId, node_id: NodeId| {
        let slot_count = match record.find_table_change(table_id) {
            Some(change) => change.slot_count,
            None => find_table(tables, table_id).map_or(0, |table| get_slot_count(table)),
        };
        if node_id.0 < slot_count {
            return Ok(());
        }
        Err(format!(
            "node {} of table {} is not below slot_count {slot_count}",
            node_id.0, table_id.0
        ))
    };
    for change in &record.table_changes {
        let inserted_ids = change.inserts.iter().map(|(node_id, _)| node_id);
        for node_id in inserted_ids.chain(&change.releases) {
            check_node(change.table_id, *node_id)?;
        }
    }
    for document in record.list_new_documents() {
        if document.get_catalog_version() > catalog.version {
            return Err(format!(
                "a document has catalog version {}: expected at most {}",
                document.get_catalog_version(),
                catalog.version
            ));
        }
        for reference in document.get_vector_references() {
            check_node(reference.table_id, reference.node_id)?;
        }
    }
    Ok(())
}

/// What a record would do to an exact copy of the documents.
struct Preview {
    document_digest: u64,
    replaced_bytes: usize,
    /// Whether it inserts the nodes that documents gain and releases those that they lose.
    has_matching_nodes: bool,
}

/// Looks up the documents that `record` replaces. That also brings them into the CPU cache, which
/// shortens the time under the publish lock. `locations` has the location of each changed key.
fn preview_changes(record: &Record, locations: &[KeyLocation], keyspace: &Keyspace) -> Preview {
    let mut document_digest = Wrapping(if record.clears_keyspace {
        0
    } else {
        keyspace.sum_digests()
    });
    let (mut node_balance, mut replaced_bytes) = (Wrapping(0), 0);
    for (changes, locations) in record
        .changes
        .chunks(PREFETCH_GROUP_SIZE)
        .zip(locations.chunks(PREFETCH_GROUP_SIZE))
    {
        keyspace.prefetch_lookups(locations.iter().copied());
        for (change, location) in changes.iter().zip(locations) {
            let stripe = &keyspace.stripes[location.stripe_index as usize];
            let old_entry =
                (stripe.get_documents()).find_document(location.stripe_hash, change.get_key());
            stripe.prefetch_write(
                old_entry.map(|(slot_index, _)| slot_index),
                change.get_document(),
            );
            if let Some((_, old_document)) = old_entry.filter(|_| !record.clears_keyspace) {
                document_digest -= old_document.compute_digest();
                node_balance -= hash_references(old_document);
                replaced_bytes += old_document.get_bytes().len();
            }
            if let Some(document) = change.get_document() {
                document_digest += document.compute_digest();
                node_balance += hash_references(document);
            }
        }
    }
    Preview {
        document_digest: document_digest.0,
        replaced_bytes,
        has_matching_nodes: node_balance == hash_node_changes(record),
    }
}

fn hash_reference(table_id: TableId, node_id: NodeId) -> Wrapping<u64> {
    let word = u64::from(table_id.0) << 32 | u64::from(node_id.0);
    Wrapping(xxh3_64(&word.to_le_bytes()))
}

pub(crate) fn hash_references(document: Document) -> Wrapping<u64> {
    (document.get_vector_references())
        .map(|VectorReference { table_id, node_id }| hash_reference(table_id, node_id))
        .sum()
}

/// Returns what `record` must add to the sum of [`hash_references`] over all documents.
pub(crate) fn hash_node_changes(record: &Record) -> Wrapping<u64> {
    let mut sum = Wrapping(0);
    for change in &record.table_changes {
        let hash_node = |node_id| hash_reference(change.table_id, node_id);
        (change.inserts.iter()).for_each(|(node_id, _)| sum += hash_node(*node_id));
        (change.releases.iter()).for_each(|node_id| sum -= hash_node(*node_id));
    }
    sum
}
