//! Finds the nodes of the cluster, read replicas included, and compares their logs with this one.
//!
//! Invariant: a node that has answered the survey and can be forced is never taken to lack later
//! writes without saying so.

use crate::addresses::Addresses;
use crate::context::{Context, PROBE_TIMEOUT};
use crate::message::{Inspection, Request, Response};
use crate::network::{CallResult, describe_failure};
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use std::io;
use std::time::Duration;
use vecgraft_model::NodeAddress;

/// The other node may have to read its whole log, or to finish loading a checkpoint.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(30);
/// A node without a primary polls each of its seeds and voters twice in this time, which makes it known.
pub const DISCOVERY_TIME: Duration = Duration::from_millis(250);

pub fn has_complete_copy(context: &Context) -> bool {
    let host = context.host.get_state();
    host.has_store && host.redo_until <= context.log.get_bounds().commit_index
}

/// False if `FAILOVER FORCE` would be refused for the copy of this node, also after it has loaded.
pub fn may_be_forced(context: &Context, own: &PeerState) -> bool {
    own.has_directory
        && own.commit_log_id.is_some()
        && (context.host.get_state().is_loading || has_complete_copy(context))
}

pub async fn inspect_node(context: &Context) -> io::Result<Inspection> {
    let state = context.read_peer_state().await?;
    let mut addresses = state.list_related_voters();
    addresses.extend(context.config.seed_addresses.iter().cloned());
    addresses.extend(context.config.voters.iter().cloned());
    addresses.extend(context.volatile.lock().known_nodes.iter().cloned());
    Ok(Inspection {
        addresses,
        position: context.host.get_state().max_position,
        may_be_forced: may_be_forced(context, &state),
        is_force_pending: context.is_force_pending(),
        state,
    })
}

/// Calls over a new connection. `address` may be an alias, as those in `--replica-of` can be.
pub async fn call_any_node(
    context: &Context,
    address: &str,
    create_request: impl Fn() -> Request,
) -> CallResult {
    let call_address = async |address: &str| {
        let channel = context.network.open_channel(address);
        let timeout = scale_call_timeout(PROBE_TIMEOUT);
        channel.call(create_request(), timeout).await
    };
    let result = call_address(address).await;
    match context.network.find_advertised_address(address) {
        Some(advertised) if result.is_err() => call_address(&advertised).await,
        _ => result,
    }
}

/// Returns the other nodes of this cluster that answer, of all that `own` or any of them knows of.
pub async fn survey_nodes(context: &Context, own: &Inspection) -> Vec<Inspection> {
    let inspect_address =
        async |address: NodeAddress| call_any_node(context, &address, || Request::Inspect).await;
    let mut asked_addresses = Addresses::from([own.state.address.clone()]);
    let mut new_addresses = own.addresses.clone();
    let (mut calls, mut nodes) = (FuturesUnordered::new(), Vec::<Inspection>::new());
    loop {
        let addresses = &new_addresses - &asked_addresses;
        calls.extend(addresses.into_iter().map(inspect_address));
        asked_addresses.append(&mut new_addresses);
        let Some(result) = calls.next().await else {
            return nodes;
        };
        if let Ok(Response::Inspection(node)) = result
            && !node.state.conflicts_with(own.state.history)
            && (nodes.iter().chain([own])).all(|other| other.state.address != node.state.address)
        {
            new_addresses.clone_from(&node.addresses);
            nodes.push(*node);
        }
    }
}

/// Returns those of `nodes` that can be forced and have client writes that the log of `own` lacks,
/// the latest log first.
pub async fn list_nodes_with_other_writes(
    context: &Context,
    own: &PeerState,
    nodes: &[Inspection],
) -> Result<Vec<NodeAddress>, String> {
    let candidates = (nodes.iter()).filter(|node| node.may_be_forced && !node.state.is_backup);
    let mut peers: Vec<_> = candidates.map(|node| &node.state).collect();
    if peers.is_empty() {
        return Ok(Vec::new());
    }
    peers.sort_by_key(|peer| std::cmp::Reverse(peer.get_log_rank()));
    let end = &context.host.read_log_end().await;
    let comparisons = peers.into_iter().map(|peer| async move {
        // As in Raft: a later leader of the same group has every entry that was committed before.
        let is_outvoted = own.history == peer.history
            && own.voters.contains(&peer.address)
            && own.last_log_id > peer.last_log_id;
        let request = Request::CompareLog {
            end: end.clone(),
            includes_uncommitted: !is_outvoted,
        };
        let channel = context.network.open_channel(&peer.address);
        match channel.call(request, COMPARISON_TIMEOUT).await {
            Ok(Response::HasOtherWrites(has_writes)) => {
                Ok(has_writes.then(|| peer.address.clone()))
            }
            result => Err(format!(
                "cannot compare this node's log with that of {}: {}; try again",
                peer.address,
                describe_failure(result)
            )),
        }
    });
    let addresses = try_join_all(comparisons.collect::<Vec<_>>()).await?;
    Ok(addresses.into_iter().flatten().collect())
}
