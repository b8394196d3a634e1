//! The neighbors that fine codes misorder, and whether searches may use those codes.
//!
//! No effort finds such a neighbor, so its share is added to the misses of every effort. It is added as
//! a mean: a group of queries that it hit by chance would otherwise raise the effort without end.

use crate::measurement::RecallEstimate;
use crate::probe::ProbeResult;
use crate::query_window::QueryWindow;
use vecgraft_graph::{FineDistances, Neighbor};
use vecgraft_state::effort::MIN_MEASUREMENT_COUNT;

/// For each of `MEASURED_NEIGHBOR_COUNTS`, the values of K whose misses stand for it. Several reduce
/// the variance, and all leave true neighbors beyond K, which can displace nearer ones.
const SAMPLED_COUNTS: [[usize; 5]; 2] = [[6, 8, 10, 12, 14], [60, 65, 70, 75, 80]];
/// The share of the allowed misses that fine codes may take. The rest costs about twice the least effort.
const MAX_MISS_SHARE: f64 = 0.7;

/// For each of `MEASURED_NEIGHBOR_COUNTS`, the share of the true neighbors that are missed.
pub(crate) type FineMissRates = [f32; 2];

/// `truth` has exact distances, nearest first. Returns `None` if one of its slots is being written.
pub(crate) fn measure_fine_misses(
    fine_distances: &FineDistances,
    truth: &[Neighbor],
) -> Option<FineMissRates> {
    let nodes = Vec::from_iter(truth.iter().map(|neighbor| neighbor.node));
    let distances = fine_distances.measure_nodes(&nodes).into_iter();
    let pairs = (distances.zip(truth)).map(|(fine, exact)| Some((fine?, exact.distance)));
    let mut pairs = pairs.collect::<Option<Vec<_>>>()?;
    pairs.sort_by(|left, right| left.0.total_cmp(&right.0));
    let count_misses = |count: usize| {
        let last_distance = truth[count - 1].distance;
        let found = pairs[..count].iter();
        found.filter(|(_, exact)| *exact > last_distance).count()
    };
    Some(SAMPLED_COUNTS.map(|counts| {
        let counts = counts.map(|count| count.min(truth.len()));
        counts.map(count_misses).iter().sum::<usize>() as f32 / counts.iter().sum::<usize>() as f32
    }))
}

/// The recall of fine codes by themselves: by `is_filtered`, then by `count_index`.
pub(crate) struct FineRecalls([[RecallEstimate; 2]; 2]);

impl FineRecalls {
    /// Returns `None` until enough stored vectors are measured on fine codes. They stand for the queries
    /// that have not come yet.
    pub fn estimate_recalls(stored: &[&ProbeResult], windows: &[QueryWindow; 2]) -> Option<Self> {
        let stored_recalls = estimate_recalls(stored.iter().copied())?;
        Some(Self(windows.each_ref().map(|window| {
            let recalls = estimate_recalls(window.list_distinct_results());
            [0, 1].map(|index| match recalls {
                Some(recalls) if recalls[index].mean < stored_recalls[index].mean => recalls[index],
                _ => stored_recalls[index],
            })
        })))
    }

    /// A change takes a standard error, so that replicas without vectors do not turn to their holders
    /// by chance.
    pub fn allows_target(&self, target_recall: f32, is_in_use: bool) -> bool {
        let min_recall = 1.0 - MAX_MISS_SHARE * (1.0 - f64::from(target_recall));
        let margin = if is_in_use { -1.0 } else { 1.0 };
        (self.0.as_flattened().iter()).all(|recall| recall.reaches_target(min_recall, margin))
    }

    pub fn get_miss_rate(&self, is_filtered: bool, count_index: usize) -> f32 {
        (1.0 - self.0[usize::from(is_filtered)][count_index].mean) as f32
    }
}

fn estimate_recalls<'a>(
    results: impl Iterator<Item = &'a ProbeResult>,
) -> Option<[RecallEstimate; 2]> {
    let rates = Vec::from_iter(results.filter_map(|result| result.fine_miss_rates));
    (rates.len() >= MIN_MEASUREMENT_COUNT).then(|| {
        [0, 1].map(|index| {
            RecallEstimate::from_miss_rates(rates.iter().map(|rates| (rates[index].into(), 1.0)))
        })
    })
}
