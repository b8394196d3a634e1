//! Collects a bounded sample of the query vectors that a node receives.

use crate::Store;
use crate::table::Table;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::mem::{replace, take};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;
use vecgraft_model::{TableId, VectorAlgorithm};

/// The sustained rate: about what a tenth of a core measures on a million vectors.
const SAMPLES_PER_SECOND: f64 = 32.0;
/// The burst that is sampled after a pause, and the most samples in one message to the primary.
const MAX_BURST_SAMPLE_COUNT: usize = 512;
/// The latest samples that wait for the calibrator: enough to fill one table's window.
const MAX_WAITING_SAMPLE_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuerySample {
    pub table_id: TableId,
    pub vector: Bytes,
}

struct Queues {
    /// Of this node's searches, for the primary.
    outgoing: VecDeque<QuerySample>,
    /// Of all nodes, for this node's calibrator. On a replica they wait for a promotion or rebuild.
    for_calibration: VecDeque<QuerySample>,
    /// A token bucket that is refilled when samples are taken, so searches never read the clock.
    token_count: f64,
    refill_time: Instant,
}

pub struct QuerySampler {
    /// Mirrors `token_count >= 1`. It is all that most searches read.
    has_tokens: AtomicBool,
    queues: Mutex<Queues>,
}

impl Default for QuerySampler {
    fn default() -> Self {
        Self {
            has_tokens: AtomicBool::new(true),
            queues: Mutex::new(Queues {
                outgoing: VecDeque::new(),
                for_calibration: VecDeque::new(),
                token_count: MAX_BURST_SAMPLE_COUNT as f64,
                refill_time: Instant::now(),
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

impl QuerySampler {
    #[inline]
    pub fn offer_query(&self, table: &Table, vector: &[u8]) {
        if self.has_tokens.load(Ordering::Relaxed)
            && table.options.algorithm == VectorAlgorithm::Graph
        {
            self.store_sample(table.id, vector);
        }
    }

    #[cold]
    fn store_sample(&self, table_id: TableId, vector: &[u8]) {
        if let Some(mut queues) =
            (self.queues.try_lock()).filter(|queues| queues.token_count >= 1.0)
        {
            let vector = Bytes::copy_from_slice(vector);
            let sample = QuerySample { table_id, vector };
            push_bounded(&mut queues.outgoing, sample.clone(), MAX_BURST_SAMPLE_COUNT);
            push_bounded(
                &mut queues.for_calibration,
                sample,
                MAX_WAITING_SAMPLE_COUNT,
            );
            queues.token_count -= 1.0;
            (self.has_tokens).store(queues.token_count >= 1.0, Ordering::Relaxed);
        }
    }

    /// Refills the tokens, and empties the queue that `get_queue` selects.
    fn take_samples(
        &self,
        get_queue: fn(&mut Queues) -> &mut VecDeque<QuerySample>,
    ) -> VecDeque<QuerySample> {
        let (mut queues, now) = (self.queues.lock(), Instant::now());
        let elapsed_seconds = (now - replace(&mut queues.refill_time, now)).as_secs_f64();
        queues.token_count = (queues.token_count + elapsed_seconds * SAMPLES_PER_SECOND)
            .min(MAX_BURST_SAMPLE_COUNT as f64);
        (self.has_tokens).store(queues.token_count >= 1.0, Ordering::Relaxed);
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
