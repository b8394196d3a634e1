//! Expands a word of a query to the indexed words that have the same English stem.
//!
//! Documents are indexed without stemming, which keeps it off the path of a sync. Instead, the steps
//! of the Snowball stemmer are run backward from the query's stem. A Bloom filter of the beginnings of
//! all indexed words prunes that search, and the stemmer itself confirms the candidates that remain.
//!
//! Invariant: the filter only gains words. So an expansion has every such word that a document had at
//! any position, and what else it has matches nothing.

use crate::term_index::TermBytes;
use rust_stemmers::{Algorithm, Stemmer};
use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};
use vecgraft_memory::prefetch_cache_line;

/// As in Redis, a shorter word of a document matches only itself.
const MIN_STEMMED_BYTES: usize = 4;
/// A longer word matches only itself and its stem.
const MAX_STEMMED_BYTES: usize = 32;
/// The filter has 2^this words: 8 MiB. With 3 million distinct words, 5% of its answers are false.
const FILTER_INDEX_BITS: u32 = 20;
/// Holds the vocabulary that segments have in common, in 2 MiB.
const RECENT_SET_COUNT: usize = 1 << 16;
/// With one hash in each set, a third of 100,000 words would evict one another.
const RECENT_SET_SIZE: usize = 4;
/// 2^64 divided by the golden ratio.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// Replaces the ending `.0`, which a step of the stemmer leaves, by an ending that the step removes.
type Rule = (&'static str, &'static str);

/// Steps 5, 4, 3 and 2 of the stemmer.
#[rustfmt::skip]
const DERIVATIONS: [&[Rule]; 4] = [
    &[("", "e"), ("l", "ll")],
    &[
        ("", "al"), ("", "ance"), ("", "ence"), ("", "er"), ("", "ic"), ("", "able"), ("", "ible"),
        ("", "ant"), ("", "ement"), ("", "ment"), ("", "ent"), ("", "ism"), ("", "ate"), ("", "iti"),
        ("", "ous"), ("", "ive"), ("", "ize"), ("s", "sion"), ("t", "tion"),
    ],
    &[
        ("tion", "tional"), ("ate", "ational"), ("al", "alize"), ("ic", "icate"), ("ic", "iciti"),
        ("ic", "ical"), ("", "ful"), ("", "ness"), ("", "ative"),
    ],
    &[
        ("tion", "tional"), ("ence", "enci"), ("ance", "anci"), ("able", "abli"), ("ize", "izer"),
        ("ize", "ization"), ("ate", "ational"), ("ate", "ation"), ("ate", "ator"), ("al", "alism"),
        ("al", "aliti"), ("ful", "fulness"), ("ous", "ousness"), ("ive", "iveness"), ("ive", "iviti"),
        ("ble", "biliti"), ("ble", "bli"), ("og", "ogi"), ("l", "li"), ("", "li"),
    ],
];

/// Steps 1c, 1b and 1a, combined. `VERB_ENDINGS` are the other endings of step 1b.
const INFLECTIONS: [Rule; 9] = [
    ("", ""),
    ("", "s"),
    ("i", "y"),
    ("i", "ys"),
    ("i", "ies"),
    ("y", "ies"),
    ("ss", "sses"),
    ("ie", "ying"),
    ("ie", "yings"),
];
const VERB_ENDINGS: [&str; 6] = ["ed", "ing", "edly", "ingly", "eds", "ings"];

static KNOWN_PREFIXES: [AtomicU64; 1 << FILTER_INDEX_BITS] =
    [const { AtomicU64::new(0) }; 1 << FILTER_INDEX_BITS];

/// The 64-bit hashes of some registered terms. One lookup here replaces one for each prefix.
static RECENT_HASHES: [[AtomicU64; RECENT_SET_SIZE]; RECENT_SET_COUNT] =
    [const { [const { AtomicU64::new(0) }; RECENT_SET_SIZE] }; RECENT_SET_COUNT];

/// A collision costs only time, so the hash needs no secret seed.
#[inline]
fn extend_hash(hash: u64, byte: &u8) -> u64 {
    (hash.rotate_left(23) ^ u64::from(*byte)).wrapping_mul(HASH_FACTOR)
}

/// Returns the word of `KNOWN_PREFIXES` for a hash, and the three bits of the hash in it.
#[inline]
fn locate_bits(hash: u64) -> (&'static AtomicU64, u64) {
    let get_bit = |shift: u32| 1 << (hash >> shift & 63);
    let word = &KNOWN_PREFIXES[(hash >> (u64::BITS - FILTER_INDEX_BITS)) as usize];
    (word, get_bit(26) | get_bit(32) | get_bit(38))
}

/// Starts the one cache miss that `register_term` takes for a known term.
#[inline]
pub(crate) fn prefetch_registration(term_hash: u64) {
    prefetch_cache_line(
        RECENT_HASHES[term_hash as usize % RECENT_SET_COUNT]
            .as_ptr()
            .cast(),
    );
}

/// Call it before a term becomes visible in an index. The lock that publishes it orders the writes.
#[inline]
pub(crate) fn register_term(term: &[u8], term_hash: u64) {
    let recent_hashes = &RECENT_HASHES[term_hash as usize % RECENT_SET_COUNT];
    let is_term = |hash: &AtomicU64| hash.load(Acquire) == term_hash;
    if term.len() > MAX_STEMMED_BYTES
        || !term.last().is_some_and(u8::is_ascii_lowercase)
        || recent_hashes
            .iter()
            .fold(false, |is_found, hash| is_found | is_term(hash))
    {
        return;
    }
    // Only alphabetic stems are expanded.
    let letters = term
        .iter()
        .take_while(|byte| byte.is_ascii_lowercase() || !byte.is_ascii());
    let mut hash = 0;
    for (byte, length) in letters.zip(1..) {
        hash = extend_hash(hash, byte);
        let (word, bits) = locate_bits(hash);
        if length >= MIN_STEMMED_BYTES && word.load(Relaxed) & bits != bits {
            word.fetch_or(bits, Relaxed);
        }
    }
    let free_hash = recent_hashes.iter().find(|hash| hash.load(Relaxed) == 0);
    let evicted_hash = &recent_hashes[(term_hash >> 32) as usize % RECENT_SET_SIZE];
    free_hash.unwrap_or(evicted_hash).store(term_hash, Release);
}

/// Returns false only if no registered term begins with `prefix`.
fn is_known_prefix(prefix: &[u8]) -> bool {
    let (word, bits) = locate_bits(prefix.iter().fold(0, extend_hash));
    prefix.len() < MIN_STEMMED_BYTES || word.load(Relaxed) & bits == bits
}

/// Returns `word`, its stem and the indexed words with that stem, sorted.
pub(crate) fn expand_word(word: &[u8]) -> Vec<TermBytes> {
    let mut forms = vec![TermBytes::from_slice(word)];
    if let Ok(word) = str::from_utf8(word)
        && word.len() <= MAX_STEMMED_BYTES
    {
        let stemmer = Stemmer::create(Algorithm::English);
        let stem = stemmer.stem(word);
        forms.push(TermBytes::from_slice(stem.as_bytes()));
        if stem.chars().all(char::is_alphabetic) {
            let mut check_candidate = |candidate: &str| {
                if (MIN_STEMMED_BYTES..=MAX_STEMMED_BYTES).contains(&candidate.len())
                    && is_known_prefix(candidate.as_bytes())
                    && stemmer.stem(candidate) == stem
                {
                    forms.push(TermBytes::from_slice(candidate.as_bytes()));
                }
            };
            visit_derivations(&mut stem.to_string(), 0, &mut check_candidate);
        }
    }
    forms.sort_unstable();
    forms.dedup();
    forms
}

/// Calls `visit` with `word` changed by a rule, if that applies, and restores `word`.
#[inline]
fn apply_rule(
    word: &mut String,
    (old_ending, new_ending): (&str, &str),
    visit: impl FnOnce(&mut String),
) {
    if word.ends_with(old_ending) {
        let root_length = word.len() - old_ending.len();
        word.truncate(root_length);
        word.push_str(new_ending);
        visit(word);
        word.truncate(root_length);
        word.push_str(old_ending);
    }
}

fn visit_derivations(word: &mut String, first_step_index: usize, visit: &mut impl FnMut(&str)) {
    // The rules replace at most the last letter, or the last two of these endings.
    let variable_length = 1 + usize::from(word.ends_with("ble") || word.ends_with("ie"));
    if !is_known_prefix(&word.as_bytes()[..word.len().saturating_sub(variable_length)]) {
        return;
    }
    visit_inflections(word, visit);
    for (step_index, rules) in DERIVATIONS.iter().enumerate().skip(first_step_index) {
        for &rule in *rules {
            apply_rule(word, rule, |word| {
                visit_derivations(word, step_index + 1, visit)
            });
        }
    }
}

fn visit_inflections(word: &mut String, visit: &mut impl FnMut(&str)) {
    for rule in INFLECTIONS {
        apply_rule(word, rule, |word| visit(word));
    }
    let mut visit_verb_forms = |root: &mut String| {
        for ending in VERB_ENDINGS {
            apply_rule(root, ("", ending), |word| visit(word));
        }
    };
    visit_verb_forms(word);
    match word.chars().next_back() {
        Some('e') => apply_rule(word, ("e", ""), visit_verb_forms),
        Some('i') => apply_rule(word, ("i", "y"), visit_verb_forms),
        Some(consonant @ ('b' | 'd' | 'f' | 'g' | 'm' | 'n' | 'p' | 'r' | 't')) => apply_rule(
            word,
            ("", consonant.encode_utf8(&mut [0; 4])),
            visit_verb_forms,
        ),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::term_index::hash_term;

    #[test]
    fn expand_each_word_to_its_whole_family_and_to_no_other() {
        let families = [
            "shoe shoes shoeing",
            "run runs running",
            "battery batteries",
            "dress dresses dressed dressing dressings",
            "tie ties tied tying",
            "sky skies",
            "agree agrees agreed agreeing",
            "travel travelled traveler travellers traveling",
            "connect connection connections connective connectivity connectedly",
            "personal personality personalities personalize personalization",
            "hope hopeful hopefully hopefulness hoping",
            "hop hopping hopped",
            "café cafés",
        ];
        let words = families.iter().flat_map(|family| family.split(' '));
        words.for_each(|word| register_term(word.as_bytes(), hash_term(word.as_bytes())));
        for family in families {
            for word in family.split(' ') {
                let forms = expand_word(word.as_bytes());
                for other_family in families {
                    for other in other_family.split(' ') {
                        let is_found = forms.iter().any(|form| **form == *other.as_bytes());
                        assert_eq!(is_found, other_family == family, "{word} and {other}");
                    }
                }
            }
        }
    }
}
