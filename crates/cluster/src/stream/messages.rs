//! Messages of `Service::Stream`: one request, then replies until the connection closes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use vecgraft_log::LogEntry;
use vecgraft_model::LogIndex;
use vecgraft_transport::HasAttachments;

/// The sender sends an empty batch after this long without entries.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(super) struct StreamRequest {
    /// The receiver's last committed entry, if it has one, so that it can compare the two copies.
    pub first_index: LogIndex,
    /// The latest leadership in the history that the receiver accepted.
    pub leadership_nonce: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum StreamReply {
    /// Consecutive committed entries.
    Entries(Vec<LogEntry>),
    /// The sender no longer has the next entry.
    Purged,
    /// The sender is behind the receiver, or is not known to be on the same history.
    NotReady,
    /// The sender is still reading the next entries from its disk.
    Reading,
}

impl HasAttachments for StreamReply {
    fn list_attachments(&mut self) -> impl Iterator<Item = &mut Bytes> + Send {
        let entries = match self {
            Self::Entries(entries) => &mut entries[..],
            _ => &mut [],
        };
        entries.iter_mut().map(|entry| &mut entry.record)
    }
}
