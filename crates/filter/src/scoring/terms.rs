//! The terms of a query that add to a score, as the compiler collects them.

use crate::predicate::Predicate;
use crate::term::Term;
use smallvec::SmallVec;
use std::ops::Range;
use vecgraft_model::CommandError;

/// One word in one field.
#[derive(Debug)]
pub(crate) struct Source {
    pub word: Term,
    pub field_index: usize,
    pub term_index: usize,
    /// Whether the query searches this field. The others add only to the frequency of a match.
    pub is_searched: bool,
}

/// A set of words, such as the inflections of a stem, that has one frequency in each document.
#[derive(Debug)]
pub(crate) struct ScoredTerm {
    /// Ordered by field. Empty for `*`, which every document has once.
    pub sources: Range<usize>,
    pub weight: f64,
    /// The term counts only for documents that match these.
    pub guard_indexes: SmallVec<[usize; 2]>,
}

#[derive(Debug, Default)]
pub(crate) struct ScoredTerms {
    /// In query order, which is the order of the additions.
    pub terms: Vec<ScoredTerm>,
    pub sources: Vec<Source>,
    /// The phrases and conjunctions that a match of the query need not match.
    pub guards: Vec<Predicate>,
}

impl ScoredTerms {
    /// Adds a term with the sources from `first_index` on.
    pub fn push_term(&mut self, first_index: usize) {
        self.terms.push(ScoredTerm {
            sources: first_index..self.sources.len(),
            weight: 1.0,
            guard_indexes: SmallVec::new(),
        });
    }

    /// Makes the terms from `first_index` on count only for the matches of `predicate`.
    pub fn guard_terms(
        &mut self,
        first_index: usize,
        predicate: &Predicate,
    ) -> Result<(), CommandError> {
        if first_index == self.terms.len() {
            return Ok(());
        }
        if predicate.has_vector_range() {
            return Err(CommandError::Invalid(
                "scores are not supported for a word beside a VECTOR_RANGE term inside '|' or '~'"
                    .to_owned(),
            ));
        }
        for term in &mut self.terms[first_index..] {
            term.guard_indexes.push(self.guards.len());
        }
        self.guards.push(predicate.clone());
        Ok(())
    }

    pub fn get_sources(&self, term: &ScoredTerm) -> &[Source] {
        &self.sources[term.sources.clone()]
    }

    /// Lists the sources of `term` for each field that has one.
    pub fn list_fields(&self, term: &ScoredTerm) -> impl Iterator<Item = &[Source]> {
        (self.get_sources(term)).chunk_by(|left, right| left.field_index == right.field_index)
    }
}
