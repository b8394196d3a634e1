//! Sends committed log entries to one downstream node.
//!
//! The backlog is the log itself: a slow receiver costs one batch of memory and a log lease.

use super::messages::{HEARTBEAT_INTERVAL, StreamReply, StreamRequest};
use crate::NodeError;
use crate::context::Context;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vecgraft_log::LogEntry;
use vecgraft_model::LogIndex;
use vecgraft_transport::PeerConnection;

const MAX_DISK_BATCH_BYTES: usize = 1 << 20;
/// A relay passes a batch on once it has all of it, so each level of the tree delays a catch-up by
/// one batch: 5 ms for two children at 400 Mbit/s.
const MAX_CACHED_BATCH_BYTES: usize = 128 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After a disk read this long the sender falls silent, so that the receiver tries another node.
/// It allows the largest record at 10 MB/s.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// A child's request waits this long for this node to have the entries, so that nodes which start
/// together, or learn of a failover together, open their streams from the top down.
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);
/// What that wait adds to each level of the tree.
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Streams to nodes other than this one's children. With them it sends at most twice as much.
const MAX_SUBSTITUTE_STREAM_COUNT: usize = 2;

/// A process runs one node.
static SUBSTITUTE_PERMITS: Semaphore = Semaphore::const_new(MAX_SUBSTITUTE_STREAM_COUNT);

pub(crate) async fn send_stream(
    context: &Context,
    mut connection: PeerConnection,
) -> Result<(), NodeError> {
    let request: StreamRequest = connection.receive_unless_idle(REQUEST_TIMEOUT).await?;
    let log = &context.log;
    let start_time = Instant::now();
    let lease = loop {
        // The lease is taken first, because a log reset breaks it: a log that passes the history
        // check below is therefore the log that is read.
        let lease = log.acquire_lease(request.first_index);
        let is_on_history = (context.local.get_lifecycle()).is_on_history(request.leadership_nonce);
        if is_on_history && request.first_index <= log.get_bounds().commit_index {
            break lease;
        }
        if request.is_substitute || start_time.elapsed() >= READINESS_TIMEOUT {
            return send_reply(&mut connection, StreamReply::NotReady).await;
        }
        sleep(READINESS_POLL_INTERVAL).await;
    };
    let Some(lease) = lease else {
        return send_reply(&mut connection, StreamReply::Purged).await;
    };
    let permit = request
        .is_substitute
        .then(|| SUBSTITUTE_PERMITS.try_acquire());
    let Ok(_permit) = permit.transpose() else {
        return send_reply(&mut connection, StreamReply::Busy).await;
    };
    let mut bounds = log.watch_bounds();
    let mut next_index = request.first_index;
    loop {
        let new_entries = bounds.wait_for(|bounds| bounds.commit_index >= next_index);
        let has_entries = timeout(HEARTBEAT_INTERVAL, new_entries).await.is_ok();
        let commit_index = log.get_bounds().commit_index;
        let entries = match has_entries {
            false => Ok(Vec::new()),
            true => match log.read_cached(next_index, commit_index, MAX_CACHED_BATCH_BYTES) {
                Some(entries) => Ok(entries),
                None => read_entries(context, &mut connection, next_index, commit_index).await,
            },
        };
        if lease.is_broken() {
            return send_reply(&mut connection, StreamReply::Purged).await;
        }
        let entries = entries?;
        next_index += entries.len() as u64;
        send_reply(&mut connection, StreamReply::Entries(entries)).await?;
        lease.advance(next_index - 1);
    }
}

/// Reads from disk, and meanwhile keeps the receiver from taking the delay for a failure.
async fn read_entries(
    context: &Context,
    connection: &mut PeerConnection,
    first_index: LogIndex,
    last_index: LogIndex,
) -> Result<Vec<LogEntry>, NodeError> {
    let (log, start_time) = (context.log.clone(), Instant::now());
    let mut read = spawn_blocking(move || log.read(first_index, last_index, MAX_DISK_BATCH_BYTES));
    loop {
        match timeout(HEARTBEAT_INTERVAL, &mut read).await {
            Ok(entries) => return Ok(entries.map_err(std::io::Error::from)??),
            Err(_) if start_time.elapsed() > READ_TIMEOUT => {}
            Err(_) => send_reply(connection, StreamReply::Reading).await?,
        }
    }
}

async fn send_reply(connection: &mut PeerConnection, reply: StreamReply) -> Result<(), NodeError> {
    Ok(connection.send_with_attachments(reply).await?)
}
