//! A validated request, with what all planning steps need to know about it.

use super::new_points::NewPoints;
use super::{Deadline, NeighborHint, PlanRequest, PlannedGraph, READ_TASK_NODE_COUNT};
use crate::codes::CodeTable;
use crate::graph::View;
use crate::rows::{DEAD_STATES, LIVE, mix_bits};
use crate::{Graph, GraphError, SlotState, VectorSource};
use hashbrown::HashSet;
use rayon::prelude::*;
use vecgraft_distance::CodeLine;
use vecgraft_model::SlotIndex;

/// A possible end of a link: a stored node, or one that the batch inserts.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Endpoint {
    pub node: u32,
    /// Index into [`GraphBatch::inserts`].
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

pub struct GraphBatch<'a> {
    pub graph: &'a Graph,
    /// The graph before this batch. Only a traversal reads the rows of `graph` instead.
    pub base: &'a PlannedGraph<'a>,
    /// Of `base`.
    pub view: &'a View,
    pub vectors: &'a dyn VectorSource,
    /// In pseudo-random order. An insert considers only those before it, so the early ones get long
    /// links even if the request is sorted.
    pub inserts: Vec<(SlotIndex, &'a [u8])>,
    /// One for each of `inserts`.
    pub hints: Vec<Option<&'a NeighborHint>>,
    pub inserted_nodes: HashSet<u32>,
    pub deleted_nodes: HashSet<u32>,
    /// Whether no stored node stays live. All used slots are then freed at once.
    pub is_reset: bool,
    pub defers_jobs: bool,
    pub lacks_cores: bool,
    pub deadline: Deadline,
    /// In the order of `inserts`.
    pub points: NewPoints,
}

impl<'a> GraphBatch<'a> {
    pub fn new(
        base: &'a PlannedGraph<'a>,
        request: PlanRequest<'a>,
        vectors: &'a dyn VectorSource,
    ) -> Result<Self, GraphError> {
        let (graph, view) = (base.graph, &*base.view);
        let report_slot = |node: SlotIndex, operation| GraphError::InvalidSlot {
            node: node.0,
            state: base.get_state(node),
            operation,
        };
        let mut deleted_nodes = HashSet::with_capacity(request.deletes.len());
        for &node in request.deletes {
            if base.get_state(node) != SlotState::Live || !deleted_nodes.insert(node.0) {
                return Err(report_slot(node, "delete"));
            }
        }
        let mut inserted_nodes = HashSet::with_capacity(request.inserts.len());
        for &(node, vector) in request.inserts {
            if base.get_state(node) == SlotState::Live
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
        let mut batch = Self {
            graph,
            base,
            view,
            vectors,
            inserts,
            hints,
            inserted_nodes,
            is_reset: deleted_nodes.len() == view.header.counts.live_count as usize,
            deleted_nodes,
            defers_jobs: request.defers_jobs,
            lacks_cores: request.lacks_cores,
            deadline: request.deadline,
            points: NewPoints::default(),
        };
        batch.points.nodes = batch.inserts.iter().map(|(node, _)| node.0).collect();
        if let Some(codes) = &view.codes {
            batch.load_point_codes(codes);
        }
        Ok(batch)
    }

    fn load_point_codes(&mut self, codes: &CodeTable) {
        let (points, mut missing_indexes) = (&mut self.points, Vec::new());
        points.line_count = codes.quantizer.get_line_count();
        points.codes.reserve(self.inserts.len() * points.line_count);
        for (index, hint) in self.hints.iter().enumerate() {
            match hint.and_then(|hint| hint.find_code(codes)) {
                Some(code) => points.codes.extend_from_slice(code),
                None => missing_indexes.push(index),
            }
            (points.codes).resize_with((index + 1) * points.line_count, CodeLine::default);
        }
        (missing_indexes
            .into_par_iter()
            .with_min_len(READ_TASK_NODE_COUNT))
        .for_each(|index| {
            codes.encode_vector(self.inserts[index].1, points.get_code(index as u32))
        });
    }

    pub fn has_writes(&self) -> bool {
        !self.inserts.is_empty() || !self.deleted_nodes.is_empty()
    }

    /// Returns whether no client waits for the batch, so that it takes a longer background step.
    pub fn is_idle(&self) -> bool {
        !self.has_writes() && !self.defers_jobs
    }

    pub fn get_insert(&self, insert_index: u32) -> Endpoint {
        Endpoint {
            node: self.inserts[insert_index as usize].0.0,
            insert_index: Some(insert_index),
        }
    }

    pub fn read_vector<'s>(&'s self, endpoint: Endpoint, buffer: &'s mut Vec<u8>) -> &'s [u8] {
        match endpoint.insert_index {
            Some(index) => self.inserts[index as usize].1,
            None => self.vectors.read_vector(SlotIndex(endpoint.node), buffer),
        }
    }

    #[inline(always)]
    pub fn get_code<'s>(&'s self, codes: &'s CodeTable, endpoint: Endpoint) -> &'s [CodeLine] {
        match endpoint.insert_index {
            Some(index) => self.points.get_code(index),
            None => self.base.get_code(codes, endpoint.node),
        }
    }

    /// Returns false for a slot that a concurrent delta adds, which the code table may lack.
    #[inline(always)]
    pub fn is_in_view(&self, node: u32) -> bool {
        node < self.view.header.counts.slot_count
    }

    /// Returns whether `node`, which may be any value, was live before this batch.
    #[inline(always)]
    pub fn was_live(&self, node: u32) -> bool {
        let counts = self.view.header.counts;
        self.is_in_view(node)
            && (counts.live_count == counts.slot_count || self.base.get_state_byte(node) == LIVE)
    }

    #[inline(always)]
    pub fn was_dead(&self, node: u32) -> bool {
        self.view.header.counts.dead_count > 0
            && DEAD_STATES.contains(&self.base.get_state_byte(node))
    }

    /// Returns whether `node`, which may be any value, is live both before and after this batch.
    #[inline(always)]
    pub fn is_linkable(&self, node: u32) -> bool {
        self.was_live(node) && !self.deleted_nodes.contains(&node)
    }

    /// Returns whether the current sweep frees `node`.
    #[inline(always)]
    pub fn is_expiring(&self, node: u32) -> bool {
        self.base.get_state_byte(node) == self.view.header.get_expiring_state()
            && !self.inserted_nodes.contains(&node)
    }
}
