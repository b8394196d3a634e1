//! Moves the list of nodes from the primary to every node: in replies to polls, and in a large cluster
//! down the stream tree.

use super::messages::NodeList;
use super::traffic_limits::MAX_SMALL_NODE_COUNT;
use crate::context::Context;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::{Duration, Instant};
use vecgraft_model::ServingState;

pub(super) const NODE_LIST_INTERVAL: Duration = Duration::from_millis(200);
/// A read replica whose stream has brought no newer list asks the primary.
pub(super) const MAX_STREAMED_LIST_AGE: Duration = Duration::from_secs(1);
/// The read replicas in a partial list: enough donors and holders for a node that has just started.
const PARTIAL_REPLICA_COUNT: usize = 8;

/// Renews the list that the primary's streams carry in a large cluster. Call it for each poll.
pub(super) fn renew_streamed_list(context: &Context, nonce: Option<u64>, node_count: usize) {
    let streamed_list = &context.topology.streamed_list;
    let is_current = |list: &NodeList| {
        list.leadership_nonce == nonce && get_list_age(context, list) < NODE_LIST_INTERVAL
    };
    if node_count <= MAX_SMALL_NODE_COUNT {
        streamed_list.send_if_modified(|list| list.take().is_some());
    } else if !streamed_list.borrow().as_deref().is_some_and(is_current) {
        streamed_list.send_replace(Some(create_list(context, nonce)));
    }
}

/// Returns the primary's answer to a poll that asks for the list.
pub(super) fn select_list(context: &Context, nonce: Option<u64>, is_voter: bool) -> Arc<NodeList> {
    let topology = &context.topology;
    let list = topology.streamed_list.borrow().clone();
    let Some(list) = list.filter(|_| !is_voter) else {
        return create_list(context, nonce);
    };
    if (topology.list_budget.lock()).admit_request(list.nodes.len(), Instant::now()) {
        return list;
    }
    let voters = list.nodes.iter().filter(|node| node.is_voter());
    let replicas = (list.nodes.iter())
        .filter(|node| !node.is_voter() && node.state == ServingState::Serving)
        .sample(&mut rand::rng(), PARTIAL_REPLICA_COUNT);
    Arc::new(NodeList {
        nodes: voters.chain(replicas).cloned().collect(),
        is_complete: false,
        ..*list
    })
}

/// Records a list that was current at `time`, and passes it on to this node's streams.
pub(super) fn record_list(context: &Context, list: Arc<NodeList>, time: Instant) {
    (context.get_consensus()).record_nodes(list.nodes.iter().map(|node| &node.address));
    let mut directory = context.topology.directory.lock();
    if !list.is_complete {
        return directory.merge_statuses(list.nodes.clone(), time);
    }
    directory.replace_statuses(list.nodes.clone(), time);
    let list = Some(list).filter(|list| list.nodes.len() > MAX_SMALL_NODE_COUNT);
    context
        .topology
        .streamed_list
        .send_if_modified(|streamed_list| {
            *streamed_list = list;
            streamed_list.is_some()
        });
}

/// Ignores a list that is of another leadership, or has been delayed behind log entries.
pub(crate) fn record_streamed_list(context: &Context, list: Arc<NodeList>) {
    let (topology, age) = (&context.topology, get_list_age(context, &list));
    let is_of_primary = (topology.get_primary())
        .is_some_and(|primary| primary.lineage.get_latest_nonce() == list.leadership_nonce);
    let is_newer = (topology.streamed_list.borrow().as_ref())
        .is_none_or(|known_list| known_list.cluster_unix_ms < list.cluster_unix_ms);
    if is_of_primary && is_newer && age < MAX_STREAMED_LIST_AGE {
        record_list(context, list, Instant::now() - age);
    }
}

fn create_list(context: &Context, leadership_nonce: Option<u64>) -> Arc<NodeList> {
    Arc::new(NodeList {
        leadership_nonce,
        cluster_unix_ms: context.get_consensus().get_cluster_unix_ms(),
        is_complete: true,
        nodes: context.list_nodes(),
    })
}

/// A step of the clock in either direction makes a list old.
fn get_list_age(context: &Context, list: &NodeList) -> Duration {
    let now_unix_ms = context.get_consensus().get_cluster_unix_ms();
    Duration::from_millis(now_unix_ms.abs_diff(list.cluster_unix_ms))
}
