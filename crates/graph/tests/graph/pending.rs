//! Plans that follow deltas which are not applied yet, with background jobs that run at any time.

use crate::harness::{Generator, Record, Table, create_options};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::VecDeque;
use vecgraft_graph::{PendingDeltas, PlanRequest, VectorSource};
use vecgraft_model::{Metric, SlotIndex};

const MAX_PENDING_COUNT: usize = 8;

/// The vectors of `table` after `records`.
struct PlannedVectors<'a> {
    table: &'a Table,
    records: &'a VecDeque<Record>,
}

impl VectorSource for PlannedVectors<'_> {
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let mut inserts = self.records.iter().flat_map(|record| &record.inserts);
        match inserts.rfind(|insert| insert.0 == node) {
            Some((_, vector)) => vector,
            None => self.table.vectors.read_vector(node, buffer),
        }
    }
}

fn apply_record(table: &Table, record: &Record) {
    table.write_vectors(record);
    table.graph.apply(&record.delta, &table.vectors).unwrap();
}

/// Plans on `primary`, which applies late and concurrently. `reference` applies each delta at once.
fn run_churn(dimension: u32, metric: Metric, live_count: usize, max_write_count: usize) -> Table {
    let [primary, reference] = [(); 2].map(|()| Table::new(create_options(dimension, metric)));
    let mut generator = Generator::new(dimension, 1);
    let (mut pending, mut records) = (PendingDeltas::default(), VecDeque::new());
    let (mut jobs, mut job_count) = (Vec::new(), 0);
    for round in 0..600 {
        if round == 300 {
            // Another subspace needs another quantizer.
            generator = Generator::new(dimension, 2);
        }
        if !pending.allows_planning() {
            for record in records.drain(..) {
                apply_record(&primary, &record);
                pending.pop_applied();
            }
        }
        let insert_count = generator.rng.random_range(0..=max_write_count);
        let (new_vectors, live_nodes) = (
            generator.generate_vectors(insert_count),
            reference.list_live_nodes(),
        );
        let rng = &mut generator.rng;
        let delete_count = rng.random_range(0..=max_write_count * live_nodes.len() / live_count);
        let deletes: Vec<_> = live_nodes.sample(rng, delete_count).copied().collect();
        let planned_graph = primary.graph.after(&pending);
        assert_eq!(planned_graph.get_digest(), reference.graph.get_digest());
        let inserts: Vec<(SlotIndex, &[u8])> = (planned_graph.list_free_slots())
            .zip(
                new_vectors
                    .iter()
                    .map(|vector| bytemuck::cast_slice(vector)),
            )
            .collect();
        let find_hint = |&(_, vector): &(SlotIndex, &[u8])| {
            (rng.random_bool(0.8))
                .then(|| primary.graph.find_neighbor_hint(vector, &primary.vectors))?
        };
        let hints: Vec<_> = inserts.iter().map(find_hint).collect();
        let request = PlanRequest {
            inserts: &inserts,
            hints: &Vec::from_iter(hints.iter().map(Option::as_ref)),
            deletes: &deletes,
            pending: Some(&pending),
            defers_jobs: rng.random_bool(0.9),
            ..PlanRequest::default()
        };
        let min_count = usize::from(records.len() == MAX_PENDING_COUNT);
        let applied_count = rng.random_range(min_count..=records.len().min(2));
        let vectors = PlannedVectors {
            table: &primary,
            records: &records,
        };
        let delta = std::thread::scope(|scope| {
            let applied_records = records.iter().take(applied_count);
            scope.spawn(|| applied_records.for_each(|record| apply_record(&primary, record)));
            let delta = primary.graph.plan(request, &vectors).unwrap()?;
            assert_eq!(
                planned_graph.check_delta(&delta.bytes, &inserts).unwrap(),
                delta.digest
            );
            Some(delta)
        });
        records
            .drain(..applied_count)
            .for_each(|_| pending.pop_applied());
        // Some plans are discarded.
        if let Some(delta) = delta.filter(|_| round % 37 != 36) {
            let record = Record {
                inserts: Vec::from_iter(
                    inserts
                        .iter()
                        .map(|&(node, vector)| (node, vector.to_vec())),
                ),
                deletes,
                delta: delta.bytes,
            };
            apply_record(&reference, &record);
            reference.check_invariants();
            records.push_back(record);
            pending.push_delta(delta.effects);
        }
        jobs.extend(primary.graph.take_background_jobs());
        jobs.shuffle(rng);
        for job in jobs.drain(rng.random_range(0..=jobs.len() / 2)..) {
            job.run_job(&primary.graph, &primary.vectors);
            job_count += 1;
        }
    }
    assert!(job_count > 0, "no job was deferred");
    // The shipped replacement codes must be those of the current vectors.
    reference.graph.compute_codes(&reference.vectors);
    reference.check_invariants();
    if live_count > 1000 {
        let recall = reference.measure_recall(&generator.generate_vectors(100), 64);
        assert!(recall > 0.97, "recall is {recall} at dimension {dimension}");
    }
    reference
}

#[test]
fn plan_valid_deltas_through_sweeps_and_a_replacement_of_the_quantizer() {
    for (dimension, metric, expected_code_bytes) in [
        (200, Metric::L2, 64),
        (48, Metric::InnerProduct, 64),
        (8, Metric::Cosine, 0),
    ] {
        let graph = run_churn(dimension, metric, 1500, 40).graph;
        assert_eq!(graph.get_code_bytes(), expected_code_bytes);
        let counts = graph.get_counts();
        assert!(counts.slot_count < 2500, "{counts:?}");
    }
}

#[test]
fn plan_valid_deltas_when_several_sweeps_and_resets_are_pending() {
    for (live_count, max_write_count) in [(3, 3), (40, 12)] {
        run_churn(4, Metric::L2, live_count, max_write_count);
    }
}
