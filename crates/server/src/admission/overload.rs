//! Tells an overloaded node from a busy one, without I/O or a clock.
//!
//! A long wait does not tell them apart: closed-loop clients keep a queue of any length on a node that
//! answers all of their requests. But their backlog is bounded by their concurrency. So the rule is:
//! **a node is overloaded while waits are long and its backlog keeps growing, or its clients keep leaving.**

use std::time::Duration;

/// The time between two calls of [`OverloadDetector::add_sample`].
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A backlog that changes by fewer searches counts as constant.
const MIN_STEP_SEARCH_COUNT: u64 = 32;
/// So does one that changes by less than the answers of a sample divided by this: at a high rate, chance does that.
const STEP_DIVISOR: u64 = 8;
/// Increases, each in a sample of its own, that prove an overload.
const OVERLOAD_STEP_COUNT: u32 = 5;
/// Increases that prove that an overload lasts. Refused closed-loop clients return in one.
const RENEWAL_STEP_COUNT: u32 = 2;
/// A smaller backlog begins no overload: a stall of the node, or clients that start in turn, can cause it.
const MIN_OVERLOAD_SEARCH_COUNT: u64 = 512;
/// A backlog is harmless while no search waits longer.
const MAX_HARMLESS_WAIT: Duration = Duration::from_millis(150);
/// Refusals keep the backlog constant, so they stop after this many samples, to see if it grows again.
const OVERLOAD_SAMPLE_COUNT: u32 = 20;
/// That number doubles this often while the overload is severe, and clients time out whenever refusals stop.
const MAX_DOUBLING_COUNT: u32 = 2;
/// An overload is severe while each refusal has fewer answers than this.
const SEVERE_ANSWER_COUNT: u64 = 4;
/// A backlog that stays constant for this many samples has stopped growing.
const PLATEAU_SAMPLE_COUNT: u32 = 20;
/// Clients that must leave without an answer in one sample for it to count. A timeout can bound the backlog
/// at a length at which every answer is late.
const MIN_LEAVING_CLIENT_COUNT: u64 = 16;
/// Such samples that prove an overload. The clients of one process that crashes leave in at most two.
const LEAVING_SAMPLE_COUNT: u32 = 3;

/// Describes one `SAMPLE_INTERVAL`.
#[derive(Clone, Copy, Debug, Default)]
pub struct BacklogSample {
    /// The peak number of unanswered searches, without the longest pipeline. A lone client delays only itself.
    pub search_count: u64,
    /// Searches whose clients left without an answer. The backlog would have grown by them.
    pub abandoned_count: u64,
    /// Those clients.
    pub leaving_client_count: u64,
    pub max_wait: Duration,
    pub answered_count: u64,
    pub refused_count: u64,
}

#[derive(Debug, Default)]
pub struct OverloadDetector {
    /// Since the start.
    abandoned_count: u64,
    /// The backlog plus `abandoned_count` at the last step.
    step_level: u64,
    step_count: u32,
    samples_since_step: u32,
    /// Samples in which clients left, since the last `PLATEAU_SAMPLE_COUNT` without that or an overload.
    leaving_sample_count: u32,
    samples_since_leaving: u32,
    is_overloaded: bool,
    /// The backlog has neither fallen nor stayed constant since an overload.
    follows_overload: bool,
    /// The consecutive periods of refusals, each with the pause before it, in which clients have left.
    renewal_count: u32,
    have_clients_left: bool,
}

impl OverloadDetector {
    /// Returns whether the node is overloaded until the next sample.
    pub fn add_sample(&mut self, sample: BacklogSample) -> bool {
        self.abandoned_count += sample.abandoned_count;
        self.samples_since_step += 1;
        self.have_clients_left |= sample.leaving_client_count >= MIN_LEAVING_CLIENT_COUNT;
        let level = sample.search_count + self.abandoned_count;
        let step_size = MIN_STEP_SEARCH_COUNT.max(sample.answered_count / STEP_DIVISOR);
        if self.is_overloaded {
            let doubling_count =
                match sample.answered_count < SEVERE_ANSWER_COUNT * sample.refused_count {
                    true if self.have_clients_left => self.renewal_count.min(MAX_DOUBLING_COUNT),
                    _ => 0,
                };
            if self.samples_since_step >= OVERLOAD_SAMPLE_COUNT << doubling_count {
                let have_clients_left = std::mem::take(&mut self.have_clients_left);
                self.renewal_count =
                    self.renewal_count.saturating_add(1) * u32::from(have_clients_left);
                (self.is_overloaded, self.follows_overload) = (false, true);
                self.record_step(level, OVERLOAD_STEP_COUNT - RENEWAL_STEP_COUNT);
            }
        } else if self.detect_leaving_clients(sample) {
            self.is_overloaded = true;
            self.record_step(level, 0);
        } else if level >= self.step_level + step_size {
            self.record_step(level, self.step_count.saturating_add(1));
            self.is_overloaded = self.step_count >= OVERLOAD_STEP_COUNT
                && sample.max_wait > MAX_HARMLESS_WAIT
                && (self.follows_overload || sample.search_count >= MIN_OVERLOAD_SEARCH_COUNT);
        } else if level + step_size <= self.step_level
            || self.samples_since_step >= PLATEAU_SAMPLE_COUNT
        {
            (self.follows_overload, self.renewal_count) = (false, 0);
            self.record_step(level, 0);
        }
        self.is_overloaded
    }

    fn detect_leaving_clients(&mut self, sample: BacklogSample) -> bool {
        if sample.leaving_client_count < MIN_LEAVING_CLIENT_COUNT
            || sample.max_wait <= MAX_HARMLESS_WAIT
        {
            self.samples_since_leaving = self.samples_since_leaving.saturating_add(1);
            return false;
        }
        if std::mem::take(&mut self.samples_since_leaving) >= PLATEAU_SAMPLE_COUNT {
            self.leaving_sample_count = 0;
        }
        self.leaving_sample_count = self.leaving_sample_count.saturating_add(1);
        self.leaving_sample_count >= LEAVING_SAMPLE_COUNT
    }

    fn record_step(&mut self, level: u64, step_count: u32) {
        (self.step_level, self.step_count, self.samples_since_step) = (level, step_count, 0);
    }
}
