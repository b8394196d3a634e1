//! Splits field values into the terms that are indexed. Queries use the same functions, so a
//! document and a query always agree on what a term is.

use smallvec::SmallVec;
use std::borrow::Cow;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};
use unicode_segmentation::UnicodeSegmentation;
use vecgraft_model::{
    Affix, is_escapable, is_space_character, is_unicode_separator, remove_escapes,
};

/// The classes of a TEXT value's bytes, as bits that a run of bytes accumulates.
const SEPARATOR: u8 = 0;
const PLAIN: u8 = 1;
const UPPER_CASE: u8 = 2;
/// A non-ASCII byte or an escape.
const COMPLEX: u8 = 4;

const BLOCK_BYTES: usize = u64::BITS as usize;
/// A longer TEXT value is copied to the heap.
const INLINE_TEXT_BYTES: usize = 256;
/// A longer TEXT value is split without a copy.
const MAX_COPIED_TEXT_BYTES: usize = 1 << 20;

const BYTE_CLASSES: [u8; 256] = {
    let mut classes = [SEPARATOR; 256];
    let mut index = 0;
    while index < classes.len() {
        classes[index] = match index as u8 {
            b'a'..=b'z' | b'0'..=b'9' | b'_' => PLAIN,
            b'A'..=b'Z' => UPPER_CASE,
            0x80.. => COMPLEX,
            _ => SEPARATOR,
        };
        index += 1;
    }
    classes
};

/// Splits a TAG value at `separator` and drops the tags that are blank.
pub(crate) fn split_tags(
    value: &[u8],
    separator: u8,
    is_case_sensitive: bool,
) -> impl Iterator<Item = Cow<'_, [u8]>> {
    value
        .split(move |&byte| byte == separator)
        .map(move |tag| normalize_tag(tag, is_case_sensitive))
        .filter(|tag| !tag.is_empty())
}

pub(crate) fn normalize_tag(tag: &[u8], is_case_sensitive: bool) -> Cow<'_, [u8]> {
    fold_tag(trim_tag(tag), is_case_sensitive)
}

/// A space beside the `*` is inside the tags that match, so only an end without one is trimmed.
pub(crate) fn normalize_tag_part(
    part: &[u8],
    affix: Affix,
    is_case_sensitive: bool,
) -> Cow<'_, [u8]> {
    let trimmed = trim_tag(part);
    let start = (trimmed.first().and_then(|first| part.element_offset(first))).unwrap_or(0);
    let part = match affix {
        Affix::Prefix => &part[start..],
        Affix::Suffix if !trimmed.is_empty() => &part[..start + trimmed.len()],
        _ => part,
    };
    fold_tag(part, is_case_sensitive)
}

fn trim_tag(tag: &[u8]) -> &[u8] {
    let tag = tag.trim_ascii();
    match (!tag.is_ascii()).then(|| str::from_utf8(tag)) {
        Some(Ok(text)) => text.trim_matches(is_space_character).as_bytes(),
        _ => tag,
    }
}

fn fold_tag(tag: &[u8], is_case_sensitive: bool) -> Cow<'_, [u8]> {
    if is_case_sensitive {
        Cow::Borrowed(tag)
    } else {
        fold_case(tag)
    }
}

/// Splits a TEXT value into case-folded words. There is no stemming and there are no stop words.
///
/// Space and punctuation other than `_` separate words, unless they are ASCII and follow a
/// backslash. Between them, non-ASCII text is split at Unicode's word boundaries (UAX 29).
pub(crate) fn split_words(value: &[u8]) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let mut rest = value;
    let mut pending_words = RunWords::default();
    std::iter::from_fn(move || {
        loop {
            if let Some(word) = pending_words.next() {
                return Some(Cow::Owned(word));
            }
            match take_run(&mut rest)? {
                (run, PLAIN) => return Some(Cow::Borrowed(run)),
                (run, ..COMPLEX) => return Some(Cow::Owned(run.to_ascii_lowercase())),
                (run, _) => match RunWords::new(run) {
                    Ok(words) => pending_words = words,
                    Err(word) => return Some(Cow::Owned(word)),
                },
            }
        }
    })
}

/// Calls `visit` with each item of [`split_words`]. For ASCII text without escapes it finds the word
/// boundaries of 64 bytes at once, which spares a mispredicted branch for each word.
#[inline]
pub(crate) fn visit_words(value: &[u8], mut visit: impl FnMut(&[u8])) {
    let is_complex = |byte: u8| !byte.is_ascii() | (byte == b'\\');
    if value.len() > MAX_COPIED_TEXT_BYTES
        || (value.iter()).fold(false, |has_complex, &byte| has_complex | is_complex(byte))
    {
        return split_words(value).for_each(|word| visit(&word));
    }
    let mut text = SmallVec::<[u8; INLINE_TEXT_BYTES]>::from_slice(value);
    text.make_ascii_lowercase();
    // At least one separator follows the last word.
    text.resize((value.len() + 1).next_multiple_of(BLOCK_BYTES), 0);
    let mut word_start = None;
    for (block, block_offset) in text.as_chunks().0.iter().zip((0..).step_by(BLOCK_BYTES)) {
        let word_bits = find_word_bytes(block);
        let previous_bits = word_bits << 1 | u64::from(word_start.is_some());
        let (mut starts, mut ends) = (word_bits & !previous_bits, !word_bits & previous_bits);
        let take_offset = |bits: &mut u64| {
            let offset = block_offset + bits.trailing_zeros() as usize;
            *bits &= *bits - 1;
            offset
        };
        while ends != 0 {
            let start = word_start
                .take()
                .unwrap_or_else(|| take_offset(&mut starts));
            visit(&text[start..take_offset(&mut ends)]);
        }
        if starts != 0 {
            word_start = Some(take_offset(&mut starts));
        }
    }
}

/// Returns one bit for each byte of the lower-case `block`, set if the byte is part of a word.
#[inline]
fn find_word_bytes(block: &[u8; BLOCK_BYTES]) -> u64 {
    /// Moves the lowest bit of each byte of a word into its highest byte.
    const GATHER_FACTOR: u64 = 0x0102_0408_1020_4080;
    let mut flags = [0; BLOCK_BYTES];
    for (flag, byte) in flags.iter_mut().zip(block) {
        *flag = u8::from(byte.is_ascii_lowercase() | byte.is_ascii_digit() | (*byte == b'_'));
    }
    (flags.as_chunks().0.iter().rev()).fold(0, |bits, &bytes| {
        bits << u8::BITS | u64::from_le_bytes(bytes).wrapping_mul(GATHER_FACTOR) >> 56
    })
}

/// Removes the next run of bytes without an ASCII separator, and returns it with its classes.
#[inline]
fn take_run<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], u8)> {
    let (mut length, mut classes) = (0, SEPARATOR);
    while let Some(&byte) = rest.get(length) {
        let class = BYTE_CLASSES[usize::from(byte)];
        if class != SEPARATOR {
            (length, classes) = (length + 1, classes | class);
        } else if byte == b'\\' && rest.get(length + 1).copied().is_some_and(is_escapable) {
            (length, classes) = (length + 2, classes | COMPLEX);
        } else if length == 0 {
            *rest = &rest[1..];
        } else {
            break;
        }
    }
    let run = rest.split_off(..length)?;
    (length > 0).then_some((run, classes))
}

/// The words of a run that has escapes or non-ASCII bytes, one at a time. The run has *parts* between
/// Unicode's separators, and a part has the *segments* of UAX 29.
///
/// Invariant: `offset <= segment_end <= part_end`.
#[derive(Default)]
struct RunWords<'a> {
    text: Cow<'a, str>,
    offset: usize,
    segment_end: usize,
    part_end: usize,
    /// The next word, which an escape can join with the following piece of its part.
    word: Option<String>,
}

impl<'a> RunWords<'a> {
    /// Fails with the only word if the run is not UTF-8, or needs no segmentation.
    #[cold]
    fn new(run: &'a [u8]) -> Result<Self, Vec<u8>> {
        let text = match str::from_utf8(run) {
            Ok(text) if !run.contains(&b'\\') => Cow::Borrowed(text),
            _ => Cow::Owned(String::from_utf8(remove_escapes(run)).map_err(|error| {
                let mut word = error.into_bytes();
                word.make_ascii_lowercase();
                word
            })?),
        };
        match text.chars().all(is_simple_letter) {
            true => Err(fold_characters(text.chars()).into_bytes()),
            false => Ok(Self {
                text,
                ..Self::default()
            }),
        }
    }

    /// Returns the next piece of the current part.
    fn take_piece(&mut self) -> Option<&str> {
        if self.offset == self.segment_end {
            let mut segments = self.text[self.offset..self.part_end].split_word_bounds();
            self.segment_end += segments.next()?.len();
        }
        let piece = find_first_piece(&self.text[self.offset..self.segment_end]);
        self.offset += piece.len();
        Some(piece)
    }

    /// UAX 29 alone would keep `Levi’s` together, whereas `Levi's` is two words.
    fn begin_next_part(&mut self) -> Option<()> {
        self.offset += self.text[self.offset..].find(|next| !is_unicode_separator(next))?;
        let rest = &self.text[self.offset..];
        self.segment_end = self.offset;
        self.part_end = self.offset + rest.find(is_unicode_separator).unwrap_or(rest.len());
        Some(())
    }
}

impl Iterator for RunWords<'_> {
    type Item = Vec<u8>;

    #[inline]
    fn next(&mut self) -> Option<Vec<u8>> {
        let is_escaped =
            |character: char| character.is_ascii() && BYTE_CLASSES[character as usize] == SEPARATOR;
        while self.offset < self.text.len() {
            let Some(piece) = self.take_piece() else {
                if self.word.is_some() {
                    break;
                }
                if self.begin_next_part().is_none() {
                    *self = Self::default();
                }
                continue;
            };
            let piece = fold_characters(piece.chars().filter(|&next| !is_invisible(next)));
            match &mut self.word {
                _ if piece.is_empty() => {}
                Some(word) if word.ends_with(is_escaped) || piece.starts_with(is_escaped) => {
                    word.push_str(&piece)
                }
                Some(word) => return Some(std::mem::replace(word, piece).into_bytes()),
                None => self.word = Some(piece),
            }
        }
        self.word.take().map(String::into_bytes)
    }
}

/// Returns true for the Chinese and Japanese characters that UAX 29 joins with their neighbors:
/// iteration marks, Katakana in all its forms, and Bopomofo.
fn is_joined_cjk_character(character: char) -> bool {
    matches!(
        character,
        '\u{3005}'
            | '\u{3031}'..='\u{3035}'
            | '\u{303b}'..='\u{303c}'
            | '\u{309b}'..='\u{309c}'
            | '\u{30a1}'..='\u{312f}'
            | '\u{31a0}'..='\u{31bf}'
            | '\u{31f0}'..='\u{31ff}'
            | '\u{32d0}'..='\u{32fe}'
            | '\u{3300}'..='\u{3357}'
            | '\u{ff66}'..='\u{ff9d}'
    )
}

/// Returns the first piece of a `segment`, in which each Katakana character, and each like it, is a
/// piece. UAX 29 splits Kanji and Hiragana so, but joins Katakana, whose compounds have no spaces either.
fn find_first_piece(segment: &str) -> &str {
    match segment.find(is_joined_cjk_character) {
        Some(0) => segment.graphemes(true).next().unwrap_or(segment),
        Some(length) => &segment[..length],
        None => segment,
    }
}

/// Returns true for the Latin and Cyrillic letters, which need no segmentation or composition.
fn is_simple_letter(character: char) -> bool {
    matches!(character, 'a'..='z' | 'A'..='Z' | 'À'..='Ö' | 'Ø'..='ö' | 'ø'..='ɏ' | 'Ѐ'..='ҁ')
}

/// Returns true for variation selectors, soft hyphens, joiners and direction marks.
fn is_invisible(character: char) -> bool {
    !character.is_alphabetic()
        && (matches!(character, '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}')
            || character.general_category() == GeneralCategory::Format)
}

/// Gives texts that differ only in case or in the composition of accents one form. Going through
/// upper case joins `ß` with `ss`, `ς` with `σ` and `ı` with `i`. `İ` becomes `i`, without a dot.
/// Composition buffers all adjacent combining marks, so it gets them in groups of 30 (UAX 15).
fn fold_characters(characters: impl Iterator<Item = char>) -> String {
    let lower_case = (characters.stream_safe().nfc())
        .map(|character| character.to_lowercase().next().unwrap_or(character));
    let upper_case = lower_case.flat_map(char::to_uppercase);
    let mut follows_i = false;
    let is_kept = |character: &char| {
        !std::mem::replace(&mut follows_i, *character == 'i') || *character != '\u{307}'
    };
    upper_case
        .flat_map(char::to_lowercase)
        .filter(is_kept)
        .nfc()
        .collect()
}

/// In a term that is not UTF-8, only ASCII letters are folded.
fn fold_case(term: &[u8]) -> Cow<'_, [u8]> {
    if term
        .iter()
        .all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase())
    {
        return Cow::Borrowed(term);
    }
    Cow::Owned(match str::from_utf8(term) {
        Ok(text) if !text.is_ascii() => fold_characters(text.chars()).into_bytes(),
        _ => term.to_ascii_lowercase(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join_terms<'a>(terms: impl Iterator<Item = Cow<'a, [u8]>>) -> String {
        String::from_utf8(terms.collect::<Vec<_>>().join(&b'/')).unwrap()
    }

    #[test]
    fn trim_and_fold_tags_unless_case_sensitive() {
        let value = " Red Shoes ,, ÉTÉ,ΟΔΟΣ,οδος".as_bytes();
        assert_eq!(
            join_terms(split_tags(value, b',', false)),
            "red shoes/été/οδοσ/οδοσ"
        );
        assert_eq!(join_terms(split_tags(b"A,b| C", b'|', true)), "A,b/C");
    }

    #[test]
    fn split_words_at_punctuation_but_not_at_underscores() {
        let value = r#"{"My_Index": "Café-2"}"#.as_bytes();
        assert_eq!(join_terms(split_words(value)), "my_index/café/2");
    }

    #[test]
    fn split_words_of_typographic_and_non_latin_text() {
        let cases = [
            ("Levi’s jeans—blue", "levi/s/jeans/blue"),
            ("Levi's 3.5 1,000", "levi/s/3/5/1/000"),
            ("“Wait…” «oui» ¿Qué?", "wait/oui/qué"),
            ("10\u{a0}kg 1\u{202f}000 a\u{200b}b", "10/kg/1/000/a/b"),
            ("CAFE\u{301} café İzmir ΟΔΟΣ", "café/café/izmir/οδοσ"),
            ("\u{feff}hy\u{ad}phen \u{200e}", "hyphen"),
            (
                "東京タワー、iPhone手机。한국어",
                "東/京/タ/ワ/ー/iphone/手/机/한국어",
            ),
            ("ケ\u{3099}ーム_a ｹﾞｰ", "ゲ/ー/ム/_a/ｹﾞ/ｰ"),
            ("हिन्दी।भाषा", "हिन्दी/भाषा"),
            ("nice👍🏽❤\u{fe0f} 5€ Acme™", "nice/👍🏽/❤/5/€/acme/™"),
            (r"A\!b \-5 x\ y é\-è—z", "a!b/-5/x y/é-è/z"),
            (r"dir\file a\\,b c\", r"dir/file/a\/b/c"),
        ];
        for (value, expected_words) in cases {
            assert_eq!(join_terms(split_words(value.as_bytes())), expected_words);
        }
    }

    #[test]
    fn visit_the_same_words_for_every_byte_at_every_offset() {
        for (byte, offset) in
            (0..=u8::MAX).flat_map(|byte| (0..200).map(move |offset| (byte, offset)))
        {
            for pattern in [&b"Ab_9 ,c"[..], b"x"] {
                let mut value = Vec::from_iter(pattern.iter().copied().cycle().take(offset));
                value.push(byte);
                value.extend(&pattern[..offset % 2]);
                let mut words = Vec::new();
                visit_words(&value, |word| words.push(word.to_vec()));
                assert!(split_words(&value).eq(words), "{value:?}");
            }
        }
    }

    #[test]
    fn match_every_letter_with_its_upper_case() {
        for letter in ('\u{80}'..'\u{20000}').filter(|letter| letter.is_lowercase()) {
            let word = format!("a{letter}a");
            let upper_case = word.to_uppercase();
            let (word, upper_case) = (word.as_bytes(), upper_case.as_bytes());
            assert!(split_words(word).eq(split_words(upper_case)), "{letter}");
            assert_eq!(fold_case(word), fold_case(upper_case), "{letter}");
        }
        assert_eq!(fold_case("İe\u{301}".as_bytes()), "ié".as_bytes());
        assert_eq!(fold_case("İ".to_lowercase().as_bytes()), "i".as_bytes());
    }

    #[test]
    fn split_a_long_value_in_the_memory_of_its_longest_word() {
        for (pattern, copy_count) in [
            ("这双跑鞋很轻，", 0),
            ("鞋", 0),
            ("タ", 0),
            ("Shoe ", 0),
            (r"鞋\-鞋", 2),
            ("\u{301}", 3),
        ] {
            let value = pattern.repeat(MAX_COPIED_TEXT_BYTES / pattern.len() + 1);
            let usage = allocation_counter::measure(|| visit_words(value.as_bytes(), |_| {}));
            // Growing a block counts both of its sizes.
            let max_bytes = 4096 + 3 * copy_count * value.len() / 2;
            assert!(
                usage.bytes_max as usize <= max_bytes,
                "{pattern}: {usage:?}"
            );
        }
    }

    #[test]
    fn keep_a_run_that_is_not_utf_8_as_one_word() {
        let words: Vec<_> = split_words(b"Caf\xe9 a\xe2\x80\x94b").collect();
        assert_eq!(words, [&b"caf\xe9"[..], b"a", b"b"]);
    }

    #[test]
    fn fold_only_ascii_letters_of_binary_terms() {
        assert_eq!(*normalize_tag(b"A\xff", false), *b"a\xff");
    }

    #[test]
    fn split_iteration_marks_and_bopomofo_from_their_neighbors() {
        let words = Vec::from_iter(split_words("色々DIY〻1ㄅㄆa".as_bytes()));
        let expected = ["色", "々", "diy", "〻", "1", "ㄅ", "ㄆ", "a"].map(str::as_bytes);
        assert_eq!(words, expected);
    }
}
