//! The state that all connections of the process share.

use crate::admission::Admission;
use crate::backend::Backend;
use crate::clients::ClientRegistry;
use crate::connection::ForwardingState;
use crate::event_loop::EventLoop;
use crate::machine;
use crate::metrics::{CommandKind, HistogramSnapshot};
use crate::peers::LocalHost;
use crate::sentinel::{Demotion, SentinelEvents};
use crate::settings::Settings;
use crate::slow_log::SlowLog;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use vecgraft_forwarding::{Forwarder, PeerServer};

pub struct Server {
    pub node: Backend,
    pub forwarder: Arc<Forwarder>,
    pub forwarding: ForwardingState,
    /// Set on a node before it accepts connections.
    pub peer_server: OnceLock<Arc<PeerServer<LocalHost>>>,
    pub settings: Settings,
    pub port: u16,
    pub start_time: Instant,
    pub clients: Arc<ClientRegistry>,
    pub event_loops: Vec<EventLoop>,
    pub sentinel_events: SentinelEvents,
    pub demotion: Demotion,
    pub slow_log: SlowLog,
    /// Its blocking threads are the pool for expensive reads.
    pub control_runtime: Handle,
    pub admission: Arc<Admission>,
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

    /// Returns the size of the data, or of the whole process while no data is served.
    pub fn get_used_memory_bytes(&self) -> u64 {
        let store = self.node.get_serving_store();
        store.map_or_else(
            |_| machine::read_resident_bytes(),
            |store| store.get_used_bytes(),
        )
    }

    /// Returns how many requests other nodes have answered for this process's clients.
    pub fn count_forwarded_requests(&self) -> u64 {
        (self
            .event_loops
            .iter()
            .map(|event_loop| event_loop.forwarded_count.load(Relaxed)))
        .sum()
    }

    pub fn sum_latencies(&self, kind: CommandKind) -> HistogramSnapshot {
        let event_loops = self.event_loops.iter();
        HistogramSnapshot::sum(event_loops.map(|event_loop| &event_loop.latencies[kind as usize]))
    }
}
