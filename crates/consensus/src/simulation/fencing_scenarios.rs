//! Two primaries at once, and the claims that stop one of them.

use super::formation_scenarios::{OBSERVATION_PERIOD, add_voter, remove_voter};
use super::identity_scenarios::{
    change_config, crash_nodes, force_node, resume_writes, stop_writes,
};
use super::scenarios::{create_settings, expect_no_writes, run_scenario};
use super::world::World;
use crate::handler::handle_request;
use crate::message::Request;
use crate::{ForceMode, PeerState, Role};
use futures_util::FutureExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

fn list_leading_nodes(world: &World) -> Vec<usize> {
    (world.list_leaders().iter().map(|leader| leader.node)).collect()
}

/// Returns a read replica as the claim of release 0.4.0 describes it.
pub fn create_claimant(voter: &str) -> PeerState {
    PeerState {
        address: "replica".into(),
        voters: [voter.into()].into(),
        ..PeerState::default()
    }
}

pub fn is_fenced(world: &World, node: usize) -> bool {
    let process = world.get_process(node).unwrap();
    process
        .get_consensus()
        .context
        .get_durable_state()
        .is_fenced
}

/// Forces node 1 and then node 2, each while all other nodes are down.
async fn force_two_replicas(world: &Arc<World>) {
    stop_writes(world).await;
    crash_nodes(world);
    for node in [1, 2] {
        force_node(world, node).await;
        world.crash_node(node);
    }
}

/// Checks that nodes 1 and 2 both refuse writes, and keeps the history of node 1, the earlier one.
async fn resolve_fork(world: &Arc<World>) {
    assert_eq!(list_leading_nodes(world), [1, 2]);
    world.faults.lock().is_writing = true;
    expect_no_writes(world, OBSERVATION_PERIOD).await;
    world.faults.lock().is_writing = false;
    for (mode, is_accepted) in [
        (ForceMode::KeepWrites, false),
        (ForceMode::DiscardWrites, true),
    ] {
        let result = super::history_faults::send_force(world, 1, mode);
        assert_eq!(result.await.unwrap().is_ok(), is_accepted, "{mode:?}");
    }
    sleep(OBSERVATION_PERIOD).await;
    assert_eq!(list_leading_nodes(world), [1]);
}

#[test]
fn stop_both_of_two_forced_histories_that_know_nothing_of_each_other() {
    async fn start_primaries<const HAS_SEED: bool>(world: Arc<World>, _: usize) {
        if HAS_SEED {
            change_config(&world, 1, |config| {
                config.seed_addresses.push("node2".into())
            });
        }
        force_two_replicas(&world).await;
        for node in if HAS_SEED { &[1, 2][..] } else { &[1, 0, 2] } {
            world.start_node(*node);
            sleep(OBSERVATION_PERIOD).await;
        }
        resolve_fork(&world).await;
        resume_writes(&world).await;
    }
    run_scenario(create_settings(1, 2), start_primaries::<true>);
    run_scenario(create_settings(1, 2), start_primaries::<false>);
}

#[test]
fn find_a_sibling_history_at_a_new_seed() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        force_two_replicas(&world).await;
        change_config(&world, 1, |config| {
            config.seed_addresses.push("node2".into())
        });
        world.start_node(1);
        world.start_node(2);
        sleep(OBSERVATION_PERIOD).await;
        resolve_fork(&world).await;
        resume_writes(&world).await;
    });
}

#[test]
fn number_a_forced_history_by_the_time_of_the_last_primary() {
    const PRIMARY_UNIX_MS: u64 = 1_800_000_000_000;
    run_scenario(create_settings(1, 1), |world, _| async move {
        // A later `send_time` makes the round trip 0 however slowly the test runs.
        let send_time = Instant::now() + Duration::from_secs(3600);
        let recording = world.call_node(1, move |consensus| {
            async move { consensus.record_primary_time(PRIMARY_UNIX_MS, send_time) }.boxed()
        });
        recording.await.unwrap();
        stop_writes(&world).await;
        crash_nodes(&world);
        force_node(&world, 1).await;
        let unix_ms = world
            .get_process(1)
            .unwrap()
            .get_consensus()
            .get_cluster_unix_ms();
        assert!(unix_ms > PRIMARY_UNIX_MS);
        resume_writes(&world).await;
    });
}

#[test]
fn fence_a_lone_primary_only_for_writes_that_its_address_has_committed() {
    run_scenario(create_settings(1, 0), |world, _| async move {
        let Some(Role::Leader { leadership_id, .. }) = world.get_role(0) else {
            panic!("expected a leader");
        };
        let send_claim = |voter: &str| {
            let process = world.get_process(0).unwrap();
            let consensus = process.get_consensus();
            consensus.report_lost_writes(leadership_id, create_claimant(voter), None);
        };
        send_claim("copy");
        world.wait_for_writes(100).await;
        send_claim("node0");
        expect_no_writes(&world, OBSERVATION_PERIOD).await;
        force_node(&world, 0).await;
    });
}

/// Claims `node` for another cluster, whose voters are the claimant, node 2, and `voters`.
async fn send_foreign_claim(world: &World, node: usize, voters: &[usize]) {
    let addresses = voters.iter().map(|voter| world.addresses[*voter].clone());
    let voters = addresses.chain(["node2".to_owned()]).collect();
    let claim = world.call_node(node, |consensus| {
        Box::pin(async move {
            let mut claimant = consensus.context.read_peer_state().await.unwrap();
            (claimant.address, claimant.voters) = ("node2".to_owned(), voters);
            let commit = claimant.known_commit.as_mut().unwrap();
            commit.history.cluster_id ^= 1;
            commit.voters.clone_from(&claimant.voters);
            claimant.history = Some(commit.history);
            handle_request(&consensus.context, Request::Claim(claimant.into(), None)).await;
        })
    });
    claim.await.unwrap();
    sleep(OBSERVATION_PERIOD).await;
}

#[test]
fn follow_a_forced_seed_that_has_never_heard_of_this_voter() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        change_config(&world, 2, |config| {
            config.seed_addresses.push("node1".into())
        });
        world.crash_node(2);
        world.start_node(2);
        stop_writes(&world).await;
        world.crash_node(1);
        let result = world.call_node(0, |consensus| consensus.add_voter("node2".into()).boxed());
        result.await.unwrap().unwrap();
        remove_voter(&world, 0).await;
        crash_nodes(&world);
        force_node(&world, 1).await;
        world.start_node(2);
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(list_leading_nodes(&world), [1]);
        resume_writes(&world).await;
    });
}

#[test]
fn yield_to_another_cluster_only_as_a_lone_primary_that_has_initialized_itself() {
    async fn claim_founder<const GROWS: bool>(world: Arc<World>, _: usize) {
        if GROWS {
            add_voter(&world, 1).await;
            send_foreign_claim(&world, 1, &[0, 1]).await;
            assert!(!is_fenced(&world, 1), "an added voter is fenced");
        }
        send_foreign_claim(&world, 0, &[0, 1]).await;
        let is_fence_expected = !GROWS && world.settings.cluster_name.is_none();
        assert_eq!(is_fenced(&world, 0), is_fence_expected);
        if is_fence_expected {
            force_node(&world, 0).await;
        }
    }
    let mut settings = create_settings(1, 2);
    run_scenario(settings, claim_founder::<false>);
    settings.cluster_name = None;
    run_scenario(settings, claim_founder::<false>);
    run_scenario(settings, claim_founder::<true>);
}

#[test]
fn fence_no_voter_that_has_only_missed_the_addition_of_the_claimant() {
    run_scenario(create_settings(3, 1), |world, leader| async move {
        let lagging = (leader + 1) % 3;
        world.isolate_node(lagging);
        world.wait_for_writes(5).await;
        add_voter(&world, 3).await;
        let claimant = world.call_node(3, |consensus| Box::pin(consensus.read_peer_state()));
        let claim = Request::Claim(claimant.await.flatten().unwrap().into(), None);
        let delivery = world.call_node(lagging, |consensus| {
            Box::pin(handle_request(&consensus.context, claim))
        });
        delivery.await.unwrap();
        sleep(OBSERVATION_PERIOD).await;
        assert!(!is_fenced(&world, lagging));
    });
}
