//! Decides whether fine codes separate the hits of one search from its other candidates.
//!
//! Invariant: the decision depends only on fine distances, so all nodes agree. `journal/fine-codes.md` has
//! the measurements.

use crate::search::approximate_normal_tail;
use vecgraft_distance::FineDistance;

/// The share of the misses that `target_recall` allows, which fine codes may take.
pub const MAX_FINE_MISS_SHARE: f32 = 0.7;
/// Candidates also tie by chance. So the expected misses may exceed that share by the first count, or by
/// the second if ties are as common at up to `MAX_RANK_COUNT` ranks around the last hit.
const CHANCE_MISS_COUNTS: [f32; 2] = [0.75, 0.12];
const MAX_RANK_COUNT: usize = 16;
/// Variants do not tie by chance, but in each search for their product. They may cause this many misses.
const MAX_VARIANT_MISS_COUNT: f32 = 0.05;
/// The expected misses of a range may be this share of its matches, plus the first of `CHANCE_MISS_COUNTS`.
const MAX_RANGE_MISS_SHARE: f32 = 0.02;

/// Returns the candidates that `is_order_reliable` needs for `hit_count` hits.
pub fn add_boundary_count(hit_count: usize) -> usize {
    hit_count.saturating_add(hit_count / 10 + 4)
}

/// Returns whether the first `hit_count` of the sorted `candidates` are expected to be the nearest ones,
/// within what `target_recall` allows. `hit_count` is positive. `are_variants` compares the last hit with the next candidate.
pub fn is_order_reliable(
    candidates: &[FineDistance],
    hit_count: usize,
    target_recall: f32,
    are_variants: impl FnOnce() -> bool,
) -> bool {
    let candidates = &candidates[..add_boundary_count(hit_count).min(candidates.len())];
    if candidates.len() <= hit_count {
        return true;
    }
    let allowed_count = MAX_FINE_MISS_SHARE * (1.0 - target_recall) * hit_count as f32;
    let [max_count, max_mean_count] = CHANCE_MISS_COUNTS.map(|count| allowed_count + count);
    let estimate_mean_count = || {
        let ranks = (1..candidates.len().min(hit_count + MAX_RANK_COUNT / 2)).rev();
        let counts = (ranks.take(MAX_RANK_COUNT)).map(|rank| estimate_miss_count(candidates, rank));
        counts.clone().sum::<f32>() / counts.len() as f32
    };
    let miss_count = estimate_miss_count(candidates, hit_count);
    let is_rare = miss_count <= max_mean_count
        || miss_count <= max_count && estimate_mean_count() <= max_mean_count;
    is_rare && (miss_count <= MAX_VARIANT_MISS_COUNT || allowed_count >= 1.0 || !are_variants())
}

/// Returns whether few of the `others`, which lie beyond `radius`, are expected to belong to its `match_count` matches.
pub fn is_range_reliable(others: &[FineDistance], radius: f32, match_count: usize) -> bool {
    let probabilities = (others.iter())
        .map(|fine| approximate_normal_tail((fine.distance - radius).abs() / fine.deviation));
    probabilities.sum::<f32>() <= MAX_RANGE_MISS_SHARE * match_count as f32 + CHANCE_MISS_COUNTS[0]
}

/// Returns the expected number of the first `rank` candidates that belong behind the others.
fn estimate_miss_count(candidates: &[FineDistance], rank: usize) -> f32 {
    let boundary = (candidates[rank - 1].distance).midpoint(candidates[rank].distance);
    // Candidates at the boundary have equal codes, so either is a correct hit. At 0 they may only be clamped.
    let probabilities = (candidates.iter())
        .filter(|fine| fine.distance != boundary || boundary == 0.0)
        .map(|fine| approximate_normal_tail((fine.distance - boundary).abs() / fine.deviation));
    probabilities.sum::<f32>() / 2.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_only_hits_that_their_errors_separate_from_the_next_candidates() {
        let check_gaps = |first_index: usize, gap: f32, are_variants| {
            let create_candidate = |index: usize| FineDistance {
                distance: 10.0 * index.min(first_index) as f32
                    + gap * index.saturating_sub(first_index) as f32,
                deviation: 1.0,
            };
            let candidates = Vec::from_iter((0..20).map(create_candidate));
            is_order_reliable(&candidates, 10, 0.97, || are_variants)
        };
        assert!(check_gaps(0, 6.0, true) && !check_gaps(0, 3.0, true));
        let check_gaps = |first_index, gap| check_gaps(first_index, gap, false);
        assert!(check_gaps(0, 3.0) && check_gaps(1, 0.0) && check_gaps(10, 0.1));
        assert!(!check_gaps(0, 0.0) && !check_gaps(0, 0.7) && !check_gaps(9, 0.1));
    }
}
