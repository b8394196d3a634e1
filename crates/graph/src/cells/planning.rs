//! Plans what one delta changes in the cells.
//!
//! Invariant: no pending delta assigns a node that this one does, so the applied table has its old cell.
//! The slot of an insert is free in the applied graph, and nodes move only once the last moves were applied.

use super::UNASSIGNED_CELL;
use super::assignment::CellChooser;
use super::clustering::{recode_centroids, refresh_due_cells};
use super::table::CellChanges;
use crate::Graph;
use crate::graph::View;
use rayon::prelude::*;
use vecgraft_distance::CodeLine;

/// The members that one delta refreshes, at about 1 µs each: the first number for each thread, and the
/// second for each of its writes.
const MEMBERS_PER_THREAD: usize = 1024;
const MEMBERS_PER_WRITE: usize = 32;
/// Bounds the moves in one delta to 1 MiB.
const MAX_MEMBER_COUNT: usize = 1 << 17;
const TASK_INSERT_COUNT: usize = 128;

/// What a plan tells about its batch.
pub trait CellBatch: Sync {
    fn get_insert_count(&self) -> usize;

    fn get_delete_count(&self) -> usize;

    /// Returns the slot, the code and the neighbors of an insert. The code is empty if the graph has none.
    fn describe_insert(&self, index: usize) -> (u32, &[CodeLine], impl Iterator<Item = u32>);

    /// Returns whether `node` is live in the applied graph, and stays so until after the batch.
    fn is_movable(&self, node: u32) -> bool;
}

impl Graph {
    /// Returns whether a plan on `view` would refresh cells, once all earlier deltas were applied.
    pub(crate) fn has_due_cells(&self, view: &View) -> bool {
        view.codes.is_some()
            && (self.get_cell_members())
                .map_or(view.needs_cells(), |members| members.has_due_cells())
    }

    /// Returns whether a plan on `view` has that work now.
    pub(crate) fn can_refresh_cells(&self, view: &View) -> bool {
        self.view.load().cells.refresh_count == view.cells.refresh_count && self.has_due_cells(view)
    }

    /// `view` precedes the batch. `switches_codes` states that its delta replaces the quantizer.
    pub(crate) fn plan_cell_changes(
        &self,
        view: &View,
        batch: &impl CellBatch,
        switches_codes: bool,
    ) -> CellChanges {
        let mut changes = view.cells.create_changes(Vec::new());
        let (applied_view, centroids) = (self.view.load_full(), &view.cells.centroids);
        let Some(members) = self.get_cell_members() else {
            return self.assign_inserts(view, batch, changes);
        };
        if switches_codes {
            let node_limit = applied_view.header.training.recode_cursor;
            changes.centroids = (applied_view.next_codes.as_ref()).map_or_else(Vec::new, |codes| {
                recode_centroids(centroids, members, codes, node_limit)
            });
        } else if let Some(codes) = &applied_view.codes
            && applied_view.cells.refresh_count == view.cells.refresh_count
            && members.has_due_cells()
        {
            let member_count = MEMBERS_PER_THREAD * rayon::current_num_threads()
                + MEMBERS_PER_WRITE * (batch.get_insert_count() + batch.get_delete_count());
            let member_count = member_count.min(MAX_MEMBER_COUNT) as u32;
            refresh_due_cells(
                self,
                &applied_view,
                codes,
                members,
                member_count,
                &mut changes,
            );
            changes
                .assignments
                .retain(|&(node, _)| batch.is_movable(node));
        }
        changes.refresh_count += u64::from(!changes.centroids.is_empty());
        self.assign_inserts(view, batch, changes)
    }

    /// Completes `changes`.
    fn assign_inserts(
        &self,
        view: &View,
        batch: &impl CellBatch,
        mut changes: CellChanges,
    ) -> CellChanges {
        let centroids = &view.cells.centroids;
        let assign_insert = |chooser: &mut CellChooser, index| match batch.describe_insert(index) {
            (node, [], _) => (node, UNASSIGNED_CELL),
            (node, code, neighbors) => (node, chooser.choose_insert_cell(code, neighbors)),
        };
        if centroids.get_cell_count() > 0 {
            let indexes = (0..batch.get_insert_count())
                .into_par_iter()
                .with_min_len(TASK_INSERT_COUNT);
            let create_chooser = || CellChooser::new(&self.cells, centroids);
            (changes.assignments).par_extend(indexes.map_init(create_chooser, assign_insert));
        }
        let digest_change = self.cells.compute_digest_change(&changes.assignments);
        changes.table_digest = changes.table_digest.wrapping_add(digest_change);
        changes
    }
}
