//! Which nodes can take a request, and which of them should.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};

/// A voter gets a request only once the read replicas' queues are this much longer than its own.
const VOTER_PENALTY: Duration = Duration::from_millis(2);
const PRIMARY_PENALTY: Duration = Duration::from_millis(3);
/// Exceeds the penalty of every role: a request costs such a holder dozens of disk reads.
const DISK_PENALTY: Duration = Duration::from_millis(5);
/// A read replica that is not busy takes another node's searches even if its queue is this much
/// longer. A node that forwards most of its searches sends them in bursts and reads the replies late,
/// and each search that it keeps delays all the others.
pub(crate) const SPARE_CAPACITY_ALLOWANCE: Duration = Duration::from_millis(5);
/// A node that lags by more has lost the stream, or cannot keep up with it.
const MAX_HEALTHY_LAG_MS: u64 = 500;
/// What a request for a recent position would waste on such a node before it is refused.
const LAG_PENALTY: Duration = Duration::from_millis(20);
/// Exceeds every queue that a node admits to, so such a node is asked only if no other is left.
const UNREADY_PENALTY: Duration = Duration::from_secs(10);

/// What a request needs of the node that it is sent to.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Purpose {
    /// Any node that is ready.
    Reads,
    /// A holder: a node with all vectors.
    Vectors,
    Primary,
}

/// The part of a node's status on which its selection depends.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub role: NodeRole,
    pub is_serving: bool,
    /// Serving, with a small lag, and not shutting down.
    pub is_ready: bool,
    pub has_all_vectors: bool,
    pub stores_vectors_on_disk: bool,
    pub is_lagging: bool,
    /// As [`NodeStatus::is_busy`].
    pub is_busy: bool,
    /// On a primary's own report. One that is cut off from the voters has less than its successor.
    pub leadership_count: u64,
    /// On a primary's own report. Random for each leadership, whereas the count has a limit.
    pub leadership_nonce: u64,
    /// On a primary's own report, as [`WriteFence::get_generation`](crate::WriteFence::get_generation).
    pub fence_generation: u64,
}

/// A node that may be dialed.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Peer {
    pub address: NodeAddress,
    pub profile: Profile,
}

impl Profile {
    pub fn from_status(status: &NodeStatus) -> Self {
        Self {
            role: status.role,
            is_serving: status.state == ServingState::Serving,
            is_ready: status.is_ready,
            has_all_vectors: status.has_all_vectors(),
            stores_vectors_on_disk: status.stores_vectors_on_disk,
            is_lagging: status.lag_ms > MAX_HEALTHY_LAG_MS,
            is_busy: status.is_busy,
            leadership_count: 0,
            leadership_nonce: 0,
            fence_generation: 0,
        }
    }

    pub fn is_voter(self) -> bool {
        self.role != NodeRole::ReadReplica
    }

    pub(crate) fn has_spare_capacity(self) -> bool {
        !self.is_busy && !self.is_voter()
    }

    pub fn get_role_penalty(role: NodeRole) -> Duration {
        match role {
            NodeRole::ReadReplica => Duration::ZERO,
            NodeRole::Voter => VOTER_PENALTY,
            NodeRole::Primary => PRIMARY_PENALTY,
        }
    }

    /// Returns what is added to the node's expected delay, or `None` if it cannot serve `purpose`.
    pub fn get_penalty(self, purpose: Purpose) -> Option<Duration> {
        let penalty = Self::get_role_penalty(self.role)
            + LAG_PENALTY * u32::from(self.is_lagging)
            + UNREADY_PENALTY * u32::from(!self.is_ready);
        match purpose {
            Purpose::Reads => self.is_serving.then_some(penalty),
            Purpose::Vectors => (self.is_serving && self.has_all_vectors)
                .then(|| penalty + DISK_PENALTY * u32::from(self.stores_vectors_on_disk)),
            Purpose::Primary => (self.role == NodeRole::Primary).then_some(Duration::ZERO),
        }
    }
}

impl Peer {
    pub fn from_status(status: &NodeStatus) -> Self {
        Self {
            address: status.address.clone(),
            profile: Profile::from_status(status),
        }
    }
}
