//! Narrows a scan for all nodes within a radius to those that their codes cannot exclude.

use super::probe::CodeProbe;
use super::scan::{CHUNK_NODE_COUNT, measure_in_blocks};
use super::{SearchMethod, SearchScratch};
use crate::{Graph, PinnedGraph};
use vecgraft_distance::DistancePredictions;
use vecgraft_model::SlotIndex;

impl Graph {
    /// Removes from `nodes` those that are farther than `radius` from `vector` by their codes alone.
    /// The caller measures the others exactly. Without codes it removes nothing.
    pub fn retain_range_candidates(
        &self,
        vector: &[u8],
        radius: f32,
        nodes: &mut Vec<SlotIndex>,
        pinned: Option<&PinnedGraph>,
        scratch: &mut SearchScratch,
    ) {
        let view = self.read_view(pinned);
        self.prepare_query(&view, vector, self.config.metric, scratch);
        if let Some(codes) = &view.codes {
            scratch.work.record_method(SearchMethod::CodeScan);
            let radius = radius
                + codes
                    .quantizer
                    .measure_offset_error(vector, &scratch.code.query);
            let probe = scratch.code.create_probe(self.read_rows(pinned), codes);
            let all_nodes = std::mem::take(nodes).into_iter().map(|node| node.0);
            nodes.extend(list_range_candidates(probe, all_nodes, radius).map(SlotIndex));
        }
    }
}

/// Lists those of `nodes` whose lower bounds are within `radius`, or NaN.
pub(super) fn list_range_candidates(
    probe: CodeProbe<'_>,
    nodes: impl Iterator<Item = u32>,
    radius: f32,
) -> impl Iterator<Item = u32> {
    // A later slot was written during the scan.
    let mut nodes = nodes.filter(move |&node| (node as usize) < probe.codes.get_capacity());
    let (mut chunk, mut estimates) = (Vec::new(), Vec::new());
    let mut predictions = DistancePredictions::default();
    let filter_chunk = move || {
        chunk.clear();
        chunk.extend(nodes.by_ref().take(CHUNK_NODE_COUNT));
        let mut candidates = Vec::new();
        measure_in_blocks(
            &mut { probe },
            &chunk,
            &mut estimates,
            #[inline(always)]
            |block, estimates| {
                probe.predict_distances(block, estimates.iter().copied(), &mut predictions);
                for (&node, &lower_bound) in block.iter().zip(&predictions.lower_bounds) {
                    if lower_bound <= radius || lower_bound.is_nan() {
                        candidates.push(node);
                    }
                }
            },
        );
        (!chunk.is_empty()).then_some(candidates)
    };
    std::iter::from_fn(filter_chunk).flatten()
}
