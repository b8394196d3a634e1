//! Vector files in the big-ann-benchmarks formats, and a vector table in huge pages.
#![allow(unsafe_code)]

use anyhow::{Context, Result};
use rayon::prelude::*;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::VectorSource;
use vecgraft_memory::{CONTIGUOUS_ROW_COUNT, RowTable};
use vecgraft_model::{SlotIndex, VectorOptions};

const HEADER_BYTES: usize = 8;

/// An `.fbin` or `.ibin` file: a row count, a column count and rows of 4-byte values.
pub struct MatrixFile {
    file: File,
    pub row_count: usize,
    pub column_count: usize,
}

impl MatrixFile {
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with_extension(path, "fbin")
    }

    /// The header has no element type, so the extension must state it.
    pub fn open_with_extension(path: &Path, extension: &str) -> Result<Self> {
        anyhow::ensure!(
            path.extension().is_some_and(|actual| actual == extension),
            "{} is not a .{extension} file",
            path.display()
        );
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut header = [0_u32; 2];
        file.read_exact_at(bytemuck::cast_slice_mut(&mut header), 0)?;
        Ok(Self {
            file,
            row_count: header[0] as usize,
            column_count: header[1] as usize,
        })
    }

    pub fn read_rows<Value: bytemuck::Pod>(
        &self,
        first_row: usize,
        row_count: usize,
    ) -> Result<Vec<Vec<Value>>> {
        let mut values = bytemuck::zeroed_vec(row_count * self.column_count);
        let offset = HEADER_BYTES + first_row * self.column_count * 4;
        self.file
            .read_exact_at(bytemuck::cast_slice_mut(&mut values), offset as u64)?;
        Ok(values
            .chunks(self.column_count)
            .map(<[Value]>::to_vec)
            .collect())
    }
}

pub struct Vectors(RowTable);

impl Vectors {
    pub fn load(source: &MatrixFile, row_count: usize) -> Result<Self> {
        let table = RowTable::new(source.column_count * 4);
        table.reserve_rows(row_count);
        (0..row_count)
            .into_par_iter()
            .step_by(CONTIGUOUS_ROW_COUNT)
            .try_for_each(|start| {
                // SAFETY: The rows are mapped, and each task has its own range of the new table.
                let bytes = unsafe {
                    &mut *table.get_rows_pointer(start..row_count.min(start + CONTIGUOUS_ROW_COUNT))
                };
                source
                    .file
                    .read_exact_at(bytes, (HEADER_BYTES + start * table.get_row_bytes()) as u64)
            })?;
        Ok(Self(table))
    }

    pub fn get_vector(&self, node: SlotIndex) -> &[u8] {
        // SAFETY: The row is mapped, and writes need `&mut self`.
        unsafe {
            std::slice::from_raw_parts(
                self.0.get_row_pointer(node.to_index()),
                self.0.get_row_bytes(),
            )
        }
    }

    pub fn write_vector(&mut self, node: SlotIndex, vector: &[u8]) {
        self.0.reserve_rows(node.to_index() + 1);
        // SAFETY: The row is mapped, and `&mut self` excludes other references to it.
        unsafe {
            &mut *self
                .0
                .get_rows_pointer(node.to_index()..node.to_index() + 1)
        }
        .copy_from_slice(vector);
    }

    /// Returns the nearest `result_count` of `nodes` for each query.
    pub fn compute_truth(
        &self,
        options: &VectorOptions,
        nodes: &[SlotIndex],
        queries: &[Vec<f32>],
        result_count: usize,
    ) -> Vec<Vec<u32>> {
        let rank_nodes = |queries: &[Vec<f32>]| {
            let mut states: Vec<(ExactQuery, Vec<(f32, u32)>)> =
                queries.iter().map(|_| Default::default()).collect();
            for ((query, _), values) in states.iter_mut().zip(queries) {
                query.set_vector(options.metric, options.format, bytemuck::cast_slice(values));
            }
            for &node in nodes {
                for (query, nearest) in &mut states {
                    let entry = (query.compute_distance(self.get_vector(node)), node.0);
                    if nearest
                        .get(result_count - 1)
                        .is_none_or(|last| entry < *last)
                    {
                        nearest.insert(nearest.partition_point(|other| *other < entry), entry);
                        nearest.truncate(result_count);
                    }
                }
            }
            states
                .into_iter()
                .map(|(_, nearest)| nearest.iter().map(|entry| entry.1).collect())
        };
        queries.par_chunks(16).flat_map_iter(rank_nodes).collect()
    }
}

impl VectorSource for Vectors {
    fn read_vector<'a>(&'a self, node: SlotIndex, _buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.get_vector(node)
    }

    fn prefetch_vector(&self, node: SlotIndex) {
        self.0.prefetch_row(node.to_index());
    }
}
