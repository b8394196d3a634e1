//! Compiles a parsed filter against a schema: resolves attributes, checks their types, and
//! normalizes terms and bounds.

use crate::analyzer::StopWords;
use crate::expansion::{Expansions, Pattern};
use crate::field_types::ValueCheck;
use crate::geo::Circle;
use crate::key_ranges::KeyRanges;
use crate::numeric_index::{ABSENT_KEY, ALL_KEYS, encode_key_range};
use crate::predicate::Predicate;
use crate::scoring::ScoredTerms;
use crate::segment::convert_expiry;
use crate::term::Term;
use crate::term_set::TermSet;
use crate::text_terms::{is_conjunction, is_punctuation_term};
use crate::tokenizer::{normalize_tag, normalize_tag_part};
use crate::word_order::MAX_WORD_COUNT;
use bytes::Bytes;
use std::borrow::Cow;
use std::ops::{Bound, RangeInclusive};
use vecgraft_model::{CommandError, FieldKind, Filter, IndexDefinition, quote_bytes};

/// A `VECTOR_RANGE` term. The caller computes its matches; see [`crate::DocumentSource`].
#[derive(Debug)]
pub struct RangeClause {
    pub field_index: usize,
    pub vector: Bytes,
    pub radius: f32,
    pub score_field: Option<Bytes>,
    /// Whether the term is under an odd number of negations. If so, a match that the caller misses
    /// adds a wrong hit, instead of omitting a right one.
    pub is_negated: bool,
}

/// A filter that is valid for the indexes of one schema.
#[derive(Debug)]
pub struct CompiledFilter {
    pub(crate) root: Predicate,
    /// Whether `root` is false for every row that is not a member.
    pub(crate) implies_membership: bool,
    /// That of its schema, which `FT.ALTER` can extend.
    pub field_count: usize,
    ranges: Vec<RangeClause>,
    pub(crate) scored_terms: Option<Box<ScoredTerms>>,
    /// What `exclude_expired` has excluded.
    pub(crate) expiry_condition: Option<Box<Predicate>>,
}

impl CompiledFilter {
    /// Compiles a filter whose stems and affixes match nothing. Allocates nothing for `Filter::All`.
    pub fn compile_filter(
        filter: &Filter,
        definition: &IndexDefinition,
    ) -> Result<Self, CommandError> {
        Self::compile_expanded(filter, definition, &mut Expansions::default(), false)
    }

    /// Records the stems and affixes of `filter` in `expansions`, and uses the terms that those have.
    pub fn compile_expanded(
        filter: &Filter,
        definition: &IndexDefinition,
        expansions: &mut Expansions,
        is_scored: bool,
    ) -> Result<Self, CommandError> {
        let mut compiler = Compiler {
            definition,
            expansions,
            stop_words: None,
            scored_terms: is_scored.then(Box::default),
            ranges: Vec::new(),
        };
        let root = compiler.compile_query(filter)?;
        Ok(Self {
            implies_membership: root.implies_membership(),
            root,
            field_count: definition.fields.len(),
            ranges: compiler.ranges,
            scored_terms: compiler.scored_terms,
            expiry_condition: None,
        })
    }

    /// Bounds the memory that `compile_filter` needs for text terms. Only they can take many times
    /// their size in the request: each word is stored apart, once for each field that it searches.
    pub fn estimate_bytes(filter: &Filter, definition: &IndexDefinition, is_scored: bool) -> usize {
        /// A `Term` in a growing list, and its copy in the tokenizer.
        const WORD_BYTES: usize = 3 * size_of::<Term>();
        /// A word's stem, and the entry of its expansion.
        const STEM_BYTES: usize = 2 * WORD_BYTES;
        let estimate = |operand| Self::estimate_bytes(operand, definition, is_scored);
        match filter {
            Filter::Text {
                attributes, phrase, ..
            } => {
                let text_fields = (definition.fields.iter()).filter(|f| f.kind == FieldKind::Text);
                let field_count = match attributes.len() {
                    0 => text_fields.count(),
                    count if is_scored => count + text_fields.count(),
                    count => count,
                };
                // A score has a source and a term for each word.
                let field_count = field_count * (1 + usize::from(is_scored));
                let may_end_word =
                    |byte: &&u8| !byte.is_ascii_alphanumeric() && !(0x80..0xc0).contains(*byte);
                let word_count = 1 + 2 * phrase.iter().filter(may_end_word).count();
                let word_count = word_count.min(phrase.len().div_ceil(2));
                let predicate_count = 1 + word_count.min(MAX_WORD_COUNT);
                field_count
                    * (2 * (predicate_count * size_of::<Predicate>() + phrase.len())
                        + word_count * WORD_BYTES
                        + STEM_BYTES)
            }
            Filter::Or(_) | Filter::Optional(_) if is_scored => {
                let operands = filter.get_operands().iter();
                let guards = operands.clone().filter(|own| is_conjunction(own));
                operands.map(estimate).sum::<usize>()
                    + (guards.map(|own| estimate_copy_bytes(own, definition))).sum::<usize>()
            }
            _ => filter.get_operands().iter().map(estimate).sum(),
        }
    }

    /// Excludes the documents whose stored expiry time is in one of `ranges`.
    pub fn exclude_expired(
        &mut self,
        definition: &IndexDefinition,
        ranges: impl Iterator<Item = RangeInclusive<u64>>,
    ) {
        let field_index = definition.fields.len();
        let keys = encode_expired_keys(ranges).collect();
        let condition = Predicate::Numeric { field_index, keys };
        self.expiry_condition = Some(Box::new(condition.clone()));
        let exclusion = Predicate::negate_operand(condition);
        let root = std::mem::replace(&mut self.root, Predicate::And(Vec::new()));
        self.root = Predicate::intersect_operands([root, exclusion]);
    }

    /// Returns a filter without `VECTOR_RANGE` terms that accepts each match, whatever its distances.
    pub fn remove_ranges(&self) -> Self {
        let root = self.root.replace_ranges(true);
        Self {
            implies_membership: root.implies_membership(),
            root,
            field_count: self.field_count,
            ranges: Vec::new(),
            scored_terms: None,
            expiry_condition: None,
        }
    }

    pub fn matches_all_documents(&self) -> bool {
        matches!(&self.root, Predicate::And(operands) if operands.is_empty())
    }

    /// Returns the number of conditions that a check of one row evaluates. A list of values is one.
    pub fn count_checks(&self) -> usize {
        self.root.count_checks()
    }

    /// Returns a range that has the key of each match that has the NUMERIC field.
    pub fn find_key_span(&self, field_index: usize) -> RangeInclusive<u64> {
        let find_keys = |predicate: &Predicate| match predicate {
            Predicate::Numeric {
                field_index: own_index,
                keys,
            } if *own_index == field_index => Some(keys.clone()),
            _ => None,
        };
        let find_gaps = |conjunct: &Predicate| match conjunct {
            Predicate::Not(operand) => match &**operand {
                Predicate::Or(exclusions) => exclusions.iter().find_map(find_keys),
                exclusion => find_keys(exclusion),
            },
            _ => find_keys(conjunct).map(|keys| keys.invert_keys()),
        };
        let gaps = (self.root.get_conjuncts().iter().filter_map(find_gaps))
            .flat_map(|gaps| gaps.get_ranges().to_vec())
            .chain([ABSENT_KEY..=ABSENT_KEY]);
        (KeyRanges::from_iter(gaps).invert_keys().find_span()).unwrap_or(ALL_KEYS)
    }

    /// Returns the `VECTOR_RANGE` terms in query order. An index into them is a `range_index`.
    pub fn get_ranges(&self) -> &[RangeClause] {
        &self.ranges
    }
}

/// Bounds the memory of a copy of the predicate of `filter`, without the terms of its expansions.
fn estimate_copy_bytes(filter: &Filter, definition: &IndexDefinition) -> usize {
    let estimate = |operand| estimate_copy_bytes(operand, definition);
    size_of::<Predicate>()
        + match filter {
            Filter::Text { .. } => CompiledFilter::estimate_bytes(filter, definition, false) / 2,
            Filter::Tag { tags, .. } => tags.iter().map(|tag| size_of::<Term>() + tag.len()).sum(),
            _ => filter.get_operands().iter().map(estimate).sum(),
        }
}

pub(crate) fn encode_expired_keys(
    ranges: impl Iterator<Item = RangeInclusive<u64>>,
) -> impl Iterator<Item = RangeInclusive<u64>> {
    let get_bound = |stored_time: &u64| Bound::Included(convert_expiry(*stored_time));
    (ranges.filter(|times| !times.is_empty()))
        .map(move |times| encode_key_range(get_bound(times.start()), get_bound(times.end())))
}

/// Returns the index in `definition.fields` of the field that queries name `attribute`.
pub fn find_field_index(
    definition: &IndexDefinition,
    attribute: &[u8],
) -> Result<usize, CommandError> {
    let field_index = definition
        .fields
        .iter()
        .position(|field| field.attribute == attribute);
    if field_index.is_some_and(|index| definition.fields[index].options.is_pending) {
        return Err(CommandError::LoadingData(format!(
            "field {} of index {} is being built over existing keys",
            quote_bytes(attribute),
            quote_bytes(&definition.name)
        )));
    }
    field_index.ok_or_else(|| {
        CommandError::Invalid(format!(
            "unknown field {} in index {}",
            quote_bytes(attribute),
            quote_bytes(&definition.name)
        ))
    })
}

pub(crate) struct Compiler<'a> {
    pub definition: &'a IndexDefinition,
    pub expansions: &'a mut Expansions,
    /// Set on first use.
    pub stop_words: Option<Cow<'static, StopWords>>,
    /// `None` without scores, and inside a negation.
    pub scored_terms: Option<Box<ScoredTerms>>,
    ranges: Vec<RangeClause>,
}

impl Compiler<'_> {
    /// A query without a condition matches nothing.
    fn compile_query(&mut self, query: &Filter) -> Result<Predicate, CommandError> {
        Ok((self.compile_predicate(query, false)?).unwrap_or(Predicate::Or(Vec::new())))
    }

    /// Returns `None` if `filter` has only stop words, and so is no condition.
    fn compile_predicate(
        &mut self,
        filter: &Filter,
        is_negated: bool,
    ) -> Result<Option<Predicate>, CommandError> {
        if let Filter::Tag { attribute, .. }
        | Filter::PartialTag { attribute, .. }
        | Filter::Numeric { attribute, .. }
        | Filter::Geo { attribute, .. }
        | Filter::Missing { attribute } = filter
            && !self.definition.fields[find_field_index(self.definition, attribute)?]
                .is_searchable()
        {
            return Ok(Some(Predicate::Or(Vec::new())));
        }
        Ok(Some(match filter {
            Filter::All => {
                (self.scored_terms.iter_mut()).for_each(|own| own.push_term(own.sources.len()));
                Predicate::And(Vec::new())
            }
            Filter::And(operands) | Filter::Or(operands) => {
                let is_and = matches!(filter, Filter::And(_));
                // The dash of `jeans — blue` is no condition.
                let drops_punctuation = is_and && !operands.iter().all(is_punctuation_term);
                let mut predicates = Vec::with_capacity(operands.len());
                for operand in operands {
                    let predicate = match is_and {
                        true => self.compile_predicate(operand, is_negated)?,
                        false => self.compile_alternative(operand, is_negated)?,
                    };
                    let is_dropped = drops_punctuation && is_punctuation_term(operand);
                    predicates.extend(predicate.filter(|_| !is_dropped));
                }
                match is_and {
                    _ if predicates.is_empty() && !operands.is_empty() => return Ok(None),
                    true => Predicate::intersect_operands(predicates),
                    false => Predicate::unite_operands(predicates),
                }
            }
            Filter::Not(operand) => {
                let scored_terms = self.scored_terms.take();
                let predicate = self.compile_predicate(operand, !is_negated)?;
                self.scored_terms = scored_terms;
                return Ok(predicate.map(Predicate::negate_operand));
            }
            Filter::Optional(operand) => {
                self.compile_alternative(operand, is_negated)?;
                Predicate::And(Vec::new())
            }
            Filter::Weighted(operand, weight) => {
                let first_index = self.count_scored_terms();
                let predicate = self.compile_predicate(operand, is_negated);
                (self
                    .scored_terms
                    .iter_mut()
                    .flat_map(|own| &mut own.terms[first_index..]))
                .for_each(|term| term.weight *= weight);
                return predicate;
            }
            Filter::Tag { attribute, tags } => {
                let (field_index, is_case_sensitive) = self.find_tag_field(attribute)?;
                let create_term = |tag: &Bytes| Term::new(&normalize_tag(tag, is_case_sensitive));
                let terms: TermSet = tags.iter().map(create_term).collect();
                let empty_check =
                    (terms.find_index(b"")).and_then(|_| self.compile_empty_check(field_index));
                let lookup = Predicate::Terms { field_index, terms };
                match empty_check {
                    Some(check) => Predicate::unite_operands([lookup, check]),
                    None => lookup,
                }
            }
            Filter::PartialTag {
                attribute,
                part,
                affix,
            } => {
                let (field_index, is_case_sensitive) = self.find_tag_field(attribute)?;
                let part = normalize_tag_part(part, *affix, is_case_sensitive);
                let pattern = Pattern::Partial(*affix, part[..].into());
                let terms = self.expansions.list_terms(field_index, pattern).collect();
                Predicate::Terms { field_index, terms }
            }
            Filter::Numeric {
                attribute,
                lower,
                upper,
            } => {
                let field_index = self.find_typed_field(attribute, "NUMERIC")?;
                Predicate::Numeric {
                    field_index,
                    keys: KeyRanges::from_iter([encode_key_range(*lower, *upper)]),
                }
            }
            Filter::Text {
                attributes,
                phrase,
                form,
            } => return self.compile_text(attributes, phrase, *form),
            Filter::Geo {
                attribute,
                center,
                radius_meters,
            } => {
                let field_index = self.find_typed_field(attribute, "GEO")?;
                let (circle, [inner_keys, keys]) = Circle::cover_circle(*center, *radius_meters);
                let check = ValueCheck::InCircle(Box::new(circle));
                let border = Predicate::And(vec![
                    Predicate::Numeric { field_index, keys },
                    Predicate::Value { field_index, check },
                ]);
                Predicate::Or(vec![
                    Predicate::Numeric {
                        field_index,
                        keys: inner_keys,
                    },
                    border,
                ])
            }
            Filter::Query(query) => self.compile_query(query)?,
            Filter::Keys(keys) => {
                let mut keys = keys.clone();
                keys.sort_unstable();
                Predicate::Keys(keys)
            }
            Filter::Missing { attribute } => Predicate::Missing {
                field_index: find_field_index(self.definition, attribute)?,
            },
            Filter::VectorRange {
                attribute,
                vector,
                radius,
                score_field,
            } => {
                let field_index = self.find_typed_field(attribute, "VECTOR")?;
                self.ranges.push(RangeClause {
                    field_index,
                    vector: vector.clone(),
                    radius: *radius,
                    score_field: score_field.clone(),
                    is_negated,
                });
                Predicate::VectorRange {
                    range_index: self.ranges.len() - 1,
                }
            }
        }))
    }

    /// Returns the condition that a field is empty, if it has `INDEXEMPTY`.
    pub fn compile_empty_check(&self, field_index: usize) -> Option<Predicate> {
        let has_field = Predicate::negate_operand(Predicate::Missing { field_index });
        let check = ValueCheck::IsEmpty;
        (self.definition.fields[field_index].options.indexes_empty)
            .then(|| Predicate::And(vec![has_field, Predicate::Value { field_index, check }]))
    }

    fn count_scored_terms(&self) -> usize {
        (self.scored_terms.as_ref()).map_or(0, |own| own.terms.len())
    }

    /// Compiles an operand that a match of the whole filter need not match.
    fn compile_alternative(
        &mut self,
        filter: &Filter,
        is_negated: bool,
    ) -> Result<Option<Predicate>, CommandError> {
        let first_index = self.count_scored_terms();
        let predicate = self.compile_predicate(filter, is_negated)?;
        if let (Some(scored_terms), Some(predicate)) = (&mut self.scored_terms, &predicate)
            && is_conjunction(filter)
        {
            scored_terms.guard_terms(first_index, predicate)?;
        }
        Ok(predicate)
    }

    /// Returns the index of a TAG field, and whether it is case-sensitive.
    fn find_tag_field(&self, attribute: &[u8]) -> Result<(usize, bool), CommandError> {
        let field_index = self.find_typed_field(attribute, "TAG")?;
        let is_case_sensitive = matches!(
            self.definition.fields[field_index].kind,
            FieldKind::Tag {
                is_case_sensitive: true,
                ..
            }
        );
        Ok((field_index, is_case_sensitive))
    }

    pub fn find_typed_field(
        &self,
        attribute: &[u8],
        expected_type: &str,
    ) -> Result<usize, CommandError> {
        let field_index = find_field_index(self.definition, attribute)?;
        let actual_type = self.definition.fields[field_index].kind.get_type_name();
        if actual_type != expected_type {
            return Err(CommandError::Invalid(format!(
                "field '{}' has type {actual_type}, but the query uses it as {expected_type}",
                attribute.escape_ascii()
            )));
        }
        Ok(field_index)
    }
}
