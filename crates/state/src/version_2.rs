//! The catalog as version 2 of the record and manifest formats stores it.
//!
//! Invariant: this type never changes. Before a type that it imports changes its encoding, copy it here.

use crate::catalog::{self, CatalogVersion, Deletion, IndexEntry, IndexId, TableEntry};
use crate::expired_times::ExpiredTimes;
use bytes::Bytes;
use serde::Deserialize;
use vecgraft_model::Lineage;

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
    expired_through_unix_ms: u64,
}

impl From<Catalog> for catalog::Catalog {
    fn from(old: Catalog) -> Self {
        let mut expired_times = ExpiredTimes::default();
        expired_times.set_bound(0, old.expired_through_unix_ms);
        Self {
            version: old.version,
            swept_version: old.swept_version,
            indexes: old.indexes,
            aliases: old.aliases,
            tables: old.tables,
            deletions: old.deletions,
            next_table_id: old.next_table_id,
            graph_epoch: old.graph_epoch,
            lineage: old.lineage,
            expired_times,
            backfilled_ids: Vec::new(),
        }
    }
}
