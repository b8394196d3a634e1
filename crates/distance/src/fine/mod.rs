//! Fine codes: 4 or 8 bits for each dimension of the *residual*, the part of a vector that its code
//! misses. Together the two describe the vector as
//!
//! ```text
//! center + code_step × matrixᵀ × code + fine_step × rotationᵀ × levels
//! fine code = levels, f32 code_step, f32 fine_step, f32 norm
//! ```
//!
//! If that differs from the vector `x` by `e`, a squared distance from `q` is off by `2 (q − x) · e`,
//! so the error shrinks with the distance. An inner product is off by `q · e`.

mod levels;
mod query;
mod rotation;

pub use query::FineQuery;

use crate::Quantizer;
use crate::element::{decode_vector_inline, normalize_vector};
use crate::kernels::{InputQuad, KernelTask, Kernels, LINE_COMPONENT_COUNT, MatrixBlock, run_task};
use crate::lanes::{LANE_COUNT, compute_dot, divide_or_zero};
use levels::{find_max_magnitude, multiply_levels, write_levels};
use rotation::Rotation;
use vecgraft_model::{Compression, Metric, VectorFormat};

/// The dimension is rounded up to a multiple of this, so that 4-bit levels fill whole SIMD blocks.
const COMPONENT_ALIGNMENT: usize = 2 * LANE_COUNT;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct FineFactors {
    code_step: f32,
    fine_step: f32,
    /// The signed square root of the term that makes the vector's distance from itself zero.
    norm: f32,
}

/// Computes the fine codes that complete the codes of one [`Quantizer`].
pub struct FineQuantizer {
    compression: Compression,
    rotation: Rotation,
    /// The quantizer's matrix, transposed: one block per 128 vector elements and four components.
    transposed_blocks: Vec<MatrixBlock>,
}

/// Per-thread buffers for encoding.
#[derive(Default)]
pub struct FineScratch {
    values: Vec<f32>,
    residual: Vec<f32>,
    rotation_buffer: Vec<f32>,
    code_levels: Vec<InputQuad>,
}

fn count_components(format: VectorFormat) -> usize {
    (format.dimension as usize).next_multiple_of(COMPONENT_ALIGNMENT)
}

impl FineQuantizer {
    pub fn new(quantizer: &Quantizer, compression: Compression) -> Self {
        let (_, center, blocks) = quantizer.get_projection();
        let element_quad_count = center.len().div_ceil(4);
        let component_count = quantizer.get_line_count() * LINE_COMPONENT_COUNT;
        let mut transposed_blocks: Vec<MatrixBlock> =
            bytemuck::zeroed_vec(center.len().div_ceil(LINE_COMPONENT_COUNT) * component_count / 4);
        for component in 0..component_count {
            let line_blocks = &blocks[component / LINE_COMPONENT_COUNT * element_quad_count..];
            for element in 0..center.len() {
                let index = (element / LINE_COMPONENT_COUNT * component_count + component) / 4;
                transposed_blocks[index].0[element % LINE_COMPONENT_COUNT][component % 4] =
                    line_blocks[element / 4].0[component % LINE_COMPONENT_COUNT][element % 4];
            }
        }
        Self {
            compression,
            rotation: Rotation::new(count_components(quantizer.get_format())),
            transposed_blocks,
        }
    }

    /// Returns the length of a fine code.
    pub fn count_code_bytes(format: VectorFormat, compression: Compression) -> usize {
        count_components(format) * compression.get_bit_count() / 8 + size_of::<FineFactors>()
    }

    /// Fills `fine_code` for `vector`, whose `code` is from the `quantizer` of `self`.
    pub fn encode_vector(
        &self,
        quantizer: &Quantizer,
        vector: &[u8],
        code: &[u8],
        scratch: &mut FineScratch,
        fine_code: &mut [u8],
    ) {
        run_task(EncodeTask {
            fine_quantizer: self,
            quantizer,
            vector,
            code,
            scratch,
            fine_code,
        });
    }
}

/// Fills `values` with `vector`, scaled to magnitudes of at most 1 so that no sum overflows. Returns
/// the value of 1.
#[inline(always)]
fn load_values(
    quantizer: &Quantizer,
    vector: &[u8],
    is_centered: bool,
    values: &mut Vec<f32>,
) -> f64 {
    let (metric, center, _) = quantizer.get_projection();
    decode_vector_inline(quantizer.get_format(), vector, values);
    if metric == Metric::Cosine {
        normalize_vector(values);
    }
    // Halving first prevents overflow.
    let center_factor = if is_centered { 0.5 } else { 0.0 };
    for (value, center) in values.iter_mut().zip(center) {
        *value = *value * 0.5 - center * center_factor;
    }
    let magnitude = find_max_magnitude(values).max(f32::MIN_POSITIVE);
    values.iter_mut().for_each(|value| *value /= magnitude);
    2.0 * f64::from(magnitude)
}

struct EncodeTask<'a> {
    fine_quantizer: &'a FineQuantizer,
    quantizer: &'a Quantizer,
    vector: &'a [u8],
    code: &'a [u8],
    scratch: &'a mut FineScratch,
    fine_code: &'a mut [u8],
}

impl KernelTask for EncodeTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let FineQuantizer {
            compression,
            ref rotation,
            ref transposed_blocks,
        } = *self.fine_quantizer;
        let FineScratch {
            values,
            residual,
            rotation_buffer,
            code_levels,
        } = self.scratch;
        let unit = load_values(self.quantizer, self.vector, true, values);

        // Twice the levels, which are then integers.
        code_levels.resize(self.code.len() / 2, [0; 4]);
        let lines = (code_levels.as_flattened_mut()).chunks_mut(LINE_COMPONENT_COUNT);
        for (line, bytes) in lines.zip(self.code.chunks(LINE_COMPONENT_COUNT / 2)) {
            let (low_levels, high_levels) = line.split_at_mut(bytes.len());
            for ((low, high), byte) in low_levels.iter_mut().zip(high_levels).zip(bytes) {
                (*low, *high) = (2 * (byte & 0x0f) as i8 - 15, 2 * (byte >> 4) as i8 - 15);
            }
        }
        residual.resize(values.len(), 0.0);
        let parts = residual.chunks_mut(LINE_COMPONENT_COUNT);
        for (part, blocks) in parts.zip(transposed_blocks.chunks(code_levels.len())) {
            let mut sums = [0; LINE_COMPONENT_COUNT];
            kernels.project_line(blocks, [code_levels], [&mut sums]);
            for (prediction, sum) in part.iter_mut().zip(sums) {
                *prediction = sum as f32 * 0.5;
            }
        }
        let (code_dot, squared_norm) = (compute_dot(values, residual), compute_dot(values, values));
        let code_step = divide_or_zero(code_dot, compute_dot(residual, residual));
        for (prediction, value) in residual.iter_mut().zip(&*values) {
            *prediction = value - code_step * *prediction;
        }

        rotation.rotate_values(residual, rotation_buffer);
        rotation.rotate_values(values, rotation_buffer);
        let level_bytes = self.fine_code.len() - size_of::<FineFactors>();
        let (levels, factor_bytes) = self.fine_code.split_at_mut(level_bytes);
        write_levels(compression, residual, levels);
        // This step makes the error orthogonal to the residual, and so the distances unbiased.
        let fine_step = divide_or_zero(
            compute_dot(residual, residual),
            multiply_levels(compression, residual, levels),
        );
        let own_dot = f64::from(code_step) * f64::from(code_dot)
            + f64::from(fine_step) * f64::from(multiply_levels(compression, values, levels));
        let norm_term = 2.0 * own_dot - f64::from(squared_norm);
        let factors = FineFactors {
            code_step: (f64::from(code_step) * unit) as f32,
            fine_step: (f64::from(fine_step) * unit) as f32,
            norm: (norm_term.abs().sqrt().copysign(norm_term) * unit) as f32,
        };
        factor_bytes.copy_from_slice(bytemuck::bytes_of(&factors));
    }
}
