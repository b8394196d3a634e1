//! Scripted cases of a leader whose process ends, and of voters that stop cleanly.

use super::scenarios::{
    create_settings, expect_no_writes, get_longest_write_gap, run_scenario, try_scenario,
};
use super::scheduler::{draw_duration, draw_number};
use super::world::{Settings, World};
use crate::session::Session;
use crate::storage::EntryLog;
use crate::{OperatorError, Role};
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

fn get_session(world: &World, node: usize) -> Option<Arc<Session>> {
    world
        .get_process(node)?
        .consensus
        .get()?
        .context
        .get_session()
}

#[test]
fn write_within_300_ms_of_the_end_of_the_leaders_process() {
    for voter_count in [3, 5] {
        run_scenario(
            create_settings(voter_count, 0),
            |world, leader| async move {
                world.crash_node(leader);
                if world.settings.voter_count == 5 {
                    world.start_node(leader);
                }
                world.wait_for_writes(5).await;
                let gap = get_longest_write_gap(&world);
                assert!(gap < Duration::from_millis(300), "{gap:?}");
            },
        );
    }
}

#[test]
fn keep_a_leader_that_pauses_while_other_connections_close() {
    run_scenario(create_settings(5, 0), |world, leader| async move {
        let role = world.get_role(leader);
        for _ in 0..5 {
            world.set_paused(leader, true);
            world.crash_node((leader + 1) % 5);
            sleep(draw_duration(200..500)).await;
            world.end_faults();
            world.check_recovery(0).await;
        }
        assert_eq!(world.get_role(leader), role);
    });
}

#[test]
fn keep_the_leader_under_packet_loss_and_short_pauses() {
    run_scenario(Settings::default(), |world, leader| async move {
        let role = world.get_role(leader);
        world.faults.lock().loss_probability = 0.01;
        for _ in 0..50 {
            let node = draw_number(world.list_nodes());
            world.set_paused(node, true);
            sleep(draw_duration(0..250)).await;
            world.set_paused(node, false);
            sleep(draw_duration(0..1000)).await;
        }
        assert_eq!(world.get_role(leader), role);
    });
}

#[test]
fn keep_writing_after_clean_restarts_while_one_voter_is_down() {
    run_scenario(Settings::default(), |world, leader| async move {
        let follower = (leader + 1) % 3;
        world.crash_node((leader + 2) % 3);
        for (node, downtime_s) in [(follower, 0), (leader, 0), (leader, 10), (follower, 10)] {
            world.stop_node(node, true).await;
            sleep(Duration::from_secs(downtime_s)).await;
            world.start_node(node);
            world.wait_for_writes(10).await;
            let is_serving = || world.get_process(node).unwrap().is_serving();
            world.wait_until("the voter serves", is_serving).await;
        }
    });
}

#[test]
fn refuse_to_force_a_replica_whose_log_ends_before_the_first_record() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        world.crash_node(1);
        world.isolate_node(1);
        let (source, disk) = (world.copy_disk(0), &world.disks[1]);
        let entries = (1..).map_while(|index| source.get_entry(index).cloned());
        disk.image.lock().checkpoint = None;
        disk.reset_log(1);
        let first_entries = entries.take_while(|entry| entry.record.is_empty());
        disk.append_now(first_entries.collect()).unwrap();
        disk.set_commit_index(disk.get_bounds().last_index);
        world.start_node(1);
        sleep(Duration::from_secs(2)).await;
        let result = world.call_node(1, |consensus| consensus.force_new_history().boxed());
        let expected =
            OperatorError::Refused("this node has received no write of the cluster".into());
        assert_eq!(result.await, Some(Err(expected)));
    });
}

#[test]
fn keep_an_added_voter_a_voter_when_its_state_file_is_damaged() {
    run_scenario(create_settings(2, 1), |world, leader| async move {
        let result = world.call_node(leader, |consensus| {
            consensus.add_voter("node2".to_owned()).boxed()
        });
        assert_eq!(result.await, Some(Ok(())));
        world.check_recovery(0).await;
        world.isolate_node(2);
        let mut image = world.copy_disk(2);
        image.damage_state_file();
        world.replace_disk(2, image);
        world.start_node(2);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(world.get_role(2), Some(Role::Recovering));
    });
}

#[derive(Clone, Copy, PartialEq)]
enum DepositDefect {
    None,
    HandedOutTwice,
    LogNotCompared,
}

/// The old disk is that of an earlier clean stop. Only the follower and the leader hold the last
/// writes, so the follower must not elect the third voter.
async fn return_with_an_old_disk(world: Arc<World>, leader: usize, defect: DepositDefect) {
    let (follower, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    let (holder, address) = (
        get_session(&world, leader).unwrap(),
        &world.addresses[follower],
    );
    world.stop_node(follower, true).await;
    let (old_image, old_deposit) = (world.copy_disk(follower), holder.deposits.lock()[address]);
    world.isolate_node(lagging);
    world.start_node(follower);
    world.wait_for_writes(20).await;
    if defect != DepositDefect::HandedOutTwice {
        world.stop_node(follower, true).await;
    }
    world.replace_disk(follower, old_image);
    if defect != DepositDefect::None {
        holder.deposits.lock().insert(address.clone(), old_deposit);
    }
    drop(holder);
    world.start_node(follower);
    while get_session(&world, follower).is_none() && world.get_role(leader) != Some(Role::Follower)
    {
        sleep(Duration::from_millis(1)).await;
    }
    world.crash_node(leader);
    world.heal_network();
    expect_no_writes(&world, Duration::from_secs(10)).await;
}

#[test]
fn resume_no_session_on_an_old_disk() {
    run_scenario(Settings::default(), |world, leader| {
        return_with_an_old_disk(world, leader, DepositDefect::None)
    });
}

#[test]
fn catch_planted_defects_of_deposits() {
    let settings = Settings::default();
    for result in [
        try_scenario(settings, |world, leader| {
            return_with_an_old_disk(world, leader, DepositDefect::HandedOutTwice)
        }),
        try_scenario(settings, |world, leader| {
            return_with_an_old_disk(world, leader, DepositDefect::LogNotCompared)
        }),
    ] {
        let failure = result.unwrap_err();
        assert!(failure.contains("safety: "), "{failure}");
    }
}
