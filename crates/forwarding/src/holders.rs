//! Gets the distances and vectors that a read on a node without its vectors needs.

use crate::messages::Request;
use crate::{Forwarder, Purpose};
use bytes::Bytes;
use std::cell::Cell;
use std::sync::Arc;
use tokio::task::unconstrained;
use vecgraft_state::holders::{VectorHolders, VectorRequest};
use vecgraft_suspension::{get_job_loop_index, suspend_until};

/// A typical search needs one request, a second for documents that change meanwhile, and a third
/// for vectors in its reply. One with a filter can need a few more.
const MAX_REQUEST_COUNT: u32 = 8;
/// More vectors mean a scan, which costs the holder the same either way. At 1,024, the few wide
/// traversals that it repeated doubled its load; see `journal/vector-holders.md`.
const MAX_VECTOR_COUNT: usize = 16_384;
/// A fetched vector counts as this many measured ones, because it crosses the network.
const FETCH_WEIGHT: usize = 64;

/// What a read has asked of holders.
#[derive(Clone, Copy, Default)]
struct Usage {
    request_count: u32,
    vector_count: usize,
}

impl Usage {
    fn exceeds_limits(self) -> bool {
        self.request_count > MAX_REQUEST_COUNT || self.vector_count > MAX_VECTOR_COUNT
    }
}

thread_local! {
    /// Set while a limited read executes on this thread.
    static USAGE: Cell<Option<Usage>> = const { Cell::new(None) };
}

/// Runs `read`, and makes its requests fail once a holder would better execute all of it. Returns
/// `None` in that case.
pub fn limit_holder_requests<T>(read: impl FnOnce() -> T) -> Option<T> {
    USAGE.set(Some(Usage::default()));
    let output = read();
    (!USAGE.take().is_some_and(Usage::exceeds_limits)).then_some(output)
}

/// A `SuspendableJob` is suspended. Any other caller blocks, and must not
/// be an event loop.
impl VectorHolders for Forwarder {
    fn send_request(&self, request: VectorRequest) -> Result<Bytes, String> {
        let weight = if request.query.is_some() {
            1
        } else {
            FETCH_WEIGHT
        };
        // Other reads run on this thread while this one is suspended.
        let usage = USAGE.take().map(|usage| Usage {
            request_count: usage.request_count + 1,
            vector_count: usage.vector_count + request.versions.len() * weight,
        });
        let result = match usage.is_some_and(Usage::exceeds_limits) {
            true => Err("it needs too many of them".into()),
            false => self.ask_holders(request),
        };
        USAGE.set(usage);
        result
    }
}

impl Forwarder {
    fn ask_holders(&self, request: VectorRequest) -> Result<Bytes, String> {
        let request = Request::Vectors(Arc::new(request));
        let send = |loop_index| self.send_with_hedging(loop_index, Purpose::Vectors, request, None);
        let result = match get_job_loop_index() {
            Some(loop_index) => (suspend_until(send(loop_index)))
                .unwrap_or_else(|| Err("the read was cancelled".into())),
            None => {
                let loop_index = rand::random_range(0..self.link_sets.len());
                let _guard = self.link_sets[loop_index].1.enter();
                futures_executor::block_on(unconstrained(send(loop_index)))
            }
        };
        result.map(|answer| answer.bytes)
    }
}

#[cfg(test)]
mod tests;
