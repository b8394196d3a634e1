//! Lists the matches of one segment for a scan, which needs neither their order nor a bitmap. Either
//! would cost more than measuring their codes.

use super::{CHECK_COST_RATIO, Evaluator};
use crate::postings::append_bitmap_offsets;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::{IndexReader, open_segment};
use crate::row_check::retain_rows;
use crate::segment::{SEGMENT_ROW_COUNT, get_segment_rows, sort_offsets};

/// From this many matches on, several share a page of codes, which repays sorting them.
const MIN_SORTED_LENGTH: usize = SEGMENT_ROW_COUNT as usize / 32;
/// A union removes its repeats whenever it has this many offsets.
const MAX_UNION_LENGTH: usize = 2 * SEGMENT_ROW_COUNT as usize;
const WORD_COUNT: usize = (SEGMENT_ROW_COUNT / u64::BITS) as usize;

/// One bit for each offset of a segment.
struct OffsetSet(Box<[u64; WORD_COUNT]>);

impl OffsetSet {
    fn new() -> Self {
        Self((vec![0; WORD_COUNT].try_into()).expect("the vector has WORD_COUNT words"))
    }

    #[inline(always)]
    fn contains_offset(&self, offset: u32) -> bool {
        self.0[(offset / u64::BITS) as usize % WORD_COUNT] >> (offset % u64::BITS) & 1 == 1
    }

    /// Returns whether `offset` was absent.
    #[inline(always)]
    fn insert_offset(&mut self, offset: u32) -> bool {
        let is_absent = !self.contains_offset(offset);
        self.0[(offset / u64::BITS) as usize % WORD_COUNT] |= 1 << (offset % u64::BITS);
        is_absent
    }
}

/// Like `Vec::retain`, without a branch on the unpredictable `is_kept`.
#[inline(always)]
fn retain_offsets(offsets: &mut Vec<u32>, mut is_kept: impl FnMut(u32) -> bool) {
    let mut kept_count = 0;
    for index in 0..offsets.len() {
        let offset = offsets[index];
        offsets[kept_count] = offset;
        kept_count += usize::from(is_kept(offset));
    }
    offsets.truncate(kept_count);
}

fn remove_repeats(offsets: &mut Vec<u32>) {
    let mut set = OffsetSet::new();
    retain_offsets(offsets, |offset| set.insert_offset(offset));
}

impl CompiledFilter {
    /// Appends `convert_row(row)` once for each match in one segment. Their order depends on the
    /// order of the updates.
    pub fn append_matches<Output>(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        convert_row: impl Fn(u32) -> Output,
        outputs: &mut Vec<Output>,
    ) {
        let mut evaluator = Evaluator {
            reader,
            segment_index,
        };
        let mut offsets = Vec::new();
        let may_repeat = evaluator.append_offsets(&self.root, &mut offsets);
        if offsets.len() >= MIN_SORTED_LENGTH && (may_repeat || !offsets.is_sorted()) {
            sort_offsets(&mut offsets);
        } else if may_repeat && offsets.len() > 1 {
            remove_repeats(&mut offsets);
        }
        let first_row = *get_segment_rows(segment_index).start();
        outputs.extend(offsets.iter().map(|offset| convert_row(first_row + offset)));
    }
}

impl<Reader: IndexReader> Evaluator<'_, Reader> {
    /// Appends the offsets of the matches. Returns whether one may be appended twice.
    fn append_offsets(&mut self, predicate: &Predicate, offsets: &mut Vec<u32>) -> bool {
        if offsets.len() > MAX_UNION_LENGTH {
            self.reader.run_unlocked(|| remove_repeats(offsets));
        }
        match predicate {
            Predicate::Numeric { field_index, keys } => {
                if let Some(segment) = open_segment(self.reader, self.segment_index) {
                    (segment.get_numbers(*field_index)).append_offsets(keys, offsets);
                }
            }
            Predicate::Term { field_index, term } => {
                if let Some(segment) = open_segment(self.reader, self.segment_index)
                    && let Some(postings) = segment.get_terms(*field_index).find_postings(term)
                {
                    postings.append_offsets(offsets);
                }
            }
            Predicate::Or(operands) => {
                (operands.iter()).for_each(|operand| _ = self.append_offsets(operand, offsets));
                return true;
            }
            Predicate::And(operands) if !operands.is_empty() => {
                return self.append_conjunction(operands, offsets);
            }
            _ => append_bitmap_offsets(&self.select_matches(predicate), offsets),
        }
        false
    }

    /// Lists the most selective operand. Each further one is marked in a bit set, or checked per
    /// document if few documents are left.
    fn append_conjunction(&mut self, operands: &[Predicate], output: &mut Vec<u32>) -> bool {
        let ranked = self.rank_operands(operands);
        let (mut offsets, mut other_offsets) = (Vec::new(), Vec::new());
        let may_repeat = self.append_offsets(ranked[0].1, &mut offsets);
        let first_row = *get_segment_rows(self.segment_index).start();
        for &(estimated_count, operand) in &ranked[1..] {
            if offsets.len() as f64 * CHECK_COST_RATIO <= estimated_count {
                offsets.iter_mut().for_each(|offset| *offset += first_row);
                retain_rows(self.reader, operand, &mut offsets);
                offsets.iter_mut().for_each(|row| *row -= first_row);
                continue;
            }
            let (is_negated, operand) = match operand {
                Predicate::Not(operand) => (true, &**operand),
                operand => (false, operand),
            };
            other_offsets.clear();
            self.append_offsets(operand, &mut other_offsets);
            let mut set = OffsetSet::new();
            (other_offsets.iter()).for_each(|&offset| _ = set.insert_offset(offset));
            retain_offsets(&mut offsets, |offset| {
                set.contains_offset(offset) != is_negated
            });
        }
        output.append(&mut offsets);
        may_repeat
    }
}
