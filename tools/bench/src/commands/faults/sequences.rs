//! The sequence of actions that each kind of fault consists of.

use super::injector::Injector;
use crate::process::Signal;
use crate::workload::schema::fetch_spec;
use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;
use std::ops::Range;

/// Longer than a failover may take, so that the lost node's return does not end the outage.
const OUTAGE_MS: Range<u64> = 2500..3500;
/// Makes a sync of the default dataset last about two seconds.
const RELAY_LINK_MBIT_PER_SECOND: u32 = 500;

/// The nodes by role when a scenario begins, in random order within each role.
#[derive(Clone, Copy)]
pub struct Roles {
    pub primary: usize,
    /// Two of the followers.
    pub followers: [usize; 2],
    pub read_replica: usize,
    /// `followers[0]` or `read_replica`.
    pub other: usize,
}

pub fn draw_roles(injector: &mut Injector) -> Roles {
    let primary = injector.local.cluster.get_primary();
    let voter_count = injector.local.voter_count;
    let mut followers: Vec<usize> = (1..voter_count)
        .map(|step| (primary + step) % voter_count)
        .collect();
    followers.shuffle(&mut injector.rng);
    let mut read_replicas = Vec::from_iter(injector.list_read_replicas());
    read_replicas.retain(|node| !injector.long_running_nodes.contains(node));
    let read_replica = read_replicas[injector.rng.random_range(0..read_replicas.len())];
    Roles {
        primary,
        followers: [followers[0], followers[1]],
        read_replica,
        other: if injector.rng.random_ratio(2, 3) {
            followers[0]
        } else {
            read_replica
        },
    }
}

/// Takes one node out of an intact cluster for long enough to measure the effect.
pub fn lose_node(
    injector: &mut Injector,
    node: usize,
    disable_node: impl FnOnce(&mut Injector, usize) -> Result<()>,
) -> Result<()> {
    let is_primary = node == injector.local.cluster.get_primary();
    injector.fault.needs_election = is_primary;
    injector.fault.is_single_failover = is_primary;
    injector.fault.is_follower_loss = !is_primary && node < injector.local.voter_count;
    disable_node(injector, node)?;
    injector.sleep_ms(OUTAGE_MS);
    Ok(())
}

pub fn split_network(injector: &mut Injector, side: &[usize], other_side: &[usize]) -> Result<()> {
    injector.cut_links(side, other_side)?;
    injector.cut_links(other_side, side)
}

pub fn isolate_nodes(injector: &mut Injector, nodes: &[usize]) -> Result<()> {
    split_network(injector, nodes, &injector.list_other_nodes(nodes))
}

pub fn cut_one_direction(injector: &mut Injector, node: usize) -> Result<()> {
    let mut sides = [vec![node], injector.list_other_nodes(&[node])];
    sides.shuffle(&mut injector.rng);
    injector.cut_links(&sides[0], &sides[1])
}

pub fn change_partitions(injector: &mut Injector) -> Result<()> {
    injector.fault.needs_election = true;
    for _ in 0..3 {
        injector.heal_network()?;
        for sender in injector.list_nodes() {
            let mut receivers = injector.list_other_nodes(&[sender]);
            receivers.retain(|_| injector.rng.random_ratio(1, 4));
            injector.cut_links(&[sender], &receivers)?;
        }
        injector.sleep_ms(300..2000);
    }
    Ok(())
}

/// Gives `node` a saved disk: from an earlier scenario, or else from a restart now.
fn prepare_old_disk(injector: &mut Injector, node: usize) -> Result<()> {
    if injector.rng.random::<bool>() || !injector.has_saved_disk(node) {
        injector.kill_node(node)?;
        injector.save_disk(node)?;
        injector.restore_cluster()?;
        injector.sleep_ms(200..1500);
    }
    Ok(())
}

/// Five voters tolerate two damaged disks, so there `voter` loses its disk too.
fn erase_second_disk(injector: &mut Injector, voter: usize) -> Result<()> {
    if injector.local.voter_count < 5 {
        return Ok(());
    }
    injector.fault.needs_election |= voter == injector.local.cluster.get_primary();
    injector.destroy_node(voter)
}

pub fn return_with_old_disk(
    injector: &mut Injector,
    node: usize,
    second_voter: usize,
) -> Result<()> {
    let was_primary = node == injector.local.cluster.get_primary();
    injector.fault.needs_election = was_primary;
    prepare_old_disk(injector, node)?;
    if was_primary && injector.local.cluster.get_primary() != node {
        injector.call_primary_with_address("FAILOVER TO", node)?;
        injector.sleep_ms(200..1000);
    }
    injector.kill_node(node)?;
    erase_second_disk(injector, second_voter)?;
    injector.swap_in_old_disk(node)?;
    // Often back before the others have noticed, which is when an old disk can do the most harm.
    injector.sleep_ms(0..1000);
    Ok(())
}

pub fn return_with_empty_disk(
    injector: &mut Injector,
    node: usize,
    second_voter: usize,
) -> Result<()> {
    injector.fault.needs_election = node == injector.local.cluster.get_primary();
    injector.destroy_node(node)?;
    erase_second_disk(injector, second_voter)?;
    injector.sleep_ms(0..1000);
    Ok(())
}

pub fn fail_over_during_sync(injector: &mut Injector, roles: Roles) -> Result<()> {
    injector.destroy_node(roles.other)?;
    injector.start_node(roles.other)?;
    injector.sleep_ms(20..300);
    lose_node(injector, roles.primary, Injector::kill_node)?;
    injector.fault.is_single_failover = roles.other >= injector.local.voter_count;
    Ok(())
}

pub fn fail_over_with_rebuilt_voter(injector: &mut Injector, roles: Roles) -> Result<()> {
    injector.fault.needs_election = true;
    // With both followers rebuilt, the next primary has to begin a new graph epoch.
    let rebuilt_nodes = &roles.followers[..injector.rng.random_range(1..=2)];
    injector.fault.rebuilt_nodes = rebuilt_nodes.to_vec();
    for &node in rebuilt_nodes {
        injector.destroy_node(node)?;
        injector.start_node_with_flags(node, "--failpoints renumber")?;
        injector.wait_for_recovery()?;
    }
    injector.sleep_ms(500..1500);
    injector.kill_node(injector.local.cluster.get_primary())?;
    injector.sleep_ms(OUTAGE_MS);
    injector.restore_cluster()?;
    for &node in rebuilt_nodes {
        injector.sleep_ms(500..1500);
        injector.kill_node(node)?;
        injector.restore_cluster()?;
    }
    Ok(())
}

pub fn restart_all(injector: &mut Injector) -> Result<()> {
    injector.fault.needs_election = true;
    let mut nodes = injector.list_other_nodes(&[]);
    nodes.shuffle(&mut injector.rng);
    let damaged_node = injector.rng.random_range(injector.list_voters());
    let damage = injector.rng.random_range(0..3);
    if damage == 0 {
        prepare_old_disk(injector, damaged_node)?;
    }
    injector.stop_nodes(&nodes, Signal::SIGKILL)?;
    match damage {
        0 => injector.swap_in_old_disk(damaged_node)?,
        1 => injector.erase_disk(damaged_node)?,
        _ => {}
    }
    erase_second_disk(injector, (damaged_node + 1) % injector.local.voter_count)?;
    for node in nodes {
        injector.start_node(node)?;
        injector.sleep_ms(0..1200);
    }
    Ok(())
}

/// The empty node and the lagging follower are a majority, but lack acknowledged writes.
pub fn return_primary_empty(injector: &mut Injector, roles: Roles) -> Result<()> {
    injector.fault.needs_election = true;
    let [lagging_follower, current_follower] = roles.followers;
    // A paused node would still receive part of the stream into its socket buffers.
    if injector.local.network.is_some() {
        isolate_nodes(injector, &[lagging_follower])?;
    } else {
        injector.pause_node(lagging_follower)?;
    }
    injector.sleep_ms(1000..2000);
    injector.pause_node(current_follower)?;
    injector.destroy_node(roles.primary)?;
    injector.start_node(roles.primary)?;
    injector.heal_network()?;
    injector.resume_node(lagging_follower)?;
    injector.sleep_ms(4000..6000);
    Ok(())
}

pub fn kill_during_recovery(injector: &mut Injector, node: usize) -> Result<()> {
    injector.kill_node(node)?;
    if injector.rng.random() {
        injector.erase_disk(node)?;
    }
    for _ in 0..4 {
        injector.start_node(node)?;
        injector.sleep_ms(10..900);
        injector.kill_node(node)?;
    }
    Ok(())
}

pub fn sync_during_checkpoints(injector: &mut Injector, read_replica: usize) -> Result<()> {
    injector.destroy_node(read_replica)?;
    injector.start_node(read_replica)?;
    let cluster = &injector.local.cluster;
    std::thread::scope(|scope| {
        let spawn_save =
            |voter| scope.spawn(move || cluster.connect_node(voter)?.call_command(&["SAVE"]));
        let threads: Vec<_> = injector.list_voters().map(spawn_save).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a SAVE thread panicked").map(drop))
    })
}

pub fn return_with_corrupt_file(injector: &mut Injector) -> Result<()> {
    let node = injector.rng.random_range(injector.list_nodes());
    injector.fault.needs_election = node == injector.local.cluster.get_primary();
    injector.kill_node(node)?;
    injector.corrupt_random_file(node)
}

pub fn fail_over_during_backfill(injector: &mut Injector, roles: Roles) -> Result<()> {
    let spec = fetch_spec(&mut injector.local.cluster.connect_node(roles.primary)?)?;
    let dimension = spec.context("the dataset's spec is missing")?.dimension;
    // The prefix selects about a tenth of the keys.
    injector.call_primary(&format!(
        "FT.CREATE second PREFIX 1 p:2 SCHEMA v VECTOR HNSW 6 TYPE FLOAT32 DIM {dimension} \
         DISTANCE_METRIC COSINE price NUMERIC"
    ))?;
    fail_over_during_sync(injector, roles)?;
    injector.restore_cluster()?;
    injector.call_primary("FT.DROPINDEX second")
}

pub fn remove_and_add_voter(injector: &mut Injector, follower: usize) -> Result<()> {
    injector.call_primary_with_address("VOTER REMOVE", follower)?;
    injector.sleep_ms(200..2000);
    injector.call_primary_with_address("VOTER ADD", follower)
}

pub fn fail_over_as_planned(injector: &mut Injector, primary: usize) -> Result<()> {
    if injector.rng.random() && !injector.long_running_nodes.contains(&primary) {
        return lose_node(injector, primary, |injector, node| {
            injector.stop_nodes(&[node], Signal::SIGTERM)
        });
    }
    lose_node(injector, primary, |injector, _| {
        injector.call_primary("FAILOVER")
    })
}

pub fn overlap_faults(injector: &mut Injector) -> Result<()> {
    injector.fault.needs_election = true;
    for _ in 0..10 {
        let (node, action) = (
            injector.rng.random_range(injector.list_nodes()),
            injector.rng.random_range(0..4),
        );
        match action {
            _ if !injector.local.is_running(node) => injector.start_node(node)?,
            0 => injector.kill_node(node)?,
            1 => injector.pause_node(node)?,
            2 => injector
                .kill_node(node)
                .and_then(|()| injector.start_node(node))?,
            _ => injector
                .list_nodes()
                .try_for_each(|node| injector.resume_node(node))?,
        }
        injector.sleep_ms(0..900);
    }
    Ok(())
}

pub fn lose_node_during_relayed_sync(injector: &mut Injector, roles: Roles) -> Result<()> {
    let syncing_nodes: Vec<usize> = injector
        .list_read_replicas()
        .chain([roles.followers[0]])
        .collect();
    for &node in &syncing_nodes {
        injector.destroy_node(node)?;
        injector.cap_link(node, RELAY_LINK_MBIT_PER_SECOND)?;
    }
    syncing_nodes
        .iter()
        .try_for_each(|&node| injector.start_node(node))?;
    injector.sleep_ms(50..1500);
    let node = injector.rng.random_range(injector.list_nodes());
    // With three voters, the loss of a second one ends the quorum.
    injector.fault.needs_election = !syncing_nodes.contains(&node);
    if injector.rng.random() {
        injector.kill_node(node)?;
    } else {
        injector.pause_node(node)?;
    }
    injector.sleep_ms(OUTAGE_MS);
    Ok(())
}

/// The one case in which `FAILOVER FORCE` promises to keep every acknowledged write.
pub fn fail_over_by_force(injector: &mut Injector, roles: Roles) -> Result<()> {
    injector.fault.needs_election = true;
    let successor = roles.followers[0];
    let other_voters: Vec<usize> = injector
        .list_voters()
        .filter(|&voter| voter != successor)
        .collect();
    for &voter in other_voters.iter().filter(|&&voter| voter != roles.primary) {
        injector.call_primary_with_address("VOTER REMOVE", voter)?;
    }
    injector.sleep_ms(200..1000);
    if injector.rng.random() {
        injector.kill_node(roles.primary)?;
    } else {
        injector.pause_node(roles.primary)?;
    }
    let reply = injector.force_failover(successor)?;
    ensure!(
        reply.contains("every acknowledged write"),
        "FAILOVER FORCE on one of two voters replied \"{reply}\""
    );
    injector.sleep_ms(200..1500);
    injector.undo_faults()?;
    injector.wait_for_voters(0)?;
    other_voters
        .iter()
        .try_for_each(|&voter| injector.call_primary_with_address("VOTER ADD", voter))
}
