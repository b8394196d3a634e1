//! Bounds the nodes and connections to which this node sends chunks.
//!
//! Each refused node gets its own time to retry, so the rate of attempts does not grow with their
//! number. While nodes are being refused, a donor replaces its slowest receiver at intervals, so slow
//! or paused receivers cannot keep its link idle.

use super::SwarmId;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use vecgraft_model::NodeAddress;

/// The members of one swarm that a donor supplies. Each adds a receive window to the queue of its link,
/// and with fewer, one slow member would leave the link idle.
pub const DONOR_RECEIVER_COUNT: usize = 4;
const RELAY_RECEIVER_COUNT: usize = 10;
/// Above this count, a receiver gets no further connection.
const MAX_SHARED_CONNECTION_COUNT: usize = 32;
/// Each connection has a thread and a chunk buffer. A replaced receiver that is paused keeps its
/// connections until the send timeout.
const MAX_CONNECTION_COUNT: usize = 48;
/// Long enough to compare the receivers, and to make the cost of a new connection small.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Between the retry times of two refused nodes, and so the longest that a free slot stays unused.
const RETRY_SPACING: Duration = Duration::from_millis(50);
/// Bounds the delay that nodes cause which retry early, or never.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Hands out times that are `RETRY_SPACING` apart.
#[derive(Default)]
pub struct RetrySchedule {
    last_time: Option<Instant>,
}

impl RetrySchedule {
    pub fn reserve_delay(&mut self, now: Instant) -> Duration {
        let queue_duration = self.last_time.map_or(Duration::ZERO, |time| time - now);
        let delay = (queue_duration + RETRY_SPACING).min(MAX_RETRY_DELAY);
        self.last_time = Some(now + delay);
        delay
    }
}

/// An admitted node. Each of its connections holds one reference.
pub struct Receiver {
    address: NodeAddress,
    swarm_id: SwarmId,
    /// Shared by the receivers of one swarm.
    next_offer_index: Arc<AtomicU32>,
    /// Since the latest admission of any node.
    sent_bytes: AtomicU64,
    is_replaced: AtomicBool,
}

impl Receiver {
    pub fn record_chunk(&self, chunk_index: u32, byte_count: usize) {
        self.sent_bytes.fetch_add(byte_count as u64, Relaxed);
        // The swarm has had the earlier chunks from another donor.
        (self.next_offer_index).fetch_max(chunk_index.saturating_add(1), Relaxed);
    }

    /// Returns a chunk that this node has neither sent nor offered to the swarm. Once there is none,
    /// the result is at least the chunk count.
    pub fn offer_chunk(&self) -> u32 {
        self.next_offer_index.fetch_add(1, Relaxed)
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Relaxed)
    }
}

pub struct Admission {
    max_swarm_receiver_count: usize,
    replaces_receivers: bool,
    receivers: Vec<Weak<Receiver>>,
    admission_time: Option<Instant>,
    /// For each swarm that has a receiver or was refused last.
    retry_schedules: Vec<(SwarmId, RetrySchedule)>,
}

impl Admission {
    pub fn for_donor() -> Self {
        Self {
            max_swarm_receiver_count: DONOR_RECEIVER_COUNT,
            replaces_receivers: true,
            receivers: Vec::new(),
            admission_time: None,
            retry_schedules: Vec::new(),
        }
    }

    pub fn for_relay() -> Self {
        Self {
            max_swarm_receiver_count: RELAY_RECEIVER_COUNT,
            replaces_receivers: false,
            ..Self::for_donor()
        }
    }

    /// Fails with the delay after which the node is to retry.
    pub fn admit_connection(
        &mut self,
        address: &str,
        swarm_id: SwarmId,
        now: Instant,
    ) -> Result<Arc<Receiver>, Duration> {
        (self.find_or_add_receiver(address, swarm_id, now))
            .ok_or_else(|| self.reserve_retry_delay(swarm_id, now))
    }

    pub fn reserve_retry_delay(&mut self, swarm_id: SwarmId, now: Instant) -> Duration {
        let receivers = self.list_receivers();
        let schedules = &mut self.retry_schedules;
        schedules.retain(|(id, _)| *id == swarm_id || receivers.iter().any(|r| r.swarm_id == *id));
        let index = (schedules.iter().position(|(id, _)| *id == swarm_id)).unwrap_or_else(|| {
            schedules.push((swarm_id, RetrySchedule::default()));
            schedules.len() - 1
        });
        schedules[index].1.reserve_delay(now)
    }

    pub fn count_receivers(&self) -> usize {
        self.list_receivers().len()
    }

    fn list_receivers(&self) -> Vec<Arc<Receiver>> {
        let receivers = self.receivers.iter().filter_map(Weak::upgrade);
        Vec::from_iter(receivers.filter(|receiver| !receiver.is_replaced()))
    }

    fn find_or_add_receiver(
        &mut self,
        address: &str,
        swarm_id: SwarmId,
        now: Instant,
    ) -> Option<Arc<Receiver>> {
        self.receivers
            .retain(|receiver| receiver.strong_count() > 0);
        let connection_count: usize = self.receivers.iter().map(Weak::strong_count).sum();
        let receivers = self.list_receivers();
        let mut members = receivers.clone();
        members.retain(|receiver| receiver.swarm_id == swarm_id);
        if let Some(receiver) = members.iter().find(|member| member.address == address) {
            return (connection_count < MAX_SHARED_CONNECTION_COUNT).then(|| receiver.clone());
        }
        if connection_count >= MAX_CONNECTION_COUNT {
            return None;
        }
        // One swarm leaves half of the slots to the others.
        if members.len() >= self.max_swarm_receiver_count {
            self.replace_slowest(&members, now)?;
        } else if receivers.len() >= 2 * self.max_swarm_receiver_count {
            self.replace_slowest(&receivers, now)?;
        }
        (receivers.iter()).for_each(|receiver| receiver.sent_bytes.store(0, Relaxed));
        let next_offer_index = members.first().map(|member| &member.next_offer_index);
        let receiver = Arc::new(Receiver {
            address: address.to_owned(),
            swarm_id,
            next_offer_index: next_offer_index.cloned().unwrap_or_default(),
            sent_bytes: AtomicU64::new(0),
            is_replaced: AtomicBool::new(false),
        });
        self.receivers.push(Arc::downgrade(&receiver));
        self.admission_time = Some(now);
        Some(receiver)
    }

    /// Returns `None` if no replacement is due.
    fn replace_slowest(&self, receivers: &[Arc<Receiver>], now: Instant) -> Option<()> {
        let is_due = self.replaces_receivers && now >= self.admission_time? + REPLACEMENT_INTERVAL;
        let slowest =
            (receivers.iter()).min_by_key(|receiver| receiver.sent_bytes.load(Relaxed))?;
        is_due.then(|| slowest.is_replaced.store(true, Relaxed))
    }
}
