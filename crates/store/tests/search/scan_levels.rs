//! In a large index, no calibration and no K makes a search read all vectors.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use vecgraft_graph::{SearchMethod, SearchWork};
use vecgraft_model::*;
use vecgraft_search::{ExecuteReads, SearchContext};
use vecgraft_state::effort::*;
use vecgraft_store::{Maintenance, Planner};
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
fn keep_the_list_of_a_frequent_query_complete_under_writes() {
    let mut fixture = create_fixture();
    fixture.commit_batch(
        Vec::new(),
        &[Maintenance::RaiseClusterVersion(ClusterVersion::V5)],
    );
    let commit_topic = |fixture: &mut Fixture| {
        commit_changed_calibration(fixture, |calibration| {
            (calibration.efforts[0][0].hard_topics).push(create_topic(SCAN_LEVEL));
        });
    };
    let vector = generate_vector(u32::MAX);
    let search_nearest = |fixture: &Fixture, count, ef_runtime| {
        run_search(
            fixture,
            &create_knn_request(Filter::All, &vector, count, ef_runtime),
        )
    };
    let uses_list = |fixture: &Fixture| {
        let (keys, work) = search_nearest(fixture, 10, None);
        assert_eq!(
            keys,
            search_nearest(fixture, 10, Some(KnnClause::EXACT_EFFORT)).0
        );
        work.code_count == 0 && work.vector_count <= MAX_LISTED_NODE_COUNT
    };
    // The calibration's own results would remove the topic.
    let commit_list_changes = |fixture: &mut Fixture, max_count| {
        (0..1000).for_each(|_| drop(search_nearest(fixture, 10, None)));
        for _ in 0..max_count {
            let mut steps = std::iter::from_fn(|| fixture.calibrator.run_step(&fixture.store));
            let change = steps.find_map(|step| step.list_change).unwrap();
            fixture.commit_batch(Vec::new(), &[Maintenance::ChangeList(change)]);
        }
    };
    // The list must have exactly the nodes within its radius, whatever the links find.
    let check_list = |fixture: &Fixture| {
        let state = fixture.store.state.read();
        let (table, model) = (
            state.tables[0].clone(),
            state.get_effort_model(&state.tables[0]),
        );
        drop(state);
        let nodes = model.find_listed_nodes(&encode_vector(&vector)).unwrap();
        let nodes = Vec::from_iter(
            nodes
                .iter()
                .copied()
                .filter(|&node| table.get_label(node).is_some()),
        );
        let request = create_knn_request(
            Filter::All,
            &vector,
            nodes.len(),
            Some(KnnClause::EXACT_EFFORT),
        );
        let context = &mut SearchContext::default();
        (fixture
            .store
            .search(&request, context, &mut SearchResponse::default()))
        .unwrap();
        assert!(
            context
                .get_neighbors()
                .iter()
                .all(|hit| nodes.contains(&hit.node))
        );
    };
    let insert_vectors = |fixture: &mut Fixture, numbers: Range<u32>, scale: f32| {
        fixture.commit_writes(numbers.map(|number| {
            let offsets = generate_vector(number).into_iter();
            let values = Vec::from_iter(
                offsets
                    .zip(&vector)
                    .map(|(offset, value)| value + scale * offset),
            );
            create_write(&format!("d:{number}"), [("v", encode_vector(&values))])
        }));
    };
    commit_topic(&mut fixture);
    commit_list_changes(&mut fixture, 1);
    insert_vectors(&mut fixture, 50_000..50_005, 0.5);
    assert!(!uses_list(&fixture));
    commit_list_changes(&mut fixture, 1);
    commit_topic(&mut fixture);
    insert_vectors(&mut fixture, 50_005..50_010, 0.5);
    check_list(&fixture);
    assert!(uses_list(&fixture));

    // Far vectors take the slots of some listed nodes.
    let (keys, _) = search_nearest(&fixture, 400, Some(KnnClause::EXACT_EFFORT));
    let other_keys = (0..2000).map(|number| format!("d:{number}"));
    fixture.commit_writes(
        (keys[..50].iter().cloned().chain(other_keys)).map(|key| create_delete(&key)),
    );
    fixture.finish_background_work();
    insert_vectors(&mut fixture, 60_000..62_100, 3.0);
    check_list(&fixture);
    assert!(uses_list(&fixture));
    fixture.commit_writes(keys.iter().map(|key| create_delete(key)));
    assert!(!uses_list(&fixture));
    insert_vectors(&mut fixture, 70_000..72_000, 3.0);
    commit_list_changes(&mut fixture, 3);
    check_list(&fixture);
    assert!(uses_list(&fixture));

    // A new primary does not know the query.
    fixture.planner = Planner::new();
    insert_vectors(&mut fixture, 80_000..80_001, 0.5);
    assert!(!uses_list(&fixture));
}

#[test]
fn tell_the_lists_of_hashes_apart_that_differ_in_any_bit() {
    let mut calibration = Calibration::from_levels(TableId(0), EffortLevels::default(), 1.0, 0);
    let (hash, nodes) = (0x1234_5678_9abc_def0, &[SlotIndex(7)][..]);
    let list = NodeList {
        is_complete: true,
        nodes,
    };
    calibration.set_list(ListKey::from_vector_hash(hash), Some(list));
    let find_nodes = |hash| {
        Some(
            calibration
                .find_list(ListKey::from_vector_hash(hash))?
                .nodes,
        )
    };
    assert_eq!(find_nodes(hash), Some(nodes));
    assert!((0..64).all(|bit| find_nodes(hash ^ (1 << bit)).is_none()));
}
