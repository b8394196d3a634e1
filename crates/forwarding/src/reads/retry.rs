//! Decides whether a routed batch goes to a further node. No I/O.

use super::messages::{BatchEnd, BatchReply};
use crate::link::{CLOSE_TIMEOUT, compute_size_allowance};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;
use vecgraft_model::{CommandError, Position};

/// The longest search for a node that can answer. It is below the 5 s socket timeout of redis-py.
const ROUTING_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait for a position doubles up to this with each node that is behind.
const MAX_POSITION_TIMEOUT: Duration = Duration::from_millis(320);
/// Exceeds the cost of any node that has the position and the vectors.
pub(super) const PROHIBITIVE_COST: Duration = Duration::from_secs(3600);
/// Bounds the number of nodes that one read can crash.
const MAX_LOST_ATTEMPT_COUNT: usize = 8;
/// The least time for finding another node after one has stopped serving, however long it has had the batch.
const MIN_REROUTING_TIME: Duration = Duration::from_secs(1);
/// A further node would be overloaded too, and each attempt adds to the load.
const MAX_OVERLOAD_COUNT: usize = 2;

/// `Break` has the result of the batch.
pub(super) type RetryDecision = ControlFlow<Result<BatchReply, CommandError>>;

/// Each `elapsed` is the time since the first attempt.
pub(super) struct RetryPolicy {
    min_position: Position,
    timeout: Duration,
    pub position_timeout: Duration,
    /// Is added to the cost of each node that may lack `min_position`.
    pub behind_cost: Duration,
    /// A node has reached no holder, so others without all vectors may not either.
    pub needs_all_vectors: bool,
    lost_count: usize,
    /// How often `MIN_REROUTING_TIME` has raised `timeout`.
    extension_count: usize,
    overload_count: usize,
    last_error: Option<CommandError>,
}

impl RetryPolicy {
    pub fn new(min_position: Position, position_timeout: Duration, max_reply_bytes: usize) -> Self {
        Self {
            min_position,
            timeout: ROUTING_TIMEOUT + compute_size_allowance(max_reply_bytes),
            position_timeout,
            behind_cost: Duration::ZERO,
            needs_all_vectors: false,
            lost_count: 0,
            extension_count: 0,
            overload_count: 0,
            last_error: None,
        }
    }

    /// Call it when a node has reached no holder, and the router reaches one.
    pub fn require_all_vectors(&mut self, elapsed: Duration) {
        self.needs_all_vectors = true;
        self.timeout = self.timeout.max(elapsed + ROUTING_TIMEOUT);
    }

    /// Call it before handling a lost attempt, or a reply for which `has_stopped_serving` holds.
    pub fn allow_rerouting(&mut self, elapsed: Duration) {
        let timeout = elapsed + MIN_REROUTING_TIME;
        if timeout > self.timeout && self.extension_count < MAX_LOST_ATTEMPT_COUNT {
            (self.timeout, self.extension_count) = (timeout, self.extension_count + 1);
        }
    }

    pub fn handle_reply(&mut self, reply: BatchReply, elapsed: Duration) -> RetryDecision {
        self.last_error = Some(match reply.end {
            BatchEnd::Behind if reply.outcomes.is_empty() => {
                self.position_timeout = (2 * self.position_timeout).min(MAX_POSITION_TIMEOUT);
                self.behind_cost = match elapsed < ROUTING_TIMEOUT / 2 {
                    true => self.position_timeout + elapsed,
                    false => PROHIBITIVE_COST,
                };
                CommandError::Timeout(format!(
                    "a node is at position {} after {} ms: expected at least {}",
                    reply.position,
                    elapsed.as_millis(),
                    self.min_position
                ))
            }
            BatchEnd::Refused(error) if reply.outcomes.is_empty() => {
                self.overload_count += usize::from(!error.is_loading());
                error
            }
            _ => return Break(Ok(reply)),
        });
        match self.overload_count == MAX_OVERLOAD_COUNT || elapsed > self.timeout {
            true => self.handle_missing_node(elapsed, false),
            false => Continue(()),
        }
    }

    pub fn handle_lost_attempt(&mut self) -> RetryDecision {
        self.lost_count += 1;
        match self.lost_count < MAX_LOST_ATTEMPT_COUNT {
            true => Continue(()),
            false => Break(Err(CommandError::Timeout(format!(
                "{MAX_LOST_ATTEMPT_COUNT} nodes failed while they executed this read"
            )))),
        }
    }

    /// Call it when no untried node is left. After `Continue`, all may be tried again.
    ///
    /// If no node has answered and one is silent, the read waits for that one, as its own clients do.
    pub fn handle_missing_node(
        &mut self,
        elapsed: Duration,
        has_silent_node: bool,
    ) -> RetryDecision {
        if has_silent_node && self.last_error.is_none() {
            // A node that resumes needs time to report and to accept a link.
            self.timeout = (self.timeout).max((elapsed + ROUTING_TIMEOUT).min(CLOSE_TIMEOUT));
        }
        if self.overload_count == 0 && elapsed <= self.timeout {
            return Continue(());
        }
        let error = self.last_error.take().unwrap_or_else(|| {
            CommandError::Loading(format!(
                "the router has reached no serving node for {} ms",
                elapsed.as_millis()
            ))
        });
        Break(match self.overload_count {
            0 => Err(error),
            // The later reads of the batch have waited less.
            _ => Ok(BatchReply {
                outcomes: vec![Err(error)],
                ..BatchReply::default()
            }),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_policy() -> RetryPolicy {
        RetryPolicy::new(Position(9), Duration::from_millis(20), 0)
    }

    fn create_reply(end: BatchEnd) -> BatchReply {
        BatchReply {
            end,
            ..BatchReply::default()
        }
    }

    #[test]
    fn wait_longer_on_each_node_that_is_behind_and_end_below_the_timeout_of_clients() {
        let (mut policy, mut elapsed, mut attempt_count) = (create_policy(), Duration::ZERO, 0);
        let result = loop {
            (elapsed, attempt_count) = (elapsed + policy.position_timeout, attempt_count + 1);
            if let Break(result) = policy.handle_reply(create_reply(BatchEnd::Behind), elapsed) {
                break result;
            }
        };
        assert_eq!((attempt_count, elapsed.as_millis()), (13, 3180));
        assert!(matches!(result, Err(CommandError::Timeout(_))));
    }

    #[test]
    fn wait_for_a_silent_node_until_its_link_closes() {
        let is_waiting = |seconds, has_silent_node| {
            let elapsed = Duration::from_secs(seconds);
            (create_policy().handle_missing_node(elapsed, has_silent_node)).is_continue()
        };
        assert!(is_waiting(3, false) && !is_waiting(4, false));
        assert!(is_waiting(30, true) && !is_waiting(31, true));
    }

    fn refuse_as_stopped(policy: &mut RetryPolicy, elapsed: Duration) -> RetryDecision {
        let reply = create_reply(BatchEnd::Refused(CommandError::Loading(String::new())));
        assert!(reply.has_stopped_serving());
        policy.allow_rerouting(elapsed);
        policy.handle_reply(reply, elapsed)
    }

    #[test]
    fn reroute_an_old_read_whose_nodes_stop_in_turn() {
        let mut policy = create_policy();
        for elapsed in [4, 8, 12].map(Duration::from_secs) {
            assert!(refuse_as_stopped(&mut policy, elapsed).is_continue());
            let reply = create_reply(BatchEnd::Behind);
            assert!(
                (policy.handle_reply(reply, elapsed + Duration::from_millis(20))).is_continue()
            );
        }
    }

    #[test]
    fn end_below_the_timeout_of_clients_if_all_nodes_refuse() {
        let mut policy = create_policy();
        let mut times = (0..45).map(|index| index * Duration::from_millis(100));
        assert!(times.any(|elapsed| refuse_as_stopped(&mut policy, elapsed).is_break()));
    }

    #[test]
    fn try_one_further_node_after_an_overload_and_any_number_after_loading() {
        let mut policy = create_policy();
        let mut refuse_batch =
            |error| policy.handle_reply(create_reply(BatchEnd::Refused(error)), Duration::ZERO);
        assert!((0..50).all(|_| refuse_batch(CommandError::Loading(String::new())).is_continue()));
        assert!(refuse_batch(CommandError::Timeout(String::new())).is_continue());
        let decision = refuse_batch(CommandError::Timeout(String::new()));
        assert!(matches!(decision, Break(Ok(reply)) if reply.outcomes.len() == 1));
    }
}
