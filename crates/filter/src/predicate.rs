//! Compiles a parsed filter against a schema: resolves attributes, checks their types, and
//! normalizes terms and bounds.

use crate::numeric_index::encode_key_range;
use crate::reader::IndexReader;
use crate::row_set::{PrefixClause, RowSetClause};
use crate::segment::EXPIRY_FIELD_INDEX;
use crate::term_index::Term;
use crate::text_predicate::check_empty_term;
use crate::tokenizer::{normalize_tag, normalize_tag_prefix};
use bytes::Bytes;
use hashbrown::HashSet;
use roaring::RoaringBitmap;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use vecgraft_model::{CommandError, FieldKind, Filter, IndexDefinition, quote_bytes};

/// Each prefix scans the terms of its fields.
const MAX_ROW_SET_COUNT: usize = 256;

/// `field_index` is an index into the schema's fields, and the field has the matching type.
#[derive(Debug)]
pub(crate) enum Predicate {
    /// True if there are no operands.
    And(Vec<Predicate>),
    /// False if there are no operands.
    Or(Vec<Predicate>),
    Not(Box<Predicate>),
    Term {
        field_index: usize,
        term: Term,
    },
    /// Two or more consecutive words.
    Phrase {
        field_index: usize,
        words: Vec<Term>,
    },
    /// `field_index` may be `EXPIRY_FIELD_INDEX`.
    Numeric {
        field_index: usize,
        keys: RangeInclusive<u64>,
    },
    Missing {
        field_index: usize,
    },
    VectorRange {
        range_index: usize,
    },
    RowSet {
        set_index: usize,
        clause: Arc<RowSetClause>,
    },
}

impl Predicate {
    /// Returns the rows that the caller has selected for a `VectorRange` or a `RowSet`.
    pub(crate) fn find_selected_rows<'a>(
        &self,
        reader: &'a impl IndexReader,
    ) -> Option<&'a RoaringBitmap> {
        match self {
            Self::VectorRange { range_index } => reader.get_range_matches(*range_index),
            Self::RowSet { set_index, .. } => reader.get_row_set(*set_index),
            _ => None,
        }
    }

    fn implies_membership(&self) -> bool {
        match self {
            Self::And(operands) => operands.iter().any(Self::implies_membership),
            Self::Or(operands) => operands.iter().all(Self::implies_membership),
            Self::Term { .. } | Self::Phrase { .. } | Self::Numeric { .. } => true,
            Self::Not(_)
            | Self::Missing { .. }
            | Self::VectorRange { .. }
            | Self::RowSet { .. } => false,
        }
    }
}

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
    /// The distinct TAG, NUMERIC and TEXT fields that `root` names.
    pub(crate) column_fields: Vec<usize>,
    /// Whether `root` is false for every row that is not a member.
    pub(crate) implies_membership: bool,
    ranges: Vec<RangeClause>,
    row_sets: Vec<Arc<RowSetClause>>,
}

impl CompiledFilter {
    /// Allocates nothing for `Filter::All`.
    pub fn compile_filter(
        filter: &Filter,
        definition: &IndexDefinition,
    ) -> Result<Self, CommandError> {
        let mut compiler = Compiler {
            definition,
            column_fields: Vec::new(),
            ranges: Vec::new(),
            row_sets: Vec::new(),
            stop_words: None,
        };
        // As in Redis, a query of nothing but stop words matches no document.
        let root =
            (compiler.compile_predicate(filter, false)?).unwrap_or(Predicate::Or(Vec::new()));
        Ok(Self {
            implies_membership: root.implies_membership(),
            root,
            column_fields: compiler.column_fields,
            ranges: compiler.ranges,
            row_sets: compiler.row_sets,
        })
    }

    /// Excludes the documents that expire at or before `unix_ms`.
    pub fn exclude_expired(&mut self, unix_ms: u64) {
        let (field_index, keys) = (EXPIRY_FIELD_INDEX, encode_expired_keys(unix_ms));
        let is_live = Predicate::Not(Box::new(Predicate::Numeric { field_index, keys }));
        let root = std::mem::replace(&mut self.root, Predicate::And(Vec::new()));
        self.root = Predicate::And(match root {
            Predicate::And(operands) => operands.into_iter().chain([is_live]).collect(),
            root => vec![root, is_live],
        });
        self.column_fields.push(field_index);
    }

    pub fn matches_all_documents(&self) -> bool {
        matches!(&self.root, Predicate::And(operands) if operands.is_empty())
    }

    /// Returns the `VECTOR_RANGE` terms in query order. An index into them is a `range_index`.
    pub fn get_ranges(&self) -> &[RangeClause] {
        &self.ranges
    }

    /// Lists the clauses whose rows [`crate::IndexReader::get_row_set`] must have, by `set_index`.
    pub fn list_row_sets(&self) -> impl Iterator<Item = &RowSetClause> {
        self.row_sets.iter().map(|clause| &**clause)
    }
}

pub(crate) fn encode_expired_keys(unix_ms: u64) -> RangeInclusive<u64> {
    encode_key_range(Bound::Unbounded, Bound::Included(unix_ms as f64))
}

/// Returns the index in `definition.fields` of the field that queries name `attribute`.
pub fn find_field_index(
    definition: &IndexDefinition,
    attribute: &[u8],
) -> Result<usize, CommandError> {
    let fields = &definition.fields;
    let describe_field = || {
        let (attribute, index_name) = (quote_bytes(attribute), quote_bytes(&definition.name));
        format!("field {attribute} in index {index_name}")
    };
    match fields.iter().position(|field| field.attribute == attribute) {
        Some(field_index) if fields[field_index].options.pending_version.is_none() => {
            Ok(field_index)
        }
        Some(_) => Err(CommandError::Loading(format!(
            "{} is being built over existing keys",
            describe_field()
        ))),
        None => Err(CommandError::Invalid(format!(
            "unknown {}",
            describe_field()
        ))),
    }
}

pub(crate) struct Compiler<'a> {
    pub definition: &'a IndexDefinition,
    column_fields: Vec<usize>,
    ranges: Vec<RangeClause>,
    row_sets: Vec<Arc<RowSetClause>>,
    /// The normalized `STOPWORDS`, once a word has been looked up.
    pub stop_words: Option<HashSet<Vec<u8>>>,
}

impl Compiler<'_> {
    /// Returns `None` if `filter` has no condition, only stop words or punctuation.
    fn compile_predicate(
        &mut self,
        filter: &Filter,
        is_negated: bool,
    ) -> Result<Option<Predicate>, CommandError> {
        Ok(Some(match filter {
            Filter::All => Predicate::And(Vec::new()),
            // `INKEYS` is no part of the query, whose stop words must still match nothing.
            Filter::And(operands) if let [keys @ Filter::Keys(_), query] = &operands[..] => {
                match self.compile_predicate(query, is_negated)? {
                    Some(query) => Predicate::And(Vec::from_iter(
                        self.compile_predicate(keys, is_negated)?
                            .into_iter()
                            .chain([query]),
                    )),
                    None => return Ok(None),
                }
            }
            Filter::And(operands) => {
                return self.compile_operands(operands, is_negated, Predicate::And);
            }
            Filter::Or(operands) => {
                return self.compile_operands(operands, is_negated, Predicate::Or);
            }
            Filter::Not(operand) => {
                let operand = self.compile_predicate(operand, !is_negated)?;
                return Ok(operand.map(|operand| Predicate::Not(Box::new(operand))));
            }
            Filter::Tag { attribute, tags } => {
                let (field_index, is_case_sensitive) = self.find_tag_field(attribute)?;
                let mut tags: Vec<_> = tags
                    .iter()
                    .map(|tag| normalize_tag(tag, is_case_sensitive))
                    .collect();
                tags.sort_unstable();
                tags.dedup();
                if tags.first().is_some_and(|tag| tag.is_empty()) {
                    check_empty_term(self.definition, field_index)?;
                }
                combine_alternatives(tags.iter().map(|tag| Predicate::Term {
                    field_index,
                    term: Term::new(tag),
                }))
            }
            Filter::TagPrefix { attribute, prefix } => {
                let (field_index, is_case_sensitive) = self.find_tag_field(attribute)?;
                self.add_row_set(RowSetClause::Prefix(PrefixClause {
                    field_indexes: vec![field_index],
                    prefix: normalize_tag_prefix(prefix, is_case_sensitive).into(),
                }))?
            }
            Filter::Keys(keys) => {
                let mut keys = keys.clone();
                keys.sort_unstable();
                self.add_row_set(RowSetClause::Keys(keys))?
            }
            Filter::Numeric {
                attribute,
                lower,
                upper,
            } => {
                let field_index = self.find_typed_field(attribute, "NUMERIC")?;
                Predicate::Numeric {
                    field_index,
                    keys: encode_key_range(*lower, *upper),
                }
            }
            Filter::Text {
                attribute,
                phrase,
                matching,
            } => return self.compile_text(attribute.as_ref(), phrase, *matching),
            Filter::TextPrefix { attribute, prefix } => {
                return self.compile_text_prefix(attribute.as_ref(), prefix);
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

    fn compile_operands(
        &mut self,
        operands: &[Filter],
        is_negated: bool,
        combine: fn(Vec<Predicate>) -> Predicate,
    ) -> Result<Option<Predicate>, CommandError> {
        let mut predicates = Vec::with_capacity(operands.len());
        for operand in operands {
            predicates.extend(self.compile_predicate(operand, is_negated)?);
        }
        Ok((operands.is_empty() || !predicates.is_empty()).then(|| combine(predicates)))
    }

    pub fn add_row_set(&mut self, clause: RowSetClause) -> Result<Predicate, CommandError> {
        let (set_index, clause) = (self.row_sets.len(), Arc::new(clause));
        if set_index == MAX_ROW_SET_COUNT {
            return Err(CommandError::Invalid(format!(
                "the query has more than {MAX_ROW_SET_COUNT} prefix terms"
            )));
        }
        self.row_sets.push(clause.clone());
        Ok(Predicate::RowSet { set_index, clause })
    }

    /// Returns the field's index, and whether it is `CASESENSITIVE`.
    fn find_tag_field(&mut self, attribute: &[u8]) -> Result<(usize, bool), CommandError> {
        let field_index = self.find_typed_field(attribute, "TAG")?;
        let kind = &self.definition.fields[field_index].kind;
        Ok((
            field_index,
            matches!(
                kind,
                FieldKind::Tag {
                    is_case_sensitive: true,
                    ..
                }
            ),
        ))
    }

    pub fn find_typed_field(
        &mut self,
        attribute: &[u8],
        expected_type: &str,
    ) -> Result<usize, CommandError> {
        let field_index = find_field_index(self.definition, attribute)?;
        let actual_type = match self.definition.fields[field_index].kind {
            FieldKind::Tag { .. } => "TAG",
            FieldKind::Numeric => "NUMERIC",
            FieldKind::Text => "TEXT",
            FieldKind::Vector(_) => "VECTOR",
        };
        if actual_type != expected_type {
            return Err(CommandError::Invalid(format!(
                "field '{}' has type {actual_type}, but the query uses it as {expected_type}",
                attribute.escape_ascii()
            )));
        }
        if self.definition.fields[field_index].options.is_unindexed {
            return Err(CommandError::Invalid(format!(
                "field {} was created with NOINDEX, so it can be sorted and grouped by, but not queried",
                quote_bytes(attribute)
            )));
        }
        if actual_type != "VECTOR" && !self.column_fields.contains(&field_index) {
            self.column_fields.push(field_index);
        }
        Ok(field_index)
    }
}

pub(crate) fn combine_alternatives(alternatives: impl Iterator<Item = Predicate>) -> Predicate {
    let mut operands: Vec<Predicate> = alternatives.collect();
    if operands.len() == 1 {
        operands.remove(0)
    } else {
        Predicate::Or(operands)
    }
}
