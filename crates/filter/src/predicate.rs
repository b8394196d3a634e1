//! The tree of conditions to which a filter is compiled.

use crate::field_types::ValueCheck;
use crate::key_ranges::KeyRanges;
use crate::term::Term;
use crate::term_set::TermSet;
use bytes::Bytes;

/// `field_index` is an index into the schema's fields, and the field has the matching type.
#[derive(Clone, Debug)]
pub(crate) enum Predicate {
    /// True if there are no operands.
    And(Vec<Predicate>),
    /// False if there are no operands.
    Or(Vec<Predicate>),
    Not(Box<Predicate>),
    /// True if the field has one of `terms`.
    Terms {
        field_index: usize,
        terms: TermSet,
    },
    /// Two or more consecutive words. It is in an `And` with the first `MAX_WORD_COUNT` of them, and its
    /// result for a row that lacks one of those is unspecified.
    Phrase {
        field_index: usize,
        words: Vec<Term>,
    },
    /// The `field_index` after the schema's last field stands for the expiry time.
    Numeric {
        field_index: usize,
        keys: KeyRanges,
    },
    Missing {
        field_index: usize,
    },
    VectorRange {
        range_index: usize,
    },
    /// It is in an `And` with a condition that implies that the row has the field.
    Value {
        field_index: usize,
        check: ValueCheck,
    },
    /// True for the documents with these sorted keys.
    Keys(Vec<Bytes>),
}

impl Predicate {
    pub(crate) fn get_operands(&self) -> &[Self] {
        match self {
            Self::And(operands) | Self::Or(operands) => operands,
            Self::Not(operand) => std::slice::from_ref(operand),
            _ => &[],
        }
    }

    /// Returns predicates whose conjunction is `self`.
    pub(crate) fn get_conjuncts(&self) -> &[Self] {
        match self {
            Self::And(operands) => operands,
            _ => std::slice::from_ref(self),
        }
    }

    pub(crate) fn has_phrase(&self) -> bool {
        matches!(self, Self::Phrase { .. }) || self.get_operands().iter().any(Self::has_phrase)
    }

    pub(crate) fn has_vector_range(&self) -> bool {
        matches!(self, Self::VectorRange { .. })
            || self.get_operands().iter().any(Self::has_vector_range)
    }

    /// Returns the number of terms and ranges that a selection looks up in each segment.
    pub(crate) fn count_lookups(&self) -> usize {
        match self {
            Self::Terms { terms, .. } => terms.get_terms().len(),
            Self::Numeric { keys, .. } => keys.get_ranges().len(),
            _ => self.get_operands().iter().map(Self::count_lookups).sum(),
        }
    }

    pub(crate) fn count_checks(&self) -> usize {
        (self.get_operands().iter().map(Self::count_checks))
            .sum::<usize>()
            .max(1)
    }

    pub(crate) fn implies_membership(&self) -> bool {
        match self {
            Self::And(operands) => operands.iter().any(Self::implies_membership),
            Self::Or(operands) => operands.iter().all(Self::implies_membership),
            Self::Terms { .. } | Self::Phrase { .. } | Self::Numeric { .. } => true,
            Self::Not(_)
            | Self::Missing { .. }
            | Self::VectorRange { .. }
            | Self::Value { .. }
            | Self::Keys(_) => false,
        }
    }
}
