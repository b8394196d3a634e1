//! Turns what the current filter index says about the nodes of a KNN clause into what it said at the
//! pinned position.

use crate::plan::SearchPlan;
use crate::range::RangeMatches;
use crate::view::PartitionReader;
use crate::{Interruption, Search};
use roaring::RoaringBitmap;
use vecgraft_filter::{CountCorrection, IndexReader, get_segment_rows};
use vecgraft_model::{IndexDefinition, NodeId, TableId};
use vecgraft_state::Store;
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::{ReadError, UndoReader};
use vecgraft_state::pinned_index::PinnedTable;

pub(crate) struct PinnedMatches<'a> {
    table: &'a PinnedTable,
    table_id: TableId,
    plan: &'a SearchPlan,
    definition: &'a IndexDefinition,
    /// The nodes whose documents have changed in the first `step_count` steps, and those that matched.
    changed_nodes: RoaringBitmap,
    matching_nodes: RoaringBitmap,
    step_count: usize,
}

impl<'a> Search<'a> {
    /// Returns `None` if the graphs are not pinned.
    pub(crate) fn pin_matches(&self, table_id: TableId) -> Option<PinnedMatches<'a>> {
        Some(PinnedMatches {
            table: self.pinned_index?.find_table(table_id)?,
            table_id,
            plan: self.plan,
            definition: &self.index.definition,
            changed_nodes: RoaringBitmap::new(),
            matching_nodes: RoaringBitmap::new(),
            step_count: 0,
        })
    }
}

impl PinnedMatches<'_> {
    pub fn get_segment_count(&self) -> usize {
        self.table.segment_count
    }

    /// Call it after an evaluation of the filter index, and before correcting its result.
    pub fn read_changes(
        &mut self,
        undo: &mut UndoReader,
        ranges: &[RangeMatches],
    ) -> Result<(), ReadError> {
        undo.read_new_steps()?;
        for (_, document) in undo.list_changes_after(&mut self.step_count) {
            if let Some(node) = document.find_node_id(self.table_id) {
                let is_in_range = |index: usize| {
                    (document.find_node_id(self.plan.clauses[index].table.id))
                        .is_some_and(|node| ranges[index].nodes.contains(node.0))
                };
                self.changed_nodes.insert(node.0);
                if (self.plan.filter).matches_fields(self.definition, &document, is_in_range) {
                    self.matching_nodes.insert(node.0);
                }
            }
        }
        Ok(())
    }

    fn is_unchanged(&self, node: NodeId) -> bool {
        !self.changed_nodes.contains(node.0) && self.table.graph.is_live(node)
    }

    /// Corrects `matches`, which the filter index has retained of `nodes`.
    pub fn correct_retained(&self, nodes: &[NodeId], matches: &mut Vec<NodeId>) {
        if self.step_count > 0 {
            let mut current_matches = std::mem::take(matches).into_iter().peekable();
            matches.extend(nodes.iter().filter(|&node| {
                current_matches.next_if_eq(node).is_some() && self.is_unchanged(*node)
                    || self.matching_nodes.contains(node.0)
            }));
        }
    }

    /// Corrects `matches[start..]`, which are the ascending matches of one segment.
    pub fn correct_segment(&self, segment_index: usize, matches: &mut Vec<NodeId>, start: usize) {
        if self.step_count > 0 {
            let current_matches = matches.split_off(start).into_iter();
            matches.extend(current_matches.filter(|&node| self.is_unchanged(node)));
            matches
                .extend((self.matching_nodes.range(get_segment_rows(segment_index))).map(NodeId));
            matches[start..].sort();
        }
    }

    /// Returns the estimate that the filter index gave at the position.
    pub fn estimate_match_count(
        &self,
        store: &Store,
        undo: &mut UndoReader,
        ranges: &[RangeMatches],
    ) -> Result<f64, Interruption> {
        let add_documents =
            |undo: &mut UndoReader,
             ids: &[DocumentId],
             correction: &mut CountCorrection,
             (change, partial_id): (i64, Option<DocumentId>)| {
                undo.visit_documents(store, ids, DocumentId::clone, |index, document, _| {
                    if let Some(document) = document
                        && let Some(node) = document.find_node_id(self.table_id)
                    {
                        let includes_terms = Some(ids[index]) != partial_id;
                        correction.add_document(
                            self.definition,
                            node.0,
                            &document,
                            change,
                            includes_terms,
                        );
                    }
                    Ok(())
                })
            };
        let reader = &mut PartitionReader::open_reader(store, self.plan, ranges)?;
        let member_count = self.table.graph.get_version().get_counts().live_count;
        let index_size = (self.table.segment_count, u64::from(member_count));
        let estimate = (self.plan.filter).estimate_corrected_count(
            reader,
            index_size,
            |reader, correction| {
                undo.read_new_steps()?;
                if undo.has_changes() {
                    let (counted, mut result) = (&mut reader.state.pin_keyspace(), Ok(()));
                    let partial_document = reader.state.find_partial_document(self.table_id);
                    for &row in partial_document.iter().flat_map(|(_, rows)| rows) {
                        correction.subtract_postings(reader, row);
                    }
                    let partial_id = partial_document.map(|(document_id, _)| document_id);
                    reader.run_unlocked(|| {
                        let ids = Vec::from_iter(undo.list_changes().map(|(id, _)| id));
                        result = add_documents(undo, &ids, correction, (1, None)).and_then(|()| {
                            add_documents(counted, &ids, correction, (-1, partial_id))
                        });
                    });
                    result?;
                }
                Ok::<_, ReadError>(())
            },
        )?;
        Ok(estimate)
    }
}
