//! Tells a slow peer from a silent one.

use crate::TransportError;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Counts the reads that returned bytes of a connection's messages. Clones share the count.
#[derive(Clone, Default)]
pub struct ReadProgress(Arc<AtomicU64>);

impl ReadProgress {
    pub fn get_read_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn record_read(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    /// Runs `receive` until it ends, or until no byte has arrived for `idle_timeout`. A large message
    /// on a slow link can take longer than that.
    pub async fn run_unless_idle<Message>(
        self,
        idle_timeout: Duration,
        receive: impl Future<Output = Result<Message, TransportError>>,
    ) -> Result<Message, TransportError> {
        let mut receive = pin!(receive);
        loop {
            let read_count = self.get_read_count();
            match tokio::time::timeout(idle_timeout, &mut receive).await {
                Ok(result) => return result,
                Err(_) if self.get_read_count() > read_count => {}
                Err(_) => {
                    let timeout_ms = idle_timeout.as_millis();
                    return Err(TransportError::Idle { timeout_ms });
                }
            }
        }
    }
}
