//! The sending side of a connection, as origin, donor or relay.
//!
//! Invariant: no lock and no reference to a store is held while bytes are sent, so a stalled
//! receiver costs one thread and one chunk buffer, and only until the send timeout.

use crate::buffer_pool::MAX_PART_BYTES;
use crate::delay_probe::answer_probes;
use crate::large_document::send_large_document;
use crate::packing::{is_packable, pack_chunk};
use crate::protocol::{
    ChunkHeader, ChunkReply, ChunkRequest, Hello, JoinReply, JoinRequest, Payload, ReadReply,
    Refusal, SEND_TIMEOUT, SourceRole, SwarmId, describe_content, run_with_heartbeats,
    send_chunk_bytes,
};
use crate::round::Round;
use crate::swarm::{Membership, Swarm};
use crate::{Transfer, TransferError};
use bytes::Bytes;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, SemaphorePermit, oneshot};
use tokio::time::timeout;
use vecgraft_log::Lease;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_store::{ChunkId, ChunkPart, ExportSnapshot, Manifest, SnapshotError, Store};
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, PeerConnection};

/// With 2 MiB chunks, this bounds a donor's buffers at 128 MiB.
pub const MAX_DONOR_CONNECTION_COUNT: usize = 64;
/// Connections that second stages leave to first stages, whose nodes do not serve yet.
const FIRST_STAGE_CONNECTION_COUNT: usize = 16;
/// For the encoded graph headers on all connections. One above this size takes all of it.
pub const COPY_BUDGET_BYTES: usize = 64 << 20;
/// A node whose `apply` is stuck for this long sends a joiner on to another one.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(10);
/// `TC_PRIO_BULK`, which `pfifo_fast`, `prio` and `fq` map to their lowest band.
const BULK_SOCKET_PRIORITY: u32 = 2;
/// The log stays pinned this long after a member has left, while it starts following the stream.
const LEASE_GRACE_PERIOD: Duration = Duration::from_secs(10);

enum ChunkSource {
    Store {
        store: Weak<Store>,
        manifest: Arc<Manifest>,
        /// Present on the origin.
        swarm: Option<Arc<Swarm>>,
        _lease: Option<Lease>,
        _permit: OwnedSemaphorePermit,
    },
    Relay {
        round: Arc<Round>,
        announced_count: usize,
    },
}

pub async fn serve_peer(transfer: &Arc<Transfer>, peer: IncomingPeer) -> Result<(), TransferError> {
    let mut connection = transfer.transport.accept(peer).await?;
    match connection.receive_unless_idle(SEND_TIMEOUT).await? {
        Hello::Join { address, request } => {
            serve_member(transfer, connection, address, request).await
        }
        Hello::Scrub => Ok(connection.send(&transfer.scrub_store()).await?),
        Hello::Probe => answer_probes(connection, &transfer.pacer.donor_share_sum).await,
        Hello::Read { address, swarm_id } => {
            let source = match open_source(transfer, &mut connection, &address, swarm_id).await {
                Err(TransferError::Refused(refusal)) => {
                    connection
                        .send(&ReadReply::Refused(refusal.clone()))
                        .await?;
                    return Err(TransferError::Refused(refusal));
                }
                source => source?,
            };
            connection
                .send(&ReadReply::Accepted(source.get_role()))
                .await?;
            serve_chunks(transfer, connection, &address, source).await
        }
    }
}

async fn serve_member(
    transfer: &Arc<Transfer>,
    mut connection: PeerConnection,
    address: NodeAddress,
    request: JoinRequest,
) -> Result<(), TransferError> {
    // A manifest waits for an `apply` in progress.
    let (sender, receiver) = oneshot::channel();
    let (origin, member) = (transfer.clone(), address.clone());
    transfer.document_export_pool.spawn(move || {
        let store = origin.host.get_donor_store().ok_or(Refusal::NotServing);
        let join = |store| (origin.swarms).join_swarm(&member, &request, &store, &origin.log);
        drop(sender.send(store.and_then(join)));
    });
    let joined = run_with_heartbeats(&mut connection, timeout(MANIFEST_TIMEOUT, receiver)).await?;
    let joined = joined.ok().and_then(Result::ok).unwrap_or_else(|| {
        let seconds = MANIFEST_TIMEOUT.as_secs();
        Err(Refusal::Unavailable(format!(
            "its store was busy for {seconds} s"
        )))
    });
    let membership = match joined {
        Ok(membership) => membership,
        Err(refusal) => return Ok(connection.send(&Some(JoinReply::Err(refusal))).await?),
    };
    let (swarm, grant) = (membership.swarm.clone(), &membership.grant);
    tracing::info!(
        member = address,
        position = %grant.manifest.get_cursor().position,
        total_bytes = grant.manifest.get_total_bytes(),
        member_count = grant.members.len() + 1,
        "sending {}", describe_content(&grant.manifest)
    );
    let result = send_grant(transfer, &mut connection, &membership).await;
    if result.is_ok() {
        // A member that is paused sends no heartbeat, and then no longer pins the log.
        while (connection.receive_unless_idle::<()>(SEND_TIMEOUT).await).is_ok() {}
    }
    drop((membership, connection));
    if !swarm.manifest.is_vectors_only() {
        tokio::time::sleep(LEASE_GRACE_PERIOD).await;
    }
    result
}

async fn send_grant(
    transfer: &Transfer,
    connection: &mut PeerConnection,
    membership: &Membership,
) -> Result<(), TransferError> {
    let reply = Some(Ok::<_, Refusal>(&membership.grant));
    connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
    for header in &membership.graph_headers {
        let reservation = reserve_memory(transfer, header.estimate_encoding_bytes());
        let _permit = run_with_heartbeats(connection, reservation).await?;
        let bytes = Bytes::from(header.clone());
        let payload = Some(Payload::describe_bytes(&bytes));
        connection.send_unless_idle(&payload, SEND_TIMEOUT).await?;
        send_chunk_bytes(connection, &bytes, usize::MAX).await?;
        membership.swarm.record_activity();
    }
    Ok(())
}

/// Waits for a share of `COPY_BUDGET_BYTES`.
async fn reserve_memory(transfer: &Transfer, byte_count: usize) -> SemaphorePermit<'_> {
    let share = byte_count.min(COPY_BUDGET_BYTES) as u32;
    let permit = transfer.copy_budget.acquire_many(share).await;
    permit.expect("the budget is never closed")
}

async fn open_source(
    transfer: &Transfer,
    connection: &mut PeerConnection,
    address: &str,
    swarm_id: SwarmId,
) -> Result<ChunkSource, TransferError> {
    if let Some(round) = transfer
        .get_round()
        .filter(|round| round.swarm_id == swarm_id)
    {
        round.add_member(address);
        return Ok(ChunkSource::Relay {
            round,
            announced_count: 0,
        });
    }
    let get_store = || (transfer.host.get_donor_store()).ok_or(Refusal::NotServing);
    let swarm = transfer.swarms.find_swarm(swarm_id, &get_store()?);
    let permit = transfer.connection_permits.clone().try_acquire_owned();
    let permit = permit.map_err(|_| Refusal::Busy {
        max_connection_count: MAX_DONOR_CONNECTION_COUNT,
    })?;
    let known_manifest = (swarm.as_ref().map(|swarm| Arc::new(swarm.manifest.clone())))
        .or_else(|| transfer.swarms.find_foreign_manifest(swarm_id));
    let manifest = match known_manifest {
        Some(manifest) => manifest,
        None => {
            connection.send(&ReadReply::NeedsManifest).await?;
            let manifest = connection.receive_unless_idle(SEND_TIMEOUT).await?;
            transfer.swarms.add_foreign_manifest(swarm_id, manifest)
        }
    };
    if manifest.is_vectors_only()
        && transfer.connection_permits.available_permits() < FIRST_STAGE_CONNECTION_COUNT
    {
        let max_connection_count = MAX_DONOR_CONNECTION_COUNT - FIRST_STAGE_CONNECTION_COUNT;
        return Err(Refusal::Busy {
            max_connection_count,
        }
        .into());
    }
    let store = get_store()?;
    store.check_manifest(&manifest).map_err(Refusal::from)?;
    roles::TRANSFER_DONOR.assign_to_current_thread();
    Ok(ChunkSource::Store {
        _permit: permit,
        _lease: match manifest.is_vectors_only() {
            true => None,
            false => (transfer.log).acquire_lease(manifest.get_cursor().log_index.max(1)),
        },
        swarm: swarm.filter(|swarm| swarm.is_for_store(&store)),
        store: Arc::downgrade(&store),
        manifest,
    })
}

async fn serve_chunks(
    transfer: &Transfer,
    mut connection: PeerConnection,
    address: &str,
    mut source: ChunkSource,
) -> Result<(), TransferError> {
    mark_bulk_traffic(&connection);
    let control = Arc::new(connection.open_control()?);
    let is_paced_donor = source.get_role() != SourceRole::Relay && !connection.is_loopback();
    if is_paced_donor {
        transfer.pacer.add_donor_socket(&control, address);
    }
    let mut buffer = Vec::new();
    loop {
        let request: ChunkRequest = connection.receive_unless_idle(SEND_TIMEOUT).await?;
        if let (ChunkSource::Relay { round, .. }, Some(_)) = (&source, request.chunk_id) {
            transfer.pacer.pace_relay(&control);
            buffer = round.relay_buffers.take_buffer();
        }
        let chunk = read_requested_part(transfer, &source, &request, &mut buffer);
        let reply = ChunkReply {
            acquired_indexes: source.take_acquired_indexes(),
            chunk,
        };
        connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
        let (Some(header), Some(chunk_id)) = (reply.chunk?, request.chunk_id) else {
            continue;
        };
        let get_max_burst_bytes = || match is_paced_donor {
            true => transfer.pacer.get_max_burst_bytes(),
            false => usize::MAX,
        };
        if let ChunkHeader::LargeDocument(payload) = header {
            let read_slice = |offset, buffer: &mut Vec<u8>| {
                source.read_chunk(
                    transfer,
                    chunk_id,
                    select_part(&request, Some(offset)),
                    buffer,
                )
            };
            send_large_document(
                &mut connection,
                payload,
                &mut buffer,
                get_max_burst_bytes,
                read_slice,
            )
            .await?;
        } else {
            send_chunk_bytes(&mut connection, &buffer, get_max_burst_bytes()).await?;
        }
        if let ChunkSource::Relay { round, .. } = &source {
            (round.relay_buffers).return_buffer(std::mem::take(&mut buffer));
        }
    }
}

fn select_part(request: &ChunkRequest, slice_offset: Option<usize>) -> ChunkPart {
    ChunkPart {
        first_offset: request.first_offset,
        max_bytes: MAX_PART_BYTES,
        slice_offset,
    }
}

/// Fills `buffer` with the bytes to send, unless they are a large document.
fn read_requested_part(
    transfer: &Transfer,
    source: &ChunkSource,
    request: &ChunkRequest,
    buffer: &mut Vec<u8>,
) -> Result<Option<ChunkHeader>, Refusal> {
    source.check_availability()?;
    let Some(chunk_id) = request.chunk_id else {
        return Ok(None);
    };
    let upper_bound =
        match source.read_chunk(transfer, chunk_id, select_part(request, None), buffer) {
            Ok(upper_bound) => upper_bound,
            Err(TransferError::Snapshot(SnapshotError::LargeDocument {
                byte_count,
                checksum,
            })) => {
                let byte_count = byte_count as u64;
                return Ok(Some(ChunkHeader::LargeDocument(Payload {
                    byte_count,
                    checksum,
                })));
            }
            Err(TransferError::Refused(refusal)) => return Err(refusal),
            Err(error) => return Err(Refusal::Unavailable(error.to_string())),
        };
    if is_packable(chunk_id) {
        pack_chunk(buffer);
    } else if matches!(chunk_id, ChunkId::Documents { .. }) {
        let mut packed = Vec::with_capacity(buffer.len());
        vecgraft_store::pack_documents(buffer, &mut packed);
        *buffer = packed;
    }
    let payload = Payload::describe_bytes(buffer);
    Ok(Some(ChunkHeader::Part {
        upper_bound,
        payload,
    }))
}

/// Puts the connection's packets behind all others in this host's send queue.
fn mark_bulk_traffic(connection: &PeerConnection) {
    if let Err(error) = connection.get_socket().set_priority(BULK_SOCKET_PRIORITY) {
        tracing::debug!(%error, "cannot lower the priority of a transfer socket");
    }
}

impl ChunkSource {
    fn get_role(&self) -> SourceRole {
        match self {
            Self::Store { swarm: Some(_), .. } => SourceRole::Origin,
            Self::Store { .. } => SourceRole::Donor,
            Self::Relay { .. } => SourceRole::Relay,
        }
    }

    fn check_availability(&self) -> Result<(), Refusal> {
        match self {
            Self::Relay { round, .. } if round.has_ended() => Err(Refusal::NotServing),
            _ => Ok(()),
        }
    }

    fn read_chunk(
        &self,
        transfer: &Transfer,
        chunk_id: ChunkId,
        part: ChunkPart,
        buffer: &mut Vec<u8>,
    ) -> Result<LogIndex, TransferError> {
        let (store, manifest, swarm) = match self {
            Self::Relay { round, .. } => return round.read_chunk(chunk_id, part, buffer),
            Self::Store {
                store,
                manifest,
                swarm,
                ..
            } => (store, manifest, swarm),
        };
        // The host withdraws a store that has turned out to be damaged.
        let store = (transfer.host.get_donor_store())
            .filter(|current_store| std::ptr::eq(Arc::as_ptr(current_store), store.as_ptr()))
            .ok_or(Refusal::NotServing)?;
        match swarm {
            Some(swarm) => swarm.record_activity(),
            None if chunk_id.is_origin_specific() => {
                let reason = format!("only the origin can send {chunk_id:?}");
                return Err(Refusal::Unavailable(reason).into());
            }
            None => {}
        }
        let mut read_chunk = || store.read_chunk_part(manifest, chunk_id, part, buffer);
        // Documents are copied under a lock that the applier needs. A low-priority thread that is
        // preempted while it holds that lock would stall every write.
        Ok(match chunk_id {
            ChunkId::Documents { .. } => transfer.document_export_pool.install(read_chunk),
            _ => read_chunk(),
        }?)
    }

    fn take_acquired_indexes(&mut self) -> Vec<u32> {
        let Self::Relay {
            round,
            announced_count,
        } = self
        else {
            return Vec::new();
        };
        let indexes = round.schedule.lock().get_loaded_indexes()[*announced_count..].to_vec();
        *announced_count += indexes.len();
        indexes
    }
}
