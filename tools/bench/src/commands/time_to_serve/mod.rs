//! `bench time-to-serve`: adds replicas to a cluster under load, and times them against a raw copy.

mod options;
mod replicas;
mod results;
mod vector_transfer;

pub use options::{ShardPair, TimeToServeOptions};
pub use results::{ReplicaResult, TrialResult};

use crate::check::{CheckOptions, check_history};
use crate::history::trend::measure_trend;
use crate::history::{ABSENT, get_time_us};
use crate::process::{CoreSet, LocalCluster, NodeConfig, Placement, Signal, remove_directory};
use crate::raw_copy::measure_raw_copy;
use crate::summary::{print_summary, wait_with_progress};
use crate::warm_memory::WarmMemory;
use crate::workload::loader::load_unless_present;
use crate::workload::monitor::start_monitors;
use crate::workload::{ChurnPattern, Pacing, Recording, SearchOptions, schema};
use anyhow::{Result, ensure};
use replicas::{FREE_AHEAD_BYTES, start_replicas, wait_for_replicas, wait_for_vectors};
use results::{Generators, Phases, ResourceUse};
use std::sync::Arc;
use std::time::{Duration, Instant};
use vector_transfer::TransferMonitor;

/// The least part of the hold period in which the replicas have all vectors.
const MIN_COMPLETE_DURATION: Duration = Duration::from_secs(10);
/// Closed-loop connections to each of several replicas, which bounds the file descriptors.
const SHARED_CONNECTION_COUNT: usize = 64;
const DIGEST_TIMEOUT: Duration = Duration::from_secs(120);

pub fn run_time_to_serve(options: TimeToServeOptions) -> Result<()> {
    run_trials(&options, print_summary)
}

/// Runs one trial for each shard pair. Fails after the first trial with a violation.
pub fn run_trials(
    options: &TimeToServeOptions,
    mut report_trial: impl FnMut(&TrialResult),
) -> Result<()> {
    ensure!(
        options.kill_voter_delay.is_none() || options.voter_count >= 3,
        "--kill-voter-after needs --voters 3 or more"
    );
    let placement = match options.link_mbit_per_second {
        None => Placement::Loopback { first_port: None },
        link_mbit_per_second => Placement::Namespaces {
            link_mbit_per_second,
        },
    };
    let node_count = options.voter_count + options.replica_count;
    let mut local =
        LocalCluster::create(&options.local, placement, options.voter_count, node_count)?;
    let mut voter_shard_count = None;
    for &pair in &options.shard_pairs {
        if voter_shard_count.replace(pair.primary) != Some(pair.primary) {
            local.stop_nodes(0..options.voter_count, Signal::SIGTERM)?;
        }
        start_voters(&mut local, options, pair.primary)?;
        let result = run_trial(&mut local, options, pair)?;
        report_trial(&result);
        result
            .check
            .ensure_no_violation()
            .inspect_err(|_| local.keep_directory())?;
    }
    local.stop_nodes(
        0..node_count,
        if options.local.directory.is_some() {
            Signal::SIGTERM
        } else {
            Signal::SIGKILL
        },
    )
}

/// Starts the voters that are not running, and loads the dataset unless they hold one.
fn start_voters(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    shard_count: u32,
) -> Result<()> {
    let config = NodeConfig {
        shard_count,
        has_data_directory: true,
        cores: options.voter_cores.clone(),
        flags: String::new(),
    };
    for node in 0..options.voter_count {
        if !local.is_running(node) {
            local.start_node(node, &config)?;
        }
    }
    local.wait_until_serving(options.timeout)?;
    load_unless_present(local, &options.spec, options.load)
}

fn run_trial(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    pair: ShardPair,
) -> Result<TrialResult> {
    let cluster = Arc::clone(&local.cluster);
    let (primary, replicas) = (
        cluster.get_primary(),
        options.voter_count..local.get_node_count(),
    );
    let mut recording = Recording::begin_workload(
        &cluster,
        options.spec.workload,
        options.write_mix,
        options.seed,
    )?;
    let raw_bytes =
        schema::compute_raw_bytes(&recording.shared.dataset, &recording.initial_documents);
    let documents = recording.initial_documents.iter();
    let document_count = documents.filter(|document| document.row != ABSENT).count();
    let raw_copy_time = measure_fastest_raw_copy(local, options, raw_bytes)?;
    if let Some(network) = &local.network {
        if let Some(mbit) = options.slow_replica_mbit_per_second {
            network.set_link_rate(replicas.start, mbit)?;
        }
        if options.priority_queue {
            (0..replicas.end).try_for_each(|node| network.enable_priority_queue(node))?;
        }
    }
    remove_replica_directories(local)?;
    let node_bytes = local.get_process(primary)?.read_resident_bytes()? as usize;
    let mut replica_memory = WarmMemory::touch_bytes(node_bytes * options.replica_count)?;
    let search_pacing = Pacing::for_unthrottled_searches(None, Some(options.search_rate));
    let writers = recording.start_writers(
        ChurnPattern::Standard,
        Pacing::for_writes(Some(options.write_rate)),
    );
    let warm_up = recording.wait_for_steady_state(options.steady_state, &writers)?;
    let mut searchers =
        vec![recording.start_searchers(primary, SearchOptions::default(), search_pacing, None)];
    let mut observers = vec![start_monitors(&cluster, 0..local.get_node_count())];
    let baseline_start_us = get_time_us() + options.baseline_duration.as_micros() as u64 / 5;
    wait_with_progress("baseline", options.baseline_duration, String::new);

    replica_memory.free_up_to(FREE_AHEAD_BYTES);
    let mut primary_use = ResourceUse::begin(local.get_process(primary)?)?;
    let read_sent_bytes = |local: &LocalCluster| {
        (local
            .network
            .as_ref()
            .map(|network| network.read_sent_bytes(primary)))
        .transpose()
    };
    let sync_start_bytes = read_sent_bytes(local)?;
    let sync_start_us = get_time_us();
    let replica_pacing = if options.saturate_replicas {
        Pacing::for_unthrottled_searches(
            (options.replica_count > 4).then_some(SHARED_CONNECTION_COUNT),
            None,
        )
    } else {
        search_pacing
    };
    start_replicas(local, options, pair.replica, &mut recording)?;
    let start_transfer_monitor = |node| TransferMonitor::start(&cluster, node);
    let transfers = Vec::from_iter(replicas.clone().map(start_transfer_monitor));
    for (probe, searcher) in wait_for_replicas(
        local,
        options,
        &recording,
        replica_pacing,
        &mut replica_memory,
    )? {
        observers.push(probe);
        searchers.push(searcher);
    }
    let (hold_start_us, hold_start_bytes) = (get_time_us(), read_sent_bytes(local)?);
    primary_use.finish(local.get_process(primary)?)?;
    let begin_use = |node| ResourceUse::begin_after_sync(local.get_process(node)?);
    let mut replica_uses = replicas
        .clone()
        .map(begin_use)
        .collect::<Result<Vec<_>>>()?;
    let hold_start = Instant::now();
    if !options.has_remote_replicas() {
        wait_for_vectors(local, options, &transfers, &mut replica_memory)?;
    }
    drop(replica_memory);
    let remaining_duration = (options.hold_duration.saturating_sub(hold_start.elapsed()))
        .max(options.hold_duration.min(MIN_COMPLETE_DURATION));
    wait_with_progress("hold", remaining_duration, String::new);
    let phases = Phases {
        baseline_us: baseline_start_us..sync_start_us,
        sync_us: sync_start_us..hold_start_us,
        hold_us: hold_start_us..get_time_us(),
        primary_sent_bytes: [sync_start_bytes, hold_start_bytes, read_sent_bytes(local)?],
    };
    local.ensure_no_exit()?;
    for (node, resource_use) in replicas.clone().zip(&mut replica_uses) {
        resource_use.finish(local.get_process(node)?)?;
    }

    let write_output = recording.collect_tasks([writers]);
    let generators = Generators {
        searches: recording.collect_tasks(searchers).generator,
        writes: write_output.generator,
    };
    generators.searches.warn_if_limit("searches");
    generators.writes.warn_if_limit("writes");
    recording.collect_tasks(observers);
    recording.record_final_digests(&local.list_running_nodes(), DIGEST_TIMEOUT)?;
    recording.record_audits(&[replicas.start], false)?;
    let read_sync_bytes = |node| cluster.fetch_info(node)?.get_integer("last_sync_bytes");
    let first_stage_bytes: Result<u64> = replicas.clone().map(read_sync_bytes).sum();
    local.stop_nodes(replicas.clone(), Signal::SIGKILL)?;
    remove_replica_directories(local)?;

    let history = recording.into_history();
    let check_options = CheckOptions {
        recall_sample_count: options.recall_sample_count,
        ..CheckOptions::default()
    };
    // Exact search takes minutes on the few cores that the load generator needs.
    eprintln!("Checking {} events.", history.events.len());
    let node_cores = options.voter_cores.iter().chain(&options.replica_cores);
    let check = CoreSet::create_shared_pool(node_cores)?
        .install(|| check_history(&history, check_options))?;
    let summarize_replica = |(node, resource_use): (usize, _)| {
        ReplicaResult::new(
            &history.events,
            &check,
            &phases,
            (node, primary),
            replica_pacing,
            resource_use,
            transfers[node - options.voter_count].get_completion(),
        )
    };
    let replica_results = replicas.zip(replica_uses).map(summarize_replica).collect();
    let primary_result = results::PrimaryResult::new(
        &history.events,
        &check,
        &phases,
        primary,
        primary_use,
        write_output.errors,
    );
    let recall_samples = check.recalls.iter().flat_map(|recall| &recall.samples);
    let trend = measure_trend(&history, recall_samples);
    let mut result = TrialResult::new(
        pair,
        (raw_bytes, raw_copy_time),
        primary_result,
        replica_results,
        results::SearchTimeline::new(&history.events, &phases),
        generators,
        check,
    );
    if let Ok(byte_count) = first_stage_bytes {
        let mean_bytes = byte_count as f64 / options.replica_count as f64;
        result.set_first_stage(mean_bytes, document_count, options.link_mbit_per_second);
    }
    Ok(TrialResult {
        warm_up,
        trend,
        ..result
    })
}

/// Copies from the primary to the first replica, or three times over loopback.
fn measure_fastest_raw_copy(
    local: &LocalCluster,
    options: &TimeToServeOptions,
    byte_count: usize,
) -> Result<Duration> {
    drop(WarmMemory::touch_bytes(byte_count)?);
    let Some((network, mbit)) = local.network.as_ref().zip(options.link_mbit_per_second) else {
        return (0..3).try_fold(Duration::MAX, |fastest, _| {
            Ok(fastest.min(measure_raw_copy(byte_count, None)?))
        });
    };
    let (primary, replica) = (local.cluster.get_primary(), local.voter_count);
    // The previous trial may have left this link at --slow-replica-mbit.
    network.set_link_rate(replica, mbit)?;
    measure_raw_copy(byte_count, Some((network, primary, replica)))
}

fn remove_replica_directories(local: &LocalCluster) -> Result<()> {
    (local.voter_count..local.get_node_count())
        .try_for_each(|node| remove_directory(&local.get_data_directory(node)))
}
