//! A second cluster at addresses that the first one lists.

use super::disk::DiskCondition;
use super::formation_scenarios::{OBSERVATION_PERIOD, expect_safety_failure, remove_voter};
use super::host::Process;
use super::identity_scenarios::{crash_nodes, set_voter_flags};
use super::scenarios::{create_settings, run_scenario};
use super::scheduler::draw_duration;
use super::world::{Defect, Settings, World};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

#[derive(Clone, Copy, Debug)]
pub enum Neighbor {
    /// Voters with another name that get no `INIT`.
    Empty,
    /// Voters with another name that get `INIT` while the first cluster contacts them.
    New,
    /// A cluster with the same name that already has its id. It may capture an empty node, so it
    /// stops once the first cluster has one.
    SameName,
    /// A lone primary without a name, which initializes itself on a slow disk.
    Unnamed,
}

fn get_bound_cluster_id(process: &Process) -> Option<u64> {
    process.consensus.get()?.get_bound_cluster_id()
}

/// Polls faster than a handshake completes.
async fn wait_for_unbound_node(world: &World) {
    let list_processes = || {
        world
            .list_nodes()
            .filter_map(|node| world.get_process(node))
    };
    let is_unbound = |process: Arc<Process>| {
        process.consensus.get().is_some() && get_bound_cluster_id(&process).is_none()
    };
    while !list_processes().any(is_unbound) {
        sleep(Duration::from_millis(1)).await;
    }
}

/// Runs the voters of another cluster for `duration`. They answer at the addresses of `nodes` while
/// `world` has no process there. Returns the number of writes that they have acknowledged.
pub async fn run_neighbor(
    world: &Arc<World>,
    nodes: &[usize],
    kind: Neighbor,
    duration: Duration,
) -> usize {
    tracing::info!(?nodes, ?kind, "FAULT: reuse addresses");
    let neighbor = World::start(Settings {
        cluster_name: match kind {
            Neighbor::SameName => world.settings.cluster_name,
            Neighbor::Unnamed => None,
            _ => Some("green"),
        },
        defect: (world.settings.defect).filter(|defect| *defect == Defect::IgnoreClusterName),
        ..create_settings(0, world.addresses.len())
    });
    crash_nodes(&neighbor);
    set_voter_flags(&neighbor, nodes);
    if matches!(kind, Neighbor::Unnamed) {
        neighbor.disks[nodes[0]].set_condition(DiskCondition::Slow { duration_ms: 100 });
    }
    nodes.iter().for_each(|node| neighbor.start_node(*node));
    while matches!(kind, Neighbor::SameName) && neighbor.count_acknowledged() < 10 {
        neighbor.spawn_init(nodes[0]);
        sleep(Duration::from_millis(300)).await;
    }
    world.faults.lock().neighbor = Arc::downgrade(&neighbor);
    neighbor.faults.lock().neighbor = Arc::downgrade(world);
    let run_voters = async {
        sleep(duration / 2).await;
        if matches!(kind, Neighbor::New) {
            neighbor.spawn_init(nodes[0]);
        }
        neighbor.disks[nodes[0]].set_condition(DiskCondition::Healthy);
        sleep(duration / 2).await;
        if matches!(kind, Neighbor::SameName | Neighbor::Unnamed) {
            neighbor.wait_for_writes(1).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_unbound_node(world), if matches!(kind, Neighbor::SameName) => {}
        () = run_voters => {}
    }
    for (own, other) in [(world, &neighbor), (&neighbor, world)] {
        let other_id = other.checker.lock().cluster_id;
        for process in own.list_nodes().filter_map(|node| own.get_process(node)) {
            let bound_id = get_bound_cluster_id(&process);
            assert!(
                bound_id.is_none() || bound_id != other_id,
                "safety: node {} has joined the other cluster",
                process.node
            );
        }
    }
    crash_nodes(&neighbor);
    neighbor.count_acknowledged()
}

async fn reuse_the_addresses_of_two_voters(world: Arc<World>, leader: usize) {
    let nodes = [(leader + 1) % 5, (leader + 2) % 5];
    nodes.iter().for_each(|node| world.crash_node(*node));
    for kind in [Neighbor::Empty, Neighbor::New, Neighbor::SameName] {
        let write_count = run_neighbor(&world, &nodes, kind, OBSERVATION_PERIOD).await;
        assert_eq!(
            write_count == 0,
            matches!(kind, Neighbor::Empty),
            "{kind:?}"
        );
        world.wait_for_writes(1).await;
    }
}

#[test]
fn keep_two_clusters_at_reused_addresses_apart() {
    let (settings, scenario) = (create_settings(5, 0), reuse_the_addresses_of_two_voters);
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::IgnoreClusterName, scenario);
}

#[test]
fn demote_no_unnamed_primary_that_starts_at_the_address_of_a_former_voter() {
    let settings = Settings {
        cluster_name: None,
        ..create_settings(2, 0)
    };
    run_scenario(settings, |world, leader| async move {
        let removed = 1 - leader;
        remove_voter(&world, removed).await;
        world.crash_node(removed);
        // In some of the starts, a probe arrives before the first commit.
        for _ in 0..20 {
            let duration = draw_duration(2000..2250);
            assert!(run_neighbor(&world, &[removed], Neighbor::Unnamed, duration).await > 0);
        }
    });
}
