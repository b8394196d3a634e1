//! Cells: a k-means partition of the live nodes, in whose order a filtered search reads its matches.
//!
//! The cell of each slot (`table`) and the `centroids` are replicated like links. `members` and their
//! `short_codes` are derived from them on each node. `planning`, `assignment` and `clustering` run only
//! where deltas are planned.
//!
//! Invariant: any assignment is valid, and affects only the cost and recall of searches. A cell
//! without a centroid is searched first. `journal/cells.md` has the measurements.

mod assignment;
pub(crate) mod centroids;
mod clustering;
pub(crate) mod members;
pub(crate) mod planning;
pub(crate) mod short_codes;
pub(crate) mod table;

use crate::Graph;
use crate::delta::Delta;
use crate::graph::View;
use members::CellMembers;
use std::sync::Arc;

pub(crate) type CellId = u16;

/// Holds the nodes that are still to be clustered, such as all those of a graph of an earlier format.
pub(crate) const UNASSIGNED_CELL: CellId = 0;
/// Holds the nodes that are far from the centroids around them, until they suffice for a cell.
pub(crate) const OUTLIER_CELL: CellId = 1;
/// A graph with fewer slots has no cells, because a scan of all its codes takes under 0.2 ms.
pub(crate) const MIN_SLOT_COUNT: u32 = 1 << 15;

/// A graph of `n` nodes has about this many times √n cells. A search measures every centroid, and
/// four times as many cells save it a third of its codes.
const CELLS_PER_ROOT: u32 = 6;
const MIN_TARGET_SIZE: u32 = 128;
/// Bounds the centroids in a header, and in the delta that replaces the quantizer.
const MAX_CENTROID_BYTES: usize = 8 << 20;

impl Graph {
    /// Returns whether the graph is large enough for cells, and has or had the codes that they need.
    pub fn needs_cells(&self) -> bool {
        self.view.load().needs_cells()
    }

    /// Returns `None` until `load_cell_members` has listed them.
    pub fn get_cell_members(&self) -> Option<&Arc<CellMembers>> {
        self.cell_members.get()
    }

    /// Returns `None` unless the graph needs cells. Otherwise the first call lists their members on the
    /// current rayon pool, and must not overlap a change of the graph. `apply` calls it.
    pub fn load_cell_members(&self) -> Option<&Arc<CellMembers>> {
        if self.cell_members.get().is_none() && self.needs_cells() {
            let members = Arc::new(CellMembers::from_graph(self));
            self.cell_members.get_or_init(|| members);
        }
        self.cell_members.get()
    }

    /// Call it after the row edits of `deltas`, which set the states of `nodes`, and before `view`,
    /// which follows them, is stored. It appends the moved nodes to `nodes`.
    pub(crate) fn apply_cell_changes(&self, deltas: &[Delta], nodes: &mut Vec<u32>, view: &View) {
        let all_changes = deltas.iter().map(|delta| &delta.cell_changes);
        (all_changes.clone())
            .for_each(|changes| self.cells.apply_assignments(&changes.assignments));
        let Some(members) = self.get_cell_members() else {
            return;
        };
        let assignments = all_changes.clone().flat_map(|changes| &changes.assignments);
        nodes.extend(assignments.map(|&(node, _)| node));
        let refreshed_cells =
            (all_changes.flat_map(|changes| &changes.centroids)).map(|change| change.cell);
        members.update_nodes(
            self,
            nodes,
            refreshed_cells,
            view.compute_target_cell_size(),
        );
    }
}

impl View {
    fn needs_cells(&self) -> bool {
        self.cells.centroids.get_cell_count() > 0
            || (self.codes.is_some() && self.header.counts.slot_count >= MIN_SLOT_COUNT)
    }

    fn get_max_cell_count(&self) -> usize {
        let code_bytes = (self.codes.as_ref()).map_or(1, |codes| codes.get_code_bytes());
        (MAX_CENTROID_BYTES / code_bytes).min(1 << CellId::BITS)
    }

    /// Returns the mean number of members that the cells should have.
    pub(crate) fn compute_target_cell_size(&self) -> u32 {
        let live_count = self.header.counts.live_count;
        let min_size = live_count / (self.get_max_cell_count() as u32 / 4 * 3);
        (live_count.isqrt() / CELLS_PER_ROOT).max(min_size.max(MIN_TARGET_SIZE))
    }
}

/// Returns the size above which a cell is split.
fn compute_max_cell_size(target_size: u32) -> u32 {
    target_size + target_size / 2
}
