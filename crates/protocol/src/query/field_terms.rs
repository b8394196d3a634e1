//! Terms on one TAG, NUMERIC, GEO or VECTOR field.

use super::lexer::*;
use bytes::Bytes;
use std::ops::Bound;
use vecgraft_model::{Filter, GeoPoint, quote_bytes};

/// Each range is a vector search of its own.
const MAX_RANGE_COUNT: usize = 16;

/// The punctuation that Redis reads as a space in an unquoted tag. It reads a backtick so too, but
/// redisvl does not escape that, so here it is part of the tag.
const IGNORED_PUNCTUATION: &[u8] = b"!#&'+,./<=>?^";

/// Parses `{a | b c | "d" | $e | f*}`.
pub(super) fn parse_tag_list(input: &mut Input, attribute: &Bytes) -> ParseResult<Filter> {
    expect_symbol(input, "{")?;
    let (mut tags, mut alternatives) = (Vec::new(), Vec::new());
    loop {
        let is_open_at_start = input.input.trim_ascii_start().starts_with(b"*");
        if is_open_at_start {
            expect_symbol(input, "*")?;
        }
        let tag = parse_tag(input)?;
        match accept_affix(input, is_open_at_start)? {
            Some(affix) => alternatives.push(Filter::PartialTag {
                attribute: attribute.clone(),
                part: tag,
                affix,
            }),
            None => tags.push(tag),
        }
        if !accept_symbol(input, "|") {
            break;
        }
        count_terms(input, 1)?;
    }
    expect_symbol(input, "}")?;
    let whole_tags = Filter::Tag {
        attribute: attribute.clone(),
        tags,
    };
    if alternatives.is_empty() {
        return Ok(whole_tags);
    }
    alternatives.push(whole_tags);
    Ok(Filter::Or(alternatives))
}

fn parse_tag(input: &mut Input) -> ParseResult<Bytes> {
    let start = input.input.trim_ascii_start();
    Ok(match accept_quoted(input)? {
        Some(tag) => unescape_bytes(tag),
        None if input.starts_with(b"w'") => return fail_unsupported(input, "wildcard matching"),
        None => {
            // The index trims a literal tag of non-ASCII space, in the same way as a stored one.
            if !input.starts_with(b"$") {
                input.input = start;
            }
            let mut pieces = vec![parse_tag_word(input)?];
            while let word_end = input.input
                && peek_byte(input).is_some_and(|byte| !b"|{}*".contains(&byte))
            {
                count_terms(input, 1)?;
                // Spaces count as one, as in Redis. A tab or a line break is part of the tag.
                let space = &word_end[..word_end.len() - input.len()];
                pieces.push(match space.iter().all(|&byte| byte == b' ') {
                    true => Bytes::from_static(b" "),
                    false => share_bytes(input, space),
                });
                pieces.push(parse_tag_word(input)?);
            }
            match &pieces[..] {
                [word] => word.clone(),
                _ => pieces.concat().into(),
            }
        }
    })
}

/// Parses a parameter, a number or a word, and removes its escapes.
fn parse_tag_word(input: &mut Input) -> ParseResult<Bytes> {
    if input.starts_with(b"$") {
        return parse_parameter(input).cloned().map(unescape_bytes);
    }
    let is_tag_byte = |byte: u8| !byte.is_ascii_whitespace() && !b"|{}*$".contains(&byte);
    let start = input.input;
    let mut word = take_escaped(input, is_tag_byte);
    if !str::from_utf8(word).is_ok_and(|text| text.parse::<f64>().is_ok()) {
        input.input = start;
        word = take_escaped(input, |byte| {
            is_tag_byte(byte) && !IGNORED_PUNCTUATION.contains(&byte)
        });
    }
    match input.first() {
        Some(&byte) if is_tag_byte(byte) => fail_expecting(
            input,
            &format!(
                "a backslash before '{}' in a tag, or quotes around the tag",
                char::from(byte)
            ),
        ),
        _ if word.is_empty() => fail_expecting(input, "a tag"),
        _ => Ok(unescape_bytes(share_bytes(input, word))),
    }
}

/// Parses `[lower upper]`, `[value]`, `[longitude latitude radius unit]` or `[VECTOR_RANGE radius $vector]`.
pub(super) fn parse_bracket_term(input: &mut Input, attribute: &Bytes) -> ParseResult<Filter> {
    let start = input.input;
    expect_symbol(input, "[")?;
    if accept_keyword(input, "VECTOR_RANGE") {
        return parse_vector_range(input, attribute);
    }
    if ["WITHIN", "CONTAINS", "INTERSECTS", "DISJOINT"]
        .iter()
        .any(|keyword| accept_keyword(input, keyword))
    {
        return fail_unsupported(start, "a GEOSHAPE filter");
    }
    let (minimum, lower) = parse_bound(input)?;
    accept_symbol(input, ",");
    let (maximum, upper) = match (peek_byte(input), lower) {
        (Some(b']'), Bound::Included(_)) => (minimum, lower),
        _ => parse_bound(input)?,
    };
    if !accept_symbol(input, "]") {
        let end = input.input;
        let (Ok(radius), Bound::Included(_), Bound::Included(_)) =
            (parse_signed_number(input), lower, upper)
        else {
            return fail_expecting(end, "']'");
        };
        let unit = match peek_byte(input) {
            Some(b'$') => &parse_parameter(input)?[..],
            _ => take_escaped(input, |byte| byte.is_ascii_alphabetic()),
        };
        let filter = create_geo_filter(attribute.clone(), [minimum, maximum, radius], unit);
        count_terms(input, Filter::GEO_TERM_COUNT)?;
        expect_symbol(input, "]")?;
        return filter.map_err(|reason| create_error(start, reason));
    }
    if minimum > maximum {
        return Err(create_error(
            start,
            format!("the minimum {minimum} is above the maximum {maximum}"),
        ));
    }
    Ok(Filter::Numeric {
        attribute: attribute.clone(),
        lower,
        upper,
    })
}

pub(crate) fn create_geo_filter(
    attribute: Bytes,
    [longitude, latitude, radius]: [f64; 3],
    unit: &[u8],
) -> Result<Filter, String> {
    let center = GeoPoint::new(longitude, latitude).ok_or_else(|| {
        format!(
            "invalid center {longitude},{latitude}: expected {}",
            GeoPoint::EXPECTED_FORM
        )
    })?;
    let unit_meters = match &unit.to_ascii_lowercase()[..] {
        b"m" => 1.0,
        b"km" => 1000.0,
        b"mi" => 1609.34,
        b"ft" => 0.3048,
        _ => {
            return Err(format!(
                "invalid unit {}: expected m, km, mi or ft",
                quote_bytes(unit)
            ));
        }
    };
    if radius <= 0.0 {
        return Err(format!(
            "invalid radius {radius}: expected a positive number"
        ));
    }
    Ok(Filter::Geo {
        attribute,
        center,
        radius_meters: radius * unit_meters,
    })
}

fn parse_signed_number(input: &mut Input) -> ParseResult<f64> {
    skip_space(input);
    let is_negated_parameter = input.starts_with(b"-$") && accept_symbol(input, "-");
    let number = parse_number(input, "a number", |number: &f64| !number.is_nan())?;
    Ok(if is_negated_parameter {
        -number
    } else {
        number
    })
}

fn parse_bound(input: &mut Input) -> ParseResult<(f64, Bound<f64>)> {
    let is_excluded = accept_symbol(input, "(");
    let number = parse_signed_number(input)?;
    Ok((
        number,
        if is_excluded {
            Bound::Excluded(number)
        } else {
            Bound::Included(number)
        },
    ))
}

fn parse_vector_range(input: &mut Input, attribute: &Bytes) -> ParseResult<Filter> {
    input.state.range_count += 1;
    if input.state.range_count > MAX_RANGE_COUNT {
        return Err(create_error(
            input,
            format!("the query has more than {MAX_RANGE_COUNT} VECTOR_RANGE terms"),
        ));
    }
    // Inner-product distances can be negative, so a radius can be too.
    let radius = parse_number(input, "a radius", |radius: &f32| !radius.is_nan())?;
    let vector = parse_parameter(input)?.clone();
    expect_symbol(input, "]")?;
    Ok(Filter::VectorRange {
        attribute: attribute.clone(),
        vector,
        radius,
        score_field: None,
    })
}

/// Parses a comparison operator and its number, if one starts here.
pub(super) fn accept_comparison(
    input: &mut Input,
    attribute: &Bytes,
) -> ParseResult<Option<Filter>> {
    let operators = ["==", "!=", "<=", ">=", "<", ">"];
    let Some(operator) = operators
        .into_iter()
        .find(|operator| accept_symbol(input, operator))
    else {
        return Ok(None);
    };
    let number = parse_signed_number(input)?;
    let (lower, upper) = match operator {
        "<=" => (Bound::Unbounded, Bound::Included(number)),
        "<" => (Bound::Unbounded, Bound::Excluded(number)),
        ">=" => (Bound::Included(number), Bound::Unbounded),
        ">" => (Bound::Excluded(number), Bound::Unbounded),
        _ => (Bound::Included(number), Bound::Included(number)),
    };
    let range = Filter::Numeric {
        attribute: attribute.clone(),
        lower,
        upper,
    };
    Ok(Some(if operator == "!=" {
        Filter::Not(Box::new(range))
    } else {
        range
    }))
}
