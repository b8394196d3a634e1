//! Removes the links to dead nodes from the rows that the sweep passes.
//!
//! The gaps stay open for the links back from later inserts. A sparse row that loses a link is
//! linked again like an insert. Only its new neighbors are offered a link back: see `journal/write-cpu.md`.
//!
//! If hubs have emptied rows under an earlier release, one sweep links all rows again that may be such.
//!
//! A job may read its rows at any time after the sweep has begun. That misses no link to an
//! expiring node, because during a sweep such a link is neither created nor moved to another word.

use super::audit::Finding;
use super::batch::{Endpoint, GraphBatch};
use super::jobs::Task;
use super::links::{Link, LinkChoice, WORKSPACE, Workspace};
use super::row_draft::{LinkSet, RowCopy, RowDraft};
use super::row_updates::LinkChanges;
use crate::Graph;
use crate::codes::is_central;
use crate::graph::View;
use crate::header::LinkCheck;
use crate::rows::{FREE, RING_COLUMN};
use std::ops::Range;
use vecgraft_distance::{CodeQuery, run_vectorized};

/// A row with more empty words than this is sparse.
const MAX_GAP_COUNT: usize = 6;
/// The nodes beyond dead links that a sparse row is offered. With this many, a graph that has lost
/// half of its clusters keeps about as many links between the others as a new graph has.
const BRIDGED_NODE_COUNT: usize = 16;
/// A row was emptied if linking it again gives it this many more links, and half as many more.
const MIN_REGAINED_LINK_COUNT: usize = 10;
/// Each check costs as much as an insert.
const MAX_CHECKED_ROW_COUNT: usize = 2;

/// If one of `links` has changed, the row loses its links to expiring nodes instead.
#[derive(Clone, Copy)]
pub struct LinkRemoval {
    pub node: u32,
    pub links: LinkSet,
}

pub struct RepairTask {
    pub slots: Range<u32>,
}

#[derive(Default)]
pub struct Repairs {
    removals: Vec<LinkRemoval>,
    choices: Vec<(u32, Vec<Link>)>,
    /// The nodes whose ring link leads to an expiring node.
    pub ring_nodes: Vec<u32>,
}

impl Task for RepairTask {
    type Output = Repairs;

    fn run_task(&self, batch: &GraphBatch<'_>) -> Repairs {
        let mut repairs = Repairs::default();
        let nodes = (self.slots.clone())
            .filter(|&node| batch.base.get_state_byte(node) != FREE && !batch.is_expiring(node));
        // No branch depends on the states of the targets, so the reads of many rows overlap.
        let mut masks = Vec::with_capacity(self.slots.len());
        run_vectorized(
            #[inline(always)]
            || {
                for node in nodes {
                    let words = batch.base.load_words(node);
                    let words = &words[..batch.graph.config.row_width];
                    masks.push((node, batch.base.find_nonlive_targets(words)));
                }
                for (node, mask) in masks {
                    if mask >> RING_COLUMN & 1 == 1
                        && (batch.base.get_ring_link(node))
                            .is_some_and(|next| batch.is_expiring(next))
                    {
                        repairs.ring_nodes.push(node);
                    }
                    repairs.repair_row(batch, node, mask);
                }
            },
        );
        repairs
    }
}

impl Repairs {
    /// Appends the repairs that are still valid for `batch` to `changes`.
    pub fn append_changes(&self, batch: &GraphBatch<'_>, changes: &mut LinkChanges<'_>) {
        let is_stored = |removal: &&LinkRemoval| !batch.inserted_nodes.contains(&removal.node);
        changes
            .removals
            .extend(self.removals.iter().filter(is_stored));
        for (node, links) in (self.choices.iter()).filter(|(node, _)| batch.is_linkable(*node)) {
            let mut links = links.clone();
            links
                .iter()
                .for_each(|link| batch.base.prefetch_state(link.target.node));
            links.retain(|link| batch.is_linkable(link.target.node));
            let (node, links) = (Endpoint::from_stored(*node), links.into());
            changes.choices.push(LinkChoice { node, links });
        }
    }

    /// `candidate_mask` has all links of `node` to expiring nodes.
    #[inline(always)]
    fn repair_row(&mut self, batch: &GraphBatch<'_>, node: u32, candidate_mask: u64) {
        let (row, is_live) = (RowCopy::load_row(batch, node), batch.is_linkable(node));
        let column_mask = match is_live {
            true => row.filter_links(candidate_mask, |target| batch.was_dead(target)),
            // A dead node only routes until the next sweep frees it.
            false => row.filter_links(candidate_mask, |target| batch.is_expiring(target)),
        };
        let kept_count = (row.find_used_words() & !column_mask).count_ones() as usize;
        let is_sparse = is_sparse_row(batch.graph, kept_count);
        let is_suspect = batch.view.header.link_check == LinkCheck::Running
            && (is_sparse || has_central_link(batch.graph, &batch.graph.view.load(), node));
        let links = match is_live && (is_suspect || is_sparse && column_mask != 0) {
            true => {
                WORKSPACE.with_borrow_mut(|workspace| self.relink_row(batch, node, &row, workspace))
            }
            false => row.get_links(column_mask),
        };
        if !links.is_empty() {
            self.removals.push(LinkRemoval { node, links });
        }
    }

    /// Appends the new links of `node`, and returns the links that it loses.
    #[inline(never)]
    fn relink_row(
        &mut self,
        batch: &GraphBatch<'_>,
        node: u32,
        row: &RowCopy,
        workspace: &mut Workspace,
    ) -> LinkSet {
        choose_neighbors(batch, node, row, workspace);
        let source = Endpoint::from_stored(node);
        let mut draft = RowDraft::load_row(batch, source, &mut workspace.added_links);
        draft.check_pinned_link(batch);
        draft.replace_links(workspace.neighbors.iter().copied());
        let removed_links = draft.get_removed_links();
        (workspace.neighbors).retain(|neighbor| row.find_target(neighbor.node) == 0);
        self.choices
            .push((node, workspace.prepare_links(batch, source)));
        removed_links
    }
}

/// Returns whether one of the first suspect rows of `findings` lacks many of the links that it should
/// have. A sparse row alone proves nothing, because data of few dimensions has no others.
pub fn has_emptied_row(batch: &GraphBatch<'_>, findings: &[Finding]) -> bool {
    let nodes = findings.iter().filter_map(|finding| match *finding {
        Finding::SuspectRow(node) if batch.is_linkable(node) => Some(node),
        _ => None,
    });
    nodes.take(MAX_CHECKED_ROW_COUNT).any(|node| {
        let row = RowCopy::load_row(batch, node);
        let old_count = row.find_used_words().count_ones() as usize;
        WORKSPACE.with_borrow_mut(|workspace| {
            choose_neighbors(batch, node, &row, workspace);
            workspace.neighbors.len() >= old_count + MIN_REGAINED_LINK_COUNT.max(old_count / 2)
        })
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
fn list_bridged_nodes(batch: &GraphBatch<'_>, row: &RowCopy) -> impl Iterator<Item = u32> {
    let dead_links = row.find_links(|target| batch.was_dead(target));
    (row.list_targets(dead_links))
        .flat_map(|node| batch.base.list_neighbors(node))
        .filter(|&node| batch.is_linkable(node))
        .take(BRIDGED_NODE_COUNT)
}

/// Fills the `neighbors` of `workspace` with the links that `node` would choose now.
fn choose_neighbors(batch: &GraphBatch<'_>, node: u32, row: &RowCopy, workspace: &mut Workspace) {
    // Links back go only to rows that stay live.
    let live_neighbors = row.list_targets(row.find_links(|target| batch.is_linkable(target)));
    workspace.neighbors.clear();
    (workspace.neighbors).extend(live_neighbors.map(Endpoint::from_stored));
    let node = Endpoint::from_stored(node);
    let vector = batch.read_vector(node, &mut workspace.buffer);
    (workspace.finder).find_candidates(batch, node, vector, &mut workspace.neighbors);
    (workspace.neighbors).extend(list_bridged_nodes(batch, row).map(Endpoint::from_stored));
    workspace.prune_repeating_candidates(batch, node);
}
