//! Turns a proposal into the answer at the pinned position.
//!
//! A document that has not changed since that position had the same fields and the same node
//! throughout, and a node's vector is overwritten only after its document has changed. So what the
//! proposal says about it is exact. Every other document is examined anew, as it was then.
//! If the graphs are pinned, a vector clause has seen those too, and only its own nodes count.

use crate::changed_rows::is_member;
use crate::order::compute_sort_key;
use crate::projection::ScoreColumn;
use crate::selection::Selection;
use crate::source::measure_changed_vectors;
use crate::view::RowLayout;
use crate::{Collector, Hit, Interruption, Search};
use roaring::RoaringBitmap;
use std::ops::Range;
use vecgraft_model::{SCORE_FIELD, ScoreUse, SearchResponse};
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::ReadError;

pub(crate) enum Proposal {
    Nearest {
        neighbor_count: usize,
        /// Matches beyond this distance may be missing. `None` if all matches were proposed.
        max_distance: Option<f32>,
    },
    Selection(Box<Selection>),
}

/// Collects the count and one page of hits.
impl Collector for SearchResponse {
    fn collect_matches(
        &mut self,
        search: &mut Search,
        proposal: Proposal,
    ) -> Result<(), Interruption> {
        self.position = search.position;
        let request = search.request;
        let (page, mut scores);
        match proposal {
            Proposal::Selection(selection) if search.plan.is_ranked => {
                let ranks = request.offset..request.offset.saturating_add(request.limit);
                scores = search.rank_matches(Some(&selection.matches), ranks)?;
                (page, self.total_count) = (0..scores.len(), selection.matches.count_rows() as u64);
            }
            proposal => {
                ((page, self.total_count), scores) = (search.order_hits(proposal)?, Vec::new());
                if search.plan.scorer.is_some() {
                    scores = search.score_page(page.clone(), self.total_count as usize)?;
                }
            }
        }
        let column = (request.scoring.usage == ScoreUse::Field).then(|| ScoreColumn {
            name: SCORE_FIELD,
            scores: scores.iter().copied().map(Some).collect(),
        });
        self.scores = (request.scoring.usage == ScoreUse::Reply).then_some(scores);
        Ok(search.write_hits(page, column.as_slice(), self)?)
    }
}

impl Search<'_> {
    /// `context.changed_ids` holds the documents that the graphs lacked when the attempt began.
    pub(crate) fn resolve_proposal(
        &mut self,
        layout: RowLayout,
        proposal: &mut Proposal,
    ) -> Result<(), Interruption> {
        drop(self.undo.lock_state(self.store)?);
        if let Proposal::Selection(selection) = proposal {
            selection.remove_changed_rows(self.undo, self.catalog);
        }
        let changed_ids = &mut self.context.changed_ids;
        match (&*proposal, self.pinned_index.and(self.plan.clauses.last())) {
            _ if !self.undo.has_changes() => {}
            // The other changed documents were not proposed, so they are no hits.
            (Proposal::Nearest { .. }, Some(clause)) => {
                let nodes = self.context.neighbors.iter().map(|neighbor| neighbor.node);
                let labels = Vec::from_iter(nodes.map(|node| (node, clause.table.get_label(node))));
                drop(self.undo.lock_state(self.store)?);
                let hit_ids = self.context.hits.iter().map(|hit| hit.document_id);
                changed_ids.extend(hit_ids.filter(|&id| self.undo.is_changed(id)));
                let changed_nodes = (labels.into_iter())
                    .filter(|(_, label)| label.is_none_or(|id| self.undo.is_changed(id)))
                    .map(|(node, _)| node);
                changed_ids.extend(self.undo.list_old_labels(clause.table.id, changed_nodes));
            }
            _ => changed_ids.extend(self.undo.list_changes().map(|(document_id, _)| document_id)),
        }
        if !changed_ids.is_empty() {
            changed_ids.sort_unstable();
            changed_ids.dedup();
            self.measure_changes()?;
            self.decide_changes(layout, proposal)?;
        }
        // A node with a damaged vector file answers no vector search until it has been repaired.
        let mut tables = self.plan.clauses.iter().map(|clause| &clause.table);
        if let Some(damage) = tables.find_map(|table| table.vectors.get_damage()) {
            return Err(damage.into());
        }
        Ok(())
    }

    /// Fills `context.changed_distances`.
    fn measure_changes(&mut self) -> Result<(), ReadError> {
        let context = &mut *self.context;
        let change_count = context.changed_ids.len();
        context.changed_distances.clear();
        (context.changed_distances).resize(self.plan.clauses.len() * change_count, None);
        let mut change_indexes = Vec::with_capacity(change_count);
        for (clause_index, clause) in self.plan.clauses.iter().enumerate() {
            context.set_exact_query(clause);
            context.node_slots.clear();
            change_indexes.clear();
            let (ids, table) = (&context.changed_ids, &*clause.table);
            let neighbors;
            let proposed_nodes = match self.ranges.get(clause_index) {
                Some(range) => &range.nodes,
                None => {
                    let nodes = context.neighbors.iter().map(|neighbor| neighbor.node.0);
                    neighbors = RoaringBitmap::from_iter(nodes);
                    &neighbors
                }
            };
            (self.undo).visit_documents(
                self.store,
                ids,
                DocumentId::clone,
                |index, document, _| {
                    if let Some(node_slot) =
                        document.and_then(|document| document.find_node_slot(table.id))
                        && (self.pinned_index.is_none() || proposed_nodes.contains(node_slot.0))
                    {
                        context.node_slots.push(node_slot);
                        change_indexes.push(index);
                    }
                    Ok(())
                },
            )?;
            let (node_slots, distances) = (&context.node_slots, &mut context.distances);
            let (query, buffer) = (&context.exact_query, &mut context.vector_buffer);
            distances.resize(node_slots.len(), 0.0);
            measure_changed_vectors(
                self.store, self.undo, clause, query, node_slots, buffer, distances,
            )?;
            for (index, &distance) in change_indexes.iter().zip(&*distances) {
                context.changed_distances[clause_index * change_count + index] = Some(distance);
            }
        }
        Ok(())
    }

    /// Replaces what `proposal`, `ranges` and `context.hits` say about `context.changed_ids`.
    fn decide_changes(
        &mut self,
        layout: RowLayout,
        proposal: &mut Proposal,
    ) -> Result<(), ReadError> {
        let (context, plan, index) = (&mut *self.context, self.plan, self.index);
        let changed_ids = &context.changed_ids;
        (context.hits).retain(|hit| changed_ids.binary_search(&hit.document_id).is_err());
        let range_clauses = plan.filter.get_ranges();
        let mut candidates = Vec::new();
        for (change_index, &document_id) in changed_ids.iter().enumerate() {
            let get_distance = |clause_index| {
                context.changed_distances[clause_index * changed_ids.len() + change_index]
            };
            for (range_index, range) in self.ranges.iter_mut().enumerate() {
                let radius = range_clauses[range_index].radius;
                let distance = get_distance(range_index).filter(|&distance| {
                    plan.clauses[range_index].compute_score(distance) <= radius
                });
                match distance {
                    Some(distance) => range.distances.insert(document_id, distance),
                    None => range.distances.remove(&document_id),
                };
            }
            let distance = match proposal {
                Proposal::Nearest { max_distance, .. } => get_distance(range_clauses.len())
                    .filter(|&distance| max_distance.is_none_or(|limit| distance <= limit)),
                Proposal::Selection(_) => Some(0.0),
            };
            candidates.extend(distance.map(|distance| Hit {
                document_id,
                distance,
            }));
        }
        let (ranges, get_id) = (&self.ranges, |hit: &Hit| hit.document_id);
        (self.undo).visit_document_copies(self.store, &candidates, get_id, |hit_index, document| {
            let hit = candidates[hit_index];
            let is_in_range =
                |range_index: usize| ranges[range_index].distances.contains_key(&hit.document_id);
            let is_match = is_member(self.catalog, index.id, document)
                && (plan.filter).matches_fields(&index.definition, &document, is_in_range);
            let is_listed = match (&mut *proposal, layout.locate_row(hit.document_id, document)) {
                (Proposal::Selection(selection), Some(address)) => {
                    selection.matches.set_row(address, is_match);
                    let compute_key =
                        || compute_sort_key(plan.sort_plan, index, hit, ranges, document);
                    (selection.shortlist.as_mut()).is_some_and(|shortlist| {
                        shortlist.decide_row(address, is_match.then(compute_key))
                    })
                }
                _ => is_match,
            };
            context.hits.extend(is_listed.then_some(hit));
        })
    }

    /// Sorts `context.hits`, and returns the hits of the page and the total.
    pub(crate) fn order_hits(
        &mut self,
        proposal: Proposal,
    ) -> Result<(Range<usize>, u64), Interruption> {
        let hit_count = self.context.hits.len();
        let (mut offset, limit) = (self.request.offset, self.request.limit);
        let mut page_end = offset.saturating_add(limit);
        let (ordered_count, total_count) = match proposal {
            Proposal::Nearest {
                neighbor_count,
                max_distance,
            } => {
                if max_distance.is_some() && hit_count < neighbor_count {
                    return Err(Interruption::Restart);
                }
                let total_count = hit_count.min(neighbor_count);
                self.sort_by_distance(total_count)?;
                if self.plan.sort_plan.is_some() {
                    self.sort_by_plan(offset, total_count)?;
                }
                (total_count, total_count)
            }
            Proposal::Selection(selection) => {
                let total_count = selection.matches.count_rows();
                let Some(shortlist) = &selection.shortlist else {
                    let page = self.list_unsorted_page(self.plan.layout, *selection)?;
                    return Ok((page, total_count as u64));
                };
                let skipped_count = shortlist.skipped_rows.count_rows();
                if skipped_count > offset || skipped_count + hit_count < page_end.min(total_count) {
                    return Err(Interruption::Restart);
                }
                (offset, page_end) = (offset - skipped_count, page_end - skipped_count);
                self.sort_by_plan(offset, hit_count)?;
                (hit_count, total_count)
            }
        };
        let page = offset.min(ordered_count)..page_end.min(ordered_count);
        Ok((page, total_count as u64))
    }
}
