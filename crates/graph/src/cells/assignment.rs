//! Chooses the cell of a node among the cells of its neighbors in the graph.
//!
//! That takes constant time at any number of cells, and needs no index of the centroids.

use super::centroids::Centroids;
use super::table::CellTable;
use super::{CellId, OUTLIER_CELL, UNASSIGNED_CELL};
use vecgraft_distance::{CodeLine, CodeQuery, Measure};

/// An outlier is farther from a centroid than this multiple of both its radius and the typical one.
const OUTLIER_RADIUS_FACTOR: f32 = 1.6;

/// A cell, and the squared Euclidean distance of a node from its centroid.
#[derive(Clone, Copy)]
pub struct CellChoice {
    pub cell: CellId,
    pub distance: f32,
}

pub struct CellChooser<'a> {
    table: &'a CellTable,
    centroids: &'a Centroids,
    typical_radius: f32,
    query: CodeQuery,
    cells: Vec<u32>,
    distances: Vec<f32>,
}

impl<'a> CellChooser<'a> {
    pub fn new(table: &'a CellTable, centroids: &'a Centroids) -> Self {
        Self {
            table,
            centroids,
            typical_radius: centroids.estimate_typical_radius(),
            query: CodeQuery::default(),
            cells: Vec::new(),
            distances: Vec::new(),
        }
    }

    /// Returns the greatest squared distance of a member from the centroid of a cell with `radius`.
    pub fn compute_max_distance(&self, radius: f32) -> f32 {
        (OUTLIER_RADIUS_FACTOR * radius.max(self.typical_radius)).powi(2)
    }

    /// Returns the nearest cell of `neighbors`, other than `excluded_cell`, in which `code` is no outlier.
    pub fn find_nearest_cell(
        &mut self,
        code: &[CodeLine],
        neighbors: impl Iterator<Item = u32>,
        excluded_cell: CellId,
    ) -> Option<CellChoice> {
        let centroids = self.centroids;
        self.cells.clear();
        let cells = neighbors.map(|node| self.table.get_cell(node));
        (self.cells).extend(cells.filter(|&cell| cell != excluded_cell).map(u32::from));
        self.cells.sort_unstable();
        self.cells.dedup();
        (self.cells).retain(|&cell| centroids.get_radius(cell as usize).is_some());
        self.query.set_code(code, Measure::L2);
        let get_code = |cell: u32| centroids.get_code(cell as usize);
        (self.query).estimate_distances(&self.cells, get_code, &mut self.distances);
        let is_within_cell = |&(&cell, &distance): &(&u32, &f32)| {
            (centroids.get_radius(cell as usize))
                .is_some_and(|radius| distance <= self.compute_max_distance(radius))
        };
        let choices = self
            .cells
            .iter()
            .zip(&self.distances)
            .filter(is_within_cell);
        let (&cell, &distance) = choices.min_by(|left, right| left.1.total_cmp(right.1))?;
        let cell = cell as CellId;
        Some(CellChoice { cell, distance })
    }

    /// Returns the cell of a new node with `code` that links to `neighbors`.
    pub fn choose_insert_cell(
        &mut self,
        code: &[CodeLine],
        neighbors: impl Iterator<Item = u32>,
    ) -> CellId {
        match self.find_nearest_cell(code, neighbors, UNASSIGNED_CELL) {
            Some(choice) => choice.cell,
            None if self.cells.is_empty() => UNASSIGNED_CELL,
            None => OUTLIER_CELL,
        }
    }
}
