//! Messages of the transfer service. The transport's wire version covers them.
//!
//! ```text
//! join connection:        Hello::Join -> JoinReply, then Completion, unless the origin closes it
//! manifest connection:    Hello::Manifest -> ManifestReply
//! chunk connection:       Hello::Read -> ReadReply [-> Manifest -> ReadReply], then repeatedly
//!                         ChunkRequest -> ChunkReply, followed by the chunk's bytes if it has any
//! scrub connection:       Hello::Scrub -> ScrubReply
//! ```

use crate::TransferError;
use crate::receive_window::ReceiveWindow;
use serde::{Deserialize, Serialize};
use std::future::Future;
use std::io;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_store::{ChunkId, Manifest, SnapshotError};
use vecgraft_transport::{PeerConnection, TransportError};

/// A receiver abandons a connection on which no byte has arrived for this long.
pub const RECEIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// A sender frees the thread and buffer of a receiver that has been unresponsive for this long.
pub const SEND_TIMEOUT: Duration = Duration::from_secs(15);
/// The receive buffer grows by at most this much ahead of the bytes that have arrived.
const MAX_BUFFER_GROWTH_BYTES: usize = 4 << 20;
/// At a serving node, for each connection. The node copies the next chunk, and the link carries it,
/// while the receiver loads the last one.
pub const MAX_PENDING_REQUEST_COUNT: usize = 2;

pub type SwarmId = u64;

#[derive(Serialize, Deserialize)]
pub enum Hello {
    Join {
        address: NodeAddress,
        request: JoinRequest,
    },
    Read {
        address: NodeAddress,
        swarm_id: SwarmId,
        is_vectors_only: bool,
    },
    /// The sender loaded a snapshot that was damaged although every chunk passed its checksum.
    Scrub,
    /// The sender has joined the swarm, and its grant had no manifest.
    Manifest { swarm_id: SwarmId },
}

#[derive(Clone, Serialize, Deserialize)]
pub enum JoinRequest {
    /// Asks for a recent first-stage manifest, shared with the other nodes that are syncing now.
    Snapshot,
    /// Asks for a new manifest that lists links only.
    Links,
    /// Asks for a manifest that lists vectors only, shared with other nodes if `is_shared`.
    Vectors { is_shared: bool },
    /// Asks the node to become the origin of a manifest whose origin was lost.
    Resume(Manifest),
}

#[derive(Serialize, Deserialize)]
pub struct JoinGrant {
    pub swarm_id: SwarmId,
    /// Only for the first few members. A manifest holds the quantizers, which have up to a few MB.
    pub manifest: Option<Manifest>,
    /// A sample of the members that joined earlier.
    pub members: Vec<NodeAddress>,
}

/// The member has every chunk.
#[derive(Serialize, Deserialize)]
pub struct Completion;

#[derive(Serialize, Deserialize)]
pub struct ReadReply {
    /// `None` asks for the manifest: the node is a donor that does not know the swarm.
    pub role: Result<Option<SourceRole>, Refusal>,
    /// A sample of the swarm's other members.
    pub members: Vec<NodeAddress>,
    /// The least that the sender has lately measured to any receiver.
    pub base_round_trip_time: Duration,
}

pub type JoinReply = Result<JoinGrant, Refusal>;
pub type ManifestReply = Result<Manifest, Refusal>;
pub type ScrubReply = Result<(), Refusal>;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum SourceRole {
    Origin,
    Donor,
    Relay,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is not serving")]
    NotServing,
    #[error("it has reached its limit of receivers; retry in {retry_delay:?}")]
    Busy { retry_delay: Duration },
    /// The node's state cannot supply this manifest or chunk, or not yet.
    #[error("{0}")]
    Unavailable(String),
}

impl From<SnapshotError> for Refusal {
    fn from(error: SnapshotError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

#[derive(Serialize, Deserialize)]
pub struct ChunkRequest {
    /// `None` only asks for new chunk indexes. Without any, the reply comes after a short wait.
    pub chunk_id: Option<ChunkId>,
}

#[derive(Serialize, Deserialize)]
pub struct ChunkReply {
    /// Indexes into the transfer order. A relay lists the chunks that it has loaded since its last
    /// reply, and an origin *offers* chunks that it has offered to no other member.
    pub chunk_indexes: Vec<u32>,
    pub chunk: Result<Option<ChunkHeader>, Refusal>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChunkHeader {
    /// The chunk holds no effect of a later log entry.
    pub upper_bound: LogIndex,
    pub byte_count: u64,
    /// CRC-32C of the chunk's bytes.
    pub checksum: u32,
}

impl ChunkHeader {
    pub fn describe_chunk(upper_bound: LogIndex, bytes: &[u8]) -> Self {
        Self {
            upper_bound,
            byte_count: bytes.len() as u64,
            checksum: crc_fast::crc32_iscsi(bytes),
        }
    }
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

/// Reads and checks the bytes that follow `header`. `buffer` never shrinks, so it is zeroed once.
pub async fn receive_chunk_bytes<'buffer>(
    connection: &mut PeerConnection,
    window: &mut ReceiveWindow,
    header: ChunkHeader,
    buffer: &'buffer mut Vec<u8>,
) -> Result<&'buffer [u8], TransferError> {
    let byte_count = header.byte_count as usize;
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
                window.record_bytes(read_bytes);
            }
        }
    }
    let bytes = &buffer[..byte_count];
    let (expected, actual) = (header.checksum, crc_fast::crc32_iscsi(bytes));
    if actual != expected {
        return Err(TransportError::ChecksumMismatch { expected, actual }.into());
    }
    Ok(bytes)
}

pub async fn limit_duration<Value, Error: Into<TransferError>>(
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
