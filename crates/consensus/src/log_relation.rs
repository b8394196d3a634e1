//! Decides whether Raft can continue a peer's log from this node's.

use crate::context::Context;
use crate::entry::LogId;
use crate::peer_state::PeerState;
use std::io;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LogRelation {
    /// Raft can continue the peer's log from this node's.
    Continuable,
    /// The peer's log is empty, of another history, or older than this node's first entry.
    Disconnected,
    Diverged,
}

pub async fn compare_log(
    context: &Context,
    own: &PeerState,
    peer: &PeerState,
) -> io::Result<LogRelation> {
    if own.last_index == 0 && peer.last_index == 0 {
        return Ok(LogRelation::Continuable);
    }
    let (Some(last_log_id), true) = (peer.last_log_id, peer.history == own.history) else {
        return Ok(LogRelation::Disconnected);
    };
    let find_log_id = async |log_id: LogId| {
        let header = context.log.find_header(log_id.index).await?;
        io::Result::Ok(header.map(|header| header.log_id))
    };
    if find_log_id(last_log_id).await? == Some(last_log_id) {
        return Ok(LogRelation::Continuable);
    }
    Ok(match peer.commit_log_id {
        None if context.log.get_bounds().first_index == 1 => LogRelation::Continuable,
        None => LogRelation::Disconnected,
        Some(log_id) if log_id.index > own.last_index => LogRelation::Diverged,
        Some(log_id) => match find_log_id(log_id).await? {
            None => LogRelation::Disconnected,
            Some(own_log_id) if own_log_id == log_id => LogRelation::Continuable,
            Some(_) => LogRelation::Diverged,
        },
    })
}
