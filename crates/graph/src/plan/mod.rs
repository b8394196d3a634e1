//! Turns a batch of inserts and deletes into a delta, without changing the graph.

mod audit;
mod audit_queue;
mod batch;
mod candidates;
mod cell_batch;
mod deadline;
mod entry_points;
mod hint;
mod hubs;
mod jobs;
mod links;
mod new_points;
mod norm_points;
mod pending;
mod planned_graph;
mod prune;
mod ranked_points;
mod recoding;
mod repair;
mod retraining;
mod ring;
mod row_draft;
mod row_updates;
mod sweep;
mod ties;

pub use deadline::Deadline;
pub use hint::NeighborHint;
pub use jobs::BackgroundJob;
pub(crate) use jobs::BackgroundWork;
pub use pending::{DeltaEffects, PendingDeltas};
pub use planned_graph::PlannedGraph;
pub use retraining::Training;

use crate::code_digests::{hash_code, hash_new_code};
use crate::delta::{CodeChange, Preamble, QuantizerChange, encode_delta};
use crate::graph::View;
use crate::header::{Header, Sweep};
use crate::rows::{Edit, FREE, LIVE};
use crate::source::collect_vectors;
use crate::{Graph, GraphError, VectorSource};
use audit_queue::AuditState;
use batch::GraphBatch;
use cell_batch::LinkedBatch;
use new_points::InsertMark;
use pending::EditIndex;
use rayon::prelude::*;
use row_updates::LinkChanges;
use std::sync::Arc;
use sweep::SweepStep;
use vecgraft_model::{SlotIndex, VectorOptions};

/// Enough inserts to keep all cores busy. Each is compared with the earlier ones of its batch.
pub const BUILD_BATCH_SIZE: usize = 4096;
/// Vectors that one task reads or encodes.
const READ_TASK_NODE_COUNT: usize = 32;
/// Waking the pool costs up to 400 µs, as much as the prunings for this many inserts without a hint.
const MAX_SERIAL_PRUNING_COUNT: usize = 6;
/// The rows of this many hinted inserts take about 3 ms. The helpers of a smaller plan would spend more CPU time
/// on waking and spinning than on its tasks, and the plan would wait for any that loses its core.
const MAX_SERIAL_INSERT_COUNT: usize = 192;

/// How much work the links of a batch take, which decides how it is divided among threads.
#[derive(Clone, Copy, PartialEq)]
enum PlanEffort {
    Serial,
    /// Nearly all prunings were done ahead of the plan.
    Hinted,
    Unhinted,
}

#[derive(Clone, Copy, Default)]
pub struct PlanRequest<'a> {
    /// Distinct slots that are not live, with their vectors, which the source need not hold yet.
    /// They come from `list_free_slots`, or from another node: a dead slot is accepted too.
    pub inserts: &'a [(SlotIndex, &'a [u8])],
    /// Empty, or one for each insert.
    pub hints: &'a [Option<&'a NeighborHint>],
    /// Distinct live slots.
    pub deletes: &'a [SlotIndex],
    /// The earlier deltas that may not be applied yet. They must allow planning, and the source must
    /// hold their vectors.
    pub pending: Option<&'a PendingDeltas>,
    /// Whether the caller runs the jobs of `take_background_jobs`, so that the plan need not.
    pub defers_jobs: bool,
    /// Whether writes occupy all cores, so that the sweep should pause while few nodes are dead.
    pub lacks_cores: bool,
    pub training: Training<'a>,
    /// Shortens the repairs and audits that the plan runs itself.
    pub deadline: Deadline,
}

pub struct PlannedDelta {
    /// Input of `Graph::apply`.
    pub bytes: Vec<u8>,
    /// Value of `Graph::get_digest` after the delta.
    pub digest: u64,
    pub effects: DeltaEffects,
}

impl PlannedGraph<'_> {
    /// Like [`Graph::has_pending_work`], for an empty request with `training`.
    pub fn has_pending_work(&self, training: Training<'_>) -> bool {
        self.graph.has_pending_delta(&self.view, training)
            || self.graph.get_audit_state(&self.view.header) != AuditState::Finished
    }
}

impl Graph {
    /// Builds links over the distinct `nodes`.
    pub fn build(options: &VectorOptions, nodes: &[SlotIndex], vectors: &dyn VectorSource) -> Self {
        let graph = Self::new(options);
        let insert_nodes = |nodes| {
            (graph.update_nodes(nodes, &[], vectors)).expect("nodes must be distinct");
        };
        nodes.chunks(BUILD_BATCH_SIZE).for_each(insert_nodes);
        while graph.has_pending_work() {
            insert_nodes(&[]);
        }
        graph
    }

    /// Plans and applies one batch on a graph that no other node follows. `vectors` holds those of
    /// `inserts` already. An empty batch is a step of background work.
    pub fn update_nodes(
        &self,
        inserts: &[SlotIndex],
        deletes: &[SlotIndex],
        vectors: &dyn VectorSource,
    ) -> Result<(), GraphError> {
        let vector_bytes = self.config.format.get_byte_count();
        let parts: Vec<_> = (inserts.par_chunks(READ_TASK_NODE_COUNT))
            .map(|nodes| collect_vectors(vectors, nodes))
            .collect();
        let new_vectors = parts.iter().flat_map(|bytes| bytes.chunks(vector_bytes));
        let inserts: Vec<_> = inserts.iter().copied().zip(new_vectors).collect();
        let request = PlanRequest {
            inserts: &inserts,
            deletes,
            ..PlanRequest::default()
        };
        let Some(delta) = self.plan_delta(request, vectors, false)? else {
            return Ok(());
        };
        (inserts.par_iter().with_min_len(READ_TASK_NODE_COUNT))
            .for_each(|&(node, vector)| self.set_code(node, vector));
        self.apply(&delta.bytes, vectors)
    }

    /// Returns whether `plan` has work for an empty request. An audit may yield no delta.
    pub fn has_pending_work(&self) -> bool {
        self.read_applied().has_pending_work(Training::Inline)
    }

    /// Returns whether the graph may still change without a write. Only the node that plans knows
    /// of a running audit.
    pub fn has_background_work(&self) -> bool {
        let view = self.view.load();
        self.has_pending_delta(&view, Training::Inline)
            || self.get_audit_state(&view.header) == AuditState::Active
            || self.has_pending_delta(&self.version.load().view, Training::Inline)
    }

    fn has_pending_delta(&self, view: &View, training: Training<'_>) -> bool {
        view.header.sweep != Sweep::Idle
            || self.has_training_step(view, training)
            || self.has_due_cells(view)
    }

    fn has_training_step(&self, view: &View, training: Training<'_>) -> bool {
        view.next_codes.is_some()
            || (self.is_training_due() && !matches!(training, Training::Deferred))
    }

    /// Plans `request` and a bounded step of background work on the current rayon pool. Changes
    /// nothing but the queues of jobs. Returns `None` if the graph needs no change.
    pub fn plan(
        &self,
        request: PlanRequest<'_>,
        vectors: &dyn VectorSource,
    ) -> Result<Option<PlannedDelta>, GraphError> {
        self.plan_delta(request, vectors, true)
    }

    fn plan_delta(
        &self,
        request: PlanRequest<'_>,
        vectors: &dyn VectorSource,
        has_code_digests: bool,
    ) -> Result<Option<PlannedDelta>, GraphError> {
        let base =
            (request.pending).map_or_else(|| self.read_applied(), |pending| self.after(pending));
        assert!(
            base.pending.allows_planning(),
            "request.pending must allow planning"
        );
        let (view, old_digest) = (&*base.view, base.get_digest());
        let mut batch = GraphBatch::new(&base, request, vectors)?;
        let mut new_hints = Vec::new();
        if !self.config.is_flat() {
            new_hints = links::search_missing_hints(&batch);
            (new_hints.iter()).for_each(|(index, hint)| batch.hints[*index] = Some(hint));
            let hints = batch.hints.iter().flatten();
            (batch.points).set_signatures(hints.map(|hint| hint.extent.signature));
        }
        let queues = &mut *self.background_work.begin_plan(old_digest);
        let findings = queues.audits.collect_findings(&batch);
        let step = match self.config.is_flat() {
            true => SweepStep {
                released_nodes: request.deletes.iter().map(|node| node.0).collect(),
                ..SweepStep::default()
            },
            false => sweep::plan_sweep_step(&batch, queues),
        };
        if !batch.has_writes()
            && findings.is_empty()
            && step.next_sweep == view.header.sweep
            && !self.has_training_step(view, request.training)
            && !self.can_refresh_cells(view)
        {
            queues.digests[1] = old_digest;
            if queues.audits.is_finished() {
                self.background_work.lock_status().audit_state = AuditState::Finished;
            }
            return Ok(None);
        }
        let (mut header, released_nodes) = (view.header, step.released_nodes);
        header.sweep = step.next_sweep;
        let (mut changes, mut entry_points) = (LinkChanges::default(), None);
        let effort = match (new_hints.len(), batch.inserts.len()) {
            (hint_count, _) if hint_count > MAX_SERIAL_PRUNING_COUNT => PlanEffort::Unhinted,
            // A pruning without codes takes many times as long.
            (_, ..=MAX_SERIAL_INSERT_COUNT) if view.codes.is_some() => PlanEffort::Serial,
            _ => PlanEffort::Hinted,
        };
        if !self.config.is_flat() {
            changes.choices = links::choose_insert_links(&batch, effort);
            let repairs = step.jobs.iter().map(|job| job.get_output());
            let ring_nodes = Vec::from_iter(
                repairs
                    .clone()
                    .flat_map(|repairs| &repairs.ring_nodes)
                    .copied(),
            );
            changes.edits = ring::plan_ring_edits(&batch, &changes.choices, &ring_nodes);
            repairs.for_each(|repairs| repairs.append_changes(&batch, &mut changes));
            changes.pinned_links = audit::choose_pinned_links(&batch, &findings);
            entry_points = entry_points::plan_entry_points(&batch, &findings);
        }
        let states = plan_states(&batch, &released_nodes, &mut header);
        (changes.edits).extend(
            states
                .iter()
                .map(|&(node, state)| Edit::new_state(node, state)),
        );
        header.allocation_cursor = base.advance_allocation_cursor(&batch.points.nodes);
        sweep::begin_due_sweep(&batch, &findings, &mut header);
        let training_step = retraining::plan_training_step(
            &batch,
            request.training,
            &released_nodes,
            &mut queues.recoding,
            &mut header,
        );
        let recoded_bytes = training_step.recoded_bytes;
        let preamble = Preamble {
            header,
            entry_points,
            quantizer_change: training_step.quantizer_change,
        };
        let mut next_view = view.clone();
        preamble.update_view(&mut next_view, &self.config)?;
        let linked_batch = &LinkedBatch {
            batch: &batch,
            choices: &changes.choices,
        };
        let switches_codes = matches!(preamble.quantizer_change, Some(QuantizerChange::Switch));
        let cell_changes = self.plan_cell_changes(view, linked_batch, switches_codes);
        (next_view.cells).apply_changes(&cell_changes, next_view.codes.as_deref())?;
        let parts = changes.encode_rows(&batch, effort);
        let rows_digest = (parts.iter().map(|part| part.digest_change))
            .fold(base.get_rows_digest(), u64::wrapping_add);
        let digest = rows_digest.wrapping_add(next_view.compute_digest());
        queues.audits.queue_audits(&batch, &released_nodes);
        self.background_work.add_planned_digest(queues, digest);
        let replacement_hashes = hash_replacement_codes(&batch);
        let code_digests = has_code_digests.then(|| {
            let hash_insert = |codes: &_, index: usize| match view.is_current_table(codes) {
                true => hash_code(
                    batch.points.nodes[index],
                    batch.points.get_code(index as u32),
                ),
                false => replacement_hashes[index],
            };
            base.preview_code_digests(
                &preamble,
                &recoded_bytes,
                &released_nodes,
                &batch.inserts,
                hash_insert,
            )
        });
        let code_change = CodeChange {
            digests: code_digests,
            recoded_bytes: &recoded_bytes,
        };
        let (rows, edits): (Vec<_>, _) = parts
            .into_iter()
            .map(|part| (part.rows, part.edits))
            .unzip();
        let bytes = encode_delta(&preamble, &code_change, &cell_changes, digest, &rows);
        batch.points.mark = InsertMark::from_header(&header);
        let effects = DeltaEffects {
            view: Arc::new(next_view),
            rows_digest,
            code_digests,
            edits: EditIndex::new(edits),
            states,
            points: Arc::new(batch.points),
            replacement_hashes,
            recoded_slots: view
                .find_recoded_slots(&header)
                .map_or(0..0, |(_, slots)| slots),
            recoded_bytes,
            begins_sweep: header.is_odd_sweep != view.header.is_odd_sweep,
            is_barrier: training_step.has_outcome
                || preamble.quantizer_change.is_some()
                || batch.is_reset,
        };
        Ok(Some(PlannedDelta {
            bytes,
            digest,
            effects,
        }))
    }
}

/// Returns the hash of each insert in the replacement table, if there is one.
fn hash_replacement_codes(batch: &GraphBatch<'_>) -> Vec<u64> {
    let Some(codes) = &batch.view.next_codes else {
        return Vec::new();
    };
    (batch.inserts.par_iter().with_min_len(READ_TASK_NODE_COUNT))
        .map(|&(node, vector)| hash_new_code(codes, node, vector))
        .collect()
}

/// Returns the nodes whose state changes with their new states, and updates the counts in `header`.
fn plan_states(
    batch: &GraphBatch<'_>,
    released_nodes: &[u32],
    header: &mut Header,
) -> Vec<(u32, u8)> {
    let mut states = Vec::from_iter(batch.points.nodes.iter().map(|&node| (node, LIVE)));
    if !batch.is_reset && !batch.graph.config.is_flat() {
        states.extend((batch.deleted_nodes.iter()).map(|&node| (node, header.get_dead_state())));
    }
    states.extend(released_nodes.iter().map(|&node| (node, FREE)));
    let counts = &mut header.counts;
    for &(node, state) in &states {
        for (state, change) in [(batch.base.get_state_byte(node), -1), (state, 1)] {
            match state {
                FREE => {}
                LIVE => counts.live_count = counts.live_count.wrapping_add_signed(change),
                _ => counts.dead_count = counts.dead_count.wrapping_add_signed(change),
            }
        }
        counts.slot_count = counts.slot_count.max(node + 1);
    }
    states
}
