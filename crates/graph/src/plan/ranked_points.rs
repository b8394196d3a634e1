//! The candidates of one node, ranked by distance, each with its distance from the closest chosen
//! neighbor of lower rank. It measures codes if they separate the candidates, and otherwise vectors.

use super::batch::{Batch, Endpoint};
use super::ties::separate_tie;
use crate::codes::CodeTable;
use crate::search::beam::Candidate;
use vecgraft_distance::{BLOCK_CODE_COUNT, CodeBlocks, CodeQuery, ExactQuery};
use vecgraft_model::NodeId;

/// Codes are used only if the candidate of this rank is above their noise floor.
const RESOLVED_RANK: usize = 2;

#[derive(Default)]
pub struct RankedPoints {
    /// The indexes of the candidates with their distances from the node, nearest first.
    order: Vec<Candidate>,
    /// By rank.
    neighbor_distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    is_exact: bool,
    /// By rank.
    codes: CodeBlocks,
    code_query: CodeQuery,
    /// By index, followed by the node's.
    vector_bytes: Vec<u8>,
    exact_query: ExactQuery,
    indexes: Vec<u32>,
    distances: Vec<f32>,
    stored_nodes: Vec<NodeId>,
    buffer: Vec<u8>,
}

impl RankedPoints {
    pub fn rank_candidates(&mut self, batch: &Batch<'_>, node: Endpoint, candidates: &[Endpoint]) {
        let codes = (batch.view.codes.as_ref())
            .filter(|codes| self.estimate_distances(batch, codes, node, candidates));
        self.is_exact = codes.is_none();
        if self.is_exact {
            self.compute_distances(batch, node, candidates);
        }
        let measured = (0..).zip(&self.distances);
        self.order.clear();
        (self.order).extend(measured.map(|(index, &distance)| Candidate::new(index, distance)));
        self.order.sort_unstable();
        if let Some(codes) = codes {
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
        if let Some(codes) = batch.view.codes.as_ref().filter(|_| !self.is_exact) {
            let (query, minimums) = (&mut self.code_query, &mut self.neighbor_distances[..]);
            query.set_code(
                batch.get_code(codes, candidates[index]),
                config.link_measure,
            );
            query.estimate_blocks(
                &self.codes,
                (rank + 1) / BLOCK_CODE_COUNT..minimums.len(),
                #[inline(always)]
                |block_index, estimates| {
                    let first_lane = (rank + 1).saturating_sub(block_index * BLOCK_CODE_COUNT);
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
            return;
        }
        let byte_count = config.format.get_byte_count();
        let get_vector = |index: usize| &self.vector_bytes[index * byte_count..][..byte_count];
        (self.exact_query).set_vector(config.link_measure, config.format, get_vector(index));
        for later_rank in rank + 1..self.order.len() {
            if self.is_visible(later_rank, max_occlusion_limit) {
                let later_index = self.get_candidate_index(later_rank);
                let distance = separate_tie(
                    self.exact_query.compute_distance(get_vector(later_index)),
                    candidates[index].node,
                    candidates[later_index].node,
                );
                let minimum = &mut self.neighbor_distances.as_flattened_mut()[later_rank];
                *minimum = minimum.min(distance);
            }
        }
    }

    /// Fills `distances` from codes. Returns whether they separate the candidates.
    fn estimate_distances(
        &mut self,
        batch: &Batch<'_>,
        codes: &CodeTable,
        node: Endpoint,
        candidates: &[Endpoint],
    ) -> bool {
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
        let resolved_distances =
            (self.distances.iter()).filter(|&&distance| distance > noise_floor);
        candidates.len() - resolved_distances.count() <= RESOLVED_RANK
    }

    /// Fills `vector_bytes`, and `distances` from them.
    fn compute_distances(&mut self, batch: &Batch<'_>, node: Endpoint, candidates: &[Endpoint]) {
        let config = &batch.graph.config;
        let byte_count = config.format.get_byte_count();
        (self.vector_bytes).resize((candidates.len() + 1) * byte_count, 0);
        self.stored_nodes.clear();
        self.indexes.clear();
        for (index, endpoint) in candidates.iter().chain([&node]).enumerate() {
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

        let (vectors, node_vector) = self.vector_bytes.split_at(candidates.len() * byte_count);
        (self.exact_query).set_vector(config.link_measure, config.format, node_vector);
        self.distances.clear();
        for (vector, endpoint) in vectors.chunks(byte_count).zip(candidates) {
            let distance = self.exact_query.compute_distance(vector);
            (self.distances).push(separate_tie(distance, node.node, endpoint.node));
        }
    }
}
