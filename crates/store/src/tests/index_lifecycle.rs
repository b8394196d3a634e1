//! Backfill, drops and aliases.

use super::fixture::*;
use vecgraft_model::*;

fn create_unindexed_primary() -> Primary {
    let mut primary = Primary::new(4);
    primary.restart_planner(SMALL_LIMITS);
    primary.write_all((0..200).map(set_point));
    primary
}

fn count_tables(primary: &Primary) -> usize {
    primary.store.state.read().tables.len()
}

#[test]
fn continue_a_backfill_on_a_new_primary_and_count_invalid_documents() {
    let mut primary = create_unindexed_primary();
    primary.write_all([set_field("p:0", "v", "short"), set_field("p:1", "n", "x")]);
    primary.write_one(create_index("i", "p:"));
    assert!(
        get_index_info(&primary.store, "i")
            .backfill_progress
            .is_some()
    );
    let follower = create_store(9);
    primary.feed_follower(&follower);
    primary.store = follower;
    primary.restart_planner(SMALL_LIMITS);
    primary.finish_background_work();
    let info = get_index_info(&primary.store, "i");
    assert_eq!(
        (
            info.backfill_progress,
            info.document_count,
            info.indexing_failure_count
        ),
        (None, 198, 2)
    );
    assert_eq!(
        get_field(&primary.store, "p:0", "v"),
        Reply::Bulk("short".into())
    );

    primary.write_one(set_field("p:1", "n", "1"));
    let info = get_index_info(&primary.store, "i");
    assert_eq!(
        (
            info.vector_fields[0].live_count,
            info.indexing_failure_count
        ),
        (199, 1)
    );
}

#[test]
fn finish_a_backfill_while_every_batch_adds_a_field() {
    let mut primary = create_unindexed_primary();
    primary.write_all((0..200).map(|number| set_field(&format!("p:{number}"), "f3", "1")));
    primary.write_one(create_index("i", "p:"));
    let is_filling = |primary: &Primary| {
        let catalog = primary.store.state.read().catalog.clone();
        !catalog.is_index_ready(&catalog.indexes[0])
    };
    let mut field_count = 0;
    while is_filling(&primary) {
        assert!(field_count < 500, "the backfill does not advance");
        let name = format!("f{field_count}");
        primary.write_one(WriteCommand::AddFields {
            index_name: "i".into(),
            fields: create_definition("", "", vec![(&name, FieldKind::Numeric)]).fields,
        });
        field_count += 1;
    }
    assert!(field_count > 3);
    primary.finish_background_work();
    let request = SearchRequest {
        index_name: "i".into(),
        filter: Filter::Missing {
            attribute: "f3".into(),
        },
        ..SearchRequest::default()
    };
    let Reply::Search(response) = read_one(&primary.store, ReadCommand::Search(request.into()))
    else {
        panic!("the search has failed");
    };
    assert_eq!(response.total_count, 0);
}

#[test]
fn finish_a_small_backfill_before_a_large_one() {
    for is_same_batch in [false, true] {
        let mut primary = create_unindexed_primary();
        primary.planner.limits.scanned_slot_count = 64;
        primary.write_one(set_field("q:1", "n", "1"));
        let commands = [create_index("large", "p:"), create_index("small", "q:")];
        for batch in commands.chunks(1 + usize::from(is_same_batch)) {
            primary.write_all(batch.to_vec());
        }
        let get_progress = |store: &_, name| get_index_info(store, name).backfill_progress;
        while get_progress(&primary.store, "small").is_some() {
            primary.run_batch(&[], &[]);
        }
        let follower = create_store(3);
        primary.feed_follower(&follower);
        assert!(get_progress(&follower, "large").is_some());
        assert_eq!(get_progress(&follower, "small"), None);
        assert_eq!(get_index_info(&follower, "small").document_count, 1);
        primary.finish_background_work();
        assert_eq!(get_index_info(&primary.store, "large").document_count, 200);
    }
}

#[test]
fn finish_a_small_backfill_before_the_deletion_of_an_unrelated_index() {
    let mut primary = create_unindexed_primary();
    primary.planner.limits.scanned_slot_count = 64;
    primary.write_all([create_index("large", "p:"), set_field("q:1", "n", "1")]);
    primary.finish_background_work();
    primary.write_all([drop_index("large", true), create_index("small", "q:")]);
    while (get_index_info(&primary.store, "small").backfill_progress).is_some() {
        primary.run_batch(&[], &[]);
    }
    assert!(!primary.store.state.read().catalog.deletions.is_empty());
    assert_eq!(get_index_info(&primary.store, "small").document_count, 1);
    primary.finish_background_work();
    assert_eq!(primary.store.get_key_count(), 1);
    check_derived_state(&primary.store);
}

/// The old version has the same tag, but no row in the filter index.
#[test]
fn index_the_unchanged_tag_of_a_document_that_was_not_a_member() {
    let mut primary = Primary::new(2);
    let keys = ["p:plain", "p:vector", "p:deleted"];
    primary.write_all(keys.map(|key| set_field(key, "t", "a")));
    primary.write_one(set_field("p:vector", "v", encode_vector(&[0.0, 1.0])));
    let tag_kind = FieldKind::Tag {
        separator: b',',
        is_case_sensitive: false,
    };
    let vector_kind = create_vector_kind(ElementType::Float32, 2, Metric::L2);
    let mut definition = create_definition("i", "p:", vec![("t", tag_kind), ("v", vector_kind)]);
    definition.skips_initial_scan = true;
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    primary.write_one(delete_key("p:deleted"));
    assert_eq!(get_index_info(&primary.store, "i").document_count, 0);

    primary.write_all(keys[..2].iter().map(|key| set_field(key, "other", "1")));
    let request = SearchRequest {
        index_name: "i".into(),
        filter: Filter::Tag {
            attribute: "t".into(),
            tags: vec!["a".into()],
        },
        knn: None,
        projection: Projection::KeysOnly,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 10,
    };
    let reply = read_one(&primary.store, ReadCommand::Search(request.into()));
    assert!(
        matches!(&reply, Reply::Search(response) if response.total_count == 2),
        "{reply:?}"
    );
}

#[test]
fn hide_dropped_documents_before_they_are_removed() {
    let mut primary = create_unindexed_primary();
    primary.write_all([create_index("i", "p:"), set_field("other", "f", "1")]);
    primary.finish_background_work();
    primary.write_all([
        drop_index("i", true),
        create_index("i", "p:"),
        set_field("p:150", "n", "1"),
    ]);
    assert!(!primary.store.state.read().catalog.deletions.is_empty());
    for _ in 0..2 {
        assert_eq!(primary.store.get_key_count(), 2);
        assert_eq!(get_field(&primary.store, "p:150", "v"), Reply::Nil);
        assert_eq!(get_field(&primary.store, "p:151", "v"), Reply::Nil);
        assert_eq!(get_index_info(&primary.store, "i").document_count, 1);
        primary.finish_background_work();
    }
    assert_eq!(count_tables(&primary), 1);
}

#[test]
fn keep_vectors_after_a_drop_and_free_their_table_once_it_is_sparse() {
    let mut primary = create_unindexed_primary();
    primary.write_one(create_index("i", "p:"));
    primary.finish_background_work();
    primary.write_one(drop_index("i", false));
    primary.finish_background_work();
    assert_eq!(count_tables(&primary), 1);
    assert_eq!(
        get_field(&primary.store, "p:7", "v"),
        Reply::Bulk(encode_vector(&[7.0, 1.0]))
    );
    primary.write_all((10..200).map(|number| delete_key(&format!("p:{number}"))));
    primary.finish_background_work();
    assert_eq!(count_tables(&primary), 0);
    assert_eq!(
        get_field(&primary.store, "p:7", "v"),
        Reply::Bulk(encode_vector(&[7.0, 1.0]))
    );
}

#[test]
fn index_a_former_vector_field_as_text() {
    let mut primary = Primary::new(2);
    let text_index = WriteCommand::CreateIndex(Box::new(create_definition(
        "t",
        "p",
        vec![("v", FieldKind::Text)],
    )));
    primary.write_all([create_index("i", "p:"), set_field("p:1", "v", "abcdefgh")]);
    assert_error_contains(
        primary.write_one(text_index.clone()),
        "cannot be both a VECTOR and another type",
    );
    primary.write_all([drop_index("i", false), text_index]);
    primary.finish_background_work();
    assert_eq!(count_tables(&primary), 0);
    assert_eq!(
        get_field(&primary.store, "p:1", "v"),
        Reply::Bulk("abcdefgh".into())
    );
}

#[test]
fn resolve_and_swap_aliases() {
    let mut primary = Primary::new(1);
    let set_alias = |index_name: &str, may_replace| WriteCommand::SetAlias {
        alias: "a".into(),
        index_name: to_bytes(index_name),
        may_replace,
    };
    primary.write_all([
        create_index("old", "p:"),
        create_index("new", "q:"),
        set_alias("old", false),
    ]);
    assert_eq!(get_index_info(&primary.store, "a").definition.name, "old");
    assert_error_contains(
        primary.write_one(set_alias("new", false)),
        "Alias already exists",
    );
    assert_error_contains(
        primary.write_one(set_alias("absent", true)),
        "Unknown Index name",
    );
    assert_error_contains(
        primary.write_one(create_index("a", "")),
        "Index already exists",
    );
    assert_eq!(primary.write_one(set_alias("new", true)), Reply::OK);
    assert_eq!(get_index_info(&primary.store, "a").definition.name, "new");
    assert_eq!(primary.write_one(drop_index("a", false)), Reply::OK);
    assert_error_contains(
        primary.write_one(WriteCommand::DeleteAlias { alias: "a".into() }),
        "Alias does not exist",
    );
    assert_eq!(
        read_one(&primary.store, ReadCommand::ListIndexes),
        Reply::Array(vec![Reply::Bulk("old".into())])
    );
}

#[test]
fn limit_the_vector_fields_of_all_indexes() {
    let mut primary = Primary::new(1);
    // Its payload table does not count.
    primary.write_one(set_field("note", "text", "x".repeat(1000)));
    assert_eq!(count_tables(&primary), 1);
    let names = Vec::from_iter((0..MAX_FIELD_COUNT).map(|number| format!("v{number}")));
    let kind = create_vector_kind(ElementType::Float32, 2, Metric::L2);
    for number in 0..8 {
        let fields = names.iter().map(|name| (&name[..], kind.clone())).collect();
        let definition = create_definition(&format!("i{number}"), "q:", fields);
        assert_eq!(
            primary.write_one(WriteCommand::CreateIndex(definition.into())),
            Reply::OK
        );
    }
    let reply = primary.write_one(create_index("j", "p:"));
    assert_error_contains(reply, "is 2049: expected at most 2048");
    primary.write_one(drop_index("i0", false));
    assert_eq!(primary.write_one(create_index("j", "p:")), Reply::OK);
}
