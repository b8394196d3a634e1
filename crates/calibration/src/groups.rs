//! Finds the runs of measurements that miss more neighbors than chance explains.
//!
//! A run's own standard error cannot tell: if its queries miss all or nothing, 32 of them with recall
//! 0.85 are within two standard errors of 0.95. Beside a thousand that miss nothing, they stand out.

use crate::probe::Measurement;
use vecgraft_state::effort::EXACT_LEVEL;

/// The lengths of the runs. The first is 3% of a full window.
const RUN_LENGTHS: [usize; 3] = [32, 64, 128];
/// Runs of one length start this many times per length.
const RUN_OVERLAP_FACTOR: usize = 8;
/// The log-likelihood ratio from which a run is an outlier: about four standard deviations.
const MIN_LOG_LIKELIHOOD_RATIO: f64 = 8.0;

pub(crate) type Group = Vec<Measurement>;

/// Lists the outliers among the runs of `measurements`. It compares their misses at `min_level`, so
/// a group remains one after it has raised the level.
///
/// A miss of the widest traversal is left out, so that a few queries cannot make all searches exact.
pub(crate) fn find_outlier_groups(
    mut measurements: Vec<Measurement>,
    min_level: usize,
) -> Vec<Group> {
    for Measurement { miss_counts, .. } in &mut measurements {
        let unavoidable_count = miss_counts[EXACT_LEVEL - 1];
        *miss_counts = miss_counts.map(|count| count.saturating_sub(unavoidable_count));
    }
    let sum_misses = |run: &[Measurement], exponent| -> f64 {
        let miss_counts = run
            .iter()
            .map(|measurement| measurement.miss_counts[min_level]);
        miss_counts
            .map(|count| f64::from(count).powi(exponent))
            .sum()
    };
    let total_count = sum_misses(&measurements, 1);
    // Misses come in clusters of this mean size, and the clusters follow a Poisson distribution.
    let cluster_size = sum_misses(&measurements, 2) / total_count.max(1.0);
    let is_outlier = |run: &&[Measurement]| {
        let observed_count = sum_misses(run, 1);
        let length_ratio = run.len() as f64 / (measurements.len() - run.len()) as f64;
        let expected_count = (total_count - observed_count + cluster_size) * length_ratio;
        let excess_count = observed_count - expected_count;
        let deviance = observed_count * (observed_count / expected_count).ln() - excess_count;
        excess_count > 0.0 && deviance >= MIN_LOG_LIKELIHOOD_RATIO * cluster_size
    };
    let list_runs = |length| {
        measurements
            .windows(length)
            .rev()
            .step_by(length / RUN_OVERLAP_FACTOR)
    };
    let runs = RUN_LENGTHS.into_iter().flat_map(list_runs);
    runs.filter(is_outlier).map(<[_]>::to_vec).collect()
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
                let mut measurements = vec![Measurement::default(); 1024];
                for measurement in &mut measurements {
                    if random.random_bool(miss_probability) {
                        measurement.miss_counts[0] = random.random_range(1..=max_miss_count);
                    }
                }
                !find_outlier_groups(measurements, 0).is_empty()
            };
            let window_count = (0..200).filter(has_group).count();
            assert!(window_count <= 10, "{window_count} of 200 windows");
        }
    }
}
