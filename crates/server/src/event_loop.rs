//! One thread with its own epoll instance, which runs its connections to completion.

use crate::connection::OpeningQueue;
use crate::metrics::{CommandKind, Histogram};
use parking_lot::Mutex;
use std::io;
use tokio::runtime::Handle;

pub struct EventLoop {
    pub runtime: Handle,
    pub opening_queue: Mutex<OpeningQueue>,
    /// Indexed by `CommandKind`.
    pub latencies: [Histogram; CommandKind::NAMED.len()],
}

impl EventLoop {
    /// Starts a thread that runs until the process exits.
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            runtime: vecgraft_threads::roles::CLIENT.spawn_task(std::future::pending())?,
            opening_queue: Mutex::default(),
            latencies: Default::default(),
        })
    }
}
