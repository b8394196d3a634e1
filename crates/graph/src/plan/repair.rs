//! Removes the links to dead nodes from the rows that the sweep passes.
//!
//! The gaps stay open for the links back from later inserts. A sparse row that loses a link is
//! linked again like an insert, which also restores links to it.
//!
//! If hubs have emptied rows under an earlier release, one sweep links all rows again that may be such.
//!
//! The next step's repairs can be prepared while a delta is applied. That misses no link to an
//! expiring node, because during a sweep such a link is neither created nor moved to another word.

use super::audit::Finding;
use super::batch::{Batch, Endpoint};
use super::links::{LinkChoice, WORKSPACE, Workspace};
use super::row_draft::RowCopy;
use super::sweep::plan_sweep_step;
use super::{Deadline, PlanRequest};
use crate::codes::is_central;
use crate::graph::View;
use crate::header::LinkCheck;
use crate::rows::{DEAD_STATES, FREE};
use crate::{Graph, VectorSource};
use rayon::iter::Either;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use vecgraft_distance::CodeQuery;
use vecgraft_model::NodeId;

/// Fewer rows take less time than waking another thread for them.
const MIN_TASK_ROW_COUNT: usize = 128;
const MIN_PREPARED_TASK_ROW_COUNT: usize = 2048;
/// A task checks the deadline after this many slots.
const BLOCK_SLOT_COUNT: usize = 8;
/// A row with more empty words than this is sparse.
const MAX_GAP_COUNT: usize = 4;
/// The nodes beyond dead links that a sparse row is offered. With this many, a graph that has lost
/// half of its clusters keeps about as many links between the others as a new graph has.
const BRIDGED_NODE_COUNT: usize = 6;
/// A row was emptied if linking it again gives it this many more links, and half as many more.
const MIN_REGAINED_LINK_COUNT: usize = 10;
/// Each check costs as much as an insert.
const MAX_CHECKED_ROW_COUNT: usize = 2;

/// Link words to empty.
#[derive(Clone, Copy)]
pub struct LinkRemoval {
    pub node: u32,
    pub column_mask: u64,
}

type Repair = Either<LinkRemoval, LinkChoice>;

/// The rows that the sweep repairs in the plan that follows a delta. They may be none, if only
/// audits are due.
#[derive(Clone)]
pub struct RepairStep {
    /// Of the graph after that delta.
    pub(super) digest: u64,
    pub(super) slots: Range<u32>,
}

/// The repairs of a [`RepairStep`], each with its node and the hash of the row that it was made for.
pub struct PreparedRepairs {
    pub(super) step: RepairStep,
    repairs: Vec<(u32, u64, Repair)>,
}

impl Graph {
    /// Does the work of `step`, which a plan of this graph returned, and the audits that are due. It
    /// may run while that plan's delta is applied, but not later ones. At `deadline` the step ends
    /// early, after at least one block.
    pub fn prepare_repairs(
        &self,
        step: RepairStep,
        vectors: &dyn VectorSource,
        deadline: Deadline,
    ) -> PreparedRepairs {
        self.run_due_audits(vectors, deadline);
        prepare_rows(self, step, vectors, deadline)
    }
}

/// Prepares the step of `batch` itself, as far as `deadline` allows.
pub fn prepare_current_step(batch: &Batch<'_>, deadline: Deadline) -> PreparedRepairs {
    let mut slots = plan_sweep_step(batch, None).swept_slots;
    if !batch.is_idle() && deadline.is_expired() {
        slots.end = slots.start;
    }
    let digest = batch.graph.get_digest();
    prepare_rows(
        batch.graph,
        RepairStep { digest, slots },
        batch.vectors,
        deadline,
    )
}

/// The tasks take blocks in ascending order, so those that are done at `deadline` are a prefix.
fn prepare_rows(
    graph: &Graph,
    mut step: RepairStep,
    vectors: &dyn VectorSource,
    deadline: Deadline,
) -> PreparedRepairs {
    let view = graph.view.load_full();
    let batch = Batch::new(graph, &view, PlanRequest::default(), vectors)
        .expect("an empty request must be valid");
    let prepare_repair = |node| {
        let row = RowCopy::load_row(&graph.rows, node);
        let mut repair = repair_row(&batch, node, &row)?;
        if let Either::Right(choice) = &mut repair {
            choice.shrunk_rows = WORKSPACE.with_borrow_mut(|workspace| {
                Some(workspace.shrink_target_rows(&batch, choice.node, &choice.neighbors))
            });
        }
        Some((node, row.compute_hash(), repair))
    };
    let (slot_count, next_offset) = (step.slots.len(), AtomicUsize::new(0));
    let take_block = || {
        let advance_offset = |offset| {
            (offset < slot_count && (offset == 0 || !deadline.is_expired()))
                .then(|| slot_count.min(offset + BLOCK_SLOT_COUNT))
        };
        let offset = next_offset.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance_offset);
        Some(step.slots.clone().skip(offset.ok()?).take(BLOCK_SLOT_COUNT))
    };
    let task_count = (slot_count / MIN_TASK_ROW_COUNT).clamp(1, rayon::current_num_threads());
    let mut repairs: Vec<_> = (0..task_count)
        .into_par_iter()
        .flat_map_iter(|_| (std::iter::from_fn(take_block).flatten()).filter_map(prepare_repair))
        .collect();
    repairs.sort_unstable_by_key(|(node, ..)| *node);
    step.slots.end = step.slots.start + next_offset.into_inner() as u32;
    PreparedRepairs { step, repairs }
}

/// Returns a removal or a choice for each row of `swept_slots` that must change.
pub fn repair_rows(
    batch: &Batch<'_>,
    swept_slots: Range<u32>,
) -> (Vec<LinkRemoval>, Vec<LinkChoice>) {
    let rows = &batch.graph.rows;
    swept_slots
        .into_par_iter()
        .with_min_len(MIN_TASK_ROW_COUNT)
        .filter_map(|node| repair_row(batch, node, &RowCopy::load_row(rows, node)))
        .partition_map(|repair| repair)
}

/// Like `repair_rows`. It repeats only the repairs that the last delta or this batch has outdated.
pub fn complete_repairs(
    batch: &Batch<'_>,
    prepared: &PreparedRepairs,
) -> (Vec<LinkRemoval>, Vec<LinkChoice>) {
    let complete_repair = |(node, row_hash, repair): &(u32, u64, Repair)| {
        let row = RowCopy::load_row(&batch.graph.rows, *node);
        let is_current = row.compute_hash() == *row_hash && !batch.inserted_nodes.contains(node);
        match repair {
            Either::Left(removal) if is_current => Some(Either::Left(*removal)),
            Either::Right(choice) if is_current && batch.is_linkable(*node) => {
                let mut choice = choice.clone();
                (choice.neighbors).retain(|neighbor| batch.is_linkable(neighbor.node));
                Some(Either::Right(choice))
            }
            _ => repair_row(batch, *node, &row),
        }
    };
    (prepared.repairs.par_iter())
        .with_min_len(MIN_PREPARED_TASK_ROW_COUNT)
        .filter_map(complete_repair)
        .partition_map(|repair| repair)
}

fn repair_row(batch: &Batch<'_>, node: u32, row: &RowCopy) -> Option<Repair> {
    let rows = &batch.graph.rows;
    if rows.get_state(node) == FREE {
        return None;
    }
    let (column_mask, is_sparse) = if batch.stays_live(node) {
        // A concurrent delta may store a link before the state of its target, which is then free.
        let column_mask = row.find_links(|target| DEAD_STATES.contains(&rows.get_state(target)));
        let kept_count = (row.find_links(|_| true) & !column_mask).count_ones() as usize;
        let is_sparse = is_sparse_row(batch.graph, kept_count);
        if batch.view.header.link_check == LinkCheck::Running
            && (is_sparse || has_central_link(batch.graph, batch.view, node))
        {
            let relink = |workspace: &mut Workspace| relink_row(batch, node, row, workspace);
            return Some(Either::Right(WORKSPACE.with_borrow_mut(relink)));
        }
        (column_mask, is_sparse)
    } else if batch.is_expiring(node) || batch.inserted_nodes.contains(&node) {
        return None;
    } else {
        // A dead node only routes until the next sweep frees it.
        (row.find_links(|target| batch.is_expiring(target)), false)
    };
    (column_mask != 0).then(|| match is_sparse {
        true => Either::Right(
            WORKSPACE.with_borrow_mut(|workspace| relink_row(batch, node, row, workspace)),
        ),
        false => Either::Left(LinkRemoval { node, column_mask }),
    })
}

/// Returns whether one of the first suspect rows of `findings` lacks many of the links that it should
/// have. A sparse row alone proves nothing, because data of few dimensions has no others.
pub fn has_emptied_row(batch: &Batch<'_>, findings: &[Finding]) -> bool {
    let rows = &batch.graph.rows;
    let nodes = findings.iter().filter_map(|finding| match *finding {
        Finding::SuspectRow(node) if batch.is_linkable(node) => Some(node),
        _ => None,
    });
    nodes.take(MAX_CHECKED_ROW_COUNT).any(|node| {
        let (row, old_count) = (
            RowCopy::load_row(rows, node),
            rows.list_neighbors(node).count(),
        );
        let choice =
            WORKSPACE.with_borrow_mut(|workspace| relink_row(batch, node, &row, workspace));
        choice.neighbors.len() >= old_count + MIN_REGAINED_LINK_COUNT.max(old_count / 2)
    })
}

pub fn is_sparse_row(graph: &Graph, link_count: usize) -> bool {
    link_count + MAX_GAP_COUNT < graph.config.get_max_degree()
}

pub fn has_central_link(graph: &Graph, view: &View, node: u32) -> bool {
    // The code table may lack a slot that a concurrent delta adds.
    let is_known = |&node: &u32| node < view.header.counts.slot_count;
    let Some(codes) = view.codes.as_ref().filter(|_| is_known(&node)) else {
        return false;
    };
    let targets = Vec::from_iter(graph.rows.list_neighbors(node).filter(is_known));
    let (mut query, mut distances) = (CodeQuery::default(), Vec::new());
    let measure = graph.config.link_measure;
    query.set_code(codes.get_code(node), measure);
    query.estimate_distances(&targets, codes.create_code_getter(), &mut distances);
    (targets.into_iter().zip(distances))
        .any(|(target, distance)| is_central(codes.get_code(target), measure, distance))
}

/// Lists live nodes to which `row` was linked through dead ones. A search near the row's node
/// misses those in other clusters, so without these candidates the links between clusters would become fewer.
fn list_bridged_nodes(batch: &Batch<'_>, row: &RowCopy) -> impl Iterator<Item = u32> {
    let rows = &batch.graph.rows;
    let dead_links = row.find_links(|target| DEAD_STATES.contains(&rows.get_state(target)));
    (row.list_targets(dead_links))
        .flat_map(|node| rows.list_neighbors(node))
        .filter(|&node| batch.is_linkable(node))
        .take(BRIDGED_NODE_COUNT)
}

fn relink_row(
    batch: &Batch<'_>,
    node: u32,
    row: &RowCopy,
    workspace: &mut Workspace,
) -> LinkChoice {
    // Links back go only to rows that stay live.
    let live_neighbors = row.list_targets(row.find_links(|target| batch.stays_live(target)));
    workspace.neighbors.clear();
    (workspace.neighbors).extend(live_neighbors.map(Endpoint::from_stored));
    let vector = (batch.vectors).read_vector(NodeId(node), &mut workspace.buffer);
    let node = Endpoint::from_stored(node);
    (workspace.finder).find_candidates(batch, node, vector, &mut workspace.neighbors);
    (workspace.neighbors).extend(list_bridged_nodes(batch, row).map(Endpoint::from_stored));
    (workspace.neighbors).retain(|&neighbor| batch.is_in_view(neighbor));
    workspace.create_choice(batch, node)
}
