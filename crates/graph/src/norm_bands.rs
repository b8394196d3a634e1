//! Divides the vectors of an inner-product field by norm.
//!
//! Among vectors of about one norm the products follow the angles, as the links do. Across norms they
//! do not: a long vector that is unrelated to the query outranks the short ones that lead to a result,
//! and a short vector near the query outranks the long ones that do. The error of a code grows with
//! the norm too. So a search treats each band by itself.

use crate::VectorSource;
use crate::rows::mix_bits;
use vecgraft_distance::{ExactQuery, Measure};
use vecgraft_model::{SlotIndex, VectorFormat};

/// The largest ratio of the norms of two entry points in one band.
const BAND_NORM_RATIO: f32 = std::f32::consts::SQRT_2;
/// Two bands have a gap between them if their norms differ by at least this factor.
const MIN_GAP_RATIO: f32 = 1.1;
/// The entry points that are a uniform sample of their band.
pub const BAND_SAMPLE_COUNT: usize = 32;
/// A band with this many of the 256 sampled points holds about 3% of the vectors.
const MIN_LARGE_SAMPLED_COUNT: usize = 8;

/// A band's sample is the nodes with the lowest values, so it does not depend on the insert order.
pub fn compute_sample_rank(node: u32) -> u64 {
    mix_bits(node.into())
}

pub struct NormBand {
    /// Between the norms of its entry points and those of the next band, or 0 in the last band.
    pub min_norm: f32,
    /// That of its longest entry point.
    pub max_norm: f32,
    /// The gaps between this band and the longest one.
    pub gap_count: usize,
    /// How many of its entry points belong to the uniform sample of all nodes.
    sampled_count: usize,
}

impl NormBand {
    pub fn is_large(&self) -> bool {
        self.sampled_count >= MIN_LARGE_SAMPLED_COUNT
    }
}

/// Returns the index of the band of `norm`, or 0 if there are no `bands`.
pub fn find_band_index(bands: &[NormBand], norm: f32) -> usize {
    bands.partition_point(|band| band.min_norm > norm)
}

/// A function of the entry points and their vectors, so it is equal on all nodes.
pub struct NormBands {
    /// One for each entry point.
    pub norms: Vec<f32>,
    /// The longest comes first.
    pub bands: Vec<NormBand>,
}

impl NormBands {
    /// Takes the `norms` of the entry points, whose first `sampled_count` are the uniform sample of all nodes.
    pub fn new(sampled_count: usize, norms: Vec<f32>) -> Self {
        let mut indexes = Vec::from_iter(0..norms.len());
        indexes.sort_by(|&left, &right| norms[right].total_cmp(&norms[left]));
        let (mut bands, mut indexes, mut gap_count) = (Vec::new(), &indexes[..], 0);
        while let Some(&first_index) = indexes.first() {
            let max_norm = norms[first_index];
            let is_member = |&index: &usize| norms[index] * BAND_NORM_RATIO >= max_norm;
            let members;
            (members, indexes) = indexes.split_at(indexes.partition_point(is_member).max(1));
            let last_norm = norms[members[members.len() - 1]];
            let next_norm = indexes.first().map_or(0.0, |&index| norms[index]);
            bands.push(NormBand {
                min_norm: (last_norm.sqrt() * next_norm.sqrt()).max(0.0),
                gap_count,
                max_norm,
                sampled_count: members
                    .iter()
                    .filter(|&&index| index < sampled_count)
                    .count(),
            });
            gap_count += usize::from(last_norm > MIN_GAP_RATIO * next_norm);
        }
        Self { norms, bands }
    }
}

pub fn read_norms(format: VectorFormat, nodes: &[u32], vectors: &dyn VectorSource) -> Vec<f32> {
    let (nodes, mut norms) = (
        Vec::from_iter(nodes.iter().copied().map(SlotIndex)),
        Vec::new(),
    );
    vectors.visit_vectors(&nodes, &mut Vec::new(), &mut |_, vector| {
        norms.push(compute_norm(format, vector))
    });
    norms
}

pub fn compute_norm(format: VectorFormat, vector: &[u8]) -> f32 {
    let mut query = ExactQuery::default();
    query.set_vector(Measure::L2, format, vector);
    query.compute_norm()
}
