//! The centroids of all cells, as codes under the current quantizer.
//!
//! A table is immutable, and shares its unchanged chunks with the next one, so a view pins it.

use super::CellId;
use crate::GraphError;
use crate::codes::CodeTable;
use crate::header::hash_value;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_distance::{CodeLine, CodeQuery};
use vecgraft_memory::{prefetch_bytes, prefetch_cache_line};

const CHUNK_CELL_COUNT: usize = 64;
/// The radius of a cell without a centroid.
const NO_RADIUS: f32 = f32::INFINITY;

/// Overwrites the centroid of one cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct CentroidChange {
    pub cell: CellId,
    /// The median Euclidean distance of the members from the centroid.
    radius: f32,
    /// Empty if the cell has no centroid.
    code: Vec<u8>,
}

impl CentroidChange {
    pub fn new(cell: CellId, code: &[CodeLine], radius: f32) -> Self {
        let code = match radius.is_finite() {
            true => code.iter().flat_map(CodeLine::load_bytes).collect(),
            false => Vec::new(),
        };
        Self { cell, radius, code }
    }

    pub fn new_removal(cell: CellId) -> Self {
        Self::new(cell, &[], NO_RADIUS)
    }
}

#[derive(Clone)]
struct Chunk {
    codes: Vec<CodeLine>,
    radii: [f32; CHUNK_CELL_COUNT],
}

#[derive(Clone, Default)]
pub struct Centroids {
    chunks: Arc<Vec<Arc<Chunk>>>,
    line_count: usize,
    /// The sum of the hashes of the centroids.
    digest: u64,
}

impl Centroids {
    /// Returns the bound below which all cells lie. It never decreases.
    pub fn get_cell_count(&self) -> usize {
        self.chunks.len() * CHUNK_CELL_COUNT
    }

    /// Returns 0 for a graph without cells.
    pub fn get_digest(&self) -> u64 {
        self.digest.wrapping_add(self.chunks.len() as u64)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_cell_count() * (self.line_count * size_of::<CodeLine>() + size_of::<f32>())
    }

    /// Returns `None` if `cell` has no centroid.
    #[inline]
    pub fn get_radius(&self, cell: usize) -> Option<f32> {
        let radius = self.chunks.get(cell / CHUNK_CELL_COUNT)?.radii[cell % CHUNK_CELL_COUNT];
        radius.is_finite().then_some(radius)
    }

    #[inline(always)]
    pub fn get_code(&self, cell: usize) -> &[CodeLine] {
        let codes = &self.chunks[cell / CHUNK_CELL_COUNT].codes;
        &codes[cell % CHUNK_CELL_COUNT * self.line_count..][..self.line_count]
    }

    /// Returns the code and the radius of the centroid of `cell`.
    #[inline(always)]
    pub fn find_centroid(&self, cell: CellId) -> Option<(&[CodeLine], f32)> {
        let radius = self.get_radius(cell.into())?;
        Some((self.get_code(cell.into()), radius))
    }

    #[inline(always)]
    pub fn prefetch_centroid(&self, cell: CellId) {
        let (cell, index) = (usize::from(cell), usize::from(cell) % CHUNK_CELL_COUNT);
        if let Some(chunk) = self.chunks.get(cell / CHUNK_CELL_COUNT) {
            prefetch_cache_line(std::ptr::from_ref(&chunk.radii[index]).cast());
            prefetch_cache_line(self.get_code(cell).as_ptr().cast());
        }
    }

    /// Returns about the median radius, or 0 if there is no centroid.
    pub fn estimate_typical_radius(&self) -> f32 {
        let cells = (0..self.get_cell_count()).step_by(self.chunks.len().max(1));
        let mut radii = Vec::from_iter(cells.filter_map(|cell| self.get_radius(cell)));
        radii.sort_unstable_by(f32::total_cmp);
        radii.get(radii.len() / 2).copied().unwrap_or(0.0)
    }

    /// Calls `visit(distances, radii)` for consecutive groups of all cells. A cell without a centroid
    /// has an infinite radius.
    #[inline(always)]
    pub fn measure_cells(
        &self,
        query: &CodeQuery,
        distances: &mut Vec<f32>,
        mut visit: impl FnMut(&[f32], &[f32]),
    ) {
        let indexes: [u32; CHUNK_CELL_COUNT] = std::array::from_fn(|index| index as u32);
        for (chunk_index, chunk) in self.chunks.iter().enumerate() {
            if let Some([next, later]) = self.chunks.get(chunk_index + 1..chunk_index + 3) {
                prefetch_bytes(Arc::as_ptr(later).cast(), size_of::<Chunk>());
                prefetch_bytes(next.codes.as_ptr().cast(), size_of_val(&next.codes[..]));
            }
            let (codes, line_count) = (&chunk.codes[..], self.line_count);
            query.estimate_distances(
                &indexes,
                #[inline(always)]
                move |index| &codes[index as usize * line_count..][..line_count],
                distances,
            );
            visit(distances, &chunk.radii);
        }
    }

    fn describe_cell(&self, cell: usize) -> CentroidChange {
        let radius = self.get_radius(cell).unwrap_or(NO_RADIUS);
        CentroidChange::new(cell as CellId, self.get_code(cell), radius)
    }

    fn hash_centroid(&self, cell: usize) -> u64 {
        (self.get_radius(cell)).map_or(0, |_| hash_value(&self.describe_cell(cell)))
    }

    /// Returns the changes that turn an empty table into this one.
    pub fn export_changes(&self) -> Vec<CentroidChange> {
        Vec::from_iter((0..self.get_cell_count()).map(|cell| self.describe_cell(cell)))
    }

    /// Keeps the cell count, so that searches still find the members of every cell.
    pub fn remove_centroids(&mut self, codes: Option<&CodeTable>) {
        let cell_count = self.get_cell_count();
        *self = Self::default();
        self.reserve_cells(cell_count, codes);
    }

    fn reserve_cells(&mut self, cell_count: usize, codes: Option<&CodeTable>) {
        self.line_count = codes.map_or(0, |codes| codes.quantizer.get_line_count());
        if cell_count > self.get_cell_count() {
            let chunk = Arc::new(Chunk {
                codes: vec![CodeLine::default(); CHUNK_CELL_COUNT * self.line_count],
                radii: [NO_RADIUS; CHUNK_CELL_COUNT],
            });
            Arc::make_mut(&mut self.chunks).resize(cell_count.div_ceil(CHUNK_CELL_COUNT), chunk);
        }
    }

    /// `codes` must be those of the last `remove_centroids`, if the table has cells.
    pub fn apply_changes(
        &mut self,
        changes: &[CentroidChange],
        codes: Option<&CodeTable>,
    ) -> Result<(), GraphError> {
        let code_bytes = codes.map_or(0, CodeTable::get_code_bytes);
        for CentroidChange { cell, radius, code } in changes {
            let cell = usize::from(*cell);
            if code.len() != usize::from(radius.is_finite()) * code_bytes.max(1) {
                return Err(GraphError::from_malformed(format!(
                    "the centroid of cell {cell} has {} bytes and radius {radius}, but code_bytes is {code_bytes}",
                    code.len()
                )));
            }
            self.reserve_cells(cell + 1, codes);
            self.digest = self.digest.wrapping_sub(self.hash_centroid(cell));
            let chunks = Arc::make_mut(&mut self.chunks);
            let chunk = Arc::make_mut(&mut chunks[cell / CHUNK_CELL_COUNT]);
            chunk.radii[cell % CHUNK_CELL_COUNT] =
                if code.is_empty() { NO_RADIUS } else { *radius };
            let lines = &chunk.codes[cell % CHUNK_CELL_COUNT * self.line_count..];
            (lines.iter().zip(code.as_chunks().0))
                .for_each(|(line, bytes)| line.store_bytes(bytes));
            self.digest = self.digest.wrapping_add(self.hash_centroid(cell));
        }
        Ok(())
    }
}
