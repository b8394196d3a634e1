//! Restarts on directories that are old, moved or copied, and with flags that have changed.

use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter, remove_voter};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::world::World;
use crate::ConsensusConfig;
use crate::storage::EntryLog;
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

/// Starts `nodes`, and checks that no group appends to their logs.
pub async fn expect_unchanged_logs(world: &Arc<World>, nodes: &[usize]) {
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
        add_voter(&world, 2).await;
        sleep(SETTLING_PERIOD).await;
        remove_voter(&world, 2).await;
        sleep(OBSERVATION_PERIOD).await;
        crash_nodes(&world);
        for node in 0..2 {
            if world.settings.retained_entry_count > 0 {
                (world.disks[node].image.lock()).update_state(|state| state.seen_voters.clear());
            }
            (world.faults.lock().changed_flags).insert(node, vec![0, 1, 2]);
            world.start_node(node);
        }
        world.wait_for_writes(1).await;
    }
    let mut settings = create_settings(2, 1);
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

/// Starts all nodes, and writes again once only one of them leads.
pub async fn resume_writes(world: &Arc<World>) {
    world.end_faults();
    sleep(OBSERVATION_PERIOD).await;
    assert_eq!(world.list_leaders().len(), 1);
    world.faults.lock().is_writing = true;
}
