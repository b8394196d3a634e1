//! Checks that need only one answer: its order, scores, fields and filter.

use super::{Checker, Promise};
use crate::history::{ABSENT, Content, Event, EventKind, Search};
use crate::workload::schema::{compute_row_hash, format_key};
use rayon::prelude::*;

/// Allows for another summation order in `f32` and for the decimal form of a score.
const SCORE_TOLERANCE: f32 = 1e-4;
/// A score from fine codes is off by more standard deviations less than once in 10^11.
const MAX_DEVIATION_COUNT: f32 = 7.0;

pub fn check_answers(checker: &Checker) {
    checker.history.events.par_iter().for_each(|event| {
        let result = match &event.kind {
            EventKind::Search(search) => check_search(checker, search),
            EventKind::Read { key, content, .. } => check_read(checker, *key, content),
            EventKind::Malformed(message) => Err(message.clone()),
            _ => Ok(()),
        };
        if let Err(message) = result {
            report_answer(checker, event, &message);
        }
    });
}

fn report_answer(checker: &Checker, event: &Event, message: &str) {
    checker.report_violation(Promise::P3, || {
        format!("{}: {message}", checker.describe_event(event))
    });
}

/// Returns true if `score` is the distance from the query of `search` to the vector of `row`.
pub fn is_score_of_row(checker: &Checker, search: &Search, score: f32, row: u32) -> bool {
    is_score_of_vector(checker, search, score, &generate_vectors(checker, &[row]))
}

fn is_score_of_vector(checker: &Checker, search: &Search, score: f32, vector: &[f32]) -> bool {
    let query = checker.history.queries.get_vector(search.query_index);
    let spec = &checker.dataset.spec;
    let expected_score = spec.metric.compute_distance(query, vector);
    let deviation = spec.compression.map_or(0.0, |compression| {
        compression.compute_score_deviation(spec.metric, query, vector)
    });
    (score - expected_score).abs()
        <= SCORE_TOLERANCE * expected_score.abs().max(1.0) + MAX_DEVIATION_COUNT * deviation
}

fn generate_vectors(checker: &Checker, rows: &[u32]) -> Vec<f32> {
    let mut vectors = Vec::new();
    checker.dataset.fill_vectors(rows, &mut vectors);
    vectors
}

fn check_read(checker: &Checker, key: u32, content: &Content) -> Result<(), String> {
    let row = Some(content.document.row).filter(|&row| row != ABSENT);
    check_content(
        checker,
        key,
        content,
        &generate_vectors(checker, row.as_slice()),
    )
}

/// `vector` is that of the content's row, or empty if it has none.
fn check_content(
    checker: &Checker,
    key: u32,
    content: &Content,
    vector: &[f32],
) -> Result<(), String> {
    let row = content.document.row;
    if content.row_hash != compute_row_hash(&checker.dataset, row, vector) {
        return Err(format!(
            "the fields of {} are not those of row {row}",
            format_key(key)
        ));
    }
    Ok(())
}

fn check_search(checker: &Checker, search: &Search) -> Result<(), String> {
    let hits = &search.hits;
    let mut keys: Vec<u32> = hits.iter().map(|hit| hit.key).collect();
    keys.sort_unstable();
    keys.dedup();
    if keys.len() < hits.len() || hits.len() > search.neighbor_count as usize {
        return Err(format!(
            "expected at most {} distinct keys, got {hits:?}",
            search.neighbor_count
        ));
    }
    if !hits.is_sorted_by_key(|hit| hit.score) {
        return Err(format!("hits are not sorted by score: {hits:?}"));
    }
    let rows = Vec::from_iter(search.contents.iter().map(|content| content.document.row));
    if let Some(index) = rows.iter().position(|&row| row == ABSENT) {
        return Err(format!("{:?} has no vector", hits[index]));
    }
    let vectors = generate_vectors(checker, &rows);
    let vectors = vectors.chunks(checker.dataset.get_dimension());
    for ((hit, content), vector) in hits.iter().zip(&search.contents).zip(vectors) {
        check_content(checker, hit.key, content, vector)?;
        let document = content.document;
        if !is_score_of_vector(checker, search, hit.score, vector) {
            return Err(format!("the score of {hit:?} is not that of {document:?}"));
        }
        let taxonomy = checker.dataset.get_taxonomy(document.row);
        if !search.filter.matches_price(document.price) || !search.filter.matches_taxonomy(taxonomy)
        {
            return Err(format!(
                "{hit:?} with {document:?} does not match the filter"
            ));
        }
    }
    Ok(())
}
