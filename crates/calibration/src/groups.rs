//! Finds the runs of measurements that miss more neighbors than chance explains.
//!
//! A run's own standard error cannot tell: if its queries miss all or nothing, 32 of them with recall
//! 0.85 are within two standard errors of 0.95. Beside a thousand that miss nothing, they stand out.

use crate::measurement::{Measurement, WIDEST_LEVELS};
use vecgraft_state::effort::EffortLevels;

/// The shortest run has this many measurements, and at least one in this many: 3%.
const MIN_RUN_LENGTH: usize = 32;
/// Runs of one length start this many times per length.
const RUN_OVERLAP_FACTOR: usize = 8;
/// The log-likelihood ratio from which a subset is an outlier: about four standard deviations.
pub(crate) const MIN_LOG_LIKELIHOOD_RATIO: f64 = 8.0;

/// An outlier needs a higher effort if this ratio also separates it from a group at the target. Otherwise
/// a class of queries that is slightly above the target would raise and lower the effort by chance.
const MIN_SHORTFALL_RATIO: f64 = 1.25;

/// Misses come in clusters of one mean size, and the clusters follow a Poisson distribution.
pub(crate) struct MissModel {
    query_count: usize,
    miss_sum: f64,
    cluster_size: f64,
}

impl MissModel {
    pub fn from_miss_rates(miss_rates: &[f64]) -> Self {
        let miss_sum: f64 = miss_rates.iter().sum();
        Self {
            query_count: miss_rates.len(),
            miss_sum,
            cluster_size: miss_rates.iter().map(|rate| rate * rate).sum::<f64>() / miss_sum,
        }
    }

    /// Returns the evidence that a subset of `query_count` queries is harder than the other queries.
    pub fn compute_log_likelihood_ratio(&self, query_count: usize, miss_sum: f64) -> f64 {
        let count_ratio = query_count as f64 / (self.query_count - query_count) as f64;
        let expected_sum = (self.miss_sum - miss_sum + self.cluster_size) * count_ratio;
        self.compare_miss_sums(miss_sum, expected_sum)
    }

    /// Returns the log-likelihood ratio by which `miss_sum` exceeds `expected_sum`.
    fn compare_miss_sums(&self, miss_sum: f64, expected_sum: f64) -> f64 {
        let deviance = miss_sum * (miss_sum / expected_sum).ln() - (miss_sum - expected_sum);
        match miss_sum > expected_sum {
            true => deviance / self.cluster_size,
            false => 0.0,
        }
    }
}

/// Lists the outliers among the runs of `measurements` that fall short of `group_target`. It compares their
/// misses at `min_levels`, so a group remains one after it has raised the effort.
///
/// A miss of the widest traversal is left out, so that a few queries cannot make all searches exact.
pub(crate) fn find_outlier_groups(
    mut measurements: Vec<Measurement>,
    min_levels: EffortLevels,
    group_target: f64,
) -> Vec<Vec<Measurement>> {
    for Measurement { miss_counts, .. } in &mut measurements {
        let unavoidable_count = miss_counts[0][usize::from(WIDEST_LEVELS.beam)];
        for count in miss_counts.as_flattened_mut() {
            *count = count.saturating_sub(unavoidable_count);
        }
    }
    let get_miss_rate = |measurement: &Measurement| measurement.get_miss_rate(min_levels);
    let miss_rates = Vec::from_iter(measurements.iter().map(get_miss_rate));
    let model = MissModel::from_miss_rates(&miss_rates);
    let min_length = MIN_RUN_LENGTH.max(measurements.len() / MIN_RUN_LENGTH);
    let list_runs = |length: usize| {
        let runs = miss_rates.windows(length).zip(measurements.windows(length));
        runs.rev().step_by(length / RUN_OVERLAP_FACTOR)
    };
    let runs = [1, 2, 4].map(|factor| list_runs(factor * min_length));
    (runs.into_iter().flatten())
        .filter(|(rates, _)| {
            let (miss_sum, allowed_sum) = (
                rates.iter().sum(),
                (1.0 - group_target) * rates.len() as f64,
            );
            model.compute_log_likelihood_ratio(rates.len(), miss_sum) >= MIN_LOG_LIKELIHOOD_RATIO
                && model.compare_miss_sums(miss_sum, allowed_sum) >= MIN_SHORTFALL_RATIO
        })
        .map(|(_, run)| run.to_vec())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn rarely_find_a_group_in_uniform_traffic() {
        let mut random = SmallRng::seed_from_u64(0);
        for (miss_probability, max_miss_count) in [(0.15, 2), (0.03, 10), (0.0, 1)] {
            let has_group = |_: &u32| {
                let mut measurements = vec![Measurement::without_misses(10, 0.0); 1024];
                for measurement in &mut measurements {
                    if random.random_bool(miss_probability) {
                        measurement.miss_counts[0][0] = random.random_range(1..=max_miss_count);
                    }
                }
                !find_outlier_groups(measurements, EffortLevels::default(), 1.0).is_empty()
            };
            let window_count = (0..200).filter(has_group).count();
            assert!(window_count <= 10, "{window_count} of 200 windows");
        }
    }
}
