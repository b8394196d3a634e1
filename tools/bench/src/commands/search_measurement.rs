//! Times the searches of one node, and finds the lowest effort at which it reaches a recall.
//!
//! A `truth` holds the exact neighbors of the first queries, and is valid until the next write.

use crate::check::recall::compute_recall;
use crate::client::Info;
use crate::client::load::GeneratorLoad;
use crate::dataset::truth::{Neighbor, create_probes, find_exact_neighbors, list_versions};
use crate::history::{Event, EventKind};
use crate::summary::Latencies;
use crate::task::{ErrorCount, measure_rate};
use crate::workload::{Pacing, Recording, SearchOptions};
use anyhow::{Result, bail, ensure};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

const MAX_EF_RUNTIME: u32 = 8192;
/// Answers recorded for the checker in one measurement, about.
const RECORDED_ANSWER_COUNT: f64 = 50_000.0;
/// Enough to estimate the rate of searches.
const MIN_WARM_UP_QUERY_COUNT: u32 = 200;
/// The `INFO` counters of the work of searches, without the prefix `search_`.
const WORK_COUNTERS: [&str; 7] = [
    "expansion_count",
    "code_read_count",
    "vector_read_count",
    "code_traversal_count",
    "vector_traversal_count",
    "code_scan_count",
    "vector_scan_count",
];

#[derive(serde::Serialize)]
pub struct SearchMeasurement {
    pub ef_runtime: Option<u32>,
    pub epsilon: Option<f64>,
    pub searches_per_second: f64,
    pub recall: Option<f64>,
    pub latency: Latencies,
    pub errors: BTreeMap<String, ErrorCount>,
    pub generator: GeneratorLoad,
    /// Those of `WORK_COUNTERS` that the node has, divided by the searches that it executed.
    pub work_per_search: BTreeMap<&'static str, f64>,
}

fn compute_work_per_search(old_info: &Info, new_info: &Info) -> BTreeMap<&'static str, f64> {
    let compute_increase = |name: &str| {
        let [old, new] =
            [old_info, new_info].map(|info| info.get_integer(&format!("search_{name}")).ok());
        Some(new?.checked_sub(old?)? as f64)
    };
    let compute_entry = |name| Some((name, compute_increase(name)? / compute_increase("count")?));
    WORK_COUNTERS
        .into_iter()
        .filter_map(compute_entry)
        .collect()
}

/// Records the answer of `node` to each of the first `recall_query_count` queries, then times its
/// searches and records a sample of them. The caller takes `recall` from the checker.
pub fn measure_searches(
    recording: &mut Recording,
    node: usize,
    mut search: SearchOptions,
    pacing: Pacing,
    duration: Duration,
    recall_query_count: u32,
) -> Result<SearchMeasurement> {
    let start = Instant::now();
    let query_count = recall_query_count
        .max(MIN_WARM_UP_QUERY_COUNT)
        .min(recording.shared.queries.get_count());
    recording
        .events
        .extend(send_queries_once(recording, node, search, query_count)?);
    let estimated_rate = pacing
        .requests_per_second
        .unwrap_or(f64::from(query_count) / start.elapsed().as_secs_f64());
    search.recorded_fraction =
        (RECORDED_ANSWER_COUNT / (estimated_rate * duration.as_secs_f64())).min(1.0);
    let old_info = recording.cluster.fetch_info(node).unwrap_or_default();
    let searchers = recording.start_searchers(node, search, pacing, None);
    let searches_per_second = measure_rate("search", &searchers, duration);
    let output = recording.collect_tasks([searchers]);
    let new_info = recording.cluster.fetch_info(node).unwrap_or_default();
    Ok(SearchMeasurement {
        ef_runtime: search.ef_runtime,
        epsilon: search.epsilon,
        searches_per_second,
        recall: None,
        latency: output.latencies,
        errors: output.errors,
        generator: output.generator,
        work_per_search: compute_work_per_search(&old_info, &new_info),
    })
}

/// Like `measure_searches`, but sets `recall`, and fails if a search does.
pub fn measure_searches_with_truth(
    recording: &mut Recording,
    node: usize,
    search: SearchOptions,
    pacing: Pacing,
    duration: Duration,
    truth: &[Vec<Neighbor>],
) -> Result<SearchMeasurement> {
    let events = send_queries_once(recording, node, search, truth.len() as u32)?;
    let recall = compute_mean_recall(recording, &events, truth)?;
    recording.events.extend(events);
    let mut measurement = measure_searches(recording, node, search, pacing, duration, 0)?;
    let errors = &measurement.errors;
    ensure!(
        errors.is_empty(),
        "searches failed: {}",
        serde_json::json!(errors)
    );
    measurement.recall = Some(recall);
    Ok(measurement)
}

/// `events` are one answer to each query of `truth`.
fn compute_mean_recall(
    recording: &Recording,
    events: &[Event],
    truth: &[Vec<Neighbor>],
) -> Result<f64> {
    let recalls = events.iter().map(|event| match &event.kind {
        EventKind::Search(answer) => Ok(compute_recall(
            &answer.hits,
            &truth[answer.query_index as usize],
            &recording.shared.dataset.spec,
        )),
        other => bail!("expected an answer, got {other:?}"),
    });
    Ok(recalls.sum::<Result<f64>>()? / truth.len() as f64)
}

fn send_queries_once(
    recording: &Recording,
    node: usize,
    search: SearchOptions,
    query_count: u32,
) -> Result<Vec<Event>> {
    let searchers = recording.start_searchers(
        node,
        search,
        Pacing::for_searches(32, None),
        Some(query_count),
    );
    for tick in (0..100).cycle().take_while(|_| !searchers.is_finished()) {
        // The searchers would try to reconnect to a dead node forever.
        if tick == 0 {
            recording.cluster.connect_node(node)?;
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    let output = searchers.join_threads();
    if let Some(error) = output.errors.values().next() {
        bail!(
            "{} of {query_count} searches failed: {}",
            error.count,
            error.first_message
        );
    }
    let mut events = Vec::new();
    output.events.move_into(&mut events);
    Ok(events)
}

/// Returns the exact neighbors of the first queries among the recording's initial documents.
pub fn compute_truth(
    recording: &Recording,
    search: SearchOptions,
    query_count: u32,
) -> Vec<Vec<Neighbor>> {
    let (dataset, queries) = (&recording.shared.dataset, &recording.shared.queries);
    let neighbor_count = search.neighbor_count as usize;
    let probes = create_probes(
        dataset,
        queries,
        query_count,
        search.filter_kind,
        neighbor_count,
    );
    find_exact_neighbors(
        dataset,
        &Vec::from_iter(list_versions(&recording.initial_documents)),
        &probes,
    )
}

/// Bisects for the lowest `EF_RUNTIME` that reaches `target_recall` on the queries of `truth`.
pub fn find_ef_runtime(
    recording: &Recording,
    node: usize,
    search: SearchOptions,
    truth: &[Vec<Neighbor>],
    target_recall: f64,
) -> Result<u32> {
    let create_search = |ef_runtime| SearchOptions {
        ef_runtime: Some(ef_runtime),
        ..search
    };
    let settings = search.neighbor_count..=MAX_EF_RUNTIME;
    find_lowest_setting(
        recording,
        node,
        create_search,
        settings,
        truth,
        target_recall,
    )
}

/// Like `find_ef_runtime`, for `EPSILON` in steps of 0.001.
pub fn find_epsilon(
    recording: &Recording,
    node: usize,
    search: SearchOptions,
    truth: &[Vec<Neighbor>],
    target_recall: f64,
) -> Result<f64> {
    let to_epsilon = |permille| f64::from(permille) / 1000.0;
    let create_search = |permille| SearchOptions {
        epsilon: Some(to_epsilon(permille)),
        ..search
    };
    find_lowest_setting(
        recording,
        node,
        create_search,
        1..=1000,
        truth,
        target_recall,
    )
    .map(to_epsilon)
}

fn find_lowest_setting(
    recording: &Recording,
    node: usize,
    create_search: impl Fn(u32) -> SearchOptions,
    settings: RangeInclusive<u32>,
    truth: &[Vec<Neighbor>],
    target_recall: f64,
) -> Result<u32> {
    let measure_recall = |setting| {
        let events =
            send_queries_once(recording, node, create_search(setting), truth.len() as u32)?;
        compute_mean_recall(recording, &events, truth)
    };
    let (lowest, highest) = settings.into_inner();
    let (mut too_low, mut sufficient) = (lowest - 1, lowest);
    loop {
        let recall = measure_recall(sufficient)?;
        if recall >= target_recall {
            break;
        }
        ensure!(
            sufficient < highest,
            "recall is {recall:.4} with {:?}: expected {target_recall}",
            create_search(sufficient)
        );
        (too_low, sufficient) = (sufficient, highest.min(2 * sufficient));
    }
    while sufficient - too_low > 1 {
        let middle = too_low.midpoint(sufficient);
        if measure_recall(middle)? < target_recall {
            too_low = middle;
        } else {
            sufficient = middle;
        }
    }
    Ok(sufficient)
}
