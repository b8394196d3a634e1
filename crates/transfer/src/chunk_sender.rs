//! The sending side of a chunk connection.
//!
//! Invariant: no lock and no reference to a store is held while bytes are sent, so a stalled
//! receiver costs one thread and one chunk buffer, and only until the send timeout.

use crate::buffer_pool::MAX_PART_BYTES;
use crate::chunk_source::ChunkSource;
use crate::compression::compress_sections;
use crate::error::Refusal;
use crate::large_document::send_large_document;
use crate::member::Member;
use crate::packing::{is_packable, pack_chunk};
use crate::planning::SwarmId;
use crate::planning::schedule::OFFER_COUNT;
use crate::protocol::{
    ChunkHeader, ChunkReply, ChunkRequest, PartRequest, Payload, ReadGrant, ReadReply,
    SEND_TIMEOUT, send_chunk_bytes,
};
use crate::{Transfer, TransferError};
use std::cell::RefCell;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_store::{ChunkId, ChunkPart, DocumentPacker, SnapshotError};
use vecgraft_threads::roles;
use vecgraft_transport::PeerConnection;

/// `TC_PRIO_BULK`, which `pfifo_fast`, `prio` and `fq` map to their lowest band.
const BULK_SOCKET_PRIORITY: u32 = 2;
/// A relay that is polled looks for new chunks at this interval, so that one reply announces several.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(5);
/// A poll is answered after this many intervals at the latest, because the receiver may then have
/// a failed or overdue request to repeat.
const MAX_POLL_INTERVAL_COUNT: usize = 6;
/// A second stage yields this node's link for this long after each chunk of a first stage.
const FIRST_STAGE_TIMEOUT: Duration = Duration::from_millis(100);
/// A connection that yields pauses for this multiple of the time that its last chunk took, so it keeps a share.
const PAUSE_FACTOR: u32 = 8;
/// A third of the receiver's timeout.
const MAX_PAUSE: Duration = Duration::from_secs(1);

thread_local! {
    static PACKER: RefCell<DocumentPacker> = RefCell::default();
    static COMPRESSION_BUFFER: RefCell<Vec<u8>> = RefCell::default();
}

#[derive(PartialEq)]
enum SendPriority {
    Normal,
    Low,
}

pub async fn serve_chunks(
    transfer: &Transfer,
    mut connection: PeerConnection,
    address: &str,
    swarm_id: SwarmId,
) -> Result<(), TransferError> {
    let source = ChunkSource::admit_receiver(transfer, &mut connection, address, swarm_id).await;
    if let Err(TransferError::Refused(refusal)) = source {
        return Ok(connection.send(&ReadReply::Refused(refusal)).await?);
    }
    let mut source = source?;
    roles::TRANSFER_DONOR.assign_to_current_thread();
    let statistics = connection.get_control().read_statistics()?;
    let path = transfer.send_paths.add_path(statistics.min_round_trip_time);
    let grant = ReadGrant {
        role: source.get_role(),
        base_round_trip: path.base_round_trip,
        announced_indexes: source.take_announcement(OFFER_COUNT),
    };
    (connection.send_unless_idle(&ReadReply::Accepted(grant), SEND_TIMEOUT)).await?;
    if let Err(error) = connection.get_socket().set_priority(BULK_SOCKET_PRIORITY) {
        tracing::debug!(%error, "cannot lower the priority of a transfer socket");
    }
    let (mut buffer, mut send_time) = (Vec::new(), Instant::now());
    loop {
        let request = match connection.receive_unless_idle(SEND_TIMEOUT).await? {
            ChunkRequest::Part(request) => request,
            ChunkRequest::Poll => {
                answer_poll(&mut connection, &mut source).await?;
                send_time = Instant::now();
                continue;
            }
        };
        path.record_round_trip(connection.get_control().read_statistics()?.round_trip_time);
        if record_request(transfer, &source) == SendPriority::Low {
            sleep((PAUSE_FACTOR * send_time.elapsed()).min(MAX_PAUSE)).await;
        }
        send_time = Instant::now();
        if let Some(member) = source.get_member() {
            buffer = member.relay_buffers.take_buffer();
        }
        send_part(&mut connection, &mut source, &request, &mut buffer).await?;
        if let Some(member) = source.get_member() {
            (member.relay_buffers).return_buffer(std::mem::take(&mut buffer));
        }
    }
}

/// A second stage yields to first stages, whose nodes do not serve yet. A relay that has sent far more
/// than it has received yields to its own fetch, with which it may be competing for a core.
fn record_request(transfer: &Transfer, source: &ChunkSource) -> SendPriority {
    let is_relay_overused = source
        .get_member()
        .is_some_and(Member::record_relayed_chunk);
    let (now, mut deadline) = (Instant::now(), transfer.first_stage_deadline.lock());
    let is_second_stage = source.manifest.is_vectors_only();
    if !is_second_stage {
        *deadline = now + FIRST_STAGE_TIMEOUT;
    }
    match is_relay_overused || (is_second_stage && now < *deadline) {
        true => SendPriority::Low,
        false => SendPriority::Normal,
    }
}

async fn answer_poll(
    connection: &mut PeerConnection,
    source: &mut ChunkSource<'_>,
) -> Result<(), TransferError> {
    let mut announced_indexes = Vec::new();
    for _ in 0..MAX_POLL_INTERVAL_COUNT {
        sleep(ANNOUNCEMENT_INTERVAL).await;
        announced_indexes = source.take_announcement(0);
        if !announced_indexes.is_empty() {
            break;
        }
    }
    let reply = ChunkReply {
        announced_indexes,
        chunk: source.check_availability().map(|()| None),
    };
    connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
    Ok(reply.chunk.map(drop)?)
}

async fn send_part(
    connection: &mut PeerConnection,
    source: &mut ChunkSource<'_>,
    request: &PartRequest,
    buffer: &mut Vec<u8>,
) -> Result<(), TransferError> {
    let recent_part = (source.get_member()).and_then(|own| own.recent_parts.find_part(request));
    let chunk = source
        .check_availability()
        .and_then(|()| match &recent_part {
            Some((header, _)) => Ok(*header),
            None => read_part(source, request, buffer),
        });
    let bytes = recent_part.as_ref().map_or(&buffer[..], |(_, own)| own);
    (source.receiver).record_chunk(request.chunk_index, bytes.len());
    let reply = ChunkReply {
        announced_indexes: source.take_announcement((request.needs_offer && chunk.is_ok()).into()),
        chunk: chunk.clone().map(Some),
    };
    connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
    let ChunkHeader::LargeDocument(document) = chunk? else {
        return send_chunk_bytes(connection, bytes).await;
    };
    let read_slice = |offset, buffer: &mut Vec<u8>| {
        let part = ChunkPart {
            first_rank: document.rank,
            max_bytes: MAX_PART_BYTES,
            slice_offset: Some(offset),
        };
        let bounds = source.read_chunk(request.chunk_id, part, buffer)?;
        source
            .receiver
            .record_chunk(request.chunk_index, buffer.len());
        Ok(bounds.upper_bound)
    };
    send_large_document(connection, document, buffer, read_slice).await
}

/// Fills `buffer` with the bytes to send, unless they are a large document.
fn read_part(
    source: &ChunkSource,
    request: &PartRequest,
    buffer: &mut Vec<u8>,
) -> Result<ChunkHeader, Refusal> {
    let part = ChunkPart {
        first_rank: request.first_rank,
        max_bytes: MAX_PART_BYTES,
        slice_offset: None,
    };
    let bounds = match source.read_chunk(request.chunk_id, part, buffer) {
        Ok(bounds) => bounds,
        Err(TransferError::Snapshot(SnapshotError::LargeDocument(document))) => {
            return Ok(ChunkHeader::LargeDocument(document));
        }
        Err(TransferError::Refused(refusal)) => return Err(refusal),
        Err(error) => return Err(Refusal::Unavailable(error.to_string())),
    };
    let section_ends = match request.chunk_id {
        ChunkId::KeyRange { .. } => Some(PACKER.with_borrow_mut(|own| own.pack_chunk(buffer))),
        chunk_id if is_packable(chunk_id) => {
            pack_chunk(buffer);
            None
        }
        chunk_id => (source.manifest.is_unindexed_data(chunk_id)).then(|| vec![buffer.len()]),
    };
    let uncompressed_bytes = match section_ends.filter(|_| request.prefers_compression) {
        Some(ends) => COMPRESSION_BUFFER
            .with_borrow_mut(|output| compress_sections(buffer, &ends, output))
            .map_err(|error| Refusal::Unavailable(error.to_string()))?,
        None => None,
    };
    let payload = Payload::describe_bytes(buffer);
    Ok(ChunkHeader::Part {
        bounds,
        payload,
        uncompressed_bytes,
    })
}
