//! `INIT`: the first formation of a cluster, on empty directories or on backups.
//!
//! Invariant: every voter has answered, and neither they nor another reachable node with their cluster
//! name knows of a cluster. Whichever voters receive the command choose the same coordinator, whose
//! supervisor executes concurrent commands in turn.

use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::error::OperatorError;
use crate::formation_rules::{check_logs, check_new_cluster, describe_member};
use crate::message::{Request, Response};
use crate::network::{Presence, describe_failure};
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use crate::session::TICK_INTERVAL;
use crate::supervisor::Supervisor;
use crate::survey::{DISCOVERY_TIME, has_complete_copy};
use futures_util::future::join_all;
use std::cmp::Reverse;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

/// For voters that are still starting. It is below the 5 s after which redis-py resends a command.
const VOTER_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers the coordinator's `VOTER_TIMEOUT` and a formation.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(20);

/// Resolves once the coordinator has stored the first entry. From then on, an ordinary formation
/// completes the cluster after any crash.
pub async fn initialize_cluster(context: &Context) -> Result<(), OperatorError> {
    let (own, peers) = wait_for_voters(context).await?;
    let coordinator = (peers.iter().chain([&own]))
        .max_by_key(|node| {
            (
                node.get_log_rank(),
                !node.needs_following,
                Reverse(&node.address),
            )
        })
        .map_or(&own.address, |node| &node.address);
    if *coordinator == own.address {
        return request_creation(context).await;
    }
    let channel = context.network.open_channel(coordinator);
    match channel
        .call(Request::CreateCluster, COORDINATOR_TIMEOUT)
        .await
    {
        Ok(Response::Outcome(result)) => result,
        result => Err(OperatorError::Interrupted(format!(
            "{coordinator} did not reply: {}",
            describe_failure(result)
        ))),
    }
}

/// Makes this node the coordinator.
pub async fn request_creation(context: &Context) -> Result<(), OperatorError> {
    wait_for_backup(context).await?;
    let (reply, receiver) = oneshot::channel();
    drop(context.commands.send(Command::CreateCluster(reply)).await);
    let reason = "the voter is shutting down";
    (receiver.await).unwrap_or_else(|_| Err(OperatorError::Refused(reason.to_owned())))
}

/// Fails if this node holds a backup that it has not loaded and verified. A cluster on it might never serve.
async fn wait_for_backup(context: &Context) -> Result<(), OperatorError> {
    let (started_at, address) = (Instant::now(), &context.config.address);
    while context.read_peer_state().await?.is_backup {
        // In this order, a load that ends between the two reads is not taken for a failed one.
        let mut is_loading = context.host.get_state().is_loading;
        if context.host.get_state().may_vote {
            break;
        }
        // Without a primary, only this ends the redo and compares the data with the log's digests.
        if has_complete_copy(context) {
            context.host.prepare_promotion()?;
            is_loading = true;
        }
        if !is_loading || context.host.get_state().has_load_failed {
            return Err(OperatorError::Refused(format!(
                "the backup on {address} is incomplete or damaged, or needs more memory, as its detail in INFO replication says; copy it again into an empty directory, or give the node that memory"
            )));
        }
        if started_at.elapsed() >= VOTER_TIMEOUT {
            return Err(OperatorError::Refused(format!(
                "{address} is still loading its backup; send INIT again"
            )));
        }
        sleep(TICK_INTERVAL).await;
    }
    Ok(())
}

/// Returns the states of this node and of the other voters, if they may form a new cluster.
async fn wait_for_voters(context: &Context) -> Result<(PeerState, Vec<PeerState>), OperatorError> {
    let started_at = Instant::now();
    let is_present = async |address: &str| {
        // Another node's address is one that the polling node advertises by mistake.
        context.network.find_advertised_address(address).is_none()
            && !matches!(
                context.network.probe_presence(address).await,
                Presence::Absent
            )
    };
    loop {
        let own = context.read_peer_state().await?;
        if own.knows_cluster() {
            return Err(OperatorError::Refused(describe_member(&own)));
        }
        // A node that has probed this one as a voter of its cluster need not be in the flags.
        let mut addresses = &own.voters | &context.volatile.lock().discovered_voters;
        // A read replica that polls this node may hold the only copy of the data.
        addresses.extend(context.volatile.lock().known_nodes.iter().cloned());
        addresses.remove(&own.address);
        let probes = (addresses.iter())
            .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
        let (mut peers, mut failures) = (Vec::new(), Vec::new());
        for (address, result) in addresses.iter().zip(join_all(probes).await) {
            let is_required = own.voters.contains(address);
            // The handshake has compared the names.
            let is_related = is_required || context.config.cluster_name.is_some();
            match result {
                Ok(peer)
                    if peer.knows_voter(&own.address) || (is_related && peer.knows_cluster()) =>
                {
                    return Err(OperatorError::Refused(describe_member(&peer)));
                }
                Ok(peer) if is_required => peers.push(peer),
                Err(reason) if is_required || (is_related && is_present(address).await) => {
                    failures.push(format!("{address} ({reason})"));
                }
                _ => {}
            }
        }
        check_new_cluster(&own, &peers).map_err(OperatorError::Refused)?;
        if failures.is_empty() {
            return Ok((own, peers));
        }
        if started_at.elapsed() >= scale_call_timeout(VOTER_TIMEOUT) {
            return Err(OperatorError::Refused(format!(
                "INIT needs all of --voters and each running node that has contacted this one, but these are unreachable: {}",
                failures.join(", ")
            )));
        }
        sleep(TICK_INTERVAL).await;
    }
}

impl Supervisor {
    pub async fn create_cluster(&mut self) -> Result<(), OperatorError> {
        sleep_until(self.started_at + DISCOVERY_TIME).await;
        let (own, peers) = wait_for_voters(&self.context).await?;
        check_logs(&own, &peers).map_err(OperatorError::Refused)?;
        self.context.log.load_headers().await?;
        let creation = async {
            self.form_group(&own, &peers).await?;
            self.context.log.wait_for_sync(own.last_index + 1).await
        };
        (creation.await).map_err(|error| OperatorError::Interrupted(error.to_string()))
    }
}
