//! Bounds the bytes that a chunk connection has in flight, so that chunks leave the queue in front
//! of a link nearly empty, and commits, heartbeats and replies pass.
//!
//! The TCP receive window is what the connection has lately received in [`TARGET_QUEUE_DELAY`] plus
//! two round trips. On an idle path that multiplies the rate in each period. The rates on one link
//! add up to at most its capacity, so their windows fill its queue for at most that time, whichever
//! end the link is at. The kernel enforces the window, and socket buffers keep the link busy while
//! a thread waits for a core. See `journal/swarm-of-any-size.md`.

use crate::unfair_mutex::UnfairMutex;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_transport::{PeerConnection, TcpStatistics};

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
/// The most of a round trip that is attributed to the sender's queue. The queue may be at another
/// receiver instead, and this bounds how much that mistake can slow a distant one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// The sender's view of one chunk connection.
pub struct SendPath {
    /// Without the queue that the other connections had formed when this one opened.
    pub base_round_trip: Duration,
    queue_delay: UnfairMutex<Duration>,
}

impl SendPath {
    pub fn record_round_trip(&self, round_trip: Duration) {
        *self.queue_delay.lock() = round_trip.saturating_sub(self.base_round_trip);
    }
}

/// The open chunk connections of a sender. One that opens behind their queue would take it for a long
/// path, so each new connection would make the queue longer.
#[derive(Default)]
pub struct SendPaths(UnfairMutex<Vec<Weak<SendPath>>>);

impl SendPaths {
    /// The connection holds the result while it is open.
    pub fn add_path(&self, min_round_trip: Duration) -> Arc<SendPath> {
        let mut paths = self.0.lock();
        paths.retain(|path| path.strong_count() > 0);
        let others = paths.iter().filter_map(Weak::upgrade);
        // A queue on this node's link delays every connection, and lengthens even the shortest path.
        let delays = others.map(|path| {
            (*path.queue_delay.lock()).min(min_round_trip.saturating_sub(path.base_round_trip))
        });
        let queue_delay = delays.min().unwrap_or_default().min(MAX_QUEUE_DELAY);
        let path = Arc::new(SendPath {
            base_round_trip: min_round_trip - queue_delay,
            queue_delay: UnfairMutex::new(queue_delay),
        });
        paths.push(Arc::downgrade(&path));
        path
    }
}

pub struct ReceiveWindow {
    /// From the sender's [`SendPath`].
    base_round_trip: Duration,
    bytes_per_second: f64,
    window_bytes: u32,
    period_start_time: Instant,
    period_bytes: u64,
}

impl ReceiveWindow {
    fn new(base_round_trip: Duration, statistics: TcpStatistics) -> Self {
        let mut window = Self {
            base_round_trip,
            bytes_per_second: 0.0,
            window_bytes: 0,
            period_start_time: Instant::now(),
            period_bytes: 0,
        };
        window.update_size(statistics);
        window
    }

    pub fn attach_to(connection: &PeerConnection, base_round_trip: Duration) -> io::Result<Self> {
        let mut window = Self::new(base_round_trip, connection.get_control().read_statistics()?);
        window.record_bytes(connection, 0)?;
        Ok(window)
    }

    /// Returns the bytes that must be requested for the window to keep growing on a long path.
    pub fn get_pipeline_bytes(&self) -> u64 {
        (self.bytes_per_second * (ROUND_TRIP_COUNT * self.base_round_trip).as_secs_f64()) as u64
    }

    /// Call it after each read, which can make the kernel replace the limit with its own.
    pub fn record_bytes(
        &mut self,
        connection: &PeerConnection,
        byte_count: usize,
    ) -> io::Result<()> {
        let control = connection.get_control();
        self.period_bytes += byte_count as u64;
        let period = self.period_start_time.elapsed();
        if period >= MIN_PERIOD.max(self.base_round_trip) {
            self.period_start_time += period;
            let period_bytes = std::mem::take(&mut self.period_bytes);
            self.record_period(period_bytes, period, control.read_statistics()?);
        }
        control.limit_receive_window(self.window_bytes)
    }

    fn record_period(&mut self, byte_count: u64, period: Duration, statistics: TcpStatistics) {
        self.bytes_per_second = byte_count as f64 / period.as_secs_f64();
        self.update_size(statistics);
    }

    fn update_size(&mut self, statistics: TcpStatistics) {
        self.base_round_trip = self.base_round_trip.min(statistics.min_round_trip_time);
        let base_bytes = MIN_BASE_BYTES.max(BASE_SEGMENT_COUNT * statistics.segment_bytes);
        let duration = TARGET_QUEUE_DELAY + ROUND_TRIP_COUNT * self.base_round_trip;
        let added_bytes = (self.bytes_per_second * duration.as_secs_f64()) as u32;
        self.window_bytes = base_bytes.saturating_add(added_bytes);
    }
}

#[cfg(test)]
mod link_simulation;

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn subtract_the_queue_of_the_sender_but_not_the_distance_of_a_receiver() {
        let paths = SendPaths::default();
        let near_path = paths.add_path(MILLISECOND);
        near_path.record_round_trip(9 * MILLISECOND);
        for (measured_ms, expected_ms) in [(9, 1), (5, 1), (108, 100)] {
            let path = paths.add_path(measured_ms * MILLISECOND);
            assert_eq!(path.base_round_trip, expected_ms * MILLISECOND);
        }
        near_path.record_round_trip(500 * MILLISECOND);
        let distant_time = 100 * MILLISECOND;
        let expected = distant_time - MAX_QUEUE_DELAY;
        assert_eq!(paths.add_path(distant_time).base_round_trip, expected);
        drop(near_path);
        assert_eq!(paths.add_path(distant_time).base_round_trip, distant_time);
    }
}
