//! Evaluates a filter on pages of sketches.
//!
//! Invariant: the result includes the entry of every match. A term without sketches accepts all entries.

use super::Sketches;
use super::column::{Page, SketchColumn, summarize_sketches};
use super::layout::PAGE_ENTRY_COUNT;
use crate::compiler::CompiledFilter;
use crate::fingerprint::{NO_TERM, SEVERAL_TERMS};
use crate::predicate::Predicate;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Pages that are evaluated together, one term after the other.
const GROUP_PAGE_COUNT: usize = 512;
/// Pages that are requested together, one block before they are read.
const BLOCK_PAGE_COUNT: usize = 32;
/// With more comparisons than this, looking each sketch up in a bit set is faster.
const MAX_COMPARISON_COUNT: usize = 16;
const SET_WORD_COUNT: usize = (1 << u16::BITS) / u64::BITS as usize;

/// A filter in terms of one [`Sketches`].
pub struct SketchFilter(Condition);

enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Values(ValueSet),
}

/// The sketches of one column that lie in one of `ranges` or have all bits of one of `signatures`.
struct ValueSet {
    column: Arc<SketchColumn>,
    /// None is empty.
    ranges: Vec<RangeInclusive<u16>>,
    signatures: Vec<u16>,
    /// These are set by `prepare_lookups`.
    summary: u64,
    bits: Option<Box<[u64; SET_WORD_COUNT]>>,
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
        let column = column.clone();
        Some(ValueSet {
            column,
            ranges,
            signatures,
            summary: 0,
            bits: None,
        })
    }
}

impl SketchFilter {
    /// Clears the bits of `masks`, one for each of `pages`, whose entries cannot match.
    pub fn select_entries(&self, pages: &[u32], masks: &mut [u64]) {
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
            Self::All(operands) | Self::Any(operands) => {
                operands.iter_mut().for_each(Self::prepare_lookups)
            }
            Self::Values(set) => set.prepare_lookups(),
        }
    }

    fn select_entries(&self, pages: &[u32], masks: &mut [u64]) {
        match self {
            Self::All(operands) => {
                (operands.iter()).for_each(|one| one.select_entries(pages, masks))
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

impl ValueSet {
    fn prepare_lookups(&mut self) {
        let signature_range = (!self.signatures.is_empty()).then_some(SEVERAL_TERMS..=u16::MAX);
        let ranges = self.ranges.iter().chain(&signature_range);
        self.summary = ranges
            .clone()
            .fold(0, |bits, range| bits | summarize_sketches(range));
        if self.ranges.len() + self.signatures.len() > MAX_COMPARISON_COUNT {
            let bits = self.bits.insert(Box::new([0; SET_WORD_COUNT]));
            for range in ranges {
                let (first, last) = (usize::from(*range.start()), usize::from(*range.end()));
                for (word, start) in bits[first / 64..=last / 64]
                    .iter_mut()
                    .zip((first / 64 * 64..).step_by(64))
                {
                    *word |= u64::MAX << first.saturating_sub(start)
                        & u64::MAX >> (start + 63).saturating_sub(last);
                }
            }
        }
    }

    /// Takes at most `GROUP_PAGE_COUNT` pages.
    fn select_entries(&self, pages: &[u32], masks: &mut [u64]) {
        let get_summary = self.column.create_summary_getter();
        let (mut read_pages, mut indexes) = ([0; GROUP_PAGE_COUNT], [0_u16; GROUP_PAGE_COUNT]);
        let mut read_count = 0;
        for (&page, mask) in pages.iter().zip(&mut *masks) {
            *mask *= u64::from(get_summary(page) & self.summary != 0);
        }
        for (index, (&page, &mask)) in pages.iter().zip(&*masks).enumerate() {
            (read_pages[read_count], indexes[read_count]) = (page, index as u16);
            read_count += usize::from(mask != 0);
        }
        let blocks = read_pages[..read_count].chunks(BLOCK_PAGE_COUNT);
        let (mut later_blocks, mut sketches) = (blocks.clone(), [0; PAGE_ENTRY_COUNT]);
        (self.column).prefetch_pages(later_blocks.next().unwrap_or_default());
        for (block, indexes) in blocks.zip(indexes.chunks(BLOCK_PAGE_COUNT)) {
            (self.column).prefetch_pages(later_blocks.next().unwrap_or_default());
            for (&page, &index) in block.iter().zip(indexes) {
                self.column.load_page(page, &mut sketches);
                masks[usize::from(index)] &= self.find_members(&sketches);
            }
        }
    }

    #[inline(always)]
    fn find_members(&self, sketches: &Page) -> u64 {
        let mut flags = [0_u8; PAGE_ENTRY_COUNT];
        if let Some(bits) = &self.bits {
            for (flag, &sketch) in flags.iter_mut().zip(sketches) {
                *flag = (bits[usize::from(sketch) / 64] >> (sketch % 64)) as u8 & 1;
            }
            return pack_flags(&flags);
        }
        for range in &self.ranges {
            let (first, span) = (*range.start(), range.end() - range.start());
            for (flag, sketch) in flags.iter_mut().zip(sketches) {
                *flag |= u8::from(sketch.wrapping_sub(first) <= span);
            }
        }
        for &signature in &self.signatures {
            for (flag, sketch) in flags.iter_mut().zip(sketches) {
                *flag |= u8::from(sketch & signature == signature);
            }
        }
        pack_flags(&flags)
    }
}

/// Returns one bit for each of `flags`, which are 0 or 1.
#[inline(always)]
fn pack_flags(flags: &[u8; PAGE_ENTRY_COUNT]) -> u64 {
    // The product has the lowest bit of each byte in its highest byte.
    let pack_bytes =
        |bytes: &[u8; 8]| u64::from_le_bytes(*bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    (flags.as_chunks().0.iter()).rfold(0, |bits, bytes| bits << 8 | pack_bytes(bytes))
}
