//! Reads that begin before a run of records and end after it.

use super::fixture::*;
use crate::*;
use rand::prelude::*;
use std::ops::Bound;
use vecgraft_model::*;
use vecgraft_search::PinnedSource;
use vecgraft_state::pin::ReadError;
use vecgraft_vectors::StorageConfig;

const KEY_COUNT: usize = 1500;

/// A `FLAT` field reuses a slot in the record after its release.
fn create_flat_index(name: &str) -> WriteCommand {
    let FieldKind::Vector(options) = create_vector_kind(ElementType::Float32, 2, Metric::L2) else {
        unreachable!()
    };
    let algorithm = VectorAlgorithm::Flat;
    let vector_kind = FieldKind::Vector(VectorOptions {
        algorithm,
        ..options
    });
    let fields = vec![("v", vector_kind), ("n", FieldKind::Numeric)];
    WriteCommand::CreateIndex(create_definition(name, &format!("{name}:"), fields).into())
}

fn set_alias(index_name: &str) -> WriteCommand {
    WriteCommand::SetAlias {
        alias: "alias".into(),
        index_name: to_bytes(index_name),
        may_replace: true,
    }
}

fn generate_vector(random: &mut StdRng) -> bytes::Bytes {
    encode_vector(&[0; 2].map(|_| random.random_range(0..60) as f32))
}

fn generate_key(random: &mut StdRng) -> String {
    let prefix = ["a", "b"].choose(random).unwrap();
    format!("{prefix}:{}", random.random_range(0..KEY_COUNT))
}

fn generate_write(random: &mut StdRng) -> WriteCommand {
    let key = generate_key(random);
    match random.random_range(0..100) {
        0 => set_alias(["a", "b"].choose(random).unwrap()),
        1..25 => delete_key(&key),
        25..55 => set_field(&key, "n", random.random_range(0..50).to_string()),
        _ => set_field(&key, "v", generate_vector(random)),
    }
}

fn generate_search(random: &mut StdRng) -> ReadCommand {
    let filters = [
        Filter::All,
        Filter::Numeric {
            attribute: "n".into(),
            lower: Bound::Included(10.0),
            upper: Bound::Excluded(30.0),
        },
        Filter::VectorRange {
            attribute: "v".into(),
            vector: generate_vector(random),
            radius: 200.0,
            score_field: Some("range_score".into()),
        },
    ];
    let request = SearchRequest {
        index_name: "alias".into(),
        filter: filters.choose(random).unwrap().clone(),
        knn: random.random_bool(0.5).then(|| KnnClause {
            attribute: "v".into(),
            neighbor_count: 12,
            vector: generate_vector(random),
            score_field: None,
            ef_runtime: None,
            epsilon: 0.0,
        }),
        projection: Projection::AllFields,
        timeout: None,
        scoring: Default::default(),
        sort_order: random.random_bool(0.5).then(|| SortOrder {
            attribute: "n".into(),
            is_descending: random.random(),
        }),
        offset: random.random_range(0..5),
        limit: 10,
    };
    ReadCommand::Search(request.into())
}

fn generate_reads(random: &mut StdRng) -> Vec<ReadCommand> {
    let mut commands = vec![
        ReadCommand::Keys {
            pattern: "*".into(),
        },
        ReadCommand::Scan {
            cursor: 0,
            pattern: None,
            count: 1 << 20,
        },
        ReadCommand::DatabaseSize,
        ReadCommand::Digest,
        ReadCommand::IndexInfo {
            index_name: "alias".into(),
        },
    ];
    for _ in 0..40 {
        let key = to_bytes(generate_key(random));
        commands.extend([
            generate_search(random),
            ReadCommand::Exists {
                keys: vec![key.clone()],
            },
            ReadCommand::HashGetAll { key },
        ]);
    }
    commands
}

/// The order of the keys of `KEYS` and `SCAN` is unspecified.
pub fn sort_keys(reply: Reply) -> Reply {
    let Reply::Array(elements) = reply else {
        return reply;
    };
    let mut elements: Vec<_> = elements.into_iter().map(sort_keys).collect();
    elements.sort_by_cached_key(|element| format!("{element:?}"));
    Reply::Array(elements)
}

fn check_reads_under_writes(store: &Store) {
    let (mut primary, mut random) = (Primary::new(2), StdRng::seed_from_u64(1));
    primary.write_all([
        create_flat_index("a"),
        create_flat_index("b"),
        set_alias("a"),
    ]);
    primary.finish_background_work();
    let mut write_records = |record_count: usize, random: &mut StdRng| {
        for _ in 0..record_count {
            primary.write_all((0..100).map(|_| generate_write(random)));
        }
        primary.feed_follower(store);
    };
    write_records(60, &mut random);
    let mut pending_reads = Vec::new();
    for record_count in [1, 3, 1, 60, 0, 10] {
        let commands = generate_reads(&mut random);
        let source = PinnedSource::pin_position(store, &commands).unwrap();
        pending_reads.push((source, store.read(&commands), commands));
        write_records(record_count, &mut random);
        // Reads end in another order than they began.
        while pending_reads.len() > usize::from(record_count != 10) {
            let (source, expected, commands) =
                pending_reads.swap_remove(record_count % pending_reads.len());
            let actual = source.execute_commands(&commands).unwrap();
            assert_eq!(actual.position, expected.position);
            let replies = actual.replies.into_iter().zip(expected.replies);
            for ((actual, expected), command) in replies.zip(&commands) {
                assert!(!matches!(expected, Reply::Error(_)), "{expected:?}");
                assert_eq!(sort_keys(actual), sort_keys(expected), "{command:?}");
            }
        }
    }
}

#[test]
fn answer_at_the_pinned_position_after_later_records() {
    check_reads_under_writes(&create_store(5));
}

#[test]
fn answer_at_the_pinned_position_with_vectors_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions {
        vector_storage: StorageConfig::Disk {
            directory: directory.path().to_owned(),
            write_barrier: Default::default(),
            min_vector_bytes: 0,
        },
        ..create_options(3)
    };
    check_reads_under_writes(&Store::create(options).unwrap());
}

fn is_pin_lost(source: PinnedSource, commands: &[ReadCommand]) -> bool {
    matches!(source.execute_commands(commands), Err(ReadError::PinLost))
}

#[test]
fn lose_the_pin_when_the_undo_log_reaches_its_limit() {
    let options = StoreOptions {
        memory_limit_bytes: 1,
        ..create_options(1)
    };
    let (mut primary, store) = (Primary::new(1), Store::create(options).unwrap());
    let commands = [ReadCommand::HashLength { key: "k".into() }];
    let mut replace_megabytes = |megabyte_count: u8| {
        for round in 0..megabyte_count {
            primary.write_one(set_field("k", "f", vec![round; 1 << 20]));
            primary.feed_follower(&store);
        }
    };
    for (megabyte_count, expected) in [(10, false), (10, false), (20, true), (10, false)] {
        let source = PinnedSource::pin_position(&store, &commands).unwrap();
        replace_megabytes(megabyte_count);
        assert_eq!(is_pin_lost(source, &commands), expected);
    }
}

#[test]
fn bound_the_undo_log_of_records_that_are_applied_together() {
    let options = StoreOptions {
        memory_limit_bytes: 1,
        ..create_options(1)
    };
    let (mut primary, store) = (Primary::new(1), Store::create(options).unwrap());
    let commands = [ReadCommand::HashLength { key: "0".into() }];
    let mut replace_megabytes = |key_count: u8, value: u8| {
        for key in 0..key_count {
            primary.write_one(set_field(&key.to_string(), "f", vec![value; 1 << 20]));
        }
        primary.feed_follower(&store);
    };
    replace_megabytes(20, 0);
    for (value, (key_count, expected)) in (1..).zip([(10, false), (20, true), (10, false)]) {
        let source = PinnedSource::pin_position(&store, &commands).unwrap();
        replace_megabytes(key_count, value);
        assert_eq!(is_pin_lost(source, &commands), expected);
    }
}

#[test]
fn lose_the_pin_only_when_its_own_data_is_dropped() {
    let commands = [generate_search(&mut StdRng::seed_from_u64(1))];
    for (write, expected) in [
        (drop_index("b", true), false),
        (drop_index("a", false), true),
        (WriteCommand::FlushAll, true),
    ] {
        let (mut primary, store) = (Primary::new(1), create_store(1));
        primary.write_all([
            create_flat_index("a"),
            create_flat_index("b"),
            set_alias("a"),
        ]);
        primary.finish_background_work();
        primary.feed_follower(&store);
        let source = PinnedSource::pin_position(&store, &commands).unwrap();
        primary.write_one(write);
        primary.feed_follower(&store);
        assert_eq!(is_pin_lost(source, &commands), expected);
    }
}

#[test]
fn free_a_long_undo_log_without_recursion() {
    let store = create_store(1);
    let pin = store.state.read().pin_position();
    let undo_log = &mut store.state.write().undo_log;
    for _ in 0..500_000 {
        undo_log.append_slice(Vec::new(), Default::default());
    }
    drop(pin);
    assert_eq!(
        std::sync::Arc::strong_count(undo_log.get_newest_version()),
        1
    );
}

#[test]
fn refuse_a_writing_transaction_that_lists_too_many_keys() {
    let mut primary = Primary::new(1);
    primary.write_all((0..40_000).map(|number| set_field(&number.to_string(), "f", "1")));
    for (listing_count, expected_value) in [(2, Reply::Nil), (1, Reply::Bulk("1".into()))] {
        let list_keys = DataCommand::Read(ReadCommand::Keys {
            pattern: "x".into(),
        });
        let mut transaction = vec![list_keys; listing_count];
        transaction.insert(0, DataCommand::Write(set_field("k", "f", "1")));
        primary.run_batch(&[transaction], &[]);
        assert_eq!(get_field(&primary.store, "k", "f"), expected_value);
    }
}

#[test]
fn fail_a_cancelled_read_and_no_later_one() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("key", "f", "1"));
    let read_field = |store: &crate::Store| get_field(store, "key", "f");
    let cancellation = crate::CancellationGuard::default();
    let [first_read, second_read] = [(); 2].map(|()| cancellation.wrap_read(read_field));
    assert_eq!(first_read(&primary.store), Reply::Bulk("1".into()));
    drop(cancellation);
    assert_error_contains(second_read(&primary.store), "cancelled");
    assert_eq!(read_field(&primary.store), Reply::Bulk("1".into()));
}
