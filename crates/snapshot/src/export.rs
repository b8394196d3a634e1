//! Reads manifests and chunks from a store that is being written.
//!
//! Invariant: tables are copied without a lock. Documents are copied by key hash, a few at a time
//! under the publish lock, so each is whole and an untouched one is never missed.

use crate::chunk::Extent;
use crate::key_range::{KeyHashes, compute_key_hashes, sort_by_rank};
use crate::manifest::{DocumentLayout, GraphLayout, ManifestData, Scope, TableLayout};
use crate::memory::wait_for_memory;
use crate::sections::{LABEL_BYTES, export_table_chunk};
use crate::{ChunkId, ChunkPart, GraphHeader, KeyRank, Manifest, PartBounds, SnapshotError};
use parking_lot::RwLockReadGuard;
use std::ops::{ControlFlow, Deref, Range};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_memory::prefetch_bytes;
use vecgraft_model::{HistoryRelation, LogIndex, TableId};
use vecgraft_state::store::{State, Store};
use vecgraft_state::table::Table;
use vecgraft_vectors::VectorTable;

/// Enough chunks that relaying nodes spend little of the transfer waiting for their first ones.
const TARGET_CHUNK_COUNT: u64 = 2048;
const MIN_CHUNK_BYTES: u64 = 128 << 10;
/// One huge page. Larger chunks would only cost memory per connection.
const MAX_CHUNK_BYTES: u64 = 2 << 20;
/// Documents are copied in runs of this size, each under one acquisition of the publish lock.
const MAX_LOCKED_COPY_BYTES: usize = 16 << 10;
/// The copy of a larger document waits for a while if reads have taken the free memory.
const MAX_UNRESERVED_BYTES: usize = 8 << 20;
/// Documents of a key range whose cache misses overlap.
const SCAN_DOCUMENT_COUNT: usize = 32;
const PREFETCHED_DOCUMENT_BYTES: usize = 128;
const LOCK_RETRY_DELAY: Duration = Duration::from_micros(50);

/// Keeps a table's vectors alive, even after the table is dropped from its store.
pub struct VectorTableHandle(pub(crate) Arc<Table>);

impl Deref for VectorTableHandle {
    type Target = VectorTable;

    fn deref(&self) -> &VectorTable {
        &self.0.vectors
    }
}

/// Reads snapshots from a [`Store`].
pub trait ExportSnapshot {
    /// Describes the store as of its last applied entry. It waits for an `apply` in progress.
    fn begin_snapshot(&self) -> Manifest;

    /// Like [`Self::begin_snapshot`], with chunks of at most about `chunk_bytes`.
    fn begin_snapshot_with(&self, chunk_bytes: u32) -> Manifest;

    /// Like [`Self::begin_snapshot`], for the first stage of a sync and with chunks that suit its size.
    fn begin_first_stage(&self) -> Manifest {
        let total_bytes = self.begin_snapshot().into_first_stage().get_total_bytes();
        (self.begin_snapshot_with(choose_chunk_bytes(total_bytes))).into_first_stage()
    }

    /// Checks that this store can supply the chunks of another store's manifest:
    /// it has wholly applied the manifest's cursor, in the same history, to the same graph.
    fn check_manifest(&self, manifest: &Manifest) -> Result<(), SnapshotError>;

    /// Replaces `output` with a chunk, and returns its upper bound. The manifest must be this
    /// store's own or have passed [`Self::check_manifest`].
    ///
    /// Read documents on a thread of normal priority: they are copied under the publish
    /// lock, and a thread that is preempted there delays `apply`.
    fn read_chunk(
        &self,
        manifest: &Manifest,
        chunk_id: ChunkId,
        output: &mut Vec<u8>,
    ) -> Result<LogIndex, SnapshotError> {
        Ok(self
            .read_chunk_part(manifest, chunk_id, ChunkPart::WHOLE, output)?
            .upper_bound)
    }

    /// Like [`Self::read_chunk`]. Fails with [`SnapshotError::LargeDocument`] if not even the first
    /// document fits in `part`.
    fn read_chunk_part(
        &self,
        manifest: &Manifest,
        chunk_id: ChunkId,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<PartBounds, SnapshotError>;

    fn get_vector_table(&self, table_id: TableId) -> Option<VectorTableHandle>;
}

impl ExportSnapshot for Store {
    fn begin_snapshot(&self) -> Manifest {
        let tables = self.state.read().tables.clone();
        let table_sizes = tables.iter().map(|table| {
            u64::from(table.get_slot_count()) * (table.vectors.get_vector_bytes() as u64 + 128)
        });
        self.begin_snapshot_with(choose_chunk_bytes(table_sizes.sum()))
    }

    fn begin_snapshot_with(&self, chunk_bytes: u32) -> Manifest {
        describe_store(self, chunk_bytes)
    }

    fn check_manifest(&self, manifest: &Manifest) -> Result<(), SnapshotError> {
        self.check_memory_damage()?;
        let _gate = self.apply_gate.read();
        let state = self.state.read();
        check_history(&state, manifest)?;
        match manifest.is_vectors_only() {
            true => Ok(()),
            false => check_graph(&state, manifest),
        }
    }

    fn read_chunk_part(
        &self,
        manifest: &Manifest,
        chunk_id: ChunkId,
        part: ChunkPart,
        output: &mut Vec<u8>,
    ) -> Result<PartBounds, SnapshotError> {
        self.check_memory_damage()?;
        output.clear();
        let slots = manifest.get_slots(chunk_id)?;
        let mut next_rank = None;
        match chunk_id {
            ChunkId::KeyRange { stripe_index, .. } => {
                next_rank = export_key_range(
                    self,
                    manifest.get_key_ranks(stripe_index, slots),
                    part,
                    output,
                )?;
            }
            _ => export_table(self, manifest, chunk_id, slots, output)?,
        }
        Ok(PartBounds {
            upper_bound: self.get_started_index(),
            next_rank,
        })
    }

    fn get_vector_table(&self, table_id: TableId) -> Option<VectorTableHandle> {
        read_state_unqueued(self)
            .find_table(table_id)
            .cloned()
            .map(VectorTableHandle)
    }
}

fn choose_chunk_bytes(total_bytes: u64) -> u32 {
    let chunk_bytes = (total_bytes / TARGET_CHUNK_COUNT).next_power_of_two();
    chunk_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) as u32
}

fn describe_store(store: &Store, chunk_bytes: u32) -> Manifest {
    let _gate = store.apply_gate.read();
    let state = store.state.read();
    let has_shared_graph = state.holds_shared_graph();
    let tables: Vec<_> = (state.tables.iter())
        .map(|table| describe_table(table, has_shared_graph, chunk_bytes as usize))
        .collect();
    let resident_vector_bytes: u64 = (state.tables.iter().zip(&tables))
        .filter(|(table, _)| table.vectors.is_resident())
        .map(|(table, layout)| layout.vectors.get_byte_count() - table.vectors.get_released_bytes())
        .sum();
    Manifest(Arc::new(ManifestData {
        cursor: state.cursor,
        catalog: state.catalog.clone(),
        sweep_percent: state.sweep_percent,
        has_shared_graph,
        scope: Scope::Complete,
        index_memory_bytes: state
            .get_memory_bytes()
            .saturating_sub(resident_vector_bytes),
        chunk_bytes,
        documents: describe_documents(&state, chunk_bytes as usize),
        tables,
        released_slot_counts: (state.tables.iter())
            .map(|table| table.vectors.get_released_slot_count())
            .collect(),
        code_sections: (state.tables.iter())
            .map(|table| table.graph.load_full().filter(|_| has_shared_graph))
            .map(|graph| graph.map_or([None; 2], |graph| graph.list_code_sections()))
            .collect(),
    }))
}

fn export_table(
    store: &Store,
    manifest: &Manifest,
    chunk_id: ChunkId,
    slots: Range<u32>,
    output: &mut Vec<u8>,
) -> Result<(), SnapshotError> {
    let is_part_of_graph = matches!(chunk_id, ChunkId::Links { .. } | ChunkId::Codes { .. });
    let state = read_state_unqueued(store);
    if is_part_of_graph {
        check_graph(&state, manifest)?;
    }
    let Some(table) = chunk_id
        .get_table_id()
        .and_then(|id| state.find_table(id))
        .cloned()
    else {
        return Ok(());
    };
    let graph = table.graph.load_full();
    drop(state);
    export_table_chunk(manifest, &table, graph.as_deref(), chunk_id, slots, output)?;
    // A new graph epoch may have begun during the copy.
    if is_part_of_graph {
        check_graph(&read_state_unqueued(store), manifest)?;
    }
    Ok(())
}

/// Returns the `first_rank` of the next part, if there is one.
fn export_key_range(
    store: &Store,
    ranks: Range<KeyRank>,
    part: ChunkPart,
    output: &mut Vec<u8>,
) -> Result<Option<KeyRank>, SnapshotError> {
    let ranks = ranks.start.max(part.first_rank)..ranks.end;
    let mut cursor = ranks.start.get_key_hash();
    let mut large_bytes = None;
    while cursor < ranks.end.get_key_hash() {
        // After a timeout the copy goes on, because a checkpoint must not fail for ever.
        let _reservation = large_bytes.take().and_then(wait_for_memory);
        output.reserve(2 * MAX_LOCKED_COPY_BYTES);
        let end_offset = output.len() + MAX_LOCKED_COPY_BYTES;
        let state = read_state_unqueued(store);
        let mut documents = Vec::with_capacity(2 * SCAN_DOCUMENT_COUNT);
        let location = state.keyspace.layout.locate_hash(cursor);
        (state.keyspace.stripes[location.stripe_index as usize].get_documents())
            .prefetch_buckets(location.stripe_hash, SCAN_DOCUMENT_COUNT);
        let mut end = (state.keyspace).scan_documents(cursor, SCAN_DOCUMENT_COUNT, |document| {
            let bytes = document.get_bytes();
            prefetch_bytes(bytes.as_ptr(), bytes.len().min(PREFETCHED_DOCUMENT_BYTES));
            documents.push((KeyHashes::default(), document));
        });
        for (hashes, document) in &mut documents {
            *hashes = compute_key_hashes(*document);
        }
        documents.retain(|(hashes, _)| hashes.0 >= cursor.0);
        let is_exact = sort_by_rank(&mut documents);
        for (hashes, document) in documents {
            let is_exact =
                is_exact || (ranks.start.is_exact() && hashes == ranks.start.get_hashes());
            let rank = KeyRank::new(document, hashes, is_exact);
            if !ranks.contains(&rank) {
                continue;
            }
            let byte_count = document.get_bytes().len();
            let is_large = byte_count > MAX_UNRESERVED_BYTES && byte_count <= part.max_bytes;
            if (is_large || output.len() >= end_offset) && rank.get_key_hash() > cursor {
                (end, large_bytes) = (rank.get_key_hash(), is_large.then_some(byte_count));
                break;
            }
            if let ControlFlow::Break(next_rank) = part.push_document(output, rank, document)? {
                return Ok(Some(next_rank));
            }
            cursor = rank.get_key_hash();
        }
        cursor = end;
    }
    Ok(None)
}

/// Takes the publish lock without queueing for it. A queued thread is handed the lock while it
/// is asleep, and would block `apply` until the scheduler ran it.
fn read_state_unqueued(store: &Store) -> RwLockReadGuard<'_, State> {
    loop {
        match store.state.try_read() {
            Some(state) => return state,
            None => std::thread::sleep(LOCK_RETRY_DELAY),
        }
    }
}

pub(crate) fn check_history(state: &State, manifest: &Manifest) -> Result<(), SnapshotError> {
    let cursor = manifest.get_cursor();
    let (applied_index, required_index) = (state.cursor.log_index, cursor.log_index);
    if applied_index < required_index {
        return Err(SnapshotError::Behind {
            applied_index,
            required_index,
        });
    }
    let relation = manifest
        .get_lineage()
        .compare_history(cursor.position, &state.catalog.lineage);
    if relation != HistoryRelation::Prefix || state.cursor.position < cursor.position {
        return Err(SnapshotError::OtherHistory);
    }
    Ok(())
}

fn check_graph(state: &State, manifest: &Manifest) -> Result<(), SnapshotError> {
    let graph_epoch = manifest.0.catalog.graph_epoch;
    let is_shared = state.holds_shared_graph() && manifest.0.has_shared_graph;
    if !is_shared || state.catalog.graph_epoch != graph_epoch {
        return Err(SnapshotError::OtherGraph { graph_epoch });
    }
    Ok(())
}

fn describe_table(table: &Table, has_shared_graph: bool, chunk_bytes: usize) -> TableLayout {
    let slot_count = table.get_slot_count();
    let graph = table
        .graph
        .load_full()
        .filter(|_| has_shared_graph)
        .map(|graph| {
            let row_count = graph.get_counts().slot_count;
            let links = Extent::new(row_count, graph.get_row_bytes(), chunk_bytes);
            GraphLayout {
                header: GraphHeader::Captured(Arc::new(graph.capture_header())),
                links,
            }
        });
    TableLayout {
        labels: Extent::new(slot_count, LABEL_BYTES, chunk_bytes),
        vectors: Extent::new(slot_count, table.vectors.get_vector_bytes(), chunk_bytes),
        graph,
    }
}

fn describe_documents(state: &State, chunk_bytes: usize) -> DocumentLayout {
    let stripes = state.keyspace.stripes.iter().map(|stripe| {
        let documents = stripe.get_documents();
        let slot_count = documents.get_slot_count();
        let mean_bytes = (documents.get_document_bytes()).div_ceil(slot_count.max(1).into());
        // The length prefix is a varint, with 7 bits in each byte.
        let prefix_bytes = 1 + mean_bytes.max(1).ilog2() / 7;
        Extent::new(
            slot_count,
            mean_bytes as usize + prefix_bytes as usize,
            chunk_bytes,
        )
    });
    DocumentLayout {
        shard_count: state.keyspace.layout.get_shard_count(),
        stripes: stripes.collect(),
    }
}
