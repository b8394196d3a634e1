//! Estimates what a read would cost on a node, from its latency and its reads in flight. No I/O.
//!
//! Both are measured by the sender, because a node that is stalled reports an empty queue.

use crate::Target;
use crate::link::CLOSE_TIMEOUT;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeRole, Position};

/// Added to a voter's cost, so that it gets reads only once the read replicas have queues.
const FOLLOWER_COST: Duration = Duration::from_millis(3);
const PRIMARY_COST: Duration = Duration::from_millis(6);
/// The weight of a new sample in a moving average.
const SAMPLE_WEIGHT: f32 = 0.2;
/// A sample counts as at most this multiple of the average, plus `MIN_SAMPLE_LIMIT`. One costly read
/// then does not divert the traffic from its node.
const MAX_SAMPLE_RATIO: f32 = 4.0;
const MIN_SAMPLE_LIMIT: Duration = Duration::from_millis(2);
/// An average halves in this time without a sample, so that a node that was slow is tried again.
const HALF_LIFE: Duration = Duration::from_millis(100);
/// No read is faster. It makes the reads in flight count on a node without recent samples.
const MIN_LATENCY: Duration = Duration::from_micros(100);
/// Nodes with similar queues thus spend no time on forwarding to one another.
const REPORTED_WAIT_FACTOR: u32 = 2;
/// A node that has reached no holder is the last choice for this long. Each try delays a read by seconds.
const HOLDER_BACKOFF: Duration = Duration::from_secs(10);
const SPARE_UTILIZATION: f32 = 0.9;
const ROUND_TRIP_HALF_LIFE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct DecayingAverage {
    seconds: f32,
    update_time: Instant,
}

impl DecayingAverage {
    fn get_decayed_seconds(self, now: Instant) -> f32 {
        let age = now.saturating_duration_since(self.update_time);
        self.seconds * (-age.div_duration_f32(HALF_LIFE)).exp2()
    }

    fn apply_decay(&mut self, now: Instant) {
        (self.seconds, self.update_time) = (self.get_decayed_seconds(now), now);
    }

    fn add_sample(&mut self, sample: Duration, now: Instant) {
        let limit = MAX_SAMPLE_RATIO * self.seconds + MIN_SAMPLE_LIMIT.as_secs_f32();
        self.seconds += SAMPLE_WEIGHT * (sample.as_secs_f32().min(limit) - self.seconds);
        self.update_time = now;
    }
}

pub(super) struct CostEstimator {
    pub target: Target,
    in_flight_read_count: usize,
    /// When a batch last ended, or was sent with none in flight.
    progress_time: Instant,
    /// For each read of a batch, without the wait for a position.
    latency: DecayingAverage,
    /// Of the batches that needed a position which the node was not known to have.
    position_wait: DecayingAverage,
    /// When the node reported `target.queue_delay`.
    queue_delay_time: Instant,
    /// The least that a handshake or a batch has taken.
    round_trip: Duration,
    /// When the last of those ended.
    round_trip_time: Instant,
    holder_retry_time: Option<Instant>,
}

/// Returns what is added to the cost of a read on a node with `role`.
pub fn get_role_cost(role: NodeRole) -> Duration {
    match role {
        NodeRole::ReadReplica => Duration::ZERO,
        NodeRole::Voter => FOLLOWER_COST,
        NodeRole::Primary => PRIMARY_COST,
    }
}

/// What the estimator needs to know of a batch when its reply arrives.
#[derive(Clone, Copy)]
pub(super) struct SentBatch {
    pub send_time: Instant,
    read_count: usize,
    may_wait: bool,
}

impl CostEstimator {
    pub fn new(target: Target, now: Instant) -> Self {
        let average = DecayingAverage {
            seconds: 0.0,
            update_time: now,
        };
        Self {
            target,
            in_flight_read_count: 0,
            progress_time: now,
            latency: average,
            position_wait: average,
            queue_delay_time: now,
            round_trip: CLOSE_TIMEOUT,
            round_trip_time: now,
            holder_retry_time: None,
        }
    }

    pub fn update_target(&mut self, target: &Target, now: Instant) {
        let position = self.target.position;
        self.target.clone_from(target);
        self.record_position(position);
        self.queue_delay_time = now;
    }

    pub fn record_queue_delay(&mut self, queue_delay: Duration, now: Instant) {
        (self.target.queue_delay, self.queue_delay_time) = (queue_delay, now);
    }

    /// Returns the part of the reported queue that the node cannot have worked off yet.
    pub fn get_min_queue_delay(&self, now: Instant) -> Duration {
        (self.target.queue_delay).saturating_sub(now - self.queue_delay_time)
    }

    pub fn record_round_trip(&mut self, round_trip: Duration, now: Instant) {
        (self.round_trip, self.round_trip_time) = (self.round_trip.min(round_trip), now);
    }

    /// Returns how long a search would wait for the node, if each takes `search_time`.
    ///
    /// A busy sender compares it with its own queue. It cannot use the latency, which includes that queue.
    pub fn estimate_wait(&self, search_time: Duration, now: Instant) -> Duration {
        // The node works off its queue in the share of its time that new searches leave.
        let idle_share = (1.0 - self.target.utilization).max(0.0);
        let drained_time = (now - self.queue_delay_time).mul_f32(idle_share);
        let reported_wait = self.target.queue_delay.saturating_sub(drained_time);
        // Most reads in flight to a node with spare capacity have been answered, and wait for this sender.
        let queue_length = match self.target.utilization < SPARE_UTILIZATION {
            true => 0,
            false => self.in_flight_read_count as u32 / self.target.thread_count,
        };
        // Without the decay, one slow handshake would exclude the node for good.
        let round_trip_weight =
            (-(now - self.round_trip_time).div_duration_f32(ROUND_TRIP_HALF_LIFE)).exp2();
        (REPORTED_WAIT_FACTOR * reported_wait)
            .max(search_time * queue_length)
            .saturating_add(self.round_trip.mul_f32(round_trip_weight))
            .saturating_add(get_role_cost(self.target.role))
    }

    pub fn record_missing_holder(&mut self, now: Instant) {
        self.holder_retry_time = Some(now + HOLDER_BACKOFF);
    }

    pub fn lacks_holder(&self, now: Instant) -> bool {
        !self.target.has_all_vectors && Some(now) < self.holder_retry_time
    }

    pub fn record_position(&mut self, position: Position) {
        self.target.position = self.target.position.max(position);
    }

    /// The primary has every position that a client can have seen, or is about to apply it.
    pub fn may_lack_position(&self, min_position: Position) -> bool {
        self.target.position < min_position && self.target.role != NodeRole::Primary
    }

    /// Returns the cost in seconds. It is about the expected latency while the node has no queue.
    pub fn estimate_cost(&self, min_position: Position, now: Instant) -> f32 {
        let latency = match self.in_flight_read_count {
            0 => self.latency.get_decayed_seconds(now),
            // A few long reads leave the node's other cores free.
            count if count <= self.target.thread_count as usize => self.latency.seconds,
            _ => (self.latency.seconds).max((now - self.progress_time).as_secs_f32()),
        };
        let queue_length = self.in_flight_read_count as f32 / self.target.thread_count as f32;
        let position_wait = match self.may_lack_position(min_position) {
            true => self.position_wait.get_decayed_seconds(now),
            false => 0.0,
        };
        latency.max(MIN_LATENCY.as_secs_f32()) * (1.0 + queue_length)
            + get_role_cost(self.target.role).as_secs_f32()
            + position_wait
    }

    pub fn start_batch(
        &mut self,
        read_count: usize,
        min_position: Position,
        now: Instant,
    ) -> SentBatch {
        if self.in_flight_read_count == 0 {
            self.progress_time = now;
            self.latency.apply_decay(now);
            self.position_wait.apply_decay(now);
        }
        self.in_flight_read_count += read_count;
        SentBatch {
            send_time: now,
            read_count,
            may_wait: self.may_lack_position(min_position),
        }
    }

    /// Call it once for each batch, also for one that was cancelled, with an `answered_count` of 0.
    pub fn finish_batch(
        &mut self,
        batch: SentBatch,
        answered_count: usize,
        position_wait: Duration,
        now: Instant,
    ) {
        self.in_flight_read_count -= batch.read_count;
        self.progress_time = now;
        let latency = (now - batch.send_time).saturating_sub(position_wait);
        (self.latency).add_sample(latency / answered_count.max(1) as u32, now);
        if batch.may_wait {
            self.position_wait.add_sample(position_wait, now);
        }
    }
}

/// Returns the item with the least cost. Each cost is multiplied by a random factor of 1 to 1.25, so
/// that senders with equal estimates do not all choose one node.
pub(super) fn select_cheapest<Item>(
    costs: impl Iterator<Item = (Item, f32)>,
    random: &mut impl rand::RngExt,
) -> Option<Item> {
    let randomized = costs.map(|(item, cost)| (item, cost * random.random_range(1.0..1.25_f32)));
    let cheapest = randomized.min_by(|left, right| left.1.total_cmp(&right.1));
    cheapest.map(|(item, _)| item)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeMap;

    const SEARCH_TIME: Duration = Duration::from_micros(200);
    const SEARCH_COUNT: usize = 20_000;
    const SENDER_COUNT: usize = 4;

    /// A role, a thread count, and a factor on `SEARCH_TIME`.
    type NodeModel = (NodeRole, u32, u32);

    /// Sends searches at `load` times the capacity of one thread, from senders that know nothing of
    /// each other. Returns each node's share, and the 99th percentile of the latency.
    fn simulate_fleet(nodes: &[NodeModel], load: f32, seed: u64) -> (Vec<f32>, Duration) {
        let (mut random, mut now) = (SmallRng::seed_from_u64(seed), Instant::now());
        let create_estimator = |&(role, thread_count, _): &NodeModel| {
            let target = Target {
                role,
                thread_count,
                ..Target::default()
            };
            CostEstimator::new(target, now)
        };
        let mut senders =
            [(); SENDER_COUNT].map(|()| Vec::from_iter(nodes.iter().map(create_estimator)));
        let mut idle_times = Vec::from_iter(nodes.iter().map(|node| vec![now; node.1 as usize]));
        let mut replies = BTreeMap::<(Instant, usize), (usize, usize, SentBatch)>::new();
        let (mut shares, mut latencies) = (vec![0.0; nodes.len()], Vec::new());
        for search_index in 0..SEARCH_COUNT {
            now += SEARCH_TIME.mul_f32(-random.random_range(1e-6..1.0_f32).ln() / load);
            while let Some(entry) = replies.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((time, _), (sender_index, node_index, batch)) = entry.remove_entry();
                senders[sender_index][node_index].finish_batch(batch, 1, Duration::ZERO, time);
            }
            let sender_index = random.random_range(0..SENDER_COUNT);
            let estimators = &mut senders[sender_index];
            let costs = (estimators.iter()).map(|node| node.estimate_cost(Position(0), now));
            let node_index = select_cheapest(costs.enumerate(), &mut random).unwrap();
            let batch = estimators[node_index].start_batch(1, Position(0), now);
            let idle_time = idle_times[node_index].iter_mut().min().unwrap();
            *idle_time = now.max(*idle_time) + SEARCH_TIME * nodes[node_index].2;
            replies.insert(
                (*idle_time, search_index),
                (sender_index, node_index, batch),
            );
            shares[node_index] += 1.0 / SEARCH_COUNT as f32;
            latencies.push(*idle_time - now);
        }
        latencies.sort();
        (shares, latencies[SEARCH_COUNT * 99 / 100])
    }

    #[test]
    fn use_nine_tenths_of_replicas_of_unequal_size() {
        let nodes = [1, 1, 2, 4, 16].map(|thread_count| (NodeRole::ReadReplica, thread_count, 1));
        for seed in 0..8 {
            let (_, latency) = simulate_fleet(&nodes, 0.9 * 24.0, seed);
            assert!(latency < 15 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn avoid_a_replica_that_is_ten_times_slower() {
        let nodes = [1, 1, 1, 10].map(|factor| (NodeRole::ReadReplica, 2, factor));
        for seed in 0..8 {
            let (shares, latency) = simulate_fleet(&nodes, 0.7 * 8.0, seed);
            assert!(shares[3] < 0.04, "seed {seed}: {shares:?}");
            assert!(latency < 50 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn use_followers_and_then_the_primary_only_for_the_excess() {
        let roles = [NodeRole::ReadReplica, NodeRole::Voter, NodeRole::Primary];
        let nodes = roles.map(|role| (role, 2, 1));
        for seed in 0..8 {
            let (shares, _) = simulate_fleet(&nodes, 1.0, seed);
            assert!(shares[0] > 0.99, "seed {seed}: {shares:?}");
            let (shares, _) = simulate_fleet(&nodes, 3.0, seed);
            assert!(
                shares[1] > 0.3 && shares[2] < 0.02,
                "seed {seed}: {shares:?}"
            );
            let (shares, latency) = simulate_fleet(&nodes, 5.0, seed);
            assert!(shares[2] > 0.15, "seed {seed}: {shares:?}");
            assert!(latency < 50 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn estimate_the_wait_from_the_reported_queue_and_the_reads_in_flight() {
        let (now, millisecond) = (Instant::now(), Duration::from_millis(1));
        let target = Target {
            thread_count: 4,
            utilization: 0.5,
            ..Target::default()
        };
        let mut estimator = CostEstimator::new(target, now);
        estimator.record_round_trip(millisecond, now);
        estimator.record_queue_delay(10 * millisecond, now);
        let estimate_ms = |estimator: &CostEstimator, age_ms| {
            let wait = estimator.estimate_wait(millisecond, now + age_ms * millisecond);
            (wait.as_secs_f32() * 1e3).round()
        };
        assert_eq!(
            [0, 10, 30].map(|age_ms| estimate_ms(&estimator, age_ms)),
            [21.0, 11.0, 1.0]
        );
        estimator.start_batch(14, Position(0), now);
        assert_eq!(estimate_ms(&estimator, 30), 1.0);
        estimator.target.utilization = 1.0;
        assert_eq!(estimate_ms(&estimator, 30), 21.0);
        estimator.record_queue_delay(Duration::ZERO, now);
        assert_eq!(estimate_ms(&estimator, 30), 4.0);
        assert_eq!(
            estimate_ms(&estimator, 3000),
            3.0,
            "an old round trip is forgotten"
        );
    }

    #[test]
    fn charge_the_wait_for_a_position_only_to_reads_that_need_it_and_forget_it() {
        let (start_time, wait) = (Instant::now(), Duration::from_millis(20));
        let target = Target {
            thread_count: 1,
            position: Position(5),
            ..Target::default()
        };
        let mut estimator = CostEstimator::new(target, start_time);
        for _ in 0..10 {
            let batch = estimator.start_batch(1, Position(6), start_time);
            estimator.finish_batch(batch, 0, wait, start_time + wait);
        }
        assert!(estimator.estimate_cost(Position(5), start_time + wait) < 0.001);
        assert!(estimator.estimate_cost(Position(6), start_time + wait) > 0.005);
        assert!(estimator.estimate_cost(Position(6), start_time + 10 * HALF_LIFE) < 0.001);
    }
}
