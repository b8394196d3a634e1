//! The fixed parameters of a graph, derived from the options of its vector field.

use vecgraft_distance::Measure;
use vecgraft_model::{Compression, Metric, VectorAlgorithm, VectorFormat, VectorOptions};

/// Link words that fill one cache line.
pub const LINE_WORD_COUNT: usize = 16;
const DEFAULT_ROW_WIDTH: usize = 32;
pub const MAX_ROW_WIDTH: usize = 64;
const DEFAULT_INSERT_BEAM_WIDTH: usize = 96;
const MAX_INSERT_BEAM_WIDTH: usize = 1024;

#[derive(Clone, Copy)]
pub struct Config {
    pub format: VectorFormat,
    pub metric: Metric,
    /// The measure that chooses links. An inner product is no distance: under it, vectors of small
    /// norm would get no incoming links.
    pub link_measure: Measure,
    /// Link words per slot, including the ring link and the pinned link. It is 0 in a flat graph.
    pub row_width: usize,
    pub insert_beam_width: usize,
    pub compression: Option<Compression>,
}

impl Config {
    /// `M` and `EF_CONSTRUCTION` can raise the defaults but not lower them.
    pub fn new(options: &VectorOptions) -> Self {
        let requested_width =
            (2 * options.m.unwrap_or(0) as usize).next_multiple_of(LINE_WORD_COUNT);
        Self {
            format: options.format,
            metric: options.metric,
            link_measure: match options.metric {
                Metric::InnerProduct => Measure::InvertedL2,
                metric => metric.into(),
            },
            row_width: match options.algorithm {
                VectorAlgorithm::Graph => requested_width.clamp(DEFAULT_ROW_WIDTH, MAX_ROW_WIDTH),
                VectorAlgorithm::Flat => 0,
            },
            insert_beam_width: (options.ef_construction.unwrap_or(0) as usize)
                .clamp(DEFAULT_INSERT_BEAM_WIDTH, MAX_INSERT_BEAM_WIDTH),
            compression: (options.compression)
                .filter(|_| options.algorithm == VectorAlgorithm::Graph),
        }
    }

    pub fn is_flat(&self) -> bool {
        self.row_width == 0
    }

    /// Returns the most links that a node has besides its ring link and its pinned link.
    pub fn get_max_degree(&self) -> usize {
        self.row_width.saturating_sub(2)
    }
}
