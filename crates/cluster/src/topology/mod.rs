//! Which nodes exist, which one is the primary, and how far behind this node is.
//!
//! Each node has one **link** to its parent in the stream tree. Beacons with the primary's commit
//! index and changes of the directory travel down the links, and the nodes' reports travel up. A
//! node contacts the primary itself only to be assigned a parent: at its start, and when its parent
//! fails. A voter's connections and bytes therefore do not grow with the cluster.

mod client;
mod directory;
mod link;
mod messages;
mod primary;
mod registry;
mod reporter;
mod search;
mod server;
mod tree;
mod watcher;

pub(crate) use client::run_client;
pub(crate) use server::serve_link;
pub use watcher::watch_nodes;

use crate::context::Context;
use directory::Directory;
use messages::Beacon;
use parking_lot::Mutex;
use primary::Confirmation;
use registry::Registry;
use reporter::{Outbox, ReportState};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use vecgraft_lifecycle::{LagTracker, PrimaryView};
use vecgraft_model::{Lineage, LogIndex, NodeAddress, NodeRole, NodeStatus, Position};

fn copy_history(context: &Context) -> Option<(Arc<Lineage>, Position)> {
    let lifecycle = context.local.get_lifecycle();
    let (_, position) = lifecycle.get_history()?;
    Some((lifecycle.progress.lineage, position))
}

#[derive(Clone)]
struct TimedBeacon {
    beacon: Beacon,
    lineage: Arc<Lineage>,
    /// A local time before the primary issued the beacon.
    time: Instant,
}

impl TimedBeacon {
    fn get_nonce(&self) -> Option<u64> {
        self.lineage.get_latest_nonce()
    }
}

pub(crate) struct Topology {
    /// `None` on the primary, and while it is unreachable.
    primary: watch::Sender<Option<Arc<PrimaryView>>>,
    /// Each change makes the links to this node's children send an update.
    relayed_beacon: watch::Sender<Option<TimedBeacon>>,
    /// `Some` on the leader, where nothing else removes members. Locked before `directory`.
    registry: Mutex<Option<Registry>>,
    directory: Mutex<Directory>,
    confirmation: tokio::sync::Mutex<Option<Confirmation>>,
    outbox: Mutex<Outbox>,
    /// Notified when feedback should not wait for the next heartbeat.
    feedback_signal: Notify,
    report_state: Mutex<ReportState>,
    lag: Mutex<LagTracker>,
    problem: Mutex<Option<String>>,
}

impl Topology {
    pub fn new() -> Self {
        Self {
            primary: watch::Sender::default(),
            relayed_beacon: watch::Sender::default(),
            registry: Mutex::default(),
            directory: Mutex::new(Directory::new(Instant::now())),
            confirmation: Default::default(),
            outbox: Mutex::default(),
            feedback_signal: Notify::new(),
            report_state: Mutex::default(),
            lag: Mutex::new(LagTracker::new(Instant::now())),
            problem: Mutex::default(),
        }
    }

    fn clear_primary(&self) {
        (self.primary).send_if_modified(|view| view.take().is_some());
        (self.relayed_beacon).send_if_modified(|beacon| beacon.take().is_some());
    }

    /// Records that the node at `address` is not a reachable primary.
    fn forget_primary(&self, address: &str) {
        if (self.get_primary()).is_some_and(|view| view.address == address) {
            self.clear_primary();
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

    /// Resolves once the assigned parent differs from `current`, and returns it.
    pub async fn wait_for_other_upstream(&self, current: &str) -> NodeAddress {
        let mut receiver = self.primary.subscribe();
        let view = receiver.wait_for(|view| view.as_ref().is_some_and(|v| v.upstream != current));
        let view = view.await.ok().and_then(|view| view.clone());
        view.expect("self holds the sender").upstream.clone()
    }

    /// Records that the cluster's commit index is `commit_index` now, as only a primary knows.
    pub fn note_own_commit(&self, commit_index: LogIndex) {
        let mut lag = self.lag.lock();
        lag.add_sample(Instant::now(), commit_index, commit_index);
    }

    /// Returns the lag of a state or log that ends at `log_index`.
    pub fn get_lag(&self, log_index: LogIndex) -> Duration {
        self.lag.lock().get_lag(Instant::now(), log_index)
    }

    /// Returns the least log index whose lag is within `MAX_LAG`.
    pub fn get_recent_index(&self) -> Option<LogIndex> {
        self.lag.lock().find_recent_index(Instant::now())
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
        let mut nodes = self.directory.lock().list_recent_statuses(now);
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
