//! Selects all rows of one segment that match a predicate.
//!
//! A conjunction selects its narrowest operand, and restricts those rows by each other one. Each
//! condition is either checked on the rows that are left or selected and intersected, whichever costs
//! less. Costs are in entries of a posting list or bucket, of about 1 ns each.
//!
//! Invariant: the rows are exactly the members that `row_check` accepts.

use crate::compiler::CompiledFilter;
use crate::estimate::combine_counts;
use crate::key_ranges::KeyRanges;
use crate::postings::Postings;
use crate::predicate::Predicate;
use crate::reader::{IndexReader, find_listed_rows, open_segment};
use crate::row_check::retain_rows;
use crate::rows::{MAX_LIST_LENGTH, RowBits, RowUnion, Rows, retain_listed, sort_rows};
use crate::segment::Segment;
use crate::segment_rows::{SEGMENT_ROW_COUNT, get_segment_rows};
use crate::term::Term;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use std::ops::RangeInclusive;

/// The cost of reading one row's entry of a column.
const COLUMN_COST: usize = 8;
/// The cost of looking up one term, or of reading one document.
const LOOKUP_COST: usize = 64;
/// The terms of a list that are looked up for an estimate, and in one hold of a lock.
const TERM_GROUP_SIZE: usize = 32;

impl CompiledFilter {
    /// Returns the rows in one segment that match.
    pub fn select_matches(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
    ) -> RoaringBitmap {
        select_rows(reader, &self.root, segment_index)
    }

    /// Appends `convert_row(row)` for each match in one segment, in ascending order of the rows.
    pub fn append_matches<Output>(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        convert_row: impl Fn(u32) -> Output,
        outputs: &mut Vec<Output>,
    ) {
        let mut rows = (Evaluator::new(reader, segment_index).select_rows(&self.root)).into_list();
        sort_rows(&mut rows);
        outputs.extend(rows.into_iter().map(convert_row));
    }

    /// Returns the matches in one segment whose NUMERIC field has one of `keys`. `matches` is the
    /// result of `select_matches`, if the caller has it.
    pub fn select_matches_with_keys(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        matches: Option<&RoaringBitmap>,
        field_index: usize,
        keys: RangeInclusive<u64>,
    ) -> RoaringBitmap {
        let keys = KeyRanges::from_iter([keys]);
        let condition = Predicate::Numeric { field_index, keys };
        let mut evaluator = Evaluator::new(reader, segment_index);
        let rows = match matches {
            Some(rows) => evaluator.restrict_rows(Rows::Bitmap(rows.clone()), &condition, false),
            None => {
                let operands = self.root.get_conjuncts().iter().chain([&condition]);
                evaluator.select_conjunction(None, operands)
            }
        };
        rows.into_bitmap()
    }
}

pub(crate) fn select_rows(
    reader: &mut impl IndexReader,
    predicate: &Predicate,
    segment_index: usize,
) -> RoaringBitmap {
    (Evaluator::new(reader, segment_index).select_rows(predicate)).into_bitmap()
}

struct Evaluator<'a, Reader> {
    reader: &'a mut Reader,
    segment_index: usize,
}

impl<'a, Reader: IndexReader> Evaluator<'a, Reader> {
    fn new(reader: &'a mut Reader, segment_index: usize) -> Self {
        Self {
            reader,
            segment_index,
        }
    }

    fn read_segment<Output: Default>(&mut self, read: impl FnOnce(&Segment) -> Output) -> Output {
        open_segment(self.reader, self.segment_index).map_or_else(Output::default, read)
    }

    fn select_members(&mut self) -> Rows {
        self.read_segment(|segment| Rows::Bitmap(segment.read_members().clone()))
    }

    fn select_rows(&mut self, predicate: &Predicate) -> Rows {
        match predicate {
            Predicate::And(operands) => self.select_conjunction(None, operands.iter()),
            Predicate::Or(operands) => self.unite_rows(operands, Self::select_rows),
            Predicate::Terms { field_index, terms } => {
                self.select_terms(*field_index, terms.get_terms())
            }
            Predicate::Numeric { field_index, keys } => {
                self.read_segment(|segment| select_keys(segment, *field_index, keys))
            }
            _ => {
                let members = self.select_members();
                self.restrict_rows(members, predicate, false)
            }
        }
    }

    fn unite_rows(
        &mut self,
        operands: &[Predicate],
        select_rows: impl Fn(&mut Self, &Predicate) -> Rows,
    ) -> Rows {
        let mut union = RowUnion::default();
        for operand in operands {
            match select_rows(self, operand) {
                Rows::List(rows) => union.add_list(&rows),
                Rows::Bitmap(rows) => union.add_bitmap(&rows),
            }
        }
        union.finish_rows()
    }

    fn select_terms(&mut self, field_index: usize, terms: &[Term]) -> Rows {
        if let [term] = terms {
            return self.read_segment(|segment| {
                match segment.read_terms(field_index).find_postings(term) {
                    None => Rows::default(),
                    Some(Postings::Single(row)) => Rows::List(vec![*row]),
                    Some(Postings::List(rows)) => Rows::List(rows.clone()),
                    Some(Postings::Bitmap(rows)) => Rows::Bitmap((**rows).clone()),
                }
            });
        }
        let mut union = RowUnion::default();
        for terms in terms.chunks(TERM_GROUP_SIZE) {
            self.read_segment(|segment| {
                (segment.read_terms(field_index))
                    .visit_postings(terms, |postings| union.add_postings(postings));
            });
        }
        union.finish_rows()
    }

    /// Returns those of `candidates`, or else of the members, that match all of `operands`.
    fn select_conjunction<'p>(
        &mut self,
        candidates: Option<Rows>,
        operands: impl Iterator<Item = &'p Predicate>,
    ) -> Rows {
        let mut operands = SmallVec::<[_; 8]>::from_iter(operands);
        operands.sort_by_cached_key(|operand| {
            let weight = if operand.has_phrase() { LOOKUP_COST } else { 1 };
            let estimate_count = &mut |leaf| self.estimate_selection_cost(leaf) as f64;
            combine_counts(operand, SEGMENT_ROW_COUNT.into(), estimate_count) as usize * weight
        });
        let mut operands = operands.into_iter();
        let candidates = candidates
            .or_else(|| {
                let rows = self.intersect_ranges(operands.as_slice())?;
                operands.nth(1);
                Some(rows)
            })
            .or_else(|| Some(self.select_rows(operands.next()?)))
            .unwrap_or_else(|| self.select_members());
        operands.fold(candidates, |rows, operand| {
            self.restrict_rows(rows, operand, false)
        })
    }

    /// Selects the matches of the first two of `operands`, if those are NUMERIC conditions that are both
    /// cheapest to list. Their entries are tested as they arrive from memory, and none is stored.
    fn intersect_ranges(&mut self, operands: &[&Predicate]) -> Option<Rows> {
        let [
            narrower @ Predicate::Numeric {
                field_index: first_field_index,
                keys: first_keys,
            },
            wider @ Predicate::Numeric { field_index, keys },
            ..,
        ] = operands
        else {
            return None;
        };
        let [narrower_count, wider_count] =
            [narrower, wider].map(|own| self.estimate_selection_cost(own));
        if narrower_count > MAX_LIST_LENGTH || wider_count >= narrower_count * COLUMN_COST {
            return None;
        }
        let (mut bits, mut rows) = (RowBits::new(), Vec::new());
        self.read_segment(|segment| {
            (segment.read_numbers(*field_index))
                .visit_entries(keys, |entries| bits.insert_rows(entries));
        });
        self.read_segment(|segment| {
            (segment.read_numbers(*first_field_index)).visit_entries(first_keys, |entries| {
                bits.append_selected(entries, segment.first_row, &mut rows);
            });
        });
        Some(Rows::List(rows))
    }

    /// Returns the cost of selecting a predicate without operands, which is about its match count.
    fn estimate_selection_cost(&mut self, predicate: &Predicate) -> usize {
        match predicate {
            Predicate::Terms { field_index, terms } => self.read_segment(|segment| {
                let (terms, mut row_count) = (terms.get_terms(), 0);
                let sample = &terms[..terms.len().min(TERM_GROUP_SIZE)];
                (segment.read_terms(*field_index)).visit_postings(sample, |postings| {
                    row_count += postings.get_document_count() as usize;
                });
                (row_count / sample.len().max(1) + LOOKUP_COST) * terms.len()
            }),
            Predicate::Numeric { field_index, keys } => self.read_segment(|segment| {
                (segment.read_numbers(*field_index)).estimate_entry_count(keys)
            }),
            Predicate::Missing { field_index } => self.read_segment(|segment| {
                let member_count = segment.read_members().len();
                (segment.fields[*field_index].read().get_present_rows())
                    .map_or(0, |rows| member_count.saturating_sub(rows.len()) as usize)
            }),
            Predicate::VectorRange { .. } | Predicate::Keys(_) => {
                find_listed_rows(self.reader, predicate).map_or(0, |rows| {
                    rows.range_cardinality(get_segment_rows(self.segment_index)) as usize
                })
            }
            _ => SEGMENT_ROW_COUNT as usize,
        }
    }

    /// Returns those of the members `rows` that match, or with `is_negated` the others.
    fn restrict_rows(&mut self, rows: Rows, predicate: &Predicate, is_negated: bool) -> Rows {
        let (row_count, no_rows) = (rows.count_rows(), &RoaringBitmap::new());
        match predicate {
            _ if row_count == 0 => rows,
            Predicate::Not(operand) => self.restrict_rows(rows, operand, !is_negated),
            Predicate::And(_) if is_negated => {
                let matches = self.restrict_rows(rows.clone(), predicate, false);
                rows.restrict_rows(matches, true)
            }
            Predicate::And(operands) => self.select_conjunction(Some(rows), operands.iter()),
            Predicate::Or(operands) if is_negated => (operands.iter())
                .fold(rows, |rows, operand| {
                    self.restrict_rows(rows, operand, true)
                }),
            Predicate::Or(operands) => {
                let rows = Rows::Bitmap(rows.into_bitmap());
                self.unite_rows(operands, |evaluator, operand| {
                    evaluator.restrict_rows(rows.clone(), operand, false)
                })
            }
            Predicate::Missing { field_index } => self.read_segment(|segment| {
                match segment.fields[*field_index].read().get_present_rows() {
                    Some(present_rows) => rows.restrict_to_bitmap(present_rows, !is_negated),
                    None => rows.restrict_to_bitmap(no_rows, is_negated),
                }
            }),
            Predicate::VectorRange { .. } | Predicate::Keys(_) => {
                let matches = find_listed_rows(self.reader, predicate);
                rows.restrict_to_bitmap(matches.unwrap_or(no_rows), is_negated)
            }
            Predicate::Terms { field_index, terms } if terms.get_terms().len() == 1 => self
                .read_segment(|segment| {
                    let index = segment.read_terms(*field_index);
                    let matches =
                        (index.find_postings(&terms.get_terms()[0])).map(Postings::to_bitmap);
                    rows.restrict_to_bitmap(&matches.unwrap_or_default(), is_negated)
                }),
            Predicate::Terms { .. }
                if self.estimate_selection_cost(predicate) < row_count * LOOKUP_COST =>
            {
                rows.restrict_rows(self.select_rows(predicate), is_negated)
            }
            Predicate::Numeric { field_index, keys }
                if self.estimate_selection_cost(predicate) < row_count * COLUMN_COST =>
            {
                self.read_segment(|segment| match rows {
                    Rows::List(mut rows) => {
                        let mut bits = RowBits::new();
                        (segment.read_numbers(*field_index))
                            .visit_entries(keys, |entries| bits.insert_rows(entries));
                        retain_listed(&mut rows, |row| bits.contains_row(row) != is_negated);
                        Rows::List(rows)
                    }
                    rows => {
                        rows.restrict_rows(select_keys(segment, *field_index, keys), is_negated)
                    }
                })
            }
            Predicate::Terms { .. }
            | Predicate::Numeric { .. }
            | Predicate::Phrase { .. }
            | Predicate::Value { .. } => {
                let mut rows = rows.into_list();
                retain_rows(self.reader, predicate, is_negated, &mut rows);
                Rows::List(rows)
            }
        }
    }
}

/// If most rows have one of `keys`, it reads the entries of the others.
fn select_keys(segment: &Segment, field_index: usize, keys: &KeyRanges) -> Rows {
    let (field, first_row) = (segment.fields[field_index].read(), segment.first_row);
    let numbers = field.get_numbers();
    let entry_count = numbers.estimate_entry_count(keys);
    if entry_count <= MAX_LIST_LENGTH {
        let mut rows = Vec::with_capacity(entry_count);
        let get_row = |entry: &u32| first_row + entry % SEGMENT_ROW_COUNT;
        numbers.visit_entries(keys, |entries| rows.extend(entries.iter().map(get_row)));
        return Rows::List(rows);
    }
    let create_bitmap = |keys| {
        let mut bits = RowBits::new();
        numbers.visit_entries(keys, |entries| bits.insert_rows(entries));
        bits.to_bitmap(first_row)
    };
    let other_keys = keys.invert_keys();
    Rows::Bitmap(match field.get_present_rows() {
        Some(rows) if numbers.estimate_entry_count(&other_keys) < entry_count => {
            rows - create_bitmap(&other_keys)
        }
        _ => create_bitmap(keys),
    })
}
