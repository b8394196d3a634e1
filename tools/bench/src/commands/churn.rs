//! `bench churn`: whether recall, speed and size stay level while all documents are replaced.

use super::search_measurement::{compute_truth, find_ef_runtime, measure_searches_with_truth};
use crate::check::{CheckOptions, check_history};
use crate::client::ConnectionOptions;
use crate::history::ABSENT;
use crate::process::measure_disk_bytes;
use crate::summary::{create_progress_bar, print_summary};
use crate::workload::schema::{VectorStatistics, fetch_vector_statistics};
use crate::workload::{ChurnPattern, Pacing, Recording, SearchOptions};
use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The promised recall, at which speeds are also compared.
const MIN_RECALL: f64 = 0.95;
/// Speed measurements of each node, which alternate with those of the others.
const SPEED_RUN_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct ChurnOptions {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Times that each document is deleted and another inserted; load with --drift-rows for drift
    #[arg(long = "turnovers", default_value = "10")]
    turnover_count: u32,
    /// Parts of a turnover, each with its own queries, recall and check of all answers
    #[arg(long = "steps", default_value = "4", value_parser = crate::parse_positive_count)]
    step_count: usize,
    /// Writes per second, of which 30% update hot keys [default: a closed loop]
    #[arg(long, value_parser = crate::parse_rate)]
    rate: Option<f64>,
    /// Searches per second on every address during the writes, for checking recall
    #[arg(long, default_value = "1000", value_parser = crate::parse_rate)]
    search_rate: f64,
    /// Length of each speed measurement
    #[arg(long = "search-seconds", default_value = "2", value_parser = crate::parse_seconds)]
    search_duration: Duration,
    /// Queries on which recall is measured between turnovers; each step takes half as many
    #[arg(long = "recall-queries", default_value = "2000", value_parser = crate::parse_count)]
    recall_query_count: u32,
    /// Data directory of the first address, for reporting its size
    #[arg(long = "data-dir")]
    data_directory: Option<PathBuf>,
    /// Selects the sequence of writes
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// One part of a turnover.
#[derive(Serialize)]
struct StepSummary {
    writes_per_second: f64,
    /// Of the searches during the writes, by address.
    recalls: Vec<Option<f64>>,
    /// The repair backlog: the most deleted nodes that the primary had not freed yet.
    max_dead_count: u64,
}

/// One node between turnovers.
#[derive(Serialize)]
struct NodeSummary {
    address: String,
    used_memory_bytes: u64,
    resident_bytes: u64,
    log_bytes: u64,
    #[serde(flatten)]
    statistics: VectorStatistics,
    /// At the default effort, like `searches_per_second`.
    recall: f64,
    searches_per_second: f64,
    ef_runtime_at_recall_95: u32,
    searches_per_second_at_recall_95: Vec<f64>,
}

/// Prints one line for the initial state and one for each turnover.
pub fn run_churn(options: ChurnOptions) -> Result<()> {
    let cluster = options.connection.discover_cluster()?;
    let mut recording = Recording::begin(&cluster, options.seed)?;
    for turnover in 0..=options.turnover_count {
        let pattern = ChurnPattern::Turnover {
            first_new_row: recording.get_next_row(),
        };
        let mut steps = Vec::new();
        for _ in 0..if turnover > 0 { options.step_count } else { 0 } {
            let step = run_step(recording, pattern, &options)?;
            eprintln!(
                "turnover {turnover}, step {}: {}",
                steps.len() + 1,
                json!(step)
            );
            steps.push(step);
            recording = Recording::begin(&cluster, options.seed)?;
        }
        let disk_bytes = options.data_directory.as_deref().map(measure_disk_bytes);
        let nodes = measure_nodes(&mut recording, &options)?;
        print_summary(
            &json!({"turnover": turnover, "steps": steps, "nodes": nodes, "disk_bytes": disk_bytes}),
        );
        for NodeSummary {
            address, recall, ..
        } in nodes
        {
            ensure!(
                recall >= MIN_RECALL,
                "recall on {address} is {recall:.4}: expected at least {MIN_RECALL}"
            );
        }
    }
    Ok(())
}

fn run_step(
    mut recording: Recording,
    pattern: ChurnPattern,
    options: &ChurnOptions,
) -> Result<StepSummary> {
    let cluster = Arc::clone(&recording.cluster);
    let documents = recording.initial_documents.iter();
    let document_count = documents.filter(|document| document.row != ABSENT).count();
    let delete_count = document_count.div_ceil(options.step_count) as u64;
    let search_pacing = Pacing::for_searches(8, Some(options.search_rate));
    let start_searchers =
        |node| recording.start_searchers(node, SearchOptions::default(), search_pacing, None);
    let searchers: Vec<_> = (0..cluster.addresses.len()).map(start_searchers).collect();
    let start = Instant::now();
    let writers = recording.start_writers(pattern, Pacing::for_writes(options.rate));
    let progress = create_progress_bar("turnover step", delete_count);
    let mut connection = cluster.connect_node(cluster.get_primary())?;
    let mut max_dead_count = 0;
    while recording.get_delete_count() < delete_count {
        std::thread::sleep(POLL_INTERVAL);
        max_dead_count = max_dead_count.max(fetch_vector_statistics(&mut connection)?.dead_count);
        progress.set_position(recording.get_delete_count());
    }
    drop(progress);
    let write_output = recording.collect_tasks([writers]);
    let write_count = write_output.latencies.get_count();
    let writes_per_second = write_count as f64 / start.elapsed().as_secs_f64();
    let mut search_errors = recording.collect_tasks(searchers).errors;
    // These searches only sample the recall, so a machine that is too slow for their rate is no fault.
    if let Some(skipped) = search_errors.remove("SKIPPED") {
        eprintln!(
            "warning: {} searches were skipped: lower --search-rate",
            skipped.count
        );
    }
    recording.record_audits(&[cluster.get_primary()], false)?;
    let check_options = CheckOptions {
        recall_sample_count: options.recall_query_count.div_ceil(2) as usize,
        ..CheckOptions::default()
    };
    let report = check_history(&recording.into_history(), check_options)?;
    report.ensure_no_violation()?;
    ensure!(
        write_output.errors.is_empty() && search_errors.is_empty(),
        "requests failed: {}",
        json!({"writes": write_output.errors, "searches": search_errors})
    );
    Ok(StepSummary {
        writes_per_second,
        recalls: Vec::from_iter(report.recalls.iter().map(|recall| recall.unfiltered)),
        max_dead_count,
    })
}

fn measure_nodes(recording: &mut Recording, options: &ChurnOptions) -> Result<Vec<NodeSummary>> {
    let duration = options.search_duration;
    let default_search = SearchOptions::default();
    let truth = compute_truth(recording, default_search, options.recall_query_count);
    let measure_speed = |recording: &mut Recording, node, ef_runtime| {
        let search = SearchOptions {
            ef_runtime,
            ..default_search
        };
        let pacing = Pacing::for_searches(64, None);
        let result = measure_searches_with_truth(recording, node, search, pacing, duration, &truth);
        // The checker is to see only the searches during writes.
        recording.events.clear();
        result
    };
    let mut summaries = Vec::new();
    for (node, address) in recording.cluster.addresses.clone().into_iter().enumerate() {
        let mut connection = recording.cluster.connect_node(node)?;
        let info = connection.fetch_info()?;
        let measurement = measure_speed(recording, node, None)?;
        summaries.push(NodeSummary {
            address,
            used_memory_bytes: info.get_integer("used_memory")?,
            resident_bytes: info.get_integer("used_memory_rss")?,
            log_bytes: info.get_integer("log_bytes")?,
            statistics: fetch_vector_statistics(&mut connection)?,
            recall: measurement.recall.unwrap_or(0.0),
            searches_per_second: measurement.searches_per_second,
            ef_runtime_at_recall_95: find_ef_runtime(
                recording,
                node,
                default_search,
                &truth,
                MIN_RECALL,
            )?,
            searches_per_second_at_recall_95: Vec::new(),
        });
    }
    for _ in 0..SPEED_RUN_COUNT {
        for (node, summary) in summaries.iter_mut().enumerate() {
            let ef_runtime = Some(summary.ef_runtime_at_recall_95);
            let rate = measure_speed(recording, node, ef_runtime)?.searches_per_second;
            summary.searches_per_second_at_recall_95.push(rate);
        }
    }
    Ok(summaries)
}
