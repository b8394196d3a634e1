//! Scripted restarts of all voters on logs that are damaged, or slow to read.

use super::identity_scenarios::stop_writes;
use super::scenarios::{create_settings, run_scenario};
use super::world::{Settings, World};
use crate::storage::EntryLog;
use futures_util::FutureExt;
use futures_util::future::join;
use std::time::Duration;
use tokio::time::sleep;

/// Changes the primary `change_count` times, and returns the last one.
async fn change_primary(world: &World, change_count: usize) -> usize {
    for _ in 0..change_count {
        let leader = world.list_leaders()[0].node;
        let result = world.call_node(leader, |c| c.transfer_leadership(None).boxed());
        result.await.unwrap().unwrap();
        world.wait_for_writes(10).await;
    }
    world.list_leaders()[0].node
}

#[test]
fn restart_all_voters_when_the_latest_log_has_a_damaged_entry() {
    run_scenario(Settings::default(), |world, _| async move {
        for offset in [0, 1, 2, 10, 15, 20, 1000] {
            let leader = change_primary(&world, 2).await;
            world.isolate_node(leader);
            sleep(Duration::from_millis(200)).await;
            world.list_nodes().for_each(|node| world.crash_node(node));
            let intact_image = world.copy_disk(leader);
            world.disks[leader].image.lock().damage_entry(offset);
            world.end_faults();
            world.check_recovery(0).await;
            // Damage that nothing has read would be a second fault in the next round.
            world.replace_disk(leader, intact_image);
            world.end_faults();
            world.check_recovery(0).await;
        }
    });
}

#[test]
fn restart_a_lone_primary_with_damage_before_its_checkpoint() {
    run_scenario(create_settings(1, 0), |world, _| async move {
        world.crash_node(0);
        world.disks[0].image.lock().damage_entry(u64::MAX);
        // The second start searches the log for the first one's term.
        for _ in 0..2 {
            world.crash_node(0);
            world.end_faults();
            world.check_recovery(0).await;
        }
    });
}

#[test]
fn restart_all_voters_when_each_read_outlasts_a_probe() {
    run_scenario(Settings::default(), |world, _| async move {
        change_primary(&world, 8).await;
        for node in world.list_nodes() {
            world.crash_node(node);
            let mut image = world.disks[node].image.lock();
            image.uncached = (image.get_last_index(), Duration::from_millis(700));
        }
    });
}

#[test]
fn resume_when_the_leader_has_purged_entries_whose_acknowledgement_was_lost() {
    let settings = Settings {
        retained_entry_count: 0,
        ..Settings::default()
    };
    run_scenario(settings, |world, leader| async move {
        let (follower, other) = ((leader + 1) % 3, (leader + 2) % 3);
        stop_writes(&world).await;
        world.faults.lock().cut_links.insert((follower, leader));
        let session = (world.get_process(leader).unwrap().get_consensus().context).get_session();
        let session = session.unwrap();
        let commits = world.call_node(leader, move |_| {
            async move { join(session.commit_barrier(), session.commit_barrier()).await }.boxed()
        });
        let last_index = commits.await.unwrap().1.unwrap().1;
        let is_purged = || world.disks[leader].get_bounds().first_index >= last_index;
        world.wait_until("the leader has purged", is_purged).await;
        // Raft decides meanwhile that the follower needs a snapshot.
        sleep(Duration::from_secs(3)).await;
        world.crash_node(other);
        world.heal_network();
        world.faults.lock().is_writing = true;
        world.wait_for_writes(3).await;
    });
}
