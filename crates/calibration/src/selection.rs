//! Selects the effort of one kind of search from the measurements of stored vectors and sampled queries.
//!
//! Invariant: any measurements can raise the effort. Only as many sampled queries as the current
//! effort rests on can lower it. One that rests on none follows the stored vectors.

use crate::far_queries::select_far_queries;
use crate::groups::find_outlier_groups;
use crate::measurement::{Measurement, RecallEstimate, adjust_levels, compute_group_target};
use crate::query_window::WINDOW_LENGTH;
use crate::topics::TopicEvidence;
use vecgraft_state::effort::*;

/// The levels added to the least one until `MIN_MEASUREMENT_COUNT` queries are measured, which may be
/// harder than the stored vectors.
pub(crate) const START_LEVEL_MARGIN: u8 = 1;
/// The levels added to it during a mass delete, whose repair lowers the recall of queries for the
/// deleted topics to 0.94 at the least level.
pub(crate) const MASS_DELETE_LEVEL_MARGIN: u8 = 3;
/// The stored vectors that can lower an effort: a full window.
const MIN_LOWERING_STORED_COUNT: usize = 512;
/// Groups are runs of this many recent measurements, ordered by time and by distance.
const GROUP_SIZES: [usize; 2] = [32, 128];
/// Groups of stored vectors are judged this many levels higher. Hiding a vector's node also hides the
/// paths through it, which costs about as much recall as one level.
pub(crate) const HIDDEN_NODE_LEVEL_COST: u8 = 1;
/// Once queries are measured, those groups may miss this many times as much. Otherwise the few most unusual
/// documents of a large table would set the cost of all searches.
const STORED_GROUP_MISS_FACTOR: f64 = 2.0;
/// Standard errors by which a group may fall short at the current effort. There are about 100 groups,
/// so some do by chance.
const GROUP_TOLERANCE: f64 = 2.0;
/// The same for outliers, which are chosen for their misses, so that those overstate the later ones.
const OUTLIER_TOLERANCE: f64 = 1.0;

/// The latest measurements of one kind of search, oldest first.
pub(crate) struct Evidence<'a> {
    pub target_recall: f32,
    pub stored: Vec<(Measurement, &'a QuerySketch)>,
    /// Each distinct query once.
    pub queries: Vec<(Measurement, &'a QuerySketch)>,
    /// Each sample with the number of searches that it stands for. A frequent query occurs several times.
    pub traffic: Vec<(Measurement, &'a QuerySketch, u64)>,
    /// The queries of deleted documents become the hardest ones, and the repair then removes the
    /// paths that they took.
    pub precedes_mass_delete: bool,
    /// On a rebuilt graph, the primary's levels, which apply whatever the result.
    pub shared_levels: Option<EffortLevels>,
}

impl Evidence<'_> {
    /// Returns `None` if there is neither a `current` effort nor enough evidence for one.
    pub fn select_effort(mut self, current: Option<&KindEffort>) -> Option<KindEffort> {
        let mut effort = current.cloned().unwrap_or_default();
        let recent_count = self.queries.len().min(WINDOW_LENGTH);
        let has_enough_queries = recent_count >= MIN_MEASUREMENT_COUNT;
        let may_lower = has_enough_queries
            && recent_count >= effort.query_count.into()
            && !self.precedes_mass_delete;
        effort.query_count = effort.query_count.max(recent_count as u16);
        self.update_local_efforts(&mut effort, may_lower);
        self.limit_traffic_weights();
        let [stored, queries] = [&self.stored, &self.queries]
            .map(|queries| Vec::from_iter(queries.iter().map(|query| query.0)));
        let recent_queries = &queries[queries.len() - recent_count..];
        let estimate_mean = |measurements: &[Measurement], levels| {
            (measurements.len() >= MIN_MEASUREMENT_COUNT)
                .then(|| RecallEstimate::from_measurements(measurements, levels))
        };
        let list_means = |levels| {
            let traffic = self.traffic.iter().map(|sample| (&sample.0, sample.2));
            let means = [
                (traffic.len() >= MIN_MEASUREMENT_COUNT)
                    .then(|| RecallEstimate::from_weights(traffic, levels)),
                estimate_mean(&queries, levels),
                // The stored vectors stand for the queries that have not come yet.
                estimate_mean(&stored, levels),
            ];
            means.into_iter().flatten()
        };
        let min_levels = EffortLevels::from_target_recall(self.target_recall);
        let group_target = compute_group_target(self.target_recall);
        let stored_target = match has_enough_queries {
            true => 1.0 - STORED_GROUP_MISS_FACTOR * (1.0 - group_target),
            false => group_target,
        };
        let outlier_groups = [queries.clone(), sort_by_distance(&queries)]
            .map(|measurements| find_outlier_groups(measurements, min_levels, group_target))
            .concat();
        let orders = [
            (&stored[..], HIDDEN_NODE_LEVEL_COST, stored_target),
            (recent_queries, 0, group_target),
        ]
        .map(|(by_time, cost, target)| {
            [by_time.to_vec(), sort_by_distance(by_time)].map(|order| (order, cost, target))
        });
        let is_sufficient = |levels: EffortLevels, margin: f64| {
            let does_group_pass = |group: &[Measurement], levels, target, margin| {
                RecallEstimate::from_measurements(group, levels).reaches_target(target, margin)
            };
            let do_runs_pass =
                |(measurements, level_cost, target): &(Vec<Measurement>, u8, f64)| {
                    let levels = levels.to_array().map(|level| level + level_cost);
                    let (levels, margin) =
                        (EffortLevels::from_array(levels), margin - GROUP_TOLERANCE);
                    (GROUP_SIZES.iter())
                        .flat_map(|&size| measurements.rchunks_exact(size))
                        .all(|group| does_group_pass(group, levels, *target, margin))
                };
            list_means(levels).all(|mean| mean.reaches_target(self.target_recall.into(), margin))
                && (outlier_groups.iter()).all(|group| {
                    does_group_pass(group, levels, group_target, margin - OUTLIER_TOLERANCE)
                })
                && orders.as_flattened().iter().all(do_runs_pass)
        };
        let mut floor = self.compute_floor(effort.query_count.into());
        let follows_stored = effort.query_count == 0
            && stored.len() >= MIN_LOWERING_STORED_COUNT
            && !self.precedes_mass_delete;
        if !may_lower && !follows_stored {
            floor = floor.raise_to(effort.levels);
        }
        effort.levels = adjust_levels(effort.levels, floor, is_sufficient);
        effort.measured_recall = (list_means(effort.levels).next())
            .map(|estimate| estimate.mean as f32)
            .or(current.map(|current| current.measured_recall))?;
        // A rebuilt graph then follows the primary when that lowers its levels.
        if Some(effort.levels) == self.shared_levels {
            effort.levels = EffortLevels::default();
        }
        Some(effort)
    }

    /// Also sets the `local_levels` of each measurement.
    fn update_local_efforts(&mut self, effort: &mut KindEffort, may_lower: bool) {
        let evidence = TopicEvidence {
            target_recall: self.target_recall,
            queries: &self.queries[self.queries.len().saturating_sub(WINDOW_LENGTH)..],
        };
        evidence.update_topics(&mut effort.hard_topics, may_lower);
        self.raise_local_levels(|_, sketch| HardTopic::find_levels(&effort.hard_topics, sketch));
        let queries = sort_by_distance(&Vec::from_iter(self.queries.iter().map(|query| query.0)));
        effort.far_queries =
            select_far_queries(&queries, effort.far_queries, self.target_recall, may_lower);
        self.raise_local_levels(|distance, _| {
            let far_queries = effort
                .far_queries
                .filter(|far| distance >= far.min_distance);
            far_queries.map(|far| far.levels).unwrap_or_default()
        });
    }

    /// `find_levels` takes the distance and the sketch of a query.
    fn raise_local_levels(&mut self, find_levels: impl Fn(f32, &QuerySketch) -> EffortLevels) {
        let queries =
            (self.stored.iter_mut().chain(&mut self.queries)).map(|query| (&mut query.0, query.1));
        let traffic = self.traffic.iter_mut().map(|query| (&mut query.0, query.1));
        for (measurement, sketch) in queries.chain(traffic) {
            let levels = find_levels(measurement.distance, sketch);
            measurement.local_levels = measurement.local_levels.raise_to(levels);
        }
    }

    fn compute_floor(&self, query_count: usize) -> EffortLevels {
        // On a rebuilt graph, the primary's levels include that margin while it is due.
        let is_starting = query_count < MIN_MEASUREMENT_COUNT && self.shared_levels.is_none();
        let margin = match self.precedes_mass_delete {
            true => MASS_DELETE_LEVEL_MARGIN,
            false => u8::from(is_starting) * START_LEVEL_MARGIN,
        };
        let min_level = EffortLevels::from_target_recall(self.target_recall).beam;
        EffortLevels::from_level((min_level + margin).min(SCAN_LEVEL - 1).max(min_level))
            .raise_to(self.shared_levels.unwrap_or_default())
    }

    /// Makes the largest weights equal, so that the mean is as precise as that of
    /// `MIN_MEASUREMENT_COUNT` queries.
    fn limit_traffic_weights(&mut self) {
        let mut weights = Vec::from_iter(self.traffic.iter().map(|sample| sample.2));
        if let Some(rank) = weights.len().checked_sub(MIN_MEASUREMENT_COUNT) {
            let max_weight = *weights.select_nth_unstable(rank).1;
            for (_, _, weight) in &mut self.traffic {
                *weight = max_weight.min(*weight);
            }
        }
    }
}

fn sort_by_distance(measurements: &[Measurement]) -> Vec<Measurement> {
    let mut by_distance = measurements.to_vec();
    by_distance.sort_by(|left, right| left.distance.total_cmp(&right.distance));
    by_distance
}
