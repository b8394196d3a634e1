//! What the calibration samples and reports, and which effort follows from it.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_search::{ExecuteReads, SearchContext};
use vecgraft_state::effort::{EXACT_LEVEL, EffortLevels, FarQueries, SearchKind};
use vecgraft_store::{Calibration, Maintenance};
use vecgraft_vectors::StorageConfig;

const DIMENSION: u32 = 24;
/// The least number of vectors of `DIMENSION` that exceed 512 KiB.
const MIN_TRAVERSED_COUNT: u32 = 5462;
/// Its effort is cheaper than a scan of `MIN_TRAVERSED_COUNT` vectors, and misses some neighbors.
const LOW_TARGET_RECALL: f32 = 0.8;

fn generate_vector(seed: u32) -> Vec<f32> {
    let mut random = SmallRng::seed_from_u64(seed.into());
    Vec::from_iter((0..DIMENSION).map(|_| random.random_range(-1.0..1.0)))
}

fn generate_queries(count: u32) -> Vec<Vec<f32>> {
    Vec::from_iter((0..count).map(|number| generate_vector(u32::MAX - number)))
}

fn insert_vectors(fixture: &mut Fixture, key_numbers: Range<u32>) {
    fixture.commit_writes(key_numbers.map(|number| {
        let vector = encode_vector(&generate_vector(number));
        create_write(&format!("d:{number}"), [("v", vector)])
    }));
}

fn create_fixture(document_count: u32, target_recall: f32) -> Fixture {
    let options = VectorOptions {
        target_recall,
        ..create_vector_options(VectorAlgorithm::Graph, DIMENSION)
    };
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    insert_vectors(&mut fixture, 0..document_count);
    fixture
}

fn measure_recall(fixture: &Fixture, vector: &[f32]) -> f32 {
    let [keys, expected_keys] = [None, Some(KnnClause::EXACT_EFFORT)].map(|ef_runtime| {
        let request = create_knn_request(Filter::All, vector, 10, ef_runtime);
        list_keys(&fixture.search(&request).unwrap())
    });
    let found_keys = keys.iter().filter(|key| expected_keys.contains(key));
    found_keys.count() as f32 / 10.0
}

#[test]
fn sample_the_end_of_a_burst_like_its_start() {
    let mut fixture = create_fixture(MIN_TRAVERSED_COUNT, LOW_TARGET_RECALL);
    fixture.commit_calibration();
    let queries = generate_queries(2);
    for vector in &queries {
        let request = create_knn_request(Filter::All, vector, 10, None);
        (0..1024).for_each(|_| drop(fixture.search(&request).unwrap()));
    }
    let (samples, last_vector) = (
        fixture.store.take_query_samples(),
        encode_vector(&queries[1]),
    );
    let last_samples = samples.iter().filter(|sample| sample.query == last_vector);
    let share = last_samples.count() as f64 / samples.len() as f64;
    assert!((share - 0.5).abs() < 0.1, "{share}");
}

#[test]
fn report_the_recall_of_traffic_with_a_frequent_query() {
    let mut fixture = create_fixture(15_000, LOW_TARGET_RECALL);
    fixture.commit_calibration();
    let queries = generate_queries(100);
    let measure_recalls = |fixture: &Fixture| {
        Vec::from_iter(queries.iter().map(|query| measure_recall(fixture, query)))
    };
    // These samples end the starting effort.
    measure_recalls(&fixture);
    fixture.commit_due_calibrations();
    let recalls = measure_recalls(&fixture);
    let frequent_index = recalls.iter().position(|&recall| recall == 0.9).unwrap();
    let frequent_recalls = (0..300).map(|_| measure_recall(&fixture, &queries[frequent_index]));
    let true_recall = (2.0 * recalls.iter().sum::<f32>() + frequent_recalls.sum::<f32>()) / 500.0;
    fixture.commit_due_calibrations();
    let measured_recall = fixture.get_vector_info().measured_recall.unwrap();
    assert!(
        (measured_recall - true_recall).abs() < 0.005,
        "measured_recall is {measured_recall}: expected {true_recall}"
    );
}

#[test]
fn report_the_recall_when_probes_share_their_scans() {
    let mut fixture = create_fixture(15_000, LOW_TARGET_RECALL);
    fixture.calibrator.scanned_nodes_per_probe = 500;
    fixture.commit_calibration();
    let queries = generate_queries(200);
    let mut measure_mean_recall = || {
        let recalls = queries.iter().map(|query| measure_recall(&fixture, query));
        let recall = recalls.sum::<f32>() / queries.len() as f32;
        fixture.commit_due_calibrations();
        recall
    };
    // The first samples end the starting effort.
    let [_, true_recall] = [(); 2].map(|()| measure_mean_recall());
    let measured_recall = fixture.get_vector_info().measured_recall.unwrap();
    assert!(
        true_recall < 0.99 && (measured_recall - true_recall).abs() < 0.01,
        "measured_recall is {measured_recall}: expected {true_recall}"
    );
}

#[test]
fn repair_a_frequent_query_at_no_cost_to_the_others() {
    let mut fixture = create_fixture(15_000, 0.9);
    fixture.commit_calibration();
    let queries = generate_queries(300);
    for query in &queries {
        measure_recall(&fixture, query);
    }
    fixture.commit_due_calibrations();
    let search_effort = fixture.get_vector_info().search_effort;
    let is_hard = |query: &&Vec<f32>| measure_recall(&fixture, query) <= 0.8;
    let hard_query = queries.iter().find(is_hard).unwrap();
    for _ in 0..1000 {
        measure_recall(&fixture, hard_query);
    }
    fixture.commit_calibration();
    assert_eq!(measure_recall(&fixture, hard_query), 1.0);
    assert_eq!(fixture.get_vector_info().search_effort, search_effort);

    // A replicated neighbor is a hit only while it matches and exists.
    let search_keys = |fixture: &Fixture, filter| {
        let request = create_knn_request(filter, hard_query, 10, None);
        list_keys(&fixture.search(&request).unwrap())
    };
    let filter = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["absent".into()],
    };
    assert!(search_keys(&fixture, filter).is_empty());
    let keys = search_keys(&fixture, Filter::All);
    fixture.commit_writes(keys.iter().map(|key| create_delete(key)));
    let later_keys = search_keys(&fixture, Filter::All);
    assert!(later_keys.len() == 10 && later_keys.iter().all(|key| !keys.contains(key)));
}

#[test]
fn repeat_only_a_far_search_with_the_levels_of_far_queries() {
    let mut fixture = create_fixture(15_000, LOW_TARGET_RECALL);
    let table_id = fixture.store.state.read().tables[0].id;
    let miss_counts = [f32::MAX, 0.0].map(|min_distance| {
        let mut calibration = Calibration::from_levels(table_id, EffortLevels::default(), 1.0, 0);
        calibration.efforts[0][0].far_queries = Some(FarQueries {
            min_distance,
            levels: EffortLevels::from_level(EXACT_LEVEL),
        });
        fixture.commit_batch(Vec::new(), &[Maintenance::Calibration(calibration.into())]);
        let queries = generate_queries(200).into_iter();
        queries
            .filter(|query| measure_recall(&fixture, query) < 1.0)
            .count()
    });
    assert!(miss_counts[0] > 0 && miss_counts[1] == 0, "{miss_counts:?}");
}

#[test]
fn report_the_recall_of_filtered_traffic() {
    let mut fixture = create_fixture(15_000, LOW_TARGET_RECALL);
    let add_tag = |number| create_write(&format!("d:{number}"), [("t", "rare".into())]);
    fixture.commit_writes((0..200).map(add_tag));
    fixture.commit_calibration();
    assert!(fixture.get_vector_info().measured_recall < Some(0.99));
    let filter = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["rare".into()],
    };
    // So few matches are scanned, which misses none.
    for vector in generate_queries(200) {
        let request = create_knn_request(filter.clone(), &vector, 10, None);
        fixture.search(&request).unwrap();
    }
    fixture.commit_calibration();
    assert_eq!(fixture.get_vector_info().measured_recall, Some(1.0));

    // Unfiltered searches are measured and reported although they are 2% of the traffic.
    let queries = generate_queries(6000);
    let send_traffic = |fixture: &Fixture| {
        let mut recall_sum = 0.0;
        for vectors in queries.chunks(50) {
            recall_sum += measure_recall(fixture, &vectors[0]);
            for vector in &vectors[1..] {
                let request = create_knn_request(filter.clone(), vector, 10, None);
                fixture.search(&request).unwrap();
            }
        }
        recall_sum / 120.0
    };
    // The first samples end the starting effort. The recall of the same traffic is then reported
    // both before that traffic and after it.
    send_traffic(&fixture);
    fixture.commit_calibration();
    let predicted = fixture.get_vector_info().measured_recall.unwrap();
    let expected = send_traffic(&fixture);
    fixture.commit_due_calibrations();
    for actual in [
        predicted,
        fixture.get_vector_info().measured_recall.unwrap(),
    ] {
        assert!(
            expected < 0.98 && (actual - expected).abs() < 0.005,
            "measured_recall is {actual}: expected {expected}"
        );
    }
}

#[test]
fn report_the_lower_of_the_filtered_and_the_unfiltered_recall() {
    let mut fixture = create_fixture(MIN_TRAVERSED_COUNT, LOW_TARGET_RECALL);
    let table_id = fixture.store.state.read().tables[0].id;
    for (recalls, expected) in [([1.0, 0.98], 0.98), ([0.97, 0.99], 0.97)] {
        let mut calibration = Calibration::from_levels(table_id, EffortLevels::default(), 1.0, 200);
        for (efforts, recall) in calibration.efforts.iter_mut().zip(recalls) {
            efforts[0].measured_recall = recall;
        }
        fixture.commit_batch(Vec::new(), &[Maintenance::Calibration(calibration.into())]);
        assert_eq!(fixture.get_vector_info().measured_recall, Some(expected));
    }
}

#[test]
fn search_up_to_512_kib_of_short_vectors_exactly() {
    let mut fixture = create_fixture(MIN_TRAVERSED_COUNT - 1, LOW_TARGET_RECALL);
    fixture.commit_due_calibrations();
    assert_eq!(fixture.get_vector_info().search_effort, None);
    insert_vectors(&mut fixture, MIN_TRAVERSED_COUNT - 1..MIN_TRAVERSED_COUNT);
    fixture.commit_calibration();
    assert!(fixture.get_vector_info().search_effort.is_some());
}

#[test]
fn measure_a_level_that_a_scan_replaces_until_the_table_grows() {
    const GROWN_COUNT: u32 = 6000;
    let mut fixture = create_fixture(MIN_TRAVERSED_COUNT, 0.96);
    fixture.commit_calibration();
    assert_eq!(fixture.get_vector_info().search_effort, None);
    insert_vectors(&mut fixture, MIN_TRAVERSED_COUNT..GROWN_COUNT);
    let info = fixture.get_vector_info();
    assert!(
        info.search_effort.is_some() && info.measured_recall < Some(1.0),
        "{info:?}"
    );
}

#[test]
fn follow_a_later_raise_of_the_primary_on_a_rebuilt_graph() {
    let mut fixture = create_fixture(2000, LOW_TARGET_RECALL);
    let table = fixture.store.state.read().tables[0].clone();
    let create_calibration = |level| {
        Arc::new(Calibration::from_levels(
            table.id,
            EffortLevels::from_level(level),
            1.0,
            0,
        ))
    };
    for (primary_level, expected_level) in [(2, 4), (6, 6)] {
        let maintenance = Maintenance::Calibration(create_calibration(primary_level));
        fixture.commit_batch(Vec::new(), &[maintenance]);
        fixture.store.rebuild_graphs();
        assert!(!fixture.store.holds_shared_graph());
        fixture.store.apply_local_calibration(create_calibration(4));
        let model = fixture.store.state.read().get_effort_model(&table);
        assert_eq!(
            model.find_levels(&table, &[], SearchKind::default()),
            Some(EffortLevels::from_level(expected_level))
        );
    }
}

#[test]
fn measure_searches_without_their_check_until_all_nodes_have_it() {
    let mut fixture = create_fixture(15_000, DEFAULT_TARGET_RECALL);
    fixture.finish_background_work();
    let count_probe_codes = |fixture: &Fixture| {
        let mut context = SearchContext::create_internal();
        context.fixed_levels = Some(EffortLevels::from_target_recall(DEFAULT_TARGET_RECALL));
        let request = create_knn_request(Filter::All, &generate_vector(u32::MAX), 10, None);
        (fixture
            .store
            .search(&request, &mut context, &mut SearchResponse::default()))
        .unwrap();
        context.get_work().code_count + context.get_work().vector_count
    };
    let unchecked_count = count_probe_codes(&fixture);
    fixture.commit_batch(
        Vec::new(),
        &[Maintenance::RaiseClusterVersion(ClusterVersion::V5)],
    );
    assert!(count_probe_codes(&fixture) > unchecked_count);
}
