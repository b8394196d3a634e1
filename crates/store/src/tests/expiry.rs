//! Expired keys that are hidden but still stored.

use crate::tests::fixture::*;
use crate::{ExecuteReads, ReadScheduler, Store, run_scheduled};
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_search::PinnedSource;

const KEY_COUNT: usize = 60;
const LIVE_KEY_COUNT: u64 = 10;
const TIME_TO_LIVE_MS: u64 = 1000;

fn expire_key(key: &str, delay_ms: u64) -> WriteCommand {
    WriteCommand::Expire {
        key: to_bytes(key),
        time: ExpiryTime::RelativeMs(delay_ms as i64),
        conditions: ExpiryConditions::default(),
    }
}

/// The keys from `p:10` on are due, but no batch has run since.
fn create_primary_with_due_keys() -> Primary {
    let mut primary = Primary::new(3);
    primary.write_all([create_index("i", "p:"), create_index("ones", "p:1")]);
    primary.write_all((0..KEY_COUNT).map(set_point));
    let numbers = LIVE_KEY_COUNT as usize..KEY_COUNT;
    primary.write_all(numbers.map(|number| expire_key(&format!("p:{number}"), TIME_TO_LIVE_MS)));
    primary.finish_background_work();
    primary.restart_planner(SMALL_LIMITS);
    primary.now_unix_ms += TIME_TO_LIVE_MS;
    primary
}

fn create_search(neighbor_count: Option<usize>) -> ReadCommand {
    let create_clause = |neighbor_count| KnnClause {
        attribute: "v".into(),
        neighbor_count,
        vector: encode_vector(&[30.0, 1.0]),
        score_field: None,
        ef_runtime: None,
        epsilon: 0.0,
    };
    ReadCommand::Search(Box::new(SearchRequest {
        index_name: "i".into(),
        filter: Filter::All,
        knn: neighbor_count.map(create_clause),
        projection: Projection::AllFields,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: KEY_COUNT,
    }))
}

fn list_hit_keys(reply: &Reply) -> Vec<&[u8]> {
    let Reply::Search(response) = reply else {
        panic!("expected a search response, got {reply:?}");
    };
    Vec::from_iter((0..response.get_hit_count()).map(|index| response.get_key(index)))
}

#[test]
fn count_only_live_keys_in_the_batch_that_hides_the_others() {
    let mut primary = create_primary_with_due_keys();
    let count_keys = DataCommand::Read(ReadCommand::DatabaseSize);
    let transaction = vec![
        count_keys.clone(),
        DataCommand::Write(set_field("p:20", "n", "1")),
        count_keys.clone(),
        DataCommand::Write(drop_index("ones", true)),
        count_keys,
    ];
    let replies = primary.run_batch(&[transaction], &[]).remove(0).replies;
    let counts = [0, 2, 4].map(|index| replies[index].clone());
    assert_eq!(counts, [10, 11, 10].map(Reply::Integer));
    assert_eq!(get_field(&primary.store, "p:20", "v"), Reply::Nil);
    while primary
        .planner
        .has_pending_work(&primary.store, primary.now_unix_ms)
    {
        assert_eq!(primary.store.get_key_count(), 10);
        assert_eq!(get_index_info(&primary.store, "i").document_count, 10);
        primary.run_batch(&[], &[]);
    }
    assert!(!primary.store.state.read().catalog.has_expired_documents());
    check_derived_state(&primary.store);
}

#[test]
fn answer_at_the_pinned_position_while_keys_are_hidden_and_deleted() {
    let commands = [
        create_search(Some(3)),
        create_search(None),
        ReadCommand::HashGetAll { key: "p:30".into() },
    ];
    for (batch_count, nearest_key, hit_count) in [(0, "p:30", KEY_COUNT), (1, "p:9", 10)] {
        for later_batch_count in [1, 5, 2 * KEY_COUNT] {
            let mut primary = create_primary_with_due_keys();
            (0..batch_count).for_each(|_| _ = primary.run_batch(&[], &[]));
            let follower = create_store(7);
            follower.redo(&primary.log).unwrap();
            let expected = primary.store.read(&commands);
            assert_eq!(
                list_hit_keys(&expected.replies[0])[0],
                nearest_key.as_bytes()
            );
            assert_eq!(list_hit_keys(&expected.replies[1]).len(), hit_count);
            let source = PinnedSource::pin_position(&follower, &commands).unwrap();
            (0..later_batch_count).for_each(|_| _ = primary.run_batch(&[], &[]));
            primary.feed_follower(&follower);
            assert_eq!(source.execute_commands(&commands).unwrap(), expected);
        }
    }
}

#[test]
fn score_equally_before_and_after_hidden_keys_are_deleted() {
    let mut primary = Primary::new(3);
    let definition = create_definition("i", "p:", vec![("text", FieldKind::Text)]);
    primary.write_one(WriteCommand::CreateIndex(definition.into()));
    let get_key = |number: usize| format!("p:{number}");
    let get_text = |number: usize| format!("red{}", " shoe".repeat(number % 7));
    primary.write_all((0..KEY_COUNT).map(|own| set_field(&get_key(own), "text", get_text(own))));
    let numbers = LIVE_KEY_COUNT as usize..KEY_COUNT;
    primary.write_all(numbers.map(|number| expire_key(&get_key(number), TIME_TO_LIVE_MS)));
    primary.finish_background_work();
    primary.restart_planner(SMALL_LIMITS);
    primary.now_unix_ms += TIME_TO_LIVE_MS;
    primary.run_batch(&[], &[]);
    assert!(primary.store.state.read().catalog.has_expired_documents());
    let commands = [ReadCommand::Search(Box::new(SearchRequest {
        index_name: "i".into(),
        filter: Filter::Text {
            attributes: Vec::new(),
            phrase: "shoe".into(),
            form: TextForm::Quoted,
        },
        scoring: Scoring {
            usage: ScoreUse::Reply,
            ..Scoring::default()
        },
        ..SearchRequest::default()
    }))];
    let get_scores = |result: TransactionResult| match &result.replies[0] {
        Reply::Search(response) => response.scores.clone().unwrap(),
        reply => panic!("expected a search response, got {reply:?}"),
    };
    let store = create_store(7);
    store.redo(&primary.log).unwrap();
    let hidden_scores = get_scores(store.read(&commands));
    let source = PinnedSource::pin_position(&store, &commands).unwrap();
    primary.finish_background_work();
    primary.feed_follower(&store);
    let expected_scores = get_scores(store.read(&commands));
    assert_eq!(expected_scores.len(), 8);
    assert_eq!(hidden_scores, expected_scores);
    assert_eq!(
        get_scores(source.execute_commands(&commands).unwrap()),
        expected_scores
    );
}

#[test]
fn neither_revive_nor_lose_a_key_when_the_clock_steps_back() {
    let mut primary = create_primary_with_due_keys();
    primary.run_batch(&[], &[]);
    primary.now_unix_ms -= 60_000;
    primary.write_all([expire_key("p:1", 10), expire_key("p:2", 5000)]);
    assert_eq!(primary.store.get_key_count(), LIVE_KEY_COUNT);
    let get_ttl = DataCommand::Read(ReadCommand::TimeToLive {
        key: "p:2".into(),
        in_milliseconds: true,
    });
    let results = primary.run_batch(&[vec![get_ttl]], &[]);
    assert_eq!(results[0].replies, [Reply::Integer(5000)]);
    // A key expires on time both before and after the hidden keys are deleted.
    primary.now_unix_ms += 10;
    primary.run_batch(&[], &[]);
    assert!(primary.store.state.read().catalog.has_expired_documents());
    assert_eq!(primary.store.get_key_count(), LIVE_KEY_COUNT - 1);
    primary.finish_background_work();
    primary.now_unix_ms += 4989;
    primary.finish_background_work();
    assert_eq!(primary.store.get_key_count(), LIVE_KEY_COUNT - 1);
    primary.now_unix_ms += 1;
    primary.write_one(set_field("p:1", "n", "1"));
    assert_eq!(get_field(&primary.store, "p:2", "v"), Reply::Nil);
    check_derived_state(&primary.store);
}

/// The live keys got one deadline after the clock stepped back, and it has just passed.
fn create_primary_with_flagged_due_keys() -> Primary {
    let mut primary = create_primary_with_due_keys();
    primary.run_batch(&[], &[]);
    primary.now_unix_ms -= 60_000;
    primary.write_all((0..LIVE_KEY_COUNT).map(|number| expire_key(&format!("p:{number}"), 10)));
    primary.now_unix_ms += 10;
    primary
}

#[test]
fn keep_a_write_to_a_key_that_became_due_after_the_clock_stepped_back() {
    let mut primary = create_primary_with_flagged_due_keys();
    let keys = (0..LIVE_KEY_COUNT).map(|number| format!("p:{number}"));
    primary.write_all(keys.map(|key| set_field(&key, "n", "1")));
    primary.finish_background_work();
    assert_eq!(primary.store.get_key_count(), LIVE_KEY_COUNT);
    assert_eq!(get_field(&primary.store, "p:1", "v"), Reply::Nil);
}

#[test]
fn hide_at_one_position_the_keys_that_are_due_after_each_step_back_of_the_clock() {
    const GROUP_SIZE: usize = 12;
    let mut primary = Primary::new(3);
    primary.write_one(create_index("i", "p:"));
    primary.write_all((0..KEY_COUNT).map(set_point));
    primary.restart_planner(SMALL_LIMITS);
    let follower = create_store(7);
    for live_count in (0..KEY_COUNT).step_by(GROUP_SIZE).rev() {
        primary.now_unix_ms -= 60_000;
        let numbers = live_count..live_count + GROUP_SIZE;
        primary.write_all(numbers.map(|number| expire_key(&format!("p:{number}"), 10)));
        for (delay_ms, expected_count) in [(9, live_count + GROUP_SIZE), (1, live_count)] {
            primary.now_unix_ms += delay_ms;
            primary.run_batch(&[], &[]);
            follower.redo(&primary.log).unwrap();
            for store in [&primary.store, &follower] {
                let info = get_index_info(store, "i");
                let counts = [
                    store.get_key_count(),
                    info.document_count,
                    info.vector_fields[0].live_count,
                    list_hit_keys(&read_one(store, create_search(None))).len() as u64,
                    list_hit_keys(&read_one(store, create_search(Some(KEY_COUNT)))).len() as u64,
                ];
                assert_eq!(counts, [expected_count as u64; 5]);
            }
        }
    }
    primary.finish_background_work();
    let state = primary.store.state.read();
    assert!(!state.catalog.has_expired_documents());
    assert_eq!(state.keyspace.count_keys(&state.catalog), 0);
}

/// Applies the deletes of the hidden keys between two steps of a read.
struct DeletingScheduler {
    primary: Primary,
    follower: Arc<Store>,
    remaining_step_count: isize,
}

impl ReadScheduler for DeletingScheduler {
    fn is_due(&self) -> bool {
        true
    }

    fn schedule_read(&mut self) -> bool {
        self.remaining_step_count -= 1;
        if self.remaining_step_count == 0 {
            self.primary.feed_follower(&self.follower);
        }
        true
    }
}

#[test]
fn count_exactly_if_hidden_keys_are_deleted_after_any_step_of_a_search() {
    for step_count in 1.. {
        let mut primary = create_primary_with_due_keys();
        primary.run_batch(&[], &[]);
        let store = Arc::new(create_store(3));
        primary.feed_follower(&store);
        primary.finish_background_work();
        assert!(store.state.read().catalog.has_expired_documents());
        let expected = read_one(&store, create_search(None));
        let scheduler = DeletingScheduler {
            primary,
            follower: store.clone(),
            remaining_step_count: step_count,
        };
        let (scheduler, actual) =
            run_scheduled(scheduler, || read_one(&store, create_search(None)));
        assert_eq!(actual, expected, "step_count {step_count}");
        if scheduler.remaining_step_count > 0 {
            break;
        }
    }
}
