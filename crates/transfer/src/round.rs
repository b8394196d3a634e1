//! What the connections of one fetch share while it belongs to one swarm. A fetch starts another
//! round, over the same loader, when it loses its origin.
//!
//! Invariant: once a round has ended and the loader's write lock has been taken, none of the
//! round's connections touches the loader again.

use crate::TransferError;
use crate::buffer_pool::BufferPool;
use crate::protocol::{JoinGrant, Refusal, SourceRole, SwarmId};
use crate::schedule::{Schedule, SourceIndex};
use crate::second_stage::VectorInstaller;
use crate::unfair_mutex::UnfairMutex;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_store::{ChunkId, ChunkPart, LinkLoader, Loader, Manifest};

/// Documents and labels arrive with this leading fraction of the other chunks. Building the filter
/// indexes then overlaps the wire time of links and codes, and losing the origin later costs nothing.
const ORIGIN_SPECIFIC_FRACTION: f64 = 0.1;
/// A table is filled in this many ranges in turn. Adjacent chunks share huge pages, and each of
/// the threads that fault on one page together zeroes a page of its own.
const TABLE_RANGE_COUNT: usize = 64;
/// The delay equals a source's time since its first failure. This minimum avoids a busy loop.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The longest for which a recovered source stays unused.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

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

/// A node that may supply chunks.
pub struct Source {
    pub address: NodeAddress,
    /// `None` while no connection is established.
    pub role: Option<SourceRole>,
    /// True while the node is believed to be fetching its share of this swarm's chunks.
    pub is_member: bool,
    /// Includes the connections that are still being opened.
    pub connection_count: usize,
    pub established_count: usize,
    pub connection_limit: usize,
    /// When the current series of failures began.
    pub failure_time: Option<Instant>,
    pub retry_time: Instant,
    /// By the manifest's sizes, and including chunks that another source sent first.
    pub received_bytes: u64,
}

impl Source {
    pub fn is_failing(&self) -> bool {
        self.role.is_none() && self.failure_time.is_some()
    }

    pub fn has_excess_connection(&self) -> bool {
        self.established_count > self.connection_limit
    }
}

pub struct Round {
    pub own_address: NodeAddress,
    pub swarm_id: SwarmId,
    /// An outline.
    pub manifest: Manifest,
    /// All members derive the same order from the manifest.
    pub chunk_ids: Vec<ChunkId>,
    pub schedule: UnfairMutex<Schedule>,
    /// Never shrinks. The first entry is the origin.
    pub sources: UnfairMutex<Vec<Source>>,
    pub loaded_bytes: AtomicU64,
    /// Set by each read of a chunk's bytes, and cleared at each tick.
    pub has_progress: AtomicBool,
    /// Time that connections spent on chunks other than receiving them, since the last tick.
    pub busy_duration: UnfairMutex<Duration>,
    pub last_error: UnfairMutex<String>,
    /// A failure to load a chunk that arrived intact. It ends the fetch.
    pub load_error: UnfairMutex<Option<TransferError>>,
    /// Notified when the fetch should look at the round before its next tick.
    pub changed: Notify,
    pub cancellation: CancellationToken,
    pub relay_buffers: BufferPool<u8>,
    pub unpacking_buffers: BufferPool<u32>,
    /// Held while a large document is in memory twice: as it arrived, and in the store.
    pub large_document_lock: Mutex<()>,
    sink: Arc<RwLock<ChunkSink>>,
}

impl Round {
    pub fn new(
        own_address: &str,
        origin_address: &str,
        grant: JoinGrant,
        sink: Arc<RwLock<ChunkSink>>,
    ) -> Self {
        let manifest = grant.manifest;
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
        let round = Self {
            own_address: own_address.to_owned(),
            swarm_id: grant.swarm_id,
            manifest,
            chunk_ids,
            schedule: UnfairMutex::new(schedule),
            sources: UnfairMutex::default(),
            loaded_bytes: AtomicU64::new(loaded_bytes),
            has_progress: AtomicBool::new(false),
            busy_duration: UnfairMutex::default(),
            last_error: UnfairMutex::new("none".to_owned()),
            load_error: UnfairMutex::default(),
            changed: Notify::new(),
            cancellation: CancellationToken::new(),
            relay_buffers: BufferPool::default(),
            unpacking_buffers: BufferPool::default(),
            large_document_lock: Mutex::default(),
            sink,
        };
        round.add_source(origin_address, false);
        for address in &grant.members {
            round.add_member(address);
        }
        round
    }

    pub fn has_ended(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    pub fn sum_received_bytes(&self) -> u64 {
        self.sources
            .lock()
            .iter()
            .map(|source| source.received_bytes)
            .sum()
    }

    pub fn add_member(&self, address: &str) {
        self.add_source(address, true);
        self.changed.notify_one();
    }

    pub fn add_source(&self, address: &str, is_member: bool) {
        let mut sources = self.sources.lock();
        match sources.iter_mut().find(|source| source.address == address) {
            Some(source) if is_member && !source.is_member => {
                (source.is_member, source.retry_time) = (true, Instant::now());
            }
            None if address != self.own_address => sources.push(Source {
                address: address.to_owned(),
                role: None,
                is_member,
                connection_count: 0,
                established_count: 0,
                connection_limit: 1,
                failure_time: None,
                retry_time: Instant::now(),
                received_bytes: 0,
            }),
            _ => return,
        }
        self.update_share(&sources);
    }

    pub fn record_connection(&self, source_index: SourceIndex, role: SourceRole) {
        let mut sources = self.sources.lock();
        sources[source_index].established_count += 1;
        sources[source_index].role = Some(role);
        sources[source_index].is_member = role == SourceRole::Relay;
        self.update_share(&sources);
        self.changed.notify_one();
    }

    /// Ends an established connection and returns true if its source has more than its limit.
    pub fn remove_excess_connection(&self, source_index: SourceIndex) -> bool {
        let source = &mut self.sources.lock()[source_index];
        let is_excess = source.has_excess_connection();
        source.established_count -= usize::from(is_excess);
        source.connection_count -= usize::from(is_excess);
        is_excess
    }

    /// Ends a connection, and backs off from its source for as long as that has been failing.
    pub fn record_failure(
        &self,
        source_index: SourceIndex,
        was_established: bool,
        error: &TransferError,
    ) {
        let mut sources = self.sources.lock();
        let source = &mut sources[source_index];
        tracing::debug!(source = source.address, %error, "a chunk connection failed");
        *self.last_error.lock() = format!("{}: {error}", source.address);
        let now = Instant::now();
        let failure_duration = now - *source.failure_time.get_or_insert(now);
        source.retry_time = now + failure_duration.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        source.connection_count -= 1;
        source.established_count -= usize::from(was_established);
        if source.established_count == 0 {
            (source.role, source.is_member) = (None, false);
            self.schedule.lock().remove_relay(source_index);
            self.update_share(&sources);
        }
        self.changed.notify_one();
    }

    fn update_share(&self, sources: &[Source]) {
        let members = sources.iter().filter(|source| source.is_member);
        let rank = members
            .clone()
            .filter(|source| source.address < self.own_address)
            .count();
        self.schedule.lock().set_share(rank, members.count() + 1);
    }

    /// Returns the slots at the start of an incomplete documents chunk that have been loaded.
    pub fn find_next_offset(&self, chunk_id: ChunkId) -> Option<u32> {
        match (&*self.sink.read(), chunk_id) {
            (ChunkSink::Snapshot(loader), ChunkId::Documents { .. }) if !self.has_ended() => {
                loader.find_next_offset(chunk_id)
            }
            _ => None,
        }
    }

    pub fn load_chunk(
        &self,
        chunk_id: ChunkId,
        first_offset: u32,
        upper_bound: LogIndex,
        bytes: &[u8],
    ) -> Result<(), TransferError> {
        let is_new = match &*self.sink.read() {
            ChunkSink::Snapshot(loader) if !self.has_ended() => {
                loader.load_chunk_part(chunk_id, first_offset, upper_bound, bytes)?
            }
            ChunkSink::Links(loader) if !self.has_ended() => {
                loader.load_chunk(chunk_id, upper_bound, bytes)?
            }
            ChunkSink::Vectors(installer) if !self.has_ended() => {
                installer.load_chunk(chunk_id, upper_bound, bytes)?
            }
            _ => false,
        };
        if is_new {
            let byte_count = self.manifest.estimate_chunk_bytes(chunk_id);
            self.loaded_bytes.fetch_add(byte_count, Relaxed);
        }
        Ok(())
    }

    pub fn read_chunk(
        &self,
        chunk_id: ChunkId,
        part: ChunkPart,
        buffer: &mut Vec<u8>,
    ) -> Result<LogIndex, TransferError> {
        match &*self.sink.read() {
            ChunkSink::Snapshot(loader) if !self.has_ended() => {
                Ok(loader.read_chunk_part(chunk_id, part, buffer)?)
            }
            ChunkSink::Vectors(installer) if !self.has_ended() => {
                Ok(installer.read_chunk(chunk_id, buffer)?)
            }
            _ => Err(Refusal::NotServing.into()),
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
