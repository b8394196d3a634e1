//! What consensus needs from the node that embeds it.
//!
//! Invariant: the log has one writer. It is the host between `start_following` and the completion
//! of `stop_following`, and consensus at all other times. The host may purge at any time, but
//! must keep the last entry that it has applied.

use crate::error::OperatorError;
use futures_util::future::BoxFuture;
use minicbor::{Decode, Encode};
use vecgraft_lifecycle::HostState;
use vecgraft_model::{Lineage, LogIndex, Position};

/// The history of the state that all entries of a log lead to.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct LogEnd {
    #[n(0)]
    pub lineage: Lineage,
    #[n(1)]
    pub position: Position,
}

/// The state machine that the log feeds, and the follower that fetches snapshots and entries.
pub trait Host: Send + Sync + 'static {
    /// Makes the host act as a read replica: it fetches a snapshot if it must, and appends
    /// committed entries, truncating the log where it conflicts with them.
    /// Calls alternate with `stop_following`, and the host starts out not following.
    fn start_following(&self);

    /// Resolves once the host no longer appends to, truncates or resets the log. The host goes on
    /// applying committed entries.
    fn stop_following(&self) -> BoxFuture<'_, ()>;

    /// Makes the host verify its store at the log's commit index and make it recoverable, although
    /// there is no primary. `HostState::may_vote` shows the success. Fails if the host has a primary.
    fn prepare_promotion(&self) -> Result<(), OperatorError>;

    /// Follows the log to its last entry, committed or not.
    fn read_log_end(&self) -> BoxFuture<'_, LogEnd>;

    /// Returns false only if the history up to `end` has every client write of this node, or is of
    /// another cluster.
    fn has_client_write_outside(
        &self,
        end: LogEnd,
        includes_uncommitted: bool,
    ) -> BoxFuture<'_, bool>;

    /// Called for each replication message, so it must not block.
    fn get_state(&self) -> HostState;

    /// Returns the last entry whose application has only work in memory left, which ends in any case.
    fn get_publishing_index(&self) -> LogIndex {
        0
    }
}
