//! Evaluates a filter on pages of sketches.
//!
//! Invariant: the result includes the entry of every match. A term without sketches accepts all entries.

use super::Sketches;
use super::column::SketchColumn;
use super::value_set::{GROUP_PAGE_COUNT, ValueSet};
use crate::compiler::CompiledFilter;
use crate::fingerprint::NO_TERM;
use crate::predicate::Predicate;
use std::sync::Arc;

/// A filter in terms of one [`Sketches`].
pub struct SketchFilter(Condition);

enum Condition {
    All(Vec<Conjunct>),
    Any(Vec<Condition>),
    Values(ValueSet),
}

/// A conjunction tests first the operand that has so far left the lowest fraction of its pages to the others.
struct Conjunct {
    condition: Condition,
    tested_page_count: usize,
    kept_page_count: usize,
}

impl Sketches {
    pub fn convert_filter(&self, filter: &CompiledFilter) -> SketchFilter {
        // The index of a field that was added meanwhile means the expiry time in `filter`.
        let is_known = |column: &&Arc<SketchColumn>| column.field_index < filter.field_count;
        if !self.columns.iter().all(|column| is_known(&column)) {
            let columns = self.columns.iter().filter(is_known).cloned().collect();
            return Self { columns }.convert_filter(filter);
        }
        let mut condition = self.convert_predicate(&filter.root, false);
        condition.prepare_lookups();
        SketchFilter(condition)
    }

    fn convert_predicate(&self, predicate: &Predicate, is_negated: bool) -> Condition {
        let convert = |operand| self.convert_predicate(operand, is_negated);
        match (predicate, is_negated) {
            (Predicate::Not(operand), _) => self.convert_predicate(operand, !is_negated),
            (Predicate::And(operands), false) | (Predicate::Or(operands), true) => Condition::All(
                operands
                    .iter()
                    .map(convert)
                    .filter(|one| !one.is_true())
                    .map(|condition| Conjunct {
                        condition,
                        tested_page_count: 0,
                        kept_page_count: 0,
                    })
                    .collect(),
            ),
            (Predicate::And(operands) | Predicate::Or(operands), _) => {
                Condition::from_alternatives(operands.iter().map(convert))
            }
            _ => (self.convert_term(predicate, is_negated))
                .map_or(Condition::All(Vec::new()), Condition::Values),
        }
    }

    /// Returns `None` if the sketches cannot reject a row.
    fn convert_term(&self, predicate: &Predicate, is_negated: bool) -> Option<ValueSet> {
        let (Predicate::Terms { field_index, .. }
        | Predicate::Numeric { field_index, .. }
        | Predicate::Missing { field_index }) = predicate
        else {
            return None;
        };
        let column = (self.columns.iter()).find(|column| column.field_index == *field_index)?;
        let (mut ranges, mut signatures) = (Vec::new(), Vec::new());
        match (predicate, &column.scale, is_negated) {
            (Predicate::Numeric { keys, .. }, Some(scale), _) => {
                let inverted_keys = is_negated.then(|| keys.invert_keys());
                for keys in inverted_keys.as_ref().unwrap_or(keys).get_ranges() {
                    ranges.push(scale.encode_key(*keys.start())..=scale.encode_key(*keys.end()));
                }
            }
            (Predicate::Terms { terms, .. }, _, false) => {
                for term in terms.get_terms() {
                    ranges.push(term.get_fingerprint()..=term.get_fingerprint());
                    signatures.push(term.signature);
                }
            }
            // An absent number has the same sketch.
            (_, _, false) => ranges.push(NO_TERM..=NO_TERM),
            (_, Some(_), true) => ranges.push(NO_TERM + 1..=u16::MAX),
            (_, None, true) => return None,
        }
        Some(ValueSet::new(column.clone(), ranges, signatures))
    }
}

impl SketchFilter {
    /// Clears the bits of `masks`, one for each of `pages`, whose entries cannot match.
    pub fn select_entries(&mut self, pages: &[u32], masks: &mut [u64]) {
        for (pages, masks) in pages
            .chunks(GROUP_PAGE_COUNT)
            .zip(masks.chunks_mut(GROUP_PAGE_COUNT))
        {
            self.0.select_entries(pages, masks);
        }
    }
}

impl Condition {
    fn is_true(&self) -> bool {
        matches!(self, Self::All(operands) if operands.is_empty())
    }

    /// Merges the value sets of each column.
    fn from_alternatives(alternatives: impl Iterator<Item = Self>) -> Self {
        let (mut sets, mut operands) = (Vec::<ValueSet>::new(), Vec::new());
        for alternative in alternatives {
            match alternative {
                _ if alternative.is_true() => return alternative,
                Self::Values(new) => match sets
                    .iter_mut()
                    .find(|set| Arc::ptr_eq(&set.column, &new.column))
                {
                    Some(set) => {
                        set.ranges.extend(new.ranges);
                        set.signatures.extend(new.signatures);
                    }
                    None => sets.push(new),
                },
                _ => operands.push(alternative),
            }
        }
        operands.extend(sets.into_iter().map(Self::Values));
        <[_; 1]>::try_from(operands).map_or_else(Self::Any, |[operand]| operand)
    }

    fn prepare_lookups(&mut self) {
        match self {
            Self::All(operands) => {
                (operands.iter_mut()).for_each(|one| one.condition.prepare_lookups())
            }
            Self::Any(operands) => operands.iter_mut().for_each(Self::prepare_lookups),
            Self::Values(set) => set.prepare_lookups(),
        }
    }

    fn select_entries(&mut self, pages: &[u32], masks: &mut [u64]) {
        match self {
            Self::All(operands) => {
                let count_pages = |masks: &[u64]| masks.iter().filter(|&&mask| mask != 0).count();
                let mut page_count = count_pages(masks);
                for operand in &mut *operands {
                    operand.condition.select_entries(pages, masks);
                    operand.tested_page_count += page_count;
                    page_count = count_pages(masks);
                    operand.kept_page_count += page_count;
                }
                operands.sort_by_key(|one| {
                    (one.kept_page_count + 1) * GROUP_PAGE_COUNT / (one.tested_page_count + 1)
                });
            }
            Self::Any(operands) => {
                let (candidates, mut selected) = (masks.to_vec(), Vec::new());
                masks.fill(0);
                for operand in operands {
                    selected.clone_from(&candidates);
                    operand.select_entries(pages, &mut selected);
                    (masks.iter_mut().zip(&selected)).for_each(|(mask, bits)| *mask |= bits);
                }
            }
            Self::Values(set) => set.select_entries(pages, masks),
        }
    }
}
