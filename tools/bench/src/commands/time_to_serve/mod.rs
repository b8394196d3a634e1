//! `bench time-to-serve`: adds replicas to a cluster under load, and times them against a raw copy.

mod options;
mod results;

pub use options::{ShardPair, TimeToServeOptions};
pub use results::{ReplicaResult, TrialResult};

use crate::check::{CheckOptions, check_history};
use crate::dataset::Dataset;
use crate::history::{Event, EventKind, get_time_us};
use crate::process::{LocalCluster, NodeConfig, Placement, Signal, remove_directory};
use crate::raw_copy::measure_raw_copy;
use crate::summary::{create_progress_bar, print_summary, wait_with_progress};
use crate::task::Task;
use crate::warm_memory::WarmMemory;
use crate::workload::loader::load_dataset;
use crate::workload::monitor::start_monitors;
use crate::workload::{Pacing, Recording, SearchOptions, WriteMix, schema};
use anyhow::{Result, ensure};
use results::{Phases, ResourceUse};
use std::sync::Arc;
use std::time::Duration;

/// Searches per second that look for a replica's first answer.
const PROBE_RATE: f64 = 500.0;
/// By then a replica has its manifest.
const PAUSE_DELAY: Duration = Duration::from_millis(300);
/// Warm memory is freed this far ahead of what the replicas have taken.
const FREE_AHEAD_BYTES: usize = 1 << 30;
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
    let primary = local.wait_until_serving(options.timeout)?;
    if schema::fetch_spec(&mut local.cluster.connect_node(primary)?)?.is_none() {
        let dataset = Arc::new(Dataset::open(options.spec.clone())?);
        let result = load_dataset(&local.cluster, &dataset, options.load, None, false);
        local.ensure_no_exit()?;
        let (row_count, seconds) = (dataset.spec.row_count, result?.as_secs_f64());
        eprintln!(
            "Loaded {row_count} vectors in {seconds:.1} s ({:.0}/s).",
            f64::from(row_count) / seconds
        );
    }
    Ok(())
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
    let mut recording = Recording::begin(&cluster, options.seed)?;
    let raw_bytes =
        schema::compute_raw_bytes(&recording.shared.dataset, &recording.initial_documents);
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
    let search_pacing = Pacing::for_searches(16, Some(options.search_rate));
    let writers = recording.start_writers(
        WriteMix::Standard,
        Pacing::for_writes(Some(options.write_rate)),
    );
    let mut tasks = vec![
        recording.start_searchers(primary, SearchOptions::default(), search_pacing, None),
        start_monitors(&cluster, 0..local.get_node_count()),
    ];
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
        Pacing::for_searches(64, None)
    } else {
        search_pacing
    };
    start_replicas(local, options, pair.replica, &mut recording)?;
    tasks.extend(wait_for_replicas(
        local,
        options,
        &mut recording,
        replica_pacing,
        replica_memory,
    )?);
    let (hold_start_us, hold_start_bytes) = (get_time_us(), read_sent_bytes(local)?);
    primary_use.finish(local.get_process(primary)?)?;
    let begin_use = |node| ResourceUse::begin_after_sync(local.get_process(node)?);
    let mut replica_uses = replicas
        .clone()
        .map(begin_use)
        .collect::<Result<Vec<_>>>()?;
    wait_with_progress("hold", options.hold_duration, String::new);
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

    let write_errors = recording.collect_tasks([writers]).errors;
    recording.collect_tasks(tasks);
    recording.record_final_digests(&local.list_running_nodes(), DIGEST_TIMEOUT)?;
    recording.record_audits(&[replicas.start], false)?;
    local.stop_nodes(replicas.clone(), Signal::SIGKILL)?;
    remove_replica_directories(local)?;

    let history = recording.into_history();
    let check_options = CheckOptions {
        recall_sample_count: options.recall_sample_count,
        ..CheckOptions::default()
    };
    let check = check_history(&history, check_options)?;
    let summarize_replica = |(node, resource_use)| {
        ReplicaResult::new(
            &history.events,
            &check,
            &phases,
            (node, primary),
            replica_pacing,
            resource_use,
        )
    };
    let replica_results = replicas.zip(replica_uses).map(summarize_replica).collect();
    let primary_result = results::PrimaryResult::new(
        &history.events,
        &check,
        &phases,
        primary,
        primary_use,
        write_errors,
    );
    Ok(TrialResult::new(
        pair,
        raw_bytes,
        raw_copy_time,
        primary_result,
        replica_results,
        results::SearchTimeline::new(&history.events, &phases),
        check,
    ))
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

/// Also carries out --pause-replicas.
fn start_replicas(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    shard_count: u32,
    recording: &mut Recording,
) -> Result<()> {
    let config = NodeConfig {
        shard_count,
        has_data_directory: options.replica_data_dir,
        cores: options.replica_cores.clone(),
        flags: options.replica_flags.clone(),
    };
    let replicas = local.voter_count..local.get_node_count();
    for node in replicas.clone() {
        (recording.events).push(Event::create_now(node, EventKind::Start));
        local.start_node(node, &config)?;
    }
    if let Some(duration) = options.pause_duration {
        std::thread::sleep(PAUSE_DELAY);
        let send_signal = |signal| {
            (replicas.clone()).try_for_each(|node| local.get_process(node)?.send_signal(signal))
        };
        send_signal(Signal::SIGSTOP)?;
        wait_with_progress("pause", duration, String::new);
        send_signal(Signal::SIGCONT)?;
    }
    Ok(())
}

/// Probes each replica until it answers, then starts its share of the searches, which it returns.
fn wait_for_replicas(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    recording: &mut Recording,
    pacing: Pacing,
    mut replica_memory: WarmMemory,
) -> Result<Vec<Task>> {
    let start = std::time::Instant::now();
    let probe_pacing =
        Pacing::for_searches(1, Some(PROBE_RATE / (options.replica_count as f64).sqrt()));
    let start_probe = |node| {
        (
            node,
            recording.start_searchers(node, SearchOptions::default(), probe_pacing, None),
        )
    };
    let mut probes: Vec<(usize, Task)> = (options.voter_count..local.get_node_count())
        .map(start_probe)
        .collect();
    let progress = create_progress_bar("replicas serving", probes.len() as u64);
    let (mut tasks, mut kill_delay) = (Vec::new(), options.kill_voter_delay);
    while !probes.is_empty() {
        ensure!(
            start.elapsed() < options.timeout,
            "node {} did not serve within {:?}",
            probes[0].0,
            options.timeout
        );
        local.ensure_no_exit()?;
        let resident_bytes = local.get_process(probes[0].0)?.read_resident_bytes()? as usize;
        replica_memory.free_up_to(resident_bytes * options.replica_count + FREE_AHEAD_BYTES);
        if kill_delay
            .take_if(|delay| start.elapsed() >= *delay)
            .is_some()
        {
            let followers =
                (0..options.voter_count).filter(|&node| node != local.cluster.get_primary());
            let origin = followers.min_by_key(|&node| &local.cluster.addresses[node]);
            local.stop_nodes(origin, Signal::SIGKILL)?;
        }
        for (node, probe) in probes.extract_if(.., |(_, probe)| probe.get_success_count() > 0) {
            probe.request_stop();
            tasks.extend([
                probe,
                recording.start_searchers(node, SearchOptions::default(), pacing, None),
            ]);
            progress.inc(1);
        }
        progress.tick();
        std::thread::sleep(Duration::from_millis(2));
    }
    ensure!(
        kill_delay.is_none(),
        "the replicas served after {:.1?}, so no voter was killed: lower --kill-voter-after",
        start.elapsed()
    );
    Ok(tasks)
}
