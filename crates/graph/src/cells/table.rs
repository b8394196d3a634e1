//! The replicated part of the cells: the cell of each slot, and what a view and a delta say about cells.
//!
//! Invariant: the digest of a table is the sum of the hashes of its stored values, whatever wrote them.
//! After each delta it equals the one in the view. A free slot keeps its last value.

use super::CellId;
use super::centroids::{CentroidChange, Centroids};
use crate::GraphError;
use crate::codes::CodeTable;
use crate::rows::mix_bits;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use vecgraft_distance::run_vectorized;
use vecgraft_memory::AtomicTable;

/// The part of a view that describes the cells.
#[derive(Clone, Default)]
pub struct CellView {
    pub centroids: Centroids,
    /// That of the [`CellTable`].
    pub table_digest: u64,
    /// The number of deltas that have moved nodes or set centroids.
    pub refresh_count: u64,
}

/// The part of a delta that changes the cells. A header has one without assignments.
#[derive(Default, Serialize, Deserialize)]
pub struct CellChanges {
    /// Nodes with their new cells.
    pub assignments: Vec<(u32, CellId)>,
    pub centroids: Vec<CentroidChange>,
    /// These are the values of the view afterwards.
    pub table_digest: u64,
    pub refresh_count: u64,
}

impl CellView {
    /// Returns 0 for a graph without cells, whose digest is thus that of earlier formats.
    pub fn compute_digest(&self) -> u64 {
        (self.centroids.get_digest().wrapping_add(self.table_digest))
            .wrapping_add(mix_bits(self.refresh_count))
    }

    pub fn apply_changes(
        &mut self,
        changes: &CellChanges,
        codes: Option<&CodeTable>,
    ) -> Result<(), GraphError> {
        (self.table_digest, self.refresh_count) = (changes.table_digest, changes.refresh_count);
        self.centroids.apply_changes(&changes.centroids, codes)
    }

    /// Returns changes that set `centroids` and leave all else as it is.
    pub fn create_changes(&self, centroids: Vec<CentroidChange>) -> CellChanges {
        CellChanges {
            assignments: Vec::new(),
            centroids,
            table_digest: self.table_digest,
            refresh_count: self.refresh_count,
        }
    }
}

impl CellChanges {
    /// Returns changes with the effect of these and then of `later`.
    pub fn append_changes(mut self, later: Self) -> Self {
        self.assignments.extend(later.assignments);
        self.centroids.extend(later.centroids);
        Self {
            assignments: self.assignments,
            centroids: self.centroids,
            ..later
        }
    }
}

/// An unassigned slot has no share in the digest, so the table can grow freely.
#[inline(always)]
pub(crate) fn hash_assignment(node: u32, cell: CellId) -> u64 {
    mix_bits(u64::from(node) << 32 | u64::from(cell)) * u64::from(cell != 0)
}

pub struct CellTable {
    cells: AtomicTable<AtomicU16>,
    digest: AtomicU64,
}

impl Default for CellTable {
    fn default() -> Self {
        Self {
            cells: AtomicTable::new(1),
            digest: AtomicU64::default(),
        }
    }
}

impl CellTable {
    pub fn get_digest(&self) -> u64 {
        self.digest.load(Relaxed)
    }

    /// A slot that is out of range is unassigned.
    #[inline(always)]
    pub fn get_cell(&self, node: u32) -> CellId {
        match (node as usize) < self.cells.get_capacity() {
            true => self.cells.get_cell(node as usize).load(Relaxed),
            false => super::UNASSIGNED_CELL,
        }
    }

    #[inline(always)]
    pub fn prefetch_cell(&self, node: u32) {
        if (node as usize) < self.cells.get_capacity() {
            self.cells.prefetch_row(node as usize);
        }
    }

    /// Returns the digest after `assignments`, whose nodes are distinct, less the current one.
    pub fn compute_digest_change(&self, assignments: &[(u32, CellId)]) -> u64 {
        let compute_change = |&(node, cell): &(u32, CellId)| {
            hash_assignment(node, cell).wrapping_sub(hash_assignment(node, self.get_cell(node)))
        };
        assignments
            .iter()
            .map(compute_change)
            .fold(0, u64::wrapping_add)
    }

    pub fn apply_assignments(&self, assignments: &[(u32, CellId)]) {
        let mut digest_change = 0_u64;
        for &(node, cell) in assignments {
            digest_change = digest_change.wrapping_add(self.compute_digest_change(&[(node, cell)]));
            self.cells.reserve_rows(node as usize + 1);
            self.cells.get_cell(node as usize).store(cell, Relaxed);
        }
        self.digest.fetch_add(digest_change, Relaxed);
    }

    pub fn set_digest(&self, digest: u64) {
        self.digest.store(digest, Relaxed);
    }

    pub fn export_bytes(&self, slots: Range<u32>, output: &mut Vec<u8>) {
        let (length, end) = (
            output.len(),
            self.cells.get_capacity().min(slots.end as usize),
        );
        (self.cells).export_bytes((slots.start as usize).min(end)..end, output);
        output.resize(length + slots.len() * size_of::<CellId>(), 0);
    }

    /// Fills the unassigned `slots` with the output of `export_bytes`, or leaves them if it is empty.
    pub fn import_bytes(&self, slots: Range<u32>, bytes: &[u8]) {
        // A graph without cells maps no memory for them.
        if bytes.iter().all(|&byte| byte == 0) {
            return;
        }
        self.cells.reserve_rows(slots.end as usize);
        (self.cells).import_bytes(slots.start as usize..slots.end as usize, bytes);
        let digest = run_vectorized(
            #[inline(always)]
            || {
                (slots.zip(bytes.as_chunks().0))
                    .map(|(node, &cell)| hash_assignment(node, CellId::from_le_bytes(cell)))
                    .fold(0, u64::wrapping_add)
            },
        );
        self.digest.fetch_add(digest, Relaxed);
    }
}
