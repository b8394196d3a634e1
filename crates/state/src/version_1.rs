//! The catalog as version 1 of the record and manifest formats stores it.
//!
//! Invariant: the types of this module never change. Before a type that they import changes its
//! encoding, copy it here.

use crate::catalog::{self, CatalogVersion, Deletion, IndexId};
use crate::effort;
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use vecgraft_model::{self as model, Lineage, Metric, TableId, VectorAlgorithm, VectorFormat};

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
enum FieldKind {
    Tag {
        separator: u8,
        is_case_sensitive: bool,
    },
    Numeric,
    Text,
    Vector(VectorOptions),
}

#[derive(Deserialize)]
struct VectorOptions {
    algorithm: VectorAlgorithm,
    format: VectorFormat,
    metric: Metric,
    target_recall: f32,
    m: Option<u32>,
    ef_construction: Option<u32>,
    ef_runtime: Option<u32>,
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
    /// The slack in thousandths in the upper half, and the beam width in the lower one.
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
            backfilled_ids: Vec::new(),
        }
    }
}

impl From<IndexEntry> for catalog::IndexEntry {
    fn from(old: IndexEntry) -> Self {
        Self {
            id: old.id,
            definition: Arc::new(model::IndexDefinition {
                name: old.name,
                prefixes: old.prefixes,
                fields: old.fields.into_iter().map(Into::into).collect(),
                skips_initial_scan: old.skips_initial_scan,
                options: Default::default(),
            }),
            table_ids: old.table_ids,
        }
    }
}

impl From<FieldDefinition> for model::FieldDefinition {
    fn from(old: FieldDefinition) -> Self {
        Self {
            identifier: old.identifier,
            attribute: old.attribute,
            kind: match old.kind {
                FieldKind::Tag {
                    separator,
                    is_case_sensitive,
                } => model::FieldKind::Tag {
                    separator,
                    is_case_sensitive,
                },
                FieldKind::Numeric => model::FieldKind::Numeric,
                FieldKind::Text => model::FieldKind::Text,
                FieldKind::Vector(options) => model::FieldKind::Vector(options.into()),
            },
            options: model::FieldOptions {
                is_sortable: old.is_sortable,
                ..Default::default()
            },
        }
    }
}

impl From<VectorOptions> for model::VectorOptions {
    fn from(old: VectorOptions) -> Self {
        Self {
            algorithm: old.algorithm,
            format: old.format,
            metric: old.metric,
            target_recall: old.target_recall,
            m: old.m,
            ef_construction: old.ef_construction,
            ef_runtime: old.ef_runtime,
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
        let slack = old.effort.map(|word| (word >> 16) as f32 / 1000.0);
        let levels = effort::EffortLevels::from_slack(slack);
        Self::from_levels(old.table_id, levels, old.measured_recall, 0)
    }
}
