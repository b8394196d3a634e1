//! `bench record` and `bench check`.

use crate::check::{CheckOptions, check_history};
use crate::client::ConnectionOptions;
use crate::client::driver::Target;
use crate::dataset::Workload;
use crate::history::History;
use crate::history::availability::{Availability, measure_availability};
use crate::history::trend::measure_trend;
use crate::summary::{print_summary, wait_with_progress};
use crate::workload::Recording;
use crate::workload::stress::{StressLoad, StressOptions, record_final_state};
use anyhow::Result;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, clap::Args)]
pub struct RecordOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Routers of that cluster, as HOST:PORT[,HOST:PORT…], which get the same load as a node
    #[arg(long = "router", value_delimiter = ',')]
    router_addresses: Vec<String>,
    #[command(flatten)]
    stress: StressOptions,
    /// Kind of searches; the marketplace needs a dataset with fields
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    /// Time under load; give every node of the cluster as --address
    #[arg(long = "seconds", default_value = "60", value_parser = crate::parse_seconds)]
    duration: Duration,
    /// Limit for all nodes to serve at one position afterwards
    #[arg(long = "recovery-seconds", default_value = "120", value_parser = crate::parse_seconds)]
    recovery_timeout: Duration,
    /// Saves the history, for `bench check`
    #[arg(long)]
    history_file: Option<PathBuf>,
    /// Selects the sequence of writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Debug, clap::Args)]
pub struct CheckFileOptions {
    history_file: PathBuf,
}

pub fn run_record(options: RecordOptions) -> Result<()> {
    let cluster = (options.connection).discover_with_routers(&options.router_addresses)?;
    let mut recording = Recording::begin_workload(
        &cluster,
        options.workload,
        options.stress.write_mix,
        options.seed,
    )?;
    let load = StressLoad::start(&mut recording, options.stress, Target::Primary)?;
    wait_with_progress("record", options.duration, || {
        format!("{} writes", load.get_acknowledged_count())
    });
    load.stop_clients(&mut recording);
    let recovery_result = record_final_state(&mut recording, options.recovery_timeout);
    let history = recording.into_history();
    let save_history = |path: &Path| history.write_file(path);
    let save_result = options.history_file.as_deref().map_or(Ok(()), save_history);
    combine_results(
        report_history(&history, options.stress.recall_sample_count).map(drop),
        recovery_result.and(save_result),
    )
}

pub fn run_check(options: CheckFileOptions) -> Result<()> {
    let history = History::read_file(&options.history_file)?;
    report_history(&history, CheckOptions::default().recall_sample_count).map(drop)
}

/// Prints the summary line of a history, and fails if it has a violation or is too incomplete to
/// show one.
pub fn report_history(history: &History, recall_sample_count: usize) -> Result<Availability> {
    let options = CheckOptions {
        recall_sample_count,
        ..CheckOptions::default()
    };
    let report = check_history(history, options)?;
    let availability = measure_availability(history);
    let recall_samples = report.recalls.iter().flat_map(|recall| &recall.samples);
    print_summary(&serde_json::json!({
        "availability": availability,
        "trend": measure_trend(history, recall_samples),
        "check": report,
    }));
    report.ensure_no_violation()?;
    report.ensure_coverage()?;
    Ok(availability)
}

/// Keeps both errors, so that a violation is not hidden by a failure to recover, or the reverse.
pub fn combine_results<T>(first: Result<T>, second: Result<()>) -> Result<T> {
    match (first, second) {
        (Err(first), Err(second)) => anyhow::bail!("{first:#}\n{second:#}"),
        (first, second) => second.and(first),
    }
}
