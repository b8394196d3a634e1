//! Exact nearest neighbors, each query against the documents that were live at its own position.
//!
//! One pass multiplies all versions by all queries. Liveness and the filter are tested only for a
//! version that would enter a query's result, so they cost almost nothing.

use super::filter::{Filter, FilterKind};
use super::matrix::{PackedMatrix, compute_dot_product};
use super::{Dataset, Metric, Queries};
use crate::history::{ABSENT, Document};
use multiversion::multiversion;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

const BLOCK_ROW_COUNT: usize = 64;
const PROBE_BATCH_SIZE: usize = 2048;
const THRESHOLD_LANE_COUNT: usize = 32;

/// The content of a key during a range of positions.
#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    pub key: u32,
    pub row: u32,
    pub price: u32,
    pub positions: Range<u64>,
}

pub struct Probe<'a> {
    pub query: &'a [f32],
    pub position: u64,
    pub filter: Filter,
    pub neighbor_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    pub key: u32,
    pub distance: f32,
}

/// Returns one version, live at every position, for each document that has a vector.
pub(crate) fn list_versions(documents: &[Document]) -> impl Iterator<Item = Version> {
    let present_documents = (0..)
        .zip(documents)
        .filter(|(_, document)| document.row != ABSENT);
    present_documents.map(|(key, document)| Version {
        key,
        row: document.row,
        price: document.price,
        positions: 0..u64::MAX,
    })
}

/// Returns the probes of the first `query_count` queries, for the versions of `list_versions`.
pub fn create_probes<'a>(
    dataset: &Dataset,
    queries: &'a Queries,
    query_count: u32,
    filter_kind: FilterKind,
    neighbor_count: usize,
) -> Vec<Probe<'a>> {
    let create_probe = |query_index| Probe {
        query: queries.get_vector(query_index),
        position: 0,
        filter: dataset.create_filter(filter_kind, query_index),
        neighbor_count,
    };
    Vec::from_iter((0..query_count.min(queries.get_count())).map(create_probe))
}

/// Returns each probe's neighbors, nearest first. Probes in position order are fastest, because
/// each batch skips the versions outside its range of positions.
pub fn find_exact_neighbors(
    dataset: &Dataset,
    versions: &[Version],
    probes: &[Probe],
) -> Vec<Vec<Neighbor>> {
    let search_batch = |probes: &[Probe]| find_group_neighbors(dataset, versions, &[probes]);
    probes
        .chunks(PROBE_BATCH_SIZE)
        .flat_map(search_batch)
        .flatten()
        .collect()
}

/// Like `find_exact_neighbors` for each of `groups`, which must have the same queries in the same
/// order. They share the multiplication.
pub fn find_group_neighbors(
    dataset: &Dataset,
    versions: &[Version],
    groups: &[&[Probe]],
) -> Vec<Vec<Vec<Neighbor>>> {
    let progress = crate::create_progress_bar("exact search", versions.len() as u64);
    let get_element = |inner: usize, column: usize| groups[0][column].query[inner];
    let queries = PackedMatrix::from_fn(dataset.get_dimension(), groups[0].len(), get_element);
    let positions = groups.iter().copied().flatten().map(|probe| probe.position);
    let (first, last) = (
        positions.clone().min().unwrap_or(0),
        positions.max().unwrap_or(0),
    );
    let is_relevant =
        |version: &&Version| version.positions.start <= last && version.positions.end > first;
    let next_index = AtomicUsize::new(0);
    let scans_by_thread = rayon::broadcast(|_| {
        let create_scan =
            |probes| Scan::new(dataset.spec.metric, probes, queries.get_output_stride());
        let mut scans = Vec::from_iter(groups.iter().copied().map(create_scan));
        let (mut vectors, mut dot_products) = (Vec::new(), Vec::new());
        let chunk_size = 16 * BLOCK_ROW_COUNT;
        while let Some(remainder) =
            versions.get(next_index.fetch_add(chunk_size, Ordering::Relaxed)..)
        {
            let chunk = &remainder[..remainder.len().min(chunk_size)];
            for block in Vec::from_iter(chunk.iter().filter(is_relevant)).chunks(BLOCK_ROW_COUNT) {
                let rows: Vec<u32> = block.iter().map(|version| version.row).collect();
                dataset.fill_vectors(&rows, &mut vectors);
                queries.multiply_rows(&vectors, &mut dot_products);
                let row_data = (vectors.chunks(dataset.get_dimension()))
                    .zip(dot_products.chunks(queries.get_output_stride()));
                for (version, (vector, dot_products)) in block.iter().zip(row_data) {
                    let taxonomy = dataset.get_taxonomy(version.row);
                    let squared_norm = compute_dot_product(vector, vector);
                    for scan in &mut scans {
                        scan.add_version(version, taxonomy, vector, squared_norm, dot_products);
                    }
                }
            }
            progress.inc(chunk.len() as u64);
        }
        scans
    });
    let merge_candidates = |group_index: usize, probe_index: usize| {
        let scans = scans_by_thread.iter().map(|scans| &scans[group_index]);
        let candidates = scans.flat_map(|scan| &scan.candidates[probe_index]);
        let mut neighbors: Vec<Neighbor> = candidates.map(|(_, neighbor)| *neighbor).collect();
        neighbors.sort_by(|a, b| a.distance.total_cmp(&b.distance).then(a.key.cmp(&b.key)));
        neighbors.truncate(groups[group_index][probe_index].neighbor_count);
        neighbors
    };
    let merge_group = |group_index| {
        (0..groups[0].len())
            .map(|probe_index| merge_candidates(group_index, probe_index))
            .collect()
    };
    (0..groups.len()).map(merge_group).collect()
}

/// One thread's best candidates for one group. They are ordered by rank value,
/// `bias − scale × dot product`, which for a fixed query increases with the distance.
struct Scan<'a> {
    metric: Metric,
    probes: &'a [Probe<'a>],
    candidates: Vec<Vec<(f32, Neighbor)>>,
    limits: ProbeLimits,
    probe_indexes: Vec<usize>,
}

/// Necessary conditions for a version to enter each probe's candidates.
struct ProbeLimits {
    /// The rank value must be below this.
    thresholds: Vec<f32>,
    /// Of `Filter::get_enclosing_ranges`.
    taxonomies: [Vec<u32>; 2],
    prices: [Vec<u32>; 2],
}

impl<'a> Scan<'a> {
    fn new(metric: Metric, probes: &'a [Probe<'a>], padded_length: usize) -> Self {
        let mut thresholds = vec![f32::NEG_INFINITY; padded_length];
        thresholds[..probes.len()].fill(f32::INFINITY);
        let [taxonomies, prices] = [0, 1].map(|field_index| {
            [0, 1].map(|side_index| {
                let get_bound =
                    |probe: &Probe| probe.filter.get_enclosing_ranges()[field_index][side_index];
                let mut bounds = Vec::from_iter(probes.iter().map(get_bound));
                bounds.resize(padded_length, 0);
                bounds
            })
        });
        Self {
            metric,
            probes,
            candidates: vec![Vec::new(); probes.len()],
            limits: ProbeLimits {
                thresholds,
                taxonomies,
                prices,
            },
            probe_indexes: Vec::new(),
        }
    }

    fn add_version(
        &mut self,
        version: &Version,
        taxonomy: u32,
        vector: &[f32],
        squared_norm: f32,
        dot_products: &[f32],
    ) {
        let (bias, scale) = match self.metric {
            Metric::L2 => (squared_norm, 2.0),
            Metric::Ip => (0.0, 1.0),
            Metric::Cosine => (0.0, squared_norm.sqrt().recip()),
        };
        let (limits, probe_indexes) = (&mut self.limits, &mut self.probe_indexes);
        list_improved_probes(
            dot_products,
            limits,
            bias,
            scale,
            taxonomy,
            version.price,
            probe_indexes,
        );
        for probe_index in probe_indexes.drain(..) {
            let probe = &self.probes[probe_index];
            if !version.positions.contains(&probe.position)
                || !probe.filter.matches_price(version.price)
                || !probe.filter.matches_taxonomy(taxonomy)
            {
                continue;
            }
            let rank_value = bias - scale * dot_products[probe_index];
            let neighbor = Neighbor {
                key: version.key,
                distance: self.metric.compute_distance(probe.query, vector),
            };
            let candidates = &mut self.candidates[probe_index];
            let index = candidates.partition_point(|(other, _)| *other <= rank_value);
            candidates.insert(index, (rank_value, neighbor));
            candidates.truncate(probe.neighbor_count);
            if candidates.len() == probe.neighbor_count {
                limits.thresholds[probe_index] = candidates[candidates.len() - 1].0;
            }
        }
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn list_improved_probes(
    dot_products: &[f32],
    limits: &ProbeLimits,
    bias: f32,
    scale: f32,
    taxonomy: u32,
    price: u32,
    probe_indexes: &mut Vec<usize>,
) {
    let dot_product_chunks = dot_products.as_chunks::<THRESHOLD_LANE_COUNT>().0;
    let threshold_chunks = limits.thresholds.as_chunks::<THRESHOLD_LANE_COUNT>().0;
    for (chunk_index, (dot_products, thresholds)) in
        dot_product_chunks.iter().zip(threshold_chunks).enumerate()
    {
        let mut lane_mask = 0u32;
        for lane in 0..THRESHOLD_LANE_COUNT {
            lane_mask |= u32::from(bias - scale * dot_products[lane] < thresholds[lane]) << lane;
        }
        if lane_mask == 0 {
            continue;
        }
        for (value, [lower, upper]) in [(taxonomy, &limits.taxonomies), (price, &limits.prices)] {
            let lower = &lower.as_chunks::<THRESHOLD_LANE_COUNT>().0[chunk_index];
            let upper = &upper.as_chunks::<THRESHOLD_LANE_COUNT>().0[chunk_index];
            let mut range_mask = 0u32;
            for lane in 0..THRESHOLD_LANE_COUNT {
                range_mask |= u32::from((lower[lane] <= value) & (value <= upper[lane])) << lane;
            }
            lane_mask &= range_mask;
        }
        while lane_mask != 0 {
            probe_indexes
                .push(chunk_index * THRESHOLD_LANE_COUNT + lane_mask.trailing_zeros() as usize);
            lane_mask &= lane_mask - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::DatasetSpec;

    #[test]
    fn equal_a_naive_search_for_each_metric_position_and_filter() {
        for metric in [Metric::L2, Metric::Ip, Metric::Cosine] {
            let spec = DatasetSpec {
                metric,
                ..DatasetSpec::create_catalog(1500, 20)
            };
            let dataset = Dataset::open(spec).unwrap();
            let queries = dataset.create_queries(70, 0).unwrap();
            let create_version = |row: u32| Version {
                key: row,
                row,
                price: dataset.get_price(row),
                positions: u64::from(row % 50)..u64::from(row % 50 + 30),
            };
            let versions: Vec<Version> = (0..1500).map(create_version).collect();
            let create_probe = |query_index| Probe {
                query: queries.get_vector(query_index),
                position: u64::from(query_index),
                filter: dataset.create_filter(FilterKind::Mixed, query_index),
                neighbor_count: 5,
            };
            let probes: Vec<Probe> = (0..70).map(create_probe).collect();
            let mut vectors = Vec::new();
            dataset.fill_vectors(&Vec::from_iter(0..1500), &mut vectors);
            for (probe, actual) in probes
                .iter()
                .zip(find_exact_neighbors(&dataset, &versions, &probes))
            {
                let mut expected: Vec<Neighbor> = (versions.iter().zip(vectors.chunks(20)))
                    .filter(|(version, _)| {
                        version.positions.contains(&probe.position)
                            && probe.filter.matches_price(version.price)
                            && probe
                                .filter
                                .matches_taxonomy(dataset.get_taxonomy(version.row))
                    })
                    .map(|(version, vector)| Neighbor {
                        key: version.key,
                        distance: metric.compute_distance(probe.query, vector),
                    })
                    .collect();
                expected.sort_by(|a, b| a.distance.total_cmp(&b.distance));
                expected.truncate(5);
                assert_eq!(actual, expected);
            }
        }
    }
}
