//! `bench search`: throughput and latency at the default effort, a given one, or the lowest that
//! reaches a target recall.

use super::search_measurement::{compute_truth, find_ef_runtime, find_epsilon, measure_searches};
use crate::check::{CheckOptions, check_history};
use crate::client::ConnectionOptions;
use crate::dataset::Workload;
use crate::dataset::files::MatrixFile;
use crate::dataset::filter::FilterKind;
use crate::dataset::truth::Neighbor;
use crate::summary::print_summary;
use crate::task::Task;
use crate::workload::steady_state::SteadyStateOptions;
use crate::workload::{ChurnPattern, Pacing, Recording, SearchOptions, WriteMix};
use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The node that is searched: the first address.
const NODE: usize = 0;

#[derive(Debug, clap::Args)]
pub struct SearchCommandOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Kind of searches; the marketplace needs a dataset with fields
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    /// Connections to the first address [default: 256, or 16 to 256 according to --rate]
    #[arg(long = "connections", value_parser = crate::parse_positive_count)]
    connection_count: Option<usize>,
    /// Requests in flight on each connection, at most [default: 1, or one second's with --rate]
    #[arg(long = "pipeline", value_parser = crate::parse_positive_count)]
    pipeline_depth: Option<usize>,
    /// Searches per second, with latency counted from the scheduled time [default: a closed loop]
    #[arg(long, value_parser = crate::parse_rate)]
    rate: Option<f64>,
    /// Length of the measurement, which follows a warm-up of up to 1 s
    #[arg(long = "seconds", default_value = "10", value_parser = crate::parse_seconds)]
    duration: Duration,
    /// K of each search
    #[arg(short = 'k', long = "neighbors", default_value = "10", value_parser = crate::parse_count)]
    neighbor_count: u32,
    /// EF_RUNTIME of each query; a list prints one summary line for each [default: none]
    #[arg(long = "ef", value_delimiter = ',', value_parser = crate::parse_count)]
    ef_runtimes: Vec<u32>,
    /// EPSILON of each query; a list prints one summary line for each
    #[arg(long = "epsilon", value_delimiter = ',', requires = "ef_runtimes")]
    epsilons: Vec<f64>,
    /// Uses the lowest EF_RUNTIME that reaches this recall, or with --ef, the lowest EPSILON
    #[arg(long, conflicts_with = "epsilons")]
    target_recall: Option<f64>,
    /// none, mixed, category, not-category, distant-categories:N, or price:F, correlated:F, distant:F, which match the fraction F
    #[arg(long = "filter", default_value = "none")]
    filter_kind: FilterKind,
    /// Returns every field of each hit, the vector included, and checks it
    #[arg(long)]
    return_fields: bool,
    /// Sends this many writes per second to the primary during the measurement
    #[arg(long, value_parser = crate::parse_rate)]
    write_rate: Option<f64>,
    #[arg(long, value_enum, default_value_t)]
    write_mix: WriteMix,
    #[command(flatten)]
    steady_state: SteadyStateOptions,
    /// Queries on which recall is measured; 0 skips the exact search that this needs
    #[arg(long = "recall-queries", default_value_t = 2000)]
    recall_query_count: u32,
    /// Takes the exact neighbors for --target-recall from an .ibin file
    #[arg(long, requires = "target_recall")]
    truth_file: Option<PathBuf>,
    /// Selects the sequence of writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run_search(options: SearchCommandOptions) -> Result<()> {
    ensure!(
        options.workload == Workload::Basic
            || (
                options.neighbor_count,
                options.filter_kind,
                options.target_recall
            ) == (10, FilterKind::None, None),
        "--workload marketplace defines each search: expected no --neighbors, --filter or --target-recall"
    );
    ensure!(
        options.write_rate.is_some()
            || options.write_mix == WriteMix::Churn
                && options.steady_state.max_warm_up_duration.is_none(),
        "--write-mix and --steady-state need --write-rate"
    );
    let cluster = options.connection.discover_cluster()?;
    let epsilons = list_settings(&options.epsilons);
    let settings = list_settings(&options.ef_runtimes)
        .into_iter()
        .flat_map(|ef_runtime| epsilons.iter().map(move |&epsilon| (ef_runtime, epsilon)));
    // Without writes, all measurements start from the same documents.
    let mut unchanged_recording = None;
    for (ef_runtime, epsilon) in settings {
        let recording = match unchanged_recording.take() {
            Some(recording) => recording,
            None => Recording::begin_workload(
                &cluster,
                options.workload,
                options.write_mix,
                options.seed,
            )?,
        };
        unchanged_recording = options.write_rate.is_none().then(|| recording.clone());
        let needs_fields = options.filter_kind != FilterKind::None;
        ensure!(
            recording.shared.dataset.spec.has_fields || !needs_fields,
            "--filter needs a dataset loaded with --fields"
        );
        let mut search = SearchOptions {
            neighbor_count: options.neighbor_count,
            ef_runtime,
            epsilon,
            filter_kind: options.filter_kind,
            returns_contents: options.return_fields,
            ..SearchOptions::default()
        };
        if let Some(target_recall) = options.target_recall {
            ensure!(
                options.recall_query_count > 0,
                "--target-recall needs a positive --recall-queries"
            );
            let truth = match &options.truth_file {
                Some(path) => read_truth(path, &recording, search, options.recall_query_count)?,
                None => compute_truth(&recording, search, options.recall_query_count),
            };
            if ef_runtime.is_some() {
                search.epsilon = Some(find_epsilon(
                    &recording,
                    NODE,
                    search,
                    &truth,
                    target_recall,
                )?);
            } else {
                search.ef_runtime = Some(find_ef_runtime(
                    &recording,
                    NODE,
                    search,
                    &truth,
                    target_recall,
                )?);
            }
        }
        measure_under_writes(recording, search, &options)?;
    }
    Ok(())
}

/// Returns `values`, or one `None` if there are none.
fn list_settings<T: Copy>(values: &[T]) -> Vec<Option<T>> {
    (0..values.len().max(1))
        .map(|index| values.get(index).copied())
        .collect()
}

fn measure_under_writes(
    mut recording: Recording,
    search: SearchOptions,
    options: &SearchCommandOptions,
) -> Result<()> {
    let start_writers =
        |rate| recording.start_writers(ChurnPattern::Standard, Pacing::for_writes(Some(rate)));
    let writers = options.write_rate.map(start_writers);
    let wait_for_steady_state =
        |writers| recording.wait_for_steady_state(options.steady_state, writers);
    let warm_up = writers.as_ref().map(wait_for_steady_state).transpose()?;
    let count_writes = || writers.as_ref().map_or(0, Task::get_success_count);
    let (start, start_write_count) = (Instant::now(), count_writes());
    let mut pacing = Pacing::for_unthrottled_searches(options.connection_count, options.rate);
    pacing.pipeline_depth = options.pipeline_depth.unwrap_or(pacing.pipeline_depth);
    let mut measurement = measure_searches(
        &mut recording,
        NODE,
        search,
        pacing,
        options.duration,
        options.recall_query_count,
    )?;
    let writes_per_second =
        (count_writes() - start_write_count) as f64 / start.elapsed().as_secs_f64();
    let write_output = recording.collect_tasks(writers);
    measurement.generator.warn_if_limit("searches");
    write_output.generator.warn_if_limit("writes");
    let check_options = CheckOptions {
        recall_sample_count: options.recall_query_count as usize,
        enforces_recall: options.workload == Workload::Marketplace && search.ef_runtime.is_none(),
    };
    let report = check_history(&recording.into_history(), check_options)?;
    // `--filter mixed` gives both recalls, and the lower is reported.
    let recalls = [
        report.recalls[NODE].unfiltered,
        report.recalls[NODE].filtered,
    ];
    measurement.recall = recalls.into_iter().flatten().reduce(f64::min);
    let mut summary = serde_json::to_value(measurement)?;
    summary["checked_answer_count"] = report.search_count.into();
    summary["violations"] = serde_json::to_value(&report.violations)?;
    if options.workload == Workload::Marketplace {
        summary["class_recalls"] = serde_json::to_value(&report.class_recalls)?;
    }
    if options.write_rate.is_some() {
        summary["warm_up"] = serde_json::to_value(warm_up)?;
        summary["writes_per_second"] = writes_per_second.into();
        summary["write_latency"] = serde_json::to_value(write_output.latencies)?;
        summary["write_generator"] = serde_json::to_value(write_output.generator)?;
        summary["write_errors"] = serde_json::to_value(write_output.errors)?;
    }
    print_summary(&summary);
    report.ensure_no_violation()
}

fn read_truth(
    path: &Path,
    recording: &Recording,
    search: SearchOptions,
    query_count: u32,
) -> Result<Vec<Vec<Neighbor>>> {
    let (file, neighbor_count) = (
        MatrixFile::open_integers(path)?,
        search.neighbor_count as usize,
    );
    ensure!(
        file.column_count >= neighbor_count,
        "{} has {} neighbors a row: expected {neighbor_count}",
        path.display(),
        file.column_count
    );
    // Without distances, no hit can count as a tie.
    let create_neighbor = |&key: &u32| Neighbor {
        key,
        distance: f32::NEG_INFINITY,
    };
    let keys = file.read_integers()?;
    let rows = keys
        .chunks(file.column_count)
        .take(query_count.min(recording.shared.queries.get_count()) as usize);
    Ok(rows
        .map(|row| row[..neighbor_count].iter().map(create_neighbor).collect())
        .collect())
}
