//! The kinds of fault. A scenario leaves its faults in force; the injector undoes them.

use super::injector::Injector;
use super::sequences::*;
use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::RngExt;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    KillPrimary,
    KillFollower,
    KillReadReplica,
    PausePrimary,
    PauseFollower,
    PauseReadReplica,
    /// Cut off the primary, alone or with a read replica
    IsolatePrimary,
    /// Cut off a follower or a read replica
    IsolateOther,
    /// Drop what the primary sends, or what it receives
    OneWayPrimary,
    /// Drop what a follower sends, or what it receives
    OneWayFollower,
    /// Cut only the link between the primary and one follower
    CutOneLink,
    /// Change a random set of one-way cuts several times
    RandomPartitions,
    OldDiskPrimary,
    /// An old disk on a follower or a read replica
    OldDiskOther,
    EmptyDiskPrimary,
    /// An empty disk on a follower or a read replica
    EmptyDiskOther,
    /// Kill the primary while another node syncs
    FailoverDuringSync,
    /// Kill the primary after one or both followers rebuilt their graphs
    FailoverWithRebuiltVoter,
    /// Kill all nodes at once; one may return with an old or an empty disk
    RestartAll,
    /// The primary returns empty while one follower lags and the only current one is paused
    EmptyPrimaryLaggingFollower,
    /// Kill a node several times while it recovers
    KillDuringRecovery,
    /// Sync an empty read replica while every voter writes a checkpoint
    SyncDuringCheckpoints,
    /// A node returns with one file changed or truncated
    CorruptFile,
    /// Fail over and sync while a second index is built, then drop it
    FailoverDuringBackfill,
    /// VOTER REMOVE, then VOTER ADD
    RemoveAndAddVoter,
    /// FAILOVER, or SIGTERM to the primary
    PlannedFailover,
    /// Overlapping kills and pauses of random nodes
    RandomOverlap,
    /// All read replicas and a follower sync at once and relay to one another, while a node is lost
    RelayedSync,
    /// Reduce the voters to two, lose the primary, FAILOVER FORCE, and add the voters again
    ForcedFailover,
    /// A read replica leaves, and an empty one joins
    ReplaceReadReplica,
    /// Drop what the primary and a read replica send to the routers, which then get no replies
    CutRouter,
    /// The first router gets SIGKILL
    KillRouter,
    /// The first router gets SIGSTOP, while the primary hands over
    PauseRouter,
}

impl Scenario {
    pub fn run_scenario(self, injector: &mut Injector) -> Result<()> {
        let value = (self.to_possible_value()).context("scenario must have a name")?;
        injector.run_fault(value.get_name(), |injector| self.inject_fault(injector))
    }

    pub fn needs_router(self) -> bool {
        matches!(self, Self::CutRouter | Self::KillRouter | Self::PauseRouter)
    }

    pub fn needs_partitions(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            IsolatePrimary
                | IsolateOther
                | OneWayPrimary
                | OneWayFollower
                | CutOneLink
                | RandomPartitions
                | CutRouter
        )
    }

    fn inject_fault(self, injector: &mut Injector) -> Result<()> {
        let roles = draw_roles(injector);
        let Roles {
            primary,
            followers: [follower, second_follower],
            read_replica,
            other,
        } = roles;
        match self {
            Self::KillPrimary => lose_node(injector, primary, Injector::kill_node),
            Self::KillFollower => lose_node(injector, follower, Injector::kill_node),
            Self::KillReadReplica => lose_node(injector, read_replica, Injector::kill_node),
            Self::PausePrimary => lose_node(injector, primary, Injector::pause_node),
            Self::PauseFollower => lose_node(injector, follower, Injector::pause_node),
            Self::PauseReadReplica => lose_node(injector, read_replica, Injector::pause_node),
            Self::IsolatePrimary => lose_node(injector, primary, |injector, primary| {
                let second_node = if injector.rng.random() {
                    read_replica
                } else {
                    primary
                };
                isolate_nodes(injector, &[primary, second_node])
            }),
            Self::IsolateOther => lose_node(injector, other, |injector, node| {
                isolate_nodes(injector, &[node])
            }),
            Self::OneWayPrimary => lose_node(injector, primary, cut_one_direction),
            Self::OneWayFollower => lose_node(injector, follower, cut_one_direction),
            Self::CutOneLink => lose_node(injector, follower, |injector, follower| {
                split_network(injector, &[follower], &[primary])
            }),
            Self::RandomPartitions => change_partitions(injector),
            Self::OldDiskPrimary => return_with_old_disk(injector, primary, second_follower),
            Self::OldDiskOther => return_with_old_disk(injector, other, second_follower),
            Self::EmptyDiskPrimary => return_with_empty_disk(injector, primary, second_follower),
            Self::EmptyDiskOther => return_with_empty_disk(injector, other, second_follower),
            Self::FailoverDuringSync => fail_over_during_sync(injector, roles),
            Self::FailoverWithRebuiltVoter => fail_over_with_rebuilt_voter(injector, roles),
            Self::RestartAll => restart_all(injector),
            Self::EmptyPrimaryLaggingFollower => return_primary_empty(injector, roles),
            Self::KillDuringRecovery => kill_during_recovery(injector, other),
            Self::SyncDuringCheckpoints => sync_during_checkpoints(injector, read_replica),
            Self::CorruptFile => return_with_corrupt_file(injector),
            Self::FailoverDuringBackfill => fail_over_during_backfill(injector, roles),
            Self::RemoveAndAddVoter => remove_and_add_voter(injector, follower),
            Self::PlannedFailover => fail_over_as_planned(injector, primary),
            Self::RandomOverlap => overlap_faults(injector),
            Self::RelayedSync => lose_node_during_relayed_sync(injector, roles),
            Self::ForcedFailover => fail_over_by_force(injector, roles),
            Self::ReplaceReadReplica => lose_node(injector, read_replica, Injector::destroy_node),
            Self::KillRouter => {
                let router = injector.local.cluster.list_routers().start;
                injector.kill_node(router)?;
                injector.sleep_ms(0..1000);
                injector.local.start_router(router, None)
            }
            Self::PauseRouter => {
                let router = injector.local.cluster.list_routers().start;
                injector.pause_node(router)?;
                Self::PlannedFailover.inject_fault(injector)?;
                injector.sleep_ms(500..6000);
                injector.resume_node(router)
            }
            Self::CutRouter => {
                let routers = Vec::from_iter(injector.local.cluster.list_routers());
                injector.cut_links(&[primary, read_replica], &routers)?;
                injector.sleep_ms(500..2500);
                Ok(())
            }
        }
    }
}
