//! Dense matrix product for the generator and for exact search.
//!
//! Invariant: each output is one chain of fused multiply-adds in a fixed order, so its bits depend
//! neither on the instruction set nor on the other rows of the call. BLAS libraries do not
//! guarantee that, and the checker regenerates single rows that were written in batches.

use multiversion::multiversion;
use multiversion::target::match_target;

const PANEL_WIDTH: usize = 64;
const TILE_ROW_COUNT: usize = 4;
/// The sums of a tile must fit the vector registers. Those of a whole panel do only with AVX-512.
const NARROW_TILE_WIDTH: usize = 16;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct PanelRow([f32; PANEL_WIDTH]);

/// The right-hand operand, stored as panels of `PANEL_WIDTH` columns padded with zeros.
pub struct PackedMatrix {
    inner_count: usize,
    panel_rows: Vec<PanelRow>,
}

impl PackedMatrix {
    /// `get_element` takes (inner index, column index).
    pub fn from_fn(
        inner_count: usize,
        column_count: usize,
        mut get_element: impl FnMut(usize, usize) -> f32,
    ) -> Self {
        let panel_count = column_count.div_ceil(PANEL_WIDTH);
        let mut panel_rows = vec![PanelRow([0.0; PANEL_WIDTH]); panel_count * inner_count];
        for column in 0..column_count {
            for inner in 0..inner_count {
                panel_rows[column / PANEL_WIDTH * inner_count + inner].0[column % PANEL_WIDTH] =
                    get_element(inner, column);
            }
        }
        Self {
            inner_count,
            panel_rows,
        }
    }

    /// Returns the length of an output row: the column count, rounded up to whole panels.
    pub fn get_output_stride(&self) -> usize {
        self.panel_rows.len() / self.inner_count * PANEL_WIDTH
    }

    /// Sets `output` to `rows` × `self`.
    pub fn multiply_rows(&self, rows: &[f32], output: &mut Vec<f32>) {
        let row_count = rows.len() / self.inner_count;
        output.resize(row_count * self.get_output_stride(), 0.0);
        multiply_panels(self, rows, output);
    }
}

#[multiversion(targets("x86_64+avx512f+fma", "x86_64+avx2+fma"))]
fn multiply_panels(matrix: &PackedMatrix, rows: &[f32], output: &mut [f32]) {
    match_target! {
        "x86_64+avx512f" => multiply_tiles::<PANEL_WIDTH>(matrix, rows, output),
        _ => multiply_tiles::<NARROW_TILE_WIDTH>(matrix, rows, output),
    }
}

#[inline(always)]
fn multiply_tiles<const WIDTH: usize>(matrix: &PackedMatrix, rows: &[f32], output: &mut [f32]) {
    let inner_count = matrix.inner_count;
    let stride = matrix.get_output_stride();
    let row_count = rows.len() / inner_count;
    for (panel_index, panel) in matrix.panel_rows.chunks(inner_count).enumerate() {
        let mut row_index = 0;
        while row_index < row_count {
            let tile_rows = &rows[row_index * inner_count..];
            let tile_output = &mut output[row_index * stride + panel_index * PANEL_WIDTH..];
            if row_count - row_index >= TILE_ROW_COUNT {
                multiply_tile::<TILE_ROW_COUNT, WIDTH>(panel, tile_rows, tile_output, stride);
                row_index += TILE_ROW_COUNT;
            } else {
                multiply_tile::<1, WIDTH>(panel, tile_rows, tile_output, stride);
                row_index += 1;
            }
        }
    }
}

/// It uses indexes because `zip` is not inlined here without link-time optimization, which is 4 times slower.
#[inline(always)]
fn multiply_tile<const ROW_COUNT: usize, const WIDTH: usize>(
    panel: &[PanelRow],
    rows: &[f32],
    output: &mut [f32],
    stride: usize,
) {
    let rows: [&[f32]; ROW_COUNT] =
        std::array::from_fn(|index| &rows[index * panel.len()..][..panel.len()]);
    for first_lane in (0..PANEL_WIDTH).step_by(WIDTH) {
        let mut sums = [[0.0f32; WIDTH]; ROW_COUNT];
        for (inner, weights) in panel.iter().enumerate() {
            let weights = &weights.0[first_lane..first_lane + WIDTH];
            for index in 0..ROW_COUNT {
                let factor = rows[index][inner];
                for lane in 0..WIDTH {
                    sums[index][lane] = factor.mul_add(weights[lane], sums[index][lane]);
                }
            }
        }
        for (index, row_sums) in sums.iter().enumerate() {
            output[index * stride + first_lane..][..WIDTH].copy_from_slice(row_sums);
        }
    }
}

/// Sums `compute_term(left[i], right[i])` in 16 independent lanes, which the compiler vectorizes.
#[inline(always)]
pub fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    let (left_chunks, left_tail) = left.as_chunks::<16>();
    let (right_chunks, right_tail) = right.as_chunks::<16>();
    let mut sums = [0.0f32; 16];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..16 {
            sums[lane] += compute_term(left[lane], right[lane]);
        }
    }
    let tail_terms = left_tail.iter().zip(right_tail);
    sums.iter().sum::<f32>() + tail_terms.map(|(a, b)| compute_term(*a, *b)).sum::<f32>()
}

pub fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |a, b| a * b)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compute_identical_products_with_either_tile_width() {
        let matrix =
            PackedMatrix::from_fn(37, 70, |inner, column| ((inner * 71 + column) as f32).sin());
        let rows = Vec::from_iter((0..7 * 37).map(|index| (index as f32).cos()));
        let [mut wide_output, mut narrow_output] = [1.0, 2.0].map(|value| vec![value; 7 * 128]);
        multiply_tiles::<PANEL_WIDTH>(&matrix, &rows, &mut wide_output);
        multiply_tiles::<NARROW_TILE_WIDTH>(&matrix, &rows, &mut narrow_output);
        assert_eq!(wide_output, narrow_output);
    }
}
