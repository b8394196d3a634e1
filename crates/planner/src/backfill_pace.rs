//! Sizes the steps of a backfill by their duration, because every write waits for the current one.
//!
//! The cost of a graph insert varies a hundredfold with the dimension, the storage mode, the state of
//! the quantizer and the load of the machine.

use std::time::Duration;

const TARGET_STEP_DURATION: Duration = Duration::from_millis(250);
/// The first step, and the least. Other work in a batch must not stop a backfill.
const MIN_INSERTS_PER_THREAD: usize = 4;

#[derive(Default)]
pub(crate) struct BackfillPace {
    inserts_per_thread: usize,
}

impl BackfillPace {
    pub fn get_inserts_per_thread(&self, max_count: usize) -> usize {
        (self.inserts_per_thread.max(MIN_INSERTS_PER_THREAD)).min(max_count)
    }

    /// Takes the `duration` of a plan that inserted `inserts_per_thread` vectors, the clients' included.
    pub fn record_step(&mut self, inserts_per_thread: f64, duration: Duration, max_count: usize) {
        let fitting_count = inserts_per_thread * TARGET_STEP_DURATION.div_duration_f64(duration);
        let doubled_count = 2 * self.get_inserts_per_thread(max_count);
        self.inserts_per_thread = (fitting_count as usize).min(doubled_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_cost_of_an_insert() {
        const MAX_COUNT: usize = 96;
        let mut pace = BackfillPace::default();
        let mut run_steps = |insert_ms: u64| {
            [(); 6].map(|()| {
                let count = pace.get_inserts_per_thread(MAX_COUNT);
                let duration = Duration::from_millis(insert_ms * count as u64);
                pace.record_step(count as f64, duration, MAX_COUNT);
                count
            })
        };
        assert_eq!(run_steps(12), [4, 8, 16, 20, 20, 20]);
        assert_eq!(run_steps(1), [20, 40, 80, 96, 96, 96]);
        assert_eq!(run_steps(1000), [96, 4, 4, 4, 4, 4]);
    }
}
