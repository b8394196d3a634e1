//! What the forwarding service needs of a node.

use crate::Node;
use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use vecgraft_model::Cursor;
use vecgraft_transport::{IncomingPeer, PeerConnection};

/// Takes each incoming forwarding link after its handshake.
pub(crate) type LinkAcceptor = OnceLock<Box<dyn Fn(PeerConnection) + Send + Sync>>;

impl Node {
    /// Until this is called, incoming forwarding links are closed.
    pub fn set_link_acceptor(&self, accept_link: impl Fn(PeerConnection) + Send + Sync + 'static) {
        (self.context.link_acceptor).get_or_init(|| Box::new(accept_link));
    }

    /// Sets `is_busy` in this node's status.
    pub fn set_busy(&self, is_busy: bool) {
        self.context.is_busy.store(is_busy, Relaxed);
    }

    /// Resolves once the cursor of the applied records meets `condition`.
    pub async fn wait_for_cursor(&self, condition: impl FnMut(&Cursor) -> bool) {
        self.context.local.wait_for_cursor(condition).await;
    }

    /// Resolves once this node serves reads, or if `is_serving` is false once it does not.
    pub async fn wait_for_serving(&self, is_serving: bool) {
        let is_reached =
            |lifecycle: &Lifecycle| lifecycle.get_serving_store().is_some() == is_serving;
        self.context.local.wait_for_lifecycle(is_reached).await;
    }
}

pub(crate) fn accept_peer(context: &Arc<Context>, peer: IncomingPeer) {
    let context = context.clone();
    tokio::spawn(async move {
        match (
            context.config.transport.accept(peer).await,
            context.link_acceptor.get(),
        ) {
            (Ok(connection), Some(accept_link)) => accept_link(connection),
            (Ok(_), None) => {}
            (Err(error), _) => tracing::debug!(%error, "a forwarding link's handshake failed"),
        }
    });
}
