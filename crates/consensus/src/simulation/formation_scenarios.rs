//! Scripted restarts in which too few voters remember the cluster, each with its planted defect.

use super::disk::DiskImage;
use super::fencing_scenarios::create_claimant;
use super::scenarios::{create_settings, expect_no_writes, run_scenario, try_scenario};
use super::scheduler::{draw_duration, run_simulation};
use super::world::{Defect, Settings, World};
use crate::OperatorError;
use crate::Role;
use crate::storage::EntryLog;
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub const OBSERVATION_PERIOD: Duration = Duration::from_secs(10);

pub async fn add_voter(world: &World, node: usize) {
    world.wait_for_writes(1).await;
    let (leader, address) = (world.list_leaders()[0].node, world.addresses[node].clone());
    let result = world.call_node(leader, |consensus| consensus.add_voter(address).boxed());
    assert_eq!(result.await, Some(Ok(())));
}

pub async fn remove_voter(world: &World, node: usize) {
    let (leader, address) = (world.list_leaders()[0].node, world.addresses[node].clone());
    let result = world.call_node(leader, |consensus| {
        consensus.remove_voters([address].into()).boxed()
    });
    assert_eq!(result.await, Some(Ok(())));
}

/// Adds `added` as a voter, and gives the address of the voter `removed` to an empty read replica.
async fn replace_voter(world: &Arc<World>, removed: usize, added: usize) {
    add_voter(world, added).await;
    remove_voter(world, removed).await;
    world.wait_for_writes(20).await;
    world.replace_with_replica(removed);
}

/// Restarts the first three nodes, of which `emptied_nodes` lose their disks, without the others.
async fn restart_first_voters(world: &Arc<World>, emptied_nodes: &[usize]) {
    world.list_nodes().for_each(|node| world.crash_node(node));
    for node in emptied_nodes {
        world.replace_disk(*node, DiskImage::default());
    }
    (0..3).for_each(|node| world.start_node(node));
    expect_no_writes(world, OBSERVATION_PERIOD).await;
}

pub fn expect_safety_failure<F>(
    settings: Settings,
    defect: Defect,
    scenario: fn(Arc<World>, usize) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let defect = Some(defect);
    let failure = try_scenario(Settings { defect, ..settings }, scenario).unwrap_err();
    assert!(failure.contains("safety: "), "{defect:?}: {failure}");
}

async fn restart_a_stale_voter_with_one_empty_disk(world: Arc<World>, leader: usize) {
    let (removed, stale) = ((leader + 1) % 3, (leader + 2) % 3);
    let image = world.copy_disk(stale);
    replace_voter(&world, removed, 3).await;
    world.replace_disk(stale, image);
    restart_first_voters(&world, &[leader, removed]).await;
}

async fn restart_a_stale_voter_whose_peers_were_replaced(world: Arc<World>, leader: usize) {
    let (removed, stale) = ((leader + 1) % 3, (leader + 2) % 3);
    let image = world.copy_disk(stale);
    replace_voter(&world, removed, 3).await;
    replace_voter(&world, leader, 4).await;
    world.replace_disk(stale, image);
    restart_first_voters(&world, &[leader, removed]).await;
}

#[test]
fn form_no_group_on_a_stale_log_beside_one_empty_disk() {
    let (settings, scenario) = (
        create_settings(3, 1),
        restart_a_stale_voter_with_one_empty_disk,
    );
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::TrustEmptyNodes, scenario);
}

#[test]
fn form_no_group_on_a_stale_log_beside_read_replicas() {
    let scenario = restart_a_stale_voter_whose_peers_were_replaced;
    run_scenario(create_settings(3, 2), scenario);
    expect_safety_failure(create_settings(3, 2), Defect::TrustEmptyNodes, scenario);
}

async fn restart_an_empty_founder_whose_peers_were_replaced(world: Arc<World>, _: usize) {
    replace_voter(&world, 1, 3).await;
    replace_voter(&world, 2, 4).await;
    restart_first_voters(&world, &[0, 1, 2]).await;
    let result = world.send_init(0).await.unwrap();
    assert!(result.is_err(), "safety: INIT has created a second cluster");
}

#[test]
fn start_no_new_cluster_with_read_replicas() {
    let scenario = restart_an_empty_founder_whose_peers_were_replaced;
    run_scenario(create_settings(3, 2), scenario);
    expect_safety_failure(
        create_settings(3, 2),
        Defect::BootstrapWithReplicas,
        scenario,
    );
}

async fn restart_the_first_node_from_before_the_growth(world: Arc<World>, _: usize) {
    let image = world.copy_disk(0);
    add_voter(&world, 1).await;
    add_voter(&world, 2).await;
    world.check_recovery(0).await;
    world.faults.lock().changed_flags.insert(0, vec![0, 1, 2]);
    world.list_nodes().for_each(|node| world.crash_node(node));
    // All flags answer, but the later voters can form no group that would admit the first.
    world.faults.lock().cut_links.extend([(1, 2), (2, 1)]);
    (1..3).for_each(|node| world.start_node(node));
    sleep(Duration::from_secs(1)).await;
    world.replace_disk(0, image);
    world.start_node(0);
    expect_no_writes(&world, OBSERVATION_PERIOD).await;
}

#[test]
fn form_no_group_while_a_node_in_the_flags_knows_a_later_commit() {
    let (settings, scenario) = (
        create_settings(1, 2),
        restart_the_first_node_from_before_the_growth,
    );
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::IgnoreKnownCommits, scenario);
}

/// Grows the cluster to five voters, and gives the first ones empty disks or their earlier ones.
async fn replace_the_disks_of_two_founders(world: &Arc<World>, is_empty: bool) {
    let images = [0, 1].map(|node| world.copy_disk(node));
    for node in 2..5 {
        add_voter(world, node).await;
    }
    world.check_recovery(0).await;
    for (node, image) in images.into_iter().enumerate() {
        world.replace_disk(
            node,
            if is_empty {
                DiskImage::default()
            } else {
                image
            },
        );
    }
}

#[test]
fn form_no_second_cluster_from_two_founders_that_the_others_can_reach() {
    async fn restart_founders<const IS_EMPTY: bool, const RESTARTS_ALL: bool>(
        world: Arc<World>,
        _: usize,
    ) {
        replace_the_disks_of_two_founders(&world, IS_EMPTY).await;
        if RESTARTS_ALL {
            // The others have no leader, and cannot form a group before the last one runs.
            (2..5).for_each(|node| world.crash_node(node));
            (0..4).for_each(|node| world.start_node(node));
            expect_no_writes(&world, OBSERVATION_PERIOD).await;
        }
    }
    let settings = create_settings(2, 3);
    run_scenario(settings, restart_founders::<true, false>);
    run_scenario(settings, restart_founders::<false, false>);
    run_scenario(settings, restart_founders::<true, true>);
    run_scenario(settings, restart_founders::<false, true>);
}

#[test]
fn restart_with_the_latest_log_on_an_added_voter_without_its_state() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        add_voter(&world, 1).await;
        add_voter(&world, 2).await;
        for damage_state in [DiskImage::damage_state_file, DiskImage::remove_state_file] {
            if world.check_recovery(0).await != 1 {
                let (leader, target) = (world.list_leaders()[0].node, Some("node1".to_owned()));
                let result = world.call_node(leader, |c| c.transfer_leadership(target).boxed());
                result.await.unwrap().unwrap();
            }
            world.wait_for_writes(3).await;
            world.isolate_node(1);
            sleep(Duration::from_millis(200)).await;
            world.list_nodes().for_each(|node| world.crash_node(node));
            damage_state(&mut world.disks[1].image.lock());
            world.end_faults();
        }
    });
}

#[test]
fn start_no_empty_cluster_on_a_lone_primary_without_its_log() {
    run_scenario(create_settings(1, 0), |world, _| async move {
        world.crash_node(0);
        let image = world.copy_disk(0);
        world.disks[0].image.lock().remove_log();
        world.start_node(0);
        expect_no_writes(&world, OBSERVATION_PERIOD).await;
        assert_eq!(world.disks[0].get_bounds().last_index, 0);
        world.replace_disk(0, image);
    });
}

/// One voter crashes during the first formation, and then any one loses its disk.
#[test]
fn start_a_new_cluster_after_an_interrupted_first_formation() {
    for seed in 0..200 {
        let scenario = async move {
            let world = World::start(create_settings(2 + seed % 2, 0));
            sleep(draw_duration(0..150)).await;
            world.crash_node(1);
            sleep(draw_duration(0..100)).await;
            world.list_nodes().for_each(|node| world.crash_node(node));
            world.replace_disk(seed / 2 % 2, DiskImage::default());
            world.end_faults();
            world.check_recovery(0).await;
        };
        run_simulation(seed as u64, scenario).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn refuse_to_force_a_replica_whose_log_ends_before_the_first_record() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        world.replace_disk(1, DiskImage::default());
        world.isolate_node(1);
        let (source, disk) = (world.copy_disk(0), &world.disks[1]);
        let entries = (1..).map_while(|index| source.get_entry(index).cloned());
        let first_entries = entries.take_while(|entry| entry.record.is_empty());
        disk.append_now(first_entries.collect()).unwrap();
        disk.set_commit_index(disk.get_bounds().last_index);
        world.start_node(1);
        sleep(Duration::from_secs(2)).await;
        let result = world.call_node(1, |consensus| {
            consensus
                .force_new_history(crate::ForceMode::KeepWrites)
                .boxed()
        });
        assert!(matches!(result.await, Some(Err(OperatorError::Refused(_)))));
    });
}

#[test]
fn add_no_voter_while_most_voters_are_learners() {
    run_scenario(create_settings(2, 1), |world, leader| async move {
        world.replace_disk(1 - leader, DiskImage::default());
        world.start_node(1 - leader);
        let emptied = world.get_process(1 - leader).unwrap();
        emptied.memory.lock().is_follower_stopped = true;
        sleep(OBSERVATION_PERIOD).await;
        let result = world.call_node(leader, |c| c.add_voter("node2".to_owned()).boxed());
        assert!(matches!(result.await, Some(Err(OperatorError::Refused(_)))));
        emptied.memory.lock().is_follower_stopped = false;
    });
}

#[test]
fn force_the_only_voter_with_a_log() {
    run_scenario(Settings::default(), |world, leader| async move {
        restart_first_voters(&world, &[(leader + 1) % 3, (leader + 2) % 3]).await;
        let result = world.call_node(leader, |consensus| {
            consensus
                .force_new_history(crate::ForceMode::KeepWrites)
                .boxed()
        });
        result.await.unwrap().unwrap();
    });
}

#[test]
fn restart_with_one_empty_disk_while_another_voter_has_emptied_its_log_for_a_snapshot() {
    let settings = Settings {
        retained_entry_count: 0,
        ..Settings::default()
    };
    run_scenario(settings, |world, leader| async move {
        let (lagging, emptied) = ((leader + 1) % 3, (leader + 2) % 3);
        world.crash_node(lagging);
        sleep(OBSERVATION_PERIOD).await;
        world.start_node(lagging);
        let has_empty_log = || {
            let bounds = world.disks[lagging].get_bounds();
            bounds.last_index < bounds.first_index
        };
        world.wait_until("the log is reset", has_empty_log).await;
        world.list_nodes().for_each(|node| world.crash_node(node));
        world.replace_disk(emptied, DiskImage::default());
    });
}

#[test]
fn demote_the_first_primary_after_a_second_forced_failover() {
    async fn force_twice<const JOINS_LATER: bool>(world: Arc<World>, _: usize) {
        world.faults.lock().is_writing = false;
        sleep(Duration::from_secs(1)).await;
        if JOINS_LATER {
            world.replace_disk(2, DiskImage::default());
        }
        for node in [1, 2] {
            world.crash_node(node - 1);
            let result = world.call_node(node, |consensus| {
                consensus
                    .force_new_history(crate::ForceMode::KeepWrites)
                    .boxed()
            });
            result.await.unwrap().unwrap();
            world.start_node(2);
            let has_followed = || {
                world.checker.lock().get_latest_history() > 0
                    && world.has_recovered(2, world.get_commit_index())
                    && world.get_process(2).unwrap().is_serving()
            };
            world.wait_until("node2 is current", has_followed).await;
            sleep(Duration::from_secs(1)).await;
        }
        // Until it is reached, each would acknowledge writes in its abandoned history.
        for node in [0, 1] {
            world.start_node(node);
            let is_demoted = || world.get_role(node) == Some(crate::Role::ReadReplica);
            world
                .wait_until("the old primary follows", is_demoted)
                .await;
        }
        world.faults.lock().is_writing = true;
    }
    run_scenario(create_settings(1, 2), force_twice::<false>);
    run_scenario(create_settings(1, 2), force_twice::<true>);
}

#[test]
fn commit_no_entry_of_a_removed_leader_when_it_restarts_as_a_read_replica() {
    run_scenario(create_settings(3, 0), |world, removed| async move {
        world.isolate_node(removed);
        sleep(OBSERVATION_PERIOD).await;
        remove_voter(&world, removed).await;
        world.heal_network();
        let context = world
            .get_process(removed)
            .unwrap()
            .get_consensus()
            .context
            .clone();
        while context.is_voter() {
            sleep(Duration::from_millis(1)).await;
        }
        world.isolate_node(removed);
        for _ in 0..2 {
            sleep(OBSERVATION_PERIOD).await;
            world.crash_node(removed);
            world.start_node(removed);
        }
    });
}

#[test]
fn ignore_a_claim_on_an_earlier_leadership_or_on_one_of_several_voters() {
    for voter_count in [1, 3] {
        run_scenario(
            create_settings(voter_count, 0),
            |world, leader| async move {
                let process = world.get_process(leader).unwrap();
                let role = world.get_role(leader);
                let Some(Role::Leader { leadership_id, .. }) = role else {
                    panic!("expected a leader, found {role:?}");
                };
                let claimed_id = leadership_id - u64::from(world.settings.voter_count == 1);
                let claimant = create_claimant(&world.addresses[leader]);
                (process.get_consensus()).report_lost_writes(claimed_id, claimant, None);
                sleep(OBSERVATION_PERIOD).await;
                assert_eq!(world.get_role(leader), role);
            },
        );
    }
}
