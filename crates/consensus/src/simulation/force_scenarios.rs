//! Forces beside a node that can have been forced too, and does not answer this one.

use super::evidence_scenarios::{restart_during_force, try_force};
use super::formation_scenarios::OBSERVATION_PERIOD;
use super::history_faults::send_force;
use super::history_scenarios::check_scenario;
use super::identity_scenarios::{resume_writes, stop_writes};
use super::scenarios::{create_settings, run_scenario};
use super::scheduler::run_simulation;
use super::world::{Defect, World};
use crate::ForceMode;
use std::sync::Arc;
use tokio::time::sleep;

/// Forces `first` during `hide_node` of `second`, and then `second` while `first` is paused.
async fn force_in_turn(
    world: Arc<World>,
    [first, second]: [usize; 2],
    mode: ForceMode,
    hide_node: fn(&World, usize),
) {
    stop_writes(&world).await;
    hide_node(&world, second);
    while send_force(&world, first, mode).await.unwrap().is_err() {
        sleep(OBSERVATION_PERIOD / 100).await;
    }
    world.set_paused(first, true);
    world.heal_network();
    world.set_paused(second, false);
    world.start_node(second);
    sleep(OBSERVATION_PERIOD / 100).await;
    for _ in 0..3 {
        assert!(!try_force(&world, second).await, "safety: both forces pass");
        sleep(OBSERVATION_PERIOD).await;
    }
    world.end_faults();
    sleep(OBSERVATION_PERIOD).await;
    resume_writes(&world).await;
}

fn pause_node(world: &World, node: usize) {
    world.set_paused(node, true);
}

#[test]
fn force_none_of_two_voters_that_can_have_missed_a_force_of_the_paused_other() {
    run_scenario(create_settings(2, 0), |world, _| {
        force_in_turn(world, [0, 1], ForceMode::KeepWrites, pause_node)
    });
    run_scenario(create_settings(2, 0), |world, _| {
        force_in_turn(world, [1, 0], ForceMode::DiscardWrites, pause_node)
    });
    run_scenario(create_settings(2, 0), |world, _| {
        force_in_turn(world, [0, 1], ForceMode::KeepWrites, World::isolate_node)
    });
}

#[test]
fn force_one_of_two_voters_beside_the_paused_other_after_a_pause_of_its_own() {
    run_scenario(create_settings(2, 0), |world, _| async move {
        for (node, is_paused) in [(0, true), (0, false), (1, true)] {
            world.set_paused(node, is_paused);
            sleep(OBSERVATION_PERIOD).await;
        }
        assert!(try_force(&world, 0).await);
        sleep(OBSERVATION_PERIOD).await;
        resume_writes(&world).await;
    });
}

#[test]
fn force_no_replica_beside_a_paused_one_that_was_forced() {
    run_scenario(create_settings(1, 2), |world, _| {
        force_in_turn(world, [1, 2], ForceMode::KeepWrites, |world, node| {
            world.crash_node(0);
            world.crash_node(node);
        })
    });
    run_scenario(create_settings(1, 2), |world, _| {
        force_in_turn(world, [1, 2], ForceMode::KeepWrites, |world, node| {
            world.crash_node(0);
            pause_node(world, node);
        })
    });
}

fn cut_link(world: &World, first: usize, second: usize) {
    (world.faults.lock().cut_links).extend([(first, second), (second, first)]);
}

#[test]
fn accept_one_of_two_forces_that_reach_only_a_common_node() {
    async fn force_both<const IS_SIMULTANEOUS: bool>(world: Arc<World>, _: usize) {
        stop_writes(&world).await;
        world.crash_node(0);
        cut_link(&world, 1, 2);
        let results = match IS_SIMULTANEOUS {
            true => tokio::join!(biased; try_force(&world, 1), try_force(&world, 2)),
            false => (try_force(&world, 1).await, try_force(&world, 2).await),
        };
        assert!(results.0 != results.1, "safety: the forces get {results:?}");
        resume_writes(&world).await;
    }
    let (settings, defect) = (create_settings(1, 3), Defect::AskOnlyDirectly);
    check_scenario(settings, defect, force_both::<true>);
    check_scenario(settings, defect, force_both::<false>);
}

#[test]
fn force_no_replica_while_another_reaches_the_primary() {
    let scenario = |world: Arc<World>, _| async move {
        stop_writes(&world).await;
        cut_link(&world, 0, 1);
        assert!(!try_force(&world, 1).await, "safety: the force passes");
        resume_writes(&world).await;
    };
    check_scenario(create_settings(1, 2), Defect::AskOnlyDirectly, scenario);
}

#[test]
fn force_no_replica_while_another_reaches_a_paused_primary() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        stop_writes(&world).await;
        cut_link(&world, 0, 1);
        pause_node(&world, 0);
        assert!(!try_force(&world, 1).await, "safety: the force passes");
        resume_writes(&world).await;
    });
}

#[test]
fn force_another_voter_beside_one_that_waits_with_an_incomplete_force() {
    async fn force_other_voter() -> bool {
        let world = World::start(create_settings(3, 0));
        let (node, is_incomplete) = restart_during_force(&world).await;
        let other = (node + 1) % 3;
        if is_incomplete {
            world.start_node(other);
            sleep(OBSERVATION_PERIOD).await;
            let result = send_force(&world, other, ForceMode::DiscardWrites).await;
            result.unwrap().unwrap();
            resume_writes(&world).await;
            assert_eq!(world.check_recovery(u64::MAX).await, other);
            let process = world.get_process(node).unwrap();
            assert!(!process.get_consensus().is_force_pending());
        }
        is_incomplete
    }
    let results = (0..32).map(|seed| run_simulation(seed, force_other_voter()).unwrap());
    assert!(results.filter(|is_incomplete| *is_incomplete).count() > 0);
}
