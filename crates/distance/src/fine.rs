//! Fine codes: 4 or 8 bits for each dimension of the *remainder*, the part of a vector that its code
//! misses. Together the two describe the vector as
//!
//! ```text
//! center + matrixᵀ × (head_step × head + tail_step × tail) + fine_step × rotationᵀ × levels
//! fine code = levels, f32 head_step, f32 tail_step, f32 fine_step, f32 norm
//! ```
//!
//! If that differs from the vector `x` by `e`, a squared distance from `q` is off by `2 (q − x) · e`,
//! so the error shrinks with the distance. An inner product is off by `q · e`.

mod levels;
mod query;
mod rotation;

pub use query::{FineDistance, FineQuery};

use crate::Quantizer;
use crate::code::layout::{HEAD, MAX_LEVELS, TAIL};
use crate::element::{decode_vector_inline, normalize_vector};
use crate::kernels::{InputQuad, KernelTask, Kernels, MatrixBlock, PLANE_LENGTH, run_task};
use crate::lanes::{LANE_COUNT, compute_dot, divide_or_zero};
use levels::{find_max_magnitude, multiply_levels, write_levels};
use rotation::Rotation;
use vecgraft_model::{Compression, Metric, VectorFormat};

/// The dimension is rounded up to a multiple of this, so that 4-bit levels fill whole SIMD blocks.
const COMPONENT_ALIGNMENT: usize = 2 * LANE_COUNT;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct FineFactors {
    /// By part of the code.
    code_steps: [f32; 2],
    fine_step: f32,
    /// The signed square root of the term that makes the vector's distance from itself zero.
    norm: f32,
}

/// Computes the fine codes that complete the codes of one [`Quantizer`].
pub struct FineQuantizer {
    quantizer: Quantizer,
    compression: Compression,
    rotation: Rotation,
    /// The transposed matrix of each part: one block per 64 vector elements and four components.
    transposed_blocks: [Vec<MatrixBlock>; 2],
}

/// Per-thread buffers for encoding.
#[derive(Default)]
pub struct FineScratch {
    values: Vec<f32>,
    remainder: Vec<f32>,
    prediction: Vec<f32>,
    code_levels: Vec<InputQuad>,
}

fn count_components(format: VectorFormat) -> usize {
    (format.dimension as usize).next_multiple_of(COMPONENT_ALIGNMENT)
}

/// Lists the indexes of the planes that hold `part` of a code.
#[inline(always)]
fn list_planes(quantizer: &Quantizer, part: usize) -> impl Iterator<Item = usize> + Clone {
    let shape = quantizer.get_shape();
    (0..shape.count_planes()).filter(move |&index| shape.layout.get_plane(index).part == part)
}

/// Returns twice the components of one plane of `code`, in steps. They are odd integers.
#[inline(always)]
fn decode_plane(quantizer: &Quantizer, code: &[u8], plane_index: usize) -> [i8; PLANE_LENGTH] {
    let layout = quantizer.get_shape().layout;
    let plane = layout.get_plane(plane_index);
    let line = &code.as_chunks::<PLANE_LENGTH>().0[plane_index / layout.get_plane_count()];
    let mut levels = [0; PLANE_LENGTH];
    for (level, &byte) in levels.iter_mut().zip(line) {
        *level = 2 * plane.extract_level(byte) as i8 - MAX_LEVELS[plane.part] as i8;
    }
    levels
}

fn transpose_part(quantizer: &Quantizer, part: usize) -> Vec<MatrixBlock> {
    let (_, center, blocks) = quantizer.get_projection();
    let planes = list_planes(quantizer, part);
    let quad_count = planes.clone().count() * PLANE_LENGTH / 4;
    let mut transposed: Vec<MatrixBlock> =
        bytemuck::zeroed_vec(center.len().div_ceil(PLANE_LENGTH) * quad_count);
    let rows = planes.flat_map(|plane_index| (0..PLANE_LENGTH).map(move |row| (plane_index, row)));
    for (component, (plane_index, row)) in rows.enumerate() {
        let plane_blocks = &blocks[plane_index * center.len().div_ceil(4)..];
        for element in 0..center.len() {
            let block = &mut transposed[element / PLANE_LENGTH * quad_count + component / 4];
            block.0[element % PLANE_LENGTH][component % 4] =
                plane_blocks[element / 4].0[row][element % 4];
        }
    }
    transposed
}

impl FineQuantizer {
    pub fn new(quantizer: &Quantizer, compression: Compression) -> Self {
        Self {
            quantizer: quantizer.clone(),
            compression,
            rotation: Rotation::new(count_components(quantizer.get_format())),
            transposed_blocks: [HEAD, TAIL].map(|part| transpose_part(quantizer, part)),
        }
    }

    /// Returns the length of a fine code.
    pub fn count_code_bytes(format: VectorFormat, compression: Compression) -> usize {
        count_components(format) * compression.get_bit_count() / 8 + size_of::<FineFactors>()
    }

    /// Fills `fine_code` for `vector`, whose `code` is from the quantizer of `self`.
    pub fn encode_vector(
        &self,
        vector: &[u8],
        code: &[u8],
        scratch: &mut FineScratch,
        fine_code: &mut [u8],
    ) {
        run_task(EncodeTask {
            fine_quantizer: self,
            vector,
            code,
            scratch,
            fine_code,
        });
    }

    /// Fills `values` with `vector`, scaled to magnitudes of at most 1 so that no sum overflows.
    /// Returns the value of 1.
    #[inline(always)]
    fn load_values(&self, vector: &[u8], is_centered: bool, values: &mut Vec<f32>) -> f64 {
        let (metric, center, _) = self.quantizer.get_projection();
        decode_vector_inline(self.quantizer.get_format(), vector, values);
        if metric == Metric::Cosine {
            normalize_vector(values);
        }
        // Halving first prevents overflow.
        let center_factor = if is_centered { 0.5 } else { 0.0 };
        for (value, center) in values.iter_mut().zip(center) {
            *value = *value * 0.5 - center * center_factor;
        }
        let magnitude = find_max_magnitude(values).max(f32::MIN_POSITIVE);
        for value in values {
            *value /= magnitude;
        }
        2.0 * f64::from(magnitude)
    }
}

struct EncodeTask<'a> {
    fine_quantizer: &'a FineQuantizer,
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
            ref quantizer,
            compression,
            ref rotation,
            ref transposed_blocks,
        } = *self.fine_quantizer;
        let FineScratch {
            values,
            remainder,
            prediction,
            code_levels,
        } = self.scratch;
        let unit = self.fine_quantizer.load_values(self.vector, true, values);
        remainder.clone_from(values);
        prediction.resize(values.len(), 0.0);
        // The dot product of the vector with what the two codes describe.
        let (mut own_dot, mut code_steps) = (0.0, [0.0; 2]);
        for (part, blocks) in transposed_blocks.iter().enumerate() {
            if blocks.is_empty() {
                continue;
            }
            code_levels.clear();
            for plane_index in list_planes(quantizer, part) {
                let levels = decode_plane(quantizer, self.code, plane_index);
                code_levels.extend_from_slice(levels.as_chunks().0);
            }
            let groups = prediction.chunks_mut(PLANE_LENGTH);
            for (elements, blocks) in groups.zip(blocks.chunks(code_levels.len())) {
                let mut sums = [0; PLANE_LENGTH];
                kernels.project_plane(blocks, [code_levels], [&mut sums]);
                for (element, sum) in elements.iter_mut().zip(sums) {
                    *element = sum as f32;
                }
            }
            let step = divide_or_zero(
                compute_dot(remainder, prediction),
                compute_dot(prediction, prediction),
            );
            for (value, predicted_value) in remainder.iter_mut().zip(&*prediction) {
                *value -= step * predicted_value;
            }
            own_dot += f64::from(step) * f64::from(compute_dot(values, prediction));
            code_steps[part] = (f64::from(step) * unit) as f32;
        }

        let squared_norm = compute_dot(values, values);
        rotation.rotate_values(remainder, prediction);
        rotation.rotate_values(values, prediction);
        let level_bytes = self.fine_code.len() - size_of::<FineFactors>();
        let (levels, factor_bytes) = self.fine_code.split_at_mut(level_bytes);
        write_levels(compression, remainder, levels);
        // This step makes the error orthogonal to the remainder, and so the distances unbiased.
        let fine_step = divide_or_zero(
            compute_dot(remainder, remainder),
            multiply_levels(compression, remainder, levels),
        );
        own_dot += f64::from(fine_step) * f64::from(multiply_levels(compression, values, levels));
        let norm_term = 2.0 * own_dot - f64::from(squared_norm);
        let factors = FineFactors {
            code_steps,
            fine_step: (f64::from(fine_step) * unit) as f32,
            norm: (norm_term.abs().sqrt().copysign(norm_term) * unit) as f32,
        };
        factor_bytes.copy_from_slice(bytemuck::bytes_of(&factors));
    }
}
