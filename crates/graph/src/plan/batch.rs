//! A validated request, with what all planning steps need to know about it.
//!
//! The *new points* of a batch are those that a traversal may have missed: the recent nodes of the
//! request, followed by its inserts.

use super::{NeighborHint, PlanRequest};
use crate::codes::CodeTable;
use crate::graph::View;
use crate::rows::mix_bits;
use crate::source::collect_vectors;
use crate::{Graph, GraphError, SlotState, VectorSource};
use hashbrown::HashSet;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::OnceLock;
use vecgraft_distance::{CodeBlocks, CodeLine};
use vecgraft_model::NodeId;

/// A possible end of a link: a stored node, or one that the batch inserts.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Endpoint {
    pub node: u32,
    /// Index into [`Batch::inserts`].
    pub insert_index: Option<u32>,
}

impl Endpoint {
    pub fn from_stored(node: u32) -> Self {
        Self {
            node,
            insert_index: None,
        }
    }
}

pub struct Batch<'a> {
    pub graph: &'a Graph,
    pub view: &'a View,
    pub vectors: &'a dyn VectorSource,
    /// In pseudo-random order. An insert considers only those before it, so the early ones get long
    /// links even if the request is sorted.
    pub inserts: Vec<(NodeId, &'a [u8])>,
    /// One for each of `inserts`.
    pub hints: Vec<Option<&'a NeighborHint>>,
    pub inserted_nodes: HashSet<u32>,
    pub deleted_nodes: HashSet<u32>,
    /// Whether no stored node stays live. All used slots are then freed at once.
    pub is_reset: bool,
    /// Those of the request that stay live.
    recent_nodes: Vec<NodeId>,
    /// The vectors of `recent_nodes`, concatenated. They are read on first use.
    recent_vectors: OnceLock<Vec<u8>>,
    /// The codes of the new points.
    pub point_codes: CodeBlocks,
    /// The codes of `inserts`, concatenated.
    insert_codes: Vec<CodeLine>,
    line_count: usize,
}

impl<'a> Batch<'a> {
    pub fn new(
        graph: &'a Graph,
        view: &'a View,
        request: PlanRequest<'a>,
        vectors: &'a dyn VectorSource,
    ) -> Result<Self, GraphError> {
        let report_slot = |node: NodeId, operation| GraphError::InvalidSlot {
            node: node.0,
            state: graph.get_state(node),
            operation,
        };
        let mut deleted_nodes = HashSet::with_capacity(request.deletes.len());
        for &node in request.deletes {
            if graph.get_state(node) != SlotState::Live || !deleted_nodes.insert(node.0) {
                return Err(report_slot(node, "delete"));
            }
        }
        let mut inserted_nodes = HashSet::with_capacity(request.inserts.len());
        for &(node, vector) in request.inserts {
            if graph.get_state(node) == SlotState::Live
                || node.0 >= u32::MAX - 1
                || !inserted_nodes.insert(node.0)
            {
                return Err(report_slot(node, "insert"));
            }
            if vector.len() != graph.config.format.get_byte_count() {
                let (byte_count, format) = (vector.len(), graph.config.format);
                return Err(GraphError::from_malformed(format!(
                    "vector of {byte_count} bytes does not match {format:?}"
                )));
            }
        }
        let mut order: Vec<(u64, usize)> = (request.inserts.iter().zip(0..))
            .map(|((node, _), index)| (mix_bits(node.0.into()), index))
            .collect();
        order.sort_unstable();
        let get_hint = |index: usize| request.hints.get(index).copied().flatten();
        let (inserts, hints): (Vec<_>, Vec<_>) = (order.iter())
            .map(|&(_, index)| (request.inserts[index], get_hint(index)))
            .unzip();
        let line_count = view
            .codes
            .as_ref()
            .map_or(0, |codes| codes.quantizer.get_line_count());
        let insert_codes: Vec<CodeLine> = (0..inserts.len() * line_count)
            .map(|_| CodeLine::default())
            .collect();
        let mut batch = Self {
            graph,
            view,
            vectors,
            inserts,
            hints,
            inserted_nodes,
            is_reset: deleted_nodes.len() == view.header.counts.live_count as usize,
            deleted_nodes,
            recent_nodes: Vec::new(),
            recent_vectors: OnceLock::new(),
            point_codes: CodeBlocks::default(),
            insert_codes,
            line_count,
        };
        if batch.hints.iter().any(Option::is_some) {
            let nodes = request.recent_nodes.iter().copied();
            batch.recent_nodes = nodes.filter(|node| batch.is_linkable(node.0)).collect();
        }
        if let Some(codes) = &view.codes {
            batch.load_point_codes(codes);
        }
        Ok(batch)
    }

    /// Fills `insert_codes` and `point_codes`.
    fn load_point_codes(&mut self, codes: &CodeTable) {
        (self.inserts.par_iter())
            .zip(self.insert_codes.par_chunks(self.line_count))
            .with_min_len(64)
            .for_each(|((_, vector), code)| codes.encode_vector(vector, code));
        let recent_codes = self.recent_nodes.iter().map(|node| codes.get_code(node.0));
        let insert_codes = self.insert_codes.chunks(self.line_count);
        (self.point_codes).load_codes(self.line_count, recent_codes.chain(insert_codes));
    }

    /// Returns whether the batch only does background work.
    pub fn is_idle(&self) -> bool {
        self.inserts.is_empty() && self.deleted_nodes.is_empty()
    }

    pub fn get_insert(&self, insert_index: u32) -> Endpoint {
        Endpoint {
            node: self.inserts[insert_index as usize].0.0,
            insert_index: Some(insert_index),
        }
    }

    /// Returns the indexes of the new points that `node` may link to.
    pub fn list_earlier_points(&self, node: Endpoint, includes_recent_nodes: bool) -> Range<u32> {
        let recent_count = self.recent_nodes.len() as u32;
        let start = if includes_recent_nodes {
            0
        } else {
            recent_count
        };
        start..recent_count + node.insert_index.unwrap_or(0)
    }

    #[inline]
    pub fn get_point(&self, point_index: u32) -> Endpoint {
        match point_index.checked_sub(self.recent_nodes.len() as u32) {
            Some(insert_index) => self.get_insert(insert_index),
            None => Endpoint::from_stored(self.recent_nodes[point_index as usize].0),
        }
    }

    #[inline]
    pub fn get_point_vector(&self, point_index: u32) -> &[u8] {
        if let Some(insert_index) = (point_index as usize).checked_sub(self.recent_nodes.len()) {
            return self.inserts[insert_index].1;
        }
        let vectors =
            (self.recent_vectors).get_or_init(|| collect_vectors(self.vectors, &self.recent_nodes));
        let byte_count = self.graph.config.format.get_byte_count();
        &vectors[point_index as usize * byte_count..][..byte_count]
    }

    #[inline(always)]
    pub fn get_code<'s>(&'s self, codes: &'s CodeTable, endpoint: Endpoint) -> &'s [CodeLine] {
        match endpoint.insert_index {
            Some(index) => {
                &self.insert_codes[index as usize * self.line_count..][..self.line_count]
            }
            None => codes.get_code(endpoint.node),
        }
    }

    /// Returns whether `node`, which is not free, was live before this batch.
    #[inline]
    pub fn was_live(&self, node: u32) -> bool {
        self.view.header.counts.dead_count == 0 || self.graph.rows.is_live(node)
    }

    /// Returns whether `node`, which is not free, is live both before and after this batch.
    #[inline]
    pub fn stays_live(&self, node: u32) -> bool {
        self.was_live(node) && !self.deleted_nodes.contains(&node)
    }

    /// Like `stays_live`, for a node from a hint, which may be free by now.
    #[inline]
    pub fn is_linkable(&self, node: u32) -> bool {
        self.graph.rows.is_live(node) && !self.deleted_nodes.contains(&node)
    }

    /// Returns false for a slot that a concurrent delta adds, which the code table may lack.
    #[inline]
    pub fn is_in_view(&self, endpoint: Endpoint) -> bool {
        endpoint.insert_index.is_some() || endpoint.node < self.view.header.counts.slot_count
    }

    /// Returns whether the current sweep frees `node`.
    pub fn is_expiring(&self, node: u32) -> bool {
        self.graph.rows.get_state(node) == self.view.header.get_expiring_state()
            && !self.inserted_nodes.contains(&node)
    }
}
