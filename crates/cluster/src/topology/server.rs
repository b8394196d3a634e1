//! Answers the polls of one other node.

use super::copy_history;
use super::messages::{Poll, PollReply, PrimaryReply, Redirect};
use crate::NodeError;
use crate::context::Context;
use std::time::{Duration, Instant};
use tokio::time::timeout;
use vecgraft_model::{LogIndex, NodeAddress};
use vecgraft_transport::PeerConnection;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// What was sent on a connection so far.
#[derive(Default)]
struct PeerRecord {
    peer_address: Option<NodeAddress>,
    /// Latest nonce of the lineage that the peer holds.
    sent_nonce: Option<Option<u64>>,
    confirmed_index: Option<LogIndex>,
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

async fn answer_poll(context: &Context, peer: &mut PeerRecord, poll: Poll) -> PollReply {
    let topology = &context.topology;
    let voters = context.list_voters();
    let is_primary = context.is_leader() && !context.is_forced_history_pending();
    // Read before the history, which is complete if this is true.
    let is_serving = context.local.get_serving_store().is_some();
    let history = copy_history(context).filter(|_| is_primary);
    let Some((lineage, position)) = history else {
        let status = context.get_status();
        return PollReply::Redirect(Box::new(Redirect { status, voters }));
    };
    let nonce = lineage.get_latest_nonce();
    let is_new_leadership = peer.sent_nonce.replace(nonce) != Some(nonce);
    if is_new_leadership || peer.confirmed_index.is_none() {
        let confirmation = context.get_consensus().confirm_commit_index();
        let confirmation = timeout(CONFIRMATION_TIMEOUT, confirmation).await;
        peer.confirmed_index = confirmation.ok().and_then(Result::ok);
    }
    if let Some(store) = context.local.get_serving_store() {
        store.add_query_samples(poll.query_samples);
    }
    let upstream = {
        let mut registry = topology.registry.lock();
        if let Some(report) = poll.report {
            peer.peer_address = Some(report.status.address.clone());
            let status = report.status.clone();
            topology.directory.lock().add_status(status, Instant::now());
            registry.add_report(report, Instant::now());
        }
        registry.assign_upstream(peer.peer_address.as_deref())
    };
    let address = context.config.address.clone();
    PollReply::Primary(Box::new(PrimaryReply {
        lineage: is_new_leadership.then_some(lineage),
        position,
        is_serving,
        commit_index: context.log.get_bounds().commit_index,
        confirmed_index: peer.confirmed_index,
        upstream: upstream.unwrap_or_else(|| address.clone()),
        voters,
        nodes: poll.needs_nodes.then(|| context.list_nodes()),
        address,
    }))
}
