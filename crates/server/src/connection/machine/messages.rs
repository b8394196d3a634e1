//! What the driver tells the machine, and what the machine answers.

use crate::requester::WaitReason;
use std::time::Instant;
use vecgraft_model::CommandError;

#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// The socket has delivered `byte_count`, which is 0 at the end of the input. The event's time
    /// precedes the read. `buffered_bytes` is all unparsed input afterwards.
    InputRead {
        byte_count: usize,
        buffered_bytes: usize,
        is_read_ahead: bool,
    },
    SocketEmpty {
        has_unexecuted_input: bool,
    },
    /// A FIN or a reset has arrived, possibly behind unread input.
    PeerClosed,
    /// Every complete request of `byte_count` bytes of input has been executed.
    InputParsed {
        byte_count: usize,
        request_count: usize,
        ends_inside_request: bool,
    },
    /// The driver has sent what the socket accepts. `is_blocked` if replies are left.
    OutputSent {
        byte_count: usize,
        is_blocked: bool,
    },
    Authenticated,
    /// `RESET`, where a password is required.
    Deauthenticated,
    WritePermitAcquired,
    /// A write has an `HINCRBY` or `HINCRBYFLOAT` without a version.
    IncrementSubmitted,
    /// The oldest pending write has its result.
    WriteFinished(Result<(), &'a CommandError>),
    /// A write was refused without being queued. Earlier ones may be pending.
    WriteRefused(&'a CommandError),
    /// The connection, which has no pending write, starts a command that waits for all write permits.
    HandoverRequested,
    /// The connection has dropped its input after `CloseReason::ClientMemoryLimit`.
    Evicted,
    /// No further request is executed.
    CloseStarted {
        is_error: bool,
    },
    /// The driver begins to close the sending side.
    OutputClosed,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Wait {
    /// For more input to parse.
    Input,
    /// For a future or a condition of the driver, which ends the wait itself.
    Request(WaitReason),
    /// Until the reply to one more request fits.
    ReplyCapacity,
    /// Before a turn of the other connections. It never sleeps.
    Yield,
    /// After `WriteDecision::ReadAhead`.
    Backlog { deadline: Option<Instant> },
    /// For the last replies to be sent or, after `Event::OutputClosed`, for the client to close.
    Close,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// Append input that was read ahead, or else that of the socket, to the parser's buffer. Input,
    /// or its end, ends the wait.
    Receive,
    /// Read one chunk from the socket, and keep it.
    ReadAhead,
    /// Read one chunk from the socket, and drop it.
    Discard,
    /// Answer some of `Buffers::unanswered_count` with the reason of the eviction. That ends the wait.
    RefuseRequests,
    /// The wait has ended.
    Proceed,
    /// Ask again after the next event or change of the status, and at `deadline`.
    Sleep { deadline: Option<Instant> },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Buffers {
    /// In the parser's buffer.
    pub input_bytes: usize,
    pub read_ahead_bytes: usize,
    /// A request that is being dropped has not ended.
    pub is_discarding_request: bool,
    /// Requests that were parsed or dropped, and have no slot in the reply queue.
    pub unanswered_count: usize,
    pub pending_write_count: usize,
    pub pending_write_bytes: usize,
    /// The memory of the encoded replies.
    pub reply_bytes: usize,
    /// A reply, encoded or pending, has not reached the socket.
    pub has_unsent_replies: bool,
}

/// The state of the budget that all clients share. `ClientRegistry` defines the levels.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    pub has_read_ahead_capacity: bool,
    pub has_pipeline_capacity: bool,
    pub is_low: bool,
    pub is_nearly_full: bool,
}

/// What another thread has asked of the connection. Each variant implies those before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum CloseRequest {
    #[default]
    None,
    /// Close, but answer a pipeline that has begun to write to its end.
    Drain,
    /// Start no further request.
    Immediate,
}

/// Everything outside the machine on which an action depends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Status {
    pub buffers: Buffers,
    pub budget: Budget,
    pub close_request: CloseRequest,
    pub is_shutting_down: bool,
    /// A handover waits for the write permits.
    pub is_handover_pending: bool,
    /// A read has found no input since the driver was last woken, and input will wake it.
    pub is_socket_empty: bool,
}
