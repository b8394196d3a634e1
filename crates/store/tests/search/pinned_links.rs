//! A graph search at a pinned position, while later records edit the links.

use crate::fixture::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vecgraft_model::*;
use vecgraft_search::PinnedSource;
use vecgraft_store::ExecuteReads;
use vecgraft_vectors::StorageConfig;

const DIMENSION: u32 = 48;
const DOCUMENT_COUNT: u32 = 4000;
const BEAM_WIDTH: u32 = 32;

fn generate_vector(random: &mut SmallRng) -> Vec<f32> {
    Vec::from_iter((0..DIMENSION).map(|_| random.random_range(-1.0..1.0)))
}

fn write_vectors(fixture: &mut Fixture, random: &mut SmallRng, document_count: u32) {
    fixture.commit_writes((0..document_count).map(|number| {
        let vector = encode_vector(&generate_vector(random));
        create_write(&format!("d:{number}"), [("v", vector)])
    }));
}

/// An expected failure: a traversal follows the current links.
#[test]
#[should_panic(expected = "answers depend on later writes")]
fn return_the_same_hits_whether_or_not_writes_overlap_a_search() {
    let mut random = SmallRng::seed_from_u64(1);
    let options = create_vector_options(VectorAlgorithm::Graph, DIMENSION);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    write_vectors(&mut fixture, &mut random, DOCUMENT_COUNT);
    let commands = Vec::from_iter((0..200).map(|_| {
        let vector = generate_vector(&mut random);
        ReadCommand::Search(create_knn_request(Filter::All, &vector, 10, Some(BEAM_WIDTH)).into())
    }));
    let store = fixture.store.clone();
    let expected = store.read(&commands);
    assert!(store.read(&commands).replies == expected.replies);

    let source = PinnedSource::pin_position(&store, &commands).unwrap();
    // Enough updates for a sweep to free slots, and for later updates to reuse them.
    for _ in 0..5 {
        write_vectors(&mut fixture, &mut random, DOCUMENT_COUNT / 10);
    }
    let actual = source.execute_commands(&commands).unwrap();
    assert_eq!(actual.position, expected.position);
    assert!(
        actual.replies == expected.replies,
        "answers depend on later writes"
    );
}
