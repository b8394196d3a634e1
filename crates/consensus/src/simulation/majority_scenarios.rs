//! Scripted faults in which a connected majority must keep its sessions.

use super::formation_scenarios::add_voter;
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::world::{Settings, World};
use crate::OperatorError;
use crate::handler::handle_request;
use crate::message::{RaftRequest, Request};
use crate::storage::EntryLog;
use futures_util::FutureExt;
use std::time::Duration;
use tokio::time::sleep;

fn get_session_id(world: &World, node: usize) -> Option<u64> {
    let process = world.get_process(node)?;
    Some(process.get_consensus().context.get_session()?.id)
}

#[test]
fn keep_the_session_after_a_late_resync_from_a_deposed_primary() {
    run_scenario(Settings::default(), |world, leader| async move {
        let session = world
            .get_process(leader)
            .unwrap()
            .get_consensus()
            .context
            .get_session();
        let leader_id = session.unwrap().get_leader_id();
        world.crash_node(leader);
        // The first arrives before the election, and the second after it.
        for _ in 0..2 {
            for node in [(leader + 1) % 3, (leader + 2) % 3] {
                let request = Request::Raft {
                    session_id: get_session_id(&world, node).unwrap(),
                    request: RaftRequest::Resync(leader_id),
                };
                world
                    .call_node(node, |c| handle_request(&c.context, request).boxed())
                    .await;
            }
            world.wait_for_writes(20).await;
        }
    });
}

#[test]
fn hand_over_to_a_longer_log_when_the_quorum_needs_a_lagging_voter() {
    run_scenario(create_settings(3, 1), |world, leader| async move {
        let lagging = (leader + 1) % 3;
        world.isolate_node(lagging);
        world.wait_for_writes(100).await;
        // The new voter's log starts at its snapshot.
        world.replace_with_replica(3);
        sleep(Duration::from_secs(1)).await;
        add_voter(&world, 3).await;
        let target = Some(world.addresses[3].clone());
        let result = world.call_node(leader, |c| c.transfer_leadership(target).boxed());
        result.await.unwrap().unwrap();
        world.wait_for_writes(3).await;
        world.crash_node(leader);
        world.heal_network();
        world.wait_for_writes(10).await;
    });
}

/// Leaves the leader with one follower, whose next entry it has purged. Returns the third voter.
async fn stall_leader(world: &World, leader: usize) -> usize {
    let (lagging, lost) = ((leader + 1) % 3, (leader + 2) % 3);
    world.isolate_node(lagging);
    sleep(Duration::from_secs(10)).await;
    assert!(
        world.disks[leader].get_bounds().first_index > world.disks[lagging].get_bounds().last_index
    );
    world.crash_node(lost);
    world.heal_network();
    expect_no_writes(world, Duration::from_secs(5)).await;
    lost
}

fn create_purging_settings() -> Settings {
    Settings {
        retained_entry_count: 0,
        ..Settings::default()
    }
}

#[test]
fn form_a_group_when_the_only_follower_of_the_leader_needs_a_snapshot() {
    run_scenario(create_purging_settings(), |world, leader| async move {
        world.start_node(stall_leader(&world, leader).await);
    });
}

#[test]
fn force_a_leader_whose_only_follower_needs_a_snapshot() {
    run_scenario(create_purging_settings(), |world, leader| async move {
        stall_leader(&world, leader).await;
        let result = world.call_node(leader, |consensus| {
            consensus
                .force_new_history(crate::ForceMode::KeepWrites)
                .boxed()
        });
        result.await.unwrap().unwrap();
    });
}

#[test]
fn let_resumed_followers_elect_although_a_restarted_voter_has_a_later_log() {
    run_scenario(Settings::default(), |world, leader| async move {
        let followers = [1, 2].map(|offset| (leader + offset) % 3);
        let session_ids = followers.map(|node| get_session_id(&world, node));
        world.isolate_node(leader);
        followers
            .iter()
            .for_each(|node| world.set_paused(*node, true));
        sleep(Duration::from_millis(300)).await;
        world.crash_node(leader);
        world.start_node(leader);
        sleep(Duration::from_secs(6)).await;
        world.end_faults();
        world.wait_for_writes(3).await;
        assert_eq!(
            followers.map(|node| get_session_id(&world, node)),
            session_ids
        );
    });
}

#[test]
fn refuse_to_remove_a_voter_just_after_another_has_failed() {
    run_scenario(Settings::default(), |world, leader| async move {
        world.crash_node((leader + 1) % 3);
        sleep(Duration::from_millis(10)).await;
        let address = world.addresses[(leader + 2) % 3].clone();
        let result = world.call_node(leader, |consensus| {
            consensus.remove_voters([address].into()).boxed()
        });
        assert!(matches!(result.await, Some(Err(OperatorError::Refused(_)))));
        world.wait_for_writes(3).await;
    });
}

#[test]
fn forget_an_invited_voter_when_the_primary_changes() {
    run_scenario(create_settings(3, 1), |world, leader| async move {
        world.replace_with_replica(3);
        let replica = world.get_process(3).unwrap();
        replica.memory.lock().is_follower_stopped = true;
        sleep(Duration::from_millis(100)).await;
        let transfer_leadership = async |from: usize, to: usize| {
            sleep(Duration::from_secs(1)).await;
            let target = Some(world.addresses[to].clone());
            let result = world.call_node(from, |c| c.transfer_leadership(target).boxed());
            result.await.unwrap().unwrap();
        };
        let addition = world.call_node(leader, |c| c.add_voter("node3".to_owned()).boxed());
        let (result, ()) =
            tokio::join!(biased; addition, transfer_leadership(leader, (leader + 1) % 3));
        assert!(matches!(result, Some(Err(OperatorError::Interrupted(_)))));
        replica.memory.lock().is_follower_stopped = false;
        transfer_leadership((leader + 1) % 3, leader).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(world.checker.lock().list_voters().len(), 3);
    });
}

#[test]
fn acknowledge_no_write_on_one_disk_when_a_durable_primary_removes_its_last_follower() {
    let settings = Settings {
        requires_durable: true,
        ..create_settings(2, 0)
    };
    run_scenario(settings, |world, leader| async move {
        let process = world.get_process(leader).unwrap();
        let session = process.get_consensus().context.get_session().unwrap();
        // The next write is admitted, and then waits for this lock.
        let guard = session.proposal_lock.write().await;
        sleep(Duration::from_millis(300)).await;
        let address = world.addresses[1 - leader].clone();
        let result = world.call_node(leader, |c| c.remove_voters([address].into()).boxed());
        assert_eq!(result.await, Some(Ok(())));
        let acknowledged_count = world.count_acknowledged();
        drop(guard);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(world.count_acknowledged(), acknowledged_count);
        let address = world.addresses[1 - leader].clone();
        let result = world.call_node(leader, |c| c.add_voter(address).boxed());
        assert_eq!(result.await, Some(Ok(())));
    });
}
