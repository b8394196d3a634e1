//! Paces the sweep that repairs links to dead slots and then frees those slots.
//!
//! A sweep begins when a fixed fraction of the nodes is dead, and each delete advances it by a fixed
//! number of rows. So the cost per delete and the fraction of dead slots do not depend on the size.
//!
//! A sweep pauses while writes need all cores, for as many deletes as 1.5 to 3.7% of the nodes. That is
//! 30 s or more at 20M nodes and 15,000 writes/s, in which a burst or a slow host delays no write.

use super::audit::Finding;
use super::batch::GraphBatch;
use super::jobs::{Job, Pace, Queues};
use super::repair::{RepairTask, has_emptied_row};
use crate::header::{Header, LinkCheck, Sweep};
use crate::rows::{FREE, Rows};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A sweep begins at one dead node per this many live ones.
const LIVE_NODES_PER_DEAD_NODE: u32 = 40;
/// The cost of repairing a used row, where reading a slot's state costs 1.
const ROW_COST: usize = 16;
/// Rows swept per delete: enough to end a sweep before the next one is due.
const ROWS_PER_DELETE: usize = 50;
/// Rows swept per batch that has clients, and per idle batch.
const BUSY_ROW_COUNT: usize = 16;
const IDLE_ROW_COUNT: usize = 2048;
/// The most slots that a batch frees, at about 2 µs each: for each delete, and for a batch with clients
/// or without. Updates of a few keys leave long runs of dead slots.
const RELEASES_PER_DELETE: usize = 8;
const BUSY_RELEASE_COUNT: usize = 256;
const IDLE_RELEASE_COUNT: usize = 2048;
/// The rows of one job, with codes and without. A row that is linked again then reads full vectors.
const JOB_ROW_COUNTS: [usize; 2] = [64, 8];
/// A plan takes at most this many rows, and twice those that it pays for, which bounds its duration.
const MAX_OVERDUE_ROW_COUNT: usize = 1024;
/// A sweep can pause up to one dead node per this many live ones. It then ends before it is overdue.
const MIN_PAUSE_LIVE_NODES_PER_DEAD_NODE: u32 = 16;
/// Above one dead node per this many live ones, a plan that replaces vectors runs its jobs itself.
const MIN_LIVE_NODES_PER_DEAD_NODE: u32 = 10;
/// It may then take this long for each insert, whatever the other graphs have taken.
const MIN_TIMEOUT_PER_INSERT: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct SweepStep {
    /// For the slots that the cursor passes.
    pub jobs: Vec<Arc<Job<RepairTask>>>,
    pub released_nodes: Vec<u32>,
    pub next_sweep: Sweep,
}

pub fn plan_sweep_step(batch: &GraphBatch<'_>, queues: &mut Queues) -> SweepStep {
    let (rows, counts) = (&batch.graph.rows, batch.view.header.counts);
    let (base_row_count, base_release_count) = match batch.is_idle() {
        true => (IDLE_ROW_COUNT, IDLE_RELEASE_COUNT),
        false => (BUSY_ROW_COUNT, BUSY_RELEASE_COUNT),
    };
    let row_count = base_row_count + ROWS_PER_DELETE * batch.deleted_nodes.len();
    let budget = row_count * ROW_COST;
    let mut step = SweepStep::default();
    match batch.view.header.sweep {
        _ if batch.is_reset => {
            queues.repairs = Default::default();
            let used_nodes =
                (0..counts.slot_count).filter(|&node| batch.base.get_state_byte(node) != FREE);
            let used_nodes = used_nodes.take((counts.live_count + counts.dead_count) as usize);
            step.released_nodes
                .extend(used_nodes.filter(|node| !batch.inserted_nodes.contains(node)));
        }
        Sweep::Idle => {}
        Sweep::Repairing { cursor, end } => {
            let job_row_count = JOB_ROW_COUNTS[usize::from(batch.view.codes.is_none())];
            let is_overdue = !batch.inserts.is_empty()
                && !batch.deleted_nodes.is_empty()
                && counts.dead_count > counts.live_count / MIN_LIVE_NODES_PER_DEAD_NODE;
            let is_paused = batch.lacks_cores
                && counts.dead_count <= counts.live_count / MIN_PAUSE_LIVE_NODES_PER_DEAD_NODE;
            let paid_row_count = if is_paused { base_row_count } else { row_count };
            let pace = Pace {
                job_count: paid_row_count as f32 / job_row_count as f32,
                max_taken_count: (2 * row_count + MAX_OVERDUE_ROW_COUNT) / job_row_count,
                deadline: match is_overdue {
                    true => Some(
                        batch
                            .deadline
                            .extend_timeout(MIN_TIMEOUT_PER_INSERT * batch.inserts.len() as u32),
                    ),
                    false => (!batch.defers_jobs).then_some(batch.deadline),
                },
            };
            let mut start = (queues.repairs.get_last_task()).map_or(cursor, |task| task.slots.end);
            step.jobs = queues.repairs.advance_jobs(batch, pace, || {
                let slots = start..find_step_end(rows, start..end, job_row_count * ROW_COST);
                start = slots.end;
                (!slots.is_empty()).then_some(RepairTask { slots })
            });
            let mut deltas = batch.base.pending.get_deltas().iter();
            queues.is_sweep_applied = !deltas.any(|delta| delta.begins_sweep);
            let cursor = step.jobs.last().map_or(cursor, |job| job.task.slots.end);
            step.next_sweep = if cursor < end {
                Sweep::Repairing { cursor, end }
            } else {
                Sweep::Releasing { cursor: 0, end }
            };
        }
        Sweep::Releasing { cursor: start, end } => {
            let max_cursor = (start as usize + budget).min(end as usize) as u32;
            let max_count = base_release_count + RELEASES_PER_DELETE * batch.deleted_nodes.len();
            let mut nodes = (start..max_cursor).filter(|&node| batch.is_expiring(node));
            step.released_nodes.extend(nodes.by_ref().take(max_count));
            let cursor = nodes.next().unwrap_or(max_cursor);
            if cursor < end {
                step.next_sweep = Sweep::Releasing { cursor, end };
            }
        }
    }
    step
}

/// Returns the end of the longest prefix of `slots` that `budget` pays for.
fn find_step_end(rows: &Rows, slots: Range<u32>, mut budget: usize) -> u32 {
    let mut cursor = slots.start;
    while cursor < slots.end && budget > 0 {
        let is_free = rows.get_state(cursor) == FREE;
        budget = budget.saturating_sub(if is_free { 1 } else { ROW_COST });
        cursor += 1;
    }
    cursor
}

/// Begins a sweep in `header`, which describes the graph after a batch, if one is due.
pub fn begin_due_sweep(batch: &GraphBatch<'_>, findings: &[Finding], header: &mut Header) {
    let (counts, is_idle) = (header.counts, header.sweep == Sweep::Idle);
    if batch.is_reset || is_idle && header.link_check == LinkCheck::Running {
        header.link_check = LinkCheck::Finished;
    }
    if header.link_check == LinkCheck::Unchecked && has_emptied_row(batch, findings) {
        header.link_check = LinkCheck::Due;
    }
    if is_idle && header.link_check == LinkCheck::Due {
        header.link_check = LinkCheck::Running;
    } else if counts.dead_count <= counts.live_count / LIVE_NODES_PER_DEAD_NODE {
        return;
    }
    if is_idle {
        header.sweep = Sweep::Repairing {
            cursor: 0,
            end: counts.slot_count,
        };
        header.is_odd_sweep = !header.is_odd_sweep;
    }
}
