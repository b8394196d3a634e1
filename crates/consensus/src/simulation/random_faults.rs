//! Random faults under a write load, followed by a check that the cluster recovers.
//!
//! The faults stay within the fault model: a disk loses data only while the disks that lost data
//! before, and have not recovered, leave a holder of every committed entry.

use super::disk::{DiskCondition, DiskImage};
use super::history_faults::{force_at_random, remove_voters, resolve_forks, send_force};
use super::majority::check_intact_majority;
use super::name_scenarios::{Neighbor, run_neighbor};
use super::rollback_faults::roll_back_voters;
use super::scheduler::{
    ROOT_PROCESS, draw_bool, draw_duration, draw_number, get_elapsed, run_simulation, spawn_in,
};
use super::store::Damage;
use super::world::{Defect, Settings, World};
use crate::{ForceMode, OperatorError, Role};
use futures_util::FutureExt;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use vecgraft_model::LogIndex;

const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const FAULT_COUNT: usize = 40;
const DEFAULT_SEEDS: Range<u64> = 0..128;

/// Which faults a run may use beside crashes, pauses and network faults.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Profile {
    DiskLoss,
    /// Never down to one voter, whose old disk nothing could detect.
    DiskLossAndMembership,
    /// All voters also return with old disks for a while, beside a read replica with later writes.
    Membership,
    /// Voters are replaced while another is down for long. A voter loses its disk only to an empty
    /// one, and any number of other nodes do.
    Replacement,
    /// One successful `FAILOVER FORCE`, and membership changes in the new history.
    Force,
    /// Any number of forces, of which some are interrupted and some begin siblings.
    Forks,
}

struct FaultInjector {
    world: Arc<World>,
    profile: Profile,
    old_images: Vec<Vec<DiskImage>>,
    simultaneous_images: Vec<DiskImage>,
    /// Nodes that lost data, and the commit index at that time.
    unrecovered_nodes: BTreeMap<usize, LogIndex>,
    /// Held during an operator command. It holds the oldest history whose writes must survive.
    min_history: Arc<tokio::sync::Mutex<u64>>,
}

impl FaultInjector {
    async fn inject_fault(&mut self) {
        let world = self.world.clone();
        let leader = world.list_leaders().last().map(|leader| leader.node);
        let other = draw_number(world.list_nodes());
        let node = leader
            .filter(|_| draw_bool(0.4))
            .unwrap_or_else(|| draw_number(world.list_nodes()));
        self.old_images[other].push(world.copy_disk(other));
        if draw_bool(0.1) {
            world.faults.lock().stopped_nodes.clear();
        }
        self.inject_identity_fault(node, other);
        let action_count = match self.profile {
            Profile::Replacement | Profile::Forks => 36,
            Profile::Membership => 30,
            _ => 28,
        };
        match draw_number(0..action_count) {
            0 | 1 => world.crash_node(node),
            2 => self.restart_node(node),
            3 if draw_bool(0.5) => self.restart_node(node),
            4 => world.list_nodes().for_each(|node| self.restart_node(node)),
            5 => world.set_paused(node, true),
            6 => world.isolate_node(node),
            7 if node != other => world.faults.lock().cut_links.extend([(node, other)]),
            8 => {
                let is_outbound = draw_bool(0.5);
                let others = world.list_nodes().filter(|other| *other != node);
                world.faults.lock().cut_links.extend(others.map(|other| {
                    if is_outbound {
                        (node, other)
                    } else {
                        (other, node)
                    }
                }));
            }
            9 => world.faults.lock().has_unreliable_network = true,
            10 if draw_bool(0.5) => world.disks[node].set_log_failed(true),
            10 => {
                let slow = DiskCondition::Slow {
                    duration_ms: draw_number(20..500),
                };
                let conditions = [slow, DiskCondition::Frozen, DiskCondition::Full];
                world.disks[node].set_condition(conditions[draw_number(0..conditions.len())]);
            }
            11 if draw_bool(0.5) => self.damage_store(node, Damage::Graph),
            11 => world
                .get_process(node)
                .into_iter()
                .for_each(|process| process.memory.lock().has_rebuilt_graph = true),
            12..=14 => self.lose_data(node),
            3 | 15 => self.stop_gracefully(node).await,
            16..=18 => self.run_operator_command(leader, other),
            19 => world.heal_network(),
            20 => {
                world.set_paused(other, false);
                world.start_node(other);
            }
            21..=25 => world.end_faults(),
            26 if world.faults.lock().stopped_nodes.is_empty() => world.stop_node(other),
            26 | 27 => self.check_majority().await,
            _ if self.profile == Profile::Forks => self.run_operator_command(leader, other),
            _ if self.profile == Profile::Membership => self.roll_back_voters().await,
            // The leader may be paused.
            28..=31 => timeout(REPLACEMENT_TIMEOUT, self.replace_voter())
                .await
                .ok()
                .flatten()
                .unwrap_or_default(),
            32 | 33 => {
                self.lose_data(node);
                world.list_nodes().for_each(|node| self.restart_node(node));
            }
            _ if is_read_replica(&world, other) => world.replace_with_replica(other),
            _ => {}
        }
        sleep(draw_duration(
            [0..20, 0..300, 0..1500, 0..3000][draw_number(0..4)].clone(),
        ))
        .await;
    }

    /// These must have no effect on the cluster, so they accompany the other faults.
    fn inject_identity_fault(&self, node: usize, other: usize) {
        let world = self.world.clone();
        match draw_number(0..20) {
            0 => world.spawn_init(other),
            1 if is_read_replica(&world, other) => self.clone_disk(node, other),
            2 if world.faults.lock().neighbor.strong_count() == 0 => {
                let kind = [Neighbor::Empty, Neighbor::New, Neighbor::SameName][draw_number(0..3)];
                world.crash_node(other);
                spawn_in(ROOT_PROCESS, async move {
                    run_neighbor(&world, &[other], kind, draw_duration(500..4000)).await;
                });
            }
            _ => {}
        }
    }

    /// A directory that returns to its former address would be an old disk, so it is not cloned.
    fn clone_disk(&self, source: usize, target: usize) {
        let process = self.world.get_process(source).filter(|_| source != target);
        let state = process.and_then(|p| Some(p.consensus.get()?.context.get_durable_state()));
        if state.is_some_and(|state| state.moved_from.is_none()) {
            // The flags of a lone primary rightly refuse a read replica's directory.
            if self.world.settings.voter_count == 1 {
                (self.world.faults.lock().changed_flags).insert(target, Vec::new());
            }
            self.world.clone_disk(source, target);
        }
    }

    /// An operator command could remove a member of the majority.
    async fn check_majority(&self) {
        if let Ok(_guard) = self.min_history.try_lock()
            && !matches!(self.profile, Profile::Force | Profile::Forks)
        {
            check_intact_majority(&self.world).await;
        }
    }

    async fn roll_back_voters(&mut self) {
        let world = &self.world;
        if let Ok(_guard) = self.min_history.try_lock()
            && world.faults.lock().neighbor.strong_count() == 0
        {
            roll_back_voters(world, &self.simultaneous_images).await;
        }
        self.simultaneous_images = (world.list_nodes().map(|node| world.copy_disk(node))).collect();
    }

    /// Adds a read replica as a voter and removes a voter, while one voter may miss the addition.
    async fn replace_voter(&self) -> Option<()> {
        let world = &self.world;
        let _guard = self.min_history.try_lock().ok()?;
        let leader = world.list_leaders().last()?.node;
        let voters = world.checker.lock().list_voters();
        let (mut voters, others): (Vec<_>, Vec<_>) =
            (world.list_nodes()).partition(|node| voters.contains(&world.addresses[*node]));
        voters.retain(|voter| *voter != leader);
        if voters.len() > 1 && world.faults.lock().stopped_nodes.is_empty() {
            world.stop_node(voters.swap_remove(draw_number(0..voters.len())));
        }
        let draw_node = |nodes: &[usize]| nodes.get(draw_number(0..nodes.len().max(1))).copied();
        let (added, removed) = (draw_node(&others)?, draw_node(&voters)?);
        let [added_address, removed_address] =
            [added, removed].map(|node| world.addresses[node].clone());
        tracing::info!(leader, added, removed, "FAULT: replace a voter");
        let addition = world.call_node(leader, |c| c.add_voter(added_address).boxed());
        addition.await?.ok()?;
        if draw_bool(0.7) {
            world.faults.lock().stopped_nodes.clear();
            world.end_faults();
        }
        remove_voters(world, leader, [removed_address].into())
            .await?
            .ok()?;
        world.replace_with_replica(removed);
        Some(())
    }

    fn damage_store(&self, node: usize, damage: Damage) {
        if let Some(process) = self.world.get_process(node) {
            process.damage_store(damage);
        }
    }

    fn restart_node(&self, node: usize) {
        self.world.crash_node(node);
        self.world.start_node(node);
    }

    /// Either other faults overlap the stop, or the node may return with the disk of an earlier one.
    async fn stop_gracefully(&mut self, node: usize) {
        let world = self.world.clone();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        spawn_in(ROOT_PROCESS, async move {
            world.shut_down_node(node).await;
            if sender.send(()).is_err() {
                world.start_node(node);
            }
        });
        if draw_bool(0.5) && timeout(Duration::from_secs(1), receiver).await.is_ok() {
            let image = self.world.copy_disk(node);
            if draw_bool(0.5) {
                self.lose_data(node);
            }
            self.old_images[node].push(image);
            self.world.start_node(node);
        }
    }

    fn lose_data(&mut self, node: usize) {
        let world = &self.world;
        self.unrecovered_nodes.retain(|node, index| {
            let is_damaged = world.disks[*node]
                .image
                .lock()
                .get_damaged_index()
                .is_some();
            is_damaged || !world.has_recovered(*node, *index + 1)
        });
        let max_count = match self.profile {
            Profile::DiskLoss => world.settings.voter_count / 2,
            Profile::DiskLossAndMembership | Profile::Replacement => 1,
            Profile::Membership | Profile::Force | Profile::Forks => 0,
        };
        if self.unrecovered_nodes.len() >= max_count && !self.unrecovered_nodes.contains_key(&node)
        {
            return;
        }
        self.unrecovered_nodes
            .insert(node, world.get_commit_index());
        let images = &self.old_images[node];
        match draw_number(0..9) {
            0 => return self.damage_store(node, Damage::Data),
            1 | 2 if !images.is_empty() && self.profile != Profile::Replacement => {
                world.replace_disk(node, images[draw_number(0..images.len())].clone())
            }
            3 => self.clone_disk(draw_number(world.list_nodes()), node),
            5..=7 => {
                let mut image = world.copy_disk(node);
                match draw_number(0..5) {
                    3 => image.damage_entry(draw_number(0..3) as u64),
                    4 => image.damage_entry(draw_number(0..300) as u64),
                    0 => image.damage_state_file(),
                    1 => image.remove_state_file(),
                    _ => image.remove_log(),
                }
                world.replace_disk(node, image);
            }
            _ => world.replace_disk(node, DiskImage::default()),
        }
        if draw_bool(0.7) {
            world.start_node(node);
        }
    }

    fn run_operator_command(&self, leader: Option<usize>, target: usize) {
        let (world, profile) = (self.world.clone(), self.profile);
        let Ok(mut min_history) = self.min_history.clone().try_lock_owned() else {
            return;
        };
        spawn_in(ROOT_PROCESS, async move {
            let address = world.addresses[target].clone();
            let latest_history = world.checker.lock().get_latest_history();
            let is_forced = latest_history > 0 || *min_history > 0;
            if profile == Profile::Forks && draw_bool(0.6) {
                return force_at_random(&world, target).await;
            }
            if profile == Profile::Force && !is_forced {
                let result = send_force(&world, target, ForceMode::KeepWrites).await;
                *min_history = match result {
                    Some(Ok(forced)) if !forced.may_miss_acknowledged_writes => 0,
                    Some(Err(
                        OperatorError::PrimaryIsReachable { .. }
                        | OperatorError::Refused(_)
                        | OperatorError::Unprepared,
                    )) => 0,
                    _ => 1,
                };
                return sleep(Duration::from_secs(2)).await;
            }
            let Some(leader) = leader.filter(|node| {
                world
                    .get_process(*node)
                    .is_some_and(|process| process.get_history() == latest_history)
            }) else {
                return;
            };
            let voters = world.checker.lock().list_voters();
            let result = if profile == Profile::DiskLoss || draw_bool(0.2) {
                world
                    .call_node(leader, |consensus| {
                        consensus
                            .transfer_leadership(Some(address))
                            .map(|result| result.map(drop))
                            .boxed()
                    })
                    .await
            } else if !voters.contains(&address) {
                world
                    .call_node(leader, |consensus| consensus.add_voter(address).boxed())
                    .await
            } else if matches!(
                profile,
                Profile::Membership | Profile::Force | Profile::Forks
            ) || voters.len() > 3
                || is_stable(&world, leader, 3)
            {
                let mut addresses = BTreeSet::from([address]);
                if voters.len() > 4 || (profile == Profile::Membership && draw_bool(0.5)) {
                    addresses.extend(voters.iter().nth(draw_number(0..voters.len())).cloned());
                }
                remove_voters(&world, leader, addresses).await
            } else {
                return;
            };
            tracing::info!(leader, target, ?result, "FAULT: operator command");
        });
    }
}

fn is_read_replica(world: &World, node: usize) -> bool {
    let voters = world.checker.lock().list_voters();
    world.get_role(node) == Some(Role::ReadReplica) && !voters.contains(&world.addresses[node])
}

/// True if the latest membership of `leader` has `voter_count` voters and is not changing.
fn is_stable(world: &World, leader: usize, voter_count: usize) -> bool {
    let session = world
        .get_process(leader)
        .and_then(|process| process.consensus.get()?.context.get_session());
    session.is_some_and(|session| {
        let membership = session.get_membership();
        membership.get_joint_config().len() == 1 && membership.nodes().count() == voter_count
    })
}

/// Returns the time and result of each write, which identify the run.
async fn run_random_faults(defect: Option<Defect>) -> String {
    let profiles = [
        Profile::DiskLoss,
        Profile::DiskLoss,
        Profile::DiskLossAndMembership,
        Profile::Membership,
        Profile::Replacement,
        Profile::Force,
        Profile::Forks,
    ];
    let profile = profiles[draw_number(0..profiles.len())];
    let min_voter_count = if matches!(
        profile,
        Profile::Membership | Profile::Force | Profile::Forks
    ) {
        0
    } else {
        1
    };
    let voter_count = [1, 2, 3, 3, 3, 5][draw_number(min_voter_count..6)];
    let settings = Settings {
        voter_count,
        replica_count: if profile == Profile::DiskLoss {
            0
        } else {
            (5 - voter_count).min(2)
        },
        retained_entry_count: [0, 20, 100_000][draw_number(0..3)],
        max_write_interval_ms: [30, 100, 500][draw_number(0..3)],
        max_in_flight_count: [1, 8][draw_number(0..2)],
        has_slow_io: draw_bool(0.5),
        requires_durable: false,
        // A forced node has no other node to fetch from, so its damaged data would be lost data.
        copy_damages: match profile {
            Profile::Force | Profile::Forks => &[Damage::Graph],
            _ => &[Damage::Graph, Damage::Data],
        },
        defect,
        ..Settings::default()
    };
    tracing::info!(?profile, ?settings);
    let world = World::start(settings);
    let mut injector = FaultInjector {
        old_images: vec![Vec::new(); world.addresses.len()],
        simultaneous_images: Vec::new(),
        world: world.clone(),
        profile,
        unrecovered_nodes: BTreeMap::new(),
        min_history: Arc::default(),
    };
    sleep(draw_duration(0..500)).await;
    for _ in 0..FAULT_COUNT {
        injector.inject_fault().await;
    }
    world.faults.lock().stopped_nodes.clear();
    world.end_faults();
    let mut min_history = *injector.min_history.lock().await;
    world.end_faults();
    if profile == Profile::Forks {
        resolve_forks(&world).await;
        min_history = u64::MAX;
    }
    world.check_recovery(min_history).await;
    format!("{:?}", world.outcomes.lock())
}

pub fn install_logging() {
    struct VirtualTime;
    impl tracing_subscriber::fmt::time::FormatTime for VirtualTime {
        fn format_time(
            &self,
            writer: &mut tracing_subscriber::fmt::format::Writer<'_>,
        ) -> std::fmt::Result {
            write!(
                writer,
                "{:.3} process {}",
                get_elapsed().as_secs_f64(),
                super::scheduler::get_current_process()
            )
        }
    }
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_ansi(false);
        drop(
            builder
                .with_timer(VirtualTime)
                .with_test_writer()
                .try_init(),
        );
    }
}

#[test]
fn keep_safety_and_recover_after_random_faults() {
    install_logging();
    let seeds = std::env::var("SIMULATION_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text
            .split_once("..")
            .expect("SIMULATION_SEEDS must be START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (remaining_seeds, failures) = (Mutex::new(seeds.clone()), Mutex::new(BTreeMap::new()));
    let take_seed = || remaining_seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    if let Err(failure) = run_simulation(seed, run_random_faults(None)) {
                        failures.lock().insert(seed, failure);
                    }
                }
            });
        }
    });
    let failures: Vec<_> = failures.into_inner().into_values().collect();
    assert!(
        failures.is_empty(),
        "{} of the seeds {seeds:?} failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
}

#[test]
fn repeat_a_run_exactly_from_its_seed() {
    let run_seed = |seed| run_simulation(seed, run_random_faults(None)).unwrap();
    let first_runs = [1, 2, 3].map(run_seed);
    assert_eq!(first_runs, [1, 2, 3].map(run_seed));
    assert_ne!(first_runs[0], first_runs[1]);
}

#[test]
fn catch_planted_defects_with_random_faults() {
    use Defect::*;
    for (defect, expected_message) in [
        (SkipSyncWait, "safety: "),
        (CountUnverifiedVoter, "safety: "),
        (ConfirmWithoutQuorum, "safety: "),
        (FormWithoutAllVoters, "safety: "),
        (ServeUnverified, "serves an unverified store"),
        (ServeUnconfirmed, "committed before its start"),
        (VoteBeforeRecoverable, "may vote, but is not recoverable"),
    ] {
        let mut failures =
            (0..500).filter_map(|seed| run_simulation(seed, run_random_faults(Some(defect))).err());
        let failure = failures.find(|failure| failure.contains(expected_message));
        println!(
            "{defect:?}: {}",
            failure.unwrap_or_else(|| panic!("{defect:?} was not caught"))
        );
    }
}
