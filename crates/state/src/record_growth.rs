//! Tells a node that did not plan some records whether applying them would get it killed.
//!
//! Documents and vectors take about their size in the record, which is in memory already. Their rows
//! can take far more in each filter index, so those are counted.

use crate::catalog::Catalog;
use crate::document::Document;
use crate::keyspace::KeyHash;
use crate::record::Record;
use crate::row_growth::SharedGrowth;
use crate::store::{State, Store};
use std::sync::Arc;
use vecgraft_filter::growth::{
    TermCounter, VALUE_BYTES, bound_term_bytes, estimate_first_value_bytes, estimate_segment_bytes,
    has_terms,
};
use vecgraft_model::TableId;

/// The least bytes of a record that add a row to a filter index, or a value to a row.
const MIN_VALUE_RECORD_BYTES: usize = 4;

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
        let exceeds_max =
            |row_bytes: usize| record_bytes.saturating_add(row_bytes) as u64 > max_bytes;
        if !exceeds_max(state.bound_row_bytes(record_bytes))
            && !records.clone().any(Record::has_catalog)
        {
            return None;
        }
        // An empty or malformed record adds nothing.
        let records = Vec::from_iter(records.filter_map(|bytes| Record::decode_record(bytes).ok()));
        let mut row_bytes = state.estimate_row_bytes(&records, None);
        if exceeds_max(row_bytes) {
            row_bytes = state.refine_row_bytes(&records, max_bytes as usize);
        }
        exceeds_max(row_bytes).then_some((record_bytes + row_bytes) as u64)
    }

    /// Returns a low estimate of the memory of the terms of the values that `record` overwrites or deletes.
    pub fn estimate_replaced_bytes(&self, record: &[u8]) -> u64 {
        let (state, mut terms) = (self.state.read(), TermCounter::default());
        let record = Record::decode_record(record);
        let changes = record.iter().flat_map(|record| {
            (record
                .changes
                .iter()
                .map(|own| (own.get_key(), own.get_document())))
            .chain(
                record
                    .patches
                    .iter()
                    .map(|own| (own.body.get_key(), Some(own.body))),
            )
        });
        for (key, document) in changes {
            let Some(stored) = state
                .keyspace
                .find_document(KeyHash::compute_hash(key), key)
            else {
                continue;
            };
            let fields = (state.catalog.list_matching_indexes(key))
                .filter(|index| stored.is_member(index.id))
                .flat_map(|index| &index.definition.fields);
            for (table_hash, field) in (0..).zip(fields).filter(|(_, field)| has_terms(field)) {
                if let Some(old_value) = stored.find_inline_value(&field.identifier)
                    && document.and_then(|own| own.find_inline_value(&field.identifier))
                        != Some(old_value)
                {
                    terms.add_value(table_hash, &field.kind, old_value);
                }
            }
        }
        // The counter assumes the largest size of a term.
        terms.estimate_bytes() as u64 / 3 * 2
    }
}

impl State {
    /// Returns what `records` add to the filter indexes, by their distinct terms. A result above
    /// `max_bytes` may be too low.
    pub fn refine_row_bytes(&self, records: &[Record], max_bytes: usize) -> usize {
        let mut shared = SharedGrowth::new(max_bytes);
        self.estimate_row_bytes(records, Some(&mut shared)) + shared.estimate_term_bytes()
    }

    /// Returns an upper bound for records of `record_bytes` that do not change the catalog.
    fn bound_row_bytes(&self, record_bytes: usize) -> usize {
        let value_count = record_bytes / MIN_VALUE_RECORD_BYTES;
        // Each filter index can get one more segment.
        let segment_count = value_count.min(self.keyspace.slot_filters.len());
        let index_bytes = self.catalog.indexes.iter().map(|index| {
            let (fields, table_count) = (
                &index.definition.fields,
                index.table_ids.iter().flatten().count(),
            );
            let term_field_count = fields.iter().filter(|field| has_terms(field)).count();
            let row_bytes =
                VALUE_BYTES * value_count + term_field_count * bound_term_bytes(record_bytes);
            let segment_bytes = estimate_segment_bytes(fields.len())
                + fields.iter().map(estimate_first_value_bytes).sum::<usize>();
            (1 + table_count) * row_bytes + (segment_count + table_count) * segment_bytes
        });
        index_bytes.fold(0, usize::saturating_add)
    }

    fn estimate_row_bytes(
        &self,
        records: &[Record],
        mut shared: Option<&mut SharedGrowth>,
    ) -> usize {
        let (mut catalog, mut byte_count) = (self.catalog.clone(), 0);
        for record in records {
            let changed_catalog = (record.catalog_change.as_ref())
                .and_then(|change| change.build_catalog(&catalog).ok().map(Arc::new));
            catalog = (changed_catalog.or_else(|| record.catalog.clone())).unwrap_or(catalog);
            for document in record.list_new_documents() {
                byte_count +=
                    self.estimate_document_rows(&catalog, document, shared.as_deref_mut());
            }
        }
        if catalog.schema_version != self.catalog.schema_version {
            let indexes = catalog.indexes.iter();
            byte_count +=
                (indexes.map(|index| self.estimate_added_field_bytes(index))).sum::<usize>();
        }
        byte_count
    }

    fn estimate_document_rows(
        &self,
        catalog: &Catalog,
        document: Document,
        mut shared: Option<&mut SharedGrowth>,
    ) -> usize {
        let (key, mut byte_count) = (document.get_key(), 0);
        let stored = self.keyspace.find_document(KeyHash::compute_hash(key), key);
        for index in
            (catalog.list_matching_indexes(key)).filter(|index| document.is_member(index.id))
        {
            // The body of a patch lacks the nodes that the document keeps.
            let has_node = |table_id: &TableId| {
                (stored.iter().chain([&document]))
                    .any(|own| own.find_node_slot(*table_id).is_some())
            };
            let table_ids = index.table_ids.iter().flatten().copied().filter(has_node);
            let has_slot_row = !index.find_first_table().as_ref().is_some_and(has_node);
            let targets = (table_ids.map(|table_id| self.describe_node_row(index, table_id)))
                .chain(has_slot_row.then(|| self.describe_slot_row(index, key)));
            let old_member = stored.filter(|old| old.is_member(index.id));
            let values =
                (index.definition.fields.iter().enumerate()).filter_map(|(field_index, field)| {
                    let old_value = old_member
                        .filter(|old| old.get_schema_version() >= field.options.schema_version)
                        .and_then(|old| old.find_inline_value(&field.identifier));
                    let value = document.find_inline_value(&field.identifier)?;
                    (old_value != Some(value)).then_some((field_index, value))
                });
            for target in targets {
                let is_new_row = old_member.is_none();
                byte_count +=
                    target.estimate_growth(is_new_row, values.clone(), shared.as_deref_mut());
            }
        }
        byte_count
    }
}
