//! The links of one event loop, and the choice among them.

use super::link::{Attempt, AttemptState, ReadLink};
use super::messages::{BatchEnd, BatchReply, MAX_FRAME_BYTES, ReadBatch};
use super::retry::{PROHIBITIVE_COST, RetryPolicy};
use super::selection::{CostEstimator, ReadCost, select_cheapest};
use crate::{ConnectionPositions, NodeIdentity, Routes};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use vecgraft_model::{CommandError, Position};
use vecgraft_transport::Transport;

/// The wait after all nodes have been tried is a quarter of the batch's age, within these bounds. All connections
/// can wait at once, and would otherwise use up their event loops.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the number of links that one large batch can stall.
const MAX_STALLED_LINK_COUNT: usize = 8;
/// The cost of a busy voter once a node has lacked the position, which only that voter may have. It exceeds the queue
/// of a saturated replica, because the voter's answer raises the connection's position, and so attracts its next read.
/// In an overload the whole cost applies.
const MAX_RETRY_VOTER_COST: Duration = Duration::from_millis(100);
/// A batch whose last attempt begins later, or that is withdrawn later, has waited for data.
pub const DATA_WAIT_THRESHOLD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct LinkPool {
    links: Mutex<Vec<Arc<ReadLink>>>,
    /// That of the routes.
    has_silent_node: AtomicBool,
    /// Those of the routes.
    abandoned_positions: Mutex<Vec<Range<Position>>>,
}

enum AttemptEvent {
    Answered(NodeIdentity, BatchReply),
    Lost,
    /// No attempt is left on a node that sends heartbeats.
    AllSilent,
}

impl LinkPool {
    /// Keeps one link to each read target of `routes`. Run it on the event loop that uses the pool.
    pub async fn follow_routes(
        &self,
        transport: Arc<Transport>,
        blocking_runtime: Handle,
        mut routes: watch::Receiver<Routes>,
    ) {
        loop {
            self.set_targets(&transport, &blocking_runtime, &routes.borrow_and_update());
            if routes.changed().await.is_err() {
                return;
            }
        }
    }

    fn set_targets(&self, transport: &Arc<Transport>, blocking_runtime: &Handle, routes: &Routes) {
        self.has_silent_node.store(routes.has_silent_node, Relaxed);
        (self.abandoned_positions.lock()).clone_from(&routes.abandoned_positions);
        let mut links = self.links.lock();
        let mut old_links: HashMap<_, _> =
            links.drain(..).map(|link| (link.identity, link)).collect();
        links.extend(routes.read_targets.iter().map(|target| {
            (old_links.remove(&target.identity))
                .inspect(|link| link.update_target(target))
                .unwrap_or_else(|| {
                    ReadLink::start(transport.clone(), blocking_runtime.clone(), target.clone())
                })
        }));
    }

    /// Moves `positions` to the history of the links.
    pub fn update_positions(&self, positions: &mut ConnectionPositions) {
        positions.follow_history(&self.abandoned_positions.lock());
    }

    pub fn has_connected_link(&self) -> bool {
        self.links.lock().iter().any(|link| link.is_connected())
    }

    fn has_node_with_all_vectors(&self) -> bool {
        self.links.lock().iter().any(|link| link.has_all_vectors())
    }

    fn has_silent_node(&self) -> bool {
        self.has_silent_node.load(Relaxed)
            || (self.links.lock().iter()).any(|link| link.is_open_and_silent())
    }

    /// Returns how long a search would wait on the node that [`Self::route_batch`] would select. Another node can
    /// have a shorter queue because it lags, or lacks its vectors or spare cores.
    pub fn estimate_queue_delay(&self, min_position: Position) -> Duration {
        let now = Instant::now();
        let get_cost = |estimator: &CostEstimator| {
            let added_cost = get_holder_cost(estimator, now) + estimator.get_busy_voter_cost();
            Some(
                estimator
                    .estimate_cost(min_position, now)
                    .add_wait(added_cost),
            )
        };
        (self.select_link(get_cost, &[]))
            .and_then(|link| {
                link.inspect_estimator(|estimator| estimator.estimate_queue_delay(now))
            })
            .unwrap_or_default()
    }

    /// Returns the cheapest link among those on which a search would wait less than `max_wait`.
    pub fn select_link_below(
        &self,
        min_position: Position,
        max_wait: Duration,
        search_time: Duration,
    ) -> Option<Arc<ReadLink>> {
        let now = Instant::now();
        let get_cost = |estimator: &CostEstimator| {
            (estimator.estimate_wait(search_time, now) < max_wait && !estimator.lacks_holder(now))
                .then(|| estimator.estimate_cost(min_position, now))
        };
        self.select_link(get_cost, &[])
    }

    fn select_link(
        &self,
        get_cost: impl Fn(&CostEstimator) -> Option<ReadCost>,
        excluded_nodes: &[NodeIdentity],
    ) -> Option<Arc<ReadLink>> {
        let links = self.links.lock();
        let candidates = (links.iter()).filter(|link| !excluded_nodes.contains(&link.identity));
        let costs = candidates.filter_map(|link| Some((link, link.inspect_estimator(&get_cost)??)));
        select_cheapest(costs, &mut rand::rng()).cloned()
    }

    /// A node that has left the routes is silent for another reason than `batch`.
    fn may_add_attempt(&self, batch: &ReadBatch, silent_attempts: &[Attempt]) -> bool {
        let is_target = |attempt: &&Attempt| {
            (self.links.lock().iter()).any(|link| link.identity == attempt.link.identity)
        };
        silent_attempts.iter().filter(is_target).count() < MAX_STALLED_LINK_COUNT
            || !batch.has_large_requests()
    }

    /// Sends `batch` to the cheapest node, and to the next one whenever those before are silent, lost,
    /// behind or refuse. The reply has an outcome, or ends with `ReplyTooLarge`.
    ///
    /// A node that runs the batch enforces each `TIMEOUT`. At any other time, this enforces the first read's.
    pub async fn route_batch(&self, mut batch: ReadBatch) -> Result<BatchReply, CommandError> {
        let (start_time, min_position) = (Instant::now(), batch.get_min_position());
        let (mut attempts, mut tried_nodes) = (Vec::new(), Vec::new());
        let mut lagging_node = None;
        let mut policy =
            RetryPolicy::new(min_position, batch.position_timeout, batch.max_reply_bytes);
        let (mut has_running_attempt, mut attempt_time) = (false, start_time);
        loop {
            let now = Instant::now();
            let get_cost = |estimator: &CostEstimator| {
                let is_overloaded = batch.is_sender_overloaded;
                estimate_attempt_cost(
                    estimator,
                    min_position,
                    &policy,
                    lagging_node,
                    is_overloaded,
                    now,
                )
            };
            batch.routing_wait = now - start_time;
            let remaining_time = (batch.reads[0].timeout).map_or(Duration::MAX, |timeout| {
                timeout.saturating_sub(batch.routing_wait)
            });
            if !has_running_attempt && remaining_time.is_zero() {
                return Ok(batch.create_expired_reply());
            }
            if !has_running_attempt
                && self.may_add_attempt(&batch, &attempts)
                && let Some(mut link) = self.select_link(get_cost, &tried_nodes)
            {
                if batch.max_reply_bytes > MAX_FRAME_BYTES || batch.has_large_requests() {
                    link = Box::pin(link.select_bulk_link()).await;
                }
                batch.position_timeout = policy.position_timeout.min(remaining_time);
                tried_nodes.push(link.identity);
                attempts.push(link.send_batch(batch.clone()));
                (has_running_attempt, attempt_time) = (true, now);
            }
            let lacks_node = !has_running_attempt;
            if lacks_node
                && let has_silent_node = (!attempts.is_empty() || self.has_silent_node())
                && let Break(result) = policy.handle_missing_node(now - start_time, has_silent_node)
            {
                return result;
            }
            let event =
                poll_fn(|context| poll_attempts(&mut attempts, &mut has_running_attempt, context));
            let event = match lacks_node {
                false => event.await,
                true => {
                    let delay = (batch.routing_wait / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                    let event = Box::pin(timeout(delay.min(remaining_time), event)).await;
                    tried_nodes =
                        Vec::from_iter(attempts.iter().map(|attempt| attempt.link.identity));
                    event.unwrap_or(AttemptEvent::AllSilent)
                }
            };
            let decision = match event {
                AttemptEvent::AllSilent => Continue(()),
                AttemptEvent::Lost => {
                    policy.allow_rerouting(start_time.elapsed());
                    policy.handle_lost_attempt()
                }
                AttemptEvent::Answered(identity, mut reply) => {
                    // It can still be cheaper than an overloaded primary, which has every position.
                    if reply.end == BatchEnd::Behind {
                        tried_nodes.retain(|node| *node != identity);
                        lagging_node = Some(identity);
                    }
                    if reply.lacks_holder() && self.has_node_with_all_vectors() {
                        attempts.retain(|attempt| attempt.link.has_all_vectors());
                        has_running_attempt &= !attempts.is_empty();
                        policy.require_all_vectors(start_time.elapsed());
                    }
                    if reply.has_stopped_serving() {
                        policy.allow_rerouting(start_time.elapsed());
                    }
                    reply.has_waited_for_data |= attempt_time > start_time + DATA_WAIT_THRESHOLD;
                    policy.handle_reply(reply, start_time.elapsed())
                }
            };
            if let Break(result) = decision {
                return result;
            }
        }
    }
}

/// Returns `None` if the node cannot answer. `lagging_node` is the last one that lacked `min_position`.
fn estimate_attempt_cost(
    estimator: &CostEstimator,
    min_position: Position,
    policy: &RetryPolicy,
    lagging_node: Option<NodeIdentity>,
    is_sender_overloaded: bool,
    now: Instant,
) -> Option<ReadCost> {
    let behind_cost = policy.behind_cost
        * u32::from(estimator.may_lack_position(min_position))
        * (1 + u32::from(lagging_node == Some(estimator.target.identity)));
    let voter_cost = match policy.behind_cost.is_zero() || is_sender_overloaded {
        true => estimator.get_busy_voter_cost(),
        false => estimator.get_busy_voter_cost().min(MAX_RETRY_VOTER_COST),
    };
    let added_cost = behind_cost + get_holder_cost(estimator, now) + voter_cost;
    (estimator.target.has_all_vectors || !policy.needs_all_vectors)
        .then(|| (estimator.estimate_cost(min_position, now)).add_wait(added_cost))
}

fn get_holder_cost(estimator: &CostEstimator, now: Instant) -> Duration {
    2 * PROHIBITIVE_COST * u32::from(estimator.lacks_holder(now))
}

impl ReadBatch {
    /// Fails the first reads whose `TIMEOUT` has ended during `routing_wait`.
    fn create_expired_reply(&self) -> BatchReply {
        let timeouts = self.reads.iter().map_while(|read| read.timeout);
        let expired_count = (timeouts.take_while(|timeout| *timeout <= self.routing_wait)).count();
        let error = CommandError::Timeout(format!(
            "no node has answered the search within its TIMEOUT, after {} ms",
            self.routing_wait.as_millis()
        ));
        BatchReply {
            outcomes: vec![Err(error); expired_count],
            has_waited_for_data: true,
            ..BatchReply::default()
        }
    }
}

/// Removes an attempt that has ended. Reports `AllSilent` when `has_running_attempt` becomes false.
fn poll_attempts(
    attempts: &mut Vec<Attempt>,
    has_running_attempt: &mut bool,
    context: &mut Context,
) -> Poll<AttemptEvent> {
    let had_running_attempt = std::mem::take(has_running_attempt);
    for index in (0..attempts.len()).rev() {
        let event = match attempts[index].poll_state(context) {
            AttemptState::Answered(reply) => {
                AttemptEvent::Answered(attempts[index].link.identity, reply)
            }
            AttemptState::Lost => AttemptEvent::Lost,
            state => {
                *has_running_attempt |= matches!(state, AttemptState::Running);
                continue;
            }
        };
        attempts.remove(index);
        return Poll::Ready(event);
    }
    match had_running_attempt && !*has_running_attempt {
        true => Poll::Ready(AttemptEvent::AllSilent),
        false => Poll::Pending,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Target;
    use vecgraft_model::NodeRole::{self, Primary, ReadReplica};

    const MIN_POSITION: Position = Position(9);

    /// Selects between a replica with a queue of 50 ms and an idle primary, after `behind_count` other nodes
    /// have lacked `MIN_POSITION`.
    fn select_role(
        replica_position: Position,
        primary_thread_count: u32,
        behind_count: usize,
        is_sender_overloaded: bool,
    ) -> NodeRole {
        let (now, mut elapsed) = (Instant::now(), Duration::ZERO);
        let mut policy = RetryPolicy::new(MIN_POSITION, Duration::from_millis(20), 0);
        for _ in 0..behind_count {
            elapsed += policy.position_timeout;
            let reply = BatchReply {
                end: BatchEnd::Behind,
                ..BatchReply::default()
            };
            assert!(policy.handle_reply(reply, elapsed).is_continue());
        }
        let replica = Target {
            role: ReadReplica,
            thread_count: 8,
            position: replica_position,
            queue_delay: Duration::from_millis(50),
            ..Target::default()
        };
        let primary = Target {
            role: Primary,
            thread_count: primary_thread_count,
            ..Target::default()
        };
        let costs = [replica, primary].into_iter().filter_map(|target| {
            let mut estimator = CostEstimator::new(target, now);
            estimator.record_round_trip(Duration::ZERO, now);
            let cost = estimate_attempt_cost(
                &estimator,
                MIN_POSITION,
                &policy,
                None,
                is_sender_overloaded,
                now,
            )?;
            Some((estimator.target.role, cost))
        });
        select_cheapest(costs, &mut rand::rng()).unwrap()
    }

    #[test]
    fn prefer_a_saturated_replica_with_the_position_to_a_busy_primary() {
        for behind_count in 0..4 {
            assert_eq!(
                select_role(MIN_POSITION, 0, behind_count, false),
                ReadReplica
            );
            assert_eq!(select_role(MIN_POSITION, 1, behind_count, false), Primary);
        }
    }

    #[test]
    fn wait_for_lagging_replicas_only_in_an_overload_if_the_primary_is_busy() {
        let select_roles = |is_overloaded| {
            [0, 2, 4, 8]
                .map(|behind_count| select_role(Position(8), 0, behind_count, is_overloaded))
        };
        assert_eq!(
            select_roles(false),
            [ReadReplica, Primary, Primary, Primary]
        );
        assert_eq!(
            select_roles(true),
            [ReadReplica, ReadReplica, ReadReplica, Primary]
        );
    }
}
