//! Prints the recall and the work of searches at the least default effort, without calibration.
//!
//! Usage: `recall-matrix GRAPH_DIRECTORY DATASET...`, with the files of `generate.py`. A graph is
//! built only if `GRAPH_DIRECTORY` lacks it, so one version can search the graphs of another.

use rayon::prelude::*;
use std::path::Path;
use vecgraft_distance::ExactQuery;
use vecgraft_graph::{Graph, SearchMethod, SearchQuery, SearchScratch, SearchWork, VectorSource};
use vecgraft_model::{ElementType, Metric, SlotIndex, VectorAlgorithm, VectorFormat, VectorOptions};

const BATCH_SIZE: usize = 500;
const QUERY_COUNT: usize = 100;
const RESULT_COUNT: usize = 10;
const MATCH_PERCENTS: [u32; 3] = [100, 90, 40];

struct Dataset {
    options: VectorOptions,
    /// The first `deleted_count` vectors are deleted while the last ones are inserted.
    deleted_count: usize,
    vector_count: usize,
    /// The vectors, followed by sets of `QUERY_COUNT` queries.
    bytes: Vec<u8>,
}

impl VectorSource for Dataset {
    fn read_vector<'a>(&'a self, node: SlotIndex, _: &'a mut Vec<u8>) -> &'a [u8] {
        self.get_row(node.to_index())
    }
}

impl Dataset {
    fn read_file(path: &Path) -> Self {
        let mut header = std::fs::read(path).unwrap();
        let bytes = header.split_off(16);
        let [metric, dimension, vector_count, deleted_count]: [u32; 4] =
            bytemuck::pod_read_unaligned(&header);
        let options = VectorOptions {
            algorithm: VectorAlgorithm::Graph,
            format: VectorFormat {
                element_type: ElementType::Float32,
                dimension,
            },
            metric: [Metric::L2, Metric::InnerProduct, Metric::Cosine][metric as usize],
            target_recall: 0.97,
            m: None,
            ef_construction: None,
            compression: None,
            ef_runtime: None,
        };
        Self {
            options,
            deleted_count: deleted_count as usize,
            vector_count: vector_count as usize,
            bytes,
        }
    }

    fn get_row(&self, index: usize) -> &[u8] {
        let row_bytes = self.options.format.get_byte_count();
        &self.bytes[index * row_bytes..][..row_bytes]
    }

    fn build_graph(&self) -> Graph {
        let graph = Graph::new(&self.options);
        let nodes = Vec::from_iter((0..self.vector_count as u32).map(SlotIndex));
        let (first_nodes, later_nodes) = nodes.split_at(self.vector_count - self.deleted_count);
        for inserts in first_nodes.chunks(BATCH_SIZE) {
            graph.update_nodes(inserts, &[], self).unwrap();
        }
        for (inserts, deletes) in later_nodes.chunks(BATCH_SIZE).zip(nodes.chunks(BATCH_SIZE)) {
            graph
                .update_nodes(inserts, &deletes[..inserts.len()], self)
                .unwrap();
        }
        graph
    }

    /// With `IDLE` in the environment, the graph's background work finishes before it is stored.
    fn load_graph(&self, path: &Path) -> Graph {
        let [header_path, rows_path] =
            ["header", "rows"].map(|name| path.with_added_extension(name));
        let graph = match std::fs::read(&header_path) {
            Ok(header) => {
                let graph = Graph::from_header(&self.options, &header).unwrap();
                let rows = std::fs::read(&rows_path).unwrap();
                graph
                    .import_rows(0..self.vector_count as u32, &rows)
                    .unwrap();
                graph.compute_codes(self);
                graph
            }
            Err(_) => self.build_graph(),
        };
        let is_idle = std::env::var_os("IDLE").is_some();
        while is_idle && graph.has_pending_work() {
            graph.update_nodes(&[], &[], self).unwrap();
        }
        if is_idle || !header_path.exists() {
            let mut rows = Vec::new();
            graph.export_rows(0..self.vector_count as u32, &mut rows);
            std::fs::write(rows_path, rows).unwrap();
            std::fs::write(header_path, graph.export_header()).unwrap();
        }
        graph
    }

    /// Returns the true neighbors found and the work, for each of `MATCH_PERCENTS`.
    fn run_query(&self, graph: &Graph, vector: &[u8]) -> [(usize, SearchWork); 3] {
        let (mut exact_query, scratch) = (ExactQuery::default(), &mut SearchScratch::default());
        exact_query.set_vector(self.options.metric, self.options.format, vector);
        let compute_distance = |index| exact_query.compute_distance(self.get_row(index));
        let all_distances = Vec::from_iter((0..self.vector_count).map(compute_distance));
        let query = SearchQuery {
            vector,
            result_count: RESULT_COUNT,
            effort: 64,
            distance_margin: 0.26,
            ..SearchQuery::default()
        };
        MATCH_PERCENTS.map(|percent| {
            let mut is_match =
                |node: SlotIndex| (node.0.wrapping_mul(0x9e37_79b1) >> 8) % 100 < percent;
            let live_nodes = (self.deleted_count as u32..self.vector_count as u32).map(SlotIndex);
            let matches = Vec::from_iter(live_nodes.filter(|&node| is_match(node)));
            let mut distances =
                Vec::from_iter(matches.iter().map(|node| all_distances[node.to_index()]));
            let max_distance = *distances
                .select_nth_unstable_by(RESULT_COUNT - 1, f32::total_cmp)
                .1;
            // The budget is that of an index of ten times the size, so that few searches scan.
            let budget = matches.len() * 10 / 3;
            let results = match percent {
                100 => Some(graph.search(query, self, scratch)),
                _ => graph.search_filtered(query, &mut is_match, budget, self, scratch),
            };
            let results = (results.map(Vec::from))
                .unwrap_or_else(|| graph.scan(query, &matches, self, scratch).to_vec());
            let hits = results
                .iter()
                .filter(|result| result.distance <= max_distance + 1e-6 * max_distance.abs());
            (hits.count(), scratch.take_work())
        })
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    println!(
        "dataset, query set, code bytes | recall, expansions, codes, vectors, scans for {MATCH_PERCENTS:?}% matches"
    );
    for path in arguments[1..].iter().map(Path::new) {
        let (dataset, name) = (Dataset::read_file(path), path.file_name().unwrap());
        let graph = dataset.load_graph(&Path::new(&arguments[0]).join(name));
        let row_count = dataset.bytes.len() / dataset.options.format.get_byte_count();
        for (set_index, start) in (dataset.vector_count..row_count)
            .step_by(QUERY_COUNT)
            .enumerate()
        {
            let outcomes: Vec<_> = (start..start + QUERY_COUNT)
                .into_par_iter()
                .map(|index| dataset.run_query(&graph, dataset.get_row(index)))
                .collect();
            print!(
                "{:22} {set_index} {:3}",
                name.display(),
                graph.get_code_bytes()
            );
            for filter_index in 0..MATCH_PERCENTS.len() {
                let compute_sum = |get_count: fn((usize, SearchWork)) -> usize| -> usize {
                    outcomes
                        .iter()
                        .map(|outcome| get_count(outcome[filter_index]))
                        .sum()
                };
                print!(
                    " | {:.3} {:4} {:6} {:5} {:3}",
                    compute_sum(|outcome| outcome.0) as f64 / (RESULT_COUNT * QUERY_COUNT) as f64,
                    compute_sum(|(_, work)| work.expansion_count) / QUERY_COUNT,
                    compute_sum(|(_, work)| work.code_count) / QUERY_COUNT,
                    compute_sum(|(_, work)| work.vector_count) / QUERY_COUNT,
                    compute_sum(|(_, work)| usize::from(
                        work.method >= Some(SearchMethod::CodeScan)
                    )),
                );
            }
            println!();
        }
    }
}
