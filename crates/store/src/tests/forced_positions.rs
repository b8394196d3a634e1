//! The first position of a forced history, relative to histories that it does not contain.

use super::fixture::Primary;
use crate::Maintenance;
use vecgraft_model::Position;

const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Forces one history at each of the clock readings, and returns the last one's first position.
fn force_histories(seconds: &[u64], known_position: Option<Position>) -> Position {
    let mut primary = Primary::new(1);
    for &second in seconds {
        primary.now_unix_ms = START_UNIX_MS + 1000 * second;
        let mut maintenance = vec![Maintenance::BeginLeadership {
            nonce: second,
            is_forced: true,
        }];
        let is_last = seconds.last() == Some(&second);
        maintenance.extend(
            known_position
                .filter(|_| is_last)
                .map(Maintenance::SkipHistory),
        );
        primary.run_batch(&[], &maintenance);
    }
    primary.store.get_cursor().position
}

#[test]
fn order_unrelated_forced_histories_by_the_clock() {
    let positions = [&[0, 10][..], &[0, 20], &[0, 20, 30], &[0, 40], &[50]]
        .map(|seconds| force_histories(seconds, None).0);
    assert!(positions.is_sorted_by(|earlier, later| earlier + 1_000_000 < *later));
}

#[test]
fn start_above_a_known_position_despite_a_slow_clock() {
    let known_position = force_histories(&[60], None);
    assert!(force_histories(&[1], Some(known_position)).0 > known_position.0 + 1_000_000);
}

/// An expected failure: nothing orders two histories without a message or a right clock.
#[test]
#[should_panic(expected = "the later history starts lower")]
fn start_above_an_unknown_history_despite_a_slow_clock() {
    let (earlier, later) = (force_histories(&[60], None), force_histories(&[1], None));
    assert!(later > earlier, "the later history starts lower");
}
