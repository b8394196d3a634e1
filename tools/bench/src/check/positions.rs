//! Checks of reported positions against real time and against each other.

use super::{Checker, Promise};
use crate::history::timeline::PositionTimeline;
use crate::history::{Change, Event, EventKind};
use rayon::prelude::*;
use std::collections::HashMap;

/// Returns true for an acknowledged write that certainly changed data, and so has its own position.
fn owns_position(event: &Event) -> bool {
    let EventKind::Write { effects, .. } = &event.kind else {
        return false;
    };
    event.get_position().is_some()
        && effects.iter().any(|effect| match effect.change {
            Change::Put { .. } | Change::PutExpiring { .. } => true,
            Change::Delete => effect.existed,
            Change::SetPrice { .. } | Change::SetPriceAndStock { .. } => !effect.existed,
        })
}

/// A write is ordered after everything that any node had shown when it was sent. Otherwise the
/// primary that acknowledged it lacks those earlier writes.
pub fn check_write_order(checker: &Checker, known_positions: &PositionTimeline) {
    let events = &checker.history.events;
    events.par_iter().for_each(|event| {
        if let Some(position) = event.get_write_position()
            && let Some((known_position, index)) =
                known_positions.find_highest_before(event.sent_us)
            && position < known_position + u64::from(owns_position(event))
        {
            report_pair(
                checker,
                Promise::P1,
                event,
                "is not ordered after the earlier",
                &events[index],
            );
        }
    });
    let mut writes: Vec<&Event> = events
        .par_iter()
        .filter(|event| owns_position(event))
        .collect();
    writes.par_sort_unstable_by_key(|event| event.get_position());
    for pair in writes.windows(2) {
        if pair[0].get_position() == pair[1].get_position() {
            report_pair(
                checker,
                Promise::P1,
                pair[1],
                "has the position of",
                pair[0],
            );
        }
    }
}

/// A node's position never decreases, reaches a requested minimum, and after a start covers every
/// write that was acknowledged before it. A router promises only the minimum.
pub fn check_node_positions(checker: &Checker) {
    let events = &checker.history.events;
    let acknowledged_positions = PositionTimeline::new(events, Event::get_write_position);
    for node in 0..checker.history.addresses.len() {
        let node_events = || events.par_iter().filter(move |event| event.node == node);
        let shown_positions = PositionTimeline::new(events, |event| {
            event.get_position().filter(|_| event.node == node)
        });
        let start_events = node_events().filter(|event| matches!(event.kind, EventKind::Start));
        let mut starts: Vec<&Event> = start_events.collect();
        starts.sort_unstable_by_key(|start| start.sent_us);
        node_events().for_each(|event| {
            let Some(position) = event.get_position() else {
                return;
            };
            if node < checker.history.node_count
                && let Some((shown_position, index)) =
                    shown_positions.find_highest_before(event.sent_us)
                && position < shown_position
            {
                report_pair(
                    checker,
                    Promise::P4,
                    event,
                    "is behind the earlier",
                    &events[index],
                );
            }
            if let EventKind::Read { min_position, .. } = event.kind
                && position < min_position
            {
                let create_message = || {
                    format!(
                        "{} ignored MIN {min_position}",
                        checker.describe_event(event)
                    )
                };
                checker.report_violation(Promise::P4, create_message);
            }
            if let Some(start) = starts
                .iter()
                .rfind(|start| start.received_us < event.sent_us)
                && let Some((acknowledged_position, index)) =
                    acknowledged_positions.find_highest_before(start.sent_us)
                && position < acknowledged_position
            {
                report_pair(
                    checker,
                    Promise::P2,
                    event,
                    "follows a start of the node, but lacks the earlier",
                    &events[index],
                );
            }
        });
    }
}

/// The positions on one connection never decrease, even within a pipeline, so it reads its own
/// writes. That holds on a node, which may forward some of the reads, and on a router.
pub fn check_connection_positions(checker: &Checker) {
    let mut last_events: HashMap<u32, &Event> = HashMap::new();
    for event in &checker.history.events {
        if event.connection_id != 0
            && event.get_position().is_some()
            && let Some(last_event) = last_events.insert(event.connection_id, event)
            && event.get_position() < last_event.get_position()
        {
            let relation = "is behind its connection's earlier";
            report_pair(checker, Promise::P4, event, relation, last_event);
        }
    }
}

/// Equal positions have equal digests. Returns the number of comparisons between different nodes.
pub fn check_digests(checker: &Checker) -> u64 {
    let mut first_digests: HashMap<u64, (&Event, &String)> = HashMap::new();
    let mut comparison_count = 0;
    for event in &checker.history.events {
        if let EventKind::Digest { position, digest } = &event.kind {
            let (first_event, first_digest) =
                *first_digests.entry(*position).or_insert((event, digest));
            comparison_count += u64::from(first_event.node != event.node);
            if digest != first_digest {
                let relation = format!("is {digest}, not {first_digest} like the");
                report_pair(checker, Promise::P2, event, &relation, first_event);
            }
        }
    }
    comparison_count
}

fn report_pair(checker: &Checker, promise: Promise, event: &Event, relation: &str, other: &Event) {
    checker.report_violation(promise, || {
        format!(
            "{} {relation} {}",
            checker.describe_event(event),
            checker.describe_event(other)
        )
    });
}
