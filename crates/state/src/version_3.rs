//! The catalog as version 3 of the record and manifest formats stores it.
//!
//! Invariant: the types of this module never change. Before a type that they import changes its
//! encoding, copy it here.

use crate::catalog::{self, CatalogVersion, Deletion, IndexId};
use crate::effort::{self, EffortLevels};
use crate::expired_times::ExpiredTimes;
use crate::version_2_schema::{IndexEntry, VectorOptions};
use bytes::Bytes;
use serde::Deserialize;
use std::sync::Arc;
use vecgraft_model::{ClusterVersion, Lineage, TableId};

#[derive(Deserialize)]
pub struct Catalog {
    pub(crate) prefix: CatalogPrefix,
    pub(crate) expired_times: ExpiredTimes,
    pub(crate) backfilled_ids: Vec<IndexId>,
}

/// The leading fields, which version 2 has too.
#[derive(Deserialize)]
pub(crate) struct CatalogPrefix {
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
struct TableEntry {
    id: TableId,
    options: VectorOptions,
    is_indexed: bool,
    calibration: Option<Calibration>,
}

#[derive(Deserialize)]
struct Calibration {
    table_id: TableId,
    level: u8,
    measured_recall: f32,
    query_count: u16,
}

impl From<Catalog> for catalog::Catalog {
    fn from(old: Catalog) -> Self {
        let prefix = old.prefix;
        Self {
            version: prefix.version,
            swept_version: prefix.swept_version,
            indexes: prefix.indexes.into_iter().map(Into::into).collect(),
            aliases: prefix.aliases,
            tables: prefix.tables.into_iter().map(Into::into).collect(),
            deletions: prefix.deletions,
            next_table_id: prefix.next_table_id,
            graph_epoch: prefix.graph_epoch,
            lineage: prefix.lineage,
            expired_times: old.expired_times,
            schema_version: 0,
            backfilled_ids: old.backfilled_ids,
            payload_table_ids: Vec::new(),
            has_resident_payload: true,
            cluster_version: ClusterVersion::OLDEST,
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
        let levels = EffortLevels::from_level(old.level);
        Self::from_levels(old.table_id, levels, old.measured_recall, old.query_count)
    }
}
