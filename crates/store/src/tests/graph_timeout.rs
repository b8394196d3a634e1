//! The graphs' background work under a timeout that has always expired, as on a very slow machine.

use super::fixture::*;
use rand::prelude::*;
use std::time::Duration;
use vecgraft_model::*;

const TABLE_COUNT: usize = 4;
/// Enough for a graph to be audited.
const KEY_COUNT: usize = 1300;

fn set_random_point(random: &mut StdRng, table_number: usize, key_number: usize) -> WriteCommand {
    let vector = encode_vector(&random.random::<[f32; 2]>());
    set_field(&format!("{table_number}:{key_number}"), "v", vector)
}

fn create_primary(random: &mut StdRng) -> Primary {
    let mut primary = Primary::new(4);
    for number in 0..TABLE_COUNT {
        primary.write_one(create_index(&number.to_string(), &format!("{number}:")));
        primary.write_all((0..KEY_COUNT).map(|key| set_random_point(random, number, key)));
    }
    primary.finish_background_work();
    primary.planner.limits.graph_timeout = Some(Duration::ZERO);
    primary
}

fn list_link_digests(primary: &Primary) -> Vec<u64> {
    let tables = primary.store.state.read().tables.clone();
    Vec::from_iter((tables.iter()).map(|table| table.graph.load_full().unwrap().get_digest()))
}

/// Returns how many graphs changed.
fn run_batch_with_repairs(primary: &mut Primary, commands: Vec<WriteCommand>) -> usize {
    let create_transaction = |command| vec![DataCommand::Write(command)];
    let transactions = Vec::from_iter(commands.into_iter().map(create_transaction));
    let old_digests = list_link_digests(primary);
    let planned = primary.plan_batch(&transactions, &[]);
    assert_eq!(planned.results.len(), transactions.len());
    if let Some(record) = planned.record {
        primary.commit_entry(record);
    }
    let digests = list_link_digests(primary).into_iter().zip(old_digests);
    digests.filter(|(new, old)| new != old).count()
}

/// Returns the number of batches that it took.
fn finish_repairs(primary: &mut Primary) -> usize {
    let mut batch_count = 0;
    while (primary.planner).has_pending_work(&primary.store, primary.now_unix_ms) {
        // The graph whose turn it is.
        let changed_count = run_batch_with_repairs(primary, Vec::new());
        assert!(changed_count <= 1, "changed_count is {changed_count}");
        batch_count += 1;
        assert!(batch_count < 20_000, "background work did not end");
    }
    let follower = create_store(7);
    primary.feed_follower(&follower);
    check_derived_state(&follower);
    for table in &follower.state.read().tables {
        let graph = table.graph.load_full().unwrap();
        let counts = graph.get_counts();
        assert_eq!(graph.count_reachable_nodes(), counts.live_count);
        assert!(counts.dead_count <= counts.live_count / 40, "{counts:?}");
    }
    batch_count
}

#[test]
fn repair_many_graphs_in_short_steps_after_a_large_delete() {
    let mut primary = create_primary(&mut StdRng::seed_from_u64(1));
    let list_keys = |number| (0..KEY_COUNT).step_by(8).map(move |key| (number, key));
    let keys = (0..TABLE_COUNT).flat_map(list_keys);
    let deletes = keys.map(|(number, key)| delete_key(&format!("{number}:{key}")));
    run_batch_with_repairs(&mut primary, deletes.collect());
    // A batch takes one job of 8 slots.
    let batch_count = finish_repairs(&mut primary);
    assert!(
        batch_count >= TABLE_COUNT * (KEY_COUNT / 8),
        "batch_count is {batch_count}"
    );
}

#[test]
fn keep_the_graphs_valid_when_steps_end_early_between_writes() {
    let mut random = StdRng::seed_from_u64(2);
    let mut primary = create_primary(&mut random);
    for batch_index in 0..300 {
        let create_command = |_| {
            let (number, key) = (random.random_range(0..3), random.random_range(0..KEY_COUNT));
            match batch_index % 3 {
                0 => delete_key(&format!("{number}:{key}")),
                _ => set_random_point(&mut random, number, key),
            }
        };
        run_batch_with_repairs(&mut primary, (0..10).map(create_command).collect());
        if batch_index % 10 == 0 {
            check_derived_state(&primary.store);
        }
    }
    finish_repairs(&mut primary);
}
