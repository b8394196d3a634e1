//! Starts the replicas of a trial, and waits for the two stages of their sync.

use super::TimeToServeOptions;
use super::vector_transfer::TransferMonitor;
use crate::history::{Event, EventKind};
use crate::process::{LocalCluster, NodeConfig, Signal};
use crate::summary::{create_progress_bar, wait_with_progress};
use crate::task::Task;
use crate::warm_memory::WarmMemory;
use crate::workload::{Pacing, Recording, SearchOptions};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

/// Searches per second that look for a replica's first answer.
const PROBE_RATE: f64 = 500.0;
/// By then a replica has its manifest.
const PAUSE_DELAY: Duration = Duration::from_millis(300);
/// Warm memory is freed this far ahead of what the replicas have taken.
pub const FREE_AHEAD_BYTES: usize = 1 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Also carries out --pause-replicas.
pub fn start_replicas(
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

/// Probes each replica until it answers, then starts its share of the searches. Returns both tasks.
pub fn wait_for_replicas(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    recording: &Recording,
    pacing: Pacing,
    replica_memory: &mut WarmMemory,
) -> Result<Vec<(Task, Task)>> {
    let start = Instant::now();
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
        free_warm_memory(local, probes[0].0, replica_memory)?;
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
            tasks.push((
                probe,
                recording.start_searchers(node, SearchOptions::default(), pacing, None),
            ));
            progress.inc(1);
        }
        progress.tick();
        std::thread::sleep(POLL_INTERVAL);
    }
    ensure!(
        kill_delay.is_none(),
        "the replicas served after {:.1?}, so no voter was killed: lower --kill-voter-after",
        start.elapsed()
    );
    Ok(tasks)
}

/// Waits until every replica holds all vectors. `transfers` has one monitor for each replica.
pub fn wait_for_vectors(
    local: &mut LocalCluster,
    options: &TimeToServeOptions,
    transfers: &[TransferMonitor],
    replica_memory: &mut WarmMemory,
) -> Result<()> {
    let start = Instant::now();
    let progress = create_progress_bar("vectors local", transfers.len() as u64);
    for (node, transfer) in (options.voter_count..).zip(transfers) {
        while transfer.get_completion().is_none() {
            ensure!(
                start.elapsed() < options.timeout,
                "local_vector_percent of node {node} did not reach 100 within {:?}",
                options.timeout
            );
            local.ensure_no_exit()?;
            free_warm_memory(local, node, replica_memory)?;
            progress.tick();
            std::thread::sleep(POLL_INTERVAL);
        }
        progress.inc(1);
    }
    Ok(())
}

/// Assumes that every replica has taken as much memory as `node`.
fn free_warm_memory(local: &LocalCluster, node: usize, memory: &mut WarmMemory) -> Result<()> {
    let resident_bytes = local.get_process(node)?.read_resident_bytes()? as usize;
    let replica_count = local.get_node_count() - local.voter_count;
    memory.free_up_to(resident_bytes * replica_count + FREE_AHEAD_BYTES);
    Ok(())
}
