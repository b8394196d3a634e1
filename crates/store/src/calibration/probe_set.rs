//! The probes of one table, and their ground truth.
//!
//! Ground truth comes from an exact scan with a fixed budget per measurement. It covers a small
//! table completely. On a large one it continues where it stopped, and a search with several times
//! the effort under test replaces it for the slots that it has not reached.

use super::Priority;
use super::effort::*;
use super::probe::Probe;
use super::tuning::{Trial, Tuner};
use crate::search::list_labeled_nodes;
use crate::table::Table;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vecgraft_graph::{Graph, SearchScratch, VectorSource};
use vecgraft_model::NodeId;
use vecgraft_vectors::{AlignedBuffer, VectorError};

const STORED_PROBE_COUNT: usize = 512;
pub(super) const MAX_QUERY_PROBE_COUNT: usize = 512;
/// Stored probes that are replaced at least, each time the graph has changed.
const ROTATED_PROBE_FRACTION: f64 = 1.0 / 16.0;
/// Vector bytes times probes that one measurement scans: about 0.3 s.
const SCAN_BUDGET_BYTES: f64 = 16e9;
/// All probes visit this many vector bytes while they are in the CPU cache.
const SCAN_BLOCK_BYTES: usize = 16 << 10;
const SCAN_BATCH_SLOT_COUNT: u32 = 1024;
/// Scanning for many probes at once is faster per byte than an exact search, by about this factor.
const BLOCKED_SCAN_SPEEDUP: f64 = 2.5;
/// The reference search is this much wider than the effort under test, and is repeated if the
/// result exceeds a third of its width.
const REFERENCE_WIDTH_FACTOR: u32 = 6;

pub(super) struct ProbeSet {
    stored_probes: Vec<Probe>,
    /// Oldest first.
    query_probes: Vec<Probe>,
    /// Live nodes when `stored_probes` were last drawn.
    drawn_live_count: u32,
    next_scan_slot: u32,
    tuner: Tuner,
    random: SmallRng,
    scratch: SearchScratch,
}

impl ProbeSet {
    pub fn new(table: &Table) -> Self {
        Self {
            stored_probes: Vec::new(),
            query_probes: Vec::new(),
            drawn_live_count: 0,
            next_scan_slot: 0,
            tuner: Tuner::new(),
            random: SmallRng::seed_from_u64(table.id.0.into()),
            scratch: SearchScratch::default(),
        }
    }

    pub fn get_query_probe_count(&self) -> usize {
        self.query_probes.len()
    }

    /// Returns false if the query is a probe already. `vector` must be valid for `table`.
    pub fn add_query(&mut self, table: &Table, vector: Bytes) -> bool {
        if self.query_probes.iter().any(|probe| probe.vector == vector) {
            return false;
        }
        if self.query_probes.len() == MAX_QUERY_PROBE_COUNT {
            self.query_probes.remove(0);
        }
        self.query_probes.push(Probe::new(table, vector, None));
        true
    }

    fn iterate_probes(&mut self) -> impl Iterator<Item = &mut Probe> {
        self.stored_probes.iter_mut().chain(&mut self.query_probes)
    }

    /// Returns the slots that must be scanned to make every probe's ground truth exact.
    pub fn count_unscanned_slots(&mut self, table: &Table) -> u32 {
        let scanned_counts = self.iterate_probes().map(|probe| probe.scanned_slot_count);
        table
            .get_slot_count()
            .saturating_sub(scanned_counts.min().unwrap_or(u32::MAX))
    }

    /// Keeps the stored probes a uniform sample of the live vectors, after the graph has changed.
    pub fn redraw_probes(&mut self, table: &Table, live_count: u32) {
        let mut buffer = Vec::new();
        let added_fraction = 1.0 - f64::from(self.drawn_live_count) / f64::from(live_count);
        let replaced_fraction = added_fraction.max(ROTATED_PROBE_FRACTION);
        self.stored_probes.retain(|probe| {
            probe.is_current(table, &mut buffer) && !self.random.random_bool(replaced_fraction)
        });
        self.iterate_probes()
            .for_each(|probe| probe.invalidate_coverage(table, &mut buffer));
        self.drawn_live_count = live_count;
        let slot_count = table.get_slot_count();
        let max_draw_count = 4 * STORED_PROBE_COUNT * slot_count.div_ceil(live_count) as usize;
        let drawn_nodes = (0..max_draw_count)
            .map(|_| NodeId(self.random.random_range(0..slot_count)))
            .filter(|&node| table.get_label(node).is_some())
            .take(STORED_PROBE_COUNT - self.stored_probes.len());
        self.stored_probes.extend(drawn_nodes.map(|node| {
            Probe::new(
                table,
                Bytes::copy_from_slice(table.read_vector(node, &mut buffer)),
                Some(node),
            )
        }));
    }

    pub fn measure_table(
        &mut self,
        table: &Table,
        graph: &Graph,
        live_count: u32,
        priority: Priority,
    ) -> Result<Calibration, VectorError> {
        let live_fraction = f64::from(live_count) / f64::from(table.get_slot_count());
        let slot_cost = estimate_scan_cost(table, 1) * live_fraction;
        let probe_count = self.iterate_probes().count() as f64;
        self.scan_slots(
            table,
            (SCAN_BUDGET_BYTES / (slot_cost * probe_count)) as u32,
            priority,
        )?;
        let outcome = loop {
            let reference_width = REFERENCE_WIDTH_FACTOR * self.tuner.get_beam_width();
            let unscanned_count = f64::from(self.count_unscanned_slots(table));
            let is_exact = unscanned_count * slot_cost / BLOCKED_SCAN_SPEEDUP
                <= estimate_traversal_cost(table, reference_width.into());
            if is_exact {
                self.scan_slots(table, u32::MAX, priority)?;
            } else {
                self.search_references(table, graph, reference_width, priority);
            }
            let mut trial = Trial {
                table,
                graph,
                stored_probes: &mut self.stored_probes,
                query_probes: &mut self.query_probes,
                scratch: &mut self.scratch,
                priority,
            };
            let Some(fixed_outcome) = self.tuner.tune_beam_width(&mut trial, live_count) else {
                break None;
            };
            if is_exact || 3 * self.tuner.get_beam_width() <= reference_width {
                break Some(self.tuner.tune_slack(&mut trial, fixed_outcome));
            }
        };
        Ok(Calibration {
            table_id: table.id,
            effort: outcome.map(|outcome| outcome.effort),
            measured_recall: outcome.map_or(1.0, |outcome| outcome.recall as f32),
            live_count,
        })
    }

    /// Offers up to `max_slot_count` further slots to the probes that have not seen all of them.
    fn scan_slots(
        &mut self,
        table: &Table,
        max_slot_count: u32,
        priority: Priority,
    ) -> Result<(), VectorError> {
        let slot_count = table.get_slot_count();
        let vector_bytes = table.vectors.get_vector_bytes();
        let block_length = SCAN_BLOCK_BYTES.div_ceil(vector_bytes);
        let (mut node_ids, mut vectors, mut buffer) =
            (Vec::new(), Vec::new(), AlignedBuffer::default());
        let mut remaining_count = self.count_unscanned_slots(table).min(max_slot_count);
        while remaining_count > 0 {
            let first_slot = self.next_scan_slot % slot_count;
            let batch_length = remaining_count
                .min(SCAN_BATCH_SLOT_COUNT)
                .min(slot_count - first_slot);
            self.next_scan_slot = first_slot + batch_length;
            remaining_count -= batch_length;
            list_labeled_nodes(table, first_slot..self.next_scan_slot, &mut node_ids);
            vectors.clear();
            table
                .vectors
                .visit_vectors(&node_ids, &mut buffer, |_, vector| {
                    vectors.extend_from_slice(vector)
                })?;
            let mut probes: Vec<_> = self
                .iterate_probes()
                .filter(|probe| probe.scanned_slot_count < slot_count)
                .collect();
            for (nodes, block) in node_ids
                .chunks(block_length)
                .zip(vectors.chunks(block_length * vector_bytes))
            {
                priority.yield_unless_urgent();
                for probe in &mut probes {
                    for (&node, vector) in nodes.iter().zip(block.chunks_exact(vector_bytes)) {
                        probe.offer_vector(node, vector);
                    }
                }
            }
            probes
                .iter_mut()
                .for_each(|probe| probe.scanned_slot_count += batch_length);
        }
        Ok(())
    }

    fn search_references(
        &mut self,
        table: &Table,
        graph: &Graph,
        beam_width: u32,
        priority: Priority,
    ) {
        for probe in self.stored_probes.iter_mut().chain(&mut self.query_probes) {
            if probe.scanned_slot_count < table.get_slot_count()
                && probe.reference_width < beam_width * 3 / 4
            {
                priority.yield_unless_urgent();
                probe.measure_recall(
                    table,
                    graph,
                    Effort::from_fixed_width(beam_width),
                    &mut self.scratch,
                );
            }
        }
    }
}
