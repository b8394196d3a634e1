//! The receiving side of a chunk connection: request, check, load, repeat.
//!
//! Invariant: every request that the schedule handed out is ended, so a chunk of a failed
//! connection goes to another one.

use crate::TransferError;
use crate::large_document::receive_large_document;
use crate::packing::{is_packable, unpack_chunk};
use crate::protocol::{
    ChunkHeader, ChunkReply, ChunkRequest, Hello, RECEIVE_TIMEOUT, ReadReply, SourceRole,
    receive_chunk_bytes,
};
use crate::round::Round;
use crate::schedule::SourceIndex;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_model::LogIndex;
use vecgraft_store::ChunkId;
use vecgraft_transport::{PeerConnection, Service, Transport};

/// An idle connection waits this long per source before it asks again, which keeps a node's total
/// polling rate independent of the member count.
const POLL_INTERVAL_PER_SOURCE: Duration = Duration::from_millis(1);
/// A request is overdue after this delay plus twice this connection's own last request time.
const MIN_OVERDUE_DELAY: Duration = Duration::from_millis(50);

/// The source copies the next chunk, and the link carries it, while this node loads the last one.
const MAX_PENDING_REQUEST_COUNT: usize = 2;

#[derive(Clone, Copy)]
struct PendingRequest {
    chunk_index: u32,
    first_offset: u32,
    start_time: Instant,
}

struct Worker<'round> {
    round: &'round Round,
    source_index: SourceIndex,
    role: SourceRole,
    connection: PeerConnection,
    buffer: Vec<u8>,
    /// The requests without a reply, oldest first.
    pending_requests: VecDeque<PendingRequest>,
    last_request_duration: Duration,
}

/// Fetches chunks from one source until the round ends, the source fails, or it has too many
/// connections. The caller has counted this connection in the source's `connection_count`.
pub async fn run_worker(round: &Round, transport: &Transport, source_index: SourceIndex) {
    let mut is_established = false;
    let fetch = async {
        let worker = Worker::connect(round, transport, source_index).await?;
        is_established = true;
        worker.fetch_chunks().await
    };
    let Some(Err(error)) = round.cancellation.run_until_cancelled(fetch).await else {
        return;
    };
    round.record_failure(source_index, is_established, &error);
    // A chunk that passed its checksum would fail to load again.
    if matches!(&error, TransferError::Snapshot(_)) {
        *round.load_error.lock() = Some(error);
    }
}

impl<'round> Worker<'round> {
    async fn connect(
        round: &'round Round,
        transport: &Transport,
        source_index: SourceIndex,
    ) -> Result<Self, TransferError> {
        let address = round.sources.lock()[source_index].address.clone();
        let mut connection = transport.connect(&address, Service::Transfer).await?;
        let hello = Hello::Read {
            address: round.own_address.clone(),
            swarm_id: round.swarm_id,
        };
        connection.send_unless_idle(&hello, RECEIVE_TIMEOUT).await?;
        let role = loop {
            match connection.receive_unless_idle(RECEIVE_TIMEOUT).await? {
                ReadReply::Accepted(role) => break role,
                ReadReply::Refused(refusal) => return Err(refusal.into()),
                ReadReply::NeedsManifest => {
                    (connection.send_unless_idle(&round.manifest, RECEIVE_TIMEOUT)).await?;
                }
            }
        };
        round.record_connection(source_index, role);
        Ok(Self {
            round,
            source_index,
            role,
            connection,
            buffer: Vec::new(),
            pending_requests: VecDeque::new(),
            last_request_duration: Duration::ZERO,
        })
    }

    async fn fetch_chunks(mut self) -> Result<(), TransferError> {
        let round = self.round;
        let mut has_polled = false;
        loop {
            self.send_requests().await?;
            if let Some(&request) = self.pending_requests.front() {
                self.receive_reply(Some(request)).await?;
                self.pending_requests.pop_front();
                self.last_request_duration = request.start_time.elapsed();
                let chunk_index = request.chunk_index;
                if (round.find_next_offset(round.chunk_ids[chunk_index as usize])).is_some() {
                    self.send_request(chunk_index).await?;
                    continue;
                }
                let mut schedule = round.schedule.lock();
                schedule.end_request(self.source_index, chunk_index, true);
                if schedule.is_complete() {
                    round.changed.notify_one();
                }
            } else if round.remove_excess_connection(self.source_index) {
                return Ok(());
            } else {
                if std::mem::replace(&mut has_polled, true) {
                    let source_count = round.sources.lock().len();
                    tokio::time::sleep(POLL_INTERVAL_PER_SOURCE * source_count as u32).await;
                }
                self.connection
                    .send(&ChunkRequest {
                        chunk_id: None,
                        first_offset: 0,
                    })
                    .await?;
                self.receive_reply(None).await?;
            }
        }
    }

    fn can_send_request(&self) -> bool {
        let sources = self.round.sources.lock();
        // A relay sends faster than it acquires chunks, and a waiting request could go to another.
        let max_count = match self.role {
            SourceRole::Relay => 1,
            _ => MAX_PENDING_REQUEST_COUNT,
        };
        self.pending_requests.len() < max_count
            && !sources[self.source_index].has_excess_connection()
    }

    async fn send_requests(&mut self) -> Result<(), TransferError> {
        let round = self.round;
        while self.can_send_request() {
            let now = Instant::now();
            let overdue_time = (now
                .checked_sub(MIN_OVERDUE_DELAY + 2 * self.last_request_duration))
            .filter(|_| self.pending_requests.is_empty());
            let chunk_index = (round.schedule.lock()).begin_request(
                self.source_index,
                self.role,
                now,
                overdue_time,
            );
            let Some(chunk_index) = chunk_index else {
                break;
            };
            self.send_request(chunk_index).await?;
        }
        Ok(())
    }

    /// Requests the next part of a chunk that the schedule has handed out.
    async fn send_request(&mut self, chunk_index: u32) -> Result<(), TransferError> {
        let chunk_id = self.round.chunk_ids[chunk_index as usize];
        let first_offset = self.round.find_next_offset(chunk_id).unwrap_or(0);
        self.pending_requests.push_back(PendingRequest {
            chunk_index,
            first_offset,
            start_time: Instant::now(),
        });
        let chunk_id = Some(chunk_id);
        Ok((self.connection)
            .send(&ChunkRequest {
                chunk_id,
                first_offset,
            })
            .await?)
    }

    async fn receive_reply(
        &mut self,
        request: Option<PendingRequest>,
    ) -> Result<(), TransferError> {
        let round = self.round;
        let chunk_id = request.map(|request| round.chunk_ids[request.chunk_index as usize]);
        let first_offset = request.map_or(0, |request| request.first_offset);
        let record_progress = || round.has_progress.store(true, Relaxed);
        let wait_time = Instant::now();
        let reply: ChunkReply = self.connection.receive_unless_idle(RECEIVE_TIMEOUT).await?;
        if !reply.acquired_indexes.is_empty() {
            round
                .schedule
                .lock()
                .add_relay_chunks(self.source_index, &reply.acquired_indexes);
        }
        let (chunk_id, header) = match (chunk_id, reply.chunk?) {
            (Some(chunk_id), Some(header)) => (chunk_id, header),
            (None, None) => return Ok(()),
            _ => {
                let reason = format!("the reply does not match the request for {chunk_id:?}");
                return Err(TransferError::Protocol(reason));
            }
        };
        let header_delay = wait_time.elapsed();
        record_progress();
        let byte_count = round.manifest.estimate_chunk_bytes(chunk_id) as usize;
        let load_time;
        match header {
            ChunkHeader::LargeDocument(payload) => {
                let (entry, upper_bound) =
                    receive_large_document(&mut self.connection, payload, record_progress).await?;
                load_time = Instant::now();
                let _guard = round.large_document_lock.lock();
                round.load_chunk(chunk_id, first_offset, upper_bound, &entry)?;
                drop(entry);
            }
            ChunkHeader::Part {
                upper_bound,
                payload,
            } => {
                if self.role == SourceRole::Relay {
                    self.buffer = round.relay_buffers.take_buffer();
                }
                let bytes = receive_chunk_bytes(
                    &mut self.connection,
                    payload,
                    &mut self.buffer,
                    record_progress,
                )
                .await?;
                load_time = Instant::now();
                load_packed_part(round, chunk_id, first_offset, upper_bound, bytes)?;
                if self.role == SourceRole::Relay {
                    (round.relay_buffers).return_buffer(std::mem::take(&mut self.buffer));
                }
            }
        }
        *round.busy_duration.lock() += header_delay + load_time.elapsed();
        let is_last_part = round.find_next_offset(chunk_id).is_none();
        let source = &mut round.sources.lock()[self.source_index];
        source.received_bytes += u64::from(is_last_part) * byte_count as u64;
        source.failure_time = None;
        Ok(())
    }
}

fn load_packed_part(
    round: &Round,
    chunk_id: ChunkId,
    first_offset: u32,
    upper_bound: LogIndex,
    bytes: &[u8],
) -> Result<(), TransferError> {
    let byte_count = round.manifest.estimate_chunk_bytes(chunk_id) as usize;
    if is_packable(chunk_id) && (1..byte_count).contains(&bytes.len()) {
        let mut words = round.unpacking_buffers.take_buffer();
        let bytes = unpack_chunk(bytes, byte_count, &mut words).ok_or_else(|| {
            TransferError::Protocol(format!(
                "{chunk_id:?} does not unpack to {byte_count} bytes"
            ))
        })?;
        round.load_chunk(chunk_id, first_offset, upper_bound, bytes)?;
        round.unpacking_buffers.return_buffer(words);
    } else if matches!(chunk_id, ChunkId::Documents { .. }) {
        let mut documents = round.relay_buffers.take_buffer();
        documents.clear();
        vecgraft_store::unpack_documents(bytes, &mut documents)
            .ok_or_else(|| TransferError::Protocol(format!("{chunk_id:?} does not unpack")))?;
        round.load_chunk(chunk_id, first_offset, upper_bound, &documents)?;
        round.relay_buffers.return_buffer(documents);
    } else {
        round.load_chunk(chunk_id, first_offset, upper_bound, bytes)?;
    }
    Ok(())
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        let mut schedule = self.round.schedule.lock();
        for request in &self.pending_requests {
            schedule.end_request(self.source_index, request.chunk_index, false);
        }
    }
}
