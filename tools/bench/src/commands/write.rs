//! `bench write`.

use crate::check::{CheckOptions, check_history};
use crate::client::ConnectionOptions;
use crate::dataset::Workload;
use crate::summary::print_summary;
use crate::task::measure_rate;
use crate::workload::monitor::start_monitors;
use crate::workload::steady_state::SteadyStateOptions;
use crate::workload::{ChurnPattern, Pacing, Recording, WriteMix};
use anyhow::Result;
use std::time::Duration;

#[derive(Debug, clap::Args)]
pub struct WriteOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Kind of the searches of --steady-state; the marketplace needs a dataset with fields
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    #[arg(long, value_enum, default_value_t)]
    write_mix: WriteMix,
    #[command(flatten)]
    steady_state: SteadyStateOptions,
    /// Writes per second, with latency counted from the scheduled time; 50000 by default for the price mix
    #[arg(long, default_value = "15000", default_value_if("write_mix", "price", "50000"), value_parser = crate::parse_rate)]
    rate: f64,
    /// Ignores --rate and keeps --pipeline writes in flight on each connection
    #[arg(long)]
    closed_loop: bool,
    /// Connections, each with a thread and a share of the keys [default: 4, or more above 100,000 writes/s]
    #[arg(long = "connections", value_parser = crate::parse_positive_count)]
    connection_count: Option<usize>,
    /// Writes in flight on each connection, at most
    #[arg(long = "pipeline", default_value = "2048", value_parser = crate::parse_positive_count)]
    pipeline_depth: usize,
    /// Length of the measurement, which follows a warm-up of up to 1 s
    #[arg(long = "seconds", default_value = "10", value_parser = crate::parse_seconds)]
    duration: Duration,
    /// Sends as many deletes as inserts, replacing every key in turn, so that the key count is level
    #[arg(long)]
    turnover: bool,
    /// Afterwards reads every key from the primary and compares it with the model
    #[arg(long)]
    audit: bool,
    /// Selects the sequence of writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run_write(options: WriteOptions) -> Result<()> {
    let cluster = options.connection.discover_cluster()?;
    let mut recording =
        Recording::begin_workload(&cluster, options.workload, options.write_mix, options.seed)?;
    let pacing = Pacing {
        connection_count: options
            .connection_count
            .unwrap_or(Pacing::for_writes(Some(options.rate)).connection_count),
        pipeline_depth: options.pipeline_depth,
        requests_per_second: (!options.closed_loop).then_some(options.rate),
    };
    let monitors = start_monitors(&cluster, 0..cluster.addresses.len());
    let pattern = match options.turnover {
        true => ChurnPattern::Turnover { first_new_row: 0 },
        false => ChurnPattern::Standard,
    };
    let writers = recording.start_writers(pattern, pacing);
    let warm_up = recording.wait_for_steady_state(options.steady_state, &writers)?;
    let writes_per_second = measure_rate("write", &writers, options.duration);
    let output = recording.collect_tasks([writers]);
    output.generator.warn_if_limit("writes");
    recording.collect_tasks([monitors]);
    if options.audit {
        recording.record_audits(&[cluster.get_primary()], false)?;
    }
    let report = check_history(&recording.into_history(), CheckOptions::default())?;
    print_summary(&serde_json::json!({
        "writes_per_second": writes_per_second,
        "latency": output.latencies,
        "errors": output.errors,
        "generator": output.generator,
        "warm_up": warm_up,
        "violations": report.violations,
    }));
    report.ensure_no_violation()
}
