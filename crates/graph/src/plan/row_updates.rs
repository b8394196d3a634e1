//! Turns the choices of a batch into encoded rows.
//!
//! Each affected row is updated once, by one task: with its own choice or removal, with the links
//! back to the nodes that chose it, and with its ring link and state.

use super::PlanEffort;
use super::audit::PinnedLink;
use super::batch::{Endpoint, GraphBatch};
use super::links::{Link, LinkChoice, WORKSPACE, Workspace};
use super::repair::LinkRemoval;
use super::row_draft::RowDraft;
use crate::config::MAX_ROW_WIDTH;
use crate::delta::EncodedRows;
use crate::rows::Edit;
use rayon::prelude::*;
use vecgraft_distance::run_vectorized;
use vecgraft_memory::prefetch_cache_line;

/// About 40 µs of work, if the full rows must be pruned and if that was done ahead.
const MIN_TASK_UPDATE_COUNTS: [usize; 2] = [24, 128];
/// About 3 ms of work if the full rows were pruned ahead. The caller sorts fewer updates alone, too.
const MAX_SERIAL_UPDATE_COUNT: usize = 1 << 14;
const MAX_TASKS_PER_THREAD: usize = 4;
/// Rows that are prefetched together.
const PREFETCH_ROW_COUNT: usize = 32;

/// In the order in which a row's updates take effect.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Reason {
    Removal,
    OwnChoice,
    /// Its index is that of the choice times `MAX_ROW_WIDTH`, plus that of the link.
    Backlink,
    PinnedLink,
    Edit,
}

/// A row, a [`Reason`] and an index into the list for that reason, in one integer that sorts so.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct PackedRowUpdate(u64);

impl PackedRowUpdate {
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
        [Removal, OwnChoice, Backlink, PinnedLink, Edit]
            [(self.0 as u32 >> Self::INDEX_BITS) as usize]
    }

    fn get_index(self) -> usize {
        self.0 as usize % (1 << Self::INDEX_BITS)
    }
}

#[derive(Default)]
pub struct LinkChanges<'a> {
    /// Of distinct nodes, each of whose neighbors is offered a link back.
    pub choices: Vec<LinkChoice<'a>>,
    /// Of distinct nodes that are no inserts.
    pub removals: Vec<LinkRemoval>,
    /// Of distinct sources.
    pub pinned_links: Vec<PinnedLink>,
    /// Ring links, followed by states.
    pub edits: Vec<Edit>,
}

/// Splits `items`, which are sorted by node, into slices of whole rows and of at least `min_length`.
pub fn split_into_tasks<Item: Sync>(
    mut items: &[Item],
    min_length: usize,
    get_node: fn(&Item) -> u32,
) -> impl IndexedParallelIterator<Item = &[Item]> {
    let mut tasks = Vec::new();
    while items.len() >= 2 * min_length {
        let last_node = get_node(&items[min_length]);
        let length = items.partition_point(|item| get_node(item) <= last_node);
        tasks.extend(items.split_off(..length));
    }
    tasks.push(items);
    tasks.into_par_iter().with_max_len(1)
}

/// Consecutive rows of a delta.
#[derive(Default)]
pub struct DeltaPart {
    pub rows: EncodedRows,
    pub edits: Vec<Edit>,
    pub digest_change: u64,
}

impl LinkChanges<'_> {
    pub fn encode_rows(&self, batch: &GraphBatch<'_>, effort: PlanEffort) -> Vec<DeltaPart> {
        let updates = self.list_updates(batch);
        let max_task_count = MAX_TASKS_PER_THREAD * rayon::current_num_threads();
        let task_length = match effort {
            PlanEffort::Serial if updates.len() <= MAX_SERIAL_UPDATE_COUNT => {
                MAX_SERIAL_UPDATE_COUNT
            }
            _ => MIN_TASK_UPDATE_COUNTS[usize::from(effort != PlanEffort::Unhinted)]
                .max(updates.len() / max_task_count),
        };
        let encode_task = |updates| {
            WORKSPACE.with_borrow_mut(|workspace| {
                run_vectorized(
                    #[inline(always)]
                    || self.encode_part(batch, updates, workspace),
                )
            })
        };
        split_into_tasks(&updates, task_length, |update| update.get_node())
            .map(encode_task)
            .collect()
    }

    #[inline(always)]
    fn encode_part(
        &self,
        batch: &GraphBatch<'_>,
        updates: &[PackedRowUpdate],
        workspace: &mut Workspace,
    ) -> DeltaPart {
        let mut part = DeltaPart::default();
        part.edits.reserve(2 * updates.len());
        let (mut later_updates, mut prefetched_count) = (updates.chunks(PREFETCH_ROW_COUNT), 0);
        for updates in updates.chunk_by(|left, right| left.get_node() == right.get_node()) {
            while prefetched_count < updates.len() {
                for update in later_updates.next().unwrap_or_default() {
                    batch.base.prefetch_links(update.get_node());
                    if update.get_reason() == Reason::Backlink {
                        let (_, link) = self.get_backlink(update.get_index());
                        prefetch_cache_line(std::ptr::from_ref(&link.dropped_links).cast());
                    }
                }
                prefetched_count += PREFETCH_ROW_COUNT;
            }
            prefetched_count -= updates.len();
            let start = part.edits.len();
            self.list_row_edits(batch, updates, workspace, &mut part.edits);
            let digest_change = batch.base.compute_digest_change(&part.edits[start..]);
            part.digest_change = part.digest_change.wrapping_add(digest_change);
            part.rows.push_row(&part.edits[start..]);
        }
        part
    }

    /// Returns the link of a [`Reason::Backlink`] with its source.
    #[inline(always)]
    fn get_backlink(&self, index: usize) -> (Endpoint, &Link) {
        let choice = &self.choices[index / MAX_ROW_WIDTH];
        (choice.node, &choice.links[index % MAX_ROW_WIDTH])
    }

    fn list_updates(&self, batch: &GraphBatch<'_>) -> Vec<PackedRowUpdate> {
        let link_count = self.choices.len() * batch.graph.config.row_width;
        let mut updates = Vec::with_capacity(link_count + self.removals.len() + self.edits.len());
        for (index, choice) in self.choices.iter().enumerate() {
            updates.push(PackedRowUpdate::new(
                choice.node.node,
                Reason::OwnChoice,
                index,
            ));
            for (link, index) in choice.links.iter().zip(index * MAX_ROW_WIDTH..) {
                updates.push(PackedRowUpdate::new(
                    link.target.node,
                    Reason::Backlink,
                    index,
                ));
            }
        }
        for (index, removal) in self.removals.iter().enumerate() {
            updates.push(PackedRowUpdate::new(removal.node, Reason::Removal, index));
        }
        for (index, link) in self.pinned_links.iter().enumerate() {
            updates.push(PackedRowUpdate::new(link.source, Reason::PinnedLink, index));
        }
        for (index, edit) in self.edits.iter().enumerate() {
            updates.push(PackedRowUpdate::new(edit.node, Reason::Edit, index));
        }
        match updates.len() <= MAX_SERIAL_UPDATE_COUNT {
            true => updates.sort_unstable(),
            false => updates.par_sort_unstable(),
        }
        updates
    }

    /// Appends the edits for `updates`, which are all those of one row.
    #[inline(always)]
    fn list_row_edits(
        &self,
        batch: &GraphBatch<'_>,
        updates: &[PackedRowUpdate],
        workspace: &mut Workspace,
        edits: &mut Vec<Edit>,
    ) {
        let link_update_count =
            updates.partition_point(|update| update.get_reason() != Reason::Edit);
        let (link_updates, other_updates) = updates.split_at(link_update_count);
        if !link_updates.is_empty() {
            self.list_link_edits(batch, link_updates, workspace, edits);
        }
        edits.extend((other_updates.iter()).map(|update| self.edits[update.get_index()]));
    }

    #[inline(always)]
    fn list_link_edits(
        &self,
        batch: &GraphBatch<'_>,
        updates: &[PackedRowUpdate],
        workspace: &mut Workspace,
        edits: &mut Vec<Edit>,
    ) {
        let node = match updates[0].get_reason() {
            Reason::OwnChoice => self.choices[updates[0].get_index()].node,
            _ => Endpoint::from_stored(updates[0].get_node()),
        };
        let mut draft = RowDraft::load_row(batch, node, &mut workspace.added_links);
        for update in updates {
            let index = update.get_index();
            match update.get_reason() {
                Reason::Removal => {
                    if !draft.remove_unchanged_links(self.removals[index].links) {
                        draft
                            .remove_links(draft.row.find_links(|target| batch.is_expiring(target)));
                    }
                }
                Reason::OwnChoice => {
                    let targets = self.choices[index].links.iter().map(|link| link.target);
                    if node.insert_index.is_some() {
                        draft.remove_links(u64::MAX);
                        draft.replace_links(targets);
                    } else {
                        for target in targets {
                            draft.add_link(target);
                        }
                    }
                }
                Reason::Backlink => {
                    let (source, link) = self.get_backlink(index);
                    if !draft.remove_unchanged_links(link.dropped_links) || link.has_backlink {
                        draft.add_link(source);
                    }
                }
                Reason::PinnedLink => draft.pin_link(batch, self.pinned_links[index].target),
                Reason::Edit => {}
            }
        }
        if draft.is_overfull() {
            draft.shrink_row(batch, &mut workspace.pruner, &mut workspace.neighbors);
        }
        draft.list_edits(edits);
    }
}
