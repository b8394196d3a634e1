//! Tells near-duplicates from vectors that only tie in their distances from a query.

use super::SearchScratch;
use super::cell_seeds::measure_spread;
use super::link_probe::LinkLists;
use crate::{Graph, PinnedGraph};
use vecgraft_model::SlotIndex;

/// Two variants are within this fraction of their distance from the query.
const MAX_VARIANT_SPREAD: f32 = 0.25;

impl Graph {
    /// Returns whether the codes of `nodes` are much nearer to each other than to `vector`.
    pub fn are_variants(
        &self,
        vector: &[u8],
        nodes: [SlotIndex; 2],
        pinned: Option<&PinnedGraph>,
        scratch: &mut SearchScratch,
    ) -> bool {
        let (view, nodes) = (self.read_view(pinned), nodes.map(|node| node.0));
        let Some(codes) = (view.codes.as_ref()).filter(|codes| {
            nodes
                .iter()
                .all(|&node| (node as usize) < codes.get_capacity())
        }) else {
            return false;
        };
        self.prepare_query(&view, vector, self.config.metric, scratch);
        let probe = &mut scratch.code.create_probe(self.read_rows(pinned), codes);
        measure_spread(probe, nodes.into_iter(), &mut LinkLists::default())
            .is_none_or(|spread| spread < MAX_VARIANT_SPREAD)
    }
}
