//! Freeing slots and finding them again take a bounded time in each batch, wherever they lie.

use crate::harness::{Generator, Table, create_options};
use vecgraft_graph::PlanRequest;
use vecgraft_model::{Metric, SlotIndex, VectorAlgorithm, VectorOptions};

#[test]
fn free_a_long_run_of_dead_slots_in_short_steps() {
    let table = Table::new(create_options(8, Metric::L2));
    let nodes = table.insert_vectors(&Generator::new(8, 1).generate_vectors(6000), 1000);
    table.write_batch(&[], &nodes[4000..]);
    let count_free_slots = || table.graph.get_counts().get_free_count();
    for deleted_nodes in nodes[..2000].chunks(10) {
        let old_count = count_free_slots();
        table.write_batch(&[], deleted_nodes);
        let freed_count = count_free_slots() - old_count;
        assert!(freed_count <= 336, "freed_count is {freed_count}");
    }
    assert!(count_free_slots() >= 2000);
    table.check_invariants();
}

#[test]
fn reach_free_slots_behind_a_long_run_of_used_ones() {
    const SLOT_COUNT: u32 = 1_100_000;
    const FIRST_FREE_SLOT: u32 = 1_080_000;
    let table = Table::new(VectorOptions {
        algorithm: VectorAlgorithm::Flat,
        ..create_options(1, Metric::L2)
    });
    table.insert_vectors(&vec![vec![0.0]; SLOT_COUNT as usize], 1 << 16);
    table.write_batch(
        &[],
        &Vec::from_iter((FIRST_FREE_SLOT..SLOT_COUNT).map(SlotIndex)),
    );
    let expected_nodes = [SLOT_COUNT, FIRST_FREE_SLOT, FIRST_FREE_SLOT + 1].map(SlotIndex);
    assert_eq!(table.insert_vectors(&vec![vec![0.0]; 3], 1), expected_nodes);
}

#[test]
fn pause_a_sweep_while_cores_are_lacking_and_end_it_before_it_is_overdue() {
    const LIVE_COUNT: usize = 8000;
    const BATCH_LENGTH: usize = 20;
    let (table, mut generator) = (
        Table::new(create_options(8, Metric::L2)),
        Generator::new(8, 1),
    );
    let nodes = table.insert_vectors(&generator.generate_vectors(LIVE_COUNT), 1000);
    let request = PlanRequest {
        lacks_cores: true,
        ..PlanRequest::default()
    };
    let mut max_dead_count = 0;
    for deletes in nodes[..2000].chunks(BATCH_LENGTH) {
        let record = table.create_record(&generator.generate_vectors(BATCH_LENGTH), deletes);
        table.plan_and_apply_with(&record, request);
        max_dead_count = max_dead_count.max(table.graph.get_counts().dead_count as usize);
    }
    assert!(
        (LIVE_COUNT / 16..LIVE_COUNT / 10).contains(&max_dead_count),
        "max_dead_count is {max_dead_count}"
    );
    table.check_invariants();
}
