//! Finds the indexed terms that a stem or an affix of a query stands for.
//!
//! Invariant: once every segment, and then the old document of every changed row, has been added, an
//! expansion has exactly the matching terms of the earlier state. So a query compiles to the same
//! predicate on every node, and that predicate is right for old documents too.

use crate::counts::ChangedRows;
use crate::reader::{IndexReader, open_segment};
use crate::segment::{DocumentFields, visit_terms};
use crate::segment_rows::get_segment_rows;
use crate::stemmer::Stemmer;
use crate::term::{Term, TermBytes, count_heap_bytes, hash_term};
use crate::term_table::TermEntry;
use hashbrown::{HashMap, HashSet};
use std::collections::BTreeMap;
use vecgraft_model::{Affix, CommandError, Filter, IndexDefinition, Language};

/// The terms that all stems and affixes of a query may stand for.
const MAX_EXPANDED_TERM_COUNT: usize = 65_536;
/// The terms that an affix is compared with in one hold of a lock.
const SCAN_TERM_COUNT: usize = 16_384;
/// A term in an expansion, in the growing list of a predicate, and in that of a score.
const EXPANDED_TERM_BYTES: usize = 6 * size_of::<Term>();

#[derive(Clone, Eq, Hash, PartialEq)]
pub(crate) enum Pattern {
    /// The words that have this stem and differ from it.
    Inflections(TermBytes),
    Partial(Affix, TermBytes),
}

impl Pattern {
    fn matches_term(&self, stemmer: Option<Stemmer>, term: &[u8]) -> bool {
        match self {
            Self::Inflections(stem) => stemmer
                .and_then(|stemmer| stemmer.find_distinct_stem(term))
                .is_some_and(|own| *own == **stem),
            Self::Partial(Affix::Prefix, part) => term.starts_with(part),
            Self::Partial(Affix::Suffix, part) => term.ends_with(part),
            Self::Partial(Affix::Infix, part) => memchr::memmem::find(term, part).is_some(),
        }
    }
}

#[derive(Default)]
struct Expansion {
    terms: HashSet<TermBytes>,
    /// How often the query has the pattern.
    use_count: usize,
}

#[derive(Default)]
struct Totals {
    term_count: usize,
    byte_count: usize,
}

impl Expansion {
    fn insert_term(&mut self, term: &[u8], totals: &mut Totals) {
        if totals.term_count <= MAX_EXPANDED_TERM_COUNT && self.terms.insert(term.into()) {
            totals.term_count += self.use_count;
            totals.byte_count +=
                self.use_count * (EXPANDED_TERM_BYTES + 3 * count_heap_bytes(term));
        }
    }
}

/// A first compilation of a query records its patterns here, and a second gets their terms.
#[derive(Default)]
pub struct Expansions {
    /// By field index.
    fields: BTreeMap<usize, HashMap<Pattern, Expansion>>,
    totals: Totals,
}

impl Expansions {
    pub(crate) fn list_terms(
        &mut self,
        field_index: usize,
        pattern: Pattern,
    ) -> impl Iterator<Item = Term> {
        let patterns = self.fields.entry(field_index).or_default();
        let expansion = patterns.entry(pattern).or_default();
        expansion.use_count += 1;
        expansion.terms.iter().map(|term| Term::new(term))
    }

    pub fn has_patterns(&self) -> bool {
        !self.fields.is_empty()
    }

    pub fn has_terms(&self) -> bool {
        self.totals.term_count > 0
    }

    /// Returns the memory of the terms so far, with their copies in a compiled filter.
    pub fn count_bytes(&self) -> Result<usize, CommandError> {
        match self.totals.term_count <= MAX_EXPANDED_TERM_COUNT {
            true => Ok(self.totals.byte_count),
            false => Err(CommandError::Invalid(format!(
                "the query's stems and terms with '*' match more than {MAX_EXPANDED_TERM_COUNT} words or tags: lengthen those terms"
            ))),
        }
    }

    /// Bounds the further copies in the guards of a score. A guard takes two levels of `filter`.
    pub fn count_guard_bytes(&self, filter: &Filter) -> usize {
        fn count_levels(filter: &Filter) -> usize {
            1 + (filter.get_operands().iter().map(count_levels))
                .max()
                .unwrap_or(0)
        }
        self.totals.byte_count / 3 * (count_levels(filter) / 2)
    }

    /// Adds the terms of the unchanged rows of one segment.
    pub fn add_segment(
        &mut self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        definition: &IndexDefinition,
        changes: &mut impl ChangedRows,
    ) {
        // This call does most of the work of the later ones, without a lock.
        changes.list_changed_rows();
        for (&field_index, patterns) in &mut self.fields {
            let stemmer = Stemmer::from_field(&definition.options, &definition.fields[field_index]);
            for (pattern, expansion) in patterns {
                // A removal moves the last term to a lower number, so a descending scan misses none.
                let mut end_number = usize::MAX;
                while end_number > 0
                    && let Some(segment) = open_segment(reader, segment_index)
                {
                    let (index, mut changed_rows) = (segment.read_terms(field_index), None);
                    let mut add_entry = |TermEntry { term, postings }: &TermEntry| {
                        let is_scanned = matches!(pattern, Pattern::Partial(..));
                        // A stemmer costs more than a lookup, and a comparison less.
                        if is_scanned && !pattern.matches_term(stemmer, term)
                            || expansion.terms.contains(term)
                            || !is_scanned && !pattern.matches_term(stemmer, term)
                        {
                            return;
                        }
                        let changed_rows = changed_rows.get_or_insert_with(|| {
                            let rows = changes.list_changed_rows();
                            Vec::from_iter(rows.range(get_segment_rows(segment_index)))
                        });
                        if postings.has_other_row(changed_rows) {
                            expansion.insert_term(term, &mut self.totals);
                        }
                    };
                    end_number = match pattern {
                        Pattern::Inflections(stem) => {
                            index.list_inflections(hash_term(stem)).for_each(add_entry);
                            0
                        }
                        Pattern::Partial(affix, part) => {
                            let prefix = if *affix == Affix::Prefix {
                                &part[..]
                            } else {
                                &[]
                            };
                            index.scan_terms(prefix, end_number, SCAN_TERM_COUNT, &mut add_entry)
                        }
                    };
                }
            }
        }
    }

    /// Adds the terms of the old documents of changed rows.
    pub fn add_documents(
        &mut self,
        definition: &IndexDefinition,
        documents: &[impl DocumentFields],
    ) {
        for (&field_index, patterns) in &mut self.fields {
            let field = &definition.fields[field_index];
            let stemmer = Stemmer::from_field(&definition.options, field);
            // An English stem keeps the first letter, which spares the stemmer most words.
            let (mut may_begin_inflection, mut partials) = ([false; 256], Vec::new());
            for pattern in patterns.keys() {
                match (pattern, stemmer.map(|own| own.language)) {
                    (Pattern::Inflections(stem), Some(Language::English)) => {
                        (stem.iter().take(1).chain(b"'"))
                            .for_each(|&byte| may_begin_inflection[usize::from(byte)] = true);
                    }
                    (Pattern::Inflections(_), _) => may_begin_inflection.fill(true),
                    (Pattern::Partial(..), _) => partials.push(pattern.clone()),
                }
            }
            let mut add_term = |term: &[u8]| {
                let stem = (stemmer.filter(|_| may_begin_inflection[usize::from(term[0])]))
                    .and_then(|stemmer| stemmer.find_distinct_stem(term))
                    .map(|stem| Pattern::Inflections(stem[..].into()));
                let partials = (partials.iter()).filter(|own| own.matches_term(stemmer, term));
                for pattern in partials.chain(&stem) {
                    if let Some(expansion) = patterns.get_mut(pattern) {
                        expansion.insert_term(term, &mut self.totals);
                    }
                }
            };
            for value in (documents.iter()).filter_map(|own| own.get_value(&field.identifier)) {
                visit_terms(&field.kind, value, |term| {
                    if !term.is_empty() {
                        add_term(term);
                    }
                });
            }
        }
    }
}
