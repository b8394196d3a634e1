//! Paces the sweep that repairs links to dead slots and then frees those slots.
//!
//! A sweep begins when a fixed fraction of the nodes is dead, and each delete advances it by a fixed
//! number of rows. So the cost per delete and the fraction of dead slots do not depend on the size.

use super::audit::Finding;
use super::batch::Batch;
use super::repair::has_emptied_row;
use crate::header::{Header, LinkCheck, Sweep};
use crate::rows::{FREE, Rows};
use std::ops::Range;

/// A sweep begins at one dead node per this many live ones.
const LIVE_NODES_PER_DEAD_NODE: u32 = 40;
/// The cost of repairing a used row, where reading a slot's state costs 1.
const ROW_COST: usize = 16;
/// Rows swept per delete: enough to end a sweep before the next one is due.
const ROWS_PER_DELETE: usize = 50;
/// Rows swept per batch that has inserts or deletes, and per batch that has none.
const BUSY_ROW_COUNT: usize = 16;
const IDLE_ROW_COUNT: usize = 2048;

#[derive(Default)]
pub struct SweepStep {
    pub swept_slots: Range<u32>,
    /// The slots to sweep in the next plan, if their repairs are prepared.
    pub next_slots: Option<Range<u32>>,
    pub released_nodes: Vec<u32>,
    pub next_sweep: Sweep,
}

/// With `prepared_end`, the step ends there, and this batch's deletes set the length of the next.
pub fn plan_sweep_step(batch: &Batch<'_>, prepared_end: Option<u32>) -> SweepStep {
    let rows = &batch.graph.rows;
    let row_count = ROWS_PER_DELETE * batch.deleted_nodes.len()
        + if batch.is_idle() {
            IDLE_ROW_COUNT
        } else {
            BUSY_ROW_COUNT
        };
    let budget = row_count * ROW_COST;
    let mut step = SweepStep::default();
    match batch.view.header.sweep {
        _ if batch.is_reset => {
            let counts = batch.view.header.counts;
            let used_nodes = (0..counts.slot_count).filter(|&node| rows.get_state(node) != FREE);
            let used_nodes = used_nodes.take((counts.live_count + counts.dead_count) as usize);
            step.released_nodes
                .extend(used_nodes.filter(|node| !batch.inserted_nodes.contains(node)));
        }
        Sweep::Idle => {}
        Sweep::Repairing { cursor: start, end } => {
            let cursor = prepared_end.unwrap_or_else(|| find_step_end(rows, start..end, budget));
            step.next_slots =
                (cursor < end).then(|| cursor..find_step_end(rows, cursor..end, budget));
            step.swept_slots = start..cursor;
            step.next_sweep = if cursor < end {
                Sweep::Repairing { cursor, end }
            } else {
                Sweep::Releasing { cursor: 0, end }
            };
        }
        Sweep::Releasing { cursor: start, end } => {
            let cursor = (start as usize + budget).min(end as usize) as u32;
            step.released_nodes
                .extend((start..cursor).filter(|&node| batch.is_expiring(node)));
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
pub fn begin_due_sweep(batch: &Batch<'_>, findings: &[Finding], header: &mut Header) {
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
