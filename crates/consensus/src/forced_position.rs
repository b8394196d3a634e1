//! Numbers the positions of a forced history. No I/O.
//!
//! Invariant: the first position exceeds all that a reached node has shown. Only the clock orders it
//! against a history out of reach, so the history records the positions that it has skipped, and never
//! takes one of them for a write of its own.

use std::ops::Range;
use vecgraft_model::{MIN_FORCED_POSITION_GAP, Position};

const POSITIONS_PER_MS: u64 = 1024;
const SLOW_CLOCK_GAP: u64 = 1 << 32;
/// The year 2004. An earlier clock has not been set.
const MIN_CLOCK_POSITION: u64 = 1 << 50;

/// Returns the positions between `own_position` and the first one of the new history, if this node and
/// the reached ones have shown up to `known_position`.
pub fn compute_skipped_positions(
    own_position: Position,
    known_position: Position,
    unix_ms: u64,
    random_bits: u64,
) -> Range<Position> {
    let clock_position = unix_ms * POSITIONS_PER_MS;
    let end = match clock_position <= known_position.0.max(MIN_CLOCK_POSITION) {
        // Two siblings with slow clocks would otherwise start at one position.
        true => known_position.0 + SLOW_CLOCK_GAP + random_bits % SLOW_CLOCK_GAP,
        false => clock_position.max(known_position.0 + MIN_FORCED_POSITION_GAP),
    };
    debug_assert!(
        end > known_position.0,
        "end {end} must exceed known_position {known_position:?}"
    );
    Position(own_position.0 + 1)..Position(end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_UNIX_MS: u64 = 1_800_000_000_000;

    /// Forces one history at each of the clock readings, and returns the last one's range.
    fn force_histories(seconds: &[u64]) -> Range<Position> {
        (seconds.iter()).fold(Position(0)..Position(10), |range, second| {
            compute_skipped_positions(range.end, range.end, START_UNIX_MS + 1000 * second, 0)
        })
    }

    #[test]
    fn order_unrelated_forced_histories_by_the_clock() {
        let positions = [&[0, 10][..], &[0, 20], &[0, 20, 30], &[0, 40], &[50]]
            .map(|seconds| force_histories(seconds).end.0);
        assert!(positions.is_sorted_by(|earlier, later| earlier + 1_000_000 < *later));
    }

    #[test]
    fn take_1024_positions_for_each_millisecond() {
        assert_eq!(
            compute_skipped_positions(Position(10), Position(10), 1 << 41, 0)
                .end
                .0,
            1 << 51
        );
    }

    #[test]
    fn start_above_a_known_position_despite_a_slow_clock() {
        assert!(force_histories(&[60, 1]).end.0 > force_histories(&[60]).end.0 + 1_000_000);
    }

    #[test]
    fn skip_the_positions_of_a_sibling_with_a_slow_clock() {
        assert!(force_histories(&[60]).contains(&force_histories(&[1]).end));
    }

    #[test]
    fn separate_siblings_whose_clocks_are_unset() {
        let [first, second] = [1 << 10, 1 << 30]
            .map(|bits| compute_skipped_positions(Position(10), Position(10), 5, bits));
        assert!(first.end.0 >= SLOW_CLOCK_GAP && second.contains(&first.end));
    }
}
