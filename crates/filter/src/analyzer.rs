//! The stems and stop words of an index.
//!
//! Every word is indexed as it is written, so these rules only expand queries and measure lengths.

use crate::term::{Term, hash_term};
use crate::term_set::TermSet;
use crate::tokenizer::split_words;
use rust_stemmers::{Algorithm, Stemmer};
use std::borrow::Cow;
use std::sync::LazyLock;
use vecgraft_model::{Analyzer, FieldDefinition, FieldKind, IndexOptions, Language};

/// As in Redis, a shorter word of a document has no stem.
const MIN_STEMMED_BYTES: usize = 4;
/// Bounds the time of a stemmer, which runs under the lock of a field.
const MAX_STEMMED_BYTES: usize = 64;

/// Lucene's list for English, which Redis uses for every language.
const DEFAULT_STOP_WORDS: &str = "a an and are as at be but by for if in into is it no not of on or \
    such that the their then there these they this to was will with";
const STOP_WORD_BIT_COUNT: usize = 2048;

#[derive(Clone)]
pub(crate) struct StopWords {
    /// One bit for the hash of each word.
    bits: [u64; STOP_WORD_BIT_COUNT / 64],
    words: TermSet,
}

#[inline]
fn locate_bit(hash: u64) -> (usize, u64) {
    (hash as usize % STOP_WORD_BIT_COUNT / 64, 1 << (hash % 64))
}

impl StopWords {
    fn from_words<'a>(words: impl Iterator<Item = Cow<'a, [u8]>>) -> Self {
        let words = TermSet::from_iter(words.map(|word| Term::new(&word)));
        let mut bits = [0; STOP_WORD_BIT_COUNT / 64];
        for (index, bit) in words.get_terms().iter().map(|word| locate_bit(word.hash)) {
            bits[index] |= bit;
        }
        Self { bits, words }
    }

    pub fn from_options(options: &IndexOptions) -> Cow<'static, Self> {
        static DEFAULT: LazyLock<StopWords> =
            LazyLock::new(|| StopWords::from_words(split_words(DEFAULT_STOP_WORDS.as_bytes())));
        match (&options.stop_words, options.analyzer) {
            (None, Analyzer::Version2(_)) => Cow::Borrowed(&DEFAULT),
            (entries, _) => {
                // An entry of several words, such as `don't`, equals no word.
                let words = entries.iter().flatten().filter_map(|entry| {
                    let mut words = split_words(entry);
                    words.next().filter(|_| words.next().is_none())
                });
                Cow::Owned(Self::from_words(words))
            }
        }
    }

    #[inline]
    pub fn contains_hashed_word(&self, word: &[u8], hash: u64) -> bool {
        let (index, bit) = locate_bit(hash);
        self.bits[index] & bit != 0 && self.words.find_index(word).is_some()
    }

    pub fn contains_word(&self, word: &[u8]) -> bool {
        self.contains_hashed_word(word, hash_term(word))
    }
}

/// Returns the language in which the words of `field` are stemmed.
pub(crate) fn find_stem_language(
    options: &IndexOptions,
    field: &FieldDefinition,
) -> Option<Language> {
    (options.analyzer.get_language())
        .filter(|_| field.kind == FieldKind::Text && !field.options.skips_stemming)
}

/// Returns `word` itself if it has no other stem.
pub(crate) fn compute_stem(language: Language, word: &[u8]) -> Cow<'_, [u8]> {
    let text = (word.len() <= MAX_STEMMED_BYTES).then(|| str::from_utf8(word));
    let (Some(Ok(text)), Some(algorithm)) = (text, find_algorithm(language)) else {
        return Cow::Borrowed(word);
    };
    match Stemmer::create(algorithm).stem(text) {
        Cow::Borrowed(stem) => Cow::Borrowed(stem.as_bytes()),
        Cow::Owned(stem) => Cow::Owned(stem.into_bytes()),
    }
}

/// Returns the stem of a document's word, if that word is an inflection and not the stem itself.
pub(crate) fn find_distinct_stem(language: Language, word: &[u8]) -> Option<Cow<'_, [u8]>> {
    let may_change = language != Language::English || may_have_english_ending(word);
    let stem =
        (word.len() >= MIN_STEMMED_BYTES && may_change).then(|| compute_stem(language, word));
    stem.filter(|stem| **stem != *word)
}

/// The English stemmer removes a leading apostrophe, and otherwise changes only endings with these last
/// letters. That spares it every model number.
fn may_have_english_ending(word: &[u8]) -> bool {
    word.starts_with(b"'")
        || word
            .last()
            .is_some_and(|byte| b"'cdegilmnrsty".contains(byte))
}

fn find_algorithm(language: Language) -> Option<Algorithm> {
    Some(match language {
        Language::Arabic => Algorithm::Arabic,
        Language::Chinese => return None,
        Language::Danish => Algorithm::Danish,
        Language::Dutch => Algorithm::Dutch,
        Language::English => Algorithm::English,
        Language::Finnish => Algorithm::Finnish,
        Language::French => Algorithm::French,
        Language::German => Algorithm::German,
        Language::Greek => Algorithm::Greek,
        Language::Hungarian => Algorithm::Hungarian,
        Language::Italian => Algorithm::Italian,
        Language::Norwegian => Algorithm::Norwegian,
        Language::Portuguese => Algorithm::Portuguese,
        Language::Romanian => Algorithm::Romanian,
        Language::Russian => Algorithm::Russian,
        Language::Spanish => Algorithm::Spanish,
        Language::Swedish => Algorithm::Swedish,
        Language::Tamil => Algorithm::Tamil,
        Language::Turkish => Algorithm::Turkish,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    const STEMMED_WORD_COUNT: usize = 10_000;

    /// A stemmer runs in `apply`, where a panic would stop every node.
    #[test]
    fn stem_random_words_of_each_script_in_each_language() {
        let alphabets = [
            "aeiouysdgnlrtmjkßäöüéèêëïîâãõñçøåæőűşţğ'-_9",
            "аеиоуыэюяёйвнстлмхшщь",
            "αεηιουωάέήίόύώϊϋσςντρμκλζθ",
            "اأإآلوفبكسهمنيةتىءؤئـَُِّ",
            "அஆஇஉஎகஙசடணதநபமயரலவளறனாிீுூெேைொோ்",
        ];
        let alphabets = alphabets.map(|alphabet| Vec::from_iter(alphabet.chars()));
        let (mut random, mut changed_count) = (StdRng::seed_from_u64(1), 0);
        for (index, (language, _)) in Language::NAMES.into_iter().enumerate() {
            assert_eq!(language as usize, index);
            for _ in 0..STEMMED_WORD_COUNT {
                let mut alphabet = alphabets.choose(&mut random).unwrap();
                let word = String::from_iter((0..random.random_range(1..10)).map(|_| {
                    if random.random_bool(0.05) {
                        alphabet = alphabets.choose(&mut random).unwrap();
                    }
                    alphabet.choose(&mut random).unwrap()
                }));
                let is_changed = *compute_stem(language, word.as_bytes()) != *word.as_bytes();
                if is_changed && language == Language::English {
                    assert!(may_have_english_ending(word.as_bytes()), "{word}");
                }
                changed_count += usize::from(is_changed);
            }
        }
        assert!(changed_count > STEMMED_WORD_COUNT / 2, "{changed_count}");
    }
}
