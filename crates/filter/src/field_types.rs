//! What the values of each field type mean to an index.
//!
//! A type is indexed either by terms (TAG, TEXT) or by one number (NUMERIC, GEO). The rest of this crate
//! knows only those two forms, so a further type needs an entry here and its condition in the compiler.

use crate::geo::{Circle, encode_point, parse_point};
use crate::numeric_index::{encode_key, parse_numeric};
use bytes::Bytes;
use vecgraft_model::{FieldKind, GeoPoint, quote_bytes};

/// Returns the number under which a value is indexed, or `None` if it is invalid or `kind` has terms.
#[inline]
pub(crate) fn parse_field_number(kind: &FieldKind, value: &[u8]) -> Option<f64> {
    match kind {
        FieldKind::Numeric => parse_numeric(value),
        FieldKind::Geo => parse_point(value).map(encode_point),
        FieldKind::Tag { .. } | FieldKind::Text | FieldKind::Vector(_) => None,
    }
}

/// Returns an integer that is ordered like the number under which a value is indexed.
#[inline]
pub fn parse_field_key(kind: &FieldKind, value: &[u8]) -> Option<u64> {
    parse_field_number(kind, value).map(encode_key)
}

/// Checks a value of any type but VECTOR. The error continues the sentence "field … of index …".
pub fn check_field_value(kind: &FieldKind, value: &[u8]) -> Result<(), String> {
    if !kind.has_numbers() || parse_field_number(kind, value).is_some() {
        return Ok(());
    }
    let expected = match kind {
        FieldKind::Geo => GeoPoint::EXPECTED_FORM,
        _ => "a number",
    };
    Err(format!("is {}: expected {expected}", quote_bytes(value)))
}

/// A condition that no index can select, and that is checked for each row that has the field.
#[derive(Clone, Debug)]
pub(crate) enum ValueCheck {
    InCircle(Box<Circle>),
    /// A TEXT value has no byte, or a TAG value has no tag.
    IsEmpty,
    /// The result of `join_words` for a TEXT value has these bytes.
    HasWords(Bytes),
}

/// Returns the words of `text`, with a byte that no word has before, between and after them.
fn join_words(text: &[u8]) -> Vec<u8> {
    let mut joined = vec![0];
    crate::tokenizer::visit_words(text, |word| joined.extend(word.iter().chain(&[0])));
    joined
}

impl ValueCheck {
    /// The words of `phrase`, of which there are several, are consecutive. The outer two may be parts.
    pub fn from_partial_phrase(phrase: &[u8]) -> Self {
        let joined = Bytes::from(join_words(phrase));
        Self::HasWords(joined.slice(1..joined.len() - 1))
    }

    pub fn matches_value(&self, kind: &FieldKind, value: &[u8]) -> bool {
        match self {
            Self::InCircle(circle) => {
                parse_field_key(kind, value).is_some_and(|key| circle.contains_key(key))
            }
            Self::HasWords(words) => memchr::memmem::find(&join_words(value), words).is_some(),
            Self::IsEmpty if *kind == FieldKind::Text => value.is_empty(),
            Self::IsEmpty => {
                let mut has_term = false;
                crate::segment::visit_terms(kind, value, |_| has_term = true);
                !has_term
            }
        }
    }
}
