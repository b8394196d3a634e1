//! Messages of `Service::Stream`: one request, then replies until the connection closes.

use crate::topology::{NodeList, TreeSlot};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_log::LogEntry;
use vecgraft_model::LogIndex;
use vecgraft_transport::HasAttachments;
use xxhash_rust::xxh3::Xxh3;

/// The sender sends an empty batch after this long without entries.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Encode, Decode)]
pub(super) struct StreamRequest {
    /// The receiver's last committed entry, if it has one, so that it can compare the two copies.
    #[n(0)]
    pub first_index: LogIndex,
    /// Asks for the hash of that entry instead of the entry, which can be large.
    #[n(1)]
    pub has_first_entry: bool,
    /// The latest leadership in the history that the receiver accepted.
    #[n(2)]
    pub leadership_nonce: Option<u64>,
    /// Absent for a voter.
    #[n(3)]
    pub slot: Option<TreeSlot>,
}

#[derive(Encode, Decode)]
pub(super) enum StreamReply {
    /// The first reply to a request with `has_first_entry`.
    #[n(0)]
    FirstEntryHash(#[cbor(n(0), with = "vecgraft_model::cbor")] u128),
    /// Consecutive committed entries.
    #[n(1)]
    Entries(#[n(0)] Vec<LogEntry>),
    /// The sender no longer has the next entry.
    #[n(2)]
    Purged,
    /// The sender is behind the receiver, or is not known to be on the same history.
    #[n(3)]
    NotReady,
    /// The sender is still reading the next entries from its disk.
    #[n(4)]
    Reading,
    /// The latest list of a large cluster's nodes.
    #[n(5)]
    Nodes(#[cbor(n(0), with = "vecgraft_model::cbor")] Arc<NodeList>),
}

pub(super) fn hash_entry(entry: &LogEntry) -> u128 {
    let mut hasher = Xxh3::with_seed(entry.header.len() as u64);
    hasher.update(&entry.header);
    hasher.update(&entry.record);
    hasher.digest128()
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
