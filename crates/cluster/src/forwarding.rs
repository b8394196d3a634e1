//! What the server needs of a node in order to forward requests, and to execute forwarded ones.

use crate::Node;
use std::sync::Arc;
use vecgraft_model::{Lineage, Position};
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

    /// Returns whether this node accepts writes in the leadership `nonce`.
    pub fn is_leading(&self, nonce: u64) -> bool {
        self.is_accepting_writes() && self.is_latest_leadership(nonce)
    }

    /// Returns whether the last leadership that this node has applied is `nonce`.
    pub fn is_latest_leadership(&self, nonce: u64) -> bool {
        (self.context.local.get_lifecycle().progress.lineage).get_latest_nonce() == Some(nonce)
    }
}
