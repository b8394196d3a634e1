//! Voters with a long round trip between them.

use super::formation_scenarios::add_voter;
use super::scenarios::{create_settings, run_scenario};
use super::world::World;
use crate::session::get_contact_timeout;
use futures_util::FutureExt;
use futures_util::future::join;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SETTLING_PERIOD: Duration = Duration::from_secs(15);

async fn check_failovers(world: &World, round_trip_ms: u64) {
    world.faults.lock().round_trip = Duration::from_millis(round_trip_ms);
    sleep(SETTLING_PERIOD).await;
    world.wait_for_writes(5).await;
    let leader = world.list_leaders()[0].node;
    let role = world.get_role(leader);
    world.wait_for_writes(10).await;
    assert_eq!(world.get_role(leader), role, "the leadership has ended");
    world.crash_node(leader);
    world.wait_for_writes(5).await;
    world.list_nodes().for_each(|node| world.crash_node(node));
}

#[test]
fn elect_and_restart_with_a_round_trip_of_600_ms() {
    run_scenario(create_settings(3, 0), |world, _| async move {
        check_failovers(&world, 600).await
    });
}

#[test]
fn elect_and_restart_with_a_round_trip_of_1200_ms() {
    run_scenario(create_settings(3, 0), |world, _| async move {
        check_failovers(&world, 1200).await
    });
}

#[test]
fn fail_over_as_fast_with_one_distant_voter_of_five() {
    run_scenario(create_settings(5, 0), |world, leader| async move {
        world.faults.lock().distant_node = Some((leader + 1) % 5);
        world.faults.lock().round_trip = Duration::from_millis(1000);
        sleep(SETTLING_PERIOD).await;
        let crash_time = Instant::now();
        world.crash_node(world.list_leaders()[0].node);
        world.wait_for_writes(5).await;
        assert!(crash_time.elapsed() < Duration::from_secs(3));
    });
}

#[test]
fn add_distant_voters_to_a_lone_primary() {
    run_scenario(create_settings(1, 2), |world, _| async move {
        world.faults.lock().round_trip = Duration::from_millis(600);
        let role = world.get_role(0);
        add_voter(&world, 1).await;
        assert_eq!(world.get_role(0), role, "the leadership has ended");
        add_voter(&world, 2).await;
    });
}

#[test]
fn fail_over_as_fast_just_after_a_pause_of_a_follower() {
    run_scenario(create_settings(3, 0), |world, leader| async move {
        world.set_paused((leader + 1) % 3, true);
        sleep(Duration::from_millis(2500)).await;
        world.end_faults();
        sleep(Duration::from_millis(200)).await;
        let isolation_time = Instant::now();
        world.isolate_node(leader);
        world.wait_for_writes(5).await;
        assert!(isolation_time.elapsed() < Duration::from_secs(2));
    });
}

#[test]
fn keep_writing_when_two_of_five_voters_are_cut_off_after_a_long_round_trip() {
    run_scenario(create_settings(5, 0), |world, _| async move {
        world.faults.lock().round_trip = Duration::from_millis(1000);
        sleep(SETTLING_PERIOD).await;
        world.wait_for_writes(5).await;
        world.faults.lock().round_trip = Duration::ZERO;
        world.wait_for_writes(5).await;
        let leader = world.list_leaders()[0].node;
        world.isolate_node((leader + 1) % 5);
        world.isolate_node((leader + 2) % 5);
        let end_time = Instant::now() + SETTLING_PERIOD;
        while Instant::now() < end_time {
            let start_time = Instant::now();
            world.wait_for_writes(1).await;
            assert!(start_time.elapsed() < Duration::from_secs(1));
        }
    });
}

#[test]
fn scale_the_timeouts_as_soon_as_a_distant_voter_is_invited() {
    run_scenario(create_settings(1, 1), |world, _| async move {
        world.faults.lock().round_trip = Duration::from_millis(600);
        let get_timeout = || world.call_node(0, |_| async { get_contact_timeout() }.boxed());
        let session = (world.get_process(0).unwrap().get_consensus().context).get_session();
        let session = session.unwrap();
        let check_timeout = async {
            let unscaled_timeout = get_timeout().await;
            let is_invited = || !session.invited_addresses.lock().is_empty();
            world.wait_until("node 1 is invited", is_invited).await;
            assert!(get_timeout().await > unscaled_timeout);
        };
        join(check_timeout, add_voter(&world, 1)).await;
    });
}
