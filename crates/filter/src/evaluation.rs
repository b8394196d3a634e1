//! Selects all rows of one segment that match a predicate.
//!
//! Invariant: they are exactly the members that `row_check` accepts.

use crate::estimate::Estimator;
use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::{IndexReader, open_segment};
use crate::row_check::{retain_phrases, retain_rows};
use crate::segment::{FieldIndex, SEGMENT_ROW_COUNT, Segment, get_segment_rows, sort_offsets};
use crate::term_index::Term;
use roaring::RoaringBitmap;
use smallvec::SmallVec;

/// Checking one document costs about as much as selecting this many from an index.
const CHECK_COST_RATIO: f64 = 8.0;

impl CompiledFilter {
    /// Returns the rows in one segment that match.
    pub fn select_matches(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
    ) -> RoaringBitmap {
        Evaluator {
            reader,
            segment_index,
        }
        .select_matches(&self.root)
    }

    /// Appends `convert_row(row)` for each match in one segment, in ascending order of the rows.
    pub fn append_matches<Output>(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        convert_row: impl Fn(u32) -> Output,
        outputs: &mut Vec<Output>,
    ) {
        let mut offsets = Vec::new();
        Evaluator {
            reader,
            segment_index,
        }
        .append_offsets(&self.root, &mut offsets);
        if matches!(self.root, Predicate::Numeric { .. } | Predicate::Or(_)) {
            sort_offsets(&mut offsets);
        }
        let first_row = *get_segment_rows(segment_index).start();
        outputs.extend(offsets.iter().map(|offset| convert_row(first_row + offset)));
    }
}

struct Evaluator<'a, Reader> {
    reader: &'a mut Reader,
    segment_index: usize,
}

impl<Reader: IndexReader> Evaluator<'_, Reader> {
    fn read_rows(&mut self, select: impl FnOnce(&Segment) -> RoaringBitmap) -> RoaringBitmap {
        open_segment(self.reader, self.segment_index).map_or_else(RoaringBitmap::new, select)
    }

    fn select_matches(&mut self, predicate: &Predicate) -> RoaringBitmap {
        match predicate {
            Predicate::And(operands) => self.select_conjunction(operands),
            Predicate::Or(operands) => (operands.iter())
                .fold(RoaringBitmap::new(), |matches, operand| {
                    matches | self.select_matches(operand)
                }),
            Predicate::Not(operand) => {
                let matches = self.select_matches(operand);
                self.read_rows(|segment| &*segment.read_members() - matches)
            }
            Predicate::Term { field_index, term } => self.select_term(*field_index, term, None),
            Predicate::Phrase { field_index, words } => {
                let mut candidates = None;
                for word in words {
                    candidates = Some(self.select_term(*field_index, word, candidates));
                }
                filter_rows(candidates.unwrap_or_default(), |rows| {
                    retain_phrases(self.reader, *field_index, words, rows)
                })
            }
            Predicate::Numeric { field_index, keys } => self.read_rows(|segment| {
                (segment.read_numbers(*field_index)).select_range(keys, segment.first_row)
            }),
            Predicate::Missing { field_index } => {
                let members = self.select_conjunction(&[]);
                self.read_rows(|segment| match &*segment.fields[*field_index].read() {
                    FieldIndex::Terms(_, present) | FieldIndex::Rows(present) => members - present,
                    FieldIndex::Numeric(numbers) => {
                        members - numbers.select_range(&ALL_KEYS, segment.first_row)
                    }
                    FieldIndex::RequiredVector => RoaringBitmap::new(),
                })
            }
            Predicate::VectorRange { range_index } => {
                let members = self.select_conjunction(&[]);
                (self.reader.get_range_matches(*range_index))
                    .map_or_else(RoaringBitmap::new, |matches| members & matches)
            }
        }
    }

    /// Appends the offsets of the matches in the segment. Those of a range or a union come in no
    /// particular order and may repeat, because their bitmap would cost more than the rest of a scan.
    fn append_offsets(&mut self, predicate: &Predicate, offsets: &mut Vec<u32>) {
        if offsets.len() > SEGMENT_ROW_COUNT as usize * 2 {
            sort_offsets(offsets);
        }
        match predicate {
            Predicate::Numeric { field_index, keys } => {
                if let Some(segment) = open_segment(self.reader, self.segment_index) {
                    segment
                        .read_numbers(*field_index)
                        .append_offsets(keys, offsets);
                }
            }
            Predicate::Or(operands) => {
                (operands.iter()).for_each(|operand| self.append_offsets(operand, offsets));
            }
            _ => {
                let (matches, first_index) = (self.select_matches(predicate), offsets.len());
                offsets.resize(first_index + matches.len() as usize, 0);
                let new_offsets = matches.iter().next_many(&mut offsets[first_index..]);
                (new_offsets.iter_mut()).for_each(|offset| *offset %= SEGMENT_ROW_COUNT);
            }
        }
    }

    /// Starts from the most selective operand. Each further one is intersected as a bitmap, or
    /// checked per document if few documents are left.
    fn select_conjunction(&mut self, operands: &[Predicate]) -> RoaringBitmap {
        let estimator = Estimator::new(self.reader, self.segment_index);
        let mut ranked: SmallVec<[_; 8]> = (operands.iter())
            .map(|operand| (estimator.estimate_count(self.reader, operand), operand))
            .collect();
        ranked.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let Some(((_, first), rest)) = ranked.split_first() else {
            return self.read_rows(|segment| segment.read_members().clone());
        };
        let mut matches = self.select_matches(first);
        for &(estimated_count, operand) in rest {
            matches = match operand {
                _ if matches.is_empty() => break,
                Predicate::Term { field_index, term } => {
                    self.select_term(*field_index, term, Some(matches))
                }
                _ if matches.len() as f64 * CHECK_COST_RATIO <= estimated_count => {
                    filter_rows(matches, |rows| retain_rows(self.reader, operand, rows))
                }
                _ => matches & self.select_matches(operand),
            };
        }
        matches
    }

    /// Returns the rows with `term`, or only those among `candidates`.
    fn select_term(
        &mut self,
        field_index: usize,
        term: &Term,
        candidates: Option<RoaringBitmap>,
    ) -> RoaringBitmap {
        self.read_rows(|segment| {
            let terms = segment.read_terms(field_index);
            let postings = terms.find_postings(term);
            let rows = postings
                .map(|postings| postings.to_bitmap())
                .unwrap_or_default();
            match candidates {
                Some(candidates) => candidates & &*rows,
                None => rows.into_owned(),
            }
        })
    }
}

fn filter_rows(rows: RoaringBitmap, retain: impl FnOnce(&mut Vec<u32>)) -> RoaringBitmap {
    let mut rows = Vec::from_iter(rows);
    retain(&mut rows);
    RoaringBitmap::from_sorted_iter(rows).expect("retaining rows must keep their order")
}
