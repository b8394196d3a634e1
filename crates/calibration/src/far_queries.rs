//! Chooses the effort of the queries that are farthest from the data, which tend to be the hardest.

use crate::measurement::{Measurement, RecallEstimate, adjust_levels, compute_group_target};
use vecgraft_state::effort::{EffortLevels, FarQueries};

/// One distinct query in this many is far. Each half of those is a group of 3%.
const QUERIES_PER_FAR_QUERY: usize = 16;
const MIN_FAR_COUNT: usize = 64;

/// `queries` are sorted by distance. Returns `None` if the far ones need no more than the least effort.
pub(crate) fn select_far_queries(
    queries: &[Measurement],
    current: Option<FarQueries>,
    target_recall: f32,
    may_lower: bool,
) -> Option<FarQueries> {
    let far_count = MIN_FAR_COUNT.max(queries.len() / QUERIES_PER_FAR_QUERY);
    if queries.len() < far_count * QUERIES_PER_FAR_QUERY / 2 {
        return current;
    }
    let select_members =
        |min_distance| &queries[queries.partition_point(|query| query.distance < min_distance)..];
    let is_distance_kept = |far: &FarQueries| {
        !may_lower || select_members(far.min_distance).len().abs_diff(far_count) <= far_count / 4
    };
    let min_distance = (current.filter(is_distance_kept))
        .map_or(queries[queries.len() - far_count].distance, |far| {
            far.min_distance
        });
    let members = select_members(min_distance);
    let min_levels = EffortLevels::from_target_recall(target_recall);
    let old_levels = current.map_or(min_levels, |far| far.levels);
    let floor = if may_lower { min_levels } else { old_levels };
    let levels = adjust_levels(old_levels, floor, |levels, margin| {
        members
            .rchunks_exact(members.len().max(MIN_FAR_COUNT) / 2)
            .all(|group| {
                RecallEstimate::from_measurements(group, levels)
                    .reaches_target(compute_group_target(target_recall), margin)
            })
    });
    (levels != min_levels).then_some(FarQueries {
        min_distance,
        levels,
    })
}
