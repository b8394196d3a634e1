//! Bounds the bytes that a chunk connection has in flight, so that chunks leave the queue in front
//! of a link nearly empty, and commits, heartbeats and replies pass.
//!
//! The TCP receive window is what the connection has lately received in [`TARGET_QUEUE_DELAY`] plus
//! two round trips. On an idle path that multiplies the rate in each period. The rates on one link
//! add up to at most its capacity, so their windows fill its queue for at most that time, whichever
//! end the link is at. The kernel enforces the window, and socket buffers keep the link busy while
//! a thread waits for a core. See `journal/sync-yields-to-clients.md`.

use crate::unfair_mutex::UnfairMutex;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_transport::{PeerConnection, SocketControl};

/// Several times the delay of an acknowledgement on a busy host, and small against a commit.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// The second one lets the rate double in each period on a long path.
const ROUND_TRIP_COUNT: u32 = 2;
/// Added to every window, so that a new connection gets its share of a full link. With fewer
/// segments the sender would wait for delayed acknowledgements.
const BASE_SEGMENT_COUNT: u32 = 2;
/// The same with small segments. It also carries the transfer across a late acknowledgement.
const MIN_BASE_BYTES: u32 = 32 << 10;
/// Bytes that waited in the socket buffer arrive at once, so a shorter period overstates the rate.
const MIN_PERIOD: Duration = Duration::from_millis(5);

/// The least round trip of a sender's connections since it was last idle. A connection that opens
/// behind a queue would take that for its path, and each one would make the queue longer.
#[derive(Default)]
pub struct BaseRoundTrip(UnfairMutex<Weak<UnfairMutex<Duration>>>);

impl BaseRoundTrip {
    /// The connection holds the result while it is open.
    pub fn add_connection(
        &self,
        connection: &PeerConnection,
    ) -> io::Result<Arc<UnfairMutex<Duration>>> {
        let time = connection
            .open_control()?
            .read_path_statistics()?
            .min_round_trip_time;
        let mut current = self.0.lock();
        let shared = current
            .upgrade()
            .unwrap_or_else(|| Arc::new(UnfairMutex::new(time)));
        *current = Arc::downgrade(&shared);
        let mut base_time = shared.lock();
        *base_time = time.min(*base_time);
        drop(base_time);
        Ok(shared)
    }
}

pub struct ReceiveWindow {
    /// The sender's [`BaseRoundTrip`].
    base_round_trip_time: Duration,
    control: SocketControl,
    window_bytes: u32,
    period_start_time: Instant,
    period_bytes: u64,
}

impl ReceiveWindow {
    pub fn attach_to(
        connection: &PeerConnection,
        base_round_trip_time: Duration,
    ) -> io::Result<Self> {
        let mut window = Self {
            control: connection.open_control()?,
            base_round_trip_time,
            window_bytes: 0,
            period_start_time: Instant::now(),
            period_bytes: 0,
        };
        window.window_bytes = window.compute_window_bytes(0.0)?;
        window.record_bytes(0);
        Ok(window)
    }

    /// Call it after each read, which can make the kernel replace the limit with its own.
    pub fn record_bytes(&mut self, byte_count: usize) {
        if let Err(error) = self.update_window(byte_count) {
            tracing::debug!(%error, "cannot limit the window of a transfer socket");
        }
    }

    fn update_window(&mut self, byte_count: usize) -> io::Result<()> {
        self.period_bytes += byte_count as u64;
        let period = self.period_start_time.elapsed();
        if period >= MIN_PERIOD {
            self.period_start_time += period;
            let rate = std::mem::take(&mut self.period_bytes) as f64 / period.as_secs_f64();
            self.window_bytes = self.compute_window_bytes(rate)?;
        }
        self.control.limit_receive_window(self.window_bytes)
    }

    fn compute_window_bytes(&self, bytes_per_second: f64) -> io::Result<u32> {
        let path = self.control.read_path_statistics()?;
        let base_bytes = MIN_BASE_BYTES.max(BASE_SEGMENT_COUNT * path.segment_bytes);
        let duration = TARGET_QUEUE_DELAY
            + ROUND_TRIP_COUNT * path.min_round_trip_time.min(self.base_round_trip_time);
        Ok(base_bytes.saturating_add((bytes_per_second * duration.as_secs_f64()) as u32))
    }
}

#[cfg(test)]
mod tests;
