//! Which effort follows from which measurements.

use crate::decision::TableEvidence;
use crate::graph_summary::GraphSummary;
use crate::listed_queries::select_queries;
use crate::measurement::Measurement;
use crate::probe::ProbeResult;
use crate::query_window::QueryWindow;
use crate::selection::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::sync::LazyLock;
use vecgraft_model::{Metric, SlotIndex, TableId};
use vecgraft_state::effort::*;

const TARGET_RECALL: f32 = 0.97;
const MIN_LEVEL: u8 = 6;

/// Unrelated queries, one for each index.
static SKETCHES: LazyLock<Vec<QuerySketch>> = LazyLock::new(|| generate_sketches(4096, 0.0));

fn generate_sketches(count: usize, offset: f32) -> Vec<QuerySketch> {
    let mut random = SmallRng::seed_from_u64(count as u64);
    let generate_sketch = |_| {
        let values = [0; 64].map(|_| offset + random.random_range(-1.0..1.0));
        QuerySketch::from_values(Metric::L2, &values)
    };
    (0..count).map(generate_sketch).collect()
}

/// Each measurement misses two neighbors while the beam is below `needed_level`.
fn create_measurements(count: usize, needed_level: usize, distance: f32) -> Vec<Measurement> {
    let mut measurement = Measurement::without_misses(10, distance);
    measurement.miss_counts[0][..needed_level].fill(2);
    vec![measurement; count]
}

fn create_effort(level: u8, query_count: u16) -> KindEffort {
    KindEffort {
        levels: EffortLevels::from_level(level),
        hard_topics: Vec::new(),
        far_queries: None,
        measured_recall: 0.98,
        query_count,
    }
}

fn create_evidence<'a>(stored: &[Measurement], queries: &[Measurement]) -> Evidence<'a> {
    let queries = Vec::from_iter(queries.iter().copied().zip(&*SKETCHES));
    Evidence {
        target_recall: TARGET_RECALL,
        stored: stored.iter().copied().zip(&*SKETCHES).collect(),
        traffic: queries.iter().map(|query| (query.0, query.1, 1)).collect(),
        queries,
        precedes_mass_delete: false,
        shared_levels: None,
    }
}

/// Returns the beam level after one selection, and checks that a second one changes nothing.
/// `current` is a level and its query count.
fn select_level(
    current: Option<(u8, u16)>,
    stored: &[Measurement],
    queries: &[Measurement],
) -> Option<u8> {
    let current = current.map(|(level, query_count)| create_effort(level, query_count));
    let effort = create_evidence(stored, queries).select_effort(current.as_ref());
    let next_effort = create_evidence(stored, queries).select_effort(effort.as_ref());
    assert_eq!(next_effort, effort);
    Some(effort?.levels.beam)
}

fn select_near_and_far_levels(queries: &[Measurement]) -> (u8, Option<u8>) {
    let effort = create_evidence(&[], queries).select_effort(None).unwrap();
    (
        effort.levels.beam,
        effort.far_queries.map(|far| far.levels.beam),
    )
}

#[test]
fn keep_the_level_of_the_target_when_all_measurements_are_easy() {
    let easy = create_measurements(512, 0, 0.0);
    assert_eq!(select_level(Some((10, 0)), &easy, &easy), Some(MIN_LEVEL));
}

#[test]
fn start_above_the_level_of_the_target_until_queries_are_sampled() {
    let easy = create_measurements(512, 0, 0.0);
    let start_level = MIN_LEVEL + START_LEVEL_MARGIN;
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
fn lower_a_level_that_only_earlier_stored_vectors_have_needed() {
    let (easy, current) = (create_measurements(512, 0, 0.0), Some((10, 0)));
    assert_eq!(select_level(current, &easy[..511], &[]), Some(10));
    assert_eq!(
        select_level(current, &easy, &[]),
        Some(MIN_LEVEL + START_LEVEL_MARGIN)
    );
}

#[test]
fn prefer_easy_queries_to_a_few_unusual_stored_vectors() {
    let easy = create_measurements(512, 0, 0.0);
    let mut stored = easy.clone();
    // The farthest sixteenth has recall 0.92.
    for measurement in stored.iter_mut().step_by(16) {
        *measurement = Measurement::without_misses(100, 1.0);
        measurement.miss_counts[0][..10].fill(8);
    }
    assert_eq!(select_level(None, &stored, &[]), Some(9));
    assert_eq!(select_level(Some((9, 0)), &stored, &easy), Some(MIN_LEVEL));
}

#[test]
fn rarely_raise_the_level_for_a_class_that_is_slightly_above_the_target() {
    let mut random = SmallRng::seed_from_u64(0);
    let is_raised = |_: &u32| {
        // A fifth of the queries, at the middle distances, have recall 0.965.
        let mut queries = create_measurements(1024, 0, 0.0);
        for query in &mut queries {
            query.distance = random.random();
            let is_hard = (0.4..0.6).contains(&query.distance);
            let miss_count = (0..2)
                .filter(|_| is_hard && random.random_bool(0.175))
                .count();
            query.miss_counts[0][..9].fill(miss_count as u8);
        }
        select_level(Some((MIN_LEVEL, 1024)), &[], &queries) != Some(MIN_LEVEL)
    };
    let window_count = (0..40).filter(is_raised).count();
    assert!(window_count <= 4, "{window_count} of 40 windows");
}

#[test]
fn raise_the_level_for_a_distant_or_recent_minority_that_the_mean_hides() {
    let easy = create_measurements(1000, 0, 0.0);
    let (mut with_distant, mut with_recent) = (easy.clone(), easy.clone());
    for (index, query) in with_distant.iter_mut().enumerate() {
        query.distance = index as f32 / 1000.0;
    }
    for index in (0..1000).step_by(20) {
        with_distant[index] = create_measurements(1, 9, 1.0)[0];
    }
    with_recent.extend(create_measurements(24, 9, 0.0));
    let current = Some((MIN_LEVEL, 1000));
    assert_eq!(
        select_near_and_far_levels(&with_distant),
        (MIN_LEVEL, Some(9))
    );
    assert_eq!(
        select_level(current, &with_distant, &easy),
        Some(9 - HIDDEN_NODE_LEVEL_COST)
    );
    assert_eq!(select_level(current, &easy, &with_recent), Some(9));
}

#[test]
fn raise_the_level_until_a_mass_delete_is_measured() {
    let easy = create_measurements(512, 0, 0.0);
    for (level, expected_level) in [(MIN_LEVEL, MIN_LEVEL + MASS_DELETE_LEVEL_MARGIN), (12, 12)] {
        let evidence = Evidence {
            precedes_mass_delete: true,
            ..create_evidence(&easy, &easy)
        };
        let effort = evidence.select_effort(Some(&create_effort(level, 512)));
        assert_eq!(effort.unwrap().levels.beam, expected_level);
    }
}

#[test]
fn follow_the_primary_on_a_rebuilt_graph_unless_measurements_contradict_it() {
    let [easy, hard] = [0, 9].map(|level| create_measurements(200, level, 0.0));
    for (queries, expected_level) in [(&easy[..0], 0), (&easy, 0), (&hard, 9)] {
        let evidence = Evidence {
            shared_levels: Some(EffortLevels::from_level(MIN_LEVEL)),
            ..create_evidence(&easy, queries)
        };
        let effort = evidence.select_effort(None).unwrap();
        assert_eq!(effort.levels.beam, expected_level);
    }
}

#[test]
fn raise_the_level_for_a_minority_whose_queries_miss_all_or_nothing() {
    let easy = create_measurements(1024, 0, 0.0);
    // The group has recall 0.875, and lies among the others or beyond them.
    for (group_distance, expected_levels) in [(500.5, (9, None)), (2000.0, (MIN_LEVEL, Some(9)))] {
        let mut queries = easy.clone();
        for (index, query) in queries.iter_mut().enumerate() {
            query.distance = index as f32;
            if index % 32 == 0 {
                query.distance = group_distance;
            }
            if index % 256 == 0 {
                query.miss_counts[0][..9].fill(10);
            }
        }
        assert_eq!(select_near_and_far_levels(&queries), expected_levels);
    }
}

#[test]
fn weigh_queries_by_their_frequency() {
    let easy = create_measurements(1000, 0, 0.0);
    let hard = create_measurements(1, 9, 0.0)[0];
    // Every eighth sample is the hard query. With equal weights the mean is 0.975.
    for (hard_weight, expected_level, expected_recall) in [(1, MIN_LEVEL, 0.975), (5, 9, 1.0)] {
        let mut evidence = create_evidence(&easy, &easy);
        evidence.queries.push((hard, &SKETCHES[1000]));
        for sample in evidence.traffic.iter_mut().step_by(8) {
            *sample = (hard, &SKETCHES[1000], hard_weight);
        }
        let effort = evidence.select_effort(Some(&create_effort(MIN_LEVEL, 1001)));
        let effort = effort.unwrap();
        assert_eq!(effort.levels.beam, expected_level);
        assert!((effort.measured_recall - expected_recall).abs() < 1e-6);
    }
}

#[test]
fn keep_the_level_of_a_few_frequent_queries_after_a_failover() {
    let easy = create_measurements(512, 0, 0.0);
    assert_eq!(select_level(Some((10, 16)), &easy, &[]), Some(10));
    let mut evidence = create_evidence(&easy, &easy[..16]);
    evidence.traffic.extend_from_within(..);
    let effort = evidence.select_effort(Some(&create_effort(10, 16)));
    assert_eq!(effort.unwrap().levels.beam, 10);
}

#[test]
fn keep_the_level_that_the_stored_vectors_need_while_the_queries_are_easy() {
    let easy = create_measurements(512, 0, 0.0);
    let mut stored = easy.clone();
    // The recall is 0.95, so no group falls short.
    for measurement in stored.iter_mut().step_by(2) {
        measurement.miss_counts[0][..9].fill(1);
    }
    assert_eq!(select_level(Some((10, 512)), &stored, &easy), Some(9));
}

/// Returns a window with one distinct query for each of `measurements`.
fn create_window(measurements: &[Measurement]) -> QueryWindow {
    let (mut window, random) = (QueryWindow::default(), &mut SmallRng::seed_from_u64(0));
    let version = GraphSummary {
        digest: 0,
        counts: Default::default(),
    };
    for (index, (&measurement, &sketch)) in measurements.iter().zip(&*SKETCHES).enumerate() {
        window.add_sample(index.to_le_bytes().to_vec(), 1, random);
        window.measure_due_query(version, |_| {
            Some(ProbeResult {
                needs_scan: false,
                scans_at_least_effort: false,
                measurements: [measurement; 2],
                missed_nodes: vec![SlotIndex(0)],
                fine_miss_rates: Default::default(),
                vector_hash: index as u64,
                sketch,
            })
        });
    }
    window
}

#[test]
fn judge_and_report_filtered_queries_apart_from_the_others() {
    let (unfiltered, mut filtered) = (
        create_measurements(800, 0, 0.0),
        create_measurements(200, 0, 0.0),
    );
    // Below level 9 their recall is 0.96, and that of all queries 0.992.
    for (index, query) in filtered.iter_mut().enumerate() {
        query.miss_counts[0][..9].fill(u8::from(index % 5 < 2));
        query.miss_counts[0][9] = u8::from(index % 5 == 0);
    }
    let windows = &[create_window(&unfiltered), create_window(&filtered)];
    let evidence = TableEvidence {
        table_id: TableId(0),
        target_recall: TARGET_RECALL,
        stored: windows[0].list_distinct_results().take(512).collect(),
        windows,
        precedes_mass_delete: false,
    };
    let calibration = evidence.select_calibration(None, None).unwrap();
    let actual = (calibration.efforts)
        .map(|efforts| efforts.map(|effort| (effort.levels.beam, effort.measured_recall)));
    assert_eq!(actual, [[(MIN_LEVEL, 1.0); 2], [(9, 0.98); 2]]);
}

#[test]
fn start_filtered_searches_at_the_widest_level_if_unfiltered_ones_scan() {
    let easy = create_measurements(512, 0, 0.0);
    let select_beam_level = |needs_scan, filtered_count| {
        let stored = Vec::from_iter(create_window(&easy).list_distinct_results().map(|result| {
            ProbeResult {
                needs_scan,
                ..result.clone()
            }
        }));
        let evidence = TableEvidence {
            table_id: TableId(0),
            target_recall: TARGET_RECALL,
            stored: stored.iter().collect(),
            windows: &[
                QueryWindow::default(),
                create_window(&easy[..filtered_count]),
            ],
            precedes_mass_delete: false,
        };
        // It stems from the time when the table was small.
        let levels = EffortLevels::from_level(MIN_LEVEL);
        let mut current = Calibration::from_levels(TableId(0), levels, 0.5, 0);
        current.efforts[1][0].levels = EffortLevels::from_level(SCAN_LEVEL - 1);
        let calibration = evidence.select_calibration(Some(&current), None);
        calibration.unwrap().efforts[1][0].levels.beam
    };
    assert_eq!(select_beam_level(false, 0), MIN_LEVEL + START_LEVEL_MARGIN);
    assert_eq!(select_beam_level(true, 0), SCAN_LEVEL - 1);
    assert_eq!(select_beam_level(true, 200), MIN_LEVEL);
}

#[test]
fn ignore_one_query_that_no_level_answers() {
    let easy = create_measurements(512, 0, 0.0);
    let mut queries = easy.clone();
    queries[511].miss_counts.as_flattened_mut().fill(10);
    let level = select_level(Some((MIN_LEVEL, 512)), &easy, &queries);
    assert_eq!(level, Some(MIN_LEVEL));
}

#[test]
fn raise_only_the_budget_that_a_minority_exhausts() {
    let easy = create_measurements(1024, 0, 0.0);
    for (limit_index, needed_level) in [(1, 10), (2, 12), (2, SCAN_LEVEL)] {
        let mut queries = easy.clone();
        for query in queries.iter_mut().step_by(20) {
            query.miss_counts[limit_index][..needed_level.into()].fill(9);
        }
        let effort = create_evidence(&easy, &queries)
            .select_effort(None)
            .unwrap();
        let mut expected_levels = [MIN_LEVEL; 3];
        expected_levels[limit_index] = needed_level;
        assert_eq!(effort.levels.to_array(), expected_levels);
        let effort = create_evidence(&easy, &easy).select_effort(Some(&effort));
        assert_eq!(effort.unwrap().levels.to_array(), [MIN_LEVEL; 3]);
    }
}

#[test]
fn raise_the_level_only_within_a_hard_topic() {
    let (easy, hard) = (
        create_measurements(1024, 0, 0.0),
        create_measurements(1, 11, 1.0)[0],
    );
    let topic_sketches = generate_sketches(1024, 1.0);
    let mut evidence = create_evidence(&easy, &easy);
    for index in (0..1024).step_by(20) {
        evidence.queries[index] = (hard, &topic_sketches[index]);
        evidence.traffic[index] = (hard, &topic_sketches[index], 1);
    }
    let effort = evidence.select_effort(None).unwrap();
    let count_raised_queries = |sketches: &[QuerySketch]| {
        let levels = (sketches.iter()).map(|sketch| effort.find_levels(|| *sketch));
        levels.filter(|levels| levels.beam == 11).count()
    };
    assert_eq!(effort.levels.beam, MIN_LEVEL);
    assert!(count_raised_queries(&topic_sketches) > 970);
    assert!(count_raised_queries(&SKETCHES[1024..2048]) < 30);
    // The topic outlasts a failover, and ends with its queries.
    for (queries, expected_count) in [(&easy[..500], 1), (&easy, 0)] {
        let effort = create_evidence(&easy, queries).select_effort(Some(&effort));
        assert_eq!(effort.unwrap().hard_topics.len(), expected_count);
    }
}

#[test]
fn avoid_exact_searches_in_a_topic_that_all_traversals_miss() {
    for needed_level in [SCAN_LEVEL, EXACT_LEVEL] {
        assert_eq!(select_topic_level(needed_level), needed_level);
    }
}

fn select_topic_level(needed_level: u8) -> u8 {
    let easy = create_measurements(1024, 0, 0.0);
    let hard = create_measurements(1, needed_level.into(), 1.0)[0];
    let topic_sketches = generate_sketches(1024, 1.0);
    let mut evidence = create_evidence(&easy, &easy);
    for index in (0..1024).step_by(100) {
        evidence.queries[index] = (hard, &topic_sketches[index]);
        evidence.traffic[index] = (hard, &topic_sketches[index], 1);
    }
    let effort = evidence.select_effort(None).unwrap();
    effort.hard_topics[0].levels.beam
}

#[test]
fn list_only_the_queries_that_are_costly_and_frequent_for_their_index() {
    let template = create_window(&create_measurements(1, 0, 0.0));
    let template = template.list_distinct_results().next().unwrap();
    let (mut window, random) = (QueryWindow::default(), &mut SmallRng::seed_from_u64(0));
    let version = GraphSummary {
        digest: 0,
        counts: Default::default(),
    };
    // The sample count, and whether the query scans. Query 0 is in a hard topic.
    let queries = [(20, false), (10, true), (68, false), (2, true)];
    for (index, (sample_count, scans_at_least_effort)) in queries.into_iter().enumerate() {
        for _ in 0..sample_count {
            window.add_sample(vec![index as u8], 1, random);
            window.measure_due_query(version, |_| {
                Some(ProbeResult {
                    scans_at_least_effort,
                    vector_hash: index as u64,
                    sketch: SKETCHES[index],
                    ..template.clone()
                })
            });
        }
    }
    let levels = EffortLevels::from_level(MIN_LEVEL);
    let mut calibration = Calibration::from_levels(TableId(0), levels, 1.0, 0);
    calibration.efforts[0][0].hard_topics.push(HardTopic {
        center: SKETCHES[0],
        squared_radius: 0.0,
        levels: EffortLevels::from_level(SCAN_LEVEL),
    });
    for (live_count, expected) in [(100_000, &[][..]), (300_000, &[0]), (18_000_000, &[0, 1])] {
        let queries = select_queries(&window, &calibration, live_count, TARGET_RECALL);
        let hashes = queries.iter().map(|(_, probe)| probe.result.vector_hash);
        assert_eq!(Vec::from_iter(hashes), expected);
    }
}

#[test]
fn rarely_find_a_topic_in_uniform_traffic() {
    let mut random = SmallRng::seed_from_u64(0);
    let has_topic = |_: &u32| {
        let mut queries = create_measurements(1024, 0, 0.0);
        for query in &mut queries {
            let miss_count = (random.random::<f32>().powi(40) * 11.0) as u8;
            query.miss_counts[0][..9].fill(miss_count);
        }
        let effort = create_evidence(&[], &queries).select_effort(None);
        !effort.unwrap().hard_topics.is_empty()
    };
    let window_count = (0..40).filter(has_topic).count();
    assert!(window_count <= 4, "{window_count} of 40 windows");
}
