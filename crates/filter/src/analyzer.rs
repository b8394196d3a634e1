//! The stop words of an index.
//!
//! Every word is indexed as it is written, so they only shorten queries and measure lengths.

use crate::term::{Term, hash_term};
use crate::term_set::TermSet;
use crate::tokenizer::split_words;
use std::borrow::Cow;
use std::sync::LazyLock;
use vecgraft_model::{Analyzer, IndexOptions};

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
            (None, Analyzer::Version2(_) | Analyzer::Version3(_)) => Cow::Borrowed(&DEFAULT),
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
