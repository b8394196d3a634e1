//! The state that all connections of the process share.

use crate::clients::ClientRegistry;
use crate::event_loop::EventLoop;
use crate::machine;
use crate::metrics::{CommandKind, HistogramSnapshot};
use crate::sentinel::{Demotion, SentinelEvents};
use crate::settings::{BLOCKING_READS_PER_CORE, Settings};
use crate::write_gate::WriteGate;
use crate::write_order::{AcceptOrder, RecentWrites};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Instant;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use vecgraft_cluster::Node;
use vecgraft_model::CommandError;
use vecgraft_store::Store;

pub struct Server<B = Arc<Node>> {
    pub node: B,
    pub settings: Settings,
    pub port: u16,
    pub start_time: Instant,
    pub clients: Arc<ClientRegistry>,
    pub event_loops: Vec<EventLoop>,
    pub sentinel_events: SentinelEvents,
    pub demotion: Demotion,
    pub write_gate: Arc<WriteGate>,
    pub accept_order: AcceptOrder,
    /// Held while a write is submitted, so that it has the order of the log.
    pub recent_writes: Mutex<RecentWrites>,
    /// Its blocking threads are the pool for expensive reads.
    pub control_runtime: Handle,
    /// One for each pool thread. A read that never blocks takes a whole core's share.
    pub pool_permits: Arc<Semaphore>,
    /// Cancelled when shutdown begins.
    pub shutdown: CancellationToken,
}

impl Server {
    /// Waits for a turn on the pool. Each connection waits for its job, which bounds the queue.
    pub async fn acquire_pool_permits(&self) -> OwnedSemaphorePermit {
        let may_block = (self.node.get_serving_store()).map(|store| store.may_block_on_vectors());
        let permit_count = match may_block {
            Ok(false) => BLOCKING_READS_PER_CORE as u32,
            Ok(true) | Err(_) => 1,
        };
        let permits = self.pool_permits.clone().acquire_many_owned(permit_count);
        permits.await.expect("the semaphore is never closed")
    }

    pub async fn read_on_pool<T: Send + 'static>(
        &self,
        permits: OwnedSemaphorePermit,
        read: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, CommandError> {
        let node = self.node.clone();
        let job = self.control_runtime.spawn_blocking(move || {
            let _permits = permits;
            Ok(read(&*node.get_serving_store()?))
        });
        job.await
            .unwrap_or_else(|_| Err(CommandError::Loading("the node is shutting down".into())))
    }

    pub fn check_own_readiness(&self) -> Result<(), String> {
        match self.shutdown.is_cancelled() {
            true => Err("shutting down".into()),
            false => self
                .node
                .get_status()
                .check_ready(self.settings.ready_max_lag_ms),
        }
    }

    /// Returns the size of the data, or of the whole process while no data is served.
    pub fn get_used_memory_bytes(&self) -> u64 {
        let store = self.node.get_serving_store();
        store.map_or_else(
            |_| machine::read_resident_bytes(),
            |store| store.get_used_bytes(),
        )
    }

    pub fn sum_latencies(&self, kind: CommandKind) -> HistogramSnapshot {
        let event_loops = self.event_loops.iter();
        HistogramSnapshot::sum(event_loops.map(|event_loop| &event_loop.latencies[kind as usize]))
    }
}
