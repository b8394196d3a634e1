//! Redis glob patterns (`*`, `?`, `[a-z]`, `[^a]`, `\x`) over byte strings, matched in linear time.

use crate::CommandError;
use regex::bytes::{Regex, RegexBuilder};
use std::fmt::Write;

const MAX_PATTERN_BYTES: usize = 4096;

pub enum GlobPattern {
    /// `prefix*`, the common form, which needs no compilation.
    Prefix(Vec<u8>),
    General(Regex),
}

impl GlobPattern {
    pub fn compile_pattern(pattern: &[u8]) -> Result<Self, CommandError> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(CommandError::Invalid(format!(
                "pattern has {} bytes: expected at most {MAX_PATTERN_BYTES}",
                pattern.len()
            )));
        }
        if let Some(prefix) = pattern.strip_suffix(b"*")
            && !prefix.iter().any(|byte| b"*?[\\".contains(byte))
        {
            return Ok(Self::Prefix(prefix.to_vec()));
        }
        RegexBuilder::new(&translate_pattern(pattern))
            .unicode(false)
            .dot_matches_new_line(true)
            .build()
            .map(Self::General)
            .map_err(|error| CommandError::Invalid(format!("pattern is too complex: {error}")))
    }

    #[inline]
    pub fn matches_text(&self, text: &[u8]) -> bool {
        match self {
            Self::Prefix(prefix) => text.starts_with(prefix),
            Self::General(regex) => regex.is_match(text),
        }
    }
}

/// Compiles and matches once. A pattern that is too long matches nothing.
pub fn matches_glob(pattern: &[u8], text: &[u8]) -> bool {
    GlobPattern::compile_pattern(pattern).is_ok_and(|pattern| pattern.matches_text(text))
}

fn translate_pattern(mut pattern: &[u8]) -> String {
    let mut regex = "^".to_owned();
    while let Some(&byte) = pattern.split_off_first() {
        match byte {
            b'*' => regex.push_str(".*"),
            b'?' => regex.push('.'),
            b'[' => translate_class(&mut pattern, &mut regex),
            b'\\' => {
                _ = write!(
                    regex,
                    r"\x{:02x}",
                    pattern.split_off_first().unwrap_or(&byte)
                )
            }
            _ => _ = write!(regex, r"\x{byte:02x}"),
        }
    }
    regex + "$"
}

/// Consumes a class after its `[`. As in Redis, the end of the pattern closes it.
fn translate_class(pattern: &mut &[u8], regex: &mut String) {
    let is_negated = pattern.first() == Some(&b'^');
    *pattern = &pattern[usize::from(is_negated)..];
    // The nested class is empty. It keeps the syntax valid when no member follows.
    regex.push_str(if is_negated {
        r"[^[^\x00-\xff]"
    } else {
        r"[[^\x00-\xff]"
    });
    loop {
        let (first, last, remainder) = match *pattern {
            [] => break,
            [b']', remainder @ ..] => {
                *pattern = remainder;
                break;
            }
            [b'\\', byte, remainder @ ..] => (byte, byte, remainder),
            [first, b'-', last, remainder @ ..] => (first.min(last), first.max(last), remainder),
            [byte, remainder @ ..] => (byte, byte, remainder),
        };
        let _ = write!(regex, r"\x{first:02x}-\x{last:02x}");
        *pattern = remainder;
    }
    regex.push(']');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_like_redis() {
        let cases: &[(&[u8], &[u8], bool)] = &[
            (b"*", b"", true),
            (b"p:*", b"p:1", true),
            (b"p:*", b"q:1", false),
            (b"*:1", b"a/\n\xff:1", true),
            (b"{user}:?", b"{user}:7", true),
            (b"h?llo", b"hllo", false),
            (b"h[ae]llo", b"hallo", true),
            (b"h[^e]llo", b"hello", false),
            (b"h[^e]llo", b"h\xffllo", true),
            (b"h[c-a]llo", b"hbllo", true),
            (b"[\\]]", b"]", true),
            (b"a\\*", b"ab", false),
            (b"a\\*", b"a*", true),
            (b"a\\", b"a\\", true),
            (b"[ab", b"b", true),
            (b"[]", b"a", false),
            (b"[^]", b"a", true),
        ];
        for &(pattern, text, expected) in cases {
            let compiled = GlobPattern::compile_pattern(pattern).unwrap();
            assert_eq!(
                compiled.matches_text(text),
                expected,
                "{}",
                pattern.escape_ascii()
            );
        }
    }

    #[test]
    fn limit_the_length_of_a_prefix_pattern() {
        let pattern = [&[b'a'; MAX_PATTERN_BYTES][..], b"*"].concat();
        assert!(GlobPattern::compile_pattern(&pattern).is_err());
        assert!(GlobPattern::compile_pattern(&pattern[1..]).is_ok());
    }
}
