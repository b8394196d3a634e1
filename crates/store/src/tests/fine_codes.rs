//! When searches use fine codes, and their distances after slots are reused.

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
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 10,
    };
    ReadCommand::Search(request.into())
}

fn create_compressed_index(compression: Compression, target_recall: f32) -> WriteCommand {
    let kind = create_vector_kind(ElementType::Float32, DIMENSION, Metric::L2);
    let FieldKind::Vector(options) = kind else {
        unreachable!()
    };
    let kind = FieldKind::Vector(VectorOptions {
        compression: Some(compression),
        target_recall,
        ..options
    });
    WriteCommand::CreateIndex(create_definition("a", "a:", vec![("v", kind)]).into())
}

fn write_keys(primary: &mut Primary, random: &mut StdRng, keys: std::ops::Range<usize>) {
    let set_vector = |key| set_field(&format!("a:{key}"), "v", generate_vector(random));
    primary.write_all(keys.map(set_vector));
    primary.finish_background_work();
}

/// Returns a calibrated primary, and its replies to `commands` from before the calibration.
fn create_primary(index: WriteCommand, commands: &[ReadCommand]) -> (Primary, Vec<Reply>) {
    let mut primary = Primary::new(2);
    primary.write_one(index);
    write_keys(&mut primary, &mut StdRng::seed_from_u64(2), 0..KEY_COUNT);
    let exact_replies = primary.store.read(commands).replies;
    let mut calibrator = Calibrator::default();
    while let Some(step) = calibrator.run_step(&primary.store) {
        let maintenance = step.calibration.map(Maintenance::Calibration);
        primary.run_batch(&[], maintenance.as_slice());
    }
    (primary, exact_replies)
}

#[test]
fn use_fine_codes_only_if_they_allow_the_target_recall() {
    let mut random = StdRng::seed_from_u64(1);
    let commands = Vec::from_iter((0..1000).map(|_| generate_search(&mut random)));
    for (target_recall, expected) in [(0.9, true), (0.999, false), (0.9999, false)] {
        let (primary, exact_replies) = create_primary(
            create_compressed_index(Compression::Sq4, target_recall),
            &commands,
        );
        let (replies, mut found_count) = (primary.store.read(&commands).replies, 0);
        for replies in replies.iter().zip(&exact_replies) {
            let (Reply::Search(actual), Reply::Search(exact)) = replies else {
                panic!("unexpected replies {replies:?}");
            };
            let is_found =
                |&index: &usize| (0..10).any(|own| actual.get_key(own) == exact.get_key(index));
            found_count += (0..10).filter(is_found).count();
        }
        let recall = found_count as f32 / (10 * commands.len()) as f32;
        assert!(recall >= target_recall, "recall is {recall}");
        let field = &get_index_info(&primary.store, "a").vector_fields[0];
        assert_eq!(field.uses_fine_codes, expected, "{field:?}");
        assert!(field.measured_recall.unwrap() >= target_recall, "{field:?}");
    }
}

#[test]
fn give_the_fine_distances_of_the_pinned_position_after_slots_are_reused() {
    let mut random = StdRng::seed_from_u64(1);
    let commands = Vec::from_iter((0..30).map(|_| generate_search(&mut random)));
    let index = create_compressed_index(Compression::Sq8, DEFAULT_TARGET_RECALL);
    let (mut primary, exact_replies) = create_primary(index, &commands);
    let store = create_store(3);
    primary.feed_follower(&store);
    let expected = store.read(&commands);
    assert_ne!(expected.replies, exact_replies);

    let source = PinnedSource::pin_position(&store, &commands).unwrap();
    for first_key in (0..400).step_by(100) {
        write_keys(&mut primary, &mut random, first_key..first_key + 100);
    }
    primary.feed_follower(&store);
    let slot_count = get_index_info(&store, "a").vector_fields[0].slot_count;
    assert!(slot_count <= KEY_COUNT as u64 + 200, "{slot_count} slots");
    let actual = source.execute_commands(&commands).unwrap();
    assert_eq!(actual.position, expected.position);
    assert_eq!(actual.replies, expected.replies);
}
