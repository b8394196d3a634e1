//! Decides which nodes the audit searches for, and when.
//!
//! Each insert is audited once it is applied. A pass over all slots finds what later writes have
//! broken: each write advances it a little at once, and further when the graph is idle.
//!
//! The queue is not replicated, so an audit that finds nothing causes no delta. A node that begins
//! to plan does not know what its predecessor left undone, and starts with a backlog.

use super::Deadline;
use super::audit::Finding;
use super::batch::Batch;
use crate::header::{Header, Sweep};
use crate::{Graph, VectorSource};
use std::collections::VecDeque;
use std::sync::{MutexGuard, PoisonError};
use vecgraft_model::NodeId;

/// A smaller graph is scanned and not traversed.
const MIN_LIVE_COUNT: u32 = 1024;
/// Slots that an insert or delete adds to the backlog of the pass, which is at most one whole pass.
const SLOTS_PER_WRITE: u32 = 8;
/// The least of those slots that the pass audits without waiting for an idle graph.
const MIN_BUSY_SLOTS_PER_WRITE: f32 = 0.5;
/// Up to this miss rate of the audit's narrow beam, a default search finds 99.9% of the nodes. Each
/// unit above it adds `BUSY_SLOTS_PER_MISS_RATE` slots.
const TOLERATED_MISS_RATE: f32 = 0.05;
const BUSY_SLOTS_PER_MISS_RATE: f32 = 64.0;
/// The miss rate is a mean over about this many audits.
const MISS_RATE_AUDIT_COUNT: usize = 1024;
/// About 15 s of one core.
const INITIAL_BACKLOG_SLOT_COUNT: u32 = 1 << 20;
/// Fewer searches take less time than waking another thread for them.
const MIN_BUSY_NODE_COUNT: usize = 32;
/// A write that arrives during an idle step waits for this many searches, about 1 ms.
const IDLE_NODES_PER_THREAD: usize = 64;
/// A prime above any slot count, so that the pass visits every slot. Its order is scattered, so
/// that one member of a cluster in adjacent slots is visited early.
const SLOT_STRIDE: u64 = 4_294_967_311;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum AuditState {
    /// This node has not planned since it loaded the graph or applied another node's delta.
    #[default]
    Following,
    Active,
    /// The last plan had no audit left to run, and returned no delta.
    Finished,
}

#[derive(Default)]
pub struct AuditQueue {
    state: AuditState,
    /// The digest after the last delta that this node planned.
    planned_digest: u64,
    /// The inserts of the last plan, which may not be applied yet.
    planned_nodes: Vec<u32>,
    /// Audited before the pass continues.
    priority_nodes: VecDeque<u32>,
    /// The last slot of the pass. `None` until the pass starts.
    cursor: Option<u64>,
    backlog_slot_count: u32,
    /// The audits that the writes have paid for.
    due_count: usize,
    /// The fraction of the recent audits that had a finding.
    miss_rate: f32,
    findings: Vec<Finding>,
}

impl Graph {
    fn lock_audit_queue(&self) -> MutexGuard<'_, AuditQueue> {
        (self.audit_queue.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn is_audited(&self, header: &Header) -> bool {
        header.counts.live_count >= MIN_LIVE_COUNT && !self.config.is_flat()
    }

    pub(super) fn get_audit_state(&self, header: &Header) -> AuditState {
        match self.is_audited(header) {
            true => self.lock_audit_queue().state,
            false => AuditState::Finished,
        }
    }

    /// Ends the audit if its queue is empty. Call it for a plan that returns no delta.
    pub(super) fn finish_audit_step(&self) {
        let mut queue = self.lock_audit_queue();
        if queue.priority_nodes.is_empty() && queue.backlog_slot_count == 0 {
            queue.state = AuditState::Finished;
        }
    }

    /// Empties the queue if the applied delta, which results in `digest`, is another node's.
    pub(crate) fn discard_outdated_audits(&self, digest: u64) {
        let mut queue = self.lock_audit_queue();
        if queue.planned_digest != digest {
            *queue = AuditQueue::default();
        }
    }

    /// Runs the audits that the writes have paid for, and keeps the findings for the next plan. At
    /// `deadline`, the rest of the pass's share stays in its backlog.
    pub(super) fn run_due_audits(&self, vectors: &dyn VectorSource, deadline: Deadline) {
        let mut queue = self.lock_audit_queue();
        if queue.due_count < MIN_BUSY_NODE_COUNT {
            return;
        }
        let mut due_count = std::mem::take(&mut queue.due_count);
        let mut min_count = match deadline.is_set() {
            true => queue.priority_nodes.len(),
            false => due_count,
        };
        drop(queue);
        while due_count > 0 && (min_count > 0 || !deadline.is_expired()) {
            let step_count = IDLE_NODES_PER_THREAD * rayon::current_num_threads();
            let node_count = due_count.min(step_count.max(std::mem::take(&mut min_count)));
            self.run_audits(node_count, vectors);
            due_count -= node_count;
        }
    }

    /// Returns the findings for a plan, after the audits that were not run ahead of it.
    pub(super) fn collect_findings(&self, batch: &Batch<'_>, deadline: Deadline) -> Vec<Finding> {
        let header = &batch.view.header;
        let mut queue = self.lock_audit_queue();
        if queue.state == AuditState::Following || !self.is_audited(header) {
            *queue = AuditQueue {
                state: AuditState::Active,
                backlog_slot_count: INITIAL_BACKLOG_SLOT_COUNT,
                ..AuditQueue::default()
            };
        }
        if !self.is_audited(header) {
            return Vec::new();
        }
        let planned_nodes = std::mem::take(&mut queue.planned_nodes);
        queue.priority_nodes.extend(planned_nodes);
        drop(queue);
        // A sweep or new codes would change the results.
        if batch.is_idle() && header.sweep == Sweep::Idle && batch.view.next_codes.is_none() {
            let node_count = IDLE_NODES_PER_THREAD * rayon::current_num_threads();
            self.run_audits(node_count, batch.vectors);
        } else {
            self.run_due_audits(batch.vectors, deadline);
        }
        std::mem::take(&mut self.lock_audit_queue().findings)
    }

    /// Queues the audits for `batch`, which frees `released_nodes` and results in `digest`. Returns
    /// whether `run_due_audits` has work.
    pub(super) fn queue_audits(
        &self,
        batch: &Batch<'_>,
        released_nodes: &[u32],
        digest: u64,
    ) -> bool {
        let mut queue = self.lock_audit_queue();
        (queue.state, queue.planned_digest) = (AuditState::Active, digest);
        if !self.is_audited(&batch.view.header) {
            return false;
        }
        let inserted_nodes = batch.inserts.iter().map(|(node, _)| node.0);
        let unpinned_nodes =
            (released_nodes.iter()).filter_map(|&node| self.rows.get_pinned_link(node));
        queue.planned_nodes = inserted_nodes.chain(unpinned_nodes).collect();
        let write_count = batch.inserts.len() + batch.deleted_nodes.len();
        let slots_per_write = (BUSY_SLOTS_PER_MISS_RATE * (queue.miss_rate - TOLERATED_MISS_RATE))
            .clamp(MIN_BUSY_SLOTS_PER_WRITE, SLOTS_PER_WRITE as f32);
        queue.due_count +=
            queue.planned_nodes.len() + (slots_per_write * write_count as f32).ceil() as usize;
        let added_count = (write_count as u32).saturating_mul(SLOTS_PER_WRITE);
        queue.backlog_slot_count = queue.backlog_slot_count.saturating_add(added_count);
        queue.due_count >= MIN_BUSY_NODE_COUNT
    }

    fn run_audits(&self, max_count: usize, vectors: &dyn VectorSource) {
        let slot_count = self.get_counts().slot_count;
        let mut queue = self.lock_audit_queue();
        let priority_count = queue.priority_nodes.len().min(max_count);
        let mut nodes: Vec<u32> = queue.priority_nodes.drain(..priority_count).collect();
        let backlog_count = queue.backlog_slot_count.min(slot_count);
        let pass_count = (backlog_count as usize).min(max_count - priority_count);
        queue.backlog_slot_count = backlog_count - pass_count as u32;
        let cursor = queue.cursor.get_or_insert(self.rows.get_digest() >> 32);
        nodes.extend((0..pass_count).map(|_| {
            *cursor = (*cursor + SLOT_STRIDE) % u64::from(slot_count);
            *cursor as u32
        }));
        drop(queue);
        let is_auditable = |&node: &u32| node < slot_count && self.rows.is_live(node);
        let nodes: Vec<NodeId> = nodes.into_iter().filter(is_auditable).map(NodeId).collect();
        let findings = self.audit_nodes(&nodes, vectors);
        let mut queue = self.lock_audit_queue();
        queue.miss_rate += (findings.len() as f32 - queue.miss_rate * nodes.len() as f32)
            / nodes.len().max(MISS_RATE_AUDIT_COUNT) as f32;
        queue.findings.extend(findings);
    }
}
