//! What a voter knows of its own disk.

use std::time::Duration;
use tokio::time::Instant;

/// The first and the longest time for which a voter that left because of a slow disk is not chosen
/// for the same reason. It doubles with each repetition, because leading may itself be the cause.
const SUSPICION_PERIODS: (Duration, Duration) =
    (Duration::from_secs(30), Duration::from_secs(3600));

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum DiskFault {
    Slow,
    /// No fsync has ended for the `FAULT_THRESHOLD` of `disk_monitor`.
    Frozen,
    Full,
}

/// Outlasts sessions.
#[derive(Default)]
pub struct DiskHealth {
    /// Only on the leader.
    pub fault: Option<DiskFault>,
    pub is_space_low: bool,
    /// The start and the length of the latest suspicion.
    suspicion: Option<(Instant, Duration)>,
}

impl DiskHealth {
    pub fn is_suspect(&self) -> bool {
        (self.suspicion).is_some_and(|(start_time, period)| start_time.elapsed() < period)
    }

    pub fn record_handover(&mut self, fault: DiskFault) {
        let (first_period, max_period) = SUSPICION_PERIODS;
        let recent =
            (self.suspicion).filter(|(time, period)| time.elapsed() < *period + max_period);
        let period = recent.map_or(first_period, |(_, period)| max_period.min(2 * period));
        if fault != DiskFault::Full {
            self.suspicion = Some((Instant::now(), period));
        }
    }
}
