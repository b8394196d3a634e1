//! The cases with a timeline: an open loop, during which the load changes or a node fails.

use super::Run;
use super::clients::{Clients, list_endpoints, start_costly_readers};
use super::options::Case;
use super::timeline::{Outcomes, Period, Timeline};
use crate::client::load::GeneratorLoad;
use crate::history::{Event, EventKind, get_time_us};
use crate::summary::Latencies;
use crate::task::{ErrorCount, Task};
use crate::workload::timed_searches::RequestOutcome;
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::sleep;

/// A write that is sent this long after `SIGKILL` cannot have been in flight to that process.
const KILL_DELAY_US: u64 = 100_000;

/// The event is the start of the added replicas, the end of an overload, or else the end of the baseline. On other
/// machines a fault has no known time, so the first interval with abnormal latency stands for it.
#[derive(Serialize)]
pub struct EventResult {
    pub peak_load: f64,
    /// From the event until no search fails and p99 is at most --relief-p99-ms. `None` if that never
    /// holds for a whole second.
    pub time_to_relief_seconds: Option<f64>,
    /// From the event until the last added replica serves.
    pub time_to_serve_seconds: Option<f64>,
    pub relief_after_serving_seconds: Option<f64>,
    /// Searches answered within the deadline during `peak`, divided by the capacity.
    pub goodput_to_capacity: Option<f64>,
    /// Of the first nodes, from the rise of an overload to its end, for each search that they answered.
    pub peak_cpu_us_per_answer: Option<f64>,
    /// The highest p99 of a later phase, divided by that of the baseline.
    pub search_p99_to_baseline: Option<f64>,
    pub write_p99_to_baseline: Option<f64>,
    /// Searches that got an error or no reply, or that found no free connection.
    pub failed_search_count: usize,
    /// Connections of searching clients that had to be opened again.
    pub lost_connection_count: u64,
    /// Writes that failed although they were sent well after the fault.
    pub late_write_failure_count: Option<usize>,
    pub searches: Phases,
    pub writes: Phases,
    pub costly_read_latency: Latencies,
    pub costly_read_errors: BTreeMap<String, ErrorCount>,
    /// What each node itself executed, from its `INFO`.
    pub search_counts: Vec<Option<u64>>,
    pub forwarded_counts: Vec<Option<u64>>,
    pub errors: BTreeMap<String, ErrorCount>,
    pub generator: GeneratorLoad,
    pub timeline: Timeline,
    pub write_timeline: Timeline,
}

#[derive(Serialize)]
pub struct Phases {
    pub baseline: Period,
    /// From the rise of the load to the event.
    pub peak: Option<Period>,
    pub after_event: Period,
    pub after_relief: Option<Period>,
}

impl Phases {
    fn compute_p99_to_baseline(&self) -> Option<f64> {
        let peak = self.peak.as_ref().unwrap_or(&self.after_event);
        Some(peak.p99_ms?.max(self.after_event.p99_ms?) / self.baseline.p99_ms?)
    }
}

/// What happened after the baseline.
struct Sequence {
    period_us: Range<u64>,
    event_us: u64,
    fault_us: Option<u64>,
    /// When the last added replica served.
    serving_us: Option<u64>,
    /// Of the first nodes, during an overload.
    peak_cpu_us: Option<f64>,
    /// Keeps a fault in force until the clients have stopped.
    fault_task: Option<Task>,
}

impl Run<'_> {
    pub(super) fn measure_event(&mut self, capacity: f64) -> Result<EventResult> {
        let (options, peak_load) = (self.options, self.options.get_peak_load());
        let changes_load = matches!(options.case, Case::Spike | Case::Overload);
        let base_factor = if changes_load {
            options.base_load / peak_load
        } else {
            1.0
        };
        let endpoints = list_endpoints(&self.fleet, options.client_kind)?;
        let counter_names = ["search_count", "forwarded_search_count"];
        let old_counts = counter_names.map(|name| self.read_counters(name));
        let rate = Some(capacity * peak_load);
        let clients = Clients::start(options, &self.fleet, &self.recording, &endpoints, rate);
        clients.set_rate_factor(base_factor);
        sleep(options.get_warm_up_duration());
        let start_us = get_time_us();
        sleep(options.phase_duration);
        let costly_readers =
            start_costly_readers(&self.recording, &endpoints, options.costly_client_count);
        let sequence = self.run_sequence(&clients, base_factor)?;
        costly_readers.iter().for_each(Task::request_stop);
        let (outcomes, output) = clients.stop_and_join(options, &mut self.recording);
        output.generator.warn_if_limit("searches");
        let costly_output = self.recording.collect_tasks(costly_readers);
        self.recording.collect_tasks(sequence.fault_task);
        self.stop_writers();

        let Range {
            start: rise_us,
            end: end_us,
        } = sequence.period_us;
        let mut event_us = sequence.event_us;
        if options.case == Case::Fault && self.fleet.local.is_none() {
            event_us = outcomes
                .find_disturbance_us(rise_us..end_us)
                .unwrap_or(rise_us);
        }
        let relief_us = outcomes.find_recovery_us(event_us..end_us);
        let events = &self.recording.events;
        let write_outcomes = Outcomes::new(
            events.iter().filter_map(get_write_outcome).collect(),
            options,
        );
        let [searches, writes] = [&outcomes, &write_outcomes].map(|outcomes| Phases {
            baseline: outcomes.summarize_period(start_us..rise_us),
            peak: changes_load.then(|| outcomes.summarize_period(rise_us..event_us)),
            after_event: outcomes.summarize_period(event_us..end_us),
            after_relief: relief_us.map(|time_us| outcomes.summarize_period(time_us..end_us)),
        });
        let measure_seconds = |from_us: u64, to_us: u64| (to_us as f64 - from_us as f64) / 1e6;
        let peak_rate = searches.peak.as_ref().map(|peak| peak.answered_per_second);
        let [search_counts, forwarded_counts] = [0, 1].map(|index| {
            let counts = self.read_counters(counter_names[index]).into_iter();
            let subtract_counts =
                |(new, old): (Option<u64>, &Option<u64>)| new?.checked_sub(old.unwrap_or(0));
            counts
                .zip(&old_counts[index])
                .map(subtract_counts)
                .collect()
        });
        Ok(EventResult {
            peak_load,
            time_to_relief_seconds: relief_us.map(|time_us| measure_seconds(event_us, time_us)),
            time_to_serve_seconds: sequence
                .serving_us
                .map(|time_us| measure_seconds(event_us, time_us)),
            relief_after_serving_seconds: (sequence.serving_us.zip(relief_us))
                .map(|(serving_us, relief_us)| measure_seconds(serving_us, relief_us)),
            goodput_to_capacity: peak_rate.map(|rate| rate / capacity),
            peak_cpu_us_per_answer: (sequence.peak_cpu_us.zip(peak_rate))
                .map(|(cpu_us, rate)| cpu_us / (rate * measure_seconds(rise_us, event_us))),
            search_p99_to_baseline: searches.compute_p99_to_baseline(),
            write_p99_to_baseline: writes.compute_p99_to_baseline(),
            failed_search_count: outcomes.summarize_period(start_us..end_us).failed_count,
            lost_connection_count: output.lost_connection_count,
            late_write_failure_count: sequence
                .fault_us
                .map(|time_us| count_late_failures(events, time_us)),
            searches,
            writes,
            costly_read_latency: costly_output.latencies,
            costly_read_errors: costly_output.errors,
            search_counts,
            forwarded_counts,
            errors: output.errors,
            generator: output.generator,
            timeline: outcomes.create_timeline(start_us..end_us, event_us),
            write_timeline: write_outcomes.create_timeline(start_us..end_us, event_us),
        })
    }

    fn run_sequence(&mut self, clients: &Clients, base_factor: f64) -> Result<Sequence> {
        let (options, rise_us) = (self.options, get_time_us());
        clients.set_rate_factor(1.0);
        if options.case == Case::Spike && self.fleet.local.is_some() {
            sleep(options.phase_duration);
        }
        let (fault_us, fault_task) = match options.fault {
            Some(fault) => (Some(get_time_us()), self.fleet.inject_fault(fault)?),
            None => (None, None),
        };
        let (mut event_us, mut serving_us, mut peak_cpu_us) = (rise_us, None, None);
        if options.case == Case::Spike {
            let sync_us = self
                .fleet
                .add_replicas(&options.added_flags, options.timeout)?;
            (event_us, serving_us) = (sync_us.start, Some(sync_us.end));
        }
        let old_seconds = self.fleet.read_node_cpu_seconds();
        sleep(options.duration);
        if options.case == Case::Overload {
            let cpu_seconds = self.fleet.read_node_cpu_seconds().zip(old_seconds);
            peak_cpu_us = cpu_seconds.map(|(new, old)| (new - old) * 1e6);
            clients.set_rate_factor(base_factor);
            event_us = get_time_us();
            sleep(options.phase_duration);
        }
        Ok(Sequence {
            period_us: rise_us..get_time_us(),
            event_us,
            fault_us,
            serving_us,
            peak_cpu_us,
            fault_task,
        })
    }
}

fn get_write_outcome(event: &Event) -> Option<RequestOutcome> {
    matches!(event.kind, EventKind::Write { .. }).then(|| {
        let reply_us = (event.received_us - event.scheduled_us) as u32;
        RequestOutcome {
            scheduled_us: event.scheduled_us,
            latency_us: event.get_position().map(|_| reply_us),
            reply_us,
        }
    })
}

fn count_late_failures(events: &[Event], fault_us: u64) -> usize {
    let later_events = events
        .iter()
        .filter(|event| event.sent_us > fault_us + KILL_DELAY_US);
    let writes = later_events.filter_map(get_write_outcome);
    writes.filter(|write| write.latency_us.is_none()).count()
}
