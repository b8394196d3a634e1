//! The searches of the marketplace workload.
//!
//! Invariant: a query's class depends only on its index and on the number of queries, so all nodes
//! and all runs get the same request for one query.

use super::Queries;
use super::filter::FilterKind;
use super::matrix::compute_dot_product;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// Each K, and its share of the searches.
const NEIGHBOR_COUNT_SHARES: [(u32, f64); 2] = [(10, 0.7), (100, 0.3)];
const UNFILTERED_SHARES: [(QueryKind, f64); 2] =
    [(QueryKind::Unfiltered, 0.29), (QueryKind::Unrelated, 0.01)];
/// All combinations of `FILTERED_KINDS` and `SELECTIVITIES` have equal parts of it.
const FILTERED_SHARE: f64 = 0.7;
const FILTERED_KINDS: [QueryKind; 4] = [
    QueryKind::Correlated,
    QueryKind::Independent,
    QueryKind::Opposed,
    QueryKind::Conjunction,
];
const SELECTIVITIES: [f64; 5] = [0.0001, 0.001, 0.01, 0.05, 0.2];
/// An unrelated query combines this many other queries, so that it is near the topic of none.
const COMBINED_QUERY_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    Unfiltered,
    /// Unfiltered, and far from all documents.
    Unrelated,
    Correlated,
    Independent,
    Opposed,
    Conjunction,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryClass {
    pub neighbor_count: u32,
    pub kind: QueryKind,
    /// The fraction of the documents that match.
    pub selectivity: f64,
}

impl QueryClass {
    pub fn get_filter_kind(self) -> FilterKind {
        match self.kind {
            QueryKind::Unfiltered | QueryKind::Unrelated => FilterKind::None,
            QueryKind::Correlated => FilterKind::Correlated(self.selectivity),
            QueryKind::Independent => FilterKind::Price(self.selectivity),
            QueryKind::Opposed => FilterKind::Distant(self.selectivity),
            QueryKind::Conjunction => FilterKind::Conjunction(self.selectivity),
        }
    }
}

/// Returns each class with its share of the searches.
fn list_class_shares() -> Vec<(QueryClass, f64)> {
    let filter_share = FILTERED_SHARE / (FILTERED_KINDS.len() * SELECTIVITIES.len()) as f64;
    let mut filters = Vec::from(UNFILTERED_SHARES.map(|(kind, share)| (kind, 1.0, share)));
    for kind in FILTERED_KINDS {
        filters.extend(SELECTIVITIES.map(|selectivity| (kind, selectivity, filter_share)));
    }
    let list_classes = |(kind, selectivity, filter_share): (QueryKind, f64, f64)| {
        NEIGHBOR_COUNT_SHARES.map(|(neighbor_count, share)| {
            let class = QueryClass {
                neighbor_count,
                kind,
                selectivity,
            };
            (class, share * filter_share)
        })
    };
    filters.into_iter().flat_map(list_classes).collect()
}

/// Returns the class of each query, in descending order of frequency. The first query alone is 7% of
/// the searches, so random classes would miss their shares. Instead each query joins the class that is
/// furthest below its share so far, among those that it does not take above their final shares.
fn assign_classes(query_count: u32) -> Vec<QueryClass> {
    let class_shares = list_class_shares();
    let mut assigned_shares = vec![0.0f64; class_shares.len()];
    let assign_class = |rank| {
        let frequency = super::words::compute_zipf_probability(rank, query_count);
        let total_share = assigned_shares.iter().sum::<f64>() + frequency;
        let compute_priority = |index: usize| {
            let (share, assigned_share) = (class_shares[index].1, assigned_shares[index]);
            f64::from(assigned_share + frequency <= share) + share * total_share - assigned_share
        };
        let index = (0..class_shares.len())
            .max_by(|&a, &b| compute_priority(a).total_cmp(&compute_priority(b)))
            .expect("class_shares must not be empty");
        assigned_shares[index] += frequency;
        class_shares[index].0
    };
    (0..query_count).map(assign_class).collect()
}

impl Queries {
    /// Gives each query a class, and replaces the vectors of the unrelated ones.
    pub fn convert_to_marketplace(&mut self, seed: u64) {
        let (query_count, original) = (self.get_count(), self.clone());
        self.classes = assign_classes(query_count);
        let mut mean = vec![0.0; self.dimension];
        for vector in self.elements.chunks(self.dimension) {
            (mean.iter_mut().zip(vector))
                .for_each(|(sum, value)| *sum += value / query_count as f32);
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        for (vector, class) in self.elements.chunks_mut(self.dimension).zip(&self.classes) {
            if class.kind == QueryKind::Unrelated {
                replace_with_unrelated(vector, &original, &mean, &mut rng);
            }
        }
    }
}

/// Keeps the length of `vector`, and the mean and covariance of `queries`, as the same model does for
/// a text on another subject.
fn replace_with_unrelated(
    vector: &mut [f32],
    queries: &Queries,
    mean: &[f32],
    rng: &mut Xoshiro256PlusPlus,
) {
    let squared_norm = compute_dot_product(vector, vector);
    let magnitude = (COMBINED_QUERY_COUNT as f32).sqrt().recip();
    vector.copy_from_slice(mean);
    for _ in 0..COMBINED_QUERY_COUNT {
        let other = queries.get_vector(rng.random_range(0..queries.get_count()));
        let weight = if rng.random() { magnitude } else { -magnitude };
        for ((element, other), mean) in vector.iter_mut().zip(other).zip(mean) {
            *element += weight * (other - mean);
        }
    }
    let scale = (squared_norm / compute_dot_product(vector, vector).max(f32::MIN_POSITIVE)).sqrt();
    vector.iter_mut().for_each(|element| *element *= scale);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::truth::{Version, create_probes, find_exact_neighbors};
    use crate::dataset::{Dataset, DatasetSpec, Distribution};

    fn create_queries(query_count: u32, dimension: u32) -> (Dataset, Queries) {
        let spec = DatasetSpec {
            distribution: Distribution::Text,
            ..DatasetSpec::create_catalog(3000, dimension)
        };
        let dataset = Dataset::open(spec).unwrap();
        let mut queries = dataset.create_queries(query_count, 0).unwrap();
        queries.convert_to_marketplace(1);
        (dataset, queries)
    }

    #[test]
    fn send_each_class_at_its_share_despite_zipf_frequencies() {
        const REQUEST_COUNT: u64 = 200_000;
        for query_count in [2000, 20_000] {
            let (dataset, queries) = create_queries(query_count, 2);
            let select_class =
                |index| queries.classes[dataset.select_query(index, &queries) as usize];
            let classes = Vec::from_iter((0..REQUEST_COUNT).map(select_class));
            for (class, expected_share) in list_class_shares() {
                let count = classes.iter().filter(|other| **other == class).count();
                let ratio = count as f64 / REQUEST_COUNT as f64 / expected_share;
                assert!(
                    (0.85..1.15).contains(&ratio),
                    "{class:?} has {ratio} of its share"
                );
            }
        }
    }

    #[test]
    fn put_unrelated_queries_farther_from_the_documents_than_other_queries() {
        let (dataset, queries) = create_queries(1000, 128);
        let create_version = |row| Version {
            key: row,
            row,
            price: 0,
            positions: 0..1,
        };
        let versions = Vec::from_iter((0..dataset.spec.row_count).map(create_version));
        let probes = create_probes(&dataset, &queries, 1000, FilterKind::None, 1);
        let neighbors = find_exact_neighbors(&dataset, &versions, &probes);
        let [unrelated, unfiltered] = [QueryKind::Unrelated, QueryKind::Unfiltered].map(|kind| {
            let lists = neighbors
                .iter()
                .zip(&queries.classes)
                .filter(|(_, class)| class.kind == kind);
            lists.clone().map(|(list, _)| list[0].distance).sum::<f32>() / lists.count() as f32
        });
        assert!(unrelated > 1.1 * unfiltered, "{unrelated} and {unfiltered}");
    }
}
