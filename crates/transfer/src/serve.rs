//! The sending side of a connection, as origin, donor or relay.
//!
//! Invariant: no lock and no reference to a store is held while bytes are sent, so a stalled
//! receiver costs one thread and one chunk buffer, and only until the send timeout.

use crate::delay_probe::answer_probes;
use crate::packing::{is_packable, pack_chunk};
use crate::protocol::{
    ChunkHeader, ChunkReply, ChunkRequest, Hello, JoinReply, JoinRequest, ReadReply, Refusal,
    SEND_TIMEOUT, SourceRole, SwarmId, describe_content, limit_duration, send_chunk_bytes,
};
use crate::round::Round;
use crate::swarm::Swarm;
use crate::{Transfer, TransferError};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use vecgraft_log::Lease;
use vecgraft_model::LogIndex;
use vecgraft_store::{ChunkId, ExportSnapshot, Manifest, Store};
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, PeerConnection};

/// With 2 MiB chunks, this bounds a donor's buffers at 128 MiB.
pub const MAX_DONOR_CONNECTION_COUNT: usize = 64;
/// `TC_PRIO_BULK`, which `pfifo_fast`, `prio` and `fq` map to their lowest band.
const BULK_SOCKET_PRIORITY: u32 = 2;
/// The log stays pinned this long after a member has left, while it starts following the stream.
const LEASE_GRACE_PERIOD: Duration = Duration::from_secs(10);

enum ChunkSource {
    Store {
        store: Weak<Store>,
        manifest: Box<Manifest>,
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

pub async fn serve_peer(transfer: &Transfer, peer: IncomingPeer) -> Result<(), TransferError> {
    let mut connection = transfer.transport.accept(peer).await?;
    match connection.receive_unless_idle(SEND_TIMEOUT).await? {
        Hello::Join { address, request } => {
            serve_member(transfer, connection, &address, &request).await
        }
        Hello::Scrub => Ok(connection.send(&transfer.scrub_store()).await?),
        Hello::Probe => answer_probes(connection, &transfer.pacer.donor_share_sum).await,
        Hello::Read {
            address,
            swarm_id,
            manifest,
        } => {
            let source = open_source(transfer, &address, swarm_id, manifest);
            let reply: ReadReply = source
                .as_ref()
                .map(ChunkSource::get_role)
                .map_err(Clone::clone);
            connection.send(&reply).await?;
            serve_chunks(
                transfer,
                connection,
                &address,
                source.map_err(TransferError::Refused)?,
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
    let joined = (transfer.host.get_donor_store().ok_or(Refusal::NotServing)).and_then(|store| {
        transfer
            .swarms
            .join_swarm(address, request, &store, &transfer.log)
    });
    let (swarm, grant) = match joined {
        Ok(joined) => joined,
        Err(refusal) => return Ok(connection.send(&JoinReply::Err(refusal)).await?),
    };
    tracing::info!(
        member = address,
        position = %grant.manifest.get_cursor().position,
        total_bytes = grant.manifest.get_total_bytes(),
        member_count = grant.members.len() + 1,
        "sending {}", describe_content(&grant.manifest)
    );
    let pins_log = !grant.manifest.is_vectors_only();
    let result = limit_duration(SEND_TIMEOUT, connection.send(&JoinReply::Ok(grant))).await;
    if result.is_ok() {
        // The member sends nothing more, so this returns when the connection ends.
        let _ = connection.receive::<()>().await;
    }
    swarm.remove_member(address);
    if pins_log {
        tokio::time::sleep(LEASE_GRACE_PERIOD).await;
    }
    result
}

fn open_source(
    transfer: &Transfer,
    address: &str,
    swarm_id: SwarmId,
    manifest: Manifest,
) -> Result<ChunkSource, Refusal> {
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
    let store = transfer.host.get_donor_store().ok_or(Refusal::NotServing)?;
    store.check_manifest(&manifest)?;
    let permit = transfer.connection_permits.clone().try_acquire_owned();
    let busy = Refusal::Busy {
        max_connection_count: MAX_DONOR_CONNECTION_COUNT,
    };
    roles::TRANSFER_DONOR.assign_to_current_thread();
    Ok(ChunkSource::Store {
        _permit: permit.map_err(|_| busy)?,
        _lease: match manifest.is_vectors_only() {
            true => None,
            false => (transfer.log).acquire_lease(manifest.get_cursor().log_index.max(1)),
        },
        swarm: transfer.swarms.find_swarm(swarm_id, &store),
        store: Arc::downgrade(&store),
        manifest: Box::new(manifest),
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
        let chunk = source.check_availability().and_then(|()| {
            let Some(chunk_id) = request.chunk_id else {
                return Ok(None);
            };
            let upper_bound = source.read_chunk(transfer, chunk_id, &mut buffer)?;
            if is_packable(chunk_id) {
                pack_chunk(&mut buffer);
            } else if matches!(chunk_id, ChunkId::Documents { .. }) {
                let mut packed = Vec::with_capacity(buffer.capacity());
                vecgraft_store::pack_documents(&buffer, &mut packed);
                buffer = packed;
            }
            Ok(Some(ChunkHeader::describe_chunk(upper_bound, &buffer)))
        });
        let reply = ChunkReply {
            acquired_indexes: source.take_acquired_indexes(),
            chunk,
        };
        limit_duration(SEND_TIMEOUT, connection.send(&reply)).await?;
        if reply.chunk.map_err(TransferError::Refused)?.is_some() {
            let max_burst_bytes = match is_paced_donor {
                true => transfer.pacer.get_max_burst_bytes(),
                false => usize::MAX,
            };
            send_chunk_bytes(&mut connection, &buffer, max_burst_bytes).await?;
            if let ChunkSource::Relay { round, .. } = &source {
                (round.relay_buffers).return_buffer(std::mem::take(&mut buffer));
            }
        }
    }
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
        buffer: &mut Vec<u8>,
    ) -> Result<LogIndex, Refusal> {
        let (store, manifest, swarm) = match self {
            Self::Relay { round, .. } => return round.read_chunk(chunk_id, buffer),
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
                return Err(Refusal::Unavailable(reason));
            }
            None => {}
        }
        let mut read_chunk = || store.read_chunk(manifest, chunk_id, buffer);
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
