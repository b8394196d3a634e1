//! The budget of reads is one for the process, so this test has a binary of its own.

use vecgraft_model::{ReadCommand, Reply};
use vecgraft_search::PinnedSource;
use vecgraft_state::pin::ReadError;
use vecgraft_store::*;

#[allow(dead_code)]
#[path = "../src/tests/fixture.rs"]
mod fixture;

#[test]
fn charge_each_read_for_the_changes_since_its_position() {
    let mut primary = fixture::Primary::new(1);
    let follower = fixture::create_store(1);
    let keys = Vec::from_iter((0..50_000).map(|number| format!("k:{number}")));
    primary.write_all(keys.iter().map(|key| fixture::set_field(key, "f", "1")));
    primary.feed_follower(&follower);
    let commands = &[ReadCommand::Exists {
        keys: vec!["k:7".into(), "absent".into()],
    }];
    let reads = [(); 2].map(|()| PinnedSource::pin_position(&follower, commands).unwrap());
    primary.write_all(keys.iter().map(|key| fixture::delete_key(key)));
    primary.feed_follower(&follower);
    let [first_read, second_read] = reads;
    set_reply_budget(16 << 20);
    let execute_read = |read: PinnedSource| {
        let result = ReadMeter::default().run_read(|| read.execute_commands(commands));
        result.unwrap().0
    };
    let result = execute_read(first_read).unwrap();
    assert_eq!(result.replies, [Reply::Integer(1)]);
    set_reply_budget(1 << 20);
    let result = execute_read(second_read);
    assert!(matches!(result, Err(ReadError::PinLost)));
}
