//! Each test plants one defect in a correct history and expects exactly that promise to fail.

use super::test_scenario::{PRIMARY, REPLICA, ROUTER, Scenario};
use super::*;
use crate::dataset::filter::Filter;
use crate::history::{Change, Search};

#[test]
fn accept_random_correct_histories_with_late_and_lost_unknown_writes() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..20 {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(seed);
        let mut scenario = Scenario::new();
        let mut unapplied_writes = Vec::new();
        for step in 0..400 {
            let key = rng.random_range(0..4);
            let changes = [
                scenario.create_put(),
                Change::Delete,
                Change::SetPrice { price: step },
            ];
            let (change, other_change) = (changes[rng.random_range(0..3)], scenario.create_put());
            match rng.random_range(0..10) {
                0..2 => scenario.write_key(key, change),
                2 => scenario.send_changes(&[(key, change)], Outcome::Refused),
                3..5 => {
                    let changes = [(key, change), ((key + 1) % 4, other_change)]
                        [..rng.random_range(1..=2)]
                        .to_vec();
                    scenario.send_changes(&changes, Outcome::Unknown);
                    unapplied_writes.push(changes);
                }
                5 if !unapplied_writes.is_empty() => {
                    scenario.apply_changes(
                        &unapplied_writes.swap_remove(rng.random_range(0..unapplied_writes.len())),
                    );
                }
                6 => scenario.push_search(
                    REPLICA,
                    scenario.create_search(step, Filter::Price(0, 30_000), 0),
                ),
                _ => drop(scenario.read_key(REPLICA, key)),
            }
        }
        scenario.audit_node(PRIMARY);
        scenario.assert_violations(&[]);
    }
}

#[test]
fn detect_an_acknowledged_write_that_is_lost() {
    for change in [
        Change::Put { row: 900 },
        Change::Delete,
        Change::SetPrice { price: 1 },
    ] {
        let mut scenario = Scenario::new();
        scenario.write_key(7, change);
        scenario.documents[7] = scenario.history.initial_documents[7];
        scenario.audit_node(REPLICA);
        scenario.assert_violations(&[Promise::P1]);
    }
}

#[test]
fn detect_a_lost_write_from_the_reply_that_overwrites_it() {
    let mut scenario = Scenario::new();
    scenario.write_key(7, Change::Delete);
    scenario.documents[7] = scenario.history.initial_documents[7];
    scenario.write_key(7, Change::Put { row: 900 });
    scenario.assert_violations(&[Promise::P1]);
}

#[test]
fn detect_a_new_primary_that_reuses_a_position() {
    let mut scenario = Scenario::new();
    scenario.write_key(7, Change::Delete);
    scenario.position -= 1;
    scenario.write_key(8, Change::Delete);
    scenario.history.events[1].node = REPLICA;
    scenario.assert_violations(&[Promise::P1]);
}

#[test]
fn detect_a_refused_write_that_takes_effect() {
    let mut scenario = Scenario::new();
    scenario.send_changes(&[(7, Change::Delete)], Outcome::Refused);
    scenario.apply_changes(&[(7, Change::Delete)]);
    scenario.audit_node(PRIMARY);
    scenario.assert_violations(&[Promise::P1]);
}

#[test]
fn detect_an_unknown_write_that_is_seen_and_then_rolled_back() {
    let mut scenario = Scenario::new();
    let changes = [(7, scenario.create_put())];
    scenario.send_changes(&changes, Outcome::Unknown);
    scenario.apply_changes(&changes);
    scenario.read_key(REPLICA, 7);
    scenario.documents[7] = scenario.history.initial_documents[7];
    scenario.position += 1;
    scenario.audit_node(PRIMARY);
    scenario.assert_violations(&[Promise::P1]);
}

#[test]
fn detect_an_unknown_write_that_takes_effect_twice() {
    let mut scenario = Scenario::new();
    let changes = [(7, scenario.create_put())];
    scenario.send_changes(&changes, Outcome::Unknown);
    scenario.apply_changes(&changes);
    scenario.read_key(REPLICA, 7);
    scenario.write_key(7, Change::Delete);
    scenario.apply_changes(&changes);
    scenario.audit_node(PRIMARY);
    scenario.assert_violations(&[Promise::P1]);
}

#[test]
fn detect_a_key_that_expires_early_or_never() {
    for (elapsed_us, is_deleted, expected) in [
        (0, true, &[Promise::P1][..]),
        (9_000_000, false, &[Promise::P1]),
        (1_000_000, true, &[]),
        (1_000_000, false, &[]),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_key(
            7,
            Change::PutExpiring {
                row: 900,
                lifetime_ms: 1000,
            },
        );
        scenario.time_us += elapsed_us;
        scenario.apply_changes(if is_deleted {
            &[(7, Change::Delete)]
        } else {
            &[]
        });
        scenario.audit_node(PRIMARY);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_half_of_an_unknown_transaction() {
    let mut scenario = Scenario::new();
    let changes = [(7, scenario.create_put()), (8, Change::Delete)];
    scenario.send_changes(&changes, Outcome::Unknown);
    scenario.apply_changes(&changes[..1]);
    scenario.audit_node(REPLICA);
    scenario.assert_violations(&[Promise::P2]);
}

#[test]
fn detect_a_read_from_a_state_ahead_of_its_position() {
    let mut scenario = Scenario::new();
    scenario.write_key(7, Change::Put { row: 900 });
    scenario.position -= 1;
    scenario.read_key(REPLICA, 7);
    scenario.assert_violations(&[Promise::P2]);
}

#[test]
fn detect_different_digests_at_one_position() {
    let mut scenario = Scenario::new();
    for (node, digest) in [(PRIMARY, "a"), (REPLICA, "b")] {
        scenario.push_event(
            node,
            EventKind::Digest {
                position: 5,
                digest: digest.into(),
            },
        );
    }
    scenario.assert_violations(&[Promise::P2]);
}

#[test]
fn detect_a_started_node_that_answers_before_catching_up() {
    let mut scenario = Scenario::new();
    scenario.write_key(7, Change::Delete);
    scenario.push_event(REPLICA, EventKind::Start);
    scenario.position -= 1;
    scenario.read_key(REPLICA, 8);
    scenario.assert_violations(&[Promise::P2]);
}

#[test]
fn hold_a_start_observed_late_only_to_the_writes_before_its_earliest_time() {
    for (is_write_before_start, expected_promises) in [(true, &[Promise::P2][..]), (false, &[])] {
        let mut scenario = Scenario::new();
        scenario.write_key(7, Change::Delete);
        scenario.position -= 1;
        // This answer can be the previous process's.
        scenario.read_key(REPLICA, 8);
        let write = scenario.history.events[0].clone();
        scenario.push_event(REPLICA, EventKind::Start);
        scenario.history.events.last_mut().unwrap().sent_us = if is_write_before_start {
            write.received_us + 1
        } else {
            write.sent_us
        };
        scenario.assert_violations(&[]);
        scenario.read_key(REPLICA, 8);
        scenario.assert_violations(expected_promises);
    }
}

#[test]
fn detect_a_hit_that_was_deleted_overwritten_or_moved_out_of_the_filter() {
    for change in [
        Change::Delete,
        Change::Put { row: 900 },
        Change::SetPrice { price: 999_999 },
    ] {
        for has_contents in [true, false] {
            let mut scenario = Scenario::new();
            let mut search = scenario.create_search(0, Filter::Price(0, 900_000), 0);
            search.contents.retain(|_| has_contents);
            scenario.write_key(search.hits[3].key, change);
            scenario.push_search(REPLICA, search);
            scenario.assert_violations(&[Promise::P3]);
        }
    }
}

#[test]
fn detect_each_defect_within_one_answer() {
    let defects: [fn(&mut Search); 6] = [
        |search| search.hits[9].key = 5000,
        |search| search.hits[9].score += 0.01,
        |search| search.contents[9].row_hash ^= 1,
        |search| (search.hits[9], search.contents[9]) = (search.hits[8], search.contents[8]),
        |search| {
            search.filter = Filter::Price(
                0,
                search
                    .contents
                    .iter()
                    .map(|content| content.document.price)
                    .max()
                    .unwrap()
                    - 1,
            )
        },
        |search| {
            search.hits.swap(0, 1);
            search.contents.swap(0, 1);
        },
    ];
    for plant_defect in defects {
        let mut scenario = Scenario::new();
        let mut search = scenario.create_search(0, Filter::All, 0);
        plant_defect(&mut search);
        scenario.push_search(REPLICA, search);
        scenario.assert_violations(&[Promise::P3]);
    }
}

#[test]
fn detect_a_position_that_decreases_across_a_restart() {
    let mut scenario = Scenario::new();
    scenario.read_key(REPLICA, 7);
    scenario.push_event(REPLICA, EventKind::Start);
    scenario.position -= 1;
    scenario.read_key(REPLICA, 7);
    scenario.assert_violations(&[Promise::P4]);
    // Concurrent requests may be answered in either order.
    scenario.history.events[2].sent_us = 0;
    scenario.assert_violations(&[]);
}

#[test]
fn detect_a_decreasing_position_on_a_router_only_within_one_connection() {
    let mut scenario = Scenario::new();
    scenario.read_key(ROUTER, 7);
    scenario.position -= 1;
    scenario.read_key(ROUTER, 7);
    for (connection_ids, expected) in [([1, 2], &[][..]), ([1, 1], &[Promise::P4])] {
        for (event, connection_id) in scenario.history.events.iter_mut().zip(connection_ids) {
            event.connection_id = connection_id;
        }
        scenario.assert_violations(expected);
    }
    // The order of a pipeline counts, although its requests overlap.
    scenario.history.events[1].sent_us = 0;
    scenario.assert_violations(&[Promise::P4]);
}

#[test]
fn detect_a_read_below_its_minimum_position() {
    let mut scenario = Scenario::new();
    if let EventKind::Read {
        min_position,
        position,
        ..
    } = scenario.read_key(REPLICA, 7)
    {
        *min_position = *position + 1;
    }
    scenario.assert_violations(&[Promise::P4]);
}

#[test]
fn detect_recall_below_the_minimum_or_apart_from_the_primary() {
    let cases = [
        (30, 35, &[][..]),
        (55, 55, &[Promise::P5]),
        (10, 25, &[Promise::P5]),
    ];
    for (primary_miss_percent, replica_miss_percent, expected) in cases {
        let mut scenario = Scenario::new();
        scenario.write_key(7, Change::Delete);
        scenario.search_all_queries(PRIMARY, primary_miss_percent);
        scenario.search_all_queries(REPLICA, replica_miss_percent);
        scenario.assert_violations(expected);
    }
}

#[test]
fn hold_answers_from_before_a_replica_joined_to_the_minimum_but_not_to_parity() {
    for (early_miss_percent, expected) in [(0, &[][..]), (55, &[Promise::P5])] {
        let mut scenario = Scenario::new();
        scenario.search_all_queries(PRIMARY, early_miss_percent);
        scenario.write_key(7, Change::Delete);
        scenario.search_all_queries(PRIMARY, 40);
        scenario.search_all_queries(REPLICA, 40);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_an_answer_with_too_few_hits() {
    let mut scenario = Scenario::new();
    let mut search = scenario.create_search(0, Filter::All, 0);
    search.hits.pop();
    scenario.push_search(REPLICA, search);
    scenario.assert_violations(&[Promise::P5]);
}

#[test]
fn detect_one_missing_hit_among_many_answers_that_are_rightly_short() {
    let mut scenario = Scenario::new();
    let mut search = scenario.create_search(0, Filter::Price(0, 20_000), 0);
    assert!((1..10).contains(&search.hits.len()));
    for _ in 0..3000 {
        scenario.push_search(REPLICA, search.clone());
    }
    scenario.assert_violations(&[]);
    search.hits.pop();
    scenario.push_search(REPLICA, search);
    scenario.assert_violations(&[Promise::P5]);
}

#[test]
fn reject_a_history_in_which_no_search_succeeded() {
    let mut scenario = Scenario::new();
    scenario.write_key(7, Change::Delete);
    scenario.read_key(REPLICA, 7);
    scenario.audit_node(REPLICA);
    scenario.push_event(REPLICA, EventKind::SearchFailure("LOADING".into()));
    let check_coverage = |history| {
        let report = check_history(history, CheckOptions::default()).unwrap();
        report.ensure_coverage()
    };
    let history = scenario.history.clone();
    let message = check_coverage(&history).unwrap_err().to_string();
    assert!(message.starts_with("search_count is 0"), "{message}");
    scenario.push_search(REPLICA, scenario.create_search(0, Filter::All, 0));
    check_coverage(&scenario.history).unwrap();
}

#[test]
fn find_the_same_violation_in_a_saved_history() {
    let mut scenario = Scenario::new();
    scenario.push_event(REPLICA, EventKind::Malformed("hit has no score".into()));
    let file = tempfile::NamedTempFile::new().unwrap();
    scenario.history.write_file(file.path()).unwrap();
    scenario.history = History::read_file(file.path()).unwrap();
    scenario.assert_violations(&[Promise::P3]);
}
