//! Estimates what a read would cost on a node, and selects one. No I/O.
//!
//! The sender measures the latency and its reads in flight, because a node that is stalled reports an empty queue.

use crate::Target;
use crate::link::CLOSE_TIMEOUT;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeRole, Position};

/// A voter gets a read only if that would wait this much longer on the best read replica.
const FOLLOWER_COST: Duration = Duration::from_millis(3);
const PRIMARY_COST: Duration = Duration::from_millis(6);
/// The same for a voter whose writes need all of its cores. An overload is refused at far shorter waits.
const BUSY_VOTER_COST: Duration = Duration::from_secs(1);
/// A node's latency counts as a wait where it exceeds this multiple of a voter's, as with a failing disk.
const SLOW_NODE_RATIO: f32 = 4.0;
const KNOWN_LATENCY_HALF_LIFE: Duration = Duration::from_secs(5);
/// An average follows at most about this many samples. Searches differ a thousandfold in their cost, so with
/// fewer it would tell more of the last searches than of the node.
const MAX_SAMPLE_COUNT: f32 = 32.0;
/// An average includes a sample of zero with this weight, which does not decay.
const ZERO_SAMPLE_WEIGHT: f32 = 0.25;
/// A sample counts as at most this multiple of the average, plus `MIN_SAMPLE_LIMIT`. One costly read
/// then does not divert the traffic from its node.
const MAX_SAMPLE_RATIO: f32 = 4.0;
const MIN_SAMPLE_LIMIT: Duration = Duration::from_millis(2);
/// The weight of a sample halves in this time, so that a node that was slow is tried again.
const HALF_LIFE: Duration = Duration::from_millis(100);
/// No read is faster. It makes the reads in flight count on a node without recent samples.
const MIN_LATENCY: Duration = Duration::from_micros(100);
/// Nodes with similar queues thus spend no time on forwarding to one another.
const REPORTED_WAIT_FACTOR: u32 = 2;
/// A node that has reached no holder is the last choice for this long. Each try delays a read by seconds.
const HOLDER_BACKOFF: Duration = Duration::from_secs(10);
/// For this long after a node has lacked a position, its lag counts as the wait for one.
const LAG_PERIOD: Duration = Duration::from_secs(1);
const SPARE_UTILIZATION: f32 = 0.9;
const ROUND_TRIP_HALF_LIFE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct DecayingAverage {
    mean_seconds: f32,
    /// That of all samples at `update_time`.
    weight: f32,
    update_time: Instant,
}

impl DecayingAverage {
    fn get_seconds(self) -> f32 {
        self.mean_seconds * self.weight / (self.weight + ZERO_SAMPLE_WEIGHT)
    }

    fn apply_decay(self, now: Instant) -> Self {
        let age = now.saturating_duration_since(self.update_time);
        Self {
            weight: self.weight * (-age.div_duration_f32(HALF_LIFE)).exp2(),
            update_time: now,
            ..self
        }
    }

    fn add_sample(&mut self, sample_seconds: f32, now: Instant) {
        *self = self.apply_decay(now);
        let limit = MAX_SAMPLE_RATIO * self.mean_seconds + MIN_SAMPLE_LIMIT.as_secs_f32();
        self.weight = (self.weight + 1.0).min(MAX_SAMPLE_COUNT);
        self.mean_seconds += (sample_seconds.min(limit) - self.mean_seconds) / self.weight;
    }
}

/// In seconds.
#[derive(Clone, Copy)]
pub(super) struct ReadCost {
    role: NodeRole,
    /// About the expected latency. It ranks the nodes of one role.
    total: f32,
    /// The part of the latency in which the read does not run, plus the cost of the role. It ranks the roles.
    wait: f32,
    latency: f32,
    /// Like `latency`, but remembered for longer while the node gets no reads.
    known_latency: f32,
}

impl ReadCost {
    pub fn add_wait(self, wait: Duration) -> Self {
        Self {
            total: self.total + wait.as_secs_f32(),
            wait: self.wait + wait.as_secs_f32(),
            ..self
        }
    }
}

pub(super) struct CostEstimator {
    pub target: Target,
    in_flight_read_count: usize,
    /// When a batch last ended, or was sent with none in flight.
    progress_time: Instant,
    /// For each read of a batch, without the waits for a position and for this sender's earlier reads.
    latency: DecayingAverage,
    /// Of the batches that needed a position which the node was not known to have.
    position_wait: DecayingAverage,
    /// When the node reported `target.queue_delay`.
    queue_delay_time: Instant,
    /// The `in_flight_read_count` at that time.
    queue_delay_read_count: usize,
    /// The least that a handshake or a batch has taken.
    round_trip: Duration,
    /// When the last of those ended.
    round_trip_time: Instant,
    holder_retry_time: Option<Instant>,
    lag_end_time: Option<Instant>,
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
    /// The earlier reads in flight, for each event loop of the node.
    queue_length: f32,
    may_wait: bool,
}

impl CostEstimator {
    pub fn new(target: Target, now: Instant) -> Self {
        let average = DecayingAverage {
            mean_seconds: 0.0,
            weight: 0.0,
            update_time: now,
        };
        Self {
            target,
            in_flight_read_count: 0,
            progress_time: now,
            latency: average,
            position_wait: average,
            queue_delay_time: now,
            queue_delay_read_count: 0,
            round_trip: CLOSE_TIMEOUT,
            round_trip_time: now,
            holder_retry_time: None,
            lag_end_time: None,
        }
    }

    pub fn update_target(&mut self, target: &Target, now: Instant) {
        let position = self.target.position;
        self.target.clone_from(target);
        self.record_position(position);
        self.record_queue_delay(target.queue_delay, now);
    }

    pub fn record_queue_delay(&mut self, queue_delay: Duration, now: Instant) {
        (self.target.queue_delay, self.queue_delay_time) = (queue_delay, now);
        self.queue_delay_read_count = self.in_flight_read_count;
    }

    /// Returns the reported queue, which is taken to grow and shrink with this sender's reads in flight.
    pub fn estimate_queue_delay(&self, now: Instant) -> Duration {
        let ratio =
            (self.in_flight_read_count + 1) as f32 / (self.queue_delay_read_count + 1) as f32;
        let drained_time =
            (now - self.queue_delay_time) * u32::from(self.in_flight_read_count == 0);
        (self.target.queue_delay.mul_f32(ratio)).saturating_sub(drained_time)
    }

    /// Returns the cost that keeps reads off a voter whose writes need all of its cores.
    pub fn get_busy_voter_cost(&self) -> Duration {
        BUSY_VOTER_COST * u32::from(self.target.thread_count == 0)
    }

    fn get_queue_length(&self) -> f32 {
        self.in_flight_read_count as f32 / self.target.thread_count.max(1) as f32
    }

    /// Without the decay, one slow handshake would exclude the node for good.
    fn estimate_round_trip(&self, now: Instant) -> Duration {
        let age = now - self.round_trip_time;
        (self.round_trip).mul_f32((-age.div_duration_f32(ROUND_TRIP_HALF_LIFE)).exp2())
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
            false => self.get_queue_length() as u32,
        };
        (REPORTED_WAIT_FACTOR * reported_wait)
            .max(search_time * queue_length)
            .saturating_add(self.estimate_round_trip(now))
            .saturating_add(get_role_cost(self.target.role) + self.get_busy_voter_cost())
    }

    /// A node that gives up waiting would otherwise look faster than those with a queue, and get their reads first.
    pub fn record_missing_position(&mut self, now: Instant) {
        self.lag_end_time = Some(now + LAG_PERIOD);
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

    pub fn estimate_cost(&self, min_position: Position, now: Instant) -> ReadCost {
        let queue_length = self.get_queue_length();
        let latency = match queue_length {
            0.0 => self.latency.apply_decay(now).get_seconds(),
            // A few long reads leave the node's other cores free.
            ..=1.0 => self.latency.get_seconds(),
            _ => (self.latency.get_seconds()).max((now - self.progress_time).as_secs_f32()),
        };
        let latency = latency.max(MIN_LATENCY.as_secs_f32());
        let lag = self.target.lag * u32::from(Some(now) < self.lag_end_time);
        let position_wait = match self.may_lack_position(min_position) {
            true => (self.position_wait.apply_decay(now).get_seconds()).max(lag.as_secs_f32()),
            false => 0.0,
        };
        let queue_delay = self.estimate_queue_delay(now).as_secs_f32();
        let fixed_wait = self.estimate_round_trip(now) + get_role_cost(self.target.role);
        ReadCost {
            role: self.target.role,
            total: latency * (1.0 + queue_length) + queue_delay + position_wait,
            wait: queue_delay.max(latency * (queue_length - 1.0))
                + position_wait
                + fixed_wait.as_secs_f32(),
            latency,
            known_latency: self.latency.mean_seconds
                * (-(now - self.latency.update_time).div_duration_f32(KNOWN_LATENCY_HALF_LIFE))
                    .exp2(),
        }
    }

    pub fn start_batch(
        &mut self,
        read_count: usize,
        min_position: Position,
        now: Instant,
    ) -> SentBatch {
        if self.in_flight_read_count == 0 {
            self.progress_time = now;
            self.latency = self.latency.apply_decay(now);
        }
        let queue_length = self.get_queue_length();
        self.in_flight_read_count += read_count;
        SentBatch {
            send_time: now,
            read_count,
            queue_length,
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
        let read_count = (answered_count as f32).max(1.0) * batch.queue_length.max(1.0);
        (self.latency).add_sample(latency.as_secs_f32() / read_count, now);
        if batch.may_wait {
            self.position_wait
                .add_sample(position_wait.as_secs_f32(), now);
        }
    }
}

/// Of the item with the least total cost in each role, returns the one with the least wait.
/// Each total is multiplied by a
/// random factor of 1 to 1.1, so that senders with equal estimates do not all choose one node.
pub(super) fn select_cheapest<Item>(
    costs: impl Iterator<Item = (Item, ReadCost)>,
    random: &mut impl rand::RngExt,
) -> Option<Item> {
    let mut roles = [const { None::<(Item, ReadCost)> }; 3];
    for (item, mut cost) in costs {
        cost.total *= random.random_range(1.0..1.1_f32);
        let cheapest = &mut roles[match cost.role {
            NodeRole::ReadReplica => 0,
            NodeRole::Voter => 1,
            NodeRole::Primary => 2,
        }];
        if (cheapest.as_ref()).is_none_or(|(_, old_cost)| cost.total < old_cost.total) {
            *cheapest = Some((item, cost));
        }
    }
    let cheapest = roles.into_iter().flatten().reduce(|first, second| {
        let excess_latency = first.1.latency - SLOW_NODE_RATIO * second.1.known_latency;
        match second.1.wait < first.1.wait + excess_latency.max(0.0) {
            true => second,
            false => first,
        }
    });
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

    /// Factors on `SEARCH_TIME`, which are equally frequent.
    const EQUAL_COSTS: &[f32] = &[1.0];
    /// 1 ms and 15 ms.
    const MIXED_COSTS: &[f32] = &[5.0, 5.0, 5.0, 5.0, 75.0];

    /// Sends searches at `load` times the capacity of one thread, from senders that know nothing of
    /// each other. Returns each node's share, and the 99th percentile of the latency.
    fn simulate_fleet(
        nodes: &[NodeModel],
        costs: &[f32],
        load: f32,
        seed: u64,
    ) -> (Vec<f32>, Duration) {
        let rate = load * costs.len() as f32 / costs.iter().sum::<f32>();
        let (mut random, mut now) = (SmallRng::seed_from_u64(seed), Instant::now());
        let create_estimator = |&(role, thread_count, _): &NodeModel| {
            let target = Target {
                role,
                thread_count,
                ..Target::default()
            };
            let mut estimator = CostEstimator::new(target, now);
            estimator.record_round_trip(Duration::ZERO, now);
            estimator
        };
        let mut senders =
            [(); SENDER_COUNT].map(|()| Vec::from_iter(nodes.iter().map(create_estimator)));
        let mut idle_times =
            Vec::from_iter(nodes.iter().map(|node| vec![now; node.1.max(1) as usize]));
        let mut replies = BTreeMap::<(Instant, usize), (usize, usize, SentBatch)>::new();
        let (mut shares, mut latencies) = (vec![0.0; nodes.len()], Vec::new());
        for search_index in 0..SEARCH_COUNT {
            now += SEARCH_TIME.mul_f32(-random.random_range(1e-6..1.0_f32).ln() / rate);
            while let Some(entry) = replies.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((time, _), (sender_index, node_index, batch)) = entry.remove_entry();
                let estimator = &mut senders[sender_index][node_index];
                estimator.finish_batch(batch, 1, Duration::ZERO, time);
                let idle_time = *idle_times[node_index].iter().min().unwrap();
                // With an odd seed, nodes report no queue.
                if seed.is_multiple_of(2) {
                    estimator.record_queue_delay(idle_time - time, time);
                }
            }
            let sender_index = random.random_range(0..SENDER_COUNT);
            let estimators = &mut senders[sender_index];
            let read_costs = (estimators.iter()).map(|node| {
                (node.estimate_cost(Position(0), now)).add_wait(node.get_busy_voter_cost())
            });
            let node_index = select_cheapest(read_costs.enumerate(), &mut random).unwrap();
            let search_time = SEARCH_TIME.mul_f32(costs[random.random_range(0..costs.len())]);
            let batch = estimators[node_index].start_batch(1, Position(0), now);
            let idle_time = idle_times[node_index].iter_mut().min().unwrap();
            *idle_time = now.max(*idle_time) + search_time * nodes[node_index].2;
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
            let (_, latency) = simulate_fleet(&nodes, EQUAL_COSTS, 0.9 * 24.0, seed);
            assert!(latency < 15 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn avoid_a_replica_that_is_ten_times_slower() {
        let nodes = [1, 1, 1, 10].map(|factor| (NodeRole::ReadReplica, 2, factor));
        for seed in 0..8 {
            let (shares, latency) = simulate_fleet(&nodes, EQUAL_COSTS, 0.7 * 8.0, seed);
            assert!(shares[3] < 0.04, "seed {seed}: {shares:?}");
            assert!(latency < 50 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn use_followers_and_then_the_primary_only_for_the_excess() {
        let roles = [NodeRole::ReadReplica, NodeRole::Voter, NodeRole::Primary];
        let nodes = roles.map(|role| (role, 2, 1));
        for seed in 0..8 {
            let (shares, _) = simulate_fleet(&nodes, EQUAL_COSTS, 1.0, seed);
            assert!(shares[0] > 0.99, "seed {seed}: {shares:?}");
            let (shares, _) = simulate_fleet(&nodes, EQUAL_COSTS, 3.0, seed);
            assert!(
                shares[1] > 0.3 && shares[2] < 0.02,
                "seed {seed}: {shares:?}"
            );
            let (shares, latency) = simulate_fleet(&nodes, EQUAL_COSTS, 5.0, seed);
            assert!(shares[2] > 0.15, "seed {seed}: {shares:?}");
            assert!(latency < 50 * SEARCH_TIME, "seed {seed}: {latency:?}");
        }
    }

    #[test]
    fn keep_searches_of_mixed_costs_off_the_primary_while_replicas_are_half_idle() {
        let roles = [
            NodeRole::ReadReplica,
            NodeRole::ReadReplica,
            NodeRole::Primary,
        ];
        for seed in 0..4 {
            let (shares, _) =
                simulate_fleet(&roles.map(|role| (role, 2, 1)), MIXED_COSTS, 1.8, seed);
            assert!(shares[2] < 0.05, "seed {seed}: {shares:?}");
        }
    }

    #[test]
    fn prefer_the_primary_to_a_very_slow_replica_without_a_queue() {
        let nodes = [
            (NodeRole::ReadReplica, 1000, 1000),
            (NodeRole::Primary, 2, 1),
        ];
        assert!(simulate_fleet(&nodes, EQUAL_COSTS, 0.02, 0).0[1] > 0.6);
        let nodes = [(NodeRole::ReadReplica, 8, 100), (NodeRole::Primary, 8, 100)];
        assert!(simulate_fleet(&nodes, MIXED_COSTS, 0.02, 0).0[1] < 0.1);
    }

    #[test]
    fn send_a_voter_without_spare_cores_no_search_unless_it_is_the_only_node() {
        let nodes = [(NodeRole::Primary, 0, 1), (NodeRole::ReadReplica, 4, 1)];
        assert_eq!(simulate_fleet(&nodes, MIXED_COSTS, 3.7, 0).0[0], 0.0);
        assert!(simulate_fleet(&nodes[..1], MIXED_COSTS, 0.5, 0).0[0] > 0.99);
    }

    #[test]
    fn keep_queues_short_on_twelve_unequal_replicas_with_searches_of_mixed_costs() {
        let factors = [1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 4];
        let nodes = factors.map(|factor| (NodeRole::ReadReplica, 8, factor));
        for seed in 0..4 {
            let (_, latency) = simulate_fleet(&nodes, MIXED_COSTS, 0.9 * 78.0, seed);
            assert!(
                latency < Duration::from_millis(45),
                "seed {seed}: {latency:?}"
            );
        }
    }

    #[test]
    fn expect_no_queue_once_the_reads_in_it_are_withdrawn() {
        let (now, queue_delay) = (Instant::now(), Duration::from_millis(400));
        let mut estimator = CostEstimator::new(Target::default(), now);
        let batch = estimator.start_batch(399, Position(0), now);
        estimator.record_queue_delay(queue_delay, now);
        assert_eq!(estimator.estimate_queue_delay(now).as_millis() / 100, 4);
        estimator.finish_batch(batch, 0, Duration::ZERO, now);
        assert!(estimator.estimate_queue_delay(now) < queue_delay / 100);
    }

    #[test]
    fn prefer_a_node_with_a_queue_to_one_that_lags() {
        let (now, wait) = (Instant::now(), Duration::from_millis(20));
        let [mut lagging, mut loaded] = [0, 9].map(|position| {
            let target = Target {
                position: Position(position),
                ..Target::default()
            };
            CostEstimator::new(target, now)
        });
        let batch = lagging.start_batch(1, Position(9), now);
        lagging.finish_batch(batch, 0, wait, now);
        lagging.record_missing_position(now);
        lagging.target.lag = Duration::from_secs(2);
        loaded.record_queue_delay(Duration::from_millis(100), now);
        let get_total = |node: &CostEstimator| node.estimate_cost(Position(9), now).total;
        assert!(get_total(&lagging) > get_total(&loaded));
        lagging.target.lag = Duration::ZERO;
        assert!(get_total(&lagging) < get_total(&loaded));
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
        let get_total =
            |position, age| (estimator.estimate_cost(Position(position), start_time + age)).total;
        assert!(get_total(5, wait) < 0.001);
        assert!(get_total(6, wait) > 0.005);
        assert!(get_total(6, 10 * HALF_LIFE) < 0.001);
    }
}
