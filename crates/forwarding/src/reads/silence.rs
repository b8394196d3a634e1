//! Decides when the reads on a link are hedged. No I/O.
//!
//! A node sends heartbeats while it owes a reply, so a long search or a long queue is never hedged.
//! Silence is counted in ticks, not in time, so a pause of this process is not taken for the node's.

use super::messages::HEARTBEAT_INTERVAL;
use crate::link::CLOSE_TIMEOUT;
use std::time::Duration;

/// Heartbeats that may be missing before a link is silent.
const SILENT_TICK_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct SilenceDetector {
    round_trip_tick_count: u32,
    idle_tick_count: u32,
}

impl SilenceDetector {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            round_trip_tick_count: round_trip.div_duration_f32(HEARTBEAT_INTERVAL) as u32,
            idle_tick_count: 0,
        }
    }

    /// The handshake can have been slowed by either process, so each faster reply corrects it.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let tick_count = Self::new(round_trip).round_trip_tick_count;
        self.round_trip_tick_count = self.round_trip_tick_count.min(tick_count);
    }

    pub fn record_input(&mut self) {
        self.idle_tick_count = 0;
    }

    /// Call it after each `HEARTBEAT_INTERVAL` in which the node owed a frame and sent no byte.
    pub fn record_idle_tick(&mut self) {
        self.idle_tick_count += 1;
    }

    pub fn is_silent(&self) -> bool {
        self.idle_tick_count >= SILENT_TICK_COUNT + self.round_trip_tick_count
    }

    pub fn has_timed_out(&self) -> bool {
        self.is_silent() && HEARTBEAT_INTERVAL * self.idle_tick_count >= CLOSE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_ticks_until_silent(detector: &mut SilenceDetector) -> u32 {
        detector.record_input();
        let mut tick_count = 0;
        while !detector.is_silent() {
            detector.record_idle_tick();
            tick_count += 1;
        }
        tick_count
    }

    #[test]
    fn allow_for_the_shortest_round_trip() {
        let mut detector = SilenceDetector::new(Duration::from_millis(205));
        assert_eq!(count_ticks_until_silent(&mut detector), 23);
        detector.record_round_trip(Duration::from_millis(1));
        detector.record_round_trip(Duration::from_millis(500));
        assert_eq!(count_ticks_until_silent(&mut detector), 3);
        assert!(!detector.has_timed_out());
    }
}
