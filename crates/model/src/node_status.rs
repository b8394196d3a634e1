//! What a node reports about itself, to operators and to other nodes.

use crate::{ClusterVersion, HistoryPoint, LogIndex, Position};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

const DEFAULT_READY_MAX_LAG_MS: u64 = 5000;
/// A primary that stops under load leaves its last records on only some nodes. The others are not behind them.
const PEER_LAG_TOLERANCE_MS: u64 = 1000;

/// `host:port` at which a node accepts clients and other nodes.
pub type NodeAddress = String;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub enum NodeRole {
    /// Has applied every committed write and accepts new ones.
    #[n(0)]
    Primary,
    #[n(1)]
    Voter,
    #[default]
    #[n(2)]
    ReadReplica,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum ServingState {
    #[n(0)]
    Serving,
    #[default]
    #[n(1)]
    Syncing,
    #[n(2)]
    CatchingUp,
    #[n(3)]
    Rebuilding,
    /// Only in another node's list: a voter that has stopped reporting.
    #[n(4)]
    Unreachable,
}

impl ServingState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Syncing => "syncing",
            Self::CatchingUp => "catching_up",
            Self::Rebuilding => "rebuilding",
            Self::Unreachable => "unreachable",
        }
    }
}

/// How a node last obtained its state.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum SyncMode {
    #[default]
    #[n(0)]
    None,
    #[n(1)]
    Graph,
    #[n(2)]
    Rebuild,
    #[n(3)]
    Resume,
}

impl SyncMode {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Graph => "graph",
            Self::Rebuild => "rebuild",
            Self::Resume => "resume",
        }
    }
}

/// Progress of either stage of a sync, or of loading a checkpoint.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct SyncProgress {
    #[n(0)]
    pub received_bytes: u64,
    #[n(1)]
    pub total_bytes: u64,
    #[n(2)]
    pub elapsed_ms: u64,
}

impl SyncProgress {
    pub fn get_bytes_per_second(self) -> u64 {
        self.received_bytes.saturating_mul(1000) / self.elapsed_ms.max(1)
    }

    /// Extrapolates the mean rate so far. Returns `None` before the first byte.
    pub fn estimate_remaining_ms(self) -> Option<u64> {
        let remaining_bytes = self.total_bytes.saturating_sub(self.received_bytes);
        (remaining_bytes.saturating_mul(1000)).checked_div(self.get_bytes_per_second())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[serde(default)]
pub struct NodeStatus {
    #[n(0)]
    pub address: NodeAddress,
    #[n(1)]
    pub role: NodeRole,
    /// True for a voter that does not yet vote, serve and have a recoverable store.
    #[n(2)]
    pub is_recovering: bool,
    #[n(3)]
    pub state: ServingState,
    /// True if the node serves with a lag within its `--ready-max-lag-ms`. Without that flag, also for a
    /// read replica that has no primary and [is current](Self::is_current_among).
    #[n(4)]
    pub is_ready: bool,
    /// Time since the node reported this status.
    #[n(5)]
    pub age_ms: u64,
    /// Why the node is not ready, not following or refusing writes, for operators. Empty otherwise.
    #[n(6)]
    pub detail: String,
    #[n(7)]
    pub position: Position,
    /// `None` without a store. Its position can trail `position` by the batch that is being applied.
    #[n(8)]
    pub history_point: Option<HistoryPoint>,
    #[n(9)]
    pub applied_index: LogIndex,
    #[n(10)]
    pub shard_count: u32,
    #[n(11)]
    pub key_count: u64,
    #[n(12)]
    pub lag_ms: u64,
    #[n(13)]
    pub last_sync_mode: SyncMode,
    /// The chunk bytes of the last first stage, as they were on the wire.
    #[n(14)]
    pub last_sync_bytes: u64,
    #[n(15)]
    pub rebuild_count: u64,
    /// False on a node that plans its own links after a rebuild.
    #[n(16)]
    pub holds_shared_graph: bool,
    /// The share of the full-precision vectors that the node holds, rounded down. 0 while syncing.
    #[n(17)]
    pub local_vector_percent: u8,
    /// The node follows a primary, and has yet to write the checkpoint from which a restart resumes.
    #[n(18)]
    pub awaits_first_checkpoint: bool,
    #[n(19)]
    pub stores_vectors_on_disk: bool,
    #[n(20)]
    pub memory_limit_bytes: u64,
    /// The node keeps data beyond its memory limit. If it is a voter, the primary adds no more.
    #[n(21)]
    pub exceeds_memory_limit: bool,
    /// The node has reached its disk reserve. The primary adds no data unless a quorum has space.
    #[n(22)]
    pub is_disk_low: bool,
    /// What the node's process and its disk can still take. They bound the primary's next record.
    #[n(23)]
    pub free_memory_bytes: u64,
    #[n(24)]
    pub spare_disk_bytes: u64,
    /// The process is close to the memory of its machine or cgroup.
    #[n(25)]
    pub is_memory_low: bool,
    /// True if the cluster has two or more voters.
    #[n(26)]
    pub is_durable: bool,
    #[n(27)]
    pub primary_address: Option<NodeAddress>,
    /// The node from which this one receives the stream.
    #[n(28)]
    pub upstream_address: Option<NodeAddress>,
    #[n(29)]
    pub sync_progress: Option<SyncProgress>,
    #[n(30)]
    pub searches_per_second: u64,
    /// The version of the node's binary, such as `0.4.0`.
    #[n(31)]
    pub release: String,
    /// The latest that the node has applied. No release without it can replace the node.
    #[n(32)]
    pub cluster_version: ClusterVersion,
    #[n(33)]
    pub max_cluster_version: ClusterVersion,
}

impl NodeStatus {
    pub fn is_voter(&self) -> bool {
        self.role != NodeRole::ReadReplica
    }

    pub fn is_reachable(&self) -> bool {
        self.state != ServingState::Unreachable
    }

    pub fn has_all_vectors(&self) -> bool {
        self.local_vector_percent == 100
    }

    /// Returns `local_vector_percent` for operators, to whom 100 also says that a restart resumes.
    pub fn get_reported_vector_percent(&self) -> u8 {
        (self.local_vector_percent).min(100 - u8::from(self.awaits_first_checkpoint))
    }

    /// True for a voter that runs and has recovered.
    pub fn is_voting(&self) -> bool {
        self.is_voter() && self.is_reachable() && !self.is_recovering
    }

    /// Says why the node should receive no reads, if so. `explicit_max_lag_ms` is `--ready-max-lag-ms`.
    /// Without it, a node that reports `is_ready` is ready at any lag.
    pub fn check_ready(&self, explicit_max_lag_ms: Option<u64>) -> Result<(), String> {
        let max_lag_ms = explicit_max_lag_ms.unwrap_or(DEFAULT_READY_MAX_LAG_MS);
        if self.state != ServingState::Serving {
            Err(format!("state is {}", self.state.get_name()))
        } else if self.lag_ms > max_lag_ms && (explicit_max_lag_ms.is_some() || !self.is_ready) {
            Err(format!("lag_ms exceeds --ready-max-lag-ms {max_lag_ms}"))
        } else {
            Ok(())
        }
    }

    /// Returns whether this node reaches another of `nodes`, and none of them serves newer data.
    pub fn is_current_among(&self, nodes: &[Self]) -> bool {
        let is_ahead = |node: &Self| {
            node.state == ServingState::Serving
                && node.position > self.position
                && node.lag_ms + node.age_ms + PEER_LAG_TOLERANCE_MS < self.lag_ms
        };
        (nodes.iter()).any(|node| node.address != self.address && node.is_reachable())
            && !nodes.iter().any(is_ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ServingState::{CatchingUp, Serving, Unreachable};

    #[test]
    fn stay_current_unless_isolated_or_behind_a_serving_node() {
        let create_status = |address: &str, state, position, lag_ms| NodeStatus {
            address: address.into(),
            state,
            position: Position(position),
            lag_ms,
            ..NodeStatus::default()
        };
        let own_status = create_status("a:1", Serving, 7, 9000);
        for (state, position, lag_ms, expected) in [
            (Serving, 7, 0, true),
            (Serving, 6, 0, true),
            (Serving, 8, 8900, true),
            (Serving, 8, 7000, false),
            (CatchingUp, 8, 0, true),
            (Unreachable, 7, 9000, false),
        ] {
            let nodes = [
                own_status.clone(),
                create_status("b:1", state, position, lag_ms),
            ];
            assert_eq!(
                own_status.is_current_among(&nodes),
                expected,
                "{:?}",
                nodes[1]
            );
        }
    }
}
