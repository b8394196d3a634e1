//! The candidates of one node, ranked by distance, each with its distance from the closest chosen
//! neighbor of lower rank. It measures codes, except among the candidates that they cannot separate
//! from the node. Those rank first, and are measured by their vectors.

use super::batch::{Batch, Endpoint};
use super::ties::{is_tie, separate_tie};
use crate::codes::CodeTable;
use crate::search::beam::Candidate;
use vecgraft_distance::{BLOCK_CODE_COUNT, CodeBlocks, CodeQuery, ExactQuery};
use vecgraft_model::NodeId;

/// This many candidates may be below the noise floor of the codes without any vector being read.
const MAX_UNRESOLVED_COUNT: usize = 2;

#[derive(Default)]
pub struct RankedPoints {
    /// The indexes of the candidates with their distances from the node, nearest first.
    order: Vec<Candidate>,
    /// By rank.
    neighbor_distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    /// The ranks below this are measured by their vectors.
    exact_count: usize,
    /// By rank.
    codes: CodeBlocks,
    code_query: CodeQuery,
    /// The vectors of `exact_indexes`, followed by the node's.
    vector_bytes: Vec<u8>,
    /// The indexes of the candidates that are measured by their vectors, ascending.
    exact_indexes: Vec<u32>,
    /// By rank, the index into `exact_indexes`.
    vector_indexes: Vec<usize>,
    exact_query: ExactQuery,
    indexes: Vec<u32>,
    distances: Vec<f32>,
    stored_nodes: Vec<NodeId>,
    buffer: Vec<u8>,
}

impl RankedPoints {
    pub fn rank_candidates(&mut self, batch: &Batch<'_>, node: Endpoint, candidates: &[Endpoint]) {
        self.exact_indexes.clear();
        match &batch.view.codes {
            Some(codes) => self.estimate_distances(batch, codes, node, candidates),
            None => {
                self.distances.resize(candidates.len(), 0.0);
                self.exact_indexes.extend(0..candidates.len() as u32);
            }
        }
        self.exact_count = self.exact_indexes.len();
        if self.exact_count > 0 {
            self.compute_distances(batch, node, candidates);
        }
        let measured = (0..).zip(&self.distances);
        self.order.clear();
        (self.order).extend(measured.map(|(index, &distance)| Candidate::new(index, distance)));
        self.order.sort_unstable();
        if self.exact_count > 0 {
            let find_vector =
                |point: &Candidate| self.exact_indexes.binary_search(&point.get_node());
            self.order.sort_by_key(|point| find_vector(point).is_err());
            self.vector_indexes.clear();
            (self.vector_indexes).extend(self.order.iter().flat_map(find_vector));
        }
        if let Some(codes) = &batch.view.codes {
            let endpoints = (self.order.iter()).map(|point| candidates[point.get_node() as usize]);
            self.codes.load_codes(
                codes.quantizer.get_line_count(),
                endpoints.map(|endpoint| batch.get_code(codes, endpoint)),
            );
        }
        self.neighbor_distances.clear();
        self.neighbor_distances.resize(
            candidates.len().div_ceil(BLOCK_CODE_COUNT),
            [f32::INFINITY; BLOCK_CODE_COUNT],
        );
    }

    #[inline(always)]
    pub fn get_candidate_index(&self, rank: usize) -> usize {
        self.order[rank].get_node() as usize
    }

    #[inline(always)]
    pub fn get_node_distance(&self, rank: usize) -> f32 {
        self.order[rank].get_distance()
    }

    /// Returns whether a candidate equals the node, so that the ranks depend on the node's slot.
    pub fn has_tie(&self) -> bool {
        self.exact_count > 0 && is_tie(self.get_node_distance(0))
    }

    /// A copy of a chosen neighbor is always occluded, so equal vectors cannot fill a row.
    #[inline(always)]
    pub fn is_visible(&self, rank: usize, occlusion_limit: f32) -> bool {
        let neighbor_distance = self.neighbor_distances.as_flattened()[rank];
        (neighbor_distance > 0.0)
            & (self.get_node_distance(rank) <= occlusion_limit * neighbor_distance)
    }

    /// Counts the candidates that are occluded at `occlusion_limit`.
    pub fn count_occluded(&self, occlusion_limit: f32) -> usize {
        let ranks = 0..self.order.len();
        ranks
            .filter(|&rank| !self.is_visible(rank, occlusion_limit))
            .count()
    }

    /// Lets the candidate of `rank` occlude those of higher rank. It may skip those that are
    /// occluded at `max_occlusion_limit` already.
    #[inline(always)]
    pub fn add_neighbor(
        &mut self,
        batch: &Batch<'_>,
        candidates: &[Endpoint],
        rank: usize,
        max_occlusion_limit: f32,
    ) {
        let (config, index) = (&batch.graph.config, self.get_candidate_index(rank));
        if let Some(codes) = &batch.view.codes {
            let first_rank = self.exact_count.max(rank + 1);
            let (query, minimums) = (&mut self.code_query, &mut self.neighbor_distances[..]);
            query.set_code(
                batch.get_code(codes, candidates[index]),
                config.link_measure,
            );
            query.estimate_blocks(
                &self.codes,
                first_rank / BLOCK_CODE_COUNT..minimums.len(),
                #[inline(always)]
                |block_index, estimates| {
                    let first_lane = first_rank.saturating_sub(block_index * BLOCK_CODE_COUNT);
                    let mut lanes = minimums[block_index];
                    for lane in 0..BLOCK_CODE_COUNT {
                        let is_closer =
                            (lane as i32 >= first_lane as i32) & (estimates[lane] < lanes[lane]);
                        lanes[lane] = if is_closer {
                            estimates[lane]
                        } else {
                            lanes[lane]
                        };
                    }
                    minimums[block_index] = lanes;
                },
            );
        }
        if rank + 1 >= self.exact_count {
            return;
        }
        let byte_count = config.format.get_byte_count();
        let get_vector = |rank: usize| {
            &self.vector_bytes[self.vector_indexes[rank] * byte_count..][..byte_count]
        };
        (self.exact_query).set_vector(config.link_measure, config.format, get_vector(rank));
        for later_rank in rank + 1..self.exact_count {
            if self.is_visible(later_rank, max_occlusion_limit) {
                let later_index = self.get_candidate_index(later_rank);
                let distance = separate_tie(
                    self.exact_query.compute_distance(get_vector(later_rank)),
                    candidates[index].node,
                    candidates[later_index].node,
                );
                let minimum = &mut self.neighbor_distances.as_flattened_mut()[later_rank];
                *minimum = minimum.min(distance);
            }
        }
    }

    /// Fills `distances` from codes, and `exact_indexes` with the candidates that they cannot separate.
    fn estimate_distances(
        &mut self,
        batch: &Batch<'_>,
        codes: &CodeTable,
        node: Endpoint,
        candidates: &[Endpoint],
    ) {
        for endpoint in candidates.iter().chain([&node]) {
            if endpoint.insert_index.is_none() {
                codes.prefetch_code(endpoint.node);
            }
        }
        let (code, measure) = (batch.get_code(codes, node), batch.graph.config.link_measure);
        self.indexes.clear();
        self.indexes.extend(0..candidates.len() as u32);
        self.code_query.set_code(code, measure);
        self.code_query.estimate_distances(
            &self.indexes,
            #[inline(always)]
            |index| batch.get_code(codes, candidates[index as usize]),
            &mut self.distances,
        );
        let noise_floor = CodeQuery::compute_noise_floor(code, measure);
        let is_resolved = |index: &u32| self.distances[*index as usize] > noise_floor;
        let unresolved_indexes = self.indexes.iter().filter(|index| !is_resolved(index));
        if unresolved_indexes.clone().count() > MAX_UNRESOLVED_COUNT {
            self.exact_indexes.extend(unresolved_indexes);
        }
    }

    /// Fills `vector_bytes`, and replaces the `distances` of `exact_indexes`.
    fn compute_distances(&mut self, batch: &Batch<'_>, node: Endpoint, candidates: &[Endpoint]) {
        let config = &batch.graph.config;
        let byte_count = config.format.get_byte_count();
        (self.vector_bytes).resize((self.exact_count + 1) * byte_count, 0);
        self.stored_nodes.clear();
        self.indexes.clear();
        let endpoints = (self.exact_indexes.iter()).map(|&index| candidates[index as usize]);
        for (index, endpoint) in endpoints.chain([node]).enumerate() {
            if let Some(insert_index) = endpoint.insert_index {
                self.vector_bytes[index * byte_count..][..byte_count]
                    .copy_from_slice(batch.inserts[insert_index as usize].1);
            } else {
                self.stored_nodes.push(NodeId(endpoint.node));
                self.indexes.push(index as u32);
            }
        }
        let visit = &mut |stored_index: usize, vector: &[u8]| {
            let start = self.indexes[stored_index] as usize * byte_count;
            self.vector_bytes[start..][..byte_count].copy_from_slice(vector);
        };
        (batch.vectors).visit_vectors(&self.stored_nodes, &mut self.buffer, visit);

        let (vectors, node_vector) = self.vector_bytes.split_at(self.exact_count * byte_count);
        (self.exact_query).set_vector(config.link_measure, config.format, node_vector);
        for (vector, &index) in vectors.chunks(byte_count).zip(&self.exact_indexes) {
            let distance = self.exact_query.compute_distance(vector);
            self.distances[index as usize] =
                separate_tie(distance, node.node, candidates[index as usize].node);
        }
    }
}
