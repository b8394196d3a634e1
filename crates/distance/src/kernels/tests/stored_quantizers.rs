//! A checkpoint holds a quantizer and a digest of its codes, but not the codes. So a stored quantizer
//! must keep its bytes, its codes and its estimates. Release 0.3.0 computed the expected hashes.

use super::{METRICS, compute_on_all_sets};
use crate::{CodeLine, CodeQuery, DistancePredictions, EncodeScratch, Measure, Quantizer};
use vecgraft_model::{ElementType, Metric, VectorFormat};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

const VECTOR_COUNT: usize = 43;

/// Returns values from −1 to 1 that, unlike those of `rand`, no library version changes.
pub(super) fn generate_values(count: usize, seed: u64) -> impl Iterator<Item = f32> {
    let hashes = (0..count as u64).map(move |index| xxh3_64_with_seed(&index.to_le_bytes(), seed));
    hashes.map(|hash| f32::from(hash as i16) / 32768.0)
}

/// Returns a quantizer as formats 1 to 3 store it. Its basis holds about 80% of a squared norm.
fn encode_stored_quantizer(metric: Metric, format: VectorFormat, line_count: usize) -> Vec<u8> {
    let dimension = format.dimension as usize;
    let center = Vec::from_iter(generate_values(dimension, 1).map(|value| 0.02 * value));
    let line_entry_count = dimension.next_multiple_of(2) * 128;
    let create_entry = |(index, value): (usize, f32)| {
        let is_reserved = index < line_entry_count && index / 2 % 64 >= 60;
        let element = index % line_entry_count / 256 * 2 + index % 2;
        i8::from(!is_reserved && element < dimension) * (127.0 * value) as i8
    };
    let values = generate_values(line_count * line_entry_count, 2);
    let matrix = Vec::from_iter(values.enumerate().map(create_entry));
    let matrix_unit = (0.8 * 3.0 / (128 * line_count - 8) as f32).sqrt() / 127.0;
    postcard::to_stdvec(&(metric, format, center, matrix_unit, matrix)).unwrap()
}

/// The first vector is zero, and the others have norms over four orders of magnitude.
pub(super) fn generate_vectors(format: VectorFormat) -> Vec<u8> {
    let dimension = format.dimension as usize;
    let scale_value = |(index, value): (usize, f32)| match index / dimension {
        0 => 0.0,
        row => value * [1.0, 0.01, 100.0][row % 3],
    };
    let values = generate_values(VECTOR_COUNT * dimension, 3).enumerate();
    super::encode_elements(format, values.map(scale_value))
}

/// Returns the hashes of the codes and of the estimates.
fn hash_outputs(format: VectorFormat, line_count: usize) -> [u64; 2] {
    let (mut code_hasher, mut estimate_hasher) = (Xxh3Default::new(), Xxh3Default::new());
    let vectors = generate_vectors(format);
    let indexes = Vec::from_iter(0..VECTOR_COUNT as u32);
    for metric in METRICS {
        let stored_bytes = encode_stored_quantizer(metric, format, line_count);
        let quantizer: Quantizer = postcard::from_bytes(&stored_bytes).unwrap();
        assert!(postcard::to_stdvec(&quantizer).unwrap() == stored_bytes);

        let lines = vec![CodeLine::default(); VECTOR_COUNT * line_count];
        let get_code = |index: u32| &lines[index as usize * line_count..][..line_count];
        let scratch = &mut EncodeScratch::default();
        quantizer.encode_vectors(&vectors, scratch, |index| get_code(index as u32));
        (lines.iter()).for_each(|line| code_hasher.update(&line.load_bytes()));

        let (mut query, mut outputs) = (CodeQuery::default(), Vec::new());
        let estimate_distances = |query: &CodeQuery| {
            let mut estimates = Vec::new();
            query.estimate_distances(&indexes, get_code, &mut estimates);
            estimates
        };
        for (index, vector) in (0..4).zip(vectors.chunks(format.get_byte_count())) {
            quantizer.prepare_query(vector, metric, scratch, &mut query);
            let (estimates, mut predictions) =
                (estimate_distances(&query), DistancePredictions::default());
            let pairs = lines.chunks(line_count).zip(estimates.iter().copied());
            query.predict_distances(pairs, &mut predictions);
            outputs.extend([estimates, predictions.means]);
            let link_measure = match metric {
                Metric::InnerProduct => Measure::InvertedL2,
                _ => metric.into(),
            };
            query.set_code(get_code(index), link_measure);
            outputs.push(estimate_distances(&query));
        }
        (outputs.iter().flatten()).for_each(|value| estimate_hasher.update(&value.to_le_bytes()));
    }
    [code_hasher.digest(), estimate_hasher.digest()]
}

#[test]
fn keep_the_codes_and_estimates_of_a_stored_quantizer_on_every_instruction_set() {
    use ElementType::{BFloat16, Float16, Float32};
    for (dimension, element_type, line_count, expected) in [
        (33, Float32, 1, [0xf7ca22f9b86c5d0d, 0xc405706fd8ab4c6a]),
        (128, Float16, 1, [0x5a76cbce05d326a8, 0xc28da88175f3bd5c]),
        (768, Float32, 2, [0x5bfc64b0b65cd0dd, 0x91f1ea5230ed0b67]),
        (385, BFloat16, 3, [0x7871cb9983fd6003, 0x63dbd3e58ed45d6d]),
        (1000, Float32, 6, [0x6b9a7427e7137e28, 0x32b79255ce1eccdc]),
    ] {
        let format = VectorFormat {
            element_type,
            dimension,
        };
        let actual = compute_on_all_sets(|| hash_outputs(format, line_count));
        assert_eq!(actual, expected, "{format:?}, line_count {line_count}");
    }
}
