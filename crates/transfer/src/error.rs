//! Failures of a snapshot transfer.

use minicbor::{Decode, Encode};
use std::time::Duration;
use vecgraft_store::SnapshotError;
use vecgraft_transport::TransportError;

#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    #[error("no serving node holds the shared graph and all vectors")]
    NoDonor,
    #[error("no serving node holds all vectors")]
    NoVectorDonor,
    #[error("{absent_bytes} bytes of a donor's vectors do not match their fingerprints")]
    VectorMismatch { absent_bytes: u64 },
    #[error("the node refused to send a snapshot: {0}")]
    Refused(#[from] Refusal),
    #[error("no node sent data for {timeout_ms} ms; last error: {last_error}")]
    Stalled {
        timeout_ms: u128,
        last_error: String,
    },
    #[error("the peer violated the transfer protocol: {0}")]
    Protocol(String),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
}

impl TransferError {
    /// Returns true if every chunk passed its checksum, but the content is wrong.
    pub fn is_donor_suspect(&self) -> bool {
        matches!(
            self,
            Self::Snapshot(SnapshotError::MalformedChunk { .. } | SnapshotError::AdoptionFailed(_))
        )
    }
}

impl From<std::io::Error> for TransferError {
    fn from(error: std::io::Error) -> Self {
        Self::Transport(error.into())
    }
}

/// Why another node does not grant a request.
#[derive(Clone, Debug, Encode, Decode, thiserror::Error)]
pub enum Refusal {
    #[error("it is not serving")]
    #[n(0)]
    NotServing,
    #[error("it has reached its limit of receivers; retry_delay is {retry_delay:?}")]
    #[n(1)]
    Busy {
        #[n(0)]
        retry_delay: Duration,
    },
    /// The node's state cannot supply this manifest or chunk, or not yet.
    #[error("{0}")]
    #[n(2)]
    Unavailable(#[n(0)] String),
}

impl From<SnapshotError> for Refusal {
    fn from(error: SnapshotError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
