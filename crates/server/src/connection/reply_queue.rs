//! A connection's replies, in request order, some of which wait for their writes to commit.

use super::output_buffer::OutputBuffer;
use crate::backend::PendingWrite;
use crate::clients::LARGE_BUFFER_BYTES;
use crate::reply_shape::{
    MAX_WRITE_REPLY_BYTES, ReplyShape, count_reply_bytes, discard_large_replies,
};
use crate::requester::EncodedCommands;
use futures_util::FutureExt;
use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::Instant;
use tokio::task::unconstrained;
use vecgraft_model::{CommandError, Position, TransactionResult};
use vecgraft_protocol::{ReplyWriter, RespVersion};

/// Capacity of an empty queue, so that an idle client does not keep its longest pipeline's memory.
const RETAINED_PENDING_COUNT: usize = 16;
/// The expected size of the replies that one connection's pending writes may produce. Their real
/// size is known only after the commit, when back-pressure would be too late.
const REPLY_WINDOW_BYTES: usize = 4 << 20;
/// A smaller result does not wait for capacity, because the budget of reads does not count it meanwhile.
pub const MIN_WAITING_RESULT_BYTES: usize = 1 << 20;

/// What a submitted transaction holds and produces.
#[derive(Clone, Copy)]
pub struct WriteSize {
    pub request_bytes: usize,
    /// Only then can its reply be larger than its request.
    pub has_reads: bool,
}

struct PendingReply<Write> {
    write: Write,
    shape: ReplyShape,
    size: WriteSize,
    version: RespVersion,
    submit_time: Instant,
    /// Encoded replies to the requests between this write and the next.
    following_replies: Vec<u8>,
}

/// Keeps `buffer` from being copied while a large reply is encoded. Spare capacity is not resident.
fn allocate_reply(buffer: &mut Vec<u8>, reply_bytes: usize) {
    if reply_bytes >= LARGE_BUFFER_BYTES {
        buffer.reserve(reply_bytes + reply_bytes / 2);
    }
}

pub struct ReplyQueue<Write> {
    pub version: RespVersion,
    pub output: OutputBuffer,
    /// The oldest pending write if none preceded it, for `SLOWLOG`. The others also wait for their pipeline.
    pub first_write: EncodedCommands,
    pending: VecDeque<PendingReply<Write>>,
    /// The result of the oldest pending write, and the size of its reservation, while it waits for capacity in the budget.
    unencoded_result: Option<(Result<TransactionResult, CommandError>, usize)>,
    /// Sum of `following_replies` over all pending replies but the last.
    deferred_bytes: usize,
    /// Sum of `request_bytes` over all pending replies.
    request_bytes: usize,
    /// Number of pending replies that have reads.
    reading_write_count: usize,
    /// How many of those fit [`REPLY_WINDOW_BYTES`], going by the last ones. At least one may run.
    reading_write_window: usize,
    last_write_position: Position,
}

impl<Write> Default for ReplyQueue<Write> {
    fn default() -> Self {
        Self {
            version: RespVersion::default(),
            output: OutputBuffer::default(),
            first_write: EncodedCommands::new(),
            pending: VecDeque::new(),
            unencoded_result: None,
            deferred_bytes: 0,
            request_bytes: 0,
            reading_write_count: 0,
            reading_write_window: 0,
            last_write_position: Position::default(),
        }
    }
}

impl<Write: PendingWrite> ReplyQueue<Write> {
    /// Returns a writer for the reply to the current request.
    pub fn get_writer(&mut self) -> ReplyWriter<'_> {
        self.get_sized_writer(0)
    }

    /// Like `get_writer`, for a reply of about `reply_bytes`.
    pub fn get_sized_writer(&mut self, reply_bytes: usize) -> ReplyWriter<'_> {
        let buffer = match self.pending.back_mut() {
            Some(pending) => &mut pending.following_replies,
            None => self.output.get_last_chunk(),
        };
        allocate_reply(buffer, reply_bytes);
        ReplyWriter::new(buffer, self.version)
    }

    /// Makes the result of `write` the reply to the current request.
    pub fn push_write(&mut self, write: Write, shape: ReplyShape, size: WriteSize) {
        self.request_bytes += size.request_bytes;
        self.reading_write_count += usize::from(size.has_reads);
        self.deferred_bytes += self.get_last_deferred_bytes();
        self.pending.push_back(PendingReply {
            write,
            shape,
            size,
            version: self.version,
            submit_time: Instant::now(),
            following_replies: Vec::new(),
        });
    }

    /// Returns `Some` if the oldest pending write has finished, with the bytes to reserve for its reply.
    pub fn poll_oldest_write(&mut self, context: &mut Context) -> Option<usize> {
        let oldest = self.pending.front_mut()?;
        if self.unencoded_result.is_none()
            && let Poll::Ready(result) = unconstrained(&mut oldest.write).poll_unpin(context)
        {
            let result_bytes = result.as_ref().map_or(0, count_reply_bytes);
            let is_large = oldest.size.has_reads && result_bytes > MAX_WRITE_REPLY_BYTES;
            self.unencoded_result = Some((result, usize::from(is_large) * result_bytes));
        }
        self.unencoded_result
            .as_ref()
            .map(|(_, reservation_bytes)| *reservation_bytes)
    }

    /// Encodes the reply for which `poll_oldest_write` has returned `Some`, and returns the time of its
    /// submission. `report_result` returns whether an error may provoke a resend.
    pub fn encode_oldest_write(
        &mut self,
        is_reserved: bool,
        report_result: impl FnOnce(Result<(), &CommandError>, &ReplyShape) -> bool,
    ) -> Instant {
        let (mut result, reservation_bytes) =
            self.unencoded_result.take().expect("a write has finished");
        let finished = self.pending.pop_front().expect("the queue has a front");
        match is_reserved {
            true => allocate_reply(self.output.get_last_chunk(), reservation_bytes),
            false => discard_large_replies(&mut result),
        }
        let may_resend = report_result(result.as_ref().map(drop), &finished.shape);
        if let Ok(result) = &result {
            self.last_write_position = self.last_write_position.max(result.position);
        }
        let chunk = self.output.get_last_chunk();
        let old_length = chunk.len();
        let writer = &mut ReplyWriter::new(chunk, finished.version);
        finished.shape.write_result(writer, result, may_resend);
        let reply_bytes = chunk.len() - old_length;
        (self.output.get_last_chunk()).extend_from_slice(&finished.following_replies);
        self.request_bytes -= finished.size.request_bytes;
        if finished.size.has_reads {
            self.reading_write_count -= 1;
            // The window doubles with each round trip, and shrinks at once.
            self.reading_write_window =
                (self.reading_write_window + 1).min(REPLY_WINDOW_BYTES / reply_bytes);
        }
        if self.pending.is_empty() {
            self.pending.shrink_to(RETAINED_PENDING_COUNT);
        } else {
            self.deferred_bytes -= finished.following_replies.len();
        }
        finished.submit_time
    }

    /// Returns whether every reply has reached the socket.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.output.get_unsent_bytes().is_empty()
    }

    pub fn get_pending_write_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_last_write_position(&self) -> Position {
        self.last_write_position
    }

    /// Returns whether one more transaction with both reads and writes may be submitted.
    /// Earlier replies do not bound later ones, so those that would not wait must fit `max_bytes`.
    pub fn has_open_window(&self, max_bytes: usize) -> bool {
        let max_count = max_bytes / MIN_WAITING_RESULT_BYTES;
        self.reading_write_count < self.reading_write_window.min(max_count).max(1)
    }

    /// Returns the memory of all encoded replies.
    pub fn get_reply_bytes(&self) -> usize {
        self.output.get_memory_bytes() + self.deferred_bytes + self.get_last_deferred_bytes()
    }

    /// Returns the memory of the writes that wait for their results.
    pub fn get_pending_write_bytes(&self) -> usize {
        self.request_bytes + self.pending.len() * size_of::<PendingReply<Write>>()
    }

    fn get_last_deferred_bytes(&self) -> usize {
        self.pending
            .back()
            .map_or(0, |pending| pending.following_replies.len())
    }
}
