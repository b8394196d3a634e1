//! Turns a batch of inserts and deletes into a delta, without changing the graph.

mod audit;
mod audit_queue;
mod batch;
mod candidates;
mod deadline;
mod entry_points;
mod hint;
mod hubs;
mod links;
mod new_points;
mod norm_points;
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

pub(crate) use audit_queue::AuditQueue;
pub use deadline::Deadline;
pub use hint::NeighborHint;
pub use repair::{PreparedRepairs, RepairStep};
pub use retraining::Training;

use crate::delta::{CodeChange, Preamble, encode_delta};
use crate::graph::View;
use crate::header::{Header, Sweep};
use crate::rows::{Edit, FREE, LIVE};
use crate::source::collect_vectors;
use crate::{Graph, GraphError, VectorSource};
use audit_queue::AuditState;
use batch::Batch;
use rayon::prelude::*;
use row_updates::RowChanges;
use std::time::{Duration, Instant};
use vecgraft_model::{NodeId, VectorOptions};

/// Enough inserts to keep all cores busy. Each is compared with the earlier ones of its batch.
pub const BUILD_BATCH_SIZE: usize = 4096;
/// Vectors that one task reads or encodes.
const READ_TASK_NODE_COUNT: usize = 32;
/// Waking the pool costs up to 400 µs, so less work than this stays on the calling thread.
const MIN_CONCURRENT_SWEPT_SLOT_COUNT: usize = 256;

#[derive(Clone, Copy, Default)]
pub struct PlanRequest<'a> {
    /// Distinct slots that are not live, with their vectors, which the source need not hold yet.
    /// They come from `list_free_slots`, or from another node: a dead slot is accepted too.
    pub inserts: &'a [(NodeId, &'a [u8])],
    /// Empty, or one for each insert.
    pub hints: &'a [Option<&'a NeighborHint>],
    /// The nodes that were inserted after the search for any of `hints` began.
    pub recent_nodes: &'a [NodeId],
    /// Distinct live slots.
    pub deletes: &'a [NodeId],
    /// Used only if the delta that returned their step was the last one applied.
    pub repairs: Option<&'a PreparedRepairs>,
    pub training: Training<'a>,
    /// Shortens the repairs and audits that were not prepared.
    pub deadline: Deadline,
}

pub struct PlannedDelta {
    /// Input of `Graph::apply`.
    pub bytes: Vec<u8>,
    /// Value of `Graph::get_digest` after the delta.
    pub digest: u64,
    /// Optional input of `Graph::prepare_repairs`.
    pub next_repair_step: Option<RepairStep>,
    /// The time that choosing the links of the inserts took. Zero without inserts.
    pub insert_duration: Duration,
}

impl Graph {
    /// Builds links over the distinct `nodes`.
    pub fn build(options: &VectorOptions, nodes: &[NodeId], vectors: &dyn VectorSource) -> Self {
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
        inserts: &[NodeId],
        deletes: &[NodeId],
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
        self.has_pending_work_with(Training::Inline)
    }

    /// Like `has_pending_work`, for an empty request with `training`.
    pub fn has_pending_work_with(&self, training: Training<'_>) -> bool {
        let view = self.view.load();
        self.has_pending_delta(&view, training)
            || self.get_audit_state(&view.header) != AuditState::Finished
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
            || view.next_codes.is_some()
            || (self.is_training_due() && !matches!(training, Training::Deferred))
    }

    /// Plans `request` and a bounded step of background work on the current rayon pool. Changes
    /// nothing but the audit's queue. Returns `None` if the graph needs no change.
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
        let view = self.view.load_full();
        let batch = Batch::new(self, &view, request, vectors)?;
        let findings = self.collect_findings(&batch, request.deadline);
        if batch.is_idle()
            && findings.is_empty()
            && !self.has_pending_delta(&view, request.training)
        {
            self.finish_audit_step();
            return Ok(None);
        }
        let mut header = view.header;
        let (mut changes, mut entry_points) = (RowChanges::default(), None);
        let (mut next_swept_slots, mut insert_duration) = (None, Duration::ZERO);
        let released_nodes = if self.config.is_flat() {
            request.deletes.iter().map(|node| node.0).collect()
        } else {
            let repairs = (request.repairs)
                .filter(|repairs| repairs.step.digest == self.get_digest() && !batch.is_reset)
                .filter(|repairs| !repairs.step.slots.is_empty());
            let is_repairing = matches!(view.header.sweep, Sweep::Repairing { .. });
            let timed_repairs = (is_repairing && repairs.is_none() && request.deadline.is_set())
                .then(|| repair::prepare_current_step(&batch, request.deadline));
            let repairs = repairs.or(timed_repairs.as_ref());
            let step =
                sweep::plan_sweep_step(&batch, repairs.map(|repairs| repairs.step.slots.end));
            let mut link_inserts = || {
                let start_time = Instant::now();
                let choices = links::choose_insert_links(&batch);
                if !request.inserts.is_empty() {
                    insert_duration = start_time.elapsed();
                }
                let edits = ring::plan_ring_edits(&batch, &choices, step.swept_slots.clone());
                (choices, edits)
            };
            let repair_rows = || match repairs {
                Some(repairs) => repair::complete_repairs(&batch, repairs),
                None => repair::repair_rows(&batch, step.swept_slots.clone()),
            };
            let relinked_choices;
            (
                (changes.choices, changes.edits),
                (changes.removals, relinked_choices),
            ) = match repairs.is_some() || step.swept_slots.len() < MIN_CONCURRENT_SWEPT_SLOT_COUNT
            {
                true => (link_inserts(), repair_rows()),
                false => rayon::join(link_inserts, repair_rows),
            };
            changes.choices.extend(relinked_choices);
            changes.pinned_links = audit::choose_pinned_links(&batch, &findings);
            entry_points = entry_points::plan_entry_points(&batch, &findings);
            (header.sweep, next_swept_slots) = (step.next_sweep, step.next_slots);
            step.released_nodes
        };
        self.plan_state_edits(&batch, &released_nodes, &mut header, &mut changes.edits);
        if let Some((node, _)) = request
            .inserts
            .iter()
            .rfind(|(node, _)| node.0 < view.header.counts.slot_count)
        {
            header.allocation_cursor = node.0 + 1;
        }
        sweep::begin_due_sweep(&batch, &findings, &mut header);
        let quantizer_change =
            retraining::plan_quantizer_change(&batch, request.training, &mut header);
        let preamble = Preamble {
            header,
            entry_points,
            quantizer_change,
        };
        let mut next_view = View::clone(&view);
        preamble.update_view(&mut next_view, &self.config)?;
        let (rows, digest_change) = changes.encode_rows(&batch);
        let digest = (self.rows.get_digest())
            .wrapping_add(digest_change)
            .wrapping_add(next_view.compute_digest());
        if self.queue_audits(&batch, &released_nodes, digest) {
            next_swept_slots.get_or_insert_default();
        }
        let recoded_bytes = recoding::recode_slots(&batch, &released_nodes, &preamble);
        let code_change = CodeChange {
            digests: has_code_digests.then(|| {
                recoding::plan_code_digests(&batch, &released_nodes, &preamble, &recoded_bytes)
            }),
            recoded_bytes: &recoded_bytes,
        };
        Ok(Some(PlannedDelta {
            bytes: encode_delta(&preamble, &code_change, digest, &rows),
            digest,
            next_repair_step: next_swept_slots.map(|slots| RepairStep { digest, slots }),
            insert_duration,
        }))
    }

    /// Appends the state changes to `edits` and updates the counts in `header`.
    fn plan_state_edits(
        &self,
        batch: &Batch<'_>,
        released_nodes: &[u32],
        header: &mut Header,
        edits: &mut Vec<Edit>,
    ) {
        let dead_state = header.get_dead_state();
        let keeps_deleted_nodes = !batch.is_reset && !self.config.is_flat();
        let changes = (batch.inserted_nodes.iter().map(|&node| (node, LIVE)))
            .chain(
                batch
                    .deleted_nodes
                    .iter()
                    .filter(|_| keeps_deleted_nodes)
                    .map(|&node| (node, dead_state)),
            )
            .chain(released_nodes.iter().map(|&node| (node, FREE)));
        let counts = &mut header.counts;
        for (node, state) in changes {
            for (state, change) in [(self.rows.get_state(node), -1), (state, 1)] {
                match state {
                    FREE => {}
                    LIVE => counts.live_count = counts.live_count.wrapping_add_signed(change),
                    _ => counts.dead_count = counts.dead_count.wrapping_add_signed(change),
                }
            }
            counts.slot_count = counts.slot_count.max(node + 1);
            edits.push(Edit::new_state(node, state));
        }
    }
}
