//! Replies, validation and positions of individual commands.

use super::fixture::*;
use crate::*;
use vecgraft_model::*;

fn create_indexed_primary() -> Primary {
    let mut primary = Primary::new(4);
    primary.write_one(create_index("i", "p:"));
    primary.write_all((0..50).map(set_point));
    primary.finish_background_work();
    primary
}

#[test]
fn refuse_invalid_values_and_keep_the_old_document() {
    let mut primary = create_indexed_primary();
    let kind = create_vector_kind(ElementType::Float16, 2, Metric::Cosine);
    primary.write_one(WriteCommand::CreateIndex(Box::new(create_definition(
        "c",
        "c:",
        vec![("v", kind)],
    ))));
    let cursor = primary.store.get_cursor();
    for (command, expected_text) in [
        (
            set_field("p:1", "v", "short"),
            "field 'v' of index 'i' has 5 bytes: expected 8 bytes",
        ),
        (
            set_field("p:1", "v", encode_vector(&[0.0, f32::NAN])),
            "has NaN at element 1",
        ),
        (
            set_field("p:1", "v", encode_vector(&[f32::INFINITY, 0.0])),
            "has inf at element 0",
        ),
        (
            set_field("p:1", "n", "1x"),
            "field 'n' of index 'i' is '1x': expected a number",
        ),
        (set_field("p:1", "__position", "1"), "reserved"),
        (set_field("c:1", "v", [0, 0, 0, 0x80]), "zero vector"),
        (
            set_field("c:1", "v", [0, 0x7c, 0, 0]),
            "has inf at element 0",
        ),
    ] {
        assert_error_contains(primary.write_one(command), expected_text);
    }
    assert_eq!(primary.store.get_cursor(), cursor);
    assert_eq!(
        get_field(&primary.store, "p:1", "v"),
        Reply::Bulk(encode_vector(&[1.0, 1.0]))
    );
}

#[test]
fn take_one_position_for_each_transaction_that_changes_data() {
    let mut primary = create_indexed_primary();
    let start = primary.store.get_cursor().position.0;
    let transactions = [
        vec![set_point(1)],
        vec![WriteCommand::Delete {
            keys: vec!["p:1".into(), "p:2".into(), "p:1".into()],
        }],
        vec![
            delete_key("absent"),
            WriteCommand::Persist { key: "p:3".into() },
        ],
        vec![set_point(100), set_field("p:1", "n", "x"), set_point(101)],
    ];
    let transactions =
        transactions.map(|commands| commands.into_iter().map(DataCommand::Write).collect());
    let results = primary.run_batch(&transactions, &[]);
    let offsets: Vec<_> = results
        .iter()
        .map(|result| result.position.0 - start)
        .collect();
    assert_eq!(offsets, [0, 1, 1, 2]);
    assert_eq!(results[1].replies, [Reply::Integer(2)]);
    assert_eq!(results[3].replies[2], Reply::Integer(1));
    assert_eq!(primary.store.get_cursor().position.0, start + 2);
}

#[test]
fn leave_vectors_and_links_unchanged_by_a_field_only_write() {
    let mut primary = create_indexed_primary();
    let old_digests = primary.store.get_cursor().digests;
    let fields = vec![
        ("v".into(), encode_vector(&[2.0, 1.0])),
        ("n".into(), "7".into()),
    ];
    primary.write_all([
        set_field("p:1", "n", "7"),
        WriteCommand::HashSet {
            key: "p:2".into(),
            fields,
            replies_ok: true,
        },
    ]);
    let digests = primary.store.get_cursor().digests;
    assert_ne!(digests.documents, old_digests.documents);
    assert_eq!(
        (digests.vectors, digests.links),
        (old_digests.vectors, old_digests.links)
    );
    assert!(primary.log.last().unwrap().1.len() < 128);
}

#[test]
fn increment_fields_like_redis() {
    let mut primary = Primary::new(1);
    let add_integer = |field: &str, increment| WriteCommand::HashIncrement {
        key: "k".into(),
        field: to_bytes(field),
        increment,
    };
    let add_float = |field: &str, increment| WriteCommand::HashIncrementFloat {
        key: "k".into(),
        field: to_bytes(field),
        increment,
    };
    assert_eq!(
        primary.write_one(add_integer("a", i64::MAX)),
        Reply::Integer(i64::MAX)
    );
    assert_error_contains(primary.write_one(add_integer("a", 1)), "overflow");
    assert_eq!(
        primary.write_one(add_float("b", 10.5)),
        Reply::Bulk("10.5".into())
    );
    assert_error_contains(primary.write_one(add_integer("b", 1)), "not an integer");
    assert_eq!(
        primary.write_one(add_float("b", 0.5)),
        Reply::Bulk("11".into())
    );
    assert_error_contains(
        primary.write_one(add_float("b", f64::INFINITY)),
        "NaN or Infinity",
    );
    primary.write_one(set_field("k", "c", "+1"));
    assert_error_contains(primary.write_one(add_integer("c", 1)), "not an integer");
}

#[test]
fn honor_expiry_conditions() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("k", "f", "1"));
    let none = ExpiryConditions::default();
    for (delay_ms, conditions, expected_reply, expected_ttl_ms) in [
        (
            100,
            ExpiryConditions {
                if_present: true,
                ..none
            },
            0,
            -1,
        ),
        (
            100,
            ExpiryConditions {
                if_greater: true,
                ..none
            },
            0,
            -1,
        ),
        (
            100,
            ExpiryConditions {
                if_less: true,
                ..none
            },
            1,
            100,
        ),
        (
            200,
            ExpiryConditions {
                if_absent: true,
                ..none
            },
            0,
            100,
        ),
        (
            100,
            ExpiryConditions {
                if_less: true,
                ..none
            },
            0,
            100,
        ),
        (
            200,
            ExpiryConditions {
                if_greater: true,
                ..none
            },
            1,
            200,
        ),
        (0, none, 1, -2),
    ] {
        let transaction = vec![
            DataCommand::Write(WriteCommand::Expire {
                key: "k".into(),
                time: ExpiryTime::RelativeMs(delay_ms),
                conditions,
            }),
            DataCommand::Read(ReadCommand::TimeToLive {
                key: "k".into(),
                in_milliseconds: true,
            }),
        ];
        let replies = primary.run_batch(&[transaction], &[]).remove(0).replies;
        assert_eq!(
            replies,
            [expected_reply, expected_ttl_ms].map(Reply::Integer)
        );
    }
}

#[test]
fn refuse_growth_but_allow_deletes_at_the_memory_limit() {
    let mut primary = create_indexed_primary();
    primary.store.options.memory_limit_bytes = primary.store.get_memory_bytes();
    let transaction = [delete_key("p:1"), set_point(100)]
        .map(DataCommand::Write)
        .to_vec();
    for reply in primary.run_batch(&[transaction], &[]).remove(0).replies {
        assert_error_contains(reply, "OOM");
    }
    assert_eq!(primary.store.get_key_count(), 50);
    assert_eq!(
        primary.write_all([delete_key("p:1"), drop_index("i", true)]),
        [Reply::Integer(1), Reply::OK]
    );
    primary.finish_background_work();
    assert_eq!(primary.write_one(set_point(100)), Reply::Integer(1));
}

#[test]
fn refuse_the_first_small_write_that_finds_the_memory_limit_reached() {
    let mut primary = Primary::new(1);
    let limit_bytes = primary.store.get_memory_bytes() + (8 << 20);
    primary.store.options.memory_limit_bytes = limit_bytes;
    for key in 0.. {
        let is_exhausted = primary.store.get_memory_bytes() >= limit_bytes;
        let reply = primary.write_one(set_field(&key.to_string(), "f", vec![1; 4000]));
        if is_exhausted {
            return assert_error_contains(reply, "OOM");
        }
        assert_eq!(reply, Reply::Integer(1));
    }
}

#[test]
fn set_and_read_a_hash_with_many_fields() {
    let mut primary = Primary::new(1);
    let names: Vec<_> = (0..100_000)
        .map(|index| to_bytes((index % 60_000).to_string()))
        .collect();
    let fields = names
        .iter()
        .map(|name| (name.clone(), name.clone()))
        .collect();
    assert_eq!(
        primary.write_one(WriteCommand::HashSet {
            key: "k".into(),
            fields,
            replies_ok: false
        }),
        Reply::Integer(60_000)
    );
    let reply = read_one(
        &primary.store,
        ReadCommand::HashGetMany {
            key: "k".into(),
            fields: names.clone(),
        },
    );
    assert_eq!(
        reply,
        Reply::Array(names.iter().cloned().map(Reply::Bulk).collect())
    );
    assert_eq!(
        primary.write_one(WriteCommand::HashDelete {
            key: "k".into(),
            fields: names
        }),
        Reply::Integer(60_000)
    );
    assert_eq!(primary.store.get_key_count(), 0);
}

#[test]
fn refuse_an_oversized_document() {
    let mut primary = Primary::new(1);
    assert_error_contains(
        primary.write_one(set_field("k", "f", vec![0; 64 << 20])),
        "expected at most 67108864",
    );
    assert_eq!(primary.store.get_key_count(), 0);
}

#[test]
fn jump_the_position_on_forced_leadership() {
    let mut primary = create_indexed_primary();
    let parent_position = primary.store.get_cursor().position;
    let mut expected_lineage = primary.store.get_lineage();
    primary.run_batch(
        &[],
        &[
            Maintenance::BeginLeadership {
                nonce: 7,
                is_forced: true,
            },
            Maintenance::SkipTo(vecgraft_model::Position(parent_position.0 + (1 << 32))),
        ],
    );
    assert_eq!(
        primary.store.get_cursor().position.0,
        parent_position.0 + (1 << 32)
    );
    let expected_leadership = Leadership {
        nonce: 7,
        parent_position,
        is_forced: true,
    };
    expected_lineage.push_leadership(expected_leadership);
    assert_eq!(primary.store.get_lineage(), expected_lineage);
}

#[test]
fn reuse_memory_under_churn() {
    let mut primary = Primary::new(2);
    let write_round = |primary: &mut Primary, round: usize| {
        let value = vec![0; 10 + round * 37 % 100];
        primary.write_all(
            (0..2000).map(|index| delete_key(&format!("{}:{index}", round.wrapping_sub(1)))),
        );
        primary
            .write_all((0..2000).map(|index| set_field(&format!("{round}:{index}"), "f", &value)));
        primary.store.get_memory_bytes()
    };
    let sizes: Vec<_> = (0..60)
        .map(|round| write_round(&mut primary, round))
        .collect();
    let (early_sizes, late_sizes) = sizes.split_at(10);
    assert!(
        late_sizes.iter().max().unwrap() * 2 < early_sizes.iter().max().unwrap() * 3,
        "{sizes:?}"
    );
}
