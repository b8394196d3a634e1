//! Collects a bounded, unbiased sample of the queries that a node receives for each table.
//!
//! Every query enters its table's reservoir. The rate limit applies when the reservoirs are emptied,
//! and the tables take turns, so the time of a query's arrival does not affect its chance.

mod reservoir;

pub use reservoir::Reservoir;

use crate::Store;
use crate::search_cost::is_traversal_useful;
use crate::table::Table;
use crate::value_check::check_vector;
use bytes::Bytes;
use hashbrown::HashMap;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::mem::{replace, take};
use std::time::Instant;
use vecgraft_model::{Filter, TableId};

/// The sustained rate: about what a tenth of a core measures on a million vectors.
const SAMPLES_PER_SECOND: f64 = 32.0;
/// The burst that is sampled after a pause, and the most samples in one message to the primary.
const MAX_BURST_SAMPLE_COUNT: usize = 512;
/// The latest samples that wait for the calibrator: enough to fill one table's window.
const MAX_WAITING_SAMPLE_COUNT: usize = 1024;
/// Queries get this many samples beyond the rate, times their share of the recent traffic. So a
/// short peak that dominates the mean recall has enough samples, and steady traffic gets none.
pub const PEAK_SAMPLE_COUNT: usize = 128;
/// The time constant of the recent traffic.
const RECENT_TRAFFIC_SECONDS: f64 = 16.0;
/// A query is not sampled if its vector and its encoded filter are longer.
const MAX_QUERY_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct QuerySample {
    #[n(0)]
    pub table_id: TableId,
    /// The vector, followed by the filter in postcard encoding unless that is `Filter::All`.
    #[cbor(n(1), with = "vecgraft_model::cbor")]
    pub query: Bytes,
    /// The number of queries that it stands for.
    #[n(2)]
    pub weight: u64,
}

/// Returns the vector and the filter of [`QuerySample::query`], or `None` if either is invalid.
pub fn decode_query<'a>(table: &Table, query: &'a [u8]) -> Option<(&'a [u8], Filter)> {
    let (vector, filter) = query.split_at_checked(table.vectors.get_vector_bytes())?;
    check_vector(&table.options, vector).ok()?;
    match filter {
        [] => Some((vector, Filter::All)),
        bytes => Some((vector, postcard::from_bytes(bytes).ok()?)),
    }
}

/// A table, and whether the queries are filtered. Each kind is sampled on its own, because each must
/// reach the target whatever its share of the traffic.
type ReservoirKey = (TableId, bool);

struct Queues {
    /// This node's searches that are not yet in the queues below.
    reservoirs: HashMap<ReservoirKey, Reservoir>,
    /// The keys of `reservoirs`, oldest first.
    keys: VecDeque<ReservoirKey>,
    random: SmallRng,
    /// Holds a filtered query while it is encoded.
    buffer: Vec<u8>,
    /// Of this node's searches, for the primary.
    outgoing: VecDeque<QuerySample>,
    /// Of all nodes, for this node's calibrator. On a replica they wait for a promotion or rebuild.
    for_calibration: VecDeque<QuerySample>,
    /// A token bucket that is refilled when samples are taken, so searches never read the clock.
    token_count: f64,
    refill_time: Instant,
    /// The queries since `refill_time`, and an exponentially decaying count of the earlier ones.
    new_query_count: f64,
    recent_query_count: f64,
}

pub struct QuerySampler {
    queues: Mutex<Queues>,
}

impl Default for QuerySampler {
    fn default() -> Self {
        Self {
            queues: Mutex::new(Queues {
                reservoirs: HashMap::new(),
                keys: VecDeque::new(),
                random: SmallRng::seed_from_u64(0),
                buffer: Vec::new(),
                outgoing: VecDeque::new(),
                for_calibration: VecDeque::new(),
                token_count: MAX_BURST_SAMPLE_COUNT as f64,
                refill_time: Instant::now(),
                new_query_count: 0.0,
                recent_query_count: 0.0,
            }),
        }
    }
}

/// Appends `element`, and drops the oldest one if `queue` would exceed `max_length`.
pub fn push_bounded<Element>(queue: &mut VecDeque<Element>, element: Element, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(element);
}

impl Queues {
    fn count_allowed_samples(&self, traffic_share: f64) -> usize {
        let peak_count = (traffic_share * PEAK_SAMPLE_COUNT as f64) as usize;
        (self.token_count as usize + peak_count).min(MAX_BURST_SAMPLE_COUNT)
    }

    fn add_query(&mut self, key: ReservoirKey, vector: &[u8]) {
        let sample_count = self.count_allowed_samples(1.0);
        let reservoir = self.reservoirs.entry(key).or_insert_with(|| {
            self.keys.push_back(key);
            Reservoir::default()
        });
        let max_length = sample_count / self.keys.len();
        reservoir.add_query(vector, max_length, &mut self.random);
        self.new_query_count += 1.0;
    }

    fn add_filtered_query(&mut self, table_id: TableId, vector: &[u8], filter: &Filter) {
        let mut buffer = take(&mut self.buffer);
        buffer.resize(MAX_QUERY_BYTES, 0);
        if let Some((vector_bytes, rest)) = buffer.split_at_mut_checked(vector.len())
            && let Ok(filter_bytes) = postcard::to_slice(filter, rest)
        {
            vector_bytes.copy_from_slice(vector);
            let length = vector.len() + filter_bytes.len();
            self.add_query((table_id, true), &buffer[..length]);
        }
        self.buffer = buffer;
    }

    /// Refills the tokens, and moves as many reservoirs to the queues as they allow.
    fn drain_reservoirs(&mut self, now: Instant) {
        let elapsed_seconds = (now - replace(&mut self.refill_time, now)).as_secs_f64();
        self.token_count = (self.token_count + elapsed_seconds * SAMPLES_PER_SECOND)
            .min(MAX_BURST_SAMPLE_COUNT as f64);
        let new_query_count = take(&mut self.new_query_count);
        self.recent_query_count *= (-elapsed_seconds / RECENT_TRAFFIC_SECONDS).exp();
        self.recent_query_count += new_query_count;
        let traffic_share = new_query_count / self.recent_query_count.max(1.0);
        let mut remaining_count = self.count_allowed_samples(traffic_share);
        while remaining_count > 0
            && let Some(key @ (table_id, _)) = self.keys.pop_front()
            && let Some(mut reservoir) = self.reservoirs.remove(&key)
        {
            let max_length = remaining_count / (self.keys.len() + 1);
            reservoir.shrink_to_length(max_length, &mut self.random);
            for (query, weight) in reservoir.into_samples() {
                let sample = QuerySample {
                    table_id,
                    query: query.into(),
                    weight,
                };
                push_bounded(&mut self.outgoing, sample.clone(), MAX_BURST_SAMPLE_COUNT);
                push_bounded(&mut self.for_calibration, sample, MAX_WAITING_SAMPLE_COUNT);
                remaining_count -= 1;
                if self.token_count >= 1.0 {
                    self.token_count -= 1.0;
                }
            }
        }
    }
}

impl QuerySampler {
    /// Never waits: a query that finds the lock held is left out, whichever query it is.
    pub fn offer_query(&self, table: &Table, vector: &[u8], filter: &Filter) {
        if is_traversal_useful(table, table.count_live_nodes(), 0.0)
            && let Some(mut queues) = self.queues.try_lock()
        {
            match filter {
                Filter::All => queues.add_query((table.id, false), vector),
                // A primary of cluster version 4 cannot decode `Query`, which only changes stop words.
                Filter::And(operands)
                    if let [conditions @ .., Filter::Query(query)] = &operands[..] =>
                {
                    let filter = Filter::And([conditions, std::slice::from_ref(query)].concat());
                    queues.add_filtered_query(table.id, vector, &filter)
                }
                filter => queues.add_filtered_query(table.id, vector, filter),
            }
        }
    }

    /// Empties the queue that `get_queue` selects.
    fn take_samples(
        &self,
        get_queue: fn(&mut Queues) -> &mut VecDeque<QuerySample>,
    ) -> VecDeque<QuerySample> {
        let mut queues = self.queues.lock();
        queues.drain_reservoirs(Instant::now());
        take(get_queue(&mut queues))
    }

    pub fn take_calibration_samples(&self) -> VecDeque<QuerySample> {
        self.take_samples(|queues| &mut queues.for_calibration)
    }
}

impl Store {
    /// Returns the samples of this node's searches since the last call, for the primary.
    pub fn take_query_samples(&self) -> Vec<QuerySample> {
        (self
            .query_sampler
            .take_samples(|queues| &mut queues.outgoing))
        .into()
    }

    /// Queues another node's samples for the [`crate::Calibrator`], which validates them.
    pub fn add_query_samples(&self, samples: Vec<QuerySample>) {
        let queue = &mut self.query_sampler.queues.lock().for_calibration;
        for sample in samples {
            push_bounded(queue, sample, MAX_WAITING_SAMPLE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const TAKES_PER_SECOND: u32 = 20;

    /// Returns the samples of `take_count` intervals, each with one query for each of `table_ids`.
    fn sample_pipelines(
        queues: &mut Queues,
        table_ids: &[TableId],
        take_count: u32,
    ) -> Vec<QuerySample> {
        let mut samples = Vec::new();
        for _ in 0..take_count {
            (table_ids.iter()).for_each(|&table_id| queues.add_query((table_id, false), &[]));
            queues.drain_reservoirs(queues.refill_time + Duration::from_secs(1) / TAKES_PER_SECOND);
            samples.extend(queues.outgoing.drain(..));
        }
        samples
    }

    /// Returns queues whose first burst has been spent on `table_ids`.
    fn create_busy_queues(table_ids: &[TableId]) -> Queues {
        let mut queues = QuerySampler::default().queues.into_inner();
        sample_pipelines(&mut queues, table_ids, 60 * TAKES_PER_SECOND);
        queues
    }

    #[test]
    fn share_the_rate_among_the_tables_of_a_pipeline() {
        for table_count in [2, 40] {
            let mut table_ids = vec![TableId(0); 20];
            table_ids.extend((1..table_count).map(TableId));
            let mut queues = create_busy_queues(&table_ids);
            let samples = sample_pipelines(&mut queues, &table_ids, 50 * TAKES_PER_SECOND);
            assert!(samples.len().abs_diff(1600) <= 1, "{}", samples.len());
            let is_last = |sample: &&QuerySample| Some(&sample.table_id) == table_ids.last();
            let last_samples = samples.iter().filter(is_last);
            let (sample_count, fair_count) = (last_samples.clone().count(), 1600 / table_count);
            assert!(
                sample_count >= fair_count as usize * 2 / 3,
                "{sample_count}"
            );
            let total_weight: u64 = last_samples.map(|sample| sample.weight).sum();
            assert!(total_weight.abs_diff(1000) <= 30, "{total_weight}");
        }
    }

    #[test]
    fn take_more_samples_of_a_short_peak() {
        let mut queues = create_busy_queues(&[TableId(0); 3]);
        let samples = sample_pipelines(&mut queues, &[TableId(0); 10_000], 1);
        assert!(samples.len() >= 100, "{}", samples.len());
        let total_weight: u64 = samples.iter().map(|sample| sample.weight).sum();
        assert_eq!(total_weight, 10_000);
    }
}
