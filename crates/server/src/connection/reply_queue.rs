//! A connection's replies, in request order, some of which wait for their writes to commit.

use super::output_buffer::OutputBuffer;
use super::transaction::ReplyShape;
use futures_util::FutureExt;
use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::task::unconstrained;
use vecgraft_cluster::PendingWrite;
use vecgraft_model::{CommandError, Position, TransactionResult};
use vecgraft_protocol::{ReplyWriter, RespVersion};

/// Capacity of an empty queue, so that an idle client does not keep its longest pipeline's memory.
const RETAINED_PENDING_COUNT: usize = 16;
/// The expected size of the replies that one connection's pending writes may produce. Their real
/// size is known only after the commit, when back-pressure would be too late.
const REPLY_WINDOW_BYTES: usize = 4 << 20;

/// What a submitted transaction holds and produces.
#[derive(Clone, Copy)]
pub struct WriteSize {
    pub request_bytes: usize,
    /// Only then can its reply be larger than its request.
    pub has_reads: bool,
}

struct PendingReply {
    write: PendingWrite,
    shape: ReplyShape,
    size: WriteSize,
    version: RespVersion,
    submit_time: Instant,
    /// Encoded replies to the requests between this write and the next.
    following_replies: Vec<u8>,
}

#[derive(Default)]
pub struct ReplyQueue {
    pub version: RespVersion,
    pub output: OutputBuffer,
    pending: VecDeque<PendingReply>,
    /// Sum of `following_replies` over all pending replies but the last.
    deferred_bytes: usize,
    /// Sum of `request_bytes` over all pending replies.
    request_bytes: usize,
    /// Number of pending replies that have reads.
    reading_write_count: usize,
    /// How many of those fit [`REPLY_WINDOW_BYTES`], going by the last ones. At least one may run.
    reading_write_window: usize,
    last_write_position: Position,
    last_acknowledgement_time: Option<Instant>,
    /// A write of the current burst has, or may have, taken effect.
    pub has_applied_write: bool,
}

impl ReplyQueue {
    /// Returns a writer for the reply to the current request.
    pub fn get_writer(&mut self) -> ReplyWriter<'_> {
        let buffer = match self.pending.back_mut() {
            Some(pending) => &mut pending.following_replies,
            None => self.output.get_last_chunk(),
        };
        ReplyWriter::new(buffer, self.version)
    }

    /// Makes `result` the reply to the current request. No write may be pending.
    pub fn write_result(
        &mut self,
        shape: &ReplyShape,
        result: Result<TransactionResult, CommandError>,
        accepts_writes: bool,
    ) {
        let may_resend = !self.has_applied_write && !accepts_writes;
        shape.write_result(&mut self.get_writer(), result, may_resend);
    }

    /// Makes the result of `write` the reply to the current request.
    pub fn push_write(&mut self, write: PendingWrite, shape: ReplyShape, size: WriteSize) {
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

    /// Encodes the replies of the oldest writes that have finished.
    pub fn poll_writes(&mut self, context: &mut Context, record_latency: impl Fn(Duration)) {
        while let Some(oldest) = self.pending.front_mut() {
            let Poll::Ready(result) = unconstrained(&mut oldest.write).poll_unpin(context) else {
                return;
            };
            let finished = self.pending.pop_front().expect("the queue has a front");
            let now = Instant::now();
            record_latency(now - finished.submit_time);
            self.has_applied_write |= matches!(result, Ok(_) | Err(CommandError::Timeout(_)));
            if let Ok(result) = &result {
                self.last_acknowledgement_time = Some(now);
                self.last_write_position = self.last_write_position.max(result.position);
            }
            let chunk = self.output.get_last_chunk();
            let old_length = chunk.len();
            let writer = &mut ReplyWriter::new(chunk, finished.version);
            (finished.shape).write_result(writer, result, !self.has_applied_write);
            let reply_bytes = chunk.len() - old_length;
            chunk.extend_from_slice(&finished.following_replies);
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
        }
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

    pub fn get_last_acknowledgement_time(&self) -> Option<Instant> {
        self.last_acknowledgement_time
    }

    /// Returns whether one more transaction with both reads and writes may be submitted.
    pub fn has_open_window(&self) -> bool {
        self.reading_write_count < self.reading_write_window.max(1)
    }

    /// Returns the memory of all encoded replies.
    pub fn get_reply_bytes(&self) -> usize {
        self.output.get_memory_bytes() + self.deferred_bytes + self.get_last_deferred_bytes()
    }

    /// Returns the memory of the writes that wait for their results.
    pub fn get_pending_write_bytes(&self) -> usize {
        self.request_bytes + self.pending.len() * size_of::<PendingReply>()
    }

    fn get_last_deferred_bytes(&self) -> usize {
        self.pending
            .back()
            .map_or(0, |pending| pending.following_replies.len())
    }
}
