//! A node's entry point for sending and fetching snapshots.

use crate::error::Refusal;
use crate::member::Member;
use crate::planning::SwarmId;
use crate::planning::admission::Admission;
use crate::protocol::JoinRequest;
use crate::receive_window::SendPaths;
use crate::serve::{COPY_BUDGET_BYTES, serve_peer};
use crate::sink::ChunkSink;
use crate::swarm::SwarmRegistry;
use crate::unfair_mutex::UnfairMutex;
use crate::{Fetch, TransferError};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::{RwLock, Semaphore};
use vecgraft_log::Log;
use vecgraft_model::{NodeAddress, NodeStatus, SyncProgress};
use vecgraft_store::{Loader, LoaderOptions, Manifest, SnapshotError, Store, StoreOptions};
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, Transport};

/// What a transfer needs from its node. The methods are called often and must not block.
pub trait TransferHost: Send + Sync {
    /// Returns the store if it is verified and has all vectors.
    fn get_complete_store(&self) -> Option<Arc<Store>>;
    /// Returns the store if it serves reads. It may lack vectors.
    fn get_serving_store(&self) -> Option<Arc<Store>>;
    fn list_nodes(&self) -> Vec<NodeStatus>;
    /// Returns the lag of the local log, or zero while there is no primary.
    fn get_stream_lag(&self) -> Duration;
    /// Returns whether a message of the stream has begun to arrive and is incomplete.
    fn is_stream_in_transit(&self) -> bool;
    /// Returns the share of their time for which the event loops have lately been busy.
    fn get_search_utilization(&self) -> f32;
}

pub struct Transfer {
    pub(crate) address: NodeAddress,
    pub(crate) transport: Arc<Transport>,
    pub(crate) log: Arc<Log>,
    pub(crate) host: Arc<dyn TransferHost>,
    pub(crate) swarms: SwarmRegistry,
    /// One for each stage, so that nodes which serve already take no slot from those that do not.
    admissions: [UnfairMutex<Admission>; 2],
    pub(crate) send_paths: SendPaths,
    /// Until then this node counts as sending a first stage.
    pub(crate) first_stage_deadline: UnfairMutex<Instant>,
    /// One permit for each byte.
    pub(crate) copy_budget: Semaphore,
    pub(crate) document_export_pool: rayon::ThreadPool,
    pub(crate) scrub_lock: Mutex<()>,
    /// Held exclusively from a request for a snapshot until its graph headers can be relayed.
    pub(crate) join_lock: RwLock<()>,
    /// The state of the latest fetch.
    pub(crate) member: Mutex<Weak<Member>>,
    pub(crate) first_stage_bytes: AtomicU64,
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
            address,
            transport,
            log,
            host,
            swarms: SwarmRegistry::default(),
            admissions: std::array::from_fn(|_| UnfairMutex::new(Admission::for_donor())),
            send_paths: SendPaths::default(),
            first_stage_deadline: UnfairMutex::new(Instant::now()),
            copy_budget: Semaphore::new(COPY_BUDGET_BYTES),
            document_export_pool: export_pool.expect("cannot start the document export threads"),
            scrub_lock: Mutex::default(),
            join_lock: RwLock::default(),
            member: Mutex::default(),
            first_stage_bytes: AtomicU64::new(0),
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
        let _guard = self.join_lock.write().await;
        let swarm = self.join_swarm(JoinRequest::Snapshot).await?;
        let result = swarm.grant.manifest.check_memory_limit(&store_options);
        if !matches!(result, Err(SnapshotError::InsufficientMemory { required_bytes, .. }) if required_bytes <= loader_options.min_memory_limit_bytes)
        {
            result?;
        }
        let manifest = swarm.fetch_manifest(&self.transport).await?;
        let loader = Loader::new(store_options, loader_options, manifest)?;
        Ok(Fetch::new(
            self.clone(),
            swarm,
            ChunkSink::Snapshot(Box::new(loader)),
        ))
    }

    /// Returns the progress of the fetch that is running, if any.
    pub fn get_progress(&self) -> Option<SyncProgress> {
        let member = self.get_member()?;
        Some(SyncProgress {
            received_bytes: member.loaded_bytes.load(Relaxed),
            total_bytes: member.manifest.get_total_bytes(),
            elapsed_ms: member.start_time.elapsed().as_millis() as u64,
        })
    }

    /// Returns the chunk bytes that the last complete first stage had on the wire, or 0.
    pub fn get_first_stage_bytes(&self) -> u64 {
        self.first_stage_bytes.load(Relaxed)
    }

    fn get_member(&self) -> Option<Arc<Member>> {
        (self.member.lock().upgrade()).filter(|member| !member.has_left())
    }

    pub(crate) fn find_member(&self, swarm_id: SwarmId) -> Option<Arc<Member>> {
        self.get_member()
            .filter(|member| member.swarm_id == swarm_id)
    }

    pub(crate) fn get_donor_store(&self, needs_vectors: bool) -> Result<Arc<Store>, Refusal> {
        (self.host.get_complete_store())
            .or_else(|| self.host.get_serving_store().filter(|_| !needs_vectors))
            .ok_or(Refusal::NotServing)
    }

    pub(crate) fn get_admission(&self, manifest: &Manifest) -> &UnfairMutex<Admission> {
        &self.admissions[usize::from(manifest.is_vectors_only())]
    }
}
