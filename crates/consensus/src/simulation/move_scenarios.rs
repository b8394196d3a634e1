//! Directories, and clones of them, at other addresses.

use super::disk::DiskImage;
use super::formation_scenarios::{OBSERVATION_PERIOD, expect_safety_failure};
use super::identity_scenarios::{
    crash_nodes, expect_unchanged_logs, force_node, resume_writes, set_voter_flags, stop_writes,
};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::world::{Defect, World};
use std::sync::Arc;

async fn start_a_clone_of_the_lone_primary(world: Arc<World>, _: usize) {
    crash_nodes(&world);
    world.clone_disk(0, 1);
    set_voter_flags(&world, &[1]);
    for _ in 0..2 {
        world.crash_node(1);
        expect_unchanged_logs(&world, &[1]).await;
    }
}

#[test]
fn make_no_primary_of_a_clone() {
    let (settings, scenario) = (create_settings(1, 1), start_a_clone_of_the_lone_primary);
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::LeadAtAnotherAddress, scenario);
}

#[test]
fn make_no_primary_of_a_clone_while_the_promoted_original_is_down() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        stop_writes(&world).await;
        crash_nodes(&world);
        force_node(&world, 1).await;
        world.crash_node(1);
        world.clone_disk(1, 2);
        expect_unchanged_logs(&world, &[2]).await;
        resume_writes(&world).await;
    });
}

#[test]
fn demote_the_original_after_a_force_on_its_clone() {
    run_scenario(create_settings(1, 1), |world, leader| async move {
        stop_writes(&world).await;
        start_a_clone_of_the_lone_primary(world.clone(), leader).await;
        force_node(&world, 1).await;
        resume_writes(&world).await;
        assert_eq!(world.list_leaders()[0].node, 1);
    });
}

async fn restart_a_stale_voter_beside_its_clone(world: Arc<World>, leader: usize) {
    let (stale, cloned) = ((leader + 1) % 3, (leader + 2) % 3);
    world.crash_node(stale);
    world.wait_for_writes(20).await;
    crash_nodes(&world);
    let image = world.copy_disk(leader);
    world.replace_disk(leader, DiskImage::default());
    world.clone_disk(stale, cloned);
    world.end_faults();
    expect_no_writes(&world, OBSERVATION_PERIOD).await;
    world.replace_disk(leader, image);
}

#[test]
fn count_no_clone_as_a_witness() {
    let (settings, scenario) = (
        create_settings(3, 0),
        restart_a_stale_voter_beside_its_clone,
    );
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::TrustMovedDirectories, scenario);
}

#[test]
fn resume_once_exchanged_directories_have_returned_to_their_addresses() {
    run_scenario(create_settings(3, 0), |world, _| async move {
        let rotate_disks = |offset: usize| {
            crash_nodes(&world);
            let images = [0, 1, 2].map(|node| world.copy_disk(node));
            for (node, image) in images.into_iter().enumerate() {
                world.replace_disk((node + offset) % 3, image);
            }
        };
        rotate_disks(1);
        expect_unchanged_logs(&world, &[0, 1, 2]).await;
        rotate_disks(2);
    });
}
