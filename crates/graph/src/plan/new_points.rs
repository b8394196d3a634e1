//! Compares a vector with each of the new points of a batch, which a traversal cannot reach.

use super::batch::{Batch, Endpoint};
use super::ties::separate_tie;
use crate::search::beam::Candidate;
use std::ops::Range;
use vecgraft_distance::{BLOCK_CODE_COUNT, CodeQuery, ExactQuery, run_vectorized};

/// An insert is compared with at most this many points, which bounds its cost.
const MAX_POINT_COUNT: u32 = 8192;
/// Codes are not used if one in this many of a beam's nodes is below their noise floor.
const UNRESOLVED_DIVISOR: usize = 4;
/// If the points alone could fill a beam, this many of the first are candidates too. They provide
/// the long links that the path of a traversal would.
const DISTANT_POINT_COUNT: usize = 8;
/// Distances that are tested together for being within a radius.
const TEST_GROUP_SIZE: usize = 64;

#[derive(Default)]
pub struct NewPointScan {
    points: Range<u32>,
    /// By point. Only those of `points` are valid.
    distances: Vec<[f32; BLOCK_CODE_COUNT]>,
    near_points: Vec<Candidate>,
}

impl NewPointScan {
    pub fn select_points(&mut self, points: Range<u32>) {
        self.points = (points.start).max(points.end.saturating_sub(MAX_POINT_COUNT))..points.end;
        let block_count = (points.end as usize).div_ceil(BLOCK_CODE_COUNT);
        if self.distances.len() < block_count {
            self.distances.resize(block_count, [0.0; BLOCK_CODE_COUNT]);
        }
    }

    /// Returns whether the codes separate these points and a beam that has `stored_count` nodes
    /// below `noise_floor`.
    pub fn estimate_distances(
        &mut self,
        batch: &Batch<'_>,
        query: &CodeQuery,
        noise_floor: f32,
        stored_count: usize,
    ) -> bool {
        let (start, end) = (self.points.start as usize, self.points.end as usize);
        let distances = &mut self.distances[..];
        query.estimate_blocks(
            &batch.point_codes,
            start / BLOCK_CODE_COUNT..end.div_ceil(BLOCK_CODE_COUNT),
            #[inline(always)]
            |block_index, estimates| distances[block_index] = *estimates,
        );
        let new_count = run_vectorized(
            #[inline(always)]
            || count_within(&distances.as_flattened()[start..end], noise_floor),
        );
        let max_count = batch.graph.config.insert_beam_width / UNRESOLVED_DIVISOR;
        noise_floor.is_finite() && stored_count + new_count < max_count
    }

    pub fn compute_distances(&mut self, batch: &Batch<'_>, query: &ExactQuery, node: Endpoint) {
        let distances = self.distances.as_flattened_mut();
        for index in self.points.clone() {
            let distance = query.compute_distance(batch.get_point_vector(index));
            distances[index as usize] =
                separate_tie(distance, node.node, batch.get_point(index).node);
        }
    }

    /// Appends the nearest measured points below `radius` to `output`. NaN admits every point.
    pub fn append_near_points(
        &mut self,
        batch: &Batch<'_>,
        radius: f32,
        output: &mut Vec<Endpoint>,
    ) {
        let (start, end) = (self.points.start as usize, self.points.end as usize);
        let groups = self.distances.as_flattened()[start..end].chunks(TEST_GROUP_SIZE);
        self.near_points.clear();
        run_vectorized(
            #[inline(always)]
            || {
                for (distances, first_index) in groups.zip((start..).step_by(TEST_GROUP_SIZE)) {
                    if radius.is_nan() || count_within(distances, radius) > 0 {
                        self.near_points.extend(
                            ((first_index as u32..).zip(distances))
                                .filter(|&(_, &distance)| radius.is_nan() || distance < radius)
                                .map(|(index, &distance)| Candidate::new(index, distance)),
                        );
                    }
                }
            },
        );
        let width = batch.graph.config.insert_beam_width;
        if self.near_points.len() > width {
            let first_points = self.points.clone().take(DISTANT_POINT_COUNT);
            output.extend(first_points.map(|index| batch.get_point(index)));
            self.near_points.select_nth_unstable(width);
            self.near_points.truncate(width);
        }
        output.extend((self.near_points.iter()).map(|point| batch.get_point(point.get_node())));
    }
}

#[inline(always)]
fn count_within(distances: &[f32], limit: f32) -> usize {
    let matches = (distances.iter()).map(|&distance| u32::from(distance <= limit));
    matches.sum::<u32>() as usize
}
