//! Maps vectors to codes and queries.
//!
//! A vector is normalized (for cosine), centered, and multiplied by a matrix with orthonormal rows
//! or columns, in integers. The code is a pure function of the vector and these parameters.

use crate::code::Projection;
use crate::element::{decode_vector_inline, normalize_vector};
use crate::kernels::{InputQuad, KernelTask, Kernels, LINE_COMPONENT_COUNT, MatrixBlock, run_task};
use crate::lanes::{compute_dot, divide_or_zero, round_to_integer};
use crate::{CodeLine, CodeQuery, Measure};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_model::{Metric, VectorFormat};

/// The largest magnitude of an integer input or matrix entry. Rounding the inputs adds under 1% to
/// the squared error of a 4-bit code, unless one element holds most of the vector's norm.
const MAX_MAGNITUDE: f32 = 127.0;
/// Each stage ends in a sum, a square root or a division that the next stage waits for. Running a
/// stage for this many vectors before the next one overlaps those waits.
const BATCH_VECTOR_COUNT: usize = 8;
/// Vectors per pass over the matrix, as many as the registers allow.
const PROJECTION_VECTOR_COUNT: usize = 4;
/// A share of the center's squared norm, far above what rounding leaves outside a basis that holds it.
const MAX_MISSED_CENTER_SHARE: f32 = 0.25;

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "QuantizerParameters", into = "QuantizerParameters")]
pub struct Quantizer {
    metric: Metric,
    format: VectorFormat,
    center: Vec<f32>,
    /// The value of a matrix entry of 1.
    matrix_unit: f32,
    /// For each line of a code, one block per four vector elements. Clones share it.
    blocks: Arc<Vec<MatrixBlock>>,
}

/// The serialized form of a [`Quantizer`].
#[derive(Serialize, Deserialize)]
struct QuantizerParameters {
    metric: Metric,
    format: VectorFormat,
    center: Vec<f32>,
    matrix_unit: f32,
    /// Indexed by line, pair of vector elements, component in the line, and element in the pair.
    matrix: Vec<i8>,
}

/// Lists, in the order of [`QuantizerParameters::matrix`], the index of each pair of entries among
/// the pairs of the blocks.
fn list_pair_indexes(dimension: usize, line_count: usize) -> impl Iterator<Item = usize> {
    let (pair_count, quad_count) = (dimension.div_ceil(2), dimension.div_ceil(4));
    (0..line_count * pair_count).flat_map(move |index| {
        let (line_index, pair_index) = (index / pair_count, index % pair_count);
        let first_quad = (line_index * quad_count + pair_index / 2) * LINE_COMPONENT_COUNT;
        (first_quad..first_quad + LINE_COMPONENT_COUNT).map(move |quad| 2 * quad + pair_index % 2)
    })
}

impl From<Quantizer> for QuantizerParameters {
    fn from(quantizer: Quantizer) -> Self {
        let pairs: &[[i8; 2]] = bytemuck::cast_slice(&quantizer.blocks);
        let indexes = list_pair_indexes(quantizer.center.len(), quantizer.get_line_count());
        Self {
            metric: quantizer.metric,
            format: quantizer.format,
            center: quantizer.center,
            matrix_unit: quantizer.matrix_unit,
            matrix: indexes.flat_map(|index| pairs[index]).collect(),
        }
    }
}

impl TryFrom<QuantizerParameters> for Quantizer {
    type Error = String;

    fn try_from(parameters: QuantizerParameters) -> Result<Self, String> {
        let QuantizerParameters {
            metric,
            format,
            center,
            matrix_unit,
            matrix,
        } = parameters;
        let line_bytes = center.len().next_multiple_of(2) * LINE_COMPONENT_COUNT;
        if center.len() != format.dimension as usize
            || matrix.is_empty()
            || !matrix.len().is_multiple_of(line_bytes)
        {
            return Err(format!(
                "center length {} and matrix length {} do not match dimension {}",
                center.len(),
                matrix.len(),
                format.dimension
            ));
        }
        let line_count = matrix.len() / line_bytes;
        let mut blocks = bytemuck::zeroed_vec(line_count * center.len().div_ceil(4));
        let pairs: &mut [[i8; 2]] = bytemuck::cast_slice_mut(&mut blocks);
        for (index, &pair) in list_pair_indexes(center.len(), line_count).zip(matrix.as_chunks().0)
        {
            pairs[index] = pair;
        }
        Ok(Self {
            metric,
            format,
            center,
            matrix_unit,
            blocks: Arc::new(blocks),
        })
    }
}

/// Per-thread buffers for encoding.
#[derive(Default)]
pub struct EncodeScratch([VectorScratch; BATCH_VECTOR_COUNT]);

/// One vector on its way through the stages of encoding.
#[derive(Default)]
struct VectorScratch {
    values: Vec<f32>,
    /// The value of an input of 1.
    input_unit: f32,
    inputs: Vec<InputQuad>,
    projection: Projection,
}

impl Quantizer {
    /// `rows` holds one row of `center.len()` values for each component of a code.
    pub(crate) fn new(
        metric: Metric,
        format: VectorFormat,
        center: Vec<f32>,
        rows: &[f32],
    ) -> Self {
        let matrix_unit = rows
            .iter()
            .fold(0.0, |maximum, value| value.abs().max(maximum))
            / MAX_MAGNITUDE;
        let quad_count = center.len().div_ceil(4);
        let line_count = rows.len() / center.len() / LINE_COMPONENT_COUNT;
        let mut blocks: Vec<MatrixBlock> = bytemuck::zeroed_vec(line_count * quad_count);
        for (component, row) in rows.chunks(center.len()).enumerate() {
            for (element, value) in row.iter().enumerate() {
                let block =
                    &mut blocks[component / LINE_COMPONENT_COUNT * quad_count + element / 4];
                block.0[component % LINE_COMPONENT_COUNT][element % 4] =
                    (value / matrix_unit).round() as i8;
            }
        }
        Self {
            metric,
            format,
            center,
            matrix_unit,
            blocks: Arc::new(blocks),
        }
    }

    pub fn get_format(&self) -> VectorFormat {
        self.format
    }

    /// Returns the length of a code.
    pub fn get_line_count(&self) -> usize {
        self.blocks.len() / self.center.len().div_ceil(4)
    }

    /// Under an inner product, returns the squared norm of the center's part outside the basis if that
    /// is a large part, and otherwise 0. Only earlier releases trained such a basis.
    pub fn measure_missed_center(&self) -> f32 {
        let (mut scratch, squared_norm) = (
            VectorScratch::default(),
            compute_dot(&self.center, &self.center),
        );
        if self.metric != Metric::InnerProduct {
            return 0.0;
        }
        scratch.values.clone_from(&self.center);
        run_task(ProjectTask {
            quantizer: self,
            scratch: &mut scratch,
        });
        let squared_residual = scratch.projection.residual.powi(2);
        match squared_residual > MAX_MISSED_CENTER_SHARE * squared_norm {
            true => squared_residual,
            false => 0.0,
        }
    }

    /// Writes the code of `vector`. Panics unless `code` has `get_line_count()` lines.
    pub fn encode_vector(&self, vector: &[u8], scratch: &mut EncodeScratch, code: &[CodeLine]) {
        self.encode_vectors(vector, scratch, |_| code);
    }

    /// Writes the code of each of the consecutive `vectors` to `get_code(index)`.
    pub fn encode_vectors<'a>(
        &self,
        vectors: &[u8],
        scratch: &mut EncodeScratch,
        get_code: impl Fn(usize) -> &'a [CodeLine],
    ) {
        let vector_bytes = self.format.get_byte_count();
        let batches = vectors.chunks(BATCH_VECTOR_COUNT * vector_bytes);
        for (batch_index, vectors) in batches.enumerate() {
            let batch = &mut scratch.0[..vectors.len().div_ceil(vector_bytes)];
            let mut codes: [&[CodeLine]; BATCH_VECTOR_COUNT] = Default::default();
            for (index, code) in codes[..batch.len()].iter_mut().enumerate() {
                *code = get_code(batch_index * BATCH_VECTOR_COUNT + index);
            }
            run_task(EncodeTask {
                quantizer: self,
                vectors,
                batch,
                output: EncodeOutput::Codes(&codes),
            });
        }
    }

    /// Makes `query` estimate distances from `vector` under `measure`, which must be the cosine
    /// exactly if that is the quantizer's metric.
    pub fn prepare_query(
        &self,
        vector: &[u8],
        measure: impl Into<Measure>,
        scratch: &mut EncodeScratch,
        query: &mut CodeQuery,
    ) {
        run_task(EncodeTask {
            quantizer: self,
            vectors: vector,
            batch: &mut scratch.0[..1],
            output: EncodeOutput::Query(query, measure.into()),
        });
    }

    /// Multiplies the `values` of each vector by the matrix, into its `projection`.
    #[inline(always)]
    fn project_values(&self, kernels: impl Kernels, batch: &mut [VectorScratch]) {
        let (quad_count, line_count) = (self.center.len().div_ceil(4), self.get_line_count());
        for scratch in batch.iter_mut() {
            // The order of non-negative floats is that of their bits, and integer maxima vectorize.
            let magnitudes = scratch.values.iter().map(|value| value.abs().to_bits());
            scratch.input_unit = f32::from_bits(magnitudes.fold(0, u32::max)) / MAX_MAGNITUDE;
        }
        for scratch in batch.iter_mut() {
            let inverse_unit = divide_or_zero(1.0, scratch.input_unit);
            scratch.inputs.resize(quad_count, [0; 4]);
            scratch.inputs[quad_count - 1] = [0; 4];
            let inputs = scratch.inputs.as_flattened_mut();
            for (input, value) in inputs.iter_mut().zip(&scratch.values) {
                *input = round_to_integer(value * inverse_unit) as i8;
            }
            (scratch.projection.lines).resize_with(line_count, || [0; LINE_COMPONENT_COUNT]);
        }
        // One line's part of the matrix stays in the cache for the whole batch.
        for (line_index, blocks) in self.blocks.chunks(quad_count).enumerate() {
            let (groups, rest) = batch.as_chunks_mut::<PROJECTION_VECTOR_COUNT>();
            for group in groups {
                project_group(kernels, blocks, line_index, group);
            }
            for scratch in rest {
                project_group(kernels, blocks, line_index, std::array::from_mut(scratch));
            }
        }
        for scratch in batch {
            let inputs = scratch.inputs.as_flattened();
            (scratch.projection).set_norms(inputs, scratch.input_unit, self.matrix_unit);
        }
    }
}

/// Computes the components of one line, whose matrix is `blocks`, from the `inputs` of each vector.
#[inline(always)]
fn project_group<const N: usize>(
    kernels: impl Kernels,
    blocks: &[MatrixBlock],
    line_index: usize,
    group: &mut [VectorScratch; N],
) {
    let mut inputs: [&[InputQuad]; N] = [&[]; N];
    let mut input_iterator = inputs.iter_mut();
    let outputs = group.each_mut().map(|scratch| {
        *input_iterator.next().expect("both arrays have N elements") = &scratch.inputs;
        &mut scratch.projection.lines[line_index]
    });
    kernels.project_line(blocks, inputs, outputs);
}

#[inline(always)]
fn write_codes(batch: &[VectorScratch], codes: &[&[CodeLine]]) {
    let mut inverse_steps = [0.0; BATCH_VECTOR_COUNT];
    for (inverse_step, scratch) in inverse_steps.iter_mut().zip(batch) {
        *inverse_step = scratch.projection.compute_inverse_step();
    }
    for ((scratch, code), inverse_step) in batch.iter().zip(codes).zip(inverse_steps) {
        scratch.projection.write_code(inverse_step, code);
    }
}

struct ProjectTask<'a> {
    quantizer: &'a Quantizer,
    scratch: &'a mut VectorScratch,
}

impl KernelTask for ProjectTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        (self.quantizer).project_values(kernels, std::array::from_mut(self.scratch));
    }
}

enum EncodeOutput<'a> {
    Codes(&'a [&'a [CodeLine]]),
    Query(&'a mut CodeQuery, Measure),
}

struct EncodeTask<'a> {
    quantizer: &'a Quantizer,
    /// One for each of `batch`. A query is a batch of one.
    vectors: &'a [u8],
    batch: &'a mut [VectorScratch],
    output: EncodeOutput<'a>,
}

impl KernelTask for EncodeTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        let Self {
            quantizer,
            vectors,
            batch,
            output,
        } = self;
        let vectors = vectors.chunks(vectors.len().div_ceil(batch.len()).max(1));
        for (VectorScratch { values, .. }, vector) in batch.iter_mut().zip(vectors) {
            decode_vector_inline(quantizer.format, vector, values);
            if quantizer.metric == Metric::Cosine {
                normalize_vector(values);
            }
            if !matches!(output, EncodeOutput::Query(_, Measure::InnerProduct)) {
                for (value, center) in values.iter_mut().zip(&quantizer.center) {
                    *value -= center;
                }
            }
        }
        quantizer.project_values(kernels, batch);
        match output {
            EncodeOutput::Codes(codes) => write_codes(batch, codes),
            EncodeOutput::Query(query, Measure::InnerProduct) => {
                let offset = -compute_dot(&batch[0].values, &quantizer.center);
                query.set_dot_product(&batch[0].projection, offset);
            }
            EncodeOutput::Query(query, measure) => {
                query.set_distance(&batch[0].projection, measure)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vecgraft_model::ElementType;

    #[test]
    fn store_the_matrix_by_pairs_of_elements() {
        const DIMENSION: usize = 5;
        let format = VectorFormat {
            element_type: ElementType::Float32,
            dimension: DIMENSION as u32,
        };
        let entry_count = 2 * LINE_COMPONENT_COUNT * DIMENSION;
        let rows: Vec<_> = (0..entry_count).map(|index| (index % 128) as f32).collect();
        let quantizer = Quantizer::new(Metric::L2, format, vec![0.0; DIMENSION], &rows);
        let parameters = QuantizerParameters::from(quantizer.clone());
        for (index, &expected) in rows.iter().enumerate() {
            let (component, element) = (index / DIMENSION, index % DIMENSION);
            let pair_index = component / 128 * DIMENSION.div_ceil(2) + element / 2;
            let offset = (pair_index * 128 + component % 128) * 2 + element % 2;
            assert_eq!(f32::from(parameters.matrix[offset]), expected, "{index}");
        }
        let restored = Quantizer::try_from(parameters).unwrap();
        let [actual, expected]: [&[i8]; 2] =
            [&restored.blocks, &quantizer.blocks].map(|blocks| bytemuck::cast_slice(blocks));
        assert_eq!(actual, expected);
    }
}
