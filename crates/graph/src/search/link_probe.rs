//! Measures links: how far their targets are from the query, and from their sources.
//!
//! Under an inner product, lengths are squared distances between unit vectors, so they do not depend
//! on the norms. Under the other measures they are distances.

use super::RowReader;
use super::probe::{CodeProbe, ExactProbe, Probe};
use crate::codes::is_central;
use crate::config::MAX_ROW_WIDTH;
use vecgraft_distance::{CodeQuery, ExactQuery, Measure};

/// Lists of nodes. The first node of a list is the source of a link to each of the others.
#[derive(Default)]
pub struct LinkLists {
    /// The concatenated lists.
    pub nodes: Vec<u32>,
    /// The range of each list in `nodes`.
    pub ranges: Vec<std::ops::Range<usize>>,
    /// For each of `nodes`, its distance from the query.
    pub distances: Vec<f32>,
    /// For a target, the length of its link. For a source, that of a link from it to the query.
    pub lengths: Vec<f32>,
    /// For each of `nodes`, its norm. They are 0 unless the measure is an inner product.
    pub norms: Vec<f32>,
    code_query: CodeQuery,
    exact_queries: [ExactQuery; 2],
    estimates: Vec<f32>,
    buffer: Vec<u8>,
}

impl LinkLists {
    pub fn clear_lists(&mut self) {
        self.nodes.clear();
        self.ranges.clear();
    }

    pub fn push_list(&mut self, source: u32, targets: impl IntoIterator<Item = u32>) {
        let start = self.nodes.len();
        self.nodes.push(source);
        self.nodes.extend(targets);
        self.ranges.push(start..self.nodes.len());
    }

    /// Adds a list for the links of `source`. An empty word is not below `node_limit`.
    pub fn push_row(&mut self, rows: RowReader<'_>, source: u32, node_limit: u32) {
        let row = &mut [0; MAX_ROW_WIDTH];
        let (word_count, mut target_count) = (rows.copy_words(source, row).len(), 0);
        for index in 0..word_count {
            row[target_count] = row[index].wrapping_sub(1);
            target_count += usize::from(row[target_count] < node_limit);
        }
        self.push_list(source, row[..target_count].iter().copied());
    }

    /// Lists each node with its distance from the query.
    pub fn list_distances(&self) -> impl Iterator<Item = (u32, f32)> {
        self.nodes
            .iter()
            .copied()
            .zip(self.distances.iter().copied())
    }

    /// Completes `lengths`, which hold the distances from the sources.
    fn normalize_lengths(&mut self, measure: Measure, query_norm: f32) {
        self.norms.resize(self.nodes.len(), 0.0);
        for range in &self.ranges {
            let (distance, source_norm) = (self.distances[range.start], self.norms[range.start]);
            if measure != Measure::InnerProduct {
                self.lengths[range.start] = distance;
                continue;
            }
            for (length, norm) in
                (self.lengths[range.clone()].iter_mut()).zip(&self.norms[range.clone()])
            {
                *length = (*length - (norm - source_norm).powi(2)) / (norm * source_norm);
            }
            self.lengths[range.start] = 2.0 + 2.0 * distance / (query_norm * source_norm);
        }
    }
}

/// Returns the measure between stored vectors for a search under `measure`.
fn get_length_measure(measure: Measure) -> Measure {
    match measure {
        Measure::InnerProduct => Measure::L2,
        measure => measure,
    }
}

pub trait LinkProbe: Probe {
    /// Fills the distances, lengths and norms of `lists`.
    fn measure_links(&mut self, lists: &mut LinkLists);

    /// Returns the origin of the distance margin of a traversal whose nearest seed is `seed`.
    fn find_least_distance(&mut self, seed: u32, sample: &[u32]) -> f32;

    /// Returns whether the source at `index` of the measured `lists` is known to be central.
    fn is_source_central(&self, _lists: &LinkLists, _index: usize) -> bool {
        false
    }
}

impl LinkProbe for CodeProbe<'_> {
    fn find_least_distance(&mut self, seed: u32, sample: &[u32]) -> f32 {
        CodeProbe::find_least_distance(self, seed, sample)
    }

    fn measure_links(&mut self, lists: &mut LinkLists) {
        let (rows, codes, measure) = (self.rows, self.codes, self.query.get_measure());
        self.prefetch_nodes(&lists.nodes);
        self.measure_nodes(&lists.nodes, &mut lists.distances);
        lists.lengths.clear();
        for range in &lists.ranges {
            let (nodes, query) = (&lists.nodes[range.clone()], &mut lists.code_query);
            if nodes.len() == 1 {
                lists.lengths.push(0.0);
                continue;
            }
            rows.read_code(codes, nodes[0], |code| {
                query.set_code(code, get_length_measure(measure))
            });
            rows.estimate_distances(codes, query, nodes, &mut lists.estimates);
            lists.lengths.extend(&lists.estimates);
        }
        lists.norms.clear();
        if measure == Measure::InnerProduct {
            self.estimate_norms(&lists.nodes, &mut lists.norms);
        }
        lists.normalize_lengths(measure, self.query.compute_norm());
    }

    fn is_source_central(&self, lists: &LinkLists, index: usize) -> bool {
        let measure = self.query.get_measure();
        let scale = if measure == Measure::InnerProduct {
            lists.norms[index].powi(2)
        } else {
            1.0
        };
        self.rows.read_code(self.codes, lists.nodes[index], |code| {
            is_central(
                code,
                get_length_measure(measure),
                scale * lists.lengths[index],
            )
        })
    }
}

impl LinkProbe for ExactProbe<'_> {
    fn find_least_distance(&mut self, seed: u32, sample: &[u32]) -> f32 {
        ExactProbe::find_least_distance(self, seed, sample)
    }

    fn measure_links(&mut self, lists: &mut LinkLists) {
        (self.scratch).list_used_nodes(self.rows, &lists.nodes, &mut lists.distances);
        self.scratch.read_count += self.scratch.nodes.len();
        let (query, [source, origin]) = (&self.scratch.query, &mut lists.exact_queries);
        let (measure, format) = (query.get_measure(), query.get_format());
        lists.buffer.clear();
        lists.buffer.resize(format.get_byte_count(), 0);
        origin.set_vector(Measure::L2, format, &lists.buffer);
        // A free slot may have no vector, so its distance and its links stay infinite.
        lists.lengths.clone_from(&lists.distances);
        lists.norms.clear();
        lists.norms.resize(lists.nodes.len(), 0.0);
        let mut list_end = 0;
        (self.vectors).visit_vectors(
            &self.scratch.nodes,
            &mut lists.buffer,
            &mut |used_index, vector| {
                let index = self.scratch.indexes[used_index];
                lists.distances[index] = query.compute_distance(vector);
                if index < list_end {
                    lists.lengths[index] = source.compute_distance(vector);
                } else if let Ok(list_index) = lists
                    .ranges
                    .binary_search_by_key(&index, |range| range.start)
                {
                    list_end = lists.ranges[list_index].end;
                    source.set_vector(get_length_measure(measure), format, vector);
                }
                if measure == Measure::InnerProduct {
                    lists.norms[index] = origin.compute_distance(vector).sqrt();
                }
            },
        );
        lists.normalize_lengths(measure, query.compute_norm());
    }
}
