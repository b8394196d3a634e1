//! The synthetic `text` distribution, which imitates sentence embeddings.
//!
//! A vector is a normalized weighted sum of concept vectors: a mean, its domain, its category, its
//! words, and random concepts as noise. All concept vectors share one decaying spectrum. A query
//! has another mean, fewer words and more noise. The constants are fitted to all-mpnet-base-v2;
//! see `journal/text-distribution.md`.
//!
//! Invariant: a row is a pure function of (seed, stream, row index, drift angle).

use super::catalog::{Stream, draw_numeric, find_category, hash_row, normalize_vector};
use super::words::{CATEGORIES_PER_DOMAIN, TITLE_WORD_COUNT, draw_words, hash_values};
use multiversion::multiversion;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;
use std::ops::Range;

/// Stored vectors. A concept is one of them or its negation.
const TABLE_ROW_COUNT: usize = 8192;
/// Each round rotates random pairs of axes, which doubles the spread of a principal axis.
const ROTATION_ROUND_COUNT: usize = 16;
const NOISE_CONCEPT_COUNT: usize = 4;
/// The variance along the principal axis of rank r is r^-exponent × exp(-r / cutoff).
const SPECTRUM_EXPONENT: f64 = 0.44;
const SPECTRUM_CUTOFF_RANK: f64 = 215.0;

// The weights multiply concept vectors of length 1.
const MEAN_WEIGHT: f32 = 0.48;
/// A query's weights of the documents' mean and of a mean of its own.
const QUERY_MEAN_WEIGHTS: [f32; 2] = [0.34, 0.3];
const DOMAIN_WEIGHT: f32 = 0.55;
const CATEGORY_WEIGHT: f32 = 0.48;
/// The weight of the n-th word is uniform in this range, times n^-`WORD_DECAY_EXPONENT`.
const WORD_WEIGHTS: Range<f32> = 0.4..1.2;
const WORD_DECAY_EXPONENT: f32 = 0.75;
const DOCUMENT_NOISE_NORM: f32 = 0.33;
const QUERY_NOISE_NORM: f32 = 0.67;
const QUERY_WORD_COUNT: usize = 4;

#[derive(Clone, Copy)]
enum Concept {
    Mean,
    QueryMean,
    Domain,
    Category,
    DriftedDomain,
    DriftedCategory,
    Word,
}

pub struct Text {
    seed: u64,
    dimension: usize,
    table: Vec<f32>,
    word_weights: [f32; TITLE_WORD_COUNT],
}

impl Text {
    pub fn new(dimension: usize, seed: u64) -> Self {
        let compute_deviation = |axis: usize| {
            let rank = (axis + 1) as f64;
            (rank.powf(-SPECTRUM_EXPONENT) * (-rank / SPECTRUM_CUTOFF_RANK).exp()).sqrt() as f32
        };
        let deviations: Vec<f32> = (0..dimension).map(compute_deviation).collect();
        let rotations = draw_rotations(dimension, seed);
        let mut table = vec![0.0; TABLE_ROW_COUNT * dimension];
        let fill_row = |(index, row): (usize, &mut [f32])| {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(hash_values(seed, &[index as u32]));
            for (element, deviation) in row.iter_mut().zip(&deviations) {
                *element = deviation * rng.sample::<f32, _>(StandardNormal);
            }
            for &([first, second], (sine, cosine)) in &rotations {
                (row[first], row[second]) = (
                    cosine * row[first] - sine * row[second],
                    sine * row[first] + cosine * row[second],
                );
            }
            normalize_vector(row);
        };
        (table.par_chunks_mut(dimension).enumerate()).for_each(fill_row);
        Self {
            seed,
            dimension,
            table,
            word_weights: std::array::from_fn(|index| {
                ((index + 1) as f32).powf(-WORD_DECAY_EXPONENT)
            }),
        }
    }

    /// Appends one vector to `output` for each of `rows`.
    pub fn append_vectors(
        &self,
        stream: Stream,
        rows: &[u32],
        get_drift_angle: impl Fn(u32) -> f64,
        output: &mut Vec<f32>,
    ) {
        let start = output.len();
        output.resize(start + rows.len() * self.dimension, 0.0);
        for (&row, vector) in rows.iter().zip(output[start..].chunks_mut(self.dimension)) {
            self.sum_concepts(stream, row, get_drift_angle(row), vector);
            normalize_vector(vector);
        }
    }

    fn sum_concepts(&self, stream: Stream, row: u32, drift_angle: f64, vector: &mut [f32]) {
        let mut add_concept = |concept: Concept, id: u32, weight: f32| {
            let hash = hash_values(self.seed, &[concept as u32, id]);
            self.add_table_row(hash, weight, vector);
        };
        let category = find_category(draw_numeric(self.seed, stream, row));
        let domain = u32::from(category / CATEGORIES_PER_DOMAIN);
        let (sine, cosine) = (drift_angle.sin() as f32, drift_angle.cos() as f32);
        add_concept(Concept::Domain, domain, cosine * DOMAIN_WEIGHT);
        add_concept(Concept::Category, category.into(), cosine * CATEGORY_WEIGHT);
        if drift_angle != 0.0 {
            add_concept(Concept::DriftedDomain, domain, sine * DOMAIN_WEIGHT);
            add_concept(
                Concept::DriftedCategory,
                category.into(),
                sine * CATEGORY_WEIGHT,
            );
        }
        let (word_count, noise_norm) = if let Stream::Queries = stream {
            add_concept(Concept::Mean, 0, QUERY_MEAN_WEIGHTS[0]);
            add_concept(Concept::QueryMean, 0, QUERY_MEAN_WEIGHTS[1]);
            (QUERY_WORD_COUNT, QUERY_NOISE_NORM)
        } else {
            add_concept(Concept::Mean, 0, MEAN_WEIGHT);
            (TITLE_WORD_COUNT, DOCUMENT_NOISE_NORM)
        };
        let words = draw_words(self.seed, stream, row, category);
        for (word, weight) in words.iter().zip(self.word_weights).take(word_count) {
            let emphasis =
                WORD_WEIGHTS.start + (WORD_WEIGHTS.end - WORD_WEIGHTS.start) * word.emphasis;
            add_concept(Concept::Word, word.id, weight * emphasis);
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(hash_row(self.seed, stream, row));
        let noise_weight = noise_norm / (NOISE_CONCEPT_COUNT as f32).sqrt();
        for _ in 0..NOISE_CONCEPT_COUNT {
            self.add_table_row(rng.random(), noise_weight, vector);
        }
    }

    /// `hash` selects the row and its sign.
    fn add_table_row(&self, hash: u64, weight: f32, vector: &mut [f32]) {
        let start = hash as usize % TABLE_ROW_COUNT * self.dimension;
        let weight = if hash >> 63 == 0 { weight } else { -weight };
        add_scaled_vector(vector, &self.table[start..][..self.dimension], weight);
    }
}

/// Returns the axes, sine and cosine of the plane rotations that hide the principal axes.
fn draw_rotations(dimension: usize, seed: u64) -> Vec<([usize; 2], (f32, f32))> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut axes, mut rotations) = (Vec::from_iter(0..dimension), Vec::new());
    for _ in 0..ROTATION_ROUND_COUNT {
        axes.shuffle(&mut rng);
        for &pair in axes.as_chunks().0 {
            let (sine, cosine) = (rng.random::<f64>() * std::f64::consts::TAU).sin_cos();
            rotations.push((pair, (sine as f32, cosine as f32)));
        }
    }
    rotations
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_scaled_vector(sum: &mut [f32], vector: &[f32], weight: f32) {
    let vector = &vector[..sum.len()];
    for index in 0..sum.len() {
        sum[index] += weight * vector[index];
    }
}

#[cfg(test)]
mod tests {
    use crate::dataset::matrix::compute_dot_product;
    use crate::dataset::{Dataset, DatasetSpec, Distribution, find_category};
    use std::collections::HashMap;

    fn open_text(dimension: u32) -> Dataset {
        let spec = DatasetSpec {
            distribution: Distribution::Text,
            drift_row_count: Some(50),
            ..DatasetSpec::create_catalog(10_000, dimension)
        };
        Dataset::open(spec).unwrap()
    }

    fn create_vectors(dataset: &Dataset, rows: &[u32]) -> Vec<f32> {
        let mut vectors = Vec::new();
        dataset.fill_vectors(rows, &mut vectors);
        vectors
    }

    #[test]
    fn generate_identical_unit_vectors_alone_and_in_a_batch() {
        let rows = Vec::from_iter(9_950..10_050);
        for dimension in [1, 2, 7, 100] {
            let batch = create_vectors(&open_text(dimension), &rows);
            let dataset = open_text(dimension);
            for (&row, vector) in rows.iter().zip(batch.chunks(dimension as usize)) {
                assert_eq!(create_vectors(&dataset, &[row]), vector);
                assert!((compute_dot_product(vector, vector) - 1.0).abs() < 1e-5);
            }
        }
    }

    #[test]
    fn generate_near_duplicates_within_a_category_but_not_of_queries() {
        let dataset = open_text(256);
        let is_in_first_category = |row: &u32| find_category(dataset.get_taxonomy(*row)) == 0;
        let vectors = create_vectors(
            &dataset,
            &Vec::from_iter((0..10_000).filter(is_in_first_category)),
        );
        let is_near_duplicate = |probe: &&[f32]| {
            (vectors.chunks(256))
                .any(|other| other != *probe && compute_dot_product(probe, other) > 0.85)
        };
        let document_count = vectors.len() / 256;
        let duplicate_count = vectors.chunks(256).filter(is_near_duplicate).count();
        assert!(
            (document_count / 20..document_count / 2).contains(&duplicate_count),
            "{duplicate_count} of {document_count}"
        );
        let queries = dataset.create_queries(2000, 0).unwrap();
        assert_eq!(
            queries
                .elements
                .chunks(256)
                .filter(is_near_duplicate)
                .count(),
            0
        );
    }

    #[test]
    fn repeat_few_words_and_queries_far_more_often_than_most() {
        let dataset = open_text(2);
        let (mut word_counts, mut query_counts) = (HashMap::new(), HashMap::new());
        let queries = dataset.create_queries(20_000, 0).unwrap();
        for index in 0..5000 {
            let title = dataset.create_title(index);
            assert_eq!(title.split(' ').count(), 12);
            for word in title.split(' ') {
                *word_counts.entry(word.to_owned()).or_insert(0) += 1;
            }
            let query_index = dataset.select_query(index.into(), &queries);
            assert!(query_index < 20_000);
            *query_counts.entry(query_index).or_insert(0) += 1;
        }
        for mut counts in [
            Vec::from_iter(word_counts.into_values()),
            Vec::from_iter(query_counts.into_values()),
        ] {
            counts.sort_unstable();
            assert!(counts.len() > 1000);
            assert!(counts[counts.len() - 1] > 100 * counts[counts.len() / 2]);
        }
    }
}
