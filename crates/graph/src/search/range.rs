//! Narrows a scan for all nodes within a radius to those that their codes cannot exclude.

use super::probe::CodeProbe;
use super::scan::measure_in_blocks;
use super::{MAX_MARGIN, SearchScratch};
use crate::{Graph, PinnedGraph};
use vecgraft_distance::DistancePredictions;
use vecgraft_model::NodeId;

impl Graph {
    /// Removes from `nodes` those that are farther than `radius` from `vector` by their codes alone.
    /// The caller measures the others exactly. Without codes it removes nothing.
    pub fn retain_range_candidates(
        &self,
        vector: &[u8],
        radius: f32,
        nodes: &mut Vec<NodeId>,
        pinned: Option<&PinnedGraph>,
        scratch: &mut SearchScratch,
    ) {
        let view = self.read_view(pinned);
        let Some(codes) = &view.codes else {
            return;
        };
        self.prepare_query(&view, vector, self.config.metric, scratch);
        let probe = CodeProbe {
            rows: self.read_rows(pinned),
            codes,
            query: &scratch.code_query,
        };
        // A later slot was written during the scan.
        let has_code = |&node: &u32| (node as usize) < codes.get_capacity();
        let coded_nodes = Vec::from_iter(nodes.drain(..).map(|node| node.0).filter(has_code));
        let mut predictions = DistancePredictions::default();
        measure_in_blocks(
            &mut { probe },
            &coded_nodes,
            &mut Vec::new(),
            #[inline(always)]
            |block, estimates| {
                probe.predict_distances(block, estimates.iter().copied(), &mut predictions);
                // Apart from its noise, an estimate is a lower bound of the distance.
                let noise_deviations = &predictions.noise_deviations;
                for ((&node, estimate), noise) in block.iter().zip(estimates).zip(noise_deviations)
                {
                    let lower_bound = estimate - MAX_MARGIN * noise;
                    if lower_bound <= radius || lower_bound.is_nan() {
                        nodes.push(NodeId(node));
                    }
                }
            },
        );
    }
}
