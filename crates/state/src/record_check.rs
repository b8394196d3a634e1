//! Checks that a decoded record fits the state on which it lands, so that applying it cannot index
//! out of bounds or allocate more than in proportion to its size.

use crate::apply::ApplyError;
use crate::catalog::{Catalog, IndexEntry};
use crate::document::{Document, VectorReference};
use crate::record::Record;
use crate::table::{Table, find_table};
use std::num::Wrapping;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vecgraft_model::{Cursor, IndexDefinition, LogIndex, SchemaVersion, SlotIndex, TableId};
use xxhash_rust::xxh3::xxh3_64;

const MAX_POSITION: u64 = (1 << 53) - 1;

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

/// Returns whether `new` differs from `old` only by fields of `schema_versions`, and by the end of a backfill.
fn is_altered_index(
    old: &IndexEntry,
    new: &IndexEntry,
    schema_versions: RangeInclusive<SchemaVersion>,
) -> bool {
    let (mut definition, field_count) = (
        IndexDefinition::clone(&new.definition),
        old.definition.fields.len(),
    );
    let mut added_fields = definition
        .fields
        .drain(field_count.min(definition.fields.len())..);
    let are_new = added_fields.all(|field| schema_versions.contains(&field.options.schema_version));
    drop(added_fields);
    for (field, old_field) in definition.fields.iter_mut().zip(&old.definition.fields) {
        field.options.is_pending |= old_field.options.is_pending;
    }
    let added_table_ids = new.table_ids.strip_prefix(&old.table_ids[..]);
    are_new
        && definition == *old.definition
        && added_table_ids.is_some_and(|ids| ids.iter().all(Option::is_none))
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
    let keeps_index = |index: &IndexEntry| {
        let old_index = old.indexes.iter().find(|own| own.id == index.id);
        old_index.is_some_and(|own| {
            own == index
                || is_altered_index(own, index, old.schema_version + 1..=new.schema_version)
        })
    };
    let keeps_indexes =
        (new.indexes.iter()).all(|index| index.id.0 > old.version || keeps_index(index));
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

/// Checks every slot index and document version.
pub(crate) fn check_effects(
    record: &Record,
    catalog: &Catalog,
    tables: &[Arc<Table>],
    get_slot_count: impl Fn(&Table) -> u32,
) -> Result<(), String> {
    let check_node = |table_id: TableId, node_slot: SlotIndex| {
        let slot_count = match record.find_table_change(table_id) {
            Some(change) => change.slot_count,
            None => find_table(tables, table_id).map_or(0, |table| get_slot_count(table)),
        };
        if node_slot.0 < slot_count {
            return Ok(());
        }
        Err(format!(
            "node {} of table {} is not below slot_count {slot_count}",
            node_slot.0, table_id.0
        ))
    };
    for change in &record.table_changes {
        let inserted_ids = change.inserts.iter().map(|(node_slot, _)| node_slot);
        for node_slot in inserted_ids.chain(&change.releases) {
            check_node(change.table_id, *node_slot)?;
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
            check_node(reference.table_id, reference.node_slot)?;
        }
    }
    Ok(())
}

fn hash_reference(table_id: TableId, node_slot: SlotIndex) -> Wrapping<u64> {
    let word = u64::from(table_id.0) << 32 | u64::from(node_slot.0);
    Wrapping(xxh3_64(&word.to_le_bytes()))
}

pub(crate) fn hash_references(document: Document) -> Wrapping<u64> {
    (document.get_vector_references())
        .map(
            |VectorReference {
                 table_id,
                 node_slot,
             }| hash_reference(table_id, node_slot),
        )
        .sum()
}

/// Returns what `record` must add to the sum of [`hash_references`] over all documents.
pub(crate) fn hash_node_changes(record: &Record) -> Wrapping<u64> {
    let mut sum = Wrapping(0);
    for change in &record.table_changes {
        let hash_node = |node_slot| hash_reference(change.table_id, node_slot);
        (change.inserts.iter()).for_each(|(node_slot, _)| sum += hash_node(*node_slot));
        (change.releases.iter()).for_each(|node_slot| sum -= hash_node(*node_slot));
    }
    sum
}
