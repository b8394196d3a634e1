//! The catalog as version 1 of the record and manifest formats stores it.
//!
//! Invariant: the types of this module never change. Before a type that they import changes its
//! encoding, copy it here.

use crate::catalog::{self, CatalogVersion, Deletion, IndexId};
use crate::effort;
use crate::version_2_schema::{self as schema, FieldKind, VectorOptions};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use vecgraft_model::{Lineage, TableId};

#[derive(Deserialize)]
pub struct Catalog {
    version: CatalogVersion,
    swept_version: CatalogVersion,
    indexes: Vec<IndexEntry>,
    aliases: Vec<(Bytes, IndexId)>,
    tables: Vec<TableEntry>,
    deletions: Vec<Deletion>,
    next_table_id: u32,
    graph_epoch: u64,
    lineage: Lineage,
}

#[derive(Deserialize)]
struct IndexEntry {
    id: IndexId,
    name: Bytes,
    prefixes: Vec<Bytes>,
    fields: Vec<FieldDefinition>,
    skips_initial_scan: bool,
    table_ids: Vec<Option<TableId>>,
}

#[derive(Deserialize)]
struct FieldDefinition {
    identifier: Bytes,
    attribute: Bytes,
    kind: FieldKind,
    is_sortable: bool,
}

#[derive(Deserialize)]
struct TableEntry {
    id: TableId,
    options: VectorOptions,
    is_indexed: bool,
    calibration: Option<Calibration>,
}

#[derive(Deserialize)]
struct Calibration {
    table_id: TableId,
    /// The distance margin in thousandths in the upper half, and the beam width in the lower one.
    effort: Option<u32>,
    measured_recall: f32,
    _live_count: u32,
}

impl From<Catalog> for catalog::Catalog {
    fn from(old: Catalog) -> Self {
        Self {
            version: old.version,
            swept_version: old.swept_version,
            indexes: old.indexes.into_iter().map(Into::into).collect(),
            aliases: old.aliases,
            tables: old.tables.into_iter().map(Into::into).collect(),
            deletions: old.deletions,
            next_table_id: old.next_table_id,
            graph_epoch: old.graph_epoch,
            lineage: old.lineage,
            expired_times: Default::default(),
            schema_version: 0,
            backfilled_ids: Vec::new(),
            payload_table_ids: Vec::new(),
            has_resident_payload: true,
            cluster_version: vecgraft_model::ClusterVersion::OLDEST,
        }
    }
}

impl From<IndexEntry> for catalog::IndexEntry {
    fn from(old: IndexEntry) -> Self {
        Self::from(schema::IndexEntry {
            id: old.id,
            name: old.name,
            prefixes: old.prefixes,
            fields: old.fields.into_iter().map(Into::into).collect(),
            skips_initial_scan: old.skips_initial_scan,
            options: Default::default(),
            table_ids: old.table_ids,
        })
    }
}

impl From<FieldDefinition> for schema::FieldDefinition {
    fn from(old: FieldDefinition) -> Self {
        Self {
            identifier: old.identifier,
            attribute: old.attribute,
            kind: old.kind,
            options: schema::FieldOptions {
                is_sortable: old.is_sortable,
                ..Default::default()
            },
        }
    }
}

impl From<TableEntry> for catalog::TableEntry {
    fn from(old: TableEntry) -> Self {
        Self {
            id: old.id,
            options: old.options.into(),
            is_indexed: old.is_indexed,
            calibration: old.calibration.map(|old| Arc::new(old.into())),
        }
    }
}

impl From<Calibration> for effort::Calibration {
    fn from(old: Calibration) -> Self {
        let distance_margin = old.effort.map(|word| (word >> 16) as f32 / 1000.0);
        let levels = effort::EffortLevels::from_distance_margin(distance_margin);
        Self::from_levels(old.table_id, levels, old.measured_recall, 0)
    }
}
