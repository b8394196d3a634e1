//! The settings of a node.

use std::path::PathBuf;
use std::sync::Arc;
use vecgraft_model::NodeAddress;
use vecgraft_store::VersionRetention;
use vecgraft_transport::Transport;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum VectorStorage {
    Memory,
    Disk,
    /// Only for a read replica without a data directory.
    Remote,
}

#[derive(Clone)]
pub struct NodeConfig {
    /// The address at which other nodes and clients reach this one.
    pub address: NodeAddress,
    /// Without one, the node keeps its log in a temporary directory and writes no checkpoint.
    pub data_directory: Option<PathBuf>,
    pub shard_count: u32,
    /// Any nodes of the cluster to follow. Empty for a voter or a lone primary.
    pub seed_addresses: Vec<NodeAddress>,
    /// All voters, this node included. Empty for a read replica or a lone primary.
    pub voters: Vec<NodeAddress>,
    /// Refuses writes while this node is the only voter.
    pub requires_durable: bool,
    /// Lag above which the node reports that it is not ready, if the operator has set one.
    pub ready_max_lag_ms: Option<u64>,
    pub vector_storage: VectorStorage,
    pub memory_limit_bytes: u64,
    /// Log bytes kept for returning replicas beyond what recovery needs, or the log's default.
    pub log_retention_bytes: Option<u64>,
    pub version_retention: VersionRetention,
    /// Failpoint: makes label renumbering fail, which forces a rebuild.
    pub fails_renumbering: bool,
    /// The failpoint `second-stage`.
    pub delays_second_stage: bool,
    pub transport: Arc<Transport>,
}

impl NodeConfig {
    pub(crate) fn is_lone_primary(&self) -> bool {
        self.voters.is_empty() && self.seed_addresses.is_empty()
    }
}
