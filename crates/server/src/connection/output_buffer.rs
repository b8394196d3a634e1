//! Encoded replies that wait for the socket, in chunks that are freed as soon as they are sent.

use std::collections::VecDeque;

/// A chunk of this size gets no further reply, so a backlog is never copied in order to grow.
const FULL_CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct OutputBuffer {
    full_chunks: VecDeque<Vec<u8>>,
    /// Sum of the capacities of `full_chunks`.
    full_chunk_bytes: usize,
    last_chunk: Vec<u8>,
    /// Bytes of the oldest chunk that the socket has taken.
    sent_bytes: usize,
}

impl OutputBuffer {
    /// Returns the chunk to which the next reply is appended.
    pub fn get_last_chunk(&mut self) -> &mut Vec<u8> {
        self.seal_full_chunk();
        &mut self.last_chunk
    }

    /// Appends a large reply without copying it.
    pub fn push_chunk(&mut self, chunk: Vec<u8>) {
        if !self.last_chunk.is_empty() {
            self.seal_last_chunk();
        }
        self.last_chunk = chunk;
    }

    /// Returns the next bytes to send. They are empty only if the buffer is.
    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.full_chunks.front().unwrap_or(&self.last_chunk)[self.sent_bytes..]
    }

    /// Advances over a prefix of [`Self::get_unsent_bytes`].
    pub fn mark_sent(&mut self, byte_count: usize) {
        self.seal_full_chunk();
        self.sent_bytes += byte_count;
        if !self.get_unsent_bytes().is_empty() {
            return;
        }
        self.sent_bytes = 0;
        match self.full_chunks.pop_front() {
            Some(chunk) => self.full_chunk_bytes -= chunk.capacity(),
            None => self.last_chunk.clear(),
        }
    }

    /// Frees the capacity that an empty buffer keeps for the next reply.
    pub fn release_spare_capacity(&mut self) {
        if self.get_unsent_bytes().is_empty() {
            *self = Self::default();
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.full_chunk_bytes
            + match self.last_chunk.len() {
                length @ FULL_CHUNK_BYTES.. => length,
                _ => self.last_chunk.capacity(),
            }
    }

    fn seal_full_chunk(&mut self) {
        if self.last_chunk.len() >= FULL_CHUNK_BYTES {
            self.seal_last_chunk();
        }
    }

    fn seal_last_chunk(&mut self) {
        let mut chunk = std::mem::take(&mut self.last_chunk);
        chunk.shrink_to_fit();
        self.full_chunk_bytes += chunk.capacity();
        self.full_chunks.push_back(chunk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn send_bytes_in_order_across_partial_writes_and_free_them() {
        let mut buffer = OutputBuffer::default();
        let (mut expected, mut sent) = (Vec::new(), Vec::<u8>::new());
        let mut send_bytes = |buffer: &mut OutputBuffer, max_bytes: usize| {
            let byte_count = buffer.get_unsent_bytes().len().min(max_bytes);
            sent.extend(&buffer.get_unsent_bytes()[..byte_count]);
            buffer.mark_sent(byte_count);
        };
        for (value, length) in (0..).zip([10, 70_000, 3, 40_000, 40_000, 500_000, 7]) {
            expected.extend(vec![value; length]);
            buffer.get_last_chunk().extend(vec![value; length]);
            send_bytes(&mut buffer, 9);
        }
        for value in [8, 9] {
            expected.extend(vec![value; 100_000]);
            buffer.push_chunk(vec![value; 100_000]);
        }
        assert!(buffer.get_memory_bytes() >= expected.len() - 100);
        while !buffer.get_unsent_bytes().is_empty() {
            send_bytes(&mut buffer, 30_000);
        }
        assert!(sent == expected);
        buffer.release_spare_capacity();
        assert_eq!(buffer.get_memory_bytes(), 0);
    }
}
