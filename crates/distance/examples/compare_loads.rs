use std::hint::black_box;
use std::time::Instant;
use vecgraft_distance::*;
use vecgraft_model::*;
fn main() {
    for element_type in [
        ElementType::Float32,
        ElementType::Float16,
        ElementType::BFloat16,
    ] {
        for metric in [Metric::L2, Metric::Cosine] {
            print!("{element_type:?} {metric:?}:");
            for dimension in [16, 100, 128, 768] {
                let format = VectorFormat {
                    element_type,
                    dimension,
                };
                let n = format.get_byte_count();
                let count = 131072 / n;
                let all: Vec<u8> = (0..n * count + 64)
                    .map(|i| 0x38 + (i * 7 % 5) as u8)
                    .collect();
                let o = all.as_ptr().align_offset(64);
                let data = &all[o..o + n * count];
                let (mut a, mut b) = (ExactQuery::default(), SharedQuery::default());
                a.set_vector(metric, format, &data[..n]);
                b.set_vector(metric, format, &data[..n]);
                for v in data.chunks(n) {
                    assert_eq!(a.compute_distance(v), b.compute_distance(v.into()));
                }
                let mut best = [u128::MAX; 2];
                for _ in 0..1000 {
                    let t = Instant::now();
                    for v in data.chunks(n) {
                        black_box(black_box(&a).compute_distance(v));
                    }
                    best[0] = best[0].min(t.elapsed().as_nanos());
                    let t = Instant::now();
                    for v in data.chunks(n) {
                        black_box(black_box(&b).compute_distance(v.into()));
                    }
                    best[1] = best[1].min(t.elapsed().as_nanos());
                }
                print!(
                    "  {dimension}: {:.1} {:.1}",
                    best[0] as f64 / count as f64,
                    best[1] as f64 / count as f64
                );
            }
            println!();
        }
    }
}
