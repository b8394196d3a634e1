//! What the server needs of a node in order to forward requests, and to execute forwarded ones.

use crate::Node;
use std::sync::Arc;
use vecgraft_lifecycle::State;
use vecgraft_model::{Lineage, NodeAddress, Position};
use vecgraft_transport::Transport;

impl Node {
    pub fn get_transport(&self) -> &Arc<Transport> {
        &self.context.config.transport
    }

    pub fn get_applied_position(&self) -> Position {
        self.context.local.get_cursor().position
    }

    /// Returns the history of the store, or else that of the data directory, or an empty one. That of a
    /// restored backup names the original cluster, and counts as empty.
    pub fn copy_history(&self) -> (Lineage, Position) {
        let lifecycle = self.context.local.get_lifecycle();
        let history = lifecycle.get_local_history().filter(|(lineage, _)| {
            lifecycle.get_serving_store().is_some()
                || !(self.context.get_consensus()).is_backup_lineage(lineage.get_cluster_id())
        });
        history.map_or_else(Default::default, |(lineage, position)| {
            (lineage.clone(), position)
        })
    }

    /// Returns whether [`Self::copy_history`] can lack committed entries of the data directory.
    pub fn is_loading_history(&self) -> bool {
        let lifecycle = self.context.local.get_lifecycle();
        match lifecycle.state {
            State::Restoring | State::ReplayingLog => true,
            State::Redoing { .. } => {
                lifecycle.progress.cursor.log_index < self.context.log.get_bounds().commit_index
            }
            _ => false,
        }
    }

    pub fn list_voters(&self) -> Vec<NodeAddress> {
        self.context.list_voters()
    }

    /// Returns whether this node accepts writes in the leadership `nonce`.
    pub fn is_leading(&self, nonce: u64) -> bool {
        self.is_accepting_writes() && self.is_latest_leadership(nonce)
    }

    /// Returns whether the last leadership that this node has applied is `nonce`.
    pub fn is_latest_leadership(&self, nonce: u64) -> bool {
        (self.context.local.get_lifecycle().progress.lineage).get_latest_nonce() == Some(nonce)
    }
}
