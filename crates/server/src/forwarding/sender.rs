//! Gives the searches of one connection to other nodes while its event loop has a queue.
//!
//! Invariant (P3, P4): a forwarded answer is one that this node could have given. Its position is at
//! least this node's when the search was sent, and this node has reached it before the client sees it.
//! After any failure but the end of its `TIMEOUT`, the search runs here.

use super::deferred_reads::DeferredReads;
use crate::admission::record_forwarded_batch;
use crate::reads;
use crate::requester::{CloseReason, ReadRequest, Requester, WaitReason};
use crate::server::Server;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use vecgraft_forwarding::{ReadLink, RequestOutcome, get_role_cost};
use vecgraft_model::{CommandError, NodeRole, Position};

/// The least utilization at which a node forwards.
const REPLICA_MIN_UTILIZATION: f32 = 0.7;
const VOTER_MIN_UTILIZATION: f32 = 0.4;
/// A node forwards at any utilization if its queue is this long: other processes can take its cores.
const STARVED_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// The longest wait for this node to reach the position of an answer.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(50);
/// After such a timeout the event loop forwards nothing for this long.
const LAG_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct ForwardingSession {
    deferred: DeferredReads,
}

impl ForwardingSession {
    /// Writes the reply to `request`, or takes it and defers the reply to [`Self::flush_reads`].
    pub async fn execute_reads(
        &mut self,
        server: &Server,
        requester: &mut impl Requester,
        request: &mut ReadRequest,
    ) -> Result<(), CloseReason> {
        let is_deferred = request.get_single_search().is_some()
            && (!self.deferred.is_empty()
                || select_link(server, requester.get_loop_index()).is_some());
        if is_deferred {
            self.deferred.push_read(requester, request);
        }
        if !self.deferred.is_empty() && (!is_deferred || self.deferred.is_full()) {
            Box::pin(self.flush_reads(server, requester)).await?;
        }
        match is_deferred {
            true => Ok(()),
            false => reads::execute_reads(server, requester, request).await,
        }
    }

    pub async fn flush_reads(
        &mut self,
        server: &Server,
        requester: &mut impl Requester,
    ) -> Result<(), CloseReason> {
        while !self.deferred.is_empty() && self.forward_batch(server, requester).await? {
            requester.finish_deferred_reply().await?;
        }
        while let Some(mut request) = self.deferred.pop_read() {
            Box::pin(reads::execute_reads(server, requester, &mut request)).await?;
            requester.finish_deferred_reply().await?;
        }
        Ok(())
    }

    /// Returns whether another node has answered any of the deferred searches.
    async fn forward_batch(
        &mut self,
        server: &Server,
        requester: &mut impl Requester,
    ) -> Result<bool, CloseReason> {
        let state = &server.forwarding.event_loops[requester.get_loop_index()];
        let Some((link, position)) = select_link(server, requester.get_loop_index()) else {
            return Ok(false);
        };
        let Some((batch, Some(ticket))) =
            self.deferred
                .admit_batch(&server.admission, requester, position, Duration::ZERO)
        else {
            return Ok(false);
        };
        record_forwarded_batch();
        let start_time = Instant::now();
        let execution = async {
            let reads = batch.reads.clone();
            let reply = ticket.run_until_refusal(link.execute_batch(batch));
            let mut outcomes = reply.await.ok()??.outcomes;
            // Another error, such as one about memory, may not hold for this node.
            let final_outcomes = outcomes.iter().zip(&*reads).take_while(|(outcome, read)| {
                get_answer_position(outcome).is_some()
                    || (read.timeout.is_some() && matches!(outcome, Err(CommandError::Timeout(_))))
            });
            outcomes.truncate(final_outcomes.count());
            let Some(position) = outcomes.iter().rev().find_map(get_answer_position) else {
                return Some(outcomes);
            };
            let result = server
                .node
                .wait_for_position(position, CATCH_UP_TIMEOUT)
                .await;
            result
                .inspect_err(|_| *state.lag_time.lock() = Some(Instant::now()))
                .ok()?;
            server.node.get_serving_store().is_ok().then_some(outcomes)
        };
        let reason = WaitReason::Execution { is_contended: true };
        let outcomes = requester
            .wait_for(reason, execution)
            .await?
            .unwrap_or_default();
        let duration = start_time.elapsed();
        let answers = outcomes.into_iter().map_while(|outcome| {
            let request = self.deferred.answer_read(requester, outcome, false).ok()?;
            (server.slow_log).record_request(&request.encoded, duration, requester.find_client());
            Some(())
        });
        let answered_count = answers.count() as u64;
        if answered_count == 0 {
            self.deferred.record_failed_forwarding(duration);
        }
        record_forwarded_batch();
        state
            .forwarded_search_count
            .fetch_add(answered_count, Relaxed);
        Ok(answered_count > 0)
    }
}

fn get_answer_position(outcome: &RequestOutcome) -> Option<Position> {
    let result = outcome.as_ref().ok()?;
    result
        .replies
        .iter()
        .all(Result::is_ok)
        .then_some(result.position)
}

/// Returns a link on which a search would wait less than here, and this node's position.
#[inline]
fn select_link(server: &Server, loop_index: usize) -> Option<(Arc<ReadLink>, Position)> {
    let (role, min_utilization) = match server.forwarding.is_voter.load(Relaxed) {
        true => (NodeRole::Voter, VOTER_MIN_UTILIZATION),
        false => (NodeRole::ReadReplica, REPLICA_MIN_UTILIZATION),
    };
    let queue_delay = server.estimate_queue_delay(loop_index);
    if queue_delay.is_zero()
        || (server.admission.get_load().utilization < min_utilization
            && queue_delay < STARVED_QUEUE_DELAY)
    {
        return None;
    }
    let state = &server.forwarding.event_loops[loop_index];
    state.needs_peers.store(true, Relaxed);
    if state
        .lag_time
        .lock()
        .is_some_and(|time| time.elapsed() < LAG_BACKOFF)
    {
        return None;
    }
    let position = server.node.get_serving_store().ok()?.get_cursor().position;
    let max_wait = queue_delay + get_role_cost(role);
    let search_time = server.admission.estimate_search_time(loop_index);
    let link = (state.links).select_link_below(position, max_wait, search_time)?;
    Some((link, position))
}

impl Server {
    /// Returns how long a search would wait if it arrived on the event loop `loop_index` now.
    pub(super) fn estimate_queue_delay(&self, loop_index: usize) -> Duration {
        self.admission.estimate_queue_delay(loop_index) + self.read_pool.estimate_queue_delay()
    }
}
