//! Decides which probes get their ground truth from a scan, and which from a wide search.
//!
//! A scan takes time in the number of nodes, so on a large table the probes share one. Each scan checks
//! the wide search, and all probes scan while that misses too much. See `journal/bounded-ground-truth.md`.

use std::collections::VecDeque;
use vecgraft_state::query_sampler::push_bounded;

/// The nodes that are scanned for each probe, on average: about as long as a wide search.
pub(crate) const DEFAULT_NODES_PER_PROBE: u32 = 1 << 20;
/// The wide search is judged on this many of its latest checks.
const CHECK_COUNT: usize = 64;
/// It may miss this share of what the target allows. A measured recall of 0.97 then is at least 0.96.
const MAX_MISS_SHARE: f32 = 1.0 / 3.0;

/// One for each kind of probe of a table.
#[derive(Default)]
pub(crate) struct ScanSchedule {
    /// The share of a scan that the probes since the last one have paid for.
    credit: f32,
    miss_rates: VecDeque<f32>,
}

impl ScanSchedule {
    /// Counts a probe that pays for `paid_share` of its scan, and returns whether it must run that scan.
    pub fn count_probe(&mut self, paid_share: f32, target_recall: f32) -> bool {
        let max_sum = MAX_MISS_SHARE * (1.0 - target_recall) * self.miss_rates.len() as f32;
        self.credit += paid_share;
        self.credit >= 1.0 || self.miss_rates.iter().sum::<f32>() >= max_sum
    }

    /// Takes the share of the results of a scan that the wide search has missed.
    pub fn record_check(&mut self, miss_rate: f32) {
        self.credit = 0.0;
        push_bounded(&mut self.miss_rates, miss_rate, CHECK_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_scans_only_while_the_wide_search_is_accurate() {
        let mut schedule = ScanSchedule::default();
        let mut count_scans = |probe_count, miss_rate| {
            let run_probe = |_: &usize| {
                let is_due = schedule.count_probe(1.0 / 128.0, 0.97);
                is_due.then(|| schedule.record_check(miss_rate)).is_some()
            };
            (0..probe_count).filter(run_probe).count()
        };
        assert_eq!(count_scans(1, 0.0), 1);
        assert_eq!(count_scans(63 * 128, 0.0), 63);
        // The third check raises the mean above 0.01, and it falls below once two such checks remain.
        assert_eq!(count_scans(3 * 128 + 100, 0.25), 103);
        assert_eq!(count_scans(128, 0.0), 62);
    }
}
