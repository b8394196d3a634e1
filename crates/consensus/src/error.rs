//! Errors of the public API.

use minicbor::{Decode, Encode};
use std::path::PathBuf;
use std::time::Duration;
use thiserror::Error;
use vecgraft_model::NodeAddress;
use vecgraft_transport::describe_cluster_name;

#[derive(Debug, Error)]
pub enum StartError {
    #[error("voters {voters:?} must list this node's address {address}, and each address once")]
    InvalidVoters {
        address: NodeAddress,
        voters: Vec<NodeAddress>,
    },
    #[error(
        "{directory} belongs to the cluster {expected}, but this node has {}: give --cluster-name \
         {expected}, or another --data-dir",
        describe_cluster_name(actual.as_deref())
    )]
    ClusterNameMismatch {
        directory: PathBuf,
        expected: String,
        actual: Option<String>,
    },
    #[error("a voter needs a data directory: voters is {voters:?}")]
    MissingDirectory { voters: Vec<NodeAddress> },
    #[error(
        "{directory} belongs to a read replica, which must not become a primary by a restart: \
         start it with --replica-of, then send FAILOVER FORCE to promote it"
    )]
    ReplicaDirectory { directory: PathBuf },
    #[error(
        "{path} is damaged or missing, and the log does not name this node as a voter: start it \
         with --replica-of or --voters, or delete that file and the file `lock` beside it to \
         start a new cluster on this data"
    )]
    DamagedState { path: PathBuf },
    #[error(
        "the log in {directory} is unusable or does not belong to the consensus state beside it: \
         to restore a backup, copy it into an empty directory"
    )]
    MixedBackup { directory: PathBuf },
    #[error("cannot read the consensus state")]
    UnreadableState {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("cannot load the consensus state")]
    Storage(#[from] std::io::Error),
}

#[derive(Clone, Debug, Eq, Error, PartialEq)]
pub enum ProposeError {
    /// The record was not appended.
    #[error("this node is not the primary")]
    NotLeader,
    /// The record was not appended.
    #[error("too few voters are reachable and caught up")]
    NoQuorum,
    /// The record was appended and may still be committed. The leadership has ended, so
    /// the caller must wait for the next `Role::Leader` before it plans again.
    #[error("the primary lost its quorum before the write was committed")]
    Unknown,
}

/// Why an operator command was refused or did not complete.
#[derive(Clone, Debug, Eq, Error, PartialEq, Encode, Decode)]
pub enum OperatorError {
    #[error("this node is not the primary")]
    #[n(0)]
    NotLeader,
    #[error("the primary {address} is reachable")]
    #[n(1)]
    PrimaryIsReachable {
        #[n(0)]
        address: NodeAddress,
    },
    /// Nothing was changed.
    #[error("{0}")]
    #[n(2)]
    Refused(#[n(0)] String),
    /// Nothing was changed.
    #[error("this node is still verifying its data or writing its first checkpoint; try again")]
    #[n(3)]
    Unprepared,
    /// The operation may still take effect.
    #[error("the change was interrupted and may still take effect: {0}")]
    #[n(4)]
    Interrupted(#[n(0)] String),
    /// The operation may still take effect.
    #[error("{0} did not complete within {ms} ms", ms = .1.as_millis())]
    #[n(5)]
    Timeout(#[n(0)] String, #[n(1)] Duration),
}

impl From<std::io::Error> for OperatorError {
    fn from(error: std::io::Error) -> Self {
        Self::Refused(error.to_string())
    }
}
