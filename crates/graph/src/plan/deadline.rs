//! Ends a step of background work by time, because the next write waits for that step.
//!
//! A count alone is no bound: the cost of a search varies a hundredfold with the dimension, the
//! storage mode, the state of the quantizer and the load of the machine.

use std::time::{Duration, Instant};

/// The default never expires, so that a plan does not depend on time.
#[derive(Clone, Copy, Default)]
pub struct Deadline(Option<Instant>);

impl Deadline {
    pub fn from_timeout(timeout: Option<Duration>) -> Self {
        Self(timeout.map(|timeout| Instant::now() + timeout))
    }

    /// Returns a deadline that is at least `min_timeout` from now.
    pub fn extend_timeout(self, min_timeout: Duration) -> Self {
        Self(self.0.map(|time| time.max(Instant::now() + min_timeout)))
    }

    pub fn is_expired(self) -> bool {
        self.0.is_some_and(|time| Instant::now() >= time)
    }
}
