//! Concurrent, repeated, interrupted and absent `INIT` commands.

use super::disk::DiskImage;
use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter, expect_safety_failure};
use super::identity_scenarios::{crash_nodes, set_voter_flags};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::scheduler::{draw_duration, draw_number, run_simulation};
use super::world::{Defect, World};
use crate::OperatorError;
use crate::identity::create_backup_state;
use crate::storage::EntryLog;
use futures_util::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// Returns running voters that have received no `INIT`.
async fn start_empty_voters(voter_count: usize) -> Arc<World> {
    let world = World::start(create_settings(0, voter_count));
    crash_nodes(&world);
    set_voter_flags(&world, &Vec::from_iter(0..voter_count));
    world.end_faults();
    sleep(draw_duration(200..400)).await;
    world
}

async fn expect_refusal(world: &World, node: usize, expected_text: &str) {
    let result = world.send_init(node).await.unwrap();
    assert!(
        matches!(&result, Err(OperatorError::Refused(text)) if text.contains(expected_text)),
        "safety: INIT on node {node} returns {result:?}"
    );
}

fn take_backup(world: &World, node: usize, cluster_name: &str) -> DiskImage {
    let mut image = world.copy_disk(node);
    image.update_state(|state| {
        *state = create_backup_state(None);
        state.backup_cluster_name = Some(cluster_name.to_owned());
    });
    image
}

#[test]
fn accept_exactly_one_of_concurrent_commands() {
    for seed in 0..40 {
        let scenario = async move {
            let world = start_empty_voters(1 + seed % 5).await;
            let send_after_delay = async |node| {
                sleep(draw_duration(0..20)).await;
                world.send_init(node).await.unwrap()
            };
            let nodes = world.list_nodes().chain(world.list_nodes());
            let results = join_all(nodes.map(send_after_delay)).await;
            assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
            world.check_recovery(0).await;
        };
        run_simulation(seed as u64, scenario).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn complete_an_interrupted_command_by_itself_or_by_one_more() {
    for seed in 0..200 {
        let scenario = async move {
            let world = start_empty_voters(1 + seed % 3).await;
            let crash_voters = async {
                sleep(draw_duration(0..60)).await;
                world.crash_node(draw_number(world.list_nodes()));
                sleep(draw_duration(0..20)).await;
                crash_nodes(&world);
            };
            let receiver = draw_number(world.list_nodes());
            let (result, ()) = tokio::join!(biased; world.send_init(receiver), crash_voters);
            world.end_faults();
            sleep(draw_duration(200..400)).await;
            let repetition = world.send_init(draw_number(world.list_nodes())).await;
            assert!(
                result != Some(Ok(())) || repetition != Some(Ok(())),
                "safety: INIT has succeeded twice"
            );
            world.check_recovery(0).await;
        };
        run_simulation(seed as u64, scenario).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

async fn restart_empty_founders_without_the_others(world: Arc<World>, _: usize) {
    let founder_count = world.settings.voter_count;
    for node in world.list_nodes().skip(founder_count) {
        add_voter(&world, node).await;
    }
    world.check_recovery(0).await;
    crash_nodes(&world);
    for node in 0..founder_count {
        world.replace_disk(node, DiskImage::default());
        world.start_node(node);
    }
    expect_no_writes(&world, OBSERVATION_PERIOD).await;
    world.start_node(founder_count);
    sleep(OBSERVATION_PERIOD).await;
    expect_refusal(&world, 0, "already belongs to a cluster").await;
}

#[test]
fn form_no_second_cluster_of_empty_founders() {
    for settings in [create_settings(1, 2), create_settings(2, 3)] {
        let scenario = restart_empty_founders_without_the_others;
        run_scenario(settings, scenario);
        expect_safety_failure(settings, Defect::InitializeWithoutCommand, scenario);
    }
}

#[test]
fn refuse_the_backups_of_two_clusters_and_a_backup_of_the_same_name() {
    run_scenario(create_settings(2, 0), |world, _| async move {
        let other_world = World::start(create_settings(1, 0));
        other_world.wait_for_writes(3).await;
        crash_nodes(&other_world);
        crash_nodes(&world);
        let images = [0, 1].map(|node| world.copy_disk(node));
        let own_backup = take_backup(&world, 0, world.settings.cluster_name.unwrap());
        let other_backups = [
            take_backup(&world, 0, "red"),
            take_backup(&other_world, 0, "green"),
        ];
        for (backups, expected_text) in [
            ([own_backup, DiskImage::default()], "another --cluster-name"),
            (other_backups, "backup of another cluster"),
        ] {
            for (node, image) in backups.into_iter().enumerate() {
                world.replace_disk(node, image);
                world.start_node(node);
            }
            expect_no_writes(&world, OBSERVATION_PERIOD).await;
            for node in world.list_nodes() {
                expect_refusal(&world, node, expected_text).await;
            }
        }
        for (node, image) in images.into_iter().enumerate() {
            world.replace_disk(node, image);
        }
    });
}

#[test]
fn seed_a_voter_with_a_backup_of_its_cluster() {
    run_scenario(create_settings(3, 0), |world, leader| async move {
        let backup = take_backup(&world, leader, world.settings.cluster_name.unwrap());
        world.replace_disk((leader + 1) % 3, backup);
    });
}

/// Sends `INIT`, and returns the disk of its coordinator from before the first entry has left it.
async fn interrupt_init(world: &Arc<World>) -> DiskImage {
    let disk = &world.disks[0];
    world.spawn_init(0);
    while disk.get_bounds().last_index == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    world.isolate_node(0);
    disk.wait_for_sync(1).await.unwrap();
    crash_nodes(world);
    world.copy_disk(0)
}

#[test]
fn complete_the_first_of_two_interrupted_commands_when_its_disk_returns() {
    for seed in 0..8 {
        let scenario = async move {
            let world = start_empty_voters(3).await;
            let image = interrupt_init(&world).await;
            world.replace_disk(0, DiskImage::default());
            world.end_faults();
            sleep(draw_duration(200..400)).await;
            interrupt_init(&world).await;
            world.replace_disk(0, image);
            world.end_faults();
            world.check_recovery(0).await;
        };
        run_simulation(seed, scenario).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn accept_another_command_after_damage_to_the_only_entry() {
    for seed in 0..8 {
        let scenario = async move {
            let world = start_empty_voters(2 + seed as usize % 2).await;
            let mut image = interrupt_init(&world).await;
            image.damage_entry(0);
            world.replace_disk(0, image);
            world.end_faults();
            sleep(draw_duration(200..400)).await;
            assert_eq!(world.send_init(0).await, Some(Ok(())));
            world.check_recovery(0).await;
        };
        run_simulation(seed, scenario).unwrap_or_else(|failure| panic!("{failure}"));
    }
}
