//! Checks each probe as one register, and the answers of idle nodes against one another.

use super::deadlines::{CLOCK_SKEW_US, Deadlines};
use super::register::{PendingValue, Register};
use super::{Checker, Promise};
use crate::history::probes::{Probe, ProbeRead, ProbeWrite};
use crate::history::timeline::PositionTimeline;
use crate::history::{ABSENT, Event, EventKind, Outcome};
use std::collections::{BTreeMap, HashMap};

/// Returns the number of reads at positions where their keys had to be expired.
pub fn check_probes(
    checker: &Checker,
    known_positions: &PositionTimeline,
    deadlines: &Deadlines,
) -> u64 {
    let mut events_by_probe: BTreeMap<Probe, Vec<(u32, &Event)>> = BTreeMap::new();
    for (event_index, event) in (0..).zip(&checker.history.events) {
        let probe = match &event.kind {
            EventKind::ProbeWrite(write) if write.outcome != Outcome::Refused => write.probe,
            EventKind::ProbeRead(read) => read.probe,
            _ => continue,
        };
        let events = events_by_probe.entry(probe).or_default();
        events.push((event_index, event));
    }
    let mut overdue_read_count = 0;
    for (probe, mut events) in events_by_probe {
        // Unknown writes have no position, so they are pending from the beginning.
        let is_read = |event: &Event| matches!(event.kind, EventKind::ProbeRead(_));
        events.sort_by_key(|(_, event)| (event.get_position(), is_read(event)));
        let mut model = ProbeModel {
            register: Register::new(if probe == Probe::Alias { 0 } else { ABSENT }),
            overdue_position: u64::MAX,
        };
        for (event_index, event) in events {
            match &event.kind {
                EventKind::ProbeWrite(write) => {
                    let known = known_positions.find_highest_before(event.sent_us);
                    let pending = PendingValue {
                        value: write.value,
                        lower_bound: known.map_or(0, |(position, _)| position),
                        earliest_us: 0,
                        event_index,
                    };
                    model.apply_write(event, write, pending, deadlines);
                }
                EventKind::ProbeRead(read) => {
                    overdue_read_count += u64::from(read.position >= model.overdue_position);
                    if let Err(message) = model.check_read(event, read) {
                        checker.report_violation(get_promise(probe), || {
                            let description = checker.describe_event(event);
                            format!(
                                "{description} has {:?} ({ABSENT} is absent): {message}",
                                read.values
                            )
                        });
                    }
                }
                _ => {}
            }
        }
    }
    overdue_read_count
}

fn get_promise(probe: Probe) -> Promise {
    match probe {
        Probe::Expiry { .. } => Promise::P1,
        Probe::Transaction { .. } | Probe::AddedField => Promise::P2,
        Probe::Alias => Promise::P3,
    }
}

struct ProbeModel {
    register: Register,
    /// From this position on, the value must be `ABSENT`.
    overdue_position: u64,
}

impl ProbeModel {
    fn apply_write(
        &mut self,
        event: &Event,
        write: &ProbeWrite,
        pending: PendingValue,
        deadlines: &Deadlines,
    ) {
        let earliest_expiry_us =
            (write.deadline_us).map_or(u64::MAX, |time_us| time_us.saturating_sub(CLOCK_SKEW_US));
        match write.outcome {
            // A write that is applied after its deadline leaves no key.
            Outcome::Acknowledged { position } if event.received_us < earliest_expiry_us => {
                (self.register.value, self.register.position) = (write.value, position);
            }
            _ => self.register.pending_values.push(pending),
        }
        if let Some(deadline_us) = write.deadline_us {
            self.overdue_position = deadlines.find_overdue_position(deadline_us);
            self.register.pending_values.push(PendingValue {
                value: ABSENT,
                earliest_us: earliest_expiry_us,
                ..pending
            });
        }
    }

    fn check_read(&mut self, event: &Event, read: &ProbeRead) -> Result<(), String> {
        let [value] = read.values[..] else {
            return Err("expected one value at one position".into());
        };
        if value != ABSENT && read.position >= self.overdue_position {
            let position = self.overdue_position;
            return Err(format!("the keys are overdue since position {position}"));
        }
        let register = &mut self.register;
        let result =
            register.observe_value(read.position, event.received_us, |other| other == value);
        result.map(drop).map_err(|()| {
            let (value, position) = (register.value, register.position);
            format!("the model has {value}, last known at position {position}")
        })
    }
}

/// Equal requests at equal positions have equal replies. Returns the number of comparisons between
/// different nodes.
pub fn check_idle_answers(checker: &Checker) -> u64 {
    let mut first_answers = HashMap::new();
    let mut comparison_count = 0;
    for event in &checker.history.events {
        if let EventKind::IdleAnswer(answer) = &event.kind {
            let (first_event, first_hash) = *first_answers
                .entry((answer.position, answer.query_index, &answer.request))
                .or_insert((event, answer.reply_hash));
            comparison_count += u64::from(first_event.node != event.node);
            if answer.reply_hash != first_hash {
                checker.report_violation(Promise::P5, || {
                    let address = &checker.history.addresses[first_event.node];
                    let description = checker.describe_event(event);
                    format!("{description} differs from the answer of {address}")
                });
            }
        }
    }
    comparison_count
}
