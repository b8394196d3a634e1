//! The words of a document. They make its title and, in the `text` distribution, its vector.
//!
//! Invariant: the words are a pure function of (seed, stream, row index, category).

use super::catalog::{Stream, hash_row};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const TITLE_WORD_COUNT: usize = 12;
const VOCABULARY_SIZE: u32 = 200_000;
/// Consecutive categories form a domain, which has a vocabulary of its own.
pub const CATEGORIES_PER_DOMAIN: u16 = 16;
const DOMAIN_VOCABULARY_SIZE: u32 = 300;
/// The share of words from the domain's vocabulary. Lowering it makes graph searches harder.
const DOMAIN_WORD_PROBABILITY: f64 = 0.78;
/// The share of documents that are edited copies of a template: the near-duplicates.
const TEMPLATE_PROBABILITY: f64 = 0.3;
const TEMPLATES_PER_CATEGORY: u32 = 30;
/// Each copy replaces a share of its template's words that is uniform up to this one.
const MAX_EDIT_PROBABILITY: f64 = 0.8;
/// The near-duplicates of one template lie within this many consecutive rows, so the size of
/// their group does not grow with the dataset.
const TEMPLATE_PERIOD_ROW_COUNT: u32 = 1 << 18;
const SYLLABLE_CONSONANTS: &[u8] = b"bdfgklmnprtvz";
const SYLLABLE_VOWELS: &[u8] = b"aeiou";

#[derive(Clone, Copy)]
pub struct Word {
    /// The index in the vocabulary.
    pub id: u32,
    /// Uniform in [0, 1). It scales the word's share of the vector.
    pub emphasis: f32,
}

/// Maps a uniform value in [0, 1) to a rank below `rank_count`, with a probability that is about
/// proportional to 1 / (rank + 1).
pub fn compute_zipf_rank(uniform: f64, rank_count: u32) -> u32 {
    (f64::from(rank_count + 1).powf(uniform) as u32).min(rank_count) - 1
}

/// Returns the probability that `compute_zipf_rank` returns `rank`.
pub fn compute_zipf_probability(rank: u32, rank_count: u32) -> f64 {
    (f64::from(rank + 2) / f64::from(rank + 1)).ln() / f64::from(rank_count + 1).ln()
}

/// Returns `byte_count` bytes of words with Zipf frequencies, which compress about as prose does.
pub fn create_prose(seed: u64, byte_count: usize) -> String {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut text = String::new();
    while text.len() < byte_count {
        append_word(&mut text, compute_zipf_rank(rng.random(), VOCABULARY_SIZE));
    }
    text.truncate(byte_count);
    text
}

pub fn hash_values(seed: u64, values: &[u32]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(values), seed)
}

pub fn draw_words(seed: u64, stream: Stream, row: u32, category: u16) -> [Word; TITLE_WORD_COUNT] {
    let draw_word = |rng: &mut Xoshiro256PlusPlus| {
        let (uniform, emphasis) = (rng.random(), rng.random());
        let id = if rng.random_bool(DOMAIN_WORD_PROBABILITY) {
            let domain = u32::from(category / CATEGORIES_PER_DOMAIN);
            let rank = compute_zipf_rank(uniform, DOMAIN_VOCABULARY_SIZE);
            (hash_values(seed, &[domain, rank]) % u64::from(VOCABULARY_SIZE)) as u32
        } else {
            compute_zipf_rank(uniform, VOCABULARY_SIZE)
        };
        Word { id, emphasis }
    };
    // The complement keeps these values independent of the row's `taxonomy`.
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(hash_row(!seed, stream, row));
    if !matches!(stream, Stream::Documents) || !rng.random_bool(TEMPLATE_PROBABILITY) {
        return std::array::from_fn(|_| draw_word(&mut rng));
    }
    let template = [
        category.into(),
        compute_zipf_rank(rng.random(), TEMPLATES_PER_CATEGORY),
        row / TEMPLATE_PERIOD_ROW_COUNT,
    ];
    let mut template_rng = Xoshiro256PlusPlus::seed_from_u64(hash_values(seed, &template));
    let edit_probability = rng.random::<f64>() * MAX_EDIT_PROBABILITY;
    std::array::from_fn(|_| {
        let template_word = draw_word(&mut template_rng);
        if rng.random_bool(edit_probability) {
            draw_word(&mut rng)
        } else {
            template_word
        }
    })
}

pub fn format_title(words: &[Word]) -> String {
    let mut title = String::with_capacity(10 * words.len());
    (words.iter()).for_each(|word| append_word(&mut title, word.id));
    title
}

/// Spells a word as two or three syllables, of which frequent words have the fewest.
fn append_word(text: &mut String, word_id: u32) {
    let syllable_count = SYLLABLE_CONSONANTS.len() * SYLLABLE_VOWELS.len();
    if !text.is_empty() {
        text.push(' ');
    }
    // Every number from `syllable_count` on has two digits or more in that base.
    let mut number = word_id as usize + syllable_count;
    while number > 0 {
        let syllable = number % syllable_count;
        text.push(SYLLABLE_CONSONANTS[syllable / SYLLABLE_VOWELS.len()].into());
        text.push(SYLLABLE_VOWELS[syllable % SYLLABLE_VOWELS.len()].into());
        number /= syllable_count;
    }
}
