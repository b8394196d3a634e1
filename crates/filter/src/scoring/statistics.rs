//! Counts the documents of an index, their words and the matches of each term, for an earlier state.
//!
//! As in `counts`, the share of a changed row is left out, and that of its old document is added.

use super::terms::ScoredTerm;
use super::{Scorer, Statistics};
use crate::counts::ChangedRows;
use crate::evaluation::select_rows;
use crate::reader::{IndexReader, open_segment};
use crate::rows::{RowUnion, Rows};
use crate::segment_rows::get_segment_rows;
use crate::text_terms::list_text_fields;
use hashbrown::HashMap;
use roaring::RoaringBitmap;

/// The words that are looked up in one hold of a lock.
const SOURCE_GROUP_SIZE: usize = 32;

/// The rows of one segment for which the index must not be counted.
struct ExcludedRows<'a, Changes> {
    scorer: &'a Scorer,
    changes: &'a mut Changes,
    segment_index: usize,
    expired_rows: RoaringBitmap,
    /// The changed and the expired rows, ascending.
    rows: Vec<u32>,
    changed_rows: RoaringBitmap,
    /// Those of `changed_rows` that `old_sums` lacks.
    unsummed_rows: RoaringBitmap,
    old_sums: OldSums,
}

/// Over the documents that changed rows had, except the expired ones.
#[derive(Default)]
struct OldSums {
    document_count: u64,
    /// One for each TEXT field, if there is a document.
    lengths: Vec<u64>,
    /// By term index, the documents that have the term, and the row of the last one.
    matches: HashMap<usize, (u64, Option<u32>)>,
}

impl<Changes: ChangedRows> ExcludedRows<'_, Changes> {
    /// Call it under the lock of a read of the index, or after that read.
    fn list_rows(&mut self) -> &[u32] {
        let (changed_rows, segment_rows) = (
            self.changes.list_changed_rows(),
            get_segment_rows(self.segment_index),
        );
        let changed_count = changed_rows.range_cardinality(segment_rows.clone());
        if self.changed_rows.len() != changed_count {
            self.rows = Vec::from_iter(&self.expired_rows);
            for row in changed_rows.range(segment_rows) {
                self.rows.push(row);
                if self.changed_rows.insert(row) {
                    self.unsummed_rows.insert(row);
                }
            }
            self.rows.sort();
            self.rows.dedup();
        }
        &self.rows
    }

    /// Returns the sums over the old documents of the last `list_rows`. Call it without a lock.
    fn sum_old_documents(&mut self) -> &OldSums {
        let (scorer, sums) = (self.scorer, &mut self.old_sums);
        let is_expired = |document: &_| {
            (scorer.expiry_condition.iter())
                .any(|condition| scorer.matches_document(condition, document))
        };
        for row in &std::mem::take(&mut self.unsummed_rows) {
            let Some(document) =
                (self.changes.find_old_document(row)).filter(|own| !is_expired(own))
            else {
                continue;
            };
            let lengths = scorer.visit_occurrences(&document, |term_index, _, _| {
                let (count, last_row) = sums.matches.entry(term_index).or_insert((0, None));
                *count += u64::from(last_row.replace(row) != Some(row));
            });
            sums.document_count += 1;
            sums.lengths.resize(lengths.len(), 0);
            (sums.lengths.iter_mut().zip(lengths)).for_each(|(sum, own)| *sum += u64::from(own));
        }
        sums
    }
}

impl Scorer {
    /// Adds one segment, in the state before `changes`, to the statistics.
    pub fn add_segment(
        &mut self,
        reader: &mut impl IndexReader,
        segment_index: usize,
        changes: &mut impl ChangedRows,
    ) {
        let expired_rows = (self.expiry_condition.as_ref())
            .map(|condition| select_rows(reader, condition, segment_index))
            .unwrap_or_default();
        let mut statistics = std::mem::replace(&mut self.statistics, Statistics::new(0));
        let mut excluded = ExcludedRows {
            scorer: self,
            changes,
            segment_index,
            rows: Vec::from_iter(&expired_rows),
            expired_rows,
            changed_rows: RoaringBitmap::new(),
            unsummed_rows: RoaringBitmap::new(),
            old_sums: OldSums::default(),
        };
        // This call does most of the work of the later ones, without a lock.
        excluded.list_rows();
        if let Some(segment) = open_segment(reader, segment_index) {
            let members = segment.read_members();
            let rows = excluded.list_rows().iter();
            statistics.document_count +=
                members.len() - rows.filter(|&&row| members.contains(row)).count() as u64;
        }
        statistics.document_count += excluded.sum_old_documents().document_count;
        for (text_index, field_index) in list_text_fields(&self.definition).enumerate() {
            let mut length = 0;
            if let Some(segment) = open_segment(reader, segment_index) {
                let lengths = &segment.read_terms(field_index).lengths;
                let get_length = |&row: &u32| u64::from(lengths.get_length(row));
                length = lengths.get_total_length()
                    - excluded.list_rows().iter().map(get_length).sum::<u64>();
            }
            length += excluded
                .sum_old_documents()
                .lengths
                .get(text_index)
                .unwrap_or(&0);
            statistics.total_length +=
                u128::from(length) * u128::from(self.get_field_weight(field_index));
        }
        for (term_index, term) in self.query.terms.iter().enumerate() {
            let count = self.count_term_rows(reader, term, &mut excluded);
            let sums = excluded.sum_old_documents();
            statistics.match_counts[term_index] += count
                + match term.sources.is_empty() {
                    true => sums.document_count,
                    false => sums.matches.get(&term_index).map_or(0, |&(count, _)| count),
                };
        }
        self.statistics = statistics;
    }

    /// Counts the rows that have `term` and are not excluded.
    fn count_term_rows(
        &self,
        reader: &mut impl IndexReader,
        term: &ScoredTerm,
        excluded: &mut ExcludedRows<impl ChangedRows>,
    ) -> u64 {
        let segment_index = excluded.segment_index;
        if let [source] = self.query.get_sources(term) {
            return open_segment(reader, segment_index).map_or(0, |segment| {
                let index = segment.read_terms(source.field_index);
                let rows = excluded.list_rows();
                index.find_postings(&source.word).map_or(0, |postings| {
                    postings.get_document_count() - postings.count_common_rows(rows) as u64
                })
            });
        }
        let mut union = RowUnion::default();
        for sources in (self.query.list_fields(term)).flat_map(|own| own.chunks(SOURCE_GROUP_SIZE))
        {
            if let Some(segment) = open_segment(reader, segment_index) {
                let index = segment.read_terms(sources[0].field_index);
                (sources
                    .iter()
                    .filter_map(|own| index.find_postings(&own.word)))
                .for_each(|postings| union.add_postings(postings));
            }
        }
        let rows = union.finish_rows();
        let is_common = |row: &&u32| match &rows {
            Rows::List(rows) => rows.binary_search(row).is_ok(),
            Rows::Bitmap(rows) => rows.contains(**row),
        };
        (rows.count_rows() - excluded.list_rows().iter().filter(is_common).count()) as u64
    }
}
