//! Remembers how long a distant node takes to answer a new connection, so that its handshakes get more
//! time, while those with a silent node still fail early.

use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Nodes connect up to this distance.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// The fixed timeouts cover a shorter delay.
const MIN_DELAY: Duration = Duration::from_secs(1);
/// One late answer can also be that of a node that was paused.
const LATE_ANSWER_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
struct State {
    /// With the end of its validity, unless a complete handshake has measured it.
    delays: HashMap<String, (Duration, Option<Instant>)>,
    awaited_addresses: HashSet<String>,
}

#[derive(Clone, Default)]
pub struct DistantPeers(Arc<Mutex<State>>);

impl DistantPeers {
    /// Returns the time from a dial of `address` to its first answer: two round trips, or zero.
    pub fn get_delay(&self, address: &str) -> Duration {
        let entry = self.0.lock().delays.get(address).copied();
        let entry = entry.filter(|(_, end)| end.is_none_or(|end| Instant::now() < end));
        entry.map_or(Duration::ZERO, |(delay, _)| delay)
    }

    pub fn record_round_trip(&self, address: &str, round_trip: Duration) {
        let delays = &mut self.0.lock().delays;
        match 2 * round_trip >= MIN_DELAY {
            true => delays.insert(address.to_owned(), (2 * round_trip, None)),
            false => delays.remove(address),
        };
    }

    /// Goes on waiting for the first answer to a dial of `dial_time` that has timed out, unless it is
    /// waiting for another from `address`. `answer` resolves to false if the connection fails.
    pub fn await_late_answer(
        &self,
        address: &str,
        dial_time: Instant,
        answer: impl Future<Output = bool> + Send + 'static,
    ) {
        if !self.0.lock().awaited_addresses.insert(address.to_owned()) {
            return;
        }
        let (state, address) = (self.0.clone(), address.to_owned());
        tokio::spawn(async move {
            let has_answered = timeout(2 * MAX_ROUND_TRIP, answer).await == Ok(true);
            let (mut state, now) = (state.lock(), Instant::now());
            state.awaited_addresses.remove(&address);
            (state.delays).retain(|_, (_, end)| end.is_none_or(|end| now < end));
            if has_answered {
                let entry = (now - dial_time, Some(now + LATE_ANSWER_LIFETIME));
                state.delays.insert(address, entry);
            }
        });
    }
}
