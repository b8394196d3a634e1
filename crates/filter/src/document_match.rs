//! Evaluates a filter on the fields of one document, without an index.
//!
//! Invariant: the result equals that of an index that holds the document.

use crate::compiler::CompiledFilter;
use crate::field_types::parse_field_key;
use crate::numeric_index::encode_key;
use crate::predicate::Predicate;
use crate::segment::{DocumentFields, get_expiry, visit_terms};
use crate::term::Term;
use crate::term_set::TermSet;
use crate::tokenizer::visit_words;
use smallvec::SmallVec;
use vecgraft_model::cancellation::is_cancelled;
use vecgraft_model::{FieldKind, IndexDefinition};

impl CompiledFilter {
    /// `document` must be a member of the index that `definition` defines. `is_in_range` decides the
    /// `VECTOR_RANGE` term with the given `range_index`. The result of a cancelled read is unspecified.
    pub fn matches_fields(
        &self,
        definition: &IndexDefinition,
        document: &impl DocumentFields,
        is_in_range: impl Fn(usize) -> bool,
    ) -> bool {
        matches_predicate(&self.root, definition, document, &is_in_range)
    }
}

pub(crate) fn contains_any_term(kind: &FieldKind, value: &[u8], terms: &TermSet) -> bool {
    let mut has_term = false;
    visit_terms(kind, value, |term| {
        has_term = has_term || terms.find_index(term).is_some()
    });
    has_term
}

pub(crate) fn matches_predicate(
    predicate: &Predicate,
    definition: &IndexDefinition,
    document: &impl DocumentFields,
    is_in_range: &impl Fn(usize) -> bool,
) -> bool {
    let matches = |operand| matches_predicate(operand, definition, document, is_in_range);
    let get_value =
        |field_index: usize| document.get_value(&definition.fields[field_index].identifier);
    let get_kind = |field_index: usize| &definition.fields[field_index].kind;
    let get_key = |field_index| parse_field_key(get_kind(field_index), get_value(field_index)?);
    match predicate {
        Predicate::And(operands) => operands.iter().all(matches),
        Predicate::Or(operands) => operands.iter().any(matches),
        Predicate::Not(operand) => !matches(operand),
        // Each of these splits a whole value, and a query can have thousands.
        Predicate::Terms { .. } | Predicate::Phrase { .. } | Predicate::Value { .. }
            if is_cancelled() =>
        {
            false
        }
        Predicate::Terms { field_index, terms } => get_value(*field_index).is_some_and(|value| {
            contains_any_term(&definition.fields[*field_index].kind, value, terms)
        }),
        Predicate::Phrase { field_index, words } => {
            get_value(*field_index).is_some_and(|value| contains_phrase(value, words))
        }
        Predicate::Numeric { field_index, keys } if *field_index == definition.fields.len() => {
            get_expiry(document).is_some_and(|time| keys.contains_key(encode_key(time)))
        }
        Predicate::Numeric { field_index, keys } => {
            get_key(*field_index).is_some_and(|key| keys.contains_key(key))
        }
        Predicate::Missing { field_index } => match definition.fields[*field_index].kind {
            FieldKind::Vector(_) => {
                !document.has_vector(&definition.fields[*field_index].identifier)
            }
            ref kind if kind.has_numbers() => get_key(*field_index).is_none(),
            _ => get_value(*field_index).is_none(),
        },
        Predicate::Value { field_index, check } => get_value(*field_index)
            .is_some_and(|value| check.matches_value(get_kind(*field_index), value)),
        Predicate::Keys(keys) => keys
            .binary_search_by_key(&document.get_key(), |key| key)
            .is_ok(),
        Predicate::VectorRange { range_index } => is_in_range(*range_index),
    }
}

/// Returns whether the TEXT `value` has the words of `phrase` consecutively, in time linear in `value`
/// (Knuth, Morris and Pratt).
pub(crate) fn contains_phrase(value: &[u8], phrase: &[Term]) -> bool {
    // Entry `n` is the length of the longest proper prefix of `phrase[..=n]` that is also its suffix.
    // The list grows with the longest match so far.
    let mut borders = SmallVec::<[usize; 8]>::from_slice(&[0]);
    let extend_match = |borders: &[usize], mut length: usize, word: &[u8]| loop {
        match length {
            _ if *phrase[length].bytes == *word => return length + 1,
            0 => return 0,
            _ => length = borders[length - 1],
        }
    };
    let mut length = 0;
    visit_words(value, |word| {
        if length < phrase.len() {
            length = extend_match(&borders, length, word);
            if length > borders.len() {
                let last_word = &phrase[length - 1].bytes;
                borders.push(extend_match(&borders, borders[length - 2], last_word));
            }
        }
    });
    length == phrase.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_each_phrase_of_two_distinct_words() {
        let list_words = |bits: u32| {
            Vec::from_iter((0..bits.ilog2()).map(|index| ["a", "b"][(bits >> index & 1) as usize]))
        };
        for (words, phrase) in (1..1024).flat_map(|own| (2..128).map(move |bits| (own, bits))) {
            let (words, phrase) = (list_words(words), list_words(phrase));
            let terms = Vec::from_iter(phrase.iter().map(|word| Term::new(word.as_bytes())));
            assert_eq!(
                contains_phrase(words.join(" ").as_bytes(), &terms),
                words.windows(phrase.len()).any(|window| window == phrase),
                "{phrase:?} in {words:?}"
            );
        }
    }
}
