//! The two ways to measure nodes against a query: by code and by full-precision vector.

use crate::VectorSource;
use crate::codes::CodeTable;
use crate::graph::SAMPLED_POINT_COUNT;
use crate::rows::FREE;
use crate::search::RowReader;
use std::cell::Cell;
use std::iter::once;
use vecgraft_distance::{CodeQuery, DistancePredictions, ExactQuery, Measure};
use vecgraft_model::SlotIndex;

/// An outer point is at least half as far from the center as the farthest sampled point but this many.
const OUTLIER_POINT_COUNT: usize = 3;
/// One outer point in this many is farther from the center than the typical one.
const OUTER_RANK_DIVISOR: usize = 5;
/// The sampled points whose full vectors are read for their norms.
const NORM_POINT_COUNT: usize = 16;

pub trait Probe {
    /// Returns the bound below which nodes can be measured. A torn row can hold any value.
    fn get_node_limit(&self) -> u32;

    fn prefetch_node(&self, node: u32);

    /// A prefetch that misses the TLB blocks later instructions until its page walk ends, so walks
    /// overlap only if many prefetches are issued together.
    #[inline(always)]
    fn prefetch_nodes(&self, nodes: &[u32]) {
        nodes.iter().for_each(|&node| self.prefetch_node(node));
    }

    /// Replaces `distances` with the distances of `nodes`.
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>);
}

fn to_node_limit(capacity: usize) -> u32 {
    u32::try_from(capacity).unwrap_or(u32::MAX)
}

/// The counterpart of [`ExactScratch`].
#[derive(Default)]
pub struct CodeScratch {
    pub query: CodeQuery,
    /// Codes measured since the owner last took this count.
    pub read_count: Cell<usize>,
}

impl CodeScratch {
    pub fn create_probe<'a>(&'a self, rows: RowReader<'a>, codes: &'a CodeTable) -> CodeProbe<'a> {
        CodeProbe {
            rows,
            codes,
            query: &self.query,
            read_count: &self.read_count,
        }
    }

    /// Calls `visit` with a probe for [`CodeQuery::visit_lowered_query`].
    pub fn visit_lowered_probe(
        &mut self,
        rows: RowReader<'_>,
        codes: &CodeTable,
        visit: impl FnOnce(&mut CodeProbe<'_>),
    ) {
        let read_count = &self.read_count;
        (self.query).visit_lowered_query(|query| {
            visit(&mut CodeProbe {
                rows,
                codes,
                query,
                read_count,
            })
        });
    }
}

#[derive(Clone, Copy)]
pub struct CodeProbe<'a> {
    pub rows: RowReader<'a>,
    pub codes: &'a CodeTable,
    pub query: &'a CodeQuery,
    read_count: &'a Cell<usize>,
}

impl CodeProbe<'_> {
    #[inline(always)]
    pub fn count_reads(&self, code_count: usize) {
        self.read_count.update(|count| count + code_count);
    }

    /// Replaces `norms` with those of `nodes`, from the origin. The metric must not be the cosine.
    pub fn estimate_norms(&self, nodes: &[u32], norms: &mut Vec<f32>) {
        (self.rows).estimate_distances(self.codes, &self.codes.origin_query, nodes, norms);
        norms
            .iter_mut()
            .for_each(|norm| *norm = norm.max(0.0).sqrt());
    }

    /// Returns the least distance that the norm of `node` allows.
    #[inline(always)]
    pub fn compute_least_distance(&self, node: u32) -> f32 {
        (self.rows).read_code(self.codes, node, |code| {
            self.query.compute_least_distance(code)
        })
    }

    /// Fills `predictions` for `nodes`, which have the estimated distances `estimates`.
    #[inline(always)]
    pub fn predict_distances(
        &self,
        nodes: &[u32],
        estimates: impl Iterator<Item = f32> + Clone,
        predictions: &mut DistancePredictions,
    ) {
        let codes = nodes.iter().copied().map(self.codes.create_code_getter());
        (self.query).predict_distances(codes.zip(estimates.clone()), predictions);
        if let Some(lines) = self.rows.restore_codes(self.codes, nodes) {
            let codes = lines.chunks(lines.len() / nodes.len());
            (self.query).predict_distances(codes.zip(estimates), predictions);
        }
    }

    /// Returns the origin from which a distance margin is measured: the least distance of a vector as far from
    /// the center as `seed`, or as a typical outer one of `sample`. Placeholders near the center would
    /// leave no distance margin, and they can be most of `sample`.
    pub fn find_least_distance(&self, seed: u32, sample: &[u32]) -> f32 {
        let seed_distance = self.compute_least_distance(seed);
        let Some(center_distance) = self.query.get_distance_to_center() else {
            return seed_distance;
        };
        let mut distances = [f32::INFINITY; SAMPLED_POINT_COUNT];
        for (distance, &node) in distances.iter_mut().zip(sample) {
            *distance = self.compute_least_distance(node);
        }
        let (_, &mut outermost_distance, _) =
            distances.select_nth_unstable_by(OUTLIER_POINT_COUNT, f32::total_cmp);
        let outer_bound = outermost_distance.midpoint(center_distance);
        let outer_distances = distances.iter().filter(|&&distance| distance < outer_bound);
        let rank = outer_distances.count() / OUTER_RANK_DIVISOR;
        seed_distance.min(*distances.select_nth_unstable_by(rank, f32::total_cmp).1)
    }
}

impl Probe for CodeProbe<'_> {
    #[inline(always)]
    fn get_node_limit(&self) -> u32 {
        to_node_limit(self.rows.get_capacity().min(self.codes.get_capacity()))
    }

    #[inline(always)]
    fn prefetch_node(&self, node: u32) {
        self.codes.prefetch_code(node);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, nodes: &[u32]) {
        self.codes.prefetch_codes(nodes);
    }

    #[inline(always)]
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        self.count_reads(nodes.len());
        (self.rows).estimate_distances(self.codes, self.query, nodes, distances);
    }
}

#[derive(Default)]
pub struct ExactScratch {
    pub query: ExactQuery,
    pub nodes: Vec<SlotIndex>,
    pub indexes: Vec<usize>,
    buffer: Vec<u8>,
    /// Vectors read since the owner last reset it.
    pub read_count: usize,
    /// Vectors read for any purpose since the owner last took this count.
    pub listed_count: usize,
}

impl ExactScratch {
    /// Lists those of `nodes` that are not free with their indexes, and makes all `distances` infinite.
    pub fn list_used_nodes(
        &mut self,
        rows: RowReader<'_>,
        nodes: &[u32],
        distances: &mut Vec<f32>,
    ) {
        self.nodes.clear();
        self.indexes.clear();
        for (index, &node) in nodes.iter().enumerate() {
            if rows.get_state(node) != FREE {
                self.nodes.push(SlotIndex(node));
                self.indexes.push(index);
            }
        }
        self.listed_count += self.nodes.len();
        distances.clear();
        distances.resize(nodes.len(), f32::INFINITY);
    }
}

pub struct ExactProbe<'a> {
    pub rows: RowReader<'a>,
    pub vectors: &'a dyn VectorSource,
    pub scratch: &'a mut ExactScratch,
}

impl ExactProbe<'_> {
    /// Like [`CodeProbe::find_least_distance`] for a graph without codes, with norms from the origin.
    pub fn find_least_distance(&mut self, seed: u32, sample: &[u32]) -> f32 {
        if self.scratch.query.get_measure() != Measure::InnerProduct {
            return 0.0;
        }
        let sample = sample.iter().take(NORM_POINT_COUNT).copied();
        let mut norms = self.compute_norms(&Vec::from_iter(once(seed).chain(sample)));
        let seed_norm = norms[0];
        norms.sort_unstable_by(|left, right| right.total_cmp(left));
        -self.scratch.query.compute_norm() * seed_norm.max(norms[norms.len() / OUTER_RANK_DIVISOR])
    }

    /// Returns the norm of each of `nodes`, or infinity for a free slot.
    pub fn compute_norms(&mut self, nodes: &[u32]) -> Vec<f32> {
        let (mut norms, mut stored) = (Vec::new(), ExactQuery::default());
        (self.scratch).list_used_nodes(self.rows, nodes, &mut norms);
        let ExactScratch {
            query,
            nodes,
            indexes,
            buffer,
            ..
        } = self.scratch;
        self.vectors
            .visit_vectors(nodes, buffer, &mut |index, vector| {
                stored.set_vector(Measure::L2, query.get_format(), vector);
                norms[indexes[index]] = stored.compute_norm();
            });
        norms
    }
}

impl Probe for ExactProbe<'_> {
    fn get_node_limit(&self) -> u32 {
        to_node_limit(self.rows.get_capacity())
    }

    fn prefetch_node(&self, node: u32) {
        self.rows.prefetch_state(node);
    }

    /// A free slot may have no vector, so it is infinitely far.
    fn measure_nodes(&mut self, nodes: &[u32], distances: &mut Vec<f32>) {
        self.scratch.list_used_nodes(self.rows, nodes, distances);
        let ExactScratch {
            query,
            nodes: used_nodes,
            indexes,
            buffer,
            read_count,
            ..
        } = self.scratch;
        *read_count += used_nodes.len();
        self.vectors
            .measure_vectors(query, used_nodes, buffer, &mut |index, distance| {
                distances[indexes[index]] = distance;
            });
    }
}
