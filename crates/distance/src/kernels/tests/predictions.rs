//! The predicted errors of estimates, against the exact distances.

use super::{METRICS, compute_distance, compute_on_all_sets};
use crate::CodeLayout::{Mixed, Uniform};
use crate::{
    CodeLine, CodeQuery, CodeShape, CodeSum, DistancePredictions, EncodeScratch, Quantizer,
    TrainingSample,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use vecgraft_model::{ElementType, Metric, VectorFormat};

/// The variance of element `i` is `(1 + i)^-decay`.
fn generate_vector(dimension: u32, decay: f32, rng: &mut SmallRng) -> Vec<f32> {
    let generate_value =
        |index| rng.sample::<f32, _>(StandardNormal) * (index as f32).powf(-decay / 2.0);
    (1..=dimension).map(generate_value).collect()
}

/// Returns the root mean square of the errors in predicted deviations, and checks the lower bounds.
fn measure_errors(
    quantizer: &Quantizer,
    metric: Metric,
    query_vector: &[u8],
    vectors: &[u8],
) -> f32 {
    let (format, line_count) = (quantizer.get_format(), quantizer.get_line_count());
    let indexes = Vec::from_iter(0..(vectors.len() / query_vector.len()) as u32);
    let [means, deviations, lower_bounds] = compute_on_all_sets(|| {
        let (scratch, query) = (&mut EncodeScratch::default(), &mut CodeQuery::default());
        let lines = vec![CodeLine::default(); indexes.len() * line_count];
        let get_code = |index: u32| &lines[index as usize * line_count..][..line_count];
        quantizer.encode_vectors(vectors, scratch, |index| get_code(index as u32));
        quantizer.prepare_query(query_vector, metric, scratch, query);
        let (mut estimates, mut predictions) = (Vec::new(), DistancePredictions::default());
        query.estimate_distances(&indexes, get_code, &mut estimates);
        query.predict_distances(lines.chunks(line_count).zip(estimates), &mut predictions);
        [
            predictions.means,
            predictions.deviations,
            predictions.lower_bounds,
        ]
    });
    let (mut square_sum, mut violation_count) = (0.0, 0);
    for (index, vector) in vectors.chunks(query_vector.len()).enumerate() {
        let distance = compute_distance(metric, format, query_vector, vector);
        square_sum += ((means[index] - distance) / deviations[index]).powi(2);
        violation_count += usize::from(distance < lower_bounds[index]);
    }
    assert!(violation_count <= 1, "violation_count is {violation_count}");
    (square_sum / indexes.len() as f32).sqrt()
}

/// The basis holds the whole vectors. Their spectrum need not be that of the sample.
#[test]
fn predict_the_quantization_noise_at_every_distance() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let uniform_shapes = [(240, Uniform, 2), (120, Uniform, 1), (370, Uniform, 3)];
    let shapes = [
        uniform_shapes,
        [(360, Mixed, 2), (168, Mixed, 1), (500, Mixed, 3)],
    ]
    .concat();
    for (metric, (dimension, layout, line_count)) in METRICS.into_iter().cycle().zip(shapes) {
        let format = VectorFormat {
            element_type: ElementType::Float32,
            dimension,
        };
        let sample = Vec::from_iter((0..1000).flat_map(|_| generate_vector(dimension, 1.0, rng)));
        let sample = TrainingSample::new(metric, format, bytemuck::cast_slice(&sample));
        let quantizer = sample.train_quantizer(CodeShape { layout, line_count });
        for (decay, cosine) in [
            (1.0, 0.0),
            (1.0, 0.7),
            (1.0, 0.95),
            (0.0, 0.7),
            (2.0, 0.7_f32),
        ] {
            let query = generate_vector(dimension, decay, rng);
            let noise =
                Vec::from_iter((0..200).flat_map(|_| generate_vector(dimension, decay, rng)));
            let mix = |(value, noise)| cosine * value + (1.0 - cosine * cosine).sqrt() * noise;
            let vectors = Vec::from_iter(query.iter().cycle().zip(noise).map(mix));
            let [query, vectors] = [&query, &vectors].map(|values| bytemuck::cast_slice(values));
            let ratio = measure_errors(&quantizer, metric, query, vectors);
            assert!(
                (0.55..1.2).contains(&ratio),
                "{metric:?}, {layout:?}, decay {decay}, cosine {cosine}: the errors are {ratio} deviations"
            );
        }
    }
}

#[test]
fn estimate_the_distance_to_the_mean_of_codes() {
    const VECTOR_COUNT: usize = 20;
    let rng = &mut SmallRng::seed_from_u64(6);
    for (dimension, layout) in [(240, Uniform), (350, Mixed)] {
        let format = VectorFormat {
            element_type: ElementType::Float32,
            dimension,
        };
        let values = Vec::from_iter((0..500).flat_map(|_| generate_vector(dimension, 1.0, rng)));
        let sample = TrainingSample::new(Metric::L2, format, bytemuck::cast_slice(&values));
        let quantizer = sample.train_quantizer(CodeShape {
            layout,
            line_count: 2,
        });
        let vectors = values.chunks(dimension as usize).take(VECTOR_COUNT);
        let compute_mean = |index: usize| {
            vectors
                .clone()
                .map(|vector| vector[index] / VECTOR_COUNT as f32)
                .sum()
        };
        let mean: Vec<f32> = (0..dimension as usize).map(compute_mean).collect();
        let [estimate, squared_norm] = compute_on_all_sets(|| {
            let (scratch, query) = (&mut EncodeScratch::default(), &mut CodeQuery::default());
            let (code, mut sum, mut estimates) =
                (vec![CodeLine::default(); 2], CodeSum::default(), Vec::new());
            for vector in vectors.clone() {
                quantizer.encode_vector(bytemuck::cast_slice(vector), scratch, &code);
                sum.add_code(&code);
            }
            sum.write_mean(&code);
            quantizer.prepare_query(bytemuck::cast_slice(&mean), Metric::L2, scratch, query);
            query.estimate_distances(&[0], |_| &code, &mut estimates);
            [estimates[0], query.compute_norm().powi(2)]
        });
        assert!(
            estimate.abs() < 0.1 * squared_norm,
            "{layout:?}: estimate {estimate}, squared_norm {squared_norm}"
        );
    }
}
