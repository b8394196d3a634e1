//! The frequency of a document's most frequent word or stem, by which `TFIDF` divides.

use super::Scorer;
use crate::reader::IndexReader;
use crate::stemmer::Stemmer;
use crate::term::hash_term;
use crate::text_terms::list_text_fields;
use crate::tokenizer::visit_words;
use hashbrown::HashMap;
use std::borrow::Cow;
use std::ops::ControlFlow;

/// Bounds the memory for one document. Its later words count only if they have occurred before.
const MAX_DISTINCT_WORD_COUNT: usize = 1 << 16;

impl Scorer {
    /// `get_value` returns the value of a hash field, which is empty if absent.
    pub(super) fn find_max_frequency<'a>(
        &self,
        mut get_value: impl FnMut(&[u8]) -> Cow<'a, [u8]>,
    ) -> u64 {
        // By the hash, and whether it is that of a stem.
        let mut frequencies = HashMap::<(u64, bool), u64>::new();
        for field_index in list_text_fields(&self.definition) {
            let field = &self.definition.fields[field_index];
            let stemmer = Stemmer::from_field(&self.definition.options, field);
            visit_words(&get_value(&field.identifier), |word| {
                if self.stop_words.contains_word(word) {
                    return;
                }
                let stem = stemmer.and_then(|stemmer| stemmer.find_distinct_stem(word));
                let stem_key = stem.map(|stem| (hash_term(&stem), true));
                for key in [(hash_term(word), false)].into_iter().chain(stem_key) {
                    if frequencies.len() < MAX_DISTINCT_WORD_COUNT || frequencies.contains_key(&key)
                    {
                        *frequencies.entry(key).or_default() += self.get_field_weight(field_index);
                    }
                }
            });
        }
        frequencies.into_values().max().unwrap_or(0)
    }

    /// Splits copies of the row's values, without the lock of the documents.
    pub(super) fn read_max_frequency(&self, reader: &mut impl IndexReader, row: u32) -> u64 {
        reader.check_cancellation();
        self.find_max_frequency(|identifier| {
            let mut copy = Vec::new();
            if reader.get_index().is_some() {
                reader.visit_values(&[row], identifier, |value| {
                    copy.extend_from_slice(value);
                    ControlFlow::Continue(())
                });
            }
            copy.into()
        })
    }
}
