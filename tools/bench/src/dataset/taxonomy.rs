//! Derives `taxonomy` values from the vectors of a file, so that categories correlate with them.
//!
//! A sample is split recursively by 2-means. Each leaf of that tree covers a range of values in
//! proportion to its part of the sample, so the values are about uniform, and a range of values is
//! a group of neighboring clusters.

use super::NUMERIC_LIMIT;
use super::files::MatrixFile;
use super::matrix::compute_dot_product;
use anyhow::Result;
use rayon::prelude::*;
use std::ops::Range;

const MAX_SAMPLE_COUNT: u32 = 1 << 16;
/// A leaf holds at most this many sampled rows, unless 2-means cannot separate them.
const MAX_LEAF_ROW_COUNT: usize = 24;
const ITERATION_COUNT: usize = 6;
/// Rows that one task reads and classifies.
const TASK_ROW_COUNT: usize = 1024;

pub enum TaxonomyTree {
    Leaf(Range<u32>),
    Split(Hyperplane, Box<[TaxonomyTree; 2]>),
}

pub struct Hyperplane {
    normal: Vec<f32>,
    offset: f32,
}

impl Hyperplane {
    /// Returns the hyperplane of the points that are equally far from both centers.
    fn from_centers([first, second]: &[Vec<f32>; 2]) -> Self {
        Self {
            normal: second.iter().zip(first).map(|(a, b)| a - b).collect(),
            offset: (compute_dot_product(second, second) - compute_dot_product(first, first)) / 2.0,
        }
    }

    /// Returns the index of the center that is nearer to `vector`.
    fn find_side(&self, vector: &[f32]) -> usize {
        usize::from(compute_dot_product(&self.normal, vector) > self.offset)
    }
}

fn compute_mean(rows: &[&[f32]]) -> Vec<f32> {
    let mut mean = vec![0.0; rows[0].len()];
    for row in rows {
        (mean.iter_mut().zip(*row)).for_each(|(sum, value)| *sum += value / rows.len() as f32);
    }
    mean
}

/// Returns a hyperplane and the rows on each side, or `None` if one side is empty.
fn split_rows<'a>(rows: &[&'a [f32]]) -> Option<(Hyperplane, [Vec<&'a [f32]>; 2])> {
    let (first_rows, second_rows) = rows.split_at(rows.len() / 2);
    let mut sides = [first_rows.to_vec(), second_rows.to_vec()];
    let mut hyperplane = None;
    for _ in 0..ITERATION_COUNT {
        let centers = sides.each_ref().map(|side| compute_mean(side));
        let hyperplane = hyperplane.insert(Hyperplane::from_centers(&centers));
        sides = Default::default();
        (rows.iter()).for_each(|row| sides[hyperplane.find_side(row)].push(*row));
        if sides.iter().any(Vec::is_empty) {
            return None;
        }
    }
    Some((hyperplane?, sides))
}

impl TaxonomyTree {
    /// Clusters a sample of the rows of `file`, which must not be empty.
    pub fn from_file(file: &MatrixFile) -> Result<Self> {
        let (row_count, mut sample) = (file.row_count, Vec::new());
        for row in (0..row_count).step_by(row_count.div_ceil(MAX_SAMPLE_COUNT) as usize) {
            file.append_rows(row, 1, &mut sample)?;
        }
        let rows = Vec::from_iter(sample.chunks(file.column_count));
        Ok(Self::from_rows(&rows, 0..NUMERIC_LIMIT))
    }

    /// `values` must be at least as long as `rows`.
    fn from_rows(rows: &[&[f32]], values: Range<u32>) -> Self {
        let split = (rows.len() > MAX_LEAF_ROW_COUNT).then(|| split_rows(rows));
        let Some((hyperplane, [first_rows, second_rows])) = split.flatten() else {
            return Self::Leaf(values);
        };
        let middle = values.start + (values.len() * first_rows.len() / rows.len()) as u32;
        let children = rayon::join(
            || Self::from_rows(&first_rows, values.start..middle),
            || Self::from_rows(&second_rows, middle..values.end),
        );
        Self::Split(hyperplane, Box::new(children.into()))
    }

    /// Returns the value of `vector`. `hash` selects it within the range of its leaf.
    fn find_value(&self, vector: &[f32], hash: u64) -> u32 {
        match self {
            Self::Leaf(values) => values.start + (hash % values.len() as u64) as u32,
            Self::Split(hyperplane, children) => {
                children[hyperplane.find_side(vector)].find_value(vector, hash)
            }
        }
    }

    /// Returns the value of each row of `file`.
    pub fn classify_rows(
        &self,
        file: &MatrixFile,
        hash_row: impl Fn(u32) -> u64 + Sync,
    ) -> Result<Vec<u32>> {
        let mut values = vec![0; file.row_count as usize];
        let tasks = values.par_chunks_mut(TASK_ROW_COUNT).enumerate();
        tasks.try_for_each(|(task_index, values)| {
            let (first_row, mut vectors) = ((task_index * TASK_ROW_COUNT) as u32, Vec::new());
            file.append_rows(first_row, values.len(), &mut vectors)?;
            let rows = (first_row..).zip(vectors.chunks(file.column_count));
            for (value, (row, vector)) in values.iter_mut().zip(rows) {
                *value = self.find_value(vector, hash_row(row));
            }
            anyhow::Ok(())
        })?;
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_each_cluster_a_range_in_proportion_to_its_size() {
        let create_row = |index: u32| {
            [
                100.0 * f32::from(index.is_multiple_of(4)),
                (index % 7) as f32,
            ]
        };
        let rows = Vec::from_iter((0..400).map(create_row));
        let row_slices = Vec::from_iter(rows.iter().map(|row| row.as_slice()));
        let tree = TaxonomyTree::from_rows(&row_slices[1..], 0..399_000);
        let small_cluster_values = (0..).zip(&rows).filter(|(_, row)| row[0] > 0.0);
        let values = Vec::from_iter(
            small_cluster_values.map(|(index, row)| tree.find_value(row, index * 7919)),
        );
        assert!(
            values.iter().all(|&value| value < 99_000)
                || values.iter().all(|&value| value >= 300_000),
            "values are {values:?}"
        );
    }
}
