//! Appends the committed entries of an upstream node to the local log.
//!
//! Invariant: a committed local entry is never replaced, and an uncommitted one only by a committed
//! entry that differs from it.

use super::messages::{StreamReply, StreamRequest, hash_entry};
use crate::context::Context;
use crate::local_data::may_truncate_after;
use crate::topology::{Assignment, record_streamed_list};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::block_in_place;
use vecgraft_log::{LogBounds, LogEntry, LogError};
use vecgraft_model::LogIndex;
use vecgraft_transport::{PeerConnection, Service, TransportError};

/// Beyond the round trip.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Why an upstream node cannot continue the local log.
#[derive(Debug, thiserror::Error)]
pub(super) enum StreamEnd {
    #[error("it has purged the next log entry")]
    Purged,
    #[error("it is not ready")]
    NotReady,
    #[error("its log differs from this node's")]
    Conflict,
    #[error("this node needs a snapshot: {0}")]
    DamagedLog(LogError),
    #[error("its reply does not match the request")]
    UnexpectedReply,
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    LocalLog(#[from] LogError),
}

/// Returns the first entry that an upstream node must have to continue a log with `bounds`.
pub(crate) fn get_resume_index(bounds: LogBounds) -> LogIndex {
    bounds.commit_index.max(bounds.first_index)
}

/// A connection to a node whose log continues the local one.
pub(super) struct Stream {
    connection: PeerConnection,
    /// The connection's read count at the end of the last reply.
    idle_read_count: Arc<AtomicU64>,
}

impl Stream {
    /// `leadership_nonce` is the latest one of the primary whose history this node accepted.
    pub async fn open(
        context: &Context,
        Assignment { upstream, slot, .. }: &Assignment,
        leadership_nonce: Option<u64>,
    ) -> Result<Self, StreamEnd> {
        tracing::debug!(upstream, "opening a stream");
        let transport = &context.config.transport;
        let mut stream = Self {
            connection: transport.connect(upstream, Service::Stream).await?,
            idle_read_count: Arc::default(),
        };
        let bounds = context.log.get_bounds();
        let first_index = get_resume_index(bounds);
        let request = StreamRequest {
            first_index,
            has_first_entry: first_index == bounds.commit_index,
            leadership_nonce,
            slot: slot.clone(),
        };
        stream.connection.send(&request).await?;
        match (stream.receive_reply().await?, request.has_first_entry) {
            (StreamReply::FirstEntryHash(hash), true) => {
                let own_hash = block_in_place(|| {
                    let entries = context.log.read(first_index, first_index, usize::MAX);
                    entries.map(|entries| entries.first().map(hash_entry))
                })?;
                (own_hash == Some(hash))
                    .then_some(())
                    .ok_or(StreamEnd::Conflict)?;
            }
            (StreamReply::Entries(entries), false) => append_committed(context, entries)?,
            _ => return Err(StreamEnd::UnexpectedReply),
        }
        Ok(stream)
    }

    /// Returns a function that tells whether a reply has begun to arrive and is incomplete.
    pub fn watch_transit(&self) -> impl Fn() -> bool + use<> {
        let (progress, idle_count) = (
            self.connection.watch_progress(),
            self.idle_read_count.clone(),
        );
        move || progress.get_read_count() > idle_count.load(Relaxed)
    }

    /// After dropping the future, drop the stream too.
    pub async fn receive_batch(&mut self, context: &Context) -> Result<(), StreamEnd> {
        match self.receive_reply().await? {
            StreamReply::Entries(entries) => append_committed(context, entries),
            StreamReply::Nodes(list) => {
                record_streamed_list(context, list);
                Ok(())
            }
            _ => Err(StreamEnd::UnexpectedReply),
        }
    }

    async fn receive_reply(&mut self) -> Result<StreamReply, StreamEnd> {
        loop {
            let progress = self.connection.watch_progress();
            let idle_timeout = IDLE_TIMEOUT + self.connection.get_round_trip();
            let reply = self.connection.receive_with_attachments();
            let reply = progress
                .clone()
                .run_unless_idle(idle_timeout, reply)
                .await?;
            self.idle_read_count
                .store(progress.get_read_count(), Relaxed);
            match reply {
                StreamReply::Purged => return Err(StreamEnd::Purged),
                StreamReply::NotReady => return Err(StreamEnd::NotReady),
                StreamReply::Reading => {}
                reply => return Ok(reply),
            }
        }
    }
}

/// Adds consecutive committed `entries` to the log. Fails, and changes nothing, if one of
/// them differs from an entry that is committed, or may be a write that a forced history abandoned.
fn append_committed(context: &Context, mut entries: Vec<LogEntry>) -> Result<(), StreamEnd> {
    let log = &context.log;
    let Some(last_index) = entries.last().map(|entry| entry.index) else {
        return Ok(());
    };
    let bounds = log.get_bounds();
    let mut equal_count = 0;
    for entry in entries.iter().take_while(|e| e.index <= bounds.last_index) {
        let local_entries = match block_in_place(|| log.read(entry.index, entry.index, usize::MAX))
        {
            Err(error @ LogError::Damaged { .. }) => return Err(StreamEnd::DamagedLog(error)),
            result => result?,
        };
        if local_entries.first() == Some(entry) {
            equal_count += 1;
        } else if entry.index <= bounds.commit_index
            || !block_in_place(|| may_truncate_after(context, entry.index - 1))
                .ok_or(StreamEnd::NotReady)?
        {
            return Err(StreamEnd::Conflict);
        } else {
            block_in_place(|| log.truncate_after(entry.index - 1))?;
            break;
        }
    }
    entries.drain(..equal_count);
    if !entries.is_empty() {
        log.append(entries)?;
    }
    log.set_commit_index(last_index);
    Ok(())
}
