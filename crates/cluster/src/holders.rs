//! Connects a serving store that lacks vectors to the nodes that hold them, and serves such nodes.

use crate::context::Context;
use crate::local_state::Lifecycle;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::timeout;
use vecgraft_holder::{
    EXCLUDED_RANK, Holder, HolderClient, HolderHost, HolderServer, ReadHorizon, ReaderStatus,
};
use vecgraft_model::{LogIndex, NodeRole, NodeStatus, ServingState};
use vecgraft_store::Store;
use vecgraft_threads::roles;
use vecgraft_transport::IncomingPeer;

/// Half the interval at which the list of nodes changes.
const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the rank of every role.
const DISK_RANK: u8 = 3;
/// Exceeds the rank of every node that does not lag.
const LAGGING_RANK: u8 = 2 * DISK_RANK;
/// A request for a recent vector waits until its holder has applied the write.
const MAX_HOLDER_LAG_MS: u64 = 1000;
/// The read replicas to which one node keeps links.
const MAX_REPLICA_HOLDER_COUNT: usize = 8;
/// A node that reaches this many current read replicas with vectors in memory keeps no link to a voter.
const SUFFICIENT_REPLICA_HOLDER_COUNT: usize = 3;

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

/// Keeps connections to holders while the serving store has absent vectors.
pub(crate) async fn track_holders(context: Arc<Context>) {
    let (mut client, mut horizon) = (None, ReadHorizon::default());
    let hasher = RandomState::new();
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
                let mut nodes = context.list_nodes();
                nodes.retain(|node| node.address != context.config.address);
                let holders = select_holders(nodes, &hasher, |own| client.is_connected(own));
                client.set_holders(&holders);
                // The list of nodes can be empty during an election.
                if let Some(best_rank) = holders.iter().map(|holder| holder.rank).min() {
                    let can_keep = !store.options.vector_storage.is_remote();
                    client.set_popular_fetching(can_keep && is_disk_rank(best_rank));
                }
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

/// Lagging nodes come last, and vectors in memory before vectors on disk. Among equals, read replicas
/// come first and the primary last.
fn get_rank(node: &NodeStatus) -> u8 {
    let role_rank = match node.role {
        NodeRole::ReadReplica => 0,
        NodeRole::Voter => 1,
        NodeRole::Primary => 2,
    };
    role_rank
        + DISK_RANK * u8::from(node.stores_vectors_on_disk)
        + LAGGING_RANK * u8::from(node.lag_ms > MAX_HOLDER_LAG_MS)
}

/// A holder in memory computes a distance in less time than this node installs a vector. One on disk reads
/// the vector either way, and its disk limits all nodes that ask it.
fn is_disk_rank(rank: u8) -> bool {
    rank % LAGGING_RANK >= DISK_RANK
}

/// `hasher` differs between nodes, so that they spread over the read replicas.
fn select_holders(
    mut nodes: Vec<NodeStatus>,
    hasher: &RandomState,
    is_connected: impl Fn(&str) -> bool,
) -> Vec<Holder> {
    nodes.retain(|node| node.state == ServingState::Serving && node.has_all_vectors());
    nodes.sort_by_cached_key(|node| {
        (
            node.is_voter(),
            get_rank(node),
            hasher.hash_one(&node.address),
        )
    });
    let connected_replicas = (nodes.iter().take(MAX_REPLICA_HOLDER_COUNT))
        .filter(|node| get_rank(node) == 0 && is_connected(&node.address));
    let needs_voters = connected_replicas.count() < SUFFICIENT_REPLICA_HOLDER_COUNT;
    Vec::from_iter(nodes.into_iter().enumerate().map(|(index, node)| {
        let is_selected = match node.is_voter() {
            true => needs_voters,
            false => index < MAX_REPLICA_HOLDER_COUNT,
        };
        Holder {
            rank: if is_selected {
                get_rank(&node)
            } else {
                EXCLUDED_RANK
            },
            address: node.address,
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn select_a_few_replicas_and_the_voters_unless_enough_replicas_are_connected() {
        for (replica_count, is_connected, lag_ms, expected_count) in [
            (2, true, 0, 5),
            (3, true, 0, 3),
            (3, true, 12_000, 6),
            (100, true, 0, 8),
            (100, false, 0, 11),
        ] {
            let nodes = (0..replica_count + 3).map(|index| NodeStatus {
                address: index.to_string(),
                role: if index < 3 {
                    NodeRole::Voter
                } else {
                    NodeRole::ReadReplica
                },
                state: ServingState::Serving,
                local_vector_percent: 100,
                lag_ms: if index < 3 { 0 } else { lag_ms },
                ..NodeStatus::default()
            });
            let mut holders =
                select_holders(nodes.collect(), &RandomState::new(), |_| is_connected);
            holders.retain(|holder| holder.rank != EXCLUDED_RANK);
            assert_eq!(holders.len(), expected_count);
        }
    }
}
