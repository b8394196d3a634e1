//! Starts a node's threads, and is the handle through which the server uses it.

use crate::applier::Applier;
use crate::context::Context;
use crate::host::NodeHost;
use crate::rate_meter::RateMeter;
use crate::scheduling::request_short_time_slice;
use crate::temporary_directory::TemporaryDirectory;
use crate::topology::{self, Topology};
use crate::{NodeConfig, NodeError, PendingWrite, StoreGuard};
use crate::{calibration, checkpointer, graph_adoption, stream, write};
use parking_lot::Mutex;
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{io, thread};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use vecgraft_consensus::{Consensus, ConsensusConfig, Role};
use vecgraft_log::{Log, LogError, LogOptions, SyncMode};
use vecgraft_model::{CommandError, NodeStatus, Position, Transaction};
use vecgraft_persistence::{Checkpoints, LOG_DIRECTORY, create_disk_storage};
use vecgraft_transfer::Transfer;
use vecgraft_transport::{IncomingPeer, Service};
use vecgraft_vectors::StorageConfig;

/// Connections from other nodes that may be open at once, authenticated or not.
const MAX_PEER_CONNECTION_COUNT: usize = 1024;
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
const RUNTIME_THREAD_COUNT: usize = 2;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A running node. Its threads last as long as the process. Its futures run on any tokio runtime.
pub struct Node {
    pub(crate) context: Arc<Context>,
    peer_permits: Arc<Semaphore>,
    temporary_directory: Mutex<Option<TemporaryDirectory>>,
}

impl Node {
    /// Opens the data directory and returns while the data loads. Blocks the calling thread. A
    /// process can start only one node.
    pub fn start(config: NodeConfig) -> Result<Arc<Self>, NodeError> {
        // Otherwise the pool would take the name and the priority of the first thread that uses it.
        let pool = rayon::ThreadPoolBuilder::new().thread_name(|_| "worker".to_owned());
        pool.build_global().map_err(std::io::Error::other)?;
        let (directory, temporary_directory) = match &config.data_directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let temporary = TemporaryDirectory::create(&std::env::temp_dir())?;
                (temporary.get_path().to_owned(), Some(temporary))
            }
        };
        // This takes the directory lock, so it comes first.
        let checkpoints = config.data_directory.as_deref().map(Checkpoints::open);
        let checkpoints = checkpoints.transpose()?;
        let log = open_log(&directory.join(LOG_DIRECTORY), &config)?;
        let initial_bounds = log.get_bounds();
        let context = Arc::new(Context {
            checkpoints: Mutex::new(checkpoints),
            vector_storage: match config.stores_vectors_on_disk {
                true => create_disk_storage(&directory, &log)?,
                false => StorageConfig::Memory,
            },
            log,
            directory,
            config,
            local: Default::default(),
            follower: Default::default(),
            topology: Topology::new(),
            writes: Default::default(),
            search_rate: RateMeter::new(),
            runtime: start_runtime("replication", || {})?,
            shutdown: Default::default(),
            consensus: OnceLock::new(),
            transfer: OnceLock::new(),
        });

        let (snapshot_sender, snapshots) = mpsc::channel();
        let host = Arc::new(NodeHost::new(context.clone(), snapshot_sender));
        let (config, log) = (&context.config, &context.log);
        let (address, transport) = (&config.address, &config.transport);
        let transfer = Transfer::new(
            address.clone(),
            transport.clone(),
            log.clone(),
            host.clone(),
        );
        context.transfer.get_or_init(|| transfer);
        let consensus_config = get_consensus_config(config);
        let consensus = Consensus::start(consensus_config, log.clone(), transport.clone(), host);
        let consensus =
            start_runtime("consensus", request_short_time_slice)?.block_on(consensus)?;
        context.consensus.get_or_init(|| consensus);

        spawn_thread(&context, "applier", move |context| {
            request_short_time_slice();
            Applier::new(context).run(initial_bounds, snapshots)
        })?;
        spawn_thread(&context, "pipeline", |context| {
            request_short_time_slice();
            write::run_pipeline(context)
        })?;
        for _ in 0..rayon::current_num_threads() {
            spawn_thread(&context, "lookahead", write::run_lookahead)?;
        }
        spawn_thread(&context, "checkpointer", checkpointer::run_checkpointer)?;
        spawn_thread(&context, "calibration", calibration::run_calibration)?;
        let runtime = &context.runtime;
        runtime.spawn(topology::run_client(context.clone()));
        runtime.spawn(update_sync_mode(context.clone()));
        runtime.spawn(graph_adoption::run_adoption(context.clone()));
        Ok(Arc::new(Self {
            context,
            peer_permits: Arc::new(Semaphore::new(MAX_PEER_CONNECTION_COUNT)),
            temporary_directory: Mutex::new(temporary_directory),
        }))
    }

    /// Returns the store if this node may serve reads, or else `LOADING`. Takes no lock.
    #[inline]
    pub fn get_serving_store(&self) -> Result<StoreGuard, CommandError> {
        let store = self.context.local.get_serving_store();
        store.ok_or_else(|| self.context.describe_loading())
    }

    /// Resolves once the write queue has room. Await it before each [`Self::submit`].
    pub async fn wait_for_write_capacity(&self) {
        self.context.writes.wait_for_capacity().await;
    }

    /// Queues `transaction`. Transactions take effect in the order of these calls.
    pub fn submit(&self, transaction: Transaction) -> PendingWrite {
        let context = &self.context;
        // A new leader that already serves reads accepts writes after one more commit.
        let is_about_to_accept = || context.is_leader() && self.get_serving_store().is_ok();
        if context.writes.is_accepting() || is_about_to_accept() {
            context.writes.push_transaction(transaction)
        } else {
            PendingWrite::from_error(context.describe_write_refusal())
        }
    }

    /// Resolves once this node has applied `position`, or fails with `TIMEOUT`.
    pub async fn wait_for_position(
        &self,
        position: Position,
        max_wait: Duration,
    ) -> Result<(), CommandError> {
        let local = &self.context.local;
        let reached = local.wait_for_cursor(|cursor| cursor.position >= position);
        timeout(max_wait, reached).await.map(drop).map_err(|_| {
            CommandError::Timeout(format!(
                "this node is at position {} after {} ms: expected at least {position}",
                local.get_cursor().position,
                max_wait.as_millis()
            ))
        })
    }

    /// Waits until `replica_count` other nodes have applied `position`, or for `max_wait`, and
    /// returns how many have.
    pub async fn wait_for_replicas(
        &self,
        position: Position,
        replica_count: usize,
        max_wait: Duration,
    ) -> usize {
        let count_replicas = || {
            let nodes = self.list_nodes().into_iter();
            let others = nodes.filter(|node| node.address != self.context.config.address);
            let serving = others.filter(|node| node.state == vecgraft_model::ServingState::Serving);
            serving.filter(|node| node.position >= position).count()
        };
        self.poll_until(max_wait, || count_replicas() >= replica_count)
            .await;
        count_replicas()
    }

    pub fn get_log_usage(&self) -> vecgraft_log::LogUsage {
        self.context.log.get_usage()
    }

    pub fn get_status(&self) -> NodeStatus {
        self.context.get_status()
    }

    /// Returns the running nodes of the cluster, this one included, ordered by address. While no
    /// primary is reachable, the entries for other nodes are the last ones received.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        self.context.topology.list_nodes(self.get_status())
    }

    /// Adds to the search rate in this node's status.
    pub fn count_searches(&self, search_count: u64) {
        self.context.search_rate.add_events(search_count);
    }

    /// Takes over a connection whose first, unread byte is `vecgraft_transport::PEER_MARKER`.
    pub fn accept_peer(&self, socket: std::net::TcpStream) {
        let Ok(permit) = self.peer_permits.clone().try_acquire_owned() else {
            return;
        };
        let context = self.context.clone();
        self.context.runtime.spawn(async move {
            if let Err(error) = serve_peer(&context, socket).await {
                tracing::debug!(%error, "a connection from another node ended");
            }
            drop(permit);
        });
    }

    /// Hands leadership to another voter if one can take it, and stops taking part in the cluster.
    /// Reads keep working until the process exits.
    pub async fn shutdown(&self) {
        let context = &self.context;
        let batch_guard = context.writes.batch_lock.lock().await;
        context.get_consensus().shutdown().await;
        context.shutdown.cancel();
        drop(batch_guard);
        let log = context.log.clone();
        self.run_blocking(move || log.close()).await;
        self.temporary_directory.lock().take();
    }

    /// Returns once `condition` holds or `max_wait` has passed.
    pub(crate) async fn poll_until(&self, max_wait: Duration, condition: impl Fn() -> bool) {
        let start_time = std::time::Instant::now();
        while !condition() && start_time.elapsed() < max_wait {
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}

async fn serve_peer(context: &Context, socket: std::net::TcpStream) -> Result<(), NodeError> {
    let peer = IncomingPeer::read_preamble(socket).await?;
    let transport = &context.config.transport;
    match peer.get_service() {
        Service::Consensus => context.get_consensus().accept_peer(peer),
        Service::Transfer => context.get_transfer().accept_peer(peer),
        Service::Stream => stream::send_stream(context, transport.accept(peer).await?).await?,
        Service::Topology => topology::answer_polls(context, transport.accept(peer).await?).await?,
    }
    Ok(())
}

/// Opens the log. A damaged log is set aside on a node that can fetch its data from others.
fn open_log(directory: &Path, config: &NodeConfig) -> Result<Arc<Log>, NodeError> {
    let mut options = LogOptions {
        on_writer_start: request_short_time_slice,
        ..LogOptions::default()
    };
    if let Some(retention_bytes) = config.log_retention_bytes {
        options.min_retained_bytes = retention_bytes;
        options.segment_bytes =
            (retention_bytes / 4).clamp(MIN_SEGMENT_BYTES, options.segment_bytes);
    }
    match Log::open(directory, options.clone()) {
        Err(error @ LogError::Damaged { .. }) if !config.is_lone_primary() => {
            let damaged_directory = directory.with_extension("damaged");
            tracing::error!(%error, ?damaged_directory, "moving the damaged log aside");
            if damaged_directory.exists() {
                fs_err::remove_dir_all(&damaged_directory)?;
            }
            fs_err::rename(directory, &damaged_directory)?;
            Ok(Log::open(directory, options)?)
        }
        result => Ok(result?),
    }
}

/// Only a voter acknowledges writes with its disk, so a read replica fsyncs lazily.
async fn update_sync_mode(context: Arc<Context>) {
    let mut status = context.get_consensus().watch_status();
    loop {
        let role = status.borrow_and_update().role;
        context.log.set_sync_mode(match role {
            Role::Observer => SyncMode::Lazy,
            _ => SyncMode::Eager,
        });
        if status.changed().await.is_err() {
            return;
        }
    }
}

fn get_consensus_config(config: &NodeConfig) -> ConsensusConfig {
    ConsensusConfig {
        address: config.address.clone(),
        voters: match config.is_lone_primary() {
            true => vec![config.address.clone()],
            false => config.voters.clone(),
        },
        directory: config.data_directory.clone(),
        requires_durable: config.requires_durable,
    }
}

/// Starts a runtime that lasts as long as the process.
fn start_runtime(name: &str, on_thread_start: fn()) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(RUNTIME_THREAD_COUNT)
        .thread_name(name)
        .on_thread_start(on_thread_start)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

fn spawn_thread(
    context: &Arc<Context>,
    name: &str,
    run: impl FnOnce(Arc<Context>) + Send + 'static,
) -> io::Result<()> {
    let context = context.clone();
    let builder = thread::Builder::new().name(name.to_owned());
    builder.spawn(move || run(context)).map(drop)
}
