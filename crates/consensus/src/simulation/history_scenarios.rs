//! Scripted removals and forces, each with its planted defect.

use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter, expect_safety_failure};
use super::history_faults::{interrupt_force, remove_voters, resolve_forks, send_force};
use super::identity_scenarios::{crash_nodes, force_node, stop_writes};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::scheduler::run_simulation;
use super::world::{Defect, Settings, World};
use crate::{ForceMode, OperatorError, Role};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub fn check_scenario<F>(settings: Settings, defect: Defect, scenario: fn(Arc<World>, usize) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    run_scenario(settings, scenario);
    expect_safety_failure(settings, defect, scenario);
}

pub async fn try_removal(world: &World, nodes: &[usize]) -> Result<(), OperatorError> {
    let addresses = nodes.iter().map(|node| world.addresses[*node].clone());
    let leader = world.list_leaders()[0].node;
    remove_voters(world, leader, addresses.collect())
        .await
        .unwrap()
}

#[test]
fn remove_no_voter_while_a_remaining_one_is_down() {
    check_scenario(
        create_settings(5, 0),
        Defect::RemoveWithoutAllVoters,
        |world, leader| async move {
            let lost_voters = [1, 2].map(|offset| (leader + offset) % 5);
            stop_writes(&world).await;
            lost_voters.iter().for_each(|node| world.crash_node(*node));
            let result = try_removal(&world, &lost_voters[..1]).await;
            assert!(matches!(result, Err(OperatorError::Refused(_))));
            try_removal(&world, &lost_voters).await.unwrap();
            world.faults.lock().is_writing = true;
        },
    );
}

/// Replaces all first voters with the other nodes, and returns them on their first disks.
async fn return_removed_voters_on_old_disks(world: Arc<World>, _: usize) {
    let (founders, others): (Vec<_>, Vec<_>) =
        (world.list_nodes()).partition(|node| *node < world.settings.voter_count);
    // The old disks then name a current voter as a former one.
    add_voter(&world, others[0]).await;
    try_removal(&world, &others[..1]).await.unwrap();
    sleep(OBSERVATION_PERIOD).await;
    let images: Vec<_> = founders.iter().map(|node| world.copy_disk(*node)).collect();
    for node in &others {
        add_voter(&world, *node).await;
    }
    try_removal(&world, &founders).await.unwrap();
    world.wait_for_writes(20).await;
    stop_writes(&world).await;
    crash_nodes(&world);
    world.checker.lock().unchecked_nodes.extend(&founders);
    for (node, image) in images.into_iter().enumerate() {
        world.replace_disk(node, image);
        world.start_node(node);
    }
    world
        .wait_until("an old disk leads", || !world.list_leaders().is_empty())
        .await;

    world.end_faults();
    sleep(2 * OBSERVATION_PERIOD).await;

    for node in founders {
        assert_eq!(
            world.get_role(node),
            Some(Role::ReadReplica),
            "safety: removed node {node} is a voter"
        );
    }
    world.faults.lock().is_writing = true;
}

#[test]
fn demote_removed_voters_that_lead_on_old_disks() {
    for (voter_count, replica_count, retained_entry_count) in
        [(1, 1, 0), (1, 3, 100_000), (2, 1, 100_000), (3, 2, 0)]
    {
        let settings = Settings {
            retained_entry_count,
            max_write_interval_ms: 200,
            ..create_settings(voter_count, replica_count)
        };
        check_scenario(
            settings,
            Defect::ForgetFormerVoters,
            return_removed_voters_on_old_disks,
        );
    }
}

#[test]
fn force_no_replica_that_lacks_the_writes_of_another() {
    check_scenario(
        create_settings(1, 2),
        Defect::ForceWithoutComparison,
        |world, _| async move {
            world.crash_node(1);
            world.wait_for_writes(5).await;
            stop_writes(&world).await;
            world.crash_node(0);
            world.start_node(1);
            sleep(OBSERVATION_PERIOD).await;
            if send_force(&world, 1, ForceMode::KeepWrites)
                .await
                .unwrap()
                .is_err()
            {
                force_node(&world, 2).await;
            }
            world.end_faults();
            sleep(OBSERVATION_PERIOD).await;
            world.faults.lock().is_writing = true;
        },
    );
}

/// Returns whether the force was undone.
async fn crash_during_force(settings: Settings, node: usize) -> bool {
    let world = World::start(settings);
    world.check_recovery(0).await;
    stop_writes(&world).await;
    crash_nodes(&world);
    world.start_node(node);
    sleep(OBSERVATION_PERIOD).await;
    interrupt_force(&world, node, World::crash_node).await;
    // The force has taken effect, and abandons what the old voters acknowledge from now on.
    if world.checker.lock().is_superseded(0) {
        return false;
    }
    world.faults.lock().is_writing = true;
    (0..3).for_each(|voter| world.start_node(voter));
    world.wait_for_writes(5).await;
    world.end_faults();
    world.check_recovery(0).await;
    true
}

#[test]
fn undo_an_interrupted_force_of_a_voter_or_a_replica() {
    let run_seeds = |defect| {
        let settings = Settings {
            defect,
            ..create_settings(3, 1)
        };
        let results = (0..32)
            .map(|seed| run_simulation(seed, crash_during_force(settings, 2 + seed as usize % 2)));
        results
            .map(|result| result.map(usize::from))
            .sum::<Result<usize, _>>()
    };
    let undo_count = run_seeds(None).unwrap();
    assert!(undo_count >= 8, "only {undo_count} forces were undone");
    let failure = run_seeds(Some(Defect::CompletePendingForce)).unwrap_err();
    assert!(failure.contains("safety: another process"), "{failure}");
}

/// Forces nodes 1 and 2 in turn, each of which acknowledges writes. Node 3 becomes a voter of node 2.
async fn create_siblings(settings: Settings) {
    let world = World::start(settings);
    world.check_recovery(0).await;
    stop_writes(&world).await;
    for node in [1, 2] {
        crash_nodes(&world);
        force_node(&world, node).await;
        world.faults.lock().is_writing = true;
        world.wait_for_writes(5).await;
    }
    world.start_node(3);
    sleep(OBSERVATION_PERIOD).await;
    add_voter(&world, 3).await;
    world.start_node(1);
    sleep(OBSERVATION_PERIOD).await;
    if world.list_leaders().len() == 2 {
        // The fork outlasts a restart of all voters, without the sibling.
        crash_nodes(&world);
        (2..4).for_each(|node| world.start_node(node));
        expect_no_writes(&world, OBSERVATION_PERIOD).await;
        assert_eq!(world.list_leaders().len(), 1);
    }
    world.end_faults();
    resolve_forks(&world).await;
    let store = world.list_leaders()[0].replay_log(false);
    world.checker.lock().check_store(&store.entries, u64::MAX);
    world.check_recovery(u64::MAX).await;
}

#[test]
fn lose_the_writes_of_a_sibling_only_by_a_discard() {
    let run_seeds = |defect| {
        let settings = Settings {
            defect,
            max_write_interval_ms: 200,
            ..create_settings(1, 3)
        };
        (0..8).try_for_each(|seed| run_simulation(seed, create_siblings(settings)))
    };
    run_seeds(None).unwrap();
    let failure = run_seeds(Some(Defect::SupersedeSiblings)).unwrap_err();
    assert!(failure.contains("safety: acknowledged entry"), "{failure}");
}

#[test]
fn restart_a_removed_voter_right_after_it_has_recreated_its_state() {
    run_scenario(create_settings(3, 0), |world, leader| async move {
        let removed = (leader + 1) % 3;
        try_removal(&world, &[removed]).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;
        for delay_ms in 1..8 {
            world.crash_node(removed);
            world.disks[removed].image.lock().remove_state_file();
            for _ in 0..2 {
                world.start_node(removed);
                sleep(Duration::from_millis(delay_ms)).await;
                world.crash_node(removed);
            }
        }
    });
}
