//! Reads between the holds of the locks in which records are written.

use super::fixture::*;
use super::pinned_reads::sort_keys;
use crate::*;
use rand::prelude::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use vecgraft_filter::HoldPolicy;
use vecgraft_model::*;
use vecgraft_search::PinnedSource;

const KEY_COUNT: usize = 40;
const WORD_COUNT: usize = 6;

/// Calls `check_reads` after every document, value and term.
struct CheckedHolds<'a, Check> {
    store: &'a Store,
    check_reads: Check,
    pause_count: AtomicUsize,
}

impl<Check: Fn() + Sync> HoldPolicy for CheckedHolds<'_, Check> {
    fn get_max_edit_count(&self) -> usize {
        1
    }

    fn finish_hold(&self) {
        if !self.store.state.is_locked_exclusive() {
            self.pause_count.fetch_add(1, Relaxed);
            (self.check_reads)();
        }
    }
}

/// Applies the records that `follower` lacks, and returns the number of pauses in which it could read.
fn apply_with_pauses(primary: &Primary, follower: &Store, check_reads: impl Fn() + Sync) -> usize {
    let entries = &primary.log[follower.get_cursor().log_index as usize..];
    let entries = Vec::from_iter(entries.iter().map(|(index, record)| (*index, &record[..])));
    let policy = CheckedHolds {
        store: follower,
        check_reads,
        pause_count: AtomicUsize::new(0),
    };
    follower.apply_with(&entries, &policy).unwrap();
    policy.pause_count.into_inner()
}

/// Omits what `FT.INFO` takes from the graph, which differs on a node that has rebuilt it.
fn normalize_reply(mut reply: Reply) -> Reply {
    if let Reply::IndexInfo(info) = &mut reply {
        for field in &mut info.vector_fields {
            (
                field.dead_count,
                field.slot_count,
                field.has_background_work,
            ) = (0, 0, false);
        }
    }
    sort_keys(reply)
}

fn check_replies(
    actual: TransactionResult,
    expected: &TransactionResult,
    commands: &[ReadCommand],
) {
    assert_eq!(actual.position, expected.position);
    for ((actual, expected), command) in actual
        .replies
        .into_iter()
        .zip(&expected.replies)
        .zip(commands)
    {
        assert!(!matches!(expected, Reply::Error(_)), "{expected:?}");
        assert_eq!(
            normalize_reply(actual),
            normalize_reply(expected.clone()),
            "{command:?}"
        );
    }
}

fn generate_write(random: &mut StdRng) -> WriteCommand {
    let key = format!("p:{}", random.random_range(0..KEY_COUNT));
    let numbers = [(); 4].map(|()| random.random_range(0..WORD_COUNT));
    let words = Vec::from_iter(
        numbers[..1 + numbers[3] % 3]
            .iter()
            .map(|number| format!("w{number}")),
    );
    let field = *["text", "tag", "v", "w"].choose(random).unwrap();
    match (random.random_range(0..10), field) {
        (0, _) => delete_key(&key),
        (1, _) => WriteCommand::HashDelete {
            key: to_bytes(key),
            fields: vec![field.into()],
        },
        (2, _) => WriteCommand::Expire {
            key: to_bytes(key),
            time: ExpiryTime::UnixMs(1_000_000 + 20 * random.random_range(1..5)),
            conditions: ExpiryConditions::default(),
        },
        (_, "text" | "tag") => set_field(&key, field, words.join(",")),
        _ => set_field(
            &key,
            field,
            encode_vector(&[numbers[0] as f32, numbers[1] as f32]),
        ),
    }
}

fn list_reads() -> Vec<ReadCommand> {
    let mut filters = vec![
        Filter::All,
        Filter::Missing {
            attribute: "text".into(),
        },
    ];
    for word in (0..WORD_COUNT).map(|number| to_bytes(format!("w{number}"))) {
        let text = Filter::Text {
            attributes: Vec::new(),
            phrase: word.clone(),
            form: TextForm::Quoted,
        };
        let tag = Filter::Tag {
            attribute: "tag".into(),
            tags: vec![word],
        };
        filters.extend([text, Filter::Not(tag.into())]);
    }
    let mut commands = vec![
        ReadCommand::DatabaseSize,
        ReadCommand::IndexInfo {
            index_name: "i".into(),
        },
        ReadCommand::Keys {
            pattern: "*".into(),
        },
    ];
    commands.extend((0..KEY_COUNT).map(|number| ReadCommand::HashGetAll {
        key: format!("p:{number}").into(),
    }));
    for (filter, attribute) in filters
        .iter()
        .flat_map(|filter| [None, Some("v"), Some("w")].map(|own| (filter, own)))
    {
        commands.push(ReadCommand::Search(Box::new(SearchRequest {
            index_name: "i".into(),
            filter: filter.clone(),
            knn: attribute.map(|attribute| KnnClause {
                attribute: attribute.into(),
                neighbor_count: 4,
                vector: encode_vector(&[2.1, 3.3]),
                score_field: None,
                ef_runtime: None,
                epsilon: 0.0,
            }),
            projection: Projection::AllFields,
            timeout: None,
            scoring: Default::default(),
            sort_order: None,
            offset: 0,
            limit: KEY_COUNT,
        })));
    }
    // Each count and length of the statistics is in these scores.
    let scored_searches = Vec::from_iter(commands.iter().filter_map(|command| {
        let mut search = command.get_search()?.clone();
        let Filter::Text { .. } = search.filter else {
            return None;
        };
        let prefix = Filter::Text {
            attributes: Vec::new(),
            phrase: "w".into(),
            form: TextForm::Partial(Affix::Prefix),
        };
        search.filter = Filter::And(vec![Filter::Optional(search.filter.into()), prefix]);
        (search.scoring.usage, search.limit) = (ScoreUse::Reply, 2);
        Some(ReadCommand::Search(search.into()))
    }));
    commands.extend(scored_searches.into_iter().take(3));
    commands
}

#[test]
fn answer_at_the_earlier_position_until_the_last_slice_of_a_record() {
    let (mut primary, mut random) = (Primary::new(2), StdRng::seed_from_u64(1));
    primary.restart_planner(SMALL_LIMITS);
    let tag_kind = FieldKind::Tag {
        separator: b',',
        is_case_sensitive: false,
    };
    let vector_kind = create_vector_kind(ElementType::Float32, 2, Metric::L2);
    let fields = vec![
        ("text", FieldKind::Text),
        ("tag", tag_kind),
        ("v", vector_kind.clone()),
        ("w", vector_kind),
    ];
    primary.write_one(WriteCommand::CreateIndex(
        create_definition("i", "p:", fields).into(),
    ));
    primary.finish_background_work();
    let (commands, followers) = (&list_reads()[..], [1, 5].map(create_store));
    followers
        .iter()
        .for_each(|follower| primary.feed_follower(follower));
    followers[1].rebuild_graphs();
    let (mut pause_count, mut hiding_record_count) = (0, 0);
    for record_count in 1..=110 {
        primary.now_unix_ms += 1;
        let old_times = primary.store.state.read().catalog.expired_times.clone();
        let (expected, old_length) = (primary.store.read(commands), primary.log.len());
        primary.write_all((0..12).map(|_| generate_write(&mut random)));
        assert_eq!(primary.log.len(), old_length + 1);
        hiding_record_count +=
            usize::from(primary.store.state.read().catalog.expired_times != old_times);
        for follower in &followers {
            let earlier_read = PinnedSource::pin_position(follower, commands).unwrap();
            let check_reads = || check_replies(follower.read(commands), &expected, commands);
            let new_pause_count = apply_with_pauses(&primary, follower, check_reads);
            assert!(new_pause_count > 0);
            pause_count += new_pause_count;
            check_replies(
                earlier_read.execute_commands(commands).unwrap(),
                &expected,
                commands,
            );
            check_replies(
                follower.read(commands),
                &primary.store.read(commands),
                commands,
            );
            check_derived_state(follower);
        }
        assert!(record_count < 60 || pause_count > 1000, "{pause_count}");
    }
    assert!(hiding_record_count > 0);
}

#[test]
fn estimate_the_matches_of_the_earlier_position_while_a_text_is_indexed() {
    const POINT_COUNT: usize = 1100;
    const DIMENSION: usize = 128;
    let (mut primary, follower) = (Primary::new(1), create_store(1));
    let vector_kind = create_vector_kind(ElementType::Float32, DIMENSION as u32, Metric::L2);
    let fields = vec![("text", FieldKind::Text), ("v", vector_kind)];
    primary.write_one(WriteCommand::CreateIndex(
        create_definition("i", "p:", fields).into(),
    ));
    let create_vector = |number: usize| encode_vector(&[number as f32; DIMENSION]);
    let set_vector = |number, value| set_field(&format!("p:{number}"), "v", create_vector(value));
    let set_text = |number, text| set_field(&format!("p:{number}"), "text", text);
    primary.write_all((0..POINT_COUNT).flat_map(|number| {
        [
            set_vector(number, number),
            set_text(number, ["a b", "c d"][number % 2]),
        ]
    }));
    primary.finish_background_work();
    primary.feed_follower(&follower);
    let request = &SearchRequest {
        index_name: "i".into(),
        filter: Filter::Text {
            attributes: Vec::new(),
            phrase: "b".into(),
            form: TextForm::Quoted,
        },
        knn: Some(KnnClause {
            attribute: "v".into(),
            neighbor_count: 4,
            vector: create_vector(7),
            score_field: None,
            ef_runtime: Some(8),
            epsilon: 0.0,
        }),
        projection: Projection::AllFields,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 4,
    };
    let writes = [
        set_text(0, "e f"),
        set_text(1, "a b"),
        set_vector(2, 9999),
        delete_key("p:4"),
    ];
    let estimate_matches = || {
        let mut context = SearchContext::default();
        (follower.search(request, &mut context, &mut SearchResponse::default())).unwrap();
        context.estimated_match_count.unwrap()
    };
    let expected = estimate_matches();
    primary.write_all(writes);
    primary.write_all([
        set_text(0, "b b"),
        set_text(1, "c"),
        set_vector(POINT_COUNT, 5),
    ]);
    let check_estimate = || assert_eq!(estimate_matches(), expected);
    assert!(apply_with_pauses(&primary, &follower, check_estimate) >= 10);
}

#[test]
fn plan_a_large_transaction_and_a_change_of_an_index_as_two_records() {
    let large_write = Vec::from_iter((0..5000).map(|number| DataCommand::Write(set_point(number))));
    let creation = vec![DataCommand::Write(create_index("i", "other:"))];
    let mut transactions = [large_write, creation];
    for _ in 0..2 {
        assert_eq!(
            Primary::new(1).plan_batch(&transactions, &[]).results.len(),
            1
        );
        transactions.reverse();
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn serve_reads_during_a_large_transaction_that_creates_an_index() {
    let (mut primary, follower) = (Primary::new(1), create_store(1));
    let transaction = [create_index("i", "p:"), set_point(1)].map(DataCommand::Write);
    primary.run_batch(&[transaction.into()], &[]);
    let commands = &[ReadCommand::DatabaseSize];
    let expected = follower.read(commands);
    let check_reads = || check_replies(follower.read(commands), &expected, commands);
    let pause_count = apply_with_pauses(&primary, &follower, check_reads);
    assert!(pause_count > 0, "known issue: it takes one hold");
}

#[test]
fn plan_nothing_ahead_during_or_after_the_first_record_of_a_successor() {
    let (mut deposed, mut successor) = (Primary::new(1), Primary::new(1));
    let create_transaction = |number| [vec![DataCommand::Write(set_point(number))]];
    deposed.submit_batch(&create_transaction(0));
    let leadership = Maintenance::BeginLeadership {
        nonce: 1,
        is_forced: false,
    };
    successor.run_batch(&[1, 2].map(create_transaction).concat(), &[leadership]);
    let (store, planner) = (&deposed.store, std::sync::Mutex::new(deposed.planner));
    let check_refusal = || {
        let batch = (planner.lock().unwrap()).plan_ahead(store, &create_transaction(3), 0);
        assert!(batch.is_none());
    };
    assert!(apply_with_pauses(&successor, store, check_refusal) > 0);
    check_refusal();
}
