//! Scripted cases of a leader whose disk is slow, frozen or full.

use super::disk::DiskCondition;
use super::scenarios::{create_settings, run_scenario};
use super::world::{Settings, World};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const SLOW: DiskCondition = DiskCondition::Slow { duration_ms: 400 };
const FAULTS: [DiskCondition; 3] = [SLOW, DiskCondition::Frozen, DiskCondition::Full];

fn find_leader(world: &World) -> Option<usize> {
    world.list_leaders().first().map(|leader| leader.node)
}

/// Returns the number of leader changes during `duration`, and calls `on_change` for each.
async fn count_handovers(world: &World, duration: Duration, on_change: impl Fn(usize)) -> usize {
    let (interval, mut leader, mut count) = (Duration::from_millis(50), find_leader(world), 0);
    for _ in 0..duration.div_duration_f64(interval) as usize {
        sleep(interval).await;
        if let Some(next) = find_leader(world).filter(|next| Some(*next) != leader) {
            (leader, count) = (Some(next), count + 1);
            on_change(next);
        }
    }
    count
}

async fn fail_each_leaders_disk(world: Arc<World>, _: usize) {
    for condition in FAULTS {
        let leader = find_leader(&world).unwrap();
        world.disks[leader].set_condition(condition);
        sleep(Duration::from_millis(2500)).await;
        let acknowledged_count = world.count_acknowledged();
        sleep(Duration::from_millis(500)).await;
        assert!(
            world.count_acknowledged() >= acknowledged_count + 10,
            "{condition:?}"
        );
        assert_ne!(find_leader(&world), Some(leader));
        assert_eq!(
            count_handovers(&world, Duration::from_secs(5), drop).await,
            0
        );
        world.end_faults();
        world.check_recovery(0).await;
    }
}

#[test]
fn write_normally_within_three_seconds_of_a_disk_fault_of_the_leader() {
    for voter_count in [3, 5] {
        run_scenario(create_settings(voter_count, 0), fail_each_leaders_disk);
    }
}

#[test]
fn keep_the_leader_unless_the_others_make_a_faster_quorum() {
    run_scenario(Settings::default(), |world, leader| async move {
        for (condition, node_count) in [(SLOW, 2), (SLOW, 3), (DiskCondition::Full, 2)] {
            (0..node_count).for_each(|i| world.disks[(leader + i) % 3].set_condition(condition));
            assert_eq!(
                count_handovers(&world, Duration::from_secs(20), drop).await,
                0
            );
            world.end_faults();
            world.wait_for_writes(50).await;
        }
    });
}

#[test]
fn keep_the_leader_through_single_slow_fsyncs() {
    run_scenario(Settings::default(), |world, leader| async move {
        for _ in 0..10 {
            world.disks[leader].set_condition(DiskCondition::Frozen);
            sleep(Duration::from_secs(1)).await;
            world.disks[leader].set_condition(DiskCondition::Healthy);
            assert_eq!(
                count_handovers(&world, Duration::from_secs(2), drop).await,
                0
            );
            assert_eq!(find_leader(&world), Some(leader));
        }
    });
}

#[test]
fn hand_over_ever_more_seldom_if_leading_makes_a_disk_slow() {
    run_scenario(Settings::default(), |world, leader| async move {
        let slow_down = |leader: usize| {
            (world.disks.iter()).for_each(|disk| disk.set_condition(DiskCondition::Healthy));
            world.disks[leader].set_condition(SLOW);
        };
        slow_down(leader);
        let first_count = count_handovers(&world, Duration::from_secs(25), slow_down).await;
        assert_eq!(first_count, 2);
        let later_count = count_handovers(&world, Duration::from_secs(150), slow_down).await;
        assert!(later_count <= 6, "{later_count} handovers");
    });
}

#[test]
fn restart_all_voters_when_one_takes_seconds_for_each_fsync() {
    run_scenario(Settings::default(), |world, leader| async move {
        world.isolate_node(leader);
        sleep(Duration::from_millis(200)).await;
        world.list_nodes().for_each(|node| world.crash_node(node));
        world.end_faults();
        world.disks[(leader + 1) % 3].set_condition(DiskCondition::Slow { duration_ms: 3000 });
        world.wait_for_writes(3).await;
    });
}
