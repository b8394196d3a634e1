//! Sends committed log entries to one downstream node.
//!
//! The backlog is the log itself: a slow receiver costs one batch of memory and a log lease.

use super::messages::{HEARTBEAT_INTERVAL, StreamReply, StreamRequest, hash_entry};
use crate::NodeError;
use crate::context::Context;
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use vecgraft_log::{Lease, Log, LogError};
use vecgraft_transport::PeerConnection;

const MAX_BATCH_BYTES: usize = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A receiver that accepts no byte for this long, a paused one, loses its connection and its lease.
const SEND_TIMEOUT: Duration = Duration::from_secs(15);
/// After a disk read this long the sender falls silent, so that the receiver tries another node.
/// It allows the largest record at 10 MB/s.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn send_stream(
    context: &Context,
    mut connection: PeerConnection,
) -> Result<(), NodeError> {
    let request: StreamRequest = connection.receive_unless_idle(REQUEST_TIMEOUT).await?;
    (connection.get_socket()).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    let log = &context.log;
    // The lease is taken first, because a log reset breaks it: a log that passes the history check
    // below is therefore the log that is read.
    let lease = log.acquire_lease(request.first_index);
    if !context
        .local
        .get_lifecycle()
        .is_on_history(request.leadership_nonce)
        || request.first_index > log.get_bounds().commit_index
    {
        return send_reply(&mut connection, StreamReply::NotReady).await;
    }
    let Some(lease) = lease else {
        return send_reply(&mut connection, StreamReply::Purged).await;
    };
    let entries = send_entries(context, connection, &request, lease);
    let Some(slot) = &request.slot else {
        return entries.await;
    };
    let permit = context.topology.downstream.acquire_slot(slot).await;
    permit.run_unless_evicted(entries).await.unwrap_or(Ok(()))
}

async fn send_entries(
    context: &Context,
    mut connection: PeerConnection,
    request: &StreamRequest,
    lease: Lease,
) -> Result<(), NodeError> {
    let log = &context.log;
    let mut bounds = log.watch_bounds();
    let mut next_index = request.first_index;
    if request.has_first_entry {
        let hash = read_log(context, &mut connection, move |log| {
            Ok(log
                .read(next_index, next_index, usize::MAX)?
                .first()
                .map(hash_entry))
        });
        let hash = hash.await;
        let reply = match lease.is_broken() {
            true => StreamReply::Purged,
            false => hash?.map_or(StreamReply::NotReady, StreamReply::FirstEntryHash),
        };
        send_reply(&mut connection, reply).await?;
        next_index += 1;
    } else {
        // The receiver gives up an opening stream for any new assignment, and the entry can be large.
        send_reply(&mut connection, StreamReply::Entries(Vec::new())).await?;
    }
    let mut node_lists = context.topology.streamed_list.subscribe();
    node_lists.mark_changed();
    loop {
        let new_entries = bounds.wait_for(|bounds| bounds.commit_index >= next_index);
        let (has_entries, has_list) = tokio::select! {
            result = timeout(HEARTBEAT_INTERVAL, new_entries) => (result.is_ok(), false),
            _ = node_lists.changed() => (false, true),
        };
        if let Some(list) = has_list.then(|| node_lists.borrow().clone()).flatten() {
            send_reply(&mut connection, StreamReply::Nodes(list)).await?;
            continue;
        }
        let commit_index = log.get_bounds().commit_index;
        let entries = match has_entries {
            false => Ok(Vec::new()),
            true => match log.read_cached(next_index, commit_index, MAX_BATCH_BYTES) {
                Some(entries) => Ok(entries),
                None => {
                    let read = move |log: &Log| log.read(next_index, commit_index, MAX_BATCH_BYTES);
                    read_log(context, &mut connection, read).await
                }
            },
        };
        if lease.is_broken() {
            return send_reply(&mut connection, StreamReply::Purged).await;
        }
        if context.get_consensus().is_force_pending() {
            return send_reply(&mut connection, StreamReply::NotReady).await;
        }
        let entries = entries?;
        next_index += entries.len() as u64;
        send_reply(&mut connection, StreamReply::Entries(entries)).await?;
        lease.advance(next_index - 1);
    }
}

/// Reads from disk, and meanwhile keeps the receiver from taking the delay for a failure.
async fn read_log<Output: Send + 'static>(
    context: &Context,
    connection: &mut PeerConnection,
    read: impl FnOnce(&Log) -> Result<Output, LogError> + Send + 'static,
) -> Result<Output, NodeError> {
    let (log, start_time) = (context.log.clone(), Instant::now());
    let mut read = spawn_blocking(move || read(&log));
    loop {
        match timeout(HEARTBEAT_INTERVAL, &mut read).await {
            Ok(output) => return Ok(output.map_err(std::io::Error::from)??),
            Err(_) if start_time.elapsed() > READ_TIMEOUT => {}
            Err(_) => send_reply(connection, StreamReply::Reading).await?,
        }
    }
}

async fn send_reply(connection: &mut PeerConnection, reply: StreamReply) -> Result<(), NodeError> {
    Ok(connection.send_with_attachments(reply).await?)
}
