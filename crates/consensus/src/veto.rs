//! Before a formation, each participant looks for evidence that all their disks are old.
//!
//! Invariant: no group forms while a participant reaches a node with a later commit, or while its
//! `--voters` names a silent node that can have one.

use crate::addresses::Addresses;
use crate::context::{Context, PROBE_TIMEOUT};
use crate::formation_rules::check_commits;
use crate::message::{Request, Response};
use crate::network::describe_failure;
use crate::peer_state::PeerState;
use crate::raft_clock::scale_call_timeout;
use crate::supervisor::Supervisor;
use crate::survey::{DISCOVERY_TIME, Survey, inspect_node};
use futures_util::future::{join, join_all, try_join, try_join_all};
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// Each formation takes this much longer if a known node is silent. A node that answers later claims
/// the group.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const PARTICIPANT_TIMEOUT: Duration = Duration::from_secs(3);
/// A survey connects to every known node, so it is not repeated at each tick.
const VETO_DURATION: Duration = Duration::from_millis(500);

impl Supervisor {
    /// Fails unless this node and `peers`, the other voters, all pass `check_other_nodes`.
    pub async fn check_participants(
        &mut self,
        own: &PeerState,
        peers: &[PeerState],
    ) -> Result<(), String> {
        let context = &self.context;
        if own.is_restored || (context.volatile.lock().has_forced && context.is_force_pending()) {
            return Ok(());
        }
        if let Some((time, reason)) = &self.veto
            && time.elapsed() < VETO_DURATION
        {
            return Err(reason.clone());
        }
        sleep_until(self.started_at + DISCOVERY_TIME).await;
        let calls = peers.iter().map(|peer| async {
            let request = Request::Inspect {
                sender: None,
                coordinator: Some(own.clone().into()),
                target: None,
            };
            match (context.call_peer(&peer.address, request, PARTICIPANT_TIMEOUT)).await {
                Ok(Response::Inspection(_)) => Ok(()),
                result => Err(format!(
                    "the voter {} does not take part: {}",
                    peer.address,
                    describe_failure(result)
                )),
            }
        });
        let calls = try_join_all(calls.collect::<Vec<_>>());
        let result = try_join(check_other_nodes(context, own), calls).await;
        self.veto = (result.as_ref().err()).map(|reason| (Instant::now(), reason.clone()));
        result.map(drop)
    }
}

/// Returns why this node takes part in no formation on the log of `coordinator`.
pub async fn check_other_nodes(context: &Context, coordinator: &PeerState) -> Result<(), String> {
    let own = (inspect_node(context).await).map_err(|error| error.to_string())?;
    let flag_voters = &Addresses::from_iter(context.config.voters.clone()) - &coordinator.voters;
    // These connections are kept, so that a distant node answers a later round.
    let probes = (flag_voters.iter())
        .map(|address| context.fetch_peer_state(address, Request::Probe(None), PROBE_TIMEOUT));
    let mut survey = Survey::default();
    let inspection = survey.inspect_nodes(context, &own, false);
    let inspection = timeout(scale_call_timeout(SURVEY_TIMEOUT), inspection);
    let (results, _) = join(join_all(probes.collect::<Vec<_>>()), inspection).await;
    let surveyed_nodes = survey.nodes.iter().map(|node| &node.state);
    let nodes: Vec<_> = surveyed_nodes.chain(results.iter().flatten()).collect();
    for node in nodes.iter().filter(|node| is_evidence(node, coordinator)) {
        context.discover_later_voters(coordinator, node);
        check_commits(coordinator, [*node])?;
        if coordinator.history.is_none() && node.knows_voter(&coordinator.address) {
            return Err(format!(
                "this directory is empty, but {} holds the data of a cluster in which this address is a voter; send FAILOVER FORCE to that node, or stop it to begin a new cluster",
                node.address
            ));
        }
    }
    let has_run = context.leadership_count.load(Ordering::Relaxed) > 0
        || (nodes.iter().chain([&&own.state])).any(|node| coordinator.counts_as_voter(node));
    let silent_voters: Vec<_> = (flag_voters.iter())
        .filter(|address| nodes.iter().all(|node| node.address != **address))
        .filter(|address| may_be_later_voter(context, &own.state, coordinator, address, has_run))
        .collect();
    match silent_voters.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "--voters names {silent_voters:?}, which the log does not have as voters, so this disk may be old; start them, remove them from --voters, or send FAILOVER FORCE"
        )),
    }
}

/// False if a commit that `node` knows of is no later than the log of `coordinator`, whatever its rank.
fn is_evidence(node: &PeerState, coordinator: &PeerState) -> bool {
    let history = node.known_commit.as_ref().map(|commit| commit.history);
    let is_related = match (history, coordinator.history) {
        (Some(left), Some(right)) if left == right => node.succeeds_voters_of(coordinator),
        (_, Some(_)) => node.supersedes(coordinator.history),
        (_, None) => true,
    };
    is_related && !node.is_fenced && !coordinator.voters.contains(&node.address)
}

/// True if `address`, which only `--voters` names, may have become a voter after the log of
/// `coordinator` ended. `has_run` says that a voter has kept running since that end.
fn may_be_later_voter(
    context: &Context,
    own: &PeerState,
    coordinator: &PeerState,
    address: &String,
    has_run: bool,
) -> bool {
    let durable = context.get_durable_state();
    // An emptied directory has seen only its current flags.
    let has_seen = own.knows_cluster() && durable.seen_voters.contains(address);
    let is_former_voter = has_seen || coordinator.has_former_voter(address);
    // Otherwise more of the flag's voters would have old disks than the fault model allows.
    let flag_voters = &durable.configured_voters;
    let is_minority = 2 * (&coordinator.voters & flag_voters).len() <= flag_voters.len();
    match is_former_voter {
        true => is_minority && !has_run,
        false => is_minority || own.address == coordinator.address,
    }
}
