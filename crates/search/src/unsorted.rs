//! The order of a search that has no distance and no `SORTBY`, which is equal on every node.
//!
//! Few matches are ordered by key. Of more, those with the row field come first, by `SlotIndex`, and the
//! others follow by key hash. Stripes and their groups are ranges of that hash, so a page reads only its own.

use crate::selection::Selection;
use crate::view::{NODE_PARTITION_INDEX, RowLayout, SegmentId};
use crate::{Hit, Interruption, Search};
use hashbrown::HashMap;
use roaring::MultiOps;
use std::ops::Range;
use vecgraft_model::SlotIndex;
use vecgraft_state::document::Document;
use vecgraft_state::keyspace::{DocumentId, KeyHash};
use vecgraft_state::pin::ReadError;

const MAX_KEY_ORDERED_COUNT: usize = 4096;
/// Labels or key hashes read in one hold of the publish lock, in under 1 ms if each is a cache miss.
const SLICE_ROW_COUNT: usize = 8192;

impl Search<'_> {
    /// Fills `context.hits` from the resolved `selection`, and returns the page in them.
    pub(crate) fn list_unsorted_page(
        &mut self,
        layout: RowLayout,
        mut selection: Selection,
    ) -> Result<Range<usize>, Interruption> {
        self.context.hits.clear();
        let match_count = selection.matches.count_rows();
        let page_end = self
            .request
            .offset
            .saturating_add(self.request.limit)
            .min(match_count);
        let page = self.request.offset.min(page_end)..page_end;
        if page.is_empty() {
            return Ok(0..0);
        }
        let is_key_ordered = match_count <= MAX_KEY_ORDERED_COUNT;
        let ranks = if is_key_ordered {
            0..match_count
        } else {
            page.clone()
        };
        let mut first_rank = 0;
        let segments = selection.matches.list_counts();
        // The order of a group does not follow its rows, so its segments are listed together.
        let is_same_stripe = |(left, _): &(SegmentId, _), (right, _): &(SegmentId, _)| {
            left.partition_index == right.partition_index
                && left.partition_index != NODE_PARTITION_INDEX
        };
        let (mut parts, mut needed_ids) = (Vec::new(), Vec::new());
        for segments in segments.chunk_by(is_same_stripe) {
            let row_count = segments.iter().map(|(_, count)| count).sum();
            let to_local = |rank: usize| rank.saturating_sub(first_rank).min(row_count);
            let local_ranks = to_local(ranks.start)..to_local(ranks.end);
            first_rank += row_count;
            if !local_ranks.is_empty() {
                needed_ids.extend(segments.iter().map(|&(segment_id, _)| segment_id));
                parts.push((segments, local_ranks));
            }
        }
        self.list_counted_matches(&mut selection, &needed_ids)?;
        for (segments, local_ranks) in parts {
            let (partition_index, listed) =
                (segments[0].0.partition_index, &mut selection.matches.listed);
            let rows = &(segments.iter().filter_map(|(id, _)| listed.0.remove(id))).union();
            let get_id = |row| layout.get_slot_id(partition_index, row);
            let document_ids = match partition_index {
                NODE_PARTITION_INDEX => {
                    let nodes = rows.iter().skip(local_ranks.start).take(local_ranks.len());
                    self.find_node_owners(layout, nodes.map(SlotIndex).collect())?
                }
                _ if is_key_ordered => rows.iter().map(get_id).collect(),
                _ => self.rank_by_key_hash(layout, rows.iter().map(get_id), local_ranks)?,
            };
            (self.context.hits).extend(document_ids.into_iter().map(Hit::from_document_id));
        }
        if is_key_ordered {
            self.sort_by_key(ranks)?;
            return Ok(page);
        }
        Ok(0..page.len())
    }

    /// Returns the documents that had `nodes` at the pinned position.
    pub(crate) fn find_node_owners(
        &mut self,
        layout: RowLayout,
        nodes: Vec<SlotIndex>,
    ) -> Result<Vec<DocumentId>, ReadError> {
        let Some(table_id) = layout.table_id else {
            return Ok(Vec::new());
        };
        let mut labels = Vec::with_capacity(nodes.len());
        for slice in nodes.chunks(SLICE_ROW_COUNT) {
            let state = self.undo.lock_state(self.store)?;
            let table = state.find_table(table_id).ok_or(ReadError::PinLost)?;
            let find_label = |&node| {
                table
                    .get_label(node)
                    .filter(|&id| !self.undo.is_changed(id))
            };
            labels.extend(slice.iter().map(find_label));
        }
        let mut old_labels = HashMap::new();
        if labels.contains(&None) {
            old_labels.extend(
                self.undo
                    .list_changes()
                    .filter_map(|(document_id, document)| {
                        Some((document?.find_node_slot(table_id)?, document_id))
                    }),
            );
        }
        let get_owner = |(label, node): (Option<_>, _)| label.unwrap_or_else(|| old_labels[&node]);
        Ok(labels.into_iter().zip(nodes).map(get_owner).collect())
    }

    /// Returns those of one group's documents that have the given `ranks` by key hash and key. It
    /// selects by the hashes that the slots hold, and reads only the selected documents.
    pub(crate) fn rank_by_key_hash(
        &mut self,
        layout: RowLayout,
        document_ids: impl Iterator<Item = DocumentId> + Clone,
        ranks: Range<usize>,
    ) -> Result<Vec<DocumentId>, ReadError> {
        let get_stripe_index = |id| layout.shards.get_slot_address(id).stripe_index as usize;
        let mut first_ranks = vec![0; layout.shards.get_stripe_count() + 1];
        (document_ids.clone()).for_each(|id| first_ranks[get_stripe_index(id) + 1] += 1);
        (1..first_ranks.len()).for_each(|index| first_ranks[index] += first_ranks[index - 1]);
        let find_stripe_index = |rank| first_ranks.partition_point(|&first| first <= rank) - 1;
        let stripe_indexes = find_stripe_index(ranks.start)..=find_stripe_index(ranks.end - 1);
        let first_rank = first_ranks[*stripe_indexes.start()];
        let ranks = ranks.start - first_rank..ranks.end - first_rank;
        let document_ids =
            document_ids.filter(|&id| stripe_indexes.contains(&get_stripe_index(id)));
        let mut entries = Vec::from_iter(document_ids.map(|document_id| (0, document_id)));
        for slice in entries.chunks_mut(SLICE_ROW_COUNT) {
            let state = self.undo.lock_state(self.store)?;
            for (hash, document_id) in slice {
                let stripe_hash = if self.undo.is_changed(*document_id) {
                    let key = get_matching_key(self.undo.get_document(&state, *document_id));
                    layout.shards.locate_key(key).stripe_hash
                } else {
                    let address = layout.shards.get_slot_address(*document_id);
                    let stripe = &state.keyspace.stripes[address.stripe_index as usize];
                    stripe.get_documents().get_stripe_hash(address.slot_index)
                };
                *hash =
                    (get_stripe_index(*document_id) as u64) << u32::BITS | u64::from(stripe_hash);
            }
        }
        let mut select_hash = |rank| {
            entries
                .select_nth_unstable_by_key(rank, |entry| entry.0)
                .1
                .0
        };
        let (last_hash, first_hash) = (select_hash(ranks.end - 1), select_hash(ranks.start));
        let earlier_count = entries.iter().filter(|entry| entry.0 < first_hash).count();
        entries.retain(|(hash, _)| (first_hash..=last_hash).contains(hash));
        let mut keyed_ids = Vec::with_capacity(entries.len());
        (self.undo).visit_documents(
            self.store,
            &entries,
            |entry| entry.1,
            |index, document, _| {
                let key = get_matching_key(document);
                keyed_ids.push((KeyHash::compute_hash(key), key.to_vec(), entries[index].1));
                Ok(())
            },
        )?;
        keyed_ids.sort_unstable();
        let page = keyed_ids
            .into_iter()
            .skip(ranks.start - earlier_count)
            .take(ranks.len());
        Ok(page.map(|(_, _, document_id)| document_id).collect())
    }
}

fn get_matching_key(document: Option<Document<'_>>) -> &[u8] {
    document.expect("a match's document must exist").get_key()
}
