//! Text scores at the pinned position.
//!
//! The index scores the rows that have not changed since the position, and the old documents score
//! the others. Both use the statistics of the position, so every node computes the same bits.

mod hybrid;
mod top_rows;
mod traversal;

pub(crate) use hybrid::fuse_at_pin;

use crate::changed_rows::RowChanges;
use crate::plan::SearchPlan;
use crate::view::{Partitions, RowAddress, SegmentId};
use crate::{Hit, Interruption, Search};
use std::ops::Range;
use vecgraft_filter::Scorer;
use vecgraft_model::ScoreFunction;
use vecgraft_state::Store;
use vecgraft_state::catalog::Catalog;
use vecgraft_state::pin::UndoReader;
use vecgraft_state::reply_budget::reserve_read_bytes;

/// Returns, in order, the segments that had a member at the position, and perhaps others.
fn list_pinned_segments(
    partitions: &Partitions,
    undo: &mut UndoReader,
    catalog: &Catalog,
    changes: &mut RowChanges,
) -> Result<Vec<SegmentId>, Interruption> {
    let mut segment_ids = partitions.list_segments();
    undo.read_new_steps()?;
    changes.add_steps(undo, catalog);
    segment_ids.extend(changes.list_old_rows().map(RowAddress::get_segment_id));
    segment_ids.sort_unstable();
    segment_ids.dedup();
    Ok(segment_ids)
}

/// `catalog` is that of `undo`'s position.
pub(crate) fn collect_statistics(
    store: &Store,
    undo: &mut UndoReader,
    catalog: &Catalog,
    plan: &SearchPlan,
    scorer: &mut Scorer,
) -> Result<(), Interruption> {
    let mut changes = RowChanges::with_layout(plan, plan.text_layout);
    let mut partitions = Partitions::open_text_readers(store, plan)?;
    for segment_id in list_pinned_segments(&partitions, undo, catalog, &mut changes)? {
        let reader = partitions.get_reader(segment_id.partition_index)?;
        changes.read_partition(undo, catalog, segment_id.partition_index, |changes| {
            scorer.add_segment(reader, segment_id.segment_index, changes);
        })?;
    }
    scorer.finish_statistics();
    partitions.finish_reads()
}

impl<'a> Search<'a> {
    fn get_scorer(&self) -> &'a Scorer {
        (self.plan.scorer.as_ref()).expect("the plan must have a scorer")
    }

    /// Returns the row of each of `hits` in `text_layout`.
    pub(crate) fn locate_hits(&mut self, hits: &[Hit]) -> Result<Vec<RowAddress>, Interruption> {
        let (layout, mut addresses) = (self.plan.text_layout, Vec::with_capacity(hits.len()));
        let get_id = |hit: &Hit| hit.document_id;
        (self.undo).visit_documents(self.store, hits, get_id, |index, document, _| {
            let address = document.and_then(|own| layout.locate_row(hits[index].document_id, own));
            addresses.push(address.expect("a hit's document must have a row"));
            Ok(())
        })?;
        Ok(addresses)
    }

    /// Returns the scores of `context.hits[page]`, of which a search that is not ranked has `hit_count`.
    pub(crate) fn score_page(
        &mut self,
        page: Range<usize>,
        hit_count: usize,
    ) -> Result<Vec<f64>, Interruption> {
        // The plan allows this function only for a KNN search, which has all its hits.
        let is_normalized = self.request.scoring.function == ScoreFunction::Bm25Normalized;
        let all_hits = if is_normalized {
            0..hit_count
        } else {
            page.clone()
        };
        let scores = self.score_hits(all_hits.clone())?;
        let max_score = scores.iter().copied().fold(0.0, f64::max);
        let scores = &scores[page.start - all_hits.start..][..page.len()];
        Ok(scores
            .iter()
            .map(|&own| self.scale_score(own, max_score))
            .collect())
    }

    fn scale_score(&self, score: f64, max_score: f64) -> f64 {
        /// The default of Redis.
        const TANH_DIVISOR: f64 = 4.0;
        match self.request.scoring.function {
            ScoreFunction::Bm25Tanh => libm::tanh(score / TANH_DIVISOR),
            ScoreFunction::Bm25Normalized if max_score > 0.0 => score / max_score,
            _ => score,
        }
    }

    fn score_hits(&mut self, page: Range<usize>) -> Result<Vec<f64>, Interruption> {
        /// A hit, its row twice, its index and its score.
        const HIT_BYTES: usize = 56;
        reserve_read_bytes(HIT_BYTES * page.len())?;
        let (scorer, hits) = (self.get_scorer(), self.context.hits[page].to_vec());
        let mut entries = Vec::from_iter(self.locate_hits(&hits)?.into_iter().zip(0_usize..));
        entries.sort_unstable_by_key(|(address, _)| (address.partition_index, address.row));
        let mut scores = vec![0.0; hits.len()];
        let mut partitions = Partitions::open_text_readers(self.store, self.plan)?;
        for entries in (entries.chunk_by(|a, b| a.0.get_segment_id() == b.0.get_segment_id()))
            .flat_map(|entries| entries.chunks(Scorer::MAX_ROW_COUNT))
        {
            let rows = Vec::from_iter(entries.iter().map(|(address, _)| address.row));
            let reader = partitions.get_reader(entries[0].0.partition_index)?;
            for (&(_, index), score) in entries.iter().zip(scorer.score_rows(reader, &rows)) {
                scores[index] = score;
            }
        }
        partitions.finish_reads()?;
        self.undo.read_new_steps()?;
        for (hit, score) in hits.iter().zip(&mut scores) {
            if let Some(document) = self.undo.find_replaced_document(hit.document_id) {
                *score = scorer.score_document(&document);
            }
        }
        Ok(scores)
    }

    /// Replaces `context.hits` by the documents of `rows`, which are in order but for the ties among
    /// documents without the row field. Only those with the given `ranks` are kept.
    fn list_ranked_hits(
        &mut self,
        rows: &top_rows::TopRows,
        ranks: Range<usize>,
    ) -> Result<(), Interruption> {
        let (layout, entries) = (self.plan.layout, rows.get_entries());
        let page = entries[ranks.clone()].iter();
        let nodes = Vec::from_iter(page.filter_map(|entry| entry.address.get_node()));
        let mut node_owners = self.find_node_owners(layout, nodes)?.into_iter();
        self.context.hits.clear();
        let mut first_rank = 0;
        for ties in entries.chunk_by(|left, right| rows.is_tied(left, right)) {
            let to_local = |rank: usize| rank.saturating_sub(first_rank).min(ties.len());
            let local_ranks = to_local(ranks.start)..to_local(ranks.end);
            first_rank += ties.len();
            let slot_ids = (ties.iter())
                .map(|tie| layout.get_slot_id(tie.address.partition_index, tie.address.row));
            let start = self.context.hits.len();
            if local_ranks.is_empty() {
                continue;
            } else if ties[0].address.get_node().is_some() {
                (self.context.hits).extend(node_owners.next().map(Hit::from_document_id));
            } else if rows.orders_ties_by_key || ties.len() == 1 {
                (self.context.hits).extend(slot_ids.map(Hit::from_document_id));
                if ties.len() > 1 {
                    self.sort_by_key(start..start + ties.len())?;
                }
                self.context.hits.truncate(start + local_ranks.end);
                self.context.hits.drain(start..start + local_ranks.start);
            } else {
                let document_ids = self.rank_by_key_hash(layout, slot_ids, local_ranks)?;
                (self.context.hits).extend(document_ids.into_iter().map(Hit::from_document_id));
            }
        }
        Ok(())
    }
}
