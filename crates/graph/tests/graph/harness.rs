//! A graph with its vectors, and seeded data for it.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use std::sync::RwLock;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{
    Graph, Neighbor, PlanRequest, SearchQuery, SearchScratch, SlotState, VectorSource,
};
use vecgraft_model::{
    ElementType, Metric, SlotIndex, VectorAlgorithm, VectorFormat, VectorOptions,
};

pub type Vector = Vec<f32>;

pub fn create_options(dimension: u32, metric: Metric) -> VectorOptions {
    VectorOptions {
        algorithm: VectorAlgorithm::Graph,
        format: VectorFormat {
            element_type: ElementType::Float32,
            dimension,
        },
        metric,
        target_recall: 0.95,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    }
}

#[derive(Default)]
pub struct Vectors(pub RwLock<Vec<Vec<u8>>>);

impl VectorSource for Vectors {
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clone_from(&self.0.read().unwrap()[node.to_index()]);
        buffer
    }
}

/// One planned batch, as a log would hold it.
#[derive(Default)]
pub struct Record {
    pub inserts: Vec<(SlotIndex, Vec<u8>)>,
    pub deletes: Vec<SlotIndex>,
    pub delta: Vec<u8>,
}

pub struct Table {
    pub options: VectorOptions,
    pub graph: Graph,
    pub vectors: Vectors,
}

impl Table {
    pub fn new(options: VectorOptions) -> Self {
        Self {
            graph: Graph::new(&options),
            options,
            vectors: Vectors::default(),
        }
    }

    pub fn write_vectors(&self, record: &Record) {
        self.store_vectors(record, Graph::set_code);
    }

    /// Like `write_vectors`, in a load or a redo.
    pub fn load_vectors(&self, record: &Record) {
        self.store_vectors(record, Graph::set_codes);
    }

    fn store_vectors(&self, record: &Record, set_code: fn(&Graph, SlotIndex, &[u8])) {
        for (node, vector) in &record.inserts {
            let mut vectors = self.vectors.0.write().unwrap();
            let slot_count = vectors.len().max(node.to_index() + 1);
            vectors.resize(slot_count, Vec::new());
            vectors[node.to_index()].clone_from(vector);
            set_code(&self.graph, *node, vector);
        }
    }

    /// Plans the writes of `record` on this graph, applies them and returns the delta.
    pub fn plan_and_apply(&self, record: &Record) -> Vec<u8> {
        self.plan_and_apply_with(record, PlanRequest::default())
    }

    /// Like `plan_and_apply`, with the hints and options of `request`.
    pub fn plan_and_apply_with(&self, record: &Record, request: PlanRequest<'_>) -> Vec<u8> {
        let inserts: Vec<_> = record
            .inserts
            .iter()
            .map(|(node, vector)| (*node, vector.as_slice()))
            .collect();
        let request = PlanRequest {
            inserts: &inserts,
            deletes: &record.deletes,
            ..request
        };
        let digest = self.graph.get_digest();
        let Some(delta) = self.graph.plan(request, &self.vectors).unwrap() else {
            return Vec::new();
        };
        assert_eq!(self.graph.get_digest(), digest, "plan must change nothing");
        self.write_vectors(record);
        self.graph.apply(&delta.bytes, &self.vectors).unwrap();
        assert_eq!(self.graph.get_digest(), delta.digest);
        delta.bytes
    }

    /// Returns a record without a delta that puts `inserts` into free slots.
    pub fn create_record(&self, inserts: &[Vector], deletes: &[SlotIndex]) -> Record {
        let vectors = inserts
            .iter()
            .map(|vector| bytemuck::cast_slice(vector).to_vec());
        Record {
            inserts: self.graph.list_free_slots().zip(vectors).collect(),
            deletes: deletes.to_vec(),
            delta: Vec::new(),
        }
    }

    pub fn write_batch(&self, inserts: &[Vector], deletes: &[SlotIndex]) -> Record {
        let mut record = self.create_record(inserts, deletes);
        record.delta = self.plan_and_apply(&record);
        record
    }

    pub fn insert_vectors(&self, vectors: &[Vector], batch_size: usize) -> Vec<SlotIndex> {
        let records = vectors
            .chunks(batch_size)
            .map(|batch| self.write_batch(batch, &[]));
        records
            .flat_map(|record| record.inserts)
            .map(|(node, _)| node)
            .collect()
    }

    pub fn finish_pending_work(&self) {
        while self.graph.has_pending_work() {
            self.write_batch(&[], &[]);
        }
    }

    pub fn list_live_nodes(&self) -> Vec<SlotIndex> {
        let nodes = (0..self.graph.get_counts().slot_count).map(SlotIndex);
        nodes
            .filter(|&node| self.graph.get_state(node) == SlotState::Live)
            .collect()
    }

    pub fn check_invariants(&self) {
        self.graph.verify().unwrap();
        assert_eq!(
            self.graph.count_reachable_nodes(),
            self.graph.get_counts().live_count
        );
    }

    pub fn search_neighbors(
        &self,
        vector: &[f32],
        result_count: usize,
        effort: u32,
    ) -> Vec<Neighbor> {
        let query = create_query(vector, result_count, effort);
        self.graph
            .search(query, &self.vectors, &mut SearchScratch::default())
            .to_vec()
    }

    pub fn search_nodes(&self, vector: &[f32], result_count: usize) -> Vec<SlotIndex> {
        self.search_neighbors(vector, result_count, 10)
            .iter()
            .map(|neighbor| neighbor.node)
            .collect()
    }

    /// Returns `nodes` with their exact distances, nearest first.
    pub fn rank_exactly(&self, vector: &[f32], nodes: &[SlotIndex]) -> Vec<Neighbor> {
        let mut query = ExactQuery::default();
        query.set_vector(
            self.options.metric,
            self.options.format,
            bytemuck::cast_slice(vector),
        );
        let vectors = self.vectors.0.read().unwrap();
        let measure = |&node: &SlotIndex| Neighbor {
            node,
            distance: query.compute_distance(&vectors[node.to_index()]),
        };
        let mut neighbors: Vec<_> = nodes.iter().map(measure).collect();
        neighbors.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        neighbors
    }

    /// Returns recall@10, and checks that each result is live, distinct and has its exact distance.
    pub fn measure_recall(&self, queries: &[Vector], effort: u32) -> f64 {
        let live_nodes = self.list_live_nodes();
        let mut hit_count = 0;
        for query in queries {
            let expected = self.rank_exactly(query, &live_nodes);
            let actual = self.search_neighbors(query, 10, effort);
            assert_eq!(actual.len(), 10);
            assert!(actual.is_sorted_by(
                |left, right| left.distance <= right.distance && left.node != right.node
            ));
            assert!(actual.iter().all(|neighbor| expected.contains(neighbor)));
            hit_count += actual
                .iter()
                .filter(|neighbor| neighbor.distance <= expected[9].distance)
                .count();
        }
        hit_count as f64 / (10 * queries.len()) as f64
    }
}

pub fn create_query(vector: &[f32], result_count: usize, effort: u32) -> SearchQuery<'_> {
    SearchQuery {
        vector: bytemuck::cast_slice(vector),
        result_count,
        effort,
        ..SearchQuery::default()
    }
}

/// Draws vectors near a random 12-dimensional subspace, with elements of variance about 1.
pub struct Generator {
    pub rng: SmallRng,
    basis: Vec<Vector>,
}

impl Generator {
    pub fn new(dimension: u32, seed: u64) -> Self {
        let mut generator = Self {
            rng: SmallRng::seed_from_u64(seed),
            basis: Vec::new(),
        };
        generator.basis = (0..12)
            .map(|_| generator.generate_noise(dimension as usize, 0.29))
            .collect();
        generator
    }

    pub fn generate_noise(&mut self, dimension: usize, deviation: f32) -> Vector {
        (0..dimension)
            .map(|_| deviation * self.rng.sample::<f32, _>(StandardNormal))
            .collect()
    }

    pub fn generate_vectors(&mut self, count: usize) -> Vec<Vector> {
        let generate_vector = |_| {
            let mut vector = self.generate_noise(self.basis[0].len(), 0.05);
            for (weight, direction) in self
                .generate_noise(self.basis.len(), 1.0)
                .iter()
                .zip(&self.basis)
            {
                vector
                    .iter_mut()
                    .zip(direction)
                    .for_each(|(value, element)| *value += weight * element);
            }
            vector
        };
        (0..count).map(generate_vector).collect()
    }
}
