//! The cases with a timeline: an open loop, during which the load changes or a node fails.

use super::Run;
use super::clients::{Clients, list_endpoints};
use super::options::Case;
use super::timeline::{Period, Timeline};
use crate::client::load::GeneratorLoad;
use crate::history::get_time_us;
use crate::task::ErrorCount;
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use std::thread::sleep;

/// The part of the baseline that is left out, while the connections open.
const WARM_UP_DIVISOR: u64 = 4;

/// The event is the start of the added replicas, the end of an overload, or a fault. On other
/// machines a fault has no known time, so the first interval with abnormal latency stands for it.
#[derive(Serialize)]
pub struct EventResult {
    pub peak_load: f64,
    /// From the event until p99 is at most 10 ms. `None` if it never is for a whole second.
    pub time_to_relief_seconds: Option<f64>,
    /// From the event until the last added replica serves.
    pub time_to_serve_seconds: Option<f64>,
    pub relief_after_serving_seconds: Option<f64>,
    /// Searches answered within the deadline during `peak`, divided by the capacity.
    pub goodput_to_capacity: Option<f64>,
    /// Of the first nodes, from the rise of an overload to its end, for each search that they answered.
    pub peak_cpu_us_per_answer: Option<f64>,
    pub baseline: Period,
    /// From the rise of the load to the event.
    pub peak: Option<Period>,
    pub after_event: Period,
    pub after_relief: Option<Period>,
    /// What each node itself executed, from its `INFO`.
    pub search_counts: Vec<Option<u64>>,
    pub forwarded_counts: Vec<Option<u64>>,
    pub errors: BTreeMap<String, ErrorCount>,
    pub generator: GeneratorLoad,
    pub timeline: Timeline,
    #[serde(skip)]
    pub event_us: u64,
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
        let start_us = get_time_us() + options.phase_duration.as_micros() as u64 / WARM_UP_DIVISOR;
        sleep(options.phase_duration);
        let rise_us = get_time_us();
        clients.set_rate_factor(1.0);
        let (mut event_us, mut serving_us, mut peak_cpu_us) = (rise_us, None, None);
        match options.case {
            Case::Spike => {
                if self.fleet.local.is_some() {
                    sleep(options.phase_duration);
                }
                let sync_us = self.fleet.add_replicas(options.timeout)?;
                (event_us, serving_us) = (sync_us.start, Some(sync_us.end));
                sleep(options.duration);
            }
            Case::Overload => {
                let old_seconds = self.fleet.read_node_cpu_seconds();
                sleep(options.duration);
                let cpu_seconds = self.fleet.read_node_cpu_seconds().zip(old_seconds);
                peak_cpu_us = cpu_seconds.map(|(new, old)| (new - old) * 1e6);
                clients.set_rate_factor(base_factor);
                event_us = get_time_us();
                sleep(options.phase_duration);
            }
            case => self.fleet.inject_fault(case, options.duration)?,
        }
        let end_us = get_time_us();
        let (outcomes, output) = clients.stop(&mut self.recording);
        output.generator.warn_if_limit("searches");
        if !changes_load && self.fleet.local.is_none() {
            event_us = outcomes
                .find_disturbance_us(rise_us..end_us)
                .unwrap_or(rise_us);
        }

        let relief_us = outcomes.find_recovery_us(event_us..end_us);
        let measure_seconds = |from_us: u64, to_us: u64| (to_us as f64 - from_us as f64) / 1e6;
        let peak = changes_load.then(|| outcomes.summarize_period(rise_us..event_us));
        let [search_counts, forwarded_counts] = [0, 1].map(|index| {
            let counts = self.read_counters(counter_names[index]).into_iter();
            let subtract =
                |(new, old): (Option<u64>, &Option<u64>)| new?.checked_sub(old.unwrap_or(0));
            counts.zip(&old_counts[index]).map(subtract).collect()
        });
        Ok(EventResult {
            peak_load,
            time_to_relief_seconds: relief_us.map(|time_us| measure_seconds(event_us, time_us)),
            time_to_serve_seconds: serving_us.map(|time_us| measure_seconds(event_us, time_us)),
            relief_after_serving_seconds: (serving_us.zip(relief_us))
                .map(|(serving_us, relief_us)| measure_seconds(serving_us, relief_us)),
            goodput_to_capacity: peak
                .as_ref()
                .map(|peak| peak.answered_per_second / capacity),
            peak_cpu_us_per_answer: peak_cpu_us.zip(peak.as_ref()).map(|(cpu_us, peak)| {
                cpu_us / (peak.answered_per_second * measure_seconds(rise_us, event_us))
            }),
            baseline: outcomes.summarize_period(start_us..rise_us),
            peak,
            after_event: outcomes.summarize_period(event_us..end_us),
            after_relief: relief_us.map(|time_us| outcomes.summarize_period(time_us..end_us)),
            search_counts,
            forwarded_counts,
            errors: output.errors,
            generator: output.generator,
            timeline: outcomes.create_timeline(start_us..end_us, event_us),
            event_us,
        })
    }
}
