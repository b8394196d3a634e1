//! In a large index, no calibration and no K makes a search read all vectors.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vecgraft_graph::{SearchMethod, SearchWork};
use vecgraft_model::*;
use vecgraft_search::{ExecuteReads, SearchContext};
use vecgraft_state::effort::*;
use vecgraft_store::Maintenance;
use vecgraft_vectors::StorageConfig;

const DIMENSION: usize = 256;
/// They have cells, and exceed 32 MiB.
const DOCUMENT_COUNT: u32 = 40_000;

/// The vectors have the rank 16.
fn generate_vector(seed: u32) -> Vec<f32> {
    let mut random = SmallRng::seed_from_u64(seed.into());
    let factors = [0; 16].map(|_| random.random_range(-1.0..1.0));
    factors.repeat(DIMENSION / factors.len())
}

fn create_fixture() -> Fixture {
    let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION as u32);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    fixture.commit_writes((0..DOCUMENT_COUNT).map(|number| {
        let tag = ["even", "odd"][number as usize % 2];
        let fields = [
            ("v", encode_vector(&generate_vector(number))),
            ("t", tag.into()),
        ];
        create_write(&format!("d:{number}"), fields)
    }));
    fixture.finish_background_work();
    fixture
}

fn commit_changed_calibration(fixture: &mut Fixture, change: impl FnOnce(&mut Calibration)) {
    let table_id = fixture.store.state.read().tables[0].id;
    let mut calibration = Calibration::from_levels(table_id, EffortLevels::default(), 1.0, 0);
    change(&mut calibration);
    fixture.commit_batch(Vec::new(), &[Maintenance::Calibration(calibration.into())]);
}

fn run_search(fixture: &Fixture, request: &SearchRequest) -> (Vec<String>, SearchWork) {
    let (mut context, mut response) = (SearchContext::default(), SearchResponse::default());
    (fixture.store.search(request, &mut context, &mut response)).unwrap();
    (list_keys(&response), context.get_work())
}

/// Checks that searches without a filter, with one and in a range scan codes, and miss nothing.
#[track_caller]
fn check_scans(fixture: &Fixture, neighbor_count: usize, checks_range: bool) {
    let vector = generate_vector(u32::MAX);
    let filter = Filter::Tag {
        attribute: "t".into(),
        tags: vec!["even".into()],
    };
    for filter in [Filter::All, filter] {
        let [(keys, work), (expected_keys, _)] = [None, Some(KnnClause::EXACT_EFFORT)].map(|ef| {
            run_search(
                fixture,
                &create_knn_request(filter.clone(), &vector, neighbor_count, ef),
            )
        });
        assert_eq!(
            (keys, work.method),
            (expected_keys, Some(SearchMethod::CodeScan))
        );
        assert!(work.vector_count < DOCUMENT_COUNT as usize / 10, "{work:?}");
    }
    if checks_range {
        let request = create_request(Filter::VectorRange {
            attribute: "v".into(),
            vector: encode_vector(&generate_vector(7)),
            radius: 1.0,
            score_field: None,
        });
        let (keys, work) = run_search(fixture, &request);
        assert_eq!(
            (keys, work.method),
            (vec!["d:7".into()], Some(SearchMethod::CodeScan))
        );
    }
}

fn create_topic(level: u8) -> HardTopic {
    HardTopic {
        center: QuerySketch::default(),
        squared_radius: f32::MAX,
        levels: EffortLevels::from_level(level),
    }
}

#[test]
fn scan_codes_in_place_of_all_vectors() {
    let mut fixture = create_fixture();
    check_scans(&fixture, 10, true);
    for level in [SCAN_LEVEL, EXACT_LEVEL] {
        let levels = EffortLevels::from_level(level);
        for remedy_index in 0..3 {
            commit_changed_calibration(&mut fixture, |calibration| {
                for effort in calibration.efforts.as_flattened_mut() {
                    let min_distance = 0.0;
                    match remedy_index {
                        0 => effort.levels = levels,
                        1 => effort.hard_topics.push(create_topic(level)),
                        _ => {
                            effort.far_queries = Some(FarQueries {
                                min_distance,
                                levels,
                            })
                        }
                    }
                }
            });
            check_scans(&fixture, 10, remedy_index < 2);
        }
    }
    // The beam of this level is too wide for so many results.
    commit_changed_calibration(&mut fixture, |calibration| {
        (calibration.efforts.as_flattened_mut().iter_mut())
            .for_each(|effort| effort.levels = EffortLevels::from_level(SCAN_LEVEL - 1));
    });
    check_scans(&fixture, 600, false);
}

#[test]
fn exempt_a_frequent_query_from_the_scans_of_its_topic() {
    let mut fixture = create_fixture();
    let vectors = [1, 2].map(|number| generate_vector(u32::MAX - number));
    let vector_hash = compute_vector_hash(&encode_vector(&vectors[0]));
    commit_changed_calibration(&mut fixture, |calibration| {
        (calibration.efforts[0][0].hard_topics).push(create_topic(SCAN_LEVEL));
        calibration.frequent_queries.push(FrequentQuery {
            vector_hash: FrequentQuery::compute_exempt_hash(vector_hash),
            missed_nodes: Vec::from_iter((0..1000).map(SlotIndex)),
        });
    });
    let works = vectors.map(|vector| {
        run_search(
            &fixture,
            &create_knn_request(Filter::All, &vector, 10, None),
        )
        .1
    });
    assert_eq!(
        works.map(|work| (work.method, work.vector_count >= 1000)),
        [
            (Some(SearchMethod::CodeTraversal), true),
            (Some(SearchMethod::CodeScan), false)
        ]
    );
}
