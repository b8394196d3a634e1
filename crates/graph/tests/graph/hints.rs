//! Inserts and repairs that were prepared on an earlier state of the graph.

use crate::harness::{Generator, Table, Vector, create_options};
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::collections::VecDeque;
use vecgraft_graph::{NeighborHint, PendingDeltas, PlanRequest};
use vecgraft_model::{Metric, SlotIndex};

/// With codes, and too small for codes.
const DIMENSIONS: [u32; 2] = [48, 16];

struct HintedBatch {
    vectors: Vec<Vector>,
    hints: Vec<Option<NeighborHint>>,
}

impl HintedBatch {
    fn search_neighbors(table: &Table, vectors: Vec<Vector>) -> Self {
        let find_hint = |vector: &Vector| {
            (table.graph).find_neighbor_hint(bytemuck::cast_slice(vector), &table.vectors)
        };
        let hints = vectors.iter().map(find_hint).collect();
        Self { vectors, hints }
    }

    /// Calls `before_apply` between the plan and its delta.
    fn write_batch(
        &self,
        table: &Table,
        request: PlanRequest<'_>,
        pending: &mut PendingDeltas,
        before_apply: impl FnOnce(),
    ) {
        let record = table.create_record(&self.vectors, request.deletes);
        let inserts = (record.inserts.iter()).map(|(node, vector)| (*node, vector.as_slice()));
        let request = PlanRequest {
            inserts: &Vec::from_iter(inserts),
            hints: &Vec::from_iter(self.hints.iter().map(Option::as_ref)),
            pending: Some(pending),
            ..request
        };
        let delta = table.graph.plan(request, &table.vectors).unwrap().unwrap();
        before_apply();
        table.write_vectors(&record);
        table.graph.apply(&delta.bytes, &table.vectors).unwrap();
        pending.push_delta(delta.effects);
        pending.pop_applied();
    }
}

#[test]
fn keep_the_invariants_with_hints_older_than_deletes_slot_reuse_and_a_reset() {
    for dimension in DIMENSIONS {
        let table = Table::new(create_options(dimension, Metric::L2));
        let mut generator = Generator::new(dimension, 1);
        let mut pending = PendingDeltas::default();
        table.insert_vectors(&generator.generate_vectors(1500), 500);
        let (mut batches, mut hint_count) = (VecDeque::new(), 0);
        for round in 0..150 {
            let batch = HintedBatch::search_neighbors(&table, generator.generate_vectors(60));
            hint_count += batch.hints.iter().flatten().count();
            batches.push_back(batch);
            if batches.len() < 12 {
                continue;
            }
            let live_nodes = table.list_live_nodes();
            let delete_count = match round {
                110 => live_nodes.len(),
                _ => live_nodes.len() / 25,
            };
            let deletes: Vec<SlotIndex> = (live_nodes.sample(&mut generator.rng, delete_count))
                .copied()
                .collect();
            let batch = batches.remove(generator.rng.random_range(0..batches.len()));
            let request = PlanRequest {
                deletes: &deletes,
                ..PlanRequest::default()
            };
            batch
                .unwrap()
                .write_batch(&table, request, &mut pending, || {});
            table.check_invariants();
        }
        assert!(hint_count > 7000, "hint_count is {hint_count}");
        let slot_count = table.graph.get_counts().slot_count;
        assert!(slot_count < 2500, "slot_count is {slot_count}");
    }
}

#[test]
fn link_to_the_nodes_that_were_inserted_during_the_search() {
    for dimension in DIMENSIONS {
        let table = Table::new(create_options(dimension, Metric::L2));
        let mut generator = Generator::new(dimension, 2);
        table.insert_vectors(&generator.generate_vectors(2000), 500);
        table.finish_pending_work();
        // Each pair of batches forms a new cluster, so a hint lacks half of the true neighbors.
        let (mut queries, mut pending) = (Vec::new(), PendingDeltas::default());
        for _ in 0..6 {
            let center = generator.generate_vectors(1).remove(0);
            let mut vectors = generator.generate_vectors(620);
            for vector in &mut vectors {
                (vector.iter_mut().zip(&center)).for_each(|(value, center)| *value += 3.0 * center);
            }
            queries.extend(vectors.split_off(600));
            let halves = [vectors.split_off(300), vectors];
            for batch in halves.map(|vectors| HintedBatch::search_neighbors(&table, vectors)) {
                assert!(batch.hints.iter().all(Option::is_some));
                batch.write_batch(&table, PlanRequest::default(), &mut pending, || {});
            }
        }
        table.check_invariants();
        let recall = table.measure_recall(&queries, 32);
        assert!(recall > 0.97, "recall is {recall} at dimension {dimension}");
    }
}

#[test]
fn keep_the_invariants_and_recall_with_repairs_prepared_before_or_after_the_last_delta() {
    for dimension in DIMENSIONS {
        let table = Table::new(create_options(dimension, Metric::L2));
        let mut generator = Generator::new(dimension, 3);
        table.insert_vectors(&generator.generate_vectors(1500), 500);
        let (mut pending, mut step_count) = (PendingDeltas::default(), 0);
        let mut delayed_jobs = Vec::new();
        for round in 0..500 {
            let batch = HintedBatch::search_neighbors(&table, generator.generate_vectors(6));
            let live_nodes = table.list_live_nodes();
            let deletes: Vec<_> = live_nodes.sample(&mut generator.rng, 6).copied().collect();
            let request = PlanRequest {
                deletes: &deletes,
                defers_jobs: true,
                ..PlanRequest::default()
            };
            let mut run_jobs = |is_due: bool| {
                let mut jobs = if is_due {
                    table.graph.take_background_jobs()
                } else {
                    Vec::new()
                };
                step_count += usize::from(!jobs.is_empty());
                // Plans take outputs in order, so those behind a delayed job become outdated.
                match round % 11 {
                    0 if !jobs.is_empty() => delayed_jobs.push(jobs.remove(0)),
                    4 => jobs.append(&mut delayed_jobs),
                    _ => {}
                }
                (jobs.iter()).for_each(|job| job.run_job(&table.graph, &table.vectors));
            };
            batch.write_batch(&table, request, &mut pending, || run_jobs(round % 2 == 0));
            // Some plans find no finished job.
            run_jobs(round % 7 != 0);
            table.check_invariants();
        }
        assert!(step_count > 200, "step_count is {step_count}");
        let slot_count = table.graph.get_counts().slot_count;
        assert!(slot_count < 1750, "slot_count is {slot_count}");
        let recall = table.measure_recall(&generator.generate_vectors(200), 32);
        assert!(recall > 0.97, "recall is {recall} at dimension {dimension}");
    }
}
