//! The receiving side of a chunk connection: request, check, load, repeat.
//!
//! Invariant: every request that the schedule handed out is ended, so a chunk of a failed
//! connection goes to another one.

use crate::TransferError;
use crate::compression::{compress_sections, decompress_sections};
use crate::large_document::receive_large_document;
use crate::member::Member;
use crate::packing::{is_packable, unpack_chunk};
use crate::planning::{SourceIndex, SourceRole};
use crate::protocol::{
    ChunkHeader, ChunkReply, ChunkRequest, Hello, PartRequest, Payload, RECEIVE_TIMEOUT, ReadReply,
    receive_chunk_bytes, receive_reply,
};
use crate::receive_window::ReceiveWindow;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_store::{ChunkId, PartBounds};
use vecgraft_transport::{PeerConnection, Service, Transport};

/// A request is overdue after this delay plus twice this connection's own last request time.
const MIN_OVERDUE_DELAY: Duration = Duration::from_millis(50);
/// Reached only on a path whose round trip takes longer than several chunks.
const MAX_PENDING_REQUEST_COUNT: usize = 16;

struct Worker<'a> {
    member: &'a Member,
    source_index: SourceIndex,
    role: SourceRole,
    connection: PeerConnection,
    window: ReceiveWindow,
    buffer: Vec<u8>,
    /// The requests without a reply and their start times, oldest first.
    pending_requests: VecDeque<(PartRequest, Instant)>,
    last_request_duration: Duration,
}

/// Fetches chunks from one source until the fetch ends, the source fails, or it has too many
/// connections. `Sources::plan_connections` has counted this connection.
pub async fn run_worker(
    member: &Member,
    transport: &Transport,
    own_address: &str,
    source_index: SourceIndex,
) {
    let mut is_established = false;
    let fetch = async {
        let worker = Worker::connect(member, transport, own_address, source_index).await?;
        is_established = true;
        worker.fetch_chunks().await
    };
    let Some(Err(error)) = member.receive_cancellation.run_until_cancelled(fetch).await else {
        return;
    };
    member.record_failure(source_index, is_established, &error);
    // A chunk that passed its checksum would fail to load again.
    if matches!(&error, TransferError::Snapshot(_)) {
        *member.load_error.lock() = Some(error);
    }
}

impl<'a> Worker<'a> {
    async fn connect(
        member: &'a Member,
        transport: &Transport,
        own_address: &str,
        source_index: SourceIndex,
    ) -> Result<Self, TransferError> {
        let address = member.sources.lock().get_address(source_index).to_owned();
        let mut connection = transport.connect(&address, Service::Transfer).await?;
        let hello = Hello::Read {
            address: own_address.to_owned(),
            swarm_id: member.swarm_id,
        };
        connection.send_unless_idle(&hello, RECEIVE_TIMEOUT).await?;
        let grant = loop {
            match receive_reply(&mut connection).await? {
                ReadReply::Peers(peers) => {
                    member.sources.lock().add_members(&peers, Instant::now())
                }
                ReadReply::Accepted(grant) => break grant,
                ReadReply::Refused(refusal) => return Err(refusal.into()),
                ReadReply::NeedsManifest => {
                    (connection.send_unless_idle(&member.manifest, RECEIVE_TIMEOUT)).await?;
                }
            }
        };
        let window = ReceiveWindow::attach_to(&connection, grant.base_round_trip)?;
        member.record_connection(source_index, &grant);
        Ok(Self {
            member,
            source_index,
            role: grant.role,
            connection,
            window,
            buffer: Vec::new(),
            pending_requests: VecDeque::new(),
            last_request_duration: Duration::ZERO,
        })
    }

    async fn fetch_chunks(mut self) -> Result<(), TransferError> {
        let member = self.member;
        loop {
            self.send_requests().await?;
            if let Some(&(request, start_time)) = self.pending_requests.front() {
                self.receive_part(&request).await?;
                self.pending_requests.pop_front();
                self.last_request_duration = start_time.elapsed();
                if member
                    .sink
                    .read()
                    .find_next_rank(request.chunk_id)
                    .is_some()
                {
                    self.send_request(request.chunk_index).await?;
                    continue;
                }
                let byte_count = member.manifest.estimate_chunk_bytes(request.chunk_id);
                (member.sources.lock()).record_chunk(self.source_index, byte_count);
                let mut schedule = member.schedule.lock();
                schedule.end_request(self.source_index, request.chunk_index, true);
                if schedule.is_complete() {
                    member.changed.notify_one();
                }
            } else if member.remove_excess_connection(self.source_index) {
                return Ok(());
            } else {
                self.connection.send(&ChunkRequest::Poll).await?;
                if self.receive_header().await?.is_some() {
                    let reason = "the reply to a poll has a chunk".to_owned();
                    return Err(TransferError::Protocol(reason));
                }
            }
        }
    }

    fn can_send_request(&self) -> bool {
        let pending_count = self.pending_requests.len();
        let pending_sizes = (self.pending_requests.iter())
            .map(|(request, _)| self.member.manifest.estimate_chunk_bytes(request.chunk_id));
        let is_pipeline_short = pending_count < MAX_PENDING_REQUEST_COUNT
            && pending_sizes.sum::<u64>() < self.window.get_pipeline_bytes();
        (pending_count < self.role.get_pipeline_depth() || is_pipeline_short)
            && !self.member.is_yielding.load(Relaxed)
            && !(self.member.sources.lock()).has_excess_connection(self.source_index)
    }

    async fn send_requests(&mut self) -> Result<(), TransferError> {
        while self.can_send_request() {
            let now = Instant::now();
            let overdue_time = (now
                .checked_sub(MIN_OVERDUE_DELAY + 2 * self.last_request_duration))
            .filter(|_| self.pending_requests.is_empty());
            let chunk_index = (self.member.schedule.lock()).begin_request(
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
        let chunk_id = self.member.chunk_ids[chunk_index as usize];
        let first_rank = self.member.sink.read().find_next_rank(chunk_id);
        let request = PartRequest {
            chunk_id,
            chunk_index,
            first_rank: first_rank.unwrap_or_default(),
            needs_offer: self.member.schedule.lock().needs_offer(self.source_index),
            prefers_compression: self.member.is_link_limited.load(Relaxed),
        };
        self.pending_requests.push_back((request, Instant::now()));
        Ok(self.connection.send(&ChunkRequest::Part(request)).await?)
    }

    async fn receive_header(&mut self) -> Result<Option<ChunkHeader>, TransferError> {
        let reply: ChunkReply = receive_reply(&mut self.connection).await?;
        let mut schedule = self.member.schedule.lock();
        schedule.add_announcement(self.source_index, self.role, &reply.announced_indexes);
        Ok(reply.chunk?)
    }

    async fn receive_part(&mut self, request: &PartRequest) -> Result<(), TransferError> {
        let (member, wait_time) = (self.member, Instant::now());
        let header = self.receive_header().await?.ok_or_else(|| {
            TransferError::Protocol(format!("the reply lacks {:?}", request.chunk_id))
        })?;
        let header_delay = wait_time.elapsed();
        let record_progress = || member.has_progress.store(true, Relaxed);
        record_progress();
        let (connection, window, buffer) =
            (&mut self.connection, &mut self.window, &mut self.buffer);
        let load_time;
        match header {
            ChunkHeader::LargeDocument(document) => {
                let (entry, upper_bound) =
                    receive_large_document(connection, window, document, record_progress).await?;
                member.wire_bytes.fetch_add(entry.len() as u64, Relaxed);
                load_time = Instant::now();
                let _guard = member.large_document_lock.lock();
                member.load_part(request, self.role, document.get_bounds(upper_bound), &entry)?;
                drop(entry);
            }
            ChunkHeader::Part {
                bounds,
                payload,
                uncompressed_bytes,
            } => {
                if self.role == SourceRole::Relay {
                    *buffer = member.relay_buffers.take_buffer();
                }
                let bytes =
                    receive_chunk_bytes(connection, window, payload, buffer, record_progress)
                        .await?;
                member.wire_bytes.fetch_add(payload.byte_count, Relaxed);
                load_time = Instant::now();
                match uncompressed_bytes {
                    Some(byte_count) => {
                        let mut packed = member.relay_buffers.take_buffer();
                        decompress_sections(bytes, byte_count, &mut packed)?;
                        load_packed_part(member, request, self.role, bounds, &packed)?;
                        member.relay_buffers.return_buffer(packed);
                    }
                    None => load_packed_part(member, request, self.role, bounds, bytes)?,
                }
                if matches!(request.chunk_id, ChunkId::KeyRange { .. }) {
                    keep_for_peers(member, request, self.role, header, bytes)?;
                }
                if self.role == SourceRole::Relay {
                    member.relay_buffers.return_buffer(std::mem::take(buffer));
                }
            }
        }
        *member.busy_duration.lock() += header_delay + load_time.elapsed();
        Ok(())
    }
}

/// The first member that receives a key range compresses it, once for the whole swarm.
fn keep_for_peers(
    member: &Member,
    request: &PartRequest,
    role: SourceRole,
    header: ChunkHeader,
    bytes: &[u8],
) -> Result<(), TransferError> {
    let receiver_count = member.admission.lock().count_receivers();
    match header {
        _ if receiver_count == 0 => {}
        ChunkHeader::Part {
            bounds,
            uncompressed_bytes: None,
            ..
        } if role == SourceRole::Donor && receiver_count > 1 => {
            let [mut frames, mut buffer] = [(); 2].map(|()| member.relay_buffers.take_buffer());
            bytes.clone_into(&mut frames);
            let column_ends = vecgraft_store::list_column_ends(bytes);
            let header = ChunkHeader::Part {
                bounds,
                uncompressed_bytes: compress_sections(&mut frames, &column_ends, &mut buffer)?,
                payload: Payload::describe_bytes(&frames),
            };
            member.recent_parts.insert_part(request, header, &frames);
            member.relay_buffers.return_buffer(frames);
            member.relay_buffers.return_buffer(buffer);
        }
        _ => member.recent_parts.insert_part(request, header, bytes),
    }
    Ok(())
}

fn load_packed_part(
    member: &Member,
    request: &PartRequest,
    role: SourceRole,
    bounds: PartBounds,
    bytes: &[u8],
) -> Result<(), TransferError> {
    let chunk_id = request.chunk_id;
    let byte_count = member.manifest.estimate_chunk_bytes(chunk_id) as usize;
    if is_packable(chunk_id) && (1..byte_count).contains(&bytes.len()) {
        let mut words = member.unpacking_buffers.take_buffer();
        let bytes = unpack_chunk(bytes, byte_count, &mut words).ok_or_else(|| {
            TransferError::Protocol(format!(
                "{chunk_id:?} does not unpack to {byte_count} bytes"
            ))
        })?;
        member.load_part(request, role, bounds, bytes)?;
        member.unpacking_buffers.return_buffer(words);
    } else if matches!(chunk_id, ChunkId::KeyRange { .. }) {
        let mut documents = member.relay_buffers.take_buffer();
        documents.clear();
        vecgraft_store::unpack_documents(bytes, &mut documents)
            .ok_or_else(|| TransferError::Protocol(format!("{chunk_id:?} does not unpack")))?;
        member.load_part(request, role, bounds, &documents)?;
        member.relay_buffers.return_buffer(documents);
    } else {
        member.load_part(request, role, bounds, bytes)?;
    }
    Ok(())
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        let mut schedule = self.member.schedule.lock();
        for (request, _) in &self.pending_requests {
            schedule.end_request(self.source_index, request.chunk_index, false);
        }
    }
}
