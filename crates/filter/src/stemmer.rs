//! The stems of an index. Every word is indexed as it is written, so they only expand queries.

use std::borrow::Cow;
use vecgraft_model::{Analyzer, FieldDefinition, FieldKind, IndexOptions, Language};

/// As in Redis, a shorter word of a document has no stem.
const MIN_STEMMED_BYTES: usize = 4;
/// Bounds the time of a stemmer, which runs under the lock of a field.
const MAX_STEMMED_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct Stemmer {
    pub language: Language,
    /// Whether it has the rules of `Analyzer::Version2`.
    is_version_2: bool,
}

impl Stemmer {
    pub fn from_analyzer(analyzer: Analyzer) -> Option<Self> {
        Some(Self {
            language: analyzer.get_language()?,
            is_version_2: matches!(analyzer, Analyzer::Version2(_)),
        })
    }

    /// Returns `None` if the words of `field` are not stemmed.
    pub fn from_field(options: &IndexOptions, field: &FieldDefinition) -> Option<Self> {
        Self::from_analyzer(options.analyzer)
            .filter(|_| field.kind == FieldKind::Text && !field.options.skips_stemming)
    }

    /// Returns the case-folded `word` itself if it has no other stem.
    pub fn compute_stem(self, word: &[u8]) -> Cow<'_, [u8]> {
        let text = (word.len() <= MAX_STEMMED_BYTES).then(|| str::from_utf8(word));
        let (Some(Ok(text)), Some(algorithms)) = (text, find_algorithms(self.language)) else {
            return Cow::Borrowed(word);
        };
        let stem = match self.language {
            _ if self.is_version_2 => rust_stemmers::Stemmer::create(algorithms.0).stem(text),
            Language::Turkish => compute_turkish_stem(text),
            _ => frostem::Stemmer::new(algorithms.1).stem(text),
        };
        match stem {
            Cow::Borrowed(stem) => Cow::Borrowed(stem.as_bytes()),
            Cow::Owned(stem) => Cow::Owned(stem.into_bytes()),
        }
    }

    /// Returns the stem of a document's word, if that word is an inflection and not the stem itself.
    pub fn find_distinct_stem(self, word: &[u8]) -> Option<Cow<'_, [u8]>> {
        let may_change = self.language != Language::English || may_have_english_ending(word);
        let stem = (word.len() >= MIN_STEMMED_BYTES && may_change).then(|| self.compute_stem(word));
        stem.filter(|stem| **stem != *word)
    }
}

/// Case folding turns `ı` into `i`, but an ending is removed only if its vowels are in harmony with
/// the word's. So this stems both spellings, and takes the one that has lost more.
fn compute_turkish_stem(word: &str) -> Cow<'_, str> {
    let stemmer = frostem::Stemmer::new(frostem::Algorithm::Turkish);
    let fold_stem = |word: &str| stemmer.stem(word).replace('ı', "i");
    // The ending `ki` keeps its dot after any vowel.
    let dotless_word = (["da", "ta", "ın", "un"].iter())
        .fold(word.replace('i', "ı"), |word, case| {
            word.replace(&format!("{case}kı"), &format!("{case}ki"))
        });
    let stems = [word, &dotless_word].map(fold_stem);
    (stems.into_iter().min_by_key(|stem| stem.chars().count())).map_or(word.into(), Cow::Owned)
}

/// The English stemmer removes a leading apostrophe, and otherwise changes only endings with these last
/// letters. That spares it every model number.
fn may_have_english_ending(word: &[u8]) -> bool {
    word.starts_with(b"'")
        || word
            .last()
            .is_some_and(|byte| b"'cdegilmnrsty".contains(byte))
}

/// Returns the algorithms of `Analyzer::Version2` and of `Analyzer::Version3`.
fn find_algorithms(language: Language) -> Option<(rust_stemmers::Algorithm, frostem::Algorithm)> {
    macro_rules! match_names {
        ($($name:ident)*) => {
            match language {
                Language::Chinese => None,
                $(Language::$name => {
                    Some((rust_stemmers::Algorithm::$name, frostem::Algorithm::$name))
                })*
            }
        };
    }
    match_names!(
        Arabic Danish Dutch English Finnish French German Greek Hungarian Italian Norwegian
        Portuguese Romanian Russian Spanish Swedish Tamil Turkish
    )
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
            "aeiouysdgnlrtmjkßäöüéèêëïîâãõñçøåæőűşţșțıçğ'-_9",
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
                for analyzer in [Analyzer::Version2(language), Analyzer::Version3(language)] {
                    let stemmer = Stemmer::from_analyzer(analyzer).unwrap();
                    let stem = stemmer.compute_stem(word.as_bytes());
                    let is_changed = *stem != *word.as_bytes();
                    if is_changed && language == Language::English {
                        assert!(may_have_english_ending(word.as_bytes()), "{word}");
                        assert!(
                            word.starts_with('\'') || stem[0] == word.as_bytes()[0],
                            "{word}"
                        );
                    }
                    changed_count += usize::from(is_changed);
                }
            }
        }
        assert!(changed_count > STEMMED_WORD_COUNT, "{changed_count}");
    }
}
