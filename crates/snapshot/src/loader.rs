//! Builds a store from chunks that arrive in any order, on any number of threads.
//!
//! Invariant: codes and digests are current after each chunk.

use crate::ledger::{ChunkLedger, ChunkState};
use crate::load_documents::DocumentLoader;
use crate::manifest::Scope;
use crate::memory::wait_for_memory;
use crate::renumber::IdMap;
use crate::sections::{
    check_byte_count, export_table_chunk, import_checksums, import_labels, import_vector_bytes,
    import_vectors,
};
use crate::{
    ChunkId, ChunkPart, GraphHeader, KeyRank, Manifest, PartBounds, SnapshotError,
    VectorTableHandle,
};
use bytes::Bytes;
use std::sync::{Arc, OnceLock};
use vecgraft_graph::{Graph, GraphError};
use vecgraft_memory::{MemoryReservation, get_process_memory_limit, get_spare_memory_bytes};
use vecgraft_model::{LogIndex, TableId};
use vecgraft_state::CreateError;
use vecgraft_state::keyspace::ShardLayout;
use vecgraft_state::store::{Store, StoreOptions};
use vecgraft_state::table::{Table, find_table};
use vecgraft_threads::drop_in_background;
use vecgraft_vectors::{ChunkImport, MIN_DISK_VECTOR_BYTES, StorageConfig, VectorError};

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
    manifest: Manifest,
    ledger: ChunkLedger,
    documents: DocumentLoader,
    /// Present if the manifest lists labels.
    id_map: Option<IdMap>,
    graph_headers: Vec<GraphHeader>,
    tables: Vec<Arc<Table>>,
    /// The first reason for which the graphs must be rebuilt.
    graph_damage: OnceLock<String>,
}

impl Manifest {
    /// Returns the memory of the data in a store with `storage`, in disk mode and in remote mode.
    fn estimate_memory_bytes(&self, storage: &StorageConfig) -> [u64; 3] {
        let stripes = self.0.documents.stripes.iter();
        let slot_count: u64 = stripes.map(|extent| u64::from(extent.row_count)).sum();
        let index_bytes = self
            .0
            .index_memory_bytes
            .max(slot_count * MIN_DOCUMENT_MEMORY_BYTES);
        let count_bytes = |is_resident: &dyn Fn(TableId, usize) -> bool| {
            let released_counts = (self.0.released_slot_counts.iter()).chain(std::iter::repeat(&0));
            (self.iterate_tables().zip(released_counts))
                .filter(|((id, table), _)| is_resident(*id, table.vectors.row_bytes as usize))
                .map(|((_, table), released_count)| {
                    u64::from(table.vectors.row_count.saturating_sub(*released_count))
                        * u64::from(table.vectors.row_bytes)
                })
                .fold(index_bytes, u64::saturating_add)
        };
        let disk_mode_bytes = count_bytes(&|_, bytes| bytes < MIN_DISK_VECTOR_BYTES);
        let remote_mode_bytes = count_bytes(&|table_id, _| !self.defers_vectors(table_id));
        let required_bytes = match storage {
            storage if storage.is_remote() => remote_mode_bytes,
            storage => count_bytes(&|_, bytes| !storage.stores_on_disk(bytes)),
        };
        [required_bytes, disk_mode_bytes, remote_mode_bytes]
    }

    /// Fails if a store with `options` cannot hold the snapshot within its memory limit.
    pub fn check_memory_limit(&self, options: &StoreOptions) -> Result<(), SnapshotError> {
        let [required_bytes, disk_mode_bytes, remote_mode_bytes] = (self
            .estimate_memory_bytes(&options.vector_storage))
        .map(|byte_count| byte_count - byte_count / OVERSHOOT_DIVISOR);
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

fn describe_exhaustion(required_bytes: u64) -> SnapshotError {
    SnapshotError::ProcessMemoryExceeded {
        required_bytes,
        limit_bytes: get_process_memory_limit(),
    }
}

impl Loader {
    /// Reserves address space only; memory is touched as chunks arrive. It does not call
    /// [`Manifest::check_memory_limit`], because a node at its limit must still restart. It fails
    /// here or later only if the process would be killed.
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
        let [required_bytes, ..] = manifest.estimate_memory_bytes(&store_options.vector_storage);
        // The store that this one replaces may still be in memory.
        if required_bytes > get_process_memory_limit() - get_spare_memory_bytes() / 2 {
            return Err(describe_exhaustion(required_bytes));
        }
        let graph_damage = OnceLock::new();
        if !manifest.0.has_shared_graph {
            graph_damage.get_or_init(|| "the snapshot has no links".to_owned());
        }
        let (mut tables, mut graph_headers) = (Vec::new(), Vec::new());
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
                graph_headers.push(match &*table.graph.load() {
                    Some(graph) => GraphHeader::Captured(Arc::new(graph.capture_header())),
                    None => header.into(),
                });
            }
            tables.push(Arc::new(table));
        }
        Ok(Self {
            store_options,
            options,
            ledger: ChunkLedger::new(&manifest),
            documents: DocumentLoader::new(layout, &manifest),
            id_map: (manifest.0.scope == Scope::CompleteWithLabels).then(|| IdMap::new(&manifest)),
            graph_headers,
            manifest,
            tables,
            graph_damage,
        })
    }

    pub fn is_chunk_loaded(&self, chunk_id: ChunkId) -> bool {
        !self.ledger.get_state(chunk_id).is_missing()
    }

    /// Returns the headers that the manifest had, for another loader.
    pub fn get_graph_headers(&self) -> &[GraphHeader] {
        &self.graph_headers
    }

    /// Returns the `first_rank` of the chunk's next part, or `None` if the chunk is loaded.
    pub fn find_next_rank(&self, chunk_id: ChunkId) -> Option<KeyRank> {
        match self.ledger.get_state(chunk_id) {
            ChunkState::Missing { next_rank } => Some(next_rank),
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
        let bounds = PartBounds {
            upper_bound,
            next_rank: None,
        };
        self.load_chunk_part(chunk_id, KeyRank::default(), bounds, bytes)
    }

    /// Loads the output of `read_chunk_part` if it is the chunk's next part. Returns true if that
    /// completed the chunk.
    pub fn load_chunk_part(
        &self,
        chunk_id: ChunkId,
        first_rank: KeyRank,
        bounds: PartBounds,
        bytes: &[u8],
    ) -> Result<bool, SnapshotError> {
        let slots = self.manifest.get_slots(chunk_id)?;
        let _reservation = self.reserve_memory(chunk_id)?;
        let malformed = |reason| SnapshotError::MalformedChunk { chunk_id, reason };
        let is_completed =
            self.ledger
                .load_once(chunk_id, first_rank, bounds.upper_bound, || {
                    let graph_result = match chunk_id {
                        ChunkId::Documents { stripe_index, .. } => {
                            let id_map = self.id_map.as_ref().expect("the manifest lists labels");
                            (self
                                .documents
                                .load_slots(stripe_index, slots, bytes, id_map))
                            .map_err(malformed)?;
                            return Ok(ChunkState::Loaded);
                        }
                        ChunkId::KeyRange { stripe_index, .. } => {
                            let ranks = self.manifest.get_key_ranks(stripe_index, slots);
                            let end = bounds
                                .next_rank
                                .map_or(ranks.end, |rank| rank.min(ranks.end));
                            let ranks = ranks.start.max(first_rank)..end;
                            (self.documents)
                                .load_key_range(chunk_id, ranks, bytes, &self.tables)
                                .map_err(malformed)?;
                            if let Some(next_rank) = bounds.next_rank {
                                return Ok(ChunkState::Missing { next_rank });
                            }
                            self.documents.finish_chunk();
                            return Ok(ChunkState::Loaded);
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
                })?;
        if is_completed && chunk_id.is_sketch_input() {
            self.documents.finish_sketch_input(&self.tables);
        }
        Ok(is_completed)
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
        let _reservation = self.reserve_memory(chunk_id)?;
        self.ledger
            .load_once(chunk_id, KeyRank::default(), upper_bound, || {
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
        Ok(self
            .read_chunk_part(chunk_id, ChunkPart::WHOLE, output)?
            .upper_bound)
    }

    /// The counterpart of [`crate::ExportSnapshot::read_chunk_part`].
    pub fn read_chunk_part(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<PartBounds, SnapshotError> {
        output.clear();
        let mut next_rank = None;
        let slots = self.manifest.get_slots(chunk_id)?;
        match (self.ledger.get_state(chunk_id), chunk_id) {
            (ChunkState::Missing { .. } | ChunkState::Damaged, _) => {
                return Err(SnapshotError::MissingChunk(chunk_id));
            }
            (ChunkState::Dropped, _) => {}
            (_, ChunkId::Documents { .. } | ChunkId::Labels { .. }) => {
                return Err(SnapshotError::UnknownChunk(chunk_id));
            }
            (_, ChunkId::KeyRange { .. }) => {
                next_rank = self.documents.export_key_range(chunk_id, part, output)?;
            }
            (
                _,
                ChunkId::Links { table_id, .. }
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
        Ok(PartBounds {
            upper_bound: self.ledger.get_upper_bound(),
            next_rank,
        })
    }

    /// Renumbers the labels. A missing documents, vectors or checksums chunk is an error; missing
    /// labels, links or codes lead to [`Damage::Graph`](vecgraft_state::Damage::Graph).
    pub fn finish(self) -> Result<LoadedStore, SnapshotError> {
        for chunk_id in self.ledger.iterate_missing_chunks() {
            let error = SnapshotError::MissingChunk(chunk_id);
            if matches!(
                chunk_id,
                ChunkId::Documents { .. }
                    | ChunkId::KeyRange { .. }
                    | ChunkId::Vectors { .. }
                    | ChunkId::Checksums { .. }
            ) {
                return Err(error);
            }
            self.graph_damage.get_or_init(|| error.to_string());
        }
        let [required_bytes, ..] =
            (self.manifest).estimate_memory_bytes(&self.store_options.vector_storage);
        let keyspace =
            (self.documents.finish()).ok_or_else(|| describe_exhaustion(required_bytes))?;
        if self.options.fail_renumbering {
            self.graph_damage
                .get_or_init(|| "the failpoint made renumbering fail".to_owned());
        } else if let Some(id_map) = &self.id_map {
            self.tables
                .iter()
                .for_each(|table| id_map.renumber_labels(table));
        }
        drop_in_background(self.id_map);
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

    fn reserve_memory(&self, chunk_id: ChunkId) -> Result<MemoryReservation, SnapshotError> {
        wait_for_memory(self.manifest.estimate_chunk_bytes(chunk_id) as usize).ok_or_else(|| {
            describe_exhaustion(
                self.manifest
                    .estimate_memory_bytes(&self.store_options.vector_storage)[0],
            )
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
