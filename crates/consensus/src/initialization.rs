//! `INIT`: the first formation of a cluster, on empty directories or on backups.
//!
//! Invariant: every voter has answered, and none knows of a cluster. Whichever voters receive the
//! command choose the same coordinator, whose supervisor executes concurrent commands in turn.

use crate::context::{Command, Context, PROBE_TIMEOUT};
use crate::error::OperatorError;
use crate::formation_rules::{check_logs, check_new_cluster, describe_member};
use crate::message::{Request, Response};
use crate::network::describe_failure;
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use crate::session::TICK_INTERVAL;
use crate::supervisor::Supervisor;
use futures_util::future::join_all;
use std::cmp::Reverse;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// For voters that are still starting. It is below the 5 s after which redis-py resends a command.
const VOTER_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers the coordinator's `VOTER_TIMEOUT` and a formation.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(20);

/// Resolves once the coordinator has stored the first entry. From then on, an ordinary formation
/// completes the cluster after any crash.
pub async fn initialize_cluster(context: &Context) -> Result<(), OperatorError> {
    let (own, peers) = wait_for_voters(context).await?;
    let coordinator = (peers.iter().chain([&own]))
        .max_by_key(|node| (node.get_log_rank(), Reverse(&node.address)))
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
    let (reply, receiver) = oneshot::channel();
    drop(context.commands.send(Command::CreateCluster(reply)).await);
    let reason = "the voter is shutting down";
    (receiver.await).unwrap_or_else(|_| Err(OperatorError::Refused(reason.to_owned())))
}

/// Returns the states of this node and of the other voters, if they may form a new cluster.
async fn wait_for_voters(context: &Context) -> Result<(PeerState, Vec<PeerState>), OperatorError> {
    let started_at = Instant::now();
    loop {
        let own = context.read_peer_state().await?;
        if own.knows_cluster() {
            return Err(OperatorError::Refused(describe_member(&own)));
        }
        // A node that has probed this one as a voter of its cluster need not be in the flags.
        let mut addresses = &own.voters | &context.volatile.lock().discovered_voters;
        addresses.remove(&own.address);
        let probes = (addresses.iter())
            .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
        let (mut peers, mut failures) = (Vec::new(), Vec::new());
        for (address, result) in addresses.iter().zip(join_all(probes).await) {
            let is_required = own.voters.contains(address);
            match result {
                Ok(peer)
                    if peer.knows_voter(&own.address) || (is_required && peer.knows_cluster()) =>
                {
                    return Err(OperatorError::Refused(describe_member(&peer)));
                }
                Ok(peer) if is_required => peers.push(peer),
                Err(reason) if is_required => failures.push(format!("{address} ({reason})")),
                _ => {}
            }
        }
        check_new_cluster(&own, &peers).map_err(OperatorError::Refused)?;
        if failures.is_empty() {
            return Ok((own, peers));
        }
        if started_at.elapsed() >= scale_call_timeout(VOTER_TIMEOUT) {
            return Err(OperatorError::Refused(format!(
                "INIT needs all of --voters, but these are unreachable: {}",
                failures.join(", ")
            )));
        }
        sleep(TICK_INTERVAL).await;
    }
}

impl Supervisor {
    pub async fn create_cluster(&mut self) -> Result<(), OperatorError> {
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
