//! Builds predicates in a normal form, so that the cost of a filter does not depend on its spelling.
//!
//! Invariant: an `And` or `Or` has no operand of its own kind and not exactly one operand, and the
//! alternatives on one field are one operand. So are the exclusions of an `And`.

use crate::key_ranges::KeyRanges;
use crate::predicate::Predicate;
use std::collections::BTreeMap;

impl Predicate {
    /// Replaces each `VectorRange` by the constant that favors the result `is_match`.
    pub(crate) fn replace_ranges(&self, is_match: bool) -> Self {
        let operands = (self.get_operands().iter()).map(|operand| operand.replace_ranges(is_match));
        match self {
            _ if !self.has_vector_range() => self.clone(),
            Self::And(_) => Self::intersect_operands(operands),
            Self::Or(_) => Self::unite_operands(operands),
            Self::Not(operand) => Self::negate_operand(operand.replace_ranges(!is_match)),
            _ if is_match => Self::And(Vec::new()),
            _ => Self::Or(Vec::new()),
        }
    }

    pub(crate) fn negate_operand(operand: Self) -> Self {
        match operand {
            Self::Not(operand) => *operand,
            Self::And(operands) if operands.is_empty() => Self::Or(operands),
            Self::Or(operands) if operands.is_empty() => Self::And(operands),
            operand => Self::Not(Box::new(operand)),
        }
    }

    pub(crate) fn unite_operands(operands: impl IntoIterator<Item = Self>) -> Self {
        let (mut terms_by_field, mut ranges_by_field) = (BTreeMap::new(), BTreeMap::new());
        let mut others = Vec::new();
        let mut add_operand = |operand| match operand {
            Self::Terms { field_index, terms } => (terms_by_field.entry(field_index))
                .or_insert_with(Vec::new)
                .extend(terms.into_terms()),
            Self::Numeric { field_index, keys } => (ranges_by_field.entry(field_index))
                .or_insert_with(Vec::new)
                .extend_from_slice(keys.get_ranges()),
            operand => others.push(operand),
        };
        for operand in operands {
            match operand {
                Self::Or(operands) => operands.into_iter().for_each(&mut add_operand),
                operand => add_operand(operand),
            }
        }
        let ranges = (ranges_by_field.into_iter()).map(|(field_index, ranges)| Self::Numeric {
            field_index,
            keys: ranges.into_iter().collect(),
        });
        let terms = (terms_by_field.into_iter()).map(|(field_index, terms)| Self::Terms {
            field_index,
            terms: terms.into_iter().collect(),
        });
        join_operands(ranges.chain(terms).chain(others).collect(), Self::Or)
    }

    pub(crate) fn intersect_operands(operands: impl IntoIterator<Item = Self>) -> Self {
        let (mut gaps_by_field, mut exclusions) = (BTreeMap::new(), Vec::new());
        let mut others = Vec::new();
        let mut add_operand = |operand| match operand {
            Self::Numeric { field_index, keys } => (gaps_by_field.entry(field_index))
                .or_insert_with(Vec::new)
                .extend_from_slice(keys.invert_keys().get_ranges()),
            Self::Not(operand) => exclusions.push(*operand),
            operand => others.push(operand),
        };
        for operand in operands {
            match operand {
                Self::And(operands) => operands.into_iter().for_each(&mut add_operand),
                operand => add_operand(operand),
            }
        }
        let ranges = (gaps_by_field.into_iter()).map(|(field_index, gaps)| Self::Numeric {
            field_index,
            keys: KeyRanges::from_iter(gaps).invert_keys(),
        });
        let exclusion = (!exclusions.is_empty())
            .then(|| Self::negate_operand(Self::unite_operands(exclusions)));
        join_operands(ranges.chain(others).chain(exclusion).collect(), Self::And)
    }
}

/// A check of a row takes the operands in order, so those that read documents come last.
fn join_operands(mut operands: Vec<Predicate>, join: fn(Vec<Predicate>) -> Predicate) -> Predicate {
    operands.sort_by_cached_key(Predicate::has_phrase);
    match <[_; 1]>::try_from(operands) {
        Ok([only_operand]) => only_operand,
        Err(operands) => join(operands),
    }
}
