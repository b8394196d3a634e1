//! Predicts what a document adds to one filter index. The primary and the other nodes use the same rule.

use crate::catalog::IndexEntry;
use crate::keyspace::{FilterId, SlotAddress};
use crate::store::State;
use crate::table::MIN_TABLE_BYTES;
use hashbrown::HashMap;
use std::hash::BuildHasher;
use vecgraft_filter::bound_version_4_field_bytes;
use vecgraft_filter::growth::*;
use vecgraft_model::TableId;

/// Stands for the segments among the field indexes of `SharedGrowth`.
const SEGMENT_PART_INDEX: usize = usize::MAX;
/// Likewise for the stripes, each of which has its own filter index in release 0.4.0.
const STRIPE_PART_INDEX: usize = usize::MAX - 1;
/// With this many members for each stripe, a filter index has one in all of them.
const FULL_STRIPE_ROW_COUNT: u64 = 16;

/// What several rows of one filter index share, and so pay for once.
pub struct SharedGrowth {
    /// For each field, the segments for whose first value a row has paid.
    paid_counts: HashMap<(FilterId, usize), usize>,
    terms: TermCounter,
    /// Counting stops beyond this estimate.
    max_bytes: usize,
}

impl SharedGrowth {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            paid_counts: HashMap::new(),
            terms: TermCounter::default(),
            max_bytes,
        }
    }

    /// A result above `max_bytes` may be too low.
    pub fn estimate_term_bytes(&self) -> usize {
        self.terms.estimate_bytes()
    }
}

/// A filter index that is about to get or to change a row.
#[derive(Clone, Copy)]
pub struct RowTarget<'a> {
    index: &'a IndexEntry,
    filter_id: FilterId,
    missing_parts: MissingParts<'a>,
    is_first_node: bool,
}

impl State {
    pub fn describe_node_row<'a>(
        &'a self,
        index: &'a IndexEntry,
        table_id: TableId,
    ) -> RowTarget<'a> {
        let slot_count = self
            .find_table(table_id)
            .map_or(0, |own| own.get_slot_count());
        let filter_id = FilterId::Node(table_id);
        RowTarget {
            index,
            filter_id,
            missing_parts: MissingParts::new(self.keyspace.find_filter(filter_id), slot_count),
            is_first_node: slot_count == 0,
        }
    }

    pub fn describe_slot_row<'a>(&'a self, index: &'a IndexEntry, key: &[u8]) -> RowTarget<'a> {
        let stripe_index = self.keyspace.layout.locate_key(key).stripe_index;
        let documents = self.keyspace.stripes[stripe_index as usize].get_documents();
        let next_row = self.keyspace.layout.get_slot_row(SlotAddress {
            stripe_index,
            slot_index: documents.get_slot_count(),
        });
        let filter_id = FilterId::Slot(next_row.group_index, index.id);
        RowTarget {
            index,
            filter_id,
            missing_parts: MissingParts::new(self.keyspace.find_filter(filter_id), next_row.row),
            is_first_node: false,
        }
    }

    /// Returns what a new row of `target` adds in release 0.4.0 if it is the first of its stripe, times
    /// the chance of that.
    pub fn estimate_version_4_growth(
        &self,
        target: RowTarget,
        mut shared: Option<&mut SharedGrowth>,
    ) -> usize {
        let stripe_count = match target.filter_id {
            FilterId::Node(_) => 1,
            FilterId::Slot(group_index, _) => {
                self.keyspace.layout.list_group_stripes(group_index).len()
            }
        };
        let filter = self.keyspace.find_filter(target.filter_id);
        let row_count = filter.map_or(0, |own| own.get_document_count());
        if row_count >= FULL_STRIPE_ROW_COUNT * stripe_count as u64
            || !target.is_unpaid(&mut shared, STRIPE_PART_INDEX, stripe_count)
        {
            return 0;
        }
        let byte_count = bound_version_4_field_bytes(target.index.definition.fields.len());
        (byte_count as f64 * (1.0 - 1.0 / stripe_count as f64).powi(row_count as i32)) as usize
    }

    /// Returns what `field_count` further fields of `index` add in release 0.4.0, at most.
    pub fn bound_version_4_added_bytes(&self, index: &IndexEntry, field_count: usize) -> usize {
        let stripe_count = self.keyspace.layout.list_group_stripes(0).len();
        let segment_counts = self.keyspace.list_filters(index).map(|filter| {
            (filter.get_segment_count()).max(stripe_count.min(filter.get_document_count() as usize))
        });
        segment_counts.sum::<usize>() * bound_version_4_field_bytes(field_count)
    }

    /// Returns the memory of the empty fields that the filter indexes lack of the definition in `index`.
    pub fn estimate_added_field_bytes(&self, index: &IndexEntry) -> usize {
        (self.keyspace.list_filters(index))
            .map(|filter| filter.estimate_added_field_bytes(index.definition.fields.len()))
            .sum()
    }
}

impl RowTarget<'_> {
    /// Returns the growth for the new `values` of the row, each with the index of its field. Without
    /// `shared` it is a high estimate, in a time that does not depend on the size of the values. With
    /// it, the result leaves out the terms.
    pub fn estimate_growth<'v>(
        self,
        is_new_row: bool,
        values: impl Iterator<Item = (usize, &'v [u8])>,
        mut shared: Option<&mut SharedGrowth>,
    ) -> usize {
        let (definitions, mut byte_count) = (&self.index.definition.fields, VALUE_BYTES);
        let segment_count = self.missing_parts.count_segments();
        if is_new_row && self.is_unpaid(&mut shared, SEGMENT_PART_INDEX, segment_count.min(1)) {
            byte_count += segment_count * estimate_segment_bytes(definitions.len())
                + usize::from(self.is_first_node) * MIN_TABLE_BYTES as usize;
        }
        for (field_index, value) in values {
            let definition = &definitions[field_index];
            let empty_count = self.missing_parts.count_empty_fields(field_index);
            byte_count += VALUE_BYTES;
            if self.is_unpaid(&mut shared, field_index, empty_count) {
                byte_count += estimate_first_value_bytes(definition);
            }
            match &mut shared {
                _ if !has_terms(definition) => {}
                None => byte_count += bound_term_bytes(value.len()),
                Some(shared) if shared.estimate_term_bytes() > shared.max_bytes => {}
                Some(shared) => {
                    let hash =
                        (shared.paid_counts.hasher()).hash_one((self.filter_id, field_index));
                    shared.terms.add_value(hash, &definition.kind, value);
                }
            }
        }
        byte_count
    }

    /// Returns whether fewer than `missing_count` earlier rows have paid for a part, and counts this one.
    #[inline]
    fn is_unpaid(
        self,
        shared: &mut Option<&mut SharedGrowth>,
        part_index: usize,
        missing_count: usize,
    ) -> bool {
        missing_count > 0
            && shared.as_mut().is_none_or(|shared| {
                let paid_count =
                    (shared.paid_counts.entry((self.filter_id, part_index))).or_default();
                *paid_count += 1;
                *paid_count <= missing_count
            })
    }
}
