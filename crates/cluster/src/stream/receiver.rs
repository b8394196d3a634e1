//! Appends the committed entries of an upstream node to the local log.
//!
//! Invariant: a committed local entry is never replaced, and an uncommitted one only by a committed
//! entry that differs from it.

use super::messages::{StreamReply, StreamRequest};
use crate::NodeError;
use crate::context::Context;
use crate::local_state::Event;
use std::time::Duration;
use tokio::task::block_in_place;
use vecgraft_lifecycle::PrimaryView;
use vecgraft_log::{Log, LogEntry, LogError};
use vecgraft_transport::{PeerConnection, Service};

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
    #[error(transparent)]
    Failed(#[from] NodeError),
}

/// A connection whose first entries continued the local log.
pub(super) struct Stream {
    connection: PeerConnection,
    pub upstream: String,
    leadership_nonce: Option<u64>,
}

impl Stream {
    pub async fn open(
        context: &Context,
        upstream: &str,
        primary: &PrimaryView,
    ) -> Result<Self, StreamEnd> {
        tracing::debug!(upstream, "opening a stream");
        let transport = &context.config.transport;
        let connection = transport.connect(upstream, Service::Stream).await;
        let mut stream = Self {
            connection: connection.map_err(NodeError::from)?,
            upstream: upstream.to_owned(),
            leadership_nonce: primary.lineage.get_latest_nonce(),
        };
        let bounds = context.log.get_bounds();
        let request = StreamRequest {
            first_index: bounds.commit_index.max(bounds.first_index),
            leadership_nonce: stream.leadership_nonce,
        };
        let connection = &mut stream.connection;
        connection.send(&request).await.map_err(NodeError::from)?;
        stream.receive_batch(context).await?;
        Ok(stream)
    }

    /// Appends entries until the stream ends. After dropping the future, drop the stream too.
    pub async fn receive_entries(&mut self, context: &Context) -> StreamEnd {
        context.handle_event(Event::StreamAccepted(self.leadership_nonce));
        let diagnostics = &context.local.diagnostics;
        diagnostics.lock().upstream = Some(self.upstream.clone());
        diagnostics.lock().stream_problem = None;
        loop {
            if let Err(end) = self.receive_batch(context).await {
                diagnostics.lock().upstream = None;
                return end;
            }
        }
    }

    async fn receive_batch(&mut self, context: &Context) -> Result<(), StreamEnd> {
        let entries = loop {
            let progress = self.connection.watch_progress();
            let reply = self.connection.receive_with_attachments();
            let reply = progress.run_unless_idle(IDLE_TIMEOUT, reply).await;
            match reply.map_err(NodeError::from)? {
                StreamReply::Purged => return Err(StreamEnd::Purged),
                StreamReply::NotReady => return Err(StreamEnd::NotReady),
                StreamReply::Reading => {}
                StreamReply::Entries(entries) => break entries,
            }
        };
        match append_committed(&context.log, entries).map_err(NodeError::from)? {
            true => Ok(()),
            false => Err(StreamEnd::Conflict),
        }
    }
}

/// Adds consecutive committed `entries` to `log`. Returns false, and changes nothing, if one of
/// them differs from a committed entry of `log`.
fn append_committed(log: &Log, mut entries: Vec<LogEntry>) -> Result<bool, LogError> {
    let Some(last_index) = entries.last().map(|entry| entry.index) else {
        return Ok(true);
    };
    let bounds = log.get_bounds();
    let mut equal_count = 0;
    for entry in entries.iter().take_while(|e| e.index <= bounds.last_index) {
        let local_entries = block_in_place(|| log.read(entry.index, entry.index, usize::MAX))?;
        if local_entries.first() == Some(entry) {
            equal_count += 1;
        } else if entry.index <= bounds.commit_index {
            return Ok(false);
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
    Ok(true)
}
