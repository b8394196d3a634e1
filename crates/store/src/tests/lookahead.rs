//! Neighbor searches, repairs and trainings that run while records are applied.

use super::fixture::*;
use crate::*;
use rand::prelude::*;
use std::time::{Duration, Instant};
use vecgraft_model::*;

const KEY_COUNT: usize = 1200;
const BATCH_COUNT: usize = 120;

fn generate_batch(random: &mut StdRng) -> Vec<Transaction> {
    let generate_transaction = |_| {
        let key = format!("p:{}", random.random_range(0..KEY_COUNT));
        let command = match random.random_range(0..20) {
            0..4 => delete_key(&key),
            4 => set_field(&key, "v", "of the wrong length"),
            5 => set_field(&key, "v", encode_vector(&[0.5, 0.5])),
            _ => set_field(&key, "v", encode_vector(&random.random::<[f32; 2]>())),
        };
        vec![DataCommand::Write(command)]
    };
    (0..100).map(generate_transaction).collect()
}

#[test]
fn keep_all_nodes_equal_across_failovers_skipped_records_and_slot_reuse() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut primary, mut follower) = (Primary::new(4), create_store(7));
    primary.write_one(create_index("products", "p:"));
    let mut transactions = generate_batch(&mut random);
    let mut release_count = 0;
    let count_free_slots = |store: &Store| {
        let table = store.state.read().tables.first().cloned();
        table.map_or(0, |table| {
            table
                .graph
                .load_full()
                .unwrap()
                .get_counts()
                .get_free_count()
        })
    };
    for batch_index in 0..2 * BATCH_COUNT {
        primary.planner.defers_graph_jobs = true;
        let planned = primary.plan_batch(&transactions, &[]);
        let record = planned.record.unwrap();
        let free_count = count_free_slots(&primary.store);
        let is_deposed = batch_index % 20 == 19;
        if is_deposed {
            primary.feed_follower(&follower);
            std::mem::swap(&mut primary.store, &mut follower);
            primary.planner = Planner::new();
            let begin = Maintenance::BeginLeadership {
                nonce: random.random(),
                is_forced: false,
            };
            primary.run_batch(&[], &[begin]);
        }
        transactions = generate_batch(&mut random);
        if batch_index >= BATCH_COUNT {
            // A sweep then spans several batches.
            transactions.truncate(10);
        }
        let log_index = primary.log.len() as u64 + 1;
        let (outcome, hints) = std::thread::scope(|scope| {
            let search = scope.spawn(|| {
                let (mut finder, mut hints) = (NeighborFinder::default(), NeighborHints::default());
                for transaction in &transactions {
                    hints.append_hints(finder.find_hints(&primary.store, transaction));
                }
                hints
            });
            let outcome = primary.store.apply(log_index, &record).unwrap();
            (outcome, search.join().unwrap())
        });
        assert_eq!(outcome == ApplyOutcome::Skipped, is_deposed);
        primary.log.push((log_index, record));
        release_count += usize::from(count_free_slots(&primary.store) > free_count);
        match batch_index {
            50 => transactions.insert(30, vec![DataCommand::Write(WriteCommand::FlushAll)]),
            51 => _ = primary.write_one(create_index("products", "p:")),
            _ => {}
        }
        primary.planner.hints = hints;
        check_derived_state(&primary.store);
    }
    assert!(release_count > 10, "release_count is {release_count}");
    primary.feed_follower(&follower);
    check_derived_state(&follower);
    assert_eq!(follower.get_cursor(), primary.store.get_cursor());
    let table = follower.state.read().tables[0].clone();
    let graph = table.graph.load_full().unwrap();
    assert_eq!(graph.count_reachable_nodes(), graph.get_counts().live_count);
    assert!((graph.get_counts().slot_count as usize) < 2 * KEY_COUNT);
}

#[test]
fn accept_writes_during_a_training_and_then_ship_its_quantizer() {
    let mut random = StdRng::seed_from_u64(2);
    let (mut primary, follower) = (Primary::new(4), create_store(7));
    primary.planner = Planner::with_background_training();
    let kind = create_vector_kind(ElementType::Float32, 32, Metric::L2);
    let definition = create_definition("products", "p:", vec![("v", kind)]);
    primary.write_one(WriteCommand::CreateIndex(Box::new(definition)));
    let get_graph = |store: &Store| store.state.read().tables[0].graph.load_full().unwrap();
    let mut write_vectors = |primary: &mut Primary, keys: std::ops::Range<usize>| {
        primary.write_all(keys.map(|key| {
            let vector = encode_vector(&random.random::<[f32; 32]>());
            set_field(&format!("p:{key}"), "v", vector)
        }));
    };
    write_vectors(&mut primary, 0..KEY_COUNT);
    assert!(get_graph(&primary.store).is_training_due());
    let deadline = Instant::now() + Duration::from_secs(120);
    while get_graph(&primary.store).get_code_bytes() == 0 {
        assert!(Instant::now() < deadline, "no quantizer was committed");
        write_vectors(&mut primary, 0..20);
    }
    primary.feed_follower(&follower);
    check_derived_state(&follower);
    assert_eq!(get_graph(&follower).get_code_bytes(), 64);
}

#[test]
fn keep_a_rebuilt_graph_valid_when_it_links_many_records_together() {
    let mut random = StdRng::seed_from_u64(3);
    let (mut primary, follower) = (Primary::new(4), create_store(7));
    primary.write_one(create_index("products", "p:"));
    for round in 0..8 {
        for _ in 0..12 {
            primary.run_batch(&generate_batch(&mut random), &[]);
        }
        primary.feed_follower(&follower);
        if round == 0 {
            follower.rebuild_graphs();
        }
        assert!(!follower.holds_shared_graph());
        check_derived_state(&follower);
        let graph = follower.state.read().tables[0].graph.load_full().unwrap();
        assert_eq!(graph.count_reachable_nodes(), graph.get_counts().live_count);
    }
}
