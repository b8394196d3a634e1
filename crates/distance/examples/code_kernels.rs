//! Times the operations on cached codes of each shape, as the best of many short runs.
//!
//! ```text
//! VECGRAFT_INSTRUCTION_SET=avx2 cargo run --release -p vecgraft-distance --example code_kernels
//! ```

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;
use vecgraft_distance::CodeLayout::{Mixed, Uniform};
use vecgraft_distance::*;
use vecgraft_model::{Compression, ElementType, Metric, VectorFormat};

const CODE_COUNT: usize = 96;
const FORMAT: VectorFormat = VectorFormat {
    element_type: ElementType::Float32,
    dimension: 768,
};

fn print_time(name: &str, item_count: usize, mut run_operation: impl FnMut()) {
    const CALL_COUNT: usize = 8;
    let measure_run = |_| {
        let start = Instant::now();
        (0..CALL_COUNT).for_each(|_| run_operation());
        start.elapsed()
    };
    let best = (0..200).map(measure_run).min().unwrap_or_default();
    print!(
        "  {name} {:.1}",
        best.as_secs_f64() * 1e9 / (CALL_COUNT * item_count) as f64
    );
}

fn main() {
    let mut rng = SmallRng::seed_from_u64(1);
    let value_count = CODE_COUNT * FORMAT.dimension as usize;
    let values = Vec::from_iter((0..value_count).map(|_| rng.random_range(-1.0..1.0_f32)));
    let vectors: &[u8] = bytemuck::cast_slice(&values);
    let vector = &vectors[..FORMAT.get_byte_count()];
    let sample = TrainingSample::new(Metric::L2, FORMAT, vectors);
    let indexes = Vec::from_iter(0..CODE_COUNT as u32);
    let (scratch, query) = (&mut EncodeScratch::default(), &mut CodeQuery::default());
    let (estimates, predictions) = (&mut Vec::new(), &mut DistancePredictions::default());
    let matrix = &mut CodeMatrix::default();
    for (layout, line_count) in [
        (Uniform, 1),
        (Mixed, 1),
        (Uniform, 2),
        (Mixed, 2),
        (Uniform, 3),
    ] {
        let quantizer = sample.train_quantizer(CodeShape { layout, line_count });
        let lines = vec![CodeLine::default(); CODE_COUNT * line_count];
        let get_code = |index: usize| &lines[index * line_count..][..line_count];
        print!("{layout:?} × {line_count}, ns:");
        print_time("encode", 16, || {
            quantizer.encode_vectors(&vectors[..16 * vector.len()], scratch, get_code)
        });
        print_time("set_code", 1, || {
            query.set_code(black_box(get_code(0)), Measure::L2)
        });
        print_time("prepare_query", 1, || {
            quantizer.prepare_query(vector, Measure::L2, scratch, query)
        });
        print_time("estimate", CODE_COUNT, || {
            query.estimate_distances(&indexes, |index| get_code(index as usize), estimates)
        });
        print_time("predict", CODE_COUNT, || {
            query.predict_distances(
                lines.chunks(line_count).zip(estimates.iter().copied()),
                predictions,
            )
        });
        print_time("load_matrix", CODE_COUNT, || {
            matrix.load_codes(line_count, CODE_COUNT, |index| {
                &lines[index * line_count..][..line_count]
            })
        });
        print_time("pairs_of_32", 1, || {
            matrix.load_codes(line_count, 32, |index| {
                &lines[index * line_count..][..line_count]
            });
            for row in (0..32).step_by(4) {
                matrix.compute_rows([row, row + 1, row + 2, row + 3], Measure::L2);
            }
        });
        let fine_quantizer = Arc::new(FineQuantizer::new(&quantizer, Compression::Sq4));
        let code = Vec::from_iter(get_code(0).iter().flat_map(CodeLine::load_bytes));
        let fine_scratch = &mut FineScratch::default();
        let fine_code = &mut vec![0; FineQuantizer::count_code_bytes(FORMAT, Compression::Sq4)];
        print_time("fine_encode", 1, || {
            fine_quantizer.encode_vector(vector, &code, fine_scratch, fine_code)
        });
        let prepare_fine_query = || fine_quantizer.prepare_query(vector, Metric::L2);
        print_time("fine_query", 1, || drop(black_box(prepare_fine_query())));
        let fine_query = prepare_fine_query();
        print_time("fine_distance", 1, || {
            black_box(fine_query.compute_distance(&code, fine_code));
        });
        println!();
    }
}
