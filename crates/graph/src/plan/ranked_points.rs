//! The candidates of one node, ranked by distance, each with its distance from the closest chosen
//! neighbor of lower rank. It measures codes, except among the candidates that they cannot separate
//! from the node. Those rank first, and are measured by their vectors.

use super::batch::{Endpoint, GraphBatch};
use super::ties::{is_tie, separate_tie};
use crate::codes::CodeTable;
use crate::search::beam::Candidate;
use vecgraft_distance::{BLOCK_CODE_COUNT, CodeMatrix, CodeQuery, ExactQuery};
use vecgraft_model::SlotIndex;

/// This many candidates may be below the noise floor of the codes without any vector being read.
const MAX_UNRESOLVED_COUNT: usize = 2;
/// A chosen neighbor's group is within this fraction of its distance from the node.
const HUB_GROUP_FRACTION: f32 = 0.5;
/// A chosen neighbor is a hub if, of the unoccluded candidates outside its group, it occludes at least
/// this count and this fraction.
const MIN_HUB_OCCLUDED_COUNT: u32 = 3;
const MIN_HUB_OCCLUDED_FRACTION: f32 = 0.7;
/// Those count only if their squared distance from the node is below this multiple of the sum of the
/// two via the neighbor. That is an angle of up to 96 degrees, and a wider one is an ordinary path.
const MAX_HUB_PATH_RATIO: f32 = 1.1;

#[derive(Default)]
pub struct RankedPoints {
    /// The indexes of the candidates with their lifted distances from the node, nearest first.
    order: Vec<Candidate>,
    /// By rank, followed by NaN.
    node_distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    neighbor_distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    /// By rank, from the last chosen neighbor. They are NaN up to its rank.
    later_distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    /// The indexes of the candidates that are measured by their vectors, ascending.
    exact_indexes: Vec<u32>,
    /// Whether one of those equals the node.
    pub has_tie: bool,
    /// The first this many candidates are below the noise floor of the codes that measure them.
    unresolved_count: usize,
    /// By rank.
    codes: CodeMatrix,
    code_query: CodeQuery,
    /// Those of `exact_indexes`, followed by the node's.
    vector_bytes: Vec<u8>,
    exact_query: ExactQuery,
    indexes: Vec<u32>,
    distances: Vec<f32>,
    stored_nodes: Vec<SlotIndex>,
    buffer: Vec<u8>,
}

impl RankedPoints {
    pub fn rank_candidates(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        candidates: &[Endpoint],
    ) {
        self.exact_indexes.clear();
        (self.unresolved_count, self.has_tie) = (0, false);
        match &batch.view.codes {
            Some(codes) => self.estimate_distances(batch, codes, node, candidates),
            None => {
                self.distances.resize(candidates.len(), 0.0);
                self.exact_indexes.extend(0..candidates.len() as u32);
            }
        }
        if !self.exact_indexes.is_empty() {
            self.compute_distances(batch, node, candidates);
        }
        let measured = (0..).zip(&self.distances);
        self.order.clear();
        (self.order).extend(measured.map(|(index, &distance)| Candidate::new(index, distance)));
        self.order.sort_unstable();
        if !self.exact_indexes.is_empty() {
            (self.order)
                .sort_by_key(|point| self.exact_indexes.binary_search(&point.get_node()).is_err());
        }
        self.load_codes(batch, candidates);
        for (distances, value) in [
            (&mut self.node_distances, f32::NAN),
            (&mut self.neighbor_distances, f32::INFINITY),
            (&mut self.later_distances, f32::NAN),
        ] {
            distances.clear();
            distances.resize(
                candidates.len().div_ceil(BLOCK_CODE_COUNT),
                [value; BLOCK_CODE_COUNT],
            );
        }
        for (distance, point) in self
            .node_distances
            .as_flattened_mut()
            .iter_mut()
            .zip(&self.order)
        {
            *distance = point.get_distance();
        }
    }

    #[inline(always)]
    pub fn get_candidate_index(&self, rank: usize) -> usize {
        self.order[rank].get_node() as usize
    }

    #[inline(always)]
    pub fn get_node_distance(&self, rank: usize) -> f32 {
        self.node_distances.as_flattened()[rank]
    }

    /// A copy of a chosen neighbor is always occluded, so equal vectors cannot fill a row. The few
    /// unresolved candidates never are: they may be the two links that join equal vectors.
    #[inline(always)]
    pub fn is_visible(&self, rank: usize, occlusion_limit: f32) -> bool {
        let neighbor_distance = self.neighbor_distances.as_flattened()[rank];
        (neighbor_distance > 0.0)
            & (self.get_node_distance(rank) <= occlusion_limit * neighbor_distance)
            | (rank < self.unresolved_count)
    }

    /// Counts the candidates that are occluded at `occlusion_limit`.
    pub fn count_occluded(&self, occlusion_limit: f32) -> usize {
        let ranks = 0..self.order.len();
        ranks
            .filter(|&rank| !self.is_visible(rank, occlusion_limit))
            .count()
    }

    /// Lets the candidate of `rank` occlude those of higher rank. `occlusion_limits` are the least
    /// and the greatest in use, and `pending` holds the ranks that are still to be examined.
    ///
    /// A hub occludes only its own group, and the candidates after it are ranked again by their lifted
    /// distances (`hubs`), so that similar hubs come last.
    #[inline(always)]
    pub fn add_neighbor(
        &mut self,
        batch: &GraphBatch<'_>,
        candidates: &[Endpoint],
        rank: usize,
        occlusion_limits: [f32; 2],
        pending: &[u32],
    ) {
        self.measure_later_points(batch, candidates, rank, occlusion_limits, pending);
        // Only candidates that have not been examined can change their ranks.
        let are_later_points_pending = || {
            let later_ranks = pending.iter().map(|&other| u32::from(other > rank as u32));
            rank + 1 + later_ranks.fold(0, u32::wrapping_add) as usize == self.order.len()
        };
        if self.is_hub(rank, occlusion_limits[0]) && are_later_points_pending() {
            return self.lift_later_points(batch, candidates, rank);
        }
        for index in self.list_later_blocks(rank) {
            let (mut minimums, distances) =
                (self.neighbor_distances[index], self.later_distances[index]);
            for lane in 0..BLOCK_CODE_COUNT {
                let (minimum, distance) = (minimums[lane], distances[lane]);
                minimums[lane] = if distance < minimum {
                    distance
                } else {
                    minimum
                };
            }
            self.neighbor_distances[index] = minimums;
        }
    }

    /// Lists the blocks from that of `rank` on. `black_box` makes the compiler vectorize within each
    /// block: there are too few of them for its own loops, whose remainders are scalar.
    #[inline(always)]
    fn list_later_blocks(&self, rank: usize) -> impl Iterator<Item = usize> + use<> {
        (rank / BLOCK_CODE_COUNT..self.node_distances.len()).inspect(|_| std::hint::black_box(()))
    }

    /// Fills `later_distances`. It may skip the candidates that are occluded at both limits.
    #[inline(always)]
    fn measure_later_points(
        &mut self,
        batch: &GraphBatch<'_>,
        candidates: &[Endpoint],
        rank: usize,
        [min_limit, max_limit]: [f32; 2],
        pending: &[u32],
    ) {
        if self.find_codes(batch).is_some() {
            if !self.codes.has_row(rank) {
                // The next visible candidates will probably be chosen too.
                let limit = if self.is_visible(rank, min_limit) {
                    min_limit
                } else {
                    max_limit
                };
                let is_likely =
                    |&other: &usize| self.is_visible(other, limit) && !self.codes.has_row(other);
                let likely_ranks = pending
                    .iter()
                    .map(|&other| other as usize)
                    .filter(is_likely);
                let mut ranks = [rank; _];
                (ranks[1..].iter_mut().zip(likely_ranks))
                    .for_each(|(element, rank)| *element = rank);
                self.codes
                    .compute_rows(ranks, batch.graph.config.link_measure);
            }
            let blocks = &mut self.later_distances[rank / BLOCK_CODE_COUNT..];
            for (distances, estimates) in blocks.iter_mut().zip(self.codes.list_blocks(rank)) {
                *distances = *estimates;
            }
            // A value with all bits set is a NaN.
            const MASKS: [[u32; BLOCK_CODE_COUNT]; 2] = [[u32::MAX; _], [0; _]];
            let masks = &MASKS.as_flattened()[BLOCK_CODE_COUNT - 1 - rank % BLOCK_CODE_COUNT..];
            let mut distances = blocks[0];
            for lane in 0..BLOCK_CODE_COUNT {
                distances[lane] = f32::from_bits(distances[lane].to_bits() | masks[lane]);
            }
            blocks[0] = distances;
        } else {
            (self.later_distances).fill([f32::NAN; BLOCK_CODE_COUNT]);
        }
        if !self.exact_indexes.is_empty() {
            self.measure_later_vectors(batch, candidates, rank, max_limit);
        }
    }

    #[inline(never)]
    fn measure_later_vectors(
        &mut self,
        batch: &GraphBatch<'_>,
        candidates: &[Endpoint],
        rank: usize,
        max_occlusion_limit: f32,
    ) {
        let (config, index) = (&batch.graph.config, self.get_candidate_index(rank));
        let byte_count = config.format.get_byte_count();
        let find_vector = |index: usize| {
            let vector_index = match self.exact_indexes.len() == candidates.len() {
                true => index,
                false => self.exact_indexes.binary_search(&(index as u32)).ok()?,
            };
            Some(&self.vector_bytes[vector_index * byte_count..][..byte_count])
        };
        let Some(vector) = find_vector(index) else {
            return;
        };
        (self.exact_query).set_vector(config.link_measure, config.format, vector);
        for later_rank in rank + 1..self.order.len() {
            let later_index = self.get_candidate_index(later_rank);
            if let Some(vector) = find_vector(later_index) {
                let (node, later_node) = (candidates[index].node, candidates[later_index].node);
                self.later_distances.as_flattened_mut()[later_rank] = match self
                    .is_visible(later_rank, max_occlusion_limit)
                {
                    true => {
                        separate_tie(self.exact_query.compute_distance(vector), node, later_node)
                    }
                    false => f32::INFINITY,
                };
            }
        }
    }

    /// Returns `None` if all candidates are measured by their vectors.
    #[inline(always)]
    fn find_codes<'a>(&self, batch: &GraphBatch<'a>) -> Option<&'a CodeTable> {
        (batch.view.codes.as_deref()).filter(|_| self.exact_indexes.len() < self.order.len())
    }

    /// Returns whether the candidate of `rank` would occlude most of the visible candidates outside
    /// its group, without lying between them and the node.
    #[inline(always)]
    fn is_hub(&self, rank: usize, occlusion_limit: f32) -> bool {
        let radius = self.get_node_distance(rank);
        // The visible candidates are counted in the low half, and the occluded ones in the high half.
        let mut counts = [0_u32; BLOCK_CODE_COUNT];
        for index in self.list_later_blocks(rank) {
            let (node_distances, distances) =
                (&self.node_distances[index], &self.later_distances[index]);
            let neighbor_distances = &self.neighbor_distances[index];
            for lane in 0..BLOCK_CODE_COUNT {
                let (node_distance, distance) = (node_distances[lane], distances[lane]);
                let is_visible = (node_distance <= occlusion_limit * neighbor_distances[lane])
                    & (distance >= HUB_GROUP_FRACTION * radius);
                let is_occluded = (node_distance > occlusion_limit * distance)
                    & (node_distance < MAX_HUB_PATH_RATIO * (radius + distance));
                counts[lane] +=
                    u32::from(is_visible) | u32::from(is_visible & is_occluded) << u16::BITS;
            }
        }
        let count = counts.into_iter().fold(0, u32::wrapping_add);
        let (visible_count, occluded_count) = (count as u16, count >> u16::BITS);
        (occluded_count >= MIN_HUB_OCCLUDED_COUNT)
            & (occluded_count as f32 >= MIN_HUB_OCCLUDED_FRACTION * visible_count as f32)
            && !is_tie(radius)
    }

    /// Lets the hub of `rank` occlude its group, and sorts the later candidates by lifted distance.
    #[inline(never)]
    fn lift_later_points(&mut self, batch: &GraphBatch<'_>, candidates: &[Endpoint], rank: usize) {
        let (radius, later_ranks) = (self.get_node_distance(rank), rank + 1..self.order.len());
        let minimums = self.neighbor_distances.as_flattened_mut();
        let lift_point = |later_rank: usize| {
            let (point, distance) = (
                self.order[later_rank],
                self.later_distances.as_flattened()[later_rank],
            );
            let lifted_distance = point.get_distance() + (radius - distance).max(0.0);
            let minimum = match distance < HUB_GROUP_FRACTION * radius {
                true => minimums[later_rank].min(distance),
                false => minimums[later_rank],
            };
            let point = Candidate::new(point.get_node(), lifted_distance);
            (
                point,
                self.node_distances.as_flattened()[later_rank],
                minimum,
            )
        };
        let mut points = Vec::from_iter(later_ranks.clone().map(lift_point));
        points.sort_unstable_by_key(|point| point.0);
        for (later_rank, point) in later_ranks.zip(points) {
            (
                self.order[later_rank],
                self.node_distances.as_flattened_mut()[later_rank],
                minimums[later_rank],
            ) = point;
        }
        self.load_codes(batch, candidates);
    }

    /// Fills `codes` in the order of the ranks.
    fn load_codes(&mut self, batch: &GraphBatch<'_>, candidates: &[Endpoint]) {
        if let Some(codes) = self.find_codes(batch) {
            self.codes.load_codes(
                codes.quantizer.get_line_count(),
                self.order.len(),
                #[inline(always)]
                |rank| batch.get_code(codes, candidates[self.order[rank].get_node() as usize]),
            );
        }
    }

    /// Fills `distances` from codes, and `exact_indexes` with the candidates that they cannot separate.
    fn estimate_distances(
        &mut self,
        batch: &GraphBatch<'_>,
        codes: &CodeTable,
        node: Endpoint,
        candidates: &[Endpoint],
    ) {
        for endpoint in candidates.iter().chain([&node]) {
            if (endpoint.node as usize) < codes.get_capacity() {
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
        let is_resolved = |index: u32| self.distances[index as usize] > noise_floor;
        (self.exact_indexes).extend(self.indexes.iter().filter(|&&index| !is_resolved(index)));
        if self.exact_indexes.len() <= MAX_UNRESOLVED_COUNT {
            self.unresolved_count = self.exact_indexes.drain(..).len();
        }
    }

    /// Fills `vector_bytes`, and replaces the `distances` of `exact_indexes`.
    fn compute_distances(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        candidates: &[Endpoint],
    ) {
        let config = &batch.graph.config;
        let byte_count = config.format.get_byte_count();
        (self.vector_bytes).resize((self.exact_indexes.len() + 1) * byte_count, 0);
        self.stored_nodes.clear();
        self.indexes.clear();
        let endpoints = (self.exact_indexes.iter()).map(|&index| candidates[index as usize]);
        for (index, endpoint) in endpoints.chain([node]).enumerate() {
            if let Some(insert_index) = endpoint.insert_index {
                self.vector_bytes[index * byte_count..][..byte_count]
                    .copy_from_slice(batch.inserts[insert_index as usize].1);
            } else {
                self.stored_nodes.push(SlotIndex(endpoint.node));
                self.indexes.push(index as u32);
            }
        }
        let visit = &mut |stored_index: usize, vector: &[u8]| {
            let start = self.indexes[stored_index] as usize * byte_count;
            self.vector_bytes[start..][..byte_count].copy_from_slice(vector);
        };
        (batch.vectors).visit_vectors(&self.stored_nodes, &mut self.buffer, visit);

        let (vectors, node_vector) = self
            .vector_bytes
            .split_at(self.exact_indexes.len() * byte_count);
        (self.exact_query).set_vector(config.link_measure, config.format, node_vector);
        for (vector, &index) in vectors.chunks(byte_count).zip(&self.exact_indexes) {
            let distance = self.exact_query.compute_distance(vector);
            self.has_tie |= distance == 0.0;
            self.distances[index as usize] =
                separate_tie(distance, node.node, candidates[index as usize].node);
        }
    }
}
