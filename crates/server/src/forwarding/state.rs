//! The links and counters of a process.

use super::disk_stall::StallSignals;
use crate::admission::ReadPool;
use crate::event_loop::EventLoop;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tokio::sync::watch;
use vecgraft_forwarding::{LinkPool, RouterList, Routes, WriteServer};
use vecgraft_transport::Transport;

#[derive(Default)]
pub struct LoopForwarding {
    pub links: LinkPool,
    /// Held while a large reply exists twice, which its reservation does not cover.
    pub reply_copy_lock: tokio::sync::Mutex<()>,
    /// The loop has been busy enough to forward since the last update of the peers.
    pub(super) needs_peers: AtomicBool,
    pub(super) forwarded_search_count: AtomicU64,
    /// Reads of other processes that this loop has yet to answer.
    pub(super) received_read_count: AtomicUsize,
    /// Returns those reads to their senders.
    pub(super) stall_signals: StallSignals,
    /// When this node last failed to reach the position of a forwarded answer.
    pub(super) lag_time: Mutex<Option<Instant>>,
}

pub struct Forwarding {
    pub event_loops: Vec<Arc<LoopForwarding>>,
    pub instance_id: u64,
    /// The routers that poll this node.
    pub polling_routers: RouterList,
    pub(super) is_voter: AtomicBool,
    pub(super) is_disk_stalled: AtomicBool,
    /// The reads of other processes run on this many of the first event loops, or on one.
    pub(super) spare_loop_count: AtomicUsize,
    pub(super) accepted_link_count: AtomicUsize,
    pub write_server: WriteServer,
}

impl Forwarding {
    pub fn new(loop_count: usize) -> Self {
        Self {
            event_loops: (0..loop_count).map(|_| Arc::default()).collect(),
            instance_id: rand::random(),
            polling_routers: RouterList::default(),
            is_voter: AtomicBool::new(false),
            is_disk_stalled: AtomicBool::new(false),
            spare_loop_count: AtomicUsize::new(loop_count),
            accepted_link_count: AtomicUsize::new(0),
            write_server: WriteServer::default(),
        }
    }

    /// Returns how many searches other nodes have answered for this one.
    pub fn count_forwarded_searches(&self) -> u64 {
        (self.event_loops.iter())
            .map(|state| state.forwarded_search_count.load(Relaxed))
            .sum()
    }

    /// Makes each event loop keep a link to each read target of `routes`.
    pub fn follow_routes(
        &self,
        event_loops: &[EventLoop],
        transport: &Arc<Transport>,
        read_pool: &ReadPool,
        routes: &watch::Receiver<Routes>,
    ) {
        for (event_loop, state) in event_loops.iter().zip(&self.event_loops) {
            let (state, transport, routes) = (state.clone(), transport.clone(), routes.clone());
            let pool_runtime = read_pool.get_runtime().clone();
            (event_loop.runtime).spawn(async move {
                state
                    .links
                    .follow_routes(transport, pool_runtime, routes)
                    .await
            });
        }
    }
}
