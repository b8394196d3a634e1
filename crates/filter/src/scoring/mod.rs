//! Text scores, as Redis's scorers define them.
//!
//! Invariant: the index and a document's own fields give the same bits, and a bound is computed by the
//! same operations in the same order, each of which is monotonic. So a bound decides ties exactly.

mod candidates;
mod max_frequency;
mod row_scores;
mod statistics;
mod terms;

pub use candidates::{CandidatePlan, SegmentLists};
pub(crate) use terms::{ScoredTerms, Source};

use crate::analyzer::StopWords;
use crate::compiler::CompiledFilter;
use crate::document_match::matches_predicate;
use crate::frequencies::MAX_LENGTH;
use crate::predicate::Predicate;
use crate::segment::DocumentFields;
use crate::term::{Term, hash_term};
use crate::text_terms::list_text_fields;
use crate::tokenizer::visit_words;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::sync::Arc;
use vecgraft_model::{IndexDefinition, ScoreFunction};

/// Redis has these constants as 32-bit floats.
const K1: f64 = 1.2_f32 as f64;
const K1_PLUS_ONE: f64 = (1.2_f32 + 1.0) as f64;
const B: f64 = 0.75;
const LEGACY_B: f64 = 0.5;

/// The weighted occurrences of a term in a document.
#[derive(Clone, Copy, Default)]
struct Frequency {
    count: u64,
    /// Whether one is in a field that the query searches.
    is_match: bool,
}

struct Statistics {
    document_count: u64,
    total_length: u128,
    /// The documents that have each term, in any TEXT field.
    match_counts: Vec<u64>,
}

impl Statistics {
    fn new(term_count: usize) -> Self {
        Self {
            document_count: 0,
            total_length: 0,
            match_counts: vec![0; term_count],
        }
    }
}

/// Scores the matches of one query. Add each segment of the index, and then call `finish_statistics`.
pub struct Scorer {
    definition: Arc<IndexDefinition>,
    function: ScoreFunction,
    query: ScoredTerms,
    stop_words: Cow<'static, StopWords>,
    /// Whether one of them is among the sources.
    has_stop_word: bool,
    /// Indexes into `query.sources`, ordered by the hash of the word.
    sources_by_hash: Vec<u32>,
    /// Matches the members that count as deleted.
    expiry_condition: Option<Predicate>,
    statistics: Statistics,
    /// What each term's function of its frequency is multiplied by.
    term_factors: Vec<f64>,
    /// The score of a document without any term.
    base_score: f64,
    /// `compute_norm` is the linear function with these coefficients.
    base_norm: f64,
    length_factor: f64,
}

impl CompiledFilter {
    /// Returns `None` unless the filter was compiled with scores, and on a second call.
    pub fn take_scorer(
        &mut self,
        definition: &Arc<IndexDefinition>,
        function: ScoreFunction,
    ) -> Option<Scorer> {
        let mut query = *self.scored_terms.take()?;
        if function == ScoreFunction::Constant {
            query = ScoredTerms::default();
        }
        let mut sources_by_hash = Vec::from_iter(0..query.sources.len() as u32);
        sources_by_hash.sort_unstable_by_key(|&index| query.sources[index as usize].word.hash);
        let stop_words = StopWords::from_options(&definition.options);
        let is_stop_word = |word: &Term| stop_words.contains_hashed_word(&word.bytes, word.hash);
        Some(Scorer {
            definition: definition.clone(),
            function,
            has_stop_word: (query.sources.iter()).any(|source| is_stop_word(&source.word)),
            stop_words,
            sources_by_hash,
            expiry_condition: self.expiry_condition.as_deref().cloned(),
            statistics: Statistics::new(query.terms.len()),
            query,
            term_factors: Vec::new(),
            base_score: 0.0,
            base_norm: 0.0,
            length_factor: 0.0,
        })
    }
}

impl Scorer {
    /// Returns what each word of a TEXT field adds to a frequency and a length.
    fn get_field_weight(&self, field_index: usize) -> u64 {
        let weight = self.definition.fields[field_index].options.weight;
        weight.map_or(1, |weight| (weight as u64).max(1))
    }

    pub fn finish_statistics(&mut self) {
        use ScoreFunction::*;
        let document_count = self.statistics.document_count as f64;
        let total_length = self.statistics.total_length.max(1) as f64;
        let document_score = self.definition.options.default_score.unwrap_or(1.0);
        let terms = self.query.terms.iter().zip(&self.statistics.match_counts);
        self.term_factors = Vec::from_iter(terms.map(|(term, &match_count)| {
            let (is_wildcard, match_count) = (term.sources.is_empty(), match_count as f64);
            let odds = (document_count - match_count + 0.5) / (match_count + 0.5);
            // The logarithm of the C library can differ between machines.
            let factor = match self.function {
                Bm25 | Bm25Tanh | Bm25Normalized if is_wildcard => K1_PLUS_ONE,
                Bm25 | Bm25Tanh | Bm25Normalized => libm::log(1.0 + odds) * K1_PLUS_ONE,
                _ if is_wildcard => 1.0,
                _ => libm::ilogb(1.0 + (document_count + 1.0) / match_count.max(1.0)).into(),
            };
            document_score * term.weight * factor
        }));
        self.base_score = f64::from(self.function == Constant) * document_score;
        let average_length = total_length / document_count.max(1.0);
        (self.base_norm, self.length_factor) = match self.function {
            Bm25 | Bm25Tanh | Bm25Normalized => (K1 * (1.0 - B), K1 * B / average_length),
            LegacyBm25 => (K1 * (1.0 - LEGACY_B + LEGACY_B * average_length), 0.0),
            TfIdf | TfIdfByLength | Constant => (0.0, 1.0),
        };
    }

    /// Returns whether a term's score has a limit as its frequency grows.
    #[inline]
    fn is_saturating(&self) -> bool {
        self.base_norm > 0.0
    }

    /// Returns what a document's frequencies are compared with. For `TfIdf`, `length` is the greatest one.
    #[inline]
    fn compute_norm(&self, length: u64) -> f64 {
        self.base_norm + self.length_factor * length as f64
    }

    #[inline]
    fn score_term(&self, term_index: usize, frequency: f64, norm: f64) -> f64 {
        match self.is_saturating() {
            true => self.term_factors[term_index] / (1.0 + norm / frequency),
            false if norm > 0.0 => self.term_factors[term_index] * frequency / norm,
            false => 0.0,
        }
    }

    /// Calls `visit(term_index, weight, is_searched)` for each occurrence of a term's word. Returns the length
    /// of each TEXT field.
    fn visit_occurrences(
        &self,
        document: &impl DocumentFields,
        mut visit: impl FnMut(usize, u64, bool),
    ) -> SmallVec<[u16; 4]> {
        let get_source = |&index: &u32| &self.query.sources[index as usize];
        let mut lengths = SmallVec::new();
        for field_index in list_text_fields(&self.definition) {
            let value = document.get_value(&self.definition.fields[field_index].identifier);
            let (weight, mut word_count) = (self.get_field_weight(field_index), 0);
            visit_words(value.unwrap_or_default(), |word| {
                let hash = hash_term(word);
                word_count += usize::from(!self.stop_words.contains_hashed_word(word, hash));
                let start =
                    (self.sources_by_hash).partition_point(|own| get_source(own).word.hash < hash);
                let sources = (self.sources_by_hash[start..].iter().map(get_source))
                    .take_while(|source| source.word.hash == hash)
                    .filter(|source| {
                        source.field_index == field_index && *source.word.bytes == *word
                    });
                sources.for_each(|source| visit(source.term_index, weight, source.is_searched));
            });
            lengths.push(word_count.min(MAX_LENGTH) as u16);
        }
        lengths
    }

    fn matches_document(&self, predicate: &Predicate, document: &impl DocumentFields) -> bool {
        matches_predicate(predicate, &self.definition, document, &|_| false)
    }

    /// `document` must match the query.
    pub fn score_document(&self, document: &impl DocumentFields) -> f64 {
        let terms = self.query.terms.iter();
        let mut frequencies = SmallVec::<[_; 8]>::from_iter(terms.map(|term| Frequency {
            count: term.sources.is_empty().into(),
            is_match: term.sources.is_empty(),
        }));
        let lengths = self.visit_occurrences(document, |term_index, weight, is_searched| {
            frequencies[term_index].count += weight;
            frequencies[term_index].is_match |= is_searched;
        });
        let weigh_length =
            |(field_index, length)| self.get_field_weight(field_index) * u64::from(length);
        let length = (list_text_fields(&self.definition).zip(lengths)).map(weigh_length);
        let norm = self.compute_norm(match self.function {
            ScoreFunction::TfIdf => self.find_max_frequency(|identifier| {
                document.get_value(identifier).unwrap_or_default().into()
            }),
            _ => length.sum(),
        });
        let mut guard_results = SmallVec::<[_; 8]>::from_elem(None, self.query.guards.len());
        let mut score = self.base_score;
        for (term_index, term) in self.query.terms.iter().enumerate() {
            let frequency = frequencies[term_index];
            let matches_guard = |&index: &usize| {
                *guard_results[index].get_or_insert_with(|| {
                    self.matches_document(&self.query.guards[index], document)
                })
            };
            if frequency.is_match && term.guard_indexes.iter().all(matches_guard) {
                score += self.score_term(term_index, frequency.count as f64, norm);
            }
        }
        score
    }
}
