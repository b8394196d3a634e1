//! A resource limit refuses a transaction whole, or defers it in order.

use super::fixture::*;
use bytes::Bytes;
use vecgraft_model::*;

const MIB: usize = 1 << 20;
const WIDE_DIMENSION: usize = 4096;

fn create_transaction(commands: impl IntoIterator<Item = WriteCommand>) -> Transaction {
    commands.into_iter().map(DataCommand::Write).collect()
}

fn increment_counter(key: &str) -> WriteCommand {
    WriteCommand::HashIncrement {
        key: to_bytes(key),
        field: "count".into(),
        increment: 1,
    }
}

fn create_wide_indexes(index_count: usize) -> impl Iterator<Item = WriteCommand> {
    (0..index_count).map(|number| {
        let mut kind = create_vector_kind(ElementType::Float32, WIDE_DIMENSION as u32, Metric::L2);
        if let FieldKind::Vector(options) = &mut kind {
            options.algorithm = VectorAlgorithm::Flat;
        }
        let definition = create_definition(&format!("wide{number}"), "w:", vec![("v", kind)]);
        WriteCommand::CreateIndex(Box::new(definition))
    })
}

fn set_wide_vectors(vector_count: usize) -> impl Iterator<Item = WriteCommand> {
    let vector = encode_vector(&[1.0; WIDE_DIMENSION]);
    (0..vector_count).map(move |number| set_field(&format!("w:{number}"), "v", &vector))
}

/// Runs `commands` inside a transaction that increments a counter, between two other increments.
#[track_caller]
fn assert_refused_whole(primary: &mut Primary, commands: Transaction, expected_text: &str) {
    primary.write_one(delete_key("counter"));
    let key_count = primary.store.get_key_count();
    let catalog = primary.store.state.read().catalog.clone();
    let increment = create_transaction([increment_counter("counter")]);
    let refused = [increment.clone(), commands, increment.clone()].concat();
    let results = primary.run_batch(&[increment.clone(), refused, increment], &[]);
    assert_eq!(results[0].replies, [Reply::Integer(1)]);
    for reply in &results[1].replies {
        assert_error_contains(reply.clone(), expected_text);
    }
    assert_eq!(results[2].replies, [Reply::Integer(2)]);
    assert_eq!(primary.store.get_key_count(), key_count + 1);
    assert_eq!(primary.store.state.read().catalog, catalog);
}

#[test]
fn refuse_a_transaction_that_makes_a_document_too_large() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("large", "first", vec![0; 60 * MIB]));
    let commands = create_transaction([set_field("large", "second", vec![0; 5 * MIB])]);
    assert_refused_whole(&mut primary, commands, "document would have");
}

#[test]
fn refuse_a_transaction_that_exceeds_a_catalog_limit() {
    let mut primary = Primary::new(1);
    primary.write_all([create_index("kept", "p:"), set_point(1)]);
    primary.finish_background_work();
    let indexes = (0..1025).map(|number| create_index(&number.to_string(), "q:"));
    let commands = create_transaction([WriteCommand::FlushAll].into_iter().chain(indexes));
    assert_refused_whole(&mut primary, commands, "index count is 1025");
    let aliases = (0..4097).map(|number| WriteCommand::SetAlias {
        alias: to_bytes(number.to_string()),
        index_name: "kept".into(),
        may_replace: false,
    });
    assert_refused_whole(&mut primary, create_transaction(aliases), "alias count");
    let names: Vec<_> = (0..256).map(|number| format!("{number:01024}")).collect();
    let large_indexes = (0..70).map(|number| {
        let fields = names.iter().map(|name| (&name[..], FieldKind::Numeric));
        let definition = create_definition(&number.to_string(), &names[number], fields.collect());
        WriteCommand::CreateIndex(Box::new(definition))
    });
    let commands = create_transaction(large_indexes);
    assert_refused_whole(&mut primary, commands, "all index definitions");
}

#[test]
fn count_each_copy_of_a_vector_toward_the_record_limit() {
    let mut primary = Primary::new(1);
    let late_indexes = create_transaction(set_wide_vectors(200).chain(create_wide_indexes(100)));
    assert_refused_whole(&mut primary, late_indexes, "expected at most 268435456");
    primary.write_all(create_wide_indexes(100));
    let commands = create_transaction(set_wide_vectors(200));
    assert_refused_whole(&mut primary, commands, "expected at most 268435456");
}

#[test]
fn divide_a_batch_and_a_backfill_into_small_records() {
    let mut primary = Primary::new(1);
    primary.write_all(set_wide_vectors(40));
    primary.write_all(create_wide_indexes(50));
    primary.finish_background_work();
    primary.write_one(WriteCommand::FlushAll);
    primary.write_all(create_wide_indexes(50));
    let replies = primary.write_all(set_wide_vectors(40));
    assert_eq!(replies, vec![Reply::Integer(1); 40]);
    for (log_index, record) in &primary.log {
        assert!(record.len() < 18 * MIB, "record {log_index}");
    }
    check_derived_state(&primary.store);
}

#[test]
fn defer_transactions_once_their_replies_fill_a_batch() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("large", "f", vec![0; MIB]));
    let transaction = vec![
        DataCommand::Write(increment_counter("counter")),
        DataCommand::Read(ReadCommand::HashGetAll {
            key: "large".into(),
        }),
    ];
    let transactions = vec![transaction; 40];
    assert_eq!(primary.plan_batch(&transactions, &[]).results.len(), 16);
    for (result, count) in primary.run_batch(&transactions, &[]).iter().zip(1..) {
        assert_eq!(result.replies[0], Reply::Integer(count));
    }
}

#[test]
fn divide_a_text_load_into_small_records() {
    let mut primary = Primary::new(1);
    let definition = create_definition("i", "t:", vec![("t", FieldKind::Text)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    let text = "word ".repeat(2000);
    primary.write_all((0..300).map(|number| set_field(&format!("t:{number}"), "t", &text)));
    assert!(primary.log.iter().all(|(_, record)| record.len() < MIB));
}

#[test]
fn edit_a_wide_hash_repeatedly_in_one_batch() {
    const FIELD_COUNT: usize = 30_000;
    let mut primary = Primary::new(1);
    let delete_field = |number: usize| WriteCommand::HashDelete {
        key: "wide".into(),
        fields: vec![to_bytes(number.to_string())],
    };
    let writes =
        (0..FIELD_COUNT).map(|number| set_field("wide", &number.to_string(), number.to_string()));
    let replies = primary.write_all(writes.chain((0..FIELD_COUNT).step_by(2).map(delete_field)));
    assert_eq!(replies, vec![Reply::Integer(1); FIELD_COUNT / 2 * 3]);
    for name in (0..FIELD_COUNT)
        .step_by(999)
        .map(|number| number.to_string())
    {
        let is_kept = name.ends_with(['1', '3', '5', '7', '9']);
        let expected = if is_kept {
            Reply::Bulk(to_bytes(&name))
        } else {
            Reply::Nil
        };
        assert_eq!(get_field(&primary.store, "wide", &name), expected);
    }
}

/// If each read decoded the hash, this would take minutes.
#[test]
fn read_a_wide_hash_repeatedly_in_a_transaction_that_writes() {
    const FIELD_COUNT: usize = 100_000;
    let mut primary = Primary::new(1);
    let names = Vec::from_iter((0..FIELD_COUNT).map(|number| to_bytes(number.to_string())));
    let vector = encode_vector(&[1.0, 2.0]);
    let fields = names.iter().map(|name| (name.clone(), name.clone()));
    primary.write_all([
        create_index("i", "p:"),
        WriteCommand::HashSet {
            key: "p:wide".into(),
            fields: fields.chain([("v".into(), vector.clone())]).collect(),
            replies_ok: false,
        },
    ]);
    let get_values = |name: &Bytes| {
        DataCommand::Read(ReadCommand::HashGetMany {
            key: "p:wide".into(),
            fields: vec!["v".into(), name.clone(), "absent".into(), "v".into()],
        })
    };
    let write = DataCommand::Write(set_field("other", "f", "1"));
    let transaction = names.iter().map(get_values).chain([write]).collect();
    let results = primary.run_batch(&[transaction], &[]);
    for (reply, name) in results[0].replies.iter().zip(names) {
        let [vector, name] = [vector.clone(), name].map(Reply::Bulk);
        let expected = vec![vector.clone(), name, Reply::Nil, vector];
        assert_eq!(*reply, Reply::Array(expected));
    }
}
