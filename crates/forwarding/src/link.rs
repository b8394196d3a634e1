//! Opens a connection of `Service::Forwarding`.
//!
//! Invariant: a link for reads or writes reaches only the process and the cluster that its
//! [`Target`] names. The transport has compared the cluster names before.

use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;
use std::time::Duration;
use vecgraft_memory::MemoryReservation;
use vecgraft_model::{NodeAddress, NodeRole, Position};
use vecgraft_transport::{Packed, PeerConnection, PeerReader, Service, Transport, TransportError};

/// A peer that has owed a message for this long counts as failed.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same where a close only frees resources, and no request waits for it.
pub(crate) const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A starved peer still copies and checks a message at this rate, and is silent meanwhile.
const MIN_BYTES_PER_SECOND: f32 = 4e6;
/// A shorter frame of requests is received whatever the free memory.
pub(crate) const MIN_RESERVED_FRAME_BYTES: usize = 4 << 20;
/// Large writes of other clients can be refused while a silent peer keeps its reservation.
pub(crate) const RESERVED_FRAME_TIMEOUT: Duration = Duration::from_secs(10);

/// Reserves the memory of a frame of requests, and of their decoded copy. No connection of this process
/// is charged for them.
pub(crate) fn reserve_frame(byte_count: usize) -> Option<MemoryReservation> {
    let mut reservation = MemoryReservation::default();
    (byte_count < MIN_RESERVED_FRAME_BYTES || reservation.try_grow_to(2 * byte_count, 0))
        .then_some(reservation)
}

/// Fails if the peer pauses inside a frame for which memory is reserved.
pub(crate) async fn receive_reserved_frame<Message: DeserializeOwned>(
    reader: &mut PeerReader,
    reservation: &MemoryReservation,
) -> Result<Message, TransportError> {
    let Packed(message) = match reservation.get_bytes() {
        0 => reader.receive().await?,
        _ => reader.receive_unless_idle(RESERVED_FRAME_TIMEOUT).await?,
    };
    Ok(message)
}

/// Returns the time that a timeout allows in addition for a message of `byte_count`.
pub(crate) fn compute_size_allowance(byte_count: usize) -> Duration {
    Duration::from_secs_f32(byte_count as f32 / MIN_BYTES_PER_SECOND)
}

/// One run of a node's process in one cluster.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq, Encode, Decode)]
pub struct NodeIdentity {
    #[n(0)]
    pub cluster_id: u64,
    /// Random. A restart can change a node's history, so its earlier reports do not apply.
    #[n(1)]
    pub instance_id: u64,
}

/// A node that may receive requests, as of its last report.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Target {
    pub address: NodeAddress,
    pub identity: NodeIdentity,
    pub role: NodeRole,
    pub leadership_nonce: u64,
    pub position: Position,
    pub has_all_vectors: bool,
    /// Zero on a voter whose writes need all of its cores. It then runs reads on one event loop.
    pub thread_count: u32,
    /// The search work that it is offered, divided by its cores.
    pub utilization: f32,
    /// How long a search would wait there.
    pub queue_delay: Duration,
    pub lag: Duration,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct WriteLinkRequest {
    /// Random, and equal in all links of one run of a router.
    #[n(0)]
    pub router_id: u64,
    /// Grows with each link of that router.
    #[n(1)]
    pub epoch: u64,
    /// The link's writes are valid only in this leadership.
    #[n(2)]
    pub leadership_nonce: u64,
    /// The router has no memory for a larger reply to one transaction.
    #[n(3)]
    pub max_reply_bytes: usize,
}

#[derive(Debug, Encode, Decode)]
pub enum LinkKind {
    #[n(0)]
    Reports,
    #[n(1)]
    Reads(#[n(0)] NodeIdentity),
    #[n(2)]
    Writes(#[n(0)] NodeIdentity, #[n(1)] WriteLinkRequest),
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the node is {actual:x?}: expected {expected:x?}")]
    IdentityMismatch {
        expected: NodeIdentity,
        actual: Option<NodeIdentity>,
    },
    #[error("the router has opened a later link")]
    Superseded,
    #[error("the primary's history has been abandoned")]
    AbandonedHistory,
    #[error("the node shuts down")]
    ShuttingDown,
    #[error("the confirmations of writes keep expiring before the primary gets them")]
    LateDecisions,
    #[error("the peer sent a message that does not fit the state of the link")]
    UnexpectedMessage,
}

impl LinkError {
    /// Returns whether the peer may only be paused or slow. A process that has ended refuses connections.
    pub(crate) fn is_silence(&self) -> bool {
        use TransportError::{HandshakeTimeout, Idle};
        matches!(self, Self::Transport(HandshakeTimeout { .. } | Idle { .. }))
    }
}

impl LinkKind {
    fn check_identity(&self, actual: Option<NodeIdentity>) -> Result<(), LinkError> {
        match *self {
            Self::Reads(expected) | Self::Writes(expected, _) if actual != Some(expected) => {
                Err(LinkError::IdentityMismatch { expected, actual })
            }
            _ => Ok(()),
        }
    }
}

pub(crate) async fn open_link(
    transport: &Transport,
    address: &str,
    kind: LinkKind,
) -> Result<PeerConnection, LinkError> {
    let mut connection = (transport.connect_to_any_node(address, Service::Forwarding)).await?;
    connection.send(&kind).await?;
    kind.check_identity(connection.receive_unless_idle(IDLE_TIMEOUT).await?)?;
    Ok(connection)
}

/// Returns what the dialer of `connection` asks for. `identity` is `None` on a node without data.
pub async fn accept_link(
    connection: &mut PeerConnection,
    identity: Option<NodeIdentity>,
) -> Result<LinkKind, LinkError> {
    let kind: LinkKind = connection.receive_unless_idle(IDLE_TIMEOUT).await?;
    connection.send(&identity).await?;
    kind.check_identity(identity)?;
    Ok(kind)
}
