//! Conditions that no single posting list answers. The caller selects their rows once for a query.

use crate::reader::{IndexReader, open_segment};
use crate::segment::{DocumentFields, SEGMENT_ROW_COUNT, get_segment_rows, visit_terms};
use crate::term_index::ScanCursor;
use bytes::Bytes;
use roaring::RoaringBitmap;
use vecgraft_model::IndexDefinition;

/// The buckets of a term table and the postings that one hold of the lock reads, in about 0.2 ms.
const SLICE_ITEM_COUNT: u64 = 1 << 15;

#[derive(Debug)]
pub enum RowSetClause {
    Prefix(PrefixClause),
    /// Sorted.
    Keys(Vec<Bytes>),
}

/// Matches the documents that have a tag or word with `prefix` in one of the fields.
#[derive(Debug)]
pub struct PrefixClause {
    pub(crate) field_indexes: Vec<usize>,
    pub(crate) prefix: Box<[u8]>,
}

impl RowSetClause {
    pub(crate) fn matches_document(
        &self,
        definition: &IndexDefinition,
        document: &impl DocumentFields,
    ) -> bool {
        match self {
            Self::Keys(keys) => {
                (keys.binary_search_by(|key| key[..].cmp(document.get_key()))).is_ok()
            }
            Self::Prefix(clause) => clause.field_indexes.iter().any(|&field_index| {
                let (field, mut has_term) = (&definition.fields[field_index], false);
                if let Some(value) = document.get_value(&field.identifier) {
                    visit_terms(field, value, |term| {
                        has_term |= term.starts_with(&clause.prefix)
                    });
                }
                has_term
            }),
        }
    }
}

impl PrefixClause {
    /// Returns the rows of one segment that match. It scans all terms, because keeping them in order
    /// would slow down the build of every index.
    pub fn select_matches(
        &self,
        reader: &mut impl IndexReader,
        segment_index: usize,
    ) -> RoaringBitmap {
        let (mut matches, mut rare_rows) = (RoaringBitmap::new(), Vec::new());
        for &field_index in &self.field_indexes {
            let mut cursor = ScanCursor::default();
            'scan: while let Some(segment) = open_segment(reader, segment_index) {
                let (terms, mut item_count) = (segment.get_terms(field_index), 0);
                while item_count < SLICE_ITEM_COUNT {
                    let Some(bucket) = terms.scan_bucket(&mut cursor) else {
                        break 'scan;
                    };
                    if let Some((term, postings)) = bucket
                        && term.iter().take(self.prefix.len()).eq(&self.prefix)
                    {
                        postings.add_rows_to(&mut matches, &mut rare_rows);
                        item_count += postings.get_document_count().min(SLICE_ITEM_COUNT / 8);
                    }
                    item_count += 1;
                }
            }
        }
        let first_row = *get_segment_rows(segment_index).start();
        reader.run_unlocked(|| {
            rare_rows
                .iter_mut()
                .for_each(|row| *row %= SEGMENT_ROW_COUNT);
            crate::segment::sort_offsets(&mut rare_rows);
            matches |=
                RoaringBitmap::from_sorted_iter(rare_rows.iter().map(|offset| first_row + offset))
                    .expect("offsets must be sorted");
        });
        matches
    }
}
