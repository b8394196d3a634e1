//! A search without a pinned version, during which codes of another length replace those that it began with.

use crate::harness::{Generator, Table, Vector, create_options, create_query};
use std::sync::Once;
use vecgraft_graph::{SearchQuery, SearchScratch, VectorSource};
use vecgraft_model::{Metric, SlotIndex};

const DIMENSION: usize = 192;

/// Inserts `new_vectors` at the first read, until the codes have another length.
struct SwitchingSource<'a> {
    table: &'a Table,
    new_vectors: Vec<Vector>,
    first_read: Once,
}

impl VectorSource for SwitchingSource<'_> {
    fn read_vector<'a>(&'a self, node: SlotIndex, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        self.first_read.call_once(|| {
            let (table, code_bytes) = (self.table, self.table.graph.get_code_bytes());
            let has_switched = self.new_vectors.chunks(1000).any(|vectors| {
                table.write_batch(vectors, &[]);
                table.finish_pending_work();
                table.graph.get_code_bytes() != code_bytes
            });
            assert!(has_switched, "code_bytes is still {code_bytes}");
        });
        self.table.vectors.read_vector(node, buffer)
    }
}

#[test]
fn escalate_with_the_codes_of_the_first_stage() {
    let (mut generator, table) = (
        Generator::new(DIMENSION as u32, 1),
        Table::new(create_options(DIMENSION as u32, Metric::L2)),
    );
    let mut vectors = generator.generate_vectors(34_000);
    // The codes cannot rank these near-duplicates, so their search escalates.
    let center = vectors[0].clone();
    for vector in vectors.iter_mut().step_by(34) {
        *vector = generator.generate_noise(DIMENSION, 0.01);
        (vector.iter_mut().zip(&center)).for_each(|(value, center)| *value += center);
    }
    table.insert_vectors(&vectors, 2000);
    table.finish_pending_work();
    let source = &SwitchingSource {
        table: &table,
        new_vectors: Vec::from_iter((0..12_000).map(|_| generator.generate_noise(DIMENSION, 1.0))),
        first_read: Once::new(),
    };
    let query = SearchQuery {
        distance_margin: 0.26,
        checks_hits: true,
        ..create_query(&vectors[34], 10, 64)
    };
    let scratch = &mut SearchScratch::default();
    assert_eq!(table.graph.search(query, source, scratch)[0].distance, 0.0);
    assert!(scratch.get_costs().is_exact);
}
