//! Forwards a node's searches, while its queue grows or it lacks the vectors for them.
//!
//! Invariant: a forwarded answer is at or after this node's position when the search was sent, and
//! this node has applied the answer's position before it replies. So P3 and P4 hold for it.

use super::{SealedBatch, list_final_replies};
use crate::admission::Deadline;
use crate::connection::{CloseReason, Connection};
use bytes::BytesMut;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::time::timeout;
use vecgraft_forwarding::{LocalCost, Profile, Purpose, WriteFence};
use vecgraft_model::NodeRole;
use vecgraft_protocol::{RequestLimits, RequestParser};

/// A search that would wait less stays, since forwarding would gain less than it costs.
const MIN_REPLICA_WAIT: Duration = Duration::from_millis(1);
/// A voter needs its cores for commits, so it gives searches away sooner.
const MIN_VOTER_WAIT: Duration = Duration::from_micros(500);
/// How long an answer waits for this node to apply its position. A healthy node lags by less.
const APPLY_TIMEOUT: Duration = Duration::from_millis(50);
/// After that has passed once, the node keeps its searches for this long.
const LAG_PAUSE: Duration = Duration::from_millis(500);

thread_local! {
    /// Cloned for each batch of this event loop that another node is executing.
    static IN_FLIGHT_TOKEN: Arc<()> = Arc::default();
}

/// What all connections of a node know about forwarding.
#[derive(Default)]
pub struct ForwardingState {
    pub write_fence: WriteFence,
    is_voter: AtomicBool,
    pause_end_time: Mutex<Option<Instant>>,
}

impl ForwardingState {
    pub fn set_voter(&self, is_voter: bool) {
        self.is_voter.store(is_voter, Relaxed);
    }

    fn is_paused(&self) -> bool {
        (self.pause_end_time.lock()).is_some_and(|time| Instant::now() < time)
    }
}

impl Connection {
    /// Returns what the current search would meet here, if another node is the better choice.
    pub(super) fn find_cost_to_avoid(&mut self) -> Option<LocalCost> {
        if self.batch.purpose.is_some() {
            return self.batch.local_cost;
        }
        let (server, loop_index) = (&self.server, self.channel.loop_index);
        // A search that holds the turn does not wait.
        if self.channel.is_from_peer || self.channel.turn.is_some() {
            return None;
        }
        // A connection has one search running at a time anywhere, so only contention counts.
        let load = server.get_avoidable_load(loop_index);
        let in_flight_count = IN_FLIGHT_TOKEN.with(Arc::strong_count) as u32 - 1;
        if (load.queue_delay.is_zero() && in_flight_count == 0) || server.settings.keeps_searches {
            return None;
        }
        let (min_wait, role) = match server.forwarding.is_voter.load(Relaxed) {
            true => (MIN_VOTER_WAIT, NodeRole::Voter),
            false => (MIN_REPLICA_WAIT, NodeRole::ReadReplica),
        };
        let pipeline_wait = self.channel.get_pipeline_wait();
        let local_cost = LocalCost {
            load,
            pipeline_wait,
            is_queue_long: !load.queue_delay.is_zero()
                && load.queue_delay + pipeline_wait >= min_wait,
            imposed_delay: load.turn_time * in_flight_count,
            penalty: Profile::get_role_penalty(role),
        };
        let should_leave = (local_cost.is_queue_long || local_cost.imposed_delay >= min_wait)
            && server.node.get_serving_store().is_ok()
            && server.forwarder.has_better_node(loop_index, local_cost)
            && !server.forwarding.is_paused();
        should_leave.then_some(local_cost)
    }

    /// Executes here whatever no other node answers.
    pub(super) async fn forward_searches(
        &mut self,
        mut sealed: SealedBatch,
        local_cost: LocalCost,
    ) -> Result<(), CloseReason> {
        self.channel.finish_writes().await?;
        let in_flight_token = IN_FLIGHT_TOKEN.with(Arc::clone);
        self.try_forward(&mut sealed, Purpose::Reads, Some(local_cost))
            .await?;
        drop(in_flight_token);
        let next_arguments = std::mem::take(&mut self.arguments);
        let (mut parser, mut input) = (RequestParser::default(), BytesMut::from(sealed.bytes));
        while parser.parse_request(&mut input, RequestLimits::UNLIMITED, &mut self.arguments)? {
            let request = self.command_parser.parse_command(&self.arguments);
            Box::pin(self.execute_here(request)).await?;
            self.arguments.clear();
            self.channel.turn = None;
            self.channel.wait_for_reply_capacity().await?;
        }
        self.arguments = next_arguments;
        Ok(())
    }

    /// Has a holder execute the current request. Returns whether that has written the reply.
    pub(in crate::connection) async fn forward_to_holder(
        &mut self,
        deadline: Deadline,
    ) -> Result<bool, CloseReason> {
        self.start_batch(Purpose::Vectors, None);
        self.batch.search_count = 1;
        if deadline.is_explicit {
            self.batch.age = deadline.start_time.elapsed();
        }
        self.batch.push_request(&self.arguments);
        let mut sealed = self.seal_batch();
        self.try_forward(&mut sealed, Purpose::Vectors, None)
            .await?;
        Ok(sealed.get_request_count() == 0)
    }

    async fn try_forward(
        &mut self,
        sealed: &mut SealedBatch,
        purpose: Purpose,
        local_cost: Option<LocalCost>,
    ) -> Result<(), CloseReason> {
        let get_position = || {
            Some(
                self.server
                    .node
                    .get_serving_store()
                    .ok()?
                    .get_cursor()
                    .position,
            )
        };
        let (Ok(node), Some(position)) = (self.server.node.get_local_node(), get_position()) else {
            return Ok(());
        };
        let (server, loop_index) = (&self.server, self.channel.loop_index);
        let commands = self.create_commands(sealed, position);
        let exchange = async {
            let sending = (server.forwarder).send_reads(loop_index, purpose, commands, local_cost);
            let Ok(answer) = sending.await else {
                return Ok(None);
            };
            let catch_up = node.wait_for_cursor(|cursor| cursor.position >= answer.position);
            if answer.position > position && timeout(APPLY_TIMEOUT, catch_up).await.is_err() {
                *server.forwarding.pause_end_time.lock() = Some(Instant::now() + LAG_PAUSE);
                return Ok(None);
            }
            Ok(Some(answer.bytes))
        };
        if let Ok(Some(bytes)) = self.channel.wait_for_read(exchange).await? {
            self.deliver_replies(sealed, list_final_replies(&bytes));
        }
        Ok(())
    }
}
