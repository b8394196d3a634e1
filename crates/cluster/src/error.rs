//! Failures of a node's own work, as opposed to errors in a client's command.

use vecgraft_model::NodeAddress;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Log(#[from] vecgraft_log::LogError),
    #[error(transparent)]
    Persistence(#[from] vecgraft_persistence::PersistenceError),
    #[error(transparent)]
    Consensus(#[from] vecgraft_consensus::StartError),
    #[error(transparent)]
    Transport(#[from] vecgraft_transport::TransportError),
    #[error(transparent)]
    Transfer(#[from] vecgraft_transfer::TransferError),
    #[error("the snapshot from another node is not a prefix of the history of primary {primary}")]
    ForeignSnapshot { primary: NodeAddress },
    #[error("the history of primary {primary} may lack writes in this node's data")]
    IrreplaceableData { primary: NodeAddress },
    #[error(
        "a snapshot needs {required_bytes} bytes of disk space, but only {available_bytes} would \
         be available"
    )]
    SnapshotTooLarge {
        required_bytes: u64,
        available_bytes: u64,
    },
    #[error(
        "the disk is full, and this node's files may hold writes that the primary lacks; free disk \
         space so that they can be kept in abandoned/, or copy them and empty the data directory"
    )]
    NoSpaceBesideAbandonedData,
    #[error(
        "the log is damaged: it ends at index {last_index}, but the checkpoint needs index \
         {redo_until}; restore a backup"
    )]
    ShortLog { last_index: u64, redo_until: u64 },
    #[error("the node's state was replaced meanwhile")]
    StateReplaced,
}
