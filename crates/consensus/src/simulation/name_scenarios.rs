//! A second cluster at addresses that the first one lists.

use super::formation_scenarios::{OBSERVATION_PERIOD, expect_safety_failure};
use super::identity_scenarios::{crash_nodes, set_voter_flags};
use super::scenarios::{create_settings, run_scenario};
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
    /// A cluster with the same name that already has its id.
    SameName,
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
            _ => Some("green"),
        },
        defect: (world.settings.defect).filter(|defect| *defect == Defect::IgnoreClusterName),
        ..create_settings(0, world.addresses.len())
    });
    crash_nodes(&neighbor);
    set_voter_flags(&neighbor, nodes);
    nodes.iter().for_each(|node| neighbor.start_node(*node));
    while matches!(kind, Neighbor::SameName) && neighbor.count_acknowledged() < 10 {
        neighbor.spawn_init(nodes[0]);
        sleep(Duration::from_millis(300)).await;
    }
    world.faults.lock().neighbor = Arc::downgrade(&neighbor);
    neighbor.faults.lock().neighbor = Arc::downgrade(world);
    sleep(duration / 2).await;
    if matches!(kind, Neighbor::New) {
        neighbor.spawn_init(nodes[0]);
    }
    sleep(duration / 2).await;
    for (own, other) in [(world, &neighbor), (&neighbor, world)] {
        let other_id = other.checker.lock().cluster_id;
        for process in own.list_nodes().filter_map(|node| own.get_process(node)) {
            let bound_id = (process.consensus.get()).and_then(|node| node.get_bound_cluster_id());
            assert!(
                bound_id.is_none() || bound_id != other_id,
                "safety: node {} has joined the other cluster",
                process.node
            );
        }
    }
    if matches!(kind, Neighbor::SameName) {
        neighbor.wait_for_writes(1).await;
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
