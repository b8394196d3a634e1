//! What answers a process's clients: its own node, or through a router the nodes of a cluster.

use crate::router::Router;
use std::sync::Arc;
use vecgraft_cluster::{Node, StoreGuard};
use vecgraft_model::{CommandError, NodeStatus};

pub enum Backend {
    Node(Arc<Node>),
    Router(Arc<Router>),
}

impl Backend {
    /// Fails on a router, which sends on every command that it can.
    #[inline]
    pub fn get_local_node(&self) -> Result<&Arc<Node>, CommandError> {
        match self {
            Self::Node(node) => Ok(node),
            Self::Router(_) => Err(CommandError::Invalid(
                "this is a router: send the command to one of the nodes that NODES lists".into(),
            )),
        }
    }

    #[inline]
    pub fn get_router(&self) -> Option<&Arc<Router>> {
        match self {
            Self::Node(_) => None,
            Self::Router(router) => Some(router),
        }
    }

    #[inline]
    pub fn get_serving_store(&self) -> Result<StoreGuard, CommandError> {
        self.get_local_node()?.get_serving_store()
    }

    pub fn get_status(&self) -> NodeStatus {
        match self {
            Self::Node(node) => node.get_status(),
            Self::Router(router) => router.get_status(),
        }
    }

    /// A router is not among them.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        match self {
            Self::Node(node) => node.list_nodes(),
            Self::Router(router) => router.list_nodes(),
        }
    }

    pub fn set_searches_per_second(&self, rate: u64) {
        match self {
            Self::Node(node) => node.set_searches_per_second(rate),
            Self::Router(router) => router.set_searches_per_second(rate),
        }
    }
}
