//! The inputs of one search, and the list of its results so far.

use super::ranking::compare_neighbors;
use super::{Neighbor, NodeFilter, RowReader, SearchQuery, TraversalLimits};
use crate::graph::{Graph, View};
use crate::norm_bands::NormBand;
use vecgraft_model::SlotIndex;

#[derive(Clone, Copy)]
pub(super) struct SearchTask<'a> {
    pub graph: &'a Graph,
    pub rows: RowReader<'a>,
    pub view: &'a View,
    /// Empty unless the field has norm points.
    pub bands: &'a [NormBand],
    pub query: SearchQuery<'a>,
    /// Set only if there are `bands`.
    pub query_norm: f32,
    pub filter: Option<SharedFilter<'a>>,
    /// They apply only with a `filter`.
    pub limits: TraversalLimits,
}

/// Like [`NodeFilter::retain_nodes`].
type SharedFilter<'a> = &'a dyn Fn(&mut Vec<SlotIndex>);

impl SearchTask<'_> {
    /// Lists the live nodes that the query does not exclude.
    pub fn list_live_nodes(&self) -> impl Iterator<Item = u32> + Clone {
        let (rows, excluded) = (self.rows, self.query.excluded);
        (0..self.view.header.counts.slot_count)
            .filter(move |&node| rows.is_live(node) && Some(SlotIndex(node)) != excluded)
    }
}

/// Accepts the live nodes that the filter accepts. Links lead to no free slot.
impl NodeFilter for SearchTask<'_> {
    #[inline(always)]
    fn prefetch_node(&self, node: SlotIndex) {
        self.rows.prefetch_state(node.0);
    }

    #[inline(always)]
    fn retain_nodes(&mut self, nodes: &mut Vec<SlotIndex>) {
        if let Some(retain_matches) = self.filter.filter(|_| !nodes.is_empty()) {
            retain_matches(nodes);
        }
        if self.view.header.counts.dead_count > 0 {
            nodes.retain(|node| self.rows.is_live(node.0));
        }
    }
}

/// The scratch memory of `Results::add_nodes`.
#[derive(Default)]
pub(super) struct MergeBuffers {
    neighbors: Vec<Neighbor>,
    nodes: Vec<SlotIndex>,
}

pub(super) struct Results<'a> {
    pub task: &'a SearchTask<'a>,
    pub buffers: &'a mut MergeBuffers,
    /// Distinct, nearest first, and at most `query.result_count`.
    pub neighbors: &'a mut Vec<Neighbor>,
}

impl Results<'_> {
    /// Returns the distance below which a further node is a result.
    pub fn get_bound(&self) -> f32 {
        let last_result = self.neighbors.get(self.task.query.result_count - 1);
        last_result.map_or(f32::INFINITY, |neighbor| neighbor.distance)
    }

    /// Takes pairs of a node and its distance. Returns whether one has become a result.
    pub fn add_nodes(&mut self, measured: impl Iterator<Item = (u32, f32)>) -> bool {
        let bound = self.get_bound();
        let is_new = |neighbor: &Neighbor| {
            neighbor.distance < bound
                && self.task.rows.is_live(neighbor.node.0)
                && Some(neighbor.node) != self.task.query.excluded
                && (self.neighbors)
                    .binary_search_by(|other| compare_neighbors(other, neighbor))
                    .is_err()
        };
        let measured = measured.map(|(node, distance)| Neighbor {
            node: SlotIndex(node),
            distance,
        });
        let MergeBuffers { neighbors, nodes } = &mut *self.buffers;
        neighbors.clear();
        neighbors.extend(measured.filter(is_new));
        if neighbors.is_empty() {
            return false;
        }
        neighbors.sort_unstable_by_key(|neighbor| neighbor.node);
        neighbors.dedup_by_key(|neighbor| neighbor.node);
        nodes.clear();
        nodes.extend(neighbors.iter().map(|neighbor| neighbor.node));
        if let Some(retain_matches) = self.task.filter {
            retain_matches(nodes);
        }
        let is_accepted = |neighbor: &Neighbor| nodes.binary_search(&neighbor.node).is_ok();
        // A node has two distances if its slot is reused during a search.
        self.neighbors.retain(|neighbor| !is_accepted(neighbor));
        self.neighbors
            .extend(neighbors.drain(..).filter(is_accepted));
        self.neighbors.sort_unstable_by(compare_neighbors);
        self.neighbors.truncate(self.task.query.result_count);
        !nodes.is_empty()
    }
}
