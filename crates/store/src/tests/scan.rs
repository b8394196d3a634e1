//! The guarantees of `SCAN`.

use super::fixture::*;
use crate::Store;
use bytes::Bytes;
use std::collections::BTreeSet;
use vecgraft_model::*;

fn parse_page(reply: Reply) -> (u64, Vec<Bytes>) {
    let Reply::Array(parts) = reply else {
        panic!("SCAN replied {reply:?}")
    };
    let [Reply::Bulk(cursor), Reply::Array(keys)] = &parts[..] else {
        panic!("SCAN replied {parts:?}")
    };
    let keys = keys.iter().map(|key| match key {
        Reply::Bulk(key) => key.clone(),
        _ => panic!("SCAN replied {key:?}"),
    });
    (
        str::from_utf8(cursor).unwrap().parse().unwrap(),
        keys.collect(),
    )
}

fn scan_page(store: &Store, cursor: u64, pattern: &str) -> (u64, Vec<Bytes>) {
    parse_page(read_one(
        store,
        ReadCommand::Scan {
            cursor,
            pattern: Some(to_bytes(pattern)),
            count: 50,
        },
    ))
}

#[test]
fn return_every_undeleted_key_once_across_growth_and_nodes() {
    let mut primary = Primary::new(1);
    let followers = [create_store(7), create_store(1024)];
    primary.write_all((0..3000).map(set_point));
    let (mut cursor, mut keys) = (0, Vec::new());
    for step in 0.. {
        primary.write_all((0..40).map(|index| set_field(&format!("new:{step}:{index}"), "f", "1")));
        primary.write_one(delete_key(&format!("new:{}:0", step / 2)));
        followers
            .iter()
            .for_each(|follower| primary.feed_follower(follower));
        let (next_cursor, page) = scan_page(
            followers.get(step % 3).unwrap_or(&primary.store),
            cursor,
            "[p]:*",
        );
        keys.extend(page);
        cursor = next_cursor;
        if cursor == 0 {
            break;
        }
    }
    assert_eq!(keys.len(), 3000);
    assert_eq!(BTreeSet::from_iter(keys).len(), 3000);
}

#[test]
fn end_at_once_on_an_empty_store_or_an_invalid_cursor() {
    assert_eq!(scan_page(&create_store(1024), 0, "*"), (0, vec![]));
    assert_eq!(scan_page(&create_store(1), u64::MAX, "*"), (0, vec![]));
}

#[test]
fn see_earlier_writes_of_the_transaction() {
    let mut primary = Primary::new(3);
    primary.write_all([set_point(1), set_point(2)]);
    let transaction = vec![
        DataCommand::Write(delete_key("p:1")),
        DataCommand::Write(set_point(3)),
        DataCommand::Read(ReadCommand::Scan {
            cursor: 0,
            pattern: None,
            count: 10,
        }),
    ];
    let (cursor, mut keys) = parse_page(
        primary
            .run_batch(&[transaction], &[])
            .remove(0)
            .replies
            .remove(2),
    );
    keys.sort();
    assert_eq!((cursor, keys), (0, vec!["p:2".into(), "p:3".into()]));
}
