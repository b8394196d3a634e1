//! Searches on fine codes whose slots are reused after their position was pinned.

use super::fixture::*;
use crate::*;
use rand::prelude::*;
use vecgraft_model::*;
use vecgraft_search::PinnedSource;

const KEY_COUNT: usize = 1200;
const DIMENSION: u32 = 128;

fn generate_vector(random: &mut StdRng) -> bytes::Bytes {
    encode_vector(&[0; DIMENSION as usize].map(|_| random.random()))
}

fn generate_search(random: &mut StdRng) -> ReadCommand {
    let request = SearchRequest {
        index_name: "a".into(),
        filter: Filter::All,
        knn: Some(KnnClause {
            attribute: "v".into(),
            neighbor_count: 10,
            vector: generate_vector(random),
            score_field: None,
            ef_runtime: None,
            epsilon: 0.0,
        }),
        projection: Projection::AllFields,
        timeout: None,
        sort_order: None,
        offset: 0,
        limit: 10,
    };
    ReadCommand::Search(request.into())
}

fn create_compressed_index() -> WriteCommand {
    let kind = create_vector_kind(ElementType::Float32, DIMENSION, Metric::L2);
    let FieldKind::Vector(options) = kind else {
        unreachable!()
    };
    let kind = FieldKind::Vector(VectorOptions {
        algorithm: VectorAlgorithm::Graph,
        compression: Some(Compression::Sq8),
        ..options
    });
    WriteCommand::CreateIndex(create_definition("a", "a:", vec![("v", kind)]).into())
}

#[test]
fn give_the_fine_distances_of_the_pinned_position_after_slots_are_reused() {
    let (mut primary, mut random) = (Primary::new(2), StdRng::seed_from_u64(1));
    let commands = Vec::from_iter((0..30).map(|_| generate_search(&mut random)));
    let mut write_keys = |primary: &mut Primary, keys: std::ops::Range<usize>| {
        let set_vector = |key| set_field(&format!("a:{key}"), "v", generate_vector(&mut random));
        primary.write_all(keys.map(set_vector));
    };
    primary.write_one(create_compressed_index());
    write_keys(&mut primary, 0..KEY_COUNT);
    primary.finish_background_work();
    let exact_replies = primary.store.read(&commands).replies;
    let mut calibrator = Calibrator::default();
    while let Some(step) = calibrator.run_step(&primary.store) {
        let maintenance = step.calibration.map(Maintenance::Calibration);
        primary.run_batch(&[], maintenance.as_slice());
    }
    let store = create_store(3);
    primary.feed_follower(&store);
    let expected = store.read(&commands);
    assert_ne!(expected.replies, exact_replies);

    let source = PinnedSource::pin_position(&store, &commands).unwrap();
    for first_key in (0..400).step_by(100) {
        write_keys(&mut primary, first_key..first_key + 100);
        primary.finish_background_work();
    }
    primary.feed_follower(&store);
    let slot_count = get_index_info(&store, "a").vector_fields[0].slot_count;
    assert!(slot_count <= KEY_COUNT as u64 + 200, "{slot_count} slots");
    let actual = source.execute_commands(&commands).unwrap();
    assert_eq!(actual.position, expected.position);
    assert_eq!(actual.replies, expected.replies);
}
