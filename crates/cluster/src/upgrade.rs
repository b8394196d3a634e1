//! Raises the cluster version, and passes the applied one to the writers of files and connections.
//!
//! Invariant: after the first record, the version rises only by an operator's command, and only while every voter and every
//! connected read replica and router supports it. Until then each of them can be rolled back.

use crate::Node;
use crate::context::Context;
use futures_util::future::try_join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use vecgraft_model::{ClusterVersion, CommandError, NodeAddress, NodeStatus};
use vecgraft_store::{Maintenance, Store};
use vecgraft_transport::{OutdatedPeer, Service};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const STATE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// In the reason of a refusal.
const MAX_LISTED_PEER_COUNT: usize = 10;

impl Context {
    /// A new cluster has no former release to return to. So its first record has the latest version that
    /// the connected nodes support, among which are the voters that have just formed it.
    pub fn select_initial_version(&self, store: &Store) -> Option<Maintenance> {
        let peers = self.config.transport.list_outdated_peers();
        let version =
            (peers.iter().map(|peer| peer.max_version)).fold(ClusterVersion::RELEASED, Ord::min);
        (store.get_cursor().position.0 == 0).then_some(Maintenance::RaiseClusterVersion(version))
    }

    /// Records that this node has applied a record of `version`, or has stored that earlier.
    pub fn record_cluster_version(&self, version: ClusterVersion) {
        if version > *self.cluster_version.borrow() {
            self.config.transport.require_version(version);
            (self.cluster_version).send_modify(|current| *current = version.max(*current));
        }
    }
}

/// Keeps the cluster version in the consensus state, so that an earlier release refuses the directory
/// before it changes a file.
pub(crate) async fn store_cluster_version(context: Arc<Context>) {
    let mut versions = context.cluster_version.subscribe();
    loop {
        let version = *versions.borrow_and_update();
        match context.get_consensus().store_cluster_version(version).await {
            Ok(()) => (versions.changed().await).expect("context holds the sender"),
            Err(error) => {
                tracing::debug!(%error, %version, "cannot store the cluster version");
                tokio::time::sleep(STATE_RETRY_DELAY).await;
            }
        }
    }
}

impl Node {
    /// Raises the cluster version to the latest one that any node supports, and returns it.
    pub async fn finalize_upgrade(&self) -> Result<ClusterVersion, CommandError> {
        let context = &self.context;
        if !self.is_accepting_writes() {
            return Err(context.describe_write_refusal());
        }
        let (nodes, store) = (self.list_nodes(), self.get_serving_store()?.clone());
        let version = (nodes.iter().map(|node| node.max_cluster_version))
            .fold(ClusterVersion::get_latest(), Ord::max);
        if version <= store.get_cluster_version() {
            return Ok(version);
        }
        let mut outdated_peers = context.config.transport.list_outdated_peers();
        outdated_peers.retain(|peer| peer.is_dialer);
        check_support(version, &nodes, &outdated_peers).map_err(CommandError::Invalid)?;
        (check_voters(context, version).await).map_err(CommandError::Invalid)?;
        (context.writes).push_maintenance(Maintenance::RaiseClusterVersion(version));
        let is_applied = || *context.cluster_version.borrow() >= version;
        self.poll_until(COMMIT_TIMEOUT, is_applied).await;
        match store.get_cluster_version() >= version {
            true => {
                tracing::info!(%version, "raised the cluster version");
                Ok(version)
            }
            false => Err(CommandError::Timeout(format!(
                "cluster version {version} is not committed yet; it may or may not take effect"
            ))),
        }
    }
}

/// Fails unless each voter accepts a connection of `version` now. Its last report can be that of a
/// process that has since been stopped for a rollback.
async fn check_voters(context: &Context, version: ClusterVersion) -> Result<(), String> {
    let check_voter = async |address: NodeAddress| {
        let connection = (context.config.transport).connect(&address, Service::Consensus);
        let reason = match connection.await.map(|open| open.split().1.get_version()) {
            Ok(max_version) if max_version >= version => return Ok(()),
            Ok(max_version) => format!("{address} supports versions up to {max_version}"),
            Err(error) => format!("the voter {address} is unreachable: {error}"),
        };
        Err(format!(
            "cannot raise the cluster version to {version}: {reason}"
        ))
    };
    let voters = context.list_voters().into_iter();
    let others = voters.filter(|address| *address != context.config.address);
    try_join_all(others.map(check_voter)).await.map(drop)
}

/// Fails with the nodes and routers that are not known to support `version`.
fn check_support(
    version: ClusterVersion,
    nodes: &[NodeStatus],
    outdated_peers: &[Arc<OutdatedPeer>],
) -> Result<(), String> {
    let reported = (nodes.iter()).map(|node| {
        let max_version = node.is_reachable().then_some(node.max_cluster_version);
        (&node.address, max_version)
    });
    let connected = (outdated_peers.iter()).map(|peer| (&peer.name, Some(peer.max_version)));
    let lacking: BTreeMap<_, _> = (reported.chain(connected))
        .filter(|(_, max_version)| *max_version < Some(version))
        .collect();
    let mut reasons: Vec<_> = (lacking.iter().take(MAX_LISTED_PEER_COUNT))
        .map(|(name, max_version)| match max_version {
            Some(max_version) => format!("{name} supports versions up to {max_version}"),
            None => format!("the voter {name} is unreachable"),
        })
        .collect();
    if lacking.len() > reasons.len() {
        reasons.push(format!("{} more", lacking.len() - reasons.len()));
    }
    match reasons.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "cannot raise the cluster version to {version}: {}",
            reasons.join("; ")
        )),
    }
}
