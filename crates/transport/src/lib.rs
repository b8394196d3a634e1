//! Connections between nodes: version negotiation, TLS, mutual password proof and checksummed messages.
//!
//! This crate knows nothing of what the messages mean.

mod attachment;
mod cluster_name;
mod connection;
mod distant_peers;
mod error;
mod handshake;
mod handshake_limit;
mod message;
mod pinned_encodings;
mod progress;
mod secrets;
mod socket_control;
mod tls;
mod versions;

pub use attachment::HasAttachments;
pub use cluster_name::{check_cluster_name, parse_cluster_name};
pub use connection::{
    BorrowedReader, BorrowedWriter, Frame, Framed, PeerConnection, PeerReader, PeerWriter,
};
pub use distant_peers::MAX_ROUND_TRIP;
pub use error::{TransportError, describe_cluster_name};
pub use handshake::{IncomingPeer, PEER_MARKER, Service, Transport, split_address};
pub use message::{DecodeMessage, EncodeMessage, Packed};
pub use pinned_encodings::PinnedEncodings;
pub use progress::ReadProgress;
pub use secrets::PeerSecrets;
pub use socket_control::{SocketControl, TcpStatistics};
pub use tls::{TlsConfig, separate_pem_sections};
pub use versions::{OutdatedPeer, VersionRange};
