//! The sending side of a connection, as origin, donor or relay.
//!
//! Invariant: no lock and no reference to a store is held while bytes are sent, so a stalled
//! receiver costs one thread and one chunk buffer, and only until the send timeout.

use crate::admission::{Admission, Receiver};
use crate::chunk_source::{ChunkSource, Offers};
use crate::protocol::{
    ChunkReply, ChunkRequest, Completion, Hello, JoinReply, JoinRequest, RECEIVE_TIMEOUT,
    ReadReply, Refusal, SEND_TIMEOUT, SwarmId, describe_content, limit_duration, send_chunk_bytes,
};
use crate::round::Round;
use crate::swarm::check_supply;
use crate::{Transfer, TransferError};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, PeerConnection};

/// `TC_PRIO_BULK`, which `pfifo_fast`, `prio` and `fq` map to their lowest band.
const BULK_SOCKET_PRIORITY: u32 = 2;

struct Sender<'a> {
    source: ChunkSource,
    admission: &'a Admission,
    receiver: Arc<Receiver>,
}

pub async fn serve_peer(transfer: &Transfer, peer: IncomingPeer) -> Result<(), TransferError> {
    let mut connection = transfer.transport.accept(peer).await?;
    match connection.receive_unless_idle(SEND_TIMEOUT).await? {
        Hello::Join { address, request } => {
            serve_member(transfer, connection, &address, &request).await
        }
        Hello::Manifest { swarm_id } => {
            mark_bulk_traffic(&connection);
            let reply = transfer.find_manifest(swarm_id).await;
            limit_duration(SEND_TIMEOUT, connection.send(&reply)).await
        }
        Hello::Scrub => Ok(connection.send(&transfer.scrub_store()).await?),
        Hello::Read {
            address,
            swarm_id,
            is_vectors_only,
        } => {
            let mut members = Vec::new();
            let read = Read {
                address: &address,
                swarm_id,
                is_vectors_only,
            };
            let sender = open_sender(transfer, &mut connection, read, &mut members).await?;
            let role = (sender.as_ref().map(|sender| Some(sender.source.get_role())))
                .map_err(Clone::clone);
            let base_round_trip = transfer.base_round_trip.add_connection(&connection)?;
            let base_round_trip_time = *base_round_trip.lock();
            connection
                .send(&ReadReply {
                    role,
                    members,
                    base_round_trip_time,
                })
                .await?;
            serve_chunks(
                transfer,
                connection,
                sender.map_err(TransferError::Refused)?,
            )
            .await
        }
    }
}

async fn serve_member(
    transfer: &Transfer,
    mut connection: PeerConnection,
    address: &str,
    request: &JoinRequest,
) -> Result<(), TransferError> {
    let selected = (transfer.host.get_donor_store().ok_or(Refusal::NotServing))
        .and_then(|store| (transfer.swarms).select_swarm(request, &store, &transfer.log));
    let swarm = match selected {
        Ok(swarm) => swarm,
        Err(refusal) => return Ok(connection.send(&JoinReply::Err(refusal)).await?),
    };
    tracing::info!(
        member = address,
        position = %swarm.manifest.get_cursor().position,
        total_bytes = swarm.manifest.get_total_bytes(),
        "sending {}", describe_content(&swarm.manifest)
    );
    let (grant, permit) = swarm.grant_membership(address);
    limit_duration(SEND_TIMEOUT, connection.send(&JoinReply::Ok(grant))).await?;
    if permit.is_some() && connection.receive::<Completion>().await.is_ok() {
        swarm.record_completion();
    }
    Ok(())
}

/// The fields of [`Hello::Read`].
struct Read<'a> {
    address: &'a str,
    swarm_id: SwarmId,
    is_vectors_only: bool,
}

/// Sets `members` to a sample of the swarm, also if it refuses.
async fn open_sender<'a>(
    transfer: &'a Transfer,
    connection: &mut PeerConnection,
    read: Read<'_>,
    members: &mut Vec<NodeAddress>,
) -> Result<Result<Sender<'a>, Refusal>, TransferError> {
    if let Some(round) = (transfer.get_round()).filter(|round| round.swarm_id == read.swarm_id) {
        return Ok(open_relay(transfer, round, read.address, members));
    }
    let Some(store) = transfer.host.get_donor_store() else {
        return Ok(Err(Refusal::NotServing));
    };
    let swarm = (transfer.swarms.find_swarm(read.swarm_id)).filter(|s| s.is_for_store(&store));
    let weak_store = Arc::downgrade(&store);
    drop(store);
    *members = (swarm.as_ref()).map_or(Vec::new(), |swarm| swarm.add_member(read.address));
    let admission = match read.is_vectors_only {
        true => &transfer.second_stage_admission,
        false => &transfer.first_stage_admission,
    };
    let receiver = match admission.admit_connection(read.address, Instant::now()) {
        Ok(receiver) => receiver,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let manifest = match &swarm {
        Some(swarm) => swarm.manifest.clone(),
        None => {
            let manifest_request = ReadReply {
                role: Ok(None),
                members: Vec::new(),
                base_round_trip_time: Duration::ZERO,
            };
            connection.send(&manifest_request).await?;
            connection.receive_unless_idle(RECEIVE_TIMEOUT).await?
        }
    };
    let store = weak_store.upgrade().ok_or(Refusal::NotServing);
    if let Err(refusal) = store.and_then(|store| check_supply(&store, &manifest)) {
        return Ok(Err(refusal));
    }
    let priority_permit = transfer.priority_permits.clone().try_acquire_owned().ok();
    if priority_permit.is_none() {
        roles::TRANSFER_DONOR.assign_to_current_thread();
    }
    let source = ChunkSource::Store {
        _lease: match manifest.is_vectors_only() {
            true => None,
            false => (transfer.log).acquire_lease(manifest.get_cursor().log_index.max(1)),
        },
        offers: swarm.map(Offers::new),
        _priority_permit: priority_permit,
        store: weak_store,
        manifest: Box::new(manifest),
    };
    Ok(Ok(Sender {
        source,
        admission,
        receiver,
    }))
}

fn open_relay<'a>(
    transfer: &'a Transfer,
    round: Arc<Round>,
    address: &str,
    members: &mut Vec<NodeAddress>,
) -> Result<Sender<'a>, Refusal> {
    *members = round.sources.lock().sample_members();
    let admission = &transfer.relay_admission;
    let receiver = admission.admit_connection(address, Instant::now())?;
    round.sources.lock().add_peer(address, Instant::now());
    round.changed.notify_one();
    let source = ChunkSource::Relay {
        round,
        announced_count: 0,
    };
    Ok(Sender {
        source,
        admission,
        receiver,
    })
}

async fn serve_chunks(
    transfer: &Transfer,
    mut connection: PeerConnection,
    Sender {
        mut source,
        admission,
        receiver,
    }: Sender<'_>,
) -> Result<(), TransferError> {
    mark_bulk_traffic(&connection);
    let (mut buffer, mut chunk) = (Vec::new(), Ok(None));
    loop {
        let reply = ChunkReply {
            chunk_indexes: source.take_chunk_indexes(&chunk),
            chunk,
        };
        limit_duration(SEND_TIMEOUT, connection.send(&reply)).await?;
        match reply.chunk {
            Ok(None) => {}
            Ok(Some(_)) => {
                send_chunk_bytes(&mut connection, &buffer).await?;
                receiver.record_chunk(buffer.len());
                if let ChunkSource::Relay { round, .. } = &source {
                    (round.relay_buffers).return_buffer(std::mem::take(&mut buffer));
                }
            }
            Err(refusal) => {
                drop((source, receiver, buffer));
                // Closing with an unread request would reset the connection, and discard the last chunk.
                while (connection
                    .receive_unless_idle::<ChunkRequest>(RECEIVE_TIMEOUT)
                    .await)
                    .is_ok()
                {}
                return Err(TransferError::Refused(refusal));
            }
        }
        let request: ChunkRequest = connection.receive_unless_idle(SEND_TIMEOUT).await?;
        chunk = match request.chunk_id {
            _ if receiver.is_replaced() => Err(admission.create_refusal(Instant::now())),
            Some(chunk_id) => source
                .encode_chunk(transfer, chunk_id, &mut buffer)
                .map(Some),
            None => source.wait_for_chunks().await.map(|()| None),
        };
    }
}

/// Puts the connection's packets behind all others in this host's send queue.
fn mark_bulk_traffic(connection: &PeerConnection) {
    if let Err(error) = connection.get_socket().set_priority(BULK_SOCKET_PRIORITY) {
        tracing::debug!(%error, "cannot lower the priority of a transfer socket");
    }
}
