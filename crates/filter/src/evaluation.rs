//! Selects all rows of one segment that match a predicate.
//!
//! Invariant: they are exactly the members that `row_check` accepts.

mod listing;

use crate::estimate::Estimator;
use crate::numeric_index::ALL_KEYS;
use crate::predicate::{CompiledFilter, Predicate};
use crate::reader::{IndexReader, open_segment};
use crate::row_check::{retain_phrases, retain_rows};
use crate::segment::{FieldIndex, Segment};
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
                self.read_rows(|segment| &segment.members - matches)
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
                (segment.get_numbers(*field_index)).select_range(keys, segment.first_row)
            }),
            Predicate::Missing { field_index } => {
                self.read_rows(|segment| match &segment.fields[*field_index] {
                    FieldIndex::Terms(_, present) | FieldIndex::Vector(present) => {
                        &segment.members - present
                    }
                    FieldIndex::Numeric(numbers) => {
                        &segment.members - numbers.select_range(&ALL_KEYS, segment.first_row)
                    }
                    FieldIndex::RequiredVector => RoaringBitmap::new(),
                })
            }
            Predicate::VectorRange { .. } | Predicate::RowSet { .. } => {
                let members = self.select_conjunction(&[]);
                (predicate.find_selected_rows(self.reader))
                    .map_or_else(RoaringBitmap::new, |matches| members & matches)
            }
        }
    }

    /// Returns `operands` with their estimated counts, the most selective first.
    fn rank_operands<'p>(
        &mut self,
        operands: &'p [Predicate],
    ) -> SmallVec<[(f64, &'p Predicate); 8]> {
        let estimator = Estimator::new(self.reader, self.segment_index);
        let mut ranked: SmallVec<[_; 8]> = (operands.iter())
            .map(|operand| (estimator.estimate_count(self.reader, operand), operand))
            .collect();
        let is_long = ranked.spilled();
        let mut sort_operands =
            || ranked.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        match is_long {
            true => self.reader.run_unlocked(sort_operands),
            false => sort_operands(),
        }
        ranked
    }

    /// Starts from the most selective operand. Each further one is intersected as a bitmap, or
    /// checked per document if few documents are left.
    fn select_conjunction(&mut self, operands: &[Predicate]) -> RoaringBitmap {
        let ranked = self.rank_operands(operands);
        let Some(((_, first), rest)) = ranked.split_first() else {
            return self.read_rows(|segment| segment.members.clone());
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
            let postings = segment.get_terms(field_index).find_postings(term);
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
