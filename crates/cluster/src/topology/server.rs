//! Answers the polls of one other node.

use super::messages::{Poll, PollReply, PrimaryReply, Redirect};
use super::node_list::{renew_streamed_list, select_list};
use super::{copy_history, get_cluster_id};
use crate::NodeError;
use crate::context::Context;
use futures_util::future::BoxFuture;
use std::time::{Duration, Instant};
use tokio::time::timeout;
use vecgraft_consensus::{PeerState, Role};
use vecgraft_model::{Cursor, LogIndex, NodeAddress};
use vecgraft_transport::PeerConnection;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// What was sent on a connection so far.
#[derive(Default)]
struct PeerRecord<'a> {
    peer_address: Option<NodeAddress>,
    /// Latest nonce of the lineage that the peer holds.
    sent_nonce: Option<Option<u64>>,
    confirmed_index: Option<LogIndex>,
    /// A confirmation that has outlasted a poll, with the latest nonce at its start.
    pending_confirmation: Option<(Option<u64>, BoxFuture<'a, Option<LogIndex>>)>,
}

pub(crate) async fn answer_polls(
    context: &Context,
    mut connection: PeerConnection,
) -> Result<(), NodeError> {
    let mut peer = PeerRecord::default();
    let result = async {
        loop {
            let poll = connection.receive_unless_idle(IDLE_TIMEOUT).await?;
            let reply = answer_poll(context, &mut peer, poll).await;
            connection.send(&reply).await?;
        }
    }
    .await;
    if let Some(address) = &peer.peer_address {
        context.topology.registry.lock().remove_node(address);
    }
    result
}

async fn answer_poll<'a>(context: &'a Context, peer: &mut PeerRecord<'a>, poll: Poll) -> PollReply {
    let topology = &context.topology;
    context.get_consensus().record_nodes(&poll.address);
    let get_history = || {
        let Role::Leader { first_index, .. } = context.get_role() else {
            return None;
        };
        let is_primary = !context.is_forced_history_pending()
            && (context.local.get_lifecycle()).may_report_history(first_index);
        copy_history(context).filter(|_| is_primary)
    };
    let role = context.get_role();
    let mut history = get_history();
    if let (Some(claim), Some((lineage, _)), Role::Leader { leadership_id, .. }) =
        (poll.claim, &history, role)
        && claim.nonce == lineage.get_latest_nonce()
    {
        let claimant = claim.state.unwrap_or_else(|| PeerState {
            address: claim.address,
            voters: claim.voters.into_iter().collect(),
            ..PeerState::default()
        });
        (context.get_consensus()).report_lost_writes(leadership_id, claimant, claim.early_end);
    }
    let mut is_history_complete = false;
    if let Some((lineage, _)) = &history
        && (peer.sent_nonce != Some(lineage.get_latest_nonce()) || peer.confirmed_index.is_none())
    {
        peer.confirmed_index = None;
        let confirmed_nonce = lineage.get_latest_nonce();
        let pending = &mut peer.pending_confirmation;
        pending.take_if(|(nonce, _)| *nonce != confirmed_nonce);
        let is_after_poll = pending.is_none();
        let confirmation = async {
            let confirm = async { context.get_consensus().confirm_commit_index().await.ok() };
            let (_, confirm) = pending.get_or_insert((confirmed_nonce, Box::pin(confirm)));
            let index = confirm.await;
            *pending = None;
            let index = index?;
            peer.confirmed_index = Some(index);
            context.local.get_serving_store()?;
            let is_applied = |cursor: &Cursor| cursor.log_index >= index;
            context.local.wait_for_cursor(is_applied).await;
            is_after_poll.then_some(())
        };
        is_history_complete = timeout(CONFIRMATION_TIMEOUT, confirmation).await == Ok(Some(()));
        history = get_history();
        // The index must be confirmed after the leadership that the reply names has begun.
        if (history.as_ref()).is_some_and(|(new, _)| new.get_latest_nonce() != confirmed_nonce) {
            (peer.confirmed_index, is_history_complete) = (None, false);
        }
    }
    let voters = context.list_voters();
    let Some((lineage, position)) = history else {
        let (status, consensus) = (context.get_status(), context.get_consensus_status());
        let cluster_id = get_cluster_id(context);
        // The voters of an empty node are those of its flags, which may name a reused address.
        let is_empty =
            cluster_id.is_none() && context.get_consensus().list_committed_voters().is_empty();
        return PollReply::Redirect(Box::new(Redirect {
            has_old_disk: consensus.is_fenced && consensus.voters.is_empty(),
            status,
            voters: if is_empty { Vec::new() } else { voters },
            cluster_id,
            bound_cluster_id: context.get_consensus().get_bound_cluster_id(),
        }));
    };
    let nonce = lineage.get_latest_nonce();
    let is_new_leadership = peer.sent_nonce.replace(nonce) != Some(nonce);
    let peer_state = match is_new_leadership {
        true => context.get_consensus().read_peer_state().await,
        false => None,
    };
    if let Some(store) = context.local.get_serving_store() {
        store.add_query_samples(poll.query_samples);
    }
    let assignment = poll.report.and_then(|report| {
        peer.peer_address = Some(report.status.address.clone());
        let status = report.status.clone();
        let first_index = context.log.get_bounds().first_index;
        let assignment = (topology.registry.lock()).add_report(
            report,
            &context.config.address,
            first_index,
            Instant::now(),
        );
        topology.directory.lock().add_status(status, Instant::now());
        assignment
    });
    let inherited_count = topology
        .directory
        .lock()
        .count_inherited_nodes(Instant::now());
    let node_count = inherited_count + topology.registry.lock().count_nodes();
    renew_streamed_list(context, nonce, node_count);
    let is_voter = (peer.peer_address.as_ref()).is_some_and(|address| voters.contains(address));
    let address = context.config.address.clone();
    PollReply::Primary(Box::new(PrimaryReply {
        lineage: is_new_leadership.then_some(lineage),
        position,
        is_history_complete,
        commit_index: context.log.get_bounds().commit_index,
        cluster_unix_ms: context.get_consensus().get_cluster_unix_ms(),
        confirmed_index: peer.confirmed_index,
        assignment,
        voters,
        node_count,
        nodes: (poll.needs_nodes).then(|| select_list(context, nonce, is_voter)),
        address,
        peer_state,
        backlog_index: is_voter.then(|| topology.find_backlog_index()).flatten(),
    }))
}
