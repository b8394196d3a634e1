//! Tests by its short code whether the estimated distance of a code can be within a threshold.
//!
//! Invariant: a short code gets the same result alone and in a page, on every instruction set.

use super::error_model::compute_norm_deviation;
use super::factors::Factors;
use super::layout::{CodeLayout, HEAD, MIXED, TAIL, UNIFORM};
use super::short_code::{
    CENTROID_DITHER, DIFFERENCE_ORIGIN, OVERFLOW_MAGNITUDE, ShortUnits, find_sorted_index,
};
use super::{CodeLine, CodeQuery, CodeShape, ShortPage};
use crate::kernels::{GROUP_SIZE, KernelTask, Kernels, NibbleTables, run_task};
use crate::lanes::{divide_or_zero, round_to_integer};

/// The error of a component's sign, as a standard deviation in magnitudes: √(1 − 2 / π).
const SIGN_DEVIATION: f32 = 0.603;
const MAX_TABLE_ENTRY: f32 = 127.0;

/// It is reusable without allocation.
#[derive(Default)]
pub struct ShortQuery {
    shape: CodeShape,
    /// One for each byte of signs.
    tables: Vec<NibbleTables>,
    /// By part: a distance is at least `(sum_origin − sum) × sum_weight` for each unit of a magnitude
    /// below the centroid's, where `sum` is that of the table entries.
    sum_origins: [f32; 2],
    sum_weights: [f32; 2],
    norm_weight: f32,
    residual_weight: f32,
    /// By part, for each unit of a centroid's step: the noise of its estimate, and what its dither adds.
    noise_per_step: [f32; 2],
    dither_per_step: [f32; 2],
}

/// A [`ShortQuery`] with a threshold, for the short codes around one centroid.
#[derive(Clone, Copy)]
pub struct ShortTest {
    slack: f32,
    norm_weight: f32,
    residual_weight: f32,
    sum_weights: [f32; 2],
}

impl ShortTest {
    pub const ACCEPT_ALL: Self = Self {
        slack: 0.0,
        norm_weight: 0.0,
        residual_weight: 0.0,
        sum_weights: [0.0; 2],
    };
}

impl ShortQuery {
    /// A test then rejects a code whose short code is beyond the threshold by `margin` standard deviations
    /// of its error. The measure of `query` must be that of a metric.
    pub fn set_query(&mut self, query: &CodeQuery, margin: f32) {
        let shape = query.shape;
        (self.norm_weight, self.residual_weight) = (query.norm_weight, query.residual_weight);
        (self.shape, self.noise_per_step) = (shape, query.compute_noise_per_step());
        let mut indexes = Vec::from_iter(0..shape.count_planes());
        indexes.sort_unstable_by_key(|&index| find_sorted_index(shape, index));
        let mut parts = [Vec::new(), Vec::new()];
        self.dither_per_step = [0.0; 2];
        for index in indexes {
            let plane = shape.layout.get_plane(index);
            let weights = &query.weights[index].0[..shape.layout.get_plane_length(index)];
            let scale_weight = |&weight: &i8| i32::from(weight) * plane.get_kernel_scale();
            parts[plane.part].extend(weights.iter().map(scale_weight));
            let products = (weights.iter().zip(CENTROID_DITHER))
                .map(|(weight, dither)| scale_weight(weight) as f32 * dither);
            self.dither_per_step[plane.part] +=
                query.dot_weights[plane.part] * products.sum::<f32>();
        }
        let norms = [HEAD, TAIL].map(|part| {
            let square_sum: i32 = parts[part].iter().map(|weight| weight * weight).sum();
            query.dot_weights[part].abs() * (square_sum as f32).sqrt()
        });
        self.tables.clear();
        for (part, weights) in parts.iter().enumerate() {
            let sum_magnitudes = |weights: &[i32]| weights.iter().map(|one| one.abs()).sum::<i32>();
            let range = weights.chunks(4).map(sum_magnitudes).max().unwrap_or(0) as f32;
            let entry_scale = divide_or_zero(MAX_TABLE_ENTRY, range);
            self.tables.extend(weights.chunks(8).map(|weights| {
                [&weights[..4], &weights[4..]].map(|weights| create_table(weights, entry_scale))
            }));
            // The errors of the parts add in squares. This is exact if their magnitudes are equal.
            let norm_ratio = divide_or_zero(norms[1 - part], norms[part]);
            let deviation = SIGN_DEVIATION * norms[part] / (1.0 + norm_ratio * norm_ratio).sqrt();
            let entry_value = 2.0 * query.dot_weights[part].abs() * range / MAX_TABLE_ENTRY;
            self.sum_origins[part] = 0.5 * entry_scale * sum_magnitudes(weights) as f32
                + divide_or_zero(margin * deviation, entry_value);
            self.sum_weights[part] = entry_value / (weights.len().max(1) as f32).sqrt();
        }
    }

    /// The threshold exceeds the estimate for `centroid` by `slack`, plus `noise_margin` standard
    /// deviations of the noise of a member's estimate.
    #[inline]
    pub fn create_test(
        &self,
        (centroid, radius): (&[CodeLine], f32),
        slack: f32,
        noise_margin: f32,
    ) -> ShortTest {
        let factors = Factors::from_words(centroid[0].load_factors(), self.shape);
        let units = ShortUnits::new(factors, radius);
        let [head_slack, tail_slack] = [HEAD, TAIL].map(|part| {
            (noise_margin * self.noise_per_step[part] - self.dither_per_step[part])
                * factors.steps[part]
        });
        let norm_weight = -self.norm_weight * units.squared_norm;
        let residual_weight = self.residual_weight * units.residual;
        // Unlike the other errors, those of rounding remain for a query at the quantizer's center.
        let rounding_slack = 0.5 * (norm_weight.abs() + residual_weight.abs())
            + noise_margin * self.norm_weight * compute_norm_deviation(factors, radius);
        ShortTest {
            slack: (slack + (head_slack + tail_slack))
                + rounding_slack
                + DIFFERENCE_ORIGIN * (norm_weight + residual_weight),
            norm_weight,
            residual_weight,
            sum_weights: self.sum_weights.map(|weight| weight * units.magnitude),
        }
    }

    /// Returns a negative value if `test` rejects the short code with `sums` and `scalars`.
    #[inline(always)]
    fn compute_slack<const P: usize>(
        sum_origins: [f32; 2],
        test: &ShortTest,
        sums: [u16; 2],
        scalars: [u16; 4],
    ) -> f32 {
        let [norm, residual, head_magnitude, tail_magnitude] = scalars;
        let compute_gain = |part: usize, magnitude: u16| {
            (sum_origins[part] - f32::from(sums[part]))
                * (test.sum_weights[part] * f32::from(magnitude))
        };
        let mut slack = (test.slack - test.norm_weight * f32::from(norm))
            + (compute_gain(HEAD, head_magnitude) - test.residual_weight * f32::from(residual));
        if P == MIXED {
            slack += compute_gain(TAIL, tail_magnitude);
        }
        match head_magnitude == u16::from(OVERFLOW_MAGNITUDE) {
            true => 0.0,
            false => slack,
        }
    }

    /// Returns whether `test` accepts `short_code`.
    #[inline]
    pub fn test_code(&self, test: &ShortTest, short_code: &[u8]) -> bool {
        let head_length = self.shape.count_components()[HEAD] / 8;
        let (signs, scalars) = short_code.split_at(self.tables.len());
        let sums = [0..head_length, head_length..signs.len()].map(|range| {
            let pairs = self.tables[range.clone()].iter().zip(&signs[range]);
            let entries = pairs.map(|([low, high], byte)| {
                u16::from(low[usize::from(byte % 16)] + high[usize::from(byte / 16)])
            });
            entries.sum()
        });
        let scalars =
            std::array::from_fn(|index| scalars.get(index).map_or(0, |&byte| byte.into()));
        let slack = match self.shape.layout {
            CodeLayout::Uniform => {
                Self::compute_slack::<UNIFORM>(self.sum_origins, test, sums, scalars)
            }
            CodeLayout::Mixed => {
                Self::compute_slack::<MIXED>(self.sum_origins, test, sums, scalars)
            }
        };
        slack >= 0.0 || slack.is_nan()
    }

    /// Replaces each of `masks` by the members of `get_page(index)` that its test accepts.
    #[inline(always)]
    pub fn test_pages<'a>(
        &self,
        get_page: impl FnMut(usize) -> (ShortPage<'a>, &'a ShortTest),
        masks: &mut [u64],
    ) {
        run_task(TestTask {
            query: self,
            get_page,
            masks,
        });
    }

    #[inline(always)]
    fn test_page<const P: usize>(
        &self,
        kernels: impl Kernels,
        (ShortPage(lines), test): (ShortPage<'_>, &ShortTest),
    ) -> u64 {
        let shape = self.shape.fix_layout::<P>();
        let head_length = shape.count_components()[HEAD] / 8;
        let (signs, scalar_lines) = lines.split_at(self.tables.len());
        let head_sums = kernels.sum_table_entries(&signs[..head_length], &self.tables);
        let tail_sums = match P {
            MIXED => kernels.sum_table_entries(&signs[head_length..], &self.tables[head_length..]),
            _ => [0; 64],
        };
        let mut pairs = [[0_u16; 32]; 4];
        for index in 0..2 + shape.count_parts() {
            pairs[index] = bytemuck::cast(kernels.load_shared_line(&scalar_lines[index]));
        }
        let (mut rejected, sum_origins, test) = (0, self.sum_origins, *test);
        for half in 0..2 {
            let mut slacks = [0.0; 32];
            for lane in 0..32 {
                let get_scalar = |index: usize| pairs[index][lane] >> (8 * half) & 0xff;
                let scalars = [get_scalar(0), get_scalar(1), get_scalar(2), get_scalar(3)];
                let sums = [head_sums[32 * half + lane], tail_sums[32 * half + lane]];
                slacks[lane] = Self::compute_slack::<P>(sum_origins, &test, sums, scalars);
            }
            for (index, group) in slacks.as_chunks::<GROUP_SIZE>().0.iter().enumerate() {
                let bits = u64::from(kernels.find_lanes_below(group, 0.0));
                rejected |= bits << (32 * half + GROUP_SIZE * index);
            }
        }
        !rejected
    }
}

/// Returns, for each value of four sign bits, the scaled magnitudes of the `weights` with the opposite signs.
fn create_table(weights: &[i32], entry_scale: f32) -> [u8; 16] {
    let mut sums = [0; 16];
    for (index, &weight) in weights.iter().enumerate() {
        for (signs, sum) in sums.iter_mut().enumerate() {
            *sum += i32::from((signs >> index & 1 == 1) != (weight < 0)) * weight.abs();
        }
    }
    sums.map(|sum| round_to_integer(sum as f32 * entry_scale) as u8)
}

struct TestTask<'a, GetPage> {
    query: &'a ShortQuery,
    get_page: GetPage,
    masks: &'a mut [u64],
}

impl<'a, GetPage: FnMut(usize) -> (ShortPage<'a>, &'a ShortTest)> KernelTask
    for TestTask<'_, GetPage>
{
    type Output = ();

    #[inline(always)]
    fn run(mut self, kernels: impl Kernels) {
        for (index, mask) in self.masks.iter_mut().enumerate() {
            let page = (self.get_page)(index);
            *mask = match self.query.shape.layout {
                CodeLayout::Uniform => self.query.test_page::<UNIFORM>(kernels, page),
                CodeLayout::Mixed => self.query.test_page::<MIXED>(kernels, page),
            };
        }
    }
}
