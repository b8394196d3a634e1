//! Finds the nodes of the cluster, read replicas included.

use crate::addresses::Addresses;
use crate::context::{Context, PROBE_TIMEOUT};
use crate::message::{Inspection, Request, Response};
use crate::network::{CallResult, Network, Presence, describe_failure};
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;
use vecgraft_model::NodeAddress;

/// A node without a primary polls each of its seeds and voters twice in this time, which makes it known.
pub const DISCOVERY_TIME: Duration = Duration::from_millis(250);

/// For another node to connect to a third, and to get its answer.
const INDIRECT_TIMEOUT: Duration = Duration::from_secs(10);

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
    // In this order, a force that ends meanwhile shows as a leader.
    let is_forcing = context.volatile.lock().is_forcing;
    let is_force_pending = is_forcing || context.is_force_running();
    let state = context.read_peer_state().await?;
    let mut addresses = state.list_related_voters();
    addresses.extend(context.config.seed_addresses.iter().cloned());
    addresses.extend(context.config.voters.iter().cloned());
    addresses.extend(context.volatile.lock().known_nodes.iter().cloned());
    let mut primary_candidates = &state.voters | &state.announced_voters;
    primary_candidates.extend(context.volatile.lock().forcing_nodes.iter().cloned());
    Ok(Inspection {
        addresses,
        primary_candidates: Some(primary_candidates),
        position: context.host.get_state().max_position,
        may_be_forced: may_be_forced(context, &state),
        is_force_pending,
        state,
    })
}

/// Calls over a new connection. `address` may be an alias, as those in `--replica-of` can be.
pub async fn call_any_node(
    network: &dyn Network,
    address: &str,
    create_request: impl Fn() -> Request,
) -> CallResult {
    let call_address = async |address: &str| {
        let channel = network.open_channel(address);
        let timeout = scale_call_timeout(PROBE_TIMEOUT);
        channel.call(create_request(), timeout).await
    };
    let result = call_address(address).await;
    match network.find_advertised_address(address) {
        Some(advertised) if result.is_err() => call_address(&advertised).await,
        _ => result,
    }
}

pub async fn inspect_address(
    network: &dyn Network,
    address: &str,
    sender: Option<NodeAddress>,
) -> CallResult {
    let create_request = || Request::Inspect {
        sender: sender.clone(),
        coordinator: None,
        target: None,
    };
    call_any_node(network, address, create_request).await
}

/// Returns `None` if no node of this cluster exists at `address`.
pub async fn inspect_if_present(
    network: &dyn Network,
    address: &str,
    sender: Option<NodeAddress>,
) -> Option<CallResult> {
    match network.probe_presence(address).await {
        Presence::Absent => None,
        Presence::Silent => Some(Err("it does not answer".to_owned())),
        Presence::Refusing(reason) => Some(Ok(Response::Refused(reason))),
        Presence::Responsive => Some(inspect_address(network, address, sender).await),
    }
}

/// The other nodes of this cluster, of all addresses that this node or any of them knows of.
#[derive(Default)]
pub struct Survey {
    pub nodes: Vec<Inspection>,
    /// A process exists at each of these addresses, but has not answered.
    pub silent_addresses: Addresses,
    /// Why each of these nodes has refused the handshake or the request.
    pub refusals: BTreeMap<NodeAddress, String>,
}

impl Survey {
    /// Adds each answer as it arrives. Only with `probes_presence` does it tell a silent or refusing
    /// node from an absent one.
    pub async fn inspect_nodes(
        &mut self,
        context: &Context,
        own: &Inspection,
        probes_presence: bool,
    ) {
        let sender = probes_presence.then(|| own.state.address.clone());
        let survey_address = async |address: NodeAddress| {
            let (network, sender) = (&*context.network, sender.clone());
            let result = match probes_presence {
                true => inspect_if_present(network, &address, sender).await,
                false => Some(inspect_address(network, &address, sender).await),
            };
            (address, result)
        };
        let mut asked_addresses = Addresses::from([own.state.address.clone()]);
        let (mut new_addresses, mut calls) = (own.addresses.clone(), FuturesUnordered::new());
        loop {
            let addresses = &new_addresses - &asked_addresses;
            calls.extend(addresses.into_iter().map(survey_address));
            asked_addresses.append(&mut new_addresses);
            match calls.next().await {
                None => return,
                Some((_, None)) => {}
                Some((_, Some(Ok(Response::Inspection(node))))) => {
                    let is_new = (self.nodes.iter().chain([own]))
                        .all(|other| other.state.address != node.state.address);
                    if is_new && !node.state.conflicts_with(own.state.history) {
                        new_addresses.clone_from(&node.addresses);
                        self.nodes.push(*node);
                    }
                }
                Some((address, Some(Err(_)))) => drop(self.silent_addresses.insert(address)),
                Some((address, Some(result))) => {
                    self.refusals.insert(address, describe_failure(result));
                }
            }
        }
    }

    /// Asks the nodes that have answered to inspect their `primary_candidates` that seem absent. One that
    /// exists for them, but is not inspected, counts as silent.
    pub async fn inspect_indirectly(
        &mut self,
        context: &Context,
        own: &PeerState,
    ) -> Vec<Inspection> {
        let is_unknown = |address: &NodeAddress| {
            *address != own.address
                && (self.nodes.iter()).all(|node| node.state.address != *address)
        };
        let is_absent = |address: &&NodeAddress| {
            is_unknown(address)
                && !self.silent_addresses.contains(*address)
                && !self.refusals.contains_key(*address)
        };
        let calls = self.nodes.iter().flat_map(|node| {
            let targets = node.primary_candidates.iter().flatten().filter(is_absent);
            targets.map(|target| {
                let request = Request::Inspect {
                    sender: Some(own.address.clone()),
                    coordinator: None,
                    target: Some(target.clone()),
                };
                let channel = context.network.open_channel(&node.state.address);
                let timeout = scale_call_timeout(INDIRECT_TIMEOUT);
                async move { (target, channel.call(request, timeout).await) }
            })
        });
        let mut nodes = Vec::new();
        for (target, result) in join_all(calls.collect::<Vec<_>>()).await {
            match result {
                Ok(Response::Inspection(node)) => nodes.push(*node),
                Ok(Response::Pong) => {}
                _ => drop(self.silent_addresses.insert(target.clone())),
            }
        }
        nodes.retain(|Inspection { state, .. }| {
            is_unknown(&state.address) && !state.conflicts_with(own.history) && !state.is_backup
        });
        nodes
    }
}
