//! One thread with its own epoll instance, which runs its connections to completion.

use crate::metrics::{CommandKind, Histogram};
use std::io;
use tokio::runtime::Handle;

pub struct EventLoop {
    pub runtime: Handle,
    /// Indexed by `CommandKind`.
    pub latencies: [Histogram; CommandKind::NAMED.len()],
}

impl EventLoop {
    /// Starts a thread that runs until the process exits.
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            runtime: vecgraft_threads::roles::CLIENT.spawn_task(std::future::pending())?,
            latencies: Default::default(),
        })
    }
}
