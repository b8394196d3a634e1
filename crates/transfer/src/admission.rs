//! Bounds the nodes and connections to which this node sends chunks. It does no I/O and reads no
//! clock.
//!
//! While nodes are being refused, the slowest receiver is replaced at intervals, so slow or paused
//! receivers cannot keep the link idle. Each refused node gets its own time to retry, so the rate of
//! attempts does not grow with their number.

use crate::protocol::Refusal;
use crate::unfair_mutex::UnfairMutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// With 2 MiB chunks, this bounds the buffers at 128 MiB. A replaced receiver that is paused keeps
/// its connections until the send timeout.
const MAX_CONNECTION_COUNT: usize = 64;
/// Long enough to compare the receivers by a few chunks each.
const REPLACEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Between the retry times of two refused nodes, and so the longest that a free slot stays unused.
const RETRY_SPACING: Duration = Duration::from_millis(50);
/// Bounds the delay that nodes cause which retry early, or never.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

/// An admitted node. Each of its connections holds one reference.
pub struct Receiver {
    address: NodeAddress,
    /// Since the latest admission of any node.
    sent_bytes: AtomicU64,
    is_replaced: AtomicBool,
}

impl Receiver {
    pub fn record_chunk(&self, byte_count: usize) {
        self.sent_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Relaxed)
    }
}

#[derive(Default)]
struct AdmissionState {
    receivers: Vec<Weak<Receiver>>,
    admission_time: Option<Instant>,
    last_retry_time: Option<Instant>,
}

impl AdmissionState {
    fn list_current_receivers(&self) -> Vec<Arc<Receiver>> {
        let receivers = self.receivers.iter().filter_map(Weak::upgrade);
        Vec::from_iter(receivers.filter(|receiver| !receiver.is_replaced()))
    }

    fn create_refusal(&mut self, now: Instant) -> Refusal {
        let queue_duration = (self.last_retry_time).map_or(Duration::ZERO, |time| time - now);
        let retry_delay = (queue_duration + RETRY_SPACING).min(MAX_RETRY_DELAY);
        self.last_retry_time = Some(now + retry_delay);
        Refusal::Busy { retry_delay }
    }
}

pub struct Admission {
    max_receiver_count: usize,
    state: UnfairMutex<AdmissionState>,
}

impl Admission {
    pub fn new(max_receiver_count: usize) -> Self {
        Self {
            max_receiver_count,
            state: UnfairMutex::default(),
        }
    }

    pub fn admit_connection(&self, address: &str, now: Instant) -> Result<Arc<Receiver>, Refusal> {
        let mut state = self.state.lock();
        state
            .receivers
            .retain(|receiver| receiver.strong_count() > 0);
        if state
            .receivers
            .iter()
            .map(Weak::strong_count)
            .sum::<usize>()
            >= MAX_CONNECTION_COUNT
        {
            return Err(state.create_refusal(now));
        }
        let receivers = state.list_current_receivers();
        if let Some(receiver) = receivers
            .iter()
            .find(|receiver| receiver.address == address)
        {
            return Ok(receiver.clone());
        }
        if receivers.len() >= self.max_receiver_count {
            if (state.admission_time).is_some_and(|time| now < time + REPLACEMENT_INTERVAL) {
                return Err(state.create_refusal(now));
            }
            let slowest =
                (receivers.iter()).min_by_key(|receiver| receiver.sent_bytes.load(Relaxed));
            slowest.inspect(|receiver| receiver.is_replaced.store(true, Relaxed));
        }
        (receivers.iter()).for_each(|receiver| receiver.sent_bytes.store(0, Relaxed));
        let receiver = Arc::new(Receiver {
            address: address.to_owned(),
            sent_bytes: AtomicU64::new(0),
            is_replaced: AtomicBool::new(false),
        });
        state.receivers.push(Arc::downgrade(&receiver));
        state.admission_time = Some(now);
        Ok(receiver)
    }

    /// Returns the refusal for a replaced receiver's next request.
    pub fn create_refusal(&self, now: Instant) -> Refusal {
        self.state.lock().create_refusal(now)
    }

    pub fn count_receivers(&self) -> usize {
        self.state.lock().list_current_receivers().len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_retry_delay(result: Result<Arc<Receiver>, Refusal>) -> Duration {
        match result {
            Err(Refusal::Busy { retry_delay }) => retry_delay,
            _ => panic!("expected the refusal Busy"),
        }
    }

    #[test]
    fn space_out_the_retries_of_refused_nodes() {
        let (admission, now) = (Admission::new(1), Instant::now());
        let receiver = admission.admit_connection("a:1", now).unwrap();
        assert!(admission.admit_connection("a:1", now).is_ok());
        for rank in 1..=100 {
            let result = admission.admit_connection(&format!("b:{rank}"), now);
            assert_eq!(get_retry_delay(result), RETRY_SPACING * rank);
        }
        drop(receiver);
        assert!(admission.admit_connection("b:1", now).is_ok());
    }

    #[test]
    fn replace_the_slowest_receiver_once_per_interval() {
        let (admission, start_time) = (Admission::new(2), Instant::now());
        let [slow, fast] =
            ["a:1", "a:2"].map(|a| admission.admit_connection(a, start_time).unwrap());
        slow.record_chunk(1);
        fast.record_chunk(2);
        let now = start_time + REPLACEMENT_INTERVAL;
        let _newcomer = admission.admit_connection("a:3", now).unwrap();
        assert!(slow.is_replaced() && !fast.is_replaced());
        assert!(admission.admit_connection("a:1", now).is_err());
        assert_eq!(admission.count_receivers(), 2);
    }

    #[test]
    fn bound_the_connections_of_one_receiver() {
        let (admission, now) = (Admission::new(2), Instant::now());
        let results = (0..2 * MAX_CONNECTION_COUNT).map(|_| admission.admit_connection("a:1", now));
        assert_eq!(
            Vec::from_iter(results.flatten()).len(),
            MAX_CONNECTION_COUNT
        );
    }
}
