//! The links of one event loop, and the choice among them.

use super::link::{Attempt, AttemptState, ReadLink};
use super::messages::{BatchEnd, BatchReply, ReadBatch};
use super::selection::{CostEstimator, select_cheapest};
use crate::{NodeIdentity, Routes, Target};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::time::timeout;
use vecgraft_model::{CommandError, Position};
use vecgraft_transport::Transport;

/// The longest search for a node that can answer. It is below the 5 s socket timeout of redis-py.
const ROUTING_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait after all nodes have been tried.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The wait for a position doubles up to this with each node that is behind.
const MAX_POSITION_TIMEOUT: Duration = Duration::from_millis(320);
/// Bounds the number of nodes that one read can stall, and the number that it can crash.
const MAX_ATTEMPT_COUNT: usize = 4;
/// A further node would be overloaded too, and each attempt adds to the load.
const MAX_OVERLOAD_COUNT: usize = 2;

#[derive(Default)]
pub struct LinkPool {
    links: Mutex<Vec<Arc<ReadLink>>>,
}

enum AttemptEvent {
    Answered(BatchReply),
    Lost,
    /// No attempt is left on a node that sends heartbeats.
    AllSilent,
}

impl LinkPool {
    /// Keeps one link to each read target of `routes`. Run it on the event loop that uses the pool.
    pub async fn follow_routes(
        &self,
        transport: Arc<Transport>,
        mut routes: watch::Receiver<Routes>,
    ) {
        loop {
            self.set_targets(&transport, &routes.borrow_and_update().read_targets);
            if routes.changed().await.is_err() {
                return;
            }
        }
    }

    fn set_targets(&self, transport: &Arc<Transport>, targets: &[Target]) {
        let mut links = self.links.lock();
        let mut old_links: HashMap<_, _> =
            links.drain(..).map(|link| (link.identity, link)).collect();
        links.extend(targets.iter().map(|target| {
            (old_links.remove(&target.identity))
                .inspect(|link| link.update_target(target))
                .unwrap_or_else(|| ReadLink::start(transport.clone(), target.clone()))
        }));
    }

    pub fn has_connected_link(&self) -> bool {
        self.links.lock().iter().any(|link| link.is_connected())
    }

    /// Returns the cheapest link among those whose cost is below `get_max_cost` of their target.
    pub fn select_link_below(
        &self,
        min_position: Position,
        get_max_cost: impl Fn(&Target) -> Duration,
    ) -> Option<Arc<ReadLink>> {
        let now = Instant::now();
        let get_cost = |estimator: &CostEstimator| {
            let max_cost = get_max_cost(&estimator.target).as_secs_f32();
            Some(estimator.estimate_cost(min_position, now)).filter(|cost| *cost < max_cost)
        };
        self.select_link(get_cost, &[])
    }

    fn select_link(
        &self,
        get_cost: impl Fn(&CostEstimator) -> Option<f32>,
        excluded_nodes: &[NodeIdentity],
    ) -> Option<Arc<ReadLink>> {
        let links = self.links.lock();
        let candidates = (links.iter()).filter(|link| !excluded_nodes.contains(&link.identity));
        let costs = candidates.filter_map(|link| Some((link, link.inspect_estimator(&get_cost)??)));
        select_cheapest(costs, &mut rand::rng()).cloned()
    }

    /// Sends `batch` to the cheapest node, and to the next one whenever those before are silent, lost,
    /// behind or refuse. The reply has an outcome, or ends with [`BatchEnd::ReplyTooLarge`].
    pub async fn route_batch(&self, mut batch: ReadBatch) -> Result<BatchReply, CommandError> {
        let (start_time, min_position) = (Instant::now(), batch.get_min_position());
        let (mut attempts, mut tried_nodes) = (Vec::new(), Vec::new());
        let (mut lost_count, mut overload_count) = (0, 0);
        let (mut last_error, mut behind_cost) = (None, Duration::ZERO);
        let mut has_running_attempt = false;
        loop {
            let now = Instant::now();
            let has_timed_out = now > start_time + ROUTING_TIMEOUT;
            let get_cost = |estimator: &CostEstimator| {
                let behind_cost =
                    behind_cost * u32::from(estimator.may_lack_position(min_position));
                Some(estimator.estimate_cost(min_position, now) + behind_cost.as_secs_f32())
            };
            if !has_running_attempt
                && attempts.len() < MAX_ATTEMPT_COUNT
                && let Some(link) = self.select_link(get_cost, &tried_nodes)
            {
                tried_nodes.push(link.identity);
                attempts.push(link.send_batch(batch.clone()));
                has_running_attempt = true;
            }
            let needs_retry = !has_running_attempt;
            let event =
                poll_fn(|context| poll_attempts(&mut attempts, &mut has_running_attempt, context));
            let event = match (needs_retry, has_timed_out) {
                (false, _) => event.await,
                (true, true) => return Err(last_error.unwrap_or_else(describe_missing_node)),
                (true, false) => {
                    let event = Box::pin(timeout(RETRY_DELAY, event)).await;
                    tried_nodes = attempts
                        .iter()
                        .map(|attempt| attempt.link.identity)
                        .collect();
                    event.unwrap_or(AttemptEvent::AllSilent)
                }
            };
            match event {
                AttemptEvent::AllSilent => {}
                AttemptEvent::Lost => {
                    lost_count += 1;
                    if lost_count == MAX_ATTEMPT_COUNT {
                        return Err(CommandError::Timeout(format!(
                            "{lost_count} nodes failed while they executed this read"
                        )));
                    }
                }
                AttemptEvent::Answered(reply) if !reply.outcomes.is_empty() => return Ok(reply),
                AttemptEvent::Answered(reply) => match reply.end {
                    BatchEnd::Finished | BatchEnd::ReplyTooLarge(_) => return Ok(reply),
                    BatchEnd::Behind => {
                        let error = CommandError::Timeout(format!(
                            "a node is at position {} after {} ms: expected at least {min_position}",
                            reply.position,
                            start_time.elapsed().as_millis()
                        ));
                        if has_timed_out {
                            return Err(error);
                        }
                        behind_cost = (2 * batch.position_timeout).min(MAX_POSITION_TIMEOUT);
                        (batch.position_timeout, last_error) = (behind_cost, Some(error));
                    }
                    BatchEnd::Refused(error) => {
                        overload_count += usize::from(!error.is_loading());
                        let is_last_node = self.select_link(|_| Some(0.0), &tried_nodes).is_none();
                        if overload_count == MAX_OVERLOAD_COUNT
                            || (is_last_node && !error.is_loading())
                        {
                            let outcomes = vec![Err(error)];
                            return Ok(BatchReply {
                                outcomes,
                                ..BatchReply::default()
                            });
                        }
                        last_error = Some(error);
                    }
                },
            }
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
            AttemptState::Answered(reply) => AttemptEvent::Answered(reply),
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

fn describe_missing_node() -> CommandError {
    CommandError::Loading(format!(
        "the router has reached no serving node for {} ms",
        ROUTING_TIMEOUT.as_millis()
    ))
}
