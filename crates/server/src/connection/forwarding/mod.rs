//! Sends requests to other nodes: a busy node's searches, and everything that a router receives.
//! `journal/forwarding.md` has the reasons and the measurements.
//!
//! Invariant: a connection has at most one batch in flight, and writes no other reply meanwhile. The
//! receiver executes a batch in order, from the last position that the connection has seen. So
//! replies keep their order, and their positions never decrease.

mod barrier;
mod batch;
mod node;
mod receiver;
mod router;

pub(super) use barrier::WriteOrder;
pub(super) use batch::Batch;
pub use node::ForwardingState;
pub use receiver::execute_forwarded_commands;

use super::{CloseReason, Connection};
use crate::metrics::CommandKind;
use bytes::Bytes;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use vecgraft_forwarding::{Commands, LocalCost, Purpose};
use vecgraft_model::{DataCommand, Position};
use vecgraft_protocol::{Command, NodeCommand, Request, RespVersion, count_error, find_reply_end};

/// Where a request goes.
#[derive(Clone, Copy)]
pub(super) struct Route {
    purpose: Purpose,
    /// Set on a node.
    local_cost: Option<LocalCost>,
    is_search: bool,
    /// The request is for the primary but is no write, so it is sent by itself. A former primary
    /// may answer it, and the writes that it refused earlier in a batch could then not be resent.
    is_alone: bool,
    is_abandonable: bool,
}

/// A batch that is being sent. Its answered requests are removed from the front.
struct SealedBatch {
    batch: Batch,
    bytes: Bytes,
    start_time: Instant,
}

impl SealedBatch {
    fn get_request_count(&self) -> usize {
        self.batch.lengths.len()
    }

    fn remove_first_request(&mut self) -> Bytes {
        let length = self.batch.lengths.pop_front();
        self.bytes.split_to(length.unwrap_or(0))
    }
}

impl Connection {
    /// Returns `None` for a request that this process answers itself.
    pub(super) fn choose_route(&mut self, request: &Request) -> Option<Route> {
        // A cursor stays on the node that opens it.
        let is_search = matches!(
            &request.command,
            Command::Data(DataCommand::Read(read)) if read.find_search().is_some() && !read.opens_cursor()
        );
        let (purpose, local_cost) = match self.server.node.get_router() {
            _ if self.transaction.is_some() => return None,
            Some(_) => (router::choose_purpose(&request.command)?, None),
            None if is_search => {
                let local_cost = self.find_cost_to_avoid()?;
                let (deadline, loop_index) = (
                    self.create_deadline(request.timeout),
                    self.channel.loop_index,
                );
                // A refusal costs less here than after forwarding.
                if self.batch.purpose.is_none()
                    && self.server.admission.is_too_old(loop_index, &deadline)
                {
                    return None;
                }
                (Purpose::Reads, Some(local_cost))
            }
            None => return None,
        };
        let is_write = matches!(request.command, Command::Data(DataCommand::Write(_)));
        Some(Route {
            purpose,
            local_cost,
            is_search,
            is_alone: purpose == Purpose::Primary && !is_write,
            is_abandonable: matches!(request.command, Command::Node(NodeCommand::Wait { .. })),
        })
    }

    /// Adds the current request to the batch, after sending one that it cannot join.
    pub(super) async fn add_to_batch(&mut self, route: Route) -> Result<(), CloseReason> {
        if self.batch.purpose != Some(route.purpose) || route.is_alone {
            self.send_batch().await?;
            self.start_batch(route.purpose, route.local_cost);
        }
        self.batch.search_count += usize::from(route.is_search);
        self.batch.push_request(&self.arguments);
        self.batch.is_abandonable = route.is_abandonable;
        match self.batch.is_full() || route.is_alone {
            true => self.send_batch().await,
            false => Ok(()),
        }
    }

    /// Returns whether more input has arrived for a batch of writes, which gain from one commit.
    pub(super) async fn extend_input_for_batch(&mut self) -> Result<bool, CloseReason> {
        match self.batch.purpose {
            Some(Purpose::Primary) => self.channel.read_available_input().await,
            _ => Ok(false),
        }
    }

    /// Writes the reply to each request of the batch, if there is one.
    #[inline]
    pub(super) async fn send_batch(&mut self) -> Result<(), CloseReason> {
        let Some(purpose) = self.batch.purpose else {
            return Ok(());
        };
        let batch = self.seal_batch();
        match (batch.batch.local_cost, purpose) {
            (Some(local_cost), _) => Box::pin(self.forward_searches(batch, local_cost)).await,
            (None, Purpose::Primary) => Box::pin(self.route_to_primary(batch)).await,
            (None, _) => Box::pin(self.route_reads(batch)).await,
        }
    }

    fn start_batch(&mut self, purpose: Purpose, local_cost: Option<LocalCost>) {
        self.batch = Batch {
            purpose: Some(purpose),
            local_cost,
            age: self.channel.get_pipeline_wait(),
            ..Batch::default()
        };
    }

    fn seal_batch(&mut self) -> SealedBatch {
        let mut batch = std::mem::take(&mut self.batch);
        self.charge_session_state(batch.bytes.len());
        SealedBatch {
            bytes: std::mem::take(&mut batch.bytes).into(),
            batch,
            start_time: Instant::now(),
        }
    }

    fn create_commands(&self, sealed: &SealedBatch, min_position: Position) -> Commands {
        Commands {
            requests: sealed.bytes.clone(),
            uses_resp3: self.channel.replies.version == RespVersion::Resp3,
            has_search: sealed.batch.search_count > 0,
            min_position,
            age: sealed.batch.age,
            max_queue_delay: (sealed.batch.local_cost)
                .map(|cost| cost.load.queue_delay + cost.penalty),
            origin: None,
        }
    }

    /// Makes `replies` those to the first requests of `sealed`, and returns their number.
    fn deliver_replies<'a>(
        &mut self,
        sealed: &mut SealedBatch,
        replies: impl Iterator<Item = &'a [u8]>,
    ) -> usize {
        let (old_count, latency) = (sealed.get_request_count(), sealed.start_time.elapsed());
        for reply in replies.take(old_count) {
            let request = sealed.remove_first_request();
            self.channel.replies.get_writer().write_encoded(reply);
            if reply.starts_with(b"-TIMEOUT ") {
                self.channel.record_timeout();
            }
            // A node counts only what it executes, so that the nodes' rates add up.
            if self.server.node.get_router().is_none() {
                continue;
            }
            if sealed.batch.purpose != Some(Purpose::Primary) {
                self.log_slow_routed_read(&request, latency);
            }
            if let Some(error) = reply.strip_prefix(b"-") {
                count_error(error);
            } else {
                let kind = match sealed.batch.purpose {
                    Some(Purpose::Primary) => CommandKind::Write,
                    _ if sealed.get_request_count() < sealed.batch.search_count => {
                        CommandKind::Search
                    }
                    _ => CommandKind::Read,
                };
                let event_loop = &self.server.event_loops[self.channel.loop_index];
                event_loop.latencies[kind as usize].record_latency(latency);
            }
        }
        let reply_count = old_count - sealed.get_request_count();
        let event_loop = &self.server.event_loops[self.channel.loop_index];
        event_loop
            .forwarded_count
            .fetch_add(reply_count as u64, Relaxed);
        reply_count
    }
}

fn split_replies(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..find_reply_end(bytes)?))
}

/// Returns the replies to reads up to the first one that another node may answer better.
fn list_final_replies(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    split_replies(bytes).take_while(|reply| !is_loading(reply))
}

fn is_loading(reply: &[u8]) -> bool {
    reply.starts_with(b"-LOADING ")
}
