//! A rebuild that follows the log, and a rebuilt graph that follows it in groups of records.

use super::fixture::*;
use crate::*;
use rand::prelude::*;
use vecgraft_model::*;

/// Several batches of a rebuild.
const KEY_COUNT: usize = 3 * vecgraft_graph::BUILD_BATCH_SIZE;

fn set_vector(random: &mut StdRng, key: usize) -> WriteCommand {
    let vector = encode_vector(&random.random::<[f32; 2]>());
    set_field(&format!("p:{key}"), "v", vector)
}

/// Writes `record_count` records of updates and deletes. Half of them concern a few keys.
fn write_records(primary: &mut Primary, random: &mut StdRng, record_count: usize) {
    for _ in 0..record_count {
        let create_write = |index: usize| {
            let key = random.random_range(0..[50, KEY_COUNT][index % 2]);
            match random.random_ratio(1, 5) {
                true => delete_key(&format!("p:{key}")),
                false => set_vector(random, key),
            }
        };
        let to_transaction = |command| vec![DataCommand::Write(command)];
        let transactions: Vec<_> = (0..50).map(create_write).map(to_transaction).collect();
        primary.run_batch(&transactions, &[]);
    }
}

fn create_nodes(random: &mut StdRng) -> (Primary, Store) {
    let (mut primary, follower) = (Primary::new(4), create_store(7));
    primary.write_one(create_index("products", "p:"));
    primary.write_all((0..KEY_COUNT).map(|key| set_vector(random, key)));
    primary.feed_follower(&follower);
    (primary, follower)
}

fn check_rebuilt_store(store: &Store) {
    assert!(!store.holds_shared_graph());
    store.verify().unwrap();
    check_derived_state(store);
    for table in &store.state.read().tables {
        if let Some(graph) = table.graph.load_full() {
            assert_eq!(graph.count_reachable_nodes(), graph.get_counts().live_count);
        }
    }
}

#[test]
fn end_a_rebuild_at_the_last_record_despite_slot_reuse_and_a_new_index() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut primary, follower) = create_nodes(&mut random);
    let (mut rebuild, mut step_count) = (follower.begin_rebuild(), 0);
    while !rebuild.run_step() {
        step_count += 1;
        assert!(step_count < 10, "the rebuild must gain on the writes");
        write_records(&mut primary, &mut random, 40);
        if step_count == 1 {
            primary.write_one(create_index("some products", "p:1"));
        }
        rebuild.redo(&primary.log).unwrap();
    }
    assert_eq!(follower.get_cursor(), primary.store.get_cursor());
    check_rebuilt_store(&follower);
}

#[test]
fn list_all_documents_of_a_group_as_unlinked_until_it_is_linked() {
    let mut random = StdRng::seed_from_u64(2);
    let (mut primary, follower) = create_nodes(&mut random);
    follower.rebuild_graphs();
    let first_index = primary.log.len();
    for key in KEY_COUNT..KEY_COUNT + 10 {
        primary.run_batch(
            &[vec![DataCommand::Write(set_vector(&mut random, key))]],
            &[],
        );
    }
    let count_unlinked_ids = || {
        let pin = follower.state.read().pin_position();
        pin.undo.list_unlinked_ids().count()
    };
    let mut actual_counts = Vec::new();
    let mut records = (primary.log[first_index..].iter())
        .inspect(|_| actual_counts.push(count_unlinked_ids()))
        .map(|(log_index, record)| (*log_index, &record[..]));
    follower.apply_group(&mut records, |_| {}).unwrap();
    assert_eq!(actual_counts, Vec::from_iter(0..10));
    assert_eq!(count_unlinked_ids(), 0);
    check_rebuilt_store(&follower);
}

#[test]
fn finish_the_repair_of_a_rebuilt_graph_without_further_records() {
    let mut random = StdRng::seed_from_u64(3);
    let (mut primary, follower) = create_nodes(&mut random);
    follower.rebuild_graphs();
    write_records(&mut primary, &mut random, 150);
    primary.feed_follower(&follower);
    check_rebuilt_store(&follower);
    let graph = follower.state.read().tables[0].graph.load_full().unwrap();
    assert!(graph.has_pending_work());
    while follower.maintain_local_graphs().unwrap() {}
    assert!(!graph.has_pending_work());
    check_rebuilt_store(&follower);
}
