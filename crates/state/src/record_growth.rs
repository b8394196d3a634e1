//! Tells a node that did not plan some records whether applying them would get it killed.
//!
//! Documents and vectors take about their size in the record, which is in memory already. Terms can
//! take 38 times their text in each index, so they are counted.

use crate::catalog::Catalog;
use crate::document::Document;
use crate::keyspace::{FilterId, KeyHash};
use crate::record::Record;
use crate::store::{State, Store};
use smallvec::SmallVec;
use std::hash::{BuildHasher, RandomState};
use vecgraft_filter::growth::{TermCounter, bound_term_bytes, has_terms};
use vecgraft_model::{FieldKind, TableId};

/// A filter index, and the index of one of its fields.
type TermTableId = (FilterId, usize);

impl Store {
    /// Returns an estimate of the memory that `records` add, if it exceeds `max_bytes`. What they
    /// free is not subtracted.
    pub fn find_excess_growth<'a>(
        &self,
        records: impl Iterator<Item = &'a [u8]> + Clone,
        max_bytes: u64,
    ) -> Option<u64> {
        let state = self.state.read();
        let record_bytes: usize = records.clone().map(<[u8]>::len).sum();
        let table_count = count_term_tables(&state.catalog);
        let exceeds_max = |term_bytes: usize| (record_bytes + term_bytes) as u64 > max_bytes;
        if !exceeds_max(bound_term_bytes(record_bytes).saturating_mul(table_count))
            && !records.clone().any(Record::has_catalog)
        {
            return None;
        }
        // An empty or malformed record adds nothing.
        let records = Vec::from_iter(records.filter_map(|bytes| Record::decode_record(bytes).ok()));
        let mut term_bytes = 0;
        state.visit_new_texts(&records, |_, _, text| {
            term_bytes += bound_term_bytes(text.len())
        });
        if exceeds_max(term_bytes) {
            let (mut terms, hasher) = (TermCounter::default(), RandomState::new());
            state.visit_new_texts(&records, |table_id, kind, text| {
                if !exceeds_max(terms.estimate_bytes()) {
                    terms.add_value(hasher.hash_one(table_id), kind, text);
                }
            });
            term_bytes = terms.estimate_bytes();
        }
        exceeds_max(term_bytes).then_some((record_bytes + term_bytes) as u64)
    }
}

/// Returns an upper bound of the term tables that one value can enter.
fn count_term_tables(catalog: &Catalog) -> usize {
    let counts = catalog.indexes.iter().map(|index| {
        let fields = index.definition.fields.iter();
        fields.filter(|field| has_terms(field)).count()
            * (1 + index.table_ids.iter().flatten().count())
    });
    counts.sum()
}

impl State {
    fn visit_new_texts(
        &self,
        records: &[Record],
        mut visit: impl FnMut(TermTableId, &FieldKind, &[u8]),
    ) {
        let mut catalog = &self.catalog;
        for record in records {
            catalog = record.catalog.as_ref().unwrap_or(catalog);
            for document in record.list_new_documents() {
                self.visit_document_texts(catalog, document, &mut visit);
            }
        }
    }

    fn visit_document_texts(
        &self,
        catalog: &Catalog,
        document: Document,
        visit: &mut impl FnMut(TermTableId, &FieldKind, &[u8]),
    ) {
        let (key, hash) = (
            document.get_key(),
            KeyHash::compute_hash(document.get_key()),
        );
        let stored = self.keyspace.find_document(hash, key);
        for index in
            (catalog.list_matching_indexes(key)).filter(|index| document.is_member(index.id))
        {
            // The body of a patch lacks the nodes that the document keeps.
            let has_node = |table_id: &TableId| {
                (stored.iter().chain([&document]))
                    .any(|own| own.find_node_slot(*table_id).is_some())
            };
            let table_ids = index.table_ids.iter().flatten().copied();
            let mut filter_ids =
                SmallVec::<[_; 2]>::from_iter(table_ids.filter(has_node).map(FilterId::Node));
            if !index.find_first_table().as_ref().is_some_and(has_node) {
                let stripe_index = self.keyspace.layout.locate_hash(hash).stripe_index;
                filter_ids.push(FilterId::Slot(stripe_index, index.id));
            }
            let old_member = stored.filter(|old| old.is_member(index.id));
            for (field_index, field) in index.definition.fields.iter().enumerate() {
                if has_terms(field)
                    && let Some(text) = document.find_inline_value(&field.identifier)
                    && old_member.and_then(|old| old.find_inline_value(&field.identifier))
                        != Some(text)
                {
                    for &filter_id in &filter_ids {
                        visit((filter_id, field_index), &field.kind, text);
                    }
                }
            }
        }
    }
}
