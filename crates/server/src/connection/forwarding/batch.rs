//! Consecutive requests of one connection that go to one node together.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use vecgraft_forwarding::{LocalCost, Purpose};
use vecgraft_protocol::write_request;

/// Take one core about 5 ms, and hide a round trip behind them.
const MAX_SEARCH_COUNT: usize = 16;
/// Key reads are cheap, and writes share a commit.
const MAX_REQUEST_COUNT: usize = 4096;
/// Takes 8 ms at 1 Gbit/s, for which it delays the other requests of its link.
const MAX_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Batch {
    /// `None` exactly while the batch is empty.
    pub purpose: Option<Purpose>,
    /// Set on a node, which can also execute the requests itself.
    pub local_cost: Option<LocalCost>,
    /// The time that the first request has waited behind earlier ones.
    pub age: Duration,
    pub search_count: usize,
    /// The request may wait for ever, so the wait ends when the client has gone.
    pub is_abandonable: bool,
    pub bytes: Vec<u8>,
    /// Of each request, or whole transaction. Each has one reply.
    pub lengths: VecDeque<usize>,
}

impl Batch {
    pub fn push_request(&mut self, arguments: &[Bytes]) {
        let old_length = self.bytes.len();
        write_request(&mut self.bytes, arguments);
        self.lengths.push_back(self.bytes.len() - old_length);
    }

    pub fn is_full(&self) -> bool {
        self.search_count >= MAX_SEARCH_COUNT
            || self.lengths.len() >= MAX_REQUEST_COUNT
            || self.bytes.len() >= MAX_BYTES
    }
}
