//! Brings a document up to the current catalog version.

use std::sync::Arc;
use vecgraft_model::{FieldDefinition, FieldKind};
use vecgraft_state::catalog::Catalog;
use vecgraft_state::decoded_document::DecodedDocument;
use vecgraft_state::document::Exclusion;
use vecgraft_state::overlay::Overlay;
use vecgraft_state::table::Table;
use vecgraft_state::value_check::check_value;

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Writer {
    Client,
    /// A rewrite that no client asked for. It adds nothing to a `SKIPINITIALSCAN` index.
    Sweep,
}

/// Sets the version of `document` to that of `catalog`, and decides which indexes exclude it.
///
/// Afterwards every value that an index has yet to copy into its table, or that it needs inline, is
/// loaded. An index that contained the document still does, because written values were checked.
pub fn conform_document(
    document: &mut DecodedDocument,
    catalog: &Catalog,
    tables: &[Arc<Table>],
    writer: Writer,
) {
    conform_schema_version(document, catalog, tables);
    if document.catalog_version == catalog.version && document.exclusions.is_empty() {
        return;
    }
    let membership = document.compute_membership(catalog);
    document.catalog_version = catalog.version;
    document.exclusions.clear();
    for index in catalog.list_matching_indexes(document.key) {
        if membership.contains_index(index.id) {
            continue;
        }
        let (index_id, was_invalid) = (index.id, membership.is_invalid_for(index.id));
        if writer == Writer::Sweep && index.definition.skips_initial_scan {
            document.exclusions.push(Exclusion {
                index_id,
                is_invalid: was_invalid,
            });
        } else if !load_indexed_values(document, &index.definition.fields, tables) {
            document.exclusions.push(Exclusion {
                index_id,
                is_invalid: true,
            });
        }
    }
}

/// Adds `document` to the fields that `FT.ALTER` has added since it was last written. An invalid value
/// counts as missing, so that the document keeps its nodes.
fn conform_schema_version(
    document: &mut DecodedDocument,
    catalog: &Catalog,
    tables: &[Arc<Table>],
) {
    let old_version = std::mem::replace(&mut document.schema_version, catalog.schema_version);
    if old_version < catalog.schema_version {
        for index in catalog.list_matching_indexes(document.key) {
            // Once a field is not pending, a member that it lacks has no such value.
            for field in index
                .list_pending_fields()
                .filter(|field| field.options.schema_version > old_version)
            {
                load_indexed_values(document, std::slice::from_ref(field), tables);
            }
        }
    }
}

/// Brings documents that were written before a catalog change of this batch up to date. Those that
/// are stored are left to the backfill, which is bounded and waits at a limit. It skips tombstones.
pub fn conform_entries(overlay: &mut Overlay) {
    let catalog = &overlay.catalog;
    for entry in overlay.entries.iter_mut().filter(|entry| entry.is_written) {
        if let Some(document) = &mut entry.current
            && catalog.schema_version != overlay.state.catalog.schema_version
        {
            // The sweep decides by the stored document, which may lack a field that this batch has set.
            conform_schema_version(document, catalog, &overlay.state.tables);
        }
        let Some(document) = entry
            .current
            .as_mut()
            .filter(|document| document.catalog_version < catalog.version)
        else {
            continue;
        };
        match document.compute_membership(catalog).is_deleted(catalog) {
            true => entry.current = None,
            false if entry.stored.is_some_and(|stored| !stored.is_tombstone()) => {}
            false => conform_document(document, catalog, &overlay.state.tables, Writer::Sweep),
        }
    }
}

/// Loads the values of `fields`, and returns whether all are valid. That of an added field always is.
fn load_indexed_values(
    document: &mut DecodedDocument,
    fields: &[FieldDefinition],
    tables: &[Arc<Table>],
) -> bool {
    if document.needs_payload(fields.iter().map(|own| &own.identifier[..])) {
        document.load_payload();
    }
    fields.iter().all(|definition| {
        let Some(field_index) = document.find_field_index(&definition.identifier) else {
            return true;
        };
        if !document.fields[field_index].references.is_empty() {
            let mut field = document.fields[field_index].clone();
            field.load_value(tables);
            if !matches!(definition.kind, FieldKind::Vector(_)) {
                // Only tables of dropped indexes can hold it: `FT.CREATE` refuses conflicting types.
                field.references.clear();
            }
            document.set_field(field_index, field);
        }
        let value = document.fields[field_index].value.as_deref();
        definition.options.schema_version > 0
            || check_value(&definition.kind, value.unwrap_or_default()).is_ok()
    })
}
