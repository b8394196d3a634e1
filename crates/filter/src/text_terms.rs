//! Compiles the words, phrases and affixes of a query.

use crate::analyzer::StopWords;
use crate::compiler::Compiler;
use crate::expansion::Pattern;
use crate::field_types::ValueCheck;
use crate::predicate::Predicate;
use crate::scoring::Source;
use crate::stemmer::Stemmer;
use crate::term::Term;
use crate::tokenizer::split_words;
use crate::word_order::MAX_WORD_COUNT;
use bytes::Bytes;
use smallvec::SmallVec;
use vecgraft_model::{
    Affix, CommandError, FieldKind, Filter, IndexDefinition, TextForm, WordOptions,
};

type FieldIndexes = SmallVec<[usize; 4]>;

/// One of the sets of words that a word of a query matches.
pub(crate) enum WordForm {
    Written(Term),
    /// In the fields that are stemmed.
    Stem(Term),
    Expanded(Pattern),
}

impl Compiler<'_> {
    /// Returns `None` for a stop word.
    pub fn compile_text(
        &mut self,
        attributes: &[Bytes],
        phrase: &[u8],
        form: TextForm,
    ) -> Result<Option<Predicate>, CommandError> {
        let field_indexes = self.find_text_fields(attributes)?;
        if phrase.is_empty() {
            let checks = field_indexes
                .iter()
                .filter_map(|&index| self.compile_empty_check(index));
            return Ok(Some(Predicate::unite_operands(checks)));
        }
        let words = Vec::from_iter(split_words(phrase).map(|word| Term::new(&word)));
        Ok(Some(match (form, &words[..]) {
            (TextForm::Unquoted(options), [word]) => {
                if !options.keeps_stop_words && self.get_stop_words().contains_word(&word.bytes) {
                    return Ok(None);
                }
                let forms = self.list_word_forms(word, options);
                self.compile_word(&field_indexes, &forms)
            }
            (TextForm::Partial(affix), [_, ..]) => {
                let compile_word = |(index, word): (usize, &Term)| {
                    let is_open_at_start = index == 0 && affix != Affix::Prefix;
                    let is_open_at_end = index + 1 == words.len() && affix != Affix::Suffix;
                    let expand_word =
                        |affix| WordForm::Expanded(Pattern::Partial(affix, word.bytes.clone()));
                    let form = match (is_open_at_start, is_open_at_end) {
                        (false, false) => WordForm::Written(word.clone()),
                        (false, true) => expand_word(Affix::Prefix),
                        (true, false) => expand_word(Affix::Suffix),
                        (true, true) => expand_word(Affix::Infix),
                    };
                    self.compile_word(&field_indexes, &[form])
                };
                let mut operands = Vec::from_iter(words.iter().enumerate().map(compile_word));
                // Chinese, Japanese and Thai have several words without a separator between them.
                let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
                let runs = phrase.split(is_separator);
                for run in runs.filter(|run| split_words(run).nth(1).is_some()) {
                    let check = ValueCheck::from_partial_phrase(run);
                    let checks = field_indexes.iter().map(|&field_index| Predicate::Value {
                        field_index,
                        check: check.clone(),
                    });
                    operands.push(Predicate::unite_operands(checks));
                }
                Predicate::intersect_operands(operands)
            }
            _ => {
                let is_scored = self.scored_terms.is_some();
                for word in words.iter().take_while(|_| is_scored) {
                    if words.len() == 1 || !self.get_stop_words().contains_word(&word.bytes) {
                        self.add_form(&field_indexes, &WordForm::Written(word.clone()), |_, _| {});
                    }
                }
                Predicate::unite_operands(
                    (field_indexes.iter()).map(|&field_index| compile_phrase(field_index, &words)),
                )
            }
        }))
    }

    fn get_stop_words(&mut self) -> &StopWords {
        (self.stop_words).get_or_insert_with(|| StopWords::from_options(&self.definition.options))
    }

    /// The result ascends.
    fn find_text_fields(&self, attributes: &[Bytes]) -> Result<FieldIndexes, CommandError> {
        if attributes.is_empty() {
            return Ok(list_text_fields(self.definition).collect());
        }
        let mut field_indexes = (attributes.iter())
            .map(|attribute| self.find_typed_field(attribute, "TEXT"))
            .collect::<Result<FieldIndexes, _>>()?;
        field_indexes.sort_unstable();
        field_indexes.dedup();
        field_indexes.retain(|index| self.definition.fields[*index].is_searchable());
        Ok(field_indexes)
    }

    fn list_word_forms(&self, word: &Term, options: WordOptions) -> SmallVec<[WordForm; 3]> {
        let mut forms = SmallVec::from_iter([WordForm::Written(word.clone())]);
        if let Some(mut stemmer) = Stemmer::from_analyzer(self.definition.options.analyzer)
            && !options.skips_stemming
        {
            stemmer.language = options.language.unwrap_or(stemmer.language);
            let stem = stemmer.compute_stem(&word.bytes);
            forms.push(WordForm::Expanded(Pattern::Inflections(stem[..].into())));
            forms.extend((*stem != *word.bytes).then(|| WordForm::Stem(Term::new(&stem))));
        }
        forms
    }

    fn list_terms(&mut self, field_index: usize, form: &WordForm) -> SmallVec<[Term; 1]> {
        let field = &self.definition.fields[field_index];
        match form {
            WordForm::Stem(_) | WordForm::Expanded(Pattern::Inflections(_))
                if Stemmer::from_field(&self.definition.options, field).is_none() =>
            {
                SmallVec::new()
            }
            WordForm::Written(term) | WordForm::Stem(term) => [term.clone()].into(),
            WordForm::Expanded(pattern) => {
                (self.expansions.list_terms(field_index, pattern.clone())).collect()
            }
        }
    }

    /// Adds `form` to the score, and calls `visit` with its terms in each of `field_indexes`.
    fn add_form(
        &mut self,
        field_indexes: &[usize],
        form: &WordForm,
        mut visit: impl FnMut(usize, SmallVec<[Term; 1]>),
    ) {
        let first_index = self.scored_terms.as_ref().map(|own| own.sources.len());
        let Some(first_index) = first_index else {
            return (field_indexes.iter()).for_each(|&own| visit(own, self.list_terms(own, form)));
        };
        for field_index in list_text_fields(self.definition) {
            let terms = self.list_terms(field_index, form);
            let is_searched = field_indexes.binary_search(&field_index).is_ok();
            if let Some(scored_terms) = &mut self.scored_terms {
                let term_index = scored_terms.terms.len();
                (scored_terms.sources).extend(terms.iter().map(|word| Source {
                    word: word.clone(),
                    field_index,
                    term_index,
                    is_searched,
                }));
            }
            if is_searched {
                visit(field_index, terms);
            }
        }
        (self.scored_terms.iter_mut())
            .filter(|own| own.sources.len() > first_index)
            .for_each(|own| own.push_term(first_index));
    }

    fn compile_word(&mut self, field_indexes: &[usize], forms: &[WordForm]) -> Predicate {
        let mut alternatives = SmallVec::<[_; 3]>::new();
        for form in forms {
            self.add_form(field_indexes, form, |field_index, terms| {
                let terms = terms.into_iter().collect();
                alternatives.push(Predicate::Terms { field_index, terms });
            });
        }
        Predicate::unite_operands(alternatives)
    }
}

/// Lists the TEXT fields that words can match.
pub(crate) fn list_text_fields(definition: &IndexDefinition) -> impl Iterator<Item = usize> {
    let fields = &definition.fields;
    (0..fields.len())
        .filter(|&own| fields[own].kind == FieldKind::Text && fields[own].is_searchable())
}

/// Returns whether a document can have some words of `filter` without matching it.
pub(crate) fn is_conjunction(filter: &Filter) -> bool {
    match filter {
        Filter::And(_) => true,
        Filter::Text { phrase, .. } => split_words(phrase).nth(1).is_some(),
        Filter::Weighted(operand, _) => is_conjunction(operand),
        _ => false,
    }
}

/// Returns whether `filter` is a text term that has characters but no word.
pub(crate) fn is_punctuation_term(filter: &Filter) -> bool {
    match filter {
        Filter::Text { phrase, .. } => !phrase.is_empty() && split_words(phrase).next().is_none(),
        Filter::Or(operands) => !operands.is_empty() && operands.iter().all(is_punctuation_term),
        Filter::Weighted(operand, _) => is_punctuation_term(operand),
        _ => false,
    }
}

fn compile_phrase(field_index: usize, words: &[Term]) -> Predicate {
    let create_lookup = |words: &[Term]| Predicate::Terms {
        field_index,
        terms: words.iter().cloned().collect(),
    };
    if words.len() <= 1 {
        return create_lookup(words);
    }
    let mut operands = Vec::from_iter(words.chunks(1).take(MAX_WORD_COUNT).map(create_lookup));
    let words = words.to_vec();
    operands.push(Predicate::Phrase { field_index, words });
    Predicate::And(operands)
}
