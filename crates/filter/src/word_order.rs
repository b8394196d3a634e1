//! One byte for each word of a short TEXT value, in order. It decides most phrases without the document.
//!
//! If a row has a word, and only one of its bytes is that word's hash, then that byte is the word. So
//! the answers are exact, although the hashes collide.

use crate::analyzer::StopWords;
use crate::column::Column;
use crate::term::Term;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64};

/// A longer value has no hashes, and neither has a single word.
pub(crate) const MAX_WORD_COUNT: usize = u32::BITS as usize;
const CHUNK_BYTES: usize = size_of::<u64>();
const NO_WORD: u8 = 0;

#[inline]
fn shorten_hash(hash: u64) -> u8 {
    ((hash >> 48) as u8).max(NO_WORD + 1)
}

/// The hashes of one value.
#[derive(Clone, Copy, Default)]
pub(crate) struct WordHashes {
    bytes: [u8; MAX_WORD_COUNT],
    word_count: usize,
    stop_word_count: usize,
}

impl WordHashes {
    #[inline]
    pub fn push_word(&mut self, word: &[u8], hash: u64, stop_words: &StopWords) {
        self.push_hash(hash);
        self.stop_word_count += usize::from(stop_words.contains_hashed_word(word, hash));
    }

    /// Returns the length that scores use.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.word_count - self.stop_word_count
    }

    #[inline]
    fn push_hash(&mut self, hash: u64) {
        self.bytes[self.word_count % MAX_WORD_COUNT] = shorten_hash(hash);
        self.word_count += 1;
    }

    /// Returns a bit for each position that has the hash of `word`.
    #[inline]
    fn find_positions(&self, word: &Term) -> u32 {
        const LOW_BITS: u64 = u64::from_ne_bytes([0x7f; CHUNK_BYTES]);
        /// Moves the highest bit of each byte of a word into its highest byte.
        const GATHER_FACTOR: u64 = 0x0002_0408_1020_4081;
        let pattern = u64::from_ne_bytes([shorten_hash(word.hash); CHUNK_BYTES]);
        (self.bytes.as_chunks().0.iter()).rfold(0, |positions, &chunk| {
            let difference = u64::from_le_bytes(chunk) ^ pattern;
            let zero_bytes = !(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
            positions << CHUNK_BYTES | (zero_bytes.wrapping_mul(GATHER_FACTOR) >> 56) as u32
        })
    }
}

/// The hashes of a row are in the narrowest of these that can hold them.
#[derive(Default)]
pub(crate) struct WordOrders {
    pairs: Column<AtomicU16>,
    quadruples: Column<AtomicU32>,
    /// Column `n` has chunk `n` of the hashes of each row that has that many.
    pub chunks: Vec<Column<AtomicU64>>,
}

impl WordOrders {
    #[inline]
    pub fn set_hashes(&mut self, offset: u32, hashes: &WordHashes) {
        let chunks = hashes.bytes.as_chunks().0;
        let (first_chunk, word_count) = (u64::from_le_bytes(chunks[0]), hashes.word_count);
        (self.pairs).set_value(offset, first_chunk as u16 * u16::from(word_count == 2));
        let is_quadruple = (3..=4).contains(&word_count);
        (self.quadruples).set_value(offset, first_chunk as u32 * u32::from(is_quadruple));
        let has_chunks = (5..=MAX_WORD_COUNT).contains(&word_count);
        for (index, &chunk) in chunks.iter().enumerate() {
            let chunk = u64::from(has_chunks) * u64::from_le_bytes(chunk);
            if index == self.chunks.len() {
                if chunk == 0 {
                    return;
                }
                self.chunks.reserve_exact(1);
                self.chunks.push(Column::default());
            }
            self.chunks[index].set_value(offset, chunk);
        }
    }

    #[inline]
    pub fn prefetch_hashes(&self, offset: u32) {
        (self.chunks.iter()).for_each(|column| column.prefetch_value(offset));
    }

    /// Returns whether a row that has all words of `phrase` has them consecutively, or `None` if only
    /// its document can tell.
    #[inline]
    pub fn check_phrase(&self, offset: u32, phrase: &[Term]) -> Option<bool> {
        let mut hashes = WordHashes::default();
        for (chunk, column) in hashes.bytes.as_chunks_mut().0.iter_mut().zip(&self.chunks) {
            *chunk = column.get_value(offset).to_le_bytes();
            if chunk[CHUNK_BYTES - 1] == NO_WORD {
                break;
            }
        }
        if hashes.bytes[0] == NO_WORD {
            let word = self.quadruples.get_value(offset) | u32::from(self.pairs.get_value(offset));
            let bytes = (word != 0).then(|| word.to_le_bytes())?;
            hashes.bytes[..bytes.len()].copy_from_slice(&bytes);
        }
        // The positions that can follow the words so far.
        let (mut next_positions, mut is_certain) = (u64::MAX, true);
        for word in phrase.iter().take(MAX_WORD_COUNT + 1) {
            let positions = hashes.find_positions(word);
            next_positions = (next_positions & u64::from(positions)) << 1;
            is_certain &= positions.is_power_of_two();
        }
        let is_match = next_positions != 0;
        (is_certain || !is_match).then_some(is_match)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.pairs.get_memory_bytes()
            + self.quadruples.get_memory_bytes()
            + size_of_val(&self.chunks[..])
            + self
                .chunks
                .iter()
                .map(Column::get_memory_bytes)
                .sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn decide_phrases_exactly_although_hashes_collide() {
        let (mut random, mut orders) = (StdRng::seed_from_u64(1), WordOrders::default());
        let create_term = |&number: &u64| Term {
            hash: (number % 40) << 48,
            ..Term::new(b"")
        };
        let mut counts = [0; 2];
        for _ in 0..50_000 {
            let words =
                Vec::from_iter((0..random.random_range(1..40)).map(|_| random.random_range(0..80)));
            let mut hashes = WordHashes::default();
            (words.iter()).for_each(|word| hashes.push_hash(create_term(word).hash));
            orders.set_hashes(0, &hashes);
            let phrase = Vec::from_iter(
                (0..random.random_range(2..4)).map(|_| *words.choose(&mut random).unwrap()),
            );
            if let Some(is_match) =
                orders.check_phrase(0, &Vec::from_iter(phrase.iter().map(create_term)))
            {
                let is_expected = words.windows(phrase.len()).any(|window| window == phrase);
                assert_eq!(is_match, is_expected, "{phrase:?} in {words:?}");
                counts[usize::from(is_match)] += 1;
            }
        }
        assert!(counts[0] > 30_000 && counts[1] > 1000, "{counts:?}");
    }
}
