//! What adds memory is charged before its commit, and what frees memory goes on at the limit.

use super::fixture::*;
use crate::{NodeLimits, Planner};
use vecgraft_model::*;

const MIB: usize = 1 << 20;
const DIMENSION: usize = 1024;
/// Their vectors take 24 MiB, which is more than one step of the sweep.
const VECTOR_COUNT: usize = 6000;

fn create_flat_index(name: &str) -> WriteCommand {
    let mut kind = create_vector_kind(ElementType::Float32, DIMENSION as u32, Metric::L2);
    if let FieldKind::Vector(options) = &mut kind {
        options.algorithm = VectorAlgorithm::Flat;
    }
    WriteCommand::CreateIndex(create_definition(name, "w:", vec![("v", kind)]).into())
}

fn create_text_index(name: &str) -> WriteCommand {
    WriteCommand::CreateIndex(create_definition(name, "t:", vec![("t", FieldKind::Text)]).into())
}

fn format_words(numbers: impl Iterator<Item = usize>) -> String {
    numbers.map(|number| format!("{number:06x} ")).collect()
}

fn expire_key(key: &str) -> WriteCommand {
    WriteCommand::Expire {
        key: to_bytes(key),
        time: ExpiryTime::RelativeMs(1000),
        conditions: ExpiryConditions::default(),
    }
}

fn set_free_bytes(primary: &mut Primary, free_bytes: usize) {
    primary.store.options.memory_limit_bytes = primary.store.get_used_bytes() + free_bytes as u64;
}

fn set_free_memory(primary: &mut Primary, free_memory_bytes: u64) {
    primary.planner.set_node_limits(NodeLimits {
        free_memory_bytes,
        ..NodeLimits::default()
    });
}

/// Leaves out the tables that take payload.
fn count_vector_tables(primary: &Primary) -> usize {
    let catalog = &primary.store.state.read().catalog;
    catalog.tables.len() - catalog.payload_table_ids.len()
}

fn create_primary_with_vectors() -> Primary {
    let mut primary = Primary::new(2);
    primary.write_all([
        create_index("small", "p:"),
        set_point(1),
        create_flat_index("first"),
    ]);
    let vector = encode_vector(&[1.0; DIMENSION]);
    primary.write_all((0..VECTOR_COUNT).flat_map(|number| {
        let key = format!("w:{number}");
        [set_field(&key, "v", &vector), set_field(&key, "note", "x")]
    }));
    primary.finish_background_work();
    primary
}

/// Returns the number of documents that the index `second` has when its backfill pauses.
fn pause_backfill(primary: &mut Primary) -> u64 {
    set_free_bytes(primary, 4 * MIB);
    primary.write_one(create_flat_index("second"));
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "second");
    assert!(info.backfill_progress.is_some());
    // The last step can end a few bytes above the limit. Dropping the index `small` with its document
    // frees 34 KiB, which must not resume the backfill.
    primary.store.options.memory_limit_bytes = primary.store.get_used_bytes() - (36 << 10);
    info.document_count
}

#[test]
fn keep_a_backfill_paused_during_drops_field_deletes_and_expiry_changes() {
    let mut primary = create_primary_with_vectors();
    let document_count = pause_backfill(&mut primary);
    let keys = || (0..VECTOR_COUNT).map(|number| format!("w:{number}"));
    let delete_note = |key: String| WriteCommand::HashDelete {
        key: to_bytes(key),
        fields: vec!["note".into()],
    };
    assert_eq!(primary.write_one(drop_index("small", true)), Reply::OK);
    let commands = keys().flat_map(|key| [expire_key(&key), delete_note(key)]);
    assert_eq!(
        primary.write_all(commands),
        vec![Reply::Integer(1); 2 * VECTOR_COUNT]
    );
    primary.finish_background_work();
    assert!(primary.store.state.read().catalog.deletions.is_empty());
    let added_count = get_index_info(&primary.store, "second").document_count - document_count;
    assert_eq!(added_count, 0);

    primary.store.options.memory_limit_bytes = u64::MAX;
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "second");
    assert_eq!(
        (info.backfill_progress, info.document_count),
        (None, VECTOR_COUNT as u64)
    );
    check_derived_state(&primary.store);
}

#[test]
fn free_the_vectors_of_a_dropped_index_at_the_limit_and_while_growth_is_paused() {
    for is_growth_paused in [false, true] {
        let mut primary = create_primary_with_vectors();
        let old_bytes = primary.store.get_used_bytes();
        pause_backfill(&mut primary);
        primary.planner.set_growth_paused(is_growth_paused);
        primary.write_one(drop_index("second", false));
        primary.finish_background_work();
        assert!(primary.store.get_used_bytes() < old_bytes + MIB as u64);
        check_derived_state(&primary.store);
    }
}

#[test]
fn recreate_an_index_that_takes_most_of_the_memory() {
    let mut primary = create_primary_with_vectors();
    set_free_bytes(&mut primary, 8 * MIB);
    primary.write_all([drop_index("first", false), create_flat_index("first")]);
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "first");
    assert_eq!(
        (info.backfill_progress, info.document_count),
        (None, VECTOR_COUNT as u64)
    );
    check_derived_state(&primary.store);
}

#[test]
fn index_a_document_at_a_field_delete_while_there_is_room() {
    let mut primary = Primary::new(1);
    primary.write_all([set_point(1), set_field("p:1", "note", "x")]);
    let transaction = vec![
        DataCommand::Write(create_index("i", "p:")),
        DataCommand::Write(WriteCommand::HashDelete {
            key: "p:1".into(),
            fields: vec!["note".into()],
        }),
        DataCommand::Write(drop_index("i", true)),
    ];
    primary.run_batch(&[transaction], &[]);
    assert_eq!(primary.store.get_key_count(), 0);
}

#[test]
fn free_a_sparse_dropped_table_at_the_limit() {
    let mut primary = create_primary_with_vectors();
    primary.store.options.memory_limit_bytes = 16 * MIB as u64;
    primary.write_one(drop_index("first", false));
    // No window of the table becomes half free in whole groups before its vectors move.
    let numbers = (0..VECTOR_COUNT).filter(|number| number % 5 < 3);
    primary.write_all(numbers.map(|number| delete_key(&format!("w:{number}"))));
    primary.finish_background_work();
    let tables = primary.store.state.read().tables.clone();
    let slot_counts = Vec::from_iter(tables.iter().map(|table| table.get_slot_count() as usize));
    assert_eq!(slot_counts, [1, VECTOR_COUNT * 2 / 5]);
    assert_eq!(primary.write_one(set_point(2)), Reply::Integer(1));
}

#[test]
fn keep_the_vectors_of_a_dropped_index_on_disk() {
    let (mut primary, directory) = (Primary::new(1), tempfile::tempdir().unwrap());
    primary.store.options.vector_storage = vecgraft_vectors::StorageConfig::Disk {
        directory: directory.path().into(),
        write_barrier: Default::default(),
        min_vector_bytes: 0,
    };
    let vector = encode_vector(&[1.0; DIMENSION]);
    let format_key = |number| format!("w:{number}");
    primary.write_one(create_flat_index("first"));
    primary.write_all((0..1000).map(|number| set_field(&format_key(number), "v", &vector)));
    primary.write_one(drop_index("first", false));
    primary.write_all((400..1000).map(|number| delete_key(&format_key(number))));
    primary.finish_background_work();
    assert!(primary.store.get_used_bytes() < MIB as u64);
    primary.write_all((1..400).map(|number| delete_key(&format_key(number))));
    primary.finish_background_work();
    assert_eq!(count_vector_tables(&primary), 0);
    assert_eq!(get_field(&primary.store, "w:0", "v"), Reply::Bulk(vector));
}

#[test]
fn delete_long_expired_keys_in_small_records() {
    let mut primary = Primary::new(1);
    let keys = || (0..40).map(|number| format!("{number}{}", "k".repeat(MIB)));
    primary.write_all(keys().flat_map(|key| [set_field(&key, "f", "1"), expire_key(&key)]));
    let old_record_count = primary.log.len();
    primary.now_unix_ms += 1000;
    assert_eq!(primary.write_one(set_point(1)), Reply::Integer(1));
    assert_eq!(primary.store.get_key_count(), 1);
    primary.finish_background_work();
    assert!(primary.store.get_used_bytes() < MIB as u64);
    assert!((primary.log[old_record_count..].iter()).all(|(_, record)| record.len() < 10 * MIB));
}

#[test]
fn charge_a_text_for_its_distinct_terms_in_each_index() {
    const WORD_COUNT: usize = 400_000;
    let mut primary = Primary::new(1);
    primary.write_all(["a", "b", "c", "d"].map(create_text_index));
    set_free_bytes(&mut primary, MIB);
    let reply = primary.write_one(set_field("t:1", "t", format_words(0..WORD_COUNT)));
    assert_error_contains(reply, "OOM the write adds");
    assert_eq!(primary.store.get_key_count(), 0);
    let repeated_words = format_words((0..WORD_COUNT).map(|number| number % 100));
    assert_eq!(
        primary.write_one(set_field("t:1", "t", repeated_words)),
        Reply::Integer(1)
    );
}

#[test]
fn predict_the_terms_of_records_that_another_node_has_planned() {
    for (distinct_count, is_excessive) in [(100, false), (200_000, true)] {
        let mut primary = Primary::new(1);
        primary.write_all(["a", "b"].map(create_text_index));
        let text = format_words((0..200_000).map(|number| number % distinct_count));
        primary.write_one(set_field("t:1", "t", text));
        let records = primary.log.iter().map(|(_, record)| &record[..]);
        let growth_bytes = create_store(2).find_excess_growth(records, 20 * MIB as u64);
        assert_eq!(growth_bytes.is_some(), is_excessive);
        assert_eq!(
            primary.store.get_used_bytes() > 20 * MIB as u64,
            is_excessive
        );
    }
}

#[test]
fn pause_a_backfill_at_a_document_whose_terms_do_not_fit() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("t:large", "t", format_words(0..400_000)));
    primary.write_one(set_field("t:small", "t", "word"));
    set_free_bytes(&mut primary, MIB);
    let indexes = ["a", "b", "c", "d"].map(|name| DataCommand::Write(create_text_index(name)));
    primary.run_batch(&[indexes.to_vec()], &[]);
    primary.finish_background_work();
    assert!(
        get_index_info(&primary.store, "a")
            .backfill_progress
            .is_some()
    );
    assert_eq!(primary.write_one(set_point(1)), Reply::Integer(1));
    primary.write_one(delete_key("t:large"));
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "a");
    assert_eq!((info.backfill_progress, info.document_count), (None, 1));
}

#[test]
fn add_no_more_than_one_batch_beyond_the_limit_while_terms_accumulate() {
    let mut primary = Primary::new(1);
    let kind = create_vector_kind(ElementType::Float32, 2, Metric::L2);
    let definition = create_definition("i", "t:", vec![("t", FieldKind::Text), ("v", kind)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    // A table of whole entries would double from 25 to 50 MiB.
    set_free_bytes(&mut primary, 34 * MIB);
    let create_write = |number: usize| WriteCommand::HashSet {
        key: to_bytes(format!("t:{number}")),
        fields: vec![
            (
                "t".into(),
                format_words(number * 10_000..(number + 1) * 10_000).into(),
            ),
            ("v".into(), encode_vector(&[number as f32, 1.0])),
        ],
        replies_ok: false,
    };
    let mut replies = primary.write_all((0..100).map(create_write));
    assert_error_contains(replies.pop().unwrap(), "OOM");
    let max_bytes = primary.store.options.memory_limit_bytes + 8 * MIB as u64;
    assert!(primary.store.get_used_bytes() < max_bytes);
}

#[test]
fn refuse_a_record_whose_copies_exceed_the_free_memory_but_delete_any_key() {
    let mut primary = Primary::new(1);
    let long_key = "k".repeat(8 * MIB);
    let keys = || (0..20).map(|number| format!("{number}{}", "k".repeat(MIB)));
    primary.write_all(keys().map(|key| set_field(&key, "f", "1")));
    primary.write_one(set_field(&long_key, "f", "1"));
    set_free_memory(&mut primary, 0);
    let commands = || keys().map(|key| expire_key(&key));
    let mut results = primary.run_batch(&[commands().map(DataCommand::Write).collect()], &[]);
    assert_error_contains(results[0].replies.remove(0), "OOM the write needs");
    assert_eq!(primary.write_all(commands()), vec![Reply::Integer(1); 20]);
    assert_eq!(primary.write_one(delete_key(&long_key)), Reply::Integer(1));
}

#[test]
fn rewrite_few_documents_while_the_disk_has_nothing_to_spare() {
    let mut primary = Primary::new(1);
    let keys = || (0..20).map(|number| format!("w:{number}"));
    primary.write_all(["first", "second"].map(create_flat_index));
    // An indexed `f` stays in its document, so each rewrite stores 1 MiB. Payload is not rewritten.
    let definition = create_definition("text", "w:", vec![("f", FieldKind::Text)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    primary.write_all(keys().flat_map(|key| {
        let vector = set_field(&key, "v", encode_vector(&[1.0; DIMENSION]));
        [
            vector,
            set_field(&key, "f", vec![b' '; MIB]),
            set_field(&key, "note", "x"),
        ]
    }));
    let (old_record_count, mut limits) = (primary.log.len(), NodeLimits::default());
    limits.spare_disk_bytes = 0;
    primary.planner.set_node_limits(limits);
    let mut replies = primary.write_all(keys().map(|key| WriteCommand::HashDelete {
        key: to_bytes(key),
        fields: vec!["note".into()],
    }));
    assert_eq!(replies[0], Reply::Integer(1));
    assert_error_contains(replies.pop().unwrap(), "the disk can spare");
    let replies = primary.write_all([drop_index("second", false), delete_key("w:0")]);
    assert_eq!(replies, [Reply::OK, Reply::Integer(1)]);
    primary.finish_background_work();
    let records = primary.log[old_record_count..].iter();
    assert!(records.map(|(_, record)| record.len()).sum::<usize>() < 5 * MIB);
    // Records hold patches, so only the remaining table shows that the evacuation is throttled.
    assert_eq!(count_vector_tables(&primary), 2);
    primary.planner.set_node_limits(NodeLimits::default());
    primary.finish_background_work();
    assert_eq!(count_vector_tables(&primary), 1);
}

#[test]
fn start_a_training_only_when_its_memory_is_free() {
    let mut primary = Primary::new(1);
    primary.planner = Planner::with_background_training();
    set_free_memory(&mut primary, MIB as u64);
    let kind = create_vector_kind(ElementType::Float32, 64, Metric::L2);
    let definition = create_definition("i", "p:", vec![("v", kind)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    primary.write_all((0..1100).map(|number| {
        let values = (0..64).map(|index| ((number * 64 + index) as f32).powi(2).sin());
        set_field(
            &format!("p:{number}"),
            "v",
            encode_vector(&Vec::from_iter(values)),
        )
    }));
    let graph = primary.store.state.read().tables[0]
        .graph
        .load_full()
        .unwrap();
    primary.finish_background_work();
    assert!(graph.is_training_due());
    set_free_memory(&mut primary, u64::MAX);
    assert!(primary.planner.has_pending_work(&primary.store, 0));
    while graph.is_training_due() {
        primary.finish_background_work();
        std::thread::yield_now();
    }
}

#[test]
fn examine_idle_tables_again_after_a_record_or_a_deadline() {
    let mut primary = Primary::new(1);
    primary.restart_planner(SMALL_LIMITS);
    primary.write_all((0..100).map(set_point).chain([expire_key("p:1")]));
    let poll_work = |primary: &mut Primary, delay_ms| {
        (primary.planner).poll_pending_work(&primary.store, primary.now_unix_ms + delay_ms)
    };
    assert!(!poll_work(&mut primary, 0));
    assert!(poll_work(&mut primary, 1000));
    assert!(!poll_work(&mut primary, 0));
    primary.write_one(create_index("i", "p:"));
    assert!(poll_work(&mut primary, 0));
}

#[test]
fn charge_the_replies_of_a_transaction_that_writes() {
    let mut primary = Primary::new(1);
    primary.write_one(set_field("large", "f", vec![0; MIB]));
    let read = DataCommand::Read(ReadCommand::HashGetAll {
        key: "large".into(),
    });
    let mut transaction = vec![read; 20];
    transaction.push(DataCommand::Write(set_field("small", "f", "1")));
    let transactions = [transaction];
    // The planner leaves 256 MiB of a large machine to others.
    set_free_memory(&mut primary, (256 + 30) * MIB as u64);
    let mut replies = primary.run_batch(&transactions, &[]).remove(0).replies;
    assert_error_contains(replies.remove(20), "a voter can spare");
    assert_eq!(get_field(&primary.store, "small", "f"), Reply::Nil);
    set_free_memory(&mut primary, (256 + 50) * MIB as u64);
    assert_eq!(
        primary.run_batch(&transactions, &[])[0].replies[20],
        Reply::Integer(1)
    );
}

#[test]
fn refuse_to_decode_a_wide_hash_that_does_not_fit_the_process() {
    let mut primary = Primary::new(1);
    let fields = (0..200_000).map(|number| (to_bytes(number.to_string()), "1".into()));
    primary.write_one(WriteCommand::HashSet {
        key: "wide".into(),
        fields: fields.collect(),
        replies_ok: false,
    });
    set_free_memory(&mut primary, 0);
    let read = DataCommand::Read(ReadCommand::HashKeys { key: "wide".into() });
    let transaction = vec![read, DataCommand::Write(delete_key("absent"))];
    let mut replies = primary.run_batch(&[transaction], &[]).remove(0).replies;
    assert_error_contains(replies.remove(0), "a voter can spare");
    assert_eq!(primary.write_one(delete_key("wide")), Reply::Integer(1));
}

#[test]
fn evacuate_the_vector_of_a_wide_hash_only_if_its_fields_fit_the_process() {
    let mut primary = create_primary_with_vectors();
    let fields = (0..200_000).map(|number| (to_bytes(number.to_string()), "1".into()));
    primary.write_one(WriteCommand::HashSet {
        key: "w:0".into(),
        fields: fields.collect(),
        replies_ok: false,
    });
    primary.write_one(drop_index("first", false));
    set_free_memory(&mut primary, 0);
    primary.write_all((1..VECTOR_COUNT).map(|number| delete_key(&format!("w:{number}"))));
    for (free_memory_bytes, table_count) in [(0, 2), (u64::MAX, 1)] {
        set_free_memory(&mut primary, free_memory_bytes);
        primary.finish_background_work();
        assert_eq!(count_vector_tables(&primary), table_count);
    }
}
