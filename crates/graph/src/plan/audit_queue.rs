//! Decides which nodes the audit searches for, and when.
//!
//! Each insert is audited once it is applied. A pass over all slots finds what later writes have
//! broken: each write advances it a little at once, and further when the graph is idle.
//!
//! The queue is not replicated, so an audit that finds nothing causes no delta. A node that begins
//! to plan does not know what its predecessor left undone, and starts with a backlog.

use super::audit::Finding;
use super::batch::GraphBatch;
use super::jobs::{JobQueue, Pace, Task};
use crate::Graph;
use crate::header::{Header, Sweep};
use std::collections::VecDeque;
use vecgraft_model::SlotIndex;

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
const JOB_NODE_COUNT: usize = 16;
/// Audits for each batch that has clients, so that the pass ends without writes to this graph too.
const BUSY_NODE_COUNT: f32 = 2.0;
/// A write that arrives during an idle step waits for this many searches, about 1 ms.
const IDLE_NODES_PER_THREAD: usize = 64;
/// The pass over a larger graph can take minutes, so its idle steps leave most cores to searches.
const MAX_SHORT_PASS_SLOT_COUNT: u32 = 1 << 20;
const CORES_PER_IDLE_THREAD: usize = 4;
/// With more unaudited inserts than this, a plan runs its share of the audits itself.
const MAX_PRIORITY_NODE_COUNT: usize = 1 << 16;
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

pub struct AuditTask {
    nodes: Vec<u32>,
}

impl Task for AuditTask {
    /// The number of live nodes, and their findings.
    type Output = (usize, Vec<Finding>);

    fn run_task(&self, batch: &GraphBatch<'_>) -> Self::Output {
        let is_live = |&node: &u32| batch.is_in_view(node) && batch.graph.rows.is_live(node);
        let nodes = Vec::from_iter(self.nodes.iter().copied().filter(is_live).map(SlotIndex));
        (nodes.len(), batch.graph.audit_nodes(&nodes, batch.vectors))
    }
}

pub struct Audits {
    pub jobs: JobQueue<AuditTask>,
    /// The nodes to audit after each of the last deltas, which may be pending.
    planned_nodes: VecDeque<Vec<u32>>,
    /// Audited before the pass continues.
    priority_nodes: VecDeque<u32>,
    /// The last slot of the pass. `None` until the pass starts.
    cursor: Option<u64>,
    backlog_slot_count: u32,
    /// The fraction of the recent audits that had a finding.
    miss_rate: f32,
}

impl Default for Audits {
    fn default() -> Self {
        Self {
            jobs: JobQueue::default(),
            planned_nodes: VecDeque::new(),
            priority_nodes: VecDeque::new(),
            cursor: None,
            backlog_slot_count: INITIAL_BACKLOG_SLOT_COUNT,
            miss_rate: 0.0,
        }
    }
}

impl Graph {
    fn is_audited(&self, header: &Header) -> bool {
        header.counts.live_count >= MIN_LIVE_COUNT && !self.config.is_flat()
    }

    pub(super) fn get_audit_state(&self, header: &Header) -> AuditState {
        match self.is_audited(header) {
            true => self.background_work.lock_status().audit_state,
            false => AuditState::Finished,
        }
    }
}

impl Audits {
    pub fn is_finished(&self) -> bool {
        self.priority_nodes.is_empty()
            && self.backlog_slot_count == 0
            && self.planned_nodes.iter().all(Vec::is_empty)
            && self.jobs.get_last_task().is_none()
    }

    /// Issues the audits that `batch` pays for, and returns the findings of the finished ones.
    pub fn collect_findings(&mut self, batch: &GraphBatch<'_>) -> Vec<Finding> {
        let slot_count = batch.view.header.counts.slot_count;
        if !batch.graph.is_audited(&batch.view.header) {
            *self = Self::default();
            return Vec::new();
        }
        let pace = self.queue_due_nodes(batch);
        let cursor = (self.cursor).get_or_insert(batch.base.get_rows_digest() >> 32);
        let create_task = || {
            let priority_count = self.priority_nodes.len().min(JOB_NODE_COUNT);
            let mut nodes = Vec::from_iter(self.priority_nodes.drain(..priority_count));
            while nodes.len() < JOB_NODE_COUNT && self.backlog_slot_count > 0 {
                *cursor = (*cursor + SLOT_STRIDE) % u64::from(slot_count);
                self.backlog_slot_count -= 1;
                nodes.push(*cursor as u32);
            }
            (!nodes.is_empty()).then_some(AuditTask { nodes })
        };
        let mut findings = Vec::new();
        for job in self.jobs.advance_jobs(batch, pace, create_task) {
            let (node_count, job_findings) = job.get_output();
            self.miss_rate += (job_findings.len() as f32 - self.miss_rate * *node_count as f32)
                / MISS_RATE_AUDIT_COUNT as f32;
            findings.extend_from_slice(job_findings);
        }
        findings
    }

    /// Gives priority to the nodes of the applied deltas, and returns the pace for `batch`.
    fn queue_due_nodes(&mut self, batch: &GraphBatch<'_>) -> Pace {
        let (view, old_count) = (batch.view, self.priority_nodes.len());
        let applied_count =
            (self.planned_nodes.len()).saturating_sub(batch.base.pending.get_deltas().len());
        (self.priority_nodes).extend(self.planned_nodes.drain(..applied_count).flatten());
        self.backlog_slot_count = self.backlog_slot_count.min(view.header.counts.slot_count);
        let write_count = batch.inserts.len() + batch.deleted_nodes.len();
        let slots_per_write = (BUSY_SLOTS_PER_MISS_RATE * (self.miss_rate - TOLERATED_MISS_RATE))
            .clamp(MIN_BUSY_SLOTS_PER_WRITE, SLOTS_PER_WRITE as f32);
        // A sweep or new codes would change the results.
        let is_settled = view.header.sweep == Sweep::Idle && view.next_codes.is_none();
        let idle_thread_count = match view.header.counts.slot_count > MAX_SHORT_PASS_SLOT_COUNT {
            true => rayon::current_num_threads().div_ceil(CORES_PER_IDLE_THREAD),
            false => rayon::current_num_threads(),
        };
        let node_count = match batch.is_idle() && is_settled {
            true => (IDLE_NODES_PER_THREAD * idle_thread_count) as f32,
            false => {
                (self.priority_nodes.len() - old_count) as f32
                    + slots_per_write * write_count as f32
                    + BUSY_NODE_COUNT
            }
        };
        let runs_jobs = !batch.defers_jobs || self.priority_nodes.len() > MAX_PRIORITY_NODE_COUNT;
        Pace {
            job_count: node_count / JOB_NODE_COUNT as f32,
            max_taken_count: usize::MAX,
            deadline: runs_jobs.then_some(batch.deadline),
        }
    }

    /// Queues the audits that follow the delta of `batch`, which frees `released_nodes`.
    pub fn queue_audits(&mut self, batch: &GraphBatch<'_>, released_nodes: &[u32]) {
        if !batch.graph.is_audited(&batch.view.header) {
            return;
        }
        let unpinned_nodes =
            (released_nodes.iter()).filter_map(|&node| batch.base.get_pinned_link(node));
        let inserted_nodes = batch.points.nodes.iter().copied();
        (self.planned_nodes).push_back(inserted_nodes.chain(unpinned_nodes).collect());
        let write_count = batch.inserts.len() + batch.deleted_nodes.len();
        let added_count = (write_count as u32).saturating_mul(SLOTS_PER_WRITE);
        self.backlog_slot_count = self.backlog_slot_count.saturating_add(added_count);
    }
}
