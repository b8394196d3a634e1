//! The errors of distances from fine codes.

use super::stored_quantizers::{generate_values, generate_vectors};
use super::*;
use crate::{CodeLayout, FineDistance, FineQuantizer, FineScratch, Quantizer};
use std::sync::Arc;
use vecgraft_model::Compression;
use xxhash_rust::xxh3::Xxh3Default;

/// Returns the code of `vector`, which has two lines, and its fine code.
fn encode_vector(
    quantizer: &Quantizer,
    fine_quantizer: &FineQuantizer,
    compression: Compression,
    vector: &[u8],
) -> (Vec<u8>, Vec<u8>) {
    let lines = [CodeLine::default(), CodeLine::default()];
    quantizer.encode_vector(vector, &mut EncodeScratch::default(), &lines);
    let code = lines.map(|line| line.load_bytes()).concat();
    let mut fine_code =
        vec![0; FineQuantizer::count_code_bytes(quantizer.get_format(), compression)];
    fine_quantizer.encode_vector(vector, &code, &mut FineScratch::default(), &mut fine_code);
    (code, fine_code)
}

/// Returns the distances from `query` to `vectors`, which must be equal on all instruction sets.
fn measure_fine_codes(
    (metric, format, compression, layout): (Metric, VectorFormat, Compression, CodeLayout),
    sample: &[u8],
    query: &[u8],
    vectors: &[u8],
) -> Vec<FineDistance> {
    let shape = CodeShape {
        layout,
        line_count: 2,
    };
    let quantizer = TrainingSample::new(metric, format, sample).train_quantizer(shape);
    let fine_quantizer = Arc::new(FineQuantizer::new(&quantizer, compression));
    compute_on_all_sets(|| {
        let query = fine_quantizer.prepare_query(query, metric);
        let measure_vector = |vector| {
            let (code, fine_code) = encode_vector(&quantizer, &fine_quantizer, compression, vector);
            query.compute_distance(&code, &fine_code)
        };
        let vectors = vectors.chunks(format.get_byte_count());
        vectors.map(measure_vector).collect()
    })
}

#[test]
fn keep_fine_distances_within_the_documented_error_on_all_sets() {
    let mut rng = SmallRng::seed_from_u64(11);
    let formats = [
        (ElementType::Float32, 33),
        (ElementType::Float16, 200),
        (ElementType::BFloat16, 770),
    ];
    for ((element_type, dimension), metric) in formats.into_iter().zip(METRICS) {
        let format = VectorFormat {
            element_type,
            dimension,
        };
        let mut generate_vectors =
            |count| Vec::from_iter((0..count).flat_map(|_| generate_vector(format, 0.0, &mut rng)));
        let (sample, vectors) = (generate_vectors(300), generate_vectors(100));
        let (query, origin) = (
            &vectors[..format.get_byte_count()],
            vec![0; vectors.len() / 100],
        );
        let compute_length =
            |left, right| compute_reference_distance(Metric::L2, format, left, right).sqrt();
        for (compression, layout, factor) in [
            (Compression::Sq4, Uniform, 0.1),
            (Compression::Sq4, Mixed, 0.1),
            (Compression::Sq8, Mixed, 0.01),
        ] {
            let options = (metric, format, compression, layout);
            let distances = measure_fine_codes(options, &sample, query, &vectors);
            let pairs = distances.iter().zip(vectors.chunks(query.len())).skip(1);
            let mut standardized_sum = 0.0;
            let squared_errors = pairs.map(|(fine, vector)| {
                let expected = compute_reference_distance(metric, format, query, vector);
                let error = f64::from(fine.distance) - expected;
                standardized_sum += (error / f64::from(fine.deviation)).powi(2);
                let scale = match metric {
                    Metric::L2 => 2.0 * expected.sqrt() * compute_length(vector, &origin),
                    Metric::Cosine => (2.0 * expected).sqrt(),
                    Metric::InnerProduct => {
                        compute_length(query, &origin) * compute_length(vector, &origin)
                    }
                };
                (error / scale).powi(2) * f64::from(dimension)
            });
            let error = (squared_errors.sum::<f64>() / 99.0).sqrt();
            assert!(error < factor, "{options:?}: the error is {error}");
            let ratio = (standardized_sum / 99.0).sqrt();
            assert!(
                (0.75..1.25).contains(&ratio),
                "{options:?}: the error is {ratio} times the deviation"
            );
            let own_distance = distances[0].distance;
            assert!(
                metric == Metric::InnerProduct || own_distance < 1e-4 * distances[1].distance,
                "{options:?}: a vector is at {own_distance} from itself"
            );
        }
    }
}

#[test]
fn measure_fine_codes_of_sparse_and_extreme_vectors() {
    let format = VectorFormat {
        element_type: ElementType::Float32,
        dimension: 300,
    };
    let mut rng = SmallRng::seed_from_u64(12);
    let sample = Vec::from_iter((0..300).flat_map(|_| generate_vector(format, 0.0, &mut rng)));
    let create_vector = |(index, value): (usize, f32)| {
        let values = (0..300).map(|other| if other == index { value } else { 0.0 });
        Vec::from_iter(values.flat_map(f32::to_le_bytes))
    };
    let query = create_vector((0, 10.0));
    let values = [1e-42, 1.0, -10.0, 1e15, 1e30, f32::MAX];
    let vectors = Vec::from_iter(values.into_iter().enumerate().flat_map(create_vector));
    for metric in [Metric::L2, Metric::Cosine] {
        let options = (metric, format, Compression::Sq4, Mixed);
        let distances = measure_fine_codes(options, &sample, &query, &vectors);
        for (distance, vector) in
            (distances.iter().map(|fine| fine.distance)).zip(vectors.chunks(query.len()))
        {
            let expected = compute_distance(metric, format, &query, vector);
            assert!(
                distance == expected || (distance - expected).abs() <= 0.04 * expected.max(1e-3),
                "{metric:?}: distance is {distance}: expected {expected}"
            );
        }
    }
}

/// Nodes of all architectures and versions compute the fine codes of inserts themselves.
#[test]
fn keep_the_fine_codes_and_distances_of_a_fixed_quantizer() {
    let format = VectorFormat {
        element_type: ElementType::Float32,
        dimension: 770,
    };
    let (vectors, center) = (generate_vectors(format), vec![0.001; 770]);
    let shape = CodeShape {
        layout: Mixed,
        line_count: 2,
    };
    let rows = Vec::from_iter(generate_values(6 * 64 * 770, 4).map(|value| value / 16.0));
    let hash_outputs = || {
        let mut hasher = Xxh3Default::new();
        for (metric, compression) in
            METRICS
                .into_iter()
                .zip([Compression::Sq4, Compression::Sq8, Compression::Sq4])
        {
            let quantizer = Quantizer::new(metric, format, shape, center.clone(), &rows);
            let fine_quantizer = Arc::new(FineQuantizer::new(&quantizer, compression));
            let query = fine_quantizer.prepare_query(&vectors[3080..6160], metric);
            for vector in vectors.chunks(format.get_byte_count()) {
                let (code, fine_code) =
                    encode_vector(&quantizer, &fine_quantizer, compression, vector);
                hasher.update(&fine_code);
                hasher.update(
                    &query
                        .compute_distance(&code, &fine_code)
                        .distance
                        .to_le_bytes(),
                );
            }
        }
        hasher.digest()
    };
    assert_eq!(compute_on_all_sets(hash_outputs), 0xddd0b976212675dd);
}
