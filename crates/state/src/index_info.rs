//! Collects the content of `FT.INFO` from the catalog, the keyspace and the graphs.

use crate::catalog::Catalog;
use crate::document::Document;
use crate::effort::{EffortModel, MEASURED_NEIGHBOR_COUNTS};
use crate::overlay::Overlay;
use hashbrown::HashMap;
use vecgraft_model::{CommandError, FieldDefinition, IndexInfo, TableId, VectorFieldInfo};

/// Adds `change` to each count that includes the stored `document`. `infos` is by index number.
pub fn count_document(
    infos: &mut HashMap<usize, IndexInfo>,
    catalog: &Catalog,
    document: Document,
    change: i64,
) {
    let add_change = |count: &mut u64, is_counted: bool| {
        *count = count.wrapping_add_signed(change * i64::from(is_counted));
    };
    let membership = catalog.compute_membership(document);
    let is_expired = catalog.is_expired(document.get_expiry_unix_ms());
    let exists = !is_expired && !membership.is_deleted(catalog);
    for (&index_number, info) in infos {
        let index = &catalog.indexes[index_number];
        add_change(
            &mut info.document_count,
            exists && membership.contains_index(index.id),
        );
        add_change(
            &mut info.indexing_failure_count,
            exists && membership.is_invalid_for(index.id),
        );
        for (field, &table_id) in
            (info.vector_fields.iter_mut()).zip(index.table_ids.iter().flatten())
        {
            add_change(
                &mut field.live_count,
                document.find_node_slot(table_id).is_some(),
            );
        }
    }
}

pub fn describe_index(overlay: &Overlay, index_name: &[u8]) -> Result<IndexInfo, CommandError> {
    let (state, catalog) = (overlay.state, &overlay.catalog);
    let index = &catalog.indexes[catalog.find_index_number(index_name)?];
    let describe_field = |(field, table_id): (&FieldDefinition, &Option<TableId>)| {
        let table_id = (*table_id)?;
        let graph = state
            .find_table(table_id)
            .and_then(|table| table.graph.load_full());
        let [
            (search_effort, measured_recall),
            (_, measured_recall_at_100),
        ] = MEASURED_NEIGHBOR_COUNTS.map(|neighbor_count| match graph {
            Some(_) => state.describe_calibration(table_id, neighbor_count),
            None => (None, None),
        });
        let has_graph_work = graph
            .as_ref()
            .is_some_and(|graph| graph.has_background_work());
        let uses_fine_codes = graph.as_ref().is_some_and(|graph| graph.has_fine_codes())
            && EffortModel::from_catalog(catalog, table_id).uses_fine_codes();
        let slot_counts = (graph.map(|graph| graph.get_version().get_counts())).unwrap_or_default();
        let expired_count = state.count_expired_nodes(table_id);
        Some(VectorFieldInfo {
            attribute: field.attribute.clone(),
            // A partly written run can have deleted expired documents; `count_document` adds them back.
            live_count: u64::from(state.keyspace.count_references(table_id))
                .wrapping_sub(expired_count),
            dead_count: u64::from(slot_counts.dead_count) + expired_count,
            slot_count: slot_counts.slot_count.into(),
            has_background_work: has_graph_work || expired_count > 0,
            search_effort,
            measured_recall,
            measured_recall_at_100,
            uses_fine_codes,
        })
    };
    Ok(IndexInfo {
        definition: (*index.definition).clone(),
        document_count: overlay.count_documents(|membership| membership.contains_index(index.id)),
        backfill_progress: (!catalog.is_index_ready(index) || catalog.needs_sweep(index))
            .then_some(f64::from(state.sweep_percent) / 100.0),
        indexing_failure_count: overlay
            .count_documents(|membership| membership.is_invalid_for(index.id)),
        vector_fields: index
            .definition
            .fields
            .iter()
            .zip(&index.table_ids)
            .filter_map(describe_field)
            .collect(),
    })
}
