//! Maps vectors to codes and queries.
//!
//! A vector is normalized (for cosine), centered, and multiplied by a matrix with orthonormal rows
//! or columns, in integers. The code is a pure function of the vector and these parameters.

mod stored;

use crate::code::Projection;
use crate::element::{decode_vector_inline, normalize_vector};
use crate::kernels::{InputQuad, KernelTask, Kernels, MatrixBlock, PLANE_LENGTH, run_task};
use crate::lanes::{compute_dot, divide_or_zero, round_to_integer};
use crate::{CodeLine, CodeQuery, CodeShape, Measure};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use stored::StoredQuantizer;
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
#[serde(try_from = "StoredQuantizer", into = "StoredQuantizer")]
pub struct Quantizer {
    metric: Metric,
    format: VectorFormat,
    shape: CodeShape,
    center: Vec<f32>,
    /// The value of a matrix entry of 1.
    matrix_unit: f32,
    /// For each plane of a code, one block per four vector elements. Clones share it.
    blocks: Arc<Vec<MatrixBlock>>,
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
    /// `rows` holds one row of `center.len()` values for each byte of each plane of a code.
    pub(crate) fn new(
        metric: Metric,
        format: VectorFormat,
        shape: CodeShape,
        center: Vec<f32>,
        rows: &[f32],
    ) -> Self {
        let matrix_unit = rows
            .iter()
            .fold(0.0, |maximum, value| value.abs().max(maximum))
            / MAX_MAGNITUDE;
        let quad_count = center.len().div_ceil(4);
        let mut blocks: Vec<MatrixBlock> = bytemuck::zeroed_vec(shape.count_planes() * quad_count);
        for (component, row) in rows.chunks(center.len()).enumerate() {
            for (element, value) in row.iter().enumerate() {
                let block = &mut blocks[component / PLANE_LENGTH * quad_count + element / 4];
                block.0[component % PLANE_LENGTH][element % 4] =
                    (value / matrix_unit).round() as i8;
            }
        }
        Self {
            metric,
            format,
            shape,
            center,
            matrix_unit,
            blocks: Arc::new(blocks),
        }
    }

    pub fn get_format(&self) -> VectorFormat {
        self.format
    }

    /// Returns the length of a code.
    #[inline(always)]
    pub fn get_line_count(&self) -> usize {
        self.shape.line_count
    }

    pub fn get_shape(&self) -> CodeShape {
        self.shape
    }

    /// Returns the metric, the center and the matrix.
    #[inline(always)]
    pub(crate) fn get_projection(&self) -> (Metric, &[f32], &[MatrixBlock]) {
        (self.metric, &self.center, &self.blocks)
    }

    pub fn get_matrix_bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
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

    /// Returns by how much the rounding of `vector` has raised all estimates of its `query`. Under L2 that
    /// grows with the squared norm, so for a query far outside the data it exceeds all other errors.
    pub fn measure_offset_error(&self, vector: &[u8], query: &CodeQuery) -> f32 {
        if query.get_measure() != Measure::L2 {
            return 0.0;
        }
        let mut values = Vec::new();
        decode_vector_inline(self.format, vector, &mut values);
        (values.iter_mut().zip(&self.center)).for_each(|(value, center)| *value -= center);
        (query.compute_norm() * query.compute_norm() - compute_dot(&values, &values)).max(0.0)
    }

    /// Multiplies the `values` of each vector by the matrix, into its `projection`.
    #[inline(always)]
    fn project_values(&self, kernels: impl Kernels, batch: &mut [VectorScratch]) {
        let quad_count = self.center.len().div_ceil(4);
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
            scratch.projection.set_shape(self.shape);
        }
        // One plane's part of the matrix stays in the cache for the whole batch.
        for (plane_index, blocks) in self.blocks.chunks(quad_count).enumerate() {
            let (groups, rest) = batch.as_chunks_mut::<PROJECTION_VECTOR_COUNT>();
            for group in groups {
                project_group(kernels, blocks, plane_index, group);
            }
            for scratch in rest {
                project_group(kernels, blocks, plane_index, std::array::from_mut(scratch));
            }
        }
        for scratch in batch {
            let inputs = scratch.inputs.as_flattened();
            (scratch.projection).set_norms(inputs, scratch.input_unit, self.matrix_unit);
        }
    }
}

/// Computes the components of one plane, whose matrix is `blocks`, from the `inputs` of each vector.
#[inline(always)]
fn project_group<const N: usize>(
    kernels: impl Kernels,
    blocks: &[MatrixBlock],
    plane_index: usize,
    group: &mut [VectorScratch; N],
) {
    let mut inputs: [&[InputQuad]; N] = [&[]; N];
    let mut input_iterator = inputs.iter_mut();
    let outputs = group.each_mut().map(|scratch| {
        *input_iterator.next().expect("both arrays have N elements") = &scratch.inputs;
        &mut scratch.projection.planes[plane_index]
    });
    kernels.project_plane(blocks, inputs, outputs);
}

#[inline(always)]
fn write_codes(batch: &[VectorScratch], codes: &[&[CodeLine]]) {
    let mut batch_steps = [[0.0; 2]; BATCH_VECTOR_COUNT];
    for (inverse_steps, scratch) in batch_steps.iter_mut().zip(batch) {
        *inverse_steps = scratch.projection.compute_inverse_steps();
    }
    for ((scratch, code), inverse_steps) in batch.iter().zip(codes).zip(batch_steps) {
        scratch.projection.write_code(inverse_steps, code);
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
