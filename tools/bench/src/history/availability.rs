//! What faults cost in a history: outages, failed searches and elections. These are measurements,
//! not promises, so they never fail a run.

use super::timeline::{
    collect_latencies, find_longest_gap_us, is_acknowledged_write, list_elections,
};
use super::{Event, EventKind, Fault, History};
use crate::client::driver::CONNECTION_ERROR;
use crate::client::resp::get_error_prefix;
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;

/// Shortest interval without an acknowledged write that is listed as an outage.
const MIN_OUTAGE_US: u64 = 250_000;
/// A node's status can be observed this much later than its fault's recovery.
const OBSERVATION_DELAY_US: u64 = 100_000;
/// Length of the window before a fault that gives the write latency without it.
const BASELINE_US: u64 = 500_000;

#[derive(Debug, Default, Serialize)]
pub struct Availability {
    pub seconds: f64,
    pub writes_per_second: f64,
    pub fault_count: usize,
    /// By fault: the longest time without an acknowledged write after each loss of the primary.
    pub failover_ms: BTreeMap<String, Vec<u64>>,
    /// By fault: the delay of writes for each loss of one follower.
    pub follower_loss_delay_ms: BTreeMap<String, Vec<FollowerLossDelay>>,
    /// Times without an acknowledged write that no recorded fault overlaps, as (second, length).
    pub other_outages_ms: Vec<(u64, u64)>,
    /// By fault, node and error: failed searches on nodes that no recorded fault stopped.
    pub failed_searches_on_survivors: BTreeMap<String, u64>,
    /// By fault and node: rebuilds that no failpoint forced.
    pub unforced_rebuilds: BTreeMap<String, u64>,
    pub election_count: u64,
    /// The second of each election that no recorded fault called for.
    pub needless_election_seconds: Vec<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub routers: Vec<RouterAvailability>,
}

/// What the clients of one router have seen in the whole history.
#[derive(Debug, Default, Serialize)]
pub struct RouterAvailability {
    pub search_count: u64,
    pub failed_search_count: u64,
    pub write_count: usize,
    /// Refused, or with an unknown outcome.
    pub failed_write_count: u64,
    pub longest_write_gap_ms: u64,
}

fn measure_router(events: &[Event], router: usize) -> RouterAvailability {
    let (mut result, mut write_times_us) = (RouterAvailability::default(), Vec::new());
    for event in events.iter().filter(|event| event.node == router) {
        match event.kind {
            _ if is_acknowledged_write(event) => write_times_us.push(event.received_us),
            EventKind::Write { .. } => result.failed_write_count += 1,
            EventKind::Search(_) => result.search_count += 1,
            EventKind::SearchFailure(_) => result.failed_search_count += 1,
            _ => {}
        }
    }
    write_times_us.sort_unstable();
    let gaps_us = write_times_us
        .array_windows()
        .map(|[start, end]| end - start);
    RouterAvailability {
        write_count: write_times_us.len(),
        longest_write_gap_ms: gaps_us.max().unwrap_or(0) / 1000,
        ..result
    }
}

/// The longest write latency, or the longest time without an acknowledged write, in ms.
#[derive(Debug, Eq, PartialEq, Serialize)]
pub struct FollowerLossDelay {
    /// From the loss until the follower votes again. The other fields only explain this figure.
    pub overall: u64,
    pub before: u64,
    pub while_absent: u64,
    pub while_rejoining: u64,
}

pub fn measure_availability(history: &History) -> Availability {
    let events = &history.events;
    let get_fault = |event: &'_ Event| match &event.kind {
        EventKind::Fault(fault) => Some((event.sent_us..event.received_us, Fault::clone(fault))),
        _ => None,
    };
    let faults: Vec<(Range<u64>, Fault)> = events.iter().filter_map(get_fault).collect();
    let find_faults = |start_us: u64, end_us: u64| {
        let overlapping = faults.iter().filter(move |(window_us, _)| {
            window_us.start <= end_us && start_us <= window_us.end + OBSERVATION_DELAY_US
        });
        overlapping.map(|(_, fault)| fault)
    };
    let mut write_times_us: Vec<u64> = events
        .iter()
        .filter(|event| is_acknowledged_write(event))
        .map(|event| event.received_us)
        .collect();
    write_times_us.sort_unstable();
    let seconds =
        (write_times_us.last().unwrap_or(&0) - write_times_us.first().unwrap_or(&0)) as f64 / 1e6;
    let mut result = Availability {
        seconds,
        writes_per_second: write_times_us.len() as f64 / seconds,
        fault_count: faults.len(),
        routers: (history.node_count..history.addresses.len())
            .map(|router| measure_router(events, router))
            .collect(),
        ..Availability::default()
    };
    for (window_us, fault) in &faults {
        let find_gap_ms =
            |window_us: &Range<u64>| find_longest_gap_us(&write_times_us, window_us) / 1000;
        if fault.is_single_failover {
            result
                .failover_ms
                .entry(fault.name.clone())
                .or_default()
                .push(find_gap_ms(window_us));
        } else if fault.is_follower_loss {
            let measure_delay_ms = |phase_us: Range<u64>| {
                let latencies = collect_latencies(events, &phase_us, is_acknowledged_write);
                find_gap_ms(&phase_us).max(latencies.get_quantile_ms(1.0) as u64)
            };
            let Range { start, end } = *window_us;
            let delay = FollowerLossDelay {
                overall: measure_delay_ms(start..end),
                before: measure_delay_ms(start.saturating_sub(BASELINE_US)..start),
                while_absent: measure_delay_ms(start..fault.undo_us),
                while_rejoining: measure_delay_ms(fault.undo_us..end),
            };
            result
                .follower_loss_delay_ms
                .entry(fault.name.clone())
                .or_default()
                .push(delay);
        }
    }
    for &[start_us, end_us] in write_times_us.array_windows() {
        if end_us - start_us >= MIN_OUTAGE_US && find_faults(start_us, end_us).next().is_none() {
            result
                .other_outages_ms
                .push((start_us / 1_000_000, (end_us - start_us) / 1000));
        }
    }
    for event in events {
        let overlapping_faults = || find_faults(event.sent_us, event.received_us);
        let create_label = || {
            let fault_name = overlapping_faults()
                .next_back()
                .map_or("no recorded fault", |fault| &fault.name);
            format!("{fault_name}, {}", history.addresses[event.node])
        };
        match &event.kind {
            EventKind::Status(Some(status))
                if status.state == "rebuilding"
                    && !overlapping_faults()
                        .any(|fault| fault.rebuilt_nodes.contains(&event.node)) =>
            {
                *result.unforced_rebuilds.entry(create_label()).or_default() += 1;
            }
            EventKind::SearchFailure(message)
                if !overlapping_faults().any(|fault| fault.stopped_nodes.contains(&event.node)) =>
            {
                // Without a fault, only the whole message can explain a connection error.
                let error = match get_error_prefix(message) {
                    CONNECTION_ERROR if overlapping_faults().next().is_none() => message,
                    prefix => prefix,
                };
                let label = format!("{}, {error}", create_label());
                *result
                    .failed_searches_on_survivors
                    .entry(label)
                    .or_default() += 1;
            }
            _ => {}
        }
    }
    for time_us in list_elections(events) {
        result.election_count += 1;
        if !find_faults(time_us, time_us).any(|fault| fault.needs_election) {
            result.needless_election_seconds.push(time_us / 1_000_000);
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::test_events::{
        create_event, create_history, create_primary_status, create_write,
    };

    #[test]
    fn attribute_outages_failures_and_elections_to_their_faults() {
        let write_times_ms = (0..=1000).chain(2200..=6000).chain(6400..=9000);
        let mut events = Vec::from_iter(write_times_ms.map(|time_ms| create_write(time_ms, 0)));
        let fault = Fault {
            name: "kill".into(),
            stopped_nodes: vec![0],
            needs_election: true,
            is_single_failover: true,
            ..Fault::default()
        };
        events.push(create_event(0, 1000..4000, EventKind::Fault(fault.into())));
        for (time_ms, leadership_count) in [(0, 1), (2200, 2), (6400, 3)] {
            events.push(create_primary_status(time_ms, leadership_count));
        }
        for node in [0, 1] {
            let kind = EventKind::SearchFailure("LOADING x".into());
            events.push(create_event(node, 1500..1500, kind));
        }
        let result = measure_availability(&create_history(events));
        assert_eq!(result.failover_ms["kill"], [1200]);
        assert_eq!(result.other_outages_ms, [(6, 400)]);
        assert_eq!(
            result.failed_searches_on_survivors,
            [("kill, b, LOADING".into(), 1)].into()
        );
        assert_eq!(
            (result.election_count, result.needless_election_seconds),
            (2, vec![6])
        );
    }

    #[test]
    fn report_a_whole_outage_that_spans_the_restart_of_a_follower() {
        let write_times_ms = (0..=1800).chain(2150..=4000);
        let mut events = Vec::from_iter(write_times_ms.map(|time_ms| create_write(time_ms, 0)));
        let fault = Fault {
            name: "kill".into(),
            undo_us: 2_000_000,
            is_follower_loss: true,
            ..Fault::default()
        };
        events.push(create_event(0, 1000..3000, EventKind::Fault(fault.into())));
        let expected = FollowerLossDelay {
            overall: 350,
            before: 1,
            while_absent: 200,
            while_rejoining: 150,
        };
        let result = measure_availability(&create_history(events));
        assert_eq!(result.follower_loss_delay_ms["kill"], [expected]);
    }
}
