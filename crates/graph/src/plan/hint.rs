//! Neighbor searches that run before their insert is planned, while an earlier delta is applied.
//!
//! Invariant: a hint affects only which links are chosen. `plan` checks each of its nodes against
//! the applied state, so a hint of any age yields a valid delta.

use super::PlanRequest;
use super::batch::{Batch, Endpoint};
use super::candidates::SearchExtent;
use super::links::{LinkChoice, WORKSPACE, Workspace};
use super::row_draft::{RowDraft, ShrunkRow};
use crate::{Graph, VectorSource};
use vecgraft_model::NodeId;

/// Stands for the slot of a vector that has none yet.
const PLACEHOLDER_NODE: NodeId = NodeId(u32::MAX - 2);
/// A hint is discarded if more than one of this many of its nodes is no longer live.
const LOST_NODE_DIVISOR: usize = 4;
/// Full rows are pruned ahead only if at most one row in this many changes before the plan.
const CHANGED_ROW_DIVISOR: usize = 16;

/// The stored nodes to which a vector should link.
pub struct NeighborHint {
    /// The chosen links with the nearest first if `is_pruned`, and otherwise all candidates.
    nodes: Vec<u32>,
    is_pruned: bool,
    shrunk_rows: Option<Vec<ShrunkRow>>,
    extent: SearchExtent,
}

impl Graph {
    /// Does the part of an insert's planning that needs no exclusive access. Like a search, it may
    /// run at any time. Returns `None` if the result would depend on the slot of `vector`, or if
    /// the graph is smaller than a beam. About `pending_insert_count` inserts may be planned first.
    pub fn find_neighbor_hint(
        &self,
        vector: &[u8],
        pending_insert_count: usize,
        vectors: &dyn VectorSource,
    ) -> Option<NeighborHint> {
        let view = self.view.load_full();
        let request = PlanRequest {
            inserts: &[(PLACEHOLDER_NODE, vector)],
            ..PlanRequest::default()
        };
        let batch = Batch::new(self, &view, request, vectors).ok()?;
        if self.config.is_flat() || batch.is_reset {
            return None;
        }
        let node = batch.get_insert(0);
        WORKSPACE.with_borrow_mut(|workspace| {
            let neighbors = &mut workspace.neighbors;
            neighbors.clear();
            let extent = (workspace.finder).find_candidates(&batch, node, vector, neighbors);
            if extent.radius.is_nan() || extent.has_tie {
                return None;
            }
            neighbors.retain(|&neighbor| batch.is_in_view(neighbor));
            // An unresolved node may be an equal vector, which is pruned by its slot.
            let is_pruned = extent.unresolved_count == 0;
            if is_pruned {
                workspace.prune_repeating_candidates(&batch, node);
            }
            let neighbors = workspace.neighbors.clone();
            let changed_row_count = pending_insert_count * self.config.row_width;
            let are_rows_stable =
                changed_row_count * CHANGED_ROW_DIVISOR <= view.header.counts.live_count as usize;
            Some(NeighborHint {
                shrunk_rows: (is_pruned && are_rows_stable)
                    .then(|| workspace.shrink_target_rows(&batch, node, &neighbors)),
                nodes: neighbors.iter().map(|neighbor| neighbor.node).collect(),
                is_pruned,
                extent,
            })
        })
    }
}

impl Workspace {
    /// Prunes each full row of `targets` as if it were offered a link to `source` alone.
    pub fn shrink_target_rows(
        &mut self,
        batch: &Batch<'_>,
        source: Endpoint,
        targets: &[Endpoint],
    ) -> Vec<ShrunkRow> {
        let shrink_row = |&target: &Endpoint| {
            let mut draft = RowDraft::load_row(&batch.graph.rows, target, &mut self.added_links);
            draft.add_link(source);
            let is_unknown = |node| !batch.is_in_view(Endpoint::from_stored(node));
            (draft.is_overfull() && draft.row.find_links(is_unknown) == 0).then(|| {
                draft.shrink_row(batch, &mut self.pruner, &mut self.neighbors);
                draft.to_shrunk_row()
            })
        };
        targets.iter().filter_map(shrink_row).collect()
    }

    /// Returns the links of the insert `node`, or `None` if `hint` is outdated.
    pub fn complete_hint(
        &mut self,
        batch: &Batch<'_>,
        node: Endpoint,
        hint: &NeighborHint,
    ) -> Option<LinkChoice> {
        let live_nodes = hint.nodes.iter().filter(|&&node| batch.is_linkable(node));
        self.neighbors.clear();
        (self.neighbors).extend(live_nodes.map(|&node| Endpoint::from_stored(node)));
        let live_count = self.neighbors.len();
        if live_count == 0
            || (hint.nodes.len() - live_count) * LOST_NODE_DIVISOR > hint.nodes.len()
            || !(self.finder).find_missed_candidates(batch, node, hint.extent, &mut self.neighbors)
        {
            return None;
        }
        if !hint.is_pruned || self.neighbors.len() > live_count {
            self.prune_repeating_candidates(batch, node);
        }
        Some(LinkChoice {
            node,
            neighbors: self.neighbors.clone(),
            shrunk_rows: hint.shrunk_rows.clone(),
        })
    }
}
