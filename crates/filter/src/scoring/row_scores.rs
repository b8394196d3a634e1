//! Scores rows from the postings, one term at a time.

use super::terms::Source;
use super::{Frequency, Scorer};
use crate::frequencies::LEVEL_COUNT;
use crate::reader::{IndexReader, open_segment};
use crate::repeat_counts::MAX_COUNT;
use crate::row_check::retain_rows;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_index};
use crate::term_index::TermIndex;
use crate::text_terms::list_text_fields;
use vecgraft_model::ScoreFunction;

/// The words of a term that are looked up in one hold of a lock.
const SOURCE_GROUP_SIZE: usize = 16;

/// The frequencies of one term in a list of rows.
struct TermFrequencies {
    /// By the index in that list.
    frequencies: Vec<Frequency>,
    /// Those that have the term, in no particular order.
    indexes: Vec<u32>,
    /// The rows of one level of a word, and their indexes.
    level_rows: Vec<u32>,
    level_indexes: Vec<u32>,
    positions: Vec<u32>,
}

impl TermFrequencies {
    fn add_source(&mut self, index: &TermIndex, source: &Source, weight: u64, rows: &[u32]) {
        let Some((postings, repeated_rows)) = index.find_word(&source.word) else {
            return;
        };
        postings.find_common_rows(rows, &mut self.level_indexes);
        self.level_rows.clear();
        for &row_index in &self.level_indexes {
            let frequency = &mut self.frequencies[row_index as usize];
            if frequency.count == 0 {
                self.indexes.push(row_index);
            }
            frequency.count += weight;
            frequency.is_match |= source.is_searched;
            self.level_rows.push(rows[row_index as usize]);
        }
        let first_row = rows[0] - rows[0] % SEGMENT_ROW_COUNT;
        for repeated_row in repeated_rows {
            let row = first_row + repeated_row.get_offset();
            if let Ok(position) = self.level_rows.binary_search(&row) {
                let count = match repeated_row.get_count() {
                    MAX_COUNT => {
                        MAX_COUNT + index.repeats.count_excess_occurrences(&source.word, row)
                    }
                    count => count,
                };
                self.frequencies[self.level_indexes[position] as usize].count +=
                    weight * u64::from(count);
            }
        }
        for level in 1..LEVEL_COUNT {
            let find_level = || index.find_level(&source.word, level);
            let Some(postings) = (!self.level_rows.is_empty()).then(find_level).flatten() else {
                return;
            };
            postings.find_common_rows(&self.level_rows, &mut self.positions);
            for (kept_count, &position) in self.positions.iter().enumerate() {
                self.level_rows[kept_count] = self.level_rows[position as usize];
                self.level_indexes[kept_count] = self.level_indexes[position as usize];
                self.frequencies[self.level_indexes[kept_count] as usize].count += weight;
            }
            self.level_rows.truncate(self.positions.len());
        }
        for (&row, &row_index) in self.level_rows.iter().zip(&self.level_indexes) {
            let excess_count = index.repeats.count_excess_occurrences(&source.word, row);
            self.frequencies[row_index as usize].count += weight * u64::from(excess_count);
        }
    }
}

impl Scorer {
    /// Bounds the time for which `score_rows` holds a lock.
    pub const MAX_ROW_COUNT: usize = 4096;

    /// Returns the score of each of the ascending `rows` of one segment. That of a row which does not
    /// match the query is unspecified.
    pub fn score_rows(&self, reader: &mut impl IndexReader, rows: &[u32]) -> Vec<f64> {
        let mut scores = vec![self.base_score; rows.len()];
        let Some(segment_index) = rows.first().copied().map(get_segment_index) else {
            return scores;
        };
        let mut lengths = vec![0; rows.len()];
        for field_index in list_text_fields(&self.definition) {
            if let Some(segment) = open_segment(reader, segment_index) {
                let (index, weight) = (
                    segment.read_terms(field_index),
                    self.get_field_weight(field_index),
                );
                for (length, &row) in lengths.iter_mut().zip(rows) {
                    *length += weight * u64::from(index.lengths.get_length(row));
                }
            }
        }
        if self.function == ScoreFunction::TfIdf {
            lengths = Vec::from_iter(rows.iter().map(|&row| self.read_max_frequency(reader, row)));
        }
        let mut term_frequencies = TermFrequencies {
            frequencies: vec![Frequency::default(); rows.len()],
            indexes: Vec::with_capacity(rows.len()),
            level_rows: Vec::with_capacity(rows.len()),
            level_indexes: Vec::with_capacity(rows.len()),
            positions: Vec::new(),
        };
        for (term_index, term) in self.query.terms.iter().enumerate() {
            let fields = self.query.list_fields(term);
            for sources in fields.flat_map(|sources| sources.chunks(SOURCE_GROUP_SIZE)) {
                if let Some(segment) = open_segment(reader, segment_index) {
                    let field_index = sources[0].field_index;
                    let index = segment.read_terms(field_index);
                    let weight = self.get_field_weight(field_index);
                    for source in sources {
                        term_frequencies.add_source(&index, source, weight, rows);
                    }
                }
            }
            let TermFrequencies {
                frequencies,
                indexes,
                ..
            } = &mut term_frequencies;
            if term.sources.is_empty() {
                indexes.extend(0..rows.len() as u32);
                frequencies.fill(Frequency {
                    count: 1,
                    is_match: true,
                });
            }
            let mut guarded_rows = Vec::new();
            if !term.guard_indexes.is_empty() {
                guarded_rows.extend(indexes.iter().map(|&index| rows[index as usize]));
                guarded_rows.sort_unstable();
                for &guard_index in &term.guard_indexes {
                    let guard = &self.query.guards[guard_index];
                    retain_rows(reader, guard, false, &mut guarded_rows);
                }
            }
            for index in indexes.drain(..).map(|index| index as usize) {
                let frequency = std::mem::take(&mut frequencies[index]);
                if frequency.is_match
                    && (term.guard_indexes.is_empty()
                        || guarded_rows.binary_search(&rows[index]).is_ok())
                {
                    let norm = self.compute_norm(lengths[index]);
                    scores[index] += self.score_term(term_index, frequency.count as f64, norm);
                }
            }
        }
        scores
    }
}
