//! The fine codes of a graph with `COMPRESSION`, and the distances that a search takes from them.
//!
//! A fine code completes one code of its slot: the replacement's below the recode cursor, and else
//! the current one. It is replaced in place, so a new quantizer needs no second table of them.
//!
//! ```text
//! row = fine code, u32 checksum of the slot, the quantizer, the code and the fine code
//! ```
//!
//! Invariant: a distance is taken only from a private copy that matches its checksum. The code digests
//! cover the codes, and through these checksums the fine codes.

use crate::codes::CodeTable;
use crate::config::Config;
use crate::graph::View;
use crate::rows::FREE;
use crate::{Graph, GraphError};
use rayon::prelude::*;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::{Arc, OnceLock};
use vecgraft_distance::{CodeLine, FineQuantizer, FineQuery, FineScratch};
use vecgraft_memory::{AtomicTable, load_shared_bytes};
use vecgraft_model::NodeId;

const CHECKSUM_BYTES: usize = size_of::<u32>();
/// Rows that are requested ahead of the one being measured: about 4 KB at 768 dimensions.
const PREFETCH_DISTANCE: usize = 8;
/// Slots that one task verifies: about 0.2 ms of work.
const TASK_SLOT_COUNT: usize = 4096;

thread_local! {
    static SCRATCH: RefCell<(FineScratch, Vec<u8>)> = RefCell::default();
}

pub(crate) struct FineTable {
    rows: AtomicTable<AtomicU8>,
}

/// Returns the length of a row, which is 0 without compression.
pub(crate) fn count_row_bytes(config: &Config) -> usize {
    config.compression.map_or(0, |compression| {
        FineQuantizer::count_code_bytes(config.format, compression) + CHECKSUM_BYTES
    })
}

/// `bytes` is a code and its fine code.
#[inline]
fn compute_checksum(codes: &CodeTable, node: u32, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let seed = codes.quantizer_hash.wrapping_add(node.into());
    (xxhash_rust::xxh3::xxh3_64(bytes).wrapping_add(seed) as u32).to_le_bytes()
}

impl CodeTable {
    /// Returns the bytes of one slot in a delta or a chunk: its code, and its row if there is one.
    pub(crate) fn get_slot_bytes(&self) -> usize {
        self.get_code_bytes() + self.fine_row_bytes
    }

    /// Fills `slot_bytes` for `vector`, whose code under this table's quantizer is `code`.
    pub(crate) fn encode_slot_bytes(
        &self,
        node: u32,
        vector: &[u8],
        code: &[CodeLine],
        slot_bytes: &mut [u8],
    ) {
        copy_code(code, slot_bytes);
        let Some(fine_quantizer) = &self.fine_quantizer else {
            return;
        };
        let (bytes, checksum) = slot_bytes.split_at_mut(slot_bytes.len() - CHECKSUM_BYTES);
        let (code, fine_code) = bytes.split_at_mut(self.get_code_bytes());
        SCRATCH.with_borrow_mut(|(scratch, _)| {
            fine_quantizer.encode_vector(&self.quantizer, vector, code, scratch, fine_code);
        });
        checksum.copy_from_slice(&compute_checksum(self, node, bytes));
    }
}

#[inline]
fn copy_code(code: &[CodeLine], slot_bytes: &mut [u8]) {
    for (bytes, line) in slot_bytes.as_chunks_mut().0.iter_mut().zip(code) {
        *bytes = line.load_bytes();
    }
}

impl View {
    /// Returns the table whose code the fine code of `node` completes, and 1 for the replacement.
    #[inline]
    fn find_completed_codes(&self, node: u32) -> Option<(&CodeTable, usize)> {
        match &self.next_codes {
            Some(codes) if node < self.header.training.recode_cursor => Some((codes, 1)),
            _ => Some((self.codes.as_ref()?, 0)),
        }
    }
}

impl FineTable {
    pub fn new(config: &Config) -> Option<Self> {
        let create_table = |_| Self {
            rows: AtomicTable::new(count_row_bytes(config)),
        };
        config.compression.map(create_table)
    }

    pub fn reserve_slots(&self, slot_count: u32) {
        self.rows.reserve_rows(slot_count as usize);
    }

    /// Computes the row of `node`, whose codes in `view` are already those of `vector`.
    pub fn set_row(&self, view: &View, node: u32, vector: &[u8]) {
        let Some((codes, _)) = view.find_completed_codes(node) else {
            return;
        };
        let mut slot_bytes = SCRATCH.with_borrow_mut(|(_, bytes)| std::mem::take(bytes));
        slot_bytes.resize(codes.get_slot_bytes(), 0);
        codes.encode_slot_bytes(node, vector, codes.get_code(node), &mut slot_bytes);
        self.reserve_slots(node + 1);
        self.write_row(node, &slot_bytes[codes.get_code_bytes()..]);
        SCRATCH.with_borrow_mut(|(_, bytes)| *bytes = slot_bytes);
    }

    fn write_row(&self, node: u32, row: &[u8]) {
        (self.rows).import_bytes(node as usize..node as usize + 1, row);
    }

    /// Fills `slot_bytes`. Returns false if the row does not complete the code of `node` in `codes`.
    #[inline]
    fn copy_slot(&self, codes: &CodeTable, node: u32, slot_bytes: &mut Vec<u8>) -> bool {
        if node as usize >= codes.get_capacity().min(self.rows.get_capacity()) {
            return false;
        }
        slot_bytes.resize(codes.get_slot_bytes(), 0);
        copy_code(codes.get_code(node), slot_bytes);
        let row = &mut slot_bytes[codes.get_code_bytes()..];
        load_shared_bytes(self.rows.get_row(node as usize), row);
        let (bytes, checksum) = slot_bytes.split_at(slot_bytes.len() - CHECKSUM_BYTES);
        compute_checksum(codes, node, bytes) == checksum
    }
}

impl Graph {
    /// Appends the slot bytes of `slots` under the quantizer of `codes`.
    pub(crate) fn export_slots(&self, codes: &CodeTable, slots: Range<u32>, output: &mut Vec<u8>) {
        let Some(fine_table) = &self.fine_table else {
            return codes.export_codes(slots, output);
        };
        output.reserve(slots.len() * codes.get_slot_bytes());
        for node in slots {
            codes.export_codes(node..node + 1, output);
            (fine_table.rows).export_bytes(node as usize..node as usize + 1, output);
        }
    }

    /// Overwrites the codes of `slots`, and their rows from `first_row_slot` on. `bytes` must have
    /// passed `check_byte_count`.
    pub(crate) fn import_slots(
        &self,
        codes: &CodeTable,
        slots: Range<u32>,
        first_row_slot: u32,
        bytes: &[u8],
    ) {
        let Some(fine_table) = &self.fine_table else {
            return codes.import_codes(slots, bytes);
        };
        fine_table.reserve_slots(slots.end);
        for (node, slot_bytes) in slots.zip(bytes.chunks(codes.get_slot_bytes())) {
            let (code, row) = slot_bytes.split_at(codes.get_code_bytes());
            codes.import_codes(node..node + 1, code);
            if node >= first_row_slot {
                fine_table.write_row(node, row);
            }
        }
    }

    /// Checks the row of every live and dead slot against its checksum, in parallel.
    pub(crate) fn verify_fine_codes(&self) -> Result<(), GraphError> {
        let (Some(fine_table), view) = (&self.fine_table, self.view.load_full()) else {
            return Ok(());
        };
        let slot_count = view.header.counts.slot_count;
        let find_damaged_slot = |start| {
            let mut slot_bytes = Vec::new();
            (start..slot_count).take(TASK_SLOT_COUNT).find(|&node| {
                self.rows.get_state(node) != FREE
                    && (view.find_completed_codes(node)).is_some_and(|(codes, _)| {
                        !fine_table.copy_slot(codes, node, &mut slot_bytes)
                    })
            })
        };
        let starts = (0..slot_count).into_par_iter().step_by(TASK_SLOT_COUNT);
        match starts.find_map_any(find_damaged_slot) {
            Some(node) => Err(GraphError::Damaged {
                reason: format!("the fine code of slot {node} does not match its checksum"),
            }),
            None => Ok(()),
        }
    }

    /// Returns whether every live and dead slot has a fine code.
    pub fn has_fine_codes(&self) -> bool {
        self.fine_table.is_some() && self.view.load().codes.is_some()
    }
}

/// The distances from one query under the quantizers of one instant, whatever is applied later.
pub struct FineDistances {
    fine_table: Arc<FineTable>,
    view: Arc<View>,
    vector: Vec<u8>,
    /// For the current quantizer and its replacement.
    queries: [OnceLock<FineQuery>; 2],
}

impl FineDistances {
    /// Returns `None` unless `graph` has fine codes.
    pub fn new(graph: &Graph, vector: &[u8]) -> Option<Self> {
        let (fine_table, view) = (graph.fine_table.clone()?, graph.view.load_full());
        view.codes.is_some().then(|| Self {
            fine_table,
            view,
            vector: vector.to_vec(),
            queries: Default::default(),
        })
    }

    /// Returns the distance to each of `nodes`. It is `None` if the slot is being written, or has
    /// been recoded since this value was created; [`Self::measure_vector`] then gives it.
    pub fn measure_nodes(&self, nodes: &[NodeId]) -> Vec<Option<f32>> {
        let fine_table = &*self.fine_table;
        let prefetch_node = |&NodeId(node): &NodeId| {
            let (codes, _) = self.get_codes(node);
            if (node as usize) < codes.get_capacity().min(fine_table.rows.get_capacity()) {
                codes.prefetch_code(node);
                fine_table.rows.prefetch_row(node as usize);
            }
        };
        nodes.iter().take(PREFETCH_DISTANCE).for_each(prefetch_node);
        let mut slot_bytes = Vec::new();
        let measure_node = |(index, &NodeId(node))| {
            nodes.get(index + PREFETCH_DISTANCE).map(prefetch_node);
            let is_intact = fine_table.copy_slot(self.get_codes(node).0, node, &mut slot_bytes);
            is_intact.then(|| self.measure_slot_bytes(node, &slot_bytes))
        };
        nodes.iter().enumerate().map(measure_node).collect()
    }

    /// Returns the distance that `node` has while it holds `vector`.
    pub fn measure_vector(&self, NodeId(node): NodeId, vector: &[u8]) -> f32 {
        let (codes, _) = self.get_codes(node);
        let (code, mut slot_bytes) = (codes.create_code_buffer(), vec![0; codes.get_slot_bytes()]);
        codes.encode_vector(vector, &code);
        codes.encode_slot_bytes(node, vector, &code, &mut slot_bytes);
        self.measure_slot_bytes(node, &slot_bytes)
    }

    #[inline]
    fn get_codes(&self, node: u32) -> (&CodeTable, usize) {
        (self.view.find_completed_codes(node)).expect("new has checked that there are codes")
    }

    #[inline]
    fn measure_slot_bytes(&self, node: u32, slot_bytes: &[u8]) -> f32 {
        let (codes, query_index) = self.get_codes(node);
        let query = self.queries[query_index].get_or_init(|| {
            let fine_quantizer = codes.fine_quantizer.as_ref();
            (fine_quantizer.expect("a graph with a fine table has fine quantizers"))
                .prepare_query(&codes.quantizer, &self.vector)
        });
        let bytes = &slot_bytes[..slot_bytes.len() - CHECKSUM_BYTES];
        let (code, fine_code) = bytes.split_at(codes.get_code_bytes());
        query.compute_distance(code, fine_code)
    }
}
