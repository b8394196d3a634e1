//! Batches that are planned before the preceding records are applied. `random_history` covers their
//! commands.

use super::fixture::*;
use crate::*;
use bytes::Bytes;
use rand::prelude::*;
use std::sync::mpsc::sync_channel;
use vecgraft_model::*;

fn create_transactions(commands: impl IntoIterator<Item = WriteCommand>) -> Vec<Transaction> {
    Vec::from_iter((commands.into_iter()).map(|command| vec![DataCommand::Write(command)]))
}

fn submit_write(primary: &mut Primary, command: WriteCommand) -> Reply {
    primary.submit_batch(&create_transactions([command]))[0]
        .replies
        .remove(0)
}

fn increment_counter() -> WriteCommand {
    WriteCommand::HashIncrement {
        key: "counter".into(),
        field: "n".into(),
        increment: 1,
    }
}

fn create_indexed_primary() -> Primary {
    let mut primary = Primary::new(2);
    primary.write_all(
        [create_index("i", "p:")]
            .into_iter()
            .chain((0..100).map(set_point)),
    );
    primary.finish_background_work();
    primary
}

#[test]
fn skip_every_record_that_follows_a_lost_one() {
    let mut primary = create_indexed_primary();
    for number in 1..=4 {
        assert_eq!(
            submit_write(&mut primary, increment_counter()),
            Reply::Integer(number)
        );
        submit_write(&mut primary, set_point(100 + number as usize));
    }
    let records = std::mem::take(&mut primary.pending_records);
    assert_eq!(records.len(), 8);
    for record in records.into_iter().skip(1) {
        assert_eq!(primary.commit_entry(record), ApplyOutcome::Skipped);
    }
    assert_eq!(primary.write_one(increment_counter()), Reply::Integer(1));
    assert_eq!(primary.write_one(set_point(101)), Reply::Integer(1));
    check_derived_state(&primary.store);
}

#[test]
fn count_pending_records_against_the_memory_limit() {
    const VALUE_BYTES: usize = 1 << 20;
    let mut primary = Primary::new(1);
    primary.store.options.memory_limit_bytes = 4 * VALUE_BYTES as u64;
    let mut write_value = |number: usize| {
        submit_write(
            &mut primary,
            set_field(&number.to_string(), "f", vec![1; VALUE_BYTES]),
        )
    };
    let accepted_count = (0..16)
        .filter(|&number| write_value(number) == Reply::Integer(1))
        .count();
    assert!(
        (2..=4).contains(&accepted_count),
        "{accepted_count} writes were accepted"
    );
    assert_error_contains(write_value(16), "memory limit");
}

#[test]
fn plan_while_another_thread_applies() {
    let Primary {
        store,
        mut planner,
        log,
        now_unix_ms,
        ..
    } = create_indexed_primary();
    let (store, mut random) = (&store, StdRng::seed_from_u64(1));
    let (mut record_hash, mut ahead_count) = (store.get_cursor().record_hash, 0);
    std::thread::scope(|scope| {
        let (sender, receiver) = sync_channel::<Bytes>(6);
        let applier = scope.spawn(move || {
            for (record, log_index) in receiver.iter().zip(log.len() as u64 + 1..) {
                assert_eq!(
                    store.apply(log_index, &record).unwrap(),
                    ApplyOutcome::Applied
                );
            }
        });
        for round in 1..=500 {
            let commands = (0..8).map(|_| {
                let key = format!("p:{}", random.random_range(0..100));
                match random.random_range(0..4) {
                    0 => delete_key(&key),
                    1 => set_field(&key, "n", round.to_string()),
                    _ => set_field(
                        &key,
                        "v",
                        encode_vector(&[random.random_range(0..50) as f32, 2.0]),
                    ),
                }
            });
            let transactions =
                create_transactions([increment_counter()].into_iter().chain(commands));
            let batch = planner.plan_ahead(store, &transactions, now_unix_ms);
            ahead_count += usize::from(batch.is_some());
            let batch = batch.unwrap_or_else(|| {
                while store.get_cursor().record_hash != record_hash && !applier.is_finished() {
                    std::thread::yield_now();
                }
                planner.plan(store, &transactions, &[], now_unix_ms)
            });
            assert_eq!(batch.results[0].replies, [Reply::Integer(round)]);
            record_hash = compute_record_hash(batch.record.as_ref().unwrap());
            sender.send(batch.record.unwrap()).unwrap();
        }
    });
    assert!(
        ahead_count > 450,
        "{ahead_count} batches were planned ahead"
    );
    check_derived_state(store);
}
