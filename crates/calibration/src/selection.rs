//! Selects the effort level from the measurements of stored vectors and sampled queries.
//!
//! Invariant: any measurements can raise the level. Only as many sampled queries as the current
//! level rests on can lower it.

use crate::groups::{Group, find_outlier_groups};
use crate::probe::Measurement;
use vecgraft_model::TableId;
use vecgraft_state::effort::*;

/// From this many measurements on, their mean must reach the target. Its standard error is then
/// below 0.01.
pub(crate) const MIN_MEASUREMENT_COUNT: usize = 100;
/// The levels added to the least one until that many queries are measured, which may be harder than
/// the stored vectors.
const START_LEVEL_MARGIN: usize = 1;
/// The levels added to it during a mass delete, whose repair lowers the recall of queries for the
/// deleted topics to 0.94 at the least level.
const MASS_DELETE_LEVEL_MARGIN: usize = 3;
/// Groups are runs of this many measurements, ordered by time and by distance.
const GROUP_SIZES: [usize; 2] = [32, 128];
/// A group may miss this many times more neighbors than the mean: recall 0.95 for a target of 0.97.
const GROUP_MISS_RATIO: f64 = 5.0 / 3.0;
/// Groups of stored vectors are judged this many levels higher. Hiding a vector's node also hides the
/// paths through it, which costs about as much recall as one level.
const HIDDEN_NODE_LEVEL_COST: usize = 1;
/// Standard errors by which a group may fall short at the current level. There are about 100 groups,
/// so some do by chance.
const GROUP_TOLERANCE: f64 = 2.0;
/// Standard errors by which a new level must do better than the current one has to, so that noise
/// does not change it again.
const HYSTERESIS: f64 = 1.0;
/// A change of `measured_recall` alone is published only if it exceeds this, about a standard error.
const RECALL_TOLERANCE: f32 = 0.003;

/// A measurement, and the number of queries that it stands for.
pub(crate) type WeightedMeasurement = (Measurement, u64);

/// The latest measurements of one table, oldest first.
pub(crate) struct Evidence {
    pub table_id: TableId,
    pub target_recall: f32,
    pub stored: Vec<Measurement>,
    /// Each distinct query once.
    pub queries: Vec<Measurement>,
    /// Each sample, so a frequent query occurs several times.
    pub traffic: Vec<WeightedMeasurement>,
    /// The queries of deleted documents become the hardest ones, and the repair then removes the
    /// paths that they took.
    pub precedes_mass_delete: bool,
}

impl Evidence {
    /// Returns the calibration that should replace that of `model`, if any.
    pub fn select_calibration(&self, model: &EffortModel) -> Option<Calibration> {
        let current = model.calibration;
        let current_level = model.get_level(self.target_recall);
        let current_query_count = current.map_or(0, |current| current.query_count.into());
        let query_count = self.queries.len().max(current_query_count);
        // A rebuilt graph follows the primary's level until its own measurements contradict it.
        let is_starting = query_count < MIN_MEASUREMENT_COUNT && !model.is_from_other_graph;
        let decisive = if is_starting {
            &self.stored
        } else {
            &self.queries
        };
        let has_mean = decisive.len() >= MIN_MEASUREMENT_COUNT;
        let mean_recall = |level| has_mean.then(|| estimate_recall(decisive, level));
        let traffic = self.limit_traffic_weights();
        let traffic_recall = |level| Some(estimate_weighted_recall(traffic.as_deref()?, level));
        // Filtered and unfiltered queries must not hide each other's misses.
        let kinds = [false, true].map(|is_filtered| self.select_queries(is_filtered));
        let kind_traffic = kinds.each_ref().map(Self::limit_traffic_weights);
        let list_kind_recalls = |level| {
            (kind_traffic.iter().flatten())
                .map(move |traffic| estimate_weighted_recall(traffic, level))
        };
        // The stored vectors stand for the queries that have not come yet.
        let stored_recall = |level| {
            (self.stored.len() >= MIN_MEASUREMENT_COUNT)
                .then(|| estimate_recall(&self.stored, level))
        };
        let outlier_groups = Vec::from_iter(kinds.iter().flat_map(Self::find_outlier_groups));
        let group_target = compute_group_target(self.target_recall);
        let is_sufficient = |level: usize, strictness: f64| {
            let reaches_target = |(mean, standard_error): (f64, f64), target: f64| {
                mean - strictness * standard_error >= target
            };
            let mut means = [
                mean_recall(level),
                traffic_recall(level),
                stored_recall(level),
            ]
            .into_iter()
            .flatten()
            .chain(list_kind_recalls(level));
            means.all(|mean| reaches_target(mean, self.target_recall.into()))
                && kinds
                    .iter()
                    .all(|kind| kind.do_groups_pass(level, GROUP_TOLERANCE - strictness))
                && (outlier_groups.iter())
                    .all(|group| reaches_target(estimate_recall(group, level), group_target))
        };
        let find_level = |first_level| {
            ((first_level..EXACT_LEVEL).find(|&level| is_sufficient(level, HYSTERESIS)))
                .unwrap_or(EXACT_LEVEL)
        };
        let mut min_level = get_min_level(self.target_recall);
        let margin = match self.precedes_mass_delete {
            true => MASS_DELETE_LEVEL_MARGIN,
            false => usize::from(is_starting) * START_LEVEL_MARGIN,
        };
        if min_level < EXACT_LEVEL {
            min_level = (min_level + margin).min(EXACT_LEVEL - 1);
        }
        // The level may rest on the weights of a few frequent queries.
        let lacks_weights = traffic.is_none() && self.traffic.len() > self.queries.len();
        let may_lower = has_mean
            && self.queries.len() == query_count
            && !lacks_weights
            && !self.precedes_mass_delete
            && !model.is_from_other_graph;
        let level = match current_level.map(|level| level.max(min_level)) {
            None if has_mean => find_level(min_level),
            None => return None,
            Some(level) if !is_sufficient(level, 0.0) => find_level(level),
            Some(level) if may_lower => find_level(min_level).min(level),
            Some(level) => level,
        };
        if model.is_from_other_graph && current_level == Some(level) {
            return None;
        }
        let measured_recall = (traffic_recall(level).or(mean_recall(level)).into_iter())
            .chain(list_kind_recalls(level))
            .map(|(mean, _)| mean as f32)
            .reduce(f32::min)
            .or(current.map(|current| current.measured_recall))?;
        let is_unchanged = current.is_some_and(|current| {
            current_level == Some(level)
                && (measured_recall - current.measured_recall).abs() <= RECALL_TOLERANCE
                && query_count < MIN_MEASUREMENT_COUNT.max(2 * current_query_count)
        });
        (!is_unchanged).then_some(Calibration {
            table_id: self.table_id,
            level: level as u8,
            measured_recall,
            query_count: query_count as u16,
        })
    }

    /// Returns the evidence of the filtered queries, or of the others and the stored vectors.
    fn select_queries(&self, is_filtered: bool) -> Self {
        let is_selected = |measurement: &Measurement| measurement.is_filtered == is_filtered;
        Self {
            stored: self.stored.iter().copied().filter(is_selected).collect(),
            queries: self.queries.iter().copied().filter(is_selected).collect(),
            traffic: (self
                .traffic
                .iter()
                .copied()
                .filter(|sample| is_selected(&sample.0)))
            .collect(),
            ..*self
        }
    }

    /// Returns `traffic` with its largest weights made equal, so that its mean is as precise as that
    /// of `MIN_MEASUREMENT_COUNT` queries, or `None` if it has fewer samples.
    fn limit_traffic_weights(&self) -> Option<Vec<WeightedMeasurement>> {
        let mut weights = Vec::from_iter(self.traffic.iter().map(|&(_, weight)| weight));
        let rank = weights.len().checked_sub(MIN_MEASUREMENT_COUNT)?;
        let max_weight = *weights.select_nth_unstable(rank).1;
        let limit_weight =
            |&(measurement, weight): &WeightedMeasurement| (measurement, weight.min(max_weight));
        Some(self.traffic.iter().map(limit_weight).collect())
    }

    /// Lists the groups of queries that are harder than the others. They get no `GROUP_TOLERANCE`.
    fn find_outlier_groups(&self) -> Vec<Group> {
        let traffic = Vec::from_iter(self.traffic.iter().map(|&(measurement, _)| measurement));
        let orders = [
            self.queries.clone(),
            sort_by_distance(&self.queries),
            sort_by_distance(&traffic),
        ];
        let min_level = get_min_level(self.target_recall);
        (orders.into_iter())
            .flat_map(|measurements| find_outlier_groups(measurements, min_level))
            .collect()
    }

    /// Returns whether no group is more than `tolerance` standard errors below its target.
    fn do_groups_pass(&self, level: usize, tolerance: f64) -> bool {
        let group_target = compute_group_target(self.target_recall);
        let do_runs_pass = |measurements: &[Measurement], level| {
            let mut groups =
                (GROUP_SIZES.iter()).flat_map(|&size| measurements.rchunks_exact(size));
            groups.all(|group| {
                let (mean, standard_error) = estimate_recall(group, level);
                mean + tolerance * standard_error >= group_target
            })
        };
        let stored_level = (level + HIDDEN_NODE_LEVEL_COST).min(EXACT_LEVEL);
        [(&self.stored, stored_level), (&self.queries, level)]
            .into_iter()
            .all(|(by_time, level)| {
                do_runs_pass(by_time, level) && do_runs_pass(&sort_by_distance(by_time), level)
            })
    }
}

fn sort_by_distance(measurements: &[Measurement]) -> Vec<Measurement> {
    let mut by_distance = measurements.to_vec();
    by_distance.sort_by(|left, right| left.distance.total_cmp(&right.distance));
    by_distance
}

fn compute_group_target(target_recall: f32) -> f64 {
    1.0 - (1.0 - f64::from(target_recall)) * GROUP_MISS_RATIO
}

/// Returns the mean recall of `measurements` at `level`, and its standard error.
fn estimate_recall(measurements: &[Measurement], level: usize) -> (f64, f64) {
    estimate_from_weights(
        measurements.iter().map(|measurement| (measurement, 1)),
        level,
    )
}

fn estimate_weighted_recall(traffic: &[WeightedMeasurement], level: usize) -> (f64, f64) {
    estimate_from_weights(
        traffic
            .iter()
            .map(|(measurement, weight)| (measurement, *weight)),
        level,
    )
}

fn estimate_from_weights<'a>(
    measurements: impl Iterator<Item = (&'a Measurement, u64)> + Clone,
    level: usize,
) -> (f64, f64) {
    let miss_rates = measurements.map(|(measurement, weight)| {
        let miss_count = f64::from(measurement.miss_counts[level]);
        (miss_count / MEASURED_NEIGHBOR_COUNT as f64, weight as f64)
    });
    let total_weight: f64 = miss_rates.clone().map(|(_, weight)| weight).sum();
    let mean = (miss_rates.clone().map(|(rate, weight)| rate * weight)).sum::<f64>() / total_weight;
    let square_sum: f64 = (miss_rates.map(|(rate, weight)| ((rate - mean) * weight).powi(2))).sum();
    (1.0 - mean, square_sum.sqrt() / total_weight)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_RECALL: f32 = 0.97;

    /// Each measurement misses two neighbors below `needed_level`.
    fn create_measurements(count: usize, needed_level: usize, distance: f32) -> Vec<Measurement> {
        let miss_counts = std::array::from_fn(|level| if level < needed_level { 2 } else { 0 });
        let measurement = Measurement {
            miss_counts,
            distance,
            is_filtered: false,
        };
        vec![measurement; count]
    }

    /// `current` is a level and its query count.
    fn create_model(current: Option<(usize, u16)>) -> EffortModel {
        EffortModel {
            calibration: current.map(|(level, query_count)| Calibration {
                table_id: TableId(0),
                level: level as u8,
                measured_recall: 0.98,
                query_count,
            }),
            is_from_other_graph: false,
        }
    }

    fn create_evidence(stored: &[Measurement], queries: &[Measurement]) -> Evidence {
        Evidence {
            table_id: TableId(0),
            target_recall: TARGET_RECALL,
            stored: stored.to_vec(),
            queries: queries.to_vec(),
            traffic: queries.iter().map(|&query| (query, 1)).collect(),
            precedes_mass_delete: false,
        }
    }

    /// Returns the level after one selection, and checks that a second one changes nothing.
    fn select_level(
        current: Option<(usize, u16)>,
        stored: &[Measurement],
        queries: &[Measurement],
    ) -> Option<usize> {
        let (mut model, evidence) = (create_model(current), create_evidence(stored, queries));
        model.calibration = evidence.select_calibration(&model).or(model.calibration);
        assert_eq!(evidence.select_calibration(&model), None);
        model.get_level(TARGET_RECALL)
    }

    #[test]
    fn keep_the_level_of_the_target_when_all_measurements_are_easy() {
        let easy = create_measurements(512, 0, 0.0);
        let min_level = Some(get_min_level(TARGET_RECALL));
        assert_eq!(select_level(Some((10, 0)), &easy, &easy), min_level);
    }

    #[test]
    fn start_above_the_level_of_the_target_until_queries_are_sampled() {
        let easy = create_measurements(512, 0, 0.0);
        let start_level = get_min_level(TARGET_RECALL) + START_LEVEL_MARGIN;
        assert_eq!(select_level(None, &easy[..99], &[]), None);
        assert_eq!(select_level(None, &easy, &easy[..99]), Some(start_level));
        let hard = create_measurements(512, 12, 0.0);
        assert_eq!(select_level(None, &hard, &[]), Some(12));
    }

    #[test]
    fn lower_the_level_only_with_as_many_queries_as_it_rests_on() {
        let (easy, current) = (create_measurements(512, 0, 0.0), Some((10, 512)));
        for query_count in [0, 20, 511] {
            assert_eq!(select_level(current, &easy, &easy[..query_count]), Some(10));
        }
        assert!(select_level(current, &easy, &easy) < Some(10));
        let hard = create_measurements(32, 12, 0.0);
        assert_eq!(select_level(current, &easy, &hard), Some(12));
    }

    #[test]
    fn raise_the_level_for_a_distant_or_recent_minority_that_the_mean_hides() {
        let easy = create_measurements(1000, 0, 0.0);
        let (mut with_distant, mut with_recent) = (easy.clone(), easy.clone());
        for index in (0..1000).step_by(20) {
            with_distant[index] = create_measurements(1, 9, 1.0)[0];
        }
        with_recent.extend(create_measurements(24, 9, 0.0));
        let current = Some((get_min_level(TARGET_RECALL), 1000));
        assert_eq!(select_level(current, &easy, &with_distant), Some(9));
        assert_eq!(
            select_level(current, &with_distant, &easy),
            Some(9 - HIDDEN_NODE_LEVEL_COST)
        );
        assert_eq!(select_level(current, &easy, &with_recent), Some(9));
    }

    #[test]
    fn raise_the_level_until_a_mass_delete_is_measured() {
        let easy = create_measurements(512, 0, 0.0);
        let min_level = get_min_level(TARGET_RECALL);
        let evidence = Evidence {
            precedes_mass_delete: true,
            ..create_evidence(&easy, &easy)
        };
        let raised_level = min_level + MASS_DELETE_LEVEL_MARGIN;
        for (level, expected_level) in [(min_level, raised_level), (12, 12)] {
            let calibration = evidence.select_calibration(&create_model(Some((level, 512))));
            assert_eq!(usize::from(calibration.unwrap().level), expected_level);
        }
    }

    #[test]
    fn follow_the_primary_on_a_rebuilt_graph_unless_measurements_contradict_it() {
        let model = EffortModel {
            is_from_other_graph: true,
            ..create_model(Some((7, 512)))
        };
        let [easy, hard] = [0, 9].map(|level| create_measurements(200, level, 0.0));
        assert_eq!(
            create_evidence(&easy, &easy).select_calibration(&model),
            None
        );
        let calibration = create_evidence(&easy, &hard).select_calibration(&model);
        assert_eq!(calibration.unwrap().level, 9);
    }

    #[test]
    fn raise_the_level_for_a_minority_whose_queries_miss_all_or_nothing() {
        let easy = create_measurements(1024, 0, 0.0);
        let current = Some((get_min_level(TARGET_RECALL), 1024));
        // The group has recall 0.875, and lies among the others or beyond them.
        for group_distance in [500.5, 2000.0] {
            let mut queries = easy.clone();
            for (index, query) in queries.iter_mut().enumerate() {
                query.distance = index as f32;
                if index % 32 == 0 {
                    query.distance = group_distance;
                }
                if index % 256 == 0 {
                    query.miss_counts[..9].fill(10);
                }
            }
            assert_eq!(select_level(current, &easy, &queries), Some(9));
        }
    }

    #[test]
    fn weigh_queries_by_their_frequency() {
        let easy = create_measurements(1000, 0, 0.0);
        let hard = create_measurements(1, 9, 0.0)[0];
        let min_level = get_min_level(TARGET_RECALL);
        // Every eighth sample is the hard query. With equal weights the mean is 0.975.
        for (hard_weight, expected_level, expected_recall) in [(1, min_level, 0.975), (5, 9, 1.0)] {
            let mut evidence = create_evidence(&easy, &easy);
            evidence.queries.push(hard);
            for sample in evidence.traffic.iter_mut().step_by(8) {
                *sample = (hard, hard_weight);
            }
            let model = create_model(Some((min_level, 1001)));
            let calibration = evidence.select_calibration(&model).unwrap();
            assert_eq!(usize::from(calibration.level), expected_level);
            assert!((calibration.measured_recall - expected_recall).abs() < 1e-6);
        }
    }

    #[test]
    fn keep_the_level_of_a_few_frequent_queries_after_a_failover() {
        let easy = create_measurements(512, 0, 0.0);
        assert_eq!(select_level(Some((10, 16)), &easy, &[]), Some(10));
        let mut evidence = create_evidence(&easy, &easy[..16]);
        evidence.traffic.extend_from_within(..);
        let calibration = evidence.select_calibration(&create_model(Some((10, 16))));
        assert_eq!(calibration.unwrap().level, 10);
    }

    #[test]
    fn keep_the_level_that_the_stored_vectors_need_while_the_queries_are_easy() {
        let easy = create_measurements(512, 0, 0.0);
        let mut stored = easy.clone();
        // The recall is 0.95, so no group falls short.
        for measurement in stored.iter_mut().step_by(2) {
            measurement.miss_counts[..9].fill(1);
        }
        assert_eq!(select_level(Some((10, 512)), &stored, &easy), Some(9));
    }

    #[test]
    fn judge_and_report_filtered_queries_apart_from_the_others() {
        let easy = create_measurements(1000, 0, 0.0);
        let mut queries = easy.clone();
        for (index, query) in queries.iter_mut().step_by(5).enumerate() {
            query.is_filtered = true;
            query.miss_counts[..9].fill(u8::from(index % 5 < 2));
            query.miss_counts[9] = u8::from(index % 5 == 0);
        }
        let model = create_model(Some((get_min_level(TARGET_RECALL), 0)));
        let calibration = create_evidence(&easy, &queries)
            .select_calibration(&model)
            .unwrap();
        assert_eq!((calibration.level, calibration.measured_recall), (9, 0.98));
    }

    #[test]
    fn ignore_one_query_that_no_level_answers() {
        let easy = create_measurements(512, 0, 0.0);
        let mut queries = easy.clone();
        queries[511].miss_counts[..EXACT_LEVEL].fill(10);
        let min_level = get_min_level(TARGET_RECALL);
        let current = Some((min_level, 512));
        assert_eq!(select_level(current, &easy, &queries), Some(min_level));
    }
}
