//! Connects a serving store that lacks vectors to the nodes that hold them, and serves such nodes.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::timeout;
use vecgraft_holder::{Holder, HolderClient, HolderHost, HolderServer, ReadHorizon, ReaderStatus};
use vecgraft_model::{LogIndex, NodeRole, NodeStatus, ServingState};
use vecgraft_store::Store;
use vecgraft_threads::roles;
use vecgraft_transport::IncomingPeer;

/// Half the interval at which the list of nodes changes.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the rank of every role.
const DISK_RANK: u8 = 3;

pub(crate) struct HolderService {
    server: Arc<HolderServer>,
    runtime: Handle,
}

impl HolderService {
    /// Most nodes never use the threads, but at the first request none may be available.
    pub fn start() -> std::io::Result<Self> {
        Ok(Self {
            server: Arc::default(),
            runtime: roles::HOLDER.start_runtime()?,
        })
    }
}

impl HolderHost for Context {
    fn get_serving_store(&self) -> Option<Arc<Store>> {
        self.local.get_serving_store().map(|store| store.clone())
    }

    async fn wait_for_index(&self, log_index: LogIndex) {
        (self
            .local
            .wait_for_cursor(|cursor| cursor.log_index >= log_index))
        .await;
    }
}

pub(crate) fn accept_peer(context: &Arc<Context>, peer: IncomingPeer) {
    let host = context.clone();
    context.holders.runtime.spawn(async move {
        let result = async {
            let connection = host.config.transport.accept(peer).await?;
            let server = host.holders.server.clone();
            server.serve_connection(host.clone(), connection).await
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, "a connection from a node without vectors ended");
        }
    });
}

/// Keeps connections to all holders while the serving store has absent vectors.
pub(crate) async fn track_holders(context: Arc<Context>) {
    let (mut client, mut horizon) = (None, ReadHorizon::default());
    loop {
        let store = HolderHost::get_serving_store(&*context);
        match store.as_ref().filter(|store| store.has_absent_vectors()) {
            Some(store) => {
                let client = client.get_or_insert_with(|| {
                    let runtime = context.holders.runtime.clone();
                    Arc::new(HolderClient::new(context.config.transport.clone(), runtime))
                });
                store.holders.get_or_init(|| client.clone());
                client.set_status(ReaderStatus::describe_store(store, &mut horizon));
                client.set_holders(&list_holders(context.list_nodes(), &context.config.address));
            }
            None => client.iter().for_each(|client| client.close_links()),
        }
        let was_serving = store.is_some();
        drop(store);
        let has_changed =
            |lifecycle: &Lifecycle| lifecycle.get_serving_store().is_some() != was_serving;
        let _ = timeout(
            REFRESH_INTERVAL,
            context.local.wait_for_lifecycle(has_changed),
        )
        .await;
    }
}

/// Vectors in memory come before vectors on disk. Among equals, read replicas come first and the
/// primary last.
fn list_holders(nodes: Vec<NodeStatus>, own_address: &str) -> Vec<Holder> {
    let complete_nodes = nodes.into_iter().filter(|node| {
        node.state == ServingState::Serving && node.has_all_vectors() && node.address != own_address
    });
    Vec::from_iter(complete_nodes.map(|node| {
        let role_rank = match node.role {
            NodeRole::ReadReplica => 0,
            NodeRole::Voter => 1,
            NodeRole::Primary => 2,
        };
        Holder {
            rank: role_rank + DISK_RANK * u8::from(node.stores_vectors_on_disk),
            address: node.address,
        }
    }))
}
