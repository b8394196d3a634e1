//! Lets a planned handover fall between the pipelines of clients, not inside them.
//!
//! Stock clients resend a whole pipeline after `READONLY`, so the writes that preceded the handover
//! would apply twice. A connection therefore holds a permit from the first write of a burst of
//! requests until the burst is answered.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// Longest wait for the bursts in progress. The writes of other clients wait meanwhile, so with the
/// handover it stays below the 5 s socket timeout of redis-py.
const BURST_TIMEOUT: Duration = Duration::from_secs(4);
const BURST_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct WriteGate {
    permit_count: AtomicUsize,
    pause_count: AtomicUsize,
    resumed: Notify,
}

pub struct WritePermit(Arc<WriteGate>);

impl Drop for WritePermit {
    fn drop(&mut self) {
        self.0.permit_count.fetch_sub(1, SeqCst);
    }
}

pub struct WritePause<'a>(&'a WriteGate);

impl Drop for WritePause<'_> {
    fn drop(&mut self) {
        self.0.pause_count.fetch_sub(1, SeqCst);
        self.0.resumed.notify_waiters();
    }
}

impl WriteGate {
    pub fn is_paused(&self) -> bool {
        self.pause_count.load(SeqCst) > 0
    }

    pub async fn acquire_permit(self: Arc<Self>) -> WritePermit {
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
}

impl<B> Server<B> {
    /// Holds back new bursts until the result is dropped, and waits for those in progress.
    pub async fn pause_writes(&self) -> WritePause<'_> {
        let gate = &*self.write_gate;
        gate.pause_count.fetch_add(1, SeqCst);
        let pause = WritePause(gate);
        for client in self.clients.list_clients() {
            client.waker.wake();
        }
        let deadline = Instant::now() + BURST_TIMEOUT;
        while gate.permit_count.load(SeqCst) > 0 && Instant::now() < deadline {
            sleep(BURST_POLL_INTERVAL).await;
        }
        pause
    }
}
