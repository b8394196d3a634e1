//! Boolean operators, grouping and text terms.
//!
//! `text_fields` is the enclosing `@field:` scope; it is empty where words match any TEXT field.

use super::field_terms::{accept_comparison, parse_bracket_term, parse_tag_list};
use super::lexer::*;
use bytes::Bytes;
use std::cell::Cell;
use vecgraft_model::{Filter, TextForm};
use winnow::stream::Stream;

/// Bounds the recursion of the parser and of everything that walks its result.
const MAX_NESTING_DEPTH: usize = 64;
/// Even at the greatest depth, the product of the weights is finite.
const MAX_WEIGHT: f64 = 1e4;

pub(super) fn parse_alternation(input: &mut Input, text_fields: &[Bytes]) -> ParseResult<Filter> {
    let (has_alternation, has_conjunction) = (Cell::new(false), Cell::new(false));
    let accept_alternative = |input: &mut Input| {
        let has_next = accept_symbol(input, "|");
        has_alternation.update(|has_any| has_any || has_next);
        has_next
    };
    let has_operand = |input: &mut Input| {
        let has_next = !matches!(skip_separators(input), None | Some(b'|' | b')' | b'='));
        has_conjunction.update(|has_any| has_any || has_next);
        has_next
    };
    let filter = parse_list(input, Filter::Or, accept_alternative, |input| {
        parse_list(input, Filter::And, has_operand, |input| {
            parse_operand(input, text_fields)
        })
    })?;
    if has_alternation.get() && has_conjunction.get() {
        require_dialect_2(input, "AND and '|' without parentheses")?;
    }
    Ok(filter)
}

/// Parses one or more items, and combines them if there are several.
fn parse_list<'a>(
    input: &mut Input<'a>,
    combine: fn(Vec<Filter>) -> Filter,
    has_next: impl Fn(&mut Input<'a>) -> bool,
    parse_item: impl Fn(&mut Input<'a>) -> ParseResult<Filter>,
) -> ParseResult<Filter> {
    let first_item = parse_item(input)?;
    if !has_next(input) {
        return Ok(first_item);
    }
    let mut items = vec![first_item, parse_item(input)?];
    while has_next(input) {
        items.push(parse_item(input)?);
    }
    Ok(combine(items))
}

fn parse_operand(input: &mut Input, text_fields: &[Bytes]) -> ParseResult<Filter> {
    if input.state.nesting_depth == MAX_NESTING_DEPTH {
        return Err(create_error(
            input,
            format!("the query is nested more than {MAX_NESTING_DEPTH} levels deep"),
        ));
    }
    count_terms(input, text_fields.len().max(1))?;
    input.state.nesting_depth += 1;
    skip_space(input);
    let start = input.input;
    let is_at_end = matches!(skip_separators(input), None | Some(b'|' | b')'));
    let punctuation = &start[..start.len() - input.len()];
    check_number_term(input)?;
    let operand = if is_at_end && !punctuation.is_empty() {
        // Clients join the parts of a user's text with `|`, and a dash between spaces is such a part.
        Filter::Text {
            attributes: text_fields.to_vec(),
            phrase: share_bytes(input, punctuation),
            form: TextForm::Quoted,
        }
    } else if let Some(operator @ (b'-' | b'~')) = input.peek_token() {
        input.next_token();
        let operand = Box::new(parse_operand(input, text_fields)?);
        if skip_separators(input).is_some_and(|byte| ![b')', b'=', operator].contains(&byte)) {
            require_dialect_2(input, "a term after a negation or '~' without parentheses")?;
        }
        match operator {
            b'-' => Filter::Not(operand),
            _ => Filter::Optional(operand),
        }
    } else {
        let (mut atom, mut weight) = (parse_atom(input, text_fields)?, None);
        accept_attributes(input, |input, name, start| {
            parse_atom_attribute(input, &mut atom, &mut weight, name, start)
        })?;
        match weight {
            Some(weight) => Filter::Weighted(Box::new(atom), weight),
            None => atom,
        }
    };
    input.state.nesting_depth -= 1;
    Ok(operand)
}

/// Refuses a number that begins with a sign or a decimal point. Redis reads it as one word, which
/// matches only a value that escapes the punctuation, whereas it looks like a negation.
fn check_number_term(input: &Input) -> ParseResult<()> {
    let word_length = |text: &[u8]| text.iter().take_while(|&&byte| is_word_byte(byte)).count();
    let is_number = match input.input {
        [b'.', ..] | [b'-', b'0'..=b'9', ..] | [b'-', b'.', b'0'..=b'9', ..] => true,
        [b'-', rest @ ..] => rest[..word_length(rest)].eq_ignore_ascii_case(b"inf"),
        _ => false,
    };
    if is_number {
        return Err(create_error(
            input,
            r#"a number that begins with '-' or '.' is ambiguous as a text term: write -(5) for a negation, "5" for the digits, or \-5 for one word"#,
        ));
    }
    Ok(())
}

fn parse_atom(input: &mut Input, text_fields: &[Bytes]) -> ParseResult<Filter> {
    match peek_byte(input) {
        Some(b'*')
            if peek_word_part(&input[1..]).is_some()
                && peek_unicode_space(&input[1..]).is_none() =>
        {
            input.next_token();
            parse_words(input, text_fields, true)
        }
        Some(b'*') if !text_fields.is_empty() => Err(create_error(
            input,
            "'*' on a field is not supported: -ismissing(@field) matches the documents that have it",
        )),
        Some(b'*') => {
            input.next_token();
            Ok(Filter::All)
        }
        Some(b'(') => {
            input.next_token();
            let group = parse_alternation(input, text_fields)?;
            if input.starts_with(b"=>") {
                return Err(create_error(
                    input,
                    "a KNN clause must follow the whole filter, outside parentheses",
                ));
            }
            expect_symbol(input, ")")?;
            Ok(group)
        }
        Some(b'@') => parse_field_term(input),
        Some(b'%') => fail_unsupported(input, "fuzzy matching"),
        _ if input.starts_with(b"w'") => fail_unsupported(input, "wildcard matching"),
        _ => accept_missing_term(input)?.map_or_else(|| parse_text_term(input, text_fields), Ok),
    }
}

fn accept_missing_term(input: &mut Input) -> ParseResult<Option<Filter>> {
    let checkpoint = input.checkpoint();
    if !(accept_keyword(input, "ismissing") && accept_symbol(input, "(")) {
        input.reset(&checkpoint);
        return Ok(None);
    }
    let attribute = parse_field_name(input)?;
    expect_symbol(input, ")")?;
    Ok(Some(Filter::Missing { attribute }))
}

fn parse_field_term(input: &mut Input) -> ParseResult<Filter> {
    let attribute = parse_field_name(input)?;
    if let Some(comparison) = accept_comparison(input, &attribute)? {
        return Ok(comparison);
    }
    let mut attributes = vec![attribute];
    while accept_symbol(input, "|") {
        count_terms(input, 1)?;
        attributes.push(parse_name(input, "a field name")?);
    }
    expect_symbol(input, ":")?;
    match (peek_byte(input), &attributes[..]) {
        (Some(b'{'), [attribute]) => parse_tag_list(input, attribute),
        (Some(b'['), [attribute]) => parse_bracket_term(input, attribute),
        _ => parse_scoped_operand(input, &attributes),
    }
}

fn parse_scoped_operand(input: &mut Input, text_fields: &[Bytes]) -> ParseResult<Filter> {
    let is_word_start = |byte| is_word_byte(byte) || byte == b'\\';
    let is_word = skip_separators(input).is_some_and(is_word_start);
    let operand = parse_operand(input, text_fields)?;
    if skip_separators(input).is_some_and(|byte| byte == b'|' || is_word && is_word_start(byte)) {
        require_dialect_2(input, "a term after @field:term without parentheses")?;
    }
    Ok(operand)
}

fn parse_text_term(input: &mut Input, text_fields: &[Bytes]) -> ParseResult<Filter> {
    if peek_byte(input) == Some(b'$') {
        let (phrase, options) = (parse_parameter(input)?.clone(), input.state.options.words);
        create_text_term(
            input,
            phrase,
            text_fields,
            TextForm::Unquoted(options),
            false,
        )
    } else if let Some(phrase) = accept_quoted(input)? {
        create_text_term(input, phrase, text_fields, TextForm::Quoted, false)
    } else {
        parse_words(input, text_fields, false)
    }
}

/// Parses words that punctuation joins into one operand.
fn parse_words(
    input: &mut Input,
    text_fields: &[Bytes],
    is_open_at_start: bool,
) -> ParseResult<Filter> {
    let is_open_at_start = Cell::new(is_open_at_start);
    parse_list(input, Filter::And, skip_word_punctuation, |input| {
        let word = take_word(input);
        if word.is_empty() {
            return fail_expecting(input, "a term, '*' or '('");
        }
        let word = share_bytes(input, word);
        if peek_word_punctuation(input).is_some() {
            count_terms(input, text_fields.len().max(1))?;
        }
        let form = TextForm::Unquoted(input.state.options.words);
        create_text_term(input, word, text_fields, form, is_open_at_start.take())
    })
}

/// Returns the length of the punctuation at the start of `text` that joins two words into one
/// operand: a hyphen, an apostrophe, a period before a digit, or any that is not ASCII except commas and periods.
fn peek_word_punctuation(text: &[u8]) -> Option<usize> {
    const COMMAS_AND_PERIODS: &str = "，、､﹐﹑،。｡．﹒۔।";
    match text.first()? {
        b'-' | b'\'' => Some(1),
        // As in `No.5`.
        b'.' => text.get(1).is_some_and(u8::is_ascii_digit).then_some(1),
        _ => peek_unicode_separator(text)
            .filter(|&separator| {
                !separator.is_whitespace() && !COMMAS_AND_PERIODS.contains(separator)
            })
            .map(char::len_utf8),
    }
}

/// Skips the punctuation that directly follows a word, as in `t-shirt` and `kids'`: it starts
/// neither a negation nor a quoted string. Returns whether another word follows directly.
fn skip_word_punctuation(input: &mut Input) -> bool {
    let mut length = 0;
    while let Some(punctuation_length) = peek_word_punctuation(&input[length..]) {
        length += punctuation_length;
    }
    let (punctuation, rest) = input.input.split_at(length);
    let is_negation =
        punctuation.ends_with(b"-") && rest.first().is_some_and(|byte| b"(@$\"".contains(byte));
    if !is_negation {
        input.input = rest;
    }
    length > 0 && peek_word_part(rest).is_some()
}

fn create_text_term(
    input: &mut Input,
    phrase: Bytes,
    text_fields: &[Bytes],
    form: TextForm,
    is_open_at_start: bool,
) -> ParseResult<Filter> {
    count_expanded_bytes(input, phrase.len() * text_fields.len().saturating_sub(1))?;
    Ok(Filter::Text {
        attributes: text_fields.to_vec(),
        phrase,
        form: accept_affix(input, is_open_at_start)?.map_or(form, TextForm::Partial),
    })
}

fn parse_atom_attribute(
    input: &mut Input,
    atom: &mut Filter,
    weight: &mut Option<f64>,
    name: &[u8],
    start: &[u8],
) -> ParseResult<()> {
    match (atom, name) {
        (Filter::VectorRange { score_field, .. }, b"YIELD_DISTANCE_AS") => {
            *score_field = Some(parse_string_value(input, "a field name")?);
        }
        // A range search chooses its own effort.
        (Filter::VectorRange { .. }, b"EPSILON") => _ = parse_non_negative_number(input)?,
        (_, b"WEIGHT") => {
            let is_valid = |number: &f64| (0.0..=MAX_WEIGHT).contains(number);
            let description = format!("a weight from 0 to {MAX_WEIGHT}");
            *weight = Some(parse_number(input, &description, is_valid)?);
        }
        _ => {
            return fail_unsupported(
                start,
                &format!("the attribute ${} on this term", name.escape_ascii()),
            );
        }
    }
    Ok(())
}
