//! How long one read may wait and run. It has no I/O and reads no clock.

use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

/// The longest wait of a search without `TIMEOUT` on an overloaded node. At 70% load, the queue that
/// it leaves drains in 170 ms.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(50);
/// The same for a search that has begun and changes its class. A refusal would waste its work.
const MAX_STARTED_OVERLOAD_WAIT: Duration = Duration::from_millis(200);
/// From the arrival of such a search to its reply, whatever it waits for and however long it has run. It holds back
/// the later replies of its connection. The rest of a second is for the sockets.
const MAX_OVERLOAD_REPLY_TIME: Duration = Duration::from_millis(700);
/// A search may wait for this share of its `TIMEOUT`. The rest is for its execution and its reply.
const MAX_WAIT_SHARE: f64 = 0.8;
/// A longer `TIMEOUT` sets no limit, because it may not fit an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Copy, Debug)]
enum Limit {
    /// A search without `TIMEOUT`.
    OverloadWait(Duration),
    /// The same from a router or a peer that is overloaded, and has checked the wait to begin.
    SenderOverloadWait,
    Timeout(Duration),
    Unlimited,
}

#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    start_time: Instant,
    /// Precedes `start_time` if the search has waited for others that arrived with it.
    arrival_time: Instant,
    limit: Limit,
}

impl Deadline {
    /// `timeout` is the `TIMEOUT` option, in which zero sets no limit.
    pub fn new(start_time: Instant, timeout: Option<Duration>) -> Self {
        let limit = match timeout {
            None => Limit::OverloadWait(MAX_OVERLOAD_WAIT),
            Some(timeout) if timeout.is_zero() || timeout > MAX_TIMEOUT => Limit::Unlimited,
            Some(timeout) => Limit::Timeout(timeout),
        };
        Self {
            start_time,
            arrival_time: start_time,
            limit,
        }
    }

    pub fn set_arrival_time(&mut self, arrival_time: Instant) {
        self.arrival_time = arrival_time;
    }

    pub fn record_sender_overload(&mut self) {
        if let Limit::OverloadWait(_) = self.limit {
            self.limit = Limit::SenderOverloadWait;
        }
    }

    pub fn is_sender_overloaded(&self) -> bool {
        matches!(self.limit, Limit::SenderOverloadWait)
    }

    /// Returns the deadline for waiting again, after the read has begun.
    pub fn extend_for_started_read(mut self) -> Self {
        if let Limit::OverloadWait(max_wait) = &mut self.limit {
            *max_wait = MAX_STARTED_OVERLOAD_WAIT;
        }
        self
    }

    pub fn is_limited(&self) -> bool {
        !matches!(self.limit, Limit::Unlimited)
    }

    pub fn compute_wait(&self, turn_time: Instant) -> Duration {
        turn_time - self.start_time
    }

    /// Fails if `turn_time` is too late for the read to begin.
    pub fn check_wait(&self, turn_time: Instant, is_overloaded: bool) -> Result<(), CommandError> {
        let wait = self.compute_wait(turn_time);
        let wait_ms = wait.as_millis();
        let max_overload_wait = match self.limit {
            Limit::OverloadWait(max_wait) if is_overloaded => max_wait,
            Limit::SenderOverloadWait => MAX_STARTED_OVERLOAD_WAIT,
            _ => Duration::MAX,
        };
        Err(CommandError::Timeout(match self.limit {
            _ if wait > max_overload_wait => format!(
                "the node is overloaded, and this search would wait {wait_ms} ms: retry later, or add a replica"
            ),
            Limit::Timeout(timeout) if wait > timeout.mul_f64(MAX_WAIT_SHARE) => format!(
                "the search would wait {wait_ms} ms, too long for its TIMEOUT of {} ms",
                timeout.as_millis()
            ),
            _ => return Ok(()),
        }))
    }

    /// Returns the time at which the read fails even if it has begun.
    pub fn get_end_time(&self) -> Option<Instant> {
        match self.limit {
            Limit::Timeout(timeout) => Some(self.start_time + timeout),
            _ => None,
        }
    }

    /// Returns the time from which [`Self::check_reply_time`] can fail.
    pub fn get_reply_time(&self) -> Option<Instant> {
        matches!(self.limit, Limit::OverloadWait(_))
            .then(|| self.arrival_time + MAX_OVERLOAD_REPLY_TIME)
    }

    /// Fails if the reply is due at `now`. `was_overloaded` says whether there was an overload since a given time.
    pub fn check_reply_time(
        &self,
        now: Instant,
        was_overloaded: impl FnOnce(Instant) -> bool,
    ) -> Result<(), CommandError> {
        if self.get_reply_time().is_some_and(|time| time <= now)
            && was_overloaded(self.arrival_time)
        {
            return Err(CommandError::Timeout(format!(
                "the node is overloaded, and this search has no answer after {} ms: retry later, or add a replica",
                (now - self.arrival_time).as_millis()
            )));
        }
        Ok(())
    }

    /// `end_time` is the result of [`Self::get_end_time`].
    pub fn describe_expiry(&self, end_time: Instant) -> CommandError {
        CommandError::Timeout(format!(
            "the search did not finish within its TIMEOUT of {} ms",
            (end_time - self.start_time).as_millis()
        ))
    }
}
