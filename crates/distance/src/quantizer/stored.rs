//! The serialized form of a [`Quantizer`].
//!
//! Invariant: a quantizer of an earlier release keeps its bytes, because stored digests cover them.

use super::Quantizer;
use crate::kernels::PLANE_LENGTH;
use crate::{CodeLayout, CodeShape};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use vecgraft_model::{Metric, VectorFormat};

/// Formats 1 to 3 have only uniform codes. Their tag is the metric.
#[derive(Serialize, Deserialize)]
pub(super) enum StoredQuantizer {
    UniformL2(Parameters),
    UniformInnerProduct(Parameters),
    UniformCosine(Parameters),
    Mixed(Metric, Parameters),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Parameters {
    format: VectorFormat,
    center: Vec<f32>,
    matrix_unit: f32,
    /// Indexed by line, pair of vector elements, plane, component in the plane, and element in the pair.
    matrix: Vec<i8>,
}

/// Lists, in the order of [`Parameters::matrix`], the index of each pair of entries among the pairs
/// of the blocks.
fn list_pair_indexes(dimension: usize, shape: CodeShape) -> impl Iterator<Item = usize> {
    let (pair_count, quad_count) = (dimension.div_ceil(2), dimension.div_ceil(4));
    let plane_count = shape.layout.get_plane_count();
    (0..shape.count_planes() * pair_count).flat_map(move |index| {
        let (line_index, pair_index) = (
            index / plane_count / pair_count,
            index / plane_count % pair_count,
        );
        let plane_index = line_index * plane_count + index % plane_count;
        let first_quad = (plane_index * quad_count + pair_index / 2) * PLANE_LENGTH;
        (first_quad..first_quad + PLANE_LENGTH).map(move |quad| 2 * quad + pair_index % 2)
    })
}

impl From<Quantizer> for StoredQuantizer {
    fn from(quantizer: Quantizer) -> Self {
        let pairs: &[[i8; 2]] = bytemuck::cast_slice(&quantizer.blocks);
        let indexes = list_pair_indexes(quantizer.center.len(), quantizer.shape);
        let parameters = Parameters {
            format: quantizer.format,
            center: quantizer.center,
            matrix_unit: quantizer.matrix_unit,
            matrix: indexes.flat_map(|index| pairs[index]).collect(),
        };
        match (quantizer.shape.layout, quantizer.metric) {
            (CodeLayout::Uniform, Metric::L2) => Self::UniformL2(parameters),
            (CodeLayout::Uniform, Metric::InnerProduct) => Self::UniformInnerProduct(parameters),
            (CodeLayout::Uniform, Metric::Cosine) => Self::UniformCosine(parameters),
            (CodeLayout::Mixed, metric) => Self::Mixed(metric, parameters),
        }
    }
}

impl TryFrom<StoredQuantizer> for Quantizer {
    type Error = String;

    fn try_from(stored: StoredQuantizer) -> Result<Self, String> {
        use CodeLayout::{Mixed, Uniform};
        let (layout, metric, parameters) = match stored {
            StoredQuantizer::UniformL2(parameters) => (Uniform, Metric::L2, parameters),
            StoredQuantizer::UniformInnerProduct(parameters) => {
                (Uniform, Metric::InnerProduct, parameters)
            }
            StoredQuantizer::UniformCosine(parameters) => (Uniform, Metric::Cosine, parameters),
            StoredQuantizer::Mixed(metric, parameters) => (Mixed, metric, parameters),
        };
        let Parameters {
            format,
            center,
            matrix_unit,
            matrix,
        } = parameters;
        let line_bytes = center.len().next_multiple_of(2) * layout.get_plane_count() * PLANE_LENGTH;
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
        let shape = CodeShape { layout, line_count };
        let mut blocks = bytemuck::zeroed_vec(shape.count_planes() * center.len().div_ceil(4));
        let pairs: &mut [[i8; 2]] = bytemuck::cast_slice_mut(&mut blocks);
        for (index, &pair) in list_pair_indexes(center.len(), shape).zip(matrix.as_chunks().0) {
            pairs[index] = pair;
        }
        Ok(Self {
            metric,
            format,
            shape,
            center,
            matrix_unit,
            blocks: Arc::new(blocks),
        })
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
        for (layout, line_length) in [(CodeLayout::Uniform, 128), (CodeLayout::Mixed, 192)] {
            let shape = CodeShape {
                layout,
                line_count: 2,
            };
            let rows = Vec::from_iter(
                (0..2 * line_length * DIMENSION).map(|index| (index % 127 + 1) as f32),
            );
            let quantizer = Quantizer::new(Metric::L2, format, shape, vec![0.0; DIMENSION], &rows);
            let stored = StoredQuantizer::from(quantizer.clone());
            let (StoredQuantizer::UniformL2(parameters)
            | StoredQuantizer::Mixed(Metric::L2, parameters)) = &stored
            else {
                panic!("the stored metric must be L2");
            };
            for (index, &expected) in rows.iter().enumerate() {
                let (component, element) = (index / DIMENSION, index % DIMENSION);
                let pair_index = component / line_length * DIMENSION.div_ceil(2) + element / 2;
                let offset = (pair_index * line_length + component % line_length) * 2 + element % 2;
                assert_eq!(f32::from(parameters.matrix[offset]), expected, "{index}");
            }
            let restored = Quantizer::try_from(stored).unwrap();
            let [actual, expected]: [&[i8]; 2] =
                [&restored.blocks, &quantizer.blocks].map(|blocks| bytemuck::cast_slice(blocks));
            assert_eq!((restored.shape, actual), (shape, expected));
        }
    }
}
