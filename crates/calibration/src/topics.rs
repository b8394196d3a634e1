//! Finds the neighborhoods of queries that miss more than chance explains, and the effort that each needs.

use crate::groups::{MIN_LOG_LIKELIHOOD_RATIO, MissModel};
use crate::measurement::{Measurement, RecallEstimate, adjust_levels, compute_group_target};
use vecgraft_state::effort::{EffortLevels, HardTopic, QuerySketch};

/// Each search of the kind compares its sketch with all of them.
const MAX_TOPIC_COUNT: usize = 16;
/// The queries with the most misses that are tried as the center of a new topic.
const CENTER_CANDIDATE_COUNT: usize = 16;
/// A topic needs this many queries with misses beside its center. Fewer say nothing of the next ones.
const MIN_MISSING_QUERY_COUNT: usize = 4;

pub(crate) struct TopicEvidence<'a> {
    pub target_recall: f32,
    /// Distinct queries.
    pub queries: &'a [(Measurement, &'a QuerySketch)],
}

impl TopicEvidence<'_> {
    /// Adapts the effort of `topics`, and adds new ones. With `may_lower`, it also removes those that
    /// need no more than the least effort.
    pub fn update_topics(&self, topics: &mut Vec<HardTopic>, may_lower: bool) {
        let min_levels = EffortLevels::from_target_recall(self.target_recall);
        topics.retain_mut(|topic| {
            let floor = if may_lower { min_levels } else { topic.levels };
            self.adjust_topic(topic, floor);
            topic.levels != min_levels
        });
        // This includes the outliers that reach the target all the same.
        let mut known_topics = topics.clone();
        while known_topics.len() < MAX_TOPIC_COUNT
            && let Some(mut topic) = self.find_new_topic(&known_topics, min_levels)
        {
            self.adjust_topic(&mut topic, min_levels);
            topics.extend((topic.levels != min_levels).then(|| topic.clone()));
            known_topics.push(topic);
        }
    }

    fn adjust_topic(&self, topic: &mut HardTopic, floor: EffortLevels) {
        let members = (self.queries.iter()).filter(|(_, sketch)| topic.contains_query(sketch));
        let members = Vec::from_iter(members.map(|&(measurement, _)| measurement));
        let target = compute_group_target(self.target_recall);
        topic.levels = adjust_levels(topic.levels, floor, |levels, margin| {
            members.is_empty()
                || RecallEstimate::from_measurements(&members, levels)
                    .reaches_target(target, margin)
        });
    }

    /// Returns the most significant ball around one of the queries outside `topics`.
    fn find_new_topic(&self, topics: &[HardTopic], levels: EffortLevels) -> Option<HardTopic> {
        let mut queries = Vec::from_iter(
            (self.queries.iter())
                .filter(|(_, sketch)| !topics.iter().any(|topic| topic.contains_query(sketch)))
                .map(|(measurement, sketch)| (measurement.get_miss_rate(levels), *sketch)),
        );
        queries.sort_by(|left, right| right.0.total_cmp(&left.0));
        let model =
            MissModel::from_miss_rates(&Vec::from_iter(queries.iter().map(|query| query.0)));
        let (mut best_topic, mut best_ratio) = (None, MIN_LOG_LIKELIHOOD_RATIO);
        let centers = queries.iter().take_while(|query| query.0 > 0.0);
        for (center_index, &(_, center)) in centers.take(CENTER_CANDIDATE_COUNT).enumerate() {
            let measure_query = |&(rate, sketch)| (center.compute_squared_distance(sketch), rate);
            let mut neighbors = Vec::from_iter(queries.iter().map(measure_query));
            // The center was chosen for its misses, so they are no evidence.
            neighbors.swap_remove(center_index);
            neighbors.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
            let (mut miss_sum, mut missing_count) = (0.0, 0);
            let pairs = neighbors.windows(2).take(neighbors.len() / 2);
            for (member_count, pair) in (1..).zip(pairs) {
                let ((distance, miss_rate), (next_distance, _)) = (pair[0], pair[1]);
                miss_sum += miss_rate;
                missing_count += usize::from(miss_rate > 0.0);
                if missing_count >= MIN_MISSING_QUERY_COUNT
                    && distance < next_distance
                    && let ratio = model.compute_log_likelihood_ratio(member_count, miss_sum)
                    && ratio >= best_ratio
                {
                    best_ratio = ratio;
                    best_topic = Some(HardTopic {
                        center: *center,
                        squared_radius: distance.midpoint(next_distance),
                        levels,
                    });
                }
            }
        }
        best_topic
    }
}
