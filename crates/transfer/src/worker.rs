//! The receiving side of a chunk connection: request, check, load, repeat.
//!
//! Invariant: every request that the schedule handed out is ended, so a chunk of a failed
//! connection goes to another one.

use crate::TransferError;
use crate::packing::{is_packable, unpack_chunk};
use crate::protocol::{
    ChunkReply, ChunkRequest, Hello, MAX_PENDING_REQUEST_COUNT, RECEIVE_TIMEOUT, ReadReply,
    SourceRole, limit_duration, receive_chunk_bytes,
};
use crate::receive_window::ReceiveWindow;
use crate::round::Round;
use crate::sources::SourceIndex;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use vecgraft_transport::{PeerConnection, Service, Transport};

/// A request is overdue after this delay plus twice this connection's own last request time.
const MIN_OVERDUE_DELAY: Duration = Duration::from_millis(50);

struct Worker<'round> {
    round: &'round Round,
    source_index: SourceIndex,
    role: SourceRole,
    connection: PeerConnection,
    window: ReceiveWindow,
    buffer: Vec<u8>,
    /// The chunks that an origin has offered on this connection.
    offers: VecDeque<u32>,
    /// The chunk index and start time of each request without a reply, oldest first.
    pending_requests: VecDeque<(u32, Instant)>,
    last_request_duration: Duration,
}

/// Fetches chunks from one source until the round is complete, the source fails, or it has too many
/// connections. The caller has counted this connection.
pub async fn run_worker(round: &Round, transport: &Transport, source_index: SourceIndex) {
    let mut is_established = false;
    let fetch = async {
        let worker = Worker::connect(round, transport, source_index).await?;
        is_established = true;
        worker.fetch_chunks().await
    };
    let Some(Err(error)) = round.completion.run_until_cancelled(fetch).await else {
        return;
    };
    let mut sources = round.sources.lock();
    let address = sources.get_address(source_index);
    tracing::debug!(source = address, %error, "a chunk connection failed");
    *round.last_error.lock() = format!("{address}: {error}");
    if sources.record_failure(source_index, is_established, &error, Instant::now()) {
        round.schedule.lock().remove_relay(source_index);
    }
    // A chunk that passed its checksum would fail to load again.
    if matches!(&error, TransferError::Snapshot(_)) {
        *round.load_error.lock() = Some(error);
    }
    round.changed.notify_one();
}

impl<'round> Worker<'round> {
    async fn connect(
        round: &'round Round,
        transport: &Transport,
        source_index: SourceIndex,
    ) -> Result<Self, TransferError> {
        let address = round.sources.lock().get_address(source_index).to_owned();
        let mut connection = transport.connect(&address, Service::Transfer).await?;
        let hello = Hello::Read {
            address: round.own_address.clone(),
            swarm_id: round.swarm_id,
            is_vectors_only: round.manifest.is_vectors_only(),
        };
        limit_duration(RECEIVE_TIMEOUT, connection.send(&hello)).await?;
        let (role, window) = loop {
            let reply: ReadReply = connection.receive_unless_idle(RECEIVE_TIMEOUT).await?;
            round.sources.lock().add_members(&reply.members);
            match reply.role.map_err(TransferError::Refused)? {
                Some(role) => {
                    break (
                        role,
                        ReceiveWindow::attach_to(&connection, reply.base_round_trip_time)?,
                    );
                }
                None => limit_duration(RECEIVE_TIMEOUT, connection.send(&round.manifest)).await?,
            }
        };
        round.sources.lock().record_connection(source_index, role);
        round.changed.notify_one();
        Ok(Self {
            round,
            source_index,
            role,
            connection,
            window,
            buffer: Vec::new(),
            offers: VecDeque::new(),
            pending_requests: VecDeque::new(),
            last_request_duration: Duration::ZERO,
        })
    }

    async fn fetch_chunks(mut self) -> Result<(), TransferError> {
        let round = self.round;
        // The source begins with the chunks that it holds or offers.
        self.receive_reply(None).await?;
        loop {
            self.send_requests().await?;
            if let Some(&(chunk_index, start_time)) = self.pending_requests.front() {
                self.receive_reply(Some(chunk_index)).await?;
                self.pending_requests.pop_front();
                self.last_request_duration = start_time.elapsed();
                let mut schedule = round.schedule.lock();
                schedule.end_request(self.source_index, chunk_index, true);
                if schedule.is_complete() {
                    round.changed.notify_one();
                }
                drop(schedule);
                round.chunk_loaded.notify_waiters();
            } else if self.close_if_excess() {
                return Ok(());
            } else {
                (self.connection.send(&ChunkRequest { chunk_id: None })).await?;
                self.receive_reply(None).await?;
            }
        }
    }

    fn close_if_excess(&self) -> bool {
        let mut sources = self.round.sources.lock();
        let is_excess = sources.has_excess_connection(self.source_index);
        if is_excess && sources.remove_connection(self.source_index, true) {
            self.round.schedule.lock().remove_relay(self.source_index);
        }
        is_excess
    }

    fn can_send_request(&self) -> bool {
        // A relay sends faster than it acquires chunks, and a waiting request could go to another.
        let max_count = match self.role {
            SourceRole::Relay => 1,
            _ => MAX_PENDING_REQUEST_COUNT,
        };
        self.pending_requests.len() < max_count
            && !(self.round.sources.lock()).has_excess_connection(self.source_index)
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
                &mut self.offers,
                now,
                overdue_time,
            );
            let Some(chunk_index) = chunk_index else {
                break;
            };
            self.pending_requests.push_back((chunk_index, now));
            let chunk_id = Some(round.chunk_ids[chunk_index as usize]);
            self.connection.send(&ChunkRequest { chunk_id }).await?;
        }
        Ok(())
    }

    async fn receive_reply(&mut self, chunk_index: Option<u32>) -> Result<(), TransferError> {
        let round = self.round;
        let chunk_id = chunk_index.map(|index| round.chunk_ids[index as usize]);
        let wait_time = Instant::now();
        let reply: ChunkReply = self.connection.receive_unless_idle(RECEIVE_TIMEOUT).await?;
        match self.role {
            SourceRole::Relay => {
                (round.schedule.lock()).add_relay_chunks(self.source_index, &reply.chunk_indexes);
            }
            _ => self.offers.extend(reply.chunk_indexes),
        }
        let (chunk_id, header) = match (chunk_id, reply.chunk.map_err(TransferError::Refused)?) {
            (Some(chunk_id), Some(header)) => (chunk_id, header),
            (None, None) => return Ok(()),
            _ => {
                let reason = format!("the reply does not match the request for {chunk_id:?}");
                return Err(TransferError::Protocol(reason));
            }
        };
        let header_delay = wait_time.elapsed();
        if self.role == SourceRole::Relay {
            self.buffer = round.relay_buffers.take_buffer();
        }
        let bytes = receive_chunk_bytes(
            &mut self.connection,
            &mut self.window,
            header,
            &mut self.buffer,
        )
        .await?;
        let load_time = Instant::now();
        let byte_count = round.manifest.estimate_chunk_bytes(chunk_id) as usize;
        if is_packable(chunk_id) && (1..byte_count).contains(&bytes.len()) {
            let mut words = round.unpacking_buffers.take_buffer();
            let bytes = unpack_chunk(bytes, byte_count, &mut words).ok_or_else(|| {
                TransferError::Protocol(format!(
                    "{chunk_id:?} does not unpack to {byte_count} bytes"
                ))
            })?;
            round.load_chunk(chunk_id, header.upper_bound, bytes, self.role)?;
            round.unpacking_buffers.return_buffer(words);
        } else if matches!(chunk_id, vecgraft_store::ChunkId::Documents { .. }) {
            let mut documents = round.relay_buffers.take_buffer();
            documents.clear();
            vecgraft_store::unpack_documents(bytes, &mut documents)
                .ok_or_else(|| TransferError::Protocol(format!("{chunk_id:?} does not unpack")))?;
            round.load_chunk(chunk_id, header.upper_bound, &documents, self.role)?;
            round.relay_buffers.return_buffer(documents);
        } else {
            round.load_chunk(chunk_id, header.upper_bound, bytes, self.role)?;
        }
        if self.role == SourceRole::Relay {
            (round.relay_buffers).return_buffer(std::mem::take(&mut self.buffer));
        }
        *round.busy_duration.lock() += header_delay + load_time.elapsed();
        (round.sources.lock()).record_chunk(self.source_index, byte_count as u64);
        Ok(())
    }
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        let mut schedule = self.round.schedule.lock();
        for &(chunk_index, _) in &self.pending_requests {
            schedule.end_request(self.source_index, chunk_index, false);
        }
    }
}
