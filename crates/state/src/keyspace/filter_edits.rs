//! Brings all filter indexes up to date with documents that are written already.

use super::{Keyspace, SlotAddress};
use crate::catalog::Catalog;
use crate::document::{Document, VectorReference};
use rayon::prelude::*;
use smallvec::SmallVec;
use std::time::Instant;
use vecgraft_filter::*;
use vecgraft_model::TableId;

/// Less work than this, which takes about 0.3 ms, is done before another thread is awake.
const MIN_PARALLEL_REPLACEMENT_COUNT: usize = 256;
const MIN_PARALLEL_ROW_COUNT: usize = 4096;
/// Lists in one step with a deadline. Lending a list's field and restoring it takes about 0.2 µs.
const MAX_STEP_LIST_COUNT: usize = 512;

/// What a slot held, and what it holds now.
pub(crate) struct Replacement<'a> {
    pub address: SlotAddress,
    pub old_document: Option<Document<'a>>,
    pub new_document: Option<Document<'a>>,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum FilterId {
    Nodes(TableId),
    Slots {
        stripe_index: u32,
        index_number: u32,
    },
}

type FilterUpdate<'a> = (FilterId, RowUpdate<Document<'a>>);

/// The edits that are not applied yet.
pub(crate) struct FilterEdits {
    /// They are applied from the last, which is the longest if `is_parallel`.
    lists: Vec<(FilterId, EditList)>,
    /// The slot filters that may become empty.
    shrinking_ids: Vec<FilterId>,
    is_parallel: bool,
}

/// Bounds one call of [`Keyspace::apply_filter_edits`].
#[derive(Clone, Copy)]
pub(crate) struct EditLimits {
    /// Apply only the rows for which [`Keyspace::prefetch_filter_edits`] was called.
    pub cached_row_count: Option<usize>,
    pub deadline: Option<Instant>,
}

impl EditLimits {
    pub const NONE: Self = Self {
        cached_row_count: None,
        deadline: None,
    };
}

impl FilterEdits {
    pub fn is_finished(&self) -> bool {
        self.lists.is_empty() && self.shrinking_ids.is_empty()
    }

    pub fn is_parallel(&self) -> bool {
        self.is_parallel
    }

    /// Returns the number of last lists that have the next `row_count` rows.
    fn count_next_lists(&self, mut row_count: usize) -> usize {
        let is_needed = |(_, list): &&(_, EditList)| {
            let remaining_count = row_count.saturating_sub(list.get_pending_row_count());
            std::mem::replace(&mut row_count, remaining_count) > 0
        };
        self.lists.iter().rev().take_while(is_needed).count()
    }
}

impl Keyspace {
    /// Tokenizes `replacements`, on the current rayon pool if they are many. A slot or a node may
    /// occur in two of them, if one removes its document and the other gives it a new one.
    pub(crate) fn prepare_filter_edits(
        &self,
        catalog: &Catalog,
        replacements: &[Replacement],
    ) -> FilterEdits {
        let is_parallel = replacements.len() >= MIN_PARALLEL_REPLACEMENT_COUNT;
        let list_updates = |replacement| self.list_updates(catalog, replacement);
        let get_order =
            |(id, update): &FilterUpdate| (*id, update.row, update.new_document.is_some());
        let mut updates: Vec<_>;
        if is_parallel {
            let replacements =
                (replacements.par_iter()).with_min_len(MIN_PARALLEL_REPLACEMENT_COUNT);
            updates = replacements.flat_map_iter(list_updates).collect();
            updates.par_sort_unstable_by_key(get_order);
        } else {
            updates = replacements.iter().flat_map(list_updates).collect();
            updates.sort_unstable_by_key(get_order);
        }
        let get_segment = |(id, update): &FilterUpdate| (*id, get_segment_index(update.row));
        let segments =
            Vec::from_iter(updates.chunk_by(|left, right| get_segment(left) == get_segment(right)));
        let prepare = |updates| self.prepare_segment(catalog, updates, is_parallel);
        let mut lists: Vec<_> = match is_parallel {
            true => segments.into_par_iter().flat_map_iter(prepare).collect(),
            false => segments.into_iter().flat_map(prepare).collect(),
        };
        let row_counts = lists.iter().map(|(_, list)| list.get_pending_row_count());
        let is_parallel = row_counts.sum::<usize>() >= MIN_PARALLEL_ROW_COUNT;
        if is_parallel {
            lists.sort_by_cached_key(|(_, list)| list.get_pending_row_count());
        }
        let is_shrinking = |(id, update): &&FilterUpdate| {
            matches!(id, FilterId::Slots { .. }) && update.new_document.is_none()
        };
        let mut shrinking_ids =
            Vec::from_iter(updates.iter().filter(is_shrinking).map(|(id, _)| *id));
        shrinking_ids.dedup();
        FilterEdits {
            lists,
            shrinking_ids,
            is_parallel,
        }
    }

    /// A new vector moves a document to another row of its node filter.
    fn list_updates<'a>(
        &self,
        catalog: &Catalog,
        replacement: &Replacement<'a>,
    ) -> SmallVec<[FilterUpdate<'a>; 2]> {
        let (old, new) = (replacement.old_document, replacement.new_document);
        let mut updates = SmallVec::new();
        let mut push_update = |id, row, [old_document, new_document]: [Option<Document<'a>>; 2]| {
            let update = RowUpdate {
                row,
                old_document,
                new_document,
            };
            updates.extend(old_document.or(new_document).map(|_| (id, update)));
        };
        let keep_referrer = |document: Option<Document<'a>>, reference: VectorReference| {
            document.filter(|own| own.find_node_id(reference.table_id) == Some(reference.node_id))
        };
        let removed_references = (old.into_iter().flat_map(Document::get_vector_references))
            .filter(|&reference| keep_referrer(new, reference).is_none());
        let new_references = new.into_iter().flat_map(Document::get_vector_references);
        for reference in removed_references.chain(new_references) {
            if self.node_filters.find_filter(reference.table_id).is_some() {
                let documents = [old, new].map(|document| keep_referrer(document, reference));
                push_update(
                    FilterId::Nodes(reference.table_id),
                    reference.node_id.0,
                    documents,
                );
            }
        }
        let versions =
            [old, new].map(|document| document.map(|own| (own, catalog.compute_membership(own))));
        for (index, index_number) in catalog.indexes.iter().zip(0..) {
            let documents = versions.each_ref().map(|version| {
                let (document, membership) = version.as_ref()?;
                (index.has_slot_row(*document, membership)).then_some(*document)
            });
            let id = FilterId::Slots {
                stripe_index: replacement.address.stripe_index,
                index_number,
            };
            push_update(id, replacement.address.slot_index, documents);
        }
        updates
    }

    /// `updates` are those of one segment of one filter index.
    fn prepare_segment(
        &self,
        catalog: &Catalog,
        updates: &[FilterUpdate],
        is_parallel: bool,
    ) -> Vec<(FilterId, EditList)> {
        let id = updates[0].0;
        let updates = join_updates(updates.iter().map(|(_, update)| *update).collect());
        let empty_filter;
        let filter = match (self.find_filter(catalog, id), id) {
            (Some(filter), _) => filter,
            (None, FilterId::Slots { index_number, .. }) => {
                let definition = catalog.indexes[index_number as usize].definition.clone();
                empty_filter = FilterIndex::new(definition, None);
                &empty_filter
            }
            (None, FilterId::Nodes(_)) => unreachable!("list_updates must have found the filter"),
        };
        let prepare = |target| Some((id, filter.prepare_edits(target, &updates)?));
        let targets = filter.list_edit_targets();
        match is_parallel && updates.len() >= MIN_PARALLEL_REPLACEMENT_COUNT {
            true => (Vec::from_iter(targets).into_par_iter().filter_map(prepare)).collect(),
            false => targets.filter_map(prepare).collect(),
        }
    }

    /// Loads what the next `row_count` rows of `edits` will touch into the CPU cache.
    pub(crate) fn prefetch_filter_edits(
        &self,
        catalog: &Catalog,
        edits: &FilterEdits,
        row_count: usize,
    ) {
        let lists = (edits.lists.iter().rev()).take(edits.count_next_lists(row_count));
        for depth in 0..PREFETCH_DEPTH {
            for (id, list) in lists.clone() {
                (self.find_filter(catalog, *id))
                    .inspect(|filter| filter.prefetch_edits(list, row_count, depth));
            }
        }
    }

    /// Applies at least one edit, and with [`EditLimits::NONE`] all.
    pub(crate) fn apply_filter_edits(
        &mut self,
        catalog: &Catalog,
        edits: &mut FilterEdits,
        limits: EditLimits,
    ) {
        let row_count = limits.cached_row_count.unwrap_or(usize::MAX);
        let max_list_count = limits.deadline.map_or(usize::MAX, |_| MAX_STEP_LIST_COUNT);
        let start = edits.lists.len() - edits.count_next_lists(row_count).min(max_list_count);
        let lists = &mut edits.lists[start..];
        for (id, list) in &mut *lists {
            self.open_filter(catalog, *id).lend_field(list);
        }
        let apply_list = |(rank, (_, list)): (usize, &mut (FilterId, EditList))| {
            if rank == 0 || limits.deadline.is_none_or(|time| Instant::now() < time) {
                list.apply_edits(
                    row_count,
                    limits.deadline,
                    limits.cached_row_count.is_some(),
                );
            }
        };
        match edits.is_parallel {
            true => (lists.par_iter_mut().rev().enumerate().with_max_len(1)).for_each(apply_list),
            false => lists.iter_mut().rev().enumerate().for_each(apply_list),
        }
        for (id, list) in lists {
            self.open_filter(catalog, *id).restore_field(list);
        }
        let is_finished = |(_, list): &mut (_, EditList)| list.get_pending_row_count() == 0;
        edits.lists.extract_if(start.., is_finished).for_each(drop);
        if edits.lists.is_empty() {
            for id in edits.shrinking_ids.drain(..) {
                if let FilterId::Slots {
                    stripe_index,
                    index_number,
                } = id
                {
                    let filters = &mut self.stripes[stripe_index as usize].slot_filters;
                    filters.remove_if_empty(catalog.indexes[index_number as usize].id);
                }
            }
        }
    }

    #[inline]
    fn find_filter(&self, catalog: &Catalog, id: FilterId) -> Option<&FilterIndex> {
        match id {
            FilterId::Nodes(table_id) => self.node_filters.find_filter(table_id),
            FilterId::Slots {
                stripe_index,
                index_number,
            } => self.stripes[stripe_index as usize]
                .find_slot_filter(catalog.indexes[index_number as usize].id),
        }
    }

    #[inline]
    fn open_filter(&mut self, catalog: &Catalog, id: FilterId) -> &mut FilterIndex {
        match id {
            FilterId::Nodes(table_id) => (self.node_filters.find_filter_mut(table_id))
                .expect("list_updates must have found the filter"),
            FilterId::Slots {
                stripe_index,
                index_number,
            } => (self.stripes[stripe_index as usize].slot_filters)
                .open_filter(&catalog.indexes[index_number as usize]),
        }
    }
}

/// Joins the removal and the insertion of one row, so that a value that stays is not indexed again.
fn join_updates(mut updates: Vec<RowUpdate<Document>>) -> Vec<RowUpdate<Document>> {
    updates.dedup_by(|later, earlier| {
        let is_pair = later.row == earlier.row
            && earlier.new_document.is_none()
            && later.old_document.is_none();
        if is_pair {
            earlier.new_document = later.new_document;
        }
        is_pair
    });
    updates
}
