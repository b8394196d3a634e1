//! Compares the log of a node that is to be forced with those of the other nodes.
//!
//! Invariant: a node that has answered the survey and can be forced is never taken to lack later
//! writes without saying so.

use crate::context::Context;
use crate::host::LogEnd;
use crate::message::{Inspection, Request, Response};
use crate::network::describe_failure;
use crate::peer_state::PeerState;
use futures_util::future::join_all;
use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;
use vecgraft_model::{NodeAddress, Position};

/// The other node may have to read its whole log, or to finish loading a checkpoint.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(30);
/// For a node that cannot be forced, and so contributes only positions.
const POSITIONS_TIMEOUT: Duration = Duration::from_secs(2);

/// The client writes that this node lacks.
#[derive(Default)]
pub struct OtherWrites {
    /// The nodes that have some and can be forced, the latest log first.
    pub addresses: Vec<NodeAddress>,
    pub positions: Vec<Range<Position>>,
    /// Why the log of a node that can be forced was not compared.
    pub failure: Option<String>,
}

pub async fn answer_comparison(
    context: &Context,
    end: LogEnd,
    includes_uncommitted: bool,
) -> Response {
    let host = &context.host;
    if !(host.has_client_write_outside(end.clone(), includes_uncommitted)).await {
        return Response::HasOtherWrites(false, None);
    }
    let LogEnd { lineage, position } = host.read_log_end().await;
    let fork_position = lineage.find_fork_position(position, &end.lineage, end.position);
    let positions = fork_position.map(|fork| Position(fork.0 + 1)..Position(position.0 + 1));
    Response::HasOtherWrites(true, positions)
}

pub async fn find_other_writes(
    context: &Context,
    own: &PeerState,
    nodes: &[Inspection],
) -> OtherWrites {
    let mut nodes: Vec<_> = (nodes.iter())
        .filter(|node| node.state.history.is_some() && !node.state.is_backup)
        .collect();
    let mut writes = OtherWrites::default();
    if nodes.is_empty() {
        return writes;
    }
    nodes.sort_by_key(|node| Reverse(node.state.get_log_rank()));
    let end = &context.host.read_log_end().await;
    let comparisons = nodes.iter().map(|node| async move {
        let peer = &node.state;
        // As in Raft: a later leader of the same group has every entry that was committed before.
        let is_outvoted = own.history == peer.history
            && own.voters.contains(&peer.address)
            && own.last_log_id > peer.last_log_id;
        let request = Request::CompareLog {
            end: end.clone(),
            includes_uncommitted: !is_outvoted,
        };
        let timeout = match node.may_be_forced {
            true => COMPARISON_TIMEOUT,
            false => POSITIONS_TIMEOUT,
        };
        let channel = context.network.open_channel(&peer.address);
        channel.call(request, timeout).await
    });
    let results = join_all(comparisons.collect::<Vec<_>>()).await;
    for (node, result) in nodes.iter().zip(results) {
        let address = &node.state.address;
        match result {
            Ok(Response::HasOtherWrites(has_writes, range)) => {
                (writes.addresses)
                    .extend((has_writes && node.may_be_forced).then(|| address.clone()));
                let ranges = range.map(|range| node.state.ancestry.list_used_positions(range));
                writes.positions.extend(ranges.unwrap_or_default());
            }
            result if node.may_be_forced => {
                writes.failure = Some(format!(
                    "cannot compare this node's log with that of {address}: {}; try again",
                    describe_failure(result)
                ));
            }
            _ => {}
        }
    }
    writes
}
