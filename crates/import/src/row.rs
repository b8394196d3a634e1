//! A row of any source, before the indexes have decided how each value is stored.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use vecgraft_model::quote_bytes;

/// The columns of an export that are not hash fields.
pub const KEY_COLUMN: &str = "__key";
/// Replaces `KEY_COLUMN` in a Parquet row whose key is not UTF-8.
pub const BINARY_KEY_COLUMN: &str = "__binary_key";
pub const EXPIRY_COLUMN: &str = "__expiry_unix_ms";
/// Pairs of a name and a value, for the fields that fit no column or that an index refuses.
pub const OTHER_FIELDS_COLUMN: &str = "__other_fields";
pub const RESERVED_COLUMNS: [&str; 4] = [
    KEY_COLUMN,
    BINARY_KEY_COLUMN,
    EXPIRY_COLUMN,
    OTHER_FIELDS_COLUMN,
];
/// The only member of a JSON object that stands for a binary value.
pub const BASE64_MEMBER: &str = "$base64";

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// A null.
    Missing,
    Text(String),
    /// From the name of a partition's directory, which does not tell its type.
    Untyped(String),
    /// In decimal.
    Number(String),
    Bytes(Bytes),
    Boolean(bool),
    /// A list of numbers that has a floating-point type or a fraction.
    Floats(Vec<f64>, FloatSource),
    List(Vec<Value>),
    /// An object, a structure or a map.
    Map(Vec<(Bytes, Value)>),
}

/// Decides the text of the elements of a list that is no vector.
#[derive(Clone, Debug, PartialEq)]
pub enum FloatSource {
    Float32,
    Float64,
    /// The list as the file has it.
    Json(String),
}

impl FloatSource {
    pub fn list_elements(&self, floats: &[f64]) -> Vec<Value> {
        match self {
            Self::Float32 => floats
                .iter()
                .map(|&own| Value::from_float(own as f32))
                .collect(),
            Self::Float64 => floats.iter().copied().map(Value::from_float).collect(),
            Self::Json(list) => (list[1..list.len() - 1].split(','))
                .map(|text| Value::from_json_number(text.trim_ascii()))
                .collect(),
        }
    }
}

impl Value {
    /// A whole number keeps all its digits, and another has the fewest that identify it.
    pub fn from_float<Float: ToString + Into<f64> + Copy>(number: Float) -> Self {
        match number.into() {
            // pandas writes a missing number as NaN.
            wide if wide.is_nan() => Self::Missing,
            wide if wide.fract() == 0.0 => Self::Number(format!("{wide:.0}")),
            _ => Self::Number(number.to_string()),
        }
    }

    /// Writes `7.0` and `7e0` as `7`, as they come from Parquet. A number keeps the digits that a 64-bit
    /// float would round.
    pub fn from_json_number(text: &str) -> Self {
        let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
        let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
        Self::Number(match text.parse::<f64>() {
            Ok(number)
                if digit_count <= f64::DIGITS as usize
                    && (number.is_normal() || mantissa == text) =>
            {
                number.to_string()
            }
            _ => text.strip_suffix(".0").unwrap_or(text).to_owned(),
        })
    }

    /// Returns the content of a string, a number or a binary value.
    pub fn get_scalar(&self) -> Option<&[u8]> {
        match self {
            Self::Text(text) | Self::Untyped(text) | Self::Number(text) => Some(text.as_bytes()),
            Self::Bytes(bytes) => Some(bytes),
            _ => None,
        }
    }
}

#[derive(Debug, Default)]
pub struct Row {
    /// Its index in a file, or its line's number.
    pub number: u64,
    /// The whole key, which only an export and Redis have.
    pub key: Option<Bytes>,
    pub expiry_unix_ms: Option<u64>,
    /// Has no `Value::Map`: members have names such as `size.eu`.
    pub values: Vec<(Bytes, Value)>,
    /// The indexes in `values` of those from `OTHER_FIELDS_COLUMN`.
    pub other_field_range: std::ops::Range<usize>,
}

impl Row {
    pub fn from_columns(number: u64, columns: Vec<(Bytes, Value)>) -> Result<Self> {
        let mut row = Self {
            number,
            ..Self::default()
        };
        for (name, value) in columns {
            match str::from_utf8(&name).unwrap_or_default() {
                name if value == Value::Missing && RESERVED_COLUMNS.contains(&name) => {}
                KEY_COLUMN | BINARY_KEY_COLUMN => {
                    let key = value.get_scalar();
                    let key = key.with_context(|| format!("{KEY_COLUMN} is not a string"))?;
                    row.key = Some(Bytes::copy_from_slice(key));
                }
                EXPIRY_COLUMN => row.expiry_unix_ms = Some(parse_expiry(&value)?),
                OTHER_FIELDS_COLUMN => {
                    let start = row.values.len();
                    row.values.extend(parse_pairs(value)?);
                    row.other_field_range = start..row.values.len();
                }
                _ => row.push_value(name, value),
            }
        }
        Ok(row)
    }

    pub fn push_value(&mut self, name: Bytes, value: Value) {
        let Value::Map(members) = value else {
            return self.values.push((name, value));
        };
        for (member_name, member) in members {
            self.push_value([&name[..], b".", &member_name].concat().into(), member);
        }
    }

    pub fn find_value(&self, column: &[u8]) -> Option<&Value> {
        let entry = self.values.iter().find(|(name, _)| name == column);
        entry.map(|(_, value)| value)
    }
}

fn parse_expiry(value: &Value) -> Result<u64> {
    /// In 1973. A smaller value is in seconds or is a duration, and would delete the key at once.
    const MIN_UNIX_MS: u64 = 100_000_000_000;
    let text = value.get_scalar().unwrap_or_default();
    let unix_ms = vecgraft_client::resp::parse_number(text).unwrap_or(0);
    ensure!(
        unix_ms >= MIN_UNIX_MS,
        "{EXPIRY_COLUMN} is {}: expected an integer of milliseconds since 1970",
        quote_bytes(text)
    );
    Ok(unix_ms)
}

fn parse_pairs(value: Value) -> Result<Vec<(Bytes, Value)>> {
    let parse_pair = |pair: Value| match pair {
        Value::List(mut pair) if pair.len() == 2 => {
            Some((Bytes::copy_from_slice(pair[0].get_scalar()?), pair.pop()?))
        }
        _ => None,
    };
    let pairs: Option<Vec<_>> = match value {
        Value::Map(members) => Some(members),
        Value::List(pairs) => pairs.into_iter().map(parse_pair).collect(),
        _ => None,
    };
    match pairs {
        Some(pairs) if pairs.iter().all(|(_, value)| value.get_scalar().is_some()) => Ok(pairs),
        _ => bail!("{OTHER_FIELDS_COLUMN} is not a list of pairs of a name and a value"),
    }
}

/// Returns true if `inner_name` is `outer_name` or names one of its members.
pub fn is_within(inner_name: &[u8], outer_name: &[u8]) -> bool {
    matches!(inner_name.strip_prefix(outer_name), Some([] | [b'.', ..]))
}

/// Lists the first names, for a message.
pub fn format_names<Name: AsRef<[u8]>>(names: impl IntoIterator<Item = Name>) -> String {
    const MAX_NAME_COUNT: usize = 30;
    let mut names = names.into_iter();
    let first_names = names.by_ref().take(MAX_NAME_COUNT);
    let texts = Vec::from_iter(first_names.map(|name| quote_name(name.as_ref())));
    let ellipsis = if names.next().is_some() { ", ..." } else { "" };
    format!("[{}{ellipsis}]", texts.join(", "))
}

/// Quotes a key or the name of a column, for a message.
pub fn quote_name(name: &[u8]) -> String {
    match str::from_utf8(name) {
        Ok(text) if text.len() <= 256 => format!("{text:?}"),
        _ => quote_bytes(name),
    }
}

/// Returns `None` if no column of an export can have the name of this hash field.
pub fn get_column_name(field: &[u8]) -> Option<&str> {
    str::from_utf8(field)
        .ok()
        .filter(|name| !name.is_empty() && !RESERVED_COLUMNS.contains(name))
}

/// Returns `number` divided by 10^`scale`, without trailing zeros.
pub fn format_decimal(number: i128, scale: i32) -> String {
    let scale = scale.max(0) as usize;
    let digits = format!("{:0width$}", number.unsigned_abs(), width = scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    let (sign, fraction) = (
        if number < 0 { "-" } else { "" },
        fraction.trim_end_matches('0'),
    );
    let point = if fraction.is_empty() { "" } else { "." };
    format!("{sign}{whole}{point}{fraction}")
}
