//! Decides from the other nodes whether `FAILOVER FORCE` may proceed.
//!
//! Invariants: a force is visible to others before it surveys them, so of two simultaneous forces that
//! reach each other or a common node, at most one proceeds. A refusal or an accepted connection shows
//! that a node exists.

use crate::context::Context;
use crate::error::OperatorError;
use crate::fork::describe_fork;
use crate::formation_rules::has_running_quorum;
use crate::hung_nodes::{find_unforced_voter, has_seen_all_surveys};
use crate::log_comparison::OtherWrites;
use crate::message::Inspection;
use crate::peer_state::PeerState;
use crate::session::TICK_INTERVAL;
use crate::status::ForceMode;
use crate::supervisor::Supervisor;
use crate::survey::{Survey, inspect_node};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// For a silent process to answer, or for the force of another node to end.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the state of this node, the other nodes that have answered, and the result of
/// `check_failures`.
pub async fn survey_before_force(
    context: &Context,
    mode: ForceMode,
) -> Result<(PeerState, Vec<Inspection>, Result<(), String>), OperatorError> {
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    loop {
        let own = inspect_node(context).await?;
        let mut survey = Survey::default();
        survey.inspect_nodes(context, &own, true).await;
        let states: Vec<_> = (survey.nodes.iter().chain([&own]).map(|node| &node.state)).collect();
        check_primary_absence(&states)?;
        let indirect_nodes = survey.inspect_indirectly(context, &own.state).await;
        if let Some(address) = find_unforced_voter(context) {
            survey.silent_addresses.remove(&address);
        }
        let may_wait = Instant::now() < deadline;
        let get_rank = |node: &PeerState| (node.get_log_rank(), node.address.clone());
        let contenders =
            (survey.nodes.iter().chain(&indirect_nodes)).filter(|node| node.is_force_pending);
        match contenders.map(|node| get_rank(&node.state)).max() {
            // It withdraws unless its survey has missed this force.
            Some(rank) if may_wait && rank < get_rank(&own.state) => {}
            Some((_, address)) => {
                let reason = format!("{address} is reachable and is executing FAILOVER FORCE");
                return Err(OperatorError::Refused(reason));
            }
            None if mode == ForceMode::KeepWrites
                && may_wait
                && !survey.silent_addresses.is_empty() => {}
            None => {
                let result = check_failures(context, &own, &survey, &indirect_nodes);
                return Ok((own.state, survey.nodes, result));
            }
        }
        sleep(TICK_INTERVAL).await;
    }
}

/// Fails if one of `nodes` accepts writes, or soon will. A history that has met a sibling does not.
fn check_primary_absence(nodes: &[&PeerState]) -> Result<(), OperatorError> {
    let is_forked = |node: &PeerState| {
        (nodes.iter())
            .any(|other| other.history == node.history && !other.ancestry.siblings.is_empty())
    };
    let is_primary = |node: &&&PeerState| node.is_leading() && !is_forked(node);
    if let Some(node) = nodes.iter().find(is_primary) {
        let address = node.address.clone();
        return Err(OperatorError::PrimaryIsReachable { address });
    }
    let unforked_nodes = nodes.iter().copied().filter(|node| !is_forked(node));
    match has_running_quorum(&unforked_nodes.collect::<Vec<_>>()) {
        true => Err(OperatorError::Refused(
            "a majority of the voters is reachable and is electing a primary".to_owned(),
        )),
        false => Ok(()),
    }
}

/// Fails for a node that runs, and whose log cannot be compared with that of `own`. A silent read replica
/// holds no write that a client was promised there unless it was forced, and otherwise counts as down.
fn check_failures(
    context: &Context,
    own: &Inspection,
    survey: &Survey,
    indirect_nodes: &[Inspection],
) -> Result<(), String> {
    let may_have_led = |address: &&String| {
        let names_address = |node: &Inspection| {
            node.state.list_related_voters().contains(*address)
                || (node.primary_candidates.iter()).any(|addresses| addresses.contains(*address))
        };
        !has_seen_all_surveys(context)
            || context.config.voters.contains(address)
            || survey.nodes.iter().chain([own]).any(names_address)
    };
    let own = &own.state;
    let may_have_writes = |node: &&Inspection| {
        let is_later =
            node.state.get_log_rank() > own.get_log_rank() || own.is_sibling(&node.state);
        node.state.is_leading() || (node.may_be_forced && is_later)
    };
    let indirect_nodes = (indirect_nodes.iter().filter(may_have_writes))
        .map(|node| (&node.state.address, "only other nodes reach it"));
    let silent_nodes = (survey.silent_addresses.iter().filter(may_have_led))
        .map(|address| (address, "it accepts connections, but does not answer"));
    let refusals = (survey.refusals.iter()).map(|(address, reason)| (address, reason.as_str()));
    refusals.chain(indirect_nodes).chain(silent_nodes).next().map_or(Ok(()), |(address, reason)| {
        Err(format!(
            "{address} may have client writes that this node lacks, and cannot be compared with it ({reason}); repair or stop that node, or send FAILOVER FORCE DISCARD"
        ))
    })
}

impl Supervisor {
    /// Fails if a force of `own` would abandon client writes that a force of another node would keep.
    pub fn check_other_writes(
        &mut self,
        own: &PeerState,
        peers: &[Inspection],
        writes: &OtherWrites,
    ) -> Result<(), String> {
        if let Some(reason) = describe_fork(&self.context.forks.lock().siblings) {
            return Err(reason);
        }
        // A backup begins another cluster, which no node of the original would follow.
        if own.is_backup {
            return match peers.iter().find(|peer| peer.state.known_commit.is_some()) {
                Some(peer) => Err(format!(
                    "this node holds a backup, and {} belongs to the original cluster; send FAILOVER FORCE to that node, or restore under another --cluster-name",
                    peer.state.address
                )),
                None => Ok(()),
            };
        }
        writes.failure.clone().map_or(Ok(()), Err)?;
        // A node that an earlier comparison has named keeps its writes while it is out of reach.
        let (compared_log_id, addresses) = &mut self.nodes_with_other_writes;
        addresses.retain(|address| {
            *compared_log_id == own.last_log_id
                && peers.iter().all(|peer| peer.state.address != *address)
        });
        addresses.splice(..0, writes.addresses.iter().cloned());
        *compared_log_id = own.last_log_id;
        match &addresses[..] {
            [] => Ok(()),
            addresses => Err(format!(
                "this node lacks client writes that are on {}; send FAILOVER FORCE to {}, or send FAILOVER FORCE DISCARD to this node to leave those writes in abandoned/",
                addresses.join(", "),
                addresses[0]
            )),
        }
    }
}
