//! Answers a transfer connection: a join, a request for graph headers or chunks, or a memory check.

use crate::chunk_sender::serve_chunks;
use crate::error::Refusal;
use crate::planning::SwarmId;
use crate::protocol::{
    HeaderReply, Hello, JoinReply, JoinRequest, Payload, SEND_TIMEOUT, describe_content,
    run_with_heartbeats, send_chunk_bytes,
};
use crate::{Transfer, TransferError};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;
use vecgraft_model::NodeAddress;
use vecgraft_transport::{IncomingPeer, PeerConnection};

/// For the encoded graph headers on all connections. One above this size takes all of it.
pub const COPY_BUDGET_BYTES: usize = 64 << 20;
/// A node whose `apply` is stuck for this long sends a joiner on to another one.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A member that lacks the graph headers for this long sends a joiner on to an earlier one.
const HEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// The log stays pinned this long after a member has left, while it starts following the stream.
const LEASE_GRACE_PERIOD: Duration = Duration::from_secs(10);

pub async fn serve_peer(transfer: &Arc<Transfer>, peer: IncomingPeer) -> Result<(), TransferError> {
    let mut connection = transfer.transport.accept(peer).await?;
    match connection.receive_unless_idle(SEND_TIMEOUT).await? {
        Hello::Join { address, request } => {
            serve_member(transfer, connection, address, request).await
        }
        Hello::Read { address, swarm_id } => {
            serve_chunks(transfer, connection, &address, swarm_id).await
        }
        Hello::Scrub => Ok(connection.send(&transfer.scrub_store()).await?),
        Hello::GraphHeaders { swarm_id } => {
            send_graph_headers(transfer, connection, swarm_id).await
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
        let store = origin.host.get_complete_store().ok_or(Refusal::NotServing);
        let join = |store| (origin.swarms).join_swarm(&member, request, &store, &origin.log);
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
    let grant = &membership.grant;
    tracing::info!(
        member = address,
        position = %grant.manifest.get_cursor().position,
        total_bytes = grant.manifest.get_total_bytes(),
        member_count = membership.member_count,
        "sending {}", describe_content(&grant.manifest)
    );
    let reply = Some(Ok::<_, Refusal>(grant));
    connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
    if !grant.introduction.is_tracked {
        return Ok(());
    }
    // A member that is paused sends no heartbeat, and then no longer pins the log.
    while (connection.receive_unless_idle::<()>(SEND_TIMEOUT).await).is_ok() {}
    let lease = membership.swarm.lease.clone();
    drop((membership, connection));
    if lease.is_some() {
        tokio::time::sleep(LEASE_GRACE_PERIOD).await;
    }
    Ok(())
}

async fn send_graph_headers(
    transfer: &Transfer,
    mut connection: PeerConnection,
    swarm_id: SwarmId,
) -> Result<(), TransferError> {
    let swarm = transfer.swarms.find_swarm(swarm_id);
    let headers = match &swarm {
        Some(swarm) => Some(swarm.graph_headers.clone()),
        None => {
            let join_end = timeout(HEADER_TIMEOUT, transfer.join_lock.read());
            drop(run_with_heartbeats(&mut connection, join_end).await?);
            (transfer.find_member(swarm_id))
                .and_then(|member| member.sink.read().copy_graph_headers())
        }
    };
    let Some(headers) = headers else {
        let reply = Some(HeaderReply::Err(Refusal::NotServing));
        return Ok(connection.send(&reply).await?);
    };
    for header in headers {
        let share = header.estimate_encoding_bytes().min(COPY_BUDGET_BYTES);
        let reservation = transfer.copy_budget.acquire_many(share as u32);
        let _permit = run_with_heartbeats(&mut connection, reservation).await?;
        let bytes = Bytes::from(header);
        let reply = Some(HeaderReply::Ok(Payload::describe_bytes(&bytes)));
        connection.send_unless_idle(&reply, SEND_TIMEOUT).await?;
        send_chunk_bytes(&mut connection, &bytes).await?;
        swarm.iter().for_each(|swarm| swarm.record_activity());
    }
    Ok(())
}
