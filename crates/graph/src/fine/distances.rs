//! The distances that a search takes from fine codes.
//!
//! Invariant: a distance is taken only from a private copy that matches its checksum.

use super::FineTable;
use crate::codes::CodeTable;
use crate::graph::View;
use crate::{Graph, GraphVersion, PinnedGraph};
use std::sync::atomic::Ordering::Acquire;
use std::sync::atomic::fence;
use std::sync::{Arc, OnceLock};
use vecgraft_distance::{FineDistance, FineQuery};
use vecgraft_model::{Metric, SlotIndex};

/// Slots that are requested ahead of the one being measured: about 4 KB at 768 dimensions.
const PREFETCH_DISTANCE: usize = 8;

/// The distances from one query under the quantizers of one instant, whatever is applied later.
pub struct FineDistances {
    table: Arc<FineTable>,
    view: Arc<View>,
    pinned_version: Option<Arc<GraphVersion>>,
    vector: Vec<u8>,
    metric: Metric,
    /// For the current quantizer and its replacement.
    queries: [OnceLock<FineQuery>; 2],
}

impl FineDistances {
    /// Returns `None` unless `graph` has fine codes. `pinned` must be a version of `graph`.
    pub fn new(graph: &Graph, pinned: Option<&PinnedGraph>, vector: &[u8]) -> Option<Self> {
        let view = graph.read_view(pinned);
        Some(Self {
            table: view.codes.as_ref()?.fine_table.clone()?,
            view: view.clone(),
            pinned_version: pinned.map(|pinned| pinned.get_version().clone()),
            vector: vector.to_vec(),
            metric: graph.config.metric,
            queries: Default::default(),
        })
    }

    /// Returns the distances that are the squared norms. The metric must not be the cosine.
    pub fn create_origin_distances(&self) -> Self {
        Self {
            table: self.table.clone(),
            view: self.view.clone(),
            pinned_version: self.pinned_version.clone(),
            vector: vec![0; self.vector.len()],
            metric: Metric::L2,
            queries: Default::default(),
        }
    }

    /// Returns the norm of each of `nodes`, if all have a fine code. The metric must not be the cosine.
    pub(crate) fn measure_norms(
        graph: &Graph,
        pinned: &PinnedGraph,
        nodes: &[SlotIndex],
    ) -> Option<Vec<f32>> {
        let origin = vec![0; graph.config.format.get_byte_count()];
        let distances = Self::new(graph, Some(pinned), &origin)?.create_origin_distances();
        let squared_norms = distances.measure_nodes(nodes).into_iter();
        squared_norms
            .map(|square| Some(square?.distance.sqrt()))
            .collect()
    }

    /// Returns whether `measure_nodes` is unaffected by the reuse of slots.
    pub fn is_pinned(&self) -> bool {
        self.pinned_version.is_some()
    }

    /// Returns the distance to each of `nodes`. It is `None` if the row is damaged, or if it has been
    /// recoded or is being written while nothing is pinned. [`Self::measure_vector`] then gives it.
    pub fn measure_nodes(&self, nodes: &[SlotIndex]) -> Vec<Option<FineDistance>> {
        let prefetch_node = |&SlotIndex(node): &SlotIndex| {
            let (codes, _) = self.get_codes(node);
            if self.table.contains_slot(codes, node) {
                codes.prefetch_code(node);
                self.table.rows.prefetch_row(node as usize);
            }
        };
        nodes.iter().take(PREFETCH_DISTANCE).for_each(prefetch_node);
        let mut slot_bytes = Vec::new();
        let measure_node = |(index, &SlotIndex(node))| {
            nodes.get(index + PREFETCH_DISTANCE).map(prefetch_node);
            slot_bytes.clear();
            (self.table).append_slot(self.get_codes(node).0, node, &mut slot_bytes);
            self.measure_slot(node, &slot_bytes)
        };
        let mut distances = Vec::from_iter(nodes.iter().enumerate().map(measure_node));
        self.restore_distances(nodes, &mut distances);
        distances
    }

    /// Measures the slots again that a delta has replaced since the pinned version.
    fn restore_distances(&self, nodes: &[SlotIndex], distances: &mut [Option<FineDistance>]) {
        fence(Acquire);
        let (Some(version), Some(first_node), Some(last_node)) =
            (&self.pinned_version, nodes.iter().min(), nodes.iter().max())
        else {
            return;
        };
        let steps = Vec::from_iter(
            (version.list_replaced_slots())
                .filter(|slots| slots.overlaps_nodes(first_node.0, last_node.0)),
        );
        for (&SlotIndex(node), distance) in nodes.iter().zip(distances) {
            if let Some(slot_bytes) = steps.iter().find_map(|slots| slots.find_slot(node)) {
                *distance = self.measure_slot(node, slot_bytes);
            }
        }
    }

    /// Returns the distance that `node` has while it holds `vector`.
    pub fn measure_vector(&self, SlotIndex(node): SlotIndex, vector: &[u8]) -> FineDistance {
        let (codes, _) = self.get_codes(node);
        let mut slot_bytes = vec![0; codes.get_slot_bytes()];
        codes.encode_slot(node, vector, &mut slot_bytes);
        (self.measure_slot(node, &slot_bytes)).expect("a new row must match its checksum")
    }

    #[inline]
    fn get_codes(&self, node: u32) -> (&CodeTable, bool) {
        (self.view.find_completed_codes(node)).expect("new has checked that there are codes")
    }

    #[inline]
    fn measure_slot(&self, node: u32, slot_bytes: &[u8]) -> Option<FineDistance> {
        let (codes, is_replacement) = self.get_codes(node);
        let (code, fine_code) = codes.split_slot(node, slot_bytes)?;
        let fine_quantizer = codes.fine_quantizer.as_ref()?;
        let query = self.queries[usize::from(is_replacement)]
            .get_or_init(|| fine_quantizer.prepare_query(&self.vector, self.metric));
        Some(query.compute_distance(code, fine_code))
    }
}
