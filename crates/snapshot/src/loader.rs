//! Builds a store from chunks that arrive in any order, on any number of threads.
//!
//! Invariant: codes and digests are current after each chunk.

use crate::ledger::{ChunkLedger, ChunkState};
use crate::load_documents::DocumentLoader;
use crate::sections::{
    check_byte_count, export_table_chunk, import_checksums, import_labels, import_vector_bytes,
    import_vectors,
};
use crate::{ChunkId, ChunkPart, Manifest, SnapshotError, VectorTableHandle};
use bytes::Bytes;
use std::sync::{Arc, OnceLock};
use vecgraft_graph::{Graph, GraphError};
use vecgraft_model::{LogIndex, TableId};
use vecgraft_state::CreateError;
use vecgraft_state::keyspace::ShardLayout;
use vecgraft_state::store::{Store, StoreOptions};
use vecgraft_state::table::{Table, find_table};
use vecgraft_threads::drop_in_background;
use vecgraft_vectors::{ChunkImport, MIN_DISK_VECTOR_BYTES, VectorError};

/// A lower bound on the memory of a document slot, with its entry in the id map.
const MIN_DOCUMENT_MEMORY_BYTES: u64 = 16;
/// One byte in this many may exceed the memory limit. A full primary exceeds its own by its last
/// batch and its free slots, and a node with the same limit must be able to sync from it.
const OVERSHOOT_DIVISOR: u64 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct LoaderOptions {
    /// Makes renumbering fail, to exercise the rebuild fallback.
    pub fail_renumbering: bool,
    /// A fetched snapshot of up to this size is accepted, even beyond the store's memory limit.
    pub min_memory_limit_bytes: u64,
}

/// A torn copy. Redo the entries after its cursor through at least `redo_until`, then verify it.
pub struct LoadedStore {
    pub store: Store,
    pub redo_until: LogIndex,
}

pub struct Loader {
    store_options: StoreOptions,
    options: LoaderOptions,
    layout: ShardLayout,
    manifest: Manifest,
    ledger: ChunkLedger,
    documents: DocumentLoader,
    tables: Vec<Arc<Table>>,
    /// The first reason for which the graphs must be rebuilt.
    graph_damage: OnceLock<String>,
}

impl Manifest {
    /// Fails if a store with `options` cannot hold the snapshot within its memory limit.
    pub fn check_memory_limit(&self, options: &StoreOptions) -> Result<(), SnapshotError> {
        let stripes = self.0.documents.stripes.iter();
        let slot_count: u64 = stripes.map(|extent| u64::from(extent.row_count)).sum();
        let index_bytes = self
            .0
            .index_memory_bytes
            .max(slot_count * MIN_DOCUMENT_MEMORY_BYTES);
        let find_limit = |is_resident: &dyn Fn(TableId, usize) -> bool| {
            let released_counts = (self.0.released_slot_counts.iter()).chain(std::iter::repeat(&0));
            let byte_count = (self.iterate_tables().zip(released_counts))
                .filter(|((id, table), _)| is_resident(*id, table.vectors.row_bytes as usize))
                .map(|((_, table), released_count)| {
                    u64::from(table.vectors.row_count.saturating_sub(*released_count))
                        * u64::from(table.vectors.row_bytes)
                })
                .fold(index_bytes, u64::saturating_add);
            byte_count - byte_count / OVERSHOOT_DIVISOR
        };
        let disk_mode_bytes = find_limit(&|_, bytes| bytes < MIN_DISK_VECTOR_BYTES);
        let remote_mode_bytes = find_limit(&|table_id, _| !self.defers_vectors(table_id));
        let required_bytes = match &options.vector_storage {
            storage if storage.is_remote() => remote_mode_bytes,
            storage => find_limit(&|_, bytes| !storage.stores_on_disk(bytes)),
        };
        let limit_bytes = options.memory_limit_bytes;
        if required_bytes > limit_bytes {
            return Err(SnapshotError::InsufficientMemory {
                required_bytes,
                limit_bytes,
                disk_mode_bytes,
                remote_mode_bytes,
            });
        }
        Ok(())
    }
}

impl Loader {
    /// Reserves address space only; memory is touched as chunks arrive. It does not call
    /// [`Manifest::check_memory_limit`], because a node at its limit must still restart.
    pub fn new(
        store_options: StoreOptions,
        options: LoaderOptions,
        mut manifest: Manifest,
    ) -> Result<Self, SnapshotError> {
        let shard_count = store_options.shard_count;
        let layout = ShardLayout::new(shard_count).ok_or(CreateError { shard_count })?;
        if !manifest.0.scope.has_documents() {
            return Err(SnapshotError::MalformedManifest(
                "it lists no documents".to_owned(),
            ));
        }
        let graph_damage = OnceLock::new();
        if !manifest.0.has_shared_graph {
            graph_damage.get_or_init(|| "the snapshot has no links".to_owned());
        }
        let mut tables = Vec::new();
        // Each header is freed before the next graph takes its memory.
        let mut headers = manifest.take_graph_headers().into_iter().map(Bytes::from);
        for (entry, table_layout) in manifest.0.catalog.tables.iter().zip(&manifest.0.tables) {
            let table = Table::new(entry, &store_options.vector_storage);
            table.reserve_slots(table_layout.vectors.row_count);
            if let Some(header) = table_layout.graph.as_ref().and_then(|_| headers.next()) {
                match Graph::from_header(&entry.options, &header) {
                    Ok(graph) => table.graph.store(Some(Arc::new(graph))),
                    Err(error) => _ = graph_damage.set(error.to_string()),
                }
            }
            tables.push(Arc::new(table));
        }
        Ok(Self {
            store_options,
            options,
            layout,
            ledger: ChunkLedger::new(&manifest),
            documents: DocumentLoader::new(layout, &manifest),
            manifest,
            tables,
            graph_damage,
        })
    }

    pub fn is_chunk_loaded(&self, chunk_id: ChunkId) -> bool {
        !self.ledger.get_state(chunk_id).is_missing()
    }

    /// Returns the `first_offset` of the chunk's next part, or `None` if the chunk is loaded.
    pub fn find_next_offset(&self, chunk_id: ChunkId) -> Option<u32> {
        match self.ledger.get_state(chunk_id) {
            ChunkState::Missing { loaded_slot_count } => Some(loaded_slot_count),
            _ => None,
        }
    }

    pub fn get_vector_table(&self, table_id: TableId) -> Option<VectorTableHandle> {
        find_table(&self.tables, table_id)
            .cloned()
            .map(VectorTableHandle)
    }

    /// Loads the output of `read_chunk`. Returns false if the chunk was loaded before. Invalid
    /// labels, links or codes are not an error: they lead to [`Damage::Graph`](vecgraft_state::Damage::Graph).
    pub fn load_chunk(
        &self,
        chunk_id: ChunkId,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        self.load_bytes(chunk_id, None, upper_bound, bytes)
    }

    /// Loads the output of `read_chunk_part` if it is the chunk's next part. Returns true if that
    /// completed the chunk.
    pub fn load_chunk_part(
        &self,
        chunk_id: ChunkId,
        first_offset: u32,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        self.load_bytes(chunk_id, Some(first_offset), upper_bound, bytes)
    }

    /// Without a `part_offset`, `bytes` must be the whole chunk.
    fn load_bytes(
        &self,
        chunk_id: ChunkId,
        part_offset: Option<u32>,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        let slots = self.manifest.get_slots(chunk_id)?;
        let first_offset = part_offset.unwrap_or(0);
        let malformed = |reason| SnapshotError::MalformedChunk { chunk_id, reason };
        self.ledger
            .load_once(chunk_id, first_offset, upper_bound, || {
                let graph_result = match chunk_id {
                    ChunkId::Documents { stripe_index, .. } => {
                        let missing_slots = slots.start + first_offset..slots.end;
                        let end = (self.documents)
                            .load_slots(stripe_index, missing_slots, part_offset.is_some(), bytes)
                            .map_err(malformed)?;
                        return Ok(match end == slots.end {
                            true => ChunkState::Loaded,
                            false => ChunkState::Missing {
                                loaded_slot_count: end - slots.start,
                            },
                        });
                    }
                    _ if bytes.is_empty() => return Ok(ChunkState::Dropped),
                    ChunkId::Vectors { table_id, .. } => {
                        let table = self.get_table(table_id);
                        check_byte_count(bytes, slots.len() * table.vectors.get_vector_bytes())
                            .map_err(malformed)?;
                        import_vector_bytes(
                            table,
                            self.get_graph(table_id).as_deref(),
                            slots,
                            bytes,
                        )?;
                        return Ok(ChunkState::Loaded);
                    }
                    ChunkId::Checksums { table_id, .. } => {
                        import_checksums(self.get_table(table_id), slots, bytes)
                            .map_err(malformed)?;
                        return Ok(ChunkState::Loaded);
                    }
                    ChunkId::Labels { table_id, .. } => {
                        import_labels(self.get_table(table_id), slots, bytes)
                    }
                    ChunkId::Links { table_id, .. } => {
                        self.import_to_graph(table_id, |graph| graph.import_rows(slots, bytes))
                    }
                    ChunkId::Codes {
                        table_id,
                        is_replacement,
                        ..
                    } => self.import_to_graph(table_id, |graph| {
                        graph.import_codes(is_replacement, slots, bytes)
                    }),
                };
                let Err(reason) = graph_result else {
                    return Ok(ChunkState::Loaded);
                };
                self.graph_damage
                    .get_or_init(|| malformed(reason).to_string());
                Ok(ChunkState::Damaged)
            })
    }

    /// Loads a vectors chunk whose bytes `fill` reads straight into their final memory.
    pub fn load_vectors(
        &self,
        chunk_id: ChunkId,
        upper_bound: LogIndex,
        fill: impl FnOnce(&mut ChunkImport) -> Result<(), VectorError>,
    ) -> Result<bool, SnapshotError> {
        let slots = self.manifest.get_slots(chunk_id)?;
        let ChunkId::Vectors { table_id, .. } = chunk_id else {
            return Err(SnapshotError::UnknownChunk(chunk_id));
        };
        self.ledger.load_once(chunk_id, 0, upper_bound, || {
            let graph = self.get_graph(table_id);
            import_vectors(self.get_table(table_id), graph.as_deref(), slots, fill)?;
            Ok(ChunkState::Loaded)
        })
    }

    /// Reproduces a loaded chunk for another loader, as [`crate::ExportSnapshot::read_chunk`] would.
    pub fn read_chunk(
        &self,
        chunk_id: ChunkId,
        output: &mut Vec<u8>,
    ) -> Result<LogIndex, SnapshotError> {
        self.read_chunk_part(chunk_id, ChunkPart::WHOLE, output)
    }

    /// The counterpart of [`crate::ExportSnapshot::read_chunk_part`].
    pub fn read_chunk_part(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<LogIndex, SnapshotError> {
        output.clear();
        let slots = self.manifest.get_slots(chunk_id)?;
        match (self.ledger.get_state(chunk_id), chunk_id) {
            (ChunkState::Missing { .. } | ChunkState::Damaged, _) => {
                return Err(SnapshotError::MissingChunk(chunk_id));
            }
            (ChunkState::Dropped, _) => {}
            (_, ChunkId::Documents { stripe_index, .. }) => {
                self.documents
                    .export_part(stripe_index, part.select_slots(slots), part, output)?;
            }
            (
                _,
                ChunkId::Labels { table_id, .. }
                | ChunkId::Links { table_id, .. }
                | ChunkId::Vectors { table_id, .. }
                | ChunkId::Codes { table_id, .. }
                | ChunkId::Checksums { table_id, .. },
            ) => {
                let table = self.get_table(table_id);
                export_table_chunk(
                    &self.manifest,
                    table,
                    table.graph.load_full().as_deref(),
                    chunk_id,
                    slots,
                    output,
                )?;
            }
        }
        Ok(self.ledger.get_upper_bound())
    }

    /// Discards documents and labels, to load them from the store that reissued the manifest.
    /// The other sections stay loaded.
    pub fn restart_documents(&mut self, reissued_manifest: Manifest) -> Result<(), SnapshotError> {
        if reissued_manifest.get_cursor() != self.manifest.get_cursor() {
            return Err(SnapshotError::OtherHistory);
        }
        Arc::make_mut(&mut self.manifest.0).documents = reissued_manifest.0.documents.clone();
        self.ledger = self.ledger.restart_documents(&self.manifest);
        let documents = DocumentLoader::new(self.layout, &self.manifest);
        drop_in_background(std::mem::replace(&mut self.documents, documents));
        Ok(())
    }

    /// Renumbers the labels. A missing documents, vectors or checksums chunk is an error; missing
    /// labels, links or codes lead to [`Damage::Graph`](vecgraft_state::Damage::Graph).
    pub fn finish(self) -> Result<LoadedStore, SnapshotError> {
        for chunk_id in self.ledger.iterate_missing_chunks() {
            let error = SnapshotError::MissingChunk(chunk_id);
            if matches!(
                chunk_id,
                ChunkId::Documents { .. } | ChunkId::Vectors { .. } | ChunkId::Checksums { .. }
            ) {
                return Err(error);
            }
            self.graph_damage.get_or_init(|| error.to_string());
        }
        let (keyspace, id_map) = self.documents.finish();
        if self.options.fail_renumbering {
            self.graph_damage
                .get_or_init(|| "the failpoint made renumbering fail".to_owned());
        } else {
            self.tables
                .iter()
                .for_each(|table| id_map.renumber_labels(table));
        }
        drop_in_background(id_map);
        let graph_damage = self.graph_damage.get();
        graph_damage.inspect(|reason| tracing::warn!(reason, "the snapshot's graph is unusable"));
        let (cursor, catalog) = (self.manifest.get_cursor(), self.manifest.0.catalog.clone());
        let (options, has_graph) = (self.store_options, graph_damage.is_none());
        let store = Store::from_copy(options, cursor, catalog, keyspace, self.tables, has_graph);
        store.state.write().sweep_percent = self.manifest.0.sweep_percent;
        Ok(LoadedStore {
            store,
            redo_until: self.ledger.get_upper_bound(),
        })
    }

    fn import_to_graph(
        &self,
        table_id: TableId,
        import: impl FnOnce(&Graph) -> Result<(), GraphError>,
    ) -> Result<(), String> {
        let graph = (self.get_graph(table_id)).ok_or("the graph is already damaged")?;
        import(&graph).map_err(|error| error.to_string())
    }

    fn get_table(&self, table_id: TableId) -> &Table {
        find_table(&self.tables, table_id).expect("get_slots must have found the table")
    }

    /// Returns `None` if the table has no graph, or if the graphs will be rebuilt anyway.
    fn get_graph(&self, table_id: TableId) -> Option<Arc<Graph>> {
        self.get_table(table_id)
            .graph
            .load_full()
            .filter(|_| self.graph_damage.get().is_none())
    }
}
