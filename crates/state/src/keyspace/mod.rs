//! All documents of a store, partitioned by key hash into shards and their stripes.

mod added_fields;
mod arena;
mod counts;
mod document_table;
mod expiry_queue;
mod filter_updates;
mod layout;
mod net_changes;
mod node_filters;
mod slot_filters;
mod stripe;

pub use document_table::prefetch_lookups;
pub use filter_updates::FilterId;
pub(crate) use filter_updates::{RowChange, list_node_rows};
pub use layout::*;
pub(crate) use net_changes::{NetChange, NetChanges};
pub use node_filters::{NodeFilters, RowLists, SegmentId};
pub use slot_filters::{SlotFilters, SlotSegmentId};
pub use stripe::Stripe;
pub(crate) use stripe::compute_reference_digest;

use crate::catalog::{Catalog, IndexSet};
use crate::document::{Document, FieldValue, VectorReference};
use crate::replay::{map_tasks, set_labels};
use crate::table::Table;
use std::sync::Arc;
use vecgraft_filter::{DocumentFields, FilterIndex};
use vecgraft_memory::prefetch_bytes;
use vecgraft_model::FieldDefinition;
use vecgraft_model::TableId;

/// The number of lookups whose cache misses are overlapped.
pub const PREFETCH_GROUP_SIZE: usize = 16;

/// One thread writes about this many documents at a time: about 50 µs of work.
const TASK_CHANGE_COUNT: usize = 128;

/// A prefetch loads this much of a document, which is all of a typical one.
const PREFETCHED_DOCUMENT_BYTES: usize = 256;

impl DocumentFields for Document<'_> {
    #[inline]
    fn get_key(&self) -> &[u8] {
        Document::get_key(*self)
    }

    #[inline]
    fn get_value(&self, identifier: &[u8]) -> Option<&[u8]> {
        self.find_inline_value(identifier)
    }

    #[inline]
    fn read_values<'a>(&'a self, fields: &[FieldDefinition], values: &mut [Option<&'a [u8]>]) {
        values.fill(None);
        for (name, value) in self.get_fields() {
            for (field, output) in fields.iter().zip(&mut *values) {
                // Most names differ in these, which spares a call.
                if (name.len(), name.first()) == (field.identifier.len(), field.identifier.first())
                    && *name == *field.identifier
                    && let FieldValue::Inline(value) = value
                {
                    *output = Some(value);
                }
            }
        }
    }

    #[inline]
    fn has_vector(&self, identifier: &[u8]) -> bool {
        self.find_field(identifier).is_some()
    }

    #[inline]
    fn get_expiry_unix_ms(&self) -> Option<u64> {
        Document::get_expiry_unix_ms(*self)
    }

    #[inline]
    fn get_schema_version(&self) -> vecgraft_model::SchemaVersion {
        Document::get_schema_version(*self)
    }

    #[inline]
    fn prefetch_fields(&self) {
        let bytes = self.get_bytes();
        prefetch_bytes(bytes.as_ptr(), bytes.len().min(PREFETCHED_DOCUMENT_BYTES));
    }
}

pub struct Keyspace {
    pub layout: ShardLayout,
    /// The stripes of each shard are adjacent.
    pub stripes: Vec<Stripe>,
    pub node_filters: NodeFilters,
    /// One for each group of stripes. Their rows follow the documents: see `filter_updates`.
    pub slot_filters: Vec<SlotFilters>,
}

impl Keyspace {
    pub fn new(layout: ShardLayout, catalog: &Catalog) -> Self {
        let stripes = std::iter::repeat_with(Stripe::default).take(layout.get_stripe_count());
        let node_filters = NodeFilters::from_catalog(catalog);
        Self {
            layout,
            stripes: stripes.collect(),
            node_filters,
            slot_filters: (0..layout.get_group_count())
                .map(|_| SlotFilters::default())
                .collect(),
        }
    }

    /// Replaces `old_catalog`, and returns the filter indexes of the indexes that were dropped.
    pub fn set_catalog(
        &mut self,
        old_catalog: &Catalog,
        catalog: &Catalog,
    ) -> Vec<Arc<FilterIndex>> {
        let mut dropped_filters = self.node_filters.set_catalog(catalog);
        let dropped_ids = (old_catalog.indexes.iter().map(|index| index.id))
            .filter(|id| (catalog.indexes.binary_search_by_key(id, |index| index.id)).is_err());
        let finished_ids = (old_catalog.deletions.iter())
            .filter(|deletion| !catalog.deletions.contains(deletion))
            .map(|deletion| deletion.index_id);
        let removed_ids = Vec::from_iter(dropped_ids.chain(finished_ids));
        if !removed_ids.is_empty() {
            for stripe in &mut self.stripes {
                stripe.remove_indexes(catalog, &removed_ids);
            }
            for filters in &mut self.slot_filters {
                dropped_filters.extend(
                    removed_ids
                        .iter()
                        .filter_map(|&id| filters.remove_filter(id)),
                );
            }
        }
        if old_catalog.schema_version != catalog.schema_version {
            self.add_fields(catalog);
        }
        if old_catalog.expired_times != catalog.expired_times {
            for stripe in &mut self.stripes {
                stripe.move_expired_time(&old_catalog.expired_times, &catalog.expired_times);
            }
        }
        dropped_filters
    }

    /// Writes the documents of `changes` and sets their labels. Returns their ids, and the rows of slot
    /// filters that must follow, in ascending order.
    pub(crate) fn write_documents(
        &mut self,
        catalog: &Catalog,
        tables: &[Arc<Table>],
        changes: &[NetChange],
        is_parallel: bool,
    ) -> (Vec<DocumentId>, Vec<RowChange>) {
        let get_stripe_index = |change: &NetChange| change.location.stripe_index as usize;
        // Each task has a range of changes, and the stripes from that of its first one.
        let (mut tasks, mut stripes, mut end) = (Vec::new(), &mut self.stripes[..], changes.len());
        while end > 0 {
            let stripe_index = get_stripe_index(&changes[end.saturating_sub(TASK_CHANGE_COUNT)]);
            let start = changes.partition_point(|change| get_stripe_index(change) < stripe_index);
            let task_stripes;
            (stripes, task_stripes) = stripes.split_at_mut(stripe_index);
            tasks.push((start..std::mem::replace(&mut end, start), task_stripes));
        }
        tasks.reverse();
        let layout = self.layout;
        let results = map_tasks(tasks, is_parallel, |(change_indexes, stripes)| {
            let first_index = get_stripe_index(&changes[change_indexes.start]);
            let mut rows = Vec::new();
            let ids = Vec::from_iter(change_indexes.map(|change_index| {
                let change = &changes[change_index];
                let KeyLocation {
                    stripe_index,
                    stripe_hash,
                } = change.location;
                let slot_index = stripes[stripe_index as usize - first_index].write_document(
                    catalog,
                    (stripe_hash, change.old_slot_index),
                    change.get_document(),
                    |index_id, slot_index, is_insertion| {
                        let SlotRow { group_index, row } = layout.get_slot_row(SlotAddress {
                            stripe_index,
                            slot_index,
                        });
                        rows.push(RowChange {
                            filter_id: FilterId::Slot(group_index, index_id),
                            row,
                            is_insertion,
                            change_index: change_index as u32,
                        })
                    },
                );
                let document_id = layout.get_document_id(SlotAddress {
                    stripe_index,
                    slot_index,
                });
                if let Some(document) = change.get_document() {
                    set_labels(tables, document, document_id);
                }
                document_id
            }));
            rows.sort_unstable();
            (ids, rows)
        });
        let (ids, rows): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let mut rows = rows.concat();
        // It merges the sorted lists of the tasks that share a group.
        rows.sort();
        (ids.concat(), rows)
    }

    /// Makes the node filters of a formerly torn copy exact. `get_label` must be exact. Returns
    /// the repaired rows.
    pub(crate) fn repair_node_filters(
        &mut self,
        get_label: impl Fn(VectorReference) -> Option<DocumentId> + Sync,
    ) -> Vec<(FilterId, u32)> {
        self.node_filters
            .repair_contested_rows(|reference| self.get_document(get_label(reference)?))
    }

    /// Returns the stored document, which [`Catalog::is_deleted`] may hide from clients.
    #[inline]
    pub fn find_document(&self, hash: KeyHash, key: &[u8]) -> Option<Document<'_>> {
        self.locate_document(self.layout.locate_hash(hash), key)
    }

    #[inline]
    pub(crate) fn locate_document(
        &self,
        location: KeyLocation,
        key: &[u8],
    ) -> Option<Document<'_>> {
        let documents = self.stripes[location.stripe_index as usize].get_documents();
        Some(documents.find_document(location.stripe_hash, key)?.1)
    }

    /// Returns `None` if `id` is free or out of range.
    #[inline]
    pub fn get_document(&self, id: DocumentId) -> Option<Document<'_>> {
        let address = self.layout.get_slot_address(id);
        let stripe = self.stripes.get(address.stripe_index as usize)?;
        stripe.get_documents().get_document(address.slot_index)
    }

    /// Prefetches the documents of a few ids, overlapping their cache misses.
    #[inline]
    pub fn prefetch_documents(&self, ids: impl Iterator<Item = DocumentId> + Clone) {
        let slots = ids.filter_map(|id| {
            let address = self.layout.get_slot_address(id);
            let stripe = self.stripes.get(address.stripe_index as usize)?;
            Some((stripe.get_documents(), address.slot_index))
        });
        (slots.clone()).for_each(|(documents, index)| documents.prefetch_slot(index));
        slots.for_each(|(documents, index)| documents.prefetch_document(index));
    }

    /// Prefetches the lookups of a few keys, overlapping their cache misses.
    #[inline]
    pub fn prefetch_lookups(&self, locations: impl Iterator<Item = KeyLocation> + Clone) {
        let lookups = locations.map(|location| {
            let stripe = &self.stripes[location.stripe_index as usize];
            (stripe.get_documents(), location.stripe_hash)
        });
        prefetch_lookups(lookups);
    }

    /// Visits stored documents in hash order from `cursor`, until `count` were visited or a
    /// proportional number of buckets was empty. Returns the hash at which to continue.
    pub fn scan_documents<'a>(
        &'a self,
        mut cursor: KeyHash,
        count: usize,
        mut visit: impl FnMut(Document<'a>),
    ) -> KeyHash {
        let mut visited_count = 0;
        let mut bucket_budget = count.saturating_mul(10).saturating_add(self.stripes.len());
        while cursor < KeyHash::END && visited_count < count && bucket_budget > 0 {
            let location = self.layout.locate_hash(cursor);
            let documents = self.stripes[location.stripe_index as usize].get_documents();
            let end = documents.scan_bucket(location.stripe_hash, |document| {
                visited_count += 1;
                visit(document);
            });
            cursor = self.layout.get_first_hash(location.stripe_index, end);
            bucket_budget -= 1;
        }
        cursor
    }

    /// Lists the membership and the number of the expired documents, in groups.
    pub(crate) fn list_expired_groups(&self) -> impl Iterator<Item = (&IndexSet, u32)> {
        (self.stripes.iter()).flat_map(|stripe| stripe.get_expiries().list_groups())
    }

    /// Returns the number of documents that satisfy `predicate`, expired ones included, without those
    /// that a drop in `catalog` has deleted.
    pub fn count_documents(&self, catalog: &Catalog, predicate: impl Fn(&IndexSet) -> bool) -> u64 {
        let count_stripe =
            |stripe: &Stripe| stripe.get_counts().count_documents(catalog, &predicate);
        self.stripes.iter().map(count_stripe).sum()
    }

    /// Like [`Self::count_documents`] for all documents.
    pub fn count_keys(&self, catalog: &Catalog) -> u64 {
        if !catalog.deletions.is_empty() {
            return self.count_documents(catalog, |_| true);
        }
        let count_stripe = |stripe: &Stripe| u64::from(stripe.get_documents().get_document_count());
        self.stripes.iter().map(count_stripe).sum::<u64>() - self.count_tombstones()
    }

    pub fn count_tombstones(&self) -> u64 {
        let count_stripe = |stripe: &Stripe| stripe.get_counts().get_tombstone_count();
        self.stripes.iter().map(count_stripe).sum()
    }

    /// Returns the number of stored documents that have a vector in the table `table_id`.
    pub fn count_references(&self, table_id: TableId) -> u32 {
        self.stripes
            .iter()
            .map(|stripe| stripe.get_reference_count(table_id))
            .sum()
    }

    pub fn sum_digests(&self) -> u64 {
        let digests = self.stripes.iter().map(Stripe::get_digest);
        digests.fold(0, u64::wrapping_add)
    }

    /// Returns what the filter indexes would take more in release 0.4.0: by its own count, and in fact.
    pub fn estimate_version_4_excess(&self, catalog: &Catalog) -> (usize, usize) {
        let table_ids = catalog.tables.iter().map(|table| table.id);
        let node_filters = table_ids.filter_map(|id| Some((self.node_filters.find_filter(id)?, 1)));
        let slot_filters =
            (self.slot_filters.iter().zip(0..)).flat_map(|(filters, group_index)| {
                let stripe_count = self.layout.list_group_stripes(group_index).len() as u32;
                (catalog.indexes.iter()).filter_map(move |index| {
                    Some((&**filters.find_filter(index.id)?, stripe_count))
                })
            });
        let (mut own_bytes, mut counted_bytes, mut uncounted_bytes) = (0, 0, 0);
        for (filter, stripe_count) in node_filters.chain(slot_filters) {
            let estimate = filter.estimate_version_4_bytes(stripe_count);
            own_bytes += filter.get_memory_bytes();
            counted_bytes += estimate.0;
            uncounted_bytes += estimate.1;
        }
        (
            counted_bytes.saturating_sub(own_bytes),
            (counted_bytes + uncounted_bytes).saturating_sub(own_bytes),
        )
    }

    pub fn get_memory_bytes(&self) -> usize {
        let stripe_bytes = self.stripes.iter().map(Stripe::get_memory_bytes);
        let filter_bytes = self.slot_filters.iter().map(SlotFilters::get_memory_bytes);
        stripe_bytes.chain(filter_bytes).sum::<usize>() + self.node_filters.get_memory_bytes()
    }
}
