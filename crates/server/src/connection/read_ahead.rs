//! Input that is taken from the socket before the connection is ready to execute it.
//!
//! A client that sends a whole pipeline before it reads blocks while the node does not read, times
//! out, and resends writes that were applied. A client that reads while it sends must be slowed down
//! instead, but the two look alike. So a waiting connection reads at a minimum rate; at any rate if it
//! has begun to write and the client budget is ample; and up to that budget while its client takes
//! no replies.

use super::socket::{Socket, get_tcp_stream};
use bytes::{BufMut, BytesMut};
use futures_util::FutureExt;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};

const CHUNK_BYTES: usize = 16 << 10;
const INTERVAL: Duration = Duration::from_millis(250);
/// Linux wakes a blocked sender once a third of its send buffer, up to 4 MiB, is free. At this rate
/// that takes under a second.
const MIN_BYTES_PER_INTERVAL: usize = 512 << 10;

#[derive(Default)]
pub struct ReadAhead {
    chunks: VecDeque<Vec<u8>>,
    has_ended: bool,
    timer: Option<Pin<Box<Sleep>>>,
    /// Bytes that the socket has delivered in this interval, other than ahead.
    received_bytes: usize,
    /// Bytes by which the last interval fell short of the minimum, less those read ahead since.
    missing_bytes: usize,
}

impl ReadAhead {
    /// Counts bytes that the connection has read by itself.
    pub fn count_received_bytes(&mut self, byte_count: usize) {
        self.received_bytes = self.received_bytes.saturating_add(byte_count);
    }

    /// Returns whether the connection reads at less than the minimum rate, and wakes `context` when
    /// that may have changed.
    pub fn poll_minimum_rate(&mut self, context: &mut Context) -> bool {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(INTERVAL)));
        while timer.poll_unpin(context).is_ready() {
            timer.as_mut().reset(Instant::now() + INTERVAL);
            let received_bytes = std::mem::take(&mut self.received_bytes);
            self.missing_bytes = MIN_BYTES_PER_INTERVAL.saturating_sub(received_bytes);
        }
        self.missing_bytes > 0
    }

    /// Reads at most one chunk. Returns its length, which is 0 at the end of the input.
    pub fn poll_chunk(
        &mut self,
        socket: &mut Socket,
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        if self.has_ended {
            return Poll::Ready(Ok(0));
        }
        ready!(get_tcp_stream(socket).poll_read_ready(context))?;
        let mut chunk = (self.chunks.pop_back_if(|chunk| chunk.len() < CHUNK_BYTES))
            .unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES));
        let free_bytes = CHUNK_BYTES - chunk.len();
        let mut free_space = (&mut chunk).limit(free_bytes);
        let result = tokio_util::io::poll_read_buf(Pin::new(socket), context, &mut free_space);
        if !chunk.is_empty() {
            self.chunks.push_back(chunk);
        }
        let byte_count = ready!(result)?;
        self.missing_bytes = self.missing_bytes.saturating_sub(byte_count);
        self.has_ended = byte_count == 0;
        Poll::Ready(Ok(byte_count))
    }

    /// Appends the oldest chunk to `input`, and returns its length.
    pub fn move_chunk(&mut self, input: &mut BytesMut) -> Option<usize> {
        let chunk = self.chunks.pop_front()?;
        input.extend_from_slice(&chunk);
        if self.chunks.is_empty() {
            self.discard_chunks();
        }
        Some(chunk.len())
    }

    pub fn discard_chunks(&mut self) {
        self.chunks = VecDeque::new();
    }

    /// Every chunk but the last is full.
    pub fn get_input_bytes(&self) -> usize {
        (self.chunks.back()).map_or(0, |chunk| {
            self.get_memory_bytes() - CHUNK_BYTES + chunk.len()
        })
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Returns whether the client has closed at least its sending side.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES
    }
}
