//! Changes of the leader, and lapses of its lease, with several records in flight.

use super::formation_scenarios::expect_safety_failure;
use super::scenarios::run_scenario;
use super::scheduler::{draw_duration, run_in};
use super::world::{Defect, Settings, World};
use crate::storage::EntryLog;
use crate::{ProposeError, Role};
use futures_util::{FutureExt, StreamExt, stream};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

fn create_pipelined_settings() -> Settings {
    Settings {
        max_in_flight_count: 8,
        max_write_interval_ms: 100,
        ..Settings::default()
    }
}

async fn wait_for_records_in_flight(world: &World, leader: usize) {
    let has_records = || {
        let bounds = world.disks[leader].get_bounds();
        bounds.last_index >= bounds.commit_index + 3
    };
    world.wait_until("records are in flight", has_records).await;
}

/// The followers receive the records, and the leader none of their responses.
async fn depose_leader_with_records_in_flight(world: Arc<World>, leader: usize) {
    wait_for_records_in_flight(&world, leader).await;
    let followers = world.list_nodes().filter(|node| *node != leader);
    (world.faults.lock().cut_links).extend(followers.map(|node| (node, leader)));
    sleep(draw_duration(0..5)).await;
    world.isolate_node(leader);
    sleep(Duration::from_secs(2)).await;
    world.wait_for_writes(10).await;
}

#[test]
fn report_true_outcomes_of_records_in_flight_at_a_change_of_leader() {
    let (settings, scenario) = (
        create_pipelined_settings(),
        depose_leader_with_records_in_flight,
    );
    run_scenario(settings, scenario);
    expect_safety_failure(settings, Defect::RefuseRecordsInFlight, scenario);
}

#[test]
fn finish_all_records_in_flight_before_a_handover() {
    run_scenario(create_pipelined_settings(), |world, leader| async move {
        wait_for_records_in_flight(&world, leader).await;
        let handover = world.call_node(leader, |consensus| {
            consensus.transfer_leadership(None).boxed()
        });
        handover.await.unwrap().unwrap();
        world.wait_for_writes(10).await;
        let outcomes = world.outcomes.lock();
        assert!(
            outcomes
                .iter()
                .all(|(_, result)| *result != Err(ProposeError::Unknown))
        );
    });
}

/// Raft refuses records once its lease has lapsed, and they are proposed again.
#[test]
fn keep_the_order_of_records_across_a_lapse_of_the_lease() {
    run_scenario(Settings::default(), |world, leader| async move {
        world.faults.lock().is_writing = false;
        let Some(Role::Leader { leadership_id, .. }) = world.get_role(leader) else {
            panic!("node {leader} does not lead");
        };
        let followers = || world.list_nodes().filter(|node| *node != leader);
        followers().for_each(|node| world.set_paused(node, true));
        sleep(Duration::from_millis(700)).await;
        let process = world.get_process(leader).unwrap();
        let writes = run_in(process.id, async move {
            let ticks = stream::iter(0..40).then(|_| sleep(Duration::from_millis(2)));
            let proposals = ticks.map(|()| process.write_record(leadership_id));
            proposals
                .buffered(40)
                .map(Result::unwrap)
                .collect::<Vec<_>>()
                .await
        });
        let resume_followers = async {
            sleep(Duration::from_millis(30)).await;
            followers().for_each(|node| world.set_paused(node, false));
        };
        let (indexes, ()) = tokio::join!(biased; writes, resume_followers);
        assert!(indexes.unwrap().is_sorted());
        // Its model of the pipeline has not planned these records, so a successor continues.
        world.crash_node(leader);
        world.faults.lock().is_writing = true;
    });
}
