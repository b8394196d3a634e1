//! Notices that the process has not run for a while, as after `SIGSTOP` or a migration of its machine.

use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(40);
const MIN_PAUSE_MS: u64 = 80;
/// Time in which the event loops read the input that has arrived during a pause.
const RECOVERY_MS: u64 = 200;

/// Its times are milliseconds since the start of the server.
#[derive(Default)]
pub struct PauseDetector {
    tick_ms: AtomicU64,
    recovery_end_ms: AtomicU64,
}

impl Server {
    pub fn has_resumed_recently(&self) -> bool {
        let (detector, now_ms) = (&self.pause_detector, self.get_uptime_ms());
        now_ms >= detector.tick_ms.load(Ordering::Acquire) + MIN_PAUSE_MS
            || now_ms < detector.recovery_end_ms.load(Ordering::Acquire)
    }

    fn get_uptime_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }
}

pub async fn detect_pauses(server: Arc<Server>) {
    let detector = &server.pause_detector;
    loop {
        let now_ms = server.get_uptime_ms();
        if now_ms >= detector.tick_ms.load(Ordering::Acquire) + MIN_PAUSE_MS {
            (detector.recovery_end_ms).store(now_ms + RECOVERY_MS, Ordering::Release);
        }
        detector.tick_ms.store(now_ms, Ordering::Release);
        tokio::time::sleep(TICK_INTERVAL).await;
    }
}
