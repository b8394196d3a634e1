//! The graph and its accessors.

use crate::CellMembers;
use crate::cells::table::{CellTable, CellView};
use crate::code_digests::CodeDigests;
use crate::codes::{CodeTable, visit_used_vectors};
use crate::config::Config;
use crate::header::{Header, hash_value};
use crate::norm_bands::{NormBands, read_norms};
use crate::plan::BackgroundWork;
use crate::rows::{FREE, Rows};
use crate::scrub::ScrubProgress;
use crate::{FineDistances, GraphVersion, PinnedGraph, SlotCounts, SlotState, VectorSource};
use arc_swap::ArcSwap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};
use vecgraft_model::{SlotIndex, VectorOptions};

/// The entry points that are a uniform sample.
pub(crate) const SAMPLED_POINT_COUNT: usize = 256;

/// All methods take `&self`. Searches, hints, background jobs and `export_rows` may run at any
/// time; the caller serializes `plan`, `apply`, `redo`, `verify` and `export_header` with each other
/// and with vector writes. Only the `apply` of a pending delta may overlap a `plan`.
pub struct Graph {
    pub(crate) config: Config,
    pub(crate) rows: Rows,
    pub(crate) cells: CellTable,
    pub(crate) cell_members: OnceLock<Arc<CellMembers>>,
    pub(crate) view: ArcSwap<View>,
    pub(crate) version: ArcSwap<GraphVersion>,
    /// Those of the last delta or header.
    pub(crate) code_digests: Mutex<Option<CodeDigests>>,
    pub(crate) scrub_progress: Mutex<ScrubProgress>,
    /// Used only on a node that plans.
    pub(crate) background_work: BackgroundWork,
}

/// Everything but the rows. Each delta publishes a new view, after its row edits.
#[derive(Clone, Default)]
pub(crate) struct View {
    pub header: Header,
    /// The sampled points, followed by the norm points.
    pub entry_points: Arc<[u32]>,
    /// Caches `load_norm_bands`, by `is_pinned`. It is replaced together with `entry_points`, and
    /// with their fine codes.
    pub norm_bands: Arc<[OnceLock<Arc<NormBands>>; 2]>,
    /// Absent while the graph is small, or if no quantizer is accurate enough.
    pub codes: Option<Arc<CodeTable>>,
    /// The table that is being filled to replace `codes`.
    pub next_codes: Option<Arc<CodeTable>>,
    pub cells: CellView,
}

impl View {
    /// Returns a uniform sample of the live nodes.
    pub fn get_sampled_points(&self) -> &[u32] {
        &self.entry_points[..self.entry_points.len().min(SAMPLED_POINT_COUNT)]
    }

    /// Returns the entry points that were chosen by norm. Only an inner-product field with unequal
    /// norms has any.
    pub fn get_norm_points(&self) -> &[u32] {
        &self.entry_points[self.get_sampled_points().len()..]
    }

    pub fn list_code_tables(&self) -> impl Iterator<Item = &Arc<CodeTable>> {
        self.codes.iter().chain(&self.next_codes)
    }

    /// Returns the replacement table, and the slots that its cursor passes on the way to `header`.
    pub fn find_recoded_slots(&self, header: &Header) -> Option<(&Arc<CodeTable>, Range<u32>)> {
        let slots = self.header.training.recode_cursor..header.training.recode_cursor;
        (self.next_codes.as_ref().filter(|_| !slots.is_empty())).map(|codes| (codes, slots))
    }

    pub fn compute_digest(&self) -> u64 {
        let hashes = [&self.codes, &self.next_codes]
            .map(|codes| codes.as_ref().map(|codes| codes.quantizer_hash));
        let entry_hash = xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(&self.entry_points));
        hash_value(&(self.header, entry_hash, hashes)).wrapping_add(self.cells.compute_digest())
    }
}

impl Graph {
    /// `VectorAlgorithm::Flat` gives a graph with slot states only: no links and no codes.
    pub fn new(options: &VectorOptions) -> Self {
        let config = Config::new(options);
        Self {
            config,
            rows: Rows::new(config.row_width),
            cells: CellTable::default(),
            cell_members: OnceLock::new(),
            view: ArcSwap::default(),
            version: ArcSwap::default(),
            code_digests: Mutex::default(),
            scrub_progress: Mutex::default(),
            background_work: BackgroundWork::default(),
        }
    }

    /// The first call for a list of entry points reads their fine codes or vectors. Pinned searches must
    /// agree on all nodes, so they use no result of another caller, whose source may give later vectors.
    pub(crate) fn load_norm_bands(
        &self,
        view: &View,
        pinned: Option<&PinnedGraph>,
        vectors: &dyn VectorSource,
    ) -> Arc<NormBands> {
        let cache = &view.norm_bands[usize::from(pinned.is_some())];
        if let Some(bands) = cache.get() {
            return bands.clone();
        }
        // A read can suspend a search, so it must not happen within `get_or_init`.
        let nodes = Vec::from_iter(view.entry_points.iter().copied().map(SlotIndex));
        let norms = (pinned.and_then(|pinned| FineDistances::measure_norms(self, pinned, &nodes)))
            .unwrap_or_else(|| read_norms(self.config.format, &view.entry_points, vectors));
        let bands = Arc::new(NormBands::new(view.get_sampled_points().len(), norms));
        if !vectors.has_failed() {
            cache.get_or_init(|| bands.clone());
        }
        bands
    }

    pub fn get_counts(&self) -> SlotCounts {
        self.view.load().header.counts
    }

    pub fn get_max_link_count(&self) -> usize {
        self.rows.get_width()
    }

    /// Lists the used slots to which `node` has links.
    pub fn list_linked_nodes(&self, node: SlotIndex) -> impl Iterator<Item = SlotIndex> {
        let (rows, is_used) = (&self.rows, |&node: &u32| self.rows.get_state(node) != FREE);
        let list_links = |node| rows.list_neighbors(node).chain(rows.get_ring_link(node));
        let linked_nodes = Some(node.0)
            .filter(is_used)
            .into_iter()
            .flat_map(list_links);
        linked_nodes.filter(is_used).map(SlotIndex)
    }

    /// Returns `Free` for a slot that is out of range.
    #[inline]
    pub fn get_state(&self, node: SlotIndex) -> SlotState {
        SlotState::from_byte(self.rows.get_state(node.0))
    }

    /// Returns the digest of links, states, cells and header.
    pub fn get_digest(&self) -> u64 {
        let view = self.view.load();
        let cell_difference = self
            .cells
            .get_digest()
            .wrapping_sub(view.cells.table_digest);
        (self.rows.get_digest().wrapping_add(cell_difference)).wrapping_add(view.compute_digest())
    }

    /// Returns the size of one code, or 0 if searches use full-precision vectors only.
    pub fn get_code_bytes(&self) -> usize {
        self.view
            .load()
            .codes
            .as_ref()
            .map_or(0, |codes| codes.get_code_bytes())
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let view = self.view.load();
        let code_bytes: usize = view
            .list_code_tables()
            .map(|codes| codes.get_code_bytes())
            .sum();
        let fine_bytes = usize::from(code_bytes > 0) * self.config.get_fine_row_bytes();
        let slot_bytes =
            self.config.row_width * size_of::<u32>() + size_of::<u8>() + code_bytes + fine_bytes;
        // A quantizer's matrix has a row of one byte for each element for each 4 bits of a code.
        // Fine codes also need it transposed.
        let matrix_count = 1 + usize::from(fine_bytes > 0);
        let matrix_bytes = matrix_count * 2 * code_bytes * self.config.format.dimension as usize;
        let slot_count = view.header.counts.slot_count;
        let count_member_bytes = |members: &Arc<CellMembers>| {
            let counts = (
                members.get_page_count(),
                view.cells.centroids.get_cell_count(),
            );
            let count_short_bytes =
                |codes: &Arc<CodeTable>| codes.short_codes.get_memory_bytes(counts.0, counts.1);
            members.get_memory_bytes(slot_count)
                + view
                    .list_code_tables()
                    .map(count_short_bytes)
                    .sum::<usize>()
        };
        let cell_bytes = self.get_cell_members().map_or(0, count_member_bytes)
            + view.cells.centroids.get_memory_bytes();
        u64::from(slot_count) * slot_bytes as u64 + (matrix_bytes + cell_bytes) as u64
    }

    /// Lists the slots to use for inserts: free ones, then new ones. Changes nothing.
    pub fn list_free_slots(&self) -> impl Iterator<Item = SlotIndex> + '_ {
        self.read_applied().list_free_slots()
    }

    /// Computes the code of a slot. Call it with every write to the vector table, before the
    /// `apply` that makes the slot live. Calls for distinct slots may run in parallel.
    pub fn set_code(&self, node: SlotIndex, vector: &[u8]) {
        if self.rows.get_state(node.0) != FREE {
            self.store_code_digests(None);
        }
        self.set_codes(node, vector);
    }

    /// Computes the codes of the consecutive vectors of the slots from `first_node`, on this thread.
    /// Unlike `set_code` it is for a load or a redo, whose code digests cover these vectors already.
    pub fn set_codes(&self, first_node: SlotIndex, vectors: &[u8]) {
        let view = self.view.load();
        for codes in view.list_code_tables() {
            codes.set_codes(first_node, vectors);
        }
        if let Some(fine_table) = view.find_fine_table() {
            let vectors = vectors.chunks(self.config.format.get_byte_count());
            for (node, vector) in (first_node.0..).zip(vectors) {
                fine_table.set_row(&view, node, vector);
            }
        }
    }

    /// Computes the codes of all live and dead slots in parallel.
    pub fn compute_codes(&self, vectors: &dyn VectorSource) {
        self.discard_short_codes();
        let view = self.view.load_full();
        if view.list_code_tables().next().is_some() {
            let slots = 0..view.header.counts.slot_count;
            visit_used_vectors(slots, &self.rows, vectors, |node, vector| {
                self.set_codes(node, vector)
            });
        }
    }
}
