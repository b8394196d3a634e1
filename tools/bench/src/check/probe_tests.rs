//! Planted defects in aliases, transactions, deadlines and the answers of idle nodes.

use super::Promise;
use super::test_scenario::{PRIMARY, REPLICA, Scenario};
use crate::dataset::filter::Filter;
use crate::history::probes::{IdleAnswer, Probe, ProbeRead, ProbeWrite};
use crate::history::{ABSENT, Change, EventKind, Outcome};

const TRANSACTION: Probe = Probe::Transaction { group: 0 };
const EXPIRY: Probe = Probe::Expiry { group: 0 };
const DEADLINE_US: u64 = 1_000_000;

impl Scenario {
    /// Acknowledges the write unless `outcome` is given.
    fn write_probe(&mut self, probe: Probe, value: u32, outcome: Option<Outcome>) {
        self.position += 1;
        let position = self.position;
        let write = ProbeWrite {
            probe,
            value,
            deadline_us: (probe == EXPIRY).then_some(DEADLINE_US),
            outcome: outcome.unwrap_or(Outcome::Acknowledged { position }),
        };
        self.push_event(PRIMARY, EventKind::ProbeWrite(write.into()));
    }

    fn read_probe(&mut self, probe: Probe, values: &[u32]) {
        let read = ProbeRead {
            probe,
            position: self.position,
            values: values.to_vec(),
        };
        self.push_event(REPLICA, EventKind::ProbeRead(read.into()));
    }
}

#[test]
fn detect_hits_of_an_index_that_the_alias_does_not_name() {
    for (position_offset, index, expected) in [
        (0, 0, &[][..]),
        (1, 1, &[]),
        (0, 1, &[Promise::P3]),
        (1, 0, &[Promise::P3]),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_probe(Probe::Alias, 1, None);
        scenario.position = scenario.position - 1 + position_offset;
        scenario.read_probe(Probe::Alias, &[index]);
        scenario.assert_violations(expected);
    }
}

#[test]
fn allow_an_unknown_alias_update_only_once() {
    let mut scenario = Scenario::new();
    scenario.write_probe(Probe::Alias, 1, Some(Outcome::Unknown));
    for expected in [&[][..], &[Promise::P3]] {
        scenario.write_probe(Probe::Alias, 2, None);
        scenario.position += 1;
        scenario.read_probe(Probe::Alias, &[1]);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_a_transaction_that_is_partial_lost_or_applied_despite_a_refusal() {
    for (outcome, values, expected) in [
        (None, &[2][..], &[][..]),
        (None, &[1], &[Promise::P2]),
        (Some(Outcome::Refused), &[1], &[]),
        (Some(Outcome::Refused), &[2], &[Promise::P2]),
        (Some(Outcome::Refused), &[ABSENT], &[Promise::P2]),
        (Some(Outcome::Unknown), &[1], &[]),
        (Some(Outcome::Unknown), &[2], &[]),
        (Some(Outcome::Unknown), &[2, 1], &[Promise::P2]),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_probe(TRANSACTION, 1, None);
        scenario.write_probe(TRANSACTION, 2, outcome);
        scenario.read_probe(TRANSACTION, values);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_searches_of_one_transaction_at_different_positions() {
    let mut scenario = Scenario::new();
    scenario.write_probe(Probe::Alias, 1, None);
    scenario.read_probe(Probe::Alias, &[0, 1]);
    scenario.assert_violations(&[Promise::P3]);
}

#[test]
fn detect_a_group_that_expires_early_late_or_in_part() {
    for (time_us, values, expected) in [
        (800_000, &[3000][..], &[][..]),
        (800_000, &[ABSENT], &[Promise::P1]),
        (1_900_000, &[3000], &[]),
        (1_900_000, &[ABSENT], &[]),
        (1_900_000, &[2488], &[Promise::P1]),
        (1_900_000, &[ABSENT, 3000], &[Promise::P1]),
        (2_000_000, &[3000], &[Promise::P1]),
        (2_000_000, &[ABSENT], &[]),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_probe(EXPIRY, 3000, None);
        scenario.time_us = time_us;
        scenario.write_key(7, Change::Delete);
        scenario.read_probe(EXPIRY, values);
        scenario.assert_violations(expected);
    }
}

#[test]
fn allow_overdue_keys_only_on_a_node_that_lags() {
    for (lag, expected) in [(1, &[][..]), (0, &[Promise::P1, Promise::P2, Promise::P3])] {
        let mut scenario = Scenario::new();
        scenario.write_probe(EXPIRY, 20, None);
        let key = scenario.create_search(0, Filter::All, 0).hits[0].key;
        let row = scenario.documents[key as usize].row;
        let lifetime_ms = 1000;
        scenario.write_key(key, Change::PutExpiring { row, lifetime_ms });
        scenario.time_us = 3 * DEADLINE_US;
        scenario.write_key(key ^ 1, Change::SetPrice { price: 1 });
        scenario.position -= lag;
        scenario.read_probe(EXPIRY, &[20]);
        scenario.read_key(REPLICA, key);
        let filter = Filter::Price(2, u32::MAX - 1);
        scenario.push_search(REPLICA, scenario.create_search(0, filter, 0));
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_expired_keys_that_return() {
    let mut scenario = Scenario::new();
    scenario.write_probe(EXPIRY, 20, None);
    scenario.time_us = DEADLINE_US;
    for (value, expected) in [(ABSENT, &[][..]), (20, &[Promise::P1])] {
        scenario.position += 1;
        scenario.read_probe(EXPIRY, &[value]);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_different_answers_at_equal_positions() {
    for (position, reply_hash, expected) in [(5, 1, &[][..]), (6, 2, &[]), (5, 2, &[Promise::P5])] {
        let mut scenario = Scenario::new();
        for (node, position, reply_hash) in [(PRIMARY, 5, 1), (REPLICA, position, reply_hash)] {
            let answer = IdleAnswer {
                request: "* LIMIT 0 20".into(),
                query_index: 0,
                position,
                reply_hash,
            };
            scenario.push_event(node, EventKind::IdleAnswer(answer.into()));
        }
        scenario.assert_violations(expected);
    }
}
