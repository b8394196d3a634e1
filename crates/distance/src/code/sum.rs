//! The mean of codes, as a code. It needs neither their vectors nor the quantizer.

use super::factors::Factors;
use super::layout::MAX_LEVELS;
use super::{CodeLine, CodeShape, Projection};
use crate::kernels::PLANE_LENGTH;
use crate::lanes::{divide_or_zero, round_to_integer};
use crate::run_vectorized;

/// The magnitude to which the largest component of a mean is scaled before it is rounded.
const MAX_COMPONENT: f32 = 65_536.0;

/// A sum of codes of one quantizer. It is reusable without allocation.
#[derive(Default)]
pub struct CodeSum {
    planes: Vec<[f32; PLANE_LENGTH]>,
    residual: f32,
    code_count: usize,
    projection: Projection,
}

impl CodeSum {
    pub fn clear_codes(&mut self) {
        self.planes.clear();
        (self.residual, self.code_count) = (0.0, 0);
    }

    #[inline]
    pub fn add_code(&mut self, code: &[CodeLine]) {
        if self.code_count == 0 {
            self.projection.set_shape(CodeShape::from_code(code));
            (self.planes).resize(self.projection.planes.len(), [0.0; PLANE_LENGTH]);
        }
        let shape = self.projection.shape;
        let factors = Factors::from_words(code[0].load_factors(), shape);
        self.residual += factors.residual;
        self.code_count += 1;
        run_vectorized(
            #[inline(always)]
            || {
                let lines = self.planes.chunks_mut(shape.layout.get_plane_count());
                for (planes, line) in lines.zip(code) {
                    let bytes = line.load_bytes();
                    for (index, sums) in planes.iter_mut().enumerate() {
                        let plane = shape.layout.get_plane(index);
                        let origin = 0.5 * f32::from(MAX_LEVELS[plane.part]);
                        let step = factors.steps[plane.part];
                        for (sum, &byte) in sums.iter_mut().zip(&bytes) {
                            *sum += (f32::from(plane.extract_level(byte)) - origin) * step;
                        }
                    }
                }
            },
        );
    }

    /// Writes the mean of the added codes, of which there must be one. Its residual is the mean of
    /// theirs, because estimates take all residuals to be parallel.
    pub fn write_mean(&mut self, code: &[CodeLine]) {
        let projection = &mut self.projection;
        for (index, sums) in self.planes.iter_mut().enumerate() {
            sums[projection.shape.layout.get_plane_length(index)..].fill(0.0);
        }
        let sums = self.planes.as_flattened();
        let maximum = sums.iter().fold(0.0, |maximum, sum| sum.abs().max(maximum));
        let scale = divide_or_zero(MAX_COMPONENT, maximum);
        let components = projection.planes.as_flattened_mut();
        for (component, sum) in components.iter_mut().zip(sums) {
            *component = round_to_integer(*sum * scale);
        }
        projection.set_unit(maximum / MAX_COMPONENT / self.code_count as f32);
        projection.residual = self.residual / self.code_count as f32;
        projection.write_code(projection.compute_inverse_steps(), code);
    }
}
