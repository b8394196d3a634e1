//! A *short code* has one bit for each component of a code: the sign of its difference from a centroid.
//!
//! ```text
//! bytes  1 for 8 components  the signs of the head, and then those of the tail
//!        1                   the centroid's total squared norm, less its own
//!        1                   the residual, less the centroid's
//!        1 for each part     the magnitude that a sign stands for
//! ```
//!
//! So the zeros of an unused entry are as far from a query as possible.
//!
//! Invariant: it is a pure function of the code, the centroid and its radius, on every instruction set.

use super::factors::Factors;
use super::layout::{CodeLayout, HEAD, MAX_LEVELS, MIXED, TAIL, UNIFORM};
use super::{CodeLine, CodeShape};
use crate::kernels::{GROUP_SIZE, KernelTask, Kernels, PLANE_LENGTH, SharedLine, run_task};
use crate::lanes::{compute_dot, round_to_integer};
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// The byte of a difference of 0, in a norm or a residual.
pub(super) const DIFFERENCE_ORIGIN: f32 = 128.0;
/// The head magnitude of a code whose scalars exceed their ranges. No test rejects it.
pub(super) const OVERFLOW_MAGNITUDE: u8 = u8::MAX;
/// The units of a magnitude in the component of a difference as long as the radius.
const UNITS_PER_DEVIATION: f32 = 64.0;
/// Signs of this many standard deviations make the estimate of a dot product unbiased: √(π / 2).
const MAGNITUDE_PER_DEVIATION: f32 = 1.2533;

/// The steps by which each plane of a centroid is shifted. Otherwise its levels would lie on those of a near
/// code, whose signs would then follow the centroid's and so bias the estimates for all near queries.
pub(super) static CENTROID_DITHER: [f32; PLANE_LENGTH] = {
    let (mut values, mut index) = ([0.0; PLANE_LENGTH], 0);
    while index < PLANE_LENGTH {
        values[index] = ((index * 39 % PLANE_LENGTH) as f32 + 0.5) / PLANE_LENGTH as f32 - 0.5;
        index += 1;
    }
    values
};

impl CodeShape {
    #[inline(always)]
    pub fn count_short_bytes(self) -> usize {
        let [head_count, tail_count] = self.count_components();
        (head_count + tail_count) / 8 + 2 + self.count_parts()
    }

    #[inline(always)]
    pub(super) fn count_parts(self) -> usize {
        1 + usize::from(self.layout == CodeLayout::Mixed)
    }
}

/// The values of 1 in the scalars of the short codes around one centroid.
#[derive(Clone, Copy, Default)]
pub(super) struct ShortUnits {
    pub squared_norm: f32,
    pub residual: f32,
    /// Divide it by the root of a part's component count.
    pub magnitude: f32,
}

impl ShortUnits {
    /// The ranges hold nearly all codes within twice `radius` of `centroid`.
    #[inline(always)]
    pub fn new(centroid: Factors, radius: f32) -> Self {
        let norm = centroid.get_total_squared_norm().sqrt();
        Self {
            squared_norm: radius * (3.0 * radius + 2.0 * norm) * (1.0 / DIFFERENCE_ORIGIN),
            residual: radius * (2.0 / DIFFERENCE_ORIGIN),
            magnitude: radius * (1.0 / UNITS_PER_DEVIATION),
        }
    }
}

/// The short codes of 64 members, which threads read and write without locks. Line `i` has byte `i` of each.
#[derive(Clone, Copy)]
pub struct ShortPage<'a>(pub(super) &'a [SharedLine]);

impl<'a> ShortPage<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [AtomicU8]) -> Self {
        Self(bytes.as_chunks().0)
    }

    #[inline(always)]
    pub fn store_code(self, member_index: usize, short_code: &[u8]) {
        // The even bytes belong to the first half of the members, so 16-bit lanes need no shuffle.
        let column = member_index % 32 * 2 + member_index / 32 % 2;
        (self.0.iter().zip(short_code)).for_each(|(line, &byte)| line[column].store(byte, Relaxed));
    }
}

/// Computes short codes around one centroid at a time. It is reusable without allocation.
#[derive(Default)]
pub struct ShortEncoder {
    shape: CodeShape,
    centroid_factors: Factors,
    units: ShortUnits,
    /// The planes of the head, followed by those of the tail.
    centroid_planes: Vec<[f32; PLANE_LENGTH]>,
    planes: Vec<[f32; PLANE_LENGTH]>,
    bytes: Vec<u8>,
}

impl ShortEncoder {
    pub fn set_centroid(&mut self, centroid: &[CodeLine], radius: f32) {
        self.shape = CodeShape::from_code(centroid);
        self.centroid_factors = Factors::from_code(centroid);
        self.units = ShortUnits::new(self.centroid_factors, radius);
        for planes in [&mut self.centroid_planes, &mut self.planes] {
            planes.resize(self.shape.count_planes(), [0.0; PLANE_LENGTH]);
        }
        // The signs are stored as whole words.
        (self.bytes).resize(self.shape.count_short_bytes() + size_of::<u128>(), 0);
        self.run_task(centroid, true);
        std::mem::swap(&mut self.centroid_planes, &mut self.planes);
    }

    /// `code` must have the quantizer of the centroid.
    #[inline]
    pub fn encode_code(&mut self, code: &[CodeLine]) -> &[u8] {
        self.run_task(code, false);
        &self.bytes[..self.shape.count_short_bytes()]
    }

    fn run_task(&mut self, code: &[CodeLine], is_centroid: bool) {
        run_task(EncodeTask {
            encoder: self,
            code,
            is_centroid,
        });
    }

    /// Fills `planes` with the components of `code`, plus the dither or else less the centroid.
    #[inline(always)]
    fn decode_planes<const P: usize, const IS_CENTROID: bool>(
        &mut self,
        kernels: impl Kernels,
        code: &[CodeLine],
    ) -> Factors {
        let shape = self.shape.fix_layout::<P>();
        let factors = Factors::from_words(code[0].load_factors(), shape);
        for (line_index, line) in code.iter().enumerate() {
            let bytes = kernels.load_code_line(line);
            for plane_index in 0..P {
                let plane = shape.layout.get_plane(plane_index);
                let index = find_sorted_index(shape, line_index * P + plane_index);
                let (centroid, step) = (&self.centroid_planes[index], factors.steps[plane.part]);
                let origin = 0.5 * f32::from(MAX_LEVELS[plane.part]);
                let length = shape.layout.get_plane_length(line_index * P) as i32;
                let mut values = [0.0; PLANE_LENGTH];
                for lane in 0..PLANE_LENGTH {
                    let value = (f32::from(plane.extract_level(bytes[lane])) - origin) * step;
                    let is_used = (lane as i32) < length;
                    let value = match IS_CENTROID {
                        true => value + CENTROID_DITHER[lane] * step,
                        false => value - centroid[lane],
                    };
                    values[lane] = if is_used { value } else { 0.0 };
                }
                self.planes[index] = values;
            }
        }
        factors
    }

    #[inline(always)]
    fn write_bytes<const P: usize>(&mut self, kernels: impl Kernels, factors: Factors) {
        let shape = self.shape.fix_layout::<P>();
        let head_plane_count = shape.line_count * if P == UNIFORM { 2 } else { 1 };
        let parts: [_; 2] = self.planes.split_at(head_plane_count).into();
        let (mut bit_count, mut magnitudes) = (0, [0.0; 2]);
        for part in 0..shape.count_parts() {
            let first_line_plane_count = parts[part].len() / shape.line_count;
            for (index, plane) in parts[part].iter().enumerate() {
                let mut signs = 0;
                for group in plane.as_chunks::<GROUP_SIZE>().0.iter().rev() {
                    signs = signs << GROUP_SIZE | u64::from(kernels.find_lanes_below(group, 0.0));
                }
                let (bytes, shift) = (&mut self.bytes[bit_count / 8..][..16], bit_count % 8);
                let word = u128::from(signs) << shift | u128::from(bytes[0] % (1 << shift));
                bytes.copy_from_slice(&word.to_le_bytes());
                bit_count += match index < first_line_plane_count {
                    true => shape.layout.get_factor_offset(),
                    false => PLANE_LENGTH,
                };
            }
            let values = parts[part].as_flattened();
            magnitudes[part] =
                MAGNITUDE_PER_DEVIATION * compute_dot(values, values).sqrt() / self.units.magnitude;
        }
        let centroid = self.centroid_factors;
        let squared_norm = centroid.get_total_squared_norm() - factors.get_total_squared_norm();
        let squared_norm = squared_norm / self.units.squared_norm + DIFFERENCE_ORIGIN;
        let residual =
            (factors.residual - centroid.residual) / self.units.residual + DIFFERENCE_ORIGIN;
        // Below its range a scalar is cut, which lowers the estimate. NaN is out of range.
        let max_value = f32::from(OVERFLOW_MAGNITUDE - 1);
        let is_in_range = squared_norm <= max_value
            && residual <= max_value
            && magnitudes[HEAD] <= max_value
            && magnitudes[TAIL] <= max_value;
        let scalars = [squared_norm, residual, magnitudes[HEAD], magnitudes[TAIL]];
        let bytes = &mut self.bytes[bit_count / 8..][..scalars.len()];
        for (byte, value) in bytes.iter_mut().zip(scalars) {
            *byte = match is_in_range {
                true => round_to_integer(value.clamp(0.0, max_value)) as u8,
                false => OVERFLOW_MAGNITUDE,
            };
        }
    }
}

/// Returns the index of plane `index` of a code if the planes of the head precede those of the tail.
#[inline(always)]
pub(super) fn find_sorted_index(shape: CodeShape, index: usize) -> usize {
    match (shape.layout, shape.layout.get_plane(index).part) {
        (CodeLayout::Uniform, _) => index,
        (_, HEAD) => index / MIXED,
        _ => shape.line_count + index - index / MIXED,
    }
}

struct EncodeTask<'a> {
    encoder: &'a mut ShortEncoder,
    code: &'a [CodeLine],
    is_centroid: bool,
}

impl EncodeTask<'_> {
    #[inline(always)]
    fn encode_code<const P: usize>(self, kernels: impl Kernels) {
        if self.is_centroid {
            self.encoder.decode_planes::<P, true>(kernels, self.code);
        } else {
            let factors = self.encoder.decode_planes::<P, false>(kernels, self.code);
            self.encoder.write_bytes::<P>(kernels, factors);
        }
    }
}

impl KernelTask for EncodeTask<'_> {
    type Output = ();

    #[inline(always)]
    fn run(self, kernels: impl Kernels) {
        match self.encoder.shape.layout {
            CodeLayout::Uniform => self.encode_code::<UNIFORM>(kernels),
            CodeLayout::Mixed => self.encode_code::<MIXED>(kernels),
        }
    }
}
