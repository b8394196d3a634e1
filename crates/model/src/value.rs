//! The values of an aggregation's rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

/// The digits of a number that is no integer, as in Redis.
const SIGNIFICANT_DIGIT_COUNT: usize = 12;

/// Values of different variants are ordered like the variants. Both zeros are equal, and NaN equals itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    /// The row lacks the property, and its reply omits it.
    #[default]
    Missing,
    Null,
    Number(f64),
    Text(Bytes),
    List(Arc<[Value]>),
}

impl Value {
    pub fn copy_text(text: &[u8]) -> Self {
        Self::Text(Bytes::copy_from_slice(text))
    }

    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Missing | Self::Null)
    }

    /// Returns the number, or the one that the text spells.
    #[inline]
    pub fn to_number(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Text(text) => str::from_utf8(text).ok()?.parse().ok(),
            _ => None,
        }
    }

    /// Returns the elements of a list, or else the value itself.
    pub fn list_elements(&self) -> &[Value] {
        match self {
            Self::List(elements) => elements,
            value => std::slice::from_ref(value),
        }
    }

    /// Returns about the memory of an unshared copy.
    pub fn count_bytes(&self) -> usize {
        const ALLOCATION_BYTES: usize = 32;
        size_of::<Self>()
            + match self {
                Self::Text(text) => ALLOCATION_BYTES + text.len(),
                Self::List(elements) => elements.iter().map(Self::count_bytes).sum(),
                _ => 0,
            }
    }

    fn get_variant_rank(&self) -> u8 {
        match self {
            Self::Missing => 0,
            Self::Null => 1,
            Self::Number(_) => 2,
            Self::Text(_) => 3,
            Self::List(_) => 4,
        }
    }
}

/// The sign of a computed NaN depends on the instruction set.
fn normalize_number(number: f64) -> f64 {
    if number.is_nan() {
        f64::NAN.abs()
    } else {
        number + 0.0
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Number(left), Self::Number(right)) => {
                normalize_number(*left).total_cmp(&normalize_number(*right))
            }
            (Self::Text(left), Self::Text(right)) => left.cmp(right),
            (Self::List(left), Self::List(right)) => left.cmp(right),
            _ => self.get_variant_rank().cmp(&other.get_variant_rank()),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    #[inline]
    fn hash<State: Hasher>(&self, state: &mut State) {
        match self {
            Self::Missing | Self::Null => state.write_u8(0),
            Self::Number(number) => state.write_u64(normalize_number(*number).to_bits()),
            Self::Text(text) => text.hash(state),
            Self::List(elements) => elements.hash(state),
        }
    }
}

/// Formats an integer with all its digits, and any other number like `%.12g` in C.
pub fn format_number(number: f64) -> String {
    if number.fract() == 0.0 && (i64::MIN as f64..i64::MAX as f64).contains(&number) {
        return (number as i64).to_string();
    }
    let text = format!("{number:.*e}", SIGNIFICANT_DIGIT_COUNT - 1);
    let Some((mantissa, exponent)) = text.split_once('e') else {
        return text.to_lowercase();
    };
    let exponent: i32 = exponent.parse().expect("an exponent is an integer");
    match (-4..SIGNIFICANT_DIGIT_COUNT as i32).contains(&exponent) {
        true => text.parse::<f64>().expect("text is a number").to_string(),
        false => {
            let mantissa = mantissa.trim_end_matches('0').trim_end_matches('.');
            format!("{mantissa}e{exponent:+03}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_numbers_like_redis() {
        for (number, expected) in [
            (-0.0, "0"),
            (6373878785249699840.0, "6373878785249699840"),
            (13_f64.sqrt(), "3.60555127546"),
            (0.1 + 0.2, "0.3"),
            (0.0001, "0.0001"),
            (-0.000012, "-1.2e-05"),
            (999_999_999_999.9, "1e+12"),
            (1e300, "1e+300"),
            (f64::NEG_INFINITY, "-inf"),
            (f64::NAN, "nan"),
        ] {
            assert_eq!(format_number(number), expected);
        }
    }
}
