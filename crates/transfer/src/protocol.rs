//! Messages of the transfer service.
//!
//! ```text
//! join connection:        Hello::Join -> JoinReply, then from a tracked member
//!                         () each HEARTBEAT_INTERVAL until it is finished
//! header connection:      Hello::GraphHeaders -> for each graph a HeaderReply and the header's bytes
//! chunk connection:       Hello::Read -> ReadReply, after `NeedsManifest`: Manifest -> ReadReply,
//!                         then repeatedly
//!                         ChunkRequest -> ChunkReply, followed by the chunk's bytes if it has any
//! scrub connection:       Hello::Scrub -> ScrubReply
//! ```
//!
//! Every manifest in a message is an outline. A `JoinReply` and a `HeaderReply` are sent as
//! `Some`, after a `None` for each `HEARTBEAT_INTERVAL` for which the sender is busy with them.

use crate::error::{Refusal, TransferError};
use crate::planning::member_list::Introduction;
use crate::planning::{SourceRole, SwarmId};
use crate::receive_window::ReceiveWindow;
use minicbor::{Decode, Encode};
use std::future::Future;
use std::io;
use std::pin::pin;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::task::AbortOnDropHandle;
use vecgraft_model::NodeAddress;
use vecgraft_store::{ChunkId, KeyRank, LargeDocument, Manifest, PartBounds};
use vecgraft_transport::{DecodeMessage, PeerConnection, TransportError};

/// A receiver abandons a connection on which no byte has arrived for this long.
pub const RECEIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// A sender frees the thread and buffer of a receiver that has been unresponsive for this long.
pub const SEND_TIMEOUT: Duration = Duration::from_secs(15);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The receive buffer grows by at most this much ahead of the bytes that have arrived.
const MAX_BUFFER_GROWTH_BYTES: usize = 4 << 20;

#[derive(Encode, Decode)]
pub enum Hello {
    #[n(0)]
    Join {
        #[n(0)]
        address: NodeAddress,
        #[n(1)]
        request: JoinRequest,
    },
    #[n(1)]
    Read {
        #[n(0)]
        address: NodeAddress,
        #[n(1)]
        swarm_id: SwarmId,
    },
    /// The sender loaded a snapshot that was damaged although every chunk passed its checksum.
    #[n(2)]
    Scrub,
    #[n(3)]
    GraphHeaders {
        #[n(0)]
        swarm_id: SwarmId,
    },
}

#[derive(Clone, Copy, PartialEq, Encode, Decode)]
pub enum JoinRequest {
    /// Asks for a recent first-stage manifest, shared with the other nodes that are syncing now.
    #[n(0)]
    Snapshot,
    /// Asks for a new manifest that lists links only.
    #[n(1)]
    Links,
    /// Asks for a manifest that lists vectors only, shared with other nodes if `is_shared`.
    #[n(2)]
    Vectors {
        #[n(0)]
        is_shared: bool,
    },
}

#[derive(Encode, Decode)]
pub struct JoinGrant {
    #[n(0)]
    pub swarm_id: SwarmId,
    #[n(1)]
    pub manifest: Manifest,
    /// There are none unless the member loads graphs anew.
    #[n(2)]
    pub graph_header_count: usize,
    #[n(3)]
    pub introduction: Introduction,
}

pub type JoinReply = Result<JoinGrant, Refusal>;
pub type HeaderReply = Result<Payload, Refusal>;
pub type ScrubReply = Result<(), Refusal>;

#[derive(Encode, Decode)]
pub enum ReadReply {
    /// The members from which a relay fetches. It precedes the relay's decision.
    #[n(0)]
    Peers(#[n(0)] Vec<NodeAddress>),
    #[n(1)]
    Accepted(#[n(0)] ReadGrant),
    /// The node is neither the origin nor a member of the swarm, and serves no other connection of it.
    #[n(2)]
    NeedsManifest,
    #[n(3)]
    Refused(#[n(0)] Refusal),
}

#[derive(Encode, Decode)]
pub struct ReadGrant {
    #[n(0)]
    pub role: SourceRole,
    /// The connection's round trip without the queue on the sender's link.
    #[n(1)]
    pub base_round_trip: Duration,
    /// As in a [`ChunkReply`].
    #[n(2)]
    pub announced_indexes: Vec<u32>,
}

#[derive(Encode, Decode)]
pub enum ChunkRequest {
    #[n(0)]
    Part(#[n(0)] PartRequest),
    /// Waits briefly for a relay to load a chunk, and keeps the connection open.
    #[n(1)]
    Poll,
}

#[derive(Clone, Copy, Encode, Decode)]
pub struct PartRequest {
    #[n(0)]
    pub chunk_id: ChunkId,
    /// The chunk's index in the transfer order.
    #[n(1)]
    pub chunk_index: u32,
    /// The receiver has the documents of a key range before this rank.
    #[n(2)]
    pub first_rank: KeyRank,
    #[n(3)]
    pub needs_offer: bool,
    /// The link limits the receiver's fetch.
    #[n(4)]
    pub prefers_compression: bool,
}

#[derive(Encode, Decode)]
pub struct ChunkReply {
    /// The chunks that a relay has loaded since its last reply, or that a donor offers.
    #[n(0)]
    pub announced_indexes: Vec<u32>,
    #[n(1)]
    pub chunk: Result<Option<ChunkHeader>, Refusal>,
}

#[derive(Clone, Copy, Encode, Decode)]
pub enum ChunkHeader {
    /// A chunk, or a part of a key range.
    #[n(0)]
    Part {
        #[n(0)]
        bounds: PartBounds,
        #[n(1)]
        payload: Payload,
        /// Present if the payload is compressed.
        #[n(2)]
        uncompressed_bytes: Option<usize>,
    },
    /// The next document of a key range alone. See `large_document.rs`.
    #[n(1)]
    LargeDocument(#[n(0)] LargeDocument),
}

/// Describes raw bytes that follow a message.
#[derive(Clone, Copy, Encode, Decode)]
pub struct Payload {
    #[n(0)]
    pub byte_count: u64,
    /// CRC-32C of the bytes.
    #[n(1)]
    pub checksum: u32,
}

impl Payload {
    pub fn describe_bytes(bytes: &[u8]) -> Self {
        Self {
            byte_count: bytes.len() as u64,
            checksum: crc_fast::crc32_iscsi(bytes),
        }
    }
}

/// Runs `work`, and meanwhile keeps the receiver from taking the delay for a failure.
pub async fn run_with_heartbeats<Output>(
    connection: &mut PeerConnection,
    work: impl Future<Output = Output>,
) -> Result<Output, TransferError> {
    let mut work = pin!(work);
    loop {
        match tokio::time::timeout(HEARTBEAT_INTERVAL, &mut work).await {
            Ok(output) => return Ok(output),
            Err(_) => {
                connection
                    .send_unless_idle(&None::<()>, SEND_TIMEOUT)
                    .await?
            }
        }
    }
}

/// Keeps this node a member of the swarm that it joined on `connection`, until the result is dropped.
pub fn keep_membership(mut connection: PeerConnection) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        while connection.send(&()).await.is_ok() {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }))
}

/// Receives a reply that heartbeats may precede.
pub async fn receive_after_heartbeats<Reply: for<'body> Decode<'body, ()>>(
    connection: &mut PeerConnection,
) -> Result<Reply, TransferError> {
    loop {
        if let Some(reply) = receive_reply(connection).await? {
            return Ok(reply);
        }
    }
}

/// Receives a message that can be a round trip away.
pub async fn receive_reply<Reply: DecodeMessage>(
    connection: &mut PeerConnection,
) -> Result<Reply, TransportError> {
    let idle_timeout = RECEIVE_TIMEOUT + connection.get_round_trip();
    connection.receive_unless_idle(idle_timeout).await
}

/// Names what a transfer of `manifest` moves, for log messages.
pub fn describe_content(manifest: &Manifest) -> &'static str {
    match manifest.is_vectors_only() {
        true => "vectors",
        false => "a snapshot",
    }
}

pub async fn send_chunk_bytes(
    connection: &mut PeerConnection,
    mut bytes: &[u8],
) -> Result<(), TransferError> {
    while !bytes.is_empty() {
        match limit_duration(SEND_TIMEOUT, connection.write(bytes)).await? {
            0 => return Err(TransportError::Closed.into()),
            written_bytes => bytes = &bytes[written_bytes..],
        }
    }
    limit_duration(SEND_TIMEOUT, connection.flush()).await
}

/// Reads and checks the bytes that `payload` describes. `buffer` never shrinks, so it is zeroed once.
pub async fn receive_chunk_bytes<'buffer>(
    connection: &mut PeerConnection,
    window: &mut ReceiveWindow,
    payload: Payload,
    buffer: &'buffer mut Vec<u8>,
    record_progress: impl Fn(),
) -> Result<&'buffer [u8], TransferError> {
    let byte_count = payload.byte_count as usize;
    let mut offset = 0;
    while offset < byte_count {
        let end = byte_count.min(offset + MAX_BUFFER_GROWTH_BYTES);
        if buffer.len() < end {
            buffer.resize(end, 0);
        }
        match limit_duration(RECEIVE_TIMEOUT, connection.read(&mut buffer[offset..end])).await? {
            0 => return Err(TransportError::Closed.into()),
            read_bytes => {
                offset += read_bytes;
                window.record_bytes(connection, read_bytes)?;
            }
        }
        record_progress();
    }
    let bytes = &buffer[..byte_count];
    let (expected, actual) = (payload.checksum, crc_fast::crc32_iscsi(bytes));
    if actual != expected {
        return Err(TransportError::ChecksumMismatch { expected, actual }.into());
    }
    Ok(bytes)
}

async fn limit_duration<Value, Error: Into<TransferError>>(
    timeout: Duration,
    operation: impl Future<Output = Result<Value, Error>>,
) -> Result<Value, TransferError> {
    match tokio::time::timeout(timeout, operation).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => {
            let message = format!("the peer made no progress for {} ms", timeout.as_millis());
            Err(io::Error::new(io::ErrorKind::TimedOut, message).into())
        }
    }
}

#[cfg(test)]
mod wire_tests;
