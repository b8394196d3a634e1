//! The clock that numbers the positions of forced histories. It never selects the history that
//! survives. A node takes it from its primary, and advances it by the time since the machine's boot,
//! which no step of the wall clock changes.
//!
//! Two nodes that are forced without a message between them have followed one primary before, so
//! this clock orders their positions however wrong their wall clocks are. Those only bridge a reboot.

use crate::runtime::LocalTime;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// A smaller error is not worth an fsync.
const TOLERANCE_MS: i64 = 250;
/// The years 2004 to 2200. Any other clock has not been set.
const PLAUSIBLE_UNIX_MS: Range<i64> = 1 << 40..7_258_118_400_000;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct ClusterClock {
    /// The cluster's time minus the wall clock's.
    offset_ms: i64,
    /// The id of a boot of the machine, and the cluster's time at that boot.
    boot: Option<(u128, i64)>,
}

impl ClusterClock {
    /// Returns the cluster's time, and adapts the clock to a reboot or a step of the wall clock.
    pub fn read_unix_ms(&mut self, now: LocalTime) -> u64 {
        let boot = self.boot.filter(|(id, _)| *id == now.boot_id);
        let unix_ms = boot.map_or(now.unix_ms + self.offset_ms, |(_, boot_unix_ms)| {
            boot_unix_ms + now.uptime_ms
        });
        let unix_ms = match PLAUSIBLE_UNIX_MS.contains(&unix_ms) {
            true => unix_ms,
            false => now.unix_ms,
        };
        if PLAUSIBLE_UNIX_MS.contains(&unix_ms) {
            self.set_time(unix_ms, now);
        }
        unix_ms as u64
    }

    /// Adopts the time that the primary has read within `round_trip` before `now`.
    pub fn record_primary_time(&mut self, unix_ms: u64, round_trip: Duration, now: LocalTime) {
        let min_unix_ms = unix_ms as i64;
        let max_unix_ms = min_unix_ms + round_trip.as_millis() as i64;
        let possible_times = min_unix_ms - TOLERANCE_MS..=max_unix_ms + TOLERANCE_MS;
        let own_unix_ms = self.read_unix_ms(now) as i64;
        if PLAUSIBLE_UNIX_MS.contains(&min_unix_ms) && !possible_times.contains(&own_unix_ms) {
            self.set_time(min_unix_ms.midpoint(max_unix_ms), now);
        }
    }

    fn set_time(&mut self, unix_ms: i64, now: LocalTime) {
        self.boot = Some((now.boot_id, unix_ms - now.uptime_ms));
        if (unix_ms - now.unix_ms - self.offset_ms).abs() > TOLERANCE_MS {
            self.offset_ms = unix_ms - now.unix_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIX_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    /// Returns the time of a machine `elapsed_ms` after `UNIX_MS`.
    fn create_time(boot_id: u128, elapsed_ms: i64, error_ms: i64) -> LocalTime {
        LocalTime {
            boot_id,
            uptime_ms: elapsed_ms + 1000 * boot_id as i64,
            unix_ms: UNIX_MS as i64 + elapsed_ms + error_ms,
        }
    }

    #[test]
    fn follow_the_primary_across_a_step_and_a_reboot() {
        let mut clock = ClusterClock::default();
        clock.record_primary_time(UNIX_MS, Duration::ZERO, create_time(1, 0, -HOUR_MS));
        assert_eq!(clock.read_unix_ms(create_time(1, 5, -HOUR_MS)), UNIX_MS + 5);
        assert_eq!(clock.read_unix_ms(create_time(1, 7, HOUR_MS)), UNIX_MS + 7);
        assert_eq!(clock.read_unix_ms(create_time(2, 9, HOUR_MS)), UNIX_MS + 9);
    }

    #[test]
    fn ignore_a_reply_from_before_a_pause_and_an_unset_primary() {
        let (mut clock, now) = (ClusterClock::default(), create_time(1, 99_000, 0));
        clock.record_primary_time(UNIX_MS, Duration::from_secs(100), now);
        clock.record_primary_time(5_000, Duration::ZERO, now);
        assert_eq!(clock.read_unix_ms(now), UNIX_MS + 99_000);
    }

    /// An expected failure: nothing tells such a step from the time that the reboot took.
    #[test]
    #[should_panic(expected = "the step has moved the clock")]
    fn ignore_a_step_during_a_reboot() {
        let mut clock = ClusterClock::default();
        clock.record_primary_time(UNIX_MS, Duration::ZERO, create_time(1, 0, HOUR_MS));
        let unix_ms = clock.read_unix_ms(create_time(2, 9, 0));
        assert_eq!(unix_ms, UNIX_MS + 9, "the step has moved the clock");
    }

    #[test]
    fn start_once_the_wall_clock_is_set() {
        let mut clock = ClusterClock::default();
        assert_eq!(clock.read_unix_ms(create_time(1, 5, -(UNIX_MS as i64))), 5);
        assert_eq!(clock.read_unix_ms(create_time(1, 9, 0)), UNIX_MS + 9);
    }
}
