//! Lists the serving nodes that can supply a transfer, in order of preference.

use crate::Transfer;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState};

/// A node that lags more is the last choice: the log after its manifest may be purged elsewhere.
const MAX_PREFERRED_LAG_MS: u64 = 2000;

/// What a node must be able to send.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Content {
    FirstStage,
    Links,
    Vectors,
    Anything,
}

#[derive(Clone, Debug)]
pub struct Donor {
    pub address: NodeAddress,
    /// True for a read replica that keeps up with the stream. No commit waits for its link.
    pub is_preferred: bool,
}

impl Content {
    fn is_held_by(self, node: &NodeStatus) -> bool {
        match self {
            Self::FirstStage => node.holds_shared_graph,
            Self::Links => node.holds_shared_graph && node.has_all_vectors(),
            Self::Vectors => node.has_all_vectors(),
            Self::Anything => true,
        }
    }
}

impl Transfer {
    /// Lists read replicas, then followers, then the primary. Nodes that start together see the same
    /// order, so they ask the same node for a manifest and meet in one swarm.
    pub(crate) fn list_donors(&self, content: Content) -> Vec<Donor> {
        let mut nodes = self.host.list_nodes();
        nodes.retain(|node| {
            node.state == ServingState::Serving
                && content.is_held_by(node)
                && node.address != self.address
        });
        let is_lagging = |node: &NodeStatus| node.lag_ms > MAX_PREFERRED_LAG_MS;
        // A replica that lacks vectors is busy with its own second stage.
        let get_rank = |node: &NodeStatus| {
            let is_primary = node.role == NodeRole::Primary;
            (
                is_lagging(node),
                node.is_voter(),
                is_primary,
                !node.has_all_vectors(),
            )
        };
        nodes.sort_by(|left, right| {
            (get_rank(left), &left.address).cmp(&(get_rank(right), &right.address))
        });
        Vec::from_iter(nodes.into_iter().map(|node| Donor {
            is_preferred: !node.is_voter() && !is_lagging(&node),
            address: node.address,
        }))
    }
}
