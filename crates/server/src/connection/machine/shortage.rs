//! Decides how long a large request or reply waits for capacity in the client budget.
//!
//! The connections that hold the budget may wait for each other, and a client resends its pipeline after
//! a timeout of its own. So after `RESERVATION_TIMEOUT` a connection evicts others, or fails.

use crate::clients::Registration;
use std::time::{Duration, Instant};

/// The wait before an eviction, and the one for its effect. Together they are below the 5 s socket
/// timeout of redis-py.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// A shortage has ended once the connection has not met it for this long.
const SHORTAGE_END_TIMEOUT: Duration = Duration::from_secs(1);

/// All reservations of a connection during one shortage share one timeout.
#[derive(Default)]
pub struct Shortage {
    /// The times of the first and the last failed attempt.
    attempt_times: Option<(Instant, Instant)>,
    /// When the current reservation first evicted a connection.
    eviction_time: Option<Instant>,
    retry_time: Option<Instant>,
}

impl Shortage {
    /// Adds `byte_count` to the charge until its next update. Returns whether it did, or `None` if the
    /// caller must retry. Without `fits_process` it evicts only stalled connections.
    pub fn advance_reservation(
        &mut self,
        registration: &mut Registration,
        byte_count: usize,
        fits_process: bool,
        now: Instant,
    ) -> Option<bool> {
        if byte_count > registration.get_budget_bytes() {
            return Some(false);
        }
        let Self {
            attempt_times,
            eviction_time,
            ..
        } = std::mem::take(self);
        if fits_process && registration.try_reserve_with_headroom(byte_count) {
            return Some(true);
        }
        let start_time = match attempt_times {
            Some((start_time, last_time)) if now <= last_time + SHORTAGE_END_TIMEOUT => start_time,
            _ => now,
        };
        self.attempt_times = Some((start_time, now));
        if now > start_time + RESERVATION_TIMEOUT {
            if fits_process && registration.try_reserve(byte_count) {
                return Some(true);
            }
            let evict_clients = || match fits_process {
                true => registration.evict_larger_clients(byte_count, now),
                // The memory of a client that an earlier attempt has evicted may not be free yet.
                false => registration.evict_stalled_clients(now) || eviction_time.is_some(),
            };
            if eviction_time.is_some_and(|time| now > time + RESERVATION_TIMEOUT)
                || !evict_clients()
            {
                return Some(false);
            }
            self.eviction_time = eviction_time.or(Some(now));
        }
        self.retry_time = Some(now + RETRY_INTERVAL);
        None
    }

    pub fn take_retry_time(&mut self) -> Option<Instant> {
        self.retry_time.take()
    }
}
