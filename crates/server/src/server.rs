//! The state that all connections of the process share.

use crate::admission::{Admission, ReadPool};
use crate::clients::ClientRegistry;
use crate::event_loop::EventLoop;
use crate::forwarding::Forwarding;
use crate::machine;
use crate::metrics::{CommandKind, HistogramSnapshot};
use crate::sentinel::{Demotion, SentinelEvents};
use crate::settings::Settings;
use crate::slow_log::SlowLog;
use crate::write_gate::WriteGate;
use crate::write_order::{AcceptOrder, RecentWrites};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;
use tokio_util::sync::CancellationToken;
use vecgraft_cluster::Node;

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
    pub admission: Arc<Admission>,
    pub read_pool: Arc<ReadPool>,
    pub forwarding: Forwarding,
    pub slow_log: SlowLog,
    pub won_election_count: AtomicU64,
    /// Cancelled when shutdown begins.
    pub shutdown: CancellationToken,
}

impl Server {
    pub fn check_own_readiness(&self) -> Result<(), String> {
        match self.shutdown.is_cancelled() {
            true => Err("shutting down".into()),
            false => self
                .node
                .get_status()
                .check_ready(self.settings.ready_max_lag_ms),
        }
    }

    /// Without the mark, new connections count as older than they are.
    pub fn mark_accept_queue(&self) {
        if let Err(error) = self.accept_order.mark_queue() {
            tracing::debug!(%error, "cannot read the accept queue");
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
}

impl<B> Server<B> {
    pub fn sum_latencies(&self, kind: CommandKind) -> HistogramSnapshot {
        let event_loops = self.event_loops.iter();
        HistogramSnapshot::sum(event_loops.map(|event_loop| &event_loop.latencies[kind as usize]))
    }
}
