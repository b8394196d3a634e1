//! What a node does about a history that is no descendant of its own.
//!
//! Invariant: no node gives up client writes to a sibling history while it could be forced. Two
//! primaries that meet both refuse writes, and only `FAILOVER FORCE DISCARD` selects the survivor.

use crate::ancestry::Siblings;
use crate::context::Context;
use crate::host::LogEnd;
use crate::peer_state::PeerState;
use crate::survey::may_be_forced;
use std::ops::Range;
use vecgraft_model::Position;

/// For the writes that a sibling accepts until it learns of the fork too.
const SIBLING_POSITION_MARGIN: u64 = 1 << 16;

/// Updates the siblings of this node from its state `own`, and adds that of `peer` if it leads one.
/// A leader stores them in its next entry.
pub fn record_siblings(context: &Context, own: &PeerState, peer: Option<&PeerState>) {
    let mut forks = context.forks.lock();
    let leader = peer.filter(|peer| own.is_voter && peer.is_leading() && own.is_sibling(peer));
    if let Some(leader) = leader
        && (forks
            .siblings
            .insert(leader.get_history_id(), leader.voters.clone()))
        .is_none()
    {
        forks.positions.extend(list_sibling_positions(own, leader));
        tracing::error!(
            leader.address,
            "found the primary of another forced history"
        );
    }
    let mut ancestry = own.ancestry.clone();
    ancestry.record_siblings(own.get_history_id(), &forks);
    forks.siblings = ancestry.siblings;
    if forks.siblings.is_empty() {
        forks.positions.clear();
    }
}

/// Returns the positions that `sibling` uses from its first force that `own` does not share.
fn list_sibling_positions(own: &PeerState, sibling: &PeerState) -> Vec<Range<Position>> {
    let Some((latest_force, others)) = sibling.ancestry.skipped_positions.split_last() else {
        return Vec::new();
    };
    let is_shared = |range: &&Range<Position>| {
        (own.ancestry.skipped_positions.iter())
            .any(|own_range| own_range.start <= range.start && range.end <= own_range.end)
    };
    let earlier_starts = others
        .iter()
        .filter(|range| !is_shared(range))
        .map(|range| range.end);
    let start = earlier_starts.fold(latest_force.end, Ord::min);
    let position = sibling.position.unwrap_or_default().max(latest_force.end);
    (sibling.ancestry).list_used_positions(start..Position(position.0 + SIBLING_POSITION_MARGIN))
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
        && context
            .host
            .has_client_write_outside(end.clone(), true)
            .await
    {
        let reason = "its history and this node's were forced independently, and it lacks this \
            node's writes; this node keeps its data: send it FAILOVER FORCE DISCARD once that \
            primary is stopped, or move its data directory aside to follow that primary";
        return Err(reason.to_owned());
    }
    let is_removed = |address| primary.has_former_voter(address);
    let predates_removal = own.history == primary.history
        && own.ancestry.revision < primary.ancestry.revision
        && (own.voters.iter().all(is_removed) || (own.is_fenced && is_removed(&own.address)));
    // The removal itself can have been made on an old disk.
    if predates_removal {
        let LogEnd { lineage, position } = context.host.read_log_end().await;
        let early_end = lineage.find_early_end(position, &end.lineage);
        return Ok(!own.proves_old_disk_of(primary, early_end));
    }
    Ok(false)
}
