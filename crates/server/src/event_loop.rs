//! One thread with its own epoll instance, which runs its connections to completion.

use crate::metrics::{CommandKind, Histogram};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use tokio::runtime::Handle;

pub struct EventLoop {
    pub runtime: Handle,
    /// Indexed by `CommandKind`.
    pub latencies: [Histogram; CommandKind::NAMED.len()],
    /// Of the searches that succeeded, by index id. Only a scrape contends for the lock.
    pub index_latencies: Mutex<BTreeMap<u32, Box<Histogram>>>,
    /// Requests that other nodes have answered.
    pub forwarded_count: AtomicU64,
}

impl EventLoop {
    /// Starts a thread that runs until the process exits.
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            runtime: vecgraft_threads::roles::CLIENT.spawn_event_loop()?,
            latencies: Default::default(),
            index_latencies: Mutex::default(),
            forwarded_count: AtomicU64::new(0),
        })
    }
}
