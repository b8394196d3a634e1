//! `bench spike`: open-loop clients on long-lived connections, while the load or the fleet changes.

mod clients;
mod events;
mod fleet;
mod options;
mod rates;
mod timeline;

pub use options::SpikeOptions;
pub use timeline::Period;

use crate::check::{CheckOptions, Report, check_history};
use crate::client::driver::Target;
use crate::dataset::filter::FilterKind;
use crate::history::{Event, EventKind};
use crate::summary::{Latencies, print_summary};
use crate::task::{ErrorCount, Task};
use crate::workload::{ChurnPattern, Pacing, Recording};
use anyhow::{Result, ensure};
use events::EventResult;
use fleet::Fleet;
use options::{Case, ClientKind};
use rates::ClosedLoop;
use serde::Serialize;
use std::collections::BTreeMap;

/// Answers of each node or router that are compared with exact search.
const RECALL_SAMPLE_COUNT: usize = 500;
/// A write that is sent this long after `SIGKILL` cannot have been in flight to that process.
const KILL_DELAY_US: u64 = 100_000;

#[derive(Serialize)]
pub struct SpikeResult {
    case: Case,
    clients: ClientKind,
    /// If false, the figures mean little.
    pub has_own_cores: bool,
    /// The rate of `nodes`, or --capacity.
    pub capacity: Option<f64>,
    nodes: Option<ClosedLoop>,
    #[serde(flatten)]
    rates: Option<serde_json::Value>,
    writes: WriteResult,
    #[serde(flatten)]
    pub event: Option<EventResult>,
    pub check: Report,
}

#[derive(Serialize)]
struct WriteResult {
    latency: Latencies,
    errors: BTreeMap<String, ErrorCount>,
    /// Writes that failed although they were sent well after the event.
    late_failure_count: Option<usize>,
}

struct Run<'a> {
    options: &'a SpikeOptions,
    fleet: Fleet,
    recording: Recording,
}

pub fn run_spike(options: SpikeOptions) -> Result<()> {
    let result = measure_spike(&options)?;
    print_summary(&result);
    result.check.ensure_no_violation()
}

pub fn measure_spike(options: &SpikeOptions) -> Result<SpikeResult> {
    let fleet = Fleet::open(options)?;
    let recording = Recording::begin_workload(
        &fleet.cluster,
        options.spec.workload,
        options.write_mix,
        options.seed,
    )?;
    ensure!(
        recording.shared.dataset.spec.has_fields || options.filter_kind == FilterKind::None,
        "--filter needs a dataset with --fields"
    );
    let mut run = Run {
        options,
        fleet,
        recording,
    };
    let writers = run.start_writers();
    let needs_node_rates = match options.case {
        Case::Throughput => false,
        case => case == Case::Cost || options.capacity.is_none(),
    };
    let nodes = needs_node_rates.then(|| run.measure_nodes()).transpose()?;
    let capacity = (options.capacity).or(nodes.as_ref().map(|nodes| nodes.searches_per_second));
    let (rates, event) = match (options.case, &nodes, capacity) {
        (Case::Cost, Some(nodes), _) => (Some(run.measure_cost(&nodes.rates)?), None),
        (Case::Throughput, ..) | (.., None) => (Some(run.measure_throughput()?), None),
        (.., Some(capacity)) => (None, Some(run.measure_event(capacity)?)),
    };
    let Run {
        mut fleet,
        mut recording,
        ..
    } = run;
    let write_output = recording.collect_tasks(writers);
    fleet.ensure_no_exit()?;
    fleet.release_cores()?;
    recording.record_audits(&[fleet.cluster.find_primary()?], false)?;
    let has_own_cores = fleet.has_own_cores;
    let event_us = (event.as_ref().filter(|_| fleet.local.is_some())).map(|event| event.event_us);
    drop(fleet);

    let history = recording.into_history();
    let check_options = CheckOptions {
        recall_sample_count: RECALL_SAMPLE_COUNT,
        enforces_recall: options.ef_runtime.is_none(),
    };
    Ok(SpikeResult {
        case: options.case,
        clients: options.client_kind,
        has_own_cores,
        capacity,
        nodes,
        rates,
        writes: WriteResult {
            latency: write_output.latencies,
            errors: write_output.errors,
            late_failure_count: event_us
                .map(|time_us| count_late_failures(&history.events, time_us)),
        },
        event,
        check: check_history(&history, check_options)?,
    })
}

fn count_late_failures(events: &[Event], event_us: u64) -> usize {
    let is_late_failure = |event: &&Event| {
        matches!(event.kind, EventKind::Write { .. })
            && event.get_position().is_none()
            && event.sent_us > event_us + KILL_DELAY_US
    };
    events.iter().filter(is_late_failure).count()
}

impl Run<'_> {
    /// The writes go through the first router, if there is one.
    fn start_writers(&self) -> Option<Task> {
        let router = self.fleet.cluster.list_routers().next();
        let target = router.map_or(Target::Primary, Target::Node);
        let pacing = Pacing::for_writes(Some(self.options.write_rate.into()));
        let (pattern, writer_count) = (ChurnPattern::Standard, pacing.connection_count as u32);
        (self.options.write_rate > 0)
            .then(|| (self.recording).start_writer_range(target, pattern, pacing, 0, writer_count))
    }

    /// Returns an `INFO` field of each node that answers.
    fn read_counters(&self, name: &str) -> Vec<Option<u64>> {
        let cluster = &self.fleet.cluster;
        let read_counter = |node| cluster.fetch_info(node).ok()?.get_integer(name).ok();
        (0..cluster.addresses.len()).map(read_counter).collect()
    }
}
