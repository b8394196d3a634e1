//! Whether rate, latency, recall, memory and disk stay level over a long history. These are
//! measurements, not promises, so they never fail a run.

use super::timeline::{is_acknowledged_write, list_elections};
use super::{Event, EventKind, History, Usage};
use crate::summary::Latencies;
use serde::Serialize;

const MIN_INTERVAL_US: u64 = 60_000_000;
/// A failover begins up to this long before the new primary is seen.
const ELECTION_LEAD_US: u64 = 3_000_000;
/// Time for the new primary to work off the writes that the clients queued during a failover.
const ELECTION_RECOVERY_US: u64 = 10_000_000;

/// The recall of one answer.
#[derive(Clone, Copy, Debug)]
pub struct RecallSample {
    pub node: usize,
    pub time_us: u64,
    pub is_filtered: bool,
    pub recall: f64,
}

#[derive(Clone, Default, Serialize)]
pub struct Interval {
    /// Since the first acknowledged write.
    pub start_second: u64,
    /// When the slowest write of the interval was due, on the same scale.
    pub slowest_write_second: f64,
    #[serde(skip)]
    max_write_latency_us: u64,
    pub election_count: usize,
    pub writes_per_second: f64,
    pub write_latency: Latencies,
    /// Without the writes that were due around an election.
    pub steady_write_latency: Latencies,
    pub nodes: Vec<NodeInterval>,
    pub routers: Vec<NodeInterval>,
}

#[derive(Clone, Default, Serialize)]
pub struct NodeInterval {
    pub acknowledged_write_count: u64,
    pub search_latency: Latencies,
    pub unfiltered_recall: Mean,
    pub filtered_recall: Mean,
    /// The highest usage, and so the least available disk space.
    pub peak_usage: Option<Usage>,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Mean {
    pub count: u64,
    pub mean: Option<f64>,
}

impl Mean {
    fn add_value(&mut self, value: f64) {
        self.count += 1;
        let mean = self.mean.get_or_insert(value);
        *mean += (value - *mean) / self.count as f64;
    }
}

/// Divides the time under writes into equal intervals.
pub fn measure_trend<'a>(
    history: &History,
    recall_samples: impl Iterator<Item = &'a RecallSample>,
) -> Vec<Interval> {
    let writes = history
        .events
        .iter()
        .filter(|event| is_acknowledged_write(event));
    let write_times_us = writes.map(|event| event.scheduled_us);
    let (Some(start_us), Some(last_us)) = (write_times_us.clone().min(), write_times_us.max())
    else {
        return Vec::new();
    };
    let duration_us = last_us + 1 - start_us;
    let interval_count = (duration_us / MIN_INTERVAL_US).max(1);
    let interval_us = duration_us.div_ceil(interval_count);
    let get_index = |time_us: u64| {
        (start_us..=last_us)
            .contains(&time_us)
            .then(|| ((time_us - start_us) / interval_us) as usize)
    };
    let create_interval = |index: u64| Interval {
        start_second: index * interval_us / 1_000_000,
        nodes: vec![NodeInterval::default(); history.addresses.len()],
        ..Interval::default()
    };
    let mut intervals = Vec::from_iter((0..interval_count).map(create_interval));
    let election_times_us = list_elections(&history.events);
    for index in election_times_us.iter().copied().filter_map(get_index) {
        intervals[index].election_count += 1;
    }
    for event in &history.events {
        if let Some(index) = get_index(event.scheduled_us) {
            intervals[index].add_event(event, start_us, &election_times_us);
        }
    }
    for sample in recall_samples {
        if let Some(index) = get_index(sample.time_us) {
            let node = &mut intervals[index].nodes[sample.node];
            match sample.is_filtered {
                true => node.filtered_recall.add_value(sample.recall),
                false => node.unfiltered_recall.add_value(sample.recall),
            }
        }
    }
    for interval in &mut intervals {
        interval.routers = interval.nodes.split_off(history.node_count);
        interval.writes_per_second =
            interval.write_latency.get_count() as f64 * 1e6 / interval_us as f64;
    }
    intervals
}

fn is_near_election(time_us: u64, election_times_us: &[u64]) -> bool {
    let index = election_times_us
        .partition_point(|election_us| election_us + ELECTION_RECOVERY_US <= time_us);
    (election_times_us.get(index)).is_some_and(|&next_us| next_us <= time_us + ELECTION_LEAD_US)
}

impl Interval {
    fn add_event(&mut self, event: &Event, start_us: u64, election_times_us: &[u64]) {
        let latency_us = event.received_us - event.scheduled_us;
        let node = &mut self.nodes[event.node];
        match &event.kind {
            EventKind::Search(_) => node.search_latency.record_us(latency_us),
            EventKind::Usage(usage) => {
                let peak = node.peak_usage.get_or_insert(*usage);
                peak.resident_bytes = peak.resident_bytes.max(usage.resident_bytes);
                peak.log_bytes = peak.log_bytes.max(usage.log_bytes);
                peak.disk_available_bytes =
                    peak.disk_available_bytes.min(usage.disk_available_bytes);
            }
            _ if is_acknowledged_write(event) => {
                node.acknowledged_write_count += 1;
                self.write_latency.record_us(latency_us);
                if latency_us > self.max_write_latency_us {
                    self.max_write_latency_us = latency_us;
                    self.slowest_write_second = (event.scheduled_us - start_us) as f64 / 1e6;
                }
                if !is_near_election(event.scheduled_us, election_times_us) {
                    self.steady_write_latency.record_us(latency_us);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::test_events::{
        create_event, create_history, create_primary_status, create_write,
    };

    #[test]
    fn show_growth_and_decline_in_their_intervals() {
        let mut events = Vec::new();
        for second in 0..=120 {
            let latency_ms = if second > 60 { 2 } else { 1 };
            events.push(create_write(1000 * second, latency_ms));
            let usage = Usage {
                resident_bytes: second,
                log_bytes: 7,
                forwarded_count: 0,
                disk_available_bytes: 1000 - second,
            };
            let time_ms = 1000 * second;
            events.push(create_event(1, time_ms..time_ms, EventKind::Usage(usage)));
        }
        let samples = [(1, 1.0), (2, 0.5), (100, 0.25)].map(|(second, recall)| RecallSample {
            node: 1,
            time_us: second * 1_000_000,
            is_filtered: false,
            recall,
        });
        let summarize_interval = |interval: &Interval| {
            let [idle_node, node] = &interval.nodes[..] else {
                panic!("the history has two nodes");
            };
            let usage = node.peak_usage.unwrap();
            assert!(idle_node.peak_usage.is_none() && idle_node.unfiltered_recall.mean.is_none());
            assert!(node.filtered_recall.mean.is_none());
            (
                interval.write_latency.get_quantile_ms(0.5),
                node.unfiltered_recall.mean,
                usage.resident_bytes,
                usage.disk_available_bytes,
            )
        };
        let intervals = measure_trend(&create_history(events), samples.iter());
        assert_eq!(
            Vec::from_iter(intervals.iter().map(summarize_interval)),
            [(1.0, Some(0.75), 60, 940), (2.0, Some(0.25), 120, 880)]
        );
    }

    #[test]
    fn exclude_only_the_writes_around_an_election_from_the_steady_latency() {
        let get_latency_ms = |second| if (17..30).contains(&second) { 2 } else { 1 };
        let writes = (0..50).map(|second| create_write(1000 * second, get_latency_ms(second)));
        let statuses = [
            create_primary_status(0, 1),
            create_primary_status(20_000, 2),
        ];
        let history = create_history(writes.chain(statuses).collect());
        let [interval] = &measure_trend(&history, [].iter())[..] else {
            panic!("50 s must be one interval");
        };
        let summarize_latencies =
            |latencies: &Latencies| (latencies.get_count(), latencies.get_quantile_ms(1.0));
        assert_eq!(interval.election_count, 1);
        assert_eq!(summarize_latencies(&interval.write_latency), (50, 2.0));
        assert_eq!(
            summarize_latencies(&interval.steady_write_latency),
            (37, 1.0)
        );
    }
}
