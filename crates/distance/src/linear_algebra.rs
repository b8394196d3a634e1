//! The dense matrix operations that training needs.
#![allow(unsafe_code)]

use crate::element::normalize_vector;
use crate::lanes::compute_dot;
use crate::run_vectorized;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

/// Rows of a product that one task computes.
const TASK_ROW_COUNT: usize = 16;

/// A row-major matrix.
#[derive(Default)]
pub struct Matrix {
    pub values: Vec<f32>,
    pub column_count: usize,
}

impl Matrix {
    pub fn generate_gaussian(row_count: usize, column_count: usize, rng: &mut SmallRng) -> Self {
        let values = (0..row_count * column_count)
            .map(|_| rng.sample(StandardNormal))
            .collect();
        Self {
            values,
            column_count,
        }
    }

    fn get_row_count(&self) -> usize {
        self.values.len() / self.column_count
    }

    /// Removes and returns the rows from `row_index` on.
    pub fn split_off_rows(&mut self, row_index: usize) -> Self {
        Self {
            values: self.values.split_off(row_index * self.column_count),
            column_count: self.column_count,
        }
    }

    pub fn to_transposed(&self) -> Self {
        let row_count = self.get_row_count();
        let mut values = vec![0.0; self.values.len()];
        values
            .par_chunks_mut(row_count)
            .enumerate()
            .for_each(|(column, output)| {
                for (row, value) in output.iter_mut().enumerate() {
                    *value = self.values[row * self.column_count + column];
                }
            });
        Self {
            values,
            column_count: row_count,
        }
    }

    /// Returns `self × right`.
    pub fn multiply_by(&self, right: &Self) -> Self {
        let (inner_count, column_count) = (self.column_count, right.column_count);
        assert_eq!(
            inner_count,
            right.get_row_count(),
            "inner dimensions must be equal"
        );
        let mut values = vec![0.0; self.get_row_count() * column_count];
        let task_row_count = self
            .get_row_count()
            .div_ceil(rayon::current_num_threads())
            .max(TASK_ROW_COUNT);
        let outputs = values.par_chunks_mut(task_row_count * column_count);
        outputs
            .zip(self.values.par_chunks(task_row_count * inner_count))
            .for_each(|(output, left)| {
                let row_count = output.len() / column_count;
                let (inner_stride, column_stride) = (inner_count as isize, column_count as isize);
                // SAFETY: `left`, `right.values` and `output` are distinct row-major matrices of
                // `row_count × inner_count`, `inner_count × column_count` and `row_count × column_count`.
                unsafe {
                    matrixmultiply::sgemm(
                        row_count,
                        inner_count,
                        column_count,
                        1.0,
                        left.as_ptr(),
                        inner_stride,
                        1,
                        right.values.as_ptr(),
                        column_stride,
                        1,
                        0.0,
                        output.as_mut_ptr(),
                        column_stride,
                        1,
                    );
                }
            });
        Self {
            values,
            column_count,
        }
    }

    /// Makes the rows orthonormal by Gram-Schmidt. A row that depends on the earlier ones is replaced
    /// by a random one. There must be no more rows than columns.
    pub fn orthonormalize_rows(&mut self, rng: &mut SmallRng) {
        /// Below this squared norm, what remains of a unit row is rounding error.
        const DEPENDENT_SQUARED_NORM: f32 = 1e-10;
        let column_count = self.column_count;
        assert!(
            self.get_row_count() <= column_count,
            "row count must not exceed column_count {column_count}"
        );
        for start in (0..self.values.len()).step_by(column_count) {
            let (earlier_rows, later_rows) = self.values.split_at_mut(start);
            let row = &mut later_rows[..column_count];
            loop {
                let squared_norm = remove_components(row, earlier_rows);
                if squared_norm > 0.01 {
                    break;
                }
                // After heavy cancellation the row is not accurate yet, so it needs another pass.
                if squared_norm.is_nan() || squared_norm < DEPENDENT_SQUARED_NORM {
                    row.fill_with(|| rng.sample(StandardNormal));
                }
            }
            normalize_vector(row);
        }
    }
}

/// Normalizes `row`, subtracts its components along the orthonormal `basis` and returns the squared
/// norm of the rest.
fn remove_components(row: &mut [f32], basis: &[f32]) -> f32 {
    run_vectorized(
        #[inline(always)]
        || {
            normalize_vector(row);
            for basis_row in basis.chunks(row.len()) {
                let dot = compute_dot(row, basis_row);
                for (value, basis_value) in row.iter_mut().zip(basis_row) {
                    *value -= dot * basis_value;
                }
            }
            compute_dot(row, row)
        },
    )
}
