//! The handle through which the server uses a node.

use crate::context::Context;
use crate::local_state::CheckpointTotals;
use crate::temporary_directory::TemporaryDirectory;
use crate::{NodeError, PendingWrite, StoreGuard, holders, stream, topology};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use vecgraft_log::LogUsage;
use vecgraft_model::{CommandError, NodeStatus, Position, ServingState, Transaction};
use vecgraft_transport::{IncomingPeer, Service};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A running node. Its threads last as long as the process. Its futures run on any tokio runtime.
pub struct Node {
    pub(crate) context: Arc<Context>,
    pub(crate) temporary_directory: Mutex<Option<TemporaryDirectory>>,
}

impl Node {
    /// Returns why the process must end although its data is intact.
    pub async fn wait_for_fatal_error(&self) -> &str {
        self.context.local.fatal_error.wait().await
    }

    /// Returns the store if this node may serve reads, or else `LOADING`. Takes no lock.
    #[inline]
    pub fn get_serving_store(&self) -> Result<StoreGuard, CommandError> {
        let store = self.context.local.get_serving_store();
        store.ok_or_else(|| self.context.describe_loading())
    }

    /// The write pipeline notices the loss of the store only at its next batch.
    pub fn is_accepting_writes(&self) -> bool {
        self.context.writes.is_accepting() && self.context.local.get_serving_store().is_some()
    }

    /// Returns whether a whole batch of writes waits to be planned, or one has waited for over `max_wait`.
    pub fn has_write_backlog(&self, max_wait: Duration) -> bool {
        self.context.writes.is_delayed(max_wait)
    }

    /// Resolves once the write queue has capacity. Await it before each [`Self::submit`].
    pub async fn wait_for_write_capacity(&self) {
        self.context.writes.wait_for_capacity().await;
    }

    /// Queues `transaction`, which holds about `byte_count` bytes of memory. Transactions take
    /// effect in the order of these calls.
    pub fn submit(&self, transaction: Transaction, byte_count: usize) -> PendingWrite {
        let context = &self.context;
        // A new leader that already serves reads accepts writes after one more commit.
        let is_about_to_accept = || context.is_leader() && self.get_serving_store().is_ok();
        if context.writes.is_accepting() || is_about_to_accept() {
            context.writes.push_transaction(transaction, byte_count)
        } else {
            PendingWrite::from_error(context.describe_write_refusal())
        }
    }

    /// Returns the time from which every write has passed through [`Self::submit`], or the error with
    /// which that refuses writes.
    pub fn get_leadership_start(&self) -> Result<Instant, CommandError> {
        (self.context.find_leadership_start()).ok_or_else(|| self.context.describe_write_refusal())
    }

    /// Calls `observer` now, and between the start of each later leadership and its first record.
    pub fn observe_leaderships(&self, observer: impl Fn() + Send + Sync + 'static) {
        self.context
            .leadership_observer
            .get_or_init(|| Box::new(observer))();
    }

    /// Resolves once this node has applied `position`, or fails with `TIMEOUT`.
    pub async fn wait_for_position(
        &self,
        position: Position,
        max_wait: Duration,
    ) -> Result<(), CommandError> {
        let local = &self.context.local;
        let reached = local.wait_for_cursor(|cursor| cursor.position >= position);
        timeout(max_wait, reached).await.map_err(|_| {
            CommandError::Timeout(format!(
                "this node is at position {} after {} ms: expected at least {position}",
                local.get_cursor().position,
                max_wait.as_millis()
            ))
        })?;
        self.check_position(position).await
    }

    /// Fails if a client can have received `position` only from a sibling of this node's history.
    pub async fn check_position(&self, position: Position) -> Result<(), CommandError> {
        match position.0 > 0
            && self
                .context
                .get_consensus()
                .is_position_skipped(position, self.get_applied_position())
                .await
        {
            true => Err(CommandError::Invalid(format!(
                "position {position} belongs to another history than this node's, which FAILOVER FORCE began without its writes"
            ))),
            false => Ok(()),
        }
    }

    /// Waits until `replica_count` other nodes have applied this node's write at `position`, or for
    /// `max_wait`, and returns how many have. Returns 0 at once if `FAILOVER FORCE` has abandoned it.
    pub async fn wait_for_replicas(
        &self,
        position: Position,
        replica_count: usize,
        max_wait: Duration,
    ) -> usize {
        let (context, topology) = (&self.context, &self.context.topology);
        let count_replicas = || {
            // In this order, the lineage is that of the write: a node records the abandoned positions
            // before it replaces its store.
            let lineage = context.local.get_lifecycle().progress.lineage;
            if topology.is_abandoned(position) {
                return 0;
            }
            let nodes = self.list_nodes().into_iter();
            let others = nodes.filter(|node| node.address != context.config.address);
            let serving = others.filter(|node| node.state == ServingState::Serving);
            (serving.filter_map(|node| node.history_point))
                .filter(|point| lineage.is_applied_at(position, *point))
                .count()
        };
        let has_ended = || count_replicas() >= replica_count || topology.is_abandoned(position);
        self.poll_until(max_wait, has_ended).await;
        count_replicas()
    }

    /// While `reason` is set, writes that add data get `OOM` with it.
    pub fn set_memory_shortage(&self, reason: Option<String>) {
        *self.context.local.memory_shortage.lock() = reason;
    }

    pub fn get_log_usage(&self) -> LogUsage {
        self.context.log.get_usage()
    }

    /// Returns `log_rank` of `INFO`, or `None` while the end of the log has not been read.
    pub fn format_log_rank(&self) -> Option<String> {
        self.context.format_log_rank()
    }

    pub fn get_cluster_name(&self) -> Option<&str> {
        self.context.config.transport.get_cluster_name()
    }

    /// Returns the random id of the cluster whose data this node holds, or else is about to fetch.
    pub fn get_cluster_id(&self) -> Option<u64> {
        let lifecycle = self.context.local.get_lifecycle();
        let local_id =
            (lifecycle.get_local_history()).and_then(|(lineage, _)| lineage.get_cluster_id());
        local_id.or_else(|| {
            self.context
                .topology
                .get_primary()?
                .lineage
                .get_cluster_id()
        })
    }

    pub fn get_applied_index(&self) -> vecgraft_model::LogIndex {
        self.context.local.get_cursor().log_index
    }

    pub fn get_status(&self) -> NodeStatus {
        self.context.get_status()
    }

    /// Returns the running nodes of the cluster, this one included, and the voters that are
    /// unreachable, ordered by address.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        self.context.list_nodes()
    }

    /// Includes a voter that runs as a read replica, because it cannot vote with its flags.
    pub fn count_voters(&self) -> usize {
        self.context.list_voters().len()
    }

    /// The second stage of a sync yields while `read_utilization` reports busy event loops. It must not block.
    pub fn set_utilization_reader(
        &self,
        read_utilization: impl Fn() -> f32 + Send + Sync + 'static,
    ) {
        let _ = (self.context.read_utilization).set(Box::new(read_utilization));
    }

    /// Sets the rate in this node's status.
    pub fn set_searches_per_second(&self, rate: u64) {
        self.context.searches_per_second.store(rate, Relaxed);
    }

    /// Takes over a connection whose first, unread byte is `vecgraft_transport::PEER_MARKER`.
    /// `accept_link` gets one of `Service::Forwarding`.
    pub fn accept_peer(
        &self,
        socket: std::net::TcpStream,
        accept_link: impl FnOnce(IncomingPeer) + Send + 'static,
    ) {
        let context = self.context.clone();
        self.context.runtime.spawn(async move {
            if let Err(error) = serve_peer(&context, socket, accept_link).await {
                tracing::debug!(%error, "a connection from another node ended");
            }
        });
    }

    /// Hands leadership to another voter if one can take it, and stops taking part in the cluster.
    /// Reads keep working until the process exits.
    pub async fn shutdown(&self) {
        let context = &self.context;
        let batch_guard = context.writes.batch_lock.write().await;
        context.get_consensus().shutdown().await;
        crate::checkpointer::finish_first_checkpoint(context).await;
        context.shutdown.cancel();
        drop(batch_guard);
        let log = context.log.clone();
        self.run_blocking(move || log.close()).await;
        self.temporary_directory.lock().take();
    }

    pub fn get_checkpoint_totals(&self) -> CheckpointTotals {
        self.context.local.diagnostics.lock().checkpoint_totals
    }

    /// Returns once `condition` holds or `max_wait` has passed.
    pub(crate) async fn poll_until(&self, max_wait: Duration, condition: impl Fn() -> bool) {
        let start_time = Instant::now();
        while !condition() && start_time.elapsed() < max_wait {
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}

async fn serve_peer(
    context: &Arc<Context>,
    socket: std::net::TcpStream,
    accept_link: impl FnOnce(IncomingPeer),
) -> Result<(), NodeError> {
    let transport = &context.config.transport;
    let peer = transport.read_preamble(socket).await?;
    match peer.get_service() {
        Service::Consensus => context.get_consensus().accept_peer(peer),
        Service::Transfer => context.get_transfer().accept_peer(peer),
        Service::Reads => holders::accept_peer(context, peer),
        Service::Forwarding => accept_link(peer),
        Service::Stream => stream::send_stream(context, transport.accept(peer).await?).await?,
        Service::Topology => topology::answer_polls(context, transport.accept(peer).await?).await?,
    }
    Ok(())
}
