//! The clock that orders forced histories: a node's own, corrected by its offset from the primary's.
//!
//! Two nodes that are forced without a message between them have followed one primary before, so
//! this clock orders them however wrong their own clocks are, unless one has stepped since.

use std::ops::Range;
use std::time::Duration;

/// A smaller error is not worth an fsync.
const TOLERANCE_MS: i64 = 250;
/// The years 2004 to 2200. Any other clock has not been set, and is not adopted.
const PLAUSIBLE_UNIX_MS: Range<u64> = 1 << 40..7_258_118_400_000;

/// Returns the offset that replaces `offset_ms`, given that the primary read `primary_unix_ms`
/// within `round_trip` before this node read `own_unix_ms`.
pub fn correct_offset(
    offset_ms: i64,
    primary_unix_ms: u64,
    own_unix_ms: u64,
    round_trip: Duration,
) -> i64 {
    if !PLAUSIBLE_UNIX_MS.contains(&primary_unix_ms) {
        return offset_ms;
    }
    let min_offset_ms = primary_unix_ms as i64 - own_unix_ms as i64;
    let max_offset_ms = min_offset_ms + round_trip.as_millis() as i64;
    let possible_offsets = min_offset_ms - TOLERANCE_MS..=max_offset_ms + TOLERANCE_MS;
    ([offset_ms, 0].into_iter())
        .find(|offset_ms| possible_offsets.contains(offset_ms))
        .unwrap_or(min_offset_ms.midpoint(max_offset_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIX_MS: u64 = 1_800_000_000_000;
    const ROUND_TRIP: Duration = Duration::from_millis(20);

    #[test]
    fn follow_the_clock_of_the_primary() {
        let slow_unix_ms = UNIX_MS - 60_000;
        assert_eq!(correct_offset(0, UNIX_MS, slow_unix_ms, ROUND_TRIP), 60_010);
        assert_eq!(correct_offset(60_010, UNIX_MS, UNIX_MS + 9, ROUND_TRIP), 0);
    }

    #[test]
    fn keep_the_offset_after_a_pause_or_an_unset_clock() {
        let pause = Duration::from_secs(100);
        assert_eq!(
            correct_offset(7_000, UNIX_MS, UNIX_MS + 92_990, pause),
            7_000
        );
        assert_eq!(correct_offset(7_000, 5_000, UNIX_MS, ROUND_TRIP), 7_000);
    }
}
