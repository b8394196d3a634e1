//! Converts one value to the bytes of a hash field.

use crate::row::{BASE64_MEMBER, Value, format_decimal};
use crate::schema::{FieldType, Index};
use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use half::{bf16, f16};
use jiff::Timestamp;
use jiff::tz::Offset;
use std::borrow::Cow;
use vecgraft_model::{ElementType, VectorFormat, quote_bytes};

/// Lists of this many floats are vectors, if they have one length and no index has another type for them.
pub const MIN_EVIDENT_DIMENSION: usize = 32;

/// What the indexes that cover a key demand of one of its fields.
#[derive(Default)]
pub struct FieldRules<'a> {
    /// With the name of an index that has it.
    vector_format: Option<(VectorFormat, &'a [u8])>,
    separator: Option<&'a [u8]>,
    is_numeric: bool,
    /// An index parses the value, and would refuse an empty one.
    is_parsed: bool,
    is_indexed: bool,
    /// By `--field`.
    pub is_named_as_vector: bool,
    /// Whether the field's lists of numbers are vectors. `None` if the first rows have no such list.
    pub has_vector_lists: Option<bool>,
}

impl<'a> FieldRules<'a> {
    pub fn from_definitions(
        definitions: impl Iterator<Item = (&'a Index, &'a FieldType)>,
    ) -> Result<Self> {
        let mut rules = Self::default();
        for (index, field_type) in definitions {
            rules.is_indexed = true;
            rules.is_parsed |= !matches!(field_type, FieldType::Tag { .. } | FieldType::Text);
            match field_type {
                FieldType::Vector { format, .. } => {
                    // A node sees only the length of a vector, and could read it as another type.
                    let (first_format, first_name) =
                        *rules.vector_format.get_or_insert((*format, &index.name));
                    ensure!(
                        first_format == *format,
                        "{}, but {}",
                        describe_format(first_format, first_name),
                        describe_format(*format, &index.name)
                    );
                }
                FieldType::Tag { separator } => _ = rules.separator.get_or_insert(separator),
                FieldType::Numeric => rules.is_numeric = true,
                FieldType::Geo | FieldType::Text => {}
            }
        }
        Ok(rules)
    }

    /// Returns `None` if the hash should lack the field. A row with a whole key is a copy of a hash,
    /// so `is_verbatim` keeps its strings as they are.
    pub fn encode_value<'value>(
        &self,
        value: &'value Value,
        is_verbatim: bool,
    ) -> Result<Option<Cow<'value, [u8]>>> {
        let is_vector_list = match value {
            Value::Floats(floats, _) => {
                is_verbatim
                    || (self.has_vector_lists).unwrap_or(floats.len() >= MIN_EVIDENT_DIMENSION)
            }
            Value::List(elements) => {
                self.has_vector_lists == Some(true) || is_incomplete_vector(elements)
            }
            _ => false,
        };
        let is_vector = self.vector_format.is_some()
            || self.is_named_as_vector
            || is_vector_list && !self.is_indexed;
        Ok(Some(match value {
            Value::Missing => return Ok(None),
            Value::List(elements) if elements.is_empty() => return Ok(None),
            Value::Bytes(bytes) => self.check_packed_vector(bytes)?.into(),
            Value::Text(text) | Value::Untyped(text) if is_verbatim => {
                self.check_packed_vector(text.as_bytes())?.into()
            }
            Value::Text(text) | Value::Untyped(text)
                if (is_vector || self.is_parsed) && matches!(text.trim(), "" | "[]") =>
            {
                return Ok(None);
            }
            _ if is_vector => self.encode_vector(&parse_vector(value)?)?.into(),
            Value::List(elements) if elements.iter().all(|own| *own == Value::Missing) => {
                return Ok(None);
            }
            Value::Untyped(text) if self.is_numeric => convert_to_number(text.trim()),
            Value::Text(text) | Value::Untyped(text) if self.is_parsed => {
                text.trim().as_bytes().into()
            }
            Value::Text(text) | Value::Untyped(text) | Value::Number(text) => {
                text.as_bytes().into()
            }
            Value::Boolean(is_true) if self.is_numeric => vec![b'0' + u8::from(*is_true)].into(),
            // A NaN becomes a missing element, so the rules of such lists apply.
            Value::Floats(floats, source) if floats.iter().any(|float| float.is_nan()) => {
                let list = Value::List(source.list_elements(floats));
                let bytes = self.encode_value(&list, is_verbatim)?;
                return Ok(bytes.map(|bytes| bytes.into_owned().into()));
            }
            Value::Floats(floats, source) => {
                self.join_elements(&source.list_elements(floats))?.into()
            }
            Value::List(elements) if !elements.iter().any(is_nested) => {
                self.join_elements(elements)?.into()
            }
            Value::Boolean(_) | Value::List(_) | Value::Map(_) => {
                format_json(value).into_bytes().into()
            }
        }))
    }

    fn check_packed_vector<'value>(&self, bytes: &'value [u8]) -> Result<&'value [u8]> {
        if let Some((format, index_name)) = self.vector_format {
            ensure!(
                bytes.len() == format.get_byte_count(),
                "it has {} bytes, but {}, which needs {}",
                bytes.len(),
                describe_format(format, index_name),
                format.get_byte_count()
            );
        }
        Ok(bytes)
    }

    fn join_elements(&self, elements: &[Value]) -> Result<Vec<u8>> {
        let mut texts: Vec<Cow<[u8]>> = Vec::new();
        for element in elements
            .iter()
            .filter(|element| **element != Value::Missing)
        {
            let text = element
                .get_scalar()
                .map_or_else(|| format_json(element).into_bytes().into(), Cow::from);
            // The words of a TEXT field do not depend on where its elements end.
            if let Some(separator) = self.separator.or((!self.is_indexed).then_some(b",")) {
                ensure!(
                    !text.iter().any(|byte| separator.contains(byte)),
                    "the tag {} contains {}: first index the field as a TAG with another SEPARATOR or \
                     as TEXT, or leave it out with --columns",
                    quote_bytes(&text),
                    quote_bytes(separator)
                );
            }
            texts.push(text);
        }
        Ok(texts.join(self.separator.unwrap_or(b",")))
    }

    /// Without an index, the elements are FLOAT32.
    fn encode_vector(&self, floats: &[f64]) -> Result<Vec<u8>> {
        let mut element_type = ElementType::Float32;
        if let Some((format, index_name)) = self.vector_format {
            ensure!(
                floats.len() == format.dimension as usize,
                "it has {} elements, but {}",
                floats.len(),
                describe_format(format, index_name)
            );
            element_type = format.element_type;
        }
        let result = match element_type {
            ElementType::Float16 => {
                pack_elements(floats, f16::from_f64, f16::is_finite, f16::to_le_bytes)
            }
            ElementType::BFloat16 => {
                pack_elements(floats, bf16::from_f64, bf16::is_finite, bf16::to_le_bytes)
            }
            ElementType::Float32 => pack_elements(
                floats,
                |float| float as f32,
                f32::is_finite,
                f32::to_le_bytes,
            ),
            // Distances round each element to 32 bits.
            ElementType::Float64 => pack_elements(
                floats,
                f64::from,
                |float| (float as f32).is_finite(),
                f64::to_le_bytes,
            ),
        };
        result.map_err(|index| {
            InvalidElement {
                index,
                value: floats[index],
                type_name: element_type.get_name(),
            }
            .into()
        })
    }
}

/// Fails with the index of the first element that is not valid after its conversion.
fn pack_elements<Element: Copy, const BYTES: usize>(
    floats: &[f64],
    convert: impl Fn(f64) -> Element,
    is_valid: impl Fn(Element) -> bool,
    to_bytes: impl Fn(Element) -> [u8; BYTES],
) -> Result<Vec<u8>, usize> {
    let elements = Vec::from_iter(floats.iter().copied().map(convert));
    match elements.iter().position(|&element| !is_valid(element)) {
        Some(index) => Err(index),
        None => Ok(Vec::from_iter(elements.into_iter().map(to_bytes)).into_flattened()),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("element {index} is {value:?}: expected a finite value of {type_name}")]
pub struct InvalidElement {
    pub index: usize,
    pub value: f64,
    pub type_name: &'static str,
}

fn describe_format(format: VectorFormat, index_name: &[u8]) -> String {
    format!(
        "the index {} covers it with a VECTOR field whose TYPE is {} and DIM is {}",
        quote_bytes(index_name),
        format.element_type.get_name(),
        format.dimension
    )
}

/// A string is a list as JSON, NumPy or PostgreSQL print it.
pub fn parse_vector(value: &Value) -> Result<Cow<'_, [f64]>> {
    let parse_element = |(index, text): (usize, &[u8])| {
        vecgraft_client::resp::parse_number::<f64>(text).with_context(|| format!("element {index}"))
    };
    Ok(match value {
        Value::Floats(floats, _) => floats.into(),
        Value::List(elements) => {
            if let Some(index) = elements
                .iter()
                .position(|element| element.get_scalar().is_none())
            {
                let text = quote_bytes(format_json(&elements[index]).as_bytes());
                bail!("element {index} is {text}: expected a number");
            }
            let texts = elements.iter().filter_map(Value::get_scalar);
            texts
                .enumerate()
                .map(parse_element)
                .collect::<Result<_>>()?
        }
        Value::Text(text) => {
            let texts = text
                .trim()
                .trim_matches(['[', ']', '{', '}'])
                .split([',', ' ', '\n']);
            let texts = texts.filter(|text| !text.is_empty()).map(str::as_bytes);
            (texts.enumerate().map(parse_element).collect::<Result<_>>())
                .context("the string is not a list of numbers")?
        }
        Value::Bytes(_) => {
            bail!("packed bytes do not tell their TYPE and DIM: create the index first")
        }
        _ => bail!(
            "it is {}: expected a list of numbers",
            quote_bytes(format_json(value).as_bytes())
        ),
    })
}

/// Converts a boolean, a date or a time as in a Parquet column, and returns any other text unchanged.
fn convert_to_number(text: &str) -> Cow<'_, [u8]> {
    let parse_time = || {
        let parse_in_utc = |_| Offset::UTC.to_timestamp(text.parse()?);
        text.parse::<Timestamp>().or_else(parse_in_utc).ok()
    };
    let number = match text.to_ascii_lowercase().parse::<bool>() {
        Ok(is_true) => Some(u8::from(is_true).to_string()),
        // `20240101` is a date too.
        _ if text.parse::<f64>().is_ok() => None,
        _ => parse_time().map(|time| format_decimal(time.as_nanosecond(), 9)),
    };
    number.map_or(text.as_bytes().into(), |number| number.into_bytes().into())
}

/// The readers turn NaN into a missing element.
fn is_incomplete_vector(elements: &[Value]) -> bool {
    let count_elements =
        |is_counted: fn(&&Value) -> bool| elements.iter().filter(is_counted).count();
    let missing_count = count_elements(|own| **own == Value::Missing);
    let number_count = count_elements(|own| matches!(own, Value::Number(_)));
    missing_count > 0
        && missing_count + number_count == elements.len()
        && (number_count > 0 || missing_count >= MIN_EVIDENT_DIMENSION)
}

fn is_nested(value: &Value) -> bool {
    matches!(value, Value::Floats(..) | Value::List(_) | Value::Map(_))
}

/// Sorts the members of a map and omits its nulls, so that all file formats give one text.
fn format_json(value: &Value) -> String {
    let quote_text = |text: &str| serde_json::Value::from(text).to_string();
    let format_list = |elements: &[Value]| {
        format!(
            "[{}]",
            Vec::from_iter(elements.iter().map(format_json)).join(",")
        )
    };
    match value {
        Value::Missing => "null".to_owned(),
        Value::Text(text) | Value::Untyped(text) => quote_text(text),
        Value::Number(text) if text.ends_with("inf") => quote_text(text),
        Value::Number(text) => text.clone(),
        Value::Bytes(bytes) => format!(
            "{{\"{BASE64_MEMBER}\":\"{}\"}}",
            BASE64_STANDARD.encode(bytes)
        ),
        Value::Boolean(is_true) => is_true.to_string(),
        Value::Floats(floats, source) => format_list(&source.list_elements(floats)),
        Value::List(elements) => format_list(elements),
        Value::Map(members) => {
            let members = members
                .iter()
                .filter(|(_, member)| *member != Value::Missing);
            let mut texts = Vec::from_iter(members.map(|(name, member)| {
                format!(
                    "{}:{}",
                    quote_text(&String::from_utf8_lossy(name)),
                    format_json(member)
                )
            }));
            texts.sort();
            format!("{{{}}}", texts.join(","))
        }
    }
}
