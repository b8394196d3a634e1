//! Times estimates, listings and row checks on an index of 20M rows, without a store.
//!
//! Usage: cargo run --release -p vecgraft-filter --example measure_evaluation

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use roaring::RoaringBitmap;
use std::hint::black_box;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::time::Instant;
use vecgraft_filter::*;
use vecgraft_model::{FieldDefinition, FieldKind, Filter, IndexDefinition};

const SEGMENT_COUNT: usize = 77;
const VALUE_COUNT: u32 = 1_000_000;
const QUERY_COUNT: usize = 41;
const CHECKED_ROW_COUNT: usize = 20_000;

/// The fields are named `0`, `1` (NUMERIC) and `2` (TAG).
#[derive(Clone)]
struct Document([String; 3]);

impl DocumentFields for Document {
    fn get_key(&self) -> &[u8] {
        self.0[0].as_bytes()
    }

    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        Some(self.0[usize::from(identifier[0] - b'0')].as_bytes())
    }

    fn has_vector(&self, _: &[u8]) -> bool {
        false
    }
}

struct Reader(Arc<FilterIndex>);

impl IndexReader for Reader {
    fn get_index(&self) -> Option<&FilterIndex> {
        Some(&self.0)
    }

    fn visit_values(&self, _: &[u32], _: &[u8], _: impl FnMut(&[u8]) -> ControlFlow<()>) {
        unreachable!("no filter of this benchmark reads a document");
    }

    fn get_range_matches(&self, _: usize) -> Option<&RoaringBitmap> {
        None
    }

    fn check_cancellation(&mut self) {}
}

fn create_definition() -> IndexDefinition {
    let tag_kind = FieldKind::Tag {
        separator: b',',
        is_case_sensitive: false,
    };
    let create_field = |(index, kind): (usize, _)| FieldDefinition {
        identifier: index.to_string().into(),
        attribute: index.to_string().into(),
        kind,
        options: Default::default(),
    };
    let kinds = [FieldKind::Numeric, FieldKind::Numeric, tag_kind];
    IndexDefinition {
        name: "index".into(),
        prefixes: Vec::new(),
        fields: kinds.into_iter().enumerate().map(create_field).collect(),
        skips_initial_scan: false,
        options: Default::default(),
    }
}

fn generate_document(random: &mut SmallRng) -> Document {
    let zipf_rank = 10_000_f64.powf(random.random()) as u32;
    let [first, second] = [(); 2].map(|()| random.random_range(0..VALUE_COUNT));
    Document([first, second, zipf_rank].map(|number| number.to_string()))
}

/// Returns a conjunction of `range_count` ranges, or without one a tag, that `fraction` of the rows match.
fn generate_filter(random: &mut SmallRng, range_count: u32, fraction: f64) -> Filter {
    if range_count == 0 {
        let zipf_rank = (1.0 / (fraction * 10_000_f64.ln())).round();
        return Filter::Tag {
            attribute: "2".into(),
            tags: vec![zipf_rank.to_string().into()],
        };
    }
    let width = f64::from(VALUE_COUNT) * fraction.powf(1.0 / f64::from(range_count));
    let generate_range = |index: u32| {
        let start = random
            .random_range(0.0..f64::from(VALUE_COUNT) - width)
            .round();
        Filter::Numeric {
            attribute: index.to_string().into(),
            lower: Bound::Included(start),
            upper: Bound::Excluded(start + width),
        }
    };
    Filter::And((0..range_count).map(generate_range).collect())
}

fn measure_median_us(filters: &[CompiledFilter], mut evaluate: impl FnMut(&CompiledFilter)) -> f64 {
    let mut times = Vec::from_iter(filters.iter().map(|filter| {
        let start = Instant::now();
        evaluate(filter);
        start.elapsed()
    }));
    times.select_nth_unstable(filters.len() / 2).1.as_secs_f64() * 1e6
}

fn main() {
    let (definition, random) = (
        Arc::new(create_definition()),
        &mut SmallRng::seed_from_u64(1),
    );
    let mut index = FilterIndex::new(definition.clone(), None);
    for segment_index in 0..SEGMENT_COUNT {
        let documents = get_segment_rows(segment_index).map(|row| (row, generate_document(random)));
        index.insert_segment(index.build_segment(segment_index, documents.collect()));
    }
    let (row_count, reader) = (index.get_document_count() as u32, &mut Reader(index));
    let random_rows = Vec::from_iter(
        (0..QUERY_COUNT * CHECKED_ROW_COUNT).map(|_| random.random_range(0..row_count)),
    );
    for (name, range_count) in [("tag", 0), ("range", 1), ("two ranges", 2)] {
        for fraction in [0.0001, 0.001, 0.01, 0.1] {
            let filters = [(); QUERY_COUNT].map(|()| {
                let filter = generate_filter(random, range_count, fraction);
                CompiledFilter::compile_filter(&filter, &definition)
                    .expect("the filter must be valid")
            });
            let estimate_us = measure_median_us(&filters, |filter| {
                black_box(filter.estimate_match_count(reader));
            });
            let (mut rows, mut row_groups) = (Vec::new(), random_rows.chunks(CHECKED_ROW_COUNT));
            let listing_us = measure_median_us(&filters, |filter| {
                for segment_index in 0..SEGMENT_COUNT {
                    rows.clear();
                    filter.append_matches(reader, segment_index, |row| row, &mut rows);
                }
            });
            let check_us = measure_median_us(&filters, |filter| {
                row_groups.next().unwrap_or_default().clone_into(&mut rows);
                filter.retain_matches(reader, &mut rows, |row| row);
            });
            let check_ns = check_us * 1e3 / CHECKED_ROW_COUNT as f64;
            println!(
                "{name:10} {fraction:6}: estimate {estimate_us:5.1} us, listing {listing_us:6.0} us, check {check_ns:4.1} ns"
            );
        }
    }
}
