//! Neighbor searches that run before their insert is planned, while earlier deltas are applied.
//!
//! Invariant: apart from its code, a hint affects only which links are chosen. `plan` checks each of
//! its nodes, so a hint of any age yields a valid delta.

use super::PlanRequest;
use super::batch::{Endpoint, GraphBatch};
use super::candidates::SearchExtent;
use super::links::{Link, LinkChoice, WORKSPACE, Workspace};
use crate::codes::CodeTable;
use crate::{Graph, VectorSource};
use std::borrow::Cow;
use vecgraft_distance::CodeLine;
use vecgraft_model::SlotIndex;

/// Stands for the slot of a vector that has none yet.
const PLACEHOLDER_NODE: SlotIndex = SlotIndex(u32::MAX - 2);
/// A hint is discarded if more than one of this many of its nodes is no longer live.
const LOST_NODE_DIVISOR: usize = 4;

/// The stored nodes to which a vector should link. Use it only for that vector.
pub struct NeighborHint {
    /// The chosen links with the nearest first if `is_pruned`, and otherwise all candidates.
    links: Vec<Link>,
    is_pruned: bool,
    pub(super) extent: SearchExtent,
    /// The hash of a quantizer, and the vector's code under it.
    code: Option<(u64, Vec<CodeLine>)>,
}

impl NeighborHint {
    pub(super) fn find_code(&self, codes: &CodeTable) -> Option<&[CodeLine]> {
        let (quantizer_hash, code) = self.code.as_ref()?;
        (*quantizer_hash == codes.quantizer_hash).then_some(code)
    }
}

impl Graph {
    /// Does the part of an insert's planning that needs no exclusive access. Like a search, it may
    /// run at any time. Returns `None` if the result would depend on the slot of `vector`, or if
    /// the graph is smaller than a beam.
    pub fn find_neighbor_hint(
        &self,
        vector: &[u8],
        vectors: &dyn VectorSource,
    ) -> Option<NeighborHint> {
        let base = self.read_applied();
        let request = PlanRequest {
            inserts: &[(PLACEHOLDER_NODE, vector)],
            ..PlanRequest::default()
        };
        let batch = GraphBatch::new(&base, request, vectors).ok()?;
        if self.config.is_flat() || batch.is_reset {
            return None;
        }
        let node = batch.get_insert(0);
        let mut hint = WORKSPACE.with_borrow_mut(|workspace| {
            let mut hint = workspace.search_candidates(&batch, node);
            if hint.extent.radius.is_nan() || hint.extent.has_tie {
                return None;
            }
            workspace.prune_repeating_candidates(&batch, node);
            // An equal vector is pruned by its slot.
            if !workspace.pruner.has_tie() {
                (hint.links, hint.is_pruned) = (workspace.prepare_links(&batch, node), true);
            }
            Some(hint)
        })?;
        hint.code =
            (base.view.codes.as_ref()).map(|codes| (codes.quantizer_hash, batch.points.codes));
        Some(hint)
    }
}

impl Workspace {
    /// Returns a hint with all stored candidates of the insert `node`, and leaves those in `neighbors`.
    pub fn search_candidates(&mut self, batch: &GraphBatch<'_>, node: Endpoint) -> NeighborHint {
        self.neighbors.clear();
        let vector = batch.read_vector(node, &mut self.buffer);
        let extent = (self.finder).find_candidates(batch, node, vector, &mut self.neighbors);
        NeighborHint {
            links: self
                .neighbors
                .iter()
                .copied()
                .map(Link::from_target)
                .collect(),
            is_pruned: false,
            extent,
            code: None,
        }
    }

    /// Returns the links of the insert `node`, or `None` if `hint` is outdated.
    pub fn complete_hint<'a>(
        &mut self,
        batch: &GraphBatch<'_>,
        node: Endpoint,
        hint: &'a NeighborHint,
    ) -> Option<LinkChoice<'a>> {
        let targets = hint.links.iter().map(|link| link.target);
        targets
            .clone()
            .for_each(|target| batch.base.prefetch_state(target.node));
        self.neighbors.clear();
        (self.neighbors).extend(targets.filter(|target| batch.is_linkable(target.node)));
        let live_count = self.neighbors.len();
        if (hint.links.len() - live_count) * LOST_NODE_DIVISOR > hint.links.len() {
            return None;
        }
        (self.scan).append_near_points(batch, node, &hint.extent, &mut self.neighbors);
        let needs_pruning = !hint.is_pruned || self.neighbors.len() > live_count;
        if needs_pruning {
            self.prune_repeating_candidates(batch, node);
        }
        let prepared_links = if hint.is_pruned { &hint.links[..] } else { &[] };
        let find_link = |&target: &Endpoint| {
            let link = prepared_links.iter().find(|link| link.target == target);
            link.copied().unwrap_or(Link::from_target(target))
        };
        let links = match needs_pruning || live_count < hint.links.len() {
            true => self.neighbors.iter().map(find_link).collect(),
            false => Cow::Borrowed(prepared_links),
        };
        Some(LinkChoice { node, links })
    }
}
