//! Lets a planned handover fall between the pipelines of clients, not inside them.
//!
//! Stock clients resend a whole pipeline after `READONLY`, so the writes that preceded the handover
//! would apply twice. A connection therefore holds a permit from the first write of a burst of
//! requests until the burst is answered. A router resends only refused writes, so its links pause last,
//! and do not wait for the bursts of this node's own clients.

use crate::sentinel::has_other_primary;
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// Longest wait for the bursts in progress. The writes of other clients wait meanwhile, so with the
/// handover it stays below the 5 s socket timeout of redis-py.
const BURST_TIMEOUT: Duration = Duration::from_secs(4);
/// The end of `BURST_TIMEOUT` that is reserved for the writes of routers to finish.
const LINK_TIMEOUT: Duration = Duration::from_millis(500);
const BURST_POLL_INTERVAL: Duration = Duration::from_millis(1);
const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct WriteGate {
    clients: Arc<Gate>,
    links: Arc<Gate>,
}

#[derive(Default)]
struct Gate {
    permit_count: AtomicUsize,
    pause_count: AtomicUsize,
    resumed: Notify,
}

pub struct WritePermit(Arc<Gate>);

impl Drop for WritePermit {
    fn drop(&mut self) {
        self.0.permit_count.fetch_sub(1, SeqCst);
    }
}

struct GatePause<'a>(&'a Gate);

impl Drop for GatePause<'_> {
    fn drop(&mut self) {
        self.0.pause_count.fetch_sub(1, SeqCst);
        self.0.resumed.notify_waiters();
    }
}

struct WritePause<'a> {
    _pauses: [GatePause<'a>; 2],
}

impl Gate {
    fn is_paused(&self) -> bool {
        self.pause_count.load(SeqCst) > 0
    }

    fn begin_pause(&self) -> GatePause<'_> {
        self.pause_count.fetch_add(1, SeqCst);
        GatePause(self)
    }

    async fn acquire_permit(self: &Arc<Self>) -> WritePermit {
        loop {
            let resumed = self.resumed.notified();
            // Counted first, so that a pause either is seen here or sees the permit.
            self.permit_count.fetch_add(1, SeqCst);
            let permit = WritePermit(self.clone());
            if !self.is_paused() {
                return permit;
            }
            drop(permit);
            resumed.await;
        }
    }

    async fn wait_for_permits(&self, deadline: Instant) {
        while self.permit_count.load(SeqCst) > 0 && Instant::now() < deadline {
            sleep(BURST_POLL_INTERVAL).await;
        }
    }
}

impl WriteGate {
    pub fn is_paused(&self) -> bool {
        self.clients.is_paused()
    }

    /// For a burst of a client.
    pub async fn acquire_permit(self: Arc<Self>) -> WritePermit {
        self.clients.acquire_permit().await
    }

    /// For a round of a router.
    pub async fn acquire_link_permit(&self) -> WritePermit {
        self.links.acquire_permit().await
    }

    async fn pause_writes(&self, wake_clients: impl FnOnce()) -> WritePause<'_> {
        let (client_pause, deadline) = (self.clients.begin_pause(), Instant::now() + BURST_TIMEOUT);
        wake_clients();
        self.clients.wait_for_permits(deadline - LINK_TIMEOUT).await;
        let _pauses = [client_pause, self.links.begin_pause()];
        self.links.wait_for_permits(deadline).await;
        self.clients.wait_for_permits(deadline).await;
        WritePause { _pauses }
    }
}

impl Server {
    /// Waits for the bursts in progress, and runs `command`. New bursts wait until it has ended, or until
    /// another node is the primary: `VOTER REMOVE` can go on for long after its handover.
    pub async fn run_handover<T>(&self, command: impl Future<Output = T>) -> T {
        let wake_clients = || {
            for client in self.clients.list_clients() {
                client.waker.wake();
            }
        };
        let pause = self.write_gate.pause_writes(wake_clients).await;
        let resume_writes = async {
            while !has_other_primary(&self.node.get_status()) {
                sleep(SUCCESSOR_POLL_INTERVAL).await;
            }
            drop(pause);
            std::future::pending().await
        };
        tokio::select! {
            output = command => output,
            output = resume_writes => output,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::pin::pin;
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn admit_routers_until_the_bursts_of_clients_have_ended() {
        let (gate, step) = (Arc::<WriteGate>::default(), Duration::from_secs(1));
        let burst_permit = gate.clone().acquire_permit().await;
        let mut pause = pin!(gate.pause_writes(|| ()));
        assert!(timeout(step, &mut pause).await.is_err());
        assert!(gate.clone().acquire_permit().now_or_never().is_none());
        let round_permit = gate.acquire_link_permit().now_or_never().unwrap();

        drop(burst_permit);
        assert!(timeout(step, &mut pause).await.is_err());
        assert!(gate.acquire_link_permit().now_or_never().is_none());

        drop(round_permit);
        drop(timeout(step, pause).await.unwrap());
        assert!(gate.acquire_link_permit().now_or_never().is_some());
        assert!(!gate.is_paused());
    }
}
