//! A node's entry point for sending and fetching snapshots.

use crate::pacer::Pacer;
use crate::protocol::{
    Hello, JoinGrant, JoinReply, JoinRequest, RECEIVE_TIMEOUT, receive_after_heartbeats,
    receive_chunk_bytes,
};
use crate::round::{ChunkSink, Round};
use crate::serve::{COPY_BUDGET_BYTES, MAX_DONOR_CONNECTION_COUNT, serve_peer};
use crate::swarm::SwarmRegistry;
use crate::{Fetch, TransferError};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Instant;
use tokio::sync::Semaphore;
use vecgraft_log::Log;
use vecgraft_model::{NodeAddress, NodeRole, NodeStatus, ServingState, SyncProgress};
use vecgraft_store::{Loader, LoaderOptions, Manifest, SnapshotError, Store, StoreOptions};
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, PeerConnection, Service, Transport};

/// A node that lags more is the last choice: the log after its manifest may be purged elsewhere.
const MAX_PREFERRED_LAG_MS: u64 = 2000;

/// What a transfer needs from its node. Both methods are called often and must not block.
pub trait TransferHost: Send + Sync {
    /// Returns the store if it is verified and has all vectors.
    fn get_donor_store(&self) -> Option<Arc<Store>>;
    fn list_nodes(&self) -> Vec<NodeStatus>;
}

pub struct Transfer {
    pub(crate) address: NodeAddress,
    pub(crate) transport: Arc<Transport>,
    pub(crate) log: Arc<Log>,
    pub(crate) host: Arc<dyn TransferHost>,
    pub(crate) swarms: SwarmRegistry,
    pub(crate) connection_permits: Arc<Semaphore>,
    /// One permit for each byte.
    pub(crate) copy_budget: Semaphore,
    pub(crate) document_export_pool: rayon::ThreadPool,
    pub(crate) pacer: Pacer,
    pub(crate) scrub_lock: Mutex<()>,
    /// The latest round, and when its fetch began.
    round: Mutex<(Weak<Round>, Instant)>,
}

pub(crate) struct JoinedSwarm {
    pub origin_address: NodeAddress,
    pub grant: JoinGrant,
    pub connection: PeerConnection,
}

impl JoinedSwarm {
    /// Receives the graph headers that follow the grant, and returns its manifest with them.
    pub async fn receive_manifest(&mut self) -> Result<Manifest, TransferError> {
        let mut headers = Vec::new();
        for _ in 0..self.grant.graph_header_count {
            let payload = receive_after_heartbeats(&mut self.connection, || {}).await?;
            let mut header = Vec::new();
            receive_chunk_bytes(&mut self.connection, payload, &mut header, || {}).await?;
            headers.push(Bytes::from(header).into());
        }
        let mut manifest = self.grant.manifest.clone();
        manifest.put_graph_headers(headers);
        Ok(manifest)
    }
}

impl Transfer {
    /// Panics if threads cannot be started.
    pub fn new(
        address: NodeAddress,
        transport: Arc<Transport>,
        log: Arc<Log>,
        host: Arc<dyn TransferHost>,
    ) -> Arc<Self> {
        let export_pool = roles::TRANSFER_EXPORT.create_pool();
        Arc::new(Self {
            pacer: Pacer::start(transport.clone()).expect("cannot start the pacer thread"),
            address,
            transport,
            log,
            host,
            swarms: SwarmRegistry::default(),
            connection_permits: Arc::new(Semaphore::new(MAX_DONOR_CONNECTION_COUNT)),
            copy_budget: Semaphore::new(COPY_BUDGET_BYTES),
            document_export_pool: export_pool.expect("cannot start the document export threads"),
            scrub_lock: Mutex::default(),
            round: Mutex::new((Weak::new(), Instant::now())),
        })
    }

    /// Serves a connection of [`Service::Transfer`] on a new thread.
    pub fn accept_peer(self: &Arc<Self>, peer: IncomingPeer) {
        let transfer = self.clone();
        let spawned = roles::TRANSFER_SERVE.spawn_task(async move {
            if let Err(error) = serve_peer(&transfer, peer).await {
                tracing::debug!(%error, "a transfer connection ended");
            }
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "cannot start a thread for a transfer connection");
        }
    }

    /// Obtains a first-stage manifest. Tries each serving node once, and fails at once if there is none, or if
    /// the data exceed the memory limit of `store_options`.
    pub async fn begin_fetch(
        self: &Arc<Self>,
        store_options: StoreOptions,
        loader_options: LoaderOptions,
    ) -> Result<Fetch, TransferError> {
        let mut swarm = self.join_swarm(JoinRequest::Snapshot, None).await?;
        let result = swarm.grant.manifest.check_memory_limit(&store_options);
        if !matches!(result, Err(SnapshotError::InsufficientMemory { required_bytes, .. }) if required_bytes <= loader_options.min_memory_limit_bytes)
        {
            result?;
        }
        let manifest = swarm.receive_manifest().await?;
        let loader = Loader::new(store_options, loader_options, manifest)?;
        Ok(Fetch::new(
            self.clone(),
            swarm,
            ChunkSink::Snapshot(Box::new(loader)),
        ))
    }

    /// Returns the progress of the fetch that is running, if any.
    pub fn get_progress(&self) -> Option<SyncProgress> {
        let round = self.get_round()?;
        Some(SyncProgress {
            received_bytes: round.loaded_bytes.load(Relaxed),
            total_bytes: round.manifest.get_total_bytes(),
            elapsed_ms: self.round.lock().1.elapsed().as_millis() as u64,
        })
    }

    pub(crate) fn get_round(&self) -> Option<Arc<Round>> {
        self.round
            .lock()
            .0
            .upgrade()
            .filter(|round| !round.has_ended())
    }

    pub(crate) fn publish_round(&self, round: &Arc<Round>, start_time: Instant) {
        *self.round.lock() = (Arc::downgrade(round), start_time);
    }

    /// Lists serving nodes with all vectors, in order of preference as the origin. Nodes that start together see the
    /// same order, so they meet in one swarm. Voters come first because they are never behind
    /// for long and the set rarely changes; among them the primary, the busiest, comes last.
    pub(crate) fn list_donors(&self, needs_graph: bool) -> Vec<NodeAddress> {
        let mut nodes = self.host.list_nodes();
        nodes.retain(|node| {
            node.state == ServingState::Serving
                && node.has_all_vectors()
                && (node.holds_shared_graph || !needs_graph)
                && node.address != self.address
        });
        let get_rank = |node: &NodeStatus| match node.role {
            _ if node.lag_ms > MAX_PREFERRED_LAG_MS => 3,
            NodeRole::Voter => 0,
            NodeRole::Primary => 1,
            NodeRole::ReadReplica => 2,
        };
        nodes.sort_by(|left, right| {
            (get_rank(left), &left.address).cmp(&(get_rank(right), &right.address))
        });
        nodes.into_iter().map(|node| node.address).collect()
    }

    /// Joins at the first serving node that accepts. `suspect_address` is tried last.
    pub(crate) async fn join_swarm(
        &self,
        request: JoinRequest,
        suspect_address: Option<&str>,
    ) -> Result<JoinedSwarm, TransferError> {
        let needs_graph = !matches!(request, JoinRequest::Vectors { .. });
        let hello = Hello::Join {
            address: self.address.clone(),
            request,
        };
        let mut addresses = self.list_donors(needs_graph);
        addresses.sort_by_key(|address| Some(address.as_str()) == suspect_address);
        let mut last_error = match needs_graph {
            true => TransferError::NoDonor,
            false => TransferError::NoVectorDonor,
        };
        for address in addresses {
            match self.join_swarm_at(&address, &hello).await {
                Ok(swarm) => return Ok(swarm),
                Err(error) => {
                    tracing::debug!(address, %error, "cannot obtain a manifest");
                    last_error = error;
                }
            }
        }
        Err(last_error)
    }

    async fn join_swarm_at(
        &self,
        address: &str,
        hello: &Hello,
    ) -> Result<JoinedSwarm, TransferError> {
        let mut connection = self.transport.connect(address, Service::Transfer).await?;
        connection.send_unless_idle(hello, RECEIVE_TIMEOUT).await?;
        let reply: JoinReply = receive_after_heartbeats(&mut connection, || {}).await?;
        Ok(JoinedSwarm {
            origin_address: address.to_owned(),
            grant: reply?,
            connection,
        })
    }
}
