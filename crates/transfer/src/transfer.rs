//! A node's entry point for sending and fetching snapshots.

use crate::admission::Admission;
use crate::join::SharedManifest;
use crate::protocol::JoinRequest;
use crate::receive_window::BaseRoundTrip;
use crate::round::{ChunkSink, Round};
use crate::serve::serve_peer;
use crate::sources::MAX_PEER_COUNT;
use crate::swarm::SwarmRegistry;
use crate::{Fetch, TransferError};
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Instant;
use tokio::sync::{Semaphore, watch};
use vecgraft_log::Log;
use vecgraft_model::{NodeAddress, NodeStatus, SyncProgress};
use vecgraft_store::{Loader, LoaderOptions, Store, StoreOptions};
use vecgraft_threads::roles;
use vecgraft_transport::{IncomingPeer, Transport};

/// Nodes that a donor sends to at once in each stage. A few fill its link even if one is slow, and
/// each of them passes the chunks on.
const MAX_DONOR_RECEIVER_COUNT: usize = 4;
/// For this many cores, one of a donor's connections keeps the priority of searches. Otherwise a sync
/// nearly stops on saturated donors, which is when replicas are added.
const CORES_PER_PRIORITY_CONNECTION: usize = 8;

/// What a transfer needs from its node. Both methods are called often and must not block.
pub trait TransferHost: Send + Sync {
    /// Returns the store if it is verified, and has all vectors or serves.
    fn get_donor_store(&self) -> Option<Arc<Store>>;
    fn list_nodes(&self) -> Vec<NodeStatus>;
}

pub struct Transfer {
    pub(crate) address: NodeAddress,
    pub(crate) transport: Arc<Transport>,
    pub(crate) log: Arc<Log>,
    pub(crate) host: Arc<dyn TransferHost>,
    pub(crate) swarms: SwarmRegistry,
    /// The stages have their own limits, so that vectors never keep a node from serving.
    pub(crate) first_stage_admission: Admission,
    pub(crate) second_stage_admission: Admission,
    pub(crate) relay_admission: Admission,
    pub(crate) priority_permits: Arc<Semaphore>,
    pub(crate) base_round_trip: BaseRoundTrip,
    pub(crate) shared_manifest: watch::Sender<SharedManifest>,
    pub(crate) document_export_pool: rayon::ThreadPool,
    pub(crate) scrub_lock: Mutex<()>,
    /// The latest round, and when its fetch began.
    round: Mutex<(Weak<Round>, Instant)>,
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
            first_stage_admission: Admission::new(MAX_DONOR_RECEIVER_COUNT),
            second_stage_admission: Admission::new(MAX_DONOR_RECEIVER_COUNT),
            relay_admission: Admission::new(MAX_PEER_COUNT),
            priority_permits: Arc::new(Semaphore::new(
                vecgraft_threads::get_core_count().div_ceil(CORES_PER_PRIORITY_CONNECTION),
            )),
            base_round_trip: BaseRoundTrip::default(),
            shared_manifest: watch::Sender::default(),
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
        let swarm = self.join_swarm(JoinRequest::Snapshot, None).await?;
        let manifest = swarm.manifest.clone();
        manifest.check_memory_limit(&store_options)?;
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
}
