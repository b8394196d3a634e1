//! Restarts on directories that are old, moved or copied, and with flags that have changed.

use super::disk::DiskImage;
use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter, remove_voter};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::world::World;
use crate::identity::create_backup_state;
use crate::storage::{EntryLog, read_directory_id};
use crate::{ConsensusConfig, UnmarkedCheckpoint};
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// Exceeds the time in which all nodes store a commit, and a forced node begins its history.
const SETTLING_PERIOD: Duration = Duration::from_secs(2);

pub fn crash_nodes(world: &World) {
    world.list_nodes().for_each(|node| world.crash_node(node));
}

/// Afterwards the checkpoint of every node holds all acknowledged writes.
pub async fn stop_writes(world: &World) {
    world.faults.lock().is_writing = false;
    sleep(OBSERVATION_PERIOD).await;
}

pub async fn force_node(world: &Arc<World>, node: usize) {
    world.start_node(node);
    sleep(OBSERVATION_PERIOD).await;
    let result = world.call_node(node, |consensus| {
        consensus
            .force_new_history(crate::ForceMode::KeepWrites)
            .boxed()
    });
    result.await.unwrap().unwrap();
    sleep(SETTLING_PERIOD).await;
}

pub fn change_config(world: &World, node: usize, change: fn(&mut ConsensusConfig)) {
    world.faults.lock().config_changes.insert(node, change);
}

pub fn set_voter_flags(world: &World, voters: &[usize]) {
    let flags = voters.iter().map(|node| (*node, voters.to_vec()));
    world.faults.lock().changed_flags.extend(flags);
}

fn take_backup(world: &World, node: usize) -> DiskImage {
    let mut image = world.copy_disk(node);
    image.update_state(|state| *state = create_backup_state(None));
    image
}

/// Starts `nodes`, and checks that no group appends to their logs.
async fn expect_unchanged_logs(world: &Arc<World>, nodes: &[usize]) {
    let get_last_index = |node: &usize| world.disks[*node].get_bounds().last_index;
    let expected_indexes: Vec<_> = nodes.iter().map(get_last_index).collect();
    nodes.iter().for_each(|node| world.start_node(*node));
    sleep(OBSERVATION_PERIOD).await;
    assert!(
        nodes.iter().map(get_last_index).eq(expected_indexes),
        "safety: one of the nodes {nodes:?} has joined a group"
    );
}

#[test]
fn wait_with_an_old_disk_for_the_silent_voters_of_the_flag() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        let image = world.copy_disk(0);
        add_voter(&world, 1).await;
        add_voter(&world, 2).await;
        crash_nodes(&world);
        set_voter_flags(&world, &[0, 1, 2]);
        world.replace_disk(0, image);
        world.start_node(0);
        expect_no_writes(&world, OBSERVATION_PERIOD).await;
    });
}

#[test]
fn wait_for_no_removed_voter_that_only_the_state_or_only_the_log_records() {
    async fn restart_primary(world: Arc<World>, _: usize) {
        add_voter(&world, 1).await;
        sleep(SETTLING_PERIOD).await;
        remove_voter(&world, 1).await;
        sleep(OBSERVATION_PERIOD).await;
        crash_nodes(&world);
        if world.settings.retained_entry_count > 0 {
            (world.disks[0].image.lock()).update_state(|state| state.seen_voters.clear());
        }
        world.faults.lock().changed_flags.insert(0, vec![0, 1]);
        world.start_node(0);
        world.wait_for_writes(1).await;
    }
    let mut settings = create_settings(1, 1);
    run_scenario(settings, restart_primary);
    settings.retained_entry_count = 0;
    run_scenario(settings, restart_primary);
}

#[test]
fn commit_the_whole_log_of_a_read_replica_at_its_start() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        crash_nodes(&world);
        world.disks[1].image.lock().forget_commit_index();
        world.start_node(1);
        sleep(OBSERVATION_PERIOD).await;
        let bounds = world.disks[1].get_bounds();
        assert_eq!(bounds.commit_index, bounds.last_index);
    });
}

#[test]
fn form_no_group_of_founders_that_have_exchanged_their_disks() {
    run_scenario(create_settings(2, 3), |world, _| async move {
        for node in 2..5 {
            add_voter(&world, node).await;
        }
        world.check_recovery(0).await;
        crash_nodes(&world);
        for (node, image) in [(0, world.copy_disk(1)), (1, world.copy_disk(0))] {
            world.replace_disk(node, image);
        }
        expect_unchanged_logs(&world, &[0, 1]).await;
    });
}

/// Moves the directory of `source`, and gives its address to an empty read replica.
fn move_directory(world: &World, source: usize, target: usize) {
    world.replace_disk(target, world.copy_disk(source));
    world.replace_disk(source, DiskImage::default());
    world.faults.lock().changed_flags.insert(source, Vec::new());
}

#[test]
fn resume_if_only_an_unmoved_voter_has_the_latest_log() {
    run_scenario(create_settings(3, 2), |world, leader| async move {
        move_directory(&world, (leader + 1) % 3, 3);
        move_directory(&world, (leader + 2) % 3, 4);
        sleep(SETTLING_PERIOD).await;
        world.crash_node(leader);
        let voters = [leader, 3, 4];
        set_voter_flags(&world, &voters);
        voters.iter().for_each(|node| world.start_node(*node));
        world.wait_for_writes(1).await;
    });
}

#[test]
fn stay_the_primary_with_flags_that_were_updated_before_the_force() {
    run_scenario(create_settings(2, 0), |world, leader| async move {
        let removed = 1 - leader;
        remove_voter(&world, removed).await;
        world.check_recovery(0).await;
        stop_writes(&world).await;
        world.crash_node(leader);
        force_node(&world, removed).await;
        world.crash_node(removed);
        world
            .faults
            .lock()
            .changed_flags
            .insert(removed, Vec::new());
        world.faults.lock().is_writing = true;
        world.start_node(removed);
        world.wait_for_writes(1).await;
    });
}

#[test]
fn make_no_primary_of_a_copy_while_the_promoted_original_is_down() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        stop_writes(&world).await;
        crash_nodes(&world);
        force_node(&world, 1).await;
        world.crash_node(1);
        let (mut image, directory) = (world.copy_disk(1), tempfile::tempdir().unwrap());
        image.update_state(|state| state.directory_id = read_directory_id(directory.path()));
        world.replace_disk(2, image);
        expect_unchanged_logs(&world, &[2]).await;
        resume_writes(&world).await;
    });
}

/// Starts all nodes, and writes again once only one of them leads.
pub async fn resume_writes(world: &Arc<World>) {
    world.end_faults();
    sleep(OBSERVATION_PERIOD).await;
    assert_eq!(world.list_leaders().len(), 1);
    world.faults.lock().is_writing = true;
}

#[test]
fn keep_a_backup_out_of_the_original_cluster_that_lists_its_address() {
    async fn start_backup<const HAS_STATE: bool>(world: Arc<World>, leader: usize) {
        let node = (leader + 1) % 3;
        world.crash_node(node);
        world.crash_node(3);
        if HAS_STATE {
            world.replace_disk(node, take_backup(&world, leader));
        } else {
            change_config(&world, node, |config| {
                let (id, starts_log) = (7, true);
                config.unmarked_checkpoint = Some(UnmarkedCheckpoint {
                    id: Some(id),
                    starts_log,
                });
            });
        }
        world
            .faults
            .lock()
            .changed_flags
            .insert(node, vec![node, 3]);
        expect_unchanged_logs(&world, &[node]).await;
        // With the original's flags, the backup seeds its voter.
        world.crash_node(node);
        world.faults.lock().changed_flags.clear();
    }
    run_scenario(create_settings(3, 1), start_backup::<true>);
    run_scenario(create_settings(3, 1), start_backup::<false>);
}

#[test]
fn form_no_group_on_the_backups_of_two_clusters() {
    run_scenario(create_settings(2, 0), |world, _| async move {
        let other_world = World::start(create_settings(1, 0));
        other_world.wait_for_writes(3).await;
        crash_nodes(&other_world);
        crash_nodes(&world);
        let images = [0, 1].map(|node| world.copy_disk(node));
        world.replace_disk(0, take_backup(&world, 0));
        world.replace_disk(1, take_backup(&other_world, 0));
        expect_unchanged_logs(&world, &[0, 1]).await;
        for (node, image) in images.into_iter().enumerate() {
            world.replace_disk(node, image);
        }
    });
}

#[test]
fn keep_an_empty_voter_of_a_backup_out_of_the_original_cluster() {
    run_scenario(create_settings(3, 2), |world, leader| async move {
        let (node, image) = ((leader + 1) % 3, world.copy_disk(3));
        world.crash_node(4);
        world.replace_disk(node, DiskImage::default());
        world.replace_disk(3, take_backup(&world, leader));
        set_voter_flags(&world, &[node, 3, 4]);
        world.start_node(3);
        sleep(SETTLING_PERIOD).await;
        expect_unchanged_logs(&world, &[node]).await;
        world.crash_node(node);
        world.replace_disk(3, image);
        world.faults.lock().changed_flags.clear();
    });
}
