//! What the connections of one fetch share while it belongs to one swarm. A fetch starts another
//! round, over the same loader, when it loses its origin.
//!
//! Invariant: once a round has ended and the loader's write lock has been taken, none of the
//! round's connections touches the loader again.

use crate::TransferError;
use crate::buffer_pool::BufferPool;
use crate::join::JoinedSwarm;
use crate::protocol::{Refusal, SourceRole, SwarmId};
use crate::schedule::Schedule;
use crate::second_stage::VectorInstaller;
use crate::sources::Sources;
use crate::unfair_mutex::UnfairMutex;
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_store::{ChunkId, LinkLoader, Loader, Manifest};

/// Documents and labels arrive with this leading fraction of the other chunks. Building the filter
/// indexes then overlaps the wire time of links and codes, and losing the origin later costs nothing.
const ORIGIN_SPECIFIC_FRACTION: f64 = 0.1;
/// A table is filled in this many ranges in turn. Adjacent chunks share huge pages, and each of
/// the threads that fault on one page together zeroes a page of its own.
const TABLE_RANGE_COUNT: usize = 64;
/// An origin as fast as the other two seeds has sent half of their bytes. A slow one has sent this
/// fraction of them at most.
const SLOW_ORIGIN_RATE_DIVISOR: u64 = 6;
/// It is replaced only if that discards less than this fraction of the documents and labels.
const SLOW_ORIGIN_PROGRESS_DIVISOR: u64 = 3;

pub enum ChunkSink {
    Snapshot(Box<Loader>),
    Links(Box<LinkLoader>),
    Vectors(Box<VectorInstaller>),
    Finished,
}

impl ChunkSink {
    fn needs_chunk(&self, chunk_id: ChunkId) -> bool {
        match self {
            Self::Snapshot(loader) => !loader.is_chunk_loaded(chunk_id),
            Self::Vectors(installer) => installer.needs_chunk(chunk_id),
            Self::Links(_) | Self::Finished => true,
        }
    }
}

pub struct Round {
    pub own_address: NodeAddress,
    pub swarm_id: SwarmId,
    pub manifest: Manifest,
    /// All members derive the same order from the manifest.
    pub chunk_ids: Vec<ChunkId>,
    pub schedule: UnfairMutex<Schedule>,
    /// Locked before `schedule`.
    pub sources: UnfairMutex<Sources>,
    pub loaded_bytes: AtomicU64,
    /// Of documents and labels.
    loaded_origin_bytes: AtomicU64,
    total_origin_bytes: u64,
    /// Time that connections spent on chunks other than receiving them, since the last tick.
    pub busy_duration: UnfairMutex<Duration>,
    pub last_error: UnfairMutex<String>,
    /// A failure to load a chunk that arrived intact. It ends the fetch.
    pub load_error: UnfairMutex<Option<TransferError>>,
    /// Notified when the fetch should look at the round before its next tick.
    pub changed: Notify,
    /// Wakes the connections on which peers wait for new chunks.
    pub chunk_loaded: Notify,
    pub cancellation: CancellationToken,
    /// Ends the connections to sources. A child of `cancellation`, which also ends relaying.
    pub completion: CancellationToken,
    pub relay_buffers: BufferPool<u8>,
    pub unpacking_buffers: BufferPool<u32>,
    sink: Arc<RwLock<ChunkSink>>,
}

impl Round {
    pub fn new(own_address: &str, swarm: &JoinedSwarm, sink: Arc<RwLock<ChunkSink>>) -> Self {
        let manifest = swarm.manifest.clone();
        let chunk_ids = order_chunks(&manifest);
        let flags = chunk_ids
            .iter()
            .map(|chunk_id| chunk_id.is_origin_specific());
        let mut schedule = Schedule::new(flags, rand::random());
        let mut loaded_bytes = 0;
        for (index, &chunk_id) in chunk_ids.iter().enumerate() {
            if !sink.read().needs_chunk(chunk_id) {
                schedule.mark_loaded(index as u32);
                loaded_bytes += manifest.estimate_chunk_bytes(chunk_id);
            }
        }
        let mut sources = Sources::new(
            own_address,
            &swarm.origin_address,
            rand::random(),
            Instant::now(),
        );
        sources.add_members(&swarm.members);
        let origin_ids = chunk_ids.iter().filter(|id| id.is_origin_specific());
        let total_origin_bytes = origin_ids
            .map(|&id| manifest.estimate_chunk_bytes(id))
            .sum();
        let cancellation = CancellationToken::new();
        Self {
            own_address: own_address.to_owned(),
            swarm_id: swarm.id,
            manifest,
            chunk_ids,
            schedule: UnfairMutex::new(schedule),
            sources: UnfairMutex::new(sources),
            loaded_origin_bytes: AtomicU64::new(0),
            total_origin_bytes,
            loaded_bytes: AtomicU64::new(loaded_bytes),
            busy_duration: UnfairMutex::default(),
            last_error: UnfairMutex::new("none".to_owned()),
            load_error: UnfairMutex::default(),
            changed: Notify::new(),
            chunk_loaded: Notify::new(),
            completion: cancellation.child_token(),
            cancellation,
            relay_buffers: BufferPool::default(),
            unpacking_buffers: BufferPool::default(),
            sink,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    /// Returns true if all other chunks are coming from much faster nodes, so that fetching all
    /// documents and labels from another origin takes less time than the rest of them would.
    pub fn has_slow_origin(&self) -> bool {
        let origin_bytes = self.loaded_origin_bytes.load(Relaxed);
        let shared_bytes = self.loaded_bytes.load(Relaxed).saturating_sub(origin_bytes);
        SLOW_ORIGIN_PROGRESS_DIVISOR * origin_bytes < self.total_origin_bytes
            && SLOW_ORIGIN_RATE_DIVISOR * origin_bytes < shared_bytes
            && !self.schedule.lock().has_unrequested_shared_chunk()
    }

    pub fn load_chunk(
        &self,
        chunk_id: ChunkId,
        upper_bound: LogIndex,
        bytes: &[u8],
        role: SourceRole,
    ) -> Result<(), TransferError> {
        let is_new = match &*self.sink.read() {
            ChunkSink::Snapshot(loader) if !self.has_ended() => {
                loader.load_chunk(chunk_id, upper_bound, bytes)?
            }
            ChunkSink::Links(loader) if !self.has_ended() => {
                loader.load_chunk(chunk_id, upper_bound, bytes)?
            }
            ChunkSink::Vectors(installer) if !self.has_ended() => {
                installer.load_chunk(chunk_id, upper_bound, bytes, role)?
            }
            _ => false,
        };
        if is_new {
            let byte_count = self.manifest.estimate_chunk_bytes(chunk_id);
            if chunk_id.is_origin_specific() {
                self.loaded_origin_bytes.fetch_add(byte_count, Relaxed);
            }
            self.loaded_bytes.fetch_add(byte_count, Relaxed);
        }
        Ok(())
    }

    pub fn read_chunk(&self, chunk_id: ChunkId, buffer: &mut Vec<u8>) -> Result<LogIndex, Refusal> {
        match &*self.sink.read() {
            ChunkSink::Snapshot(loader) if !self.has_ended() => {
                Ok(loader.read_chunk(chunk_id, buffer)?)
            }
            ChunkSink::Vectors(installer) if !self.has_ended() => {
                Ok(installer.read_chunk(chunk_id, buffer)?)
            }
            _ => Err(Refusal::NotServing),
        }
    }
}

/// Interleaves the sections, so that CPU-heavy and wire-heavy chunks are in flight together.
fn order_chunks(manifest: &Manifest) -> Vec<ChunkId> {
    let chunk_ids = manifest.list_chunks();
    let mut keyed_ids = Vec::with_capacity(chunk_ids.len());
    for section in chunk_ids.chunk_by(|left, right| left.is_in_same_section(*right)) {
        let (span, range_count) = match section[0] {
            ChunkId::Documents { .. } => (ORIGIN_SPECIFIC_FRACTION, 1),
            ChunkId::Labels { .. } => (ORIGIN_SPECIFIC_FRACTION, TABLE_RANGE_COUNT),
            _ => (1.0, TABLE_RANGE_COUNT),
        };
        let range_length = section.len().div_ceil(range_count);
        let indexes =
            (0..range_length).flat_map(|offset| (offset..section.len()).step_by(range_length));
        for (rank, index) in indexes.enumerate() {
            keyed_ids.push((span * rank as f64 / section.len() as f64, section[index]));
        }
    }
    keyed_ids.sort_by(|left, right| left.0.total_cmp(&right.0));
    keyed_ids
        .into_iter()
        .map(|(_, chunk_id)| chunk_id)
        .collect()
}
