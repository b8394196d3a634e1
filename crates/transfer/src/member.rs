//! This node's state as a member of one swarm, which the connections of its fetch share with those
//! on which it relays.

use crate::TransferError;
use crate::buffer_pool::BufferPool;
use crate::error::Refusal;
use crate::planning::admission::{Admission, Receiver};
use crate::planning::schedule::Schedule;
use crate::planning::sources::Sources;
use crate::planning::{SourceIndex, SourceRole, SwarmId};
use crate::protocol::{JoinGrant, PartRequest, ReadGrant};
use crate::recent_parts::RecentParts;
use crate::sink::ChunkSink;
use crate::unfair_mutex::UnfairMutex;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use vecgraft_store::{ChunkId, Manifest, PartBounds};

/// Documents arrive with this leading fraction of the codes. The other chunks keep the link busy while both ends
/// work on documents. Building the filter indexes then overlaps the wire time of the rest.
const DOCUMENT_FRACTION: f64 = 0.06;
/// Links arrive with this leading fraction of the codes, so that building the sketches overlaps too.
const LINK_FRACTION: f64 = 0.6;
/// A table is filled in this many ranges in turn. Adjacent chunks share huge pages, and each of
/// the threads that fault on one page together zeroes a page of its own.
const TABLE_RANGE_COUNT: usize = 64;
/// The chunks that a relay sends at full speed for each that it has loaded. The mean over a swarm is 1.
const RELAYED_PER_LOADED_CHUNK: f64 = 1.5;
/// The first members send their first chunks to all of their peers.
const INITIAL_RELAYED_CHUNK_COUNT: f64 = 32.0;

pub struct Member {
    pub swarm_id: SwarmId,
    /// An outline.
    pub manifest: Manifest,
    /// All members derive the same order from the manifest.
    pub chunk_ids: Vec<ChunkId>,
    pub start_time: Instant,
    pub sink: RwLock<ChunkSink>,
    /// Locked before `schedule`.
    pub sources: UnfairMutex<Sources>,
    pub schedule: UnfairMutex<Schedule>,
    pub admission: UnfairMutex<Admission>,
    pub loaded_bytes: AtomicU64,
    /// The chunk bytes as they arrived: packed or compressed, and with repetitions.
    pub wire_bytes: AtomicU64,
    relayed_chunk_count: AtomicU64,
    /// Set by each read of a chunk's bytes, and cleared at each tick.
    pub has_progress: AtomicBool,
    /// Set by each refusal of a donor that is supplying other nodes, and cleared at each tick.
    pub has_busy_source: AtomicBool,
    /// Time that connections spent on chunks other than receiving them, since the last tick.
    pub busy_duration: UnfairMutex<Duration>,
    /// As of the last tick, the fetch waits for the link more than for a core on either end.
    pub is_link_limited: AtomicBool,
    /// As of the last tick, no further chunk may be requested, because the stream needs the link or searches the cores.
    pub is_yielding: AtomicBool,
    pub last_error: UnfairMutex<String>,
    /// A failure to load a chunk that arrived intact. It ends the fetch.
    pub load_error: UnfairMutex<Option<TransferError>>,
    /// Notified when the fetch should look at this state before its next tick.
    pub changed: Notify,
    /// Ends the connections in both directions.
    pub departure: CancellationToken,
    /// Ends the connections on which this node receives.
    pub receive_cancellation: CancellationToken,
    pub relay_buffers: BufferPool<u8>,
    pub recent_parts: RecentParts,
    pub unpacking_buffers: BufferPool<u32>,
    /// Held while a large document is in memory twice: as it arrived, and in the store.
    pub large_document_lock: Mutex<()>,
}

impl Member {
    pub fn new(own_address: &str, origin_address: &str, grant: JoinGrant, sink: ChunkSink) -> Self {
        let (manifest, now) = (grant.manifest, Instant::now());
        let chunk_ids = order_chunks(&manifest);
        let flags = (chunk_ids.iter()).map(|chunk_id| matches!(chunk_id, ChunkId::KeyRange { .. }));
        let mut schedule = Schedule::new(flags, rand::random());
        let mut loaded_bytes = 0;
        for (index, &chunk_id) in chunk_ids.iter().enumerate() {
            if !sink.needs_chunk(chunk_id) {
                schedule.mark_loaded(index as u32);
                loaded_bytes += manifest.estimate_chunk_bytes(chunk_id);
            }
        }
        let (introduction, seed) = (&grant.introduction, rand::random());
        let sources = Sources::new(own_address, origin_address, introduction, seed, now);
        let departure = CancellationToken::new();
        Self {
            swarm_id: grant.swarm_id,
            recent_parts: RecentParts::new(manifest.get_total_bytes()),
            manifest,
            chunk_ids,
            start_time: now,
            sink: RwLock::new(sink),
            sources: UnfairMutex::new(sources),
            schedule: UnfairMutex::new(schedule),
            admission: UnfairMutex::new(Admission::for_relay()),
            loaded_bytes: AtomicU64::new(loaded_bytes),
            wire_bytes: AtomicU64::new(0),
            relayed_chunk_count: AtomicU64::new(0),
            has_progress: AtomicBool::new(false),
            has_busy_source: AtomicBool::new(false),
            busy_duration: UnfairMutex::default(),
            is_link_limited: AtomicBool::new(true),
            is_yielding: AtomicBool::new(false),
            last_error: UnfairMutex::new("none".to_owned()),
            load_error: UnfairMutex::default(),
            changed: Notify::new(),
            receive_cancellation: departure.child_token(),
            departure,
            relay_buffers: BufferPool::default(),
            unpacking_buffers: BufferPool::default(),
            large_document_lock: Mutex::default(),
        }
    }

    pub fn has_left(&self) -> bool {
        self.departure.is_cancelled()
    }

    pub fn admit_peer(&self, address: &str) -> Result<Arc<Receiver>, Refusal> {
        let receiver = (self.admission.lock())
            .admit_connection(address, self.swarm_id, Instant::now())
            .map_err(|retry_delay| Refusal::Busy { retry_delay })?;
        self.sources.lock().add_peer(address);
        self.changed.notify_one();
        Ok(receiver)
    }

    /// Returns true if this member is incomplete and has relayed more than its share.
    pub fn record_relayed_chunk(&self) -> bool {
        let relayed_count = self.relayed_chunk_count.fetch_add(1, Relaxed) as f64;
        let schedule = self.schedule.lock();
        let share = RELAYED_PER_LOADED_CHUNK * schedule.get_loaded_indexes().len() as f64;
        !schedule.is_complete() && relayed_count > INITIAL_RELAYED_CHUNK_COUNT + share
    }

    pub fn record_connection(&self, source_index: SourceIndex, grant: &ReadGrant) {
        let mut sources = self.sources.lock();
        sources.record_connection(source_index, grant.role);
        (self.schedule.lock()).add_announcement(source_index, grant.role, &grant.announced_indexes);
        self.changed.notify_one();
    }

    /// Ends an established connection and returns true if its source has more than its limit.
    pub fn remove_excess_connection(&self, source_index: SourceIndex) -> bool {
        let mut sources = self.sources.lock();
        let is_excess = sources.has_excess_connection(source_index);
        if is_excess && sources.remove_connection(source_index, true) {
            self.schedule.lock().remove_source(source_index);
        }
        is_excess
    }

    /// Ends a connection, and backs off from its source.
    pub fn record_failure(
        &self,
        source_index: SourceIndex,
        was_established: bool,
        error: &TransferError,
    ) {
        let mut sources = self.sources.lock();
        let source = sources.get_address(source_index);
        tracing::debug!(source, %error, "a chunk connection failed");
        *self.last_error.lock() = format!("{source}: {error}");
        let retry_delay = match error {
            TransferError::Refused(Refusal::Busy { retry_delay }) => Some(*retry_delay),
            _ => None,
        };
        if retry_delay.is_some() && sources.is_donor(source_index) {
            self.has_busy_source.store(true, Relaxed);
        }
        sources.record_error(source_index, retry_delay, Instant::now());
        if sources.remove_connection(source_index, was_established) {
            self.schedule.lock().remove_source(source_index);
        }
        self.changed.notify_one();
    }

    pub fn load_part(
        &self,
        request: &PartRequest,
        role: SourceRole,
        bounds: PartBounds,
        bytes: &[u8],
    ) -> Result<(), TransferError> {
        if self.sink.read().load_part(request, role, bounds, bytes)? {
            let byte_count = self.manifest.estimate_chunk_bytes(request.chunk_id);
            self.loaded_bytes.fetch_add(byte_count, Relaxed);
        }
        Ok(())
    }
}

/// Interleaves the sections, so that CPU-heavy and wire-heavy chunks are in flight together.
fn order_chunks(manifest: &Manifest) -> Vec<ChunkId> {
    let chunk_ids = manifest.list_chunks();
    let mut keyed_ids = Vec::with_capacity(chunk_ids.len());
    for section in chunk_ids.chunk_by(|left, right| left.is_in_same_section(*right)) {
        let (span, range_count) = match section[0] {
            ChunkId::KeyRange { .. } => (DOCUMENT_FRACTION, 1),
            ChunkId::Links { .. } => (LINK_FRACTION, TABLE_RANGE_COUNT),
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
