//! Keeps popular vectors to a share of a slow link. It has no I/O and reads no clock.
//!
//! A saturated disk delays the first byte of a reply, and there the vectors should be fetched. Only a slow link
//! delays the last byte after the first.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// No popular vector is requested for this multiple of the time that a message took to arrive.
const PAUSE_RATIO: u32 = 9;
/// Bounds the effect of a stall inside a message.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The time that a message takes at this rate does not count: such a link is not the limit.
const FAST_BYTES_PER_SECOND: f32 = 100e6;
/// Shorter pauses add up, and begin once they exceed this. A busy process delays some messages itself.
const MIN_PAUSE: Duration = Duration::from_millis(200);
/// A smaller message has few vectors.
const MIN_MESSAGE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct FetchPause {
    end_time: Mutex<Option<Instant>>,
}

impl FetchPause {
    /// The first of `byte_count` has arrived at `start_time`, and the last at `now`.
    pub fn record_message(&self, byte_count: usize, start_time: Instant, now: Instant) {
        if byte_count >= MIN_MESSAGE_BYTES {
            let fast_duration = Duration::from_secs_f32(byte_count as f32 / FAST_BYTES_PER_SECOND);
            let delay = (now - start_time).saturating_sub(fast_duration);
            let mut end_time = self.end_time.lock();
            let pause_start_time = end_time.map_or(now, |time| time.max(now));
            *end_time = Some((pause_start_time + PAUSE_RATIO * delay).min(now + MAX_PAUSE));
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        Some(now + MIN_PAUSE) < *self.end_time.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fetches one message after another for a minute, and returns their number.
    fn count_fetches(disk_ms: u64, link_ms: u64) -> u32 {
        let (pause, start_time) = (FetchPause::default(), Instant::now());
        let (mut now, mut fetch_count) = (start_time, 0);
        while now < start_time + Duration::from_secs(60) {
            let first_byte_time = now + Duration::from_millis(disk_ms);
            now = first_byte_time + Duration::from_millis(link_ms);
            pause.record_message(512 << 10, first_byte_time, now);
            fetch_count += 1;
            while pause.is_active(now) {
                now += Duration::from_millis(1);
            }
        }
        fetch_count
    }

    #[test]
    fn take_a_tenth_of_a_slow_link_and_all_of_a_slow_disk_or_a_fast_link() {
        assert!((150..200).contains(&count_fetches(0, 40)));
        assert_eq!([count_fetches(40, 0), count_fetches(0, 5)], [1500, 12_000]);
    }
}
