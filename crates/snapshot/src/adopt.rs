//! Replaces the graphs of a rebuilt store by the shared ones, while it serves and applies.
//!
//! Links are loaded into separate graphs and redone there. Codes are computed from the store's
//! vectors, which keep changing, but the redo computes the code of every changed slot again.
//!
//! Invariant: the store changes only in the final swap, after the new graphs have been verified.

use crate::ledger::{ChunkLedger, ChunkState};
use crate::{ChunkId, KeyRank, Manifest, SnapshotError};
use bytes::Bytes;
use std::collections::HashMap;
use std::sync::Arc;
use vecgraft_graph::Graph;
use vecgraft_model::{LogIndex, TableId};
use vecgraft_state::replay::{decode_entries, edit_graph, write_inserts};
use vecgraft_state::store::Store;
use vecgraft_state::table::Table;
use vecgraft_state::verify::{check_graph, compare_digest};

/// `apply` is suspended for the last this many entries, and for verification.
const MAX_SUSPENDED_ENTRY_COUNT: u64 = 64;

/// Loads the chunks of a manifest that lists links only.
pub struct LinkLoader {
    manifest: Manifest,
    ledger: ChunkLedger,
    graphs: HashMap<TableId, Graph>,
    /// The last entry that was redone, and the hash of the last record that took effect.
    log_index: LogIndex,
    record_hash: u64,
}

fn create_failure(reason: impl ToString) -> SnapshotError {
    SnapshotError::AdoptionFailed(reason.to_string())
}

impl LinkLoader {
    pub fn new(mut manifest: Manifest) -> Result<Self, SnapshotError> {
        let mut graphs = HashMap::new();
        for (entry, table) in manifest.0.catalog.tables.iter().zip(&manifest.0.tables) {
            if let Some(layout) = &table.graph {
                let graph =
                    Graph::from_header(&entry.options, &bytes::Bytes::from(layout.header.clone()));
                graphs.insert(entry.id, graph.map_err(create_failure)?);
            }
        }
        manifest.take_graph_headers();
        let cursor = manifest.get_cursor();
        Ok(Self {
            ledger: ChunkLedger::new(&manifest),
            manifest,
            graphs,
            log_index: cursor.log_index,
            record_hash: cursor.record_hash,
        })
    }

    /// Returns false if the chunk was loaded before.
    pub fn load_chunk(
        &self,
        chunk_id: ChunkId,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        let slots = self.manifest.get_slots(chunk_id)?;
        let ChunkId::Links { table_id, .. } = chunk_id else {
            return Err(SnapshotError::UnknownChunk(chunk_id));
        };
        self.ledger
            .load_once(chunk_id, KeyRank::default(), upper_bound, || {
                if bytes.is_empty() {
                    return Ok(ChunkState::Dropped);
                }
                let result = self.graphs[&table_id].import_rows(slots, bytes);
                result.map_err(|error| SnapshotError::MalformedChunk {
                    chunk_id,
                    reason: error.to_string(),
                })?;
                Ok(ChunkState::Loaded)
            })
    }

    /// Returns the entry that the store must have applied before it adopts the graphs.
    pub fn get_redo_until(&self) -> LogIndex {
        self.ledger.get_upper_bound()
    }

    /// `tables` are the store's, as of `last_index` or later.
    fn redo_through(
        &mut self,
        last_index: LogIndex,
        tables: &[Arc<Table>],
        read_entries: &mut dyn FnMut(LogIndex, LogIndex) -> Result<Vec<(LogIndex, Bytes)>, String>,
    ) -> Result<(), SnapshotError> {
        while self.log_index < last_index {
            let first_index = self.log_index + 1;
            let entries = read_entries(first_index, last_index).map_err(create_failure)?;
            if entries.first().map(|entry| entry.0) != Some(first_index) {
                return Err(create_failure(format!("the log lacks entry {first_index}")));
            }
            let run = decode_entries(&entries, self.record_hash).map_err(create_failure)?;
            if (run.iter()).any(|entry| entry.record.epoch_links_digest.is_some()) {
                return Err(create_failure("a new graph epoch has begun"));
            }
            for table in tables.iter().filter(|table| table.graph.load().is_some()) {
                let graph =
                    &*(self.graphs.entry(table.id)).or_insert_with(|| Graph::new(&table.options));
                edit_graph(&run, table, graph).map_err(create_failure)?;
                write_inserts(&run, table.id, |inserts| {
                    (inserts.iter())
                        .for_each(|&(node_slot, vector)| graph.set_codes(node_slot, vector));
                    Ok(())
                })?;
            }
            self.record_hash = run
                .last()
                .map_or(self.record_hash, |entry| entry.cursor.record_hash);
            self.log_index = entries[entries.len() - 1].0;
        }
        Ok(())
    }
}

/// Gives a [`Store`] the shared graph.
pub trait AdoptGraph {
    /// Switches to the graphs in `loader`. The store must have applied
    /// [`LinkLoader::get_redo_until`]; another thread may go on applying. `read_entries(first,
    /// last)` returns a non-empty prefix of those log entries. An error leaves the store unchanged.
    fn adopt_shared_graph(
        &self,
        loader: LinkLoader,
        read_entries: impl FnMut(LogIndex, LogIndex) -> Result<Vec<(LogIndex, Bytes)>, String>,
    ) -> Result<(), SnapshotError>;
}

impl AdoptGraph for Store {
    fn adopt_shared_graph(
        &self,
        mut loader: LinkLoader,
        mut read_entries: impl FnMut(LogIndex, LogIndex) -> Result<Vec<(LogIndex, Bytes)>, String>,
    ) -> Result<(), SnapshotError> {
        if let Some(chunk_id) = loader.ledger.iterate_missing_chunks().next() {
            return Err(SnapshotError::MissingChunk(chunk_id));
        }
        crate::export::check_history(&self.state.read(), &loader.manifest)?;
        let get_tables = || {
            let state = self.state.read();
            (state.cursor, state.tables.clone())
        };
        let (cursor, tables) = get_tables();
        let (applied_index, required_index) = (cursor.log_index, loader.get_redo_until());
        if applied_index < required_index {
            return Err(SnapshotError::Behind {
                applied_index,
                required_index,
            });
        }
        for table in &tables {
            loader
                .graphs
                .get(&table.id)
                .inspect(|graph| graph.compute_codes(&**table));
        }
        while let (cursor, tables) = get_tables()
            && cursor.log_index - loader.log_index > MAX_SUSPENDED_ENTRY_COUNT
        {
            loader.redo_through(cursor.log_index, &tables, &mut read_entries)?;
        }

        let _gate = self.apply_gate.write();
        let (cursor, mut tables) = get_tables();
        loader.redo_through(cursor.log_index, &tables, &mut read_entries)?;
        tables.retain(|table| table.graph.load().is_some());
        let mut graphs = Vec::new();
        for table in &tables {
            let graph = loader
                .graphs
                .remove(&table.id)
                .unwrap_or_else(|| Graph::new(&table.options));
            check_graph(table, &graph).map_err(create_failure)?;
            graph.load_short_codes();
            graphs.push(Arc::new(graph));
        }
        let digest = graphs
            .iter()
            .map(|graph| graph.get_digest())
            .fold(0, u64::wrapping_add);
        compare_digest("link", cursor.digests.links, digest).map_err(create_failure)?;
        self.state.write().adopt_graphs(graphs);
        self.refresh_sketches();
        Ok(())
    }
}
