//! Scripted losses of a store or a checkpoint, which random faults rarely produce.

use super::host::Event;
use super::scenarios::{create_settings, run_scenario, try_scenario};
use super::store::Damage;
use super::world::{Defect, Settings, World};
use crate::OperatorError;
use crate::storage::EntryLog;
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// The primary's confirmed index is old and the donors lag by less than `MAX_LAG`, so only the
/// replica's own memory of its positions keeps it from going backward.
async fn resync_a_replica_from_lagging_donors(world: Arc<World>, leader: usize) {
    let replica = world.get_process(3).unwrap();
    let set_donors_stopped = |is_stopped| {
        for node in [(leader + 1) % 3, (leader + 2) % 3] {
            world
                .get_process(node)
                .unwrap()
                .memory
                .lock()
                .is_applier_stopped = is_stopped;
        }
    };
    for _ in 0..30 {
        set_donors_stopped(true);
        sleep(Duration::from_millis(150)).await;
        replica.damage_store(Damage::Data);
        // The stream would deliver the missing entries before the snapshot has arrived.
        let is_log_reset =
            || replica.disk.get_bounds().last_index < replica.disk.get_bounds().first_index;
        world.wait_until("the fetch starts", is_log_reset).await;
        replica.memory.lock().is_follower_stopped = true;
        sleep(Duration::from_millis(300)).await;
        replica.memory.lock().is_follower_stopped = false;
        set_donors_stopped(false);
        world
            .wait_until("the replica serves", || replica.is_serving())
            .await;
    }
}

#[test]
fn never_serve_below_a_shown_position_after_a_resync() {
    run_scenario(create_settings(3, 1), resync_a_replica_from_lagging_donors);
}

#[test]
fn catch_a_replica_that_forgets_its_shown_position() {
    let settings = Settings {
        defect: Some(Defect::ServeBelowShownPosition),
        ..create_settings(3, 1)
    };
    let failure = try_scenario(settings, resync_a_replica_from_lagging_donors).unwrap_err();
    assert!(
        failure.contains("serves below a position shown before"),
        "{failure}"
    );
}

#[test]
fn recover_from_a_restart_of_all_voters_when_the_latest_log_has_no_checkpoint() {
    let settings = Settings {
        retained_entry_count: 0,
        ..Settings::default()
    };
    run_scenario(settings, |world, leader| async move {
        world.isolate_node(leader);
        sleep(Duration::from_millis(200)).await;
        world.list_nodes().for_each(|node| world.crash_node(node));
        world.disks[leader].image.lock().checkpoint = None;
    });
}

#[test]
fn refuse_to_force_a_replica_whose_log_cannot_make_its_snapshot_exact() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        let replica = world.get_process(1).unwrap();
        let is_torn = || {
            let (state, bounds) = (replica.get_state(), replica.disk.get_bounds());
            state.redo_until > bounds.last_index && bounds.last_index >= bounds.first_index
        };
        // One stream batch arrives, and the snapshot holds later writes.
        while !is_torn() {
            replica.memory.lock().is_follower_stopped = false;
            world
                .wait_until("the replica serves", || replica.is_serving())
                .await;
            replica.damage_store(Damage::Data);
            let has_log = || {
                world.disks[1].get_bounds().last_index >= world.disks[1].get_bounds().first_index
            };
            world.wait_until("the log is reset", || !has_log()).await;
            world.wait_until("the stream starts", has_log).await;
            replica.memory.lock().is_follower_stopped = true;
            sleep(Duration::from_secs(1)).await;
        }
        world.isolate_node(0);
        let result = world.call_node(1, |consensus| {
            consensus
                .force_new_history(crate::ForceMode::KeepWrites)
                .boxed()
        });
        assert!(matches!(result.await, Some(Err(OperatorError::Refused(_)))));
        replica.memory.lock().is_follower_stopped = false;
    });
}

async fn force_a_replica_before_its_first_checkpoint(world: Arc<World>, _: usize) {
    world.faults.lock().is_writing = false;
    sleep(Duration::from_secs(1)).await;
    let replica = world.get_process(1).unwrap();
    let lacks_checkpoint = || replica.disk.image.lock().checkpoint.is_none();
    let is_current = || {
        let state = replica.get_state();
        state.has_store && state.applied_index <= replica.disk.get_bounds().commit_index
    };
    while !(replica.is_serving() && is_current() && lacks_checkpoint()) {
        if replica.get_state().may_vote {
            replica.damage_store(Damage::Data);
        }
        sleep(Duration::from_millis(5)).await;
    }
    world.isolate_node(0);
    let result = world.call_node(1, |consensus| {
        consensus
            .force_new_history(crate::ForceMode::KeepWrites)
            .boxed()
    });
    result.await.unwrap().unwrap();
    assert!(
        !lacks_checkpoint(),
        "safety: a forced node is not recoverable"
    );
    // The old primary would acknowledge writes until it learns of the new history.
    world.heal_network();
    let is_demoted = || world.get_role(0) == Some(crate::Role::ReadReplica);
    world.wait_until("node0 follows", is_demoted).await;
    world.faults.lock().is_writing = true;
}

#[test]
fn write_a_checkpoint_before_a_replica_is_forced() {
    run_scenario(
        create_settings(1, 1),
        force_a_replica_before_its_first_checkpoint,
    );
}

#[test]
fn catch_a_forced_replica_that_is_not_recoverable() {
    let settings = Settings {
        defect: Some(Defect::VoteBeforeRecoverable),
        ..create_settings(1, 1)
    };
    let failure = try_scenario(settings, force_a_replica_before_its_first_checkpoint).unwrap_err();
    assert!(failure.contains("is not recoverable"), "{failure}");
}

/// The old voter's log is longer than the forced one, by entries that take no position. With the
/// defect, the voter sees the forced primary's indexes but not its leadership.
async fn restart_an_old_voter_with_a_longer_log<const HAS_DEFECT: bool>(
    world: Arc<World>,
    leader: usize,
) {
    world.faults.lock().is_writing = false;
    sleep(Duration::from_secs(3)).await;
    world.isolate_node(3);
    let follower = (leader + 1) % 3;
    for _ in 0..5 {
        world.crash_node(follower);
        world.start_node(follower);
        let has_recovered = || world.has_recovered(follower, world.get_commit_index());
        world.wait_until("the follower votes", has_recovered).await;
    }
    sleep(Duration::from_secs(3)).await;
    (0..3).for_each(|node| world.crash_node(node));
    world.heal_network();
    let result = world.call_node(3, |consensus| {
        consensus
            .force_new_history(crate::ForceMode::KeepWrites)
            .boxed()
    });
    assert!(result.await.unwrap().is_ok());
    world.start_node(follower);
    sleep(Duration::from_millis(1)).await;
    let process = world.get_process(follower).unwrap();
    process.memory.lock().is_follower_stopped = HAS_DEFECT;
    let is_serving = || {
        if HAS_DEFECT {
            let lineage = process.get_lifecycle().progress.lineage;
            if let Some((_, view)) = &mut process.memory.lock().primary {
                Arc::make_mut(view).lineage = lineage;
            }
            let now = tokio::time::Instant::now().into_std();
            process.lag.lock().add_sample(now, 0, 0);
            process.handle_event(Event::Tick);
        }
        process.is_serving()
    };
    world.wait_until("the old voter serves", is_serving).await;
    let history = process.get_lifecycle().store.unwrap().lock().get_history();
    assert!(
        history > 0,
        "safety: a node starts to serve an abandoned history"
    );
    world.faults.lock().is_writing = true;
}

#[test]
fn never_start_to_serve_an_abandoned_log_that_is_longer() {
    run_scenario(
        create_settings(3, 1),
        restart_an_old_voter_with_a_longer_log::<false>,
    );
}

#[test]
fn catch_a_node_that_compares_the_indexes_of_two_histories() {
    let scenario = restart_an_old_voter_with_a_longer_log::<true>;
    let failure = try_scenario(create_settings(3, 1), scenario).unwrap_err();
    assert!(failure.contains("serve an abandoned history"), "{failure}");
}

#[test]
fn never_start_to_serve_an_abandoned_history_while_the_forced_primary_redoes_its_log() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        world.isolate_node(1);
        world.wait_for_writes(50).await;
        world.faults.lock().is_writing = false;
        sleep(Duration::from_secs(3)).await;
        world.crash_node(0);
        world.crash_node(2);
        let old_checkpoint = world.disks[1].image.lock().checkpoint.clone();
        let result = world.call_node(1, |consensus| {
            consensus
                .force_new_history(crate::ForceMode::KeepWrites)
                .boxed()
        });
        result.await.unwrap().unwrap();
        let is_accepting = || {
            world
                .get_process(1)
                .unwrap()
                .memory
                .lock()
                .is_accepting_writes
        };
        world.wait_until("node1 accepts writes", is_accepting).await;
        world.crash_node(1);
        world.disks[1].image.lock().checkpoint = old_checkpoint;

        world.heal_network();
        world.start_node(1);
        world
            .get_process(1)
            .unwrap()
            .memory
            .lock()
            .is_applier_stopped = true;
        world.start_node(2);
        sleep(Duration::from_secs(10)).await;
        let is_serving = world.get_process(2).unwrap().is_serving();
        assert!(
            !is_serving,
            "safety: a node starts to serve an abandoned history"
        );

        world
            .get_process(1)
            .unwrap()
            .memory
            .lock()
            .is_applier_stopped = false;
        world.start_node(0);
        let is_demoted = || world.get_role(0) == Some(crate::Role::ReadReplica);
        world.wait_until("node0 follows", is_demoted).await;
        // The checker must not expect the abandoned writes.
        world.checker.lock().acknowledged.clear();
        world.faults.lock().is_writing = true;
    });
}
