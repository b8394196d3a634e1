//! What the sweep has to do, and which documents each task concerns.
//!
//! Each catalog version is one task, which ends independently of the others.

use std::collections::BTreeSet;
use vecgraft_model::TableId;
use vecgraft_state::catalog::{Catalog, CatalogVersion, TableEntry};
use vecgraft_state::document::{Document, FieldValue};
use vecgraft_state::store::State;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Task {
    /// Adds the older documents to the index, or to the fields, that this version created.
    Backfill(CatalogVersion),
    /// Removes what a drop has left: deleted documents, and references to dropped tables.
    Cleanup(CatalogVersion),
    /// Moves the vectors of a dropped table that is mostly unused back into their documents.
    Evacuation(TableId),
}

pub(crate) fn list_pending_tasks(state: &State, catalog: &Catalog) -> BTreeSet<Task> {
    let sparse_tables = catalog
        .tables
        .iter()
        .filter(|table| is_sparse(state, table));
    let mut tasks = BTreeSet::from_iter(sparse_tables.map(|table| Task::Evacuation(table.id)));
    if catalog.swept_version < catalog.version {
        let backfill_versions = BTreeSet::from_iter(catalog.indexes.iter().flat_map(|index| {
            let fields = index.definition.fields.iter();
            (fields.filter_map(|field| field.options.pending_version)).chain([index.id.0])
        }));
        let versions = catalog.swept_version + 1..=catalog.version;
        tasks.extend(
            versions
                .filter(|&version| !catalog.is_swept(version))
                .map(|version| match backfill_versions.contains(&version) {
                    true => Task::Backfill(version),
                    false => Task::Cleanup(version),
                }),
        );
    }
    tasks
}

/// Calls `visit` with each of `tasks` that needs `document` to be rewritten.
pub(crate) fn visit_tasks(
    tasks: &BTreeSet<Task>,
    document: Document,
    catalog: &Catalog,
    mut visit: impl FnMut(Task),
) {
    let mut visit_if_listed = |task| tasks.contains(&task).then(|| visit(task));
    let version = document.get_catalog_version();
    if version < catalog.version && matches!(tasks.first(), Some(Task::Backfill(_))) {
        for index in catalog.list_matching_indexes(document.get_key()) {
            if index.id.0 > version && !index.definition.skips_initial_scan {
                visit_if_listed(Task::Backfill(index.id.0));
            }
            for field in index.definition.list_pending_fields() {
                if let Some(pending_version) = field.options.pending_version
                    && pending_version > version
                    && document.find_field(&field.identifier).is_some()
                {
                    visit_if_listed(Task::Backfill(pending_version));
                }
            }
        }
    }
    if matches!(tasks.last(), Some(Task::Backfill(_))) {
        return;
    }
    let is_dropped =
        |table_id| (catalog.find_table(table_id)).is_none_or(|table| !table.is_indexed);
    let mut needs_cleanup = catalog.is_deleted(document);
    for (_, value) in document.get_fields() {
        if let FieldValue::Vector(references) = value {
            for reference in references.filter(|reference| is_dropped(reference.table_id)) {
                visit_if_listed(Task::Evacuation(reference.table_id));
                needs_cleanup |= references.count() > 1;
            }
        }
    }
    if needs_cleanup {
        let cleanups = Task::Cleanup(0)..=Task::Cleanup(CatalogVersion::MAX);
        tasks.range(cleanups).copied().for_each(visit);
    }
}

fn is_sparse(state: &State, entry: &TableEntry) -> bool {
    let table = (!entry.is_indexed).then(|| state.find_table(entry.id));
    table.flatten().is_some_and(|table| {
        (1..table.get_slot_count() / 2).contains(&state.keyspace.count_references(table.id))
    })
}
