//! The neighbors that fine codes misorder, and whether searches may use those codes.
//!
//! No effort finds such a neighbor, so its share is added to the misses of every effort. It is added as
//! a mean: a group of queries that it hit by chance would otherwise raise the effort without end.

use crate::measurement::RecallEstimate;
use crate::probe::ProbeResult;
use crate::query_window::QueryWindow;
use vecgraft_graph::MAX_FINE_MISS_SHARE;
use vecgraft_state::effort::MIN_MEASUREMENT_COUNT;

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
        let min_recall = f64::from(1.0 - MAX_FINE_MISS_SHARE * (1.0 - target_recall));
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
