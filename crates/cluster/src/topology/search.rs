//! Finds the primary by probing the nodes that this one knows.

use super::link::{Link, LinkError, NewLink};
use super::messages::{Redirect, Request};
use crate::context::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::time::sleep;
use vecgraft_model::NodeAddress;
use vecgraft_transport::TransportError;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Together, the nodes that still have a parent probe each voter once in this time.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
/// For read replicas, which become the primary only by `FAILOVER FORCE`.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The seeds, the voters, and the primaries that other nodes have named.
pub(super) type Candidates = Mutex<BTreeSet<NodeAddress>>;

/// Probes all `candidates` at once, so that a paused node delays nothing. A node that `has_parent`
/// probes seldom, because it will usually learn of the next primary from its parent.
pub(super) async fn find_primary(
    context: &Context,
    candidates: &Candidates,
    has_parent: bool,
) -> NewLink {
    let probe_after = async |address: NodeAddress, delay: Duration| {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let result = Link::open(context, &address, Request::LinkToPrimary, None).await;
        (result, address)
    };
    let directory = &context.topology.directory;
    let sweep_interval = MIN_SWEEP_INTERVAL.max(directory.lock().get_sweep_interval());
    let mut probe_interval = PROBE_INTERVAL;
    if has_parent {
        let node_count = directory.lock().count_members();
        probe_interval = probe_interval.max(PROBE_INTERVAL_PER_NODE * node_count);
        sleep(probe_interval.mul_f64(rand::random())).await;
    }
    let mut probes = FuturesUnordered::new();
    let mut probed_addresses = BTreeSet::from([context.config.address.clone()]);
    let mut new_addresses: Vec<_> = candidates.lock().iter().cloned().collect();
    new_addresses.extend(context.get_consensus_status().leader_address);
    for member in directory.lock().list_members() {
        let address = &member.report.status.address;
        if !new_addresses.contains(address) && *address != context.config.address {
            let delay = PROBE_INTERVAL + sweep_interval.mul_f64(rand::random());
            probes.push(probe_after(address.clone(), delay));
        }
    }
    loop {
        for address in new_addresses.drain(..) {
            if probed_addresses.insert(address.clone()) {
                probes.push(probe_after(address, Duration::ZERO));
            }
        }
        let Some((result, address)) = probes.next().await else {
            return std::future::pending().await;
        };
        match result {
            Ok(link) => return link,
            Err(LinkError::Redirected(redirect)) => {
                context.topology.forget_primary(&redirect.status.address);
                new_addresses = record_redirect(context, *redirect);
                candidates.lock().extend(new_addresses.iter().cloned());
            }
            Err(error) => {
                context.topology.forget_primary(&address);
                if context.topology.get_primary().is_none() {
                    report_problem(context, &address, &error);
                }
                directory.lock().mark_lost(&address);
            }
        }
        let delay = match probed_addresses.contains(&address) {
            true => probe_interval,
            false => sweep_interval,
        };
        probes.push(probe_after(address, delay));
    }
}

/// Returns the addresses that `redirect` names.
fn record_redirect(context: &Context, Redirect { status, voters }: Redirect) -> Vec<NodeAddress> {
    let addresses = status.primary_address.iter().chain(&voters);
    let addresses = addresses.cloned().collect();
    if context.topology.list_reported_voters().is_empty() {
        context.topology.directory.lock().voters = voters;
    }
    let known_voters = context.list_voters();
    let mut directory = context.topology.directory.lock();
    directory.renew_status(status, &known_voters, Instant::now());
    addresses
}

/// A refusal replaces any recorded problem, and an unreachable node replaces none.
fn report_problem(context: &Context, address: &str, error: &LinkError) {
    use TransportError::{Closed, HandshakeTimeout, Idle, Io};
    let is_unreachable = matches!(
        error,
        LinkError::Transport(Io(_) | Closed | HandshakeTimeout { .. } | Idle { .. })
    );
    let text = match is_unreachable {
        true => format!("no primary is reachable; {address}: {error}"),
        false => format!("cannot follow {address}: {error}"),
    };
    let mut problem = context.topology.problem.lock();
    if problem
        .as_ref()
        .is_none_or(|old| !is_unreachable && *old != text)
    {
        tracing::warn!("{text}");
        *problem = Some(text);
    }
}
