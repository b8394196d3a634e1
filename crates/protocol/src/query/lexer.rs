//! Tokens, parameters, size limits and errors of the query language. Every token parser skips
//! leading space.

use super::options::{Dialect, QueryOptions};
use crate::RequestLimits;
use bytes::Bytes;
use std::borrow::Cow;
use std::str::FromStr;
use vecgraft_model::{
    Affix, is_escapable, is_space_character, is_unicode_separator, quote_bytes, remove_escapes,
};
use winnow::Parser;
use winnow::combinator::{alt, opt, preceded, repeat};
use winnow::error::ParserError;
use winnow::stream::{Stateful, Stream};
use winnow::token::{literal, one_of, take_while};

/// Bytes of the query that an error message quotes.
pub(super) const ERROR_EXCERPT_BYTES: usize = 24;
/// Attributes, options and the fields of a scope count as terms too.
const MAX_TERM_COUNT: usize = 65_536;
/// Each term with `*` is compared with the vocabulary of its fields.
const MAX_AFFIX_COUNT: usize = 64;
/// ASCII punctuation that is no operator, and so separates the words of a text term.
const PLAIN_PUNCTUATION: &[u8] = b"!#&+/?^`";
/// Each use of a parameter, and each field of a phrase, costs as much work and memory as a copy.
const MAX_EXPANDED_BYTES: usize = RequestLimits::AUTHENTICATED.max_request_bytes;

pub(super) type Input<'a> = Stateful<&'a [u8], Context<'a>>;
pub(super) type ParseResult<T> = Result<T, SyntaxError>;

#[derive(Debug)]
pub(super) struct Context<'a> {
    query: &'a Bytes,
    parameters: &'a [(Bytes, Bytes)],
    pub options: QueryOptions,
    pub nesting_depth: usize,
    term_count: usize,
    expanded_bytes: usize,
    pub range_count: usize,
    affix_count: usize,
}

impl<'a> Context<'a> {
    pub fn new(query: &'a Bytes, parameters: &'a [(Bytes, Bytes)], options: QueryOptions) -> Self {
        Self {
            query,
            parameters,
            options,
            nesting_depth: 0,
            term_count: 0,
            expanded_bytes: 0,
            range_count: 0,
            affix_count: 0,
        }
    }
}

#[derive(Debug)]
pub(super) struct SyntaxError {
    /// Length of the query from the error's offset to its end.
    pub remaining_byte_count: usize,
    pub message: Cow<'static, str>,
}

impl ParserError<Input<'_>> for SyntaxError {
    type Inner = Self;

    fn from_input(input: &Input) -> Self {
        create_error(input, "unexpected input")
    }

    fn into_inner(self) -> Result<Self, Self> {
        Ok(self)
    }
}

pub(super) fn create_error(remaining: &[u8], message: impl Into<Cow<'static, str>>) -> SyntaxError {
    SyntaxError {
        remaining_byte_count: remaining.trim_ascii_start().len(),
        message: message.into(),
    }
}

pub(super) fn fail_expecting<T>(remaining: &[u8], expected: &str) -> ParseResult<T> {
    Err(create_error(remaining, format!("expected {expected}")))
}

pub(super) fn fail_unsupported<T>(remaining: &[u8], feature: &str) -> ParseResult<T> {
    Err(create_error(
        remaining,
        format!("{feature} is not supported"),
    ))
}

/// Fails under `DIALECT 1`, which would give `construct` another meaning.
pub(super) fn require_dialect_2(input: &Input, construct: &str) -> ParseResult<()> {
    match input.state.options.dialect {
        Dialect::Version2 => Ok(()),
        Dialect::Version1 => Err(create_error(
            input,
            format!("DIALECT 1 is not supported for {construct}: use DIALECT 2"),
        )),
    }
}

pub(super) fn count_terms(input: &mut Input, added_count: usize) -> ParseResult<()> {
    input.state.term_count += added_count;
    if input.state.term_count > MAX_TERM_COUNT {
        return Err(create_error(
            input,
            format!("the query has more than {MAX_TERM_COUNT} terms"),
        ));
    }
    Ok(())
}

pub(super) fn count_expanded_bytes(input: &mut Input, added_bytes: usize) -> ParseResult<()> {
    input.state.expanded_bytes += added_bytes;
    if input.state.expanded_bytes > MAX_EXPANDED_BYTES {
        return Err(create_error(
            input,
            format!(
                "the query's parameters and phrases expand to more than {MAX_EXPANDED_BYTES} bytes"
            ),
        ));
    }
    Ok(())
}

/// Runs `parser`, and consumes nothing if it fails.
fn try_parse<'a, T>(
    input: &mut Input<'a>,
    parser: impl Parser<Input<'a>, T, SyntaxError>,
) -> Option<T> {
    opt(parser).parse_next(input).ok().flatten()
}

pub(super) fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// Returns the character at the start of `text`, if that is valid UTF-8 and not ASCII.
fn peek_non_ascii_character(text: &[u8]) -> Option<char> {
    text.first().filter(|byte| !byte.is_ascii())?;
    let chunk = text[..text.len().min(char::MAX_LEN_UTF8)]
        .utf8_chunks()
        .next()?;
    chunk.valid().chars().next()
}

/// Returns the non-ASCII space or punctuation at the start of `text`.
pub(super) fn peek_unicode_separator(text: &[u8]) -> Option<char> {
    peek_non_ascii_character(text).filter(|&character| is_unicode_separator(character))
}

pub(super) fn peek_unicode_space(text: &[u8]) -> Option<char> {
    peek_non_ascii_character(text).filter(|&character| is_space_character(character))
}

/// Returns the length of the word bytes and `symbols` at the start of `text`, up to any space.
fn measure_token(text: &[u8], symbols: &[u8]) -> usize {
    let is_token_end = |&index: &usize| {
        !(is_word_byte(text[index]) || symbols.contains(&text[index]))
            || peek_unicode_space(&text[index..]).is_some()
    };
    (0..text.len()).find(is_token_end).unwrap_or(text.len())
}

/// Returns the word after a hyphen that visibly starts `text`, and all that follows it.
fn strip_hyphen(mut text: &[u8]) -> Option<&[u8]> {
    while let Some(mark) = peek_unicode_space(text).filter(|space| !space.is_whitespace()) {
        text = &text[mark.len_utf8()..];
    }
    (text.strip_prefix(b"-")).filter(|rest| peek_word_part(rest).is_some())
}

/// Returns the length of the escape or the word byte at the start of `text`.
pub(super) fn peek_word_part(text: &[u8]) -> Option<usize> {
    match *text {
        [b'\\', byte, ..] if is_escapable(byte) => Some(2),
        [byte, ..] if is_word_byte(byte) && peek_unicode_separator(text).is_none() => Some(1),
        _ => None,
    }
}

/// Consumes one word of a text term, which may be empty. Returns it still escaped.
pub(super) fn take_word<'a>(input: &mut Input<'a>) -> &'a [u8] {
    let mut length = 0;
    while let Some(part_length) = peek_word_part(&input[length..]) {
        length += part_length;
        // `3.5` is one term, and so a phrase.
        if let [b'0'..=b'9', b'.', b'0'..=b'9', ..] = input[length - 1..] {
            length += 1;
        }
    }
    input.next_slice(length)
}

/// Consumes the `*` that ends a term, if there is one. `is_open_at_start` tells whether one began it.
pub(super) fn accept_affix(
    input: &mut Input,
    is_open_at_start: bool,
) -> ParseResult<Option<Affix>> {
    let affix = match (is_open_at_start, try_parse(input, b'*').is_some()) {
        (false, false) => return Ok(None),
        (false, true) => Affix::Prefix,
        (true, false) => Affix::Suffix,
        (true, true) => Affix::Infix,
    };
    if input.starts_with(b"*") || peek_word_part(input).is_some() {
        return fail_unsupported(input, "'*' inside a term");
    }
    input.state.affix_count += 1;
    if input.state.affix_count > MAX_AFFIX_COUNT {
        let message = format!("the query has more than {MAX_AFFIX_COUNT} terms with '*'");
        return Err(create_error(input, message));
    }
    Ok(Some(affix))
}

pub(super) fn skip_space(input: &mut Input) {
    input.input = input.input.trim_ascii_start();
    while let Some(space) = peek_unicode_space(input) {
        input.input = input.input[space.len_utf8()..].trim_ascii_start();
    }
}

/// Skips space, and the punctuation that separates words as space does: a comma, a period that
/// starts no number, an apostrophe that starts no quoted string, `PLAIN_PUNCTUATION`, and all that is
/// not ASCII. Returns the next byte.
pub(super) fn skip_separators(input: &mut Input) -> Option<u8> {
    loop {
        skip_space(input);
        input.input = match input.input {
            [b',', rest @ ..] => rest,
            [byte, rest @ ..] if PLAIN_PUNCTUATION.contains(byte) => rest,
            // The hyphen of `U.S.-made` is no negation.
            [b'.', rest @ ..] if let Some(word) = strip_hyphen(rest) => word,
            [b'.', rest @ ..] if !rest.first().is_some_and(u8::is_ascii_digit) => rest,
            [b'\'', rest @ ..] if !rest.contains(&b'\'') => rest,
            rest => match peek_unicode_separator(rest) {
                Some(separator) => &rest[separator.len_utf8()..],
                None => return rest.first().copied(),
            },
        };
    }
}

pub(super) fn peek_byte(input: &mut Input) -> Option<u8> {
    skip_space(input);
    input.peek_token()
}

pub(super) fn accept_symbol(input: &mut Input, symbol: &str) -> bool {
    skip_space(input);
    try_parse(input, literal(symbol)).is_some()
}

pub(super) fn expect_symbol(input: &mut Input, symbol: &str) -> ParseResult<()> {
    if accept_symbol(input, symbol) {
        Ok(())
    } else {
        fail_expecting(input, &format!("'{symbol}'"))
    }
}

/// Accepts a whole word in any case.
pub(super) fn accept_keyword(input: &mut Input, keyword: &str) -> bool {
    skip_space(input);
    let Some((word, rest)) = input.input.split_at_checked(keyword.len()) else {
        return false;
    };
    // One character decides whether the word goes on.
    let is_match = word.eq_ignore_ascii_case(keyword.as_bytes())
        && measure_token(&rest[..rest.len().min(char::MAX_LEN_UTF8)], b"") == 0;
    if is_match {
        input.input = rest;
    }
    is_match
}

/// Consumes bytes that satisfy `is_plain` and backslash escapes. Returns them still escaped.
pub(super) fn take_escaped<'a>(input: &mut Input<'a>, is_plain: impl Fn(u8) -> bool) -> &'a [u8] {
    let plain_run = take_while(1.., |byte| byte != b'\\' && is_plain(byte));
    let escape = preceded(b'\\', one_of(is_escapable));
    let pieces = repeat::<_, _, (), _, _>(0.., alt((plain_run.void(), escape.void())));
    try_parse(input, pieces.take()).unwrap_or_default()
}

/// Returns a slice of the query without copying it.
pub(super) fn share_bytes(input: &Input, slice: &[u8]) -> Bytes {
    input.state.query.slice_ref(slice)
}

/// Shares the buffer of `escaped` if it has no backslash.
pub(super) fn unescape_bytes(escaped: Bytes) -> Bytes {
    match escaped.contains(&b'\\') {
        true => remove_escapes(&escaped).into(),
        false => escaped,
    }
}

/// Parses a name without a sigil. `description` names it in the error.
pub(super) fn parse_name(input: &mut Input, description: &str) -> ParseResult<Bytes> {
    let name = take_escaped(input, |byte| {
        is_word_byte(byte) || byte == b'.' || byte == b'-'
    });
    // A name may contain non-ASCII space, but not end in it.
    let name = match str::from_utf8(name) {
        Ok(text) => {
            let is_space = |character: char| !character.is_ascii() && is_space_character(character);
            text.trim_end_matches(is_space).as_bytes()
        }
        Err(_) => name,
    };
    if name.is_empty() {
        return fail_expecting(input, description);
    }
    Ok(unescape_bytes(share_bytes(input, name)))
}

pub(super) fn parse_field_name(input: &mut Input) -> ParseResult<Bytes> {
    expect_symbol(input, "@")?;
    parse_name(input, "a field name")
}

/// Parses `$name` and returns the parameter's value.
pub(super) fn parse_parameter<'a>(input: &mut Input<'a>) -> ParseResult<&'a Bytes> {
    let start = input.input;
    if !accept_symbol(input, "$") {
        return fail_expecting(input, "a parameter such as $name");
    }
    // A name may contain non-ASCII punctuation, but no space.
    let name = input.next_slice(measure_token(input, b""));
    let parameter = input.state.parameters.iter().find(|(key, _)| key == name);
    let Some((_, value)) = parameter else {
        let message = format!("No such parameter {}", quote_bytes(name));
        return Err(create_error(start, message));
    };
    count_expanded_bytes(input, value.len())?;
    Ok(value)
}

/// Parses a string in double or single quotes, if one starts here. Returns it still escaped.
pub(super) fn accept_quoted(input: &mut Input) -> ParseResult<Option<Bytes>> {
    if peek_byte(input) == Some(b'\'') {
        require_dialect_2(input, "single quotes")?;
    }
    let Some(quote) = try_parse(input, one_of(*b"\"'")) else {
        return Ok(None);
    };
    let start = input.input;
    loop {
        take_escaped(input, |byte| byte != quote);
        let content = &start[..start.len() - input.len()];
        match input.next_token() {
            Some(b'\\') => {}
            Some(_) => return Ok(Some(share_bytes(input, content))),
            None => return fail_expecting(input, "a closing quote"),
        }
    }
}

/// Parses a parameter, a quoted string or a name.
pub(super) fn parse_string_value(input: &mut Input, description: &str) -> ParseResult<Bytes> {
    if peek_byte(input) == Some(b'$') {
        return parse_parameter(input).cloned();
    }
    (accept_quoted(input)?.map(unescape_bytes)).map_or_else(|| parse_name(input, description), Ok)
}

/// Parses a parameter or an unquoted literal such as `-1.5e+3`, which may be empty.
pub(super) fn parse_literal_value<'a>(input: &mut Input<'a>) -> ParseResult<&'a [u8]> {
    if peek_byte(input) == Some(b'$') {
        return parse_parameter(input).map(|value| &value[..]);
    }
    Ok(input.next_slice(measure_token(input, b"+-.")))
}

/// Converts a value that starts at `start`. `description` names the expected value in the error.
pub(super) fn convert_number<T: FromStr>(
    start: &[u8],
    value: &[u8],
    description: &str,
    is_valid: impl Fn(&T) -> bool,
) -> ParseResult<T> {
    let number = str::from_utf8(value)
        .ok()
        .and_then(|text| text.parse().ok());
    number.filter(is_valid).ok_or_else(|| {
        let excerpt = value[..value.len().min(ERROR_EXCERPT_BYTES)].escape_ascii();
        create_error(start, format!("expected {description}, got '{excerpt}'"))
    })
}

pub(super) fn parse_number<T: FromStr>(
    input: &mut Input,
    description: &str,
    is_valid: impl Fn(&T) -> bool,
) -> ParseResult<T> {
    let start = input.input;
    convert_number(start, parse_literal_value(input)?, description, is_valid)
}

pub(super) fn parse_non_negative_number(input: &mut Input) -> ParseResult<f32> {
    parse_number(input, "a non-negative number", |&number| number >= 0.0)
}

/// Parses `=>{$name: value; …}`, if it starts here. `parse_value` gets the input at the value, the
/// attribute's name in upper case, and the input at that name.
pub(super) fn accept_attributes<'a>(
    input: &mut Input<'a>,
    mut parse_value: impl FnMut(&mut Input<'a>, &[u8], &[u8]) -> ParseResult<()>,
) -> ParseResult<()> {
    let checkpoint = input.checkpoint();
    if !(accept_symbol(input, "=>") && accept_symbol(input, "{")) {
        input.reset(&checkpoint);
        return Ok(());
    }
    while !accept_symbol(input, "}") {
        count_terms(input, 1)?;
        let start = input.input;
        expect_symbol(input, "$")?;
        let name = parse_name(input, "an attribute name")?.to_ascii_uppercase();
        expect_symbol(input, ":")?;
        parse_value(input, &name, start)?;
        if peek_byte(input) != Some(b'}') {
            expect_symbol(input, ";")?;
        }
    }
    Ok(())
}
