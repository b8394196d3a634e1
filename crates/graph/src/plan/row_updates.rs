//! Turns the choices of a batch into encoded rows.
//!
//! Each affected row is updated once, by one task: with its own choice or removal, with the links
//! back to the nodes that chose it, and with its ring link and state.

use super::audit::PinnedLink;
use super::batch::{Batch, Endpoint};
use super::links::{LinkChoice, WORKSPACE, Workspace};
use super::repair::LinkRemoval;
use super::row_draft::{RowDraft, list_columns};
use crate::delta::EncodedRows;
use crate::rows::Edit;
use rayon::prelude::*;

/// Rows that one task updates, if it must prune the full ones and if that was done ahead. Fewer take
/// less time than waking another thread for them.
const PRUNING_TASK_ROW_COUNT: usize = 128;
const PREPARED_TASK_ROW_COUNT: usize = 4096;
/// Rows that are prefetched together.
const PREFETCH_ROW_COUNT: usize = 32;
const MIN_PARALLEL_SORT_LENGTH: usize = 16384;

/// In the order in which a row's updates take effect.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Reason {
    OwnChoice,
    Removal,
    Backlink,
    PinnedLink,
    Edit,
}

/// A row, a [`Reason`] and an index into the list for that reason, in one integer that sorts so.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct RowUpdate(u64);

impl RowUpdate {
    const INDEX_BITS: u32 = 29;

    fn new(node: u32, reason: Reason, index: usize) -> Self {
        assert!(
            index < 1 << Self::INDEX_BITS,
            "index {index} must be below 2^29"
        );
        Self(u64::from(node) << 32 | (reason as u64) << Self::INDEX_BITS | index as u64)
    }

    fn get_node(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn get_reason(self) -> Reason {
        use Reason::*;
        [OwnChoice, Removal, Backlink, PinnedLink, Edit]
            [(self.0 as u32 >> Self::INDEX_BITS) as usize]
    }

    fn get_index(self) -> usize {
        self.0 as usize % (1 << Self::INDEX_BITS)
    }
}

#[derive(Default)]
pub struct RowChanges {
    /// Of distinct nodes, each of whose neighbors is offered a link back.
    pub choices: Vec<LinkChoice>,
    /// Of distinct nodes that have no choice.
    pub removals: Vec<LinkRemoval>,
    /// Of distinct sources.
    pub pinned_links: Vec<PinnedLink>,
    /// Ring links, followed by states.
    pub edits: Vec<Edit>,
}

impl RowChanges {
    /// Returns the rows of the delta, and what they add to the digest.
    pub fn encode_rows(&self, batch: &Batch<'_>) -> (Vec<EncodedRows>, u64) {
        let updates = self.list_updates();
        let groups: Vec<&[RowUpdate]> = updates
            .chunk_by(|left, right| left.get_node() == right.get_node())
            .collect();
        let encode_task = |groups: &[&[RowUpdate]], workspace: &mut Workspace| {
            let (rows, mut encoded_rows) = (&batch.graph.rows, EncodedRows::default());
            let (mut edits, mut digest_change) = (Vec::new(), 0_u64);
            for groups in groups.chunks(PREFETCH_ROW_COUNT) {
                for node in groups.iter().map(|updates| updates[0].get_node()) {
                    if (node as usize) < rows.get_capacity() {
                        rows.prefetch_links(node);
                    }
                }
                for updates in groups {
                    edits.clear();
                    self.list_row_edits(batch, updates, workspace, &mut edits);
                    for &edit in &edits {
                        digest_change =
                            digest_change.wrapping_add(rows.compute_digest_change(edit));
                    }
                    encoded_rows.push_row(&edits);
                }
            }
            (encoded_rows, digest_change)
        };
        let unprepared_choices =
            (self.choices.iter()).filter(|choice| choice.shrunk_rows.is_none());
        let unprepared_row_count: usize = unprepared_choices
            .map(|choice| choice.neighbors.len())
            .sum();
        let task_row_count = match unprepared_row_count <= PRUNING_TASK_ROW_COUNT {
            true => PREPARED_TASK_ROW_COUNT,
            false => PRUNING_TASK_ROW_COUNT,
        };
        let (parts, digest_changes): (_, Vec<u64>) = (groups.par_chunks(task_row_count))
            .map(|groups| WORKSPACE.with_borrow_mut(|workspace| encode_task(groups, workspace)))
            .unzip();
        (parts, digest_changes.into_iter().fold(0, u64::wrapping_add))
    }

    fn list_updates(&self) -> Vec<RowUpdate> {
        let mut updates = Vec::new();
        for (index, choice) in self.choices.iter().enumerate() {
            updates.push(RowUpdate::new(choice.node.node, Reason::OwnChoice, index));
            let neighbors = choice.neighbors.iter();
            updates.extend(
                neighbors.map(|target| RowUpdate::new(target.node, Reason::Backlink, index)),
            );
        }
        for (index, removal) in self.removals.iter().enumerate() {
            updates.push(RowUpdate::new(removal.node, Reason::Removal, index));
        }
        for (index, link) in self.pinned_links.iter().enumerate() {
            updates.push(RowUpdate::new(link.source, Reason::PinnedLink, index));
        }
        for (index, edit) in self.edits.iter().enumerate() {
            updates.push(RowUpdate::new(edit.node, Reason::Edit, index));
        }
        match updates.len() < MIN_PARALLEL_SORT_LENGTH {
            true => updates.sort_unstable(),
            false => updates.par_sort_unstable(),
        }
        updates
    }

    /// Appends the edits for `updates`, which are all those of one row.
    fn list_row_edits(
        &self,
        batch: &Batch<'_>,
        updates: &[RowUpdate],
        workspace: &mut Workspace,
        edits: &mut Vec<Edit>,
    ) {
        let link_update_count =
            updates.partition_point(|update| update.get_reason() != Reason::Edit);
        let (link_updates, other_updates) = updates.split_at(link_update_count);
        match link_updates {
            [] => {}
            [update] if update.get_reason() == Reason::Removal => {
                let LinkRemoval { node, column_mask } = self.removals[update.get_index()];
                let create_edit = |column| Edit::new_link(node, column as u8, None);
                edits.extend(list_columns(column_mask).map(create_edit));
            }
            _ => self.list_link_edits(batch, link_updates, workspace, edits),
        }
        edits.extend((other_updates.iter()).map(|update| self.edits[update.get_index()]));
    }

    #[inline(always)]
    fn list_link_edits(
        &self,
        batch: &Batch<'_>,
        updates: &[RowUpdate],
        workspace: &mut Workspace,
        edits: &mut Vec<Edit>,
    ) {
        let node = match updates[0].get_reason() {
            Reason::OwnChoice => self.choices[updates[0].get_index()].node,
            _ => Endpoint::from_stored(updates[0].get_node()),
        };
        let mut draft = RowDraft::load_row(&batch.graph.rows, node, &mut workspace.added_links);
        for update in updates {
            let index = update.get_index();
            match update.get_reason() {
                Reason::OwnChoice => {
                    draft.check_pinned_link(batch);
                    draft.replace_links(&self.choices[index].neighbors);
                }
                Reason::Removal => draft.remove_links(self.removals[index].column_mask),
                Reason::Backlink => draft.add_link(self.choices[index].node),
                Reason::PinnedLink => draft.pin_link(batch, self.pinned_links[index].target),
                Reason::Edit => {}
            }
        }
        if let [update] = updates
            && update.get_reason() != Reason::PinnedLink
            && draft.is_overfull()
            && let Some(shrunk_row) = (self.choices[update.get_index()]
                .shrunk_rows
                .iter()
                .flatten())
            .find(|shrunk_row| shrunk_row.node == node.node)
        {
            draft.repeat_shrinking(shrunk_row);
        }
        if draft.is_overfull() {
            draft.shrink_row(batch, &mut workspace.pruner, &mut workspace.neighbors);
        }
        draft.list_edits(edits);
    }
}
