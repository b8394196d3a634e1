//! What a node does about a history that is no descendant of its own.
//!
//! Invariant: no node gives up client writes to a sibling history while it could be forced. Two
//! primaries that meet both refuse writes, and only `FAILOVER FORCE DISCARD` selects the survivor.

use crate::ancestry::Siblings;
use crate::context::Context;
use crate::host::LogEnd;
use crate::peer_state::PeerState;
use crate::survey::may_be_forced;

/// Updates the siblings of this node from its state `own`, and adds that of `peer` if it leads one.
/// A leader stores them in its next entry.
pub fn record_siblings(context: &Context, own: &PeerState, peer: Option<&PeerState>) {
    let mut siblings = context.siblings.lock();
    let leader = peer.filter(|peer| own.is_voter && peer.is_leading() && own.is_sibling(peer));
    if let Some(leader) = leader
        && (siblings.insert(leader.get_history_id(), leader.voters.clone())).is_none()
    {
        tracing::error!(
            leader.address,
            "found the primary of another forced history"
        );
    }
    let mut ancestry = own.ancestry.clone();
    ancestry.record_siblings(own.get_history_id(), &siblings);
    *siblings = ancestry.siblings;
}

/// Returns `None` without siblings.
pub fn describe_fork(siblings: &Siblings) -> Option<String> {
    let addresses: Vec<_> = siblings.values().flatten().map(String::as_str).collect();
    (!siblings.is_empty()).then(|| {
        format!(
            "this history and that of {} were forced independently; send FAILOVER FORCE DISCARD to \
             the node with the greatest log_rank in the history that must survive, and the nodes of \
             the other keep their data in abandoned/",
            addresses.join(", ")
        )
    })
}

/// Fails if the host must not follow `primary`, whose history ends at `end`. Returns whether the log
/// of this node predates the removal of its voters, so that it can diverge only through an old disk.
pub async fn check_primary(
    context: &Context,
    primary: &PeerState,
    end: LogEnd,
) -> Result<bool, String> {
    let own = context.read_peer_state().await.ok();
    let Some(own) = own.filter(|own| !own.conflicts_with(primary.history)) else {
        return Ok(false);
    };
    if own.supersedes(primary.history) {
        return Err("FAILOVER FORCE abandoned its history".to_owned());
    }
    if own.is_sibling(primary)
        && may_be_forced(context, &own)
        && context.host.has_client_write_outside(end, true).await
    {
        let reason = "its history and this node's were forced independently, and it lacks this \
            node's writes; this node keeps its data: send it FAILOVER FORCE DISCARD once that \
            primary is stopped, or move its data directory aside to follow that primary";
        return Err(reason.to_owned());
    }
    let is_removed = |address| primary.has_former_voter(address);
    Ok(own.history == primary.history
        && own.ancestry.revision < primary.ancestry.revision
        && (own.voters.iter().all(is_removed) || (own.is_fenced && is_removed(&own.address))))
}
