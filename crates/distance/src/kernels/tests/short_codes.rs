//! Short codes, alone and in a page.

use super::{METRICS, compute_on_all_sets, encode_elements, generate_vector};
use crate::CodeLayout::{Mixed, Uniform};
use crate::{
    CodeLine, CodeQuery, CodeShape, CodeSum, EncodeScratch, Measure, Quantizer, ShortEncoder,
    ShortPage, ShortQuery, TrainingSample,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::AtomicU8;
use vecgraft_model::{ElementType, Metric, VectorFormat};

const MEMBER_COUNT: usize = 256;
const MARGIN: f32 = 2.0;

struct Cell {
    shape: CodeShape,
    codes: Vec<Vec<CodeLine>>,
    centroid: Vec<CodeLine>,
    radius: f32,
}

fn estimate_distances(query: &CodeQuery, codes: &[Vec<CodeLine>]) -> Vec<f32> {
    let (indexes, mut estimates) = (Vec::from_iter(0..codes.len() as u32), Vec::new());
    query.estimate_distances(&indexes, |index| &codes[index as usize], &mut estimates);
    estimates
}

impl Cell {
    fn new(quantizer: &Quantizer, vectors: &[Vec<u8>]) -> Self {
        let create_code = || vec![CodeLine::default(); quantizer.get_line_count()];
        let (centroid, mut sum, mut query) =
            (create_code(), CodeSum::default(), CodeQuery::default());
        let codes = Vec::from_iter(vectors.iter().map(|vector| {
            let code = create_code();
            quantizer.encode_vector(vector, &mut EncodeScratch::default(), &code);
            sum.add_code(&code);
            code
        }));
        sum.write_mean(&centroid);
        query.set_code(&centroid, Measure::L2);
        let mut distances = estimate_distances(&query, &codes);
        distances.sort_by(f32::total_cmp);
        Self {
            shape: quantizer.get_shape(),
            radius: distances[codes.len() / 2].sqrt(),
            codes,
            centroid,
        }
    }

    /// Returns whether each member passes the test with `get_threshold(index)`, alone and in its page.
    fn test_members(&self, query: &CodeQuery, get_threshold: impl Fn(usize) -> f32) -> Vec<bool> {
        let (mut encoder, mut short_query) = (ShortEncoder::default(), ShortQuery::default());
        encoder.set_centroid(&self.centroid, self.radius);
        short_query.set_query(query, MARGIN);
        let distance = estimate_distances(query, std::slice::from_ref(&self.centroid))[0];
        let bytes =
            Vec::from_iter((0..64 * self.shape.count_short_bytes()).map(|_| AtomicU8::new(0)));
        let test_member = |(index, code): (usize, &Vec<CodeLine>)| {
            let slack = get_threshold(index) - distance;
            let test = short_query.create_test((&self.centroid, self.radius), slack, 0.0);
            let (page, short_code, masks) =
                (ShortPage::new(&bytes), encoder.encode_code(code), &mut [0]);
            page.store_code(index % 64, short_code);
            short_query.test_pages(|_| (page, &test), masks);
            let is_accepted = short_query.test_code(&test, short_code);
            assert_eq!(masks[0] >> (index % 64) & 1 == 1, is_accepted);
            is_accepted
        };
        self.codes.iter().enumerate().map(test_member).collect()
    }
}

fn prepare_query(quantizer: &Quantizer, vector: &[u8], metric: Metric) -> CodeQuery {
    let mut query = CodeQuery::default();
    quantizer.prepare_query(vector, metric, &mut EncodeScratch::default(), &mut query);
    query
}

fn create_format(dimension: u32) -> VectorFormat {
    VectorFormat {
        element_type: ElementType::Float32,
        dimension,
    }
}

#[test]
fn accept_codes_at_the_threshold_and_reject_farther_ones_on_every_instruction_set() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for (dimension, layout, line_count) in [
        (40, Uniform, 1),
        (128, Uniform, 1),
        (300, Uniform, 2),
        (128, Mixed, 1),
        (400, Mixed, 3),
    ] {
        let format = create_format(dimension);
        let sample = Vec::from_iter((0..600).map(|_| generate_vector(format, 0.0, rng))).concat();
        let center = Vec::from_iter((0..dimension).map(|_| rng.random_range(-1.0..1.0_f32)));
        let vectors = Vec::from_iter((0..MEMBER_COUNT).map(|_| {
            let scale = rng.random_range(0.6..1.3_f32);
            let add_noise = |value: &f32| value + scale * rng.random_range(-1.0..1.0_f32);
            encode_elements(format, center.iter().map(add_noise))
        }));
        let vector = generate_vector(format, 0.0, rng);
        for metric in METRICS {
            let shape = CodeShape { layout, line_count };
            let quantizer = TrainingSample::new(metric, format, &sample).train_quantizer(shape);
            let (cell, query) = (
                Cell::new(&quantizer, &vectors),
                prepare_query(&quantizer, &vector, metric),
            );
            let estimates = estimate_distances(&query, &cell.codes);
            let mean = estimates.iter().sum::<f32>() / MEMBER_COUNT as f32;
            let squares = estimates.iter().map(|estimate| (estimate - mean).powi(2));
            let deviation = (squares.sum::<f32>() / MEMBER_COUNT as f32).sqrt();
            let counts = [0.0, 4.0].map(|deviation_count| {
                let get_threshold = |index: usize| estimates[index] - deviation_count * deviation;
                let results = compute_on_all_sets(|| cell.test_members(&query, get_threshold));
                results
                    .into_iter()
                    .filter(|&is_accepted| is_accepted)
                    .count()
            });
            assert!(
                counts[0] > MEMBER_COUNT * 94 / 100 && counts[1] < MEMBER_COUNT / 16,
                "{metric:?} {dimension} {shape:?}: counts are {counts:?}"
            );
        }
    }
}

#[test]
fn accept_codes_at_the_threshold_in_a_cell_as_narrow_as_their_steps() {
    let (rng, format) = (&mut SmallRng::seed_from_u64(3), create_format(120));
    let sample = Vec::from_iter((0..600).map(|_| generate_vector(format, 0.0, rng))).concat();
    let shape = CodeShape {
        layout: Uniform,
        line_count: 1,
    };
    let quantizer = TrainingSample::new(Metric::L2, format, &sample).train_quantizer(shape);
    let center = Vec::from_iter((0..format.dimension).map(|_| rng.random_range(-1.0..1.0_f32)));
    for scale in [0.05, 0.15, 0.4] {
        let vectors = Vec::from_iter((0..=MEMBER_COUNT).map(|_| {
            let add_noise = |value: &f32| value + scale * rng.random_range(-1.0..1.0_f32);
            encode_elements(format, center.iter().map(add_noise))
        }));
        let cell = Cell::new(&quantizer, &vectors[1..]);
        let query = prepare_query(&quantizer, &vectors[0], Metric::L2);
        let estimates = estimate_distances(&query, &cell.codes);
        let results = cell.test_members(&query, |index| estimates[index]);
        let rejected_count = results.iter().filter(|&&is_accepted| !is_accepted).count();
        assert!(
            rejected_count < MEMBER_COUNT / 16,
            "rejected_count is {rejected_count} at scale {scale}"
        );
    }
}

#[test]
fn accept_codes_at_the_threshold_of_a_query_at_the_center() {
    let (rng, format) = (&mut SmallRng::seed_from_u64(4), create_format(200));
    let sample = Vec::from_iter((0..600).map(|_| generate_vector(format, 0.0, rng)));
    let values: Vec<f32> = bytemuck::pod_collect_to_vec(&sample.concat());
    let dimension = format.dimension as usize;
    let compute_mean = |index| values[index..].iter().step_by(dimension).sum::<f32>() / 600.0;
    let center = encode_elements(format, (0..dimension).map(compute_mean));
    for layout in [Uniform, Mixed] {
        let shape = CodeShape {
            layout,
            line_count: 1,
        };
        let quantizer =
            TrainingSample::new(Metric::L2, format, &sample.concat()).train_quantizer(shape);
        let cell = Cell::new(&quantizer, &sample[..MEMBER_COUNT]);
        let query = prepare_query(&quantizer, &center, Metric::L2);
        let estimates = estimate_distances(&query, &cell.codes);
        let results = cell.test_members(&query, |index| estimates[index]);
        let rejected_count = results.iter().filter(|&&is_accepted| !is_accepted).count();
        assert!(
            rejected_count < MEMBER_COUNT / 64,
            "rejected_count is {rejected_count} for {layout:?}"
        );
    }
}

#[test]
fn accept_a_code_whose_scalars_exceed_their_ranges() {
    let (rng, format) = (&mut SmallRng::seed_from_u64(2), create_format(64));
    let mut vectors = Vec::from_iter((0..MEMBER_COUNT).map(|_| generate_vector(format, 0.0, rng)));
    let shape = CodeShape {
        layout: Uniform,
        line_count: 1,
    };
    let quantizer =
        TrainingSample::new(Metric::L2, format, &vectors.concat()).train_quantizer(shape);
    vectors[0] = generate_vector(format, 5.0, rng);
    let (mut cell, query) = (
        Cell::new(&quantizer, &vectors),
        prepare_query(&quantizer, &vectors[1], Metric::L2),
    );
    let results = compute_on_all_sets(|| cell.test_members(&query, |_| -1000.0));
    assert!(results[0] && !results[1..].contains(&true));
    cell.radius = 0.0;
    assert!(!compute_on_all_sets(|| cell.test_members(&query, |_| -1000.0)).contains(&false));
}
