//! What the executor of a request may do with the connection that sent it.

use crate::clients::Client;
use crate::reply_shape::ReplyShape;
use crate::write_order::WriteScope;
use bytes::Bytes;
use smallvec::SmallVec;
use std::io;
use std::time::{Duration, Instant};
use vecgraft_model::{
    CommandError, DataCommand, Position, ReadCommand, SearchResponse, Transaction,
    TransactionResult,
};
use vecgraft_protocol::{ProtocolError, RespVersion};
use vecgraft_store::ReplyCharge;

#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the client closed the connection")]
    EndOfInput,
    #[error("QUIT, CLIENT KILL, demotion or shutdown")]
    CloseRequested,
    #[error("ERR Protocol error: {0}")]
    Protocol(#[from] ProtocolError),
    /// A web page could otherwise send commands to a loopback port in the body of a request.
    #[error("ERR this port speaks RESP, not HTTP; see --http-port")]
    HttpRequest,
    #[error("OOM the buffers of all clients exceed --max-client-memory {0}")]
    ClientMemoryLimit(usize),
    #[error("the client did not authenticate within {0:?}")]
    AuthenticationTimeout(Duration),
    #[error("the client read no reply for {0:?}")]
    OutputTimeout(Duration),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a request waits for. It decides when the wait fails, and how much input is read meanwhile.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum WaitReason {
    /// A turn to execute a read. The wait fails soon after the input has ended.
    Queue,
    /// A read that runs on the pool or on another node. If the input has ended, the wait fails 5 s after
    /// the request began, or 250 ms if other reads wait for it.
    Execution { is_contended: bool },
    /// An index, a holder or a position. If the input has ended, no later write of the pipeline starts.
    Data,
    /// A command that can block for ever, such as `WAIT`. The wait fails once the connection must close.
    Blocked,
    /// The wait fails only if no reply can be sent.
    Other,
}

/// The request of each command as the client sent it, `WITHPOSITION` included.
pub type EncodedCommands = SmallVec<[Bytes; 1]>;

/// One read, or those of one `MULTI`. They run at one position.
#[derive(Default)]
pub struct ReadRequest {
    pub reads: SmallVec<[ReadCommand; 1]>,
    pub encoded: EncodedCommands,
    pub min_position: Option<Position>,
    pub shape: ReplyShape,
    /// The time for which a peer has had the read without answering it. It counts toward the deadline.
    pub forwarding_wait: Duration,
}

/// One write, or one `MULTI` with a write.
pub struct WriteRequest {
    pub transaction: Transaction,
    pub scope: WriteScope,
    pub encoded: EncodedCommands,
    /// About the memory that `transaction` holds.
    pub byte_count: usize,
    pub min_position: Option<Position>,
    pub version: RespVersion,
    /// Precedes the arrival of the request. A write of its keys since then may be its client's later one.
    pub conflict_start: Instant,
    /// Follows the arrival of the request.
    pub arrival_bound: Instant,
}

pub fn has_reads(transaction: &[DataCommand]) -> bool {
    (transaction.iter()).any(|command| matches!(command, DataCommand::Read(_)))
}

/// An executor writes exactly one reply for each request, in order, and awaits only these methods.
pub trait Requester: Send {
    fn get_loop_index(&self) -> usize;

    fn get_resp_version(&self) -> RespVersion;

    /// Returns `None` if another process has sent the request for its client.
    fn find_client(&self) -> Option<&Client> {
        None
    }

    /// Returns whether that process is overloaded.
    fn is_sender_overloaded(&self) -> bool {
        false
    }

    /// Returns when the current request was read from the socket or, if that is later, when the client
    /// last resumed reading replies.
    fn get_arrival_time(&self) -> Instant;

    /// The rest of an upload counts as having arrived with the current request.
    fn get_newest_arrival_time(&self) -> Instant;

    /// Returns the position of the connection's last acknowledged write.
    fn get_written_position(&self) -> Position;

    /// Sends replies and reads ahead until `future` finishes. Drops it on an error.
    fn wait_for<T>(
        &mut self,
        reason: WaitReason,
        future: impl Future<Output = T> + Send,
    ) -> impl Future<Output = Result<T, CloseReason>> + Send
    where
        T: Send;

    /// Returns whether a reply of `byte_count` may be written now. No wait may precede that.
    fn try_reserve_reply(&mut self, byte_count: usize) -> bool;

    /// Like `try_reserve_reply`. A requester whose replies count toward the budget of reads takes the reply's charge.
    fn try_reserve_charged_reply(&mut self, byte_count: usize, _: &mut ReplyCharge) -> bool {
        self.try_reserve_reply(byte_count)
    }

    /// Like `try_reserve_reply`, but waits for capacity, which stays charged until the reply is written.
    fn reserve_reply(
        &mut self,
        byte_count: usize,
    ) -> impl Future<Output = Result<bool, CloseReason>> + Send;

    /// Call it after writing deferred replies. It waits while the client leaves too many unread.
    fn finish_deferred_reply(&mut self) -> impl Future<Output = Result<(), CloseReason>> + Send {
        std::future::ready(Ok(()))
    }

    fn write_result(&mut self, shape: &ReplyShape, result: Result<TransactionResult, CommandError>);

    /// Like `write_result` for a single search, without an allocation.
    fn write_search_response(&mut self, shape: &ReplyShape, response: &SearchResponse);
}
