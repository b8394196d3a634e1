//! `bench spike`: open-loop clients on long-lived connections, while the load or the fleet changes.

mod clients;
mod events;
mod fleet;
mod holders;
mod options;
mod rates;
mod timeline;

pub use options::SpikeOptions;
pub use timeline::Period;

use crate::check::{CheckOptions, Report, check_history};
use crate::client::driver::Target;
use crate::dataset::filter::FilterKind;
use crate::summary::print_summary;
use crate::task::{ErrorCount, Task};
use crate::workload::monitor::start_monitors;
use crate::workload::steady_state::WarmUp;
use crate::workload::{ChurnPattern, Pacing, Recording};
use anyhow::{Result, ensure};
use events::EventResult;
use fleet::Fleet;
use options::{Case, ClientKind, Fault};
use rates::ClosedLoop;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
pub struct SpikeResult {
    case: Case,
    clients: ClientKind,
    fault: Option<Fault>,
    /// If false, the figures mean little.
    pub has_own_cores: bool,
    warm_up: Option<WarmUp>,
    /// The rate of `nodes`, or --capacity.
    pub capacity: Option<f64>,
    nodes: Option<ClosedLoop>,
    #[serde(flatten)]
    rates: Option<serde_json::Value>,
    write_errors: BTreeMap<String, ErrorCount>,
    #[serde(flatten)]
    pub event: Option<EventResult>,
    pub check: Report,
}

struct Run<'a> {
    options: &'a SpikeOptions,
    fleet: Fleet,
    recording: Recording,
    /// The writers, and the monitors that point them at the primary.
    write_tasks: Vec<Task>,
    write_errors: BTreeMap<String, ErrorCount>,
}

pub fn run_spike(options: SpikeOptions) -> Result<()> {
    let result = measure_spike(&options)?;
    print_summary(&result);
    result.check.ensure_no_violation()
}

pub fn measure_spike(options: &SpikeOptions) -> Result<SpikeResult> {
    options.validate_flags()?;
    let fleet = Fleet::open(options)?;
    let recording = Recording::begin_workload(
        &fleet.cluster,
        options.spec.workload,
        options.write_mix,
        options.seed,
    )?;
    let needs_fields = options.filter_kind != FilterKind::None || options.costly_client_count > 0;
    ensure!(
        recording.shared.dataset.spec.has_fields || !needs_fields,
        "--filter and --costly-clients need a dataset with --fields"
    );
    let mut run = Run {
        options,
        fleet,
        recording,
        write_tasks: Vec::new(),
        write_errors: BTreeMap::new(),
    };
    let warm_up = run.start_writers()?;
    let needs_node_rates = match options.case {
        Case::Throughput | Case::Holders => false,
        case => case == Case::Cost || options.capacity.is_none(),
    };
    let nodes = needs_node_rates.then(|| run.measure_nodes()).transpose()?;
    let capacity = (options.capacity).or(nodes.as_ref().map(|nodes| nodes.searches_per_second));
    let (rates, event) = match (options.case, &nodes, capacity) {
        (Case::Cost, Some(nodes), _) => (Some(run.measure_cost(&nodes.rates)?), None),
        (Case::Holders, ..) => (Some(run.measure_holders()?), None),
        (Case::Throughput, ..) | (.., None) => (Some(run.measure_throughput()?), None),
        (.., Some(capacity)) => (None, Some(run.measure_event(capacity)?)),
    };
    run.stop_writers();
    run.fleet.ensure_no_exit()?;
    run.fleet.release_cores()?;
    run.recording
        .record_audits(&[run.fleet.cluster.find_primary()?], false)?;
    let has_own_cores = run.fleet.has_own_cores;
    drop(run.fleet);

    let check_options = CheckOptions {
        recall_sample_count: options.recall_sample_count,
        enforces_recall: options.ef_runtime.is_none(),
    };
    Ok(SpikeResult {
        case: options.case,
        clients: options.client_kind,
        fault: options.fault,
        has_own_cores,
        warm_up,
        capacity,
        nodes,
        rates,
        write_errors: run.write_errors,
        event,
        check: check_history(&run.recording.into_history(), check_options)?,
    })
}

impl Run<'_> {
    /// Returns after the warm-up. The writes go through the first router, if there is one.
    fn start_writers(&mut self) -> Result<Option<WarmUp>> {
        let (options, cluster) = (self.options, &self.fleet.cluster);
        if options.write_rate == 0 {
            return Ok(None);
        }
        let router = cluster.list_routers().next();
        if router.is_none() && options.fault == Some(Fault::KillPrimary) {
            (self.write_tasks).push(start_monitors(cluster, 0..self.fleet.replicas[0]));
        }
        let target = router.map_or(Target::Primary, Target::Node);
        let pacing = Pacing::for_writes(Some(options.write_rate.into()));
        let writer_count = pacing.connection_count as u32;
        let writers = (self.recording).start_writer_range(
            target,
            ChurnPattern::Standard,
            pacing,
            0,
            writer_count,
        );
        let warm_up = self
            .recording
            .wait_for_steady_state(options.steady_state, &writers);
        self.write_tasks.push(writers);
        warm_up
    }

    fn stop_writers(&mut self) {
        let output = self.recording.collect_tasks(self.write_tasks.drain(..));
        output.generator.warn_if_limit("writes");
        self.write_errors.extend(output.errors);
    }

    /// Returns an `INFO` field of each node that answers.
    fn read_counters(&self, name: &str) -> Vec<Option<u64>> {
        let cluster = &self.fleet.cluster;
        let read_counter = |node| cluster.fetch_info(node).ok()?.get_integer(name).ok();
        (0..cluster.addresses.len()).map(read_counter).collect()
    }
}
