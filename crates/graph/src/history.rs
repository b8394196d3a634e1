//! Earlier versions of a graph, for searches that began before later deltas.
//!
//! The versions form a linked list. A search holds the one at which it began, and thereby the cells
//! and codes that all later deltas have replaced. A version that no search holds is freed.
//!
//! Invariant: a step is appended, or the list is ended, before any cell is written. So a search that
//! reads a cell and then the list knows the value that the cell had at its version.

use crate::cells::CellId;
use crate::codes::CodeTable;
use crate::delta::Delta;
use crate::fine::ReplacedSlots;
use crate::graph::View;
use crate::old_links::{MergedLinks, OldLinkRange, OldLinks};
use crate::rows::{Edit, FREE, LIVE, STATE_COLUMN};
use crate::{Graph, SlotCounts};
use hashbrown::HashMap;
use std::cell::{RefCell, RefMut};
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize, fence};
use std::sync::{Arc, OnceLock};
use vecgraft_distance::CodeLine;
use vecgraft_memory::reply_budget::run_unmetered;
use vecgraft_model::SlotIndex;

/// One lookup in a step takes about as long as merging this many of its links.
const MERGED_LINKS_PER_LOOKUP: usize = 4;

static REPLACED_LINK_COUNT: AtomicU64 = AtomicU64::new(0);

/// The graph after one delta.
#[derive(Default)]
pub struct GraphVersion {
    pub(crate) view: Arc<View>,
    /// `None` if the list ends here.
    next_step: OnceLock<Option<Step>>,
}

/// What one delta has replaced.
struct Step {
    /// It omits the rows of free slots, which are empty and unreachable.
    old_links: OldLinks,
    old_states: Vec<(u32, u8)>,
    /// The live nodes that it has moved, relocated or deleted, and their cells.
    old_cells: Vec<(u32, CellId)>,
    /// The slots that later records can overwrite, and their codes under the preceding view.
    freed_nodes: Vec<u32>,
    freed_codes: Vec<CodeLine>,
    /// Empty without fine codes.
    replaced_slots: ReplacedSlots,
    next_version: Arc<GraphVersion>,
    _charge: ByteCharge,
}

/// What the edits of one range of nodes will replace.
pub(crate) struct OldRows {
    links: OldLinkRange,
    states: Vec<(u32, u8)>,
    freed_nodes: Vec<u32>,
}

/// Counts the bytes of the steps that searches hold.
#[derive(Clone, Default)]
pub struct HistoryBytes(Arc<AtomicUsize>);

impl HistoryBytes {
    pub fn get_count(&self) -> usize {
        self.0.load(Relaxed)
    }
}

struct ByteCharge(HistoryBytes, usize);

impl Drop for ByteCharge {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

/// Frees a long list without recursion. The search that frees it was not charged for it.
impl Drop for GraphVersion {
    fn drop(&mut self) {
        let mut step = self.next_step.take().flatten();
        run_unmetered(move || {
            while let Some(mut version) = step.and_then(|step| Arc::into_inner(step.next_version)) {
                step = version.next_step.take().flatten();
            }
        });
    }
}

impl GraphVersion {
    /// Returns how many links the deltas of all graphs of this process have replaced.
    pub fn count_replaced_links() -> u64 {
        REPLACED_LINK_COUNT.load(Relaxed)
    }

    fn new(view: Arc<View>) -> Arc<Self> {
        let next_step = OnceLock::new();
        Arc::new(Self { view, next_step })
    }

    fn get_step(&self) -> Option<&Step> {
        self.next_step.get()?.as_ref()
    }

    pub fn get_counts(&self) -> SlotCounts {
        self.view.header.counts
    }

    /// Lists the fine codes that each later delta has replaced, oldest first.
    pub(crate) fn list_replaced_slots(&self) -> impl Iterator<Item = &ReplacedSlots> {
        std::iter::successors(self.get_step(), |step| step.next_version.get_step())
            .map(|step| &step.replaced_slots)
    }

    /// Lists the slots that the next delta has freed.
    pub fn list_freed_slots(&self) -> impl Iterator<Item = SlotIndex> {
        (self.get_step().into_iter())
            .flat_map(|step| step.freed_nodes.iter().copied().map(SlotIndex))
    }
}

impl Graph {
    /// Returns the version that a search pins. It precedes the rows between `apply_unpublished` and
    /// `publish_version`.
    pub fn get_version(&self) -> Arc<GraphVersion> {
        self.version.load_full()
    }

    /// Makes searches pin the result of the last `apply_unpublished`. Returns the preceding version.
    pub fn publish_version(&self) -> Option<Arc<GraphVersion>> {
        let next_version = self.version.load().get_step()?.next_version.clone();
        Some(self.version.swap(next_version))
    }

    /// Makes running searches lose their versions, and so keeps later steps out of their reach.
    pub fn restart_history(&self) {
        self.end_history();
        self.store_view(self.view.load_full());
    }

    /// Call it before a change that has no step, and `store_view` after it.
    pub(crate) fn end_history(&self) {
        self.publish_version();
        self.version.load().next_step.get_or_init(|| None);
        fence(Release);
    }

    /// Starts a new list at `view`.
    pub(crate) fn store_view(&self, view: Arc<View>) {
        self.version.store(GraphVersion::new(view.clone()));
        self.view.store(view);
    }

    /// `edits` ascend by node.
    pub(crate) fn read_old_rows(&self, edits: &[Edit]) -> OldRows {
        const PREFETCH_DISTANCE: usize = 32;
        let rows = &self.rows;
        let (mut links, mut states) = (Vec::with_capacity(edits.len()), Vec::new());
        let (mut freed_nodes, mut later_edits) = (Vec::new(), edits.iter().skip(PREFETCH_DISTANCE));
        for edits in edits.chunk_by(|left, right| left.node == right.node) {
            (later_edits.by_ref().take(edits.len())).for_each(|&edit| rows.prefetch_cell(edit));
            let (node, words) = (edits[0].node, rows.get_words(edits[0].node));
            let read_link = |column: u8| Edit {
                node,
                column,
                value: words[usize::from(column)].load(Relaxed),
            };
            if let Some(state_edit) = edits.iter().rfind(|edit| edit.column == STATE_COLUMN) {
                states.push((node, rows.get_state(node)));
                if rows.get_state(node) == FREE {
                    continue;
                }
                if state_edit.frees_slot() {
                    links.extend((0..rows.get_width() as u8).map(read_link));
                    freed_nodes.push(node);
                    continue;
                }
            }
            for edit in edits.iter().filter(|edit| edit.column != STATE_COLUMN) {
                links.push(read_link(edit.column));
            }
        }
        OldRows {
            links: OldLinkRange::new(links),
            states,
            freed_nodes,
        }
    }

    /// Saves what `delta` will replace, whose edits have the ascending `ranges`. `next_view` is the view
    /// after it.
    pub(crate) fn append_step(
        &self,
        delta: &Delta,
        ranges: Vec<OldRows>,
        relocated_nodes: &[u32],
        next_view: Arc<View>,
        bytes: &HistoryBytes,
    ) {
        let (version, mut freed_codes) = (self.version.load(), Vec::new());
        let old_states = Vec::from_iter(ranges.iter().flat_map(|own| &own.states).copied());
        let freed_nodes = Vec::from_iter(ranges.iter().flat_map(|own| &own.freed_nodes).copied());
        let old_links = OldLinks::new(ranges.into_iter().map(|own| own.links));
        if let Some(codes) = &version.view.codes {
            (freed_nodes.iter())
                .for_each(|&node| freed_codes.extend_from_slice(codes.get_code(node)));
        }
        let replaced_slots =
            (version.view.find_fine_table()).map_or_else(Default::default, |table| {
                ReplacedSlots::copy_slots(
                    table,
                    &version.view,
                    &delta.preamble.header,
                    &freed_nodes,
                )
            });
        let moved_nodes = (delta.cell_changes.assignments.iter().map(|&(node, _)| node))
            .chain(old_states.iter().map(|&(node, _)| node))
            .chain(relocated_nodes.iter().copied())
            .filter(|&node| self.rows.is_live(node) && self.get_cell_members().is_some());
        let old_cells = Vec::from_iter(moved_nodes.map(|node| (node, self.cells.get_cell(node))));
        let byte_count = size_of::<(GraphVersion, View)>()
            + old_links.get_memory_bytes()
            + size_of_val(&old_states[..])
            + size_of_val(&old_cells[..])
            + size_of_val(&freed_nodes[..])
            + size_of_val(&freed_codes[..])
            + replaced_slots.get_memory_bytes();
        bytes.0.fetch_add(byte_count, Relaxed);
        REPLACED_LINK_COUNT.fetch_add(old_links.get_link_count() as u64, Relaxed);
        let step = Step {
            old_links,
            old_states,
            old_cells,
            freed_nodes,
            freed_codes,
            replaced_slots,
            next_version: GraphVersion::new(next_view),
            _charge: ByteCharge(bytes.clone(), byte_count),
        };
        let result = version.next_step.set(Some(step));
        assert!(result.is_ok(), "the preceding delta must be published");
        fence(Release);
    }
}

/// One version of a graph, as one read sees it while later deltas are applied.
pub struct PinnedGraph {
    graph: Arc<Graph>,
    version: Arc<GraphVersion>,
    replaced: RefCell<ReplacedValues>,
}

/// The values at the pinned version of what the known steps have replaced.
#[derive(Default)]
struct ReplacedValues {
    /// The pinned version and the later ones that have a step.
    versions: Vec<Arc<GraphVersion>>,
    states: HashMap<u32, u8>,
    cells: HashMap<u32, CellId>,
    /// The entries of `cells`, in the order of their insertion.
    moved_nodes: Vec<(u32, CellId)>,
    /// An index into `versions`, and one into that step's `freed_nodes`.
    codes: HashMap<u32, (usize, usize)>,
    /// The columns and words of the first `merged_count` steps. The later steps are searched one by
    /// one, until that has cost as much as merging them.
    links: MergedLinks,
    merged_count: usize,
    lookup_count: usize,
}

impl ReplacedValues {
    fn merge_links(&mut self) {
        self.lookup_count += self.versions.len() - self.merged_count;
        while let Some(step) = (self.versions.get(self.merged_count)).and_then(|v| v.get_step())
            && let Some(lookup_count) = (self.lookup_count)
                .checked_sub(step.old_links.get_link_count() / MERGED_LINKS_PER_LOOKUP)
        {
            self.links.add_links(&step.old_links);
            (self.merged_count, self.lookup_count) = (self.merged_count + 1, lookup_count);
        }
    }
}

impl PinnedGraph {
    /// Pins the published version.
    pub fn new(graph: Arc<Graph>) -> Self {
        Self {
            version: graph.get_version(),
            graph,
            replaced: RefCell::default(),
        }
    }

    pub fn get_graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    pub fn get_version(&self) -> &Arc<GraphVersion> {
        &self.version
    }

    /// Returns whether the history has ended, so that the searches so far may have read later values.
    pub fn is_lost(&self) -> bool {
        self.read_new_steps().is_some_and(|replaced| {
            let step = replaced.versions.last().and_then(|last| last.get_step());
            step.is_none_or(|step| matches!(step.next_version.next_step.get(), Some(None)))
        })
    }

    /// Returns `None` if no delta has begun since the version. Call it after reading the current values.
    #[inline(always)]
    fn read_new_steps(&self) -> Option<RefMut<'_, ReplacedValues>> {
        fence(Acquire);
        self.version.next_step.get()?;
        let replaced = self.replaced.borrow_mut();
        let last_step = replaced.versions.last().and_then(|last| last.get_step());
        if last_step.is_some_and(|step| step.next_version.get_step().is_none()) {
            return Some(replaced);
        }
        drop(replaced);
        Some(self.index_new_steps())
    }

    #[inline(never)]
    fn index_new_steps(&self) -> RefMut<'_, ReplacedValues> {
        let mut guard = self.replaced.borrow_mut();
        let replaced = &mut *guard;
        let get_codes = |version: &GraphVersion| version.view.codes.as_ref().map(Arc::as_ptr);
        loop {
            let last_step = replaced.versions.last().and_then(|last| last.get_step());
            let version = last_step.map_or(&self.version, |step| &step.next_version);
            let Some(step) = version.get_step() else {
                return guard;
            };
            for &(node, state) in &step.old_states {
                replaced.states.entry(node).or_insert(state);
            }
            for &(node, cell) in &step.old_cells {
                if replaced.cells.try_insert(node, cell).is_ok() {
                    replaced.moved_nodes.push((node, cell));
                }
            }
            // A code table is not written after it has been replaced.
            if get_codes(version) == get_codes(&self.version) {
                for (index, &node) in step.freed_nodes.iter().enumerate() {
                    (replaced.codes.entry(node)).or_insert((replaced.versions.len(), index));
                }
            }
            replaced.versions.push(version.clone());
        }
    }

    #[inline(always)]
    pub(crate) fn read_state(&self, node: u32) -> u8 {
        let state = self.graph.rows.get_state(node);
        (self.read_new_steps()).map_or(state, |old| *old.states.get(&node).unwrap_or(&state))
    }

    #[inline]
    pub fn is_live(&self, node: SlotIndex) -> bool {
        self.read_state(node.0) == LIVE
    }

    /// Replaces `nodes` by the live ones among `slots`.
    pub fn list_live_nodes(&self, slots: Range<u32>, nodes: &mut Vec<SlotIndex>) {
        let rows = &self.graph.rows;
        nodes.clear();
        nodes.extend((slots.clone().filter(|&node| rows.is_live(node))).map(SlotIndex));
        if self.read_new_steps().is_none() {
            return;
        }
        let states = Vec::from_iter(slots.clone().map(|node| rows.get_state(node)));
        let replaced = self.read_new_steps();
        let get_old_state = |node| replaced.as_ref()?.states.get(&node).copied();
        let is_live = |&(node, state): &(u32, u8)| get_old_state(node).unwrap_or(state) == LIVE;
        nodes.clear();
        nodes.extend((slots.zip(states).filter(is_live)).map(|(node, _)| SlotIndex(node)));
    }

    /// Replaces `cells`, the current ones of `nodes`, by those at the version if the nodes were live then.
    pub(crate) fn restore_cells(&self, nodes: impl Iterator<Item = u32>, cells: &mut [CellId]) {
        if let Some(replaced) = self.read_new_steps().filter(|old| !old.cells.is_empty()) {
            for (node, cell) in nodes.zip(cells) {
                *cell = replaced.cells.get(&node).copied().unwrap_or(*cell);
            }
        }
    }

    /// Calls `visit` for each node that has left its cell since the version, with that cell, except for
    /// the first `known_count`.
    pub(crate) fn visit_moved_nodes(&self, known_count: usize, mut visit: impl FnMut(u32, CellId)) {
        if let Some(replaced) = self.read_new_steps() {
            (replaced.moved_nodes[known_count..].iter())
                .for_each(|&(node, cell)| visit(node, cell));
        }
    }

    /// Replaces `words`, a copy of the current row of a used slot, by the row at the version.
    #[inline(always)]
    pub(crate) fn restore_words(&self, node: u32, words: &mut [u32]) {
        let Some(mut replaced) = self.read_new_steps() else {
            return;
        };
        replaced.merge_links();
        let versions = replaced.versions[replaced.merged_count..].iter().rev();
        for step in versions.filter_map(|version| version.get_step()) {
            step.old_links.restore_words(node, words);
        }
        replaced.links.restore_words(node, words);
    }

    /// Returns the codes of `nodes` at the version, concatenated, unless `codes` still had them all
    /// when the caller read it.
    #[inline(always)]
    pub(crate) fn restore_codes(&self, codes: &CodeTable, nodes: &[u32]) -> Option<Vec<CodeLine>> {
        let is_needed = {
            let old = self.read_new_steps()?;
            !old.codes.is_empty() && nodes.iter().any(|node| old.codes.contains_key(node))
        };
        is_needed.then(|| self.copy_codes(codes, nodes))
    }

    #[inline(never)]
    fn copy_codes(&self, codes: &CodeTable, nodes: &[u32]) -> Vec<CodeLine> {
        let line_count = codes.quantizer.get_line_count();
        let mut lines = Vec::with_capacity(nodes.len() * line_count);
        (nodes.iter()).for_each(|&node| lines.extend_from_slice(codes.get_code(node)));
        fence(Acquire);
        let replaced = self.index_new_steps();
        for (code, node) in lines.chunks_mut(line_count).zip(nodes) {
            if let Some(&(version_index, index)) = replaced.codes.get(node)
                && let Some(step) = replaced.versions[version_index].get_step()
            {
                code.clone_from_slice(&step.freed_codes[index * line_count..][..line_count]);
            }
        }
        lines
    }
}
