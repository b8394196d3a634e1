//! Measures the share of one probe's neighbors that fine codes misorder without the search noticing it.

use vecgraft_graph::{FineDistances, Neighbor, is_order_reliable};
use vecgraft_model::SlotIndex;

/// For each of `MEASURED_NEIGHBOR_COUNTS`, the values of K whose misses stand for it. Several reduce
/// the variance, and all leave true neighbors beyond K, which can displace nearer ones.
const SAMPLED_COUNTS: [[usize; 5]; 2] = [[6, 8, 10, 12, 14], [60, 65, 70, 75, 80]];

/// For each of `MEASURED_NEIGHBOR_COUNTS`, the share of the true neighbors that are missed.
pub(crate) type FineMissRates = [f32; 2];

/// `truth` has exact distances, nearest first. Returns `None` if one of its slots is being written.
pub(crate) fn measure_fine_misses(
    fine_distances: &FineDistances,
    truth: &[Neighbor],
    target_recall: f32,
    mut are_variants: impl FnMut([SlotIndex; 2]) -> bool,
) -> Option<FineMissRates> {
    let nodes = Vec::from_iter(truth.iter().map(|neighbor| neighbor.node));
    let distances = fine_distances.measure_nodes(&nodes).into_iter();
    let pairs = (distances.zip(truth)).map(|(fine, exact)| Some((fine?, exact)));
    let mut pairs = pairs.collect::<Option<Vec<_>>>()?;
    pairs.sort_by(|left, right| left.0.distance.total_cmp(&right.0.distance));
    let candidates = Vec::from_iter(pairs.iter().map(|&(fine, _)| fine));
    let mut count_misses = |count: usize| {
        let check_variants = || are_variants([count - 1, count].map(|index| pairs[index].1.node));
        if !is_order_reliable(&candidates, count, target_recall, check_variants) {
            return 0;
        }
        let last_distance = truth[count - 1].distance;
        let found = pairs[..count].iter();
        found
            .filter(|(_, exact)| exact.distance > last_distance)
            .count()
    };
    Some(SAMPLED_COUNTS.map(|counts| {
        let counts = counts.map(|count| count.min(truth.len()));
        counts.map(&mut count_misses).iter().sum::<usize>() as f32
            / counts.iter().sum::<usize>() as f32
    }))
}
