//! Compiles the words, phrases and prefixes of a query.

use crate::predicate::{Compiler, Predicate, combine_alternatives};
use crate::row_set::{PrefixClause, RowSetClause};
use crate::stemming::expand_word;
use crate::term_index::Term;
use crate::tokenizer::split_words;
use bytes::Bytes;
use hashbrown::HashSet;
use std::cell::LazyCell;
use vecgraft_model::{CommandError, FieldKind, IndexDefinition, TextMatching, quote_bytes};

/// The stop words of an index without `STOPWORDS`, which are those of Redis. Sorted.
const DEFAULT_STOP_WORDS: [&str; 33] = [
    "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it",
    "no", "not", "of", "on", "or", "such", "that", "the", "their", "then", "there", "these",
    "they", "this", "to", "was", "will", "with",
];

impl Compiler<'_> {
    /// Returns `None` for a stop word, and for punctuation such as the dash of `jeans — blue`.
    pub(crate) fn compile_text(
        &mut self,
        attribute: Option<&Bytes>,
        phrase: &[u8],
        matching: TextMatching,
    ) -> Result<Option<Predicate>, CommandError> {
        let (fields, field_indexes) = (&self.definition.fields, self.list_text_fields(attribute)?);
        let words = Vec::from_iter(split_words(phrase));
        let create_term = |field_index, word: &[u8]| Predicate::Term {
            field_index,
            term: Term::new(word),
        };
        let mut alternatives = Vec::new();
        match &words[..] {
            [] if !phrase.is_empty() => return Ok(None),
            [] => {
                for field_index in field_indexes {
                    if attribute.is_some() {
                        check_empty_term(self.definition, field_index)?;
                    }
                    alternatives.push(create_term(field_index, b""));
                }
            }
            [word] if matching.ignores_stop_words && self.is_stop_word(word) => return Ok(None),
            [word] => {
                let forms = LazyCell::new(|| expand_word(word));
                for field_index in field_indexes {
                    match matching.uses_stems && !fields[field_index].options.skips_stemming {
                        true => alternatives
                            .extend(forms.iter().map(|form| create_term(field_index, form))),
                        false => alternatives.push(create_term(field_index, word)),
                    }
                }
            }
            _ => alternatives.extend(field_indexes.into_iter().map(|field_index| {
                Predicate::Phrase {
                    field_index,
                    words: words.iter().map(|word| Term::new(word)).collect(),
                }
            })),
        }
        Ok(Some(combine_alternatives(alternatives.into_iter())))
    }

    /// A prefix of several words, as in Chinese, requires all of them, and extends the last.
    pub(crate) fn compile_text_prefix(
        &mut self,
        attribute: Option<&Bytes>,
        prefix: &[u8],
    ) -> Result<Option<Predicate>, CommandError> {
        let field_indexes = self.list_text_fields(attribute)?;
        let mut words = Vec::from_iter(split_words(prefix));
        let Some(last_word) = words.pop() else {
            return Ok(None);
        };
        let mut operands = Vec::from_iter(words.iter().map(|word| {
            combine_alternatives(field_indexes.iter().map(|&field_index| Predicate::Term {
                field_index,
                term: Term::new(word),
            }))
        }));
        operands.push(self.add_row_set(RowSetClause::Prefix(PrefixClause {
            field_indexes,
            prefix: last_word.into(),
        }))?);
        Ok(Some(Predicate::And(operands)))
    }

    fn list_text_fields(&mut self, attribute: Option<&Bytes>) -> Result<Vec<usize>, CommandError> {
        if let Some(attribute) = attribute {
            return Ok(vec![self.find_typed_field(attribute, "TEXT")?]);
        }
        let fields = self.definition.fields.iter().enumerate();
        let searchable_fields = fields.filter(|(_, field)| {
            field.kind == FieldKind::Text
                && !field.options.is_unindexed
                && field.options.pending_version.is_none()
        });
        Ok(searchable_fields
            .map(|(field_index, _)| field_index)
            .collect())
    }

    fn is_stop_word(&mut self, word: &[u8]) -> bool {
        let Some(stop_words) = &self.definition.options.stop_words else {
            return (DEFAULT_STOP_WORDS.binary_search_by(|other| other.as_bytes().cmp(word)))
                .is_ok();
        };
        let normalize_word = |word: &Bytes| Vec::from_iter(split_words(word)).join(&b' ');
        let create_set = || HashSet::from_iter(stop_words.iter().map(normalize_word));
        self.stop_words
            .get_or_insert_with(create_set)
            .contains(word)
    }
}

pub(crate) fn check_empty_term(
    definition: &IndexDefinition,
    field_index: usize,
) -> Result<(), CommandError> {
    let field = &definition.fields[field_index];
    match field.options.indexes_empty {
        true => Ok(()),
        false => Err(CommandError::Invalid(format!(
            "the query has an empty term for field {}, which was created without INDEXEMPTY",
            quote_bytes(&field.attribute)
        ))),
    }
}
