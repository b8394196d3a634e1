//! The time by which a read must begin, or end.

use std::time::{Duration, Instant};
use tokio::time::timeout_at;
use vecgraft_model::CommandError;

/// Stands for a timeout of 0. Unlike `Duration::MAX`, it can be added to an `Instant`.
const UNLIMITED_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub start_time: Instant,
    /// Positive.
    pub timeout: Duration,
    /// Whether the client chose the timeout. Otherwise it does not stop a read that has begun.
    pub is_explicit: bool,
}

impl Deadline {
    /// A `timeout` of zero sets no limit.
    pub fn new(start_time: Instant, timeout: Duration, is_explicit: bool) -> Self {
        let timeout = match timeout {
            Duration::ZERO => UNLIMITED_TIMEOUT,
            _ => timeout.min(UNLIMITED_TIMEOUT),
        };
        Self {
            start_time,
            timeout,
            is_explicit,
        }
    }

    pub fn get_end_time(&self) -> Instant {
        self.start_time + self.timeout
    }

    /// Fails if a read that is being executed must stop.
    fn check_execution(&self) -> Result<(), CommandError> {
        match self.is_explicit && Instant::now() >= self.get_end_time() {
            true => Err(self.create_expiry_error()),
            false => Ok(()),
        }
    }

    /// Returns the deadline for queueing again, after a wait that is no sign of an overload.
    pub fn restart_queueing(self) -> Result<Self, CommandError> {
        let start_time = Instant::now();
        self.check_execution()?;
        let timeout = match self.is_explicit {
            true => self.get_end_time() - start_time,
            false => self.timeout,
        };
        Ok(Self {
            start_time,
            timeout,
            ..self
        })
    }

    /// Drops `read` if it must stop, even while it is blocked.
    pub async fn limit_execution<T>(
        self,
        read: impl Future<Output = Result<T, CommandError>>,
    ) -> Result<T, CommandError> {
        if !self.is_explicit {
            return read.await;
        }
        let result = timeout_at(self.get_end_time().into(), read).await;
        result.unwrap_or_else(|_| Err(self.create_expiry_error()))
    }

    fn create_expiry_error(&self) -> CommandError {
        CommandError::Timeout(format!(
            "the search did not end within its TIMEOUT of {} ms",
            self.timeout.as_millis()
        ))
    }

    pub(super) fn create_refusal(&self) -> CommandError {
        CommandError::Timeout(format!(
            "the node is overloaded, and refused this read with a timeout of {} ms: retry later, or add a replica",
            self.timeout.as_millis()
        ))
    }
}
