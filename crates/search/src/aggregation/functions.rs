//! The functions of expressions. `libm` gives equal results on every platform.

use bytes::Bytes;
use jiff::civil::DateTime;
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::Offset;
use jiff::{Timestamp, fmt::strtime};
use roaring::RoaringBitmap;
use std::ops::{Range, RangeInclusive};
use vecgraft_filter::{compute_distance_meters, parse_point};
use vecgraft_model::{CommandError, GeoPoint, Value, format_number, quote_bytes};

/// Each step could otherwise multiply the length of a text.
const MAX_TEXT_BYTES: usize = 1 << 20;
/// As in Redis.
const MAX_SPLIT_COUNT: usize = 1024;
const DEFAULT_TIME_FORMAT: &[u8] = b"%FT%TZ";
const MAX_TIME_FORMAT_BYTES: usize = 256;

type FunctionResult = Result<Value, CommandError>;
pub(super) type Function = fn(&[Value]) -> FunctionResult;

/// Returns the function `name` if it maps one number to another.
pub(super) fn find_math_function(name: &str) -> Option<fn(f64) -> f64> {
    Some(match name {
        "abs" => f64::abs,
        "ceil" => f64::ceil,
        "floor" => f64::floor,
        "sqrt" => f64::sqrt,
        "exp" => libm::exp,
        "log" => libm::log,
        "log2" => libm::log2,
        "minute" => |seconds| (seconds / 60.0).floor() * 60.0,
        "hour" => |seconds| (seconds / 3600.0).floor() * 3600.0,
        "day" => |seconds| (seconds / 86400.0).floor() * 86400.0,
        _ => return None,
    })
}

/// Returns any other function, and the numbers of arguments that it takes.
#[rustfmt::skip]
pub(super) fn find_function(name: &str) -> Result<(Function, RangeInclusive<usize>), CommandError> {
    let (function, counts): (Function, _) = match name {
        "!" => (|values| create_number(!is_truthy(&values[0])), 1..=1),
        "to_number" => (|values| create_number(convert_to_number(&values[0])?), 1..=1),
        "to_str" => (|values| Ok(Value::Text(convert_to_text(&values[0]))), 1..=1),
        "lower" => (|values| map_text(values, convert_to_lower_case), 1..=1),
        "upper" => (|values| map_text(values, str::to_uppercase), 1..=1),
        "strlen" => (|values| create_number(get_text(&values[0])?.len() as f64), 1..=1),
        "startswith" => (|values| create_number(get_text(&values[0])?.starts_with(get_text(&values[1])?)), 2..=2),
        "contains" => (count_occurrences, 2..=2),
        "substr" => (take_substring, 3..=3),
        "split" => (split_text, 1..=3),
        "format" => (format_values, 1..=255),
        "month" => (|values| map_time(values, |time| count_seconds(time.first_of_month().start_of_day())), 1..=1),
        "year" => (|values| map_time(values, |time| time.year().into()), 1..=1),
        "monthofyear" => (|values| map_time(values, |time| (time.month() - 1).into()), 1..=1),
        "dayofyear" => (|values| map_time(values, |time| (time.day_of_year() - 1).into()), 1..=1),
        "dayofmonth" => (|values| map_time(values, |time| time.day().into()), 1..=1),
        "dayofweek" => (|values| map_time(values, |time| time.weekday().to_sunday_zero_offset().into()), 1..=1),
        "geodistance" => (compute_geo_distance, 2..=4),
        "timefmt" => (format_time, 1..=2),
        "parsetime" => (parse_time, 2..=2),
        _ => return Err(CommandError::Invalid(format!("function {} is not supported", quote_bytes(name.as_bytes())))),
    };
    Ok((function, counts))
}

pub(super) fn is_truthy(value: &Value) -> bool {
    match value {
        Value::Missing | Value::Null => false,
        Value::Number(number) => *number != 0.0,
        Value::Text(text) => !text.is_empty(),
        Value::List(elements) => !elements.is_empty(),
    }
}

#[cold]
fn create_type_error(value: &Value, expected: &str) -> CommandError {
    let value = match value {
        Value::Missing | Value::Null => "NULL".into(),
        Value::List(_) => "a list".into(),
        Value::Number(number) => format_number(*number),
        Value::Text(text) => quote_bytes(text),
    };
    CommandError::Invalid(format!("an operand is {value}: expected {expected}"))
}

#[inline]
pub(super) fn convert_to_number(value: &Value) -> Result<f64, CommandError> {
    value
        .to_number()
        .ok_or_else(|| create_type_error(value, "a number"))
}

fn convert_to_text(value: &Value) -> Bytes {
    match value {
        Value::Text(text) => text.clone(),
        Value::Number(number) => format_number(*number).into(),
        _ => Bytes::new(),
    }
}

fn get_text(value: &Value) -> Result<&Bytes, CommandError> {
    match value {
        Value::Text(text) => Ok(text),
        _ => Err(create_type_error(value, "a string")),
    }
}

fn get_optional_text<'a>(
    value: Option<&'a Value>,
    default: &'a [u8],
) -> Result<&'a [u8], CommandError> {
    value.map_or(Ok(default), |value| Ok(get_text(value)?))
}

fn create_number(number: impl Into<f64>) -> FunctionResult {
    Ok(Value::Number(number.into()))
}

/// `to_lowercase` gives `İ` a combining dot, which would separate `İzmir` from `izmir`.
fn convert_to_lower_case(text: &str) -> String {
    text.replace('İ', "i").to_lowercase()
}

/// Bytes that are not UTF-8 stay as they are.
fn map_text(values: &[Value], convert: fn(&str) -> String) -> FunctionResult {
    let convert_text = |text: &Bytes| {
        let mut converted = Vec::with_capacity(text.len());
        for chunk in text.utf8_chunks() {
            converted.extend(convert(chunk.valid()).bytes());
            converted.extend(chunk.invalid());
        }
        Value::Text(converted.into())
    };
    Ok(get_text(&values[0]).map_or(Value::Null, convert_text))
}

/// Occurrences may overlap. The time is linear in the length of the text.
fn count_occurrences(values: &[Value]) -> FunctionResult {
    let (text, pattern) = (get_text(&values[0])?, get_text(&values[1])?);
    let finder = memchr::memmem::Finder::new(pattern);
    let find_from = |start: usize| Some(start + finder.find(text.get(start..)?)?);
    let (mut next_start, mut distance, mut count) = (find_from(0), usize::MAX, 0_usize);
    while let Some(start) = next_start {
        count += 1;
        // Consecutive occurrences that overlap by half are one least period apart.
        let repeats_period = distance <= pattern.len() / 2
            && text[start + pattern.len()..].starts_with(&pattern[pattern.len() - distance..]);
        next_start = match repeats_period {
            true => Some(start + distance),
            false => find_from(start + 1),
        };
        distance = next_start.map_or(0, |next| next - start);
    }
    create_number(count as f64)
}

/// A negative offset counts from the end, and a negative length ends that far before it. Both count
/// bytes, as in Redis. Of UTF-8, the result has the characters that begin in that range.
fn take_substring(values: &[Value]) -> FunctionResult {
    let text = get_text(&values[0])?;
    let locate = |start: usize, value: &Value| {
        let offset = convert_to_number(value)? as isize;
        let origin = if offset < 0 { text.len() } else { start };
        Ok::<_, CommandError>(
            origin
                .saturating_add_signed(offset)
                .clamp(start, text.len()),
        )
    };
    let start = locate(0, &values[1])?;
    let bounds = [start, locate(start, &values[2])?];
    let [start, end] = str::from_utf8(text).map_or(bounds, |text| {
        bounds.map(|offset| text.ceil_char_boundary(offset))
    });
    Ok(Value::copy_text(&text[start..end]))
}

/// Lists the offset and the bytes of each UTF-8 character, and of each other byte.
fn list_characters(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let characters = text.utf8_chunks().flat_map(|chunk| {
        let valid = chunk.valid().split_inclusive(|_| true).map(str::as_bytes);
        valid.chain(chunk.invalid().chunks(1))
    });
    characters.scan(0, |end, character| {
        Some((std::mem::replace(end, *end + character.len()), character))
    })
}

/// Returns whether a character is one of those of `text`.
fn create_character_check(text: &[u8]) -> impl Fn(&[u8]) -> bool + use<> {
    // No byte of a longer character is 0.
    let encode =
        |character: &[u8]| (character.iter()).fold(0, |code, &own| code << 8 | u32::from(own));
    let (mut has_byte, mut codes) = ([false; 256], RoaringBitmap::new());
    for (_, character) in list_characters(text) {
        match *character {
            [byte] => has_byte[usize::from(byte)] = true,
            _ => _ = codes.insert(encode(character)),
        }
    }
    move |character| match *character {
        [byte] => has_byte[usize::from(byte)],
        _ => codes.contains(encode(character)),
    }
}

fn split_text(values: &[Value]) -> FunctionResult {
    let is_separator = create_character_check(get_optional_text(values.get(1), b",")?);
    let is_trimmed = create_character_check(get_optional_text(values.get(2), b" ")?);
    let (text, mut parts) = (get_text(&values[0])?, Vec::new());
    let mut part = None::<Range<usize>>;
    for (offset, character) in list_characters(text) {
        if is_separator(character) {
            parts.extend(part.take());
            if parts.len() == MAX_SPLIT_COUNT {
                break;
            }
        } else if !is_trimmed(character) {
            part.get_or_insert(offset..offset).end = offset + character.len();
        }
    }
    let parts = (parts.into_iter().chain(part)).map(|part| Value::copy_text(&text[part]));
    Ok(Value::List(parts.collect()))
}

fn format_values(values: &[Value]) -> FunctionResult {
    let (mut template, mut arguments) = (get_text(&values[0])?.iter(), values[1..].iter());
    let mut text = Vec::new();
    while let Some(&byte) = template.next() {
        match (byte == b'%').then(|| template.next()) {
            None | Some(Some(b'%')) => text.push(byte),
            Some(Some(b's')) => match arguments.next() {
                Some(Value::Null) => text.extend(b"(null)"),
                Some(value) => text.extend(convert_to_text(value)),
                None => {
                    return Err(create_type_error(
                        &values[0],
                        "one %s for each further argument",
                    ));
                }
            },
            Some(_) => {
                return Err(create_type_error(
                    &values[0],
                    "a format with only %s and %%",
                ));
            }
        }
        if text.len() > MAX_TEXT_BYTES {
            return Err(CommandError::LimitExceeded(format!(
                "the result of format() exceeds the limit of {MAX_TEXT_BYTES} bytes"
            )));
        }
    }
    Ok(Value::Text(text.into()))
}

/// Each point is a `longitude,latitude` string, or two numbers. The result is in meters, rounded to 1 cm.
fn compute_geo_distance(values: &[Value]) -> FunctionResult {
    let mut values = values.iter();
    let mut take_point = || {
        let value = values.next()?;
        match value.to_number() {
            Some(longitude) => GeoPoint::new(longitude, values.next()?.to_number()?),
            None => parse_point(get_text(value).ok()?),
        }
    };
    let points = take_point()
        .zip(take_point())
        .filter(|_| values.next().is_none());
    let meters = points.map_or(f64::NAN, |(first, second)| {
        compute_distance_meters(first, second)
    });
    create_number((meters * 100.0).round() / 100.0)
}

fn convert_to_timestamp(value: &Value) -> Option<Timestamp> {
    let seconds = value.to_number().filter(|seconds| seconds.is_finite())?;
    Timestamp::from_second(seconds as i64).ok()
}

fn count_seconds(time: DateTime) -> f64 {
    Offset::UTC
        .to_timestamp(time)
        .map_or(f64::NAN, |timestamp| timestamp.as_second() as f64)
}

fn map_time(values: &[Value], compute: fn(DateTime) -> f64) -> FunctionResult {
    let compute = |timestamp| Value::Number(compute(Offset::UTC.to_datetime(timestamp)));
    Ok(convert_to_timestamp(&values[0]).map_or(Value::Null, compute))
}

fn format_time(values: &[Value]) -> FunctionResult {
    let format = get_optional_text(values.get(1), DEFAULT_TIME_FORMAT)?;
    let text = convert_to_timestamp(&values[0])
        .filter(|_| format.len() <= MAX_TIME_FORMAT_BYTES)
        .and_then(|timestamp| strtime::format(format, timestamp).ok());
    Ok(text.map_or(Value::Null, |text| Value::Text(text.into())))
}

/// A time without an offset is in UTC. One that names only its zone has no known offset.
fn parse_time(values: &[Value]) -> FunctionResult {
    let time = BrokenDownTime::parse(get_text(&values[1])?, get_text(&values[0])?);
    let timestamp = time.and_then(|mut time| {
        if time.offset().is_none() && time.iana_time_zone().is_none() {
            time.set_offset(Some(Offset::UTC));
        }
        time.to_timestamp()
    });
    Ok(timestamp.map_or(Value::Null, |own| Value::Number(own.as_second() as f64)))
}
