//! Recall of default searches against exact ones, before, at and after calibration.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::HashSet;
use std::ops::{Bound, Range};
use vecgraft_model::*;
use vecgraft_vectors::StorageConfig;

const DIMENSION: u32 = 24;

fn generate_vector(random: &mut SmallRng, offset: f32) -> Vec<f32> {
    (0..DIMENSION)
        .map(|index| random.random_range(-1.0..1.0) + if index == 0 { offset } else { 0.0 })
        .collect()
}

/// The field `n` is the vector's first element, so a filter on it is correlated with the vectors.
fn insert_vectors(fixture: &mut Fixture, key_numbers: Range<u32>) {
    let mut random = SmallRng::seed_from_u64(key_numbers.start.into());
    fixture.commit_writes(key_numbers.map(|number| {
        let vector = generate_vector(&mut random, 0.0);
        let fields = [
            ("v", encode_vector(&vector)),
            ("n", vector[0].to_string().into()),
            ("t", (number % 4).to_string().into()),
        ];
        create_write(&format!("d:{number}"), fields)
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

fn measure_query_recall(
    fixture: &Fixture,
    filter: &Filter,
    neighbor_count: usize,
    queries: &[Vec<f32>],
) -> f64 {
    let mut found_count = 0;
    for vector in queries {
        let [keys, expected_keys] = [None, Some(KnnClause::EXACT_EFFORT)].map(|ef_runtime| {
            let request = create_knn_request(filter.clone(), vector, neighbor_count, ef_runtime);
            list_keys(&fixture.search(&request).unwrap())
        });
        assert_eq!(keys.len(), neighbor_count);
        found_count += keys
            .iter()
            .filter(|key| expected_keys.contains(key))
            .count();
    }
    found_count as f64 / (queries.len() * neighbor_count) as f64
}

/// Queries are shifted by `query_offset` along the first axis.
fn measure_recall(
    fixture: &Fixture,
    filter: &Filter,
    neighbor_count: usize,
    query_offset: f32,
) -> f64 {
    let mut random = SmallRng::seed_from_u64(u64::MAX);
    let queries = Vec::from_iter((0..300).map(|_| generate_vector(&mut random, query_offset)));
    let recall = measure_query_recall(fixture, filter, neighbor_count, &queries);
    println!("recall@{neighbor_count} {recall:.4}, query_offset {query_offset}, {filter:?}");
    recall
}

#[track_caller]
fn assert_recall(fixture: &Fixture, filter: &Filter, neighbor_count: usize, query_offset: f32) {
    let recall = measure_recall(fixture, filter, neighbor_count, query_offset);
    assert!(
        recall >= 0.95,
        "recall@{neighbor_count} is {recall} with {:?} and {filter:?}",
        fixture.get_vector_info()
    );
}

#[test]
fn raise_the_recall_of_a_requested_beam_with_epsilon() {
    let fixture = create_fixture(20_000, DEFAULT_TARGET_RECALL);
    let mut random = SmallRng::seed_from_u64(u64::MAX);
    let mut miss_counts = [0, 0];
    for _ in 0..200 {
        let vector = generate_vector(&mut random, 0.0);
        let search_keys = |ef_runtime, epsilon| {
            let mut request = create_knn_request(Filter::All, &vector, 10, Some(ef_runtime));
            request.knn.as_mut().unwrap().epsilon = epsilon;
            list_keys(&fixture.search(&request).unwrap())
        };
        let expected_keys = search_keys(KnnClause::EXACT_EFFORT, 0.0);
        for (miss_count, epsilon) in miss_counts.iter_mut().zip([0.0, 0.6]) {
            let keys = search_keys(32, epsilon);
            *miss_count += keys
                .iter()
                .filter(|key| !expected_keys.contains(key))
                .count();
        }
    }
    assert!(2 * miss_counts[1] < miss_counts[0], "{miss_counts:?}");
}

#[test]
fn keep_recall_while_the_calibration_is_missing_or_outdated() {
    let mut fixture = create_fixture(6000, DEFAULT_TARGET_RECALL);
    assert_eq!(fixture.get_vector_info().search_effort, None);
    assert_eq!(measure_recall(&fixture, &Filter::All, 10, 0.0), 1.0);
    fixture.commit_calibration();
    let info = fixture.get_vector_info();
    assert!(
        info.search_effort.is_some() && info.measured_recall >= Some(DEFAULT_TARGET_RECALL),
        "{info:?}"
    );
    assert_recall(&fixture, &Filter::All, 10, 0.0);

    insert_vectors(&mut fixture, 6000..30_000);
    assert_recall(&fixture, &Filter::All, 10, 0.0);
    fixture.commit_calibration();
    for (neighbor_count, query_offset) in [(1, 0.0), (10, 0.0), (100, 0.0), (10, 5.0)] {
        assert_recall(&fixture, &Filter::All, neighbor_count, query_offset);
    }

    fixture.commit_writes(
        (0..30_000)
            .filter(|number| number % 4 != 0)
            .map(|number| create_delete(&format!("d:{number}"))),
    );
    assert_recall(&fixture, &Filter::All, 10, 0.0);
    fixture.finish_background_work();
    fixture.commit_calibration();
    assert_recall(&fixture, &Filter::All, 10, 0.0);
}

#[test]
fn keep_recall_with_independent_correlated_and_opposed_filters() {
    let mut fixture = create_fixture(30_000, DEFAULT_TARGET_RECALL);
    fixture.commit_calibration();
    let tag = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["0".into()],
    };
    assert_recall(&fixture, &tag, 10, 0.0);
    assert_recall(&fixture, &Filter::Not(tag.into()), 10, 0.0);
    for lower in [-0.8, 0.0, 0.8, 0.99] {
        let filter = Filter::Numeric {
            attribute: "number".into(),
            lower: Bound::Included(lower),
            upper: Bound::Unbounded,
        };
        for query_offset in [-2.0, 2.0] {
            assert_recall(&fixture, &filter, 10, query_offset);
        }
    }
}

#[test]
fn follow_the_target_and_search_exactly_if_it_is_out_of_reach() {
    let [low_effort, high_effort, unreachable_effort] = [0.8, 0.99, 1.0].map(|target_recall| {
        let mut fixture = create_fixture(15_000, target_recall);
        fixture.commit_calibration();
        // The first round runs at the starting effort, and supplies the queries for the second.
        for _ in 0..2 {
            let recall = measure_recall(&fixture, &Filter::All, 10, 0.0);
            assert!(recall >= f64::from(target_recall) - 0.01);
            fixture.commit_due_calibrations();
        }
        fixture.get_vector_info().search_effort
    });
    assert!(
        low_effort.is_some() && low_effort < high_effort,
        "{low_effort:?}, {high_effort:?}"
    );
    assert_eq!(unreachable_effort, None);
}

/// Unit vectors on a curved surface of 32 dimensions, which `seed` selects.
fn generate_embeddings(seed: u64, row_count: usize) -> Vec<Vec<f32>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut draw_rows = |row_count: usize, length: usize| -> Vec<Vec<f32>> {
        let draw_row = |_| Vec::from_iter((0..length).map(|_| random.random_range(-1.0..1.0)));
        (0..row_count).map(draw_row).collect()
    };
    let multiply_vector = |matrix: &[Vec<f32>], vector: &[f32]| -> Vec<f32> {
        let compute_dot = |row: &Vec<f32>| row.iter().zip(vector).map(|(a, b)| a * b).sum();
        matrix.iter().map(compute_dot).collect()
    };
    let (hidden_weights, output_weights) = (draw_rows(128, 32), draw_rows(128, 128));
    let (centers, mut points) = (draw_rows(64, 32), draw_rows(row_count, 32));
    for (point, center) in points.iter_mut().zip(centers.iter().cycle()) {
        (point.iter_mut().zip(center)).for_each(|(value, center)| *value += center);
        let mut hidden = multiply_vector(&hidden_weights, point);
        (hidden.iter_mut()).for_each(|value| *value = (*value / 2.0).tanh());
        *point = multiply_vector(&output_weights, &hidden);
        let norm = point.iter().map(|value| value * value).sum::<f32>().sqrt();
        point.iter_mut().for_each(|value| *value /= norm);
    }
    points
}

/// A small table needs no distance margin for its own vectors, and its calibration is the one in force during
/// a fast load.
#[test]
fn serve_the_first_foreign_queries_with_a_calibration_from_an_easy_table() {
    /// The starting effort costs more than an exact search of this many rows.
    const EXACT_ROW_COUNT: usize = 2500;
    let options = create_vector_options(VectorAlgorithm::Graph, 128);
    let (vectors, queries) = (generate_embeddings(1, 20_000), generate_embeddings(2, 300));
    for easy_count in [EXACT_ROW_COUNT, 4000, 6000] {
        let mut fixture = Fixture::new(options.clone(), StorageConfig::Memory);
        for rows in [0..easy_count, easy_count..8000, 8000..20_000] {
            fixture.commit_writes(rows.clone().map(|row| {
                create_write(&format!("d:{row}"), [("v", encode_vector(&vectors[row]))])
            }));
            if rows.start == 0 {
                fixture.commit_calibration();
            }
            let recall = measure_query_recall(&fixture, &Filter::All, 10, &queries);
            let info = fixture.get_vector_info();
            let is_traversed = rows.end > EXACT_ROW_COUNT;
            assert_eq!(info.search_effort.is_some(), is_traversed, "{info:?}");
            assert!(recall >= 0.95, "recall is {recall} with {info:?}");
        }
    }
}

#[test]
fn find_range_matches_by_traversal_and_by_scan() {
    let mut fixture = create_fixture(30_000, DEFAULT_TARGET_RECALL);
    fixture.commit_calibration();
    let vector = generate_vector(&mut SmallRng::seed_from_u64(7), 0.0);
    let exact_effort = Some(KnnClause::EXACT_EFFORT);
    let mut random = SmallRng::seed_from_u64(0);
    let mut distances = Vec::from_iter((0..30_000).map(|_| {
        let stored_vector = generate_vector(&mut random, 0.0);
        let differences = stored_vector.iter().zip(&vector).map(|(a, b)| a - b);
        differences.map(|value| value * value).sum::<f32>()
    }));
    distances.sort_by(f32::total_cmp);
    for match_count in [20, 350, 20_000] {
        let mut request = create_request(Filter::VectorRange {
            attribute: "v".into(),
            vector: encode_vector(&vector),
            radius: distances[match_count - 1].midpoint(distances[match_count]),
            score_field: None,
        });
        request.limit = match_count + 1;
        let keys = HashSet::<_>::from_iter(list_keys(&fixture.search(&request).unwrap()));
        let exact_request = create_knn_request(Filter::All, &vector, match_count, exact_effort);
        let expected_keys = HashSet::from_iter(list_keys(&fixture.search(&exact_request).unwrap()));
        assert!(keys.is_subset(&expected_keys));
        assert!(
            keys.len() * 100 >= match_count * 95,
            "found {} of {match_count}",
            keys.len()
        );
    }
}
