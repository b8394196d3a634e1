//! Which nodes exist, which one is the primary, and how far behind this node is.
//!
//! Every other node polls the primary with its status. The primary keeps the registry of nodes and
//! answers with its commit index, the list of nodes, and the upstream node to stream from.

mod client;
mod directory;
mod flag_nodes;
mod messages;
mod node_list;
mod registry;
mod server;
mod traffic_limits;
mod tree;
#[cfg(test)]
mod tree_tests;
mod upstream;
#[cfg(test)]
mod wire_tests;

pub(crate) use client::run_client;
pub(crate) use flag_nodes::find_complete_primary;
pub(crate) use messages::{Assignment, NodeList, TreeSlot};
pub(crate) use node_list::record_streamed_list;
pub(crate) use server::answer_polls;
pub(crate) use tree::FAN_OUT;

use crate::context::Context;
use crate::stream::StreamSlots;
use directory::Directory;
use parking_lot::Mutex;
use registry::Registry;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::watch;
use traffic_limits::ListBudget;
use upstream::UpstreamAssignment;
use vecgraft_lifecycle::{LagTracker, PrimaryView};
use vecgraft_model::{Lineage, LogIndex, NodeAddress, NodeRole, NodeStatus, Position};

fn copy_history(context: &Context) -> Option<(Lineage, Position)> {
    let lifecycle = context.local.get_lifecycle();
    let (lineage, position) = lifecycle.get_history()?;
    Some((lineage.clone(), position))
}

/// Returns `None` while neither the store nor the data directory has a history.
fn get_cluster_id(context: &Context) -> Option<u64> {
    context
        .local
        .get_lifecycle()
        .get_local_history()?
        .0
        .get_cluster_id()
}

pub(crate) struct Topology {
    /// `None` on the primary, and while it is unreachable.
    primary: watch::Sender<Option<Arc<PrimaryView>>>,
    pub upstream: UpstreamAssignment,
    pub downstream: StreamSlots,
    directory: Mutex<Directory>,
    registry: Mutex<Registry>,
    list_budget: Mutex<ListBudget>,
    /// The latest complete list of a large cluster.
    pub streamed_list: watch::Sender<Option<Arc<NodeList>>>,
    lag: Mutex<LagTracker>,
    /// The shortest time that a poll took on the latest connection to a primary, plus the round trips of
    /// the relays above this node.
    round_trip: Mutex<Duration>,
    /// The primary's latest result of `find_backlog_index`.
    pub reported_backlog_index: Mutex<Option<LogIndex>>,
    problem: Mutex<Option<String>>,
    /// The latest leadership of a primary that has stopped because its disk is old.
    pub old_disk_nonce: Mutex<Option<u64>>,
    /// For each history of this process that `FAILOVER FORCE` has replaced: the last position that it
    /// shares with its successor, and its own last position.
    abandoned_positions: Mutex<BTreeMap<Position, Position>>,
}

impl Topology {
    pub fn new() -> Self {
        Self {
            primary: watch::Sender::default(),
            directory: Mutex::new(Directory::new(Instant::now())),
            upstream: UpstreamAssignment::default(),
            downstream: StreamSlots::default(),
            registry: Mutex::default(),
            list_budget: Mutex::default(),
            streamed_list: watch::Sender::default(),
            lag: Mutex::new(LagTracker::new(Instant::now())),
            round_trip: Mutex::default(),
            reported_backlog_index: Mutex::default(),
            problem: Mutex::default(),
            old_disk_nonce: Mutex::default(),
            abandoned_positions: Mutex::default(),
        }
    }

    pub fn get_primary(&self) -> Option<Arc<PrimaryView>> {
        self.primary.borrow().clone()
    }

    pub async fn wait_for_primary(&self) -> Arc<PrimaryView> {
        let mut receiver = self.primary.subscribe();
        let primary = receiver.wait_for(Option::is_some).await;
        let primary = primary.ok().and_then(|primary| primary.clone());
        primary.expect("self holds the sender")
    }

    /// Resolves once a primary reports another leadership than `current`.
    pub async fn wait_for_next_leadership(&self, current: &PrimaryView) {
        let nonce = current.lineage.get_latest_nonce();
        let is_next = |view: &PrimaryView| view.lineage.get_latest_nonce() != nonce;
        let mut receiver = self.primary.subscribe();
        let result = receiver.wait_for(|view| view.as_deref().is_some_and(is_next));
        result.await.expect("self holds the sender");
    }

    /// Records that the cluster's commit index was at most `commit_index` at `time`, as only a primary
    /// knows.
    pub fn note_own_commit(&self, time: Instant, commit_index: LogIndex) {
        let mut lag = self.lag.lock();
        lag.add_sample(time, commit_index, commit_index);
    }

    /// Returns the lag of a state or log that ends at `log_index`.
    pub fn get_lag(&self, log_index: LogIndex) -> Duration {
        self.lag.lock().get_lag(Instant::now(), log_index)
    }

    /// Returns the lag of a log that ends at `log_index` which distance cannot explain, or zero
    /// without a primary.
    pub fn get_stream_lag(&self, log_index: LogIndex) -> Duration {
        let round_trip = *self.round_trip.lock();
        let lag = (self.lag.lock()).get_excess_lag(Instant::now(), log_index, round_trip);
        lag * u32::from(self.get_primary().is_some())
    }

    /// On the primary, returns the first entry that a lagging node with a stream has yet to receive.
    pub fn find_backlog_index(&self) -> Option<LogIndex> {
        self.registry.lock().find_backlog_index(Instant::now())
    }

    /// Returns the least log index whose lag is within `MAX_LAG` plus `round_trip`, which a node
    /// can lag by however fast it is.
    pub fn get_recent_index(&self) -> Option<LogIndex> {
        let time = Instant::now().checked_sub(*self.round_trip.lock())?;
        self.lag.lock().find_recent_index(time)
    }

    /// Returns true if this node has had a write at `position` that the primary's history lacks.
    pub fn is_abandoned(&self, position: Position) -> bool {
        let positions = self.abandoned_positions.lock();
        (positions.range(..position)).any(|(_, last_position)| position <= *last_position)
    }

    /// Returns true if the node at `address` has recently reported to this one as its primary.
    pub fn is_registered(&self, address: &str) -> bool {
        self.registry.lock().has_member(address, Instant::now())
    }

    pub fn get_problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    /// Returns the voters that another node named last.
    pub fn list_reported_voters(&self) -> Vec<NodeAddress> {
        self.directory.lock().voters.clone()
    }

    /// Returns the nodes that have reported recently and all of `voters`, ordered by address.
    pub fn list_nodes(&self, own_status: NodeStatus, voters: &[NodeAddress]) -> Vec<NodeStatus> {
        let now = Instant::now();
        let primary_address = own_status.primary_address.as_ref();
        let mut nodes = match primary_address == Some(&own_status.address) {
            true => {
                // In this order, a node that reports meanwhile is in one of the two lists.
                let mut inherited = self.directory.lock().list_inherited_statuses(now);
                let registered = self.registry.lock().list_statuses(now);
                inherited.retain(|old| registered.iter().all(|node| node.address != old.address));
                inherited.into_iter().chain(registered).collect()
            }
            false => self.directory.lock().list_recent_statuses(now),
        };
        nodes.retain(|node| {
            let is_former_primary =
                node.role == NodeRole::Primary && primary_address != Some(&node.address);
            node.address != own_status.address && !is_former_primary
        });
        nodes.push(own_status);
        for voter in voters {
            if nodes.iter().all(|node| node.address != *voter) {
                nodes.push(self.directory.lock().describe_lost_voter(voter, now));
            }
        }
        nodes.sort_by(|left, right| left.address.cmp(&right.address));
        nodes
    }
}
