//! A connection's unparsed input: the parser's buffer, and the chunks that were read ahead of it.

use bytes::{BufMut, BytesMut};
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::io::AsyncRead;
use tokio_util::io::poll_read_buf;
use vecgraft_protocol::{ProtocolError, RequestCounter, RequestLimits};

/// Holds several requests with a vector each, and is small enough for every idle client.
const BUFFER_BYTES: usize = 32 << 10;
/// Free space for a socket read, so that one call takes a whole typical request.
const CHUNK_BYTES: usize = 16 << 10;
/// A larger request gets the capacity for any request, because growth would copy it.
const MAX_COPIED_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Default, PartialEq)]
enum Allocation {
    #[default]
    None,
    Standard,
    Grown,
}

#[derive(Default)]
pub struct InputBuffer {
    /// The parser's buffer.
    pub bytes: BytesMut,
    /// The reservation of a large request that has not arrived completely.
    pub reserved_bytes: usize,
    allocation: Allocation,
    /// They follow `bytes`. All but the last are full.
    chunks: VecDeque<Vec<u8>>,
    /// Follows the requests that are dropped. An eviction can begin inside one.
    request_counter: RequestCounter,
}

impl InputBuffer {
    /// Appends to `bytes`, and returns 0 at the end of the input. No chunk may be left.
    pub fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        assert!(
            self.chunks.is_empty(),
            "the chunks precede the socket's input"
        );
        self.allocate_free_space();
        poll_read_buf(socket, context, &mut self.bytes)
    }

    /// Reads at most one chunk, and returns 0 at the end of the input.
    pub fn poll_read_ahead(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        let mut chunk = (self.chunks.pop_back_if(|chunk| chunk.len() < CHUNK_BYTES))
            .unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES));
        let free_bytes = CHUNK_BYTES - chunk.len();
        let result = poll_read_buf(socket, context, &mut (&mut chunk).limit(free_bytes));
        if !chunk.is_empty() {
            self.chunks.push_back(chunk);
        }
        result
    }

    /// Appends the oldest chunk to `bytes`, and returns false if there is none.
    pub fn move_chunk(&mut self) -> bool {
        let Some(chunk) = self.chunks.pop_front() else {
            return false;
        };
        self.allocate_free_space();
        self.bytes.extend_from_slice(&chunk);
        if self.chunks.is_empty() {
            self.discard_chunks();
        }
        true
    }

    pub fn discard_chunks(&mut self) {
        self.chunks = VecDeque::new();
    }

    fn allocate_free_space(&mut self) {
        if self.allocation == Allocation::None {
            self.replace_buffer();
        } else if self.bytes.len() >= CHUNK_BYTES {
            self.allocation = Allocation::Grown;
        }
        self.bytes.reserve(CHUNK_BYTES);
    }

    /// Allocates for a request of which `declared_bytes` are known.
    pub fn allocate_request(&mut self, declared_bytes: usize) {
        let max_bytes = match declared_bytes <= MAX_COPIED_BYTES {
            true => declared_bytes,
            false => RequestLimits::AUTHENTICATED.max_request_bytes,
        };
        (self.bytes).reserve(max_bytes.saturating_sub(self.bytes.len()) + 2 * BUFFER_BYTES);
    }

    /// Leaves the buffer of a large request, which was just parsed, to that request and its charge.
    pub fn release_request(&mut self) {
        if std::mem::take(&mut self.reserved_bytes) > 0 {
            self.replace_buffer();
        }
    }

    /// Frees a buffer that has grown for requests which have been parsed.
    pub fn shrink_buffer(&mut self) {
        if self.allocation == Allocation::Grown && self.bytes.len() < CHUNK_BYTES {
            self.replace_buffer();
        }
    }

    /// Does nothing while a queued command refers to the buffer, and so keeps it alive.
    pub fn free_empty_buffer(&mut self) {
        if self.bytes.is_empty() && self.bytes.try_reclaim(BUFFER_BYTES) {
            (self.bytes, self.allocation) = Default::default();
        }
    }

    fn replace_buffer(&mut self) {
        let rest = std::mem::replace(&mut self.bytes, BytesMut::with_capacity(BUFFER_BYTES));
        self.bytes.extend_from_slice(&rest);
        self.allocation = match rest.len() > BUFFER_BYTES {
            true => Allocation::Grown,
            false => Allocation::Standard,
        };
    }

    /// Drops from `bytes` the rest of a dropped request, and up to `max_count` more. Returns how many began.
    pub fn discard_requests(&mut self, max_count: usize) -> Result<usize, ProtocolError> {
        self.request_counter
            .skip_requests(&mut self.bytes, max_count)
    }

    /// Drops all requests with their memory, and returns their number.
    pub fn discard_all_requests(&mut self) -> Result<usize, ProtocolError> {
        let mut request_count = self.discard_requests(usize::MAX)?;
        while self.move_chunk() {
            request_count += self.discard_requests(usize::MAX)?;
        }
        self.reserved_bytes = 0;
        self.replace_buffer();
        self.free_empty_buffer();
        Ok(request_count)
    }

    pub fn is_discarding_request(&self) -> bool {
        self.request_counter.is_inside_request()
    }

    /// Returns the `byte_count` bytes that the last read has appended.
    pub fn get_newest_bytes(&self, byte_count: usize) -> &[u8] {
        let bytes = (self.chunks.back()).map_or(&self.bytes[..], |chunk| &chunk[..]);
        &bytes[bytes.len().saturating_sub(byte_count)..]
    }

    pub fn get_read_ahead_bytes(&self) -> usize {
        (self.chunks.back()).map_or(0, |chunk| {
            self.get_chunk_memory_bytes() - CHUNK_BYTES + chunk.len()
        })
    }

    pub fn get_chunk_memory_bytes(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES
    }

    /// The capacity of a grown buffer is not resident beyond its length.
    pub fn get_charged_bytes(&self) -> usize {
        let buffer_bytes = usize::from(self.allocation != Allocation::None) * BUFFER_BYTES;
        (self.bytes.len().max(buffer_bytes) + self.get_chunk_memory_bytes())
            .max(self.reserved_bytes)
    }
}
