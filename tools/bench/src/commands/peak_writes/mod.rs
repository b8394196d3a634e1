//! `bench peak-writes`: the cost of a high write rate to writers, to searches and to replicas.

mod options;
mod replica;

pub use options::PeakWriteOptions;

use crate::check::{CheckOptions, check_history};
use crate::history::timeline::{collect_latencies, is_acknowledged_write, is_search_on};
use crate::history::{Event, get_time_us};
use crate::process::{LocalCluster, NodeConfig, Placement, Signal};
use crate::summary::{Latencies, print_summary, wait_with_progress};
use crate::task::{Task, measure_rate};
use crate::workload::loader::load_unless_present;
use crate::workload::{Pacing, Recording, SearchOptions, WriteMix};
use anyhow::{Result, ensure};
use options::Case;
use serde::Serialize;
use serde_json::{Value, json};
use std::ops::Range;
use std::time::{Duration, Instant};

/// Answers of each node that are compared with exact search.
const RECALL_SAMPLE_COUNT: usize = 300;
/// A warm-up, and a measurement of search capacity, take this part of `--seconds`.
const SHORT_PHASE_DIVISOR: u32 = 4;

struct Run<'a> {
    options: &'a PeakWriteOptions,
    local: LocalCluster,
    /// For each voter. Empty until they are first needed.
    search_rates: Vec<f64>,
}

#[derive(Serialize)]
struct PhaseResult {
    seconds: f64,
    writes_per_second: f64,
    write_latency: Latencies,
    /// Of all voters.
    search_latency: Latencies,
}

pub fn run_peak_writes(options: PeakWriteOptions) -> Result<()> {
    let placement = Placement::Loopback { first_port: None };
    let node_count = options.voter_count + 1;
    let mut run = Run {
        options: &options,
        local: LocalCluster::create(&options.local, placement, options.voter_count, node_count)?,
        search_rates: Vec::new(),
    };
    run.start_voters()?;
    (options.cases.iter()).try_for_each(|&case| run.measure_case(case))?;
    let has_lasting_data = options.local.directory.is_some();
    let signal = [Signal::SIGKILL, Signal::SIGTERM][usize::from(has_lasting_data)];
    run.local.stop_nodes(0..node_count, signal)
}

impl Run<'_> {
    fn get_replica(&self) -> usize {
        self.options.voter_count
    }

    fn start_node(&mut self, node: usize) -> Result<()> {
        // Each node's searches must stay on it. Another version may not know the failpoint.
        let flags = match self.options.local.binary {
            None => "--failpoints forwarding",
            Some(_) => "",
        };
        let config = NodeConfig {
            shard_count: self.options.shard_count,
            has_data_directory: node < self.options.voter_count,
            cores: self.options.node_cores.get(node).cloned(),
            flags: flags.to_owned(),
        };
        self.local.start_node(node, &config)
    }

    /// Makes node 0 the primary, and loads the dataset unless the voters hold one.
    fn start_voters(&mut self) -> Result<()> {
        (0..self.options.voter_count).try_for_each(|node| self.start_node(node))?;
        self.local.wait_until_serving(self.options.timeout)?;
        (self.local).wait_for("node 0 to lead", self.options.timeout, |cluster| {
            let primary = cluster.find_primary()?;
            if primary != 0 {
                let (host, port) = cluster.addresses[0].split_once(':').unwrap_or_default();
                (cluster.connect_node(primary)?).call_command(&["FAILOVER", "TO", host, port])?;
            }
            ensure!(primary == 0, "node {primary} is the primary");
            Ok(())
        })?;
        load_unless_present(&mut self.local, &self.options.spec, self.options.load)
    }

    /// Returns once the replica serves and has all vectors.
    fn start_replica(&mut self) -> Result<()> {
        let replica = self.get_replica();
        if !self.local.is_running(replica) {
            self.start_node(replica)?;
        }
        (self.local).wait_for("the replica", self.options.timeout, |cluster| {
            cluster.ensure_serving(replica)?;
            let percent = cluster
                .fetch_info(replica)?
                .get_integer("local_vector_percent");
            ensure!(percent.unwrap_or(100) == 100, "it lacks vectors");
            Ok(())
        })
    }

    /// Prints one summary line, and fails if an answer was wrong.
    fn measure_case(&mut self, case: Case) -> Result<()> {
        match case {
            Case::Replica => self.start_replica()?,
            _ => (self.local).stop_nodes([self.get_replica()], Signal::SIGKILL)?,
        }
        match case {
            Case::Latency => self.record_case("latency", |run, r| run.measure_latency(r, false)),
            Case::Sync => self.record_case("sync", |run, r| run.measure_latency(r, true)),
            Case::Replica => self.record_case("replica", |run, recording| {
                Ok(json!(run.measure_replica(recording)?))
            }),
            Case::Throughput => [false, true].into_iter().try_for_each(|has_searches| {
                self.record_case("throughput", |run, r| {
                    run.measure_throughput(r, has_searches)
                })
            }),
        }
    }

    fn record_case(
        &mut self,
        name: &str,
        measure: impl FnOnce(&mut Self, &mut Recording) -> Result<Value>,
    ) -> Result<()> {
        let mut recording = Recording::begin(&self.local.cluster, self.options.seed)?;
        let mut summary = measure(self, &mut recording)?;
        self.local.ensure_no_exit()?;
        recording.record_final_digests(&self.local.list_running_nodes(), self.options.timeout)?;
        let check_options = CheckOptions {
            recall_sample_count: RECALL_SAMPLE_COUNT,
            ..CheckOptions::default()
        };
        let report = check_history(&recording.into_history(), check_options)?;
        (summary["case"], summary["violations"]) = (name.into(), json!(report.violations));
        print_summary(&summary);
        report.ensure_no_violation()
    }

    fn start_writers(&self, recording: &Recording) -> Task {
        let pacing = Pacing::for_writes(Some(self.options.write_rate));
        recording.start_writers(WriteMix::Standard, pacing)
    }

    /// Call it before the writers start.
    fn start_searchers(&mut self, recording: &mut Recording) -> Vec<Task> {
        let start_node = |recording: &Recording, node, rate| {
            let pacing = Pacing::for_unthrottled_searches(None, rate);
            recording.start_searchers(node, SearchOptions::default(), pacing, None)
        };
        let voters = 0..self.options.voter_count;
        if let Some(rate) = self.options.search_rate {
            self.search_rates = vec![rate; voters.len()];
        } else if self.search_rates.is_empty() {
            let tasks = Vec::from_iter(voters.map(|node| start_node(recording, node, None)));
            let duration = self.options.duration / SHORT_PHASE_DIVISOR;
            // The first searches also teach the primary which effort they need.
            wait_with_progress("warm-up", duration, String::new);
            let capacities = count_per_second(&tasks, duration);
            (recording.collect_tasks(tasks).generator).warn_if_limit("search capacity");
            self.search_rates = Vec::from_iter(capacities.iter().map(|rate| rate.max(2.0) / 2.0));
        }
        let rates = self.search_rates.iter().enumerate();
        Vec::from_iter(rates.map(|(node, &rate)| start_node(recording, node, Some(rate))))
    }

    fn measure_latency(&mut self, recording: &mut Recording, has_sync: bool) -> Result<Value> {
        let searchers = self.start_searchers(recording);
        let writers = self.start_writers(recording);
        wait_with_progress(
            "warm-up",
            self.options.duration / SHORT_PHASE_DIVISOR,
            String::new,
        );
        let start_us = get_time_us();
        wait_with_progress("latency", self.options.duration, String::new);
        let normal_us = start_us..get_time_us();
        has_sync.then(|| self.start_replica()).transpose()?;
        let sync_us = normal_us.end..get_time_us();
        let outputs = [
            recording.collect_tasks([writers]),
            recording.collect_tasks(searchers),
        ];
        for (output, label) in outputs.iter().zip(["writes", "searches"]) {
            output.generator.warn_if_limit(label);
        }
        let [normal, sync] = [normal_us, sync_us]
            .map(|window_us| self.summarize_phase(&recording.events, window_us));
        let compare_p99 = |get_latencies: fn(&PhaseResult) -> &Latencies| {
            let [normal, sync] =
                [&normal, &sync].map(|phase| get_latencies(phase).get_quantile_ms(0.99));
            has_sync.then_some(sync / normal)
        };
        Ok(json!({
            "search_rates": self.search_rates,
            "normal": normal,
            "sync": has_sync.then_some(&sync),
            "write_p99_ratio": compare_p99(|phase| &phase.write_latency),
            "search_p99_ratio": compare_p99(|phase| &phase.search_latency),
            "write_errors": outputs[0].errors,
            "search_errors": outputs[1].errors,
        }))
    }

    fn summarize_phase(&self, events: &[Event], window_us: Range<u64>) -> PhaseResult {
        let seconds = (window_us.end - window_us.start) as f64 / 1e6;
        let is_in_window = |event: &&Event| window_us.contains(&event.received_us);
        let writes = events.iter().filter(|event| is_acknowledged_write(event));
        let is_search = |event: &Event| is_search_on(event, event.node);
        PhaseResult {
            seconds,
            writes_per_second: writes.filter(is_in_window).count() as f64 / seconds,
            write_latency: collect_latencies(events, &window_us, is_acknowledged_write),
            search_latency: collect_latencies(events, &window_us, is_search),
        }
    }

    fn measure_throughput(
        &mut self,
        recording: &mut Recording,
        has_searches: bool,
    ) -> Result<Value> {
        let searchers = has_searches.then(|| self.start_searchers(recording));
        let writers = recording.start_writers(WriteMix::Standard, Pacing::for_writes(None));
        let writes_per_second = measure_rate("throughput", &writers, self.options.duration);
        let write_output = recording.collect_tasks([writers]);
        write_output.generator.warn_if_limit("writes");
        let search_output = recording.collect_tasks(searchers.into_iter().flatten());
        Ok(json!({
            "writes_per_second": writes_per_second,
            "write_errors": write_output.errors,
            "search_rates": has_searches.then_some(&self.search_rates),
            "search_latency": has_searches.then_some(search_output.latencies),
            "search_errors": search_output.errors,
        }))
    }
}

/// Waits for `duration`, and returns each task's successes per second in it.
fn count_per_second<'a>(tasks: impl IntoIterator<Item = &'a Task>, duration: Duration) -> Vec<f64> {
    let start_time = Instant::now();
    let old_counts = Vec::from_iter(
        tasks
            .into_iter()
            .map(|task| (task, task.get_success_count())),
    );
    std::thread::sleep(duration);
    let seconds = start_time.elapsed().as_secs_f64();
    let compute_rate =
        |(task, old_count): (&Task, u64)| (task.get_success_count() - old_count) as f64 / seconds;
    old_counts.into_iter().map(compute_rate).collect()
}
