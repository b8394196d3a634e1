//! Failures of a connection between nodes.

use crate::VersionRange;
use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the handshake did not finish within {timeout_ms} ms")]
    HandshakeTimeout { timeout_ms: u128 },
    #[error("{max_count} other connections have not finished their handshakes")]
    TooManyHandshakes { max_count: usize },
    #[error("the peer sent nothing for {timeout_ms} ms")]
    Idle { timeout_ms: u128 },
    #[error("the peer is not a vecgraft node: its preamble is {preamble:02x?}")]
    InvalidPreamble { preamble: Vec<u8> },
    #[error(
        "the peer is incompatible: it accepts {peer}, and this process {own}; start a later release \
         {}",
        if peer.max < own.min { "there" } else { "here" }
    )]
    IncompatibleVersion {
        own: VersionRange,
        peer: VersionRange,
    },
    #[error("only one of the two nodes uses TLS: give all nodes the same TLS flags")]
    TlsMismatch,
    #[error("the peer has another password: give all nodes the same --password-file")]
    PasswordMismatch,
    #[error(
        "the peer belongs to another cluster: it has {}, and this node has {}",
        describe_cluster_name(actual.as_deref()),
        describe_cluster_name(expected.as_deref())
    )]
    ClusterNameMismatch {
        expected: Option<String>,
        actual: Option<String>,
    },
    #[error(
        "the node at {expected} advertises the address {actual}: check its --advertise and the \
         DNS records"
    )]
    AddressMismatch { expected: String, actual: String },
    #[error("a message has {byte_count} bytes: expected at most {max_byte_count}")]
    MessageTooLarge {
        byte_count: usize,
        max_byte_count: usize,
    },
    #[error("a message has checksum {actual:#010x}: expected {expected:#010x}")]
    ChecksumMismatch { expected: u32, actual: u32 },
    #[error("a message is malformed: {0}")]
    Malformed(String),
    #[error(
        "{0}: a node's certificate must chain to --tls-ca-file, name its advertised host in \
         subjectAltName, and have basicConstraints CA:FALSE"
    )]
    InvalidCertificate(io::Error),
    #[error("cannot use TLS file {}: {reason}", path.display())]
    TlsFile { path: PathBuf, reason: String },
}

/// Formats `name` as the flag that sets it, for error messages.
pub fn describe_cluster_name(name: Option<&str>) -> String {
    match name {
        Some(name) => format!("--cluster-name {name}"),
        None => "no --cluster-name".to_owned(),
    }
}
