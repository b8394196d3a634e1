//! Formations and forces beside a node that knows better, each with its planted defect.

use super::disk::DiskImage;
use super::fencing_scenarios::is_fenced;
use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter};
use super::history_faults::{interrupt_force, send_force};
use super::history_scenarios::{check_scenario, try_removal};
use super::identity_scenarios::{
    crash_nodes, expect_unchanged_logs, force_node, resume_writes, set_voter_flags, stop_writes,
};
use super::scenarios::{create_settings, run_scenario};
use super::scheduler::run_simulation;
use super::world::{Defect, World};
use crate::ForceMode;
use crate::storage::EntryLog;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub async fn try_force(world: &World, node: usize) -> bool {
    let result = send_force(world, node, ForceMode::KeepWrites).await;
    result.unwrap().is_ok()
}

#[test]
fn form_no_group_while_only_a_participant_reaches_a_later_voter() {
    async fn return_old_voters<const IS_EMPTY: bool>(world: Arc<World>, _: usize) {
        let first_image = world.copy_disk(0);
        world.wait_for_writes(20).await;
        let images = [first_image, world.copy_disk(1), world.copy_disk(2)];
        add_voter(&world, 3).await;
        add_voter(&world, 4).await;
        try_removal(&world, &[1, 2]).await.unwrap();
        world.wait_for_writes(20).await;
        crash_nodes(&world);
        set_voter_flags(&world, &[0, 3, 4]);
        for (node, image) in images.into_iter().enumerate() {
            let image = Some(image).filter(|_| node > 0 || !IS_EMPTY);
            world.replace_disk(node, image.unwrap_or_default());
        }
        world.faults.lock().cut_links.extend([(1, 3), (2, 3)]);
        world.start_node(3);
        expect_unchanged_logs(&world, &[0, 1, 2]).await;
    }
    let (settings, defect) = (create_settings(3, 2), Defect::SkipParticipantCheck);
    check_scenario(settings, defect, return_old_voters::<false>);
    check_scenario(settings, defect, return_old_voters::<true>);
}

#[test]
fn wait_for_the_silent_voters_of_the_flag_on_an_old_disk_without_its_state() {
    run_scenario(create_settings(3, 2), |world, _| async move {
        let mut images = [0, 1, 2].map(|node| world.copy_disk(node));
        add_voter(&world, 3).await;
        add_voter(&world, 4).await;
        try_removal(&world, &[1, 2]).await.unwrap();
        crash_nodes(&world);
        set_voter_flags(&world, &[0, 3, 4]);
        images[0].remove_state_file();
        for (node, image) in images.into_iter().enumerate() {
            world.replace_disk(node, image);
        }
        expect_unchanged_logs(&world, &[0, 1, 2]).await;
    });
}

#[test]
fn form_no_group_of_one_old_disk_and_a_removed_voter_that_the_flag_omits() {
    run_scenario(create_settings(3, 1), |world, _| async move {
        add_voter(&world, 3).await;
        try_removal(&world, &[1, 2]).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;
        let images = [0, 3].map(|node| (node, world.copy_disk(node)));
        add_voter(&world, 1).await;
        add_voter(&world, 2).await;
        try_removal(&world, &[3]).await.unwrap();
        crash_nodes(&world);
        for (node, image) in images {
            world.replace_disk(node, image);
        }
        expect_unchanged_logs(&world, &[0, 3]).await;
    });
}

#[test]
fn lead_not_alone_on_a_disk_from_between_a_force_and_the_return_of_the_voters() {
    run_scenario(create_settings(3, 0), |world, _| async move {
        stop_writes(&world).await;
        crash_nodes(&world);
        force_node(&world, 0).await;
        let image = world.copy_disk(0);
        resume_writes(&world).await;
        add_voter(&world, 1).await;
        add_voter(&world, 2).await;
        world.check_recovery(0).await;
        crash_nodes(&world);
        world.replace_disk(0, image);
        expect_unchanged_logs(&world, &[0]).await;
    });
}

/// Grows the cluster by one voter, and leaves the last node, a read replica, with the later writes.
/// Returns the current disks of the first voters, which get those from before the growth.
async fn roll_back_first_voters(world: &Arc<World>) -> Vec<DiskImage> {
    let voters = 0..world.settings.voter_count;
    let images: Vec<_> = voters.clone().map(|node| world.copy_disk(node)).collect();
    add_voter(world, voters.end).await;
    world.wait_for_writes(20).await;
    stop_writes(world).await;
    (0..=voters.end).for_each(|node| world.crash_node(node));
    let current_images = voters.clone().map(|node| world.copy_disk(node)).collect();
    voters.for_each(|node| world.replace_disk(node, images[node].clone()));
    current_images
}

async fn restore_disks(world: &Arc<World>, images: Vec<DiskImage>) {
    for (node, image) in images.into_iter().enumerate() {
        world.replace_disk(node, image);
    }
    world.checker.lock().unchecked_nodes.clear();
    resume_writes(world).await;
}

#[test]
fn form_no_group_beside_a_read_replica_with_later_writes() {
    for voter_count in 1..4 {
        let scenario = |world: Arc<World>, _| async move {
            let images = roll_back_first_voters(&world).await;
            expect_unchanged_logs(&world, &Vec::from_iter(0..images.len())).await;
            restore_disks(&world, images).await;
        };
        run_scenario(create_settings(voter_count, 2), scenario);
    }
}

#[test]
fn fence_all_voters_of_a_group_that_a_node_with_later_writes_reaches() {
    async fn form_old_group<const IS_REPLICA: bool>(world: Arc<World>, _: usize) {
        let images = roll_back_first_voters(&world).await;
        let voters = 0..images.len();
        world.crash_node(voters.end + 1);
        world.checker.lock().unchecked_nodes.extend(voters.clone());
        voters.clone().for_each(|node| world.start_node(node));
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(world.list_leaders().len(), 1);
        world.start_node(voters.end + usize::from(IS_REPLICA));
        sleep(OBSERVATION_PERIOD).await;
        assert!(voters.clone().all(|node| is_fenced(&world, node)));
        restore_disks(&world, images).await;
    }
    run_scenario(create_settings(2, 2), form_old_group::<true>);
    run_scenario(create_settings(3, 2), form_old_group::<true>);
    run_scenario(create_settings(3, 2), form_old_group::<false>);
}

#[test]
fn force_no_voter_beside_a_paused_one() {
    let scenario = |world: Arc<World>, leader: usize| async move {
        let (current, stale) = ((leader + 1) % 3, (leader + 2) % 3);
        world.crash_node(stale);
        world.wait_for_writes(5).await;
        world.crash_node(leader);
        world.set_paused(current, true);
        world.start_node(stale);
        sleep(OBSERVATION_PERIOD).await;
        assert!(!try_force(&world, stale).await, "safety: the force passes");
    };
    check_scenario(create_settings(3, 0), Defect::IgnoreSilentNodes, scenario);
}

#[test]
fn force_no_voter_while_the_node_that_it_has_named_is_cut_off() {
    run_scenario(create_settings(3, 0), |world, leader| async move {
        let (current, stale) = ((leader + 1) % 3, (leader + 2) % 3);
        world.crash_node(stale);
        world.wait_for_writes(5).await;
        world.crash_node(leader);
        world.start_node(stale);
        sleep(OBSERVATION_PERIOD).await;
        assert!(!try_force(&world, stale).await);
        world.isolate_node(current);
        assert!(!try_force(&world, stale).await);
    });
}

#[test]
fn accept_exactly_one_of_simultaneous_forces() {
    let scenario = |world: Arc<World>, _| async move {
        stop_writes(&world).await;
        world.crash_node(0);
        let results = tokio::join!(biased; try_force(&world, 1), try_force(&world, 2));
        assert!(results.0 != results.1, "safety: the forces get {results:?}");
        resume_writes(&world).await;
    };
    check_scenario(create_settings(1, 2), Defect::HideForce, scenario);
}

/// Loses two of three voters while the leader has uncommitted records, and restarts it during its force.
/// Returns it, and whether the force is irrevocable, but incomplete.
pub async fn restart_during_force(world: &Arc<World>) -> (usize, bool) {
    let leader = world.check_recovery(0).await;
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    let get_last_index = || world.disks[leader].get_bounds().last_index;
    let last_index = get_last_index();
    while get_last_index() == last_index {
        sleep(Duration::from_millis(1)).await;
    }
    followers.iter().for_each(|node| world.crash_node(*node));
    stop_writes(world).await;
    interrupt_force(world, leader, World::crash_node).await;
    world.start_node(leader);
    sleep(Duration::from_secs(2)).await;
    let is_incomplete = (world.get_process(leader).unwrap().get_consensus()).is_force_pending();
    assert!(world.list_leaders().is_empty(), "the disk may be old");
    (leader, is_incomplete)
}

async fn crash_during_force_with_uncommitted_records(repeats_force: bool) -> bool {
    let world = World::start(create_settings(3, 0));
    let (leader, is_incomplete) = restart_during_force(&world).await;
    if repeats_force {
        interrupt_force(&world, leader, World::crash_node).await;
        force_node(&world, leader).await;
    }
    resume_writes(&world).await;
    world.check_recovery(0).await;
    is_incomplete
}

#[test]
fn undo_or_complete_a_force_that_inherits_uncommitted_records() {
    let run_seed = |seed| {
        run_simulation(
            seed,
            crash_during_force_with_uncommitted_records(seed % 2 == 0),
        )
    };
    let results: Vec<_> = (0..32).map(|seed| run_seed(seed).unwrap()).collect();
    assert!(results.contains(&true) && results.contains(&false));
}

#[test]
fn resume_a_voter_that_has_promised_a_later_term_in_an_abandoned_history() {
    run_scenario(create_settings(3, 1), |world, _| async move {
        stop_writes(&world).await;
        for _ in 0..2 {
            crash_nodes(&world);
            (0..3).for_each(|node| world.start_node(node));
            sleep(OBSERVATION_PERIOD).await;
        }
        crash_nodes(&world);
        force_node(&world, 3).await;
        resume_writes(&world).await;
        add_voter(&world, 0).await;
        add_voter(&world, 1).await;
        world.check_recovery(0).await;
        world.crash_node(0);
        world.shut_down_node(1).await;
        world.start_node(1);
        world.wait_for_writes(10).await;
    });
}

#[test]
fn form_a_group_beside_a_clone_with_an_entry_that_its_original_has_lost() {
    run_scenario(create_settings(3, 0), |world, leader| async move {
        world.isolate_node(leader);
        let image = world.copy_disk(leader);
        sleep(Duration::from_millis(300)).await;
        world.clone_disk(leader, (leader + 1) % 3);
        crash_nodes(&world);
        world.replace_disk(leader, image);
    });
}

#[test]
fn restart_a_first_primary_that_was_demoted_forced_and_demoted_again() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        stop_writes(&world).await;
        for node in [1, 0, 1] {
            world.isolate_node(node);
            force_node(&world, node).await;
            world.heal_network();
            sleep(OBSERVATION_PERIOD).await;
        }
        world.crash_node(0);
        resume_writes(&world).await;
    });
}
