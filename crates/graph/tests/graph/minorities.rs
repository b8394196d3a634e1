//! Recall for a minority of the vectors that the quantizer was not trained on.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use rayon::prelude::*;
use vecgraft_graph::{Neighbor, PlanRequest, SearchQuery, SearchScratch, Training};
use vecgraft_model::{ElementType, Metric, SlotIndex};

const DIMENSION: usize = 384;
const MAJORITY_COUNT: usize = 6000;
const QUERY_COUNT: usize = 50;
/// The most vectors that searches read on average if the codes suit the data.
const USUAL_VECTOR_COUNT: usize = 48;

#[derive(Clone, Copy, Debug)]
enum Shift {
    /// Another subspace of this rank, as from another model.
    Subspace { rank: usize },
    /// The majority's distribution plus a vector whose elements have this deviation.
    Mean { deviation: f32 },
    /// Another subspace, multiplied by this factor.
    Scale { factor: f32 },
    /// The majority's distribution plus a part of this deviation in another subspace.
    Extension { deviation: f32 },
    /// Groups of this many vectors that differ by 1% of their norm.
    NearDuplicates { group_size: usize },
}

fn add_scaled(vector: &mut Vector, addend: &[f32], factor: f32) {
    for (value, addend) in vector.iter_mut().zip(addend) {
        *value += factor * addend;
    }
}

fn generate_minority(shift: Shift, majority: &mut Generator, count: usize) -> Vec<Vector> {
    let mut other = Generator::new(DIMENSION as u32, 99);
    let mut vectors = vec![vec![0.0; DIMENSION]; count];
    let mut add_vectors = |addends: &[Vector], factor| {
        for (vector, addend) in vectors.iter_mut().zip(addends.iter().cycle()) {
            add_scaled(vector, addend, factor);
        }
    };
    match shift {
        Shift::Subspace { rank } => {
            let basis: Vec<_> = (0..rank)
                .map(|_| other.generate_noise(DIMENSION, 1.0))
                .collect();
            for vector in &mut vectors {
                let weights = other.generate_noise(rank, (rank as f32).powf(-0.5));
                for (direction, weight) in basis.iter().zip(weights) {
                    add_scaled(vector, direction, weight);
                }
            }
        }
        Shift::Mean { deviation } => {
            add_vectors(&majority.generate_vectors(count), 1.0);
            add_vectors(&[other.generate_noise(DIMENSION, deviation)], 1.0);
        }
        Shift::Scale { factor } => add_vectors(&other.generate_vectors(count), factor),
        Shift::Extension { deviation } => {
            add_vectors(&majority.generate_vectors(count), 1.0);
            add_vectors(&other.generate_vectors(count), deviation);
        }
        Shift::NearDuplicates { group_size } => {
            add_vectors(&other.generate_vectors(count.div_ceil(group_size)), 1.0);
            add_vectors(&other.generate_vectors(count), 0.01);
        }
    }
    vectors
}

/// Returns `vector` as `bfloat16` elements, two in each word. The harness only copies the words.
fn pack_bfloat16(vector: &Vector) -> Vector {
    let pairs = vector.as_chunks().0.iter();
    pairs
        .map(|[low, high]| f32::from_bits(low.to_bits() >> 16 | high.to_bits() & 0xffff_0000))
        .collect()
}

fn create_distance_margin_query(vector: &[f32]) -> SearchQuery<'_> {
    SearchQuery {
        distance_margin: 0.15,
        ..create_query(vector, 10, 32)
    }
}

struct Scenario {
    label: String,
    table: Table,
    minority_nodes: Vec<SlotIndex>,
    minority_queries: Vec<Vector>,
    majority_queries: Vec<Vector>,
}

/// The results of the queries of one group.
#[derive(Debug)]
struct Outcome {
    recall: f64,
    mean_vector_count: usize,
}

impl Scenario {
    /// Trains on the majority and then inserts the minority without training again.
    fn new(shift: Shift, minority_count: usize, metric: Metric, element_type: ElementType) -> Self {
        let mut generator = Generator::new(DIMENSION as u32, 1);
        let mut majority = generator.generate_vectors(MAJORITY_COUNT + QUERY_COUNT);
        let mut minority = generate_minority(shift, &mut generator, minority_count + QUERY_COUNT);
        if element_type == ElementType::BFloat16 {
            for vector in majority.iter_mut().chain(&mut minority) {
                *vector = pack_bfloat16(vector);
            }
        }
        let mut options = create_options(DIMENSION as u32, metric);
        options.format.element_type = element_type;
        let table = Table::new(options);
        table.insert_vectors(&majority[..MAJORITY_COUNT], 512);
        table.finish_pending_work();
        assert_eq!(table.graph.get_code_bytes(), 64);
        let mut minority_nodes = Vec::new();
        for vectors in minority[..minority_count].chunks(100) {
            let record = table.create_record(vectors, &[]);
            let request = PlanRequest {
                training: Training::Deferred,
                ..PlanRequest::default()
            };
            table.plan_and_apply_with(&record, request);
            minority_nodes.extend(record.inserts.iter().map(|insert| insert.0));
        }
        Self {
            label: format!("{shift:?} x {minority_count}, {metric:?}, {element_type:?}"),
            table,
            minority_nodes,
            minority_queries: minority.split_off(minority_count),
            majority_queries: majority.split_off(MAJORITY_COUNT),
        }
    }

    /// Searches the whole graph, or scans `scanned_nodes`.
    fn run_queries(&self, queries: &[Vector], scanned_nodes: Option<&[SlotIndex]>) -> Outcome {
        let Table { graph, vectors, .. } = &self.table;
        let live_nodes = self.table.list_live_nodes();
        let run_query = |vector: &Vector| {
            let query = create_distance_margin_query(vector);
            let expected = (self.table).rank_exactly(vector, scanned_nodes.unwrap_or(&live_nodes));
            let is_hit = |neighbor: &&Neighbor| neighbor.distance <= expected[9].distance;
            let mut scratch = SearchScratch::default();
            let actual = match scanned_nodes {
                Some(nodes) => graph.scan(query, nodes, vectors, &mut scratch),
                None => graph.search(query, vectors, &mut scratch),
            };
            (
                actual.iter().filter(is_hit).count(),
                scratch.get_costs().vector_count,
            )
        };
        let (hit_counts, vector_counts): (Vec<_>, Vec<_>) =
            queries.par_iter().map(run_query).unzip();
        Outcome {
            recall: hit_counts.iter().sum::<usize>() as f64 / (10 * queries.len()) as f64,
            mean_vector_count: vector_counts.iter().sum::<usize>() / queries.len(),
        }
    }

    /// Checks the recall of both groups, and that the majority reads no more vectors than usual.
    fn check_searches(&self) {
        let minority_nodes = Some(&self.minority_nodes[..]);
        // Under an inner product, a minority of long vectors holds the majority's results too.
        let majority_vector_count = match self.table.options.metric {
            Metric::InnerProduct => usize::MAX,
            _ => USUAL_VECTOR_COUNT,
        };
        for (name, queries, scanned_nodes, max_vector_count) in [
            ("minority", &self.minority_queries, None, usize::MAX),
            ("scan", &self.minority_queries, minority_nodes, usize::MAX),
            (
                "majority",
                &self.majority_queries,
                None,
                majority_vector_count,
            ),
        ] {
            let outcome = self.run_queries(queries, scanned_nodes);
            assert!(
                outcome.recall >= 0.96 && outcome.mean_vector_count <= max_vector_count,
                "{}, {name}: {outcome:?}",
                self.label
            );
        }
    }
}

#[test]
fn keep_the_recall_of_a_minority_before_any_retraining() {
    use ElementType::{BFloat16, Float32};
    use Metric::{Cosine, InnerProduct, L2};
    for (shift, minority_count, metric, element_type) in [
        (Shift::Subspace { rank: 12 }, 12, Cosine, Float32),
        (Shift::Subspace { rank: 12 }, 600, InnerProduct, Float32),
        (Shift::Subspace { rank: 32 }, 600, L2, BFloat16),
        (Shift::Subspace { rank: DIMENSION }, 600, L2, Float32),
        (Shift::Subspace { rank: DIMENSION }, 600, Cosine, BFloat16),
        (Shift::Mean { deviation: 0.5 }, 600, L2, Float32),
        (Shift::Mean { deviation: 100.0 }, 600, Cosine, Float32),
        (Shift::Scale { factor: 0.01 }, 600, L2, Float32),
        (Shift::Scale { factor: 30.0 }, 600, InnerProduct, BFloat16),
        (Shift::Extension { deviation: 0.5 }, 600, Cosine, Float32),
        (Shift::Extension { deviation: 1.0 }, 600, L2, Float32),
        (
            Shift::NearDuplicates { group_size: 30 },
            600,
            InnerProduct,
            Float32,
        ),
    ] {
        Scenario::new(shift, minority_count, metric, element_type).check_searches();
    }
}

#[test]
fn retrain_for_a_minority_of_three_percent() {
    let minority_count = MAJORITY_COUNT * 3 / 100;
    for (rank, expected_code_bytes) in [(12, 64), (DIMENSION, 128)] {
        let shift = Shift::Subspace { rank };
        let scenario = Scenario::new(shift, minority_count, Metric::Cosine, ElementType::Float32);
        assert!(scenario.table.graph.is_training_due());
        scenario.table.finish_pending_work();
        assert_eq!(scenario.table.graph.get_code_bytes(), expected_code_bytes);
        let minority_nodes = Some(&scenario.minority_nodes[..]);
        let outcome = scenario.run_queries(&scenario.minority_queries, minority_nodes);
        assert!(
            outcome.recall >= 0.99 && 2 * outcome.mean_vector_count <= minority_count,
            "rank {rank}: {outcome:?}"
        );
    }
}

#[test]
fn rank_near_duplicates_whose_estimates_differ_only_by_noise() {
    for group_size in [100, 325, 650] {
        let shift = Shift::NearDuplicates { group_size };
        let scenario = Scenario::new(shift, 600, Metric::L2, ElementType::Float32);
        scenario.table.finish_pending_work();
        scenario.check_searches();
    }
}

#[test]
fn give_the_same_results_in_two_steps_without_a_vector_source() {
    let shift = Shift::Extension { deviation: 0.25 };
    let scenario = Scenario::new(shift, 600, Metric::Cosine, ElementType::Float32);
    let (table, mut scratch) = (&scenario.table, SearchScratch::default());
    for vector in scenario
        .majority_queries
        .iter()
        .chain(&scenario.minority_queries)
    {
        let query = create_distance_margin_query(vector);
        let expected = (table.graph.search(query, &table.vectors, &mut scratch)).to_vec();
        let costs = scratch.get_costs();
        let ranking = table.graph.select_candidates(query, &mut scratch).unwrap();
        let mut distances: Vec<f32> = (ranking.get_selected_nodes())
            .map(|node| table.rank_exactly(vector, &[node])[0].distance)
            .collect();
        if costs.is_exact {
            assert!(scenario.minority_queries.contains(vector));
            assert_eq!(ranking.rank_selected(&distances), None);
        } else {
            assert_eq!(distances.len(), costs.vector_count);
            assert_eq!(ranking.rank_selected(&distances), Some(&expected[..]));
        }
        distances.fill(f32::INFINITY);
        assert_eq!(ranking.rank_selected(&distances), None);
    }
}
